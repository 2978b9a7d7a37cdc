//! Reading through a process that has the logs open, such as a relay. Both ends are here.
//!
//! A [`Remote`] only finds heads: a table's with the verdicts on its parts, an old one, or the lake's.
//! Names, pins, snapshots and expiry are then judged by the code that judges a head from the bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_format::{Checkpoint, Commit, LogId, Mark, Result, State, TableId, Verdict};
use ledgerline_manifest::PieceSource;
use tokio::time::timeout;

use crate::read::NEAR;
use crate::{Description, Head, Limit, Log, Logs, Lookup, Need, Report, Target};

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

    /// From now on it leaves a read to the bucket, where it would fail or wait for want of room.
    fn never_wait(&self);

    /// The table that had this name a while ago, which is good only as a guess.
    fn guess<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Option<TableId>>;

    /// A table's name and definition.
    fn describe(&self, table: TableId) -> BoxFuture<'_, Option<Description>>;

    /// A table's head, which may lack the commits that `target` does not need. Here and below, an
    /// error means that the lake has no room for the read.
    fn report(
        &self,
        table: TableId,
        target: Option<Target>,
    ) -> BoxFuture<'_, Result<Option<Report>>>;

    /// The [old head](Log::report_between) that has the last commit within `limit`. The caller has
    /// seen a `later` checkpoint.
    fn past(
        &self,
        table: TableId,
        limit: Limit,
        later: Checkpoint,
    ) -> BoxFuture<'_, Result<Option<Report>>>;

    /// Some of the commits just after this one, or none if a short wait brings none. They may enclose
    /// their files, and one that changes no row may lack its lists.
    ///
    /// With `only_resolves` they are whole, but only those that mean something in
    /// [hindsight](ledgerline_format::Hindsight).
    fn commits(
        &self,
        table: TableId,
        after: Mark,
        only_resolves: bool,
    ) -> BoxFuture<'_, Option<Vec<Commit>>>;

    /// An [excerpt](State::excerpt) of the lake's head.
    fn excerpt<'a>(&'a self, lookup: &'a Lookup) -> BoxFuture<'a, Result<Option<State>>>;
}

impl Logs {
    /// Asks `remote` from now on, before the bucket. Only the first call counts.
    pub fn read_through(&self, remote: Arc<dyn Remote>) {
        self.manifests().read_through(remote.clone());
        let _ = self.0.remote.set(remote);
    }

    /// From now on it reads the bucket when a relay has no room. Reads grow dearer while upkeep waits.
    pub fn read_for_upkeep(&self) {
        self.remote().inspect(|remote| remote.never_wait());
    }

    pub(crate) fn remote(&self) -> Option<&dyn Remote> {
        self.0.remote.get().map(|remote| &**remote)
    }

    /// Whether reads are known to go to another process.
    pub fn has_remote(&self) -> bool {
        self.remote().and_then(Remote::is_present) == Some(true)
    }

    /// A table's head, with everything written before this call. It may lack the commits that
    /// `target` does not need, and is good only for views and descriptions.
    pub(crate) async fn skim(&self, log: &Log, target: Option<Target>) -> Result<Arc<Head>> {
        if let (Some(remote), LogId::Table(table)) = (self.remote(), log.id)
            && let Some(report) = log.ask_remote(remote.report(table, target)).await?
            && let Some(head) = log.take_in(&report)
        {
            return Ok(head);
        }
        log.head(Need::Summary).await
    }

    /// An earlier head that is just past `limit`, if `head` is too late and another process has one.
    pub(crate) async fn head_past(
        &self,
        log: &Log,
        head: &Head,
        limit: Limit,
    ) -> Result<Option<Head>> {
        let remote = self.remote().filter(|_| head.is_abridged && self.has_remote());
        let later = head.state.checkpoints.first_after(|it| limit.includes(it.mark));
        let (Some(remote), Some(later), LogId::Table(table)) = (remote, later, log.id) else {
            return Ok(None);
        };
        let report = log.ask_remote(remote.past(table, limit, later)).await?;
        let older = report.and_then(|report| Some(log.reported(&report)?.0));
        Ok(older.filter(|it| it.is_recent(limit) && !limit.includes(it.state.table.mark)))
    }

    /// A [skimmed](Self::skim) head with the verdicts that its parts had before it was asked for.
    pub(crate) async fn settle(&self, log: &Log, head: Arc<Head>) -> Result<Arc<Head>> {
        if head.is_reported { Ok(head) } else { self.with_latest_verdicts(log, head).await }
    }

    /// As [`Self::settled`], but the head is good only for the table's version and definition.
    pub async fn glance(&self, log: &Log) -> Result<Arc<Head>> {
        self.unless_stopped(log, self.settle(log, self.skim(log, None).await?).await?)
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

    /// Another process's answer about this log, unless this one does better to read on by itself.
    pub(crate) async fn ask_remote<T>(
        &self,
        asked: BoxFuture<'_, Result<Option<T>>>,
    ) -> Result<Option<T>> {
        // To catch up with a busy lake takes its root, or hundreds of segments.
        let is_far_behind = self.id == LogId::Lake && self.positions_behind() > NEAR;
        if self.staleness() >= FOLLOWING || is_far_behind {
            return asked.await;
        }
        Ok(timeout(FOLLOWER_PATIENCE, asked).await.ok().and_then(Result::ok).flatten())
    }

    fn take_in(&self, report: &Report) -> Option<Arc<Head>> {
        let (head, noted) = self.reported(report)?;
        self.hear_of(&head);
        // A replay of the log up to this head would not show the later commits.
        let mut seen = head.clone();
        seen.state.table.mark = noted;
        self.keep_abridged(&seen);
        Some(Arc::new(head))
    }
}
