//! What a statement means, in terms of rows.

use std::ops::Range;

use ledgerline_format::Version;

use crate::dice::Dice;
use crate::rows::Row;

/// An update, a delete or a merge of some keys.
#[derive(Clone, Debug)]
pub struct Statement {
    pub keys: Range<i64>,
    /// Whether it gives them one by one, and not as a range.
    pub names_keys: bool,
    /// It takes the rows whose tags are multiples of this. So any write moves rows in and out.
    every: u64,
    deletes: bool,
    /// Whether it gives a row to each of its keys that has none.
    pub inserts: bool,
    /// Once its source has changed: the last version that it ran on. It stays ahead of the later ones.
    pub snapshot: Option<Version>,
}

impl Statement {
    pub fn draw(dice: &Dice, keys: Range<i64>) -> Self {
        let [names_keys, deletes, inserts] = [0.5, 0.25, 0.4].map(|odds| dice.chance(odds));
        Self { keys, names_keys, every: dice.one_of([1, 2, 2]), deletes, inserts, snapshot: None }
    }

    pub fn takes(&self, row: &Row) -> bool {
        self.keys.contains(&row.key) && row.tag.is_multiple_of(self.every)
    }

    /// The value that it writes in place of a row that it takes. It tells which row that was.
    pub fn new_value(&self, row: &Row) -> Option<i64> {
        (!self.deletes).then_some(row.value + row.tag.cast_signed())
    }

    /// The keys and values that it writes to a table with these rows, ascending.
    pub fn writes(&self, rows: &[Row]) -> Vec<(i64, i64)> {
        let taken = rows.iter().filter(|row| self.takes(row));
        let absent =
            self.keys.clone().filter(|key| self.inserts && rows.iter().all(|it| it.key != *key));
        let updates = taken.filter_map(|row| Some((row.key, self.new_value(row)?)));
        let mut writes = Vec::from_iter(updates.chain(absent.map(|key| (key, 0))));
        writes.sort_unstable();
        writes
    }
}
