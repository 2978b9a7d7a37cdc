//! Whether some commits keep each key in one row.

use futures::TryStreamExt;
use ledgerline_data::Reader;

use super::{Changes, may_change_rows};
use crate::unique::KEYS_AT_ONCE;
use crate::{LiveFile, Operation, Result, Rows, Version};

impl Changes {
    /// Fails if its commits put a key in a second row, given that none was before them.
    /// It may pass over one that a later change by key has mended.
    pub async fn require_unique_keys(&self) -> Result<()> {
        if self.shape.definition().key.is_empty() {
            return Ok(());
        }
        let (mut batches, mut unchecked) = (self.commits(), Vec::new());
        while let Some(commits) = batches.try_next().await? {
            for commit in commits.iter().filter(|it| may_change_rows(it)) {
                let (version, is_by_key) = (commit.mark.version, commit.change.by_key.is_some());
                // It may take away just one of a key's rows, and leave no trace of the second.
                if !is_by_key && !self.only_appends(commit) {
                    self.check_keys_of(std::mem::take(&mut unchecked), version - 1).await?;
                }
                if let Operation::Restore(_) = commit.change.operation {
                    self.view(version).await?.scan(None, None)?.require_unique_keys().await?;
                } else {
                    unchecked.extend(commit.added_if(|file| !(is_by_key && file.amends)));
                }
            }
        }
        self.check_keys_of(unchecked, self.through).await
    }

    async fn check_keys_of(&self, files: Vec<LiveFile>, version: Version) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let view = self.view(version).await?;
        if files.iter().map(|live| live.file.rows).sum::<u64>() > KEYS_AT_ONCE {
            return view.scan(None, None)?.require_unique_keys().await;
        }
        let reader = Reader::new(view.shape(), &view.shape().key_names(), None)?;
        let keys = Rows::stream(self.read(reader, files).map_ok(|(_, batch)| batch));
        view.get(keys, None).await?.require_unique_keys_in(1).await
    }
}
