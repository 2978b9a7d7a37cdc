//! A Parquet file in a bucket, and what its footer says.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::{Fields, SchemaRef};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{ColumnBounds, DataFile, Error, Field, Location, Result};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    FileMetaData, FooterTail, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};

use crate::conform::{Conform, Origin};
use crate::fetch::{Opened, Piece, tail_bytes};
use crate::int96::int96_as_microseconds;
use crate::pages::{PageIndex, Pages};
use crate::types::Form;
use crate::work::decode;
use crate::{Shape, adopted, checksums, invalid, stats};

/// A file up to this long is read with one request, whatever is wanted of it.
pub const SMALL_FILE_BYTES: u64 = 2 << 20;
/// Bounds the memory that checking a file takes.
const CHUNKS_AT_ONCE: usize = 4;

pub const WRONG_ROWS: &str = "a row group has the wrong number of rows";

/// Where a file's bytes are.
#[derive(Clone, Debug)]
pub struct Source {
    /// Its bucket, which for an imported file is not the lake's.
    pub objects: Objects,
    /// Its key there.
    pub key: String,
    /// Present for a small file that need not be an object of its own.
    pub whole: Option<Whole>,
}

/// Gives the key of the object in which a file lies, and all of that file.
pub type Whole = Shared<BoxFuture<'static, Result<(String, Bytes)>>>;

impl Source {
    /// The object at `key`.
    pub fn new(objects: Objects, key: String) -> Self {
        Self { objects, key, whole: None }
    }

    /// The end of a file of this length, or all of a small one.
    pub(crate) async fn tail(&mut self, length: u64) -> Result<Bytes> {
        let Some(whole) = self.whole.take() else {
            return self.get(length - tail_bytes(length)..length, length).await;
        };
        let content;
        (self.key, content) = whole.await?;
        self.check_length(content.len() as u64 == length, length).map(|()| content)
    }

    /// A range of a file of this length that is an object of its own.
    pub(crate) async fn get(&self, range: Range<u64>, length: u64) -> Result<Bytes> {
        let wanted = range.end - range.start;
        let object = self.objects.get(&self.key, Some(range), Hedging::Normal).await?;
        let object = object.ok_or_else(|| Error::missing(&self.key))?;
        let is_right = object.length == length && object.bytes.len() as u64 == wanted;
        self.check_length(is_right, length).map(|()| object.bytes)
    }

    fn check_length(&self, is_right: bool, length: u64) -> Result<()> {
        let wrong = || Error::corrupt(&self.key, format!("it should be {length} bytes long"));
        is_right.then_some(()).ok_or_else(wrong)
    }
}

/// One leaf column of one row group.
#[derive(Debug)]
pub struct Chunk {
    pub leaf: usize,
    pub piece: Piece,
    pub decoded_bytes: u64,
    /// None until they are needed, and if the file does not say.
    pub pages: Option<Pages>,
}

/// The end of a file.
#[derive(Debug)]
pub struct Footer {
    pub metadata: ArrowReaderMetadata,
    /// The file's length.
    pub length: u64,
    /// Where the footer begins.
    pub start: u64,
    /// The file's last bytes, which for a small one are all.
    tail: Bytes,
    pub has_checksums: bool,
}

impl Footer {
    /// Where the footer begins in the file at `key`, which ends in `tail`.
    pub fn start(key: &str, tail: &[u8], length: u64) -> Result<u64> {
        let ending = tail.last_chunk().and_then(|ending| FooterTail::try_new(ending).ok());
        let bytes = ending.map(|ending| (ending.metadata_length() + FOOTER_SIZE) as u64);
        let start = bytes.and_then(|bytes| length.checked_sub(bytes));
        start.ok_or_else(|| Error::corrupt(key, "it does not end as a Parquet file does"))
    }

    pub fn parse(key: &str, tail: Bytes, location: &Location, length: u64) -> Result<Self> {
        let start = Self::start(key, &tail, length)?;
        let footer = &tail[tail.len().saturating_sub((length - start) as usize)..];
        // Another engine may copy our entries into a file of its own, where they mean nothing.
        let has_checksums = checksums::is_present(footer) && location.name().is_some();
        if has_checksums && !checksums::footer_is_intact(footer) {
            return Err(Error::corrupt(key, "its footer's checksum does not match"));
        }
        let metadata = decode(key, || {
            let thrift = &footer[..footer.len() - FOOTER_SIZE];
            let metadata = ParquetMetaDataReader::decode_metadata(thrift)?;
            arrow_metadata(metadata, ArrowReaderOptions::new())
        })?;
        Ok(Self { metadata, length, start, tail, has_checksums })
    }

