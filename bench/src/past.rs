//! The shape of the preloaded history, as arithmetic that the loader and the checker share.
//!
//! History passes in ticks. In a tick a table has some spells: a run of appends, and then a
//! compaction of them. The hot tables end with one commit of real rows, for merges or streams to update.
//!
//! Ticks are spread evenly over the history's days, except that the first few may be dense: they
//! pass at the pace of the run, so that they expire during it as fast as it makes new versions.

use std::ops::Range;
use std::time::Duration;

use crate::rows::{BLOCK, Lot};
use crate::schedule::Zipf;
use crate::workload::Workload;

pub const TICKS: u64 = 1000;
/// The hot tables are pinned as they were at the end of this tick.
pub const PINNED_TICK: u64 = TICKS / 2;
pub const PIN: &str = "month-end";
const OLD_TICKS: u64 = TICKS / 5;
const MOST_DENSE_TICKS: u64 = TICKS / 4;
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
    dense_ticks: u64,
    dense_tick: Duration,
    commits: u64,
    hot_tables: usize,
    loaded_blocks: u64,
}

impl Past {
    pub fn of(workload: &Workload) -> Self {
        let Workload { lake, history, changes, merges, streams, .. } = workload;
        let for_merges = if merges.jobs > 0 { merges.loaded_keys } else { 0 };
        let loaded_keys = if workload.changes_by_key() { changes.rows } else { for_merges };
        let tables = Zipf::with_first_share(lake.tables, lake.hottest_share);
        let dense_s = history.commits as f64 / TICKS as f64 / (streams.rate * tables.share(0));
        let dense_tick = Duration::try_from_secs_f64(dense_s).ok().filter(|_| history.expires);
        let to_outlast_run = |_| (workload.duration_s / dense_s).ceil() as u64;
        Self {
            tables,
            dense_ticks: dense_tick.map_or(0, to_outlast_run).min(MOST_DENSE_TICKS),
            dense_tick: dense_tick.unwrap_or_default(),
            spell: if history.compact_every > 0 {
                history.compact_every
            } else {
                UNCOMPACTED_SPELL
            },
            compacts: history.compact_every > 0,
            tick: Duration::from_secs(history.days * 86_400) / TICKS as u32,
            commits: history.commits,
            hot_tables: lake.hot_tables,
            loaded_blocks: loaded_keys / BLOCK,
        }
    }

    /// How long this many ticks take.
    pub fn span(&self, ticks: u64) -> Duration {
        let dense = ticks.min(self.dense_ticks);
        self.dense_tick * dense as u32 + self.tick * (ticks - dense) as u32
    }

    /// Analysts of last month read the end of one of these ticks, which outlive the run.
    pub fn old_ticks(&self) -> Range<u64> {
        self.dense_ticks..self.dense_ticks + OLD_TICKS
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
        let lot = Lot::whole(table, 0..self.loaded_blocks);
        (table < self.hot_tables && self.loaded_blocks > 0).then_some(lot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_versions_are_as_close_together_as_the_storms() -> anyhow::Result<()> {
        let past = Past::of(&Workload::load("storm", &[])?);
        let first_minute = (0..).take_while(|ticks| past.span(*ticks).as_secs() <= 60).last();
        assert_eq!(first_minute.map(|ticks| past.version(0, ticks)), Some(18 * 1001));
        assert!(past.span(past.old_ticks().start + 1) > Duration::from_mins(30));
        Ok(())
    }
}
