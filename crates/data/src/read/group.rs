//! Reads one row group. Parquet's decoder says which bytes it needs, and this fetches them.
//!
//! Three things narrow what is fetched and decoded: the positions that the caller gave, the bounds
//! of pages, and the [sieve](crate::sieve), whose columns are read before the others.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch};
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{Bounds, Error, Result, RowId};
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowPredicateFn, ParquetRecordBatchReader, RowFilter, RowSelection,
};
use parquet::arrow::push_decoder::{ParquetPushDecoder, ParquetPushDecoderBuilder};

use super::{FileBatches, OpenFile};
use crate::conform::{Conform, Origin};
use crate::fetch::{Piece, Unchecked};
use crate::footer::{Chunk, WRONG_ROWS};
use crate::pages::{Pages, paged};
use crate::shape::ROW_ID_FIELD;
use crate::sieve::Test;
use crate::types::Form;
use crate::work::{compute_apart, decode};
use crate::{ROW_ID, invalid};

const BATCH_ROWS: usize = 64 << 10;
/// So many rows of a few columns stay in a core's cache.
const PACED_ROWS: usize = 8 << 10;
/// A row group is decoded this much at a time, as another engine's may be huge.
const BURST_BYTES: usize = 32 << 20;
/// Up to this much of a row group is fetched early.
const EARLY_BYTES: u64 = 8 << 20;
/// Up to this much of the sieve's columns is kept, so that it need not be decoded again.
const TESTED_BYTES: usize = 4 << 20;
/// Setting up a sieve for fewer rows takes longer than reading them does.
pub const LEAST_SIEVED_ROWS: u64 = 4 << 10;

/// A row group that is to be read.
pub struct Group {
    pub open: Arc<OpenFile>,
    pub index: usize,
    /// The ids of its rows, if they are counted.
    pub ids: Range<RowId>,
    /// What it holds of the filter's columns.
    pub bounds: Bounds,
    /// The only rows to read.
    pub picked: Option<RowSelection>,
}

/// A row group, and how far it has been read.
pub struct Reading {
    open: Arc<OpenFile>,
    first_id: RowId,
    chunks: Vec<Chunk>,
    /// Whether rows may be passed over, so that those that come bring their numbers.
    has_gaps: bool,
    /// How many rows are selected, how many of them the sieve removed, and how many have come.
    rows: u64,
    removed: Arc<AtomicU64>,
    given: u64,
    decoded_bytes: u64,
    stage: Stage,
}

enum Stage {
    /// The decoder waits for these pieces.
    Fetching(Box<ParquetPushDecoder>, Vec<Piece>),
    Decoding(ParquetRecordBatchReader),
    Done,
}

impl Group {
    /// A fetch takes longer than decoding does, so a small one goes well before its turn.
    pub async fn fetch_early(self) -> Result<Reading> {
        self.begin()?.fetch(EARLY_BYTES).await
    }

    fn begin(self) -> Result<Reading> {
        let OpenFile { reader, opened, roots, index, .. } = &*self.open;
        let (footer, key) = (&opened.footer, &opened.source.key);
        let all_rows = self.ids.end - self.ids.start;
        let mut chunks = footer.chunks(key, self.index, roots)?;
        let selection = self.picked.clone().into_iter().chain(self.pages_that_may_match());
        let selection = selection.reduce(|a, b| a.intersection(&b));
        let rows = selection.as_ref().map_or(all_rows, |it| it.row_count() as u64);
        let test = (rows >= LEAST_SIEVED_ROWS).then(|| reader.sieve.test(&reader.fields)).flatten();
        let filter = test.map(|test| self.row_filter(test));
        let has_gaps = selection.is_some() || filter.is_some();
        let decoded_bytes =
            chunks.iter().map(|chunk| chunk.decoded_bytes).fold(0, u64::saturating_add);
        // Wide rows come in shorter batches, which keeps a column of text within 32-bit offsets.
        let batch_rows = (all_rows.saturating_mul(8 << 20) / decoded_bytes.max(1)) as usize;
        let batch_rows = batch_rows.clamp(1, if reader.is_paced { PACED_ROWS } else { BATCH_ROWS });
        let (filter, removed) = filter.unzip();

        let decoder = decode(key, || {
            let (mut metadata, mut group) = (footer.metadata.clone(), self.index);
            if has_gaps {
                for chunk in &mut chunks {
                    chunk.pages = Pages::of(footer, index.as_ref(), group, chunk);
                }
                let numbered = self.open.counts_ids();
                metadata = paged(footer, group, &chunks, selection.as_ref(), numbered)?;
                group = 0;
            }
            let columns = ProjectionMask::roots(metadata.parquet_schema(), roots.iter().copied());
            let builder = ParquetPushDecoderBuilder::new_with_metadata(metadata)
                .with_row_groups(vec![group])
                .with_projection(columns)
                .with_batch_size(batch_rows)
                .with_max_predicate_cache_size(TESTED_BYTES);
            let builder =
                selection.into_iter().fold(builder, |it, rows| it.with_row_selection(rows));
            filter.into_iter().fold(builder, |it, filter| it.with_row_filter(filter)).build()
        })?;
        let mut reading = Reading {
            first_id: self.ids.start,
            open: self.open,
            chunks,
            has_gaps,
            rows,
            removed: removed.unwrap_or_default(),
            given: 0,
            decoded_bytes,
            stage: Stage::Done,
        };
        reading.stage = reading.advance(Box::new(decoder), Unchecked::default())?;
        Ok(reading)
    }

