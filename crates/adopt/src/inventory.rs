//! What a source holds, in terms that all formats share. No I/O.

use std::fmt::Display;

use ledgerline::Error;
use ledgerline_format::adoption::StoredField;
use ledgerline_format::{ColumnId, Field, IdSet, Transform, Type, Value};
use serde::de::DeserializeOwned;

use crate::settings::Settings;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Format {
    Delta,
    Iceberg,
    #[default]
    Hive,
}

impl Format {
    pub fn name(self) -> &'static str {
        match self {
            Self::Delta => "delta",
            Self::Iceberg => "iceberg",
            Self::Hive => "hive",
        }
    }
}

/// A column, and how a partition's value follows from it.
pub type Partition = (ColumnId, Transform);

/// The present state of a source.
#[derive(Default)]
pub struct Inventory {
    pub format: Format,
    pub root: String,
    /// Tells it from any other source.
    pub source: String,
    pub version: Option<i128>,
    /// The sequence number and the time of an Iceberg metadata file, or a Delta version and 0. A caller
    /// may name an older file or copy after a newer one.
    pub order: Option<(i64, i64)>,
    /// An id above zero is the source's own, and its files may have it. Others are provisional.
    pub fields: Vec<Field>,
    /// The highest id that the source has ever given a field, if it says.
    pub last_id: ColumnId,
    /// How those fields are found in files.
    pub stored: Vec<StoredField>,
    /// The columns that have some value other than null in a file that lacks them.
    pub defaulted: Vec<ColumnId>,
    pub partitions: Vec<Partition>,
    /// In words, those that are not of a column and a transform which a table knows.
    pub other_partitions: Vec<String>,
    pub settings: Settings,
    /// Properties that the table is to keep for the next adoption.
    pub notes: Vec<(String, String)>,
    pub key: Vec<ColumnId>,
    pub files: Vec<Entry>,
    pub warnings: Vec<String>,
}

/// One of a source's files.
#[derive(Default)]
pub struct Entry {
    pub uri: String,
    pub bytes: u64,
    /// How many rows it holds, if the source says.
    pub rows: Option<u64>,
    /// Its value of each partition. None is null.
    pub partitions: Vec<(Partition, Option<Value>)>,
    /// The positions of its deleted rows.
    pub deleted: IdSet,
}

/// The names of the fields that have no type, and so only nulls. A table leaves them out.
#[derive(Default)]
pub struct Untyped(pub Vec<String>);

impl Untyped {
    pub fn warning(&self) -> Option<String> {
        let names = Some(&self.0).filter(|names| !names.is_empty())?;
        Some(format!("fields with no type hold only nulls, and are left out: {names:?}"))
    }
}

/// Reads an object of the source. The error names the field that is at fault.
pub fn from_json<T: DeserializeOwned>(uri: &str, json: &[u8]) -> Result<T, Error> {
    let mut json = serde_json::Deserializer::from_slice(json);
    let read = serde_path_to_error::deserialize(&mut json).map_err(|why| malformed(uri, why))?;
    json.end().map(|()| read).map_err(|why| malformed(uri, why))
}

/// The type `decimal(precision, scale)`.
pub fn decimal(name: &str) -> Option<Type> {
    let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
    let (precision, scale): (u8, u8) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
    let is_valid = (1..=38).contains(&precision) && scale <= precision;
    is_valid.then_some(Type::Decimal { precision, scale: scale.cast_signed() })
}

/// Whether a column can be a table's partition, or part of its key.
pub fn is_comparable(field: &Field) -> bool {
    let is_nested = ledgerline_data::arrow_type(&field.kind).is_nested();
    !is_nested && !matches!(field.kind, Type::Float32 | Type::Float64)
}

/// The error for something that a table cannot represent.
pub fn refuse(what: impl Display) -> Error {
    Error::Unsupported(format!("nothing was adopted, as a table cannot take {what}"))
}

/// The error for a file that the table would misread.
pub fn misfit(uri: &str, why: impl Display) -> Error {
    Error::Unsupported(format!("nothing was adopted, as {uri} does not fit: {why}"))
}

/// The error for an object of the source that makes no sense.
pub fn malformed(uri: &str, problem: impl Display) -> Error {
    Error::InvalidInput(format!("nothing was adopted, as {uri} cannot be read: {problem}"))
}

/// A source can be damaged without the lake being corrupt.
pub fn unreadable(error: Error) -> Error {
    if let Error::Corrupt { key, problem } = &error { malformed(key, problem) } else { error }
}

/// The spelling that a lake knows for a URI in another format's metadata.
pub fn normal(uri: &str) -> String {
    match uri.split_once(':') {
        Some(("file", path)) => format!("/{}", path.trim_start_matches('/')),
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        _ => uri.to_owned(),
    }
}
