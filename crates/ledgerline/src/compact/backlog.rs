//! Counting the small files that a maintainer would merge.

use std::time::Duration;

use ledgerline_format::{IdSet, Location};

use super::plan::{self, Rules};
use super::{CompactOptions, Effort, Settings, is_auto_compacted};
use crate::{LiveFile, Result, TableView};

const OVERDUE: Duration = Duration::from_secs(60);
/// A few old files may wait a long time for enough others of their size. So many never do.
const CROWD: usize = 32;

impl TableView {
    /// How many files are due to be merged, and how many of those have long been. Both are zero in a
    /// table of under `least` files, and in one that a maintainer may not compact.
    pub async fn files_to_merge(&self, least: u64) -> Result<(u64, u64)> {
        self.files_to_merge_after(least, OVERDUE, CROWD).await
    }

    /// The same, where files have long been due once a `crowd` of them that would merge are this old.
    pub(crate) async fn files_to_merge_after(
        &self,
        least: u64,
        age: Duration,
        crowd: usize,
    ) -> Result<(u64, u64)> {
        if !is_auto_compacted(self.definition()) || self.log_view().totals().await?.files < least {
            return Ok((0, 0));
        }
        let target_bytes = Settings::new(&CompactOptions::background(), self)?.target_bytes;
        let now = self.table().lake().logs().objects().now();
        let rules = Rules { effort: Effort::Background, target_bytes, now };
        let small = self.log_view().small_files(rules.enough_bytes()).await?;
        let is_old = |live: &&LiveFile| match live.file.location {
            Location::Own(name) => now.since(name.stamp) >= age,
            _ => true,
        };
        let (mut due, mut overdue) = (0, 0);
        for partition in plan::partitions(self.definition(), small) {
            for group in rules.merges(&partition, &IdSet::new()) {
                let old = group.iter().filter(is_old).count();
                due += group.len() as u64;
                overdue += if old >= crowd { old as u64 } else { 0 };
            }
        }
        Ok((due, overdue))
    }
}
