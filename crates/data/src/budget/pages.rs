//! The most that a column's pages can come to, by their own headers.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::data_type::ByteArray;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;

use super::BATCH_BYTES;
use crate::nesting::{I32, STRUCT, Thrift};
use crate::width::{fixed_bytes, longest_in_dictionary, longest_row};

/// For a value's two levels.
const LEVEL_BYTES: u64 = 4;
/// A page is held beside the one before it, and the batch that is made of them.
const COPIES_OF_A_PAGE: u64 = 3;

// The fields of a page's header that hold those of each kind of page.
const DATA: i64 = 5;
const DICTIONARY: i64 = 7;
const DATA_V2: i64 = 8;

// Encodings, by their numbers.
const PLAIN_DICTIONARY: u64 = 2;
const DELTA_LENGTHS: u64 = 6;
const DELTA_PREFIXES: u64 = 7;
const RLE_DICTIONARY: u64 = 8;

#[derive(Default)]
struct Header {
    kind: i64,
    unpacked: u64,
    values: u64,
    encoding: u64,
    /// The bytes before those that are compressed.
    levels: u64,
    body: Bytes,
}

impl Header {
    /// Takes one page off some bytes. The decoder goes by a field's number alone, so its kind must agree.
    fn take(bytes: &mut Bytes) -> Option<Self> {
        let (mut thrift, mut header, mut id, mut packed) = (Thrift(bytes), Self::default(), 0, 0);
        let mut stated_kind = None;
        loop {
            match (thrift.field(&mut id)?, id) {
                (0, _) => break,
                (I32, 1) => {
                    stated_kind = [DATA, 0, DICTIONARY, DATA_V2].get(size(&mut thrift)? as usize)
                }
                (I32, 2) => header.unpacked = size(&mut thrift)?,
                (I32, 3) => packed = size(&mut thrift)? as usize,
                (STRUCT, DATA | DICTIONARY | DATA_V2) if header.kind == 0 => {
                    header.kind = id;
                    header.read_details(&mut thrift)?;
                }
                (kind @ I32, 4) | (kind @ STRUCT, 6) | (kind, 9..) => thrift.skip(kind, 0)?,
                _ => return None,
            }
        }
        let start = bytes.len() - thrift.0.len();
        (packed <= thrift.0.len() && stated_kind == Some(&header.kind))
            .then(|| Self { body: bytes.split_to(start + packed).split_off(start), ..header })
    }

    fn read_details(&mut self, thrift: &mut Thrift<'_>) -> Option<()> {
        let (mut id, mut numbers) = (0, [0; 7]);
        let (last_number, has_flag) = match self.kind {
            DATA => (4, false),
            DICTIONARY => (2, true),
            _ => (6, true),
        };
        loop {
            match thrift.field(&mut id)? {
                0 => break,
                I32 if (1..=last_number).contains(&id) => numbers[id as usize] = size(thrift)?,
                1 | 2 if has_flag && id == last_number + 1 => {}
                kind if id > last_number + i64::from(has_flag) => thrift.skip(kind, 0)?,
                _ => return None,
            }
        }
        let encoding = numbers[if self.kind == DATA_V2 { 4 } else { 2 }];
        (self.values, self.encoding, self.levels) = (numbers[1], encoding, numbers[5] + numbers[6]);
        Some(())
    }

    /// Parquet's decoder unpacks these formats to their end, whatever the header has said.
    fn unpacks_further(&self, compression: Compression) -> bool {
        let packed = self.body.get(self.levels as usize..).unwrap_or_default();
        let unpacking: Box<dyn Read> = match compression {
            Compression::GZIP(_) => Box::new(flate2::read::MultiGzDecoder::new(packed)),
            Compression::BROTLI(_) => Box::new(brotli::Decompressor::new(packed, 4096)),
            Compression::LZ4 => Box::new(lz4_flex::frame::FrameDecoder::new(packed)),
            _ => return false,
        };
        io::copy(&mut unpacking.take(self.unpacked + 1), &mut io::sink())
            .is_ok_and(|it| it > self.unpacked)
    }

    fn bytes(&self) -> u64 {
        self.unpacked.max(self.body.len() as u64)
    }
}

fn size(thrift: &mut Thrift<'_>) -> Option<u64> {
    i32::try_from(thrift.signed()?).ok()?.try_into().ok()
}

fn malformed() -> ParquetError {
    ParquetError::General("a page is not as its header says".to_owned())
}

