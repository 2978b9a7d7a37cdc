//! Finding out what became of a request after the fact (R3).
//!
//! A log's state remembers a request's outcome only until cleanup writes a *fence*: a record after
//! which the log refuses whatever began before some time. That includes every copy of the request, so
//! its outcome can no longer change, and is found in the table's history.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::{FuturesOrdered, StreamExt};
use ledgerline_format::{
    Answer, CLOCK_LEAD, CommitId, CommitKind, Ending, Error, LogId, Mark, OUTCOME_MEMORY, Outcome,
    Refusal, Request, RequestId, Result, Root, Version,
};
use ledgerline_log::{Head, Log, Target, trimmed};
use tokio::time::timeout;

use crate::send::timed_out;
use crate::{Edit, Saved, Writer};

impl Writer {
    /// A commit's place, or None if it is not saved. Either way, the answer is then final.
    ///
    /// Fails with `Indeterminate` once cleanup has removed all that could tell.
    pub async fn resolve(&self, id: CommitId) -> Result<Option<Mark>> {
        self.objects().prepare_to_write().await?;
        let settle = async {
            let has_begun = self.logs().log(id.log()).refresh().await?.state.position > 0;
            if !has_begun && id.kind != CommitKind::Create && id.log() != LogId::Lake {
                let problem = format!("commit {id} belongs to no table of this lake");
                return Err(Error::InvalidInput(problem));
            }
            let withdraw = self.withdraw_from(id.log(), id.request);
            match timeout(self.options().timeout, withdraw).await.map_err(|_| timed_out())?? {
                Answer::Saved(mark) => Ok(Some(mark)),
                Answer::Refused(_) => Ok(None),
                _ => self.find_request(id).await,
            }
        };
        let mark = settle.await.map_err(|error| match error {
            Error::NotFound(_) => too_late(id, "its table does not exist now"),
            error => error,
        })?;
        Ok(mark.inspect(|mark| self.logs().observed().note(mark.time)))
    }

    /// Stops a request unless it is saved. Asks all its logs, and a refusal by any one decides it.
    pub(crate) async fn withdraw(&self, request: RequestId, logs: &[LogId]) -> Option<Ending> {
        let ask = async |log: &LogId| {
            let answer = self.withdraw_from(*log, request);
            // An error decides nothing, so it stands here as the one answer that decides nothing.
            answer.await.unwrap_or(Answer::Aborted(0))
        };
        let answers = FuturesOrdered::from_iter(logs.iter().map(ask));
        Ending::of(&answers.collect::<Vec<_>>().await)
    }

    async fn withdraw_from(&self, log: LogId, id: RequestId) -> Result<Answer> {
        let request = Request::Withdraw(id);
        let error = match self.ask(log, request.clone()).await {
            Err(error @ Error::Unsupported(_)) => error,
            Err(Error::NotFound(_)) if self.was_dropped_before(log, id).await? => {
                return Ok(Answer::Refused(Refusal::NoTable));
            }
            answer => return answer,
        };
        // This release may not write a refusal to a table with a feature that it lacks. Nor need it,
        // since no committer accepts its requests there.
        let state = &self.logs().settled(&self.logs().log(log)).await?.state;
        let is_shut =
            state.table.definition.as_ref().is_some_and(|it| it.check_writable().is_err())
                && !state.queue.has(id);
        let refusal = is_shut.then_some(Answer::Refused(Refusal::Withdrawn));
        state.answer(&request).or(refusal).ok_or(error)
    }

    /// Whether a purged table's last drop is older than any commit of this request could be.
    async fn was_dropped_before(&self, log: LogId, id: RequestId) -> Result<bool> {
        let LogId::Table(table) = log else { return Ok(false) };
        let catalog = &self.logs().lake().refresh().await?.state.catalog;
        Ok(catalog.last_unnamed(table).is_some_and(|dropped| dropped < id.stamp - CLOCK_LEAD)
            && catalog.names.values().all(|it| *it != table))
    }

    /// The result of a commit that a log has forgotten, as far as its history tells.
    pub(crate) async fn search_for(&self, edits: &[Edit], id: CommitId) -> Result<Saved> {
        let unknown = |_| Error::CommitUnknown(id);
        let Some(mark) = self.find_request(id).await.map_err(unknown)? else {
            return Err(Error::Expired(
                "the commit outlasted its table's grace period and was not saved; write it again"
                    .into(),
            ));
        };
        let marks = self.sibling_marks(edits, id, mark).await.map_err(unknown)?;
        Ok(Saved { id, marks, replayed: false })
    }

