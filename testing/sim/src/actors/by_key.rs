//! Changes by key that read nothing, and the resolvers that follow them.

use futures::stream::{self, BoxStream, StreamExt};
use ledgerline_format::{ByKey, KeyHashes, LiveFile, Operation, Result, TableId};
use ledgerline_keys::{Entry, KeySource, Live, Reuse};
use ledgerline_log::{Target, View};
use tokio::time::sleep;

use super::Client;
use super::draft::Planned;
use crate::check::Checker;
use crate::rows::{self, EVERY_KEY, Scan};

impl Client {
    /// Upserts some keys and deletes others. Now and then it asks to be refused if they have changed.
    pub(super) async fn change_by_key(&self, table: TableId) -> Result<Planned> {
        let (dice, mut draft) = (&self.world.dice, Planned::blind(table, Operation::Merge));
        if dice.chance(0.2) {
            let latest = self.logs.view(table, Target::Latest).await?.mark.version;
            draft.intent.basis = Some(latest.saturating_sub(dice.within(0..4)));
        }
        let named = self.new_rows(self.some_goods());
        let keys: KeyHashes = named.iter().map(|row| rows::hash(row.key)).collect();
        let revision = self.writer.definition(table).await?.revision;
        let attached = self.attach(table, keys.clone()).await?;
        draft.change.by_key = Some(ByKey { keys: attached, ..ByKey::new(keys, revision) });
        draft.change.taken.push(rows::bounds(named.iter()));
        draft.intent.keys = named.iter().map(|row| row.key).collect();
        draft.intent.is_by_key = true;
        self.insert(&mut draft, named.into_iter().filter(|_| dice.chance(0.7)).collect()).await?;
        Ok(draft)
    }

    /// Resolves until the storm is over.
    pub async fn keep_resolving(&self) {
        while self.world.next_step().await {
            let Some(&table) = self.some_tables(1).first() else { return };
            self.excuse(self.resolve_keys(table).await);
        }
    }

    pub async fn resolve_keys(&self, table: TableId) -> Result<()> {
        let view = self.logs.view(table, Target::Latest).await?;
        if view.backlog() == 0 {
            return Ok(());
        }
        let scan = Scan::read(&self.world, &view, EVERY_KEY).await?;
        self.check_index(&view, &scan).await?;
        let mut draft = Planned::after(&view, Operation::Resolve, None);
        draft.change.kill = self.attach_ids(table, scan.superseded).await?;
        draft.change.resolves = Some(view.mark.version);
        if self.world.strikes(0.3) {
            sleep(self.world.fault_span()).await;
        }
        self.commit(&[draft]).await
    }

    /// Does some of the key index's upkeep, beside whoever else does. Whatever the index then
    /// answers for must be what the files hold.
    async fn check_index(&self, view: &View, scan: &Scan) -> Result<()> {
        let (index, dice) = (self.indexes.of(view.table), &self.world.dice);
        let files = Vec::from_iter(scan.files.iter().map(|(live, _)| live.clone()));
        let live = Live { version: view.mark.version, files: files.clone() };
        if dice.chance(0.5) {
            index.extend(&live, scan).await?;
            index.merge(&live).await?;
        }
        let hashes = Vec::from_iter(self.some_goods().map(rows::hash));
        let mut found = index.find(&hashes, files, Reuse::Unlikely).await?;
        let indexed = live.files.iter().filter(|live| found.indexed.contains(live.id));
        let mut due = Vec::from_iter(indexed.flat_map(|live| entries_of(scan, live)));
        due.retain(|entry| hashes.contains(&entry.hash));
        due.sort_unstable();
        found.entries.sort_unstable();
        self.world.add("by key: rows found by the index", due.len() as u64);
        if found.entries != due {
            let what =
                format!("at {:?} the index gave {:?}, not {due:?}", view.mark, found.entries);
            self.world.violate(Checker::Exact, what);
        }
        Ok(())
    }
}

fn entries_of(scan: &Scan, live: &LiveFile) -> Vec<Entry> {
    let rows = scan.files.iter().filter(|(it, _)| it.id == live.id).flat_map(|(_, rows)| rows);
    let entry = |(position, (row, its)): (u64, &(_, rows::Row))| Entry {
        hash: rows::hash(its.key),
        file: live.id,
        position,
        row: *row,
    };
    (0..).zip(rows).map(entry).collect()
}

impl KeySource for Scan {
    fn entries(&self, files: Vec<LiveFile>) -> BoxStream<'_, Result<Vec<Entry>>> {
        stream::iter(files).map(|live| Ok(entries_of(self, &live))).boxed()
    }

    fn may_read(&self, live: &LiveFile) -> bool {
        rows::padding_name(&live.file).is_none()
    }
}
