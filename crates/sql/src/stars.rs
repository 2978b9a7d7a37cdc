//! What each `*` in a view meant when it was saved.
//!
//! Its text is kept as it was written. A `*` that came to mean other columns would put values under
//! other names, in a `UNION` or under a list of names. So a property has the columns of its tables.
//! A list of names after a table's alias is over all its columns too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    Expr, Query, Select, SelectItem, SetExpr, TableAlias, TableFactor, TableVersion,
    TableWithJoins, VisitorMut,
};
use ledgerline::{Error, Lake, NamedView, Result, Target, Version};
use ledgerline_expr::walk;

use crate::engine::{Engine, template};
use crate::information::Subject;
use crate::relations::lake_name;
use crate::tables::{Scope, alias_of, at_time, at_version, quoted};
use crate::views::{look_up, note, noted};
use crate::{failed, invalid};

pub const PROPERTY: &str = "sql.starred-columns";

/// The columns of each table or view that a `*` is over.
#[derive(Default)]
pub struct Stars(BTreeMap<String, Vec<String>>);

/// A table or a view. A time such as `now()` may come to mean another version, and a name another table.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    name: String,
    at: At,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum At {
    Latest,
    Version(Version),
    Time(Box<Expr>),
}

impl Source {
    fn key(&self) -> String {
        match &self.at {
            At::Latest => self.name.clone(),
            At::Version(version) => at_version(&self.name, *version),
            At::Time(time) => at_time(&self.name, time),
        }
    }
}

impl Stars {
    /// As they are now, for a query whose names are [resolved](crate::relations::resolve).
    pub async fn find(query: &mut Query, lake: &Lake, engine: &Engine) -> Result<Self> {
        let (mut sources, mut found) = (BTreeSet::new(), BTreeMap::new());
        each_starred(query, |source, _| {
            sources.insert(source);
            Ok(())
        })?;
        for source in sources {
            let Source { name, at } = &source;
            let definition = if let At::Time(time) = at {
                let time = Some(engine.time(*time.clone()).await?);
                let then = lake.snapshot(Some(std::slice::from_ref(name)), time).await?;
                then.table(name)?.shape().definition().clone()
            } else if let Some(view) = look_up(lake, &Scope::Latest, name).await? {
                view.definition().clone()
            } else if let At::Version(version) = at {
                lake.table(name).await?.view(Target::Version(*version)).await?.definition().clone()
            } else {
                lake.table(name).await?.definition().await?
            };
            let columns = definition.fields.iter().map(|it| it.name.clone());
            found.insert(source.key(), columns.collect());
        }
        Ok(Self(found))
    }

    pub fn to_property(&self, text: &str) -> Option<String> {
        (!self.0.is_empty()).then(|| note(text, serde_json::json!(self.0)))
    }

    pub fn of(view: &NamedView, text: &str) -> Self {
        let saved = noted(view, PROPERTY, text).and_then(|it| serde_json::from_value(it).ok());
        Self(saved.unwrap_or_default())
    }

    /// Shows each `*` only those columns, in that order.
    pub fn hold(&self, query: &mut Query) -> Result<()> {
        each_starred(query, |source, factor| {
            if let (Some(columns), TableFactor::Table { alias, .. }) =
                (self.0.get(&source.key()), &mut *factor)
            {
                let own = || alias_of(&source.name);
                let alias = alias.replace(own()).or_else(|| Some(own()));
                let subquery = select(columns.iter(), &source.name, factor.clone())?;
                *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
            }
            Ok(())
        })
    }
}

/// Refuses a view that spreads a struct over columns. Nothing could hold those to their fields.
pub fn refuse_spread_structs(plan: &LogicalPlan) -> Result<()> {
    let mut has_any = false;
    plan.apply_with_subqueries(|step| {
        has_any |= matches!(step, LogicalPlan::Unnest(it) if !it.struct_type_columns.is_empty());
        Ok(TreeNodeRecursion::Continue)
    })
    .map_err(failed)?;
    match has_any {
        true => Err(invalid("a view cannot unnest a struct: select its fields by their names")),
        false => Ok(()),
    }
}

/// Each column has the `alias` of `from`, so that one which has gone is not taken for an outer query's.
pub fn select<'a>(
    columns: impl Iterator<Item = &'a String>,
    alias: &str,
    from: TableFactor,
) -> Result<Box<Query>> {
    let mut query = template("SELECT 1 FROM t")?;
    if let SetExpr::Select(select) = &mut *query.body {
        let column = |name: &String| {
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(vec![quoted(alias), quoted(name)]))
        };
        (select.projection, select.from[0].relation) = (columns.map(column).collect(), from);
    }
    Ok(query)
}

fn each_starred(
    query: &mut Query,
    visit: impl FnMut(Source, &mut TableFactor) -> Result<()>,
) -> Result<()> {
    walk::visit_mut(query, &mut Starred(visit)).break_value().map_or(Ok(()), Err)
}

struct Starred<F>(F);

impl<F: FnMut(Source, &mut TableFactor) -> Result<()>> Starred<F> {
    fn visit(&mut self, from: &mut TableWithJoins, has_star: bool) -> Result<()> {
        let is_over_all = |alias: &Option<TableAlias>| {
            has_star || alias.as_ref().is_some_and(|it| !it.columns.is_empty())
        };
        let joined = from.joins.iter_mut().map(|it| &mut it.relation);
        for factor in [&mut from.relation].into_iter().chain(joined) {
            match factor {
                TableFactor::NestedJoin { table_with_joins, alias } => {
                    self.visit(table_with_joins, is_over_all(alias))?;
                }
                TableFactor::Table { name, args: None, version, alias, .. }
                    if is_over_all(alias) && matches!(Subject::named(name), Ok(None)) =>
                {
                    let at = match version {
                        None => At::Latest,
                        Some(
                            TableVersion::TimestampAsOf(time)
                            | TableVersion::ForSystemTimeAsOf(time),
                        ) => At::Time(time.clone().into()),
                        Some(TableVersion::VersionAsOf(number))
                            if let Ok(version) = number.to_string().parse() =>
                        {
                            At::Version(version)
                        }
                        Some(_) => continue,
                    };
                    let name = Some(lake_name(name)?).filter(|it| !it.contains('@'));
                    name.map(|name| self.0(Source { name, at }, factor)).transpose()?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl<F: FnMut(Source, &mut TableFactor) -> Result<()>> VisitorMut for Starred<F> {
    type Break = Error;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let is_star =
            |it: &_| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let has_star = select.projection.iter().any(is_star);
        let visited = select.from.iter_mut().try_for_each(|it| self.visit(it, has_star));
        visited.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
