//! Writes to several tables that are saved together or not at all.

mod member;
mod names;
mod reads;
mod sql_views;
mod table;
mod upserts;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use ledgerline_log::Cut;
use parking_lot::Mutex;
use tokio::sync::MappedMutexGuard;

use self::member::Member;
pub(crate) use self::names::Habits;
use self::names::Names;
pub(crate) use self::reads::RecentTables;
use self::reads::fit_to_reads;
use self::sql_views::SqlViews;
pub use self::table::TransactionTable;
use self::upserts::Upserts;
use crate::alter::is_out_of_date;
use crate::draft::counts::{self, RowCount};
use crate::draft::{self, Draft, SharedCut, Terms, together};
use crate::subscribe::Done;
use crate::{
    Apart, Commit, Error, Isolation, Lake, OnConflict, Result, Searched, Snapshot, Table, TableId,
    TableView, Time, invalid,
};

/// Empty once the transaction has ended.
type Slot = Arc<tokio::sync::Mutex<Option<Member>>>;
/// None once the transaction has ended.
type Slots = Arc<Mutex<Option<BTreeMap<TableId, Slot>>>>;

/// Holds no lock and writes to no log until it commits, so dropping it is an abort.
///
/// It reads each table at one version, with its own writes laid over that. Another transaction is in
/// all of those versions or in none, and it is saved only if the rows that it showed were one snapshot.
#[derive(Clone, Debug)]
pub struct Transaction {
    lake: Lake,
    isolation: Isolation,
    cut: SharedCut,
    names: Arc<Names>,
    sql_views: Arc<SqlViews>,
    upserts: Arc<Upserts>,
    /// Whether a snapshot has fixed its versions.
    is_of_snapshot: bool,
    on_conflict: OnConflict,
    /// The subscribers whose places it saves.
    done: Arc<Mutex<Vec<Done>>>,
    tables: Slots,
}

impl Lake {
    /// Begins a transaction. Makes no request. A table's own isolation applies if it is stricter.
    pub fn transaction(&self, isolation: Isolation) -> Transaction {
        let tables = Arc::new(Mutex::new(Some(BTreeMap::new())));
        let (names, sql_views, upserts, done) = Default::default();
        let cut = match isolation {
            Isolation::Serializable => SharedCut::default(),
            Isolation::WriteSerializable => SharedCut::in_turn(),
        };
        let (lake, on_conflict) = (self.clone(), OnConflict::Refuse);
        Transaction {
            lake,
            isolation,
            cut,
            names,
            sql_views,
            upserts,
            is_of_snapshot: false,
            on_conflict,
            done,
            tables,
        }
    }

    /// The same, for one statement that reads one table at most.
    pub fn transaction_of_one_table(&self) -> Transaction {
        Transaction { cut: SharedCut::default(), ..self.transaction(Isolation::default()) }
    }

    /// The same, for one statement that reads these views, which its caller knows to fit each other.
    pub async fn transaction_of(
        &self,
        views: Vec<TableView>,
        isolation: Isolation,
    ) -> Result<Transaction> {
        Transaction { isolation, ..self.transaction_of_one_table() }.reading(views).await
    }

    /// Begins one that may [yield](OnConflict::Yield). A serializable one may not.
    pub fn transaction_with(
        &self,
        isolation: Isolation,
        on_conflict: OnConflict,
    ) -> Result<Transaction> {
        if (isolation, on_conflict) == (Isolation::Serializable, OnConflict::Yield) {
            return Err(invalid(
                "a transaction that yields is not serializable: ask for one or the other",
            ));
        }
        let transaction = Transaction { on_conflict, ..self.transaction(isolation) };
        if on_conflict == OnConflict::Yield {
            transaction.cut.fit_every_table();
        }
        Ok(transaction)
    }
}

