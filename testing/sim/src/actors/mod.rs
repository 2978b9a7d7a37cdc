//! The clients. They use only public interfaces, and write down what they are told.

mod by_key;
mod catalog;
mod compactor;
mod crowd;
mod definer;
mod draft;
mod edits;
mod granter;
mod laggard;
mod loser;
mod merger;
mod names;
mod padder;
mod reader;
mod restorer;
mod rival;
mod sink;
mod snapshots;
mod statement;
mod stream;
mod subscriber;
mod undropper;
mod upkeep;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_commit::Writer;
use ledgerline_format::{TableId, Version};
use ledgerline_log::Logs;
use ledgerline_relay::Router;

use crate::history::Observation;
use crate::world::{Process, World};

/// A process's handle on the lake.
#[derive(Clone)]
pub struct Client {
    pub world: Arc<World>,
    pub process: Arc<Process>,
    pub logs: Logs,
    pub writer: Writer,
    pub router: Arc<Router>,
}

impl Client {
    pub fn new(process: &Arc<Process>) -> Self {
        let (world, (writer, router)) = (process.world.clone(), process.open());
        let logs = writer.logs().clone();
        Self { world, process: process.clone(), logs, writer, router }
    }

    /// Writes down that this process knows of a version.
    fn observe(&self, table: TableId, version: Version) {
        let (process, moment, time) =
            (self.process.number, self.world.next_number(), self.world.now());
        self.world.history().observations.push(Observation {
            process,
            moment,
            time,
            table,
            version,
        });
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
pub fn collect_stats(world: &World, writer: &Writer, router: &Router) {
    let (stats, inbox) = (writer.stats(), router.inbox().stats());
    for (what, count) in [
        ("committer: won a position", &stats.won),
        ("committer: lost a position", &stats.lost),
        ("committer: posted to an inbox", &inbox.posted),
        ("committer: swept an inbox slot", &inbox.taken),
        ("committer: drove a posted transaction", &inbox.coordinated),
        ("committer: gave up on a part", &stats.aborts),
        ("committer: found itself under a floor", &stats.trimmed),
        ("committer: recorded a checkpoint", &stats.checkpoints),
    ] {
        world.add(what, count.swap(0, Relaxed));
    }
}
