//! How many rows of a row group to decode at once.
//!
//! The length of its pages does not tell: a value that repeats is stored once, however long it is.

use std::sync::Arc;

use parquet::arrow::ProjectionMask;
use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::ByteArrayType;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::memory;

/// What a batch takes on average. This also keeps a column of text within 32-bit offsets.
const USUAL_BYTES: u64 = 8 << 20;
/// What it takes if its rows all have the longest of the values that repeat.
const MOST_BYTES: u64 = 64 << 20;

/// Rows longer than this leave gaps in the heap.
const LONG_ROW_BYTES: u64 = 128 << 10;
/// In a column of lists that may come to more than this, the longest row is looked for.
const LONG_LISTS_BYTES: u64 = 256 << 20;

/// At least one. Fails if a row has more text in one column than any batch can hold.
pub fn rows_at_once(
    file: &Arc<impl ChunkReader + 'static>,
    group: &RowGroupMetaData,
    wanted: &ProjectionMask,
) -> Result<usize> {
    let (mut usual, mut most, mut is_measured) = (0_u64, 0_u64, true);
    let rows = group.num_rows().unsigned_abs().max(1);
    let columns = group.columns().iter().enumerate();
    for (_, column) in columns.filter(|(leaf, _)| wanted.leaf_included(*leaf)) {
        let values = column.num_values().unsigned_abs();
        let text = column.unencoded_byte_array_data_bytes().map(i64::unsigned_abs);
        let fixed = values.saturating_mul(fixed_bytes(column));
        let stored = column.uncompressed_size().unsigned_abs();
        usual = usual.saturating_add(stored.max(fixed.saturating_add(text.unwrap_or_default())));
        if column.column_type() == Type::BYTE_ARRAY && text.is_none_or(|it| it > USUAL_BYTES) {
            // A page that cannot be read is for the decoder to report.
            let longest = longest_repeated(file, column, text.is_none()).unwrap_or_default();
            let mut bytes = values.saturating_mul(longest);
            // A few of the rows may have all the items.
            if column.column_descr().max_rep_level() > 0 && text.unwrap_or(bytes) > LONG_LISTS_BYTES
            {
                let row = longest_row(file, column).unwrap_or_default();
                if i32::try_from(row).is_err() {
                    return Err(ParquetError::General("a row has over 2 GiB in one column".into()));
                }
                bytes = bytes.max(rows.saturating_mul(row));
            }
            most = most.saturating_add(bytes);
            is_measured &= text.is_some();
        }
    }
    let bytes = usual.max(if is_measured { 0 } else { most });
    if bytes > MOST_BYTES && bytes / rows > LONG_ROW_BYTES {
        memory::keep_no_large_blocks();
    }
    let within = |budget: u64, bytes: u64| budget / bytes.div_ceil(rows).max(1);
    Ok(within(USUAL_BYTES, usual).min(within(MOST_BYTES, most)).max(1) as usize)
}

pub fn fixed_bytes(column: &ColumnChunkMetaData) -> u64 {
    match column.column_type() {
        Type::BOOLEAN => 1,
        Type::INT32 | Type::FLOAT | Type::BYTE_ARRAY => 4,
        Type::INT64 | Type::DOUBLE | Type::INT96 => 8,
        Type::FIXED_LEN_BYTE_ARRAY => column.column_descr().type_length().unsigned_abs().into(),
    }
}

/// The longest value of a column's dictionary. Where each value may begin as the one before does,
/// and the file does not say what they come to, it is the longest page.
fn longest_repeated(
    file: &Arc<impl ChunkReader + 'static>,
    column: &ColumnChunkMetaData,
    is_unmeasured: bool,
) -> Option<u64> {
    let has = |encoding| column.encodings().any(|it| it == encoding);
    let shares_prefixes = is_unmeasured && has(Encoding::DELTA_BYTE_ARRAY);
    if !(shares_prefixes || has(Encoding::RLE_DICTIONARY) || has(Encoding::PLAIN_DICTIONARY)) {
        return None;
    }
    let (mut pages, mut longest) =
        (SerializedPageReader::new(file.clone(), column, 0, None).ok()?, 0);
    while let Ok(Some(page)) = pages.get_next_page() {
        if let Page::DictionaryPage { buf, .. } = &page {
            longest = longest.max(longest_in_dictionary(buf)? as usize);
        } else if page.encoding() == Encoding::DELTA_BYTE_ARRAY {
            longest = longest.max(page.buffer().len());
        }
        if !shares_prefixes {
            break;
        }
    }
    Some(longest as u64)
}

pub fn longest_in_dictionary(mut rest: &[u8]) -> Option<u64> {
    let mut longest = 0;
    while let Some((length, after)) = rest.split_first_chunk() {
        let (value, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        (longest, rest) = (longest.max(value.len()), after);
    }
    Some(longest as u64)
}

/// What the texts of the longest row come to. They are not copied out of their pages here.
pub fn longest_row(
    file: &Arc<impl ChunkReader + 'static>,
    column: &ColumnChunkMetaData,
) -> Option<u64> {
    let pages = Box::new(SerializedPageReader::new(file.clone(), column, 0, None).ok()?);
    let mut rows = ColumnReaderImpl::<ByteArrayType>::new(column.column_descr_ptr(), pages);
    let (mut defined, mut repeated, mut texts, mut longest) = (vec![], vec![], vec![], 0);
    while rows.read_records(1, Some(&mut defined), Some(&mut repeated), &mut texts).ok()?.2 > 0 {
        longest = longest.max(texts.drain(..).map(|text| text.len() as u64).sum());
        defined.clear();
        repeated.clear();
    }
    Some(longest)
}
