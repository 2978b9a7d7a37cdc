//! Each kind of change, built as the table layer builds it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_format::{Definition, Filter, IdSet, Operation, Result, TableId};
use ledgerline_log::{Target, View};

use super::Client;
use super::draft::Planned;
use crate::plan::seconds;
use crate::rows::{self, ACCOUNTS, EVERY_KEY, GOODS, Row, Scan};

impl Client {
    /// Reads some keys, and begins a change that depends on them.
    async fn begin(
        &self,
        view: &View,
        operation: Operation,
        keys: Range<i64>,
    ) -> Result<(Planned, Scan)> {
        let read = self.world.dice.chance(self.world.plan.serializable).then(|| keys.clone());
        Ok((Planned::after(view, operation, read), Scan::read(&self.world, view, keys).await?))
    }

    pub(super) async fn append(&self, table: TableId) -> Result<Planned> {
        self.append_within(table, GOODS).await
    }

    pub(super) async fn append_within(&self, table: TableId, keys: Range<i64>) -> Result<Planned> {
        let mut draft = Planned::blind(table, Operation::Append);
        self.insert(&mut draft, self.new_rows(keys)).await?;
        Ok(draft)
    }

    pub(super) async fn open_accounts(&self, table: TableId) -> Result<Planned> {
        let mut draft = Planned::blind(table, Operation::Append);
        self.insert(&mut draft, ACCOUNTS.map(|key| self.new_row(key, 0)).collect()).await?;
        Ok(draft)
    }

    pub(super) async fn upsert(&self, view: &View, keys: Range<i64>) -> Result<Planned> {
        let (draft, scan) = self.begin(view, Operation::Upsert, keys).await?;
        self.put_rows(draft, &scan, self.new_rows(scan.keys.clone())).await
    }

    /// Adds `amount` to one account.
    pub(super) async fn pay(&self, view: &View, amount: i64) -> Result<Planned> {
        let key = ACCOUNTS.start + self.world.dice.within(0..ACCOUNTS.count() as u64) as i64;
        let (draft, scan) = self.begin(view, Operation::Upsert, key..key + 1).await?;
        let balance: i64 = scan.live().map(|(_, row)| row.value).sum();
        self.put_rows(draft, &scan, vec![self.new_row(key, balance + amount)]).await
    }

    async fn put_rows(&self, draft: Planned, scan: &Scan, rows: Vec<Row>) -> Result<Planned> {
        let keys = rows.iter().map(|row| row.key).collect();
        let mut draft = self.change_keys(draft, scan, keys).await?;
        self.insert(&mut draft, rows).await?;
        Ok(draft)
    }

    /// Kills whatever rows have these keys, and claims them all.
    async fn change_keys(
        &self,
        mut draft: Planned,
        scan: &Scan,
        keys: Vec<i64>,
    ) -> Result<Planned> {
        self.kill(&mut draft, scan.live().filter(|(_, old)| keys.contains(&old.key)).collect())
            .await?;
        let hashes = keys.iter().map(|key| key.cast_unsigned()).collect();
        draft.change.keys = Some(self.attach(draft.intent.table, hashes).await?);
        draft.change.claims_taken = self.world.plan.is_keyed;
        draft.intent.keys = keys;
        Ok(draft)
    }

    pub(super) async fn delete(&self, view: &View, keys: Range<i64>) -> Result<Planned> {
        let (mut draft, scan) = self.begin(view, Operation::Delete, keys).await?;
        if self.world.dice.chance(0.5) {
            self.kill(&mut draft, self.world.dice.some(scan.live().collect(), 3)).await?;
            return Ok(draft);
        }
        let named = self.world.dice.some(scan.keys.clone().collect(), 2);
        self.change_keys(draft, &scan, named).await
    }

    /// A serializable transaction's part in a table that it only read.
    pub(super) fn only_read(&self, view: &View) -> Planned {
        let mut draft = Planned::after(view, Operation::Append, Some(self.some_goods()));
        draft.intent.operation = None;
        draft
    }

