//! Opens a Parquet file in a bucket, and fetches parts of it.

mod cached;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Fields, SchemaRef};
use bytes::{Buf, Bytes};
use crc32c::crc32c;
use futures::future::try_join_all;
use ledgerline_bucket::{Hedging, Object, Objects};
use ledgerline_format::{
    Bounds, ColumnBounds, DataFile, Error, Field, Location, Result, Seal, layout,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{Encoding, Type};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::page_index::PageIndexBuilder;
use parquet::file::metadata::{FileMetaData, FooterTail, ParquetMetaData, RowGroupMetaData};
use parquet::file::page_index::offset_index::OffsetIndexMetaData;
use parquet::file::reader::{ChunkReader, Length};

use self::cached::Cached;
use crate::budget::{self, Turn, Weight};
use crate::conform::{Conform, Origin};
use crate::extension::json_as_text;
use crate::int96::{Fit, int96_as_microseconds, rounded_leaves};
use crate::nesting::decode_metadata;
use crate::pages::Pages;
use crate::seal::Guard;
use crate::types::Form;
use crate::width::rows_at_once;
use crate::work::{compute, decode};
use crate::{Shape, calendar, checksums, invalid, stats};

/// A file up to this long is read with one request, whatever is wanted of it.
pub const SMALL_FILE_BYTES: u64 = 2 << 20;
const TAIL_BYTES: u64 = 128 << 10;
/// Fetching a gap this long costs less than another request.
const GAP_BYTES: u64 = 512 << 10;
/// The same between pages, whose reader is after a few rows and is paying for each byte.
const PAGE_GAP_BYTES: u64 = 32 << 10;
const REQUEST_BYTES: u64 = 16 << 20;
const PARTS_IN_A_RUN: u64 = 4;
/// Bounds the memory that checking a file takes.
const COLUMNS_AT_ONCE: usize = 4;
const CHECKED_ROWS: usize = 1024;

pub const WRONG_ROWS: &str = "a row group has the wrong number of rows";

/// Where a file's bytes are.
#[derive(Clone, Debug)]
pub struct Source {
    /// Its bucket, which for an imported file is not the lake's.
    pub objects: Objects,
    /// Its key there.
    pub key: String,
}

impl Source {
    /// A whole file is asked for without a range, so that one that was cut short is an answer.
    pub(crate) async fn get(&self, range: Range<u64>, length: u64) -> Result<Object> {
        let wanted = range.end - range.start;
        let range = (wanted < length || length > TAIL_BYTES).then_some(range);
        let object = self.objects.get(&self.key, range, Hedging::Normal).await?;
        let object = object.ok_or_else(|| Error::missing(&self.key))?;
        if object.bytes.len() as u64 != wanted {
            return Err(Error::corrupt(&self.key, format!("it should be {length} bytes long")));
        }
        Ok(object)
    }
}

/// The parts of a file that have been fetched, each with its offset.
#[derive(Clone, Debug)]
pub struct Fetched {
    length: u64,
    parts: Vec<(u64, Bytes)>,
}

impl Fetched {
    /// As much as there is from `start` on.
    fn from(&self, start: u64) -> Option<Bytes> {
        let rests = self.parts.iter().filter_map(|(offset, bytes)| {
            let skip = usize::try_from(start.checked_sub(*offset)?).ok()?;
            (skip <= bytes.len()).then(|| bytes.slice(skip..))
        });
        rests.max_by_key(Bytes::len)
    }

    fn get(&self, range: &Range<u64>) -> Option<Bytes> {
        self.get_bytes(range.start, usize::try_from(range.end - range.start).ok()?).ok()
    }
}

impl Length for Fetched {
    fn len(&self) -> u64 {
        self.length
    }
}

impl ChunkReader for Fetched {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.from(start).map(Buf::reader).ok_or_else(outside)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let rest = self.from(start).filter(|rest| rest.len() >= length);
        rest.map(|rest| rest.slice(..length)).ok_or_else(outside)
    }
}

