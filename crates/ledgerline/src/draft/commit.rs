//! From drafts to a commit.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_commit::{Edit, Saved};
use ledgerline_data::Reader;
use ledgerline_format::{
    Attached, Basis, Bounds, ByKey, Change, DataFile, Filter, IdSet, KeySet, Location,
};

use super::Draft;
use super::partial::{Refilling, Tries};
use super::premise::check_only_read;
use super::redo::{alone, upserts, yielding};
use super::rows::MOST_BOUNDS;
use super::since::{catch_up_with_reads, commit_in_doubt};
use crate::alter::is_out_of_date;
use crate::stage::Stager;
use crate::view::Overlay;
use crate::{
    Commit, CommitId, Error, LiveFile, Operation, Plan, Reason, Result, Table, TableView, invalid,
    writers,
};

/// Each holds a file in memory.
const REWRITES_AT_ONCE: usize = 4;

/// Commits a write that stands alone.
pub async fn commit_one(draft: Draft) -> Result<Commit> {
    let saved = commit(vec![draft]).await?.pop();
    saved.map(|(_, commit)| commit).ok_or_else(|| invalid("there is nothing to commit"))
}

/// Commits all the drafts or none. Gives the commit of each table that was written to.
pub fn commit(mut drafts: Vec<Draft>) -> BoxFuture<'static, Result<Vec<(Table, Commit)>>> {
    Box::pin(async move {
        check_only_read(&drafts).await?;
        let has_part = |draft: &Draft| draft.operation.is_some() || !draft.reads.lock().is_empty();
        for draft in drafts.iter().filter(|it| !has_part(it)) {
            if let (Some(cut), Some(base)) = (&draft.cut, &draft.base) {
                cut.note_only_read(base.table, base.mark);
            }
        }
        drafts.retain(has_part);
        let Some(written) = drafts.iter().position(|draft| draft.operation.is_some()) else {
            // One table is read at one version, and so at one instant.
            if let [first, _, ..] = drafts.as_slice() {
                let edits = drafts.iter().map(Draft::edit).try_collect()?;
                first.table.lake.writer().validate_reads(edits).await?;
            }
            return Ok(Vec::new());
        };
        drafts.iter().try_for_each(Draft::check_spared)?;
        let writes = drafts.iter().filter(|draft| draft.operation.is_some()).count();
        let alone = drafts[written].alone.take();
        match alone.filter(|_| writes == 1 && drafts[written].offsets.is_none()) {
            Some(it) => alone::commit(drafts.remove(written), it, drafts).await,
            None if drafts.iter().any(Draft::grows) => Box::pin(super::grow::commit(drafts)).await,
            None => commit_as_they_are(drafts).await,
        }
    })
}

/// How the next try at a commit is made.
#[derive(PartialEq)]
pub(super) enum Way {
    Plain,
    /// Its writer looks at the keys of new rows.
    InDoubt,
    /// It copies old values while other writers wait.
    Locked,
    /// After this refusal, it copies only the old values that have changed.
    Redone(Error),
}

/// Commits drafts, of which the statements are not redone. At least one must have a write.
pub(super) fn commit_as_they_are(
    mut drafts: Vec<Draft>,
) -> BoxFuture<'static, Result<Vec<(Table, Commit)>>> {
    Box::pin(async move {
        let (writer, mut tries) = (drafts[0].table.lake.writer().clone(), Tries::begin());
        let prepared = try_join_all(drafts.iter_mut().map(Draft::prepare)).await;
        if prepared.as_ref().is_err_and(is_out_of_date) {
            join_all(drafts.iter().map(|draft| draft.table.learn_definition())).await;
        }
        prepared?;
        for draft in &mut drafts {
            draft.claim_appended().await?;
        }
        let mut way = Way::Plain;
        loop {
            let known = Vec::from_iter(drafts.iter().map(Draft::known_properties));
            let result = match &way {
                Way::Plain => {
                    let edits =
                        drafts.iter().zip(&known).map(|(it, known)| it.edit_knowing(*known));
                    let edits = edits.try_collect()?;
                    writer.commit(edits).await
                }
                Way::InDoubt => {
                    let edits = drafts.iter().map(Draft::edit).try_collect()?;
                    Box::pin(commit_in_doubt(&writer, &drafts, edits, &[])).await
                }
                Way::Locked => {
                    Box::pin(writer.commit_locked(&mut Refilling(&writer, &mut drafts))).await
                }
                Way::Redone(refusal) => {
                    match Box::pin(upserts::commit(&writer, &drafts, refusal.clone())).await {
                        Ok(commits) => return Ok(commits),
                        Err(error) => Err(error),
                    }
                }
            };
            let error = match result {
                Ok(saved) => return Ok(results(drafts, saved).await),
                Err(error) => error,
            };
            if is_out_of_date(&error) {
                join_all(drafts.iter().map(|draft| draft.table.learn_definition())).await;
                // Properties say how rows are stored, and not what they mean.
                if !drafts.iter().map(Draft::known_properties).eq(known) {
                    continue;
                }
            }
            let error = match Box::pin(catch_up_with_reads(&writer, &mut drafts, &error)).await {
                Ok(true) => continue,
                Ok(false) => error,
                Err(other) => other,
            };
            match error {
                Error::Conflict { reason: Reason::NewRows, .. } if way != Way::InDoubt => {
                    way = Way::InDoubt;
                }
                _ if Tries::can_answer(&drafts, &error) => {
                    way = Box::pin(tries.answer(&writer, &mut drafts, &way, &error)).await?;
                }
                _ if yielding::may_answer(&drafts, &error) => {
                    return Box::pin(yielding::commit(drafts, error)).await;
                }
                _ if name_rows_exactly(&mut drafts, &error).await? => {}
                _ => {
                    return Err(drafts
                        .iter()
                        .find_map(|it| it.lacks_room(&error))
                        .unwrap_or(error));
                }
            }
        }
    })
}