    /// Removes the files that lie wholly in a range, and kills the range's other rows.
    pub(super) async fn overwrite(&self, view: &View, keys: Range<i64>) -> Result<Planned> {
        let (mut draft, mut scan) = self.begin(view, Operation::Overwrite, keys).await?;
        let (keys, dead) = (scan.keys.clone(), scan.dead.clone());
        let is_inside = |rows: &[(_, Row)]| {
            rows.iter().all(|(id, row)| keys.contains(&row.key) && !scan.superseded.contains(*id))
        };
        let files = scan.files.extract_if(.., |(_, rows)| is_inside(rows)).collect();
        let whole = Scan { keys: keys.clone(), files, dead, superseded: IdSet::new() };
        whole.files.iter().for_each(|(live, _)| draft.remove_file(live.id));
        draft.take_rows(whole.live().map(|(_, row)| row).collect());
        draft.change.retire = self.attach_ids(view.table, whole.dead_in_files()).await?;
        self.kill(&mut draft, scan.live().collect()).await?;
        self.insert(&mut draft, self.new_rows(keys.clone())).await?;
        draft.change.replaces = Some(rows::filter(&keys));
        draft.intent.replaces = Some(keys);
        Ok(draft)
    }

    pub(super) async fn compact(&self, view: &View) -> Result<Planned> {
        self.rewrite(view, &self.some_files(Scan::read(&self.world, view, EVERY_KEY).await?)).await
    }

    pub(super) fn some_files(&self, scan: Scan) -> Scan {
        Scan { files: self.world.dice.some(scan.files, self.world.dice.one_of([2, 4, 20])), ..scan }
    }

    /// Puts the rows of these files into one, but for the dead.
    pub(super) async fn rewrite(&self, view: &View, scan: &Scan) -> Result<Planned> {
        let mut draft = Planned::after(view, Operation::Compact, None);
        scan.files.iter().for_each(|(live, _)| draft.remove_file(live.id));
        draft.change.retire = self.attach_ids(view.table, scan.dead_in_files()).await?;
        let mut kept: Vec<_> = scan.unmarked().collect();
        kept.sort_unstable();
        if let (Some(&(lowest, _)), Some(&(highest, _))) = (kept.first(), kept.last()) {
            let mut file = self.upload(view.table, &kept).await?;
            file.stored_ids = Some((lowest, highest));
            draft.change.add.push(file);
        }
        Ok(draft)
    }

    pub(super) async fn restore(&self, view: &View) -> Result<Planned> {
        let back = self.world.dice.within(1..self.world.dice.one_of([3, 20]));
        let pinned = self
            .some_pinned_version()
            .filter(|&(table, version)| table == view.table && version <= view.mark.version);
        let version = pinned.map_or(view.mark.version.saturating_sub(back), |(_, version)| version);
        let target = Target::Version(version);
        self.restore_to(view, &self.logs.view(view.table, target).await?).await
    }

    pub(super) async fn restore_to(&self, view: &View, past: &View) -> Result<Planned> {
        let mut draft = Planned::after(view, Operation::Restore(past.mark.version), None);
        let now = Scan::read(&self.world, view, EVERY_KEY).await?;
        let then = Scan::read(&self.world, past, EVERY_KEY).await?;
        let ids = |scan: &Scan| scan.files.iter().map(|(live, _)| live.id).collect::<IdSet>();
        (ids(&now) - ids(&then)).into_iter().for_each(|id| draft.remove_file(id));
        let (revived, files) = (ids(&then) - ids(&now), then.files.iter().map(|(live, _)| live));
        draft.change.revive = files.filter(|live| revived.contains(live.id)).cloned().collect();
        let (dead_now, dead_then) = (now.dead_in_files(), then.dead_in_files() | &then.superseded);
        draft.change.kill = self.attach_ids(view.table, &dead_then - &dead_now).await?;
        draft.change.retire = self.attach_ids(view.table, &dead_now - &dead_then).await?;
        draft.change.replaces = Some(Filter::ALL);

        let rows = |scan: &Scan| scan.live().map(|(_, row)| row).collect::<BTreeSet<_>>();
        draft.take_rows(Vec::from_iter(&rows(&now) - &rows(&then)));
        draft.intent.inserted = Vec::from_iter(&rows(&then) - &rows(&now));
        draft.intent.replaces = Some(EVERY_KEY);
        Ok(draft)
    }

    pub(super) fn alter(&self, view: &View) -> Planned {
        let mut draft = Planned::after(view, Operation::Alter, None);
        let revision = view.definition.revision + 1;
        let mut definition = Definition { revision, ..Definition::clone(&view.definition) };
        let (dice, settings) = (&self.world.dice, &self.world.plan.settings);
        definition.retention = dice.one_of([settings.retention, seconds(0), seconds(300)]);
        definition.grace = dice.one_of([settings.grace, seconds(2), seconds(300)]);
        draft.change.definition = Some(Arc::new(definition));
        draft
    }
}
