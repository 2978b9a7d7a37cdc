//! A page of a table's commits.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use ledgerline_format::{Operation, Result, Time, Version};
use serde::Serialize;

use crate::Subject;
use crate::activity::author;
use crate::tables::first_in_log;

const PAGE: u64 = 15;

#[derive(Serialize)]
pub struct History {
    /// Newest first.
    commits: Vec<Entry>,
    has_older: bool,
}

#[derive(Serialize)]
struct Entry {
    version: Version,
    time: Time,
    operation: Operation,
    author: String,
    files_added: u64,
    files_removed: u64,
    rows_added: u64,
    rows_deleted: Option<u64>,
    bytes_added: u64,
    /// The other tables of its transaction, by their present names. None for a dropped one.
    siblings: Vec<Option<String>>,
}

impl Subject {
    /// The commits up to a version, or up to the latest.
    pub(crate) async fn history(&self, name: &str, until: Option<Version>) -> Result<History> {
        let (table, lake) = futures::try_join!(self.table_id(name), self.lake())?;
        let head = self.lake.logs().settled(&self.lake.logs().log(table)).await?;
        let last = head.state.table.mark.version.min(until.unwrap_or(Version::MAX));
        let first = last.saturating_sub(PAGE - 1).max(first_in_log(&head));
        let commits = self.lake.logs().log(table).commits(&head, first..=last).try_concat().await?;
        let digests = self.lake.logs().digests(table, &commits).await?;
        let names = BTreeMap::from_iter(lake.state.catalog.names.iter().map(|(n, id)| (id, n)));
        let commits = digests.iter().rev().map(|commit| {
            let others = commit.tables.iter().filter(|&&other| other != table);
            let (rows_added, rows_deleted) = commit.rows();
            Entry {
                version: commit.mark.version,
                time: commit.mark.time,
                operation: commit.operation,
                author: author(commit),
                files_added: commit.files_added,
                files_removed: commit.files_removed,
                rows_added,
                rows_deleted,
                bytes_added: commit.bytes_added,
                siblings: others.map(|id| names.get(id).map(|&name| name.clone())).collect(),
            }
        });
        Ok(History { commits: commits.collect(), has_older: first > first_in_log(&head) })
    }
}
