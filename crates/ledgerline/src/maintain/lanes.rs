//! The two chores that readers pay for by the second: resolving, and merging the smallest files.
//!
//! A visit to a table may take minutes, and a hot table gains thousands of files between two. So
//! each of these has a task of its own, which lasts while the table is being visited or is hot.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::Definition;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::index::Indexer;
use super::{MaintainReport, schedule};
use crate::compact::Share;
use crate::{CompactOptions, Result, Table};

/// The least time from one round to the next. Each round costs about five puts.
const HOT_PACE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
enum Chore {
    Resolve,
    Merge,
}

/// One table's lanes. They stop when it is dropped.
#[derive(Debug)]
pub struct Lanes {
    table: Table,
    report: Arc<Mutex<MaintainReport>>,
    resolving: JoinSet<()>,
    merging: JoinSet<()>,
}

/// Keeps the lanes going until it is dropped.
pub struct Visiting(#[expect(dead_code, reason = "it is only dropped")] watch::Sender<()>);

impl Lanes {
    pub fn new(table: Table, report: Arc<Mutex<MaintainReport>>) -> Self {
        Self { table, report, resolving: JoinSet::new(), merging: JoinSet::new() }
    }

    pub fn is_resolving(&mut self) -> bool {
        is_running(&mut self.resolving)
    }

    /// Starts those that are not running. Unless the table is hot, they begin with a pause.
    pub fn start(&mut self, indexer: &Indexer) -> Visiting {
        let (visiting, visit) = watch::channel(());
        let lanes = [(&mut self.resolving, Chore::Resolve), (&mut self.merging, Chore::Merge)];
        for (task, chore) in lanes {
            if !is_running(task) {
                let (table, report) = (self.table.clone(), self.report.clone());
                task.spawn(
                    Lane { chore, table, indexer: indexer.clone(), report }.run(visit.clone()),
                );
            }
        }
        Visiting(visiting)
    }
}

fn is_running(task: &mut JoinSet<()>) -> bool {
    task.try_join_next();
    !task.is_empty()
}

struct Lane {
    chore: Chore,
    table: Table,
    indexer: Indexer,
    report: Arc<Mutex<MaintainReport>>,
}

impl Lane {
    async fn run(self, mut visit: watch::Receiver<()>) {
        let (logs, mut due) = (self.table.lake.logs(), Instant::now());
        loop {
            let Ok(head) = logs.log(self.table.id).recent(2 * HOT_PACE).await else { return };
            if schedule::is_hot(&head, logs.objects().now()) {
                sleep_until(due).await;
            } else if timeout(schedule::SHORTEST_PAUSE, visit.changed()).await.is_ok() {
                return;
            }
            due = Instant::now() + HOT_PACE;
            let Some(definition) = &head.state.table.definition else { return };
            match Box::pin(self.round(definition)).await {
                Ok(done) => *self.report.lock() += done,
                Err(error) => {
                    self.report.lock().failures += 1;
                    let (table, chore) = (self.table.name(), self.chore);
                    return tracing::warn!(table, ?chore, %error, "a chore failed");
                }
            }
        }
    }

    async fn round(&self, definition: &Definition) -> Result<MaintainReport> {
        let mut done = MaintainReport::default();
        match self.chore {
            Chore::Resolve if !definition.key.is_empty() => {
                done.resolves = self.indexer.resolve(&self.table).await?.is_some().into();
            }
            Chore::Merge if definition.is_auto_compacted() => {
                let mut compactor = self.table.compactor(CompactOptions::background());
                (done.compaction, _) = compactor.step(Share::Light).await?;
            }
            Chore::Resolve | Chore::Merge => {}
        }
        Ok(done)
    }
}
