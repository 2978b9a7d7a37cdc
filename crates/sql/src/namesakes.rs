//! Paths of three parts or more, such as `sales.orders.id` and `o.customer.id`.
//!
//! The planner knows a table by the last part of its name, and takes `x.t.id` for a column of any
//! `t`, whatever `x` is. So it is shown no such path. A table's whole name gives way to its alias,
//! which is that whole name if it has namesakes, and what follows any other `x.t` is a field.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Ident, ObjectName, Select, SelectItem, SelectItemQualifiedWildcardKind,
    Subscript, TableFactor, Value, VisitMut, VisitorMut,
};
use ledgerline::Result;
use ledgerline::namespaces::split;
use ledgerline_expr::walk;

use crate::invalid;
use crate::relations::lake_name;
use crate::tables::quoted;

/// The names that a statement gives its relations, and those by which it refers to columns.
#[derive(Default)]
struct Names {
    aliases: Vec<String>,
    paths: Vec<Vec<Ident>>,
}

impl Names {
    fn of(sql: &mut impl VisitMut) -> Self {
        let mut names = Self::default();
        let _ = walk::visit_mut(sql, &mut names);
        names
    }
}

/// Whether [`tell_apart`] may have anything to do.
pub fn has_long_path(sql: &mut impl VisitMut) -> bool {
    Names::of(sql).paths.iter().any(|path| path.len() > 2)
}

/// The alias of a table that is [told apart](tell_apart).
pub fn alias(table: &str) -> String {
    let (levels, last) = split(table);
    format!("{}.{last}", levels.join("."))
}

/// The one of `tables` with whose namespace and name a column's path begins, and how many parts those take.
fn owner<'a>(path: &[Ident], tables: &'a [String]) -> Option<(&'a String, usize)> {
    (2..path.len()).rev().find_map(|length| {
        let name = lake_name(&path[..length].to_vec().into()).ok()?;
        Some((tables.iter().find(|it| **it == name)?, length))
    })
}

/// Of these `tables`, which have no aliases, gives those that need one. Their columns then have it.
pub fn tell_apart(sql: &mut impl VisitMut, tables: &[String]) -> Result<Vec<String>> {
    let (names, mut apart) = (Names::of(sql), Vec::new());
    let (mut owners, mut starts) = (BTreeSet::new(), BTreeSet::new());
    for path in names.paths.iter().filter(|path| path.len() > 1) {
        match owner(path, tables) {
            Some((table, _)) => owners.insert(table),
            None => starts.insert(&*path[0].value),
        };
    }
    let mut by_last = BTreeMap::<_, BTreeSet<_>>::new();
    for table in tables {
        by_last.entry(split(table).1).or_default().insert(table);
    }
    for (last, tables) in &by_last {
        let is_shared = tables.len() > 1 || names.aliases.iter().any(|it| it == last);
        if !is_shared || tables.is_disjoint(&owners) {
            continue;
        } else if starts.contains(last) {
            return Err(invalid(format!(
                "several tables here are called {last}: give them aliases, or give each of their \
                 columns its namespace too"
            )));
        }
        apart.extend(tables.iter().copied().cloned());
    }
    let relations = by_last.into_keys().chain(names.aliases.iter().map(String::as_str)).collect();
    let _ = walk::visit_mut(sql, &mut Shorten { tables, apart: &apart, relations });
    Ok(apart)
}

/// The name before a `*`, with that as its last part.
fn starred_path(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(|it| it.as_ident().cloned()).chain([Ident::new("*")]).collect()
}

fn wildcards(select: &mut Select) -> impl Iterator<Item = &mut ObjectName> {
    select.projection.iter_mut().filter_map(|item| match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            Some(name)
        }
        _ => None,
    })
}

/// The names with dots between them that an expression begins with, and the steps that follow.
fn path_of(expr: &Expr) -> Option<(Vec<Ident>, &[AccessExpr])> {
    match expr {
        Expr::CompoundIdentifier(path) => Some((path.clone(), &[])),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let Expr::Identifier(root) = &**root else { return None };
            let names = access_chain.iter().map_while(|step| match step {
                AccessExpr::Dot(Expr::Identifier(name)) => Some(name),
                _ => None,
            });
            let path = Vec::from_iter([root].into_iter().chain(names).cloned());
            let rest = &access_chain[path.len() - 1..];
            Some((path, rest))
        }
        _ => None,
    }
}

impl VisitorMut for Names {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias: None, args: Some(_), .. } = factor {
            self.aliases.extend(name.0.iter().filter_map(|it| Some(it.as_ident()?.value.clone())));
        } else if let TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::Function { alias, .. }
        | TableFactor::UNNEST { alias, .. }
        | TableFactor::NestedJoin { alias, .. } = factor
        {
            self.aliases.extend(alias.as_ref().map(|it| it.name.value.clone()));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.paths.extend(wildcards(select).map(|name| starred_path(name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.paths.extend(path_of(expr).map(|(path, _)| path));
        ControlFlow::Continue(())
    }
}

struct Shorten<'a> {
    tables: &'a [String],
    apart: &'a [String],
    /// Each name by which the planner may know a relation.
    relations: BTreeSet<&'a str>,
}

impl Shorten<'_> {
    fn with_alias(&self, mut path: Vec<Ident>) -> Vec<Ident> {
        match owner(&path, self.tables) {
            Some((table, length)) if self.apart.contains(table) => {
                drop(path.splice(..length, [quoted(&alias(table))]));
            }
            Some((_, length)) => drop(path.drain(..length - 1)),
            None => {}
        }
        path
    }
}

impl VisitorMut for Shorten<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for name in wildcards(select) {
            let mut path = self.with_alias(starred_path(name));
            path.pop();
            *name = path.into();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let Some((path, rest)) = path_of(expr).filter(|(path, _)| path.len() > 2) else {
            return ControlFlow::Continue(());
        };
        let mut path = self.with_alias(path);
        let mistaken = (1..path.len() - 1).find(|at| self.relations.contains(&*path[*at].value));
        let fields = path.split_off(mistaken.map_or(path.len(), |at| at + 1));
        if fields.is_empty() && rest.is_empty() {
            *expr = Expr::CompoundIdentifier(path);
            return ControlFlow::Continue(());
        }
        let field = |name: Ident| {
            let index = Expr::value(Value::SingleQuotedString(name.value));
            AccessExpr::Subscript(Subscript::Index { index })
        };
        let root = Expr::Identifier(path.remove(0)).into();
        let steps = path.into_iter().map(|name| AccessExpr::Dot(Expr::Identifier(name)));
        let steps = steps.chain(fields.into_iter().map(field)).chain(rest.iter().cloned());
        *expr = Expr::CompoundFieldAccess { root, access_chain: steps.collect() };
        ControlFlow::Continue(())
    }
}
