//! The columns that blocks and indexes are made of.
//!
//! Any row of a column can be read alone. A column may stop short of the last row, so one that is
//! never used costs nothing, and no length in a stored column has to be trusted.

use bytes::Bytes;
use ledgerline_format::{Bounds, ColumnBounds, ColumnId, Value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Integers, each stored as its difference from the one before.
#[derive(Clone, Debug, Default)]
pub struct Numbers(Vec<u64>);

impl Numbers {
    pub fn as_slice(&self) -> &[u64] {
        &self.0
    }

    pub fn get(&self, row: usize) -> Option<u64> {
        self.0.get(row).copied()
    }

    /// Sets a later row than any so far. The rows skipped repeat the last value, or 0.
    pub fn set(&mut self, row: usize, number: u64) {
        self.0.resize(row, self.0.last().copied().unwrap_or(0));
        self.0.push(number);
    }
}

impl Serialize for Numbers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let step = |&number: &u64| number.wrapping_sub(std::mem::replace(&mut last, number));
        serializer.collect_seq(self.0.iter().map(step).map(u64::cast_signed))
    }
}

impl<'de> Deserialize<'de> for Numbers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut last = 0u64;
        let numbers = Vec::<i64>::deserialize(deserializer)?.into_iter().map(|step| {
            last = last.wrapping_add_signed(step);
            last
        });
        Ok(Self(numbers.collect()))
    }
}

/// Byte strings, laid end to end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Strings {
    ends: Numbers,
    #[serde(with = "serde_bytes")]
    heap: Vec<u8>,
}

impl Strings {
    pub fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    pub fn get(&self, row: usize) -> Option<&[u8]> {
        let start = row.checked_sub(1).map_or(Some(0), |before| self.ends.get(before))?;
        self.heap.get(usize::try_from(start).ok()?..usize::try_from(self.ends.get(row)?).ok()?)
    }

    pub fn set(&mut self, row: usize, string: &[u8]) {
        self.heap.extend_from_slice(string);
        self.ends.set(row, self.heap.len() as u64);
    }
}

/// One small code for each row. The rows that it does not reach have 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Codes(#[serde(with = "serde_bytes")] Vec<u8>);

impl Codes {
    pub fn get(&self, row: usize) -> u8 {
        self.0.get(row).copied().unwrap_or(0)
    }

    pub fn set(&mut self, row: usize, code: u8) {
        self.0.resize(row, 0);
        self.0.push(code);
    }
}

/// Optional values of any kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Values {
    kinds: Codes,
    numbers: Numbers,
    strings: Strings,
}

impl Values {
    const INT: u8 = 1;
    const FLOAT: u8 = 2;
    const WIDE: u8 = 3;
    const BYTES: u8 = 4;

    fn get(&self, row: usize) -> Option<Value> {
        Some(match self.kinds.get(row) {
            Self::INT => Value::Int(self.numbers.get(row)?.cast_signed()),
            Self::FLOAT => Value::Float(f64::from_bits(self.numbers.get(row)?)),
            Self::WIDE => Value::Wide(i128::from_le_bytes(self.strings.get(row)?.try_into().ok()?)),
            Self::BYTES => Value::Bytes(Bytes::copy_from_slice(self.strings.get(row)?)),
            _ => return None,
        })
    }

    fn set(&mut self, row: usize, value: Option<&Value>) {
        let (kind, ()) = match value {
            None => return,
            Some(Value::Int(int)) => (Self::INT, self.numbers.set(row, int.cast_unsigned())),
            Some(Value::Float(float)) => (Self::FLOAT, self.numbers.set(row, float.to_bits())),
            Some(Value::Wide(wide)) => (Self::WIDE, self.strings.set(row, &wide.to_le_bytes())),
            Some(Value::Bytes(bytes)) => (Self::BYTES, self.strings.set(row, bytes)),
        };
        self.kinds.set(row, kind);
    }
}

/// The bounds of one of the table's columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct BoundsColumn {
    column: ColumnId,
    flags: Codes,
    min: Values,
    max: Values,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    null_counts: Option<Numbers>,
}

impl BoundsColumn {
    const KNOWN: u8 = 1;
    const NULLS: u8 = 2;
    const VALUES: u8 = 4;
    const COUNTED: u8 = 8;

    fn get(&self, row: usize) -> Option<ColumnBounds> {
        let flags = self.flags.get(row);
        let counts = self.null_counts.as_ref().filter(|_| flags & Self::COUNTED != 0);
        (flags & Self::KNOWN != 0).then(|| ColumnBounds {
            column: self.column,
            min: self.min.get(row),
            max: self.max.get(row),
            nulls: flags & Self::NULLS != 0,
            values: flags & Self::VALUES != 0,
            null_count: counts.and_then(|it| it.get(row)?.try_into().ok()).unwrap_or(0),
        })
    }

    fn set(&mut self, row: usize, bounds: &ColumnBounds) {
        let nulls = u8::from(bounds.nulls) * Self::NULLS;
        let counted = u8::from(bounds.null_count > 0) * Self::COUNTED;
        self.flags
            .set(row, Self::KNOWN | nulls | counted | (u8::from(bounds.values) * Self::VALUES));
        if counted > 0 {
            self.null_counts.get_or_insert_default().set(row, bounds.null_count.into());
        }
        self.min.set(row, bounds.min.as_ref());
        self.max.set(row, bounds.max.as_ref());
    }
}

/// A [`Bounds`] for each row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BoundsColumns(Vec<BoundsColumn>);

impl BoundsColumns {
    pub fn get(&self, row: usize) -> Vec<ColumnBounds> {
        let mut bounds = Vec::with_capacity(self.0.len());
        bounds.extend(self.0.iter().filter_map(|column| column.get(row)));
        bounds
    }

    /// The bounds of one column only.
    pub fn of(&self, row: usize, column: ColumnId) -> Option<ColumnBounds> {
        self.0.iter().find(|stored| stored.column == column)?.get(row)
    }

    pub fn set(&mut self, row: usize, bounds: &Bounds) {
        for bounds @ ColumnBounds { column, .. } in &bounds.0 {
            let place = self.0.iter().position(|stored| stored.column == *column);
            let place = place.unwrap_or_else(|| {
                self.0.push(BoundsColumn { column: *column, ..BoundsColumn::default() });
                self.0.len() - 1
            });
            // Of a column given twice, `Bounds::get` sees the first.
            if self.0[place].flags.get(row) == 0 {
                self.0[place].set(row, bounds);
            }
        }
    }
}
