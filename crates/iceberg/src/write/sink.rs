//! Streaming sinks, as named writers.
//!
//! A sink keeps its place in the summaries of its snapshots, and looks for the last when it resumes.
//! So that summary is committed with the rows, as the writer's bookmark, and every load shows it.

use std::sync::Arc;

use ledgerline::{TableId, Token};
use ledgerline_log::Logs;

use super::wish::Wish;
use crate::failure::{Failure, Result, invalid};

/// The snapshot property by which any other job has its last summary kept.
const WRITER: &str = "ledgerline.writer";
const FLINK_JOB: &str = "flink.job-id";
const KAFKA_OFFSETS: &str = "kafka.connect.offsets.";
/// How the entries begin that Iceberg adds to every summary.
const NOT_KEPT: [&str; 10] = [
    "operation",
    "added-",
    "deleted-",
    "removed-",
    "total-",
    "changed-",
    "manifests-",
    "partition",
    "engine-",
    "iceberg-",
];
/// Both are in every checkpoint of the table.
const LONGEST_NAME: usize = 255;
const LONGEST_BOOKMARK: usize = 8 << 10;

/// What a commit of a sink carries.
#[derive(Default)]
pub struct Place {
    pub token: Option<Token>,
    pub bookmark: Option<Arc<str>>,
}

impl Wish {
    /// Fails if its writer has saved a commit that this one was not built on.
    ///
    /// That is what a sink expects of Iceberg's rule that `main` has not moved. Its commits are
    /// numbered one by one, so of two that follow the same one, the log saves only the first.
    pub async fn place(&self, logs: &Logs, table: TableId) -> Result<Place> {
        let (Some(name), Some(last)) = (self.writer(), self.snapshots.last()) else {
            return Ok(Place { token: self.spark_batch(), bookmark: None });
        };
        let mut summary = last.summary.clone();
        summary.retain(|key, _| !NOT_KEPT.iter().any(|start| key.starts_with(start)));
        let bookmark = serde_json::json!(summary).to_string();
        if name.len() > LONGEST_NAME || bookmark.len() > LONGEST_BOOKMARK {
            return Err(invalid(format!(
                "the name or the summary of {name:?} is too long to keep"
            )));
        }
        let head = logs.settled(&logs.log(table)).await?;
        let stream = head.state.table.streams.get(&name).copied().unwrap_or_default();
        let sequence = match stream.saved {
            Some((_, mark)) if mark.version > self.parent()? => return Err(overtaken()),
            Some((sequence, _)) => sequence.saturating_add(1),
            None => 0,
        };
        let token = Token { name, epoch: stream.epoch, sequence };
        Ok(Place { token: Some(token), bookmark: Some(bookmark.into()) })
    }

    pub fn is_from_flink(&self) -> bool {
        self.summaries(FLINK_JOB).next().is_some()
    }

    fn writer(&self) -> Option<String> {
        let summary = &self.snapshots.last()?.summary;
        if let Some(job) = summary.get(FLINK_JOB) {
            let operator = summary.get("flink.operator-id").map_or("", String::as_str);
            return Some(format!("flink/{job}/{operator}"));
        }
        let connector = summary.keys().find_map(|key| key.strip_prefix(KAFKA_OFFSETS));
        let connector = connector.map(|name| format!("kafka-connect/{name}"));
        connector.or_else(|| summary.get(WRITER).map(|name| format!("iceberg/{name}")))
    }

    /// Spark numbers its batches, so it needs no bookmark: it sends a batch again after a crash, and
    /// the log saves it only once.
    fn spark_batch(&self) -> Option<Token> {
        let query = self.summaries("spark.sql.streaming.queryId").last()?;
        let sequence = self.summaries("spark.sql.streaming.epochId").last()?.parse().ok()?;
        (query.len() <= 128).then(|| Token { name: format!("spark/{query}"), epoch: 0, sequence })
    }
}

pub fn overtaken() -> Failure {
    Failure::Outdated("the same writer has saved another commit meanwhile".to_owned())
}
