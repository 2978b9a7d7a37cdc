//! Reading through a process that has the logs open, such as a relay. Both ends are here.
//!
//! A [`Remote`] stands in for one step only: finding a table's head, with the verdicts on its parts.
//! Names, pins, snapshots and expiry are then judged by the code that judges a head from the bucket.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_format::{Floor, LogId, Result, TableId, Verdict, codec};
use ledgerline_manifest::PieceSource;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::read::noted;
use crate::{Description, Floors, Head, Log, Logs, Need};

/// A process that has read a whole head from the bucket this lately is following that log.
const FOLLOWING: Duration = Duration::from_secs(30);
/// Reading on costs it little, so it waits no longer than this for a relay, and is never turned away.
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(1);

/// Another process that reads this lake's bucket. Where it gives `None`, the caller reads the bucket.
///
/// A description or a report must come from a look at this very bucket that began after the call.
pub trait Remote: PieceSource {
    /// Begins to find out whether there is one, since a question is coming.
    fn expect(&self);

    /// Whether there is one to ask, if that is known yet.
    fn is_present(&self) -> Option<bool>;

    /// The table that had this name a while ago, which is good only as a guess.
    fn guess<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Option<TableId>>;

    /// A table's name and definition.
    fn describe(&self, table: TableId) -> BoxFuture<'_, Option<Description>>;

    /// A table's head. An error means that the lake has no room for the read.
    fn report(&self, table: TableId) -> BoxFuture<'_, Result<Option<Report>>>;
}

/// A confirmed head on its way to another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// From [`Log::summary_of`].
    #[serde(with = "serde_bytes")]
    summary: Vec<u8>,
    floors: u64,
    last_floor: Option<Floor>,
    verdicts: Vec<Verdict>,
}

impl Report {
    /// Of `head`, whose summary this is, and whose undecided parts have got these verdicts.
    pub fn new(head: &Head, summary: &Bytes, verdicts: Vec<Verdict>) -> Self {
        let (floors, last_floor) = (head.floors.count, head.floors.last);
        Self { summary: summary.to_vec(), floors, last_floor, verdicts }
    }
}

/// A head that is good only for views and descriptions.
pub(crate) struct Skimmed {
    pub head: Arc<Head>,
    /// Whether it has had every verdict from before the call applied.
    pub is_settled: bool,
}

impl Logs {
    /// Asks `remote` from now on, before the bucket. Only the first call counts.
    pub fn read_through(&self, remote: Arc<dyn Remote>) {
        self.manifests().read_through(remote.clone());
        let _ = self.0.remote.set(remote);
    }

    pub(crate) fn remote(&self) -> Option<&dyn Remote> {
        self.0.remote.get().map(|remote| &**remote)
    }

    /// Whether reads are known to go to another process.
    pub(crate) fn has_remote(&self) -> bool {
        self.remote().and_then(Remote::is_present) == Some(true)
    }

    /// A table's head, with everything written before this call.
    pub(crate) async fn skim(&self, log: &Log) -> Result<Skimmed> {
        if let (Some(remote), LogId::Table(table)) = (self.remote(), log.id) {
            let report = if log.staleness() < FOLLOWING {
                let asked = timeout(FOLLOWER_PATIENCE, remote.report(table)).await;
                asked.ok().and_then(Result::ok).flatten()
            } else {
                remote.report(table).await?
            };
            if let Some(head) = report.and_then(|it| log.take_in(it)) {
                return Ok(Skimmed { head, is_settled: true });
            }
        }
        Ok(Skimmed { head: log.head(Need::Summary).await?, is_settled: false })
    }

    /// The head with the verdicts that its parts had before it was asked for.
    pub(crate) async fn settle(&self, log: &Log, skimmed: Skimmed) -> Result<Arc<Head>> {
        match skimmed {
            Skimmed { head, is_settled: true } => Ok(head),
            Skimmed { head, .. } => self.with_latest_verdicts(log, head).await,
        }
    }

    /// As [`Self::settled`], but the head is good only for the table's version and definition.
    pub async fn glance(&self, log: &Log) -> Result<Arc<Head>> {
        self.settle(log, self.skim(log).await?).await
    }

    /// The verdicts that `lake` gives the parts of `head`, and the head that they are for.
    pub async fn verdicts_for(
        &self,
        log: &Log,
        head: Arc<Head>,
        lake: &Head,
    ) -> Result<(Arc<Head>, Vec<Verdict>)> {
        let parts = Vec::from_iter(head.state.undecided());
        let (verdicts, later) = self.verdicts(log, &parts, lake).await?;
        Ok((later.unwrap_or(head), verdicts))
    }
}

impl Log {
    /// As [`Self::refresh`], but it begins at once, beside any other read of the log.
    pub async fn look(&self) -> Result<Arc<Head>> {
        if let Some(head) = self.held_head().await? {
            return Ok(head);
        }
        let Some(head) = self.cached() else { return self.refresh().await };
        let from = Some((Head::clone(&head), self.staleness()));
        Ok(self.publish(Arc::new(Box::pin(self.read_confirmed(from, Need::Prompt)).await?)))
    }

    fn take_in(&self, report: Report) -> Option<Arc<Head>> {
        let head = self.head_of(codec::decode(&report.summary).ok()?)?;
        let floors = Floors { count: report.floors, last: report.last_floor, ..Floors::default() };
        let head = Head { floors, ..head };
        // Before the verdicts, since a replay of the log up to this head would not show them.
        self.keep_abridged(&head);
        Some(noted(self, Arc::new(head), &report.verdicts))
    }
}
