//! The rows that changes by key have superseded: finding them, and marking them dead.
//!
//! A change by key commits without looking for its old rows. Until it is resolved, every reader
//! leaves them out by their keys. `spec/format.md` has the rules.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use ledgerline_data::{
    Keys, ROW_ID_COLUMN, Reader, Superseded, Task, compute, key_hashes, row_ids,
};
use ledgerline_format::{Basis, Change, IdSet, RowId, Unresolved, backlog_weight};
use ledgerline_keys::Found;
use ledgerline_manifest::attach_ids;
use tokio::sync::OnceCell;

use crate::chore::{Chore, Lease};
use crate::compact::by_writers::has_turn;
use crate::{Error, Operation, Plan, Result, Table, TableView, Target, Version};

/// A backlog of this many keys takes 24 MB in each reader. Writers resolve one that is larger.
const MOST_BACKLOG: u64 = 1 << 20;
/// Between them, a table's writers look at its backlog once for every so many keys.
const LOOK_EVERY: u64 = MOST_BACKLOG / 4;
/// [`Table::resolve`] loses only to another resolver or to cleanup, and so seldom twice.
const RESOLVE_TRIES: usize = 4;

/// What a view has worked out about its unresolved changes.
#[derive(Default)]
pub(crate) struct Known {
    keys: OnceCell<Arc<Superseded>>,
    rows: OnceCell<IdSet>,
}

impl TableView {
    /// What tells the superseded rows by their keys. None if every change is resolved.
    pub async fn superseded(&self) -> Result<Option<&Arc<Superseded>>> {
        if self.view.backlog() == 0 {
            return Ok(None);
        }
        let load = async || {
            ledgerline_data::memory::check_keys(self.view.backlog())?;
            let (changes, bytes) = (self.view.unresolved().await?, self.backlog_bytes());
            compute(bytes, move || Ok(Arc::new(Superseded::new(&changes)))).await
        };
        self.table()
            .lake
            .logs()
            .objects()
            .in_time_at(self.table().id.into(), self.known.keys.get_or_try_init(load))
            .await
            .map(Some)
    }

    /// About how long the keys of its unresolved changes are.
    pub fn backlog_bytes(&self) -> u64 {
        self.view.backlog().saturating_mul(size_of::<u128>() as u64)
    }

    /// The ids of the rows that changes by key have taken away, and that are not marked dead yet.
    ///
    /// Finding them may take every key of the table, so only a few callers look at once. The
    /// others wait their turn with nothing in hand.
    pub async fn superseded_rows(&self) -> Result<&IdSet> {
        let objects = self.table().lake.logs().objects();
        let find = async || {
            if self.view.backlog() == 0 {
                return Ok(IdSet::new());
            }
            let view = self.clone();
            Task::spawn(async move {
                let _turn = view.table().lake.logs().objects().turn_to_search().await?;
                view.find_superseded().await
            })
            .await
        };
        objects.in_time_at(self.table().id.into(), self.known.rows.get_or_try_init(find)).await
    }

