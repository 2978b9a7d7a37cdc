//! Reading views. Each becomes a subquery, so that a statement knows of nothing but tables.
//!
//! A statement is first tried as if it had none, and so pays for no look at their names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::sql::sqlparser::ast::{self, Query, TableFactor, VisitMut};
use futures::future::{BoxFuture, try_join_all};
use ledgerline::{Error, Lake, NamedView, Reason, Result, Target};
use ledgerline_expr::language::check_size;
use ledgerline_format::OWN_DIALECT;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::bound::{self, Bound};
use crate::engine::Engine;
use crate::relations::{each_table, lake_name, resolve, set_apart};
use crate::stack::MOST_CONNECTIVES;
use crate::stars::{self, Stars};
use crate::statement::parse_query;
use crate::tables::{Scope, Wanted, alias_of};
use crate::{bare, invalid, unsupported};

const DEEPEST: usize = 32;

/// A view, and its query with no view in it.
#[derive(Clone, Debug)]
pub struct Expanded {
    pub view: NamedView,
    pub query: Box<Query>,
}

/// The views that a statement reads, through each other too.
#[derive(Debug, Default)]
pub struct Views {
    pub found: BTreeMap<String, Expanded>,
    /// The names that those read, for which no frame may stand.
    pub within: BTreeSet<String>,
    /// Where they were found.
    scope: Scope,
    /// Whether they have been found to be of one snapshot with the statement's tables.
    have_held: AtomicBool,
}

impl Views {
    /// Puts queries in the place of the views that some SQL reads, unless a frame has their name.
    pub async fn expand(
        sql: &mut (impl VisitMut + Send),
        frames: &BTreeSet<String>,
        place: (&Lake, &Scope),
    ) -> Result<Self> {
        set_apart(sql, "");
        let names = &names_in(sql)? - frames;
        let views = Self::named(names.clone(), place).await?;
        views.put_in(sql, &names).map(|()| views)
    }

    /// Those of these names that are views, and the views that they read.
    pub async fn named(names: BTreeSet<String>, (lake, scope): (&Lake, &Scope)) -> Result<Self> {
        let views = Self { scope: scope.clone(), ..Self::default() };
        let mut finder = Finder { lake, scope, looked_up: BTreeMap::new(), views };
        finder.find(names, Vec::new()).await.map(|()| finder.views)
    }

    pub fn put_in(&self, sql: &mut impl VisitMut, names: &BTreeSet<String>) -> Result<()> {
        each_table(sql, |factor| {
            let TableFactor::Table { name, alias, version, .. } = factor else { return Ok(()) };
            let name = lake_name(name)?;
            let Some(found) = self.found.get(&name).filter(|_| names.contains(&name)) else {
                return Ok(());
            };
            if version.is_some() {
                let advice = "read it from a snapshot of that time";
                return Err(invalid(format!("{name:?} is a view, which takes no AS OF: {advice}")));
            }
            let (subquery, alias) = (found.query.clone(), alias.take());
            let alias = alias.or_else(|| Some(alias_of(&name)));
            *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
            Ok(())
        })?;
        match check_size(sql) {
            Ok(connectives) if connectives <= MOST_CONNECTIVES => Ok(()),
            Ok(_) => Err(unsupported("a statement whose views have so many ANDs and ORs")),
            Err(error) => Err(invalid(format!("with its views spelt out, {error}"))),
        }
    }

    /// Fails unless they go with the tables that `engine` has just been given.
    pub async fn check(&self, lake: &Lake, engine: &Engine) -> Result<()> {
        if !self.have_held() {
            self.first_outdated(lake).await?.map_or(Ok(()), Err)?;
            self.hold()?;
        }
        // Within an expression, a column that a view has lost might be taken for one of the outer query's.
        for (name, Expanded { view, query }) in &self.found {
            let mut alone = ast::Statement::Query(query.clone());
            Wanted::by(&mut alone)?;
            let unfit =
                |error| invalid(format!("the view {name:?} no longer fits what it reads: {error}"));
            engine.plan(alone).await.map_err(unfit)?;
            self.check_names(view, engine).await.map_err(unfit)?;
        }
        Ok(())
    }

    async fn check_names(&self, view: &NamedView, engine: &Engine) -> Result<()> {
        let text = view.query().text(view.name(), OWN_DIALECT)?;
        if let Some(Ok(saved)) = noted(view, bound::PROPERTY, text).map(serde_json::from_value) {
            let now = Bound::new(text, held_text(view)?, self, engine).await?;
            return now.check(&saved, engine).await;
        }
        let saved = noted(view, bare::PROPERTY, text).map(serde_json::from_value::<bare::Columns>);
        let Some(Ok(saved)) = saved else { return Ok(()) };
        let now = bare::find(resolved(view.name(), text, &view.query().namespace)?, self, engine);
        let now = now.await?;
        match saved.iter().zip(&now).find_map(|(then, now)| then.symmetric_difference(now).next()) {
            Some(name) => Err(invalid(format!(
                "a table of one of its subqueries has lost or gained the column {name:?}"
            ))),
            None => Ok(()),
        }
    }

