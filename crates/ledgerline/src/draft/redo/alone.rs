//! The commit of a statement that stands alone, whose result must be that of running it on one snapshot.
//!
//! While its sources stay as it read them, each pass moves that snapshot up to the table's latest
//! version. Once one has changed, the statement keeps its last snapshot and stays ahead of the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline_commit::{Backlog, Edit, Redo, Saved};
use ledgerline_data::{Keys, ROW_ID_COLUMN, Reader, Shape, key_hashes, row_ids};
use ledgerline_format::conflict::ahead::Ahead;
use ledgerline_format::{Attached, Bounds, Cause, Filter, KeySet, Missed, Reach};

use super::{Revised, Trail};
use crate::alter::is_out_of_date;
use crate::draft::commit::{commit_as_they_are, results};
use crate::draft::rows::{Editor, duplicate_key};
use crate::draft::{CHUNK_BYTES, Draft};
use crate::{
    Alone, Commit, Error, Extent, Isolation, NotRedone, Operation, Reason, Result, Searched,
    Statement, Table, TableId, TableView, Target, Version, invalid,
};

/// The claims of so many rows are too long for a segment.
const LARGE_WRITE_ROWS: usize = 2048;
const NEWEST_KEYS: usize = 64 << 10;

/// Commits a statement's draft, and those of the tables that it has only read.
pub async fn commit(
    mut draft: Draft,
    Alone { statement, run }: Alone,
    sources: Vec<Draft>,
) -> Result<Vec<(Table, Commit)>> {
    let as_it_is = async |mut draft: Draft, sources: Vec<Draft>, why| {
        draft.guard_inserted();
        let drafts = [draft].into_iter().chain(sources).collect();
        commit_as_they_are(drafts).await.map_err(|error| match error {
            Error::Conflict { reason, .. } if reason.is_over_rows() => error.not_redone(why),
            _ if is_out_of_date(&error) => error.not_redone(NotRedone::Rewritten),
            error => error,
        })
    };
    // A last run may miss a new column, unless it is a merge, which may take all that its source has.
    if !run.is_last || draft.operation == Some(Operation::Merge) {
        draft.depend_on_all_fields();
    }
    let has_room =
        |trail: &Trail| trail.causes.is_some() && draft.overlay.killed.len() <= Trail::most_rows();
    let trail = draft.trail.take().filter(has_room).ok_or(NotRedone::TooLarge);
    let (statement, trail) = match statement.and_then(|statement| Ok((statement, trail?))) {
        Ok(both) => both,
        Err(why) => return as_it_is(draft, sources, why).await,
    };
    let inserts = statement.extent().inserts.clone();
    // A value may have been rounded as it was stored.
    let is_unforeseen = |cause: &Cause| matches!(cause, Cause::Key(key) if inserts.iter().all(|it| it.hashes().binary_search(key).is_err()));
    if trail.causes.iter().flatten().any(is_unforeseen) {
        return as_it_is(draft, sources, NotRedone::InsertsWithoutKey).await;
    }
    draft.inserted = Vec::from_iter(inserts);
    let (table, writer) = (draft.table.clone(), draft.table.lake.writer().clone());
    let first = Some((draft, trail));
    let mut work = Redoing { statement, table, sources, first, revised: None, ahead: None };
    work.claim_its_keys();
    let result = match work.sure_refusal().await {
        Some(refusal) => writer.redo_after(&mut work, refusal).await,
        None => writer.commit_redoing(&mut work).await,
    };
    if let Some(Revised { effects, .. }) = &work.revised {
        run.rows.store(effects.killed.len() + effects.inserted().len() as u64, Relaxed);
    }
    match result {
        Ok(saved) => Ok(work.results(saved).await),
        Err(Error::Conflict { not_redone: Some(why @ NotRedone::SetsKey), .. }) => {
            let draft = work.revised.ok_or_else(never_begun)?.into_draft().await?;
            as_it_is(draft, work.sources, why).await
        }
        Err(error) if is_out_of_date(&error) => Err(error.not_redone(NotRedone::Rewritten)),
        Err(error) => Err(error),
    }
}

fn never_begun() -> Error {
    invalid("the statement has not been run")
}

