//! Writes that take rows away. They name rows by id, so they hold wherever compaction moves them.

mod unique;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use ledgerline_data::{
    Assignments, Keys, Predicate, ROW_ID_COLUMN, Reader, Shape, batch_bounds, gather_ids,
    key_hashes, slices,
};
use ledgerline_format::{Bounds, FileId, Filter, IdSet, KeySet};

use self::unique::Rekeying;
use super::Draft;
use crate::view::{Overlay, filter_of};
use crate::{
    Edit, Editing, Expression, LiveFile, Named, Operation, Plan, Result, Rows, Staged, TableView,
    invalid,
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
    /// The claims of their keys. None if some are missing.
    keys: Option<Vec<u64>>,
}

impl Removals {
    fn among(view: &TableView, plan: &Plan) -> Self {
        let candidates =
            plan.files.iter().map(|live| (live.id, live.file.bounds.clone())).collect();
        let keys = (!view.definition().key.is_empty()).then(Vec::new);
        Self { view: view.clone(), candidates, ids: IdSet::new(), bounds: BTreeMap::new(), keys }
    }

    /// Notes the ids and keys of some rows.
    fn gather(&mut self, rows: &RecordBatch) {
        gather_ids(&mut self.ids, rows);
        let shape = self.view.shape();
        let keys = self.keys.take().filter(|keys| (keys.len() as u64) < MOST_CLAIMS);
        self.keys = keys.and_then(|mut keys| {
            keys.extend(claims(shape, &shape.conform_key(rows).ok()?).ok()?);
            Some(keys)
        });
    }

    /// Their bounds are their own in the columns that were read, and their file's in the rest.
    fn add(&mut self, file: FileId, rows: &RecordBatch) {
        self.gather(rows);
        let read = batch_bounds(self.view.shape(), rows);
        let mut bounds = self.candidates.get(&file).cloned().unwrap_or_default();
        for column in &mut bounds.0 {
            if let Some(narrower) = read.get(column.column) {
                column.clone_from(narrower);
            }
        }
        self.bounds.entry(file).and_modify(|known| *known = known.union(&bounds)).or_insert(bounds);
    }

    /// Finds the rows of a plan that match. Files that match as a whole are returned unread,
    /// unless it is gathering keys.
    async fn add_matching(
        &mut self,
        predicate: Option<&Predicate>,
        plan: Plan,
    ) -> Result<Vec<LiveFile>> {
        let is_whole = |live: &LiveFile| predicate.is_none_or(|p| p.covers(&live.file.bounds));
        let whole_rows: u64 =
            plan.files.iter().filter(|live| is_whole(live)).map(|it| it.file.rows).sum();
        self.keys.take_if(|_| whole_rows > MOST_CLAIMS);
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

fn with_ids(mut columns: Vec<String>) -> Vec<String> {
    columns.push(ROW_ID_COLUMN.to_owned());
    columns
}

fn claims(shape: &Shape, rows: &RecordBatch) -> Result<impl Iterator<Item = u64> + use<>> {
    Ok(key_hashes(shape, rows)?.into_iter().map(KeySet::claim))
}

/// The rows with these keys, in the files that are `wanted`. It claims every key, found or not.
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
    let mut removals = Removals { keys: None, ..Removals::among(view, &plan) };
    let mut batches = view.read_by_file(reader, plan);
    while let Some((file, batch)) = batches.try_next().await? {
        removals.add(file, &batch);
    }
    removals.keys = Some(keys.hashes().iter().copied().map(KeySet::claim).collect());
    Ok(removals)
}

/// The keys that a delete or an update claims because its condition names them.
fn named_keys(view: &TableView, predicate: Option<&Predicate>) -> Named {
    predicate.map_or(Named::Keys(Vec::new()), |it| it.named_keys(view.shape()))
}

impl Draft {
    pub async fn delete(&mut self, filter: Expression) -> Result<()> {
        let view = self.view().await?;
        let predicate = view.predicate(Some(filter))?;
        let view = view.narrowed_to(predicate.as_ref()).await?;
        let plan = search(&view, predicate.as_ref()).await?;
        let (mut removals, dead) = (Removals::among(&view, &plan), plan.dead.clone());
        let whole = removals.add_matching(predicate.as_ref(), plan).await?;
        removals.ids |= view.row_ids(&whole).await? - &*dead;
        self.kill(removals);
        self.claim(named_keys(&view, predicate.as_ref()));
        self.record(Operation::Delete, Vec::new());
        Ok(())
    }

    pub async fn update(
        &mut self,
        values: Vec<(String, Expression)>,
        filter: Option<Expression>,
    ) -> Result<()> {
        let view = self.view().await?;
        let (shape, now) = (view.shape(), self.table.lake.logs().objects().now());
        let assignments = Assignments::new(shape, values, now)?;
        let predicate = view.predicate(filter)?;
        let (whole, view) = (&view, view.narrowed_to(predicate.as_ref()).await?);
        let reader = Reader::new(shape, &with_ids(shape.names()), predicate.as_ref())?;
        let (plan, stager) = futures::try_join!(search(&view, predicate.as_ref()), self.stager())?;

        let mut removals = Removals::among(&view, &plan);
        let mut keys = assignments.sets_key().then(|| Rekeying::new(shape)).transpose()?;
        let (mut batches, mut writer) = (view.read_by_file(reader, plan), stager.writer()?);
        while let Some((file, batch)) = batches.try_next().await? {
            removals.add(file, &batch);
            let updated = assignments.apply(&batch)?;
            if let Some(keys) = &mut keys {
                keys.take(shape, &batch)?;
                keys.write(shape, &updated)?;
            }
            writer.write_shaped(&updated).await?;
        }
        let files = writer.finish().await?;
        if let Some(keys) = keys {
            let keys = Box::pin(keys.finish(whole)).await?;
            self.claim_written(keys, Operation::Update, view.version());
        }
        self.kill(removals);
        self.claim(named_keys(&view, predicate.as_ref()));
        self.record(Operation::Update, files);
        Ok(())
    }

