//! Iceberg's manifest lists, manifests and partition specs. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use apache_avro::types::Value as Avro;
use itertools::Itertools;
use ledgerline::Result;
use ledgerline_format::{Field, Transform, Value};
use serde_json::Value as Json;

use super::schema::{id, items};
use crate::inventory::{Entry, Partition, is_comparable, malformed, normal, refuse};

const DELETED: i64 = 2;
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;

/// A table's partitions.
pub struct Layout {
    /// Those of the default spec that the table keeps.
    pub partitions: Vec<Partition>,
    pub warnings: Vec<String>,
    /// None stands for a field that a table here could not have.
    specs: BTreeMap<i64, Vec<Option<Partition>>>,
}

impl Layout {
    pub fn new(metadata: &Json, fields: &[Field]) -> Self {
        let specs = items(&metadata["partition-specs"]);
        let mut specs = BTreeMap::from_iter(
            specs.filter_map(|it| Some((it["spec-id"].as_i64()?, &it["fields"]))),
        );
        let default = metadata["default-spec-id"].as_i64().unwrap_or(0);
        let current = *specs.entry(default).or_insert(&metadata["partition-spec"]);
        let kept = |json: &Json| {
            partition(json)
                .filter(|(id, _)| fields.iter().any(|it| it.id == *id && is_comparable(it)))
        };
        let lost =
            items(current).filter(|json| kept(json).is_none() && json["transform"] != "void");
        let warning =
            |json: &Json| format!("new files here are not split by the partition {}", json["name"]);
        Self {
            partitions: items(current).filter_map(kept).collect(),
            warnings: lost.map(warning).collect(),
            specs: specs
                .into_iter()
                .map(|(id, spec)| (id, items(spec).map(partition).collect()))
                .collect(),
        }
    }

    fn entry(&self, uri: String, file: &Avro, spec: i64) -> Result<Entry> {
        let count = |name| number(member(file, name)).and_then(|count| count.try_into().ok());
        let sizes = count("file_size_in_bytes").zip(count("record_count"));
        let (bytes, rows) =
            sizes.ok_or_else(|| malformed(&uri, "its manifest gives it no size"))?;
        let values =
            if let Avro::Record(values) = member(file, "partition") { &values[..] } else { &[] };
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

fn partition(json: &Json) -> Option<Partition> {
    let transform = match json["transform"].as_str()? {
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
    Some((id(&json["source-id"])?, transform))
}

/// What a manifest list says of a manifest.
pub struct Manifest {
    pub uri: String,
    spec: i64,
    sequence: i64,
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
        let described = text(member(&record, "manifest_path"))
            .zip(number(member(&record, "partition_spec_id")));
        let (path, spec) = described.ok_or_else(|| malformed(uri, "it is no manifest list"))?;
        let sequence = number(member(&record, "sequence_number")).unwrap_or(0);
        Ok(Manifest { uri: normal(path), spec, sequence })
    };
    records(uri, bytes)?.map(manifest).collect()
}

impl Manifest {
    /// Its live files, each with its sequence number.
    pub fn contents(&self, bytes: &[u8], layout: &Layout) -> Result<Vec<(i64, Content)>> {
        let content = |record: Result<Avro>| {
            let record = record?;
            let sequence = number(member(&record, "sequence_number")).unwrap_or(self.sequence);
            Ok((sequence, self.content(member(&record, "data_file"), layout)?))
        };
        let is_live = |record: &Avro| number(member(record, "status")) != Some(DELETED);
        records(&self.uri, bytes)?.filter_ok(is_live).map(content).collect()
    }

    fn content(&self, file: &Avro, layout: &Layout) -> Result<Content> {
        let described = text(member(file, "file_path")).zip(text(member(file, "file_format")));
        let (path, format) = described.ok_or_else(|| malformed(&self.uri, "it is no manifest"))?;
        if *member(file, "key_metadata") != Avro::Null {
            return Err(refuse(format!("encrypted files, such as {path}")));
        }
        let (uri, format) = (normal(path), format.to_ascii_uppercase());
        match (number(member(file, "content")).unwrap_or(DATA), format.as_str()) {
            (DATA, "PARQUET") => layout.entry(uri, file, self.spec).map(Content::Data),
            (POSITION_DELETES, "PARQUET") => Ok(Content::Deletes(Deletes { uri, vector: None })),
            (POSITION_DELETES, "PUFFIN") => {
                let vector =
                    vector(file).ok_or_else(|| malformed(path, "its vector has no place"))?;
                Ok(Content::Deletes(Deletes { uri, vector: Some(vector) }))
            }
            (DATA | POSITION_DELETES, _) => Err(refuse(format!("{format} files, such as {path}"))),
            _ => Err(refuse(format!(
                "equality deletes, such as {path}: have the source rewrite its files first"
            ))),
        }
    }
}

fn vector(file: &Avro) -> Option<(String, Range<u64>)> {
    let count = |name| number(member(file, name)).map(i64::unsigned_abs);
    let (start, length) = (count("content_offset")?, count("content_size_in_bytes")?);
    Some((
        text(member(file, "referenced_data_file"))?.to_owned(),
        start..start.checked_add(length)?,
    ))
}

fn records<'a>(uri: &'a str, bytes: &'a [u8]) -> Result<impl Iterator<Item = Result<Avro>>> {
    let reader = apache_avro::Reader::new(bytes).map_err(|error| malformed(uri, error))?;
    Ok(reader.map(move |record| record.map_err(|error| malformed(uri, error))))
}

/// Null if the record lacks it.
fn member<'a>(record: &'a Avro, name: &str) -> &'a Avro {
    let Avro::Record(members) = record else { return &Avro::Null };
    match members.iter().find(|(member, _)| member == name) {
        Some((_, Avro::Union(_, value))) => value,
        Some((_, value)) => value,
        None => &Avro::Null,
    }
}

fn number(value: &Avro) -> Option<i64> {
    match value {
        Avro::Int(int) => Some((*int).into()),
        Avro::Long(long) => Some(*long),
        _ => None,
    }
}

fn text(value: &Avro) -> Option<&str> {
    if let Avro::String(text) = value { Some(text) } else { None }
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