struct Redoing {
    statement: Arc<dyn Statement>,
    table: Table,
    sources: Vec<Draft>,
    /// The draft as it was made, until the first pass. Most statements never need one.
    first: Option<(Draft, Trail)>,
    revised: Option<Revised>,
    /// Present once a source has changed.
    ahead: Option<Ahead>,
}

impl Redo for Redoing {
    fn tables(&self) -> Vec<TableId> {
        vec![self.table.id]
    }

    fn can_answer(&self, table: &str, reason: Reason) -> bool {
        table == self.table.name() && reason.is_over_rows()
    }

    fn pass(&mut self) -> BoxFuture<'_, Result<u64>> {
        Box::pin(async move {
            let statement = &*self.statement;
            if let Some((draft, trail)) = self.first.take() {
                self.revised = Some(Revised::begin(draft, trail).await?);
            }
            let revised = self.revised.as_mut().ok_or_else(never_begun)?;
            let ahead = match &mut self.ahead {
                Some(ahead) => ahead,
                None => match revised.redo(statement).await? {
                    Some(weight) => return Ok(weight),
                    None => self.ahead.insert(revised.ahead_of_the_rest()?),
                },
            };
            let passed = async {
                let backlog = revised.all_missed().await?;
                revised.stay_ahead(ahead, &backlog).await.map(|()| backlog.weight)
            };
            passed.await.map_err(|error| error.not_redone(NotRedone::SourceChanged))
        })
    }

    fn commit(&mut self, lock: Option<u64>) -> BoxFuture<'_, Result<Saved>> {
        Box::pin(async move {
            let extent = self.statement.extent();
            let own = match (&self.first, &self.revised) {
                (_, Some(revised)) => {
                    let depend = |edit: &mut Edit| {
                        edit.depend_on(reach_of(extent, &revised.base));
                        if self.ahead.is_some() {
                            edit.depend_on_all();
                        }
                    };
                    revised.edit(lock, depend).await?
                }
                (first, None) => {
                    let (draft, _) = first.as_ref().ok_or_else(never_begun)?;
                    let mut edit: Edit = draft.edit()?;
                    edit.depend_on(reach_of(extent, &draft.peek().await?));
                    edit
                }
            };
            let edits = [Ok(own)].into_iter().chain(self.sources.iter().map(Draft::edit));
            self.table.lake.writer().commit(edits.collect::<Result<_>>()?).await
        })
    }
}

impl Redoing {
    /// A write of a key that it looked for must conflict with it, whether or not it found a row.
    fn claim_its_keys(&mut self) {
        let Extent { only, inserts, .. } = self.statement.extent();
        let Some((draft, trail)) = &mut self.first else { return };
        if let Some(keys) = only.as_ref().or(inserts.as_ref()) {
            let claims = || keys.hashes().iter().copied().map(KeySet::claim);
            trail.named.extend(claims());
            draft.keys.extend(claims());
            draft.claims_taken |= only.is_some();
        }
    }

    /// A large write uploads its sets with each try at a commit, and its committer fetches them to
    /// refuse it. So it first looks whether one of the newest changes by key has taken a row of its.
    async fn sure_refusal(&self) -> Option<Error> {
        let (draft, trail) =
            self.first.as_ref().filter(|it| it.1.taken.len() >= LARGE_WRITE_ROWS)?;
        let (seen, latest) = (draft.base.as_ref()?.mark.version, self.table.view(Target::Latest));
        let latest = latest.await.ok()?;
        let missed = latest.log_view().tail.iter().rev().take_while(|it| it.mark.version > seen);
        let keys = missed.filter_map(|commit| {
            let keys = commit.change.by_key.as_ref()?.keys.get()?.as_slice();
            Some(keys.iter().map(|key| (*key, commit.mark.version)))
        });
        let keys = BTreeMap::from_iter(keys.flatten().take(NEWEST_KEYS));
        let version = trail.taken.iter().find_map(|(key, _)| keys.get(key))?;
        Some(Error::conflict(self.table.name(), *version, Reason::SameKey))
    }

    async fn results(self, saved: Saved) -> Vec<(Table, Commit)> {
        let draft = self.first.map(|(draft, _)| draft);
        let draft = draft.or_else(|| Some(self.revised.as_ref()?.draft.clone()));
        let mut commits = results(Vec::from_iter(draft), saved).await;
        self.revised.iter().zip(&mut commits).for_each(|(it, (_, commit))| it.count(commit));
        for (ahead, (_, commit)) in self.ahead.iter().zip(&mut commits) {
            commit.keys_dropped = if commit.replayed { 0 } else { ahead.dropped };
        }
        commits
    }
}

