//! The merging that falls to a table's writers if no maintainer does it.
//!
//! Every read opens every small file, so a stream would otherwise make its table unreadable.

use ledgerline_format::Throttle;
use tokio::time::timeout;

use super::{RIPE_AGE, is_auto_compacted};
use crate::chore::{Chore, Lease};
use crate::{Result, Table, Target, Version};

/// Beyond so many files that are due to be merged, a table's writers are slowed.
pub const FILE_BACKLOG: u64 = 64 << 10;
/// Writers leave so many files that are due to be merged.
const MOST_FILES: u64 = 8 << 10;
/// Between them, a table's writers look once for every so many files that they add. They merge only if
/// as many are older than a maintainer would let them get.
const LOOK_EVERY: u64 = MOST_FILES / 8;
/// The rate at which the others go on, if one writer's merging has not kept up.
const SLOWED: Throttle = Throttle::Commits(64);

/// Whether a commit of this weight has one of the turns that come once in `every`.
///
/// Multiples of the golden ratio spread evenly, so this needs no count that writers share.
pub(crate) fn has_turn(version: Version, weight: u64, every: u64) -> bool {
    version.wrapping_mul(0x9e37_79b9_7f4a_7c15) / (u64::MAX / every + 1) < weight
}

impl Table {
    /// Now and then, after a commit of so many files is saved, merges those that nobody else has.
    pub(crate) async fn share_merging(&self, version: Version, files: u64) {
        // A table that has had few commits like this one has few files.
        if version.saturating_mul(files) < LOOK_EVERY || !has_turn(version, files, LOOK_EVERY) {
            return;
        }
        // Each job is a commit of its own, so a run that is cut short has not been in vain.
        let merged =
            timeout(self.lake.writer().options().timeout / 2, Box::pin(self.merge_neglected()));
        if let Ok(Err(error)) = merged.await {
            tracing::warn!(table = self.name(), %error, "small files could not be merged");
        }
    }

    async fn merge_neglected(&self) -> Result<()> {
        let logs = self.lake.logs();
        let head = logs.glance(&logs.log(self.id)).await?;
        let table = &head.state.table;
        if table.next_file <= MOST_FILES
            || !table.definition.as_deref().is_some_and(is_auto_compacted)
            || table.reserved.in_force(logs.objects().now()).next().is_some()
        {
            return Ok(());
        }
        let view = self.view(Target::Latest).await?;
        let (due, old) = view.files_to_merge_after(MOST_FILES, RIPE_AGE, 1).await?;
        let mut lease = Lease::new(self, Chore::ThrottleFiles);
        let throttle = (due > FILE_BACKLOG).then_some(SLOWED);
        if due <= MOST_FILES || old < LOOK_EVERY || !lease.hold(throttle).await? {
            return Ok(());
        }
        tracing::warn!(
            table = self.name(),
            due,
            "no maintainer merges small files, so this writer does"
        );
        lease.during(Box::pin(self.light_compactor().run(|_, _| ()))).await.map(drop)
    }
}
