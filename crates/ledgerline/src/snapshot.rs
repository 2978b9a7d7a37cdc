//! Several tables at one instant.

use std::collections::BTreeMap;

use ledgerline_format::{Named, is_valid_name};
use ledgerline_log::{Cut, View};

use crate::{Error, Lake, Result, Table, TableView, Time, Version, invalid};

/// One version of each of several tables. A transaction is in all of them or in none,
/// and no commit is in it without those that came before.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) lake: Lake,
    pub(crate) tables: BTreeMap<String, TableView>,
    /// The logs of its SQL views.
    pub(crate) views: BTreeMap<String, View>,
}

impl Lake {
    /// The named tables and SQL views, or all, as they are now or as they were at a time.
    ///
    /// At a time, the names are those of that time, and may be of tables that were since dropped.
    pub async fn snapshot(
        &self,
        names: Option<&[String]>,
        as_of: Option<Time>,
    ) -> Result<Snapshot> {
        Ok(Snapshot::new(self, self.logs().snapshot(names, as_of).await?))
    }

    /// The table that has this name in a cut.
    pub fn table_in(&self, cut: &Cut, name: &str) -> Result<Table> {
        if !is_valid_name(name) {
            return Err(invalid(format!("{name:?} is not a valid name")));
        }
        Ok(self.table_opened_as(cut.lake.state.catalog.named(name)?.table(name)?, name))
    }
}

impl Snapshot {
    pub(crate) fn new(lake: &Lake, logs: BTreeMap<String, View>) -> Self {
        let (views, tables): (_, BTreeMap<_, _>) =
            logs.into_iter().partition(|(_, log)| log.definition.view.is_some());
        let named = |(name, view): (String, View)| {
            let view = TableView::new(lake.table_by_id(view.table, &name), view);
            (name, view)
        };
        Self { lake: lake.clone(), tables: tables.into_iter().map(named).collect(), views }
    }

    /// Its lake.
    pub fn lake(&self) -> &Lake {
        &self.lake
    }

    /// Its tables, by name.
    pub fn tables(&self) -> &BTreeMap<String, TableView> {
        &self.tables
    }

    /// The version of each table.
    pub fn versions(&self) -> BTreeMap<String, Version> {
        self.tables.iter().map(|(name, view)| (name.clone(), view.version())).collect()
    }

    /// One of its tables.
    pub fn table(&self, name: &str) -> Result<&TableView> {
        if let Some(view) = self.views.get(name) {
            Named::View(view.table).table(name)?;
        }
        let missing = || Error::NotFound(format!("this snapshot holds no table named {name:?}"));
        self.tables.get(name).ok_or_else(missing)
    }
}
