//! Which tables a statement reads, and at which versions.
//!
//! DataFusion knows tables only by name, so an old version goes by one that no table can have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use datafusion::logical_expr::dml::InsertOp;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{
    self, Ident, Query, SelectItem, SetExpr, TableAlias, TableFactor, TableVersion, VisitorMut,
};
use futures::future::OptionFuture;
use ledgerline::{
    Error, Isolation, Lake, NamedView, NotRedone, Reason, Result, Searched, Snapshot, TableId,
    TableView, Target, Transaction, TransactionTable, Version,
};
use ledgerline_expr::walk;

use crate::apart::Sources;
use crate::engine::Engine;
use crate::information::{Information, Subject};
use crate::insert::Insert;
use crate::provider::Provider;
use crate::relations::lake_name;
use crate::statement::Kind;
use crate::statement::plain_name;
use crate::views::Views;
use crate::{Frame, failed, invalid, primary_key, unsupported};

/// Where a statement finds the tables for which it names no version.
#[derive(Clone, Debug, Default)]
pub enum Scope {
    #[default]
    Latest,
    Snapshot(Snapshot),
    Transaction(Transaction),
}

#[derive(Debug, Default)]
pub struct Wanted {
    current: BTreeSet<String>,
    versions: BTreeSet<(String, Version)>,
    times: BTreeMap<ast::Expr, BTreeSet<String>>,
    functions: BTreeSet<String>,
    frames: BTreeMap<String, Frame>,
    information: BTreeSet<Subject>,
    /// The views whose queries it has in their place.
    views: Arc<Views>,
    /// The snapshot that `information_schema` tells of, if not of the lake as it is.
    snapshot: Option<Snapshot>,
    /// The old versions that it has read, by the names that they go by.
    past: OnceLock<Vec<(String, TableView)>>,
    /// What a write's first start has searched in each of the `current` tables.
    first_start: OnceLock<Vec<Searched>>,
    /// For an upsert from other tables: its own, as it was just before they were read.
    before: Option<(TableId, Version)>,
}

impl Wanted {
    /// Finds the tables, and renames those that are read at an old version.
    pub fn by(statement: &mut ast::Statement) -> Result<Self> {
        let mut wanted = Self::default();
        if let ControlFlow::Break(error) = walk::visit_mut(statement, &mut wanted) {
            return Err(error);
        }
        // An overwrite takes away the rows that it sees, so it must see no later ones than its query.
        if let ast::Statement::Insert(ast::Insert { overwrite: true, table, .. }) = statement
            && let ast::TableObject::TableName(name) = table
        {
            wanted.current.insert(lake_name(name)?);
        }
        let reading = match statement {
            ast::Statement::CreateTable(create) => create.query.clone().map(ast::Statement::Query),
            ast::Statement::Insert(insert) => insert.source.clone().map(ast::Statement::Query),
            other => Some(other.clone()),
        };
        let Some(parsed) = reading.map(|reading| Parsed::Statement(reading.into())) else {
            return Ok(wanted);
        };
        for table in resolve_table_references(&parsed, false).map_err(failed)?.0 {
            let name = table.table();
            let is_lakes = table.schema().is_none() && !name.contains('@');
            if is_lakes && !wanted.functions.contains(name) {
                wanted.current.insert(name.to_owned());
            }
        }
        Ok(wanted)
    }

    /// Has it read these frames in the place of the tables of their names.
    pub fn take_frames(
        &mut self,
        frames: &BTreeMap<String, Frame>,
        target: Option<&String>,
    ) -> Result<()> {
        let old = self.versions.iter().map(|(name, _)| name).chain(self.times.values().flatten());
        if let Some(name) = old.chain(target).find(|name| frames.contains_key(*name)) {
            return Err(invalid(format!(
                "{name:?} is a frame, which cannot be changed and has no versions: to use the \
                 table, give the frame another name"
            )));
        }
        let read = frames.iter().filter(|(name, _)| self.current.remove(*name));
        self.frames = read.map(|(name, frame)| (name.clone(), frame.clone())).collect();
        Ok(())
    }

    /// The same, for a statement that runs in this scope.
    pub fn within(self, scope: &Scope) -> Self {
        let Scope::Snapshot(snapshot) = scope else { return self };
        Self { snapshot: Some(snapshot.clone()), ..self }
    }

    /// The same, for a statement that reads these views.
    pub fn through(self, views: Arc<Views>) -> Self {
        Self { views, ..self }
    }

    /// Whether it reads some of the lake's tables as they are now, and nothing else.
    pub fn is_all_current(&self) -> bool {
        let others = self.versions.len() + self.times.len() + self.frames.len();
        let others = others + self.views.found.len();
        !self.current.is_empty() && others == 0 && self.information.is_empty()
    }

