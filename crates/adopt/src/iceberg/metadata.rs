//! An Iceberg metadata file. No I/O.
//!
//! Each field has its type, so one that cannot be read fails the file, and does not pass for absent.

use std::collections::BTreeMap;
use std::io::Read;
use std::time::Duration;

use ledgerline::Result;
use ledgerline_format::ColumnId;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Number;

use super::schema::Struct;
use crate::inventory::{from_json, malformed, refuse};
use crate::settings::Settings;

const MAX_AGE: &str = "history.expire.max-snapshot-age-ms";
const MIN_COUNT: &str = "history.expire.min-snapshots-to-keep";
const ISOLATIONS: [&str; 3] =
    ["write.delete.isolation-level", "write.update.isolation-level", "write.merge.isolation-level"];

/// What is read first, since a later version may give the other fields other types.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Kind {
    format_version: u32,
    view_uuid: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Metadata {
    pub table_uuid: Option<String>,
    pub last_sequence_number: Option<i64>,
    pub last_updated_ms: Option<i64>,
    pub last_column_id: Option<ColumnId>,
    schemas: Option<Vec<Struct>>,
    current_schema_id: Option<i64>,
    /// Version 1 may have only this.
    schema: Option<Struct>,
    partition_specs: Option<Vec<Spec>>,
    default_spec_id: Option<i64>,
    /// Version 1 may have only this.
    partition_spec: Option<Vec<SpecField>>,
    properties: Option<BTreeMap<String, Option<Scalar>>>,
    current_snapshot_id: Option<SnapshotId>,
    snapshots: Option<Vec<Snapshot>>,
    refs: Option<BTreeMap<String, Reference>>,
}

/// A property is text, but some writers leave a number or a flag bare.
#[derive(Deserialize)]
#[serde(untagged)]
enum Scalar {
    Text(String),
    Number(Number),
    Flag(bool),
}

/// The specification has it signed, but some writers use all of an unsigned number's range.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Number")]
pub struct SnapshotId(pub i128);

impl TryFrom<Number> for SnapshotId {
    type Error = String;

    fn try_from(id: Number) -> Result<Self, String> {
        id.as_i128().map(Self).ok_or_else(|| format!("{id} is no snapshot's id"))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Snapshot {
    pub snapshot_id: SnapshotId,
    pub manifest_list: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Reference {
    snapshot_id: SnapshotId,
    max_snapshot_age_ms: Option<u64>,
    min_snapshots_to_keep: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Spec {
    spec_id: i64,
    fields: Vec<SpecField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct SpecField {
    pub name: String,
    pub transform: String,
    /// A transform of several columns has none.
    pub source_id: Option<ColumnId>,
}

impl Metadata {
    pub fn parse(uri: &str, bytes: &[u8]) -> Result<Self> {
        let (mut plain, mut bytes) = (Vec::new(), bytes);
        if bytes.starts_with(&[0x1f, 0x8b]) {
            let unpacked = flate2::read::GzDecoder::new(bytes).read_to_end(&mut plain);
            unpacked.map_err(|error| malformed(uri, error))?;
            bytes = &plain;
        }
        match from_json(uri, bytes)? {
            Kind { view_uuid: Some(_), .. } => Err(malformed(uri, "it is a view, and no table")),
            Kind { format_version: 1..=3, .. } => from_json(uri, bytes),
            Kind { format_version, .. } => {
                Err(refuse(format!("Iceberg's format version {format_version}")))
            }
        }
    }

    pub fn property(&self, name: &str) -> Option<String> {
        Some(match self.properties.as_ref()?.get(name)?.as_ref()? {
            Scalar::Text(text) => text.clone(),
            Scalar::Number(number) => number.to_string(),
            Scalar::Flag(flag) => flag.to_string(),
        })
    }

    pub fn schema(&self) -> Result<&Struct, &'static str> {
        let current = match self.schemas.as_ref().zip(self.current_schema_id) {
            Some((all, current)) => all.iter().find(|it| it.schema_id.unwrap_or(0) == current),
            None => self.schema.as_ref(),
        };
        current.ok_or("it lacks its current schema")
    }

    /// Each spec's fields by its id, and the id of the one by which new files are split.
    pub fn specs(&self) -> Result<(BTreeMap<i64, &[SpecField]>, i64), &'static str> {
        let default = self.default_spec_id.unwrap_or(0);
        let specs = match self.partition_specs.as_deref() {
            None | Some([]) => [(default, self.partition_spec.as_deref().unwrap_or(&[]))].into(),
            Some(all) => BTreeMap::from_iter(all.iter().map(|it| (it.spec_id, &*it.fields))),
        };
        specs.contains_key(&default).then_some((specs, default)).ok_or("it lacks its partitions")
    }

    /// None only if the file says that the table is empty.
    pub fn snapshot(&self) -> Result<Option<&Snapshot>, &'static str> {
        let current = self.current_snapshot_id.filter(|id| id.0 != -1);
        if self.main().is_some_and(|main| Some(main.snapshot_id) != current) {
            return Err("its current-snapshot-id is not that of its branch main");
        }
        let find = |id| self.snapshots.iter().flatten().find(|it| it.snapshot_id == id);
        current.map(|id| find(id).ok_or("it lacks its current snapshot")).transpose()
    }

    fn main(&self) -> Option<&Reference> {
        self.refs.as_ref()?.get("main")
    }

    /// The names of its tags, and of its branches but the main one.
    pub fn other_references(&self) -> impl Iterator<Item = &String> {
        self.refs.iter().flat_map(BTreeMap::keys).filter(|name| *name != "main")
    }

    /// A number that cannot be read may ask anything, so it is a rule.
    pub fn settings(&self) -> Settings {
        let number = |name: &str, on_main: Option<u64>| {
            // Iceberg takes a negative one, and then keeps nothing.
            let parse = |text: String| match text.trim().parse::<i64>() {
                Ok(number) => Ok(number.max(0).cast_unsigned()),
                Err(_) => Err(text),
            };
            on_main.map(Ok).or_else(|| self.property(name).map(parse)).transpose()
        };
        let age = number(MAX_AGE, self.main().and_then(|it| it.max_snapshot_age_ms));
        let count = number(MIN_COUNT, self.main().and_then(|it| it.min_snapshots_to_keep));
        let count = count.map(|it| it.filter(|count| *count > 1).map(|count| count.to_string()));
        let says =
            |name, value| self.property(name).is_some_and(|it| it.eq_ignore_ascii_case(value));
        let rules = [
            (MAX_AGE, age.clone().err()),
            (MIN_COUNT, count.unwrap_or_else(Some)),
            ("write.wap.enabled", says("write.wap.enabled", "true").then(|| "true".to_owned())),
            ("encryption.key-id", self.property("encryption.key-id")),
        ];
        Settings {
            retention: age.ok().flatten().map(Duration::from_millis),
            is_serializable: ISOLATIONS.iter().any(|name| says(name, "serializable")),
            rules: rules.into_iter().filter_map(|(name, it)| Some((name.into(), it?))).collect(),
        }
    }
}
