//! Changes by key that read nothing, and the resolvers that follow them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledgerline_format::feature::{DATED_RESOLVES, SHARDED_RESOLVES};
use ledgerline_format::upgrade::Required;
use ledgerline_format::{
    Action, Attached, ByKey, Filter, Guard, IdSet, KeyHashes, Operation, Result, Scope, Shards,
    SupersededAt, TableId,
};
use ledgerline_log::{Patience, Target, View};
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::check::Checker;
use crate::rows::{self, ARCHIVE, EVERY_KEY, Scan};

impl Client {
    /// Upserts some keys and deletes others. Now and then it asks to be refused if they have changed.
    pub(super) async fn change_by_key(&self, table: TableId) -> Result<Planned> {
        self.change_within(table, None).await
    }

    async fn change_within(&self, table: TableId, keys: Option<Range<i64>>) -> Result<Planned> {
        let (dice, mut draft) = (&self.world.dice, Planned::blind(table, Operation::Merge));
        if dice.chance(0.2) {
            let latest = self.logs.view(table, Target::Latest).await?.mark.version;
            draft.intent.basis = Some(latest.saturating_sub(dice.within(0..4)));
        }
        let named = self.new_rows(keys.unwrap_or_else(|| self.some_goods()));
        let keys: KeyHashes = named.iter().map(|row| rows::hash(row.key)).collect();
        let revision = self.writer.definition(table).await?.revision;
        let attached = self.attach(table, keys.clone()).await?;
        draft.change.by_key = Some(ByKey { keys: attached, ..ByKey::new(keys, revision) });
        draft.change.taken.push(rows::bounds(named.iter()));
        let near = Filter::within(&draft.change.taken);
        draft.change.guard = draft.intent.basis.map(|_| Guard::new(near));
        draft.intent.keys = named.iter().map(|row| row.key).collect();
        draft.intent.is_by_key = true;
        self.insert(&mut draft, named.into_iter().filter(|_| dice.chance(0.7)).collect()).await?;
        Ok(draft)
    }

    /// Is overtaken again and again, until the storm is over.
    pub async fn keep_straggling(&self) {
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            self.excuse(Box::pin(self.straggle(table)).await);
        }
    }

    /// Kills rows that a rival may since have superseded, and then killed by a resolve. Only the
    /// first of those may refuse it, even if that takes a set from a file and the second does not.
    async fn straggle(&self, table: TableId) -> Result<()> {
        let keys = self.some_of(ARCHIVE);
        let keys = keys.start..keys.end.min(keys.start + 3);
        self.commit(&[self.append_within(table, keys.clone()).await?]).await?;
        let view = self.logs.view(table, Target::Latest).await?;
        let draft = match self.world.dice.within(0..4) {
            0 => self.delete(&view, keys.clone()).await?,
            1 => self.overwrite(&view, keys.clone()).await?,
            _ => self.upsert(&view, keys.clone()).await?,
        };
        let rival = Self::new(&self.process);
        let overtake = async {
            rival.commit(&[rival.change_within(table, Some(keys)).await?]).await?;
            rival.resolve_keys(table).await
        };
        let overtaken = overtake.await;
        rival.writer.close().await;
        self.world.add("by key: a write was overtaken", overtaken.is_ok().into());
        self.excuse(overtaken);
        self.commit(&[draft]).await
    }

    /// Resolves until the storm is over.
    pub async fn keep_resolving(&self) {
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            // Keys lie in four shards, one in each quarter.
            let shards =
                Shards(self.world.dice.one_of([!0, !0, !0 << 32, !0 >> 32, !0 >> 16, !0 << 48]));
            let (resolved, checked) = futures::join!(
                self.resolve_shards(table, shards),
                Box::pin(self.check_hindsight(table))
            );
            self.excuse(resolved);
            self.excuse(checked);
        }
    }

    pub async fn resolve_keys(&self, table: TableId) -> Result<()> {
        self.resolve_shards(table, Shards::ALL).await
    }

    async fn resolve_shards(&self, table: TableId, shards: Shards) -> Result<()> {
        let view = self.logs.view(table, Target::Latest).await?;
        if view.backlog() == 0 {
            return Ok(());
        }
        let mut scan = Scan::read(&self.world, &view, EVERY_KEY).await?;
        let others =
            scan.unmarked().filter(|(_, row)| !shards.has(Shards::of(rows::hash(row.key))));
        scan.superseded -= IdSet::from_iter(others.map(|(id, _)| id));
        let mut draft = Planned::after(&view, Operation::Resolve, None);
        // A resolver of a small table gives no dates.
        if view.mark.version % 8 > 0 && !scan.superseded.is_empty() {
            draft.change.superseded_at = self.dates(&view, &scan).await?;
        }
        draft.change.kill = self.attach_ids(table, scan.superseded).await?;
        if shards == Shards::ALL {
            draft.change.resolves = Some(view.mark.version);
        } else if self.require(table, SHARDED_RESOLVES).await? {
            draft.change.sharded = Some(Scope { shards, through: view.mark.version });
        } else {
            return Ok(());
        }
        if self.world.strikes(0.3) {
            sleep(self.world.fault_span()).await;
        }
        self.commit(&[draft]).await
    }

    /// Whether a table's log requires a feature, or could be made to.
    async fn require(&self, table: TableId, feature: &str) -> Result<bool> {
        if self.logs.log(table).last_seen().is_some_and(|head| head.state.required.has(feature)) {
            return Ok(true);
        }
        let writer_features = [feature.to_owned()].into();
        let action = Action::Require(Required { writer_features, ..Required::default() });
        Ok(self.writer.record(table.into(), action).await?.is_ok())
    }

    /// When each of a version's superseded rows was, if its log can be made to require that.
    async fn dates(&self, view: &View, scan: &Scan) -> Result<Option<Attached<SupersededAt>>> {
        if !self.require(view.table, DATED_RESOLVES).await? {
            return Ok(None);
        }
        let changes = view.unresolved().await?;
        let gone = scan.unmarked().filter(|(id, _)| scan.superseded.contains(*id));
        let dates = BTreeMap::from_iter(gone.filter_map(|(id, row)| {
            let mut later = changes.iter().filter(|change| id < change.below);
            Some((id, later.find(|it| it.keys.as_slice().contains(&rows::hash(row.key)))?.version))
        }));
        self.attach(view.table, SupersededAt::new(dates.values().copied())).await.map(Some)
    }

    /// Holds what the log tells of a recent version without its keys against what they tell.
    async fn check_hindsight(&self, table: TableId) -> Result<()> {
        let latest = self.logs.view(table, Target::Latest).await?.mark.version;
        let version = latest.saturating_sub(self.world.dice.within(0..8));
        let view = self.logs.view(table, Target::Version(version)).await?;
        let head = self.logs.glance(&self.logs.log(table)).await?;
        let patience = Patience { wait: Duration::from_secs(2), commits: 64 };
        let told = view.superseded_in_hindsight(&head, patience).await;
        let scan = Scan::read(&self.world, &view, EVERY_KEY).await?;
        self.world.add("by key: rows in hindsight", told.iter().any(|it| !it.is_empty()).into());
        if told.as_ref().is_some_and(|told| *told != scan.superseded) {
            let what =
                format!("{:?} superseded {:?}, and not {told:?}", view.mark, scan.superseded);
            self.world.violate(Checker::Exact, what);
        }
        let (counted, dead) = (view.dead_count().await?, scan.dead_in_files().len());
        if counted != dead {
            let what = format!("{:?} has {dead} dead rows, and not {counted}", view.mark);
            self.world.violate(Checker::Exact, what);
        }
        Ok(())
    }
}
