//! Writes to several tables that are saved together or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use ledgerline_log::Cut;
use parking_lot::Mutex;
use tokio::sync::{MappedMutexGuard, MutexGuard};

use crate::draft::{self, Draft, Keyed, SharedCut, together};
use crate::stage::Stager;
use crate::{
    Apart, Commit, Edit, Editing, Error, Expression, Isolation, Lake, Result, Rows, Scan, Snapshot,
    Staged, Table, TableId, TableView, Time, Token, Version, invalid,
};

/// Empty once the transaction has ended.
type Slot = Arc<tokio::sync::Mutex<Option<Draft>>>;

/// Holds no lock and writes to no log until it commits, so dropping it is an abort.
///
/// It reads each table at the version that it first finds, with its own writes laid over that.
/// Another transaction is in all of those versions or in none.
#[derive(Clone, Debug)]
pub struct Transaction {
    lake: Lake,
    isolation: Isolation,
    cut: SharedCut,
    /// None once it has ended.
    tables: Arc<Mutex<Option<BTreeMap<TableId, Slot>>>>,
}

impl Lake {
    /// Begins a transaction. Makes no request. A table's own isolation applies if it is stricter.
    pub fn transaction(&self, isolation: Isolation) -> Transaction {
        let tables = Arc::new(Mutex::new(Some(BTreeMap::new())));
        Transaction { lake: self.clone(), isolation, cut: SharedCut::default(), tables }
    }
}

impl Snapshot {
    /// Begins a transaction that reads these tables at these versions.
    pub async fn transaction(&self, isolation: Isolation) -> Result<Transaction> {
        let (transaction, views) = (self.lake.transaction(isolation), self.tables.values());
        let tables = views.clone().map(|view| transaction.join(view.table()));
        let tables = tables.collect::<Result<Vec<_>>>()?;
        let mut held = drafts_of(&tables).await?;
        let mut drafts = Vec::from_iter(held.iter_mut().map(|draft| &mut **draft));
        together::start_at(&mut drafts, views.map(|view| view.log_view().clone()).collect());
        together::unite(&mut drafts);
        Ok(transaction)
    }
}

/// Takes them in the order of their ids, so that two callers cannot wait for each other.
async fn drafts_of(tables: &[TransactionTable]) -> Result<Vec<MappedMutexGuard<'_, Draft>>> {
    let mut drafts = Vec::new();
    for table in BTreeMap::from_iter(tables.iter().map(|it| (it.table.id, it))).into_values() {
        drafts.push(table.draft().await?);
    }
    Ok(drafts)
}

impl Transaction {
    /// Its lake.
    pub fn lake(&self) -> &Lake {
        &self.lake
    }

    /// A table within the transaction. Only the first call makes a request.
    pub async fn table(&self, name: &str) -> Result<TransactionTable> {
        self.join(&self.lake.table_in(self.cut.get(&self.lake).await?, name)?)
    }

    /// Like [`Self::table`], for one that is open already. Adding staged rows then reads no log.
    pub fn join(&self, table: &Table) -> Result<TransactionTable> {
        if table.lake.address() != self.lake.address() {
            return Err(invalid("a transaction cannot span two lakes"));
        }
        let (token, since) = (table.token.clone(), table.since);
        let table = self.lake.table_by_id(table.id, table.name());
        let draft = || Some(Draft::new(&table, Some(self.cut.clone()), self.isolation));
        let mut tables = self.tables.lock();
        let slot = tables.as_mut().ok_or_else(ended)?.entry(table.id);
        let slot = slot.or_insert_with(|| Arc::new(draft().into())).clone();
        Ok(TransactionTable { table, slot, token, since })
    }

    /// The views of these tables, as one snapshot: no commit is in them without those before it.
    ///
    /// That cannot be if it has read two of them apart, and they changed in between, or if one would
    /// have to lack a commit that may be older than the transaction. Then it gives what it read, and says so.
    pub async fn views(&self, names: &[String]) -> Result<(Vec<TableView>, Option<Apart>)> {
        self.cut_for(names).await?;
        let tables = try_join_all(names.iter().map(|name| self.table(name))).await?;
        let apart = self.fix_versions(&tables).await?;
        Ok((try_join_all(tables.iter().map(TransactionTable::view)).await?, apart))
    }

    /// Its writes to these tables, laid over one of the snapshots [around](Apart::around) what it
    /// read. None if a table had other columns then, or is not retained.
    pub async fn views_at(&self, names: &[String], time: Time) -> Result<Option<Vec<TableView>>> {
        let tables = try_join_all(names.iter().map(|name| self.table(name))).await?;
        let ids = Vec::from_iter(tables.iter().map(|it| it.table.id));
        let others = match Box::pin(self.cut.get(&self.lake).await?.views_at(&ids, time)).await {
            Err(Error::NotFound(_) | Error::Expired(_)) => return Ok(None),
            others => others?,
        };
        let mut views = Vec::new();
        for (table, other) in tables.iter().zip(others) {
            views.push(table.draft().await?.view_over(other).await?);
        }
        Ok(views.into_iter().collect())
    }

