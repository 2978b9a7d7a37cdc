//! Whether a write repeats one that was saved, and what that one was told.
//!
//! A *named writer*, such as a streaming job, numbers its batches so that it can send one again after
//! a restart. Its table refuses such a *replay*, and the commit that first saved it is found here. But
//! a repeat may fail before any table can say so, since the lake has changed. Its caller must not hear
//! that error, or it would take the write for unsaved. So every such error passes through here.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ledgerline_format::conflict::Reason;
use ledgerline_format::stopped::{Job, Progress};
use ledgerline_format::{
    Change, Commit, CommitId, Error, Mark, Operation, Refusal, RequestId, Result, Stream, TableId,
    Token, Version, check_write,
};
use ledgerline_log::{Head, Log, trimmed};

use crate::{Edit, Feeder, Saved, Writer, explain};

impl Edit {
    /// Stands for a write that could not be made. A log knows a repeat by its token alone.
    pub fn of_batch(table: TableId, name: &str, token: Option<Token>) -> Self {
        Self::blind(table, name, Some(Change { token, ..Change::default() }))
    }

    fn is_named(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.token.is_some())
    }
}

impl Writer {
    /// Gives back an error that these edits met, unless it only shows that they were saved before.
    ///
    /// A table knows a repeat by its writer's name or by its files, but the other tables of a
    /// transaction refuse it for reasons of their own.
    pub async fn unless_repeated(&self, edits: &[Edit], error: Error) -> Result<Saved> {
        match error {
            Error::Conflict { .. } => {}
            Error::Expired(_) | Error::AlreadyExists(_) if edits.iter().any(Edit::is_named) => {}
            _ => return Err(error),
        }
        let refusals = try_join_all(edits.iter().map(|edit| self.refusal_of(edit))).await?;
        let telling = (refusals.into_iter().enumerate())
            .filter_map(|(index, refusal)| Some((index, refusal?)))
            .filter(|(_, refusal)| !matches!(refusal, Refusal::Conflict(..)))
            .min_by_key(|(_, refusal)| !matches!(refusal, Refusal::Replayed(..)));
        match telling {
            Some((index, refusal)) => self.refused(edits, index, refusal).await,
            None => Err(error),
        }
    }

    /// Gives back an error that kept these [batches](Edit::of_batch) from being saved, unless they
    /// were saved before.
    pub async fn or_first_answer(&self, batches: &[Edit], error: Error) -> Result<Saved> {
        match self.replay_among(batches, &error).await? {
            Some((index, last)) => self.first_answer(batches, index, last).await,
            None => Err(error),
        }
    }

    /// Whether an error has met a batch that its writer has got past, and so is of no account.
    pub async fn is_repeat(&self, batch: Edit, error: &Error) -> Result<bool> {
        Ok(self.replay_among(&[batch], error).await?.is_some())
    }

    /// The first batch whose writer has got past it, and that writer's last commit.
    async fn replay_among(&self, batches: &[Edit], error: &Error) -> Result<Option<(usize, Mark)>> {
        match error {
            Error::InvalidInput(_) | Error::Expired(_) | Error::NotFound(_) => {}
            Error::Conflict { reason, .. } if !reason.is_final() => {}
            _ => return Ok(None),
        }
        let named = batches.iter().enumerate().filter(|(_, batch)| batch.is_named());
        let replays = named.map(async |(index, batch)| match self.refusal_of(batch).await {
            Ok(Some(Refusal::Replayed(_, last))) => Ok(Some((index, last))),
            Ok(_) | Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        });
        Ok(try_join_all(Vec::from_iter(replays)).await?.into_iter().flatten().next())
    }

    /// What the table's state has against an edit, with every commit so far.
    async fn refusal_of(&self, edit: &Edit) -> Result<Option<Refusal>> {
        let head = self.logs().settled(&self.logs().log(edit.table)).await?;
        // A dropped table takes no write, but still knows which batches it has saved.
        let token = edit.change.as_ref().and_then(|it| it.token.as_ref());
        if let Some(token) = token.filter(|_| head.state.table.dropped)
            && let Some((last, mark)) =
                head.state.table.streams.get(&token.name).and_then(|it| it.saved)
            && last >= token.sequence
        {
            return Ok(Some(Refusal::Replayed(last, mark)));
        }
        Ok(check_write(&head.state, edit.change.as_deref(), edit.basis.as_ref()).err())
    }

