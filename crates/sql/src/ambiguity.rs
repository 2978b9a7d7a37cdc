//! A bare name that two tables of a subquery share, as in `(SELECT max(id) FROM a, b)`.
//!
//! That is an error, but DataFusion takes the name for the outer query's column if there is one.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Visitor};
use ledgerline_expr::walk;

use crate::shared;

/// The names that a statement's subqueries use without a table. A plan no longer shows that.
#[derive(Default)]
pub struct BareNames {
    names: BTreeSet<String>,
    depth: usize,
    /// Whether the next name is one of a [`shared`] choice, which never passes over its own query.
    is_chosen: bool,
}

impl BareNames {
    pub fn of(statement: &ast::Statement) -> Self {
        let mut bare = Self::default();
        let _ = walk::visit(statement, &mut bare);
        bare
    }

    /// Refuses the statement's plan if one of them may have been taken for an outer column.
    pub fn check(&self, plan: &LogicalPlan) -> Result<()> {
        let checked = plan.apply_with_subqueries(|plan| {
            let check = |expr: &Expr| match expr {
                Expr::OuterReferenceColumn(_, column) if self.is_shared(&column.name, plan) => {
                    plan_err!("{} is in two tables of a subquery: say whose it is", column.name)
                }
                _ => Ok(TreeNodeRecursion::Continue),
            };
            plan.apply_expressions(|expr| expr.apply(check))
        });
        checked.map(drop)
    }

    fn is_shared(&self, name: &str, plan: &LogicalPlan) -> bool {
        self.names.contains(name)
            && merge_schema(&plan.inputs()).fields_with_unqualified_name(name).len() > 1
    }
}

impl Visitor for BareNames {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        let is_chosen = std::mem::replace(&mut self.is_chosen, shared::name_in(expr).is_some());
        if let (ast::Expr::Identifier(name), 2.., false) = (expr, self.depth, is_chosen) {
            self.names.insert(name.value.clone());
        }
        ControlFlow::Continue(())
    }
}
