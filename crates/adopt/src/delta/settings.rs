//! What a Delta table's configuration and protocol ask of its writers. No I/O.

use std::time::Duration;

use itertools::Itertools;

use super::log::{Metadata, Protocol};
use crate::settings::Settings;

const RETENTIONS: [&str; 2] = ["delta.logRetentionDuration", "delta.deletedFileRetentionDuration"];
/// Each is a rule if it has this value.
const SWITCHES: [(&str, bool); 2] =
    [("delta.appendOnly", true), ("delta.enableExpiredLogCleanup", false)];
/// These concern only how Delta stores a table, or else take effect by a setting or a column's
/// metadata. Any other may ask anything of a writer.
const WRITER_FEATURES: [&str; 25] = [
    "allowColumnDefaults",
    "appendOnly",
    "changeDataFeed",
    "checkConstraints",
    "checkpointProtection",
    "clustering",
    "collations",
    "columnMapping",
    "deletionVectors",
    "domainMetadata",
    "generatedColumns",
    "icebergCompatV1",
    "icebergCompatV2",
    "icebergWriterCompatV1",
    "identityColumns",
    "inCommitTimestamp",
    "invariants",
    "materializePartitionColumns",
    "rowTracking",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantType",
];

/// A value that cannot be read may ask anything, so it is a rule.
pub fn read(protocol: &Protocol, metadata: &Metadata) -> Settings {
    let mut settings = Settings::default();
    for (name, value) in &metadata.configuration {
        let Some(value) = value else { continue };
        // Delta's own writers take these names in any case.
        let (is, lower) = (|known: &str| known.eq_ignore_ascii_case(name), value.to_lowercase());
        if RETENTIONS.into_iter().any(is) {
            let asked = interval(&lower);
            settings.retention = settings.retention.max(asked);
            settings.rules.extend(asked.is_none().then(|| (name.clone(), value.clone())));
        } else if let Some((name, rule)) = SWITCHES.into_iter().find(|(known, _)| is(known)) {
            if lower.trim().parse() != Ok(!rule) {
                settings.rules.insert(name.to_owned(), lower);
            }
        } else if name.to_ascii_lowercase().starts_with("delta.constraints.") {
            settings.rules.insert(name.clone(), value.clone());
        } else if is("delta.isolationLevel") {
            settings.is_serializable = lower == "serializable";
        }
    }
    let is_unknown = |it: &&String| !WRITER_FEATURES.contains(&it.trim_end_matches("-preview"));
    let unknown = protocol.writer_features.iter().flatten().filter(is_unknown);
    settings.rules.extend(unknown.map(|it| (format!("delta.feature.{it}"), "supported".into())));
    settings
}

/// Such as `interval 1 week 2 days`.
fn interval(text: &str) -> Option<Duration> {
    let words = text.trim().trim_start_matches("interval").split_whitespace().collect_vec();
    let seconds = |pair: &[&str]| {
        let unit = match pair.get(1)?.trim_end_matches('s') {
            "nanosecond" => 1e-9,
            "microsecond" => 1e-6,
            "millisecond" => 1e-3,
            "second" => 1.0,
            "minute" => 60.0,
            "hour" => 3_600.0,
            "day" => 86_400.0,
            "week" => 7.0 * 86_400.0,
            "month" => 31.0 * 86_400.0,
            "year" => 366.0 * 86_400.0,
            _ => return None,
        };
        Some(pair[0].parse::<f64>().ok()? * unit)
    };
    Duration::try_from_secs_f64(words.chunks(2).map(seconds).sum1::<Option<f64>>()??).ok()
}
