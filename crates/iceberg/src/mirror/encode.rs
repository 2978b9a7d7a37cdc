//! Iceberg's manifests, manifest lists and position delete files. No I/O.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema as ArrowSchema};
use ledgerline::{Definition, Version};
use ledgerline_format::{ColumnBounds, ColumnId, DataFile, Type};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};

use super::avro::{Encoder, container};
use super::buckets::{self, Partition};
use super::history::SnapshotId;
use crate::beside_nulls::BesideNulls;
use crate::properties;
use crate::schema::{self, Schema};

const DELETED_PATH: ColumnId = 2_147_483_546;
const DELETED_POSITION: ColumnId = 2_147_483_545;
/// Every data file's sequence number. A delete file names its data file, so order decides nothing.
const DATA_SEQUENCE: u64 = 1;
const POSITIONS_PER_BATCH: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Existing = 0,
    Added = 1,
    Deleted = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data = 0,
    Deletes = 1,
}

/// One file in a manifest.
pub struct Entry {
    status: Status,
    snapshot: SnapshotId,
    sequence: u64,
    path: String,
    rows: u64,
    bytes: u64,
    nulls: Vec<(ColumnId, u64)>,
    lower: Vec<(ColumnId, Vec<u8>)>,
    upper: Vec<(ColumnId, Vec<u8>)>,
    deletes_from: Option<String>,
    pub partition: Option<Partition>,
}

impl Entry {
    pub fn data(
        (status, snapshot): (Status, SnapshotId),
        (path, bytes): (String, u64),
        file: &DataFile,
        definition: &Definition,
        beside_nulls: &BesideNulls,
    ) -> Self {
        let (mut nulls, mut lower, mut upper) = (Vec::new(), Vec::new(), Vec::new());
        let trusts_text = properties::has_full_metrics(definition);
        for bounds in file.bounds.0.iter().filter(|bounds| bounds.nulls || bounds.values) {
            if beside_nulls.hides(bounds) {
                continue;
            }
            // Engines take bounds without a count of nulls to mean that there are none: a DELETE would
            // then drop the whole file. So such a column says nothing.
            let Some(count) = null_count(file, bounds) else { continue };
            let Some(field) = definition.fields.iter().find(|field| field.id == bounds.column)
            else {
                continue;
            };
            if let Type::Struct(_) | Type::List(_) | Type::FixedList(..) | Type::Map { .. } =
                field.kind
            {
                // Iceberg has counts only for primitive fields.
                continue;
            }
            nulls.push((field.id, count));
            // Iceberg's Java library orders UUIDs as signed numbers, and all other readers as bytes.
            if field.uuid || trusts_text && matches!(field.kind, Type::String | Type::Binary) {
                continue;
            }
            let end =
                |end: &Option<_>| Some((field.id, schema::bound(&field.kind, end.as_ref()?)?));
            if let Some((min, max)) = end(&bounds.min).zip(end(&bounds.max)) {
                lower.push(min);
                upper.push(max);
            }
        }
        let (rows, sequence) = (file.rows, DATA_SEQUENCE);
        Self {
            status,
            snapshot,
            sequence,
            path,
            rows,
            bytes,
            nulls,
            lower,
            upper,
            deletes_from: None,
            partition: None,
        }
    }

    /// A data file with no rows.
    pub fn empty(path: String, bytes: u64) -> Self {
        Self {
            status: Status::Existing,
            snapshot: 0,
            sequence: DATA_SEQUENCE,
            path,
            rows: 0,
            bytes,
            nulls: Vec::new(),
            lower: Vec::new(),
            upper: Vec::new(),
            deletes_from: None,
            partition: None,
        }
    }

    /// Its sequence number tells an engine whether these rows died after it began a rewrite.
    pub fn deletes(
        (status, snapshot): (Status, SnapshotId),
        path: String,
        file: &DeleteFile,
        data_path: String,
    ) -> Self {
        let only_path = vec![(DELETED_PATH, data_path.clone().into_bytes())];
        Self {
            status,
            snapshot,
            sequence: file.version,
            path,
            rows: file.rows,
            bytes: file.bytes,
            nulls: Vec::new(),
            lower: only_path.clone(),
            upper: only_path,
            deletes_from: Some(data_path),
            partition: None,
        }
    }

    /// Deletes apply only within their own partition, so they need their data file's.
    pub fn within(self, partition: Option<Partition>) -> Self {
        Self { partition, ..self }
    }

    /// The same, without saying which data file it is about, so that it may be about any.
    pub fn of_any_file(self) -> Self {
        Self { lower: Vec::new(), upper: Vec::new(), deletes_from: None, ..self }
    }

    fn write(&self, out: &mut Encoder, content: Content) {
        out.long(self.status as u64).some().long(self.snapshot);
        out.some().long(self.sequence).some().long(self.sequence);
        out.long(content as u64).bytes(&self.path).bytes("PARQUET");
        for number in self.partition.iter().flatten() {
            match number {
                Some(number) => out.some().long(*number),
                None => out.null(),
            };
        }
        out.long(self.rows).long(self.bytes);
        // No column's size is known. PyIceberg cannot list an entry that leaves them out.
        out.some().items::<()>(&[], |_, ()| ());
        out.some().items(&self.nulls, |out, (id, _)| _ = out.id(*id).long(self.rows));
        out.some().items(&self.nulls, |out, (id, nulls)| _ = out.id(*id).long(*nulls));
        for ends in [&self.lower, &self.upper] {
            out.some().items(ends, |out, (id, end)| _ = out.id(*id).bytes(end));
        }
        match &self.deletes_from {
            Some(path) => out.some().bytes(path),
            None => out.null(),
        };
    }
}

