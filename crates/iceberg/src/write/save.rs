//! Sending an engine's commit to the log, where a stream's batch is saved once.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use ledgerline::{Error, Operation, Reason, Target, Token, Version};
use ledgerline_commit::{Edit, Saved};
use ledgerline_format::{Attached, Basis, Change, Filter, KeySet, RowId};
use tokio::sync::Semaphore;

use super::Prepared;
use crate::Catalog;
use crate::failure::{Failure, Result, invalid};

/// A table's other writers wait behind each commit that holds its place.
const INSPECTIONS_AT_ONCE: usize = 2;

impl Catalog {
    /// A batch that was saved, and then undone by a restore, is saved again. The log would not take
    /// it from the same writer, so it goes by a name that also says which restore it follows.
    ///
    /// Gives the version that it has made in the first table, if any.
    pub(super) async fn save(&self, prepared: &[Prepared]) -> Result<Option<Version>> {
        let mut edits = Vec::from_iter(prepared.iter().map(|it| it.edit.clone()));
        let first_attempt = edits.clone();
        if edits.len() > 1 {
            try_join_all(edits.iter().map(|it| self.check_dates_no_other(it.table, &it.name)))
                .await?;
        }
        let mut is_undone = false;
        while !edits.is_empty() {
            let saved = match self.commit(edits.clone(), prepared).await {
                // That writer has passed this batch for good, so every repeat comes this way too.
                Err(Error::Conflict { reason: Reason::Sequence, .. }) if is_undone => {
                    edits[0].change = edits[0].change.as_deref().map(|it| again(it, "+"));
                    continue;
                }
                result => result.map_err(failure)?,
            };
            if !saved.replayed {
                let made = edits.iter().zip(&saved.marks).filter(|(it, _)| it.change.is_some());
                made.for_each(|(edit, mark)| self.caller.note_saved(&edit.name, mark.version));
                return Ok(saved.marks.first().map(|mark| mark.version));
            }
            is_undone = false;
            for ((edit, first), mark) in edits.iter_mut().zip(&first_attempt).zip(&saved.marks) {
                if let Some((restore, seen)) = self.undone_by(edit, mark.version).await? {
                    edit.change =
                        first.change.as_deref().map(|it| again(it, &format!("@{restore}")));
                    edit.basis.get_or_insert(Basis { version: seen, read: None, seen: None });
                    is_undone = true;
                }
            }
            if !is_undone {
                break;
            }
            if edits.len() > 1 {
                return Err(invalid("this batch was saved before, and a restore has undone it"));
            }
        }
        Ok(None)
    }

    async fn commit(&self, edits: Vec<Edit>, prepared: &[Prepared]) -> ledgerline::Result<Saved> {
        if !prepared.iter().any(Prepared::needs_a_look) {
            return self.lake.writer().commit(edits).await;
        }
        let look = || try_join_all(prepared.iter().map(Prepared::look)).map_ok(drop).boxed();
        // The first look may be long, so it is made while the commit holds nobody up. If it finds a
        // rival, that may be a copy of this commit, which only the log can tell.
        match look().await {
            Ok(()) | Err(Error::Conflict { .. }) => {}
            Err(error) => return Err(error),
        }
        let new = || Arc::new(Semaphore::new(INSPECTIONS_AT_ONCE));
        let turns = self.inspections.lock().get_or_insert(edits[0].table, new).clone();
        let _turn = self.lake.logs().objects().in_time(async { Ok(turns.acquire().await) }).await?;
        self.lake.writer().commit_if(edits, &look).await
    }

    /// The restore that has left a commit out of the table, if one has, and the version that shows so.
    async fn undone_by(&self, edit: &Edit, commit: Version) -> Result<Option<(Version, Version)>> {
        let (logs, log) = (self.lake.logs(), self.lake.logs().log(edit.table));
        let head = logs.settled(&log).await?;
        let (state, mut shown) = (&head.state, head.state.table.mark.version);
        if state.table.last_resolve > commit && commit < state.swept.oldest {
            return Err(invalid("this batch was saved too long ago to tell whether it was undone"));
        }
        let restores = Vec::from_iter(state.table.restores.range(commit + 1..).copied());
        for restore in restores.into_iter().rev() {
            // A later restore may have undone this one.
            if restore > shown {
                continue;
            }
            let commits: Vec<_> = log.commits(&head, restore..=restore).try_concat().await?;
            if let Some(Operation::Restore(to)) = commits.first().map(|it| it.change.operation) {
                shown = to;
            }
            if shown < commit {
                let commits: Vec<_> = log.commits(&head, commit..=commit).try_concat().await?;
                let append =
                    commits.iter().find(|it| it.change.is_blind() && it.change.listed() > 0);
                let is_kept = match append {
                    Some(append) => self.stores(edit, restore, append.first_row).await?,
                    None => false,
                };
                return Ok((!is_kept).then_some((restore, state.table.mark.version)));
            }
        }
        Ok(None)
    }

    /// Whether a version's files hold a row. An append that raced a restore has outlived it.
    async fn stores(&self, edit: &Edit, version: Version, row: RowId) -> Result<bool> {
        let table = self.lake.table_by_id(edit.table, &edit.name);
        let view = table.view(Target::Version(version)).await?;
        let mut files = view.files(&Filter::ALL).await?;
        files.retain(|live| live.row_range().contains(&row));
        Ok(view.row_ids(&files).await?.contains(row))
    }
}

/// The same batch by a writer of a longer name.
///
/// A racing restore may bring the first copy back, so even a plain append must conflict with one.
/// As an insert of no keys it does, and with nothing else.
fn again(change: &Change, suffix: &str) -> Arc<Change> {
    let rename = |token: Token| Token { name: format!("{}{suffix}", token.name), ..token };
    let mut again = Change { token: change.token.clone().map(rename), ..change.clone() };
    if again.is_blind() && again.operation == Operation::Append {
        again.keys = Some(Attached::Inline(KeySet::default()));
        again.inserts = Some(Filter::NONE);
    }
    Arc::new(again)
}

pub(super) fn failure(error: Error) -> Failure {
    match error {
        // To try again would not help.
        Error::Conflict { reason: Reason::Sequence, .. } => invalid(error),
        // Its rows are committed already. Told that it failed, the engine would write them again.
        Error::AlreadyExists(problem) => Failure::Unknown(problem),
        error => Failure::from(error).of_commit(),
    }
}