    /// The tables that must be one snapshot, if they are several.
    pub fn together(&self) -> Option<&BTreeSet<String>> {
        Some(&self.current).filter(|names| names.len() > 1)
    }

    /// Whether it reads the latest rows of any table but its target.
    pub fn has_sources(&self, target: Option<&String>) -> bool {
        self.current.iter().any(|name| Some(name) != target)
    }

    /// Has an insert that goes by keys mind what its table gets once its sources have been read.
    pub async fn mind_target(
        &mut self,
        Insert { table, how, .. }: &Insert,
        lake: &Lake,
    ) -> Result<()> {
        if self.current.is_empty() || self.current.contains(table) {
            return Ok(());
        }
        let own = lake.transaction_of_one_table().table(table).await?;
        if *how == InsertOp::Replace {
            self.before = Some((own.table().id(), own.table().version().await?));
        } else if primary_key::has_key(&own).await? {
            self.current.insert(table.clone());
        }
        Ok(())
    }

    /// For an upsert from other tables within a transaction: its own as it is now, which is no read of it.
    pub async fn upserted(&self, write: &Kind, within: &Transaction) -> Result<Option<TableView>> {
        match write {
            Kind::Insert(Insert { table, how: InsertOp::Replace, .. })
                if !self.current.is_empty() && !self.current.contains(table) =>
            {
                within.table(table).await?.table().view(Target::Latest).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Tells the transaction what that upsert has read, once it is staged.
    pub fn note_upsert(&self, before: TableView, within: &Transaction) {
        let sources = self.first_start.get().cloned().unwrap_or_default();
        within.note_upsert(before, sources, self.sql_views());
    }

    /// Whether it is an upsert from other tables.
    pub fn upserts_from_tables(&self) -> bool {
        self.before.is_some()
    }

    /// Has the first start of such an upsert refused if its keys have changed. Call it before that starts.
    pub fn guard(&self) -> impl FnOnce(TransactionTable) -> Result<TransactionTable> + use<> {
        let before = self.before.filter(|_| !self.has_started());
        move |own| match before {
            Some((id, version)) if id == own.table().id() => Ok(own.since(version)),
            Some((_, version)) => {
                Err(Error::conflict(own.table().name(), version, Reason::Definition))
            }
            None => Ok(own),
        }
    }

    /// Whether it reads `information_schema`.
    pub fn has_information(&self) -> bool {
        !self.information.is_empty()
    }

    /// Fixes the tables and versions that any later start of a write will read.
    pub fn note_start(&self, searched: &[Searched]) {
        self.first_start.get_or_init(|| searched.to_vec());
    }

    /// Whether it has its snapshot. It must then never be run on another.
    pub fn has_started(&self) -> bool {
        self.first_start.get().is_some()
    }

    /// The views that it reads.
    pub fn sql_views(&self) -> Vec<NamedView> {
        self.views.read()
    }

    /// Whether one of its names is that of a view which its transaction has kept.
    pub fn names_a_kept_view(&self, scope: &Scope) -> bool {
        let Scope::Transaction(within) = scope else { return false };
        self.current.iter().any(|name| within.sql_view(name).is_some())
    }

    /// The transaction for one start of a write that stands alone.
    pub async fn transaction(&self, lake: &Lake, target: Option<&String>) -> Result<Transaction> {
        if let Some(first) = self.first_start.get() {
            let views = self.views_again(lake, first, target).await?;
            if self.before.is_none() {
                return lake.transaction_of(views, Isolation::default()).await;
            }
            // Its keys have changed, so its sources must not have, now or at its commit.
            if let Some(conflict) = lake.first_outdated(first, &self.sql_views()).await? {
                return Err(conflict.not_redone(NotRedone::SourceChanged));
            }
            let within = lake.transaction_of(views, Isolation::Serializable).await?;
            self.sql_views().iter().for_each(|view| _ = within.keep_view(view));
            return Ok(within);
        } else if self.together().is_none() {
            return Ok(lake.transaction_of_one_table());
        }
        lake.snapshot(Some(&self.names()), None).await?.transaction(Isolation::default()).await
    }

    /// The sources of a write's first start, and the latest version of its target if it reads that.
    /// Fails unless they are one snapshot, in all that it has searched.
    async fn views_again(
        &self,
        lake: &Lake,
        first: &[Searched],
        target: Option<&String>,
    ) -> Result<Vec<TableView>> {
        let (own, sources): (Vec<_>, Vec<_>) = first
            .iter()
            .cloned()
            .partition(|it| target.is_some_and(|name| name == it.table().name()));
        let mut views = Vec::from_iter(sources.iter().map(|it| it.view().clone()));
        for own in own {
            let latest = views.push_mut(own.table().view(Target::Latest).await?);
            let unknown =
                Error::conflict(own.table().name(), latest.version(), Reason::ReadChanged);
            let sql_views = self.sql_views();
            let outdated = lake.first_outdated(&sources, &sql_views);
            let (outdated, ()) = futures::try_join!(outdated, require_name(lake, latest))?;
            if let Some(conflict) = outdated.or(self.has_information().then_some(unknown)) {
                return Err(conflict.not_redone(NotRedone::SourceChanged));
            }
        }
        Ok(views)
    }

    /// Gives `engine` its tables, for a `CREATE TABLE` that may replace `target`. Gives what is
    /// searched in them, and the target's version in the same snapshot, if it has one.
    pub async fn load_beside(
        &self,
        target: Option<&str>,
        lake: &Lake,
        engine: &Engine,
    ) -> Result<(&[Searched], Option<TableView>)> {
        let names = self.names();
        let with_target = async |target: &str| {
            let all = Vec::from_iter(&self.current | &BTreeSet::from([target.to_owned()]));
            match lake.snapshot(Some(&all), None).await {
                Ok(snapshot) => Ok(Some(snapshot)),
                // It is missing before the sources are read, so one that comes later refuses it.
                Err(Error::NotFound(_)) => match lake.table(target).await {
                    Err(Error::NotFound(_)) => Ok(None),
                    Ok(_) => lake.snapshot(Some(&all), None).await.map(Some),
                    Err(error) => Err(error),
                },
                Err(error) => Err(error),
            }
        };
        let snapshot = OptionFuture::from(target.map(with_target)).await.transpose()?.flatten();
        let old =
            snapshot.as_ref().zip(target).and_then(|(it, name)| it.tables().get(name).cloned());
        let mut views = snapshot.map_or(Scope::Latest, Scope::Snapshot).views(lake, &names).await?;
        let searched = Vec::from_iter(views.iter_mut().map(Searched::watch));
        self.load_with(lake, &Scope::Latest, &views, engine).await?;
        Ok((self.first_start.get_or_init(|| searched), old))
    }

    /// The tables for which it names no version.
    pub fn names(&self) -> Vec<String> {
        Vec::from_iter(self.current.iter().cloned())
    }

    /// Gives them all to `engine`. Those of one time, or of none, are one snapshot.
    pub async fn load(&self, lake: &Lake, scope: &Scope, engine: &Engine) -> Result<()> {
        self.load_with(lake, scope, &scope.views(lake, &self.names()).await?, engine).await
    }

    /// The same for a query. Says whether a transaction must be told what is read from them.
    pub async fn load_query(
        &self,
        query: &ast::Statement,
        lake: &Lake,
        scope: &Scope,
        engine: &Engine,
    ) -> Result<bool> {
        let views = match scope {
            Scope::Transaction(within) if self.together().is_some() => {
                let query = Kind::Query(Box::new(query.clone()));
                Box::pin(Sources::of(&query, self, within, engine)).await?.views
            }
            _ => scope.views(lake, &self.names()).await?,
        };
        self.load_with(lake, scope, &views, engine).await?;
        Ok(views.iter().any(TableView::notes_reads))
    }

    /// The same, given the views of [`Self::names`].
    pub async fn load_with(
        &self,
        lake: &Lake,
        scope: &Scope,
        views: &[TableView],
        engine: &Engine,
    ) -> Result<()> {
        for (name, view) in self.current.iter().zip(views) {
            let mut view = view.clone();
            // A write of the query's rows depends on what it has searched.
            if view.definition().isolation == ledgerline::Isolation::Serializable {
                Searched::watch(&mut view);
            }
            engine.add(name, Provider(view))?;
        }
        for (name, frame) in &self.frames {
            engine.add_shared(name, frame.rows.clone())?;
            engine.origins.extend(&frame.origins);
        }
        for subject in &self.information {
            let rows = Information::new(*subject, lake, self.snapshot.as_ref()).await?;
            engine.add(&subject.table_name(), rows)?;
        }
        if self.past.get().is_none() {
            let past = self.past_views(lake, scope, views, engine).await?;
            self.past.get_or_init(|| past);
        }
        for (name, view) in self.past.get().into_iter().flatten() {
            engine.add(name, Provider(view.clone()))?;
        }
        Box::pin(self.views.check(lake, engine)).await
    }

    async fn past_views(
        &self,
        lake: &Lake,
        scope: &Scope,
        views: &[TableView],
        engine: &Engine,
    ) -> Result<Vec<(String, TableView)>> {
        let mut past = Vec::new();
        for (name, version) in &self.versions {
            let table = match self.among(views, name) {
                Some(view) => view.table().clone(),
                None => scope.table(lake, name).await?,
            };
            past.push((at_version(name, *version), table.view(Target::Version(*version)).await?));
        }
        for (time, names) in &self.times {
            let (names, as_of) = (Vec::from_iter(names.clone()), engine.time(time.clone()).await?);
            for (name, view) in lake.snapshot(Some(&names), Some(as_of)).await?.tables() {
                past.push((at_time(name, time), view.clone()));
            }
        }
        Ok(past)
    }

    /// The one of these views that is of `name`.
    pub fn among<'a>(&self, views: &'a [TableView], name: &str) -> Option<&'a TableView> {
        self.current.iter().zip(views).find_map(|(it, view)| (it == name).then_some(view))
    }

    fn note(&mut self, factor: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, args, version, .. } = factor else { return Ok(()) };
        if let (Some(subject), None, None) = (Subject::named(name)?, &args, &version) {
            let own_name = plain_name(&ast::ObjectName(name.0.split_off(1)))?;
            alias.get_or_insert_with(|| alias_of(&own_name));
            *name = quoted(&subject.table_name()).into();
            self.information.insert(subject);
            return Ok(());
        }
        let table = plain_name(name)?;
        self.functions.extend(args.is_some().then(|| table.clone()));
        let renamed = match version.take() {
            None => return Ok(()),
            Some(TableVersion::VersionAsOf(number)) => {
                let version = number.to_string().parse();
                let version = version.map_err(|_| invalid(format!("{number} is no version")))?;
                self.versions.insert((table.clone(), version));
                at_version(&table, version)
            }
            Some(TableVersion::TimestampAsOf(time) | TableVersion::ForSystemTimeAsOf(time)) => {
                self.times.entry(time.clone()).or_default().insert(table.clone());
                at_time(&table, &time)
            }
            Some(other) => return Err(unsupported(other)),
        };
        alias.get_or_insert_with(|| alias_of(&table));
        *name = quoted(&renamed).into();
        Ok(())
    }
}

