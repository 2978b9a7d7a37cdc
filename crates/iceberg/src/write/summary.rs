//! The properties of an engine's snapshot. No I/O.
//!
//! They are not kept. A job that notes its place in one would not find it again, and would write
//! its batch twice. So a property is refused unless it is acted on, or only describes the commit.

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

pub fn check(summary: &Properties) -> Result<()> {
    let is_known = |key: &str| {
        let mut counted = COUNTS.iter().filter_map(|start| key.strip_prefix(start));
        ACTED_ON.contains(&key)
            || DESCRIPTIONS.contains(&key)
            || OF_JAVA.contains(&key) && summary.contains_key(JAVA)
            || counted.any(|what| COUNTED.contains(&what))
            // The counts of a partition go by its path. Engines see only one, whose path is empty.
            || key == "partitions."
            || is_metric(key)
    };
    match summary.keys().find(|key| !is_known(key)) {
        Some(key) => Err(unsupported(format!(
            "the snapshot property {key:?} would not be kept: set a property of the table in the \
             same commit, or use a named writer"
        ))),
        None => Ok(()),
    }
}
