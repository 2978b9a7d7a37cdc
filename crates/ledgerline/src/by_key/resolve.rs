//! Marking superseded rows dead, which falls to a table's writers if nobody else does it.

use ledgerline_data::Superseded;
use ledgerline_format::{
    Ages, Basis, Change, FileId, IdSet, LEASE, Reservation, RowId, Unresolved, backlog_weight,
};
use ledgerline_manifest::{attach_ages, attach_ids};

use super::later::has_resolved_since;
use crate::compact::Share;
use crate::{CompactOptions, Error, Operation, Result, Table, TableView, Target, Version};

/// A backlog of this many keys takes 24 MB in each reader. Writers resolve one that is larger.
const MOST_BACKLOG: u64 = 1 << 20;
/// While a resolver is at work, they leave it one of this many.
const MOST_TENDED_BACKLOG: u64 = 4 * MOST_BACKLOG;
/// Between them, a table's writers look at its backlog once for every so many keys.
const LOOK_EVERY: u64 = MOST_BACKLOG / 4;
/// No file has this id. A writer reserves it to tell the others that it is resolving.
const BACKLOG: FileId = FileId::MAX;
/// [`Table::resolve`] loses only to another resolver or to cleanup, and so seldom twice.
const RESOLVE_TRIES: usize = 4;

impl TableView {
    /// Resolves the changes up to this version. None if another resolver, or cleanup, came first.
    pub(crate) async fn resolve(&self) -> Result<Option<Version>> {
        self.resolve_after(async {}).await
    }

    /// The same, but it looks for the keys only after `indexing`, and reads all else meanwhile.
    pub(crate) async fn resolve_after(
        &self,
        indexing: impl Future<Output = ()>,
    ) -> Result<Option<Version>> {
        self.definition().check_writable()?;
        let (table, version) = (Table { token: None, ..self.table().clone() }, self.version());
        let commit = async {
            let plan = async {
                let changes = self.view.unresolved().await?;
                let superseded = Superseded::new(&changes);
                let plan = self.plan_marked(superseded.keys().filter()).await?;
                Result::<_>::Ok((changes, superseded, plan))
            };
            let (changes, superseded, plan) = futures::join!(plan, indexing).0?;
            let found = self.scan_keys(superseded.keys(), plan.files, plan.dead).await?;
            let (rows, ages) = fates(&changes, &superseded, found, version);
            let objects = table.lake.logs().objects();
            let (kill, ages) = futures::try_join!(
                attach_ids(objects, table.id, rows),
                attach_ages(objects, table.id, ages)
            )?;
            let (operation, resolves) = (Operation::Resolve, Some(version));
            let ages = kill.is_some().then_some(ages);
            let change = Change { operation, kill, resolves, ages, ..Change::default() };
            table.commit_change(change, Some(Basis { version, read: None })).await
        };
        match commit.await {
            Ok(commit) => Ok(Some(commit.version)),
            Err(Error::Conflict { .. } | Error::Expired(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// Which of the `found` rows some changes supersede, and how long before `version` the first did.
fn fates(
    changes: &[Unresolved],
    superseded: &Superseded,
    mut found: Vec<(u128, RowId)>,
    version: Version,
) -> (IdSet, Ages) {
    let keys = superseded.keys();
    // Each key's rows lie together, oldest first, and `next` has the first that is still live.
    found.sort_unstable();
    let mut next = vec![found.len(); keys.hashes().len()];
    for (at, (hash, _)) in found.iter().enumerate().rev() {
        keys.position(*hash).into_iter().for_each(|key| next[key] = at);
    }
    let mut fallen = Vec::new();
    for change in changes {
        for hash in change.keys.as_slice() {
            let Some(next) = keys.position(*hash).map(|key| &mut next[key]) else { continue };
            while let Some((_, id)) =
                found.get(*next).filter(|(its, id)| its == hash && *id < change.below)
            {
                fallen.push((*id, version - change.version));
                *next += 1;
            }
        }
    }
    fallen.sort_unstable();
    let (rows, ages) = fallen.into_iter().unzip();
    (rows, Ages(ages))
}

impl Table {
    /// Marks as dead the rows that changes by key have replaced or deleted, so that readers need
    /// not tell them by their keys. It changes no row. Gives its version, if it made one.
    ///
    /// Maintainers and compaction call this, and so do writers when neither runs.
    pub async fn resolve(&self) -> Result<Option<Version>> {
        let mut view = self.view(Target::Latest).await?;
        let through = view.version();
        for _ in 0..RESOLVE_TRIES {
            if view.view.backlog() == 0 {
                break;
            } else if let Some(version) = view.resolve().await? {
                return Ok(Some(version));
            }
            view = self.view(Target::Latest).await?;
            if view.view.unresolved().await?.first().is_none_or(|first| first.version > through) {
                break;
            }
        }
        Ok(None)
    }

    /// Now and then, after a change by key is saved, resolves a backlog that nobody else has.
    ///
    /// The turn falls to each change in proportion to its keys. One writer works, and the others
    /// whose turn comes wait for it. So the further resolving falls behind, the fewer add to it.
    pub async fn share_resolving(&self, version: Version, keys: u64) {
        if is_turn(version, keys)
            && let Err(error) = Box::pin(self.take_turn()).await
        {
            tracing::warn!(table = self.name(), %error, "changes by key could not be resolved");
        }
    }

    async fn take_turn(&self) -> Result<()> {
        let (logs, mut first_seen) = (self.lake.logs(), None);
        loop {
            let view = self.view(Target::Latest).await?;
            let head = logs.log(self.id).seen().await?;
            let is_tended = has_resolved_since(&head, logs.objects().now() - LEASE);
            let most = if is_tended { MOST_TENDED_BACKLOG } else { MOST_BACKLOG };
            let seen = *first_seen.get_or_insert(view.version());
            if view.view.backlog() <= most || head.state.table.last_resolve > seen {
                return Ok(());
            }
            let (id, files) = (logs.objects().env().random(), IdSet::from([BACKLOG]));
            let mut reservation = Reservation { id, files, seen: view.version() };
            if self.reserve(&mut reservation).await? {
                let tidied = self.renewing(&reservation, self.tidy(&view)).await;
                self.release(reservation).await;
                return tidied.unwrap_or(Ok(()));
            }
            tokio::time::sleep(LEASE / 6).await;
        }
    }

    /// Merges the small files first, or each resolve would open all that were ever written.
    async fn tidy(&self, view: &TableView) -> Result<()> {
        if view.definition().is_auto_compacted() {
            self.compactor(CompactOptions::background()).step(Share::Light).await?;
        }
        self.view(Target::Latest).await?.resolve().await.map(drop)
    }
}

/// Multiples of the golden ratio spread evenly, so this needs no count that writers share.
fn is_turn(version: Version, keys: u64) -> bool {
    version.wrapping_mul(0x9e37_79b9_7f4a_7c15) / (u64::MAX / LOOK_EVERY + 1) < backlog_weight(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_come_in_proportion_to_the_keys_written() {
        for keys in [1, 100, 10_000] {
            let turns = (1..=1_000_000).filter(|version| is_turn(*version, keys)).count() as u64;
            assert!(turns.abs_diff(1_000_000 * backlog_weight(keys) / LOOK_EVERY) < 10, "{keys}");
        }
        assert!((1..1000).all(|version| is_turn(version, LOOK_EVERY)));
    }
}
