//! The memory and the disk that a maintainer may fill with the keys of its tables' rows.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_data::memory::Allowance;
use ledgerline_keys::{RowMap, free_bytes};

/// Enough for 1.4 billion rows.
const BYTES_ON_DISK: u64 = 32 << 30;
/// Of the rows of a map on disk, one in so many may be in memory. Each new row is written half as often.
const ON_DISK_PER_ROW_IN_MEMORY: u64 = 16;
/// With less memory than that, a map would spend its time on rewriting its files.
const MOST_ON_DISK_PER_ROW_IN_MEMORY: u64 = 256;

/// How much a maintainer may fill with the keys of the tables whose streams it resolves.
#[derive(Clone, Copy, Debug)]
pub struct KeyRoom {
    /// Bytes of memory. By default a quarter of the process's.
    pub memory: u64,
    /// Bytes of temporary files. By default 32 GiB, or a third of what is free.
    pub disk: u64,
}

impl Default for KeyRoom {
    fn default() -> Self {
        Self { memory: Allowance::now().limit() / 4, disk: BYTES_ON_DISK.min(free_bytes() / 3) }
    }
}

/// For how many more rows there is room. Clones share it.
#[derive(Clone, Debug)]
pub struct Room {
    memory: Arc<AtomicU64>,
    disk: Arc<AtomicU64>,
}

impl Room {
    pub fn new(KeyRoom { memory, disk }: KeyRoom) -> Self {
        let rows = |bytes, each| Arc::new(AtomicU64::new(bytes / each));
        Self {
            memory: rows(memory, RowMap::BYTES_PER_ROW),
            disk: rows(disk, RowMap::DISK_BYTES_PER_ROW),
        }
    }

    /// Room for so many rows: in memory if they fit, and otherwise on disk.
    pub fn take(&self, rows: u64) -> Option<Space> {
        let (rows, some) = (
            with_slack(rows),
            (rows / ON_DISK_PER_ROW_IN_MEMORY).min(self.memory.load(Relaxed) / 2),
        );
        let mut space = Space { room: self.clone(), rows, memory: 0, disk: 0 };
        let is_enough = some >= rows / MOST_ON_DISK_PER_ROW_IN_MEMORY;
        (space.hold(rows, 0) || is_enough && space.hold(some, rows)).then_some(space)
    }

    /// Whether so many more rows fit in memory.
    pub fn has_memory_for(&self, rows: u64) -> bool {
        with_slack(rows) <= self.memory.load(Relaxed)
    }

    /// Whether they would leave most of it to the heavier streams.
    pub fn can_spare(&self, rows: u64) -> bool {
        self.has_memory_for(rows.saturating_mul(4))
    }
}

fn with_slack(rows: u64) -> u64 {
    rows.saturating_add(rows / 64 + 1)
}

/// The room of one map, which is given back when it is dropped.
#[derive(Debug)]
pub struct Space {
    room: Room,
    /// For how many rows it is, and how many of those may be in each place.
    rows: u64,
    memory: u64,
    disk: u64,
}

impl Space {
    /// How many of its rows may be in memory, unless all may.
    pub fn in_memory(&self) -> Option<u64> {
        (self.disk > 0).then_some(self.memory)
    }

    /// Makes it fit so many rows, which are spread over memory and disk as before. False if it cannot.
    pub fn fit(&mut self, rows: u64) -> bool {
        if (self.rows - self.rows / 8..=self.rows).contains(&rows) {
            return true;
        }
        let (old, new) = (u128::from(self.rows), with_slack(rows));
        let scaled = |held: u64| {
            (u128::from(held) * u128::from(new)).div_ceil(old).try_into().unwrap_or(u64::MAX)
        };
        let fits = self.hold(scaled(self.memory), scaled(self.disk));
        self.rows = if fits { new } else { self.rows };
        fits
    }

    /// Takes over another's room.
    pub fn absorb(&mut self, mut other: Self) {
        self.rows += other.rows;
        self.memory += std::mem::take(&mut other.memory);
        self.disk += std::mem::take(&mut other.disk);
    }

    fn hold(&mut self, memory: u64, disk: u64) -> bool {
        let exchange = |free: &AtomicU64, held: &mut u64, wanted: u64| {
            let left =
                free.fetch_update(Relaxed, Relaxed, |free| (free + *held).checked_sub(wanted));
            left.map(|_| *held = wanted).is_ok()
        };
        exchange(&self.room.memory, &mut self.memory, memory)
            && exchange(&self.room.disk, &mut self.disk, disk)
    }
}

impl Drop for Space {
    fn drop(&mut self) {
        self.hold(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_go_to_disk_when_memory_is_full_and_all_room_comes_back() {
        let (memory, disk) = (1000 * RowMap::BYTES_PER_ROW, 8000 * RowMap::DISK_BYTES_PER_ROW);
        let room = Room::new(KeyRoom { memory, disk });
        let mut spaces =
            Vec::from_iter([600, 3200, 9000].into_iter().filter_map(|rows| room.take(rows)));
        assert_eq!(Vec::from_iter(spaces.iter().map(Space::in_memory)), [None, Some(195)]);
        assert!(spaces[1].fit(4000) && !spaces[1].fit(9000) && !spaces[0].fit(1000));
        let last = spaces.remove(1);
        spaces[0].absorb(last);
        assert!(spaces[0].fit(100) && room.has_memory_for(900));
        drop(spaces);
        assert_eq!([&room.memory, &room.disk].map(|free| free.load(Relaxed)), [1000, 8000]);
    }
}
