//! The subscribers that a restore would leave past the work that it undoes, even if they were resumed.
//!
//! A stopped subscriber goes back to its place at the restored version, or else to where its record
//! began. But a name that has been unsubscribed, or whose output was dropped, has a record that
//! begins later, and the output may hold no place to stop it by.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::TryStreamExt;
use ledgerline_commit::undone_after;
use ledgerline_format::Table as Places;
use ledgerline_format::place::PlaceKey;
use ledgerline_format::stopped::{Job, Progress, Undoing};
use ledgerline_log::Head;

use crate::{Error, Result, Table, TableId, Version, invalid};

impl Table {
    /// Fails if a restore of `target` would have a subscriber skip the work that it undoes.
    pub(crate) async fn require_stages_to_go_back(
        &self,
        head: &Head,
        target: Version,
        undoing: &Undoing,
    ) -> Result<()> {
        if head.state.table.followed_tables().is_empty() {
            return Ok(());
        }
        let work = match self.first_work_after(head, target).await {
            Err(Error::Expired(_)) => return Ok(()),
            work => work?,
        };
        let stops = BTreeMap::from_iter(undoing.stops());
        for ((table, name), first) in work {
            let Some(source) = self.lake.logs().unless_gone(table).await? else { continue };
            let source = &source.state.table;
            let Some(record) = source.subscribers.get(&name) else { continue };
            let job = Job::Subscriber(PlaceKey { table, name: name.clone(), id: record.id });
            // A record that counts on its output is refused by itself once that has gone back.
            let goes_back = record.version < first
                || record.follows.is_some()
                || stops.get(&job).is_some_and(|then| !matches!(then, Progress::Nothing));
            if !goes_back && record.output.is_none_or(|it| it == self.id) {
                return Err(invalid(format!(
                    "a restore of {:?} would undo work of the subscriber {name:?}, which cannot go \
                     back before version {} of {:?}. Unsubscribe it first, and after the restore \
                     say where it is to begin again",
                    self.name(),
                    record.version,
                    source.name.as_deref().unwrap_or("the table that it follows"),
                )));
            }
        }
        Ok(())
    }

    /// For each followed table and name, the place that its first rows after `target` were saved with.
    async fn first_work_after(
        &self,
        head: &Head,
        target: Version,
    ) -> Result<BTreeMap<(TableId, String), Version>> {
        let (log, mut work) = (self.lake.logs().log(self.id), BTreeMap::new());
        let undone = undone_after(&log, head, target, None).await?;
        let mut batches = pin!(log.commits(head, target + 1..=head.state.table.mark.version));
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                let (change, mut places) = (&commit.change, Places::default());
                let has_rows = change.changes_rows() || !change.add.is_empty();
                if has_rows && !undone.iter().any(|span| span.contains(&commit.mark.version)) {
                    change.offsets.iter().for_each(|offsets| places.move_offsets(offsets));
                }
                for key in places.places() {
                    let reached = places.reached(&key).map_or(0, |it| it.version);
                    work.entry((key.table, key.name)).or_insert(reached);
                }
            }
        }
        Ok(work)
    }
}
