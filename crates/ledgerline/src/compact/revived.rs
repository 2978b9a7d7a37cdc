//! Files that a restore brought back with deleted rows in them.
//!
//! Those rows may have been compacted away in order to erase them. So a maintainer rewrites such a
//! file however few they are.

use std::slice;
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_format::{Filter, IdSet, Location};

use crate::changes::ids;
use crate::{LiveFile, Result, TableView, Version};

/// Remembers them, so that each restore is read once.
#[derive(Debug, Default)]
pub struct Revived {
    last_restore: Version,
    files: IdSet,
}

impl Revived {
    /// Those that are still live.
    pub async fn files(&mut self, view: &TableView) -> Result<Vec<LiveFile>> {
        let log = view.table().lake().logs().log(view.table().id());
        let head = log.recent(Duration::MAX).await?;
        let unread = self.last_restore.max(head.state.fence.oldest) + 1..=view.version();
        let restores = head.state.table.restores.iter().filter(|it| unread.contains(it));
        let restores = Vec::from_iter(restores.copied());
        if restores.is_empty() && self.files.is_empty() {
            return Ok(Vec::new());
        }
        let mut files = view.files(&Filter::ALL).await?;
        // An imported file is never deleted, so to rewrite it would erase nothing.
        files.retain(|live| !matches!(live.file.location, Location::Imported(..)));
        for version in restores {
            for commit in log.commits(&head, version..=version).try_concat().await? {
                let revived: IdSet = commit.change.revive.iter().map(|live| live.id).collect();
                let dead = ids(view, &commit.change.kill).await?;
                for live in files.iter().filter(|live| revived.contains(live.id)) {
                    if dead.range_cardinality(live.row_range()) > 0
                        && !dead.is_disjoint(&view.row_ids(slice::from_ref(live)).await?)
                    {
                        self.files.insert(live.id);
                    }
                }
            }
            self.last_restore = version;
        }
        files.retain(|live| self.files.contains(live.id));
        self.files = files.iter().map(|live| live.id).collect();
        Ok(files)
    }
}