fn outside() -> ParquetError {
    ParquetError::General("a page lies outside its column".to_owned())
}

/// One leaf column of one row group, or one page of that.
#[derive(Debug)]
pub struct Chunk {
    leaf: usize,
    is_page: bool,
    range: Range<u64>,
    /// The range of the whole chunk.
    column: Range<u64>,
    checksum: Option<u32>,
    decoded_bytes: u64,
}

impl Chunk {
    /// Its length in the file.
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// About how long some chunks are once they are decompressed.
pub fn decoded_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| chunk.decoded_bytes).fold(0, u64::saturating_add)
}

/// A file whose footer has been read.
#[derive(Debug)]
pub struct Footer {
    pub source: Source,
    pub metadata: ArrowReaderMetadata,
    tail: Fetched,
    pub has_checksums: bool,
    guard: Option<Guard>,
    cached: Option<Cached>,
}

impl Footer {
    /// That of a file which a commit has added.
    pub async fn of(source: Source, file: &DataFile) -> Result<Self> {
        if let Some(content) = file.enclosed() {
            return Self::ending_in(source, &file.location, file.bytes, content.clone(), None)
                .await;
        }
        match Self::of_shared(&source, vec![file]).await?.pop() {
            Some(footer) => Ok(footer),
            None => Self::open(source, &file.location, file.bytes, file.seal.as_ref()).await,
        }
    }

    /// Those of files that one request fetches from a shared object, given the source of any of them.
    /// Empty if they have no place in one.
    pub async fn of_shared(source: &Source, files: Vec<&DataFile>) -> Result<Vec<Self>> {
        let (objects, mut footers) = (&source.objects, Vec::new());
        let is_shared = files.iter().any(|file| file.place().is_some());
        let Some(table) = is_shared.then(|| layout::table_of(&source.key)).flatten() else {
            return Ok(footers);
        };
        let found = objects.read_shared(table, files.clone()).await?;
        for (file, (key, content)) in files.into_iter().zip(found) {
            let source = Source { objects: objects.clone(), key };
            footers.push(Self::ending_in(source, &file.location, file.bytes, content, None).await?);
        }
        Ok(footers)
    }

    pub async fn read(source: Source, location: &Location, length: u64) -> Result<Self> {
        Self::open(source, location, length, None).await
    }

    async fn open(
        source: Source,
        location: &Location,
        length: u64,
        seal: Option<&Seal>,
    ) -> Result<Self> {
        let guard = seal.map(|seal| Guard::new(seal, length));
        let start = if length <= SMALL_FILE_BYTES { 0 } else { length - TAIL_BYTES };
        let Object { bytes: tail, modified } = source.get(start..length, length).await?;
        if let Some(guard) = &guard {
            guard.check_end(&source, &tail, modified).await?;
        }
        Self::ending_in(source, location, length, tail, guard).await
    }

    /// Given the file's last bytes, or all of them.
    pub async fn ending_in(
        source: Source,
        location: &Location,
        length: u64,
        mut tail: Bytes,
        guard: Option<Guard>,
    ) -> Result<Self> {
        let damaged = || Error::corrupt(&source.key, "it does not end as a Parquet file does");
        let ending = tail.last_chunk().and_then(|ending| FooterTail::try_new(ending).ok());
        let footer_bytes = ending.ok_or_else(damaged)?.metadata_length() + FOOTER_SIZE;
        if footer_bytes > tail.len() {
            budget::check(&source.key, footer_bytes as u64, budget::most_kept())?;
            let start = length.checked_sub(footer_bytes as u64).ok_or_else(damaged)?;
            tail = get(&source, guard.as_ref(), start..length, length).await?;
        }
        let footer = &tail[tail.len() - footer_bytes..];
        // Another engine may copy our entries into a file of its own, where they mean nothing.
        let has_checksums = checksums::is_present(footer) && matches!(location, Location::Own(_));
        if has_checksums && !checksums::footer_is_intact(footer) {
            return Err(Error::corrupt(&source.key, "its footer's checksum does not match"));
        }
        let metadata = decode(&source.key, || {
            let thrift = &footer[..footer_bytes - FOOTER_SIZE];
            arrow_metadata(decode_metadata(thrift)?)
        })?;
        if let Location::Own(name) = location
            && checksums::is_misnamed(metadata.metadata(), *name)
        {
            return Err(Error::corrupt(&source.key, "another data file has taken its place"));
        }
        let tail = Fetched { length, parts: vec![(length - tail.len() as u64, tail)] };
        Ok(Self { source, metadata, tail, has_checksums, guard, cached: None })
    }