    /// Each as it was read.
    pub fn read(&self) -> Vec<NamedView> {
        self.found.values().map(|it| it.view.clone()).collect()
    }

    /// From then on their statement has its snapshot, and a change of one is that of a source.
    pub fn have_held(&self) -> bool {
        self.have_held.load(Relaxed)
    }

    /// If none has changed, they are of one snapshot with all that was read since they were found.
    /// A transaction answers at its commit for those that it has kept.
    pub async fn first_outdated(&self, lake: &Lake) -> Result<Option<Error>> {
        let mut views = self.read();
        match &self.scope {
            Scope::Latest => {}
            Scope::Snapshot(_) => views.clear(),
            Scope::Transaction(within) => views.retain(|it| within.sql_view(it.name()).is_none()),
        }
        lake.first_outdated(&[], &views).await
    }

    fn hold(&self) -> Result<()> {
        // Another thread's statement may have given the transaction another text meanwhile.
        if let Scope::Transaction(within) = &self.scope
            && let Some(view) = self.read().iter().find(|it| !within.keep_view(it))
        {
            return Err(Error::conflict(view.name(), view.version(), Reason::Definition));
        }
        self.have_held.store(true, Relaxed);
        Ok(())
    }
}

/// A property on what a view's text meant. It names that, since an engine may replace it and keep the properties.
pub fn note(text: &str, meant: Value) -> String {
    json!([xxh3_64(text.as_bytes()), meant]).to_string()
}

/// What such a property says, if it is of this text.
pub fn noted(view: &NamedView, property: &str, text: &str) -> Option<Value> {
    let saved = view.definition().properties.get(property)?;
    let (of, meant) = serde_json::from_str::<(u64, Value)>(saved).ok()?;
    (of == xxh3_64(text.as_bytes())).then_some(meant)
}

/// The view with this name, if that is a view's.
pub async fn look_up(lake: &Lake, scope: &Scope, name: &str) -> Result<Option<NamedView>> {
    match scope {
        Scope::Snapshot(snapshot) => return Ok(snapshot.sql_views().get(name).cloned()),
        Scope::Transaction(within) if let Some(kept) = within.sql_view(name) => {
            return Ok(Some(kept));
        }
        _ => {}
    }
    match lake.sql_view(name, Target::Latest).await {
        Err(Error::NotFound(_) | Error::InvalidInput(_)) => Ok(None),
        found => found.map(Some),
    }
}

fn names_in(sql: &mut impl VisitMut) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    each_table(sql, |factor| {
        if let TableFactor::Table { name, .. } = factor {
            names.extend(Some(lake_name(name)?).filter(|it| !it.contains('@')));
        }
        Ok(())
    })?;
    Ok(names)
}

struct Finder<'a> {
    lake: &'a Lake,
    scope: &'a Scope,
    looked_up: BTreeMap<String, Option<NamedView>>,
    views: Views,
}

impl Finder<'_> {
    /// Expands those of these names that are views. They are read by the views in `path`.
    fn find(&mut self, names: BTreeSet<String>, path: Vec<String>) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if let Some(name) = path.iter().find(|it| names.contains(*it)) {
                return Err(invalid(format!("the view {name:?} reads itself")));
            } else if path.len() > DEEPEST {
                return Err(unsupported(format!("nesting more than {DEEPEST} views")));
            }
            let new = Vec::from_iter(names.iter().filter(|it| !self.looked_up.contains_key(*it)));
            let looks = new.iter().map(|name| look_up(self.lake, self.scope, name));
            let found = try_join_all(Vec::from_iter(looks)).await?;
            self.looked_up.extend(new.into_iter().cloned().zip(found));
            for name in names {
                let view = self.looked_up.get(&name).cloned().flatten();
                let Some(view) = view.filter(|_| !self.views.found.contains_key(&name)) else {
                    continue;
                };
                let mut query = query_of(&view)?;
                let read = names_in(&mut *query)?;
                self.find(read.clone(), [&path[..], std::slice::from_ref(&name)].concat()).await?;
                self.views.put_in(&mut *query, &read)?;
                self.views.within.extend(read);
                self.views.found.insert(name, Expanded { view, query });
            }
            Ok(())
        })
    }
}

/// A view's text, with each `*` held to its columns.
fn held_text(view: &NamedView) -> Result<Box<Query>> {
    let (name, query) = (view.name(), view.query());
    let text = query.text(name, OWN_DIALECT)?;
    let mut held = resolved(name, text, &query.namespace)?;
    Stars::of(view, text).hold(&mut held).map(|()| held)
}

/// A view gives the columns that it was saved with.
fn query_of(view: &NamedView) -> Result<Box<Query>> {
    let (name, subquery) = (view.name(), held_text(view)?);
    let (columns, alias) = (view.definition().fields.iter(), Some(alias_of(name)));
    let from = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
    stars::select(columns.map(|it| &it.name), name, from)
}

/// A view's text, with the lake's name for each of its tables.
pub fn resolved(view: &str, text: &str, namespace: &[String]) -> Result<Box<Query>> {
    let mut query = parse_query(text)?;
    set_apart(&mut *query, view);
    resolve(&mut *query, namespace).map(|_| query)
}
