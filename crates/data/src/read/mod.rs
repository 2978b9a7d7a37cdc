//! Streams the live rows of data files, in order and in bounded memory.
//!
//! Footers are fetched far ahead, row groups less far, and a few of those are decoded at once.

mod group;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::physical_expr::PhysicalExpr;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use ledgerline_format::{
    Bounds, Error, Field, FileId, Filter, IdSet, LiveFile, Result, RowIds, TableId,
};
use parquet::arrow::arrow_reader::RowSelection;
use tokio::sync::Semaphore;

use self::group::{Group, LEAST_SIEVED_ROWS, Reading};
use crate::cache::Name;
use crate::conform::{Conform, Origin};
use crate::fetch::{Opened, tail_bytes};
use crate::footer::Source;
use crate::ids::members;
use crate::pages::PageIndex;
use crate::shape::{ROW_ID_FIELD, plain_schema};
use crate::sieve::Sieve;
use crate::types::Form;
use crate::work::{Task, parallelism};
use crate::{Cache, Keys, Predicate, Shape, Superseded, expr, invalid};

/// A scan opens this many files at once, if they are small enough. Those of one segment count as one.
const FILES_AT_ONCE: usize = 256;
/// What those may hold, for each row group that is decoded at once.
const OPEN_BYTES: usize = 8 << 20;
/// What an open file takes, however short it is.
const LEAST_OPEN_BYTES: u64 = 32 << 10;
/// What a paced reader holds for each of those: it, and two that are fetched early.
const AHEAD_BYTES: u64 = 24 << 20;

/// Rows on their way from one place to another.
pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Rows, each batch with the id of its file.
pub type FileBatches = BoxStream<'static, Result<(FileId, RecordBatch)>>;

/// For some files, the only rows to read: each by how many come before it, ascending.
pub type Positions = BTreeMap<FileId, Vec<u64>>;

/// What to read from files.
#[derive(Clone, Debug)]
pub struct Reader {
    shape: Shape,
    /// The columns to give.
    schema: SchemaRef,
    /// Those and the predicate's, without the row ids. These come from files.
    fields: Vec<Field>,
    fields_schema: SchemaRef,
    /// The same, with the row ids last if they are needed.
    working_schema: SchemaRef,
    /// Where in the working schema each column to give is.
    projection: Vec<usize>,
    predicate: Option<Arc<dyn PhysicalExpr>>,
    filter: Filter,
    sieve: Sieve,
    cache: Option<(Cache, TableId)>,
    dead: Arc<IdSet>,
    superseded: Option<Arc<Superseded>>,
    only: Option<Arc<IdSet>>,
    positions: Arc<Positions>,
    keys: Option<Arc<Keys>>,
    /// It reads the row groups whose numbers leave the first when divided by the second.
    share: (usize, usize),
    is_paced: bool,
    parallelism: usize,
    /// How many files are opened ahead of the one being read.
    opening: usize,
}

impl Reader {
    /// Reads the named columns, which may include [`crate::ROW_ID_COLUMN`], of the rows that match.
    pub fn new(shape: &Shape, columns: &[String], predicate: Option<&Predicate>) -> Result<Self> {
        let given = columns.iter().map(|name| shape.column(name).cloned());
        let given = given.collect::<Result<Vec<_>>>()?;
        let tested = predicate.map(Predicate::columns).unwrap_or_default();
        let is_needed =
            |field: &&Field| columns.contains(&field.name) || tested.contains(&field.name);
        let fields: Vec<_> = shape.definition().fields.iter().filter(is_needed).cloned().collect();
        let working = fields.iter().chain(Some(&*ROW_ID_FIELD).filter(is_needed));
        let working_schema = plain_schema(&working.cloned().collect::<Vec<_>>());
        let place = |name: &String| working_schema.index_of(name).map_err(invalid);
        let compiled = predicate.map(|p| expr::compile(p.expr(), &working_schema)).transpose()?;
        let mut sieve = Sieve::default();
        sieve.add(Vec::from_iter(compiled.clone()));
        Ok(Self {
            shape: shape.clone(),
            schema: plain_schema(&given),
            fields_schema: plain_schema(&fields),
            fields,
            projection: columns.iter().map(place).collect::<Result<_>>()?,
            predicate: compiled,
            sieve,
            cache: None,
            working_schema,
            filter: predicate.map_or(Filter::ALL, |predicate| predicate.filter().clone()),
            dead: Arc::default(),
            superseded: None,
            only: None,
            positions: Arc::default(),
            keys: None,
            share: (0, 1),
            is_paced: false,
            parallelism: parallelism(),
            opening: FILES_AT_ONCE,
        })
    }