impl Snapshot {
    /// Begins a transaction that reads these tables at these versions.
    pub async fn transaction(&self, isolation: Isolation) -> Result<Transaction> {
        self.lake.transaction(isolation).reading(self.tables.values().cloned().collect()).await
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
    /// Binds a new one to these views, and their names to their tables.
    async fn reading(mut self, views: Vec<TableView>) -> Result<Self> {
        self.is_of_snapshot = true;
        views.iter().for_each(|view| self.names.fix(view.table().name(), view.table().id));
        let tables =
            views.iter().map(|view| self.join(view.table())).collect::<Result<Vec<_>>>()?;
        let mut held = drafts_of(&tables).await?;
        let mut drafts = Vec::from_iter(held.iter_mut().map(|draft| &mut **draft));
        together::start_at(&mut drafts, views.iter().map(|view| view.log_view().clone()).collect());
        together::unite(&mut drafts);
        Ok(self)
    }

    /// Its lake.
    pub fn lake(&self) -> &Lake {
        &self.lake
    }

    /// A table within the transaction. A name keeps its table until the transaction ends.
    pub async fn table(&self, name: &str) -> Result<TransactionTable> {
        let (id, is_described) = Box::pin(self.names.find(&self.lake, &self.cut, name)).await?;
        let table = self.join(&self.lake.table_by_id(id, name))?;
        // One that is in use has no need of this, and its user may be the caller.
        if let Some(member) = table.slot.try_lock().ok().as_deref_mut().and_then(Option::as_mut) {
            member.is_checked |= is_described && !member.has_kept();
        }
        Ok(table)
    }

    /// Looks up these tables and their columns all at once, for the writes that are to come. Those
    /// meet any error for themselves.
    pub async fn open(&self, names: &[String]) {
        join_all(names.iter().map(async |name| self.table(name).await?.schema().await)).await;
    }

    /// Like [`Self::table`], for one that is open already. Writes that read nothing then read no log.
    pub fn join(&self, table: &Table) -> Result<TransactionTable> {
        if table.lake.address() != self.lake.address() {
            return Err(invalid("a transaction cannot span two lakes"));
        }
        let terms =
            Terms { token: table.token.clone(), since: table.since, note: table.lake.note() };
        let table = self.lake.table_by_id(table.id, table.name());
        let draft = || {
            Draft::new(&table, Some(self.cut.clone()), self.isolation).on_conflict(self.on_conflict)
        };
        self.cut.note_joined(table.id);
        let mut tables = self.tables.lock();
        let slot = tables.as_mut().ok_or_else(ended)?.entry(table.id);
        let slot =
            slot.or_insert_with(|| Arc::new(Some(Member::new(&table, draft())).into())).clone();
        Ok(TransactionTable {
            table,
            slot,
            slots: self.tables.clone(),
            terms,
            cut: self.cut.clone(),
            names: self.names.clone(),
        })
    }

    /// The views of these tables, as one snapshot: no commit is in them without those before it.
    ///
    /// That cannot be if it has read two of them apart, and they changed in between, or if one would
    /// have to lack a commit that may be older than the transaction. Then it gives what it read, and says so.
    ///
    /// The rows of a statement's `target` are only changed. Those of the others count as shown.
    pub async fn views(
        &self,
        names: &[String],
        target: Option<&str>,
    ) -> Result<(Vec<TableView>, Option<Apart>)> {
        if names.is_empty() {
            return Ok((Vec::new(), None));
        }
        self.cut_for(names).await?;
        let tables = try_join_all(names.iter().map(|name| self.table(name))).await?;
        if tables.iter().any(|it| Some(it.table.name()) != target) {
            Box::pin(fit_to_reads(&tables, true)).await?;
        }
        let apart = self.fix_versions(&tables).await?;
        let views = try_join_all(tables.iter().map(TransactionTable::view_to_change)).await?;
        // A write from tables that are apart is judged by its effect.
        if apart.is_none() || target.is_none() {
            let shown = tables.iter().filter(|it| Some(it.table.name()) != target);
            shown.for_each(|it| self.cut.note_shown(it.table.id));
        }
        Ok((views, apart))
    }

    /// The count of a statement that has just ended, and searched these rows of its target.
    pub fn count_of(&self, searched: Searched) -> RowCount {
        RowCount::new(&self.cut, searched)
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
        self.cut_for(names).await?;
        let found = join_all(names.iter().map(|name| self.table(name))).await;
        let tables = Vec::from_iter(found.into_iter().flatten());
        self.fix_versions(&tables).await.map(drop)
    }

    async fn cut_for(&self, names: &[String]) -> Result<&Cut> {
        let are_several = !self.is_of_snapshot && names.len() > 1;
        self.cut.get_for(&self.lake, if are_several { names } else { &[] }).await
    }

    async fn fix_versions(&self, tables: &[TransactionTable]) -> Result<Option<Apart>> {
        Box::pin(fit_to_reads(tables, false)).await?;
        let (cut, mut held) = (self.cut.get(&self.lake).await?, drafts_of(tables).await?);
        let mut drafts = Vec::from_iter(held.iter_mut().map(|draft| &mut **draft));
        Box::pin(together::read_together(cut, &mut drafts, false)).await
    }

    /// Saves every write or none, and ends the transaction either way.
    ///
    /// Gives the commit of each table that was written to, by name. There may be up to 100 tables.
    /// Two that were opened by one name, before and after a rename, are each given as `name@id`.
    /// A serializable transaction that only read several tables conflicts if what it read has changed.
    pub async fn commit(&self) -> Result<BTreeMap<String, Commit>> {
        // A second call must not save the writes without the places, however this one ends.
        let tables = self.tables.lock().take().ok_or_else(ended)?;
        let last = Self { tables: Arc::new(Some(tables).into()), ..self.clone() };
        let done = std::mem::take(&mut *self.done.lock());
        let commits = match done.is_empty() {
            true => last.commit_tables().await?,
            false => Box::pin(last.commit_with(done)).await?,
        };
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

    pub(crate) fn note_done(&self, done: Done) -> Result<()> {
        self.tables.lock().as_ref().map(|_| self.done.lock().push(done)).ok_or_else(ended)
    }

    /// The tables that it has written to.
    pub(crate) async fn written(&self) -> Vec<TableId> {
        let (slots, mut written) = (self.tables.lock().clone().unwrap_or_default(), Vec::new());
        for (id, slot) in slots {
            let member = slot.lock().await;
            written.extend(member.as_ref().is_some_and(|it| it.draft.has_written()).then_some(id));
        }
        written
    }

    pub(crate) async fn commit_tables(&self) -> Result<Vec<(Table, Commit)>> {
        let (mut names, mut members) = (self.names.found(), self.end().await?);
        // With one table it can have seen nothing later, and so is as if it came before the change.
        if members.len() > 1 {
            for Member { draft, .. } in &mut members {
                draft.depend_on_names(names.remove(&draft.table_id()));
            }
        }
        let drafts = Vec::from_iter(members.iter().map(|it| &it.draft));
        let (tables, batches): (Vec<_>, Vec<_>) = drafts.iter().filter_map(|it| it.batch()).unzip();
        let checks = async {
            counts::check(&self.cut, &drafts).await?;
            let tables = together::check_one_snapshot(&self.cut, &drafts, self.time_of_views());
            futures::try_join!(tables, self.check_views(&drafts)).map(drop)
        };
        // One table that is only read is of one instant with its views, or the checks fail.
        let has_parts = members.len() > 1 || !batches.is_empty();
        let views = if has_parts { self.drafts_of_views() } else { Vec::new() };
        let result = match Box::pin(checks).await {
            Ok(()) => self.commit_minding_upserts(members, views).await,
            Err(error) => Err(error),
        };
        let Err(error) = result else { return result };
        let saved = Box::pin(self.lake.writer().or_first_answer(&batches, error)).await?;
        let first =
            |(table, mark): (Table, &_)| (table.clone(), Commit::of(&saved, table.id, *mark));
        Ok(tables.into_iter().zip(&saved.marks).map(first).collect())
    }

    async fn end(&self) -> Result<Vec<Member>> {
        let tables = self.tables.lock().take().ok_or_else(ended)?;
        self.names.end(&self.lake);
        let mut members = Vec::new();
        for slot in tables.into_values() {
            members.extend(slot.lock().await.take());
        }
        Ok(members)
    }
}

/// Commits their drafts, and again if some of the writes went by columns that were out of date.
async fn commit_members(
    mut members: Vec<Member>,
    views: Vec<Draft>,
) -> Result<Vec<(Table, Commit)>> {
    if members.iter().any(Member::has_kept) {
        let drafts = members.iter().map(|it| &it.draft).chain(&views);
        let first = draft::commit(drafts.cloned().collect()).await;
        if !first.as_ref().is_err_and(is_out_of_date)
            || !try_join_all(members.iter_mut().map(Member::settle)).await?.contains(&true)
        {
            return first;
        }
    }
    draft::commit(members.into_iter().map(|it| it.draft).chain(views).collect()).await
}

fn ended() -> Error {
    invalid("this transaction has ended: begin another")
}
