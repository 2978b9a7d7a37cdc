//! Statements that an engine's workers stage, and one process commits against the version that they read.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{TryStreamExt, future};
use itertools::Itertools;
use ledgerline_data::{
    KeyCollector, Keys, ROW_ID_COLUMN, Shape, batch_bounds, gather_ids, key_hashes, row_ids,
};
use ledgerline_format::{Bounds, DataFile, Filter, IdSet, KeyHashes, KeySet, RowId, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::unique::{gained, require_absent};
use super::{MOST_BOUNDS, Removals};
use crate::draft::{Draft, commit_beside};
use crate::view::filter_of;
use crate::{
    Commit, Destination, Error, Expression, Isolation, OnConflict, Operation, Reason, Result, Rows,
    Staged, Table, TableView, Token, invalid,
};

/// A worker describes up to this many new keys by ranges, and any more by the bounds of their batches.
const MOST_IN_RANGES: usize = 64 << 10;

/// What a statement does, for its workers and for the process that commits.
#[derive(Clone, Debug)]
pub struct EditPlan {
    /// An append, an overwrite, a delete, an update or a merge.
    pub operation: Operation,
    /// The rows that it overwrites, or else that it reads. None stands for all.
    pub range: Option<Expression>,
    /// Whether it is refused if it would put a key in a second row. The process that commits then
    /// gets 16 bytes for each new row.
    pub checks_keys: bool,
    /// What it does if it has missed a change by key.
    pub on_conflict: OnConflict,
    /// Has it applied exactly once.
    pub token: Option<Token>,
}

/// What a statement has read: a version, the rows that it asked for (None for all), and the
/// isolation that it needs. The table's own applies if it is stricter.
type Source = (TableView, Option<Expression>, Isolation);

/// One worker's share of a statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedEdits {
    added: Staged,
    tally: Tally,
}

codec::kinds!(b'u' => StagedEdits);

/// What the process that commits must know of the rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tally {
    removed: IdSet,
    /// How many times a row has been named for removal.
    named: u64,
    /// How many new rows take the place of none.
    inserted: u64,
    taken: Vec<(u128, RowId)>,
    /// The keys that each worker wrote, and again each that it wrote more than once.
    written: Vec<KeyHashes>,
    repeated: Vec<u128>,
    /// What covers the keys that workers wrote without taking their rows away.
    fresh: Vec<(Filter, Bounds)>,
    /// The claims of the keys that it has looked for.
    sought: Vec<u64>,
    /// Whether it has also looked for keys that it cannot list.
    #[serde(default)]
    has_unlisted: bool,
}

impl StagedEdits {
    /// A form to send to the process that commits.
    pub fn to_bytes(&self) -> Bytes {
        codec::encode(self)
    }

    /// Reads what [`Self::to_bytes`] gave, in a process of the same release.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let share: Self = codec::decode(bytes)
            .map_err(|error| invalid(format!("these are no staged edits: {error}")))?;
        // A caller can read many shares at once, and so sort their claims on many threads.
        share.tally.written.iter().for_each(|keys| _ = keys.claims());
        Ok(share)
    }
}

/// A worker's tally, as its rows stream past.
#[derive(Default)]
struct Counter {
    tally: Tally,
    taken: HashSet<u128>,
    written: Vec<u128>,
    /// Present if it counts keys. It takes the first of those that lose no row here.
    fresh: Option<KeyCollector>,
    fresh_rows: usize,
    later_fresh: Vec<Bounds>,
}

impl Counter {
    /// Notes the rows that a batch takes away, and gives those that it writes.
    fn sort_out(&mut self, shape: &Shape, mut batch: RecordBatch) -> Result<Option<RecordBatch>> {
        let Ok(at) = batch.schema_ref().index_of(ROW_ID_COLUMN) else {
            self.tally.inserted += batch.num_rows() as u64;
            return Ok(Some(batch));
        };
        let old = old_rows(&batch.remove_column(at))?;
        gather_ids(&mut self.tally.removed, &old);
        self.tally.named += old.num_rows() as u64;
        if !shape.definition().key.is_empty() {
            let hashes = key_hashes(shape, &shape.conform_key(&old)?)?;
            self.taken.extend(hashes.iter().filter(|_| batch.num_columns() > 0));
            self.tally.taken.extend(hashes.into_iter().zip(row_ids(&old)));
        }
        Ok((batch.num_columns() > 0).then_some(batch))
    }