    pub fn fields(&self) -> &Fields {
        self.metadata.schema().fields()
    }

    /// How many rows each row group holds.
    pub fn group_rows(&self) -> impl Iterator<Item = u64> {
        self.metadata.metadata().row_groups().iter().map(|group| group.num_rows().unsigned_abs())
    }

    /// What each row group holds of a column, if the file has it and says.
    pub fn bounds(&self, origin: Origin<'_>, field: &Field) -> Option<Vec<ColumnBounds>> {
        let root = origin.find(self.fields(), 0, field)?;
        let metadata = self.metadata.metadata();
        let bounds =
            || Ok::<_, Error>(stats::by_row_group(metadata, root, &self.fields()[root], field));
        decode(&self.source.key, bounds).ok()?
    }

    /// The column chunks of these top-level columns in one row group.
    pub fn chunks(&self, group: usize, roots: &[usize]) -> Result<Vec<Chunk>> {
        self.chunks_where(group, |root| roots.contains(&root))
    }

    fn chunks_where(&self, group: usize, is_wanted: impl Fn(usize) -> bool) -> Result<Vec<Chunk>> {
        let (schema, key) = (self.metadata.parquet_schema(), &self.source.key);
        let all = self.metadata.metadata().row_group(group).columns().iter().enumerate();
        let wanted = all.filter(|(leaf, _)| is_wanted(schema.get_column_root_idx(*leaf)));
        let chunks = wanted.map(|(leaf, chunk)| {
            let (start, bytes) = decode(key, || Ok::<_, Error>(chunk.byte_range()))?;
            let end = start.checked_add(bytes).filter(|end| *end <= self.tail.length);
            let index = group * schema.num_columns() + leaf;
            let range = start..end.ok_or_else(|| Error::corrupt(key, outside()))?;
            Ok(Chunk {
                leaf,
                is_page: false,
                checksum: checksums::of_chunk(self.metadata.metadata(), index),
                column: range.clone(),
                range,
                decoded_bytes: chunk.uncompressed_size().unsigned_abs(),
            })
        });
        chunks.collect()
    }