    /// Has its commit fail with `conflict` if it goes on to take away a row that came after these
    /// views. A write that went by them has passed that row over.
    pub async fn spare_rows_after(&self, views: &[TableView], conflict: &Error) -> Result<()> {
        for view in views {
            let table = self.join(view.table())?;
            table.draft().await?.spare_rows_after(view.version(), conflict).await?;
        }
        Ok(())
    }

    /// Chooses the versions of these tables now, so that [`Self::views`] finds them one snapshot
    /// even if they are used apart meanwhile. This is no read of them. A missing one is passed over.
    pub async fn expect(&self, names: &[String]) -> Result<()> {
        let cut = self.cut_for(names).await?;
        let found = names.iter().filter_map(|name| self.lake.table_in(cut, name).ok());
        let tables = found.map(|table| self.join(&table)).collect::<Result<Vec<_>>>()?;
        self.fix_versions(&tables).await.map(drop)
    }

    async fn cut_for(&self, names: &[String]) -> Result<&Cut> {
        let is_new = self.tables.lock().as_ref().is_some_and(BTreeMap::is_empty);
        self.cut.get_for(&self.lake, if is_new && names.len() > 1 { names } else { &[] }).await
    }

    async fn fix_versions(&self, tables: &[TransactionTable]) -> Result<Option<Apart>> {
        let (cut, mut held) = (self.cut.get(&self.lake).await?, drafts_of(tables).await?);
        let mut drafts = Vec::from_iter(held.iter_mut().map(|draft| &mut **draft));
        Box::pin(together::read_together(cut, &mut drafts)).await
    }

    /// Saves every write or none, and ends the transaction either way.
    ///
    /// Gives the commit of each table that was written to, by name. There may be up to 100 tables.
    /// Two that were opened by one name, before and after a rename, are each given as `name@id`.
    /// A serializable transaction that only read several tables conflicts if what it read has changed.
    pub async fn commit(&self) -> Result<BTreeMap<String, Commit>> {
        let commits = draft::commit(self.end().await?).await?;
        let label = |table: &Table| {
            let is_twin = |other: &Table| other.name == table.name && other.id != table.id;
            match commits.iter().any(|(other, _)| is_twin(other)) {
                true => format!("{}@{}", table.name, table.id),
                false => table.name().to_owned(),
            }
        };
        Ok(commits.iter().map(|(table, commit)| (label(table), *commit)).collect())
    }

    /// Ends the transaction, if it has not ended, and saves nothing. Cleanup takes its files.
    pub async fn abort(&self) {
        drop(self.end().await);
    }

    async fn end(&self) -> Result<Vec<Draft>> {
        let tables = self.tables.lock().take().ok_or_else(ended)?;
        let mut drafts = Vec::new();
        for slot in tables.into_values() {
            drafts.extend(slot.lock().await.take());
        }
        Ok(drafts)
    }
}

fn ended() -> Error {
    invalid("this transaction has ended: begin another")
}

/// A table within a transaction. Its writes mean what [`Table`]'s do. One that fails has no effect.
#[derive(Clone, Debug)]
pub struct TransactionTable {
    table: Table,
    slot: Slot,
    token: Option<Token>,
    since: Option<Version>,
}

impl TransactionTable {
    /// The same table, outside the transaction.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// A handle whose writes make the whole transaction apply exactly once.
    pub fn once(&self, token: Token) -> Self {
        Self { token: Some(token), ..self.clone() }
    }

    /// A handle whose changes by key have the transaction refused if what it writes to this table
    /// has changed after `version`.
    pub fn since(&self, version: Version) -> Self {
        Self { since: Some(version), ..self.clone() }
    }

    /// The columns that its writes go by. Unlike [`Self::view`], this is no read of the table.
    pub async fn schema(&self) -> Result<SchemaRef> {
        self.draft().await?.schema().await
    }

    /// The table with the transaction's writes so far.
    pub async fn view(&self) -> Result<TableView> {
        self.draft().await?.view().await
    }

    /// Reads that view. Later writes do not show in the scan.
    pub async fn scan(
        &self,
        columns: Option<Vec<String>>,
        filter: Option<Expression>,
    ) -> Result<Scan> {
        self.view().await?.scan(columns, filter)
    }

    /// The rows of that view that have these keys: see [`TableView::get`].
    pub async fn get(&self, keys: impl Into<Rows>, columns: Option<Vec<String>>) -> Result<Scan> {
        let keys = keys.into();
        self.view().await?.get(keys, columns).await
    }

