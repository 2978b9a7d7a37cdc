//! Which columns of a result are UUIDs, and where those among the parameters end up.
//!
//! DataFusion keeps that mark on a column that it only passes on, and loses it in `min`, `CASE` and
//! most else. So 16 bytes in a result are a UUID unless they are traced back to plain bytes.

use arrow::datatypes::Field;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump, Stop};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use ledgerline_data::uuids::marked;
use ledgerline_expr::language::{UuidText, may_hold_uuids};

use crate::lineage::{self, Named, Source, in_inputs};
use crate::scopes::Sought;

const PARAMETER: Sought = Sought { origins: UuidText::origins, is_made_by: UuidText::is_call };

/// Fails if a settled plan takes a parameter that is a UUID for plain bytes, in whichever step.
pub fn check_parameters(plan: &LogicalPlan) -> Result<()> {
    if !PARAMETER.is_in(plan)? {
        return Ok(());
    }
    let checked = PARAMETER.within(plan, |parameter| {
        plan.apply_with_subqueries(|step| {
            let schema = merge_schema(&step.inputs());
            step.apply_expressions(|expr| {
                expr.apply(|part| match UuidText::taken_for_bytes(part, &schema) {
                    Some(text) if parameter.finds(text, step) => UuidText::refuse(),
                    _ => Ok(Continue),
                })
            })
        })
    });
    checked.map(drop)
}

/// Of each column of a plan that is not settled yet, whether all its 16-byte parts are UUIDs.
pub fn columns(plan: &LogicalPlan) -> Vec<bool> {
    (0..plan.schema().fields().len()).map(|at| !has_plain_source((plan, at))).collect()
}

fn has_plain_source(column: Source<'_>) -> bool {
    let judge = |(plan, at): Source<'_>| match plan.schema().field(at) {
        field if !may_hold_uuids(field.data_type()) => Some(false),
        field => matches!(plan, LogicalPlan::TableScan(_)).then(|| is_plain(field)),
    };
    lineage::any(vec![column], Named::new(), judge, trace)
}

fn is_plain(field: &Field) -> bool {
    marked(field) != *field
}

/// Adds the columns that a value is made of to `sources`. True if it asks for plain bytes itself.
fn trace<'a>(value: &'a Expr, plan: &'a LogicalPlan, sources: &mut Vec<Source<'a>>) -> bool {
    let traced = value.apply(|part| {
        let chosen_from: Vec<&Expr> = match part {
            Expr::Column(column) => {
                sources.extend(in_inputs(plan, column));
                return Ok(Jump);
            }
            Expr::ScalarSubquery(it) => {
                sources.push((&it.subquery, 0));
                return Ok(Jump);
            }
            Expr::OuterReferenceColumn(field, _) if is_plain(field) => return Ok(Stop),
            Expr::ScalarFunction(call) if call.name().starts_with("arrow_") => return Ok(Stop),
            Expr::Cast(_) | Expr::TryCast(_) => return Ok(Jump),
            // What only picks or orders the values is no part of them.
            Expr::Case(it) => {
                let branches = it.when_then_expr.iter().map(|(_, then)| then);
                branches.chain(&it.else_expr).map(|branch| &**branch).collect()
            }
            Expr::AggregateFunction(call) => call.params.args.iter().collect(),
            Expr::WindowFunction(call) => call.params.args.iter().collect(),
            _ => return Ok(Continue),
        };
        Ok(if chosen_from.into_iter().any(|it| trace(it, plan, sources)) { Stop } else { Jump })
    });
    matches!(traced, Ok(Stop))
}