    /// Leaves out the rows with these ids.
    pub fn without(self, dead: Arc<IdSet>) -> Self {
        Self { dead, ..self }
    }

    /// Leaves out these rows too. It reads the key's columns of the files that may hold any.
    pub fn without_superseded(self, superseded: Arc<Superseded>) -> Self {
        Self { superseded: Some(superseded), ..self }
    }

    /// Leaves out all rows but those with these ids.
    pub fn only(self, ids: Arc<IdSet>) -> Self {
        Self { only: Some(ids), ..self }
    }

    /// Of the files that `positions` names, reads only those rows, and fetches only their pages.
    pub fn at(self, positions: Arc<Positions>) -> Self {
        Self { positions, ..self }
    }

    /// Leaves out all rows but those with these keys.
    pub fn with_keys(self, keys: Arc<Keys>) -> Self {
        let filter = keys.filter().clone();
        Self { keys: Some(keys), ..self.skipping(filter) }
    }

    /// Also skips the row groups that cannot match `filter`. Other rows that fail it are still given.
    pub fn skipping(self, filter: Filter) -> Self {
        Self { filter: Filter::And(vec![self.filter, filter]), ..self }
    }

    /// May leave out rows that fail these conditions, before it reads their other columns. Other
    /// such rows are still given. A dynamic filter also skips files, row groups and pages.
    pub fn sieving(mut self, conditions: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        self.sieve.add(conditions);
        self
    }

    /// The conditions by which it may leave out rows.
    pub fn conditions(&self) -> impl Iterator<Item = &Arc<dyn PhysicalExpr>> {
        self.sieve.exprs()
    }

    /// Looks in a cache first, and keeps there what it fetches. The files must all be this table's.
    pub fn through(self, cache: Cache, table: TableId) -> Self {
        Self { cache: Some((cache, table)), ..self }
    }

    /// Takes only its share of the machine, for when `readers` run side by side.
    pub fn one_of(self, readers: usize) -> Self {
        let parallelism = (self.parallelism / readers.max(1)).max(2);
        Self { parallelism, opening: (self.opening / readers.max(1)).max(8), ..self }
    }

    /// Has no more row groups under way than usually fit in so many bytes, but at least three.
    pub fn within(self, bytes: u64) -> Self {
        Self { parallelism: self.parallelism.min((bytes / AHEAD_BYTES).max(1) as usize), ..self }
    }

    /// Decodes this many row groups at once, and fetches twice as many ahead.
    pub fn decoding(self, row_groups: usize) -> Self {
        Self { parallelism: row_groups.max(1), ..self }
    }

    /// Reads only one of several shares of each file's row groups. Together they give every row.
    pub fn share(self, share: usize, shares: usize) -> Self {
        Self { share: (share, shares.max(1)), ..self }
    }

    /// Decodes short batches as they are asked for, on the thread that asks. It still fetches ahead.
    ///
    /// For a caller that has a reader on every core, and is done with each batch before the next.
    pub fn paced(self) -> Self {
        Self { is_paced: true, ..self }
    }

    /// Opens at most this many files at once. Each may hold 2 MB, as a small file is fetched whole.
    pub fn opening(self, files: usize) -> Self {
        Self { opening: files.max(1), ..self }
    }

    /// Whether it reads all the key's columns.
    pub fn reads_key(&self) -> bool {
        self.keys.is_some() || self.shape.key().all(|field| self.fields.contains(field))
    }

    /// The schema of its batches.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The rows of `files`, in order. No batch is empty.
    pub fn read(
        self,
        files: impl Stream<Item = Result<(LiveFile, Source)>> + Send + 'static,
    ) -> Batches {
        self.read_by_file(files).map_ok(|(_, batch)| batch).boxed()
    }