    /// The commit that saved the batch of `edits[index]`, whose writer last saved at `last`.
    pub(crate) async fn first_answer(
        &self,
        edits: &[Edit],
        index: usize,
        last: Mark,
    ) -> Result<Saved> {
        let senseless = || Error::Unavailable("the committer's answer makes no sense".to_owned());
        let edit = edits.get(index).ok_or_else(senseless)?;
        let change = edit.change.as_ref().ok_or_else(senseless)?;
        let token = change.token.as_ref().ok_or_else(senseless)?;
        let others = edits.iter().filter(|other| other.table != edit.table);
        try_join_all(others.map(|other| self.check_replayed(other, &edit.name))).await?;
        let search = async {
            let log = self.logs().log(edit.table);
            let head = self.logs().settled(&log).await?;
            let state = &head.state.table;
            let is_shut_out =
                state.streams.get(&token.name).is_some_and(|it| it.epoch > token.epoch)
                    && !change.repeats_files_of(state);
            let refusal = |version, reason| explain(&edit.name, Refusal::Conflict(version, reason));
            let (request, mark) = match find_batch(&log, &head, token, &edit.name).await? {
                Some(found) if !is_shut_out => found,
                Some(found) if is_own(&log, &head, token, found.1).await? => found,
                _ if is_shut_out => return Err(refusal(state.mark.version, Reason::Epoch)),
                _ => return Err(refusal(last.version, Reason::Sequence)),
            };
            let id = CommitId::new(edit.table, request);
            let marks = self.sibling_marks(edits, id, mark).await?;
            let feeder = &Feeder { home: edit.table, name: token.name.clone() };
            let fed =
                edits.iter().zip(&marks).filter(|it| it.0.change.is_some() && !it.0.is_named());
            try_join_all(Vec::from_iter(
                fed.map(|(it, at)| self.check_fed(it, feeder, at.version)),
            ))
            .await?;
            Ok(Saved { id, marks, replayed: true })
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

    /// Fails if a restore has undone the version that a repeated batch made in another of its tables.
    async fn check_fed(&self, edit: &Edit, feeder: &Feeder, version: Version) -> Result<()> {
        let log = self.logs().log(edit.table);
        let head = self.logs().settled(&log).await?;
        let undone = undone_after(&log, &head, version, Some(&feeder.writer())).await?;
        match undone.iter().any(|span| span.contains(&version)) {
            true => Err(batch_undone(&edit.name, &feeder.name)),
            false => Ok(()),
        }
    }

    /// A replay saves nothing, so a new batch in another of its tables must not pass for saved.
    async fn check_replayed(&self, edit: &Edit, replayed: &str) -> Result<()> {
        let Some(token) = edit.change.as_ref().and_then(|change| change.token.as_ref()) else {
            return Ok(());
        };
        let head = self.logs().settled(&self.logs().log(edit.table)).await?;
        let saved = head.state.table.fitting_progress(&Job::Writer(token.name.clone())).number();
        if saved >= Some(token.sequence) {
            if head.state.table.restores.is_empty() {
                return Ok(());
            }
            // That fails if a restore has undone it.
            let log = self.logs().log(edit.table);
            return find_batch(&log, &head, token, &edit.name).await.map(drop);
        }
        head.state.table.check_batch(token).map_err(|refusal| explain(&edit.name, refusal))?;
        Err(Error::InvalidInput(format!(
            "nothing was added: the batch for {replayed:?} was saved before, but batch {} of {:?} \
             for {:?} was not. Repeat a transaction whole, or give every table a new sequence",
            token.sequence, token.name, edit.name
        )))
    }
}

/// The commit that saved a writer's batch, or None if the writer skipped that number. Fails if a
/// restore has undone it.
async fn find_batch(
    log: &Arc<Log>,
    head: &Head,
    token: &Token,
    table: &str,
) -> Result<Option<(RequestId, Mark)>> {
    let stream = match head.state.table.fitting_progress(&Job::Writer(token.name.clone())) {
        Progress::Batch(stream) => stream,
        _ => Stream::default(),
    };
    let last = stream.saved.filter(|(sequence, _)| *sequence == token.sequence);
    let since = last.map_or(stream.reset_at, |(_, mark)| mark.version);
    let undone = undone_after(log, head, since, Some(&token.name)).await?;
    let stands = |version: Version| !undone.iter().any(|span| span.contains(&version));
    let gone = || batch_undone(table, &token.name);
    match (last, stream.request) {
        (Some((_, mark)), Some(request)) if stands(mark.version) => {
            return Ok(Some((request, mark)));
        }
        (Some((_, mark)), _) if !stands(mark.version) => return Err(gone()),
        _ => {}
    }
    let (first, is_whole) = batch_lies_after(log, head, token, &stands).await?;
    let (first, is_whole) = (first.max(stream.reset_at), is_whole || first <= stream.reset_at);
    let sequence = |commit: &Commit| {
        commit.change.token.as_ref().filter(|t| t.name == token.name).map(|t| t.sequence)
    };
    let (mut batches, mut was_undone) = (pin!(log.commits(head, first..=Version::MAX)), false);
    'search: while let Some(commits) = batches.try_next().await? {
        for commit in commits.iter().filter(|it| sequence(it) >= Some(token.sequence)) {
            match (sequence(commit) == Some(token.sequence), stands(commit.mark.version)) {
                (true, true) => return Ok(Some((commit.request, commit.mark))),
                (false, true) => break 'search,
                (is_it, false) => was_undone |= is_it,
            }
        }
    }
    match (was_undone, is_whole) {
        (true, _) => Err(gone()),
        (false, true) => Ok(None),
        (false, false) => Err(trimmed()),
    }
}

fn batch_undone(table: &str, writer: &str) -> Error {
    Error::InvalidInput(format!(
        "a restore of {table:?} has undone this batch of the writer {writer:?}, which has gone on \
         without it. To save its rows again, send them as a new batch, or reset the writer"
    ))
}

/// The versions from `since` on that retained restores have undone, for this writer or for one that
/// they did not stop. An older release's restore does not say which appends outlived it.
pub async fn undone_after(
    log: &Arc<Log>,
    head: &Head,
    since: Version,
    writer: Option<&str>,
) -> Result<Vec<RangeInclusive<Version>>> {
    undone_at(log, head, since..=Version::MAX, writer).await
}

/// The same, as the table stood at the last of these versions.
pub(crate) async fn undone_at(
    log: &Arc<Log>,
    head: &Head,
    versions: RangeInclusive<Version>,
    writer: Option<&str>,
) -> Result<Vec<RangeInclusive<Version>>> {
    let (mut spans, (since, mut ancestor)) = (Vec::new(), versions.into_inner());
    let floor = since.max(head.state.fence.oldest);
    for restore in Vec::from_iter(head.state.table.restores.iter().rev().copied()) {
        if restore <= floor || restore > ancestor {
            continue;
        }
        let commits = log.commits(head, restore..=restore).try_concat().await?;
        let change = &commits.first().ok_or_else(trimmed)?.change;
        let Operation::Restore(target) = change.operation else { continue };
        let is_theirs = |job: &Job| matches!(job, Job::Writer(name) if Some(&**name) == writer);
        let spared =
            change.restoring.as_ref().filter(|it| !it.stops.iter().any(|it| is_theirs(&it.0)));
        spans.push(target + 1..=spared.map_or(restore - 1, |it| it.seen));
        ancestor = target;
    }
    Ok(spans)
}

/// Whether an instance that is shut out may take a commit of its writer for its own batch.
///
/// A later instance may have given the number to other rows. So may this one, if it claimed the name
/// while a restore had undone an earlier instance's batch.
async fn is_own(log: &Arc<Log>, head: &Head, token: &Token, mark: Mark) -> Result<bool> {
    let stream = head.state.table.streams.get(&token.name).copied().unwrap_or_default();
    // Its last commit may have expired.
    let mut epoch = stream.saved_by.filter(|_| stream.saved == Some((token.sequence, mark)));
    if epoch.is_none() {
        let commits = log.commits(head, mark.version..=mark.version).try_concat().await?;
        epoch = commits.first().and_then(|it| it.change.token.as_ref()).map(|it| it.epoch);
    }
    match epoch.map(|epoch| epoch.cmp(&token.epoch)) {
        Some(Ordering::Less) => Ok(!was_ever_undone(log, head, mark.version).await?),
        order => Ok(order != Some(Ordering::Greater)),
    }
}

/// Whether a retained restore went back before this version, even if a later one has undone that.
async fn was_ever_undone(log: &Arc<Log>, head: &Head, version: Version) -> Result<bool> {
    let later = head.state.table.restores.range(version.max(head.state.fence.oldest) + 1..);
    for restore in Vec::from_iter(later.copied()) {
        let commits = log.commits(head, restore..=restore).try_concat().await?;
        let operation = commits.first().map(|it| it.change.operation);
        if matches!(operation, Some(Operation::Restore(target)) if target < version) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A version from which to look for a writer's batch, and whether it cannot lie any earlier.
async fn batch_lies_after(
    log: &Log,
    head: &Head,
    token: &Token,
    stands: &(dyn Fn(Version) -> bool + Sync),
) -> Result<(Version, bool)> {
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
        let retired = || Error::Unavailable("cleanup overtook the search; try again".to_owned());
        let root = log.root(checkpoint).await?.ok_or_else(retired)?;
        // A restore may have brought back batches that lie past a stopped writer's own place.
        let (table, job) = (&root.state.table, Job::Writer(token.name.clone()));
        let saved = table.progress(&job).number().max(table.fitting_progress(&job).number());
        if saved < Some(token.sequence) && stands(checkpoint.mark.version) {
            return Ok((checkpoint.mark.version + 1, true));
        }
    }
    Ok(head.floors.checkpoint().map_or((0, true), |floor| (floor.mark.version + 1, false)))
}