pub fn null_count(file: &DataFile, of: &ColumnBounds) -> Option<u64> {
    match (of.nulls, of.values) {
        (false, _) => Some(0),
        (true, false) => Some(file.rows),
        (true, true) => Some(of.null_count.into()).filter(|count| (1..file.rows).contains(count)),
    }
}

/// All the dead rows of one data file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteFile {
    pub key: String,
    pub bytes: u64,
    pub rows: u64,
    /// The version whose load found that they had changed.
    pub version: Version,
}

/// What a manifest list says of a manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    key: String,
    bytes: u64,
    content: Content,
    /// The snapshot that added it.
    snapshot: SnapshotId,
    version: Version,
    /// By [`Status`], as are `rows`.
    files: [u64; 3],
    rows: [u64; 3],
    /// How many buckets each field of its spec has.
    #[serde(default)]
    buckets: Vec<u32>,
}

impl Manifest {
    pub fn encode(
        key: String,
        (snapshot, version): (SnapshotId, Version),
        (schema, spec): (&Schema, &[buckets::Field]),
        content: Content,
        entries: &[Entry],
    ) -> (Self, Vec<u8>) {
        let buckets = Vec::from_iter(spec.iter().map(|field| field.count));
        let partition = format!(r#""fields": {}"#, buckets::to_avro(spec));
        let header = [
            ("avro.schema", &*include_str!("manifest.avsc").replace(r#""fields": []"#, &partition)),
            ("schema", &serde_json::json!(schema).to_string()),
            ("schema-id", &schema.schema_id.to_string()),
            ("partition-spec", &buckets::to_json(spec).to_string()),
            ("partition-spec-id", &spec_id(&buckets).to_string()),
            ("format-version", "2"),
            ("content", if content == Content::Data { "data" } else { "deletes" }),
        ];
        let encoded = container(&header, entries, |out, entry| entry.write(out, content));
        let (mut files, mut rows) = ([0; 3], [0; 3]);
        for entry in entries {
            files[entry.status as usize] += 1;
            rows[entry.status as usize] += entry.rows;
        }
        let bytes = encoded.len() as u64;
        (Self { key, bytes, content, snapshot, version, files, rows, buckets }, encoded)
    }

    /// One that does not exist. It stops a scan of a snapshot, but not a read of what that added.
    pub fn missing(key: String) -> Self {
        let (content, [files, rows], buckets) = (Content::Data, [[1, 0, 0]; 2], Vec::new());
        Self { key, bytes: 1, content, snapshot: 0, version: 1, files, rows, buckets }
    }

    /// The same, as one that a snapshot has added.
    pub fn added_by(self, snapshot: SnapshotId) -> Self {
        Self { snapshot, ..self }
    }

    /// How many live files it lists, and their rows.
    pub fn live(&self) -> (u64, u64) {
        let live = |[existing, added, _]: [u64; 3]| existing + added;
        (live(self.files), live(self.rows))
    }

    pub fn content(&self) -> Content {
        self.content
    }
}

pub fn manifest_list(
    lake_uri: &str,
    (snapshot, version): (SnapshotId, Version),
    manifests: &[&Manifest],
) -> Vec<u8> {
    let header = [
        ("avro.schema", include_str!("manifest-list.avsc")),
        ("snapshot-id", &snapshot.to_string()),
        ("sequence-number", &version.to_string()),
        ("format-version", "2"),
    ];
    container(&header, manifests, |out, manifest| {
        // A name that gives advice is not in the bucket, since Spark leaves the name out of a 404.
        let root = if manifest.key.starts_with('/') { "" } else { lake_uri };
        out.bytes(format!("{root}{}", manifest.key)).long(manifest.bytes);
        out.long(spec_id(&manifest.buckets)).long(manifest.content as u64);
        out.long(manifest.version).long(DATA_SEQUENCE).long(manifest.snapshot);
        for counts in [manifest.files, manifest.rows] {
            for status in [Status::Added, Status::Existing, Status::Deleted] {
                out.long(counts[status as usize]);
            }
        }
        // It may hold nulls, no NaN, and any bucket.
        out.some().items(&manifest.buckets, |out, count| {
            out.boolean(true).some().boolean(false);
            out.some().bytes(0u32.to_le_bytes()).some().bytes((count - 1).to_le_bytes());
        });
    })
}

fn spec_id(buckets: &[u32]) -> u64 {
    if buckets.is_empty() { 0 } else { buckets::SPEC_ID }
}

/// A position delete file. The positions ascend.
pub fn delete_file(data_path: &str, positions: &[u64]) -> Result<Vec<u8>, ParquetError> {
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
    for positions in positions.chunks(POSITIONS_PER_BATCH) {
        let paths = StringArray::from_iter_values(positions.iter().map(|_| data_path));
        let positions = Int64Array::from_iter_values(positions.iter().map(|at| at.cast_signed()));
        let columns = vec![Arc::new(paths) as _, Arc::new(positions) as _];
        writer.write(&RecordBatch::try_new(schema.clone(), columns)?)?;
    }
    writer.into_inner()
}