    /// Like [`Self::read`], and says which file each batch is from.
    pub fn read_by_file(
        self,
        files: impl Stream<Item = Result<(LiveFile, Source)>> + Send + 'static,
    ) -> FileBatches {
        let (ahead, opening, reader) = (self.parallelism, self.opening, Arc::new(self));
        let room = Arc::new(Semaphore::new(ahead * OPEN_BYTES));
        let (request_bytes, mut last) = ((ahead * OPEN_BYTES / opening) as u64, None);
        let opened = files.and_then(move |(file, source)| {
            let (reader, room) = (reader.clone(), room.clone());
            let before = last.replace(file.file.location.clone());
            let needs_request = before.is_none_or(|it| !it.lies_with(&file.file.location));
            let least = if needs_request { request_bytes } else { LEAST_OPEN_BYTES };
            let bytes = tail_bytes(file.file.bytes).max(least).min(u32::MAX.into());
            async move {
                let place = room.acquire_many_owned(bytes as u32).await;
                let groups = Task::spawn(reader.open(file, source));
                Ok(async move { Ok((groups.await?, place)) })
            }
        });
        let groups =
            opened.try_buffered(usize::MAX).map_ok(|(groups, _)| stream::iter(groups).map(Ok));
        let fetched = groups.try_flatten().map_ok(|group: Group| Task::spawn(group.fetch_early()));
        let started = fetched.try_buffered(ahead * 2).map_ok(|it: Reading| Task::spawn(it.start()));
        started.try_buffered(ahead).try_flatten().boxed()
    }

    async fn open(self: Arc<Self>, file: LiveFile, source: Source) -> Result<Vec<Group>> {
        let filter = Filter::And(self.sieve.filters(&self.shape).collect());
        if !filter.may_match(&file.file.bounds) {
            return Ok(Vec::new());
        }
        let filter = Filter::And(vec![filter, self.filter.clone()]);
        let cache = self.cache.clone().map(|(cache, table)| (cache, Name::of_file(table, &file)));
        let opened = Opened::new(source, &file.file.location, file.file.bytes, cache).await?;
        let (footer, key) = (opened.footer.clone(), &opened.source.key);
        if footer.group_rows().fold(0, u64::saturating_add) != file.file.rows {
            let problem = format!("it should hold {} rows", file.file.rows);
            return Err(Error::corrupt(key, problem));
        }
        if file.first_row.checked_add(file.file.rows).is_none() {
            return Err(Error::corrupt(key, "its rows' ids are out of range"));
        }
        let origin = self.origin(&file);
        let mut bounds = vec![Bounds::default(); footer.group_rows().count()];
        for field in self.shape.definition().fields.iter().filter(|f| names(&filter, f)) {
            let columns = footer.bounds(origin, field).into_iter().flatten();
            bounds.iter_mut().zip(columns).for_each(|(group, column)| group.0.push(column));
        }
        let has_dead = self.dead.range_cardinality(file.row_range()) > 0;
        let superseded = self.superseded.clone().filter(|rows| rows.may_be_in(&file));
        let needs_ids = has_dead || superseded.is_some() || self.only.is_some() || self.gives_ids();
        let stores_ids = needs_ids && matches!(file.row_ids(), RowIds::Stored(_));
        let wanted = self.fields.iter().chain(stores_ids.then_some(&*ROW_ID_FIELD));
        let needs_key = superseded.is_some() || self.keys.is_some();
        let key = self.shape.key().filter(|it| needs_key && !self.fields.contains(it));
        let wanted = wanted.chain(key);
        let roots = wanted.filter_map(|field| origin.find(footer.fields(), 0, field)).collect();
        let may_skip_pages =
            bounds.iter().any(|group| !group.0.is_empty()) || self.conditions().next().is_some();
        let index = match may_skip_pages && file.file.rows >= LEAST_SIEVED_ROWS {
            true => PageIndex::read(&opened).await?,
            false => None,
        };
        let open = OpenFile {
            reader: self,
            file,
            opened,
            index,
            filter,
            roots,
            has_dead,
            superseded,
            needs_ids,
        };
        Ok(Arc::new(open).groups(bounds))
    }

    fn origin<'a>(&'a self, file: &'a LiveFile) -> Origin<'a> {
        Origin::of(self.shape.definition(), &file.file)
    }

    fn gives_ids(&self) -> bool {
        self.working_schema.fields().len() > self.fields.len()
    }
}

fn names(filter: &Filter, field: &Field) -> bool {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().any(|part| names(part, field)),
        Filter::Null(column) | Filter::Between(column, ..) => *column == field.id,
    }
}

