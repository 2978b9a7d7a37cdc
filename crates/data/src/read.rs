//! Streams the live rows of data files, in order and in bounded memory.
//!
//! Footers are fetched far ahead, row groups less far, and a few of those are decoded at once.

mod ahead;
mod search;
mod sieve;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use futures::future;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use itertools::{Either, Itertools};
use ledgerline_format::{
    Bounds, Error, Field, FileId, Filter, IdSet, LiveFile, Result, RowId, RowIds, by_request,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelection,
    RowSelectionPolicy,
};

use self::ahead::fetch_ahead;
pub use self::search::Search;
use self::sieve::{HasId, HasKey, Sieve};
use crate::budget::{self, Turn};
use crate::conform::{Conform, Origin};
use crate::footer::{Chunk, Fetched, Footer, Source, WRONG_ROWS, decoded_bytes};
use crate::ids::members;
use crate::shape::{ROW_ID_FIELD, plain_schema};
use crate::types::Form;
use crate::width::rows_at_once;
use crate::work::{Task, compute, decode, parallelism};
use crate::{Cache, Formula, Keys, Predicate, ROW_ID, Shape, Superseded, invalid};

const BATCH_ROWS: usize = 64 << 10;
/// So many rows of a few columns stay in a core's cache.
const PACED_ROWS: usize = 8 << 10;
/// A row group is decoded this much at a time, as another engine's may be huge.
const BURST_BYTES: usize = 32 << 20;
/// A row group up to this long is fetched early.
const EARLY_BYTES: u64 = 8 << 20;
/// Among so many files in a row, those that share an object are fetched together.
const FILES_IN_SIGHT: usize = 4096;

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
    predicate: Option<Arc<dyn Formula>>,
    filter: Filter,
    dead: Arc<IdSet>,
    superseded: Option<Arc<Superseded>>,
    only: Option<Arc<IdSet>>,
    positions: Arc<Positions>,
    keys: Option<Arc<Keys>>,
    /// The last that has not been given up is used.
    sieves: Vec<Arc<Sieve>>,
    cache: Option<Cache>,
    /// It reads the runs of row groups whose numbers leave the first when divided by the second.
    share: (usize, usize),
    /// With how many row groups of each file it may take.
    search: Option<(Arc<Search>, usize)>,
    is_eager: bool,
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
        let tested = predicate.map(|it| it.columns()).unwrap_or_default();
        let needed = BTreeSet::from_iter(columns.iter().chain(tested.iter()));
        let is_needed = |field: &&Field| needed.contains(&field.name);
        let fields: Vec<_> = shape.definition().fields.iter().filter(is_needed).cloned().collect();
        let working = fields.iter().chain(Some(&*ROW_ID_FIELD).filter(is_needed));
        let working_schema = plain_schema(&working.cloned().collect::<Vec<_>>());
        let place = |name: &String| working_schema.index_of(name).map_err(invalid);
        let reader = Self {
            shape: shape.clone(),
            schema: plain_schema(&given),
            fields_schema: plain_schema(&fields),
            fields,
            projection: columns.iter().map(place).collect::<Result<_>>()?,
            predicate: predicate.map(|p| p.formula(&working_schema)).transpose()?,
            working_schema,
            filter: predicate.map_or(Filter::ALL, |predicate| predicate.filter().clone()),
            dead: Arc::default(),
            superseded: None,
            only: None,
            positions: Arc::default(),
            keys: None,
            sieves: Vec::new(),
            cache: None,
            share: (0, 1),
            search: None,
            is_eager: false,
            is_paced: false,
            parallelism: parallelism(),
            opening: parallelism() * 4,
        };
        let Some(predicate) = predicate.filter(|it| it.is_steady() && !tested.is_empty()) else {
            return Ok(reader);
        };
        let tested: Vec<_> = tested.iter().map(|it| shape.column(it).cloned()).try_collect()?;
        let test = predicate.formula(&plain_schema(&tested))?;
        Ok(reader.sifting(tested, test))
    }

    /// Whether it reads all the key's columns, to give them or to test them.
    pub fn reads_the_key(&self) -> bool {
        self.shape.key().all(|key| self.fields.iter().any(|field| field.id == key.id))
    }

    /// Takes what it can from this cache, and keeps there what it fetches.
    pub fn through(self, cache: Option<Cache>) -> Self {
        Self { cache, ..self }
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
        Self { only: Some(ids.clone()), ..self }
            .sifting(vec![ROW_ID_FIELD.clone()], Arc::new(HasId(ids)))
    }

    /// Of the files that `positions` names, reads only those rows, and fetches only their pages.
    /// A row group that cannot be read in part gives all its rows.
    pub fn at(self, positions: Arc<Positions>) -> Self {
        Self { positions, ..self }
    }

    /// Leaves out all rows but those with these keys.
    pub fn with_keys(self, keys: Arc<Keys>) -> Self {
        let filter = keys.filter().clone();
        let (key, test) =
            (self.shape.key().cloned().collect(), HasKey(self.shape.clone(), keys.clone()));
        Self { keys: Some(keys), ..self.skipping(filter) }.sifting(key, Arc::new(test))
    }

    /// Also skips the row groups that cannot match `filter`. Other rows that fail it are still given.
    pub fn skipping(self, filter: Filter) -> Self {
        Self { filter: Filter::And(vec![self.filter, filter]), ..self }
    }

    /// Takes only its share of the machine, for when `readers` run side by side.
    pub fn one_of(self, readers: usize) -> Self {
        let parallelism = (self.parallelism / readers.max(1)).max(2);
        Self { parallelism, opening: parallelism * 4, ..self }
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

    /// Opens this many objects at once. Each may hold a few MB, as small files are fetched whole.
    pub fn opening(self, files: usize) -> Self {
        Self { opening: files.max(1), ..self }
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
        let together = files.try_ready_chunks(FILES_IN_SIGHT).map_err(|error| error.1);
        let together = together.map_ok(|files| {
            stream::iter(by_request(files, |(live, _)| &live.file)).map(Ok::<_, Error>)
        });
        let opened =
            together.try_flatten().map_ok(move |files| Task::spawn(reader.clone().open(files)));
        let groups = opened.try_buffered(opening).map_ok(|groups| stream::iter(groups).map(Ok));
        let started = fetch_ahead(groups.try_flatten(), ahead * 2)
            .try_filter_map(future::ok)
            .map_ok(|(group, material)| Task::spawn(group.start(material)));
        started.try_buffered(ahead).try_flatten().boxed()
    }

    /// Opens the files that one request fetches, and gives their row groups.
    async fn open(self: Arc<Self>, files: Vec<(LiveFile, Source)>) -> Result<Vec<Group>> {
        let footers = Footer::of_all(&files, self.cache.as_ref()).await?;
        let opened = files.into_iter().zip(footers);
        opened.map(|((live, _), footer)| self.clone().groups(live, footer)).flatten_ok().collect()
    }

    fn groups(self: Arc<Self>, file: LiveFile, footer: Footer) -> Result<Vec<Group>> {
        if footer.group_rows().fold(0, u64::saturating_add) != file.file.rows {
            let problem = format!("it should hold {} rows", file.file.rows);
            return Err(Error::corrupt(&footer.source.key, problem));
        }
        if file.first_row.checked_add(file.file.rows).is_none() {
            return Err(Error::corrupt(&footer.source.key, "its rows' ids are out of range"));
        }
        let origin = self.origin(&file);
        let mut bounds = vec![Bounds::default(); footer.group_rows().count()];
        let searched = self.search.as_ref().map(|(search, _)| search.column);
        let is_judged = |field: &&Field| names(&self.filter, field) || searched == Some(field.id);
        for field in self.shape.definition().fields.iter().filter(is_judged) {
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
        let roots = origin.find_all(footer.fields(), 0, wanted).into_iter().flatten().collect();
        let (mut next_row, run) = (file.first_row, footer.groups_in_a_run());
        let open = Arc::new(OpenFile {
            reader: self,
            file,
            footer,
            roots,
            has_dead,
            superseded,
            needs_ids,
        });
        let groups = open.footer.group_rows().enumerate().filter_map(|(index, rows)| {
            let ids = next_row..next_row.saturating_add(rows);
            next_row = ids.end;
            let is_counted = open.file.file.stored_ids.is_none();
            let holds = |set: &IdSet| set.range_cardinality(ids.clone());
            let is_spent = is_counted
                && (holds(&open.reader.dead) == rows
                    || open.reader.only.as_deref().is_some_and(|only| holds(only) == 0));
            let (share, shares) = open.reader.share;
            let picked = open.reader.positions.get(&open.file.id).map(|all| {
                let start = ids.start - open.file.first_row;
                let rest = all[all.partition_point(|at| *at < start)..].iter();
                Vec::from_iter(rest.map(|at| at - start).take_while(|row| *row < rows))
            });
            let picked = picked
                .filter(|rows| rows.is_empty() || open.footer.can_skip_in(index, &open.roots));
            let unread = 0..picked.as_ref().map_or(rows, |picked| picked.len() as u64);
            let is_wanted = index / run % shares == share
                && !is_spent
                && !unread.is_empty()
                && open.reader.filter.may_match(&bounds[index]);
            is_wanted.then(|| Group { open: open.clone(), index, ids, picked, unread })
        });
        let mut groups = groups.collect();
        if let Some((search, most)) = &open.reader.search {
            search.take(&mut groups, &bounds, *most);
        }
        Ok(groups)
    }

    fn origin<'a>(&'a self, file: &'a LiveFile) -> Origin<'a> {
        Origin::of(&file.file, self.shape.definition())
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
    footer: Footer,
    /// The file's top-level columns that are read.
    roots: Vec<usize>,
    has_dead: bool,
    /// None if the file holds no such row.
    superseded: Option<Arc<Superseded>>,
    needs_ids: bool,
}

/// A row group, and how far it has been read.
struct Group {
    open: Arc<OpenFile>,
    index: usize,
    /// The ids of its rows, if they are counted.
    ids: Range<RowId>,
    /// The only rows to read, counted from its first.
    picked: Option<Vec<u64>>,
    /// Which of the rows to read are still to come.
    unread: Range<u64>,
}

/// What a row group is decoded from.
struct Material {
    chunks: Vec<Chunk>,
    metadata: ArrowReaderMetadata,
    fetched: Option<Fetched>,
}

type Unfinished = (Group, ParquetRecordBatchReader);

/// A row group's first batches, and then the rest as they are asked for.
fn bursts(
    (first, rest): (Vec<RecordBatch>, Option<Unfinished>),
    effort: u64,
    turn: Turn,
) -> Batches {
    let rest = stream::try_unfold((rest, turn), move |(rest, turn)| async move {
        let Some((group, decoder)) = rest else { return Ok(None) };
        let (batches, rest) = compute(effort, move || group.burst(decoder)).await?;
        Ok::<_, Error>(Some((batches, (rest, turn))))
    });
    let bursts = stream::iter([Ok(first)]).chain(rest);
    bursts.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed()
}

impl Group {
    /// A fetch takes longer than decoding does, so one of up to `most_bytes` goes well before its turn.
    /// None if it turns out to have no row that is wanted.
    async fn fetch_early(self, most_bytes: u64) -> Result<Option<(Self, Material)>> {
        let chunks = self.open.footer.chunks(self.index, &self.open.roots)?;
        let (group, sifted) = self.sift(&chunks).await?;
        if group.unread.is_empty() {
            return Ok(None);
        }
        let footer = &group.open.footer;
        let pages = group.picked.as_ref().and_then(|rows| footer.pages(group.index, &chunks, rows));
        let (chunks, metadata) = pages.unwrap_or_else(|| (chunks, footer.metadata.clone()));
        let is_small = footer.bytes_to_fetch(&chunks) <= most_bytes;
        let fetched =
            if is_small { Some(footer.fetch_beside(&chunks, sifted).await?) } else { None };
        Ok(Some((group, Material { chunks, metadata, fetched })))
    }

    /// How much work it is to decode these chunks, if that may go to another thread.
    fn effort(&self, chunks: &[Chunk]) -> u64 {
        let cells = (self.unread.end - self.unread.start).saturating_mul(chunks.len() as u64);
        if self.open.reader.is_paced { 0 } else { decoded_bytes(chunks).max(cells) }
    }

    /// Decodes its first rows. The rest are decoded as they are asked for.
    async fn start(self, Material { chunks, metadata, fetched }: Material) -> Result<FileBatches> {
        let OpenFile { footer, file: LiveFile { id, .. }, .. } = &*self.open;
        let id = *id;
        let fetched = match fetched {
            Some(fetched) => fetched,
            None => {
                budget::check(&footer.source.key, footer.bytes_to_fetch(&chunks), budget::most())?;
                footer.fetch(&chunks).await?
            }
        };
        let effort = self.effort(&chunks);
        let most_rows = if self.open.reader.is_paced { PACED_ROWS } else { BATCH_ROWS };
        let begin = move || {
            self.open.footer.check_and_keep(self.index, &chunks, &fetched)?;
            let OpenFile { footer, reader, .. } = &*self.open;
            let weight = footer.weigh(self.index, &chunks, &fetched)?;
            let weight = weight.with_fields(&footer.source.key, &reader.fields)?;
            let first = move || {
                let most_rows = weight.rows_at_once(most_rows);
                let decoder = self.decoder(&self.open.roots, fetched, metadata, most_rows)?;
                self.burst(decoder)
            };
            Ok(if weight.is_heavy() {
                Either::Left((weight, first))
            } else {
                Either::Right(first()?)
            })
        };
        let batches = match compute(effort, begin).await? {
            Either::Right(first) => bursts(first, effort, None),
            // It is decoded only once all before it have been taken.
            Either::Left((weight, first)) => {
                let begin = async move {
                    let turn = weight.turn().await?;
                    Ok::<_, Error>(bursts(compute(u64::MAX, first).await?, u64::MAX, turn))
                };
                stream::once(begin).try_flatten().boxed()
            }
        };
        Ok(batches.map_ok(move |batch| (id, batch)).boxed())
    }

    fn decoder(
        &self,
        roots: &[usize],
        fetched: Fetched,
        metadata: ArrowReaderMetadata,
        most_rows: usize,
    ) -> Result<ParquetRecordBatchReader> {
        let footer = &self.open.footer;
        decode(&footer.source.key, || {
            let columns = ProjectionMask::roots(metadata.parquet_schema(), roots.iter().copied());
            let group = metadata.metadata().row_group(self.index);
            let batch_rows = rows_at_once(&Arc::new(fetched.clone()), group, &columns)?;
            let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(fetched, metadata)
                .with_row_groups(vec![self.index])
                .with_projection(columns)
                .with_batch_size(batch_rows.min(most_rows));
            let Some(picked) = &self.picked else { return builder.build() };
            let rows = picked.iter().map(|row| *row as usize..*row as usize + 1);
            let all = (self.ids.end - self.ids.start) as usize;
            // Any other policy may decode the pages in between, which were not fetched.
            builder
                .with_row_selection(RowSelection::from_consecutive_ranges(rows, all))
                .with_row_selection_policy(RowSelectionPolicy::Selectors)
                .build()
        })
    }

    fn burst(
        mut self,
        mut decoder: ParquetRecordBatchReader,
    ) -> Result<(Vec<RecordBatch>, Option<Unfinished>)> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let most_bytes = if self.open.reader.is_paced { 1 } else { BURST_BYTES };
        while bytes < most_bytes {
            let key = &self.open.footer.source.key;
            let Some(stored) = decode(key, || decoder.next().transpose())? else {
                if self.unread.start != self.unread.end {
                    return Err(Error::corrupt(key, WRONG_ROWS));
                }
                return Ok((batches, None));
            };
            let batch = self.refine(&stored)?;
            self.unread.start += stored.num_rows() as u64;
            bytes += batch.get_array_memory_size();
            batches.extend((batch.num_rows() > 0).then_some(batch));
        }
        Ok((batches, Some((self, decoder))))
    }

    /// Turns what the file stores into what was asked for.
    fn refine(&self, stored: &RecordBatch) -> Result<RecordBatch> {
        let OpenFile { reader, file, footer, has_dead, superseded, needs_ids, .. } = &*self.open;
        let corrupt = |error: Error| Error::corrupt(&footer.source.key, error);
        let conform = Conform { origin: reader.origin(file), form: Form::Plain };
        let shaped =
            conform.batch(stored, &reader.fields, &reader.fields_schema).map_err(corrupt)?;
        let ids = needs_ids.then(|| self.ids(stored)).transpose().map_err(corrupt)?;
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
                filter_record_batch(&given, &predicate.test(&batch)?).map_err(invalid)
            }
            _ => Ok(given),
        }
    }

    fn ids(&self, stored: &RecordBatch) -> Result<Int64Array> {
        if self.open.file.file.stored_ids.is_none() {
            let (first, done) = (self.ids.start.cast_signed(), self.unread.start as usize);
            let id = |row: u64| first.wrapping_add_unsigned(row);
            return Ok(match &self.picked {
                Some(picked) => {
                    picked.iter().skip(done).take(stored.num_rows()).map(|row| id(*row)).collect()
                }
                None => Int64Array::from_iter_values(
                    (done..done + stored.num_rows()).map(|row| id(row as u64)),
                ),
            });
        }
        let column = Origin::File.find(stored.schema_ref().fields(), 0, &ROW_ID_FIELD);
        let ids = column.and_then(|column| stored.column(column).as_primitive_opt().cloned());
        ids.ok_or_else(|| invalid(format!("it lacks its row ids, field {ROW_ID}")))
    }
}
