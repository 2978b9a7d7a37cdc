//! What each step of a plan may read besides its inputs, so that a value can be followed anywhere.

use std::collections::HashMap;
use std::ptr;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::logical_expr::MaterializedCtePlan::Cte;
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::lineage::{self, Named, Source, in_inputs};

/// Steps are told apart by where they lie, since equal ones may stand within different queries.
type ByStep<T> = HashMap<*const LogicalPlan, T>;

/// A kind of value, which only its origin shows.
pub struct Sought {
    /// What a value is picked from unchanged.
    pub origins: fn(&Expr) -> Vec<&Expr>,
    /// Whether this very operation makes one.
    pub is_made_by: fn(&Expr) -> bool,
}

impl Sought {
    pub fn is_in(&self, plan: &LogicalPlan) -> Result<bool> {
        let search = plan.apply_with_subqueries(|step| {
            step.apply_expressions(|expr| {
                Ok(if expr.exists(|it| Ok((self.is_made_by)(it)))? { Stop } else { Continue })
            })
        });
        Ok(search? == Stop)
    }

    /// Lets `work` ask for it among the values of a plan's steps.
    pub fn within<T>(
        self,
        plan: &LogicalPlan,
        work: impl FnOnce(&Scopes<'_>) -> Result<T>,
    ) -> Result<T> {
        // DataFusion lends the subquery of an expression only for the length of a call.
        let mut subqueries = ByStep::new();
        plan.apply_with_subqueries(|step| {
            if let LogicalPlan::Subquery(it) = step {
                subqueries.insert(Arc::as_ptr(&it.subquery), it.subquery.clone());
            }
            Ok(Continue)
        })?;
        let (around, named) = Default::default();
        let mut scopes = Scopes { sought: self, subqueries: &subqueries, around, named };
        scopes.note(plan, &[], &[])?;
        work(&scopes)
    }
}

pub struct Scopes<'a> {
    sought: Sought,
    subqueries: &'a ByStep<Arc<LogicalPlan>>,
    /// The rows of the queries around each step, the nearest last.
    around: ByStep<Vec<&'a LogicalPlan>>,
    named: Named<'a>,
}

impl<'a> Scopes<'a> {
    /// `beside` are the rows that stand before a step in its `FROM`, which a lateral join reads.
    fn note(
        &mut self,
        step: &'a LogicalPlan,
        around: &[&'a LogicalPlan],
        beside: &[&'a LogicalPlan],
    ) -> Result<()> {
        self.around.insert(step, around.to_vec());
        let (inputs, subqueries) = (step.inputs(), self.subqueries);
        step.apply_subqueries(|it| {
            let subquery = &subqueries[&ptr::from_ref(it.inputs()[0])];
            self.note(subquery, &[around, &inputs].concat(), &[]).map(|()| Continue)
        })?;
        if let LogicalPlan::MaterializedCte(Cte(it)) = step {
            self.named.insert(&it.id, &*it.cte);
        }
        inputs.iter().enumerate().try_for_each(|(at, input)| match step {
            LogicalPlan::Join(_) => self.note(input, around, &[beside, &inputs[..at]].concat()),
            LogicalPlan::Subquery(_) => self.note(input, &[around, beside].concat(), &[]),
            _ => self.note(input, around, beside),
        })
    }

    /// Whether a value may be what is sought. `step` is the plan's own, and no copy.
    pub fn finds(&'a self, value: &'a Expr, step: &'a LogicalPlan) -> bool {
        let (named, mut sources) = (self.named.clone(), Vec::new());
        self.trace(value, step, &mut sources)
            || lineage::any(sources, named, |_| None, |it, step, more| self.trace(it, step, more))
    }

    /// Adds the columns that a value is picked from to `sources`. True if it makes one itself.
    fn trace(&self, value: &'a Expr, step: &'a LogicalPlan, sources: &mut Vec<Source<'a>>) -> bool {
        (self.sought.origins)(value).into_iter().any(|origin| {
            match origin {
                Expr::Column(column) => sources.extend(in_inputs(step, column)),
                Expr::ScalarSubquery(it) => sources.push((&it.subquery, 0)),
                Expr::OuterReferenceColumn(_, column) => {
                    let around = self.around.get(&ptr::from_ref(step)).into_iter().flatten();
                    sources.extend(around.rev().find_map(|rows| {
                        Some((*rows, rows.schema().maybe_index_of_column(column)?))
                    }));
                }
                _ => {}
            }
            (self.sought.is_made_by)(origin)
        })
    }
}
