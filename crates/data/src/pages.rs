//! The list of a file's pages, by which a few rows are read without their whole row group.
//!
//! It lies in the footer, under the footer's checksum. Parquet's own offset index has no checksums,
//! and does not say which pages need the dictionary.

use std::ops::Range;

use crc32c::crc32c;
use itertools::Itertools;
use parquet::arrow::arrow_writer::ArrowColumnChunk;
use parquet::basic::{Encoding, PageType};
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue, ParquetMetaData};
use parquet::file::page_index::offset_index::PageLocation;

const KEY: &str = "ledgerline.pages";

/// The length of each page of a column chunk, and its rows. A dictionary comes first, and its rows
/// are those of the pages that need it.
#[derive(Debug, Default)]
pub struct Outline(Vec<(u64, u64)>);

impl Outline {
    /// Takes the offset index out of a chunk that has just been encoded.
    pub fn take(chunk: &mut ArrowColumnChunk) -> Self {
        let close = chunk.close_mut();
        let Some(index) = close.offset_index.take() else { return Self::default() };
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
        Self(dictionary.into_iter().chain(lengths().zip(rows)).collect())
    }

    fn text(&self, mut chunk: &[u8]) -> String {
        let mut pages = self.0.iter().map(|(length, rows)| {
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
    /// Where it lies in the file.
    pub bytes: Range<u64>,
    /// The rows of its row group that cannot be read without it.
    rows: Range<u64>,
    pub checksum: u32,
}

impl Page {
    /// Whether it is needed for any of some ascending rows.
    pub fn is_needed(&self, rows: &[u64]) -> bool {
        let next = rows.get(rows.partition_point(|row| *row < self.rows.start));
        next.is_some_and(|row| self.rows.contains(row))
    }
}

/// The pages of one column chunk.
#[derive(Debug)]
pub struct Pages {
    pub dictionary: Option<Page>,
    pub data: Vec<Page>,
}

impl Pages {
    /// Those of the file's `index`th chunk, if it lists them and they fill `bytes` and `rows`.
    pub fn of(
        metadata: &ParquetMetaData,
        (index, column): (usize, &ColumnChunkMetaData),
        bytes: &Range<u64>,
        rows: u64,
    ) -> Option<Self> {
        let mut pairs = metadata.file_metadata().key_value_metadata().into_iter().flatten();
        let text = pairs.find(|pair| pair.key == KEY)?.value.as_deref()?.split(';').nth(index)?;
        let (mut pages, mut offset, mut row) =
            (Self { dictionary: None, data: Vec::new() }, bytes.start, 0_u64);
        for (place, text) in text.split(',').enumerate() {
            let numbers = text.split(' ').map(|number| u32::from_str_radix(number, 16).ok());
            let (length, count, checksum) = numbers.collect_tuple()?;
            let page = Page {
                bytes: offset..offset.checked_add(length?.into())?,
                rows: row..row.checked_add(count?.into())?,
                checksum: checksum?,
            };
            offset = page.bytes.end;
            if place == 0 && column.dictionary_page_offset().is_some() {
                pages.dictionary = Some(page);
            } else {
                row = page.rows.end;
                pages.data.push(page);
            }
        }
        (offset == bytes.end && row == rows).then_some(pages)
    }

    /// Its data pages, as Parquet's reader wants them.
    pub fn locations(&self) -> Vec<PageLocation> {
        let location = |Page { bytes, rows, .. }: &Page| PageLocation {
            offset: bytes.start.cast_signed(),
            compressed_page_size: (bytes.end - bytes.start) as i32,
            first_row_index: rows.start.cast_signed(),
        };
        self.data.iter().map(location).collect()
    }
}
