//! Iceberg's manifest lists, manifests and partition specs. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use apache_avro::types::Value as Avro;
use ledgerline::Result;
use ledgerline_format::{Field, Transform, Value};

use super::avro::{Record, records};
use super::metadata::SpecField;
use crate::inventory::{Entry, Partition, is_comparable, malformed, normal, refuse};

const DELETED: u8 = 2;
const DATA: u8 = 0;
const POSITION_DELETES: u8 = 1;
const EQUALITY_DELETES: u8 = 2;

/// A table's partitions.
pub struct Layout {
    /// Those of the default spec that a table here can have, and the others.
    pub partitions: Vec<Partition>,
    pub others: Vec<String>,
    /// None stands for a field that a table here could not have.
    specs: BTreeMap<i64, Vec<Option<Partition>>>,
}

impl Layout {
    pub fn new(specs: BTreeMap<i64, &[SpecField]>, default: i64, fields: &[Field]) -> Self {
        let kept = |field: &SpecField| {
            partition(field)
                .filter(|(id, _)| fields.iter().any(|it| it.id == *id && is_comparable(it)))
        };
        let lost = specs[&default].iter().filter(|it| kept(it).is_none() && it.transform != "void");
        let in_place = |(id, spec): (&i64, &&[_])| (*id, spec.iter().map(partition).collect());
        Self {
            partitions: specs[&default].iter().filter_map(kept).collect(),
            others: lost.map(|it| format!("{} as {}", it.transform, it.name)).collect(),
            specs: specs.iter().map(in_place).collect(),
        }
    }

    fn entry(&self, uri: String, file: Record<'_>, spec: i64) -> Result<Entry> {
        let (bytes, rows) = (file.number("file_size_in_bytes")?, file.number("record_count")?);
        let values = match file.member("partition") {
            Avro::Record(values) => &values[..],
            Avro::Null => &[],
            _ => return Err(file.unreadable("partition")),
        };
        let spec = self.specs.get(&spec).filter(|spec| spec.len() == values.len());
        let spec = spec.ok_or_else(|| malformed(&uri, "its partition fits no spec"))?;
        let mut entry = Entry { uri, bytes, rows: Some(rows), ..Entry::default() };
        for (partition, (name, value)) in spec.iter().zip(values) {
            let Some(partition @ (_, transform)) = *partition else { continue };
            let value = partition_value(value)
                .ok_or_else(|| refuse(format!("the values of the partition {name:?}")))?;
            // Early writers were out by one in the periods up to 1970.
            let is_doubtful = !matches!(transform, Transform::Identity | Transform::Bucket(_))
                && matches!(value, Some(Value::Int(..=0)));
            entry.partitions.extend((!is_doubtful).then_some((partition, value)));
        }
        Ok(entry)
    }
}

fn partition(field: &SpecField) -> Option<Partition> {
    let transform = match field.transform.as_str() {
        "identity" => Transform::Identity,
        "year" => Transform::Year,
        "month" => Transform::Month,
        "day" => Transform::Day,
        "hour" => Transform::Hour,
        other => {
            let count = other.strip_prefix("bucket[")?.strip_suffix(']')?.parse().ok();
            Transform::Bucket(count.filter(|count| *count > 0)?)
        }
    };
    Some((field.source_id?, transform))
}

/// What a manifest list says of a manifest.
pub struct Manifest {
    pub uri: String,
    spec: i64,
    sequence: i64,
    bytes: Option<usize>,
    /// How many live files it lists at least.
    files: usize,
}

/// A live file.
pub enum Content {
    Data(Entry),
    Deletes(Deletes),
}

/// A file of position deletes, or a deletion vector.
pub struct Deletes {
    pub uri: String,
    /// The vector's data file, and where the vector lies.
    pub vector: Option<(String, Range<u64>)>,
}

pub fn list(uri: &str, bytes: &[u8]) -> Result<Vec<Manifest>> {
    let manifest = |record: Result<Avro>| {
        let record = record?;
        let record = Record(uri, &record);
        let mut files = 0;
        for kind in ["added", "existing", "added_data", "existing_data"] {
            files += record.optional::<u32>(&format!("{kind}_files_count"))?.unwrap_or(0) as usize;
        }
        Ok(Manifest {
            uri: normal(record.text("manifest_path")?),
            spec: record.number("partition_spec_id")?,
            sequence: record.optional("sequence_number")?.unwrap_or(0),
            bytes: record.optional("manifest_length")?,
            files,
        })
    };
    records(uri, bytes)?.map(manifest).collect()
}

