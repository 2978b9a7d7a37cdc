//! Which tables a transaction's names stand for.
//!
//! One that has read nothing looks each name up as [`Lake::table`] does, and so needs no head of the
//! lake log. Once it reads, all its names must be those of one instant.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use ledgerline_format::Catalog;
use ledgerline_log::{Cut, check_name};
use parking_lot::Mutex;

use crate::draft::SharedCut;
use crate::{Error, Lake, Reason, Result, TableId, Time};

/// A handle forgets its [`Habits`] once it has this many.
const MOST_HABITS: usize = 1024;

/// The names that one transaction has looked up before its cut.
#[derive(Debug, Default)]
pub struct Names(Mutex<Lookups>);

#[derive(Debug, Default)]
struct Lookups {
    first: Option<String>,
    used: BTreeMap<String, TableId>,
    /// The name by which each table was found, before the cut or after it.
    found: BTreeMap<TableId, String>,
    /// Looked up beside the first, in case they are wanted.
    spare: BTreeMap<String, TableId>,
}

impl Names {
    /// The table that a name stands for, and whether a lookup has brought its definition too.
    pub async fn find(&self, lake: &Lake, cut: &SharedCut, name: &str) -> Result<(TableId, bool)> {
        let (table, is_described) = self.holder(lake, cut, name).await?;
        self.0.lock().found.entry(table).or_insert_with(|| name.to_owned());
        Ok((table, is_described))
    }

    async fn holder(&self, lake: &Lake, cut: &SharedCut, name: &str) -> Result<(TableId, bool)> {
        check_name(name)?;
        if let Some(found) = self.0.lock().used.get(name) {
            return Ok((*found, true));
        }
        let found = match cut.fixed() {
            None => Some(self.look_up(lake, name).await?),
            Some(_) => None,
        };
        // Another call may have fixed the cut meanwhile.
        if let Some(found) = found.filter(|_| cut.fixed().is_none()) {
            return Ok((*self.0.lock().used.entry(name.to_owned()).or_insert(found), true));
        }
        let (catalog, time) = self.instant(lake, cut.get(lake).await?, Some(name)).await?;
        Ok((catalog.only_table_at(name, time)?, false))
    }

    /// Has a name stand for the table that a snapshot found by it.
    pub fn fix(&self, name: &str, table: TableId) {
        self.0.lock().used.insert(name.to_owned(), table);
    }

    /// Fails if tables were renamed between its lookups, so that no instant had all those names.
    pub async fn check(&self, lake: &Lake, cut: &SharedCut) -> Result<()> {
        if self.0.lock().used.len() < 2 {
            return Ok(());
        }
        self.instant(lake, cut.get(lake).await?, None).await.map(drop)
    }

    /// The tables that were found by name, with those names.
    pub fn found(&self) -> BTreeMap<TableId, String> {
        self.0.lock().found.clone()
    }

    /// Tells the handle which names went together, for its next transaction.
    pub fn end(&self, lake: &Lake) {
        let Lookups { first, mut used, .. } = std::mem::take(&mut *self.0.lock());
        if let Some(first) = first.filter(|first| used.remove(first).is_some()) {
            lake.habits().note(first, used.into_keys().collect());
        }
    }

    async fn look_up(&self, lake: &Lake, name: &str) -> Result<TableId> {
        let likely = {
            let mut lookups = self.0.lock();
            if let Some(found) = lookups.spare.remove(name) {
                return Ok(found);
            }
            let is_first = lookups.first.is_none();
            lookups.first.get_or_insert_with(|| name.to_owned());
            if is_first { lake.habits().beside(name) } else { BTreeSet::new() }
        };
        let spare = join_all(likely.iter().map(|name| open(lake, name)));
        let (found, spare) = futures::join!(open(lake, name), spare);
        let spare = likely.into_iter().zip(spare).filter_map(|(name, it)| Some((name, it.ok()?)));
        self.0.lock().spare.extend(spare);
        found
    }

    /// The latest time at which all the names that it has used stood for their tables (R11), and
    /// a catalog that has those and the `next`.
    async fn instant(&self, lake: &Lake, cut: &Cut, next: Option<&str>) -> Result<(Catalog, Time)> {
        let used = self.0.lock().used.clone();
        let names = used.keys().cloned().chain(next.map(str::to_owned));
        let (catalog, latest) = cut.catalog_for(names.collect()).await?;
        let ends = used.iter().filter_map(|(name, table)| catalog.last_held(name, *table));
        let time = ends.fold(latest, Time::min);
        let is_wrong = |(name, table): &(String, TableId)| {
            catalog.holder(name, time).is_ok_and(|holder| holder != Some(*table))
        };
        let Some((table, id)) = used.into_iter().find(is_wrong) else { return Ok((catalog, time)) };
        let version = lake.table_by_id(id, &table).version().await?;
        Err(Error::conflict(table, version, Reason::ReadChanged))
    }
}

async fn open(lake: &Lake, name: &str) -> Result<TableId> {
    let (table, is_described) = lake.writer().find_table(name).await?;
    if !is_described {
        lake.writer().latest_definition(table).await?;
    }
    Ok(table)
}

/// The names that a handle's transactions have used together, by the first of them.
///
/// A program asks for its tables one by one. If it asks for the same ones each time, they are all
/// looked up with the first.
#[derive(Debug, Default)]
pub struct Habits(Mutex<BTreeMap<String, Habit>>);

#[derive(Debug)]
struct Habit {
    others: BTreeSet<String>,
    /// False if the transaction before had others.
    is_steady: bool,
}

impl Habits {
    fn beside(&self, first: &str) -> BTreeSet<String> {
        let habits = self.0.lock();
        habits.get(first).filter(|it| it.is_steady).map(|it| it.others.clone()).unwrap_or_default()
    }

    fn note(&self, first: String, others: BTreeSet<String>) {
        let mut habits = self.0.lock();
        if habits.len() >= MOST_HABITS {
            habits.clear();
        }
        let is_steady = habits.get(&first).is_none_or(|last| last.others == others);
        habits.insert(first, Habit { others, is_steady });
    }
}