    /// About how much memory it holds.
    pub fn memory_bytes(&self) -> usize {
        // The reader's two copies of the schema.
        let schemas = 2 * self.fields().size();
        self.tail.len() + self.metadata.metadata().memory_size() + schemas
    }

    /// A range within the file, if it came with the footer.
    pub fn in_tail(&self, range: &Range<u64>) -> Option<Bytes> {
        let skip = range.start.checked_sub(self.length - self.tail.len() as u64)? as usize;
        Some(self.tail.slice(skip..skip + (range.end - range.start) as usize))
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
        decode("", bounds).ok()?
    }

    /// The column chunks of these top-level columns in one row group of the file at `key`.
    pub fn chunks(&self, key: &str, group: usize, roots: &[usize]) -> Result<Vec<Chunk>> {
        let (schema, metadata) = (self.metadata.parquet_schema(), self.metadata.metadata());
        let all = metadata.row_group(group).columns().iter().enumerate();
        let wanted = all.filter(|(leaf, _)| roots.contains(&schema.get_column_root_idx(*leaf)));
        let chunks = wanted.map(|(leaf, chunk)| {
            let (start, bytes) = decode(key, || Ok::<_, Error>(chunk.byte_range()))?;
            let end = start.checked_add(bytes).filter(|end| *end <= self.length);
            let end = end.ok_or_else(|| Error::corrupt(key, "a column lies outside it"))?;
            let checksum = self.has_checksums.then(|| {
                checksums::of_chunk(metadata, group * schema.num_columns() + leaf)
                    .ok_or_else(|| Error::corrupt(key, "a column has no checksum"))
            });
            let piece =
                Piece { range: start..end, checksum: checksum.transpose()?, is_page: false };
            let decoded_bytes = chunk.uncompressed_size().unsigned_abs();
            Ok(Chunk { leaf, piece, decoded_bytes, pages: None })
        });
        chunks.collect()
    }
}

/// How to read a file that anything may have written.
pub fn arrow_metadata(
    mut metadata: ParquetMetaData,
    options: ArrowReaderOptions,
) -> Result<ArrowReaderMetadata, ParquetError> {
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
        let counted = ParquetMetaData::new(file, metadata.row_groups().to_vec()).into_builder();
        metadata = counted.set_page_index(metadata.page_index().cloned()).build();
    }
    int96_as_microseconds(metadata.into(), options)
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
) -> Result<(DataFile, SchemaRef)> {
    let Opened { source, footer, .. } = Opened::new(source, &location, bytes, None).await?;
    let definition = shape.definition();
    let origin =
        if matches!(location, Location::Imported(_)) { Origin::User } else { Origin::File };
    let misfit = |problem: String| invalid(format!("{} does not fit: {problem}", source.key));
    let no_rows = RecordBatch::new_empty(footer.metadata.schema().clone());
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
    let file = DataFile {
        location,
        bytes,
        rows: footer.group_rows().fold(0, u64::saturating_add),
        revision: definition.revision,
        bounds: adopted::recorded(shape, |field| footer.bounds(origin, field))?,
        stored_ids: None,
        amends: false,
    };
    Ok((file, footer.metadata.schema().clone()))
}

/// Checks a file against its checksums, if it has any, and says how many rows its footer lists.
pub async fn check_file(source: Source, location: &Location, length: u64) -> Result<u64> {
    let file = Opened::new(source, location, length, None).await?;
    let (footer, key) = (&file.footer, &file.source.key);
    let columns = Vec::from_iter(0..footer.fields().len());
    for group in (0..footer.group_rows().count()).filter(|_| footer.has_checksums) {
        for chunks in footer.chunks(key, group, &columns)?.chunks(CHUNKS_AT_ONCE) {
            file.read(chunks.iter().map(|chunk| chunk.piece.clone()).collect()).await?;
        }
    }
    if footer.has_checksums {
        PageIndex::read(&file).await?;
    }
    Ok(footer.group_rows().fold(0, u64::saturating_add))
}

/// The columns of a file of this length that is to be imported.
pub async fn file_schema(source: Source, length: u64) -> Result<SchemaRef> {
    let location = Location::Imported(source.key.clone());
    Ok(Opened::new(source, &location, length, None).await?.footer.metadata.schema().clone())
}

/// Whether any column of a file of this length has a field id.
pub async fn has_field_ids(source: Source, location: &Location, length: u64) -> Result<bool> {
    let footer = Opened::new(source, location, length, None).await?.footer;
    Ok(footer.fields().iter().any(|field| crate::types::stored_id(field).is_some()))
}
