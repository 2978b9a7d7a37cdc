//! A table as a list of rows, and the writes that can be made to it.

use std::sync::Arc;

use ledgerline::arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use ledgerline::arrow::compute::cast;
use ledgerline::arrow::datatypes::{DataType, Int64Type};
use rand::Rng;
use rand::rngs::StdRng;

const KEYS: i64 = 24;

/// A row's `id` and `zone`, and its values in every other column that the table has ever had.
pub type Values = Vec<Option<i64>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// Tells equal rows apart.
    pub identity: u64,
    pub values: Values,
}

impl Row {
    pub fn get(&self, column: usize) -> Option<i64> {
        self.values.get(column).copied().flatten()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    /// Its place in a row's values.
    pub place: usize,
    pub name: String,
    pub is_wide: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plain {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

/// A column between two values, or null.
#[derive(Clone, Debug)]
pub struct Condition(Column, Option<(i64, i64)>);

impl Condition {
    pub fn sql(&self) -> String {
        match self.1 {
            Some((low, high)) => format!("{} between {low} and {high}", self.0.name),
            None => format!("{} is null", self.0.name),
        }
    }

    pub fn holds(&self, row: &Row) -> bool {
        match (self.1, row.get(self.0.place)) {
            (Some((low, high)), Some(value)) => (low..=high).contains(&value),
            (range, value) => range.is_none() && value.is_none(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Write {
    Append(Vec<Row>),
    Upsert(Vec<Row>),
    DeleteKeys(Vec<Row>),
    /// Each row with whether it deletes its key. Keys repeat.
    Apply(Vec<(Row, bool)>),
    Delete(Condition),
    /// Adds one to a column.
    Update(Column, Condition),
    Overwrite(Vec<Row>, Option<Condition>),
}

impl Write {
    /// One of the three changes by key, as the first row's identity has it.
    fn by_key(rows: Vec<Row>) -> Self {
        match rows.first().map_or(0, |row| row.identity % 4) {
            0 | 1 => Self::Upsert(rows),
            2 => Self::DeleteKeys(rows),
            _ => Self::Apply(Vec::from_iter(rows.into_iter().map(|mut row| {
                let is_deleted = row.identity % 3 == 0;
                row.values[0] = row.get(0).map(|id| id / 4 * 4);
                (row, is_deleted)
            }))),
        }
    }

    pub fn is_by_key(&self) -> bool {
        matches!(self, Self::Upsert(_) | Self::DeleteKeys(_) | Self::Apply(_))
    }
}

impl Plain {
    pub fn new() -> Self {
        let column = |(place, name): (_, &str)| Column { place, name: name.into(), is_wide: false };
        Self {
            columns: ["id", "zone", "a"].into_iter().enumerate().map(column).collect(),
            rows: Vec::new(),
        }
    }

    pub fn column(&self, random: &mut StdRng) -> Column {
        self.columns[random.random_range(0..self.columns.len())].clone()
    }

    pub fn condition(&self, random: &mut StdRng) -> Condition {
        let column = self.column(random);
        let span = if column.place == 1 { 3 } else { KEYS };
        let low = random.random_range(0..span);
        let range = (low, low + random.random_range(0..=span / 3));
        Condition(column, random.random_ratio(7, 8).then_some(range))
    }

    fn new_rows(&self, random: &mut StdRng) -> Vec<Row> {
        let (count, width) =
            (random.random_range(0..6), self.columns.iter().map(|c| c.place).max());
        let ids = rand::seq::index::sample(random, KEYS as usize, count);
        let row = |id| {
            let mut values = vec![None; width.unwrap() + 1];
            for column in &self.columns {
                let value = random.random_range(0..if column.place == 1 { 3 } else { KEYS });
                values[column.place] = random.random_ratio(7, 8).then_some(value);
            }
            values[0] = Some(id as i64);
            Row { identity: random.random(), values }
        };
        ids.into_iter().map(row).collect()
    }

    pub fn random_write(&self, random: &mut StdRng) -> Write {
        let (mut rows, condition) = (self.new_rows(random), self.condition(random));
        match random.random_range(0..20) {
            0..6 => Write::Append(rows),
            6..11 => Write::by_key(rows),
            11..14 => Write::Delete(condition),
            14..17 => Write::Update(self.column(random), condition),
            17..19 => {
                rows.retain(|row| condition.holds(row));
                Write::Overwrite(rows, Some(condition))
            }
            _ => Write::Overwrite(rows, None),
        }
    }

    /// Whether it is an update that adds a row to a key which then has several.
    pub fn refuses(&self, write: &Write) -> bool {
        let Write::Update(Column { place: 0, .. }, condition) = write else { return false };
        let next = |row: &Row| row.get(0).map(|id| id + i64::from(condition.holds(row)));
        self.rows.iter().map(next).any(|id| {
            let before = self.rows.iter().filter(|row| row.get(0) == id).count();
            self.rows.iter().filter(|row| next(row) == id).count() > before.max(1)
        })
    }

    pub fn apply(&mut self, write: &Write, random: &mut StdRng) {
        match write {
            Write::Append(_) => {}
            Write::Apply(changes) => {
                for (new, is_deleted) in changes {
                    self.rows.retain(|row| row.get(0) != new.get(0));
                    self.rows.extend((!is_deleted).then(|| new.clone()));
                }
            }
            Write::Upsert(new) | Write::DeleteKeys(new) => {
                self.rows.retain(|row| new.iter().all(|n| n.get(0) != row.get(0)))
            }
            Write::Delete(condition) | Write::Overwrite(_, Some(condition)) => {
                self.rows.retain(|row| !condition.holds(row));
            }
            Write::Overwrite(_, None) => self.rows.clear(),
            Write::Update(column, condition) => {
                for row in self.rows.iter_mut().filter(|row| condition.holds(row)) {
                    row.identity = random.random();
                    row.values.get_mut(column.place).into_iter().flatten().for_each(|v| *v += 1);
                }
            }
        }
        if let Write::Append(new) | Write::Upsert(new) | Write::Overwrite(new, _) = write {
            self.rows.extend(new.iter().cloned());
        }
    }

    /// Rows as a scan of this version's columns shows them, sorted.
    pub fn show<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> Vec<Values> {
        let show = |row: &Row| self.columns.iter().map(|column| row.get(column.place)).collect();
        let mut shown: Vec<Values> = rows.into_iter().map(show).collect();
        shown.sort();
        shown
    }

    /// The rows that are here and not in `other`.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Row> {
        self.rows.iter().filter(|row| !other.rows.contains(row))
    }

    /// Those rows, with the column `is_gone`.
    pub fn changes(&self, changes: &[(Row, bool)]) -> RecordBatch {
        let (rows, marks): (Vec<_>, Vec<_>) = changes.iter().cloned().unzip();
        let names = self.columns.iter().map(|column| column.name.as_str()).chain(["is_gone"]);
        let (_, mut columns, _) = self.batch(&rows).into_parts();
        columns.push(Arc::new(BooleanArray::from(marks)));
        RecordBatch::try_from_iter(names.zip(columns)).unwrap()
    }

    pub fn batch(&self, rows: &[Row]) -> RecordBatch {
        let column = |column: &Column| {
            let values = Int64Array::from_iter(rows.iter().map(|row| row.get(column.place)));
            (column.name.clone(), Arc::new(values) as ArrayRef, true)
        };
        RecordBatch::try_from_iter_with_nullable(self.columns.iter().map(column)).unwrap()
    }
}

/// The first `width` columns of each row of a batch.
pub fn values(batch: &RecordBatch, width: usize) -> Vec<Values> {
    let wide = |column| cast(column, &DataType::Int64).unwrap();
    let columns: Vec<_> = batch.columns()[..width].iter().map(|column| wide(column)).collect();
    let value =
        |column: &ArrayRef, row| column.as_primitive::<Int64Type>().iter().nth(row).unwrap();
    (0..batch.num_rows()).map(|row| columns.iter().map(|c| value(c, row)).collect()).collect()
}
