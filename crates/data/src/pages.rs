//! A file's pages, by which some rows are read without their whole row group.
//!
//! Parquet's page index gives each page's bounds, and for another engine's file its place. Our own
//! files also list their pages in the footer, since that index has no checksums of pages, and does
//! not say which need the dictionary.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field as ArrowField};
use bytes::Bytes;
use crc32c::crc32c;
use itertools::Itertools;
use ledgerline_format::{ColumnBounds, Error, Field, Result};
use parquet::arrow::RowNumber;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, RowSelection};
use parquet::arrow::arrow_writer::ArrowColumnChunk;
use parquet::basic::{Encoding, PageType};
use parquet::errors::ParquetError;
use parquet::file::metadata::page_index::PageIndexBuilder;
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue, ParquetMetaData};
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::{OffsetIndexMetaData, PageLocation};

use crate::fetch::{Opened, Piece};
use crate::footer::{Chunk, Footer, arrow_metadata};
use crate::work::decode;
use crate::{ROW_ID_COLUMN, checksums, stats};

/// A longer page index is not read.
const MOST_INDEX_BYTES: u64 = 16 << 20;
const KEY: &str = "ledgerline.pages";

/// The length of each page of a column chunk, and its rows. A dictionary's rows
/// are those of the pages that need it.
#[derive(Debug, Default)]
pub struct Outline {
    dictionary: Option<(u64, u64)>,
    data: Vec<(u64, u64)>,
}

impl Outline {
    /// That of a chunk that has just been encoded.
    pub fn of(chunk: &ArrowColumnChunk) -> Self {
        let close = chunk.close();
        let Some(index) = &close.offset_index else { return Self::default() };
        let (pages, column) = (index.page_locations(), &close.metadata);
        let firsts = pages.iter().map(|page| page.first_row_index.unsigned_abs());
        let firsts = Vec::from_iter(firsts.chain([close.rows_written]));
        let lengths =
            || pages.iter().map(|page| u64::from(page.compressed_page_size.unsigned_abs()));
        // A writer whose dictionary has grown too large writes all further pages without it.
        let plain = column.page_encoding_stats().into_iter().flatten().filter(|stats| {
            stats.page_type != PageType::DICTIONARY_PAGE
                && !matches!(stats.encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY)
        });
        let plain: usize = plain.map(|stats| stats.count.unsigned_abs() as usize).sum();
        let dictionary = column.dictionary_page_offset().map(|_| {
            let length = column.compressed_size().unsigned_abs() - lengths().sum::<u64>();
            (length, firsts[pages.len().saturating_sub(plain)])
        });
        let rows = firsts.iter().tuple_windows().map(|(first, next)| next - first);
        Self { dictionary, data: lengths().zip(rows).collect() }
    }

    pub fn has_several_pages(&self) -> bool {
        self.data.len() > 1
    }

    fn text(&self, mut chunk: &[u8]) -> String {
        let mut pages = self.dictionary.iter().chain(&self.data).map(|(length, rows)| {
            let page = chunk.split_off(..*length as usize).unwrap_or_default();
            format!("{length:x} {rows:x} {:x}", crc32c(page))
        });
        pages.join(",")
    }
}

/// The footer's entry for a file with these chunks.
pub fn entry<'a>(chunks: impl Iterator<Item = (Outline, &'a [u8])>) -> KeyValue {
    KeyValue::new(KEY.to_owned(), chunks.map(|(outline, bytes)| outline.text(bytes)).join(";"))
}

/// One page, or a dictionary.
#[derive(Clone, Debug)]
pub struct Page {
    pub piece: Piece,
    /// The rows of its row group that cannot be read without it.
    rows: Range<u64>,
}

/// The pages of one column chunk.
#[derive(Debug)]
pub struct Pages {
    dictionary: Option<Page>,
    data: Vec<Page>,
}

