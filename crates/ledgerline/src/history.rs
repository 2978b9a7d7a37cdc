//! A table's commits.

use futures::TryStreamExt;
use ledgerline_format::Attached;
use serde::{Serialize, Serializer};

use crate::{CommitId, Error, Operation, Result, Table, TableId, Time, Token, Version};

/// One commit, as the log tells it.
#[derive(Clone, Debug, Serialize)]
pub struct HistoryEntry {
    /// Its version.
    pub version: Version,
    /// Its time.
    pub timestamp: Time,
    /// Its id.
    #[serde(serialize_with = "as_text")]
    pub id: CommitId,
    /// What was asked for.
    pub operation: Operation,
    /// How many files it added or brought back.
    pub files_added: u64,
    /// How many files it removed.
    pub files_removed: u64,
    /// How many rows its new files hold.
    pub rows_added: u64,
    /// How long its new files are.
    pub bytes_added: u64,
    /// How many rows it marked dead, unless they are so many that they lie in a file of their own.
    pub rows_deleted: Option<u64>,
    /// Its named writer and batch.
    pub writer: Option<Token>,
    /// All the tables of its transaction. Empty for a commit to one table.
    pub tables: Vec<TableId>,
}

fn as_text<S: Serializer>(id: &CommitId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(id)
}

impl HistoryEntry {
    fn new(table: TableId, commit: &ledgerline_format::Commit) -> Self {
        let change = &commit.change;
        Self {
            version: commit.mark.version,
            timestamp: commit.mark.time,
            id: CommitId::new(table, commit.request),
            operation: change.operation,
            files_added: (change.add.len() + change.revive.len()) as u64,
            files_removed: change.remove.len(),
            rows_added: change.add.iter().map(|file| file.rows).fold(0, u64::saturating_add),
            bytes_added: change.add.iter().map(|file| file.bytes).fold(0, u64::saturating_add),
            rows_deleted: match &change.kill {
                None => Some(0),
                Some(Attached::Inline(ids)) => Some(ids.len()),
                Some(Attached::File { .. }) => None,
            },
            writer: change.token.clone(),
            tables: commit.tables.to_vec(),
        }
    }
}

impl Table {
    /// Its last `limit` commits, newest first, as far back as they are retained.
    pub async fn history(&self, limit: usize) -> Result<Vec<HistoryEntry>> {
        let log = self.lake.logs().log(self.id);
        let mut lowest = 0;
        loop {
            let head = self.head().await?;
            let (latest, oldest) = (head.state.table.mark.version, head.state.fence.oldest);
            let first =
                latest.saturating_add(1).saturating_sub(limit as u64).max(oldest).max(lowest);
            let batches = log.commits(&head, first..=latest).map_ok(|commits| {
                commits.iter().map(|commit| HistoryEntry::new(self.id, commit)).collect::<Vec<_>>()
            });
            match batches.try_concat().await {
                Ok(entries) => return Ok(entries.into_iter().rev().collect()),
                // The oldest version is readable from its checkpoint, but its commit may be trimmed.
                Err(error @ (Error::Expired(_) | Error::Corrupt { .. })) => {
                    let later = self.head().await?;
                    let oldest = later.state.fence.oldest;
                    if first > oldest || oldest == 0 && later.floors.last.is_none() {
                        return Err(error);
                    }
                    lowest = oldest.saturating_add(1);
                }
                Err(error) => return Err(error),
            }
        }
    }
}