fn reach_of<'a>(extent: &'a Extent, base: &'a TableView) -> Reach<'a> {
    Reach {
        fields: &base.definition().fields,
        filter: &extent.filter,
        only: extent.only.as_deref().map(Keys::hashes),
        inserts: extent.inserts.as_deref().map_or(&[], Keys::hashes),
    }
}

/// Has overwrites seem to remove no file, and gives bounds on the rows that they took. They do not say
/// which rows those are, so a pass is right only if it changes none within these bounds.
fn keep_removed_files(missed: &mut Backlog) -> Vec<Bounds> {
    let mut taken = Vec::new();
    for change in missed.commits.iter_mut().map(|commit| &mut commit.change) {
        if matches!(change.operation, Operation::Overwrite | Operation::Merge)
            && change.by_key.is_none()
            && !change.remove.is_empty()
            && !change.taken.is_empty()
        {
            Arc::make_mut(change).remove.clear();
            taken.extend_from_slice(&change.taken);
        }
    }
    taken
}

fn may_share_rows(some: &[Bounds], others: &[Bounds]) -> bool {
    !some.is_empty()
        && !others.is_empty()
        && Filter::within(some).may_overlap(&Filter::within(others))
}

/// The live rows of keys that a statement may insert.
#[derive(Default)]
struct Sought {
    batches: Vec<RecordBatch>,
    /// For each key, a batch and a row that has it.
    keys: BTreeMap<u128, (usize, usize)>,
}

impl Sought {
    fn add(&mut self, shape: &Shape, rows: RecordBatch) -> Result<()> {
        let places = (0..).map(|row| (self.batches.len(), row));
        self.keys.extend(key_hashes(shape, &rows)?.into_iter().zip(places));
        self.batches.push(rows);
        Ok(())
    }
}

pub(super) fn rows_where(
    batch: &RecordBatch,
    wanted: impl Iterator<Item = bool>,
) -> Result<RecordBatch> {
    filter_record_batch(batch, &BooleanArray::from_iter(wanted)).map_err(invalid)
}

impl Revised {
    /// What a statement needs to stay ahead. A serializable table lets none, since another write may
    /// have read it in between.
    fn ahead_of_the_rest(&self) -> Result<Ahead> {
        let definition = self.base.definition();
        if definition.isolation == Isolation::Serializable {
            return Err(self.stop(self.seen + 1, NotRedone::SourceChanged));
        }
        let amends = !definition.key.is_empty() && !self.draft.overlay.added.is_empty();
        Ok(Ahead::unseen(&self.effects, self.effects.inserted().collect(), amends))
    }

    /// One pass, and its weight. None if a source has changed. After that or an error the draft is as it was.
    async fn redo(&mut self, statement: &dyn Statement) -> Result<Option<u64>> {
        let reach = reach_of(statement.extent(), &self.base);
        let mut backlog = self.backlog(&|change| reach.minds(change)).await?;
        // Only a look that follows the table's shows that its new rows went with these sources.
        if !backlog.commits.is_empty()
            && Searched::first_outdated(&statement.extent().sources).await?.is_some()
        {
            return Ok(None);
        }
        let removed =
            if reach.inserts.is_empty() { keep_removed_files(&mut backlog) } else { Vec::new() };
        if may_share_rows(&removed, &self.draft.taken) {
            return Err(self.stop(backlog.version, NotRedone::Rewritten));
        }
        match self.make_up_for(statement, &backlog, &removed).await {
            // The row that it failed on may be gone.
            Err(Error::InvalidInput(_)) if !removed.is_empty() => {
                Err(self.stop(backlog.version, NotRedone::Rewritten))
            }
            result => result.map(Some),
        }
    }