impl Pages {
    /// Those of a chunk of a row group, if the file says, and they fill the chunk and the group.
    pub fn of(
        footer: &Footer,
        index: Option<&PageIndex>,
        group: usize,
        chunk: &Chunk,
    ) -> Option<Self> {
        let metadata = footer.metadata.metadata();
        let (column, rows) = column_of(metadata, group, chunk.leaf)?;
        let pages = if footer.has_checksums {
            let place = group * footer.metadata.parquet_schema().num_columns() + chunk.leaf;
            Self::listed(checksums::entry(metadata, KEY)?.split(';').nth(place)?, column, chunk)?
        } else {
            Self::indexed(index?.offsets(column)?.page_locations(), rows, chunk)?
        };
        let bytes = pages.all().map(|page| &page.piece.range);
        let is_sound = fills(bytes, &chunk.piece.range)
            && fills(pages.data.iter().map(|page| &page.rows), &(0..rows));
        is_sound.then_some(pages)
    }

    fn listed(text: &str, column: &ColumnChunkMetaData, chunk: &Chunk) -> Option<Self> {
        let (mut pages, mut offset, mut row) =
            (Self { dictionary: None, data: Vec::new() }, chunk.piece.range.start, 0_u64);
        for (place, text) in text.split(',').enumerate() {
            let numbers = text.split(' ').map(|number| u32::from_str_radix(number, 16).ok());
            let (length, count, checksum) = numbers.collect_tuple()?;
            let range = offset..offset.checked_add(length?.into())?;
            offset = range.end;
            let piece = Piece { range, checksum: Some(checksum?), is_page: true };
            let page = Page { piece, rows: row..row.checked_add(count?.into())? };
            if place == 0 && column.dictionary_page_offset().is_some() {
                pages.dictionary = Some(page);
            } else {
                row = page.rows.end;
                pages.data.push(page);
            }
        }
        Some(pages)
    }

    fn indexed(locations: &[PageLocation], rows: u64, chunk: &Chunk) -> Option<Self> {
        let page =
            |range, rows| Page { piece: Piece { range, checksum: None, is_page: true }, rows };
        let data = locations.iter().zip(rows_of(locations, rows)).map(|(it, rows)| {
            let start = it.offset.unsigned_abs();
            page(start..start + u64::from(it.compressed_page_size.unsigned_abs()), rows)
        });
        let before = chunk.piece.range.start..locations.first()?.offset.unsigned_abs();
        let dictionary = (!before.is_empty()).then(|| page(before, 0..rows));
        Some(Self { dictionary, data: data.collect() })
    }

    pub fn all(&self) -> impl Iterator<Item = &Page> {
        self.dictionary.iter().chain(&self.data)
    }

    fn offset_index(&self) -> OffsetIndexMetaData {
        let location = |Page { piece, rows }: &Page| PageLocation {
            offset: piece.range.start.cast_signed(),
            compressed_page_size: piece.bytes() as i32,
            first_row_index: rows.start.cast_signed(),
        };
        let page_locations = self.data.iter().map(location).collect();
        OffsetIndexMetaData { page_locations, unencoded_byte_array_data_bytes: None }
    }
}

/// A column chunk, and the rows of its group.
fn column_of(
    metadata: &ParquetMetaData,
    group: usize,
    leaf: usize,
) -> Option<(&ColumnChunkMetaData, u64)> {
    let group = metadata.row_groups().get(group)?;
    Some((group.columns().get(leaf)?, group.num_rows().unsigned_abs()))
}

/// The rows of each page, in a row group of so many.
fn rows_of(locations: &[PageLocation], rows: u64) -> impl Iterator<Item = Range<u64>> {
    let firsts = locations.iter().map(|page| page.first_row_index.unsigned_abs());
    firsts.chain([rows]).tuple_windows().map(|(first, next)| first..next)
}

/// Whether ranges follow each other from one end of `whole` to the other, and none is empty.
fn fills<'a>(mut ranges: impl Iterator<Item = &'a Range<u64>>, whole: &Range<u64>) -> bool {
    let next =
        |end, range: &Range<u64>| (range.start == end && !range.is_empty()).then_some(range.end);
    ranges.try_fold(whole.start, next) == Some(whole.end)
}

