//! Streams rows into data files, in bounded memory.
//!
//! Rows pass through five stages, each with a limit: they are split by partition, wait for a row
//! group's worth, are encoded, wait for a file's worth, and are uploaded with one put.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use ledgerline_bucket::Objects;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    ColumnBounds, ColumnId, DataFile, Definition, FileName, Location, Result, TableId,
};
use parquet::basic::{Compression, ZstdLevel};

use crate::encode::{self, Encoder, Group};
use crate::partition::Share;
use crate::work::{INLINE_BYTES, Task, compute, parallelism};
use crate::{RowOrder, Shape, budget, checksums, invalid, partition, stats};

const SLICE_ROWS: usize = 64 << 10;
const SLICE_BYTES: u64 = 8 << 20;
pub const GROUP_BYTES: u64 = 16 << 20;
/// A write is large once it has held so many bytes of rows.
const LARGE_BYTES: u64 = 8 << 20;
/// Beyond this, over all partitions, the fullest one moves on early.
const WAITING_BYTES: u64 = 192 << 20;
/// What an encoded column of a row group takes in memory, beside its pages.
const CHUNK_OVERHEAD: u64 = 16 << 10;
/// Batches of fewer rows take more room than their values, so each few of them are made one.
const FEW_ROWS: usize = 256;
const JOINED_AT_ONCE: usize = 8;
/// Of slices that are being split: their columns, times the partitions that each may have.
const SPLITTING_ARRAYS: usize = 64 << 10;
const UPLOADING_BYTES: u64 = 256 << 20;
const MOST_UPLOADS: usize = 64;

/// How files are written.
#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    /// A file is closed once it is this long.
    pub target_bytes: u64,
    /// Whether rows come with their ids, to be stored with them, as in a compaction.
    pub store_row_ids: bool,
    /// How pages are compressed.
    pub compression: Compression,
    /// The same in a large write, where fewer bytes save more time than they cost.
    pub large_compression: Compression,
    /// How many columns, beyond keys and partitions, get bounds in the log.
    pub bounds_columns: usize,
    /// If all the files together are no longer than this, they are enclosed and not uploaded.
    pub enclosed_bytes: u64,
}

impl WriteOptions {
    /// What a table's properties ask for.
    pub fn of(definition: &Definition) -> Result<Self> {
        let property = |name| definition.properties.get(name).map(String::as_str);
        let compression = match property("compression") {
            None | Some("snappy") => Compression::SNAPPY,
            Some("zstd") => Compression::ZSTD(ZstdLevel::default()),
            Some("none") => Compression::UNCOMPRESSED,
            Some(_) => return Err(invalid("compression must be snappy, zstd or none")),
        };
        let smallest = Compression::ZSTD(ZstdLevel::default());
        Ok(Self {
            target_bytes: 64 << 20,
            store_row_ids: false,
            compression,
            large_compression: property("compression").map_or(smallest, |_| compression),
            bounds_columns: stats::columns_wanted(definition, stats::USUAL_COLUMNS)?,
            enclosed_bytes: 0,
        })
    }

    /// The same for files that will last, and that no commit waits for. Those are worth more work
    /// to make smaller.
    pub fn lasting(definition: &Definition) -> Result<Self> {
        Self::of(definition).map(|it| Self { compression: it.large_compression, ..it })
    }

    /// The same for files that will soon be rewritten, however large they are.
    pub fn fleeting(definition: &Definition) -> Result<Self> {
        Self::of(definition).map(|it| Self { large_compression: it.compression, ..it })
    }
}

/// A table's data folder.
#[derive(Clone)]
pub struct Folder {
    /// The bucket.
    pub objects: Objects,
    /// The table.
    pub table: TableId,
    /// Gives a name that was never used before.
    pub names: Arc<dyn Fn() -> FileName + Send + Sync>,
}

/// Things held for one partition, and their size.
#[derive(Debug)]
struct Pile<T> {
    partition: Vec<ColumnBounds>,
    items: Vec<T>,
    bytes: u64,
}