    fn write(&mut self, shape: &Shape, rows: &RecordBatch) -> Result<()> {
        let Some(fresh) = &mut self.fresh else { return Ok(()) };
        let hashes = key_hashes(shape, rows)?;
        let is_fresh = BooleanArray::from_iter(hashes.iter().map(|it| !self.taken.contains(it)));
        self.written.extend(hashes);
        let keys = filter_record_batch(&shape.conform_key(rows)?, &is_fresh).map_err(invalid)?;
        self.fresh_rows += keys.num_rows();
        match keys.num_rows() {
            0 => {}
            _ if self.fresh_rows <= MOST_IN_RANGES => fresh.add(shape, &keys)?,
            _ => self.later_fresh.push(batch_bounds(shape, &keys)),
        }
        Ok(())
    }

    fn finish(mut self) -> Tally {
        let fresh = self.fresh.map(KeyCollector::distinct).filter(|it| !it.hashes().is_empty());
        self.tally.fresh.extend(fresh.map(|it| (it.filter().clone(), it.bounds().clone())));
        for bounds in Bounds::at_most(MOST_BOUNDS, &self.later_fresh) {
            self.tally.fresh.push((Filter::within(std::slice::from_ref(&bounds)), bounds));
        }
        self.written.sort_unstable();
        let pairs = self.written.windows(2);
        self.tally.repeated = pairs.filter(|it| it[0] == it[1]).map(|it| it[0]).collect();
        self.tally.written = vec![KeyHashes::from_iter(self.written)];
        self.tally.removed.optimize();
        self.tally
    }
}

fn old_rows(column: &dyn Array) -> Result<RecordBatch> {
    let rows = column.as_struct_opt().filter(|rows| {
        let ids = rows.column_by_name(ROW_ID_COLUMN).filter(|ids| ids.null_count() == 0);
        column.null_count() == 0 && ids.is_some_and(|ids| *ids.data_type() == DataType::Int64)
    });
    rows.map(RecordBatch::from).ok_or_else(|| {
        invalid(format!("{ROW_ID_COLUMN} must be a struct of each old row's id and key"))
    })
}

impl Tally {
    /// The keys that gain a row. Fails if the statement itself gives one of them two.
    fn gained(&mut self, shape: &Shape) -> Result<Arc<Keys>> {
        let mut taken = Vec::from_iter(self.taken.iter().map(|(key, _)| *key));
        let filter = Filter::Or(self.fresh.iter().map(|(filter, _)| filter.clone()).collect());
        let each = self.written.iter().map(KeyHashes::as_slice).chain([self.repeated.as_slice()]);
        let mut written = Vec::from_iter(each).concat();
        // Unlike the unstable sort, this one merges runs that are in order.
        written.sort();
        Ok(Arc::new(Keys::new(gained(shape, &mut written, &mut taken)?, filter)))
    }

    fn written_rows(&self) -> u64 {
        (self.written.iter().map(|it| it.as_slice().len()).sum::<usize>() + self.repeated.len())
            as u64
    }

    /// The rows that it takes away, each within the bounds of its file.
    ///
    /// Each must be live. Counts and resolves rest on no row being killed twice, and the committer
    /// checks that only against the commits after `view`. Each must have the key that came beside its
    /// id, since conflicts and the check for duplicates go by that.
    async fn removals(&mut self, view: &TableView, read: &Filter) -> Result<Removals> {
        let mut removals = Removals::among(view, &crate::Plan::default());
        let mut files = if self.removed.is_empty() { Vec::new() } else { view.files(read).await? };
        files.retain(|live| self.removed.range_cardinality(live.row_range()) > 0);
        let stores = view.stores(&files, &self.removed, &self.taken);
        let (are_stored, dead, superseded) =
            futures::try_join!(stores, view.dead_in(&files), view.superseded())?;
        let is_superseded = |&(key, id): &_| superseded.is_some_and(|rows| rows.holds(key, id));
        if !are_stored || !self.removed.is_disjoint(&dead) || self.taken.iter().any(is_superseded) {
            let (name, version) = (view.table().name(), view.version());
            return Err(invalid(format!(
                "version {version} of {name:?} lacks some of these rows: give each old row's id and \
                 key as a scan of that version gives them"
            )));
        }
        removals.bounds.extend(files.into_iter().map(|live| (live.id, live.file.bounds)));
        removals.ids = std::mem::take(&mut self.removed);
        removals.keys.iter_mut().for_each(|keys| keys.append(&mut self.taken));
        Ok(removals)
    }
}