    /// Only the pages of a row group's chunks that some ascending rows of it need, and metadata
    /// with which a decoder passes over the others. None if the file does not list its pages.
    pub fn pages(
        &self,
        group: usize,
        chunks: &[Chunk],
        rows: &[u64],
    ) -> Option<(Vec<Chunk>, ArrowReaderMetadata)> {
        let metadata = self.has_checksums.then(|| self.metadata.metadata())?;
        let (mut groups, leaves) =
            (metadata.row_groups().to_vec(), self.metadata.parquet_schema().num_columns());
        let (mut index, mut needed) = (PageIndexBuilder::new(groups.len(), leaves), Vec::new());
        let group_rows = groups[group].num_rows().unsigned_abs();
        for Chunk { leaf, range, decoded_bytes, .. } in chunks {
            let column = &mut groups[group].columns_mut()[*leaf];
            let pages = Pages::of(metadata, (group * leaves + leaf, column), range, group_rows)?;
            if let Some(unused) = pages.dictionary.as_ref().filter(|page| !page.is_needed(rows)) {
                let without = column.clone().into_builder().set_dictionary_page_offset(None);
                *column =
                    without.set_data_page_offset(unused.bytes.end.cast_signed()).build().ok()?;
            }
            let offsets = OffsetIndexMetaData {
                page_locations: pages.locations(),
                unencoded_byte_array_data_bytes: None,
            };
            index.try_put_offset_index(offsets, group, *leaf).ok()?;
            let decoded_bytes = decoded_bytes / pages.data.len().max(1) as u64;
            let pages = pages.dictionary.into_iter().chain(pages.data);
            needed.extend(pages.filter(|page| page.is_needed(rows)).map(|page| Chunk {
                leaf: *leaf,
                is_page: true,
                range: page.bytes,
                column: range.clone(),
                checksum: Some(page.checksum),
                decoded_bytes,
            }));
        }
        let paged = ParquetMetaData::new(metadata.file_metadata().clone(), groups).into_builder();
        let paged = paged.set_page_index(Some(Arc::new(index.try_build().ok()?))).build();
        Some((needed, ArrowReaderMetadata::try_new(paged.into(), ArrowReaderOptions::new()).ok()?))
    }

    /// About how much [`Self::fetch`] holds at once for these chunks.
    pub fn bytes_to_fetch(&self, chunks: &[Chunk]) -> u64 {
        let ranges = chunks.iter().map(|chunk| chunk.range.clone());
        let parts = self.guard.as_ref().map_or(0, |guard| guard.bytes_around(ranges));
        chunks.iter().map(Chunk::bytes).fold(0, u64::saturating_add).max(parts)
    }

    /// How many row groups in a row go to one reader, so that few sealed parts are fetched by two.
    pub fn groups_in_a_run(&self) -> usize {
        let part = self.guard.as_ref().and_then(Guard::part_bytes).unwrap_or(0);
        let group = self.tail.length / self.group_rows().count().max(1) as u64;
        (part.saturating_mul(PARTS_IN_A_RUN) / group.max(1)).max(1) as usize
    }

    /// Fetches chunks, with one request for those that lie close together.
    pub async fn fetch(&self, chunks: &[Chunk]) -> Result<Fetched> {
        self.fetch_beside(chunks, None).await
    }

    /// The same, but for those that an earlier fetch has got.
    pub async fn fetch_beside(
        &self,
        chunks: &[Chunk],
        earlier: Option<Fetched>,
    ) -> Result<Fetched> {
        let mut held = self.at_hand(chunks);
        held.parts.extend(earlier.into_iter().flat_map(|earlier| earlier.parts));
        let mut ranges = Vec::<Range<u64>>::new();
        for Chunk { range, is_page, .. } in chunks {
            let gap = if *is_page { PAGE_GAP_BYTES } else { GAP_BYTES };
            match ranges.last_mut() {
                _ if held.get(range).is_some() => {}
                Some(last)
                    if (last.end..last.end + gap).contains(&range.start)
                        && range.end - last.start <= REQUEST_BYTES =>
                {
                    last.end = range.end;
                }
                _ => ranges.push(range.clone()),
            }
        }
        let length = self.tail.length;
        let part = async |range: Range<u64>| {
            Ok::<_, Error>((
                range.start,
                get(&self.source, self.guard.as_ref(), range, length).await?,
            ))
        };
        let mut parts = try_join_all(ranges.into_iter().map(part)).await?;
        parts.extend(held.parts);
        Ok(Fetched { length, parts })
    }

    /// Whether it has 96-bit times of which a reader would drop the nanoseconds.
    pub async fn would_be_rounded(&self) -> Result<bool> {
        let (leaves, mut fit) = (rounded_leaves(&self.metadata), Fit::ANY);
        for group in 0..if leaves.is_empty() { 0 } else { self.group_rows().count() } {
            let own = leaves.clone();
            let see = move |file: &_, group: &_| fit.see(file, group, &own).map(|()| fit);
            fit = self.look_at(group, &leaves, see).await?;
        }
        Ok(!fit.microseconds)
    }

