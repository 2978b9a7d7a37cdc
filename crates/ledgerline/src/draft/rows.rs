//! Writes that take rows away. They name rows by id, so they hold wherever compaction moves them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use ledgerline_data::{
    Assignments, KeyCollector, NamedKeys, Predicate, ROW_ID_COLUMN, Reader, batch_bounds,
    gather_ids, key_hashes, slices,
};
use ledgerline_format::{Bounds, FileId, Filter, IdSet};

use super::Draft;
use crate::view::{Overlay, filter_of};
use crate::{
    Edit, Editing, Expression, LiveFile, Operation, Plan, Result, Rows, TableView, invalid,
};

/// A commit describes the rows that it takes away by at most this many bounds.
const MOST_BOUNDS: usize = 4;

/// The rows that a write takes away, gathered as they are found.
struct Removals {
    view: TableView,
    candidates: BTreeMap<FileId, Bounds>,
    ids: IdSet,
    bounds: BTreeMap<FileId, Bounds>,
}

impl Removals {
    fn among(view: &TableView, plan: &Plan) -> Self {
        let candidates =
            plan.files.iter().map(|live| (live.id, live.file.bounds.clone())).collect();
        Self { view: view.clone(), candidates, ids: IdSet::new(), bounds: BTreeMap::new() }
    }

    /// Their bounds are their own in the columns that were read, and their file's in the rest.
    fn add(&mut self, file: FileId, rows: &RecordBatch) {
        gather_ids(&mut self.ids, rows);
        let read = batch_bounds(self.view.shape(), rows);
        let mut bounds = self.candidates.get(&file).cloned().unwrap_or_default();
        for column in &mut bounds.0 {
            if let Some(narrower) = read.get(column.column) {
                column.clone_from(narrower);
            }
        }
        self.bounds.entry(file).and_modify(|known| *known = known.union(&bounds)).or_insert(bounds);
    }

