//! What a relay tells its readers of heads: a table's newest, one of its past, and the lake's.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_format::{Answer, Checkpoint, Error, Result, State, TableId, Undecided, Verdict};
use ledgerline_log::{Head, Limit, Lookup, Report, Target};

use super::Reads;
use super::cache::Key;
use super::looks::Caller;

impl Reads {
    /// A table's head, with the commits since its newest checkpoint if `target` may need them.
    pub(super) async fn report(&self, table: TableId, target: Option<Target>) -> Result<Report> {
        // A look at the lake need only begin after the call, so it goes first if it may be wanted.
        let lake = self.logs.lake();
        let mut lakes_look = self.looks.fresh(&lake, Caller::Reader).boxed().shared();
        let last = self.logs.has_read(table).then(|| self.logs.log(table).cached()).flatten();
        if last.is_some_and(|head| self.decided(&head).is_none()) {
            let _ = futures::poll!(&mut lakes_look);
        }
        let (log, mut head) = self.look(table, Caller::Reader).await?;
        let verdicts = match self.decided(&head) {
            Some(verdicts) => verdicts,
            None => {
                let verdicts;
                (head, verdicts) = self.logs.verdicts_for(&log, head, &*lakes_look.await?).await?;
                verdicts
            }
        };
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

    /// The verdicts on all of a head's parts, if this relay has seen them. A verdict is final.
    fn decided(&self, head: &Head) -> Option<Vec<Verdict>> {
        let verdict =
            |part: Undecided| match self.logs.lake().cached()?.state.catalog.answer(part)? {
                Answer::Decided(verdict) => verdict.decides(part).then_some(verdict),
                _ => None,
            };
        head.state.undecided().map(verdict).collect()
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
        let lake = self.logs.lake();
        let is_enough = |it: &Arc<Head>| lookup.at_least.is_some_and(|at| it.state.position >= at);
        let caller = if lookup.is_for_writer { Caller::Writer } else { Caller::Reader };
        let head = match lake.cached().filter(is_enough) {
            Some(head) => head,
            None => self.looks.fresh(&lake, caller).await?,
        };
        head.state.check_writable()?;
        Ok(head.state.excerpt(&lookup.names))
    }
}

/// An empty summary stands for one that is too long, so that it is not made again.
fn unless_too_long(summary: Bytes) -> Result<Bytes> {
    let too_long = || Error::Unsupported("the head is too long for a reply".to_owned());
    (!summary.is_empty()).then_some(summary).ok_or_else(too_long)
}
