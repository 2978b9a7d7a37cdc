//! Iceberg's manifests, manifest lists and position delete files. No I/O.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema as ArrowSchema};
use itertools::Itertools;
use ledgerline::{Definition, LiveFile, Version};
use ledgerline_format::{ColumnId, IdSet, RowId};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};

use super::avro::{Encoder, container};
use super::history::SnapshotId;
use super::partition::{self, Summary};
use crate::format::Format;
use crate::schema::{self, Schema};
use crate::spec::{Partition, Spec};

const DELETED_PATH: ColumnId = 2_147_483_546;
const DELETED_POSITION: ColumnId = 2_147_483_545;
/// Every file's sequence number. A delete file names its data file, so order decides nothing.
const SEQUENCE: u64 = 1;
const POSITIONS_PER_BATCH: usize = 8192;

/// The snapshot that added a manifest and all its files, if any is said to have.
pub type Owner = Option<SnapshotId>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data = 0,
    Deletes = 1,
}

/// One file in a manifest.
#[derive(Default)]
pub struct Entry {
    path: String,
    partition: Partition,
    rows: u64,
    bytes: u64,
    nulls: Vec<(ColumnId, u64)>,
    lower: Vec<(ColumnId, Vec<u8>)>,
    upper: Vec<(ColumnId, Vec<u8>)>,
    first_row: Option<RowId>,
    deletes_from: Option<String>,
    vector: Option<Range<u64>>,
}

impl Entry {
    pub fn data(path: String, live: &LiveFile, definition: &Definition) -> Self {
        let file = &live.file;
        let (mut nulls, mut lower, mut upper) = (Vec::new(), Vec::new(), Vec::new());
        // Bounds do not count nulls, and engines take bounds without a count to mean that there are
        // none: a DELETE would then drop the whole file. So a column with both says nothing.
        for bounds in file.bounds.0.iter().filter(|bounds| bounds.nulls != bounds.values) {
            let Some(field) = definition.fields.iter().find(|field| field.id == bounds.column)
            else {
                continue;
            };
            nulls.push((field.id, if bounds.nulls { file.rows } else { 0 }));
            let end =
                |end: &Option<_>| Some((field.id, schema::bound(&field.kind, end.as_ref()?)?));
            if let Some((min, max)) = end(&bounds.min).zip(end(&bounds.max)) {
                lower.push(min);
                upper.push(max);
            }
        }
        let (rows, bytes, first_row) = (file.rows, file.bytes, Some(live.first_row));
        Self { path, rows, bytes, nulls, lower, upper, first_row, ..Self::default() }
    }

    pub fn deletes(path: String, file: &DeleteFile, data_path: String) -> Self {
        let only_path = vec![(DELETED_PATH, data_path.clone().into_bytes())];
        Self {
            path,
            rows: file.rows,
            bytes: file.bytes,
            lower: only_path.clone(),
            upper: only_path,
            deletes_from: Some(data_path),
            vector: file.vector.clone(),
            ..Self::default()
        }
    }

    pub fn within(self, partition: Partition) -> Self {
        Self { partition, ..self }
    }

    fn write(&self, out: &mut Encoder, Kind { owner, content, spec, format, .. }: Kind) {
        let is_added = owner.is_some();
        out.long(is_added.into()).some().long(owner.unwrap_or_default());
        out.some().long(SEQUENCE).some().long(SEQUENCE);
        out.long(content as u64).bytes(&self.path);
        out.bytes(if self.vector.is_some() { "PUFFIN" } else { "PARQUET" });
        partition::write(out, spec, &self.partition);
        out.long(self.rows).long(self.bytes);
        out.some().items(&self.nulls, |out, (id, _)| _ = out.id(*id).long(self.rows));
        out.some().items(&self.nulls, |out, (id, nulls)| _ = out.id(*id).long(*nulls));
        for ends in [&self.lower, &self.upper] {
            out.some().items(ends, |out, (id, end)| _ = out.id(*id).bytes(end));
        }
        out.optional(self.first_row.filter(|_| format == Format::V3), Encoder::long);
        out.optional(self.deletes_from.as_ref(), Encoder::bytes);
        out.optional(self.vector.as_ref().map(|range| range.start), Encoder::long);
        out.optional(self.vector.as_ref().map(|range| range.end - range.start), Encoder::long);
    }
}

/// What the entries of one manifest share.
#[derive(Clone, Copy)]
pub struct Kind<'a> {
    pub format: Format,
    pub schema: &'a Schema,
    pub spec: &'a Spec,
    pub content: Content,
    pub owner: Owner,
}