    /// Finds the rows of a plan that match. Files that match as a whole are returned unread.
    async fn add_matching(
        &mut self,
        predicate: Option<&Predicate>,
        Plan { files, dead }: Plan,
    ) -> Result<Vec<LiveFile>> {
        let is_whole = |live: &LiveFile| predicate.is_none_or(|p| p.covers(&live.file.bounds));
        let (whole, files): (Vec<_>, _) = files.into_iter().partition(is_whole);
        self.bounds.extend(whole.iter().map(|live| (live.id, live.file.bounds.clone())));
        let columns = with_ids(predicate.map(Predicate::columns).unwrap_or_default());
        let reader = Reader::new(self.view.shape(), &columns, predicate)?;
        let mut batches = self.view.read_by_file(reader, Plan { files, dead });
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

/// The half of a key's hash that commits compare.
fn short_hash(hash: &u128) -> u64 {
    *hash as u64
}

/// The keys that a delete or an update claims because its condition names them.
fn named_keys(view: &TableView, predicate: Option<&Predicate>) -> Vec<u64> {
    let named = NamedKeys::new(view.shape(), predicate.map(Predicate::expr));
    named.hashes().iter().map(short_hash).collect()
}

impl Draft {
    pub async fn delete(&mut self, filter: Expression) -> Result<()> {
        let view = self.view().await?;
        let predicate = view.predicate(Some(filter))?;
        let plan = search(&view, predicate.as_ref()).await?;
        let (mut removals, dead) = (Removals::among(&view, &plan), plan.dead.clone());
        let whole = removals.add_matching(predicate.as_ref(), plan).await?;
        removals.ids |= view.row_ids(&whole).await? - &*dead;
        self.kill(removals);
        self.keys.extend(named_keys(&view, predicate.as_ref()));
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
        let values =
            values.into_iter().map(|(name, it)| it.parse_for(shape, &name).map(|it| (name, it)));
        let assignments = Assignments::new(shape, values.collect::<Result<_>>()?, now)?;
        let predicate = view.predicate(filter)?;
        let reader = Reader::new(shape, &with_ids(shape.names()), predicate.as_ref())?;
        let (plan, stager) = futures::try_join!(search(&view, predicate.as_ref()), self.stager())?;

        let mut removals = Removals::among(&view, &plan);
        let mut keys = named_keys(&view, predicate.as_ref());
        let (mut batches, mut writer) = (view.read_by_file(reader, plan), stager.writer()?);
        while let Some((file, batch)) = batches.try_next().await? {
            removals.add(file, &batch);
            let updated = assignments.apply(&batch)?;
            if assignments.sets_key() {
                keys.extend(key_hashes(shape, &updated)?.iter().map(short_hash));
            }
            writer.write_shaped(&updated).await?;
        }
        let files = writer.finish().await?;
        self.kill(removals);
        self.keys.extend(keys);
        self.record(Operation::Update, files);
        Ok(())
    }

    /// The rows go straight to their files, and only their keys' hashes stay in memory. The table
    /// is read last, which keeps the window for a conflict short.
    pub async fn upsert(&mut self, rows: Rows) -> Result<()> {
        let stager = self.stager().await?;
        let mut collector = KeyCollector::new(&stager.shape)?;
        let staged = stager.stage(rows, |shape, batch| collector.add(shape, batch)).await?;
        let keys = Arc::new(collector.finish()?);

        let view = self.view().await?;
        view.note_read(keys.filter());
        let (shape, plan) = (view.shape(), view.plan(keys.filter()).await?);
        let columns = with_ids(shape.key().map(|field| field.name.clone()).collect());
        let reader = Reader::new(shape, &columns, None)?.with_keys(keys.clone());
        let mut removals = Removals::among(&view, &plan);
        let mut batches = view.read_by_file(reader, plan);
        while let Some((file, batch)) = batches.try_next().await? {
            removals.add(file, &batch);
        }
        self.kill(removals);
        self.keys.extend(keys.hashes().iter().map(short_hash));
        self.record(Operation::Upsert, staged.files);
        Ok(())
    }

    /// Files that are replaced as a whole leave the table, so that cleanup can take them.
    pub async fn overwrite(&mut self, rows: Rows, filter: Option<Expression>) -> Result<()> {
        let view = self.view().await?;
        let predicate = view.predicate(filter)?;
        let check = |_: &_, batch: &RecordBatch| match &predicate {
            Some(predicate) if !predicate.holds_for(batch)? => Err(invalid(format!(
                "some of the new rows lie outside what they overwrite, {}",
                predicate.expr()
            ))),
            _ => Ok(()),
        };
        let staged = self.stager().await?.stage(rows, check).await?;

        let plan = search(&view, predicate.as_ref()).await?;
        let (mut removals, dead) = (Removals::among(&view, &plan), plan.dead.clone());
        let whole = removals.add_matching(predicate.as_ref(), plan).await?;
        let (own, removed): (Vec<_>, Vec<_>) =
            whole.into_iter().partition(|live| live.id >= Overlay::FIRST_ID);
        removals.ids |= view.row_ids(&own).await?;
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
        let mut keys = Vec::from_iter(how.named_keys.iter().map(short_hash));
        let (mut named, mut inserted) = (0, 0);
        while let Some(edit) = edits.try_next().await? {
            if edit.removed.num_rows() > 0 {
                // Their files are unknown, so each batch stands for one.
                gather_ids(&mut removals.ids, &edit.removed);
                removals.bounds.insert(named, batch_bounds(shape, &edit.removed));
                named += edit.removed.num_rows() as u64;
            }
            if named > removals.ids.len() && how.operation != Operation::Delete {
                return Err(invalid("a row would be changed twice: it matches several rows"));
            }
            for added in edit.added.iter().flat_map(slices) {
                let added = shape.conform(&added)?;
                if how.claims_keys {
                    keys.extend(key_hashes(shape, &added)?.iter().map(short_hash));
                }
                writer.write_shaped(&added).await?;
            }
            inserted += edit.inserted;
        }
        if [&self.overlay.killed, &self.removed_live].iter().any(|s| !s.is_disjoint(&removals.ids))
        {
            return Err(invalid("another write of this transaction changed these rows meanwhile"));
        }
        let (files, affected) = (writer.finish().await?, removals.ids.len() + inserted);
        self.kill(removals);
        self.keys.extend(keys);
        self.reads.lock().extend(how.reads_all.then_some(Filter::ALL));
        self.record(how.operation, files);
        Ok(affected)
    }

    fn kill(&mut self, removals: Removals) {
        Arc::make_mut(&mut self.overlay).killed |= removals.ids;
        let older = removals.bounds.into_iter().filter(|(file, _)| *file < Overlay::FIRST_ID);
        self.taken.extend(older.map(|(_, bounds)| bounds));
        let share = self.taken.len().div_ceil(MOST_BOUNDS).max(1);
        let unite = |some: &[Bounds]| some.iter().cloned().reduce(|a, b| a.union(&b));
        self.taken = self.taken.chunks(share).filter_map(unite).collect();
    }
}

async fn search(view: &TableView, predicate: Option<&Predicate>) -> Result<Plan> {
    let filter = filter_of(predicate);
    view.note_read(&filter);
    view.plan(&filter).await
}
