//! The bare name of a column that a join [shares](crate::using).
//!
//! The planner sees three columns of that name. It gives up on it, or takes it for a column of the
//! result or of an outer query. Which names a natural join shares is known only while planning. So a
//! name that may be shared becomes a call, of itself and of each shared column that it may mean,
//! and the planner is told which of them to take wherever it would have found an ordinary column.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, FunctionArg, FunctionArgExpr, FunctionArguments, VisitMut, VisitorMut,
};
use ledgerline_expr::language::call;
use ledgerline_expr::walk;

use crate::sorting::{bare, stand_in};
use crate::tables::quoted;

const CHOICE: &str = "@shared";

pub fn register(mut state: SessionStateBuilder) -> SessionStateBuilder {
    state.scalar_functions().get_or_insert_default().push(stand_in(CHOICE, DataType::Null).into());
    state.expr_planners().get_or_insert_default().insert(0, Arc::new(Choose));
    state
}

/// The columns that one join shares.
pub struct Offered {
    pub table: String,
    /// None if they may be any.
    pub names: Option<Vec<String>>,
}

/// Puts the shared columns of one query beside the names in it, and in its own subqueries. In
/// deeper ones, a query in between might have the name.
pub struct Offer {
    joins: Vec<Offered>,
    depth: usize,
}

impl Offer {
    pub fn of(joins: Vec<Offered>) -> Self {
        Self { joins, depth: 0 }
    }

    pub fn within(&mut self, part: &mut impl VisitMut) {
        if !self.joins.is_empty() {
            let _ = walk::visit_mut(part, self);
        }
    }

    pub fn within_order(&mut self, order: &mut Option<ast::OrderBy>) {
        self.within(order);
        keys_of(order).for_each(narrow);
    }
}

impl VisitorMut for Offer {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        keys_of(&mut query.order_by).for_each(narrow);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        if let Some(ast::Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(narrow);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Identifier(name) if self.depth < 2 => {
                let has =
                    |it: &&Offered| it.names.as_ref().is_none_or(|it| it.contains(&name.value));
                let path = |it: &Offered| vec![quoted(&it.table), name.clone()];
                let columns =
                    self.joins.iter().filter(has).map(path).map(ast::Expr::CompoundIdentifier);
                let columns = Vec::from_iter(columns);
                if !columns.is_empty() {
                    *expr = call(CHOICE, [expr.clone()].into_iter().chain(columns));
                }
            }
            // The planner takes no call as a tuple's first member. So one is put before it for a while.
            ast::Expr::Tuple(values) if values.first().and_then(name_in).is_some() => {
                values.insert(0, ast::Expr::CompoundIdentifier([CHOICE; 2].map(quoted).into()));
            }
            // The parts of `t.list[1]` are no columns.
            ast::Expr::CompoundFieldAccess { root, access_chain } => {
                if let Some(AccessExpr::Dot(_)) = access_chain.first() {
                    take_back(root);
                }
                for step in access_chain {
                    if let AccessExpr::Dot(field) = step {
                        take_back(field);
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn keys_of(order: &mut Option<ast::OrderBy>) -> impl Iterator<Item = &mut ast::Expr> {
    let keys = match order {
        Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) => &mut keys[..],
        _ => &mut [],
    };
    keys.iter_mut().map(|key| &mut key.expr)
}

/// As a key, a name by itself is first the result's, which the planner knows. So it has no choice.
fn narrow(key: &mut ast::Expr) {
    if let Some(name) = name_in(bare(key)) {
        *key = call(CHOICE, [name.clone()]);
    }
}

fn take_back(expr: &mut ast::Expr) {
    if let Some(name) = name_in(expr) {
        *expr = name.clone();
    }
}

/// The name that a choice was made of.
pub fn name_in(choice: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) =
        choice
    else {
        return None;
    };
    match list.args.first()? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) if name.to_string() == CHOICE => {
            name_in(first).or(Some(first))
        }
        _ => None,
    }
}

#[derive(Debug)]
struct Choose;

impl ExprPlanner for Choose {
    fn plan_struct_literal(&self, mut all: Vec<Expr>, _: bool) -> Result<PlannerResult<Vec<Expr>>> {
        let filler = Column::new(Some(TableReference::bare(CHOICE)), CHOICE);
        all.retain(|member| member.try_as_col() != Some(&filler));
        Ok(PlannerResult::Original(all))
    }

    fn plan_scalar(
        &self,
        call: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let (CHOICE, [found, shared @ ..]) = (call.func.name(), &call.args[..]) else {
            return Ok(PlannerResult::Original(call));
        };
        let is_meant = |column: &&Expr| match column {
            Expr::Column(it) => {
                schema.has_column(it) && schema.field_with_unqualified_name(&it.name).is_err()
            }
            Expr::OuterReferenceColumn(_, it) => !schema.has_column_with_unqualified_name(&it.name),
            _ => false,
        };
        let meant = Vec::from_iter(shared.iter().filter(is_meant));
        Ok(PlannerResult::Planned(match (&meant[..], found) {
            ([one], _) => (*one).clone(),
            (_, Expr::OuterReferenceColumn(_, it))
                if schema.has_column_with_unqualified_name(&it.name) =>
            {
                Column::new_unqualified(&it.name).into()
            }
            _ => found.clone(),
        }))
    }
}
