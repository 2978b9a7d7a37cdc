//! A commit in brief.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::note::{Author, Note};
use crate::{Commit, Mark, Operation, RequestId, TableId, Token};

/// What history says of a commit. Its size does not depend on how much the commit did.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Digest {
    /// Its version and time.
    pub mark: Mark,
    /// The request that made it.
    pub request: RequestId,
    /// What the user asked for.
    pub operation: Operation,
    /// How many files it added or brought back.
    pub files_added: u64,
    /// How many files it removed.
    pub files_removed: u64,
    /// How many rows its new files hold, but for those that it killed itself.
    pub rows_added: u64,
    /// How long its new files are.
    pub bytes_added: u64,
    /// How many rows it marked dead, unless it named them by key or in a file that was not fetched.
    pub rows_killed: Option<u64>,
    /// For a restore that counted them: the rows of the restored version, and those that they replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<(u64, u64)>,
    /// Its named writer and batch.
    pub token: Option<Token>,
    /// All the tables of its transaction.
    pub tables: Arc<[TableId]>,
    /// Who made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<Author>,
    /// What they said of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<Arc<Note>>,
    /// The first format stored an undrop as an alter with this.
    #[serde(default, skip_serializing)]
    pub undoes_drop: bool,
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Self::deserialize(deserializer)?;
        Ok(if stored.undoes_drop {
            Self { operation: Operation::Undrop, ..stored }
        } else {
            stored
        })
    }
}

impl Digest {
    /// How many rows came to the table, and how many went, if that is known.
    pub fn rows(&self) -> (u64, Option<u64>) {
        match (self.operation, self.restored) {
            (Operation::Compact, _) => (0, Some(0)),
            (Operation::Restore(_), Some((added, removed))) => (added, Some(removed)),
            (Operation::Restore(_), None) => (0, None),
            _ => (self.rows_added, self.rows_killed),
        }
    }

    /// Whether it took rows away by removing their files, which marks none of them dead.
    pub fn replaces_files(&self) -> bool {
        let is_restore = matches!(self.operation, Operation::Restore(_));
        self.files_removed > 0 && !self.operation.keeps_rows() && !is_restore
    }
}

impl From<&Commit> for Digest {
    fn from(Commit { mark, request, tables, change, .. }: &Commit) -> Self {
        Self {
            mark: *mark,
            request: *request,
            operation: change.operation,
            files_added: (change.add.len() + change.revive.len()) as u64,
            files_removed: change.remove.len(),
            rows_added: change
                .add
                .iter()
                .map(|file| file.rows)
                .fold(0, u64::saturating_add)
                .saturating_sub(change.undone),
            bytes_added: change.add.iter().map(|file| file.bytes).fold(0, u64::saturating_add),
            rows_killed: match &change.kill {
                None => change.by_key.is_none().then_some(0),
                Some(ids) => ids.get().map(|ids| ids.len().saturating_sub(change.undone)),
            },
            restored: change.restoring.as_ref().map(|it| it.rows),
            token: change.token.clone(),
            tables: tables.clone(),
            by: change.by.clone(),
            note: change.note.clone(),
            undoes_drop: false,
        }
    }
}