impl Manifest {
    /// Its live files, each with its sequence number.
    pub fn contents(&self, bytes: &[u8], layout: &Layout) -> Result<Vec<(i64, Content)>> {
        let mut live = Vec::new();
        for record in records(&self.uri, bytes)? {
            let record = record?;
            let record = Record(&self.uri, &record);
            match record.number("status")? {
                DELETED => {}
                ..DELETED => live.push((
                    record.optional("sequence_number")?.unwrap_or(self.sequence),
                    self.content(Record(&self.uri, record.member("data_file")), layout)?,
                )),
                _ => return Err(record.unreadable("status")),
            }
        }
        // Avro does not mark a file's end. Some writers give a wrong length, or a wrong count.
        match Some(bytes.len()) < self.bytes && live.len() < self.files {
            true => Err(malformed(&self.uri, "it is cut short")),
            false => Ok(live),
        }
    }

    fn content(&self, file: Record<'_>, layout: &Layout) -> Result<Content> {
        let (path, format) = (file.text("file_path")?, file.text("file_format")?);
        if *file.member("key_metadata") != Avro::Null {
            return Err(refuse(format!("encrypted files, such as {path}")));
        }
        let (uri, format) = (normal(path), format.to_ascii_uppercase());
        match (file.optional("content")?.unwrap_or(DATA), format.as_str()) {
            (DATA, "PARQUET") => layout.entry(uri, file, self.spec).map(Content::Data),
            (POSITION_DELETES, "PARQUET") => Ok(Content::Deletes(Deletes { uri, vector: None })),
            (POSITION_DELETES, "PUFFIN") => {
                let start: u64 = file.number("content_offset")?;
                let end = start + file.number::<u64>("content_size_in_bytes")?;
                let vector = Some((file.text("referenced_data_file")?.to_owned(), start..end));
                Ok(Content::Deletes(Deletes { uri, vector }))
            }
            (DATA | POSITION_DELETES, _) => Err(refuse(format!("{format} files, such as {path}"))),
            (EQUALITY_DELETES, _) => Err(refuse(format!(
                "equality deletes, such as {path}: have the source rewrite its files first"
            ))),
            _ => Err(file.unreadable("content")),
        }
    }
}

/// None for a value of an unknown type. Within, None for null.
fn partition_value(value: &Avro) -> Option<Option<Value>> {
    Some(Some(match value {
        Avro::Union(_, value) => return partition_value(value),
        Avro::Null => return Some(None),
        Avro::Boolean(flag) => Value::Int((*flag).into()),
        Avro::Int(int) | Avro::Date(int) => Value::Int((*int).into()),
        Avro::Long(long)
        | Avro::TimeMicros(long)
        | Avro::TimestampMicros(long)
        | Avro::TimestampNanos(long)
        | Avro::LocalTimestampMicros(long)
        | Avro::LocalTimestampNanos(long) => Value::Int(*long),
        Avro::Float(float) => Value::Float((*float).into()),
        Avro::Double(double) => Value::Float(*double),
        Avro::String(text) => Value::Bytes(text.clone().into()),
        Avro::Bytes(bytes) | Avro::Fixed(_, bytes) => Value::Bytes(bytes.clone().into()),
        Avro::Uuid(id) => Value::Bytes(id.as_bytes().to_vec().into()),
        Avro::Decimal(decimal) => unscaled(&Vec::try_from(decimal).ok()?)?,
        _ => return None,
    }))
}

/// From big-endian two's complement.
fn unscaled(bytes: &[u8]) -> Option<Value> {
    let mut wide = [if bytes.first()?.cast_signed() < 0 { 0xff } else { 0 }; 16];
    wide[16_usize.checked_sub(bytes.len())?..].copy_from_slice(bytes);
    let wide = i128::from_be_bytes(wide);
    Some(i64::try_from(wide).map_or(Value::Wide(wide), Value::Int))
}