    /// Why its calendar rules it out, if it does. It may have to read its dates and times.
    pub async fn calendar_objection(&self) -> Result<Option<String>> {
        for group in 0..self.group_rows().count() {
            let doubts = calendar::doubts(&self.metadata, group);
            let leaves = Vec::from_iter(doubts.iter().map(|it| it.leaf));
            let see = move |file: &_, group: &_| calendar::objection(file, group, &doubts);
            if !leaves.is_empty()
                && let Some(why) = self.look_at(group, &leaves, see).await?
            {
                return Ok(Some(why));
            }
        }
        Ok(None)
    }

    /// What decoding these chunks of a row group takes. Fails if a server may not spend that.
    pub fn weigh(&self, group: usize, chunks: &[Chunk], fetched: &Fetched) -> Result<Weight> {
        let (file, group) = (Arc::new(fetched.clone()), self.metadata.metadata().row_group(group));
        budget::weigh(
            &self.source.key,
            (&file, group),
            chunks.iter().map(|it| (it.leaf, it.range.clone())),
        )
    }

    async fn turn(&self, group: usize, chunks: &[Chunk], fetched: &Fetched) -> Result<Turn> {
        self.weigh(group, chunks, fetched)?.turn().await
    }

    /// Fetches some leaf columns of a row group, and has `see` decode them.
    async fn look_at<T: Send + 'static>(
        &self,
        group: usize,
        leaves: &[usize],
        see: impl FnOnce(&Arc<Fetched>, &RowGroupMetaData) -> Result<T, ParquetError> + Send + 'static,
    ) -> Result<T> {
        let mut chunks = self.chunks_where(group, |_| true)?;
        chunks.retain(|chunk| leaves.contains(&chunk.leaf));
        let fetched = self.fetch(&chunks).await?;
        let (_turn, fetched) = (self.turn(group, &chunks, &fetched).await?, Arc::new(fetched));
        let (key, metadata) = (self.source.key.clone(), self.metadata.metadata().clone());
        let see = move || see(&fetched, metadata.row_group(group));
        compute(chunks.iter().map(Chunk::bytes).sum(), move || decode(&key, see)).await
    }

    /// Whether every batch of a top-level column passes a test.
    pub async fn all_pass(
        self: &Arc<Self>,
        root: usize,
        test: impl Fn(&ArrayRef) -> bool + Clone + Send + 'static,
    ) -> Result<bool> {
        for (group, rows) in Vec::from_iter(self.group_rows().enumerate()) {
            let chunks = self.chunks(group, &[root])?;
            let (fetched, footer, test) = (self.fetch(&chunks).await?, self.clone(), test.clone());
            let _turn = self.turn(group, &chunks, &fetched).await?;
            let passes = compute(decoded_bytes(&chunks), move || {
                let mut passes = true;
                let see = |batch: &RecordBatch| passes &= batch.columns().iter().all(&test);
                footer.check_decodes(fetched, group, vec![root], rows, see).map(|()| passes)
            });
            if !passes.await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Checks that some top-level columns of a row group decode to so many rows, which `see` is shown.
    fn check_decodes(
        &self,
        fetched: Fetched,
        group: usize,
        roots: Vec<usize>,
        rows: u64,
        mut see: impl FnMut(&RecordBatch),
    ) -> Result<()> {
        let weight = self.weigh(group, &self.chunks(group, &roots)?, &fetched)?;
        let decoded = decode(&self.source.key, || {
            let columns = ProjectionMask::roots(self.metadata.parquet_schema(), roots);
            let row_group = self.metadata.metadata().row_group(group);
            let batch_rows = rows_at_once(&Arc::new(fetched.clone()), row_group, &columns)?;
            let builder =
                ParquetRecordBatchReaderBuilder::new_with_metadata(fetched, self.metadata.clone())
                    .with_batch_size(weight.rows_at_once(batch_rows.min(CHECKED_ROWS)));
            let batches = builder.with_row_groups(vec![group]).with_projection(columns).build()?;
            let counts = batches.map(|batch| Ok(batch.inspect(&mut see)?.num_rows() as u64));
            counts.sum::<Result<u64, ParquetError>>()
        })?;
        if decoded == rows { Ok(()) } else { Err(Error::corrupt(&self.source.key, WRONG_ROWS)) }
    }

    /// Whether a decoder can pass over rows of these top-level columns in one row group. Parquet's
    /// fails in 32-bit numbers that are stored by differences, if those add up to more than 32 bits.
    pub fn can_skip_in(&self, group: usize, roots: &[usize]) -> bool {
        let schema = self.metadata.parquet_schema();
        let mut leaves = self.metadata.metadata().row_group(group).columns().iter().enumerate();
        !leaves.any(|(leaf, chunk)| {
            roots.contains(&schema.get_column_root_idx(leaf))
                && chunk.column_type() == Type::INT32
                && chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BINARY_PACKED)
        })
    }

    /// Checks fetched chunks against their checksums, if the file has any.
    pub fn check(&self, chunks: &[Chunk], fetched: &Fetched) -> Result<()> {
        let is_intact = |Chunk { checksum, range, .. }: &Chunk| {
            *checksum == Some(crc32c(&fetched.get(range).unwrap_or_default()))
        };
        if self.has_checksums && !chunks.iter().all(is_intact) {
            return Err(Error::corrupt(&self.source.key, "a column's checksum does not match"));
        }
        Ok(())
    }
}

