//! Properties are free-form, so one that was meant as a setting would be stored and do nothing.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use ledgerline_format::subscriber::HOLD;
use ledgerline_format::{Definition, Result};

use crate::define::column;
use crate::invalid;

const ERASURE_AGE: &str = "erasure-age";
/// The properties that Ledgerline acts on.
const KNOWN: [&str; 10] = [
    "auto-compact",
    "bounds-columns",
    "carry-files",
    "compression",
    ERASURE_AGE,
    "key-index",
    "open-parts",
    "sort-by",
    HOLD,
    "target-bytes",
];
const PARTITIONS: &str =
    "partitions are fixed when a table is created, by partition_by or PARTITION BY";
const KEY: &str = "a key is fixed when a table is created, by key or PRIMARY KEY";
/// The names of what is no property, and how to set each.
const SETTINGS: [(&str, &str); 8] = [
    ("retention", "set the option `retention`, which is no property"),
    ("grace", "set the option `grace`, which is no property"),
    ("isolation", "set the option `isolation`, which is no property"),
    ("partition-by", PARTITIONS),
    ("partition", PARTITIONS),
    ("partitioning", PARTITIONS),
    ("primary-key", KEY),
    ("compatible-with", "no older release can use a lake that this one writes to"),
];
const RETENTION: &str = "how long versions are kept is the table's option `retention`, as in \
                         ALTER TABLE t SET (retention = '400 days') in Ledgerline's SQL";
/// How the names of other formats' settings begin, which promise what nothing here would do.
const FOREIGN: [(&str, &str); 9] = [
    ("history.expire.", RETENTION),
    ("delta.logRetentionDuration", RETENTION),
    ("delta.deletedFileRetentionDuration", RETENTION),
    ("delta.appendOnly", "no table refuses deletes and updates"),
    ("delta.constraints.", "no table checks its rows by a condition"),
    ("delta.isolationLevel", "set the option `isolation`, which is no property"),
    ("delta.", "this is no Delta table"),
    ("hoodie.", "this is no Hudi table"),
    ("encryption.", "files are encrypted only by the bucket"),
];
/// Those of Delta's that only say how files are laid out, or ask for what every table does.
const HINTS: [&str; 11] = [
    "delta.autoOptimize.",
    "delta.checkpointInterval",
    "delta.checkpointPolicy",
    "delta.checkpoint.",
    "delta.columnMapping.",
    "delta.dataSkipping",
    "delta.enableChangeDataFeed",
    "delta.enableDeletionVectors",
    "delta.minReaderVersion",
    "delta.minWriterVersion",
    "delta.targetFileSize",
];
/// What people add to a setting's name, as in `retention_days`.
const ENDINGS: [&str; 8] = ["days", "hours", "minutes", "seconds", "ms", "period", "time", "level"];

/// Checks the properties that differ from `before`. Those that a table has already may stay.
pub fn check(before: &BTreeMap<String, String>, next: &Definition) -> Result<()> {
    let are_columns =
        |names: &str| names.split(',').all(|it| column(&next.fields, it.trim()).is_ok());
    for (name, value) in next.properties.iter().filter(|(name, it)| before.get(*name) != Some(it)) {
        check_property_name(name)?;
        if let Some(advice) = foreign_advice(name) {
            return refuse(name, advice);
        }
        let wanted = match name.as_str() {
            "auto-compact"
            | "carry-files"
            | "key-index"
            | "open-parts"
            | "ledgerline.blind-appends"
                if value.to_lowercase().parse::<bool>().is_err() =>
            {
                "true or false"
            }
            HOLD if value.parse::<u32>().is_err() => "a number of seconds",
            ERASURE_AGE if chosen_erasure_age(next).is_none() => {
                "a span of time, such as 365d, or never"
            }
            "target-bytes" if value.parse::<NonZeroU64>().is_err() => "a positive number",
            "ledgerline.incremental-commits" if value.parse::<u64>().is_err() => "a count",
            "sort-by" | "ledgerline.skip-beside-nulls"
                if !value.is_empty() && !are_columns(value) =>
            {
                "the table's columns, with commas"
            }
            _ if name.eq_ignore_ascii_case("key") && are_columns(value) => {
                return refuse(name, KEY);
            }
            _ => continue,
        };
        return Err(invalid(format!("`{name}` must be {wanted}, and not {value:?}")));
    }
    Ok(())
}

/// How old a table lets a file with a deleted value get, if it says. `never` is the longest span.
pub fn chosen_erasure_age(definition: &Definition) -> Option<Duration> {
    match definition.properties.get(ERASURE_AGE)? {
        text if text.eq_ignore_ascii_case("never") => Some(Duration::MAX),
        text => humantime::parse_duration(text).ok().filter(|age| !age.is_zero()),
    }
}

/// Whether a property is another format's setting, which has no effect here.
pub fn is_foreign_setting(name: &str) -> bool {
    foreign_advice(name).is_some()
}

fn foreign_advice(name: &str) -> Option<&'static str> {
    let begins =
        |start: &str| name.get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start));
    let found = FOREIGN.iter().find(|(start, _)| begins(start));
    found.filter(|_| !HINTS.into_iter().any(begins)).map(|(_, advice)| *advice)
}

/// Refuses a setting's name, and a name that is close to a setting's or to a known property's.
pub fn check_property_name(name: &str) -> Result<()> {
    let given = letters(name);
    // The one common word that is as close to a setting as a slip is.
    if name.contains('.') || KNOWN.contains(&name) || given == "grade" {
        return Ok(());
    }
    let given = ENDINGS.iter().find_map(|it| given.strip_suffix(it)).unwrap_or(&given);
    if let Some((_, advice)) = SETTINGS.iter().find(|(it, _)| is_close(given, &letters(it))) {
        return refuse(name, advice);
    }
    match KNOWN.iter().find(|it| is_close(given, &letters(it))) {
        Some(known) => refuse(name, &format!("write {known:?}")),
        None => Ok(()),
    }
}

fn letters(name: &str) -> String {
    name.to_lowercase().replace(['-', '_', ' '], "")
}

/// Allows one slip in four letters. A wrong first letter counts twice, so `trace` is not `grace`.
fn is_close(given: &str, meant: &str) -> bool {
    let (most, first) = (meant.len() / 4, usize::from(given.get(..1) != meant.get(..1)));
    given.len().abs_diff(meant.len()) <= most && strsim::osa_distance(given, meant) + first <= most
}

fn refuse(name: &str, advice: &str) -> Result<()> {
    Err(invalid(format!(
        "the property {name:?} would have no effect: {advice}. For a note of your own, use a name \
         with a dot, such as \"my.{name}\""
    )))
}
