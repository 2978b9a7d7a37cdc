//! A statement that stands alone, whose result must be that of running it on one snapshot.
//!
//! While its sources stay as it read them, each pass moves that snapshot up to the table's latest
//! version. Once one has changed, the statement keeps its last snapshot and stays ahead of the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::TryStreamExt;
use ledgerline_commit::{Backlog, Edit};
use ledgerline_data::{Keys, ROW_ID_COLUMN, Reader, Shape, key_hashes, row_ids};
use ledgerline_format::conflict::ahead::Ahead;
use ledgerline_format::{Attached, Bounds, Cause, Filter, KeySet, Missed, Reach};

use super::{Revised, Trail};
use crate::draft::rows::{Editor, duplicate_key};
use crate::draft::{CHUNK_BYTES, Draft};
use crate::{
    Alone, Error, Extent, Isolation, NotRedone, Operation, Reason, Result, Run, Statement,
    TableView, Target, Version, invalid,
};

/// The claims of so many rows are too long for a segment.
const LARGE_WRITE_ROWS: usize = 2048;
const NEWEST_KEYS: usize = 64 << 10;

impl Draft {
    /// Gives what the passes of its statement need. If there can be none it says why, and is ready to
    /// be judged as any other draft is.
    pub(in crate::draft) fn ready_to_redo(
        &mut self,
        Alone { statement, run }: &Alone,
    ) -> Result<(Arc<dyn Statement>, Trail), NotRedone> {
        // A last run may miss a new column, unless it is a merge, which may take all that its source has.
        if !run.is_last || self.effect.operation == Some(Operation::Merge) {
            self.depend_on_all_fields();
        }
        let has_room = |trail: &Trail| {
            trail.causes.is_some() && self.effect.overlay.killed.len() <= Trail::most_rows()
        };
        let trail = self.trail.take().filter(has_room).ok_or(NotRedone::TooLarge);
        let both = statement.clone().and_then(|statement| Ok((statement, trail?)));
        let both = both.and_then(|(statement, trail)| {
            let inserts = &statement.extent().inserts;
            let may_insert = |key| inserts.iter().any(|it| it.hashes().binary_search(key).is_ok());
            // A value may have been rounded as it was stored.
            let mut causes = trail.causes.iter().flatten();
            match causes.any(|cause| matches!(cause, Cause::Key(key) if !may_insert(key))) {
                true => Err(NotRedone::InsertsWithoutKey),
                false => Ok((statement, trail)),
            }
        });
        both.inspect_err(|_| self.guard_inserted())
    }
}

pub struct Redoing {
    statement: Arc<dyn Statement>,
    run: Run,
    /// The draft as it was made.
    made: Draft,
    /// Present until the first pass. Most statements never need one.
    trail: Option<Trail>,
    pub(super) revised: Option<Revised>,
    /// Present once a source has changed.
    pub(super) ahead: Option<Ahead>,
}

impl Redoing {
    pub(in crate::draft) fn new(
        mut made: Draft,
        (statement, mut trail): (Arc<dyn Statement>, Trail),
        run: Run,
    ) -> Self {
        let Extent { only, inserts, .. } = statement.extent();
        made.conditions.inserted = Vec::from_iter(inserts.clone());
        // A write of a key that it looked for must conflict with it, whether or not it found a row.
        if let Some(keys) = only.as_ref().or(inserts.as_ref()) {
            let claims = || keys.hashes().iter().copied().map(KeySet::claim);
            trail.named.extend(claims());
            made.conditions.claims.extend(claims());
            made.conditions.claims_taken |= only.is_some();
        }
        Self { statement, run, made, trail: Some(trail), revised: None, ahead: None }
    }

    pub(super) fn draft(&self) -> &Draft {
        self.revised.as_ref().map_or(&self.made, |it| &it.draft)
    }

    /// What it has come to, for a commit that is judged as any other draft's is.
    pub async fn into_draft(self) -> Result<Draft> {
        let mut draft = match self.revised {
            Some(revised) => revised.into_draft().await?,
            None => self.made,
        };
        draft.guard_inserted();
        Ok(draft)
    }

    pub(super) async fn pass(&mut self) -> Result<u64> {
        let revised = match &mut self.revised {
            Some(revised) => revised,
            None => {
                let (emptied, trail) = (self.made.emptied(), self.trail.take());
                let made = std::mem::replace(&mut self.made, emptied);
                let trail = trail.ok_or_else(never_begun)?;
                self.revised.insert(Revised::begin(made, trail).await?)
            }
        };
        let weight = revised.pass(&*self.statement, &mut self.ahead).await;
        let effects = &revised.effects;
        self.run.rows.store(effects.killed.len() + effects.inserted().len() as u64, Relaxed);
        weight
    }

