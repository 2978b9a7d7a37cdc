//! The shape of the preloaded history, as arithmetic that the loader and the checker share.
//!
//! History passes in ticks. In a tick a table has some spells: a run of appends, and then a
//! compaction of them. The hot tables end with one commit of real rows, for merges to update.

use std::ops::Range;
use std::time::Duration;

use crate::rows::{BLOCK, Lot};
use crate::schedule::Zipf;
use crate::workload::Workload;

pub const TICKS: u64 = 1000;
/// The hot tables are pinned as they were at the end of this tick.
pub const PINNED_TICK: u64 = TICKS / 2;
pub const PIN: &str = "month-end";
/// Analysts of last month read the end of one of these ticks.
pub const OLD_TICKS: Range<u64> = 0..TICKS / 5;
/// The rows that each append claims to have.
pub const ROWS: u64 = 1000;
const UNCOMPACTED_SPELL: u64 = 1000;

#[derive(Clone, Debug)]
pub struct Past {
    /// The tables' shares of the load.
    pub tables: Zipf,
    /// Appends in a spell.
    pub spell: u64,
    pub compacts: bool,
    pub tick: Duration,
    commits: u64,
    hot_tables: usize,
    loaded_blocks: u64,
}

impl Past {
    pub fn of(Workload { lake, history, merges, .. }: &Workload) -> Self {
        Self {
            tables: Zipf::with_first_share(lake.tables, lake.hottest_share),
            spell: if history.compact_every > 0 {
                history.compact_every
            } else {
                UNCOMPACTED_SPELL
            },
            compacts: history.compact_every > 0,
            tick: Duration::from_secs(history.days * 86_400) / TICKS as u32,
            commits: history.commits,
            hot_tables: lake.hot_tables,
            loaded_blocks: if merges.jobs > 0 { merges.loaded_keys / BLOCK } else { 0 },
        }
    }

    /// The spells that a table has had after this many ticks.
    pub fn spells(&self, table: usize, ticks: u64) -> u64 {
        let share = self.tables.share(table) / self.tables.share(0);
        (self.commits as f64 * share) as u64 / self.spell * ticks / TICKS
    }

    /// A table's version after this many ticks.
    pub fn version(&self, table: usize, ticks: u64) -> u64 {
        self.spells(table, ticks) * (self.spell + u64::from(self.compacts))
    }

    /// The rows of a version that is no later than the last tick.
    pub fn rows(&self, version: u64) -> u64 {
        ROWS * (version - if self.compacts { version / (self.spell + 1) } else { 0 })
    }

    /// The real rows that a table gets after the last tick.
    pub fn loaded(&self, table: usize) -> Option<Lot> {
        let lot = Lot { table, blocks: 0..self.loaded_blocks, rows: BLOCK };
        (table < self.hot_tables && self.loaded_blocks > 0).then_some(lot)
    }
}