impl Destination {
    /// Uploads a worker's share of a statement.
    ///
    /// A batch that takes rows away has a column `_row_id`: a struct of each old row's `_row_id` and
    /// its key's columns. Any columns beside that are the rows that take their place. The commit is
    /// refused if a row has another key.
    pub fn stage_edits(&self, plan: EditPlan, rows: Rows) -> BoxFuture<'_, Result<StagedEdits>> {
        Box::pin(async move {
            let stager = self.stager().await?;
            let (shape, now) = (stager.shape.clone(), self.table().lake.logs().objects().now());
            let has_keys = plan.checks_keys && !shape.definition().key.is_empty();
            let fresh = has_keys.then(|| KeyCollector::new(&shape)).transpose()?;
            let counter = Arc::new(Mutex::new(Counter { fresh, ..Counter::default() }));
            let range = plan.range.filter(|_| plan.operation == Operation::Overwrite);
            let range = range.map(|range| range.condition(&shape, now)).transpose()?;

            let sorter = counter.clone();
            let sort_out = move |batch| future::ready(sorter.lock().sort_out(&shape, batch));
            let inspect = |shape: &_, rows: &_| {
                crate::stage::require_within(range.as_ref(), rows)?;
                counter.lock().write(shape, rows)
            };
            let rows = Rows::stream(rows.batches.try_filter_map(sort_out));
            let added = self.own(stager.stage(rows, inspect).await?);
            let tally = std::mem::take(&mut *counter.lock()).finish();
            Ok(StagedEdits { added, tally })
        })
    }

    /// A share that writes nothing. It claims these keys, which its statement has looked for.
    pub async fn stage_lookups(&self, mut keys: Rows) -> Result<StagedEdits> {
        let (shape, mut tally) = (Shape::new(self.definition().clone()), Tally::default());
        if shape.definition().key.is_empty() {
            return Err(invalid(format!("{:?} has no key", self.table().name())));
        }
        while let Some(batch) = keys.batches.try_next().await? {
            let hashes = key_hashes(&shape, &shape.conform_key(&batch)?)?;
            tally.sought.extend(hashes.into_iter().map(KeySet::claim));
        }
        Ok(StagedEdits { added: Staged::of(self.table(), Vec::new()), tally })
    }

    /// The same for a statement that cannot list those keys. It claims the whole range that the
    /// statement reads, which then conflicts as an overwrite of that range does.
    pub fn unlisted_lookups(&self) -> StagedEdits {
        let tally = Tally { has_unlisted: true, ..Tally::default() };
        StagedEdits { added: Staged::of(self.table(), Vec::new()), tally }
    }

    /// Commits all the shares of a statement that read `view`. It conflicts as it would in a transaction.
    pub fn commit_edits<'a>(
        &'a self,
        plan: EditPlan,
        view: &'a TableView,
        shares: Vec<StagedEdits>,
    ) -> BoxFuture<'a, Result<Commit>> {
        self.commit_edits_from(Vec::new(), plan, view, shares)
    }

    /// The same, but it is also refused if what it read of a serializable source has changed.
    ///
    /// A source is a version, the rows that were asked for (None for all), and the isolation that
    /// they need. The table's own applies if it is stricter. No table may be given twice.
    /// A version of its own table that is older than `view` acts as [`Table::since`] does.
    pub fn commit_edits_from<'a>(
        &'a self,
        sources: Vec<Source>,
        plan: EditPlan,
        view: &'a TableView,
        shares: Vec<StagedEdits>,
    ) -> BoxFuture<'a, Result<Commit>> {
        Box::pin(async move {
            self.require_own(view.table())?;
            let table = plan.token.iter().fold(self.table().clone(), |it, by| it.once(by.clone()));
            let commit = async {
                let (draft, others) = self.drafts(&table, sources, plan, view, shares).await?;
                commit_beside(draft, others).await
            };
            table.or_repeat(commit.await).await
        })
    }

    /// What [`Self::commit_edits`] would send for a delete, an update or a merge that neither yields
    /// nor has a token. It is for a caller that saves it beside edits of its own.
    pub fn prepare_edits<'a>(
        &'a self,
        plan: EditPlan,
        view: &'a TableView,
        shares: Vec<StagedEdits>,
    ) -> BoxFuture<'a, Result<ledgerline_commit::Edit>> {
        Box::pin(async move {
            self.require_own(view.table())?;
            self.drafts(self.table(), Vec::new(), plan, view, shares).await?.0.edit()
        })
    }

    /// The statement's draft, and one for each of its other sources.
    async fn drafts(
        &self,
        table: &Table,
        sources: Vec<Source>,
        plan: EditPlan,
        view: &TableView,
        shares: Vec<StagedEdits>,
    ) -> Result<(Draft, Vec<Draft>)> {
        // A row that is written again would lose its values in a column that came meanwhile.
        let rewrites = matches!(plan.operation, Operation::Update | Operation::Merge);
        if (rewrites || plan.range.is_some())
            && self.definition().fields != view.definition().fields
        {
            return Err(Error::conflict(table.name(), view.version(), Reason::Definition));
        }
        let (files, tally) = self.gather(shares).await?;
        let draft = Draft::alone(table).on_conflict(plan.on_conflict);
        let mut draft = Draft { start: Some(view.log_view().clone()), ..draft };
        let others = draft.read_sources(sources).await?;
        draft.add_edits(plan, files, tally).await?;
        Ok((draft, others))
    }

    /// Creates a [reserved](crate::Lake::reserve_table) table, with these appends as its version 1.
    /// One request saves both, or neither.
    pub async fn create(&self, shares: Vec<StagedEdits>) -> Result<Commit> {
        self.create_from(Vec::new(), shares).await
    }

    /// The same, but a replace is also refused if what it read of a serializable source has changed.
    /// Sources are as in [`Self::commit_edits_from`].
    pub async fn create_from(
        &self,
        mut sources: Vec<Source>,
        mut shares: Vec<StagedEdits>,
    ) -> Result<Commit> {
        let (layout, id) = (self.layout(), self.table().id);
        for StagedEdits { added, .. } in &mut shares {
            if added.layout.take() != layout && added.table == id && !added.files.is_empty() {
                return Err(invalid(format!(
                    "these rows were staged for other columns of {:?}, or before its columns or \
                     settings changed: stage them again for this replace",
                    self.table().name()
                )));
            }
        }
        let own = sources.extract_if(.., |(view, ..)| view.table().id == self.table().id);
        let to = own.fold(self.clone(), |to, (view, ..)| to.having_read(view.version()));
        let others = Draft::alone(self.table()).read_sources(sources).await?;
        let (files, mut tally) = self.gather(shares).await?;
        if tally.named > 0 {
            return Err(invalid("a new table has no rows to take away"));
        }
        tally.gained(&Shape::new(self.definition().clone()))?;
        to.create_with(files, others).await
    }

    async fn gather(&self, shares: Vec<StagedEdits>) -> Result<(Vec<DataFile>, Tally)> {
        let (mut staged, mut all) = (Vec::new(), Tally::default());
        for StagedEdits { added, tally } in shares {
            let Tally { removed, named, inserted, taken, written, repeated, fresh, sought, .. } =
                tally;
            staged.push(added);
            all.removed |= removed;
            all.named = all.named.saturating_add(named);
            all.inserted = all.inserted.saturating_add(inserted);
            all.taken.extend(taken);
            all.written.extend(written);
            all.fresh.extend(fresh);
            all.sought.extend(sought);
            all.has_unlisted |= tally.has_unlisted;
            all.repeated.extend(repeated);
        }
        Draft::alone(self.table()).check_ours(&staged)?;
        self.table().check_staged(&staged).await?;
        Ok((staged.into_iter().flat_map(|it| it.files).collect(), all))
    }
}

