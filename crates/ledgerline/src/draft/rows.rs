//! Writes that take rows away. They name rows by id, so they hold wherever compaction moves them.

pub mod distributed;
mod editor;
mod unique;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_data::{
    Assignments, Keys, Predicate, ROW_ID_COLUMN, Reader, Shape, batch_bounds, gather_ids,
    key_hashes, row_ids,
};
use ledgerline_format::{Bounds, FileId, Filter, IdSet, KeySet, RowId};

use self::editor::Edited;
pub use self::editor::Editor;
pub use self::unique::duplicate_key;
use super::Draft;
use super::redo::Trail;
use crate::view::{Overlay, filter_of};
use crate::{
    Alone, Definition, Edit, Editing, Expression, LiveFile, Located, Named, Operation, Plan,
    Result, Rows, Staged, TableView, invalid,
};

/// A commit describes the rows that it takes away by at most this many bounds.
pub const MOST_BOUNDS: usize = 4;
/// A write that takes away more rows than this claims their keys only if it has to.
const MOST_CLAIMS: u64 = 4 << 20;

/// The rows that a write takes away, gathered as they are found.
pub struct Removals {
    view: TableView,
    candidates: BTreeMap<FileId, Bounds>,
    ids: IdSet,
    bounds: BTreeMap<FileId, Bounds>,
    /// Their keys and ids. None if some are missing.
    keys: Option<Vec<(u128, RowId)>>,
    /// It gathers no more keys than this.
    most_keys: u64,
}

impl Removals {
    fn among(view: &TableView, plan: &Plan) -> Self {
        let candidates =
            plan.files.iter().map(|live| (live.id, live.file.bounds.clone())).collect();
        let keys = (!view.definition().key.is_empty()).then(Vec::new);
        let (ids, bounds) = Default::default();
        Self { view: view.clone(), candidates, ids, bounds, keys, most_keys: MOST_CLAIMS }
    }

    /// Notes the keys of some rows, unless those are missing.
    fn gather_keys(&mut self, rows: &RecordBatch, hashes: impl FnOnce() -> Option<Vec<u128>>) {
        let keys = self.keys.take().filter(|keys| (keys.len() as u64) < self.most_keys);
        self.keys = keys.and_then(|mut keys| {
            keys.extend(hashes()?.into_iter().zip(row_ids(rows)));
            Some(keys)
        });
    }

    fn add(&mut self, file: FileId, rows: &RecordBatch) {
        let shape = &self.view.shape().clone();
        gather_ids(&mut self.ids, rows);
        self.gather_keys(rows, || hashes_of(shape, rows).ok());
        self.bound(file, &batch_bounds(shape, rows));
    }

    /// Rows' bounds are their own in the columns that were `read`, and their file's in the rest.
    fn bound(&mut self, file: FileId, read: &Bounds) {
        let mut bounds = self.candidates.get(&file).cloned().unwrap_or_default();
        for column in &mut bounds.0 {
            if let Some(narrower) = read.get(column.column) {
                column.clone_from(narrower);
            }
        }
        self.bounds.entry(file).and_modify(|known| *known = known.union(&bounds)).or_insert(bounds);
    }

    /// For rows that came with no file and only some columns: bounds the other columns by the files
    /// that may hold them.
    async fn bound_by_files(&mut self, located: Option<&Located>) -> Result<()> {
        let read = Bounds::at_most(MOST_BOUNDS, &Vec::from_iter(self.bounds.values().cloned()));
        if read.is_empty() {
            return Ok(());
        }
        let mut files = match located {
            Some(located) => located.files.clone(),
            None => self.view.files(&Filter::within(&read)).await?,
        };
        files.retain(|live| self.ids.range_cardinality(live.row_range()) > 0);
        let of_files = files.into_iter().map(|live| live.file.bounds);
        let Some(outer) = of_files.reduce(|all, more| all.union(&more)) else { return Ok(()) };
        let whole = |read: Bounds| {
            let others = outer.0.iter().filter(|it| read.get(it.column).is_none());
            Bounds(read.0.iter().chain(others).cloned().collect())
        };
        self.bounds = (0..).zip(read.into_iter().map(whole)).collect();
        Ok(())
    }