    async fn make_up_for(
        &mut self,
        statement: &dyn Statement,
        backlog: &Backlog,
        removed: &[Bounds],
    ) -> Result<u64> {
        let (base, extent) = (self.base.clone(), statement.extent());
        let (shape, reach) = (base.shape(), reach_of(extent, &base));
        let missed = Missed::of(&backlog.commits, reach);
        let missed = missed.map_err(|it| self.stop(it.mark.version, NotRedone::Rewritten))?;
        let operation = self.draft.operation.ok_or_else(never_begun)?;
        let mut editor =
            Editor::new(&self.draft, &base, operation, extent.inserts.is_some()).await?;
        editor.follow_rows(u64::MAX);

        let columns = [shape.names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let whole = Reader::new(shape, &columns, None)?;
        let near = extent.only.iter().cloned().fold(whole.clone(), Reader::with_keys);
        let near = near.skipping(extent.filter.clone());
        let mut new = base.read_small_first(near, missed.files.clone(), Arc::default());
        let empty = || vec![RecordBatch::new_empty(whole.schema().clone())];
        let (mut chunk, mut bytes, mut sought) = (empty(), 0, Sought::default());
        while let Some((_, batch)) = new.try_next().await? {
            let keys = key_hashes(shape, &batch)?;
            let is_keyed = !shape.definition().key.is_empty();
            let is_live = row_ids(&batch)
                .zip(&keys)
                .map(|(id, key)| !missed.took(id, is_keyed.then_some(*key)));
            let kinds = Vec::from_iter(is_live.zip(keys.iter().map(|key| reach.may_insert(*key))));
            sought
                .add(shape, rows_where(&batch, kinds.iter().map(|kind| *kind == (true, true)))?)?;
            let others = rows_where(&batch, kinds.iter().map(|kind| *kind == (true, false)))?;
            bytes += others.get_array_memory_size();
            chunk.push(others);
            if bytes >= CHUNK_BYTES {
                let full = std::mem::replace(&mut chunk, empty());
                editor.add_all(statement.edits(full, Vec::new()).await?).await?;
                bytes = 0;
            }
        }
        let changed = missed.changed_keys(sought.keys.keys().copied(), reach);
        let unsure =
            Vec::from_iter(changed.iter().copied().filter(|it| missed.may_have_older_rows(*it)));
        if !unsure.is_empty() {
            let unsure = Arc::new(Keys::new(unsure, extent.filter.clone()));
            sought = self.with_older_rows(sought, unsure, whole.clone(), backlog.version).await?;
        }
        chunk.extend(sought.batches.iter().cloned());
        chunk.retain(|batch| batch.num_rows() > 0);
        editor.add_all(statement.edits([empty(), chunk].concat(), changed.clone()).await?).await?;

        let mut edited = editor.finish().await?;
        if may_share_rows(removed, &edited.taken()) {
            return Err(self.stop(backlog.version, NotRedone::Rewritten));
        }
        for key in edited.gained_keys()? {
            if let Some((batch, row)) = sought.keys.get(&key) {
                return Err(duplicate_key(&base, &sought.batches[*batch], *row));
            } else if changed.binary_search(&key).is_err() {
                return Err(self.stop(backlog.version, NotRedone::SetsKey));
            }
        }
        self.effects.undo(&missed, &changed);
        let (killed, taken, causes) = self.draft.absorb(edited, operation);
        if let Some(stored) = self.stored.as_ref().and_then(Attached::get) {
            let claims = taken.iter().map(|(key, _)| KeySet::claim(*key));
            self.claims.extend(claims.filter(|claim| !stored.contains(*claim)));
        }
        self.effects.extend(&killed, taken, &causes);
        self.has_made_up_for(backlog);
        Ok(backlog.weight)
    }

    /// Puts all the rows that a version has of some keys in the place of the new rows of those keys.
    async fn with_older_rows(
        &self,
        new: Sought,
        keys: Arc<Keys>,
        reader: Reader,
        version: Version,
    ) -> Result<Sought> {
        let (table, shape, mut all) = (self.base.table(), self.base.shape(), Sought::default());
        for batch in new.batches {
            all.add(shape, rows_where(&batch, keys.find(shape, &batch)?.iter().map(|is| !is))?)?;
        }
        let view = table.lake.logs().view(table.id, Target::Version(version)).await?;
        let view =
            TableView::new(table.clone(), view).narrowed(keys.hashes(), keys.filter()).await?;
        let mut found = view.read(reader.with_keys(keys.clone()), view.plan(keys.filter()).await?);
        while let Some(batch) = found.try_next().await? {
            all.add(shape, batch)?;
        }
        Ok(all)
    }
}
