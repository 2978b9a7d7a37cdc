//! Gives DataFusion all that a statement reads: tables, views, frames, files and our own functions.

mod calls;
mod csv;
mod files;
mod frame;
mod information;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use ledgerline::{Error, Lake, NamedView, Result, Snapshot, TableView, Target, Time, Transaction};

pub use self::calls::Call;
pub use self::frame::Frame;
use self::information::{INFORMATION_SCHEMA, Information};
use crate::engine::Engine;
use crate::names::in_lake;
use crate::stack::MOST_IN_VIEWS;
use crate::views::ViewQuery;
use crate::wanted::Wanted;
use crate::{invalid, unsupported};

/// Where a statement finds the tables for which it names no version.
#[derive(Clone, Debug)]
pub enum Scope {
    Latest,
    Snapshot(Snapshot),
    Transaction(Transaction),
}

/// What a name in the lake stands for.
enum Relation {
    Table(Box<TableView>),
    View(NamedView),
}

/// What one statement, or one view within it, may read.
#[derive(Clone)]
pub struct Sources {
    lake: Lake,
    scope: Scope,
    /// They hide the lake's tables of the same names.
    frames: BTreeMap<String, Frame>,
    /// The views whose queries this is for, from the outermost in.
    views: Vec<String>,
    /// The size of all the statement's views so far.
    expanded: Arc<AtomicUsize>,
}

impl Sources {
    pub fn new(lake: &Lake, scope: Scope, frames: &BTreeMap<String, Frame>) -> Self {
        let (views, expanded) = Default::default();
        Self { lake: lake.clone(), scope, frames: frames.clone(), views, expanded }
    }

    /// Tables of one time, or of none, come from one cut of the lake, and so do those of their views.
    pub fn load<'a>(&'a self, wanted: Wanted, engine: &'a Engine) -> BoxFuture<'a, Result<()>> {
        async move {
            let within = engine.schema();
            let now = self.cut(self.names_in(&wanted, &within), None).await?;
            let add = async |table: TableReference| {
                let source = match self.frames.get(&in_lake(&table, &within)) {
                    Some(frame) => frame.provider(),
                    None if table.schema() == Some(INFORMATION_SCHEMA) => {
                        self.information(&table)?
                    }
                    None => now.provider(&in_lake(&table, &within)).await?,
                };
                engine.add(table, source)
            };
            try_join_all(wanted.current.into_iter().map(add)).await?;
            for (stand_in, (table, version)) in wanted.versions {
                let table = self.lake.table(&in_lake(&table, &within)).await?;
                let view = table.view(Target::Version(version)).await?;
                engine.add(TableReference::bare(stand_in), Arc::new(view))?;
            }
            for (time, tables) in wanted.times {
                let names = tables.values().map(|table| in_lake(table, &within)).collect();
                let then = self.cut(names, Some(engine.time(time).await?)).await?;
                for (stand_in, table) in tables {
                    let source = then.provider(&in_lake(&table, &within)).await?;
                    engine.add(TableReference::bare(stand_in), source)?;
                }
            }
            for (stand_in, call) in wanted.calls {
                engine.add(TableReference::bare(stand_in), call.open(&now, engine).await?)?;
            }
            Ok(())
        }
        .boxed()
    }

    /// The lake's names for what is wanted without a version.
    fn names_in(&self, wanted: &Wanted, within: &str) -> BTreeSet<String> {
        let tables = wanted.current.iter().filter(|it| it.schema() != Some(INFORMATION_SCHEMA));
        let tables = tables.map(|table| in_lake(table, within));
        let tables = tables.filter(|name| !self.frames.contains_key(name));
        tables.chain(wanted.calls.values().filter_map(Call::table).map(str::to_owned)).collect()
    }

    /// Fixes the versions of these names, and of all that their views read.
    async fn cut(&self, mut names: BTreeSet<String>, time: Option<Time>) -> Result<Self> {
        if names.is_empty() || time.is_none() && !matches!(self.scope, Scope::Latest) {
            return Ok(self.clone());
        }
        let in_views = Self { frames: BTreeMap::new(), ..self.clone() };
        loop {
            let asked = Vec::from_iter(names.iter().cloned());
            let snapshot = self.lake.snapshot(Some(&asked), time).await?;
            for view in snapshot.sql_views()? {
                let query = ViewQuery::of(&view)?;
                names.extend(in_views.names_in(&query.wanted, &query.schema));
            }
            if names.len() == asked.len() {
                return Ok(Self { scope: Scope::Snapshot(snapshot), ..self.clone() });
            }
        }
    }

    async fn provider(&self, name: &str) -> Result<Arc<dyn TableProvider>> {
        match self.relation(name).await? {
            Relation::Table(table) => Ok(Arc::new(*table)),
            Relation::View(view) => {
                let query = ViewQuery::of(&view)?;
                Ok(Arc::new(query.plan_as(&view, self).await?))
            }
        }
    }

    async fn relation(&self, name: &str) -> Result<Relation> {
        let missing = match self.table(name).await {
            Err(missing @ Error::NotFound(_)) => missing,
            table => return table.map(|table| Relation::Table(table.into())),
        };
        let view = match &self.scope {
            Scope::Snapshot(snapshot) => snapshot.sql_view(name),
            _ => self.lake.sql_view(name).await,
        };
        match view {
            Err(Error::NotFound(_)) => Err(missing),
            view => view.map(Relation::View),
        }
    }

    async fn table(&self, name: &str) -> Result<TableView> {
        match &self.scope {
            Scope::Latest => self.lake.table(name).await?.view(Target::Latest).await,
            Scope::Snapshot(snapshot) => snapshot.table(name).cloned(),
            Scope::Transaction(transaction) => transaction.table(name).await?.view().await,
        }
    }

    fn information(&self, table: &TableReference) -> Result<Arc<dyn TableProvider>> {
        self.refuse_in_view(INFORMATION_SCHEMA)?;
        Ok(Arc::new(Information::new(table.table(), self.lake.clone(), self.scope.clone())?))
    }

    /// A view is read with its reader's rights, and on its reader's machine.
    fn refuse_in_view(&self, what: &str) -> Result<()> {
        self.views.last().map_or(Ok(()), |_| Err(unsupported(format!("reading {what} in a view"))))
    }

    /// What the query of a view may read. `size` is the query's.
    pub fn within_view(&self, name: &str, size: usize) -> Result<Self> {
        if self.views.iter().any(|outer| outer == name) {
            return Err(invalid(format!("the view {name:?} reads itself")));
        }
        if self.expanded.fetch_add(size, Relaxed) + size > MOST_IN_VIEWS {
            return Err(invalid("the views of this statement are too many or too long"));
        }
        let views = [&self.views[..], &[name.to_owned()]].concat();
        Ok(Self { frames: BTreeMap::new(), views, ..self.clone() })
    }

    pub fn lake(&self) -> &Lake {
        &self.lake
    }
}