/// A pile for each partition.
#[derive(Debug)]
struct Piles<T> {
    piles: BTreeMap<Vec<u8>, Pile<T>>,
    /// With `overhead` for each item.
    bytes: u64,
    overhead: u64,
}

impl<T> Piles<T> {
    fn new(overhead: u64) -> Self {
        Self { piles: BTreeMap::new(), bytes: 0, overhead }
    }

    /// Adds to a pile, and takes one out if it has reached `full` or all together are too large.
    fn add(&mut self, key: Vec<u8>, more: Pile<T>, full: u64) -> Option<(Vec<u8>, Pile<T>)> {
        let empty = Pile { partition: more.partition, items: Vec::new(), bytes: 0 };
        let pile = self.piles.entry(key.clone()).or_insert(empty);
        self.bytes += more.bytes + self.overhead * more.items.len() as u64;
        pile.items.extend(more.items);
        pile.bytes += more.bytes;
        let key = if pile.bytes >= full {
            key
        } else if self.bytes > WAITING_BYTES.max(full) {
            self.piles.iter().max_by_key(|(_, pile)| pile.bytes)?.0.clone()
        } else {
            return None;
        };
        let (key, pile) = self.piles.remove_entry(&key)?;
        self.bytes -= pile.bytes + self.overhead * pile.items.len() as u64;
        Some((key, pile))
    }
}

impl Piles<RecordBatch> {
    /// Takes a run of tiny batches off the end of a pile, and gives them back with `rows` as one.
    fn joined(&mut self, key: &[u8], rows: RecordBatch) -> Result<RecordBatch> {
        let is_tiny = |batch: &RecordBatch| batch.num_rows() < FEW_ROWS;
        let pile = self.piles.get_mut(key).filter(|_| is_tiny(&rows));
        let Some(pile) = pile.filter(|it| {
            it.items.last_chunk::<JOINED_AT_ONCE>().is_some_and(|it| it.iter().all(is_tiny))
                && weight(&rows) < SLICE_BYTES
        }) else {
            return Ok(rows);
        };
        let run = pile.items.split_off(pile.items.len() - JOINED_AT_ONCE);
        let bytes = run.iter().map(weight).sum::<u64>();
        pile.bytes -= bytes;
        self.bytes -= bytes;
        concat_batches(rows.schema_ref(), run.iter().chain([&rows])).map_err(invalid)
    }
}

/// Writes data files. They mean nothing until committed, and cleanup takes them if they never are.
pub struct Writer {
    folder: Folder,
    shape: Shape,
    target_bytes: u64,
    enclosed_bytes: u64,
    encoder: Arc<Encoder>,
    splitting: VecDeque<Task<Vec<Share>>>,
    rows: Piles<RecordBatch>,
    encoding: VecDeque<Task<(Vec<u8>, Pile<Group>)>>,
    groups: Piles<Group>,
    uploading: VecDeque<(u64, Task<DataFile>)>,
    files: Vec<DataFile>,
    /// In a table with a key: the fields in which it has been given a value.
    filled: Option<BTreeSet<ColumnId>>,
    order: Option<RowOrder>,
    threads: usize,
    uploading_bytes: u64,
    is_large: bool,
}

impl Writer {
    /// Makes no request.
    pub fn new(folder: Folder, shape: Shape, options: WriteOptions) -> Result<Self> {
        Ok(Self {
            folder,
            target_bytes: options.target_bytes.max(1),
            enclosed_bytes: options.enclosed_bytes,
            encoder: Arc::new(Encoder::new(shape.clone(), options)?),
            filled: (!shape.definition().key.is_empty()).then(BTreeSet::new),
            groups: Piles::new(CHUNK_OVERHEAD * shape.definition().fields.len() as u64),
            shape,
            splitting: VecDeque::new(),
            rows: Piles::new(0),
            encoding: VecDeque::new(),
            uploading: VecDeque::new(),
            files: Vec::new(),
            order: None,
            threads: parallelism(),
            uploading_bytes: UPLOADING_BYTES,
            is_large: false,
        })
    }

