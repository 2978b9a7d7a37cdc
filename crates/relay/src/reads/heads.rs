//! What a relay tells its readers of heads: a table's newest, and one of its past.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_format::{Bookmark, Checkpoint, Error, Result, TableId, TxnId, codec};
use ledgerline_log::{Head, Limit, Report, Target};
use parking_lot::Mutex;

use super::cache::{Kept, Key};
use super::looks::Caller;
use super::sections::LONGEST_REPORT;
use super::{Found, Reads};
use crate::Reply;

const MOST_BYTES: usize = 64 << 20;

/// The last report of each table, with its commits and without.
#[derive(Debug)]
pub(super) struct Reports(Mutex<Kept<(TableId, bool), Made>>);

type Made = Arc<(Source, Report)>;

/// What a report was made from: a confirmed head, its count of floors, and the parts that had verdicts.
/// Each is given with its lake position, since one may only have said that it would come later (R26).
type Source = (Bookmark, u64, Vec<(TxnId, u64)>);

impl Reports {
    pub fn new() -> Self {
        Self(Mutex::new(Kept::new(MOST_BYTES)))
    }
}

impl Reads {
    /// A table's head, with the commits since its newest checkpoint if `target` may need them.
    pub(super) async fn report(&self, table: TableId, target: Option<Target>) -> Result<Report> {
        // A look at the lake need only begin after the call, so it goes first if it may be wanted.
        let lakes_end = self.find_lakes_end().shared();
        let has_parts = |head: &Head| head.state.undecided().next().is_some();
        let last = self.logs.has_read(table).then(|| self.logs.log(table).cached()).flatten();
        if last.is_some_and(|head| has_parts(&head)) {
            let _ = futures::poll!(lakes_end.clone());
        }
        let (log, head) = self.look(table, Caller::Reader).await?;
        let (head, verdicts) = match has_parts(&head) {
            true => self.verdicts_by(lakes_end.await?, &log, head).await?,
            false => (head, Vec::new()),
        };
        let head = Box::pin(self.logs.placed(&log, head, &verdicts)).await?;
        let is_whole = target.is_some_and(|target| head.is_recent(target.into()));
        let source = (
            head.end(),
            head.floors.count,
            verdicts.iter().map(|it| (it.txn, it.position)).collect(),
        );
        let last = self.reports.0.lock().get(&(table, is_whole));
        let earlier = match last.as_deref() {
            Some((its, report)) if *its == source => return Ok(report.clone()),
            last => last.map(|(_, report)| report),
        };
        let report = log.report(&head, &verdicts, is_whole, earlier).await?.ok_or_else(too_long)?;
        let made = Arc::new((source, report.clone()));
        self.reports.0.lock().put((table, is_whole), made, report.bytes());
        Ok(report)
    }

    /// A reply with the head that the first checkpoint past `limit` was made from.
    ///
    /// That cannot change, so any head will do that has a `later` checkpoint which the caller has seen.
    pub(super) async fn past(
        &self,
        table: TableId,
        limit: Limit,
        later: Checkpoint,
    ) -> Result<Bytes> {
        let log = self.known_log(table).await?;
        let head = match log.cached() {
            Some(head) if head.state.checkpoints.iter().any(|it| it == later) => head,
            _ => self.looks.fresh(&log, Caller::Reader).await?,
        };
        head.state.check_writable()?;
        let (from, to) = log.checkpoints_around(&head, |it| limit.includes(it.mark)).await?;
        let to = to.ok_or_else(|| Error::NotFound("no checkpoint is that late".to_owned()))?;
        let reply = async move {
            let report = log.report_between(&head, from, to).await?;
            // No bytes stand for one that is too long, so that it is not made again.
            Ok(report.map(|it| codec::encode(&Reply::Found(Found::Past(it)))).unwrap_or_default())
        };
        let reply = self.cache.get(Key::Past(table, to.root), reply).await?;
        if reply.len() > LONGEST_REPORT
            && let Ok(Reply::Found(Found::Past(report))) = codec::decode(&reply)
        {
            return Ok(codec::encode(&Reply::Found(Found::Past(self.left_out.fit(table, report)))));
        }
        (!reply.is_empty()).then_some(reply).ok_or_else(too_long)
    }
}

fn too_long() -> Error {
    Error::Unsupported("too many commits or files follow the checkpoint".to_owned())
}
