//! The names in a statement that stand for a lake's tables and views.
//!
//! A qualified name, and any name within a view, must not be taken for one of the statement's own
//! named subqueries. So those are given names that no table can have.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ObjectName, Query, TableFactor, VisitMut, VisitorMut, With,
};
use ledgerline::namespaces::{join, split};
use ledgerline::{Error, Result};
use ledgerline_expr::walk;

use crate::information::Subject;
use crate::tables::{alias_of, quoted};
use crate::{invalid, namesakes};

/// The lake's name for `t`, `sales.orders` or `"sales.orders"`.
pub fn lake_name(name: &ObjectName) -> Result<String> {
    let parts = name.0.iter().map(|part| part.as_ident().map(|it| it.value.clone()));
    let found = match parts.collect::<Option<Vec<_>>>().as_deref() {
        Some([only]) => Some(only.clone()),
        Some([first, ..]) if first.eq_ignore_ascii_case("information_schema") => None,
        Some([levels @ .., last]) => join(&levels_of(levels), last),
        _ => None,
    };
    found.ok_or_else(|| invalid(format!("no table or view can be named {name}")))
}

/// A namespace may be quoted whole.
fn levels_of(parts: &[String]) -> Vec<String> {
    parts.iter().flat_map(|part| part.split('.')).map(str::to_owned).collect()
}

/// Calls `visit` with each table that is read by a name, and not from a function.
pub fn each_table(
    sql: &mut impl VisitMut,
    visit: impl FnMut(&mut TableFactor) -> Result<()>,
) -> Result<()> {
    struct Tables<F>(F);
    impl<F: FnMut(&mut TableFactor) -> Result<()>> VisitorMut for Tables<F> {
        type Break = Error;

        fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
            match factor {
                TableFactor::Table { args: None, name, .. }
                    if matches!(Subject::named(name), Ok(None)) =>
                {
                    self.0(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }
    walk::visit_mut(sql, &mut Tables(visit)).break_value().map_or(Ok(()), Err)
}

/// Gives each qualified table its lake's name, and its last part as an alias. Returns those names.
pub fn flatten(statement: &mut ast::Statement) -> Result<BTreeSet<String>> {
    let mut has_any = false;
    each_table(statement, |factor| {
        has_any |= matches!(factor, TableFactor::Table { name, .. } if name.0.len() > 1);
        Ok(())
    })?;
    if let ast::Statement::ExplainTable { table_name, .. } = statement
        && matches!(Subject::named(table_name), Ok(None))
    {
        *table_name = quoted(&lake_name(table_name)?).into();
    }
    if !has_any && !namesakes::has_long_path(statement) {
        return Ok(BTreeSet::new());
    }
    set_apart(statement, "");
    resolve(statement, &[])
}

/// The same for SQL whose subqueries are [set apart](set_apart). Other names are `within` a namespace.
pub fn resolve(sql: &mut impl VisitMut, within: &[String]) -> Result<BTreeSet<String>> {
    let whole_name = |name: &ObjectName| match last_of(name) {
        last if name.0.len() == 1 && (within.is_empty() || last.contains('@')) => Ok(None),
        last if name.0.len() == 1 => Ok(Some(join(within, &last).unwrap_or(last))),
        _ => lake_name(name).map(Some),
    };
    let mut unaliased = Vec::new();
    each_table(sql, |factor| {
        if let TableFactor::Table { name, alias: None, .. } = factor {
            unaliased.push(whole_name(name)?.unwrap_or_else(|| last_of(name)));
        }
        Ok(())
    })?;
    let (apart, mut found) = (namesakes::tell_apart(sql, &unaliased)?, BTreeSet::new());
    each_table(sql, |factor| {
        let TableFactor::Table { name, alias, .. } = factor else { return Ok(()) };
        let (whole, last) = (whole_name(name)?, last_of(name));
        if let Some(table) = apart.iter().find(|it| *it == whole.as_ref().unwrap_or(&last)) {
            alias.get_or_insert_with(|| alias_of(&namesakes::alias(table)));
        }
        let Some(whole) = whole else { return Ok(()) };
        alias.get_or_insert_with(|| alias_of(&last));
        *name = quoted(&whole).into();
        found.insert(whole);
        Ok(())
    })?;
    Ok(found)
}

fn last_of(name: &ObjectName) -> String {
    name.0.last().and_then(|it| it.as_ident()).map(|it| it.value.clone()).unwrap_or_default()
}

/// The lake's name that `RENAME TO` gives a table. One that names no namespace keeps the table's.
pub fn new_name(table: &str, to: &ObjectName) -> Result<String> {
    let (name, levels) = (lake_name(to)?, split(table).0.into_iter().map(str::to_owned));
    Ok(join(&Vec::from_iter(levels), &name).filter(|_| to.0.len() == 1).unwrap_or(name))
}

/// Ends the name of each named subquery with `@` and a mark, unless it has one.
pub fn set_apart(sql: &mut impl VisitMut, mark: &str) {
    let _ = walk::visit_mut(sql, &mut Apart { mark, in_scope: Vec::new(), open: Vec::new() });
}

struct Apart<'a> {
    mark: &'a str,
    in_scope: Vec<String>,
    /// For each query that is being visited: its `WITH`, and how many names were in scope before it.
    open: Vec<(Option<With>, usize)>,
}

impl Apart<'_> {
    fn renamed(&self, name: &str) -> ast::Ident {
        quoted(&format!("{name}@{}", self.mark))
    }
}

impl VisitorMut for Apart<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let (mut with, outer) = (query.with.take(), self.in_scope.len());
        let is_recursive = with.as_ref().is_some_and(|it| it.recursive);
        for subquery in with.iter_mut().flat_map(|it| &mut it.cte_tables) {
            let name = Some(subquery.alias.name.value.clone()).filter(|it| !it.contains('@'));
            self.in_scope.extend(name.clone().filter(|_| is_recursive));
            walk::visit_mut(&mut *subquery.query, self)?;
            if let Some(name) = name {
                subquery.alias.name = self.renamed(&name);
                self.in_scope.push(name);
            }
        }
        self.open.push((with, outer));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let (with, outer) = self.open.pop().unwrap_or_default();
        query.with = with;
        self.in_scope.truncate(outer);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, version: None, .. } = factor
            && let [part] = &name.0[..]
            && let Some(own) = part.as_ident().map(|it| it.value.clone())
            && self.in_scope.contains(&own)
        {
            alias.get_or_insert_with(|| alias_of(&own));
            *name = self.renamed(&own).into();
        }
        ControlFlow::Continue(())
    }
}