/// Has drafts say more exactly what they take away, if that may answer a refusal.
pub(super) async fn name_rows_exactly(drafts: &mut [Draft], error: &Error) -> Result<bool> {
    match error {
        Error::Conflict { reason: Reason::SameFile, .. }
            if drafts.iter().any(|draft| !draft.overlay.removed.is_empty()) =>
        {
            drafts.iter_mut().for_each(Draft::keep_files);
        }
        // It may be only the bounds of the rows taken away that meet a change by key.
        Error::Conflict { reason: Reason::SameKey, .. }
            if drafts.iter().any(Draft::lacks_claims) =>
        {
            try_join_all(drafts.iter_mut().map(Draft::claim_taken)).await?;
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// What the caller is told of each saved draft that has a write.
pub(super) async fn results(drafts: Vec<Draft>, saved: Saved) -> Vec<(Table, Commit)> {
    let written = drafts.into_iter().zip(saved.marks).filter(|(d, _)| d.operation.is_some());
    let commits = written.map(async |(draft, mark)| {
        let id = CommitId::new(draft.table.id, saved.id.request);
        let mut commit = Commit { replayed: saved.replayed, ..Commit::at(id, mark) };
        if !saved.replayed {
            commit.rows_added = draft.overlay.added.iter().map(|live| live.file.rows).sum();
            commit.rows_removed = Some(draft.overlay.killed.len() + draft.removed_live.len());
        }
        if !draft.unread.is_empty() {
            commit.rows_removed = None;
            let keys = draft.unread.iter().map(|(keys, _)| keys.hashes().len() as u64).sum();
            Box::pin(draft.table.share_resolving(mark.version, keys)).await;
        }
        if !saved.replayed {
            draft.table.share_merging(mark.version, draft.overlay.added.len() as u64).await;
        }
        (draft.table, commit)
    });
    join_all(Vec::from_iter(commits)).await
}

impl Draft {
    /// The draft's own rows have no ids yet to be killed by, so their files are written again.
    pub(super) async fn drop_own_dead_rows(&mut self) -> Result<()> {
        if self.overlay.killed.range_cardinality(Overlay::FIRST_ID..) == 0 {
            return Ok(());
        }
        let (view, dead) = (self.peek().await?, Arc::new(self.overlay.killed.clone()));
        let given = self.overlay.added.clone();
        let files = Vec::from_iter(given.iter().map(|live| survivors(&view, live, &dead)));
        let files = stream::iter(files).buffered(REWRITES_AT_ONCE).try_concat().await?;
        let spent = given.iter().filter(|live| dead.range_cardinality(live.row_range()) > 0);
        spent.for_each(|live| self.spend(live));
        let overlay = Arc::make_mut(&mut self.overlay);
        overlay.added.clear();
        overlay.killed.remove_range(Overlay::FIRST_ID..);
        self.add_files(files.into_iter());
        Ok(())
    }

    /// Notes that one of its files is used up, and will not be committed.
    pub(super) fn spend(&mut self, live: &LiveFile) {
        if let Location::Own(name) = live.file.location {
            self.spent.push(name);
        }
    }

    /// A compaction has moved rows that an overwrite takes away. Their ids still find them.
    fn keep_files(&mut self) {
        let overlay = Arc::make_mut(&mut self.overlay);
        overlay.removed.clear();
        overlay.killed |= std::mem::take(&mut self.removed_live);
        self.removed_dead.clear();
    }

    pub(super) fn edit(&self) -> Result<Edit> {
        let read =
            Some(self.reads.lock().clone()).filter(|reads| !reads.is_empty()).map(Filter::Or);
        let seen = self.base.iter().map(|base| base.mark.version).chain(self.since);
        let change =
            self.change()?.map(|it| self.condition().into_iter().fold(it, Change::leaving_out));
        Ok(Edit {
            table: self.table.id,
            name: self.table.name().to_owned(),
            change: change.map(Arc::new),
            basis: seen.chain(self.filled_at).min().map(|version| Basis {
                version,
                read,
                seen: self.seen.clone(),
            }),
        })
    }

    fn change(&self) -> Result<Option<Change>> {
        let Some(operation) = self.operation else { return Ok(None) };
        self.token.iter().try_for_each(|token| writers::check_name(&token.name))?;
        let spent = Vec::from_iter(self.spent.iter().copied().map(Location::Own));
        if !self.overlay.added.iter().map(|live| &live.file.location).chain(&spent).all_unique() {
            return Err(invalid("the same staged rows are given twice"));
        }
        let keys = KeySet::from_iter(self.keys.iter().copied());
        let (by_key, taken) = self.by_key().unzip();
        let claims_taken = self.claims_taken && !self.taken.is_empty();
        // Of a write that does anything but append, the rows must all be claimed or listed.
        let is_listed = operation == Operation::Append
            || self.replaces.is_empty() && (by_key.is_some() || claims_taken);
        // An insert claims all its keys, and an empty list says so.
        let is_insert = operation == Operation::Append && !keys.is_empty();
        let appended = self.appended.clone().filter(|it| is_insert || is_listed && !it.is_empty());
        let guard = self.guard();
        let keeping = self.keeping.clone().filter(|_| by_key.is_some());
        let (copied, kept) = keeping.map(|it| (it.any, it.all)).unzip();
        Ok(Some(Change {
            operation,
            add: self.overlay.added.iter().map(|live| live.file.clone()).collect(),
            remove: IdSet::clone(&self.overlay.removed),
            kill: packed(&self.overlay.killed),
            retire: packed(&self.removed_dead),
            keys: (!keys.is_empty()).then_some(Attached::Inline(keys)),
            claims_taken,
            omitted: by_key.as_ref().and_then(|_| self.omitted()),
            searched: self.searched(),
            by_key,
            inserts: guard.clone().filter(|_| operation == Operation::Append).map(|it| it.keys),
            guard,
            copied: copied.filter(|_| self.may_fill_again()),
            kept: kept.flatten(),
            appended: appended.map(KeySet::from_iter),
            spent: self.all_spent(),
            taken: taken.unwrap_or_else(|| self.taken.clone()),
            replaces: (!self.replaces.is_empty()).then(|| Filter::Or(self.replaces.clone())),
            token: self.token.clone(),
            by: self.table.lake.writer().options().author.clone(),
            note: self.note.clone(),
            offsets: self.offsets.clone().map(Arc::new),
            definition: self.new_definition(),
            premise: self.whole_premise(),
            ..Change::default()
        }))
    }

    /// The keys whose old rows it has not looked for, and their bounds.
    fn by_key(&self) -> Option<(ByKey, Vec<Bounds>)> {
        let writes = self.unread.iter().filter(|(keys, _)| !keys.hashes().is_empty());
        let revision = writes.clone().map(|(_, revision)| *revision).min()?;
        let hashes = writes.clone().flat_map(|(keys, _)| keys.hashes()).copied().collect();
        let bounds = Vec::from_iter(writes.map(|(keys, _)| keys.bounds().clone()));
        Some((ByKey::new(hashes, revision), Bounds::at_most(MOST_BOUNDS, &bounds)))
    }
}

/// The files that hold what is left of one of a draft's own.
async fn survivors(view: &TableView, live: &LiveFile, dead: &Arc<IdSet>) -> Result<Vec<DataFile>> {
    match dead.range_cardinality(live.row_range()) {
        0 => return Ok(vec![live.file.clone()]),
        count if count == live.file.rows => return Ok(Vec::new()),
        _ => {}
    }
    let reader = Reader::new(view.shape(), &view.shape().names(), None)?;
    let plan = Plan { files: vec![live.clone()], dead: dead.clone(), superseded: None };
    let stager = Stager::new(view.table(), Some(view.shape().clone())).await?;
    let (file, mut batches) = (&live.file, view.read(reader, plan));
    let mut writer =
        if file.enclosed().is_some() { stager } else { stager.uploading() }.writer()?;
    while let Some(batch) = batches.try_next().await? {
        writer.write_shaped(&batch).await?;
    }
    let amends = file.amends;
    Ok(writer.finish().await?.into_iter().map(|file| DataFile { amends, ..file }).collect())
}

fn packed(ids: &IdSet) -> Option<Attached<IdSet>> {
    let mut ids = ids.clone();
    ids.optimize();
    (!ids.is_empty()).then_some(Attached::Inline(ids))
}
