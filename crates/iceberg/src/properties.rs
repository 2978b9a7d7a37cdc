//! A table's properties as engines see them: its own, and those that steer an engine. No I/O.

use std::collections::BTreeMap;

use ledgerline::{Definition, Isolation, Settings};
use ledgerline_data::is_foreign_setting;
use serde_json::Value;

use crate::beside_nulls::SKIP_BESIDE_NULLS;
use crate::failure::{Result, unsupported};
use crate::notes;
use crate::schema::name_mapping;

pub type Properties = BTreeMap<String, String>;

/// Engines see every table as unpartitioned, and prune by bounds. This tells people the truth.
pub const PARTITION_BY: &str = "ledgerline.partition-by";
/// Between the partitions in [`PARTITION_BY`]. A comma would split `bucket(8, id)`.
pub const PARTITION_SEPARATOR: &str = "; ";
/// A table with no key sets this to `true` if no engine upserts into it.
pub const BLIND_APPENDS: &str = "ledgerline.blind-appends";
pub const DATA_PATH: &str = "write.data.path";
pub const METADATA_PATH: &str = "write.metadata.path";
pub const INCREMENTAL_COMMITS: &str = "ledgerline.incremental-commits";
pub const RETRIES: &str = "commit.retry.num-retries";
pub const FORMAT_VERSION: &str = "format-version";
const NAME_MAPPING: &str = "schema.name-mapping.default";

/// Other ways to say where an engine's files go, which the catalog decides.
const PLACEMENTS: [&str; 4] = [
    "write.folder-storage.path",
    "write.location-provider.impl",
    "write.object-storage.path",
    "write.py-location-provider.impl",
];

/// No engine may set these to anything else.
const FIXED: [(&str, &str); 7] = [
    // Or else an engine's purge or expiry would delete files that the log still lists.
    ("gc.enabled", "false"),
    ("commit.manifest-merge.enabled", "false"),
    ("write.format.default", "parquet"),
    ("write.object-storage.enabled", "false"),
    (MODES[0], "copy-on-write"),
    (MODES[1], "copy-on-write"),
    (MODES[2], "copy-on-write"),
];
/// How engines change rows. Trino always writes position deletes.
pub const MODES: [&str; 3] = ["write.delete.mode", "write.update.mode", "write.merge.mode"];

/// Shown for a table with a key, unless it sets its own. An engine sends an append that has lost a
/// key again and again, in vain. Only a conflict tells it what happened, and it retries any conflict.
const RETRY_FOR: (&str, &str) = ("commit.retry.total-timeout-ms", "20000");

/// PyIceberg checks its deletes and its overwrites by these, before it tries one again.
pub const RETRY_ISOLATIONS: [&str; 2] =
    ["write.delete.isolation-level", "write.update.isolation-level"];
const ISOLATIONS: [&str; 3] =
    [RETRY_ISOLATIONS[0], RETRY_ISOLATIONS[1], "write.merge.isolation-level"];

/// What a load shows, given where the engine should write.
pub fn shown(definition: &Definition, folder: &str) -> Properties {
    let isolation = match definition.isolation {
        Isolation::WriteSerializable => "snapshot",
        Isolation::Serializable => "serializable",
    };
    let mapping = name_mapping(definition).to_string();
    let partitions = Settings::of(definition).partition_by.join(PARTITION_SEPARATOR);
    let derived = [(DATA_PATH, folder), (METADATA_PATH, folder), (NAME_MAPPING, &mapping)];
    let ours = (FIXED.into_iter().chain(derived))
        .chain(ISOLATIONS.map(|key| (key, isolation)))
        .chain((!partitions.is_empty()).then_some((PARTITION_BY, partitions.as_str())));
    let mut all = definition.properties.clone();
    // An earlier release stored some that have no effect, and to show one would promise it.
    all.retain(|key, _| !key.starts_with(notes::PREFIX) && !is_foreign_setting(key));
    all.extend(ours.map(|(key, value)| (key.to_owned(), value.to_owned())));
    if !definition.key.is_empty() {
        all.entry(RETRY_FOR.0.to_owned()).or_insert_with(|| RETRY_FOR.1.to_owned());
    }
    all
}