    /// For each of the filter's columns whose bounds rule out some pages, the rows of the others.
    fn pages_that_may_match(&self) -> impl Iterator<Item = RowSelection> {
        let OpenFile { reader, file, opened, index, filter, .. } = &*self.open;
        self.bounds.0.iter().enumerate().filter_map(move |(at, column)| {
            let field =
                reader.shape.definition().fields.iter().find(|it| it.id == column.column)?;
            let (footer, mut bounds) = (&opened.footer, self.bounds.clone());
            let root = reader.origin(file).find(footer.fields(), 0, field)?;
            let pages = index.as_ref()?.bounds(footer, self.index, root, field)?;
            let matching = pages.into_iter().filter_map(|(rows, page)| {
                bounds.0[at] = page;
                filter.may_match(&bounds).then_some(rows.start as usize..rows.end as usize)
            });
            let rows = (self.ids.end - self.ids.start) as usize;
            let selection = RowSelection::from_consecutive_ranges(matching, rows);
            (selection.row_count() < rows).then_some(selection)
        })
    }

    /// The test as Parquet's decoder wants it, and a count of the rows that it removes.
    fn row_filter(&self, test: Test) -> (RowFilter, Arc<AtomicU64>) {
        let (open, removed) = (self.open.clone(), Arc::<AtomicU64>::default());
        let (origin, footer) = (open.reader.origin(&open.file), &open.opened.footer);
        let roots = test.fields.iter().filter_map(|field| origin.find(footer.fields(), 0, field));
        let columns = ProjectionMask::roots(footer.metadata.parquet_schema(), roots);
        let counter = removed.clone();
        let predicate = ArrowPredicateFn::new(columns, move |stored: RecordBatch| {
            let conform = Conform { origin: open.reader.origin(&open.file), form: Form::Plain };
            let batch = conform.batch(&stored, &test.fields, &test.schema);
            let keep = test.keep(
                &batch.map_err(|error| arrow::error::ArrowError::ExternalError(error.into()))?,
            );
            counter.fetch_add((keep.len() - keep.count_set_bits()) as u64, Relaxed);
            Ok(BooleanArray::from(keep))
        });
        (RowFilter::new(vec![Box::new(predicate)]), removed)
    }
}

impl Reading {
    /// Decodes its first rows. The rest are decoded as they are asked for.
    pub async fn start(self) -> Result<FileBatches> {
        let id = self.open.file.id;
        let (first, rest) = self.fetch(u64::MAX).await?.run(Self::burst).await?;
        let rest = stream::try_unfold(rest, async |rest| match rest.stage {
            Stage::Done => Ok(None),
            _ => rest.run(Self::burst).await.map(Some),
        });
        let bursts = stream::iter([Ok(first)]).chain(rest);
        let batches = bursts.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten();
        Ok(batches.map_ok(move |batch| (id, batch)).boxed())
    }

    /// Gives the decoder what it asks for, until that would come to more than `most_bytes`.
    async fn fetch(mut self, mut most_bytes: u64) -> Result<Self> {
        loop {
            let (decoder, pieces) = match std::mem::replace(&mut self.stage, Stage::Done) {
                Stage::Fetching(decoder, pieces) if bytes_of(&pieces) <= most_bytes => {
                    (decoder, pieces)
                }
                stage => return Ok(Self { stage, ..self }),
            };
            most_bytes -= bytes_of(&pieces);
            let fetched = self.open.opened.fetch(pieces).await?;
            let advance = |it: Self| Ok(Self { stage: it.advance(decoder, fetched)?, ..it });
            self = self.run(advance).await?;
        }
    }

