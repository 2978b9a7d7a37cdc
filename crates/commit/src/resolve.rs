//! Settling outcomes that are unknown, and finding the first answer to a replay (R3).

use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::{FuturesOrdered, StreamExt};
use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Answer, CLOCK_LEAD, Checkpoint, Commit, CommitId, Ending, Error, Mark, Request, RequestId,
    Result, TableId, Token, Transaction, Version,
};
use ledgerline_log::{Head, Log, Target, trimmed};
use tokio::time::timeout;

use crate::commit::timed_out;
use crate::{Edit, Saved, Writer};

impl Writer {
    /// A commit's place, or None if it is not saved. Either way, the answer is then final.
    pub async fn resolve(&self, id: CommitId) -> Result<Option<Mark>> {
        self.objects().prepare_to_write().await?;
        if self.logs().log(id.table).refresh().await?.state.position == 0 {
            return Err(Error::NotFound(format!("commit {id} belongs to no table of this lake")));
        }
        let withdraw = self.ask(id.table.into(), Request::Withdraw(id.request));
        match timeout(self.options().timeout, withdraw).await.map_err(|_| timed_out())?? {
            Answer::Saved(mark) => {
                self.logs().observed().note(mark.time);
                Ok(Some(mark))
            }
            Answer::Refused(_) => Ok(None),
            _ => self.find_request(id).await,
        }
    }