struct OpenFile {
    reader: Arc<Reader>,
    file: LiveFile,
    opened: Opened,
    index: Option<PageIndex>,
    /// The reader's, and what its dynamic filters said when the file was opened.
    filter: Filter,
    /// The file's top-level columns that are read.
    roots: Vec<usize>,
    has_dead: bool,
    /// None if the file holds no such row.
    superseded: Option<Arc<Superseded>>,
    needs_ids: bool,
}

impl OpenFile {
    /// The row groups to read, given what each holds of the filter's columns.
    fn groups(self: Arc<Self>, bounds: Vec<Bounds>) -> Vec<Group> {
        let Self { reader, file, opened, filter, .. } = &*self;
        let mut next_row = file.first_row;
        let groups = opened.footer.group_rows().zip(bounds).enumerate();
        let groups = groups.filter_map(|(index, (rows, bounds))| {
            let ids = next_row..next_row.saturating_add(rows);
            next_row = ids.end;
            let holds = |set: &IdSet| set.range_cardinality(ids.clone());
            let is_spent = file.file.stored_ids.is_none()
                && (holds(&reader.dead) == rows
                    || reader.only.as_deref().is_some_and(|only| holds(only) == 0));
            let (share, shares) = reader.share;
            if index % shares != share || rows == 0 || is_spent || !filter.may_match(&bounds) {
                return None;
            }
            let picked = reader.positions.get(&file.id).map(|all| {
                let start = ids.start - file.first_row;
                let rest = all[all.partition_point(|at| *at < start)..].iter();
                let picked = rest.map(|at| at - start).take_while(|row| *row < rows);
                let picked = picked.map(|row| row as usize..row as usize + 1);
                RowSelection::from_consecutive_ranges(picked, rows as usize)
            });
            let is_wanted = picked.as_ref().is_none_or(RowSelection::selects_any);
            is_wanted.then(|| Group { open: self.clone(), index, ids, bounds, picked })
        });
        groups.collect()
    }

    /// Whether rows' ids are needed, and follow from their places in the file.
    fn counts_ids(&self) -> bool {
        self.needs_ids && self.file.file.stored_ids.is_none()
    }

    /// Turns what the file stores into what was asked for.
    fn refine(&self, stored: &RecordBatch, ids: Option<Int64Array>) -> Result<RecordBatch> {
        let Self { reader, file, opened, has_dead, superseded, .. } = self;
        let corrupt = |error: Error| Error::corrupt(&opened.source.key, error);
        let conform = Conform { origin: reader.origin(file), form: Form::Plain };
        let shaped =
            conform.batch(stored, &reader.fields, &reader.fields_schema).map_err(corrupt)?;
        let (_, mut columns, rows) = shaped.into_parts();
        columns.extend(
            ids.clone().filter(|_| reader.gives_ids()).map(|ids| Arc::new(ids) as ArrayRef),
        );
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch =
            RecordBatch::try_new_with_options(reader.working_schema.clone(), columns, &options);
        let mut batch = batch.map_err(invalid)?;
        // Dead rows go first: a predicate must not fail on a row that is no longer there.
        let ids = ids.as_ref().map(Int64Array::values);
        let live = ids.filter(|_| *has_dead).map(|ids| !&members(ids, &reader.dead));
        let chosen = ids.zip(reader.only.as_ref()).map(|(ids, only)| members(ids, only));
        let mut masks = Vec::from_iter(live.into_iter().chain(chosen));
        if superseded.is_some() || reader.keys.is_some() {
            let (shape, key) = (&reader.shape, Vec::from_iter(reader.shape.key().cloned()));
            let key = conform.batch(stored, &key, &plain_schema(&key)).map_err(corrupt)?;
            let current =
                ids.zip(superseded.as_ref()).map(|(ids, gone)| gone.spares(shape, &key, ids));
            masks.extend(current.transpose()?);
            masks.extend(reader.keys.as_ref().map(|keys| keys.find(shape, &key)).transpose()?);
        }
        if let Some(keep) = masks.into_iter().reduce(|a, b| &a & &b) {
            batch = filter_record_batch(&batch, &keep.into()).map_err(invalid)?;
        }
        let given = batch.project(&reader.projection).map_err(invalid)?;
        match &reader.predicate {
            Some(predicate) if batch.num_rows() > 0 => {
                filter_record_batch(&given, &expr::test(predicate, &batch)?).map_err(invalid)
            }
            _ => Ok(given),
        }
    }
}