/// All the dead rows of one data file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteFile {
    pub key: String,
    pub bytes: u64,
    pub rows: u64,
    /// Where in it their deletion vector lies, unless it is a position delete file.
    pub vector: Option<Range<u64>>,
}

/// What a manifest list says of a manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    key: String,
    bytes: u64,
    content: Content,
    owner: Owner,
    spec_id: u32,
    /// None if they are unknown.
    partitions: Option<Vec<Summary>>,
    files: u64,
    rows: u64,
}

impl Manifest {
    pub fn encode(key: String, kind: Kind, entries: &[Entry]) -> (Self, Vec<u8>) {
        let Kind { format, schema, spec, content, owner } = kind;
        let avro =
            include_str!("manifest.avsc").replace("PARTITION", &partition::avro_fields(spec));
        let header = [
            ("avro.schema", avro.as_str()),
            ("schema", &serde_json::json!(schema).to_string()),
            ("schema-id", &schema.schema_id.to_string()),
            ("partition-spec", &serde_json::json!(spec.fields).to_string()),
            ("partition-spec-id", &spec.spec_id.to_string()),
            ("format-version", &(format as u8).to_string()),
            ("content", if content == Content::Data { "data" } else { "deletes" }),
        ];
        let encoded = container(&header, entries, |out, entry| entry.write(out, kind));
        let partitions = Vec::from_iter(entries.iter().map(|entry| &entry.partition));
        let manifest = Self {
            key,
            bytes: encoded.len() as u64,
            content,
            owner,
            spec_id: spec.spec_id,
            partitions: Some(Summary::of(spec, &partitions)),
            files: entries.len() as u64,
            rows: entries.iter().map(|entry| entry.rows).sum(),
        };
        (manifest, encoded)
    }

    /// One that does not exist. It stops whoever would open it.
    pub fn missing(key: String, Kind { content, owner, spec, .. }: Kind) -> Self {
        let spec_id = spec.spec_id;
        Self { key, bytes: 1, content, owner, spec_id, partitions: None, files: 1, rows: 1 }
    }

    /// How many files it lists, and their rows.
    pub fn size(&self) -> (u64, u64) {
        (self.files, self.rows)
    }

    pub fn content(&self) -> Content {
        self.content
    }
}

pub fn manifest_list(
    lake_uri: &str,
    format: Format,
    (snapshot, version): (SnapshotId, Version),
    manifests: &[&Manifest],
) -> Vec<u8> {
    let header = [
        ("avro.schema", include_str!("manifest-list.avsc")),
        ("snapshot-id", &snapshot.to_string()),
        ("sequence-number", &version.to_string()),
        ("format-version", &(format as u8).to_string()),
    ];
    container(&header, manifests, |out, manifest| {
        out.bytes(format!("{lake_uri}{}", manifest.key)).long(manifest.bytes);
        out.long(manifest.spec_id.into()).long(manifest.content as u64);
        out.long(SEQUENCE).long(SEQUENCE).long(manifest.owner.unwrap_or_default());
        for count in [manifest.files, manifest.rows] {
            let (added, existing) = if manifest.owner.is_some() { (count, 0) } else { (0, count) };
            out.long(added).long(existing).long(0);
        }
        out.optional(manifest.partitions.as_ref(), |out, all| {
            out.items(all, |out, it| it.write(out))
        });
        // Each file says its own, but engines ignore that unless its manifest has one.
        let has_row_ids = format == Format::V3 && manifest.content == Content::Data;
        out.optional(has_row_ids.then_some(0), Encoder::long);
    })
}

/// A position delete file.
pub fn delete_file(data_path: &str, positions: &IdSet) -> Result<Vec<u8>, ParquetError> {
    let field = |name, kind, id: ColumnId| {
        Field::new(name, kind, false)
            .with_metadata([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())])
    };
    let schema = Arc::new(ArrowSchema::new(vec![
        field("file_path", DataType::Utf8, DELETED_PATH),
        field("pos", DataType::Int64, DELETED_POSITION),
    ]));
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_truncate_length(None);
    let mut writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties.build()))?;
    for positions in &positions.iter().chunks(POSITIONS_PER_BATCH) {
        let positions = Int64Array::from_iter_values(positions.map(u64::cast_signed));
        let paths = StringArray::from_iter_values(positions.iter().map(|_| data_path));
        let columns = vec![Arc::new(paths) as _, Arc::new(positions) as _];
        writer.write(&RecordBatch::try_new(schema.clone(), columns)?)?;
    }
    writer.into_inner()
}