    /// Finds the rows of a plan that match. Files that match as a whole are returned unread,
    /// unless it is gathering keys.
    async fn add_matching(
        &mut self,
        predicate: Option<&Predicate>,
        plan: Plan,
    ) -> Result<Vec<LiveFile>> {
        let is_whole = |live: &LiveFile| predicate.is_none_or(|p| p.covers(&live.file.bounds));
        self.keys.take_if(|_| rows_covered(predicate, &plan) > MOST_CLAIMS);
        let (whole, files): (Vec<_>, _) =
            plan.files.into_iter().partition(|live| self.keys.is_none() && is_whole(live));
        self.bounds.extend(whole.iter().map(|live| (live.id, live.file.bounds.clone())));
        let mut columns = predicate.map(|it| it.columns()).unwrap_or_default();
        columns.extend(self.keys.iter().flat_map(|_| self.view.shape().key_names()));
        let columns = with_ids(columns.into_iter().unique().collect());
        let reader = Reader::new(self.view.shape(), &columns, predicate)?;
        let mut batches = self.view.read_by_file(reader, Plan { files, ..plan });
        while let Some((file, batch)) = batches.try_next().await? {
            self.add(file, &batch);
        }
        Ok(whole)
    }
}

fn hashes_of(shape: &Shape, rows: &RecordBatch) -> Result<Vec<u128>> {
    key_hashes(shape, &shape.conform_key(rows)?)
}

/// How many rows lie in the files of a plan that match as a whole.
fn rows_covered(predicate: Option<&Predicate>, plan: &Plan) -> u64 {
    let files = plan.files.iter().map(|live| &live.file);
    files.filter(|file| predicate.is_none_or(|p| p.covers(&file.bounds))).map(|it| it.rows).sum()
}

fn with_ids(mut columns: Vec<String>) -> Vec<String> {
    columns.push(ROW_ID_COLUMN.to_owned());
    columns
}

/// The rows with these keys, in the files that are `wanted`.
pub async fn with_keys(
    view: &TableView,
    keys: &Arc<Keys>,
    wanted: fn(&LiveFile) -> bool,
) -> Result<Removals> {
    view.note_read(keys.filter());
    let view = &view.narrowed(keys.hashes(), keys.filter()).await?;
    let reader = Reader::new(view.shape(), &with_ids(view.shape().key_names()), None)?;
    let (reader, mut plan) = (reader.with_keys(keys.clone()), view.plan(keys.filter()).await?);
    plan.files.retain(wanted);
    let mut removals = Removals::among(view, &plan);
    let mut batches = view.read_by_file(reader, plan);
    while let Some((file, batch)) = batches.try_next().await? {
        removals.add(file, &batch);
    }
    Ok(removals)
}

/// The keys that a delete or an update claims because its condition names them.
fn named_keys(view: &TableView, predicate: Option<&Predicate>) -> Named {
    predicate.map_or(Named::Keys(Vec::new()), |it| it.named_keys(view.shape()))
}

/// Covers the rows that it looks for, unless only those keys can meet its condition.
fn unclaimed(view: &TableView, predicate: Option<&Predicate>) -> Option<Filter> {
    let keyed = predicate.filter(|_| !view.definition().key.is_empty());
    keyed.and_then(|it| it.only_keys(view.shape())).is_none().then(|| filter_of(predicate))
}

impl Draft {
    pub async fn delete(&mut self, filter: Expression) -> Result<()> {
        let predicate = self.view().await?.predicate(Some(filter))?;
        self.delete_where(predicate.as_ref()).await
    }

    pub async fn delete_where(&mut self, predicate: Option<&Predicate>) -> Result<()> {
        let view = self.view().await?.narrowed_to(predicate).await?;
        let mut plan = search(&view, predicate).await?;
        if rows_covered(predicate, &plan) > MOST_CLAIMS {
            // Those files will not be read, so their superseded rows must be known by id.
            plan = view.with_superseded(plan).await?;
        }
        let (mut removals, dead) = (Removals::among(&view, &plan), plan.dead.clone());
        let whole = removals.add_matching(predicate, plan).await?;
        removals.ids |= view.row_ids(&whole).await? - &*dead;
        self.kill(removals);
        self.claim(named_keys(&view, predicate));
        self.conditions.searched.extend(unclaimed(&view, predicate));
        self.record(Operation::Delete, Vec::new());
        Ok(())
    }

    pub async fn update(
        &mut self,
        values: Vec<(String, Expression)>,
        filter: Option<Expression>,
    ) -> Result<()> {
        let view = self.view().await?;
        let assignments = view.assignments(values)?;
        self.update_where(&assignments, view.predicate(filter)?.as_ref()).await
    }

