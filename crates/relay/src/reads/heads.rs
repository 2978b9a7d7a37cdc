//! What a relay tells its readers of heads: a table's newest, one of its past, and the lake's.

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_format::{Checkpoint, Error, Result, State, TableId};
use ledgerline_log::{Head, Limit, Lookup, Report, Target};

use super::Reads;
use super::cache::Key;
use super::looks::Caller;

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
        let (end, told) = (head.end(), head.clone());
        if !target.is_some_and(|target| head.is_recent(target.into())) {
            let state = async move { Ok(Report::outline(&told)) };
            let state = self.cache.get(Key::Outline(table, end.position, end.segment), state);
            return Ok(Report::of_outline(&head, state.await?, verdicts));
        }
        let summary = async move { Ok(log.summary_of(&told).await?.unwrap_or_default()) };
        let summary = self.cache.get(Key::Summary(table, end.position, end.segment), summary);
        Ok(Report::of_summary(&head, unless_too_long(summary.await?)?, verdicts))
    }

    /// The summary of the head that the first checkpoint past `limit` was made from.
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
        let summary =
            async move { Ok(log.summary_between(&head, from, to).await?.unwrap_or_default()) };
        unless_too_long(self.cache.get(Key::Past(table, to.root), summary).await?)
    }

    /// What the lake log says of some names.
    pub(super) async fn excerpt(&self, lookup: &Lookup) -> Result<State> {
        let caller = if lookup.is_for_writer { Caller::Writer } else { Caller::Reader };
        Ok(self.lake_from(lookup.at_least, caller).await?.state.excerpt(&lookup.names))
    }
}

/// An empty summary stands for one that is too long, so that it is not made again.
fn unless_too_long(summary: Bytes) -> Result<Bytes> {
    let too_long = || Error::Unsupported("the head is too long for a reply".to_owned());
    (!summary.is_empty()).then_some(summary).ok_or_else(too_long)
}