    pub async fn overwrite(&mut self, rows: Rows, filter: Option<Expression>) -> Result<()> {
        let predicate = self.view().await?.predicate(filter)?;
        let staged = self.stager().await?.stage_within(predicate.as_ref(), rows).await?;
        self.overwrite_with(staged, predicate).await
    }

    /// Files that are replaced as a whole leave the table, so that cleanup can take them.
    pub async fn overwrite_with(
        &mut self,
        staged: Staged,
        predicate: Option<Predicate>,
    ) -> Result<()> {
        let view = self.view().await?;
        let plan = search(&view, predicate.as_ref()).await?;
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
        let overlay = Arc::make_mut(&mut self.overlay);
        let already_dead = (&ids & &*dead) - &overlay.killed;
        overlay.removed.extend(removed.iter().map(|live| live.id));
        overlay.killed -= &ids;
        self.removed_live |= ids - &already_dead;
        self.removed_dead |= already_dead;
        self.replaces.push(filter_of(predicate.as_ref()));
        self.record(Operation::Overwrite, staged.files);
        Ok(())
    }

    pub async fn edit_rows(
        &mut self,
        how: Editing,
        mut edits: BoxStream<'_, Result<Edit>>,
    ) -> Result<u64> {
        let view = self.view().await?;
        let (shape, mut writer) = (view.shape(), self.stager().await?.writer()?);
        let mut removals = Removals::among(&view, &Plan::default());
        let mut keys = how.claims_keys.then(|| Rekeying::new(shape)).transpose()?;
        let (mut named, mut inserted) = (0, 0);
        while let Some(edit) = edits.try_next().await? {
            if edit.removed.num_rows() > 0 {
                // Their files are unknown, so each batch stands for one.
                removals.gather(&edit.removed);
                keys.iter_mut().try_for_each(|keys| keys.take(shape, &edit.removed))?;
                removals.bounds.insert(named, batch_bounds(shape, &edit.removed));
                named += edit.removed.num_rows() as u64;
            }
            if named > removals.ids.len() && how.operation != Operation::Delete {
                return Err(invalid("a row would be changed twice: it matches several rows"));
            }
            for added in edit.added.iter().flat_map(slices) {
                let added = shape.conform(&added)?;
                keys.iter_mut().try_for_each(|keys| keys.write(shape, &added))?;
                writer.write_shaped(&added).await?;
            }
            inserted += edit.inserted;
        }
        if [&self.overlay.killed, &self.removed_live].iter().any(|s| !s.is_disjoint(&removals.ids))
        {
            return Err(invalid("another write of this transaction changed these rows meanwhile"));
        }
        let (files, affected) = (writer.finish().await?, removals.ids.len() + inserted);
        if let Some(keys) = keys {
            let keys = Box::pin(keys.finish(&view)).await?;
            self.claim_written(keys, how.operation, view.version());
        }
        self.kill(removals);
        self.claim(how.named_keys);
        self.reads.lock().extend(how.reads_all.then_some(Filter::ALL));
        self.record(how.operation, files);
        Ok(affected)
    }

    fn claim(&mut self, named: Named) {
        match named {
            Named::Keys(hashes) => self.keys.extend(hashes.into_iter().map(KeySet::claim)),
            Named::Within(range) => self.replaces.push(range),
        }
    }

    /// Reads the keys of the rows that it takes away, if it has not claimed them all.
    pub async fn claim_taken(&mut self) -> Result<()> {
        let Some(base) = self.base.clone().filter(|_| self.lacks_claims()) else { return Ok(()) };
        let view = TableView::new(self.table.clone(), base);
        let (shape, ids) = (view.shape(), Arc::new(&self.overlay.killed | &self.removed_live));
        let mut files = view.files(&Filter::within(&self.taken)).await?;
        files.retain(|live| ids.range_cardinality(live.row_range()) > 0);
        let reader = Reader::new(shape, &shape.key_names(), None)?.only(ids);
        let mut batches = view.read(reader, Plan { files, ..Plan::default() });
        while let Some(batch) = batches.try_next().await? {
            self.keys.extend(claims(shape, &batch)?);
        }
        self.claims_taken = true;
        Ok(())
    }

    pub fn lacks_claims(&self) -> bool {
        !self.claims_taken && self.base.as_ref().is_some_and(|base| !base.definition.key.is_empty())
    }

    pub fn kill(&mut self, removals: Removals) {
        self.claims_taken &= removals.keys.is_some();
        self.keys.extend(removals.keys.into_iter().flatten());
        Arc::make_mut(&mut self.overlay).killed |= removals.ids;
        let older = removals.bounds.into_iter().filter(|(file, _)| *file < Overlay::FIRST_ID);
        self.taken.extend(older.map(|(_, bounds)| bounds));
        self.taken = Bounds::at_most(MOST_BOUNDS, &self.taken);
    }
}

async fn search(view: &TableView, predicate: Option<&Predicate>) -> Result<Plan> {
    let filter = filter_of(predicate);
    view.note_read(&filter);
    view.plan_by_ids(&filter).await
}
