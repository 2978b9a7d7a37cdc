//! A table's properties as engines see them: its own, and those that steer an engine. No I/O.

use std::collections::BTreeMap;

use ledgerline::{Definition, Isolation, Settings};

use crate::failure::{Result, unsupported};
use crate::notes;
use crate::schema::name_mapping;

pub type Properties = BTreeMap<String, String>;

/// A table's partitions as native writers give them, for engines whose SQL lacks transforms.
pub const PARTITION_BY: &str = "ledgerline.partition-by";
/// Between the partitions in [`PARTITION_BY`]. A comma would split `bucket(8, id)`.
pub const PARTITION_SEPARATOR: &str = "; ";
const DATA_PATH: &str = "write.data.path";
const METADATA_PATH: &str = "write.metadata.path";
/// Flink's checkpoints name manifests there, so they must outlast the cache.
const FLINK_PATH: &str = "flink.manifests.location";
const NAME_MAPPING: &str = "schema.name-mapping.default";

/// No engine may set these to anything else.
const FIXED: [(&str, &str); 8] = [
    // Or else an engine's purge or expiry would delete files that the log still lists.
    ("gc.enabled", "false"),
    ("commit.manifest-merge.enabled", "false"),
    ("write.format.default", "parquet"),
    ("write.object-storage.enabled", "false"),
    ("write.delete.mode", "merge-on-read"),
    ("write.update.mode", "merge-on-read"),
    ("write.merge.mode", "merge-on-read"),
    // Or else Spark would replace a file's old deletes, and give up if they had changed meanwhile.
    ("write.delete.granularity", "partition"),
];

/// Shown in place of whatever was set. A retry moves the same files past the commit that they
/// conflict with, and trusts the engine's own checks, which are shown nothing.
const NO_RETRIES: (&str, &str) = ("commit.retry.num-retries", "0");

const ISOLATIONS: [&str; 3] =
    ["write.delete.isolation-level", "write.update.isolation-level", "write.merge.isolation-level"];

/// What a load shows, given where the engine should write.
pub fn shown(definition: &Definition, [data, metadata, flink]: [&str; 3]) -> Properties {
    let isolation = match definition.isolation {
        Isolation::WriteSerializable => "snapshot",
        Isolation::Serializable => "serializable",
    };
    let mapping = name_mapping(definition).to_string();
    let partitions = Settings::of(definition).partition_by.join(PARTITION_SEPARATOR);
    let derived = [
        (DATA_PATH, data),
        (METADATA_PATH, metadata),
        (FLINK_PATH, flink),
        (NAME_MAPPING, &mapping),
    ];
    let ours = (FIXED.into_iter().chain([NO_RETRIES]).chain(derived))
        .chain(ISOLATIONS.map(|key| (key, isolation)))
        .chain((!partitions.is_empty()).then_some((PARTITION_BY, partitions.as_str())));
    let mut all = definition.properties.clone();
    all.retain(|key, _| !key.starts_with(notes::PREFIX));
    all.extend(ours.map(|(key, value)| (key.to_owned(), value.to_owned())));
    all
}

/// Whether the catalog derives a property, so that no engine sets it.
pub fn is_derived(key: &str) -> bool {
    [PARTITION_BY, DATA_PATH, METADATA_PATH, FLINK_PATH, NAME_MAPPING].contains(&key)
        || key.starts_with(notes::PREFIX)
        || ISOLATIONS.contains(&key)
        || FIXED.iter().any(|(fixed, _)| *fixed == key)
}

/// Refuses to set a derived property to anything but what is `shown`.
pub fn check(wanted: &Properties, shown: &Properties) -> Result<()> {
    let is_shown =
        |key, value| shown.get(key).is_some_and(|it: &String| it.eq_ignore_ascii_case(value));
    // Engines revise the name mapping along with a schema, and so does the next load.
    let mut wanted = wanted.iter().filter(|(key, _)| *key != NAME_MAPPING);
    match wanted.find(|(key, value)| is_derived(key) && !is_shown(*key, value.as_str())) {
        Some((key, _)) => Err(unsupported(format!("the catalog decides the property {key}"))),
        None => Ok(()),
    }
}