impl VisitorMut for Wanted {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        name_repeats(&mut query.body);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.note(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

/// DataFusion refuses two columns of one name, as in `INSERT INTO t SELECT id, 0, 0`.
fn name_repeats(body: &mut SetExpr) {
    let SetExpr::Select(select) = body else { return };
    let mut seen = BTreeSet::new();
    for (at, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::UnnamedExpr(expr) = item
            && !seen.insert(expr.to_string())
        {
            let alias = quoted(&format!("{expr}:{at}"));
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
}

impl Scope {
    /// The table that a name stands for. This is no read of it.
    async fn table(&self, lake: &Lake, name: &str) -> Result<ledgerline::Table> {
        match self {
            Self::Transaction(transaction) => Ok(transaction.table(name).await?.table().clone()),
            Self::Snapshot(snapshot) => Ok(snapshot.table(name)?.table().clone()),
            Self::Latest => lake.table(name).await,
        }
    }

    pub async fn views(&self, lake: &Lake, names: &[String]) -> Result<Vec<TableView>> {
        let snapshot = match self {
            _ if names.is_empty() => return Ok(Vec::new()),
            Self::Latest => &lake.snapshot(Some(names), None).await?,
            Self::Snapshot(snapshot) => snapshot,
            Self::Transaction(transaction) => {
                let (views, apart) = transaction.views(names, None).await?;
                return apart
                    .filter(|it| !it.is_by_choice)
                    .map_or(Ok(views), |it| Err(it.conflict));
            }
        };
        names.iter().map(|name| snapshot.table(name).cloned()).collect()
    }
}

/// Fails if a version came after its table had lost its name.
async fn require_name(lake: &Lake, view: &TableView) -> Result<()> {
    let (name, id) = (view.table().name(), view.table().id());
    if lake.table(name).await.is_ok_and(|now| now.id() == id) {
        return Ok(());
    }
    match lake.snapshot(Some(&[name.to_owned()]), Some(view.timestamp())).await {
        Ok(then) if then.table(name).is_ok_and(|it| it.table().id() == id) => Ok(()),
        Ok(_) | Err(Error::NotFound(_)) => {
            Err(Error::conflict(name, view.version(), Reason::Definition))
        }
        Err(error) => Err(error),
    }
}

pub fn at_version(table: &str, version: Version) -> String {
    format!("{table}@version {version}")
}

pub fn at_time(table: &str, time: &ast::Expr) -> String {
    format!("{table}@time {time}")
}

pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn alias_of(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: quoted(name), columns: Vec::new(), at: None }
}
