//! `GROUP BY a, ROLLUP (b)` and `DISTINCT ON`, with just the keys that they name.
//!
//! To a plain key the planner adds every column that depends on it, which is harmless only if there
//! are no grouping sets: `b` would be in all of them. So beside a set, a key is made a set of one.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, GroupByExpr, SelectItem, SetExpr, Visitor, VisitorMut,
};
use ledgerline_expr::language::session;
use ledgerline_expr::walk;

pub fn prepare(statement: &mut ast::Statement) {
    let _ = walk::visit_mut(statement, &mut Prepare);
}

struct Prepare;

impl VisitorMut for Prepare {
    type Break = ();

    /// The planner would put the order of `(SELECT DISTINCT ON ... ORDER BY a) ORDER BY b` in the
    /// place of the one that chooses the rows, unless something stands between the two.
    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let SetExpr::Query(inner) = &mut *query.body
            && inner
                .body
                .as_select()
                .is_some_and(|it| matches!(it.distinct, Some(ast::Distinct::On(_))))
        {
            let none = Expr::value(ast::Value::Number("0".to_owned(), false));
            let offset = Some(ast::Offset { value: none, rows: ast::OffsetRows::None });
            let skip = ast::LimitClause::LimitOffset { limit: None, offset, limit_by: Vec::new() };
            inner.limit_clause.get_or_insert(skip);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        // The planner would group by a constant, and so give no total of no rows.
        if matches!(select.group_by, GroupByExpr::All(_)) && has_only_totals(&select.projection) {
            select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
            && keys.iter().any(is_set)
        {
            for key in keys {
                if !is_set(key) {
                    let set =
                        if let Expr::Tuple(set) = key { set.clone() } else { vec![key.clone()] };
                    *key = Expr::GroupingSets(vec![set]);
                }
                if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = key {
                    sets.iter_mut().flatten().for_each(|key| resolve(key, &select.projection));
                }
            }
        }
        if let Some(ast::Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(|key| resolve(key, &select.projection));
        }
        ControlFlow::Continue(())
    }
}

pub fn is_set(key: &Expr) -> bool {
    matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_))
}

/// Within a set or `DISTINCT ON`, the planner would take a column's number for a constant.
pub fn resolve(key: &mut Expr, items: &[SelectItem]) {
    let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(number, _), .. }) = key else {
        return;
    };
    let mut values = items.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    let found = number.parse::<usize>().ok().and_then(|place| values.nth(place.checked_sub(1)?));
    // No column has such a name, so the planner refuses it.
    *key = found.cloned().unwrap_or_else(|| Expr::Identifier(format!("@{number}").as_str().into()));
}

pub fn is_aggregate(expr: &Expr) -> bool {
    let Expr::Function(call @ ast::Function { over: None, .. }) = expr else { return false };
    session()
        .aggregate_functions()
        .contains_key(&call.name.to_string().replace('"', "").to_lowercase())
}

/// Whether there is an aggregate, and no column outside of one.
fn has_only_totals(items: &[SelectItem]) -> bool {
    #[derive(Default)]
    struct Totals {
        found: bool,
        open: usize,
        subqueries: usize,
    }
    impl Visitor for Totals {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subqueries += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            self.subqueries -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            self.open += usize::from(is_aggregate(expr));
            self.found |= self.open > 0 && self.subqueries == 0;
            let is_key = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
            if is_key && self.open + self.subqueries == 0 {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        }

        fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            self.open -= usize::from(is_aggregate(expr));
            ControlFlow::Continue(())
        }
    }
    let mut totals = Totals::default();
    let is_total = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
            walk::visit(expr, &mut totals).is_continue()
        }
        _ => false,
    };
    items.iter().all(is_total) && totals.found
}
