//! Rows to Parquet bytes. Row groups are encoded apart from their files, so many can be at once.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use ledgerline_format::{Bounds, ColumnBounds, DataFile, Field, Location, Result, Value};
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_writer::{
    ArrowColumnChunk, ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves,
};
use parquet::basic::{Encoding, Type};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, TypePtr};

use crate::conform::{Conform, Origin};
use crate::dictionaries::is_mostly_distinct;
use crate::footer::SMALL_FILE_BYTES;
use crate::held::{TightPages, without_long_ends};
use crate::odd_floats::{has_odd_floats, without_false_ends};
use crate::pages::Outline;
use crate::shape::ROW_ID_FIELD;
use crate::types::Form;
use crate::uuid_order::{has_uuids, take_bounds};
use crate::{ROW_ID_COLUMN, Shape, WriteOptions, checksums, invalid, stats};

/// In a table with a key, one row can be read for about this much of each column, and for a
/// dictionary if its page has one.
const PAGE_BYTES: usize = 64 << 10;
/// Text keeps the usual limit of four times this, as it gains far more from a dictionary.
const NUMBERS_DICTIONARY_BYTES: usize = 256 << 10;

/// About how much of a footer describes one column of one row group.
pub const FOOTER_BYTES_A_COLUMN: usize = 256;

/// A file that is being put together in memory.
pub type OpenFile = SerializedFileWriter<Vec<u8>>;
/// An encoded row group.
pub type Group = Vec<ArrowColumnChunk>;

#[derive(Debug)]
pub struct Encoder {
    shape: Shape,
    options: WriteOptions,
    fields: Vec<Field>,
    schema: SchemaRef,
    root: TypePtr,
    leaves: SchemaDescriptor,
    properties: Arc<WriterProperties>,
}

impl Encoder {
    pub fn new(shape: Shape, options: WriteOptions) -> Result<Self> {
        let mut fields = shape.definition().fields.clone();
        fields.extend(options.store_row_ids.then(|| ROW_ID_FIELD.clone()));
        let schema = Arc::new(Schema::new(Form::Stored.fields(&fields)));
        let parquet = ArrowSchemaConverter::new().schema_root("table").convert(&schema);
        let parquet = parquet.map_err(invalid)?;
        let mut properties = WriterProperties::builder()
            .set_compression(options.compression)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(!shape.definition().has_key_index());
        if shape.definition().has_key_index() {
            properties = properties.set_data_page_size_limit(PAGE_BYTES);
            for column in
                parquet.columns().iter().filter(|it| it.physical_type() != Type::BYTE_ARRAY)
            {
                properties = properties.set_column_dictionary_page_size_limit(
                    column.path().clone(),
                    NUMBERS_DICTIONARY_BYTES,
                );
            }
        }
        for column in parquet.columns().iter().filter(|column| is_unique(&shape, column)) {
            let path = column.path();
            properties = properties.set_column_dictionary_enabled(path.clone(), false);
            // Whole numbers mostly count up, so their differences take next to no room.
            // Narrower ones are left plain, so that one row can be read: see `Footer::can_skip_in`.
            if column.physical_type() == Type::INT64 {
                properties =
                    properties.set_column_encoding(path.clone(), Encoding::DELTA_BINARY_PACKED);
            }
        }
        for column in parquet.columns().iter().filter(|column| has_uuids(column)) {
            properties = properties.set_column_dictionary_enabled(column.path().clone(), false);
        }
        let (root, properties) = (parquet.root_schema_ptr(), Arc::new(properties.build()));
        Ok(Self { shape, options, fields, schema, root, leaves: parquet, properties })
    }

    /// A row group of a large write is worth more work to make smaller.
    pub fn encode(&self, batches: Vec<RecordBatch>, is_large: bool) -> Result<Group> {
        let conform = Conform { origin: Origin::Table, form: Form::Stored };
        let stored = batches.into_iter().map(|it| conform.batch(&it, &self.fields, &self.schema));
        let batches = stored.collect::<Result<Vec<_>>>()?;
        let mut writers = self.writers(&batches, is_large).map_err(invalid)?;
        for batch in batches {
            let mut writers = writers.iter_mut();
            for (field, column) in self.schema.fields().iter().zip(batch.columns()) {
                let leaves = compute_leaves(field, column).map_err(invalid)?;
                for (leaf, writer) in leaves.iter().zip(&mut writers) {
                    writer.write(leaf).map_err(invalid)?;
                }
            }
        }
        let chunks = writers.into_iter().map(|writer| writer.close().and_then(without_false_ends));
        chunks.map(|chunk| chunk.and_then(without_long_ends).map_err(invalid)).collect()
    }