    /// The same at once, for a resolver: the longer that waits, the more readers have to do.
    fn find_superseded(&self) -> BoxFuture<'_, Result<IdSet>> {
        Box::pin(async move {
            let Some(superseded) = self.superseded().await? else { return Ok(IdSet::new()) };
            let committed = Self::new(self.table().clone(), self.view.clone());
            let plan = committed.plan_marked(superseded.keys().filter()).await?;
            committed.superseded_in(superseded, plan).await
        })
    }

    /// Adds to a plan's dead rows the superseded rows of its files.
    pub(crate) async fn with_superseded(&self, mut plan: Plan) -> Result<Plan> {
        let Some(superseded) = self.superseded().await? else { return Ok(plan) };
        let rows = self.superseded_in(superseded, plan.clone()).await?;
        *Arc::make_mut(&mut plan.dead) |= rows;
        Ok(Plan { superseded: None, ..plan })
    }

    async fn superseded_in(&self, superseded: &Superseded, mut plan: Plan) -> Result<IdSet> {
        // An upsert's file need not be opened unless one of its keys has been changed again.
        let changes = self.view.unresolved().await?;
        plan.files.retain(|live| {
            let is_gone = |key: &u128| superseded.holds(*key, live.first_row);
            superseded.may_be_in(live)
                && Unresolved::keys_of(&changes, live).is_none_or(|keys| keys.iter().any(is_gone))
        });
        drop(changes);
        let found = self.scan_keys(superseded.keys(), plan).await?.into_iter();
        let gone = found.filter(|(hash, id)| superseded.holds(*hash, *id)).map(|(_, id)| id);
        Ok(set_of(gone.collect()))
    }

    /// The ids of the rows that have these keys, whatever a transaction has done since.
    pub(crate) async fn rows_with(&self, keys: &Arc<Keys>) -> Result<IdSet> {
        let (found, superseded) = futures::try_join!(self.find_keys(keys), self.superseded())?;
        let is_live = |&(hash, id): &_| !superseded.is_some_and(|rows| rows.holds(hash, id));
        Ok(found.into_iter().filter(is_live).map(|(_, id)| id).collect())
    }

    /// The hash and id of each committed row that has one of these keys and is not marked dead.
    /// Superseded rows are among them.
    pub(crate) async fn find_keys(&self, keys: &Arc<Keys>) -> Result<Vec<(u128, RowId)>> {
        let committed = Self::new(self.table().clone(), self.view.clone());
        committed.scan_keys(keys, committed.plan_marked(keys.filter()).await?).await
    }

    /// The same for the rows of a plan. Reads the key columns of the files that are not indexed.
    pub(crate) async fn scan_keys(
        &self,
        keys: &Arc<Keys>,
        Plan { files, dead, .. }: Plan,
    ) -> Result<Vec<(u128, RowId)>> {
        let Found { entries, unindexed, .. } = self.look_up(keys.hashes(), files).await?;
        let live = entries.into_iter().filter(|entry| !dead.contains(entry.row));
        let mut found = Vec::from_iter(live.map(|entry| (entry.hash, entry.row)));

        let shape = self.shape();
        let columns = [shape.key_names(), vec![ROW_ID_COLUMN.to_owned()]].concat();
        let reader = Reader::new(shape, &columns, None)?.with_keys(keys.clone());
        let mut batches = self.read_small_first(reader, unindexed, dead);
        while let Some((_, batch)) = batches.try_next().await? {
            found.extend(key_hashes(shape, &batch)?.into_iter().zip(row_ids(&batch)));
        }
        Ok(found)
    }

    /// Resolves the changes up to this version. None if another resolver, or cleanup, came first.
    pub async fn resolve(&self) -> Result<Option<Version>> {
        self.definition().check_writable()?;
        match self.find_superseded().await {
            Err(Error::Expired(_)) => Ok(None),
            rows => self.mark_superseded(rows?).await,
        }
    }

    /// The same, given the ids of all its superseded rows.
    pub async fn mark_superseded(&self, rows: IdSet) -> Result<Option<Version>> {
        let (table, version) = (Table { token: None, ..self.table().clone() }, self.version());
        let commit = async {
            let kill = attach_ids(table.lake.logs().objects(), table.id, rows).await?;
            let (operation, resolves) = (Operation::Resolve, Some(version));
            let change = Change { operation, kill, resolves, ..Change::default() };
            table.commit_change(change, Some(Basis { version, read: None, seen: None })).await
        };
        match commit.await {
            Ok(commit) => Ok(Some(commit.version)),
            Err(Error::Conflict { .. } | Error::Expired(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// A set takes ids far sooner in order.
pub fn set_of(mut ids: Vec<RowId>) -> IdSet {
    ids.sort_unstable();
    ids.dedup();
    IdSet::from_sorted_iter(ids.iter().copied()).unwrap_or_else(|_| IdSet::from_iter(ids))
}

impl Table {
    /// Marks as dead the rows that changes by key have replaced or deleted, so that readers need
    /// not tell them by their keys. It changes no row. Gives its version, if it made one.
    /// Unless it fails, every change from before the call is resolved, by it or by another.
    ///
    /// Maintainers and compaction call this, and so do writers when neither runs.
    pub async fn resolve(&self) -> Result<Option<Version>> {
        let mut view = self.view(Target::Latest).await?;
        let through = view.version();
        for _ in 0..RESOLVE_TRIES {
            if view.view.backlog() == 0 {
                return Ok(None);
            } else if let Some(version) = view.resolve().await? {
                return Ok(Some(version));
            }
            view = self.view(Target::Latest).await?;
            if view.view.unresolved().await?.first().is_none_or(|first| first.version > through) {
                return Ok(None);
            }
        }
        Err(Error::Unavailable(format!(
            "versions of {:?} expire before their changes by key can be resolved; \
             try again, or raise its retention",
            self.name()
        )))
    }

    /// Now and then, after a change by key is saved, resolves a backlog that nobody else has.
    ///
    /// The turn falls to each change in proportion to its keys. Its writer passes if a resolver is
    /// at work: each may have to read every key of the table, and they would only slow each other.
    pub(crate) async fn share_resolving(&self, version: Version, keys: u64) {
        if !is_turn(version, keys) {
            return;
        }
        let resolve = async {
            let logs = self.lake.logs();
            let (head, now) = (logs.glance(&logs.log(self.id)).await?, logs.objects().now());
            for (throttle, _) in head.state.table.reserved.throttles().filter(|it| it.1 > now) {
                tracing::warn!(table = self.name(), "upkeep has fallen behind, so {throttle}");
            }
            if Chore::ResolveOnce.holder(&head.state, now).is_some() {
                return Ok(None);
            }
            let (view, mut lease) =
                (self.view(Target::Latest).await?, Lease::new(self, Chore::ResolveOnce));
            if view.view.backlog() <= MOST_BACKLOG || !lease.hold(None).await? {
                return Ok(None);
            }
            lease.during(view.resolve()).await
        };
        if let Err(error) = Box::pin(resolve).await {
            tracing::warn!(table = self.name(), %error, "changes by key could not be resolved");
        }
    }
}

fn is_turn(version: Version, keys: u64) -> bool {
    has_turn(version, backlog_weight(keys), LOOK_EVERY)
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