    pub async fn update_where(
        &mut self,
        assignments: &Assignments,
        predicate: Option<&Predicate>,
    ) -> Result<()> {
        let whole = self.view().await?;
        let (shape, view) = (whole.shape(), whole.narrowed_to(predicate).await?);
        let reader = Reader::new(shape, &with_ids(shape.names()), predicate)?;
        let editor = self.editor(&whole, Operation::Update, assignments.sets_key());
        let (plan, mut editor) = futures::try_join!(search(&view, predicate), editor)?;
        editor.among(&view, &plan);
        let edits = view.read_by_file(reader, plan).map(|found| {
            found.and_then(|(file, rows)| Ok((Some(file), Edit::of_rows(rows, Some(assignments))?)))
        });
        editor.add_by_file(edits.boxed()).await?;
        let (edited, written) = editor.finish_unique(None).await?;
        self.take_in(edited, written, Operation::Update, named_keys(&view, predicate));
        self.conditions.searched.extend(unclaimed(&view, predicate));
        Ok(())
    }

    pub async fn overwrite(&mut self, rows: Rows, filter: Option<Expression>) -> Result<()> {
        let (view, origins) = (self.view().await?, rows.origins.clone());
        let stager = self.stager().await?;
        let planned_by = stager.shape.definition().clone();
        let staged = stager.stage_within(filter, rows).await?;
        Box::pin(origins.check_range(&view, staged.1.as_ref())).await?;
        self.overwrite_with(staged, planned_by).await
    }

    /// Whether it has read its table at this version or before, and so is judged from there already.
    pub fn has_read_by(&self, version: crate::Version) -> bool {
        self.base.as_ref().is_some_and(|base| base.mark.version <= version)
    }

    /// Takes in what [`Stager::stage_within`](crate::stage::Stager::stage_within) gave. `planned_by`
    /// is the definition that the stager began with.
    pub async fn overwrite_with(
        &mut self,
        (mut staged, range): (Staged, Option<Predicate>),
        planned_by: Arc<Definition>,
    ) -> Result<()> {
        if self.effect.grown.is_none() && staged.grown.is_none() {
            return self.replace_range(staged, range).await;
        }
        let planned_by = staged.grown.as_ref().map_or(planned_by, |it| it.definition.clone());
        let mut draft = self.clone();
        Box::pin(draft.adopt(std::slice::from_mut(&mut staged))).await?;
        if range.is_some() && draft.view().await?.definition().fields != planned_by.fields {
            return Err(self.redefined().await?);
        }
        draft.replace_range(staged, range).await.map(|()| *self = draft)
    }

    /// Files that are replaced as a whole leave the table, so that cleanup can take them.
    async fn replace_range(&mut self, staged: Staged, predicate: Option<Predicate>) -> Result<()> {
        let view = self.view().await?;
        let plan = view.with_superseded(search(&view, predicate.as_ref()).await?).await?;
        // It reads their keys only if it meets a change by key that wrote outside its range.
        let mut removals = Removals { keys: None, ..Removals::among(&view, &plan) };
        let dead = plan.dead.clone();
        let whole = removals.add_matching(predicate.as_ref(), plan).await?;
        // A resolver may be about to mark a superseded row dead, so that row's file has to stay.
        let superseded = view.superseded().await?;
        let (staying, removed): (Vec<_>, Vec<_>) = whole.into_iter().partition(|live| {
            live.id >= Overlay::FIRST_ID || superseded.is_some_and(|rows| rows.may_be_in(live))
        });
        removals.ids |= view.row_ids(&staying).await? - &*dead;
        let ids = view.row_ids(&removed).await?;

        self.kill(removals);
        let overlay = Arc::make_mut(&mut self.effect.overlay);
        let already_dead = (&ids & &*dead) - &overlay.killed;
        overlay.removed.extend(removed.iter().map(|live| live.id));
        overlay.killed -= &ids;
        self.effect.removed_live |= ids - &already_dead;
        self.effect.removed_dead |= already_dead;
        self.conditions.replaces.push(filter_of(predicate.as_ref()));
        self.record(Operation::Overwrite, staged.files);
        Ok(())
    }

    pub async fn edit_rows(
        &mut self,
        how: Editing,
        edits: BoxStream<'_, Result<Edit>>,
        since: Option<crate::Version>,
    ) -> Result<u64> {
        let view = self.view().await?;
        how.alone.into_iter().for_each(|alone| self.stand_alone(alone));
        let mut editor = self.editor(&view, how.operation, how.claims_keys).await?;
        editor.add_all(edits).await?;
        let (mut edited, written) = editor.finish_unique(how.located.clone()).await?;
        if how.operation == Operation::Merge && view.may_have_index() {
            edited.removals.bound_by_files(how.located.as_deref()).boxed().await?;
        }
        let (ids, inserts) = (&edited.removals.ids, edited.inserted > 0);
        if [&self.effect.overlay.killed, &self.effect.removed_live]
            .iter()
            .any(|set| !set.is_disjoint(ids))
        {
            return Err(invalid("another write of this transaction changed these rows meanwhile"));
        }
        let affected = ids.len() + edited.inserted;
        let written = self.take_in(edited, written, how.operation, how.named_keys);
        // Rows outside what it has read may have the keys that it inserts.
        if how.operation == Operation::Append || how.reads.is_some() && inserts || since.is_some() {
            written.into_iter().for_each(|keys| self.conditions.guard(keys, view.version()));
        }
        self.conditions.hold_since(since);
        self.conditions.reads.lock().extend(how.reads);
        self.conditions.searched.push(how.searched);
        self.alone.iter().for_each(|alone| alone.run.rows.store(affected, Relaxed));
        Ok(affected)
    }

