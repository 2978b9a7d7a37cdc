//! Which table had which name, and when. A read at a past time goes by the names of that time.

use std::collections::BTreeSet;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Error, Naming, Result, TableId, Time, pairs};

/// So many ended tenures are always remembered. Older ones stay until cleanup says that no
/// retention reaches back to them, and while their tables await a purge.
const REMEMBERED: usize = 1024;

/// A name that a table had from `since` until just before `until`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tenure {
    name: String,
    table: TableId,
    since: Time,
    until: Time,
}

/// The times of a catalog's names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenures {
    /// When each table got the name that it has.
    #[serde(with = "pairs")]
    since: OrdMap<TableId, Time>,
    /// The names that tables have given up, in that order.
    ended: Vector<Tenure>,
    /// The latest end of a tenure that has been forgotten.
    forgotten: Time,
}

impl Tenures {
    pub fn note(&mut self, Naming { table, from, to, .. }: &Naming, time: Time) {
        let since = self.since.remove(table).unwrap_or_default();
        self.ended.extend(from.clone().map(|name| Tenure {
            name,
            table: *table,
            since,
            until: time,
        }));
        self.since.extend(to.as_ref().map(|_| (*table, time)));
    }

    fn forget_old(&mut self, before: Time, awaiting_purge: &OrdMap<TableId, Time>) {
        let mut old = self.ended.len().saturating_sub(REMEMBERED);
        let is_kept = |tenure: &&Tenure| {
            let is_kept =
                old == 0 || tenure.until >= before || awaiting_purge.contains_key(&tenure.table);
            old = old.saturating_sub(1);
            if !is_kept {
                self.forgotten = tenure.until.max(self.forgotten);
            }
            is_kept
        };
        self.ended = self.ended.iter().filter(is_kept).cloned().collect();
    }

    /// Whether it has the time of this table's name, and of how many tables it has.
    pub fn dates(&self, table: TableId) -> (bool, usize) {
        (self.since.contains_key(&table), self.since.len())
    }

    /// Those of some names, which these tables have now.
    pub fn excerpt<'a>(&self, names: &[String], tables: impl Iterator<Item = &'a TableId>) -> Self {
        let names = BTreeSet::from_iter(names);
        Self {
            since: tables.map(|table| (*table, self.since(*table))).collect(),
            ended: self.ended.iter().filter(|it| names.contains(&it.name)).cloned().collect(),
            forgotten: self.forgotten,
        }
    }

    /// The tables that have given up a name.
    pub fn former_holders(&self) -> impl Iterator<Item = TableId> {
        self.ended.iter().map(|tenure| tenure.table)
    }

    fn since(&self, table: TableId) -> Time {
        self.since.get(&table).copied().unwrap_or_default()
    }

    fn ended_after(&self, time: Time) -> impl Iterator<Item = &Tenure> {
        self.ended.iter().rev().take_while(move |tenure| tenure.until > time)
    }

    fn require_remembered(&self, time: Time) -> Result<()> {
        if time >= self.forgotten {
            return Ok(());
        }
        Err(Error::Expired("the lake no longer knows what tables were named at that time".into()))
    }
}

impl Catalog {
    /// The tables at a time, by the names that they had then.
    pub fn names_at(&self, time: Time) -> Result<OrdMap<String, TableId>> {
        let tenures = &self.tenures;
        tenures.require_remembered(time)?;
        let mut names = self.names.clone();
        pairs::retain(&mut names, |table| tenures.since(*table) <= time);
        let former = tenures.ended_after(time).filter(|tenure| tenure.since <= time);
        names.extend(former.map(|tenure| (tenure.name.clone(), tenure.table)));
        Ok(names)
    }

    /// The table that had this name at a time.
    pub fn table_at(&self, name: &str, time: Time) -> Result<TableId> {
        self.holder(name, time)?.ok_or_else(|| match self.table(name) {
            Ok(_) => Error::NotFound(format!(
                "no table was named {name:?} at that time: today's was created or renamed since"
            )),
            Err(error) => error,
        })
    }

    /// When a table got its name, or was dropped. The default if it is not known.
    pub fn named_at(&self, table: TableId) -> Time {
        self.dropped.get(&table).copied().unwrap_or_else(|| self.tenures.since(table))
    }

    /// The last time at which a table had a name: [`Time::MAX`] if it still has.
    pub fn last_held(&self, name: &str, table: TableId) -> Option<Time> {
        if self.names.get(name) == Some(&table) {
            return Some(Time::MAX);
        }
        let tenure = self.tenures.ended.iter().rfind(|it| it.table == table && it.name == name)?;
        Some(Time(tenure.until.0.saturating_sub(1)))
    }

    /// When a table last gave up a name, if that is remembered. It outlasts a purge.
    pub fn last_unnamed(&self, table: TableId) -> Option<Time> {
        self.tenures.ended.iter().rfind(|it| it.table == table).map(|it| it.until)
    }

    /// The dropped tables that are not yet purged, with their last names, most recent first.
    pub fn dropped_tables(&self) -> impl Iterator<Item = (TableId, &str)> {
        let is_a_drop = |it: &&Tenure| {
            self.dropped.get(&it.table) == Some(&it.until) && !self.tenures.dates(it.table).0
        };
        self.tenures.ended.iter().rev().filter(is_a_drop).map(|it| (it.table, it.name.as_str()))
    }

    /// Whether it remembers more names than it always must.
    pub fn has_old_names(&self) -> bool {
        self.tenures.ended.len() > REMEMBERED
    }

    pub(crate) fn forget_names(&mut self, before: Time) {
        self.tenures.forget_old(before, &self.dropped);
    }

    /// The table that had this name at a time, if any did.
    pub fn holder(&self, name: &str, time: Time) -> Result<Option<TableId>> {
        let tenures = &self.tenures;
        let current = self.names.get(name).copied().filter(|table| tenures.since(*table) <= time);
        let former = || tenures.ended_after(time).find(|it| it.name == name && it.since <= time);
        match current.or_else(|| former().map(|tenure| tenure.table)) {
            None => tenures.require_remembered(time).map(|()| None),
            found => Ok(found),
        }
    }
}