impl Table {
    /// As [`Self::commit`], for rows that were worked out from some
    /// [sources](Destination::commit_edits_from). If it is told how many rows were `upserted`, it is
    /// refused unless each has a key of its own.
    pub fn commit_from(
        &self,
        sources: Vec<Source>,
        staged: Vec<Staged>,
        upserted: Option<usize>,
    ) -> BoxFuture<'_, Result<Commit>> {
        Box::pin(async move {
            self.check_staged(&staged).await?;
            let commit = async {
                let mut draft = Draft::alone(self);
                let others = draft.read_sources_of_staged(sources).await?;
                draft.add_staged(staged, self.since).await?;
                let keys = draft.conditions.keys.iter().flat_map(|it| it.hashes());
                if upserted.is_some_and(|rows| keys.sorted().dedup().count() < rows) {
                    return Err(invalid("duplicate key: an upsert takes one row for each key"));
                }
                commit_beside(draft, others).await
            };
            self.or_repeat(commit.await).await
        })
    }
}

impl Draft {
    /// Notes that the staged rows which it will take were worked out from these of its own table.
    pub async fn depend_on(&mut self, view: TableView, range: Option<Expression>) -> Result<()> {
        if view.table().id != self.table.id || !self.is_untouched() {
            return Err(invalid(
                "a table can depend only on a version of itself, before any other use",
            ));
        }
        self.read_sources_of_staged(vec![(view, range, self.isolation)]).await.map(drop)
    }