    async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self.open.reader.is_paced {
            return work(self);
        }
        let values = self.rows.saturating_mul(self.chunks.len() as u64);
        compute_apart(self.decoded_bytes.max(values), move || work(self)).await
    }

    fn advance(&self, mut decoder: Box<ParquetPushDecoder>, fetched: Unchecked) -> Result<Stage> {
        let opened = &self.open.opened;
        let (ranges, bytes) = opened.check(fetched)?.into_iter().unzip();
        let next = || decoder.push_ranges(ranges, bytes).and_then(|()| decoder.try_next_reader());
        Ok(match decode(&opened.source.key, next)? {
            DecodeResult::NeedsData(ranges) => Stage::Fetching(decoder, self.pieces(&ranges)?),
            DecodeResult::Data(rows) => Stage::Decoding(rows),
            DecodeResult::Finished => self.finish()?,
        })
    }

    /// What to fetch for some ranges, each of which is a chunk or a page.
    fn pieces(&self, ranges: &[Range<u64>]) -> Result<Vec<Piece>> {
        let (opened, mut pieces, mut covered) = (&self.open.opened, Vec::new(), 0);
        for Chunk { piece: whole, pages, .. } in &self.chunks {
            let Range { start, end } = whole.range;
            let wanted = ranges.iter().filter(|range| start <= range.start && range.end <= end);
            let page = |range: &Range<u64>| {
                Some(pages.as_ref()?.all().find(|page| page.piece.range == *range)?.piece.clone())
            };
            covered += wanted.clone().count();
            // A whole chunk serves later queries too.
            let are_few = |pages: &Vec<Piece>| {
                pages.is_empty()
                    || (bytes_of(pages) <= whole.bytes() / 2 && !opened.has(&whole.range))
            };
            let pages = wanted.map(page).collect::<Option<_>>().filter(are_few);
            pieces.extend(pages.unwrap_or_else(|| vec![whole.clone()]));
        }
        match covered == ranges.len() {
            true => Ok(pieces),
            false => Err(Error::corrupt(&opened.source.key, "its columns overlap")),
        }
    }

    fn burst(mut self) -> Result<(Vec<RecordBatch>, Self)> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let most_bytes = if self.open.reader.is_paced { 1 } else { BURST_BYTES };
        while let (Stage::Decoding(rows), true) = (&mut self.stage, bytes < most_bytes) {
            let key = &self.open.opened.source.key;
            let Some(stored) = decode(key, || rows.next().transpose())? else {
                self.stage = self.finish()?;
                break;
            };
            let ids = self.open.needs_ids.then(|| self.ids(&stored)).transpose();
            let batch = self.open.refine(&stored, ids.map_err(|it| Error::corrupt(key, it))?)?;
            self.given += stored.num_rows() as u64;
            bytes += batch.get_array_memory_size();
            batches.extend((batch.num_rows() > 0).then_some(batch));
        }
        Ok((batches, self))
    }

    /// Parquet's decoder may end early on damaged input, and say nothing.
    fn finish(&self) -> Result<Stage> {
        match self.given + self.removed.load(Relaxed) == self.rows {
            true => Ok(Stage::Done),
            false => Err(Error::corrupt(&self.open.opened.source.key, WRONG_ROWS)),
        }
    }

    fn ids(&self, stored: &RecordBatch) -> Result<Int64Array> {
        let first = self.first_id.cast_signed();
        let column = match (self.open.counts_ids(), self.has_gaps) {
            (true, false) => {
                let rows = self.given..self.given + stored.num_rows() as u64;
                return Ok(Int64Array::from_iter_values(
                    rows.map(|it| first.wrapping_add_unsigned(it)),
                ));
            }
            (true, true) => stored.num_columns().checked_sub(1),
            (false, _) => Origin::File.find(stored.schema_ref().fields(), 0, &ROW_ID_FIELD),
        };
        let ids: Option<&Int64Array> = column.and_then(|it| stored.column(it).as_primitive_opt());
        let ids = ids.ok_or_else(|| invalid(format!("it lacks its row ids, field {ROW_ID}")))?;
        Ok(if self.open.counts_ids() {
            ids.unary(|row| first.wrapping_add(row))
        } else {
            ids.clone()
        })
    }
}

fn bytes_of(pieces: &[Piece]) -> u64 {
    pieces.iter().map(Piece::bytes).fold(0, u64::saturating_add)
}
