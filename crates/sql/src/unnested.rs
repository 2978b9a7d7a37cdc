//! Keeps a value that is selected beside `unnest` from being taken for a column that it reads.
//!
//! There the planner keeps one value of each name, and a cast with no name has that of what it casts.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, GroupByExpr, SelectItem, TableFactor, Visitor, VisitorMut,
};
use ledgerline_expr::language::call;
use ledgerline_expr::walk;

use crate::grouping::{is_aggregate, resolve};
use crate::sort_keys::{has, is_unnest};
use crate::sorting::{bare, is_total, name_of, uncast};
use crate::tables::alias_of;

pub fn prepare(statement: &mut ast::Statement) {
    let _ = walk::visit_mut(statement, &mut Prepare);
}

struct Prepare;

impl VisitorMut for Prepare {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        if walk::visit(&select.projection, &mut Unnests { depth: 0 }).is_continue() {
            return ControlFlow::Continue(());
        }
        let has_groups = select.group_by != GroupByExpr::Expressions(Vec::new(), Vec::new());
        let may_be_column = |it: &Expr| {
            name_of(it).is_some() || is_total(it) || (has_groups && !has(it, is_aggregate))
        };
        let mut keys = match &select.group_by {
            GroupByExpr::All(_) => Vec::new(),
            GroupByExpr::Expressions(keys, _) => keys.clone(),
        };
        keys.iter_mut().for_each(|key| resolve(key, &select.projection));
        // A cast that is itself a key of the groups is computed by then, and `HAVING` may name it.
        let is_key = |it: &Expr| keys.iter().any(|key| bare(key) == bare(it));
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(value) = item
                && matches!(bare(value), Expr::Cast { .. })
                && may_be_column(uncast(value))
                && !has(value, is_unnest)
                && !is_key(value)
            {
                *value = call("coalesce", [value.clone()]);
            }
        }
        if takes_a_read_name(&select.projection) {
            name_subqueries(&mut select.from);
        }
        ControlFlow::Continue(())
    }
}

/// Whether a result has the name of a column that it reads, or that an earlier one does.
fn takes_a_read_name(items: &[SelectItem]) -> bool {
    items.iter().enumerate().any(|(at, item)| {
        let SelectItem::ExprWithAlias { expr, alias } = item else { return false };
        let is_it = |it: &Expr| name_of(it) == Some(&alias.value);
        let reads = |item: &SelectItem| has(item, is_it) && !has(item, is_unnest);
        !is_it(expr) && items[..=at].iter().any(reads)
    })
}

/// The planner refuses a result and a column of one name only if that column has a table.
fn name_subqueries(from: &mut [ast::TableWithJoins]) {
    let tables = from.iter_mut().flat_map(|it| {
        std::iter::once(&mut it.relation).chain(it.joins.iter_mut().map(|it| &mut it.relation))
    });
    for (place, table) in tables.enumerate() {
        if let TableFactor::Derived { alias: alias @ None, .. } = table {
            *alias = Some(alias_of(&format!("subquery{place}")));
        }
    }
}

/// Stops at an `unnest` that is not a subquery's.
struct Unnests {
    depth: usize,
}

impl Visitor for Unnests {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match self.depth == 0 && is_unnest(expr) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}
