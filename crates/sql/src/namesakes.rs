//! Tables of one name in different namespaces, in one statement.
//!
//! The planner knows a table by the last part of its name, and would take `a.t.id` for a column of
//! any `t`. So tables that are told apart in that way get their whole names as aliases.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Ident, ObjectName, Select, SelectItem, SelectItemQualifiedWildcardKind,
    TableFactor, VisitMut, VisitorMut,
};
use ledgerline::Result;
use ledgerline::namespaces::split;
use ledgerline_expr::walk;

use crate::invalid;
use crate::tables::quoted;

/// The names that a statement gives its relations, and those by which it refers to columns.
#[derive(Default)]
struct Names {
    aliases: Vec<String>,
    paths: Vec<Vec<String>>,
}

/// The levels of a lake's name, with its last part.
fn parts_of(table: &str) -> Vec<&str> {
    let (levels, last) = split(table);
    levels.into_iter().chain([last]).collect()
}

/// The alias of a table that is [told apart](tell_apart).
pub fn alias(table: &str) -> String {
    parts_of(table).join(".")
}

/// Of these `tables`, which have no aliases, gives those that need one. Their columns then have it.
pub fn tell_apart(sql: &mut impl VisitMut, tables: &[String]) -> Result<Vec<String>> {
    let (mut names, mut apart) = (Names::default(), Vec::new());
    let _ = walk::visit_mut(sql, &mut names);
    let begins = |start: &[&str]| {
        names.paths.iter().any(|path| {
            path.len() > start.len()
                && path.iter().zip(start).all(|(a, b)| a.eq_ignore_ascii_case(b))
        })
    };
    let mut by_last = BTreeMap::<_, BTreeSet<_>>::new();
    for table in tables {
        by_last.entry(split(table).1.to_ascii_lowercase()).or_default().insert(table);
    }
    for (last, tables) in by_last {
        let is_shared =
            tables.len() > 1 || names.aliases.iter().any(|it| it.eq_ignore_ascii_case(&last));
        if !is_shared || !tables.iter().any(|it| begins(&parts_of(it))) {
            continue;
        } else if begins(&[&last]) {
            return Err(invalid(format!(
                "several tables here are called {last}: give them aliases, or give each of their \
                 columns its namespace too"
            )));
        }
        apart.extend(tables.into_iter().cloned());
    }
    let _ = walk::visit_mut(sql, &mut Shorten(&apart));
    Ok(apart)
}

fn idents_of(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(|it| it.as_ident().cloned()).collect()
}

fn wildcards(select: &mut Select) -> impl Iterator<Item = &mut ObjectName> {
    select.projection.iter_mut().filter_map(|item| match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            Some(name)
        }
        _ => None,
    })
}

impl VisitorMut for Names {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { alias, .. }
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
        for name in wildcards(select) {
            let parts = idents_of(name).into_iter().map(|it| it.value);
            self.paths.push(parts.chain(["*".to_owned()]).collect());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let text = |part: &Expr| match part {
            Expr::Identifier(it) => Some(it.value.clone()),
            _ => None,
        };
        match expr {
            Expr::CompoundIdentifier(parts) => {
                self.paths.push(parts.iter().map(|it| it.value.clone()).collect());
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                let steps = access_chain.iter().map(|step| match step {
                    AccessExpr::Dot(part) => text(part),
                    AccessExpr::Subscript(_) => None,
                });
                let parts = [text(root)].into_iter().chain(steps);
                self.paths.push(parts.map_while(|it| it).collect());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// A form that it does not know is left to name no table, and so fails.
struct Shorten<'a>(&'a [String]);

impl Shorten<'_> {
    /// At least `kept` parts must follow the table's.
    fn path(&self, path: &mut Vec<Ident>, kept: usize) {
        for table in self.0 {
            let start = parts_of(table);
            if path.len() >= start.len() + kept
                && path.iter().zip(&start).all(|(a, b)| a.value == *b)
            {
                return drop(path.splice(..start.len(), [quoted(&alias(table))]));
            }
        }
    }
}

impl VisitorMut for Shorten<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for name in wildcards(select) {
            let mut path = idents_of(name);
            self.path(&mut path, 0);
            *name = path.into();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(path) = expr {
            self.path(path, 1);
        }
        ControlFlow::Continue(())
    }
}