    /// One for each of Parquet's columns.
    fn writers(
        &self,
        batches: &[RecordBatch],
        is_large: bool,
    ) -> parquet::errors::Result<Vec<ArrowColumnWriter>> {
        let parts = |root| batches.iter().map(move |batch| batch.column(root));
        let is_odd = |root| parts(root).any(|column| has_odd_floats(column));
        let odd = Vec::from_iter((0..self.fields.len()).map(is_odd));
        let mut properties = (*self.properties).clone().into_builder();
        if is_large {
            properties = properties.set_compression(self.options.large_compression);
        }
        let leaves = self.leaves.columns().iter().enumerate();
        for (leaf, column) in leaves.filter(|(_, it)| self.properties.dictionary_enabled(it.path()))
        {
            let root = self.leaves.get_column_root_idx(leaf);
            if odd[root] && matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE)
                || is_mostly_distinct(&Vec::from_iter(parts(root)))
            {
                properties = properties.set_column_dictionary_enabled(column.path().clone(), false);
            }
        }
        factory(&self.root, &self.schema, properties.build().into())?.create_column_writers(0)
    }

    /// Puts row groups together, and describes the file as lying at `location`.
    pub fn assemble(
        &self,
        mut groups: Vec<Group>,
        partition: Vec<ColumnBounds>,
        location: Location,
    ) -> Result<(Bytes, DataFile)> {
        let uuids = groups.iter_mut().flatten().filter_map(|it| take_bounds(it).transpose());
        let uuids = uuids.collect::<Result<Vec<_>, _>>().map_err(invalid)?;
        let (bytes, metadata) = self.concatenate(groups, &location).map_err(invalid)?;
        let of = |field: &Field| {
            let root = self.fields.iter().position(|other| other.id == field.id)?;
            let groups = match field.uuid {
                true => uuids.iter().filter(|it| it.column == field.id).cloned().collect(),
                false => stats::by_row_group(&metadata, root, self.schema.field(root), field)?,
            };
            stats::summarise(&self.shape, field, groups)
        };
        let columns = stats::recorded(&self.shape, self.options.bounds_columns).filter_map(of);
        let stored_ids = match self.options.store_row_ids.then(|| of(&ROW_ID_FIELD)) {
            None => None,
            Some(Some(ColumnBounds {
                min: Some(Value::Int(low @ 0..)),
                max: Some(Value::Int(high)),
                ..
            })) => Some((low.cast_unsigned(), high.cast_unsigned())),
            Some(_) => return Err(invalid("the rows' ids are missing or negative")),
        };
        let file = DataFile {
            location,
            bytes: bytes.len() as u64,
            rows: metadata.file_metadata().num_rows().unsigned_abs(),
            revision: self.shape.definition().revision,
            bounds: Bounds(columns.chain(partition).collect()),
            stored_ids,
            amends: false,
            seal: None,
            within: None,
        };
        Ok((bytes.into(), file))
    }

    fn concatenate(
        &self,
        mut groups: Vec<Group>,
        location: &Location,
    ) -> parquet::errors::Result<(Vec<u8>, ParquetMetaData)> {
        let footer_guess = groups.len() * self.fields.len() * FOOTER_BYTES_A_COLUMN;
        let bytes = groups.iter().map(size).sum::<u64>();
        let outlines = Vec::from_iter(groups.iter_mut().flatten().map(Outline::take));
        let lists_pages = bytes > SMALL_FILE_BYTES && self.shape.definition().has_key_index();
        let buffer = Vec::with_capacity(bytes as usize + footer_guess + bytes as usize / 1024);
        let mut file = OpenFile::new(buffer, self.root.clone(), self.properties.clone())?;
        for group in groups {
            let mut writer = file.next_row_group()?;
            group.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut writer))?;
            writer.close()?;
        }
        checksums::finish(file, location, lists_pages.then_some(outlines))
    }
}

fn factory(
    root: &TypePtr,
    schema: &SchemaRef,
    properties: Arc<WriterProperties>,
) -> parquet::errors::Result<ArrowRowGroupWriterFactory> {
    let pattern = OpenFile::new(Vec::new(), root.clone(), properties)?;
    let factory = ArrowRowGroupWriterFactory::try_new(&pattern, schema.clone())?;
    Ok(factory.with_page_store_factory(Arc::new(TightPages)))
}

/// Row ids, and a column that is the key alone, never repeat. A dictionary is wasted on them.
fn is_unique(shape: &Shape, column: &ColumnDescriptor) -> bool {
    let [name] = column.path().parts() else { return false };
    name == ROW_ID_COLUMN || shape.key().map(|field| &field.name).eq([name])
}

/// How many bytes of a file a row group takes.
pub fn size(group: &Group) -> u64 {
    group.iter().map(|chunk| chunk.close().bytes_written).sum()
}
