//! The columns that blocks and indexes are made of.
//!
//! Any row of a column can be read alone. A column may stop short of the last row, so one that is
//! never used costs nothing, and no length in a stored column has to be trusted.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use ledgerline_format::{Bounds, ColumnBounds, ColumnId, Value, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::packing::{Pack, pack_bytes, pack_numbers, packed, unpack_bytes, unpack_numbers};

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

    /// In a column of ends: from where the row before ends to where this one does.
    pub fn span(&self, row: usize) -> Option<Range<usize>> {
        let start = row.checked_sub(1).map_or(Some(0), |before| self.get(before))?;
        let span = usize::try_from(start).ok()?..usize::try_from(self.get(row)?).ok()?;
        (span.start <= span.end).then_some(span)
    }

    pub fn push(&mut self, number: u64) {
        self.0.push(number);
    }

    /// Sets a later row than any so far. The rows skipped repeat the last value, or 0.
    pub fn set(&mut self, row: usize, number: u64) {
        self.0.resize(row, self.0.last().copied().unwrap_or(0));
        self.0.push(number);
    }
}

impl Pack for Numbers {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_numbers(&self.0, out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        unpack_numbers(input).map(Self)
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
        self.heap.get(self.ends.span(row)?)
    }

    pub fn set(&mut self, row: usize, string: &[u8]) {
        self.heap.extend_from_slice(string);
        self.ends.set(row, self.heap.len() as u64);
    }
}

impl Pack for Strings {
    fn pack(&self, out: &mut Vec<u8>) {
        self.ends.pack(out);
        pack_bytes(&self.heap, out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        Some(Self { ends: Numbers::unpack(input)?, heap: unpack_bytes(input)?.to_vec() })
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

impl Pack for Codes {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_numbers(&Vec::from_iter(self.0.iter().copied().map(u64::from)), out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        Some(Self(unpack_numbers(input)?.iter().map(|code| *code as u8).collect()))
    }
}

/// Optional values of any kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Values {
    kinds: Codes,
    numbers: Numbers,
    strings: Strings,
}

packed!(Values { kinds, numbers, strings });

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

packed!(BoundsColumn { column, flags, min, max, null_counts });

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
#[derive(Clone, Debug, Default)]
pub struct BoundsColumns {
    columns: OnceLock<Vec<BoundsColumn>>,
    /// The frame that they came in from a relay. Most plans never look at it.
    packed: Option<Bytes>,
}

/// Bounds repeat themselves, so their frame is compressed too.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct PackedBounds(Bytes);

codec::kinds!(b'2' => PackedBounds);

impl BoundsColumns {
    /// Bounds that cannot be read are unknown.
    fn columns(&self) -> &[BoundsColumn] {
        let unpack = |frame: &Bytes| Vec::unpack(&mut codec::decode::<PackedBounds>(frame).ok()?.0);
        self.columns.get_or_init(|| self.packed.as_ref().and_then(unpack).unwrap_or_default())
    }

    pub fn get(&self, row: usize) -> Vec<ColumnBounds> {
        let mut bounds = Vec::with_capacity(self.columns().len());
        bounds.extend(self.columns().iter().filter_map(|column| column.get(row)));
        bounds
    }

    /// The bounds of one column only.
    pub fn of(&self, row: usize, column: ColumnId) -> Option<ColumnBounds> {
        self.columns().iter().find(|stored| stored.column == column)?.get(row)
    }

    pub fn set(&mut self, row: usize, bounds: &Bounds) {
        self.columns();
        let Some(columns) = self.columns.get_mut() else { return };
        for bounds @ ColumnBounds { column, .. } in &bounds.0 {
            let place = columns.iter().position(|stored| stored.column == *column);
            let place = place.unwrap_or_else(|| {
                columns.push(BoundsColumn { column: *column, ..BoundsColumn::default() });
                columns.len() - 1
            });
            // Of a column given twice, `Bounds::get` sees the first.
            if columns[place].flags.get(row) == 0 {
                columns[place].set(row, bounds);
            }
        }
    }
}

impl Pack for BoundsColumns {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_bytes(&codec::encode(&PackedBounds(self.columns().to_vec().to_packed())), out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        Some(Self { columns: OnceLock::new(), packed: Some(unpack_bytes(input)?) })
    }
}

impl Serialize for BoundsColumns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.columns().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BoundsColumns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self { columns: Vec::deserialize(deserializer)?.into(), packed: None })
    }
}