async fn get(
    source: &Source,
    guard: Option<&Guard>,
    range: Range<u64>,
    length: u64,
) -> Result<Bytes> {
    match guard {
        Some(guard) => guard.get(source, range).await,
        None => Ok(source.get(range, length).await?.bytes),
    }
}

/// How to read a file that anything may have written.
pub fn arrow_metadata(mut metadata: ParquetMetaData) -> Result<ArrowReaderMetadata, ParquetError> {
    let has_values =
        |group: &RowGroupMetaData| group.columns().iter().any(|it| it.num_values() > 0);
    if metadata.row_groups().iter().any(|group| group.num_rows() <= 0 && has_values(group)) {
        return Err(ParquetError::General(WRONG_ROWS.to_owned()));
    }
    // Some writers get the file's count of rows wrong, and if it is 0 Arrow's reader gives none.
    let rows =
        metadata.row_groups().iter().map(RowGroupMetaData::num_rows).fold(0, i64::saturating_add);
    let file = metadata.file_metadata();
    if file.num_rows() != rows {
        let file = FileMetaData::new(
            file.version(),
            rows,
            file.created_by().map(str::to_owned),
            file.key_value_metadata().cloned(),
            file.schema_descr_ptr(),
            file.column_orders().cloned(),
        );
        metadata = ParquetMetaData::new(file, metadata.row_groups().to_vec());
    }
    int96_as_microseconds(ArrowReaderMetadata::try_new(metadata.into(), ArrowReaderOptions::new())?)
}

