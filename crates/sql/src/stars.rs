//! What each `*` in a view meant when it was saved.
//!
//! Its text is kept as it was written. A `*` that came to mean other columns would put values under
//! other names, in a `UNION` or under a list of names. So a property has the columns of its tables.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins, VisitorMut,
};
use ledgerline::{Error, Lake, NamedView, Result};
use ledgerline_expr::walk;
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::template;
use crate::information::Subject;
use crate::relations::lake_name;
use crate::tables::{Scope, alias_of, quoted};
use crate::views::look_up;

pub const PROPERTY: &str = "sql.starred-columns";

/// The columns of each table or view that a `*` is over.
#[derive(Default)]
pub struct Stars(BTreeMap<String, Vec<String>>);

impl Stars {
    /// As they are now, for a query whose names are [resolved](crate::relations::resolve).
    pub async fn find(query: &mut Query, lake: &Lake) -> Result<Self> {
        let mut found = BTreeMap::new();
        each_starred(query, |name, _| {
            found.insert(name, Vec::new());
            Ok(())
        })?;
        for (name, columns) in &mut found {
            let definition = match look_up(lake, &Scope::Latest, name).await? {
                Some(view) => view.definition().clone(),
                None => lake.table(name).await?.definition().await?,
            };
            columns.extend(definition.fields.iter().map(|it| it.name.clone()));
        }
        Ok(Self(found))
    }

    /// It names its text, since an engine may replace that and keep the properties.
    pub fn to_property(&self, text: &str) -> Option<String> {
        let property = serde_json::json!([xxh3_64(text.as_bytes()), self.0]);
        (!self.0.is_empty()).then(|| property.to_string())
    }

    pub fn of(view: &NamedView, text: &str) -> Self {
        let property = view.definition().properties.get(PROPERTY);
        let saved = property.and_then(|it| serde_json::from_str::<(u64, _)>(it).ok());
        Self(saved.filter(|it| it.0 == xxh3_64(text.as_bytes())).unwrap_or_default().1)
    }

    /// Shows each `*` only those columns, in that order.
    pub fn hold(&self, query: &mut Query) -> Result<()> {
        each_starred(query, |name, factor| {
            if let (Some(columns), TableFactor::Table { alias, .. }) =
                (self.0.get(&name), &mut *factor)
            {
                let alias = alias.replace(alias_of(&name)).or_else(|| Some(alias_of(&name)));
                let subquery = select(columns.iter(), factor.clone())?;
                *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
            }
            Ok(())
        })
    }
}

pub fn select<'a>(
    columns: impl Iterator<Item = &'a String>,
    from: TableFactor,
) -> Result<Box<Query>> {
    let mut query = template("SELECT 1 FROM t")?;
    if let SetExpr::Select(select) = &mut *query.body {
        let column = |name: &String| SelectItem::UnnamedExpr(Expr::Identifier(quoted(name)));
        (select.projection, select.from[0].relation) = (columns.map(column).collect(), from);
    }
    Ok(query)
}

fn each_starred(
    query: &mut Query,
    visit: impl FnMut(String, &mut TableFactor) -> Result<()>,
) -> Result<()> {
    walk::visit_mut(query, &mut Starred(visit)).break_value().map_or(Ok(()), Err)
}

struct Starred<F>(F);

impl<F: FnMut(String, &mut TableFactor) -> Result<()>> Starred<F> {
    fn visit(&mut self, from: &mut TableWithJoins) -> Result<()> {
        let joined = from.joins.iter_mut().map(|it| &mut it.relation);
        for factor in [&mut from.relation].into_iter().chain(joined) {
            match factor {
                TableFactor::NestedJoin { table_with_joins, .. } => self.visit(table_with_joins)?,
                TableFactor::Table { name, args: None, version: None, .. }
                    if matches!(Subject::named(name), Ok(None)) =>
                {
                    let name = Some(lake_name(name)?).filter(|it| !it.contains('@'));
                    name.map(|name| self.0(name, factor)).transpose()?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl<F: FnMut(String, &mut TableFactor) -> Result<()>> VisitorMut for Starred<F> {
    type Break = Error;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let is_star =
            |it: &_| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        let has_star = select.projection.iter().any(is_star);
        let visited = select.from.iter_mut().filter(|_| has_star).try_for_each(|it| self.visit(it));
        visited.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
