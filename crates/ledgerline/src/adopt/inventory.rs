//! What a source holds, in terms that all formats share, and how its objects are read.

use std::fmt::Display;
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::Fields;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_data::Source;
use ledgerline_format::{
    Bounds, ColumnBounds, ColumnId, DataFile, Field, IdSet, Location, Matching, Transform, Type,
    Value,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::AdoptReport;
use crate::{Definition, Error, Lake, Result, TableId, invalid};

/// How many footers or deletion vectors are read at once.
pub const FILES_AT_ONCE: usize = 256;
/// The same for a format's own metadata, which may be large.
pub const METADATA_AT_ONCE: usize = 16;

/// The present state of a source.
pub struct Inventory {
    pub format: &'static str,
    pub root: String,
    pub source: String,
    pub version: Option<i64>,
    /// An id above zero is the source's own, and its files may have it. Others are for now.
    pub fields: Vec<Field>,
    pub matching: Matching,
    pub names: Vec<(ColumnId, String)>,
    /// The columns whose values files may lack, and that their bounds hold exactly.
    pub constants: Vec<ColumnId>,
    pub partitions: Vec<(ColumnId, Transform)>,
    pub key: Vec<ColumnId>,
    pub files: Vec<Entry>,
    /// If every footer has been read: each distinct set of columns, with the index of a file that has it.
    pub known_columns: Vec<(usize, Fields)>,
    pub warnings: Vec<String>,
}

/// One of a source's files.
pub struct Entry {
    pub file: DataFile,
    /// Its values of some of the source's partitions, each by its index there.
    pub partitions: Vec<(usize, Option<Value>)>,
    /// The positions of its deleted rows.
    pub deleted: IdSet,
}

impl Entry {
    pub fn new(uri: String, bytes: u64, rows: u64, bounds: Bounds) -> Self {
        let location = Location::Imported(uri);
        let file = DataFile {
            location,
            bytes,
            rows,
            revision: 0,
            bounds,
            stored_ids: None,
            amends: false,
        };
        Self { file, partitions: Vec::new(), deleted: IdSet::new() }
    }

    pub fn uri(&self) -> &str {
        if let Location::Imported(uri) = &self.file.location { uri } else { "" }
    }

    /// Says that every row has this value in a column.
    pub fn set_constant(&mut self, field: &Field, value: Option<Value>) -> Result<()> {
        if matches!(value, Some(Value::Float(float)) if float.is_nan()) {
            return Err(refuse(format!("NaN as a value of the partition {:?}", field.name)));
        }
        self.file.bounds.0.retain(|bounds| bounds.column != field.id);
        self.file.bounds.0.push(exactly(field.id, value));
        Ok(())
    }
}

pub fn exactly(column: ColumnId, value: Option<Value>) -> ColumnBounds {
    let (nulls, values) = (value.is_none(), value.is_some());
    ColumnBounds { column, min: value.clone(), max: value, nulls, values }
}

/// The type `decimal(precision, scale)`.
pub fn decimal(name: &str) -> Option<Type> {
    let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
    let (precision, scale): (u8, u8) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
    let is_valid = (1..=38).contains(&precision) && scale <= precision;
    is_valid.then_some(Type::Decimal { precision, scale: scale.cast_signed() })
}

/// Whether a table can be partitioned by a column.
pub fn can_partition(field: &Field) -> bool {
    let is_nested = ledgerline_data::arrow_type(&field.kind).is_nested();
    !is_nested && !matches!(field.kind, Type::Float32 | Type::Float64)
}

impl Inventory {
    pub fn report(&self, definition: &Definition) -> AdoptReport {
        let owned = definition.adoption.as_ref().is_some_and(|adoption| adoption.owned);
        let risk = match owned {
            true => {
                "this lake's cleanup will delete the source's files: do not use the source again"
            }
            false => {
                "the files still belong to the source, and its vacuum could delete them: turn that \
                 off, and once the source is retired adopt again with `own`"
            }
        };
        AdoptReport {
            format: self.format,
            source_version: self.version,
            files: self.files.len() as u64,
            rows: self
                .files
                .iter()
                .map(|it| it.file.rows - it.deleted.len())
                .fold(0, u64::saturating_add),
            owned,
            warnings: [risk.to_owned()].into_iter().chain(self.warnings.clone()).collect(),
            ..AdoptReport::default()
        }
    }
}

/// The error for something that a table cannot represent.
pub fn refuse(what: impl Display) -> Error {
    Error::Unsupported(format!("nothing was adopted, as a table cannot take {what}"))
}

/// The error for an object of the source that makes no sense.
pub fn malformed(uri: &str, problem: impl Display) -> Error {
    invalid(format!("nothing was adopted, as {uri} cannot be read: {problem}"))
}

/// A source can be damaged without the lake being corrupt.
pub fn unreadable(error: Error) -> Error {
    if let Error::Corrupt { key, problem } = &error { malformed(key, problem) } else { error }
}

/// The spelling that a lake uses for a URI in another format's metadata.
pub fn normal(uri: &str) -> String {
    match uri.split_once(':') {
        Some(("file", path)) => format!("/{}", path.trim_start_matches('/')),
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        _ => uri.to_owned(),
    }
}

/// Some top-level columns of a Parquet file in memory.
pub fn batches<'a>(
    uri: &'a str,
    file: Bytes,
    columns: &[&str],
) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<'a>> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).map_err(|e| malformed(uri, e))?;
    let roots = builder.schema().fields().iter().enumerate();
    let roots = roots.filter(|(_, field)| columns.contains(&field.name().as_str()));
    let mask = ProjectionMask::roots(builder.parquet_schema(), roots.map(|(index, _)| index));
    let reader = builder.with_projection(mask).build().map_err(|error| malformed(uri, error))?;
    Ok(reader.map(move |batch| batch.map_err(|error| malformed(uri, error))))
}

/// Runs long decoding beside the tasks that wait for the network.
pub async fn decode<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let failed = |_| invalid("nothing was adopted, as the source's metadata cannot be decoded");
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}

/// The way to a source's objects.
#[derive(Clone, Copy)]
pub struct Store<'a> {
    pub lake: &'a Lake,
    pub progress: &'a (dyn Fn(u64, u64) + Sync),
}

impl<'a> Store<'a> {
    pub fn source(self, uri: &str) -> Result<Source> {
        self.lake.source(TableId(0), &Location::Imported(uri.to_owned()))
    }

    pub async fn find(self, uri: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let Source { objects, key, .. } = self.source(uri)?;
        Ok(objects.get(&key, range, Hedging::Normal).await?.map(|object| object.bytes))
    }

    pub async fn get(self, uri: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.find(uri, range).await?.ok_or_else(|| malformed(uri, "it is missing"))
    }

    /// Runs reads side by side, gives their results in order, and tells of the progress.
    pub fn each<T, F: Future<Output = Result<T>>>(
        self,
        at_once: usize,
        reads: Vec<F>,
    ) -> impl Stream<Item = Result<T>> + Unpin + use<'a, T, F> {
        let (total, mut done) = (reads.len() as u64, 0);
        stream::iter(reads).buffered(at_once).inspect_ok(move |_| {
            done += 1;
            (self.progress)(done, total);
        })
    }
}