/// What an export shows. The lake owns its data files, so no other catalog may delete them.
pub fn exported(definition: &Definition) -> Properties {
    let mut all = shown(definition, "");
    all.retain(|key, _| ![DATA_PATH, METADATA_PATH].contains(&&**key) && !MODES.contains(&&**key));
    all
}

/// Whether a table with a key shows this anyway. An engine that staged the table sends it back.
pub fn is_default(key: &str, value: &str) -> bool {
    (key, value) == RETRY_FOR
}

/// Whether engines are told that bounds of text are never cut short, and so are values. Ours may be.
pub fn has_full_metrics(definition: &Definition) -> bool {
    definition.properties.iter().any(|(key, mode)| {
        key.starts_with("write.metadata.metrics.") && mode.trim().eq_ignore_ascii_case("full")
    })
}

/// Whether the catalog derives a property, so that no engine sets it.
pub fn is_derived(key: &str) -> bool {
    [PARTITION_BY, DATA_PATH, METADATA_PATH, NAME_MAPPING].contains(&key)
        || key.starts_with(notes::PREFIX)
        || ISOLATIONS.contains(&key)
        || PLACEMENTS.contains(&key)
        || FIXED.iter().any(|(fixed, _)| *fixed == key)
}

/// Refuses a property that would be stored and do nothing, and a derived one unless it is as `shown`.
pub fn check(wanted: &Properties, shown: &Properties, has_a_schema: bool) -> Result<()> {
    if wanted.get(FORMAT_VERSION).is_some_and(|version| version != "2") {
        return Err(unsupported("the format version is always 2"));
    }
    let is_unknown = |key: &&String| {
        key.starts_with("ledgerline.")
            && ![PARTITION_BY, BLIND_APPENDS, INCREMENTAL_COMMITS, SKIP_BESIDE_NULLS]
                .contains(&key.as_str())
    };
    if let Some(key) = wanted.keys().find(is_unknown) {
        return Err(unsupported(format!(
            "the property {key} would have no effect: a table takes only {BLIND_APPENDS}, \
             {INCREMENTAL_COMMITS} and {SKIP_BESIDE_NULLS} of Ledgerline's"
        )));
    }
    // Engines revise the name mapping along with a schema, and so does the next load.
    let mapping = |of: &Properties| serde_json::from_str::<Value>(of.get(NAME_MAPPING)?).ok();
    let keeps_the_mapping = has_a_schema || mapping(wanted) == mapping(shown);
    // A client that echoes what it loaded gives the folder of that load.
    let table = |folder: &str| folder.rsplit_once("/v").map(|(table, _)| table.to_owned());
    let is_echo = |key: &str, value: &str| {
        [DATA_PATH, METADATA_PATH].contains(&key)
            && shown.get(key).is_some_and(|ours| table(ours) == table(value))
            // PyIceberg is shown these for any table.
            || RETRY_ISOLATIONS.contains(&key) && value == "serializable" && wanted.contains_key(DATA_PATH)
    };
    let mut wanted = wanted.iter().filter(|(key, value)| match key.as_str() {
        NAME_MAPPING => !keeps_the_mapping,
        key => !is_echo(key, value),
    });
    // Iceberg reads the fixed ones in any case, and Trino sends the format in capitals.
    let is_shown = |key: &str, value: &String| {
        shown.get(key) == Some(value)
            || FIXED.iter().any(|(fixed, ours)| *fixed == key && ours.eq_ignore_ascii_case(value))
    };
    match wanted.find(|(key, value)| is_derived(key) && !is_shown(key, value)) {
        Some((key, _)) => Err(unsupported(format!("the catalog decides the property {key}"))),
        None => Ok(()),
    }
}