    /// Stops a request unless it is saved. A refusal by any one table is enough.
    pub(crate) async fn withdraw(&self, txn: &Transaction) -> Option<Ending> {
        let ask = async |table: TableId| {
            let answer = self.ask(table.into(), Request::Withdraw(txn.id));
            // A table that does not answer decides nothing, and neither does an aborted attempt.
            answer.await.unwrap_or(Answer::Aborted(0))
        };
        let answers = FuturesOrdered::from_iter(txn.writes.iter().map(|(table, ..)| ask(*table)));
        Ending::of(&answers.collect::<Vec<_>>().await)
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

    /// Searches history for a request that can no longer be accepted.
    async fn find_request(&self, id: CommitId) -> Result<Option<Mark>> {
        let log = self.logs().log(id.table);
        let head = self.logs().settled(&log).await?;
        if !id.is_versioned || head.state.queue.iter().any(|entry| entry.id == id.request) {
            return Err(Error::CommitUnknown(id));
        }
        let earliest = id.request.stamp - CLOCK_LEAD;
        let is_early = |checkpoint: &Checkpoint| checkpoint.mark.time < earliest;
        let floor = head.floors.checkpoint();
        let is_whole = floor.as_ref().is_none_or(is_early);
        let start = if is_whole { log.checkpoint_where(&head, is_early).await? } else { floor };
        // A checkpoint from before the table's creation also says version 0, but does not cover it.
        let start = start.filter(|start| start.mark != Mark::default());
        let first = start.map_or(0, |start| start.mark.version + 1);
        match first_commit(&log, &head, first, |commit| commit.request == id.request).await? {
            None if !is_whole => Err(Error::CommitUnknown(id)),
            found => Ok(found.map(|commit| commit.mark)),
        }
    }

    /// The commit that saved the batch of `edits[index]`, whose writer last saved at `last`.
    pub(crate) async fn first_answer(
        &self,
        edits: &[Edit],
        index: usize,
        last: Mark,
    ) -> Result<Saved> {
        let edit = edits.get(index).ok_or_else(timed_out)?;
        let token = edit.change.as_ref().and_then(|c| c.token.as_ref()).ok_or_else(timed_out)?;
        let others = edits.iter().filter(|other| other.table != edit.table);
        try_join_all(others.map(|other| self.check_replayed(other, &edit.name))).await?;
        let search = async {
            let log = self.logs().log(edit.table);
            let Some((request, mark)) =
                find_batch(&log, &*self.logs().settled(&log).await?, token).await?
            else {
                let (table, version) = (edit.name.clone(), last.version);
                return Err(Error::Conflict { table, version, reason: Reason::Sequence });
            };
            let id = CommitId::new(edit.table, request);
            Ok(Saved { id, marks: self.sibling_marks(edits, id, mark).await?, replayed: true })
        };
        search.await.map_err(|error| match error {
            Error::Expired(_) => Error::AlreadyExists(format!(
                "nothing was added: the writer {:?} has reached batch {}, and that batch's own commit \
                 has expired. Go on from the sequence that claim_writer gives",
                token.name, token.sequence
            )),
            error => error,
        })
    }

    /// A replay saves nothing, so a new batch in another of its tables must not pass for saved.
    async fn check_replayed(&self, edit: &Edit, replayed: &str) -> Result<()> {
        let Some(token) = edit.change.as_ref().and_then(|change| change.token.as_ref()) else {
            return Ok(());
        };
        let head = self.logs().settled(&self.logs().log(edit.table)).await?;
        let saved = head.state.table.streams.get(&token.name).and_then(|stream| stream.saved);
        if saved.is_some_and(|(last, _)| last >= token.sequence) {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "nothing was added: the batch for {replayed:?} was saved before, but batch {} of {:?} \
             for {:?} was not. Repeat a transaction whole, or give every table a new sequence",
            token.sequence, token.name, edit.name
        )))
    }

    /// A commit's mark in each of its tables, found by the one time that they share (R8).
    async fn sibling_marks(&self, edits: &[Edit], id: CommitId, mark: Mark) -> Result<Vec<Mark>> {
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

/// The commit that saved a writer's batch, or None if the writer skipped that number.
async fn find_batch(
    log: &Arc<Log>,
    head: &Head,
    token: &Token,
) -> Result<Option<(RequestId, Mark)>> {
    let stream = head.state.table.streams.get(&token.name).copied().unwrap_or_default();
    if let (Some((sequence, mark)), Some(request)) = (stream.saved, stream.request)
        && sequence == token.sequence
    {
        return Ok(Some((request, mark)));
    }
    let (first, is_whole) = batch_lies_after(log, head, token).await?;
    let sequence = |commit: &Commit| {
        commit.change.token.as_ref().filter(|t| t.name == token.name).map(|t| t.sequence)
    };
    match first_commit(log, head, first, |c| sequence(c) >= Some(token.sequence)).await? {
        Some(commit) if sequence(&commit) == Some(token.sequence) => {
            Ok(Some((commit.request, commit.mark)))
        }
        _ if is_whole => Ok(None),
        _ => Err(trimmed()),
    }
}

async fn first_commit(
    log: &Arc<Log>,
    head: &Head,
    from: Version,
    wanted: impl Fn(&Commit) -> bool,
) -> Result<Option<Commit>> {
    let mut batches = pin!(log.commits(head, from..=Version::MAX));
    while let Some(commits) = batches.try_next().await? {
        if let Some(commit) = commits.into_iter().find(&wanted) {
            return Ok(Some(commit));
        }
    }
    Ok(None)
}

/// A version from which to look for a writer's batch, and whether it cannot lie any earlier.
async fn batch_lies_after(log: &Log, head: &Head, token: &Token) -> Result<(Version, bool)> {
    let lowest = head.floors.checkpoint().map_or(1, |floor| floor.number);
    let mut number = head.state.checkpoints.next_number();
    // Replays are nearly always recent, so step back from the head in growing strides.
    for stride in (0..).map(|doublings| 1u64 << doublings) {
        if number <= lowest {
            break;
        }
        number = number.saturating_sub(stride).max(lowest);
        let Some(checkpoint) = log.checkpoint_where(head, |c| c.number <= number).await? else {
            break;
        };
        let root = log.root(checkpoint).await?.ok_or_else(timed_out)?;
        let saved = root.state.table.streams.get(&token.name).and_then(|stream| stream.saved);
        if saved.is_none_or(|(sequence, _)| sequence < token.sequence) {
            return Ok((checkpoint.mark.version + 1, true));
        }
    }
    Ok(head.floors.checkpoint().map_or((0, true), |floor| (floor.mark.version + 1, false)))
}
