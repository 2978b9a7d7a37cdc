//! Replays changes by key in version order, and compares the result with a scan, row by row. No I/O.
//!
//! It takes one slice of the keys' numbers at a time, at four bytes a key, so the table's size sets
//! how many passes it makes and not how much memory it needs.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use arrow::array::RecordBatch;
use ledgerline_format::Shards;

use super::unresolved::ByShard;
use crate::keyed::{self, Keys, Row, Write};
use crate::rows::{Digest, Lot, Tag, grams};

/// In place of a commit's index: the key must have no row.
const ABSENT: u32 = u32::MAX;
/// In place of a commit's index: the scan has given the key's row.
const SEEN: u32 = u32::MAX - 1;

/// What a replay of all the slices came to.
#[derive(Clone, Debug, Default)]
pub struct Replayed {
    /// What each commit added to the digest of the table's rows.
    pub steps: Vec<Digest>,
    /// What each added to the sum of the column `grams`.
    pub grams: Vec<i64>,
    /// How many rows each commit took away without looking for them.
    pub superseded: Vec<ByShard>,
    /// For each way of being wrong: how many rows are, and the first of them.
    faults: BTreeMap<&'static str, (u64, String)>,
}

impl Replayed {
    pub fn wrongs(&self) -> impl Iterator<Item = String> {
        self.faults.iter().map(|(fault, (count, first))| format!("{count} rows {fault}: {first}"))
    }

    fn fault(&mut self, fault: &'static str, example: impl FnOnce() -> String) {
        self.faults.entry(fault).or_insert_with(|| (0, example())).0 += 1;
    }
}

pub struct Replay<'a> {
    keys: &'a Keys,
    /// In version order. None for one that changed no row.
    commits: Vec<Option<(Tag, Lot)>>,
    slice: Range<u64>,
    /// For each key of the slice, the index of the commit whose row it must have.
    writers: Vec<u32>,
    replayed: Replayed,
}

impl<'a> Replay<'a> {
    pub fn new(keys: &'a Keys, commits: Vec<Option<(Tag, Lot)>>) -> Self {
        let steps = vec![Digest::default(); commits.len()];
        let replayed = Replayed {
            steps,
            grams: vec![0; commits.len()],
            superseded: vec![[0; _]; commits.len()],
            ..Replayed::default()
        };
        Self { keys, commits, slice: 0..0, writers: Vec::new(), replayed }
    }

    /// Replays the next slice of at most this many keys, whose rows must then be [compared](Self::compare).
    pub fn next_slice(&mut self, most_keys: u64) -> Option<Range<u64>> {
        self.note_missing_rows();
        self.slice = self.slice.end..self.keys.end().min(self.slice.end + most_keys);
        self.writers.clear();
        if self.slice.is_empty() {
            return None;
        }
        self.writers.resize((self.slice.end - self.slice.start) as usize, ABSENT);
        for (index, commit) in self.commits.iter().enumerate() {
            let Some((tag, lot)) = commit else { continue };
            let step = &mut self.replayed.steps[index];
            for (number, write) in self.keys.writes(lot).filter(|it| self.slice.contains(&it.0)) {
                let writer = &mut self.writers[(number - self.slice.start) as usize];
                if let Some(old) = tag_at(&self.commits, *writer) {
                    *step = *step - Digest::of_row(number, old);
                    self.replayed.grams[index] -= grams(number, old);
                    if lot.key_seed.is_some() {
                        self.replayed.superseded[index]
                            [Shards::of(keyed::hash(number)) as usize] += 1;
                    }
                }
                *writer = ABSENT;
                if write == Write::Upsert {
                    (*writer, *step) = (index as u32, *step + Digest::of_row(number, *tag));
                    self.replayed.grams[index] += grams(number, *tag);
                }
            }
        }
        Some(self.slice.clone())
    }

    /// Takes rows that a scan of the current slice gave.
    pub fn compare(&mut self, batch: &RecordBatch) -> Result<()> {
        for Row { number, tag, is_intact } in keyed::read(batch)? {
            let place = number.checked_sub(self.slice.start);
            let writer = place.and_then(|place| self.writers.get_mut(place as usize));
            let writer = writer.map_or(ABSENT, |writer| std::mem::replace(writer, SEEN));
            let row = || format!("key {number} has a row of {tag}");
            match tag_at(&self.commits, writer) {
                None if writer == SEEN => self.replayed.fault("that double a key", row),
                None => self.replayed.fault("that were deleted or never written", row),
                Some(last) if last != tag => {
                    let row = || format!("{}, not of {last}", row());
                    self.replayed.fault("that are not their key's last write", row);
                }
                Some(_) if !is_intact => self.replayed.fault("with wrong values", row),
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Call it once there is no next slice.
    pub fn finish(self) -> Replayed {
        self.replayed
    }

    fn note_missing_rows(&mut self) {
        for (number, writer) in self.slice.clone().zip(&self.writers) {
            if let Some(tag) = tag_at(&self.commits, *writer) {
                self.replayed.fault("too few", || format!("key {number} lacks its row of {tag}"));
            }
        }
    }
}

fn tag_at(commits: &[Option<(Tag, Lot)>], index: u32) -> Option<Tag> {
    commits.get(index as usize)?.as_ref().map(|(tag, _)| *tag)
}

#[cfg(test)]
#[path = "replay_tests.rs"]
mod tests;