/// What one row takes in a column.
pub struct RowBytes {
    /// Any row.
    pub longest: u64,
    /// Each of many rows, but for the pages that they begin and end in.
    pub in_a_batch: u64,
}

/// Some pages of one column chunk.
pub struct Pages {
    /// Just these pages, one after another.
    file: Arc<Bytes>,
    /// As if it were all of that file.
    column: ColumnChunkMetaData,
    headers: Vec<Header>,
}

impl Pages {
    /// Unpacks none.
    pub fn read(
        file: &impl ChunkReader,
        column: &ColumnChunkMetaData,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Result<Self> {
        let (mut headers, mut parts) = (Vec::new(), Vec::new());
        for Range { start, end } in ranges {
            let mut bytes = file.get_bytes(start, (end - start) as usize)?;
            parts.push(bytes.clone());
            while !bytes.is_empty() {
                headers.push(Header::take(&mut bytes).ok_or_else(malformed)?);
            }
        }
        let all = if let [whole] = &parts[..] { whole.clone() } else { parts.concat().into() };
        let column = (column.clone().into_builder())
            .set_dictionary_page_offset(None)
            .set_data_page_offset(0)
            .set_total_compressed_size(all.len() as i64);
        Ok(Self { file: Arc::new(all), column: column.build()?, headers })
    }

    /// What a decoder holds of them at once.
    pub fn held_bytes(&self) -> u64 {
        let held = |it: &Header| match (it.kind, it.encoding) {
            (DICTIONARY, _) => it.bytes() * 2 + it.values * fixed_bytes(&self.column),
            (_, DELTA_LENGTHS | DELTA_PREFIXES) => it.bytes() * COPIES_OF_A_PAGE + it.values * 8,
            _ => it.bytes() * COPIES_OF_A_PAGE,
        };
        let most = |is_dictionary| {
            self.headers
                .iter()
                .filter(|it| (it.kind == DICTIONARY) == is_dictionary)
                .map(held)
                .max()
        };
        most(true).unwrap_or_default().saturating_add(most(false).unwrap_or_default())
    }

    /// The rows of lists are told apart only if they come to more than `few` bytes in all.
    pub fn row_bytes(&self, few: u64) -> Result<RowBytes> {
        let is_misplaced = |it: &Header| it.kind == DICTIONARY;
        if self.headers.iter().any(|it| it.unpacks_further(self.column.compression()))
            || self.headers.iter().skip(1).any(is_misplaced)
        {
            return Err(malformed());
        }
        let is_text = self.column.column_type() == Type::BYTE_ARRAY;
        let repeated = match self.headers.first() {
            Some(first) if is_text && first.kind == DICTIONARY => {
                let page = self.unpacked()?.get_next_page().ok().flatten();
                page.and_then(|it| longest_in_dictionary(it.buffer())).unwrap_or(first.bytes())
            }
            _ => 0,
        };
        let each_with = |repeated: u64, it: &Header| {
            let text = match it.encoding {
                _ if !is_text => 0,
                PLAIN_DICTIONARY | RLE_DICTIONARY => repeated,
                DELTA_PREFIXES => it.bytes(),
                _ => it.bytes() / it.values.max(1),
            };
            text + fixed_bytes(&self.column) + LEVEL_BYTES
        };
        let each = |it: &Header| each_with(repeated, it);
        let data = || self.headers.iter().filter(|it| matches!(it.kind, DATA | DATA_V2));
        let all = data().map(|it| each(it).saturating_mul(it.values)).fold(0, u64::saturating_add);
        let is_list = self.column.column_descr().max_rep_level() > 0;
        let has_lengths = data().any(|it| matches!(it.encoding, DELTA_LENGTHS | DELTA_PREFIXES));
        let mut longest = if is_list { all } else { data().map(each).max().unwrap_or_default() };
        if has_lengths || is_list && all > few {
            let of_lists = self.longest_list(data().map(each))?;
            longest = if is_list { of_lists } else { longest };
        }
        // That took each item for the dictionary's longest. If there is room to look, it is measured.
        if is_list && repeated > 0 && longest > few {
            let slots = data().map(|it| each_with(0, it) + size_of::<ByteArray>() as u64);
            let slots = self.longest_list(slots)?;
            if slots <= BATCH_BYTES
                && let Some(texts) = longest_row(&self.file, &self.column)
            {
                longest = longest.min(slots + texts);
            }
        }
        Ok(RowBytes { longest, in_a_batch: if all > few { longest } else { 0 } })
    }

    fn unpacked(&self) -> Result<SerializedPageReader<Bytes>> {
        SerializedPageReader::new(self.file.clone(), &self.column, 0, None)
    }

    /// Looks within each data page, whose values take so many bytes each.
    fn longest_list(&self, mut each: impl Iterator<Item = u64>) -> Result<u64> {
        let mut rows = Rows::default();
        for page in self.unpacked()?.filter(|it| !it.as_ref().is_ok_and(Page::is_dictionary_page)) {
            let each = each.next().ok_or_else(malformed)?;
            self.look_within(&page?, each, &mut rows).ok_or_else(malformed)?;
        }
        Ok(rows.longest)
    }

    /// Counts a page's values into their rows. None if it lists more lengths than it has values.
    fn look_within(&self, page: &Page, each: u64, rows: &mut Rows) -> Option<()> {
        let (leaf, mut rest) = (self.column.column_descr(), &page.buffer()[..]);
        let mut levels = |most: i16, length: Option<u32>, encoding| match length {
            Some(length) => rest.split_off(..length as usize),
            None if most == 0 => Some(&[][..]),
            None if encoding != Encoding::RLE => None,
            None => {
                let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
                rest.split_off(..length as usize)
            }
        };
        let (repetitions, _) = match *page {
            Page::DataPage { rep_level_encoding, def_level_encoding, .. } => (
                levels(leaf.max_rep_level(), None, rep_level_encoding)?,
                levels(leaf.max_def_level(), None, def_level_encoding)?,
            ),
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => (
                levels(0, Some(rep_levels_byte_len), Encoding::RLE)?,
                levels(0, Some(def_levels_byte_len), Encoding::RLE)?,
            ),
            Page::DictionaryPage { .. } => return None,
        };
        let (values, mut rest) = (u64::from(page.num_values()), Thrift(rest));
        let lists_of_lengths = match page.encoding() {
            _ if rest.0.is_empty() => 0,
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => 0,
        };
        (0..lists_of_lengths).try_for_each(|_| skip_lengths(&mut rest, values))?;
        match leaf.max_rep_level() {
            0 => Some(()),
            most => rows.count(Thrift(repetitions), u64::from(most.ilog2() + 1), values, each),
        }
    }
}

/// Passes over numbers that are stored by their differences. None if there are more than `most`.
fn skip_lengths(rest: &mut Thrift<'_>, most: u64) -> Option<()> {
    let (block, parts, count) = (rest.unsigned()?, rest.unsigned()?, rest.unsigned()?);
    let (part, mut left) =
        (block.checked_div(parts).filter(|it| *it > 0)?, count.saturating_sub(1));
    rest.signed().filter(|_| count <= most)?;
    while left > 0 {
        rest.signed()?;
        for width in rest.0.split_off(..usize::try_from(parts).ok()?)? {
            let bytes = if left > 0 { part.checked_mul(u64::from(*width))? / 8 } else { 0 };
            rest.0.split_off(..usize::try_from(bytes).ok()?.min(rest.0.len()))?;
            left = left.saturating_sub(part);
        }
    }
    Some(())
}

/// The bytes of a list column's rows so far.
#[derive(Default)]
struct Rows {
    last: u64,
    longest: u64,
}

impl Rows {
    /// Takes in so many repetition levels of this width in bits. A level of 0 begins a row.
    fn count(
        &mut self,
        mut levels: Thrift<'_>,
        width: u64,
        mut left: u64,
        each: u64,
    ) -> Option<()> {
        while left > 0 {
            let run = levels.unsigned()?;
            let (is_packed, length) = (run & 1 == 1, (run >> 1).min(u32::MAX.into()));
            let bytes = if is_packed { length * width } else { width.div_ceil(8) };
            let bytes = levels.0.split_off(..(bytes as usize).min(levels.0.len()))?;
            let count = left.min(if is_packed { bytes.len() as u64 * 8 / width } else { length });
            if is_packed {
                let is_set = |bit: u64| bytes[(bit / 8) as usize] >> (bit % 8) & 1 == 1;
                (0..count).for_each(|n| self.add(!(n * width..(n + 1) * width).any(is_set), each));
            } else if count > 0 && bytes.iter().all(|it| *it == 0) {
                self.add(true, each);
            } else {
                self.add(false, each.saturating_mul(count));
            }
            left -= count;
        }
        Some(())
    }

    fn add(&mut self, begins_row: bool, bytes: u64) {
        self.last = if begins_row { bytes } else { self.last.saturating_add(bytes) };
        self.longest = self.longest.max(self.last);
    }
}