    /// One that encodes only so many row groups at once, and uploads one full file at a time.
    pub fn frugal(self, threads: usize) -> Self {
        Self { threads, uploading_bytes: self.target_bytes / 2, ..self }
    }

    /// Has it note where it puts each row. Call this before it is given any.
    pub fn follow_order(&mut self) -> RowOrder {
        self.order.insert(RowOrder::default()).clone()
    }

    /// Has it stop that, and free the memory.
    pub fn forget_order(&mut self) {
        self.order = None;
    }

    /// Writes a user's rows, after [`Shape::conform`].
    pub async fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        for slice in slices(batch) {
            self.write_shaped(&self.shape.conform(&slice)?).await?;
        }
        Ok(())
    }

    /// Writes rows that are in the table's shape, with a column of row ids if those are stored.
    pub async fn write_shaped(&mut self, batch: &RecordBatch) -> Result<()> {
        if let Some(filled) = &mut self.filled {
            stats::note_filled(&self.shape.definition().fields, batch.columns(), filled);
        }
        for slice in slices(batch).filter(|slice| slice.num_rows() > 0) {
            let (shape, bytes) = (self.shape.clone(), weight(&slice));
            if shape.definition().partition_by.is_empty()
                || bytes <= INLINE_BYTES && self.splitting.is_empty() && self.rows.piles.len() <= 1
            {
                self.pile_up(partition::split(&shape, slice)?).await?;
                continue;
            }
            let split = compute(bytes, move || partition::split(&shape, slice));
            self.splitting.push_back(Task::spawn(split));
            let arrays = (self.rows.piles.len() * batch.num_columns()).max(1);
            let beside = self.at_once(bytes, (self.threads / 2).min(SPLITTING_ARRAYS / arrays));
            while self.splitting.len() > beside
                || self.splitting.front().is_some_and(Task::is_finished)
            {
                self.collect_shares().await?;
            }
        }
        Ok(())
    }

    /// Waits until every file is in the bucket, or is enclosed.
    pub async fn finish(mut self) -> Result<Vec<DataFile>> {
        while !self.splitting.is_empty() {
            self.collect_shares().await?;
        }
        while let Some(rest) = self.rows.piles.pop_first() {
            self.encode(rest).await?;
        }
        while !self.encoding.is_empty() {
            self.collect_group().await?;
        }
        let encloses = self.is_small();
        while let Some((key, rest)) = self.groups.piles.pop_first() {
            self.order.iter().for_each(|order| order.note_file(&key));
            if encloses { self.enclose(rest).await? } else { self.upload(rest).await? }
        }
        for (_, upload) in self.uploading {
            self.files.push(upload.await?);
        }
        if let Some(filled) = &self.filled {
            let fields = &self.shape.definition().fields;
            self.files.iter_mut().for_each(|it| stats::add_empty(fields, filled, &mut it.bounds));
        }
        Ok(self.files)
    }

    /// How many tasks may be under way when it takes more rows. A server leaves none with very long rows.
    fn at_once(&self, bytes: u64, usual: usize) -> usize {
        if bytes > 3 * GROUP_BYTES && budget::is_on() { 0 } else { usual }
    }

    async fn collect_shares(&mut self) -> Result<()> {
        let Some(oldest) = self.splitting.pop_front() else { return Ok(()) };
        self.pile_up(oldest.await?).await
    }

    async fn pile_up(&mut self, shares: Vec<Share>) -> Result<()> {
        self.order.iter().for_each(|order| order.note_rows(&shares));
        for Share { key, bounds, rows, .. } in shares {
            let rows = self.rows.joined(&key, rows)?;
            let more = Pile { partition: bounds, bytes: weight(&rows), items: vec![rows] };
            self.is_large |= self.rows.bytes + more.bytes >= LARGE_BYTES;
            if let Some(full) = self.rows.add(key, more, GROUP_BYTES.min(self.target_bytes)) {
                self.encode(full).await?;
            }
        }
        Ok(())
    }

    async fn encode(&mut self, (key, rows): (Vec<u8>, Pile<RecordBatch>)) -> Result<()> {
        let (encoder, is_large) = (self.encoder.clone(), self.is_large);
        let beside = self.at_once(rows.bytes, self.threads);
        let is_alone = self.encoding.is_empty() && self.rows.piles.is_empty();
        let is_quick = rows.bytes <= INLINE_BYTES;
        let encoded = compute(rows.bytes, move || {
            let group = encoder.encode(rows.items, is_large)?;
            let bytes = encode::size(&group);
            Ok((key, Pile { partition: rows.partition, items: vec![group], bytes }))
        });
        if is_alone && is_quick {
            return self.add_group(encoded.await?).await;
        }
        self.encoding.push_back(Task::spawn(encoded));
        while self.encoding.len() > beside || self.encoding.front().is_some_and(Task::is_finished) {
            self.collect_group().await?;
        }
        Ok(())
    }

    async fn collect_group(&mut self) -> Result<()> {
        let Some(oldest) = self.encoding.pop_front() else { return Ok(()) };
        self.add_group(oldest.await?).await
    }

    async fn add_group(&mut self, (key, group): (Vec<u8>, Pile<Group>)) -> Result<()> {
        let Some((key, full)) = self.groups.add(key, group, self.target_bytes) else {
            return Ok(());
        };
        self.order.iter().for_each(|order| order.note_file(&key));
        self.upload(full).await
    }

    /// A commit that waits for one upload gains nothing by enclosing its other files.
    fn is_small(&self) -> bool {
        let footers = self.groups.piles.len() * self.shape.definition().fields.len();
        let bytes = self.groups.bytes + (footers * encode::FOOTER_BYTES_A_COLUMN) as u64;
        bytes <= self.enclosed_bytes && self.files.is_empty() && self.uploading.is_empty()
    }

    async fn enclose(&mut self, groups: Pile<Group>) -> Result<()> {
        let (location, encoder) = (Location::Own((self.folder.names)()), self.encoder.clone());
        let assemble = move || encoder.assemble(groups.items, groups.partition, location);
        let (content, file) = compute(groups.bytes, assemble).await?;
        self.files.push(file.enclosing(content));
        Ok(())
    }

    async fn upload(&mut self, groups: Pile<Group>) -> Result<()> {
        while (self.uploading.len() >= MOST_UPLOADS
            || self.uploading.iter().map(|(bytes, _)| bytes).sum::<u64>() > self.uploading_bytes)
            && let Some((_, oldest)) = self.uploading.pop_front()
        {
            self.files.push(oldest.await?);
        }
        let Folder { objects, table, names } = self.folder.clone();
        let (name, encoder, bytes) = (names(), self.encoder.clone(), groups.bytes);
        let named = tokio::time::Instant::now();
        let upload = Task::spawn(async move {
            let assemble =
                move || encoder.assemble(groups.items, groups.partition, Location::Own(name));
            let (content, file) = compute(bytes, assemble).await?;
            let key = |name| layout::file(table.into(), Area::Data, name);
            let content = |actual| match actual == name {
                true => content.clone(),
                false => checksums::renamed(&content, actual).into(),
            };
            let name = objects.upload((name, named), &*names, key, content).await?;
            Ok(DataFile { location: Location::Own(name), ..file })
        });
        self.uploading.push_back((bytes, upload));
        Ok(())
    }
}

/// About how much memory a batch's own rows take.
pub fn weight(batch: &RecordBatch) -> u64 {
    let column = |array: &arrow::array::ArrayRef| {
        const OVERHEAD: usize = 256;
        OVERHEAD + array.to_data().get_slice_memory_size().unwrap_or_default()
    };
    batch.columns().iter().map(column).sum::<usize>() as u64
}

/// Cuts a batch into pieces that are each small. An empty batch is one piece.
pub fn slices(batch: &RecordBatch) -> impl Iterator<Item = RecordBatch> + use<> {
    let (batch, rows) = (batch.clone(), batch.num_rows());
    let pieces = weight(&batch).div_ceil(SLICE_BYTES).max(1) as usize;
    let step = rows.div_ceil(pieces).clamp(1024, SLICE_ROWS);
    (0..rows.max(1)).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}