    /// As [`Self::read_sources`], but it stays blind to its own table unless that is serializable.
    async fn read_sources_of_staged(&mut self, mut sources: Vec<Source>) -> Result<Vec<Self>> {
        sources.retain(|(view, _, isolation)| {
            let is_unchecked = view.table().id == self.table.id
                && view.definition().isolation.max(*isolation) != Isolation::Serializable;
            self.conditions.premise.reads_unchecked |= is_unchecked;
            !is_unchecked
        });
        self.read_sources(sources).await
    }

    /// Notes what was read of its own table, and gives a draft for each other one.
    async fn read_sources(&mut self, sources: Vec<Source>) -> Result<Vec<Self>> {
        let (lake, mut others) = (self.table.lake.clone(), Vec::new());
        let mut tables = sources.iter().map(|(view, ..)| view.table());
        if !tables.clone().map(|it| it.id).all_unique()
            || tables.any(|it| it.lake.address() != lake.address())
        {
            return Err(invalid("a statement's sources must be different tables of its own lake"));
        }
        for (view, range, isolation) in sources {
            let draft = if view.table().id == self.table.id {
                &mut *self
            } else {
                others
                    .push_mut(Self::alone(&lake.table_by_id(view.table().id, view.table().name())))
            };
            let start = draft.start.get_or_insert_with(|| view.log_view().clone());
            if view.version() < start.mark.version {
                if view.definition().key.is_empty() {
                    return Err(invalid(
                        "a statement must read a table with no key at one version",
                    ));
                }
                draft.conditions.since = Some(view.version());
            }
            draft.isolation = isolation;
            let view = draft.view().await?;
            if view.notes_reads() {
                view.note_read(&filter_of(view.predicate(range)?.as_ref()));
            }
        }
        Ok(others)
    }

    async fn add_edits(
        &mut self,
        EditPlan { operation, range, checks_keys, .. }: EditPlan,
        files: Vec<DataFile>,
        mut tally: Tally,
    ) -> Result<()> {
        let view = self.view().await?;
        let range = view.predicate(range)?;
        let (read, has_key) = (filter_of(range.as_ref()), !view.definition().key.is_empty());
        let gained = tally.gained(view.shape())?;
        let rows: u64 = files.iter().map(|file| file.rows).sum();
        let is_claimed = !has_key || tally.written_rows() == rows;
        match operation {
            _ if checks_keys && !is_claimed => return Err(invalid("these edits lack their keys")),
            Operation::Append if tally.named == 0 => {
                drop(self.effect.appended.take_if(|_| !is_claimed))
            }
            Operation::Overwrite if tally.named == 0 => {
                // A racing write may put one of its keys outside a range, so only then are they claimed.
                if range.is_none() {
                    tally.written.clear();
                }
                self.replace_range(Staged::of(&self.table, Vec::new()), range).await?;
            }
            Operation::Update | Operation::Merge if tally.named > tally.removed.len() => {
                return Err(invalid("a row would be changed twice: it matches several rows"));
            }
            Operation::Delete if files.is_empty() => view.note_read(&read),
            // Two merges that insert the same thing meet at its key, or else only in what they read.
            Operation::Merge if tally.inserted > 0 && !has_key => {
                self.conditions.reads.lock().push(read.clone());
            }
            Operation::Update | Operation::Merge if is_claimed => view.note_read(&read),
            _ => return Err(invalid(format!("these edits were not staged for {operation:?}"))),
        }
        if tally.named > 0 {
            self.kill(tally.removals(&view, &read).await?);
        }
        require_absent(&self.view().await?, &gained, operation).await?;
        tally
            .written
            .iter()
            .for_each(|keys| self.conditions.claims.extend(keys.claims().as_slice()));
        self.conditions.claims.extend(&tally.sought);
        self.conditions.claims.sort();
        self.conditions.searched.push(read.clone());
        if tally.has_unlisted {
            self.conditions.replaces.push(read);
        }
        if operation == Operation::Append && !gained.hashes().is_empty() {
            let bounds = Vec::from_iter(tally.fresh.into_iter().map(|(_, bounds)| bounds));
            let near = Filter::within(&Bounds::at_most(MOST_BOUNDS, &bounds));
            self.conditions.guard(Keys::new(gained.hashes().to_vec(), near).into(), view.version());
        }
        self.record(operation, files);
        Ok(())
    }
}