    /// Says that its next write is its only one.
    pub fn stand_alone(&mut self, alone: Alone) {
        if self.effect.operation.is_none() && self.trail.is_none() {
            self.trail = alone.statement.is_ok().then(Trail::new);
            self.alone = Some(alone);
        }
    }

    async fn editor(&self, view: &TableView, how: Operation, counts_keys: bool) -> Result<Editor> {
        let mut editor = Editor::new(self, view, how, counts_keys).await?;
        if self.trail.as_ref().is_some_and(|trail| trail.causes.is_some()) {
            editor.follow_rows(Trail::most_rows());
        }
        Ok(editor)
    }

    /// Makes some edits a write of the draft. Gives the keys that they wrote, if those were counted.
    fn take_in(
        &mut self,
        Edited { removals, files, causes, inserted, .. }: Edited,
        written: Option<Keys>,
        operation: Operation,
        named: Named,
    ) -> Option<Arc<Keys>> {
        let written = written.map(Arc::new);
        if self.alone.is_some()
            && (inserted > 0 || self.alone.iter().any(|it| it.statement.is_err()))
        {
            self.conditions.inserted.extend(written.clone());
        }
        self.conditions.claim(written.iter().flat_map(|it| it.hashes()).copied());
        self.kill(removals);
        self.claim(named);
        self.trail.iter_mut().zip([causes]).for_each(|(trail, causes)| trail.causes = causes);
        self.record(operation, files);
        written
    }

    fn claim(&mut self, named: Named) {
        match named {
            Named::Keys(hashes) => {
                let claims = || hashes.iter().copied().map(KeySet::claim);
                self.conditions.claims.extend(claims());
                self.trail.iter_mut().for_each(|trail| trail.named.extend(claims()));
            }
            Named::Within(range) => self.conditions.replaces.push(range),
        }
    }

    /// Reads the keys of the rows that it takes away, if it has not claimed them all.
    pub async fn claim_taken(&mut self) -> Result<()> {
        let Some(base) = self.base.clone().filter(|_| self.lacks_claims()) else { return Ok(()) };
        let view = TableView::new(self.table.clone(), base);
        let (ids, near) = (self.effect.rows_taken(), Filter::within(&self.effect.taken));
        let claim = |(key, _)| KeySet::claim(key);
        view.keys_of_rows(ids, &near, |keys| {
            self.conditions.claims.extend(keys.into_iter().map(claim))
        })
        .await?;
        self.conditions.claims_taken = true;
        Ok(())
    }

    pub fn lacks_claims(&self) -> bool {
        !self.conditions.claims_taken
            && self.base.as_ref().is_some_and(|base| !base.definition.key.is_empty())
    }

    pub fn kill(&mut self, Removals { ids, bounds, keys, .. }: Removals) {
        let claimed = keys.as_ref().filter(|keys| keys.len() as u64 <= MOST_CLAIMS);
        self.conditions.claims_taken &= claimed.is_some();
        self.conditions.claim(claimed.into_iter().flatten().map(|(key, _)| *key));
        self.trail.iter_mut().zip(keys).for_each(|(trail, keys)| trail.taken.extend(keys));
        Arc::make_mut(&mut self.effect.overlay).killed |= ids;
        self.bound_taken(bounds);
    }

    /// Takes away the rows of some keys, and claims every one of those, found or not.
    pub fn kill_keys(&mut self, keys: &Keys, removals: Removals) {
        let claims_taken = self.conditions.claims_taken;
        self.kill(removals);
        self.conditions.claim(keys.hashes().iter().copied());
        self.conditions.claims_taken = claims_taken;
    }

    fn bound_taken(&mut self, bounds: BTreeMap<FileId, Bounds>) {
        let older = bounds.into_iter().filter(|(file, _)| *file < Overlay::FIRST_ID);
        self.effect.taken.extend(older.map(|(_, bounds)| bounds));
        self.effect.taken = Bounds::at_most(MOST_BOUNDS, &self.effect.taken);
    }
}

async fn search(view: &TableView, predicate: Option<&Predicate>) -> Result<Plan> {
    let filter = filter_of(predicate);
    view.note_read(&filter);
    view.plan(&filter).await
}
