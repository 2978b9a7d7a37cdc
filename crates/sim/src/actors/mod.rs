//! The clients. They use only public interfaces, and write down what they are told.

mod compactor;
mod definer;
mod draft;
mod edits;
mod merger;
mod names;
mod padder;
mod reader;
mod stream;
mod upkeep;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_format::TableId;
use ledgerline_log::Logs;

use crate::world::{Process, World};

/// A process's handle on the lake.
#[derive(Clone)]
pub struct Client {
    pub world: Arc<World>,
    pub process: Arc<Process>,
    pub logs: Logs,
}

impl Client {
    pub fn new(process: &Arc<Process>) -> Self {
        Self { world: process.world.clone(), process: process.clone(), logs: process.open() }
    }

    pub fn banks(&self) -> Vec<TableId> {
        self.world.history().banks.clone()
    }

    /// Up to `count` tables, of which some may have been dropped.
    fn some_tables(&self, count: u64) -> Vec<TableId> {
        let scratch = self.world.dice.pick(&self.world.history().scratch);
        self.world.dice.some(self.banks().into_iter().chain(scratch).collect(), count)
    }
}

/// Moves what a process's committers have counted into the run's counts.
pub fn collect_stats(world: &World, logs: &Logs) {
    let stats = logs.stats();
    for (what, count) in [
        ("committer: won a position", &stats.won),
        ("committer: lost a position", &stats.lost),
        ("committer: posted to an inbox", &stats.posted),
        ("committer: swept an inbox slot", &stats.swept),
        ("committer: drove a posted transaction", &stats.driven),
        ("committer: gave up on a part", &stats.aborts),
        ("committer: found itself under a floor", &stats.trimmed),
        ("committer: recorded a checkpoint", &stats.checkpoints),
    ] {
        world.add(what, count.swap(0, Relaxed));
    }
}