/// A file of just one of this one's row groups, with which a decoder asks only for the pages of
/// `chunks` that it needs. If `is_numbered`, a last column has each row's number in the group.
pub fn paged(
    footer: &Footer,
    group: usize,
    chunks: &[Chunk],
    selection: Option<&RowSelection>,
    is_numbered: bool,
) -> Result<ArrowReaderMetadata, ParquetError> {
    let metadata = footer.metadata.metadata();
    let mut group = metadata.row_group(group).clone().into_builder().set_ordinal(0).build()?;
    let mut index = PageIndexBuilder::new(1, group.num_columns());
    let skipped = selection.and_then(|it| it.iter().next()).filter(|first| first.skip);
    let first_row = skipped.map_or(0, |skipped| skipped.row_count as u64);
    for (leaf, pages) in chunks.iter().filter_map(|it| Some((it.leaf, it.pages.as_ref()?))) {
        if let Some(unused) = pages.dictionary.as_ref().filter(|it| it.rows.end <= first_row) {
            let column = &mut group.columns_mut()[leaf];
            let bytes = column.compressed_size() - unused.piece.bytes().cast_signed();
            let without = column.clone().into_builder().set_dictionary_page_offset(None);
            let without = without.set_data_page_offset(unused.piece.range.end.cast_signed());
            *column = without.set_total_compressed_size(bytes).build()?;
        }
        index.try_put_offset_index(pages.offset_index(), 0, leaf)?;
    }
    let paged = ParquetMetaData::new(metadata.file_metadata().clone(), vec![group]).into_builder();
    let paged = paged.set_page_index(Some(Arc::new(index.try_build()?))).build();
    let number =
        || ArrowField::new(ROW_ID_COLUMN, DataType::Int64, false).with_extension_type(RowNumber);
    let numbers = Vec::from_iter(is_numbered.then(|| number().into()));
    arrow_metadata(paged, ArrowReaderOptions::new().with_virtual_columns(numbers)?)
}

/// Parquet's page index of a file, each part of which is decoded when it is needed.
#[derive(Debug)]
pub struct PageIndex {
    start: u64,
    bytes: Bytes,
}

impl PageIndex {
    /// None if the file has none. It usually came with the footer.
    pub async fn read(file: &Opened) -> Result<Option<Self>> {
        let (footer, metadata) = (&file.footer, file.footer.metadata.metadata());
        let columns = metadata.row_groups().iter().flat_map(|group| group.columns());
        let starts = columns.flat_map(|it| [it.column_index_offset(), it.offset_index_offset()]);
        let Some(start) = starts.flatten().map(i64::unsigned_abs).min() else { return Ok(None) };
        let checksum = checksums::of_index(metadata).filter(|_| footer.has_checksums);
        if start >= footer.start || footer.start - start > MOST_INDEX_BYTES {
            return Ok(None);
        }
        let piece = Piece { range: start..footer.start, checksum, is_page: false };
        Ok(file.read(vec![piece]).await?.pop().map(|(_, bytes)| Self { start, bytes }))
    }

    fn part(&self, range: Range<u64>) -> Option<&[u8]> {
        let within = |offset: u64| offset.checked_sub(self.start).map(|at| at as usize);
        self.bytes.get(within(range.start)?..within(range.end)?)
    }

    fn offsets(&self, column: &ColumnChunkMetaData) -> Option<OffsetIndexMetaData> {
        let part = self.part(column.offset_index_range()?)?;
        decode("", || decode_offset_index(part)).ok()
    }

    /// The rows of each page of the top-level column `root` in a row group, and what they hold.
    pub fn bounds(
        &self,
        footer: &Footer,
        group: usize,
        root: usize,
        field: &Field,
    ) -> Option<Vec<(Range<u64>, ColumnBounds)>> {
        let metadata = footer.metadata.metadata();
        let statistics = stats::Column::of(metadata, root, &footer.fields()[root], field)?;
        let (column, rows) = column_of(metadata, group, statistics.leaf)?;
        let pages = Vec::from_iter(rows_of(self.offsets(column)?.page_locations(), rows));
        let part =
            self.part(column.column_index_range()?).filter(|_| fills(pages.iter(), &(0..rows)))?;
        let bounds = || {
            let index = decode_column_index(part, column.column_type()).ok();
            Ok::<_, Error>(index.and_then(|index| statistics.by_page(column, index, &pages)))
        };
        let bounds = decode("", bounds).ok()??;
        Some(pages.into_iter().zip(bounds).collect())
    }
}
