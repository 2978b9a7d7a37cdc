//! After `a JOIN b USING (id)`, groups of `id` are groups of `a.id`, and the reverse.
//!
//! To the planner these are [two columns](crate::using). So if one is a key and the query reads the
//! other, that becomes a key too. It splits no group.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::sql::sqlparser::ast::{self, GroupByExpr, Visit, Visitor};
use ledgerline::Error;
use ledgerline_expr::language::call;
use ledgerline_expr::walk;

use crate::sorting::{bare, hidden, name_of, stand_in};
use crate::tables::quoted;
use crate::{grouping, invalid, shared, using};

/// Given a key and two columns, it is the one that the key is not, or else the key again.
const TWIN: &str = "@twin";

pub fn register(mut state: SessionStateBuilder) -> SessionStateBuilder {
    state.scalar_functions().get_or_insert_default().push(stand_in(TWIN, DataType::Null).into());
    state.expr_planners().get_or_insert_default().insert(0, Arc::new(Twin));
    state
}

/// Adds the keys to a query whose [`shared`] columns have been offered.
pub fn group(select: &mut ast::Select, order: &Option<ast::OrderBy>) -> ControlFlow<Error> {
    let GroupByExpr::Expressions(keys, _) = &select.group_by else {
        return ControlFlow::Continue(());
    };
    if keys.iter().any(grouping::is_set) {
        return refuse_two_spellings(select, order);
    }
    let mut twins = Vec::new();
    for mut key in keys.iter().cloned() {
        grouping::resolve(&mut key, &select.projection);
        let (own, name) = match shared::name_in(bare(&key)).unwrap_or(bare(&key)) {
            ast::Expr::Identifier(name) => (None, name),
            ast::Expr::CompoundIdentifier(path) if path.len() == 2 => (Some(&path[0]), &path[1]),
            _ => continue,
        };
        for [join, source] in using::same_in(select, &name.value) {
            let other = [if own.is_some() { &join } else { &source }, &name.value];
            if reads_groups(select, order, other) && own.is_none_or(|it| it.value == source) {
                let path = |of| ast::Expr::CompoundIdentifier(vec![quoted(of), name.clone()]);
                twins.push(call(TWIN, [key.clone(), path(&join), path(&source)]));
            }
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        keys.extend(twins);
    }
    ControlFlow::Continue(())
}

/// A grouping set could leave out one of the two and keep the other, and databases differ on that.
fn refuse_two_spellings(select: &ast::Select, order: &Option<ast::OrderBy>) -> ControlFlow<Error> {
    walk::expressions(&select.group_by, |part| {
        let Some(name) = name_of(part).map(str::to_owned) else { return ControlFlow::Continue(()) };
        let is_read = |table: &String| {
            reads(&select.group_by, [table, &name]) || reads_groups(select, order, [table, &name])
        };
        match using::same_in(select, &name).iter().find(|pair| pair.iter().all(is_read)) {
            Some([_, source]) => ControlFlow::Break(invalid(format!(
                "with ROLLUP, CUBE or GROUPING SETS, write either {name} or {source}.{name} throughout"
            ))),
            None => ControlFlow::Continue(()),
        }
    })
}

/// Whether a clause that comes after the groups reads this column.
fn reads_groups(select: &ast::Select, order: &Option<ast::OrderBy>, column: [&String; 2]) -> bool {
    reads(&select.projection, column)
        || reads(&select.having, column)
        || reads(&select.qualify, column)
        || reads(order, column)
}

/// Whether it names this column outside of an aggregate.
fn reads(part: &impl Visit, column: [&String; 2]) -> bool {
    let [table, name] = column;
    let hidden = hidden(if using::is_shared(table) { "" } else { table }, name);
    walk::visit(part, &mut Search { column, hidden, aggregates: 0 }).is_break()
}

struct Search<'a> {
    column: [&'a String; 2],
    hidden: ast::Expr,
    aggregates: usize,
}

impl Visitor for Search<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        self.aggregates += usize::from(grouping::is_aggregate(expr));
        match (expr, self.aggregates) {
            (ast::Expr::CompoundIdentifier(path), 0)
                if path.iter().map(|it| &it.value).eq(self.column) =>
            {
                ControlFlow::Break(())
            }
            (_, 0) if *expr == self.hidden => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        self.aggregates -= usize::from(grouping::is_aggregate(expr));
        ControlFlow::Continue(())
    }
}

#[derive(Debug)]
struct Twin;

impl ExprPlanner for Twin {
    fn plan_scalar(
        &self,
        call: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let (TWIN, [key, pair @ ..]) = (call.func.name(), &call.args[..]) else {
            return Ok(PlannerResult::Original(call));
        };
        let exist = pair.iter().all(|it| it.try_as_col().is_some_and(|it| schema.has_column(it)));
        let twin = pair.iter().find(|it| exist && pair.contains(key) && *it != key);
        Ok(PlannerResult::Planned(twin.unwrap_or(key).clone()))
    }
}
