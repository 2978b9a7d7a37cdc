//! Marking as dead the rows that changes by key have superseded.

use ledgerline_commit::explain;
use ledgerline_data::compute;
use ledgerline_data::memory::Allowance;
use ledgerline_format::feature::{DATED_RESOLVES, SHARDED_RESOLVES};
use ledgerline_format::upgrade::Required;
use ledgerline_format::{
    Action, Attached, Basis, Change, RowId, Scope, Shards, SupersededAt, Unresolved, backlog_weight,
};

use crate::by_key::MOST_KEYS_HELD;
use crate::chore::{Chore, Lease};
use crate::compact::by_writers::has_turn;
use crate::{Error, Operation, Result, Table, TableView, Target, Version};

/// A backlog of this many keys takes 24 MB in each reader. Writers resolve one that is larger.
const MOST_BACKLOG: u64 = 1 << 20;
/// Between them, a table's writers look at its backlog once for every so many keys.
const LOOK_EVERY: u64 = MOST_BACKLOG / 4;
/// [`Table::resolve`] loses only to another resolver or to cleanup, and so seldom twice.
const RESOLVE_TRIES: usize = 4;
/// A resolver takes in at once as many keys as fit its memory at so many bytes each. It needs a quarter of that.
const ROOM_PER_KEY: u64 = 384;

/// A superseded row's id, and the version of the first change that superseded it.
pub type DatedRow = (RowId, Version);

impl TableView {
    /// Resolves the changes up to this version. None if another resolver, or cleanup, came first.
    pub async fn resolve(&self) -> Result<Option<Version>> {
        self.resolve_in(Shards::ALL).await
    }

    /// The same, as far as they have keys in some shards.
    pub async fn resolve_in(&self, shards: Shards) -> Result<Option<Version>> {
        self.definition().check_writable()?;
        let mut rows = Vec::new();
        for slice in
            self.slices(MOST_KEYS_HELD.max(Allowance::now().limit() / ROOM_PER_KEY), shards)?
        {
            let (found, changes) = match self.superseded_among(slice, None).await {
                Err(Error::Expired(_)) => return Ok(None),
                found => found?,
            };
            let bytes = size_of_val(&found[..]) as u64;
            rows.append(&mut compute(bytes, move || Ok(dated(found, &changes))).await?);
        }
        let scope = Scope { shards, through: self.version() };
        self.table().mark_superseded(scope, rows, self.readers_await_resolves()).await
    }
}

/// Dates superseded rows, which come with their keys' hashes, by some changes, oldest first.
fn dated(mut rows: Vec<(u128, RowId)>, changes: &[Unresolved]) -> Vec<DatedRow> {
    if let [only] = changes {
        return rows.into_iter().map(|(_, id)| (id, only.version)).collect();
    }
    rows.sort_unstable();
    let mut dated = Vec::from_iter(rows.iter().map(|(_, id)| (*id, Version::MAX)));
    for change in changes {
        for &key in change.keys.as_slice() {
            let end = rows.partition_point(|row| *row < (key, change.below));
            let older = rows[..end].iter().zip(&mut dated[..end]).rev();
            let open = older.take_while(|((hash, _), (_, at))| *hash == key && *at == Version::MAX);
            open.for_each(|(_, (_, at))| *at = change.version);
        }
    }
    dated
}

impl Table {
    /// Resolves a scope, given all its superseded rows that are not dead. None
    /// if another resolver, or cleanup, came first. With `is_dated` it serves earlier versions too.
    pub async fn mark_superseded(
        &self,
        scope: Scope,
        mut rows: Vec<DatedRow>,
        is_dated: bool,
    ) -> Result<Option<Version>> {
        let table = Self { token: None, ..self.clone() };
        let (version, sharded) = (scope.through, Some(scope).filter(|it| it.shards != Shards::ALL));
        let (operation, resolves) = (Operation::Resolve, sharded.is_none().then_some(version));
        let mut change = Change { operation, resolves, sharded, ..Change::default() };
        if is_dated {
            self.require(DATED_RESOLVES).await?;
        }
        if sharded.is_some() {
            self.require(SHARDED_RESOLVES).await?;
        }
        if !rows.is_empty() {
            let sets = compute(size_of_val(&rows[..]) as u64, move || {
                rows.sort_unstable();
                rows.dedup_by_key(|(id, _)| *id);
                let mut kill = crate::set_of(rows.iter().map(|(id, _)| *id).collect());
                kill.optimize();
                let dates = is_dated.then(|| SupersededAt::new(rows.iter().map(|(_, at)| *at)));
                Ok((Some(Attached::Inline(kill)), dates.map(Attached::Inline)))
            });
            (change.kill, change.superseded_at) = sets.await?;
        }
        match table.commit_change(change, Some(Basis { version, read: None, seen: None })).await {
            Ok(commit) => Ok(Some(commit.version)),
            Err(Error::Conflict { .. } | Error::Expired(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Shuts out the writers that do not know a feature. They would drop its fields.
    pub(crate) async fn require(&self, feature: &str) -> Result<()> {
        if self.last_head().await?.state.required.has(feature) {
            return Ok(());
        }
        let writer_features = [feature.to_owned()].into();
        let action = Action::Require(Required { writer_features, ..Required::default() });
        let recorded = Box::pin(self.lake.writer().record(self.id.into(), action)).await?;
        recorded.map(drop).map_err(|refusal| explain(self.name(), refusal))
    }

    /// Resolves a version in those shards that no maintainer has brought up to `through`, an earlier
    /// one. It would lose a race for the others.
    async fn resolve_behind(&self, view: &TableView, through: Version) -> Result<Option<Version>> {
        match self.last_head().await?.state.table.shards_behind(through) {
            shards if shards.is_empty() => Ok(None),
            shards => view.resolve_in(shards).await,
        }
    }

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
            } else if let Some(version) = self.resolve_behind(&view, through).await? {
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