    /// Adds rows.
    pub async fn append(&self, rows: impl Into<Rows>) -> Result<()> {
        let rows = rows.into();
        let stage = async { self.stager().await?.stage(rows, |_, _| Ok(())).await };
        self.write(async { self.add(vec![stage.await?]).await }).await
    }

    /// Adds staged rows. Makes a request only to look for files that another handle uploaded.
    pub async fn commit(&self, staged: impl IntoIterator<Item = Staged>) -> Result<()> {
        let staged = Vec::from_iter(staged);
        self.table.check_staged(&staged).await?;
        self.add(staged).await
    }

    /// A repeat that can no longer be made adds no rows, and its commit gets the first answer.
    async fn write(&self, write: impl Future<Output = Result<()>>) -> Result<()> {
        let made = Box::pin(write).await;
        match self.table.is_late_repeat(self.token.as_ref(), &made).await? {
            true => self.add(Vec::new()).await,
            false => made,
        }
    }

    async fn add(&self, staged: Vec<Staged>) -> Result<()> {
        let mut draft = self.draft_to_write().await?;
        draft.add(staged).map(|()| draft.set_token(self.token.as_ref()))
    }

    /// Writes rows in place of those with the same keys.
    ///
    /// It conflicts with other changes of those keys only if the transaction reads this table.
    pub async fn upsert(&self, rows: impl Into<Rows>) -> Result<()> {
        self.change_by_key(Keyed::Upsert, rows.into()).await
    }

    /// Deletes the rows with these keys.
    pub async fn delete_keys(&self, keys: impl Into<Rows>) -> Result<()> {
        self.change_by_key(Keyed::Delete, keys.into()).await
    }

    /// Upserts rows, and deletes the keys of those in which the column `deleted` is true.
    pub async fn apply(&self, rows: impl Into<Rows>, deleted: Option<&str>) -> Result<()> {
        self.change_by_key(Keyed::Apply { deleted }, rows.into()).await
    }

    async fn change_by_key(&self, how: Keyed<'_>, rows: Rows) -> Result<()> {
        let write = async {
            let written = how.stage(self.stager().await?, rows).await?;
            let mut draft = self.draft_to_write().await?;
            let changed = draft.add_by_key(written, self.since).await;
            changed.map(|()| draft.set_token(self.token.as_ref()))
        };
        self.write(write).await
    }

    /// Deletes the rows for which a condition is true.
    pub async fn delete(&self, filter: Expression) -> Result<()> {
        let write = async {
            let mut draft = self.draft_to_write().await?;
            draft.delete(filter).await.map(|()| draft.set_token(self.token.as_ref()))
        };
        self.write(write).await
    }

    /// Sets columns, in the rows for which `filter` is true or else in all.
    pub async fn update(
        &self,
        values: Vec<(String, Expression)>,
        filter: Option<Expression>,
    ) -> Result<()> {
        let write = async {
            let mut draft = self.draft_to_write().await?;
            draft.update(values, filter).await.map(|()| draft.set_token(self.token.as_ref()))
        };
        self.write(write).await
    }

    /// Replaces the rows for which `filter` is true, or else all.
    pub async fn overwrite(&self, rows: impl Into<Rows>, filter: Option<Expression>) -> Result<()> {
        let rows = rows.into().for_overwrite();
        let write = async {
            let range = self.draft_to_write().await?.view().await?.predicate(filter)?;
            let staged = self.stager().await?.stage_within(range.as_ref(), rows).await?;
            let mut draft = self.draft_to_write().await?;
            draft.overwrite_with(staged, range).await.map(|()| draft.set_token(self.token.as_ref()))
        };
        self.write(write).await
    }

    /// Takes away rows by their ids and writes others, all or none. Counts the rows affected.
    pub async fn edit(&self, how: Editing, edits: BoxStream<'_, Result<Edit>>) -> Result<u64> {
        let mut draft = self.draft_to_write().await?;
        draft.edit_rows(how, edits).await.inspect(|_| draft.set_token(self.token.as_ref()))
    }

    /// The draft is free while rows are staged, since the code that makes them may use this table.
    async fn stager(&self) -> Result<Stager> {
        self.draft_to_write().await?.stager().await
    }

    async fn draft(&self) -> Result<MappedMutexGuard<'_, Draft>> {
        MutexGuard::try_map(self.slot.lock().await, Option::as_mut).map_err(|_| ended())
    }

    async fn draft_to_write(&self) -> Result<MappedMutexGuard<'_, Draft>> {
        let draft = self.draft().await?;
        draft.check_token(self.token.as_ref())?;
        Ok(draft)
    }
}