    pub(super) async fn edit(&self, lock: Option<u64>) -> Result<Edit> {
        let extent = self.statement.extent();
        let Some(revised) = &self.revised else {
            let mut edit = self.made.edit()?;
            depend_on(&mut edit, extent, &self.made.peek().await?);
            return Ok(edit);
        };
        let depend = |edit: &mut Edit| {
            depend_on(edit, extent, &revised.base);
            if self.ahead.is_some() {
                edit.depend_on_all();
            }
        };
        revised.edit(lock, depend).await
    }

    /// A large write uploads its sets with each try at a commit, and its committer fetches them to
    /// refuse it. So it first looks whether one of the newest changes by key has taken a row of its.
    pub async fn sure_refusal(&self) -> Option<Error> {
        let (trail, table) = (self.trail.as_ref()?, &self.made.table);
        let base = self.made.base.as_ref().filter(|_| trail.taken.len() >= LARGE_WRITE_ROWS)?;
        let (seen, latest) = (base.mark.version, table.view(Target::Latest));
        let latest = latest.await.ok()?;
        let missed = latest.log_view().tail.iter().rev().take_while(|it| it.mark.version > seen);
        let keys = missed.filter_map(|commit| {
            let keys = commit.change.by_key.as_ref()?.keys.get()?.as_slice();
            Some(keys.iter().map(|key| (*key, commit.mark.version)))
        });
        let keys = BTreeMap::from_iter(keys.flatten().take(NEWEST_KEYS));
        let version = trail.taken.iter().find_map(|(key, _)| keys.get(key))?;
        Some(Error::conflict(table.name(), *version, Reason::SameKey))
    }
}

fn never_begun() -> Error {
    invalid("the statement has not been run")
}

/// If its sources have changed, a condition that it missed must be judged as one that came after it.
fn depend_on(edit: &mut Edit, extent: &Extent, base: &TableView) {
    edit.depend_on(reach_of(extent, base));
    if !extent.sources.is_empty() || !extent.views.is_empty() {
        edit.mind_conditions();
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
    /// Redoes a statement while its sources stand, and from then on keeps it `ahead`.
    async fn pass(&mut self, statement: &dyn Statement, ahead: &mut Option<Ahead>) -> Result<u64> {
        let ahead = match ahead {
            Some(ahead) => ahead,
            None => match self.redo(statement).await? {
                Some(weight) => return Ok(weight),
                None => ahead.insert(self.ahead_of_the_rest()?),
            },
        };
        let passed = async {
            let backlog = self.all_missed().await?;
            self.stay_ahead(ahead, &backlog).await.map(|()| backlog.weight)
        };
        passed.await.map_err(|error| error.not_redone(NotRedone::SourceChanged))
    }

    /// What a statement needs to stay ahead. A serializable table lets none, since another write may
    /// have read it in between.
    fn ahead_of_the_rest(&self) -> Result<Ahead> {
        let definition = self.base.definition();
        if definition.isolation == Isolation::Serializable {
            return Err(self.stop(self.seen + 1, NotRedone::SourceChanged));
        }
        let amends = !definition.key.is_empty() && !self.draft.effect.overlay.added.is_empty();
        let ahead = Ahead::unseen(&self.effects, self.effects.inserted().collect(), amends);
        Ok(ahead.keyed_by(&definition.key))
    }

    /// One pass, and its weight. None if a source has changed. After that or an error the draft is as it was.
    async fn redo(&mut self, statement: &dyn Statement) -> Result<Option<u64>> {
        let reach = reach_of(statement.extent(), &self.base);
        let mut backlog = self.backlog(&|change| reach.minds(change)).await?;
        // Only a look that follows the table's shows that its new version went with these sources.
        // That holds for a commit which changed no row too, since it may have looked for one.
        let (Extent { sources, views, .. }, lake) = (statement.extent(), self.base.table().lake());
        if backlog.version > self.seen && lake.first_outdated(sources, views).await?.is_some() {
            return Ok(None);
        }
        if statement.extent().is_by_name && self.has_lost_its_name(backlog.version).await? {
            return Ok(None);
        }
        let removed =
            if reach.inserts.is_empty() { keep_removed_files(&mut backlog) } else { Vec::new() };
        if may_share_rows(&removed, &self.draft.effect.taken) {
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

    /// A rename makes no version, but the head that gave a later one has the new name.
    async fn has_lost_its_name(&self, version: Version) -> Result<bool> {
        let table = self.base.table();
        let head = table.head_through(version).await?;
        Ok(head.state.table.name.as_deref().is_some_and(|now| now != table.name()))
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
        let operation = self.draft.effect.operation.ok_or_else(never_begun)?;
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
