//! A table with no data files: each row's key follows from its id.

#![allow(dead_code, reason = "the tests and the example each use a part")]

use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_format::{Bounds, DataFile, FileId, LiveFile, Location, Result, RowId};
use ledgerline_keys::{Entry, KeySource, Live};
use xxhash_rust::xxh3::xxh3_128;

pub fn hash(key: u64) -> u128 {
    xxh3_128(&key.to_le_bytes())
}

/// Gives the row with id `n` the key `n` modulo this.
#[derive(Clone, Copy)]
pub struct Modulo(pub u64);

impl Modulo {
    pub fn rows(self, live: &LiveFile) -> impl Iterator<Item = Entry> + use<> {
        let (file, first_row) = (live.id, live.first_row);
        (0..live.file.rows).map(move |position| {
            let row = first_row + position;
            Entry { hash: hash(row % self.0), file, position, row }
        })
    }
}

impl KeySource for Modulo {
    fn entries(&self, files: Vec<LiveFile>) -> BoxStream<'_, Result<Vec<Entry>>> {
        stream::iter(files).map(|live| Ok(self.rows(&live).collect())).boxed()
    }
}

#[derive(Clone)]
pub struct Table {
    pub live: Live,
    next_file: FileId,
    pub next_row: RowId,
}

impl Table {
    pub fn new() -> Self {
        Self { live: Live { version: 0, files: Vec::new() }, next_file: 0, next_row: 0 }
    }

    pub fn append(&mut self, rows: u64) {
        self.add(self.next_row, rows);
        self.next_row += rows;
    }

    /// Puts one file in the place of those at some places in the list, if their rows are consecutive.
    pub fn compact(&mut self, places: std::ops::Range<usize>) {
        let old = &self.live.files[places.clone()];
        if old.windows(2).all(|pair| pair[0].first_row + pair[0].file.rows == pair[1].first_row) {
            let (first_row, rows) = (old[0].first_row, old.iter().map(|live| live.file.rows).sum());
            self.live.files.drain(places);
            self.add(first_row, rows);
            self.live.files.sort_by_key(|live| live.first_row);
        }
    }

    pub fn restore(&mut self, old: &Live) {
        self.live = Live { version: self.live.version + 1, files: old.files.clone() };
    }

    fn add(&mut self, first_row: RowId, rows: u64) {
        let (location, bounds) = (Location::Imported(String::new()), Bounds::default());
        let file = DataFile {
            location,
            bytes: 1,
            rows,
            revision: 0,
            bounds,
            stored_ids: None,
            amends: false,
            seal: None,
            within: None,
        };
        self.live.files.push(LiveFile { id: self.next_file, first_row, file });
        (self.next_file, self.live.version) = (self.next_file + 1, self.live.version + 1);
    }
}
