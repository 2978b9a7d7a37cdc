//! Several tables at one instant.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::is_valid_name;
use ledgerline_log::{Cut, View};

use crate::{Error, Lake, Result, Table, TableView, Target, Time, Version, invalid};

const TABLES_AT_ONCE: usize = 64;

/// One version of each of several tables. A transaction is in all of them or in none.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(crate) lake: Lake,
    pub(crate) tables: BTreeMap<String, TableView>,
}

impl Lake {
    /// The named tables, or all, as they are now or as they were at a time.
    ///
    /// Names are today's. With no list, tables that are younger than `as_of` are left out.
    pub async fn snapshot(
        &self,
        names: Option<&[String]>,
        as_of: Option<Time>,
    ) -> Result<Snapshot> {
        let target = as_of.map_or(Target::Latest, Target::AsOf);
        if let Some([name]) = names {
            // One table is consistent with itself.
            let view = self.logs().view_named(name, target).await?;
            let view = TableView::new(self.table_by_id(view.table, name), view);
            return Ok(Snapshot { lake: self.clone(), tables: [(name.clone(), view)].into() });
        }
        if let Some(names) = names
            && let Some(views) = self.logs().views_by_label(names, target).await?
        {
            let named = |(name, view): (&String, View)| {
                (name.clone(), TableView::new(self.table_by_id(view.table, name), view))
            };
            let tables = names.iter().zip(views).map(named).collect();
            return Ok(Snapshot { lake: self.clone(), tables });
        }
        let cut = self.logs().cut_of(names.unwrap_or_default()).await?;
        let all = &cut.lake.state.catalog.names;
        let tables: Vec<_> = match names {
            Some(names) => {
                names.iter().map(|name| self.table_in(&cut, name)).collect::<Result<_>>()?
            }
            None => all.iter().map(|(name, id)| self.table_by_id(*id, name)).collect(),
        };
        let (cut, is_optional) = (&cut, names.is_none() && as_of.is_some());
        let views = stream::iter(tables).map(|table| async move {
            match cut.view(table.id, target).await {
                Ok(view) => Ok(Some((table.name().to_owned(), TableView::new(table, view)))),
                Err(Error::NotFound(_)) if is_optional => Ok(None),
                Err(error) => Err(error),
            }
        });
        let views: Vec<_> = views.buffer_unordered(TABLES_AT_ONCE).try_collect().await?;
        Ok(Snapshot { lake: self.clone(), tables: views.into_iter().flatten().collect() })
    }

    /// The table that has this name in a cut.
    pub fn table_in(&self, cut: &Cut, name: &str) -> Result<Table> {
        if !is_valid_name(name) {
            return Err(invalid(format!("{name:?} is not a valid name")));
        }
        Ok(self.table_by_id(cut.lake.state.catalog.table(name)?, name))
    }
}

impl Snapshot {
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
        let missing = || Error::NotFound(format!("this snapshot holds no table named {name:?}"));
        self.tables.get(name).ok_or_else(missing)
    }
}
