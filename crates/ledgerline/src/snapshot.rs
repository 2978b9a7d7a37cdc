//! Several tables at one instant.

use std::collections::BTreeMap;

use ledgerline_format::is_valid_name;
use ledgerline_log::{Cut, View};

use crate::{
    Error, Kind, Lake, NamedView, NoBarrier, Result, Table, TableView, Time, Version, invalid,
};

/// One version of each of several tables. A transaction is in all of them or in none,
/// and no commit is in it without those that came before.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) lake: Lake,
    pub(crate) tables: BTreeMap<String, TableView>,
    pub(crate) sql_views: BTreeMap<String, NamedView>,
}

impl Lake {
    /// The named tables, or all, as they are now or as they were at a time.
    ///
    /// At a time, the names are those of that time, and may be of tables that were since dropped.
    pub async fn snapshot(
        &self,
        names: Option<&[String]>,
        as_of: Option<Time>,
    ) -> Result<Snapshot> {
        let snapshot = self.snapshot_of(self.writer().snapshot(names, as_of).await?);
        Ok(if as_of.is_some() { snapshot.named() } else { snapshot })
    }

    /// The latest, in the true order of other processes' writes, whatever their clocks say.
    ///
    /// If its tables are changing, it needs the right to write, and holds up their writers once.
    /// It is refused in a backup, and if over 100 of them keep changing.
    pub async fn snapshot_at_barrier(&self, names: Option<&[String]>) -> Result<Snapshot> {
        Ok(self.snapshot_of(self.writer().snapshot_at_barrier(names).await?))
    }

    /// The same, or else a snapshot that goes by dates like any other, with the reason.
    pub async fn snapshot_trying_barrier(
        &self,
        names: Option<&[String]>,
    ) -> Result<(Snapshot, Option<NoBarrier>)> {
        let (views, why) = self.writer().snapshot_trying_barrier(names).await?;
        Ok((self.snapshot_of(views), why))
    }

    pub(crate) fn snapshot_of(&self, views: BTreeMap<String, View>) -> Snapshot {
        let (mut tables, mut sql_views) = (BTreeMap::new(), BTreeMap::new());
        for (name, view) in views {
            match NamedView::of(&name, view) {
                Ok(view) => drop(sql_views.insert(name, view)),
                Err(view) => {
                    let view = TableView::new(self.table_by_id(view.table, &name), *view);
                    tables.insert(name, view);
                }
            }
        }
        Snapshot { lake: self.clone(), tables, sql_views }
    }

    /// A guess at the views of such a snapshot, if this handle has seen all the tables lie quiet.
    /// It is good only for work that a real snapshot will confirm.
    pub async fn likely_views(&self, names: &[String]) -> Option<Vec<TableView>> {
        let mut views = Vec::new();
        for name in names {
            let view =
                self.logs().likely_view(name).await.filter(|it| it.definition.view.is_none())?;
            views.push(TableView::new(self.table_by_id(view.table, name), view));
        }
        Some(views)
    }

    /// The table that has this name in a cut.
    pub async fn table_in(&self, cut: &Cut, name: &str) -> Result<Table> {
        if !is_valid_name(name) {
            return Err(invalid(format!("{name:?} is not a valid name")));
        }
        Ok(self.table_by_id(cut.table(name).await?, name))
    }
}

impl Snapshot {
    /// The same, as one that was asked for by a time or a pin.
    pub(crate) fn named(mut self) -> Self {
        self.tables.values_mut().for_each(|view| view.is_named = true);
        self
    }

    /// Its lake.
    pub fn lake(&self) -> &Lake {
        &self.lake
    }

    /// Its tables, by name.
    pub fn tables(&self) -> &BTreeMap<String, TableView> {
        &self.tables
    }

    /// Its views of SQL, by name.
    pub fn sql_views(&self) -> &BTreeMap<String, NamedView> {
        &self.sql_views
    }

    /// The version of each table.
    pub fn versions(&self) -> BTreeMap<String, Version> {
        self.tables.iter().map(|(name, view)| (name.clone(), view.version())).collect()
    }

    /// One of its tables.
    pub fn table(&self, name: &str) -> Result<&TableView> {
        self.tables.get(name).ok_or_else(|| match self.sql_views.contains_key(name) {
            true => Kind::View.mistaken(name),
            false => Error::NotFound(format!("this snapshot holds no table named {name:?}")),
        })
    }
}