/// Describes a file that something else wrote, from its footer, if it fits the table. Also gives its
/// own schema.
///
/// An imported file is matched by name, and any other by field id. It gets no partition values.
pub async fn describe(
    shape: &Shape,
    source: Source,
    location: Location,
    bytes: u64,
    seal: Option<Seal>,
) -> Result<(DataFile, SchemaRef)> {
    let footer = Footer::open(source, &location, bytes, seal.as_ref()).await?;
    let definition = shape.definition();
    let origin =
        if matches!(location, Location::Imported(_)) { Origin::User } else { Origin::File };
    let misfit =
        |problem: String| invalid(format!("{} does not fit: {problem}", footer.source.key));
    let no_rows = match origin {
        Origin::User if let Some(index) = crate::RangeIndex::of(footer.metadata.schema()) => {
            return Err(index.lost_from_file(&footer.source.key));
        }
        Origin::User => {
            crate::foreign::sample(&footer.metadata, shape.schema().fields()).map_err(invalid)?
        }
        _ => RecordBatch::new_empty(footer.metadata.schema().clone()),
    };
    let conform = Conform { origin, form: Form::Plain };
    conform
        .batch(&no_rows, &definition.fields, shape.schema())
        .map_err(|e| misfit(e.to_string()))?;
    for field in &definition.fields {
        let given = origin.find(footer.fields(), 0, field).map(|root| &footer.fields()[root]);
        if given.is_some_and(|given| !crate::types::always_fits(given.data_type(), &field.kind)) {
            return Err(misfit(format!("the table's type for {:?} is narrower", field.name)));
        }
        let nulls = footer.bounds(origin, field).is_some_and(|all| all.iter().any(|b| b.nulls));
        if (!field.nullable || definition.key.contains(&field.id))
            && given.is_none_or(|given| given.is_nullable() && nulls)
        {
            return Err(misfit(format!("it may hold nulls in {:?}", field.name)));
        }
    }
    if matches!(origin, Origin::User)
        && let Some(why) = footer.calendar_objection().await?
    {
        return Err(misfit(why));
    }
    if footer.would_be_rounded().await? {
        let advice = "copy its rows in with the command's `append` or `create --from`";
        return Err(misfit(format!("its 96-bit times would lose their nanoseconds: {advice}")));
    }
    let recorded =
        stats::recorded(shape, stats::columns_wanted(definition, stats::COLUMNS_OF_IMPORTS)?);
    let bounds = recorded.filter_map(|f| stats::summarise(shape, f, footer.bounds(origin, f)?));
    let file = DataFile {
        location,
        bytes,
        rows: footer.group_rows().fold(0, u64::saturating_add),
        revision: definition.revision,
        bounds: Bounds(bounds.collect()),
        stored_ids: None,
        amends: false,
        seal,
        within: None,
    };
    Ok((file, footer.metadata.schema().clone()))
}

/// Checks a file against its checksums or its seal, decodes it all, and says how many rows it has.
pub async fn check_file(source: Source, file: &DataFile) -> Result<u64> {
    let footer = Arc::new(Footer::of(source, file).await?);
    if let Some(guard) = footer.guard.as_ref().filter(|_| file.bytes > SMALL_FILE_BYTES) {
        guard.check_all(&footer.source).await?;
    }
    let columns = Vec::from_iter(0..footer.fields().len());
    for (group, rows) in Vec::from_iter(footer.group_rows().enumerate()) {
        for roots in columns.chunks(COLUMNS_AT_ONCE) {
            let chunks = footer.chunks(group, roots)?;
            let (fetched, footer, roots) =
                (footer.fetch(&chunks).await?, footer.clone(), roots.to_vec());
            compute(decoded_bytes(&chunks), move || {
                footer.check(&chunks, &fetched)?;
                footer.check_decodes(fetched, group, roots, rows, |_| ())
            })
            .await?;
        }
    }
    Ok(footer.group_rows().fold(0, u64::saturating_add))
}

/// The columns of a file of this length that is to be imported.
pub async fn file_schema(source: Source, length: u64) -> Result<SchemaRef> {
    let location = Location::Imported(source.key.clone());
    let footer = Footer::read(source, &location, length).await?;
    Ok(json_as_text(footer.metadata.schema()).into())
}

/// Whether any column of a file of this length has a field id.
pub async fn has_field_ids(source: Source, location: &Location, length: u64) -> Result<bool> {
    let footer = Footer::read(source, location, length).await?;
    Ok(footer.fields().iter().any(|field| crate::types::stored_id(field).is_some()))
}
