//! The properties of an engine's snapshot. No I/O.
//!
//! Those that are not acted on, and do not only describe the commit, become its labels. The history that
//! shows them can have gaps, so those in which a sink is known to keep its place are refused.

use crate::failure::{Result, unsupported};
use crate::properties::Properties;

/// A job may give in this the condition that it overwrites, or `false`.
pub const REPLACES: &str = "ledgerline.replaces";
/// A job of PyIceberg's sets this to `true` if its [empty lists](crate::null_lists) are not nulls.
pub const EMPTY_LISTS: &str = "ledgerline.empty-lists";
/// The id of a Spark stream.
pub const QUERY: &str = "spark.sql.streaming.queryId";
/// The number of its batch.
pub const BATCH: &str = "spark.sql.streaming.epochId";
/// Every snapshot of Spark's has this.
pub const SPARK: &str = "spark.app.id";
/// Every snapshot of Trino's has this.
pub const TRINO: &str = "trino_query_id";
/// Every snapshot of Polars' has this.
pub const POLARS: &str = "polars.sink-uuid";
/// How the names of sinks' places begin.
const PLACES: [&str; 4] = ["connect.", "flink.", "kafka.connect.", "risingwave."];
/// Every snapshot of Iceberg's Java library has this.
const JAVA: &str = "iceberg-version";

const ACTED_ON: [&str; 6] =
    ["operation", "replace-partitions", REPLACES, EMPTY_LISTS, QUERY, BATCH];
/// What engines say of themselves and of their work, unasked.
const DESCRIPTIONS: [&str; 14] = [
    "changed-partition-count",
    "deleted-duplicate-files",
    "engine-name",
    "engine-version",
    "entries-processed",
    JAVA,
    "manifests-created",
    "manifests-kept",
    "manifests-replaced",
    "partition-summaries-included",
    SPARK,
    "spark.app.name",
    TRINO,
    "trino_user",
];
/// Iceberg's Java library adds these, and refuses a job's own. From another they are a job's.
const OF_JAVA: [&str; 2] = ["app-id", "app-name"];
/// Counts of files and rows are named by one of each of these.
const COUNTS: [&str; 4] = ["added-", "deleted-", "removed-", "total-"];
const COUNTED: [&str; 9] = [
    "data-files",
    "delete-files",
    "dvs",
    "equality-delete-files",
    "equality-deletes",
    "files-size",
    "position-delete-files",
    "position-deletes",
    "records",
];
/// How the names of other counts begin.
const METRICS: [&str; 3] = ["spark.delete.num-", "spark.merge-into.num-", "spark.update.num-"];

pub fn is_metric(key: &str) -> bool {
    METRICS.iter().any(|start| key.starts_with(start))
}

pub fn labels(summary: &Properties) -> Result<Properties> {
    let is_known = |key: &str| {
        let mut counted = COUNTS.iter().filter_map(|start| key.strip_prefix(start));
        ACTED_ON.contains(&key)
            || DESCRIPTIONS.contains(&key)
            || OF_JAVA.contains(&key) && summary.contains_key(JAVA)
            || counted.any(|what| COUNTED.contains(&what))
            // The counts of a partition go by its path, which is empty unless it is a bucket's.
            || key == "partitions."
            || key.starts_with("partitions.bucket_")
            || is_metric(key)
    };
    let mut labels = summary.clone();
    labels.retain(|key, _| !is_known(key));
    if let Some(key) = labels.keys().find(|key| key.starts_with("ledgerline.")) {
        return Err(unsupported(format!("the snapshot property {key:?} would have no effect")));
    }
    match labels.keys().find(|key| PLACES.iter().any(|start| key.starts_with(start))) {
        Some(key) => Err(unsupported(format!(
            "the snapshot property {key:?} would not be kept for good: set a property of the table \
             in the same commit, or use a named writer"
        ))),
        None => Ok(labels),
    }
}
