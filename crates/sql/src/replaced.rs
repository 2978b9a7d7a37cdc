//! `* REPLACE (value AS name)`, which DataFusion passes over if no column has that name.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{self, SelectItem, Visit, Visitor};

/// The columns that a statement replaces. A plan no longer shows that.
#[derive(Default)]
pub struct Replaced(BTreeSet<String>);

impl Replaced {
    pub fn of(statement: &ast::Statement) -> Self {
        let mut replaced = Self::default();
        let _ = statement.visit(&mut replaced);
        replaced
    }

    /// Refuses the statement's plan unless each of them is one that some step both reads and gives.
    pub fn check(mut self, plan: &LogicalPlan) -> Result<()> {
        plan.apply_with_subqueries(|step| {
            let has =
                |it: &LogicalPlan, name: &str| it.schema().has_column_with_unqualified_name(name);
            self.0
                .retain(|name| !(has(step, name) && step.inputs().iter().any(|it| has(it, name))));
            Ok(TreeNodeRecursion::Continue)
        })?;
        self.0.first().map_or(Ok(()), |name| plan_err!("there is no column {name:?} to replace"))
    }
}

impl Visitor for Replaced {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            {
                let items = options.opt_replace.iter().flat_map(|replace| &replace.items);
                self.0.extend(items.map(|item| item.column_name.value.clone()));
            }
        }
        ControlFlow::Continue(())
    }
}
