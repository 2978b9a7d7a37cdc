//! Decodes a Parquet footer, unless its schema is too deep.
//!
//! A footer lists the schema flat, and Parquet's decoder builds the tree by recursion. So the list
//! is walked here first. It is in Thrift's compact protocol.

use ledgerline_format::DEEPEST_NESTING;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader};

/// A list takes two levels of a file's schema. A little more leaves the table to say what is wrong.
const DEEPEST: usize = 2 * DEEPEST_NESTING + 16;

const SCHEMA_FIELD: i64 = 2;
const CHILDREN_FIELD: i64 = 5;
pub const I32: u8 = 5;
const BINARY: u8 = 8;
const LIST: u8 = 9;
pub const STRUCT: u8 = 12;

pub fn decode_metadata(thrift: &[u8]) -> Result<ParquetMetaData> {
    let problem = match Thrift(thrift).schema_depth() {
        None => "its schema cannot be read".to_owned(),
        Some(depth) if depth > DEEPEST => format!("its schema nests more than {DEEPEST} deep"),
        // Given the first schema, the decoder passes over any other.
        Some(_) => match decode_whole(thrift) {
            Ok(metadata) => return Ok(metadata),
            Err(error) => format!(
                "its footer is damaged, or breaks Parquet's format ({error}). If a more lenient \
                 program such as pyarrow reads the file, have that write it again"
            ),
        },
    };
    Err(ParquetError::General(problem))
}

fn decode_whole(thrift: &[u8]) -> Result<ParquetMetaData> {
    let schema = ParquetMetaDataReader::decode_schema(thrift)?;
    let options = ParquetMetaDataOptions::new().with_schema(schema);
    ParquetMetaDataReader::decode_metadata_with_options(thrift, Some(&options))
}

/// What is still to be read. Each method gives none if that is malformed.
pub struct Thrift<'a>(pub &'a [u8]);

impl Thrift<'_> {
    fn schema_depth(&mut self) -> Option<usize> {
        let mut id = 0;
        loop {
            match (self.field(&mut id)?, id) {
                (LIST, SCHEMA_FIELD) => break,
                (0, _) | (_, SCHEMA_FIELD) => return None,
                (kind, _) => self.skip(kind, 0)?,
            }
        }
        // How many children each open group still awaits.
        let (mut open, mut deepest, (elements, _)) = (Vec::<u64>::new(), 0, self.list()?);
        for _ in 0..elements {
            while open.pop_if(|awaited| *awaited == 0).is_some() {}
            if let Some(awaited) = open.last_mut() {
                *awaited -= 1;
            }
            open.push(self.children().filter(|children| *children < elements)?);
            deepest = deepest.max(open.len());
        }
        Some(deepest)
    }

    /// Reads one element. The decoder goes by a field's number alone, so its kind must agree.
    fn children(&mut self) -> Option<u64> {
        let (mut id, mut children) = (0, 0);
        loop {
            match (self.field(&mut id)?, id) {
                (0, _) => return Some(children),
                (I32, CHILDREN_FIELD) => children = self.signed()?.try_into().ok()?,
                (kind @ BINARY, 4)
                | (kind @ I32, 1..=3 | 6..=9)
                | (kind @ STRUCT, 10)
                | (kind, 11..) => {
                    self.skip(kind, 0)?;
                }
                _ => return None,
            }
        }
    }

    /// The kind of a struct's next field, which is 0 at its end. Moves `id` on to that field's.
    pub fn field(&mut self, id: &mut i64) -> Option<u8> {
        let byte = self.byte()?;
        *id = match (byte >> 4, byte & 15) {
            (_, 0) => return Some(0),
            (0, _) => i16::try_from(self.signed()?).ok()?.into(),
            (step, _) => *id + i64::from(step),
        };
        Some(byte & 15)
    }

    /// The length of a list, and the kind of its items.
    fn list(&mut self) -> Option<(u64, u8)> {
        let byte = self.byte()?;
        Some((if byte >> 4 == 15 { self.unsigned()? } else { (byte >> 4).into() }, byte & 15))
    }

    pub fn skip(&mut self, kind: u8, depth: usize) -> Option<()> {
        let bytes = match kind {
            _ if depth > DEEPEST => return None,
            1 | 2 => 0,
            3 => 1,
            4..=6 => return self.unsigned().map(drop),
            7 => 8,
            BINARY => self.unsigned()?,
            LIST => {
                // A boolean has a byte of its own only within a list.
                let (length, kind) = self.list()?;
                return (0..length).try_for_each(|_| self.skip(kind.max(3), depth + 1));
            }
            STRUCT => loop {
                match self.field(&mut 0)? {
                    0 => return Some(()),
                    kind => self.skip(kind, depth + 1)?,
                }
            },
            _ => return None,
        };
        self.0.split_off(..usize::try_from(bytes).ok()?).map(drop)
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn unsigned(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Some(number);
            }
        }
        None
    }

    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed())
    }
}