    /// What became of a request that its log has forgotten, and so can no longer accept.
    pub(crate) async fn find_request(&self, id: CommitId) -> Result<Option<Mark>> {
        let log = self.logs().log(id.log());
        let mut head = self.logs().settled(&log).await?;
        if id.kind == CommitKind::Record {
            return match head.state.outcome(id.request) {
                Some(Outcome::Recorded(mark)) => Ok(Some(*mark)),
                _ if id.request.stamp >= head.state.fence.stamp - OUTCOME_MEMORY => Ok(None),
                _ => Err(too_late(id, "its log has forgotten it")),
            };
        }
        loop {
            let error = match search_history(&log, &head, id).await {
                Err(error @ (Error::Corrupt { .. } | Error::Expired(_))) => error,
                result => return result,
            };
            // An object is missing. If the floor has risen then cleanup took it, and if not, it is lost.
            let earlier = std::mem::replace(&mut head, self.logs().settled(&log).await?);
            if head.floors.count == earlier.floors.count {
                return Err(error);
            }
        }
    }

    /// A commit's mark in each of its tables, found by the one time that they share (R8).
    pub(crate) async fn sibling_marks(
        &self,
        edits: &[Edit],
        id: CommitId,
        mark: Mark,
    ) -> Result<Vec<Mark>> {
        let mark_in = async |edit: &Edit| {
            if edit.table == id.table {
                return Ok(mark);
            }
            // A table remembers each named writer's last commit, even once it has expired.
            if let Some(token) = edit.change.as_ref().and_then(|change| change.token.as_ref())
                && let head = self.logs().settled(&self.logs().log(edit.table)).await?
                && let Some(stream) = head.state.table.streams.get(&token.name)
                && let Some((_, mark)) = stream.saved.filter(|_| stream.request == Some(id.request))
            {
                return Ok(mark);
            }
            match self.logs().view(edit.table, Target::AsOf(mark.time)).await {
                Err(Error::Expired(_)) if edit.change.is_none() => Ok(Mark::default()),
                view => Ok(view?.mark),
            }
        };
        try_join_all(edits.iter().map(mark_in)).await
    }
}

fn too_late(id: CommitId, why: &str) -> Error {
    Error::Indeterminate(format!(
        "it is too late to tell whether commit {id} was saved, as {why}. It may have been: \
         look at the lake before making it again"
    ))
}

/// Bisects the checkpoints for the last that had not forgotten a request. Either that one has its
/// outcome, or the request was saved before the next checkpoint, or it never was.
async fn search_history(log: &Arc<Log>, head: &Head, id: CommitId) -> Result<Option<Mark>> {
    let floor = head.floors.checkpoint();
    let mut numbers = floor.map_or(1, |floor| floor.number)..head.state.checkpoints.next_number();
    let (mut first, mut last) = (0, Version::MAX);
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end - 1);
        let checkpoint = log.checkpoint_where(head, |c| c.number <= middle).await?;
        let checkpoint = checkpoint.ok_or_else(trimmed)?;
        let root = log.root(checkpoint).await?;
        let Root { state, manifest, .. } =
            root.ok_or_else(|| Error::missing(&log.root_key(checkpoint)))?;
        let Mark { version, time, .. } = checkpoint.mark;
        match state.answer(&Request::Withdraw(id.request)) {
            Some(Answer::Saved(mark)) => return Ok(Some(mark)),
            Some(Answer::Refused(_)) => return Ok(None),
            // This checkpoint refuses the request as too old, and yet predates it. So it never got in.
            Some(_) if time < id.request.stamp - CLOCK_LEAD => return Ok(None),
            // A log is trimmed within its retention if nothing came after the create.
            Some(_) if Some(checkpoint) == floor => {
                return match manifest.last.as_ref().filter(|last| last.request == id.request) {
                    Some(last) => Ok(Some(last.mark)),
                    None if version == 0 => Ok(None),
                    None => Err(too_late(id, "that part of its table's history has expired")),
                };
            }
            Some(_) => (numbers.end, last) = (middle, version),
            // A checkpoint from before the table's creation also says version 0, but does not cover it.
            None if state.table.definition.is_none() => numbers.start = middle + 1,
            None => (numbers.start, first) = (middle + 1, version + 1),
        }
    }
    // A create with rows makes two versions, and its place is the second.
    let commits = log.commits(head, first..=last).try_concat().await?;
    Ok(commits.iter().rfind(|commit| commit.request == id.request).map(|commit| commit.mark))
}
