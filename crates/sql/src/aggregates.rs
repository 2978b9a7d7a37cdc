//! Puts our own aggregates in the place of those of DataFusion's that would be wrong.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, SetMonotonicity, WindowFunctionDefinition};

use crate::extreme::Extreme;
use crate::mean::MeanDuration;
use crate::moments::Statistic;
use crate::moving::{Moving, Way};
use crate::percentile::Percentile;

/// How the names begin of the aggregates that keep running totals.
const TOTALS: [&str; 7] = ["sum", "avg", "var", "stddev", "covar", "corr", "regr_"];

/// For a settled operation. Leaves any but an aggregate as it is.
pub fn replace(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if !matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        return Ok(expr);
    }
    let gives = expr.get_type(schema)?;
    let mut unordered = Vec::new();
    let (function, order, is_distinct, has_frame) = match &mut expr {
        Expr::AggregateFunction(call) => {
            (&mut call.func, &mut call.params.order_by, call.params.distinct, false)
        }
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => {
                (function, &mut unordered, call.params.distinct, true)
            }
            WindowFunctionDefinition::WindowUDF(_) => return Ok(expr),
        },
        _ => return Ok(expr),
    };
    if let Some(ours) = Statistic::named(function.name()).filter(|_| !is_distinct) {
        *function = Arc::new(ours.into());
    }
    let cannot_subtract = match function.name() {
        "avg" if matches!(gives, DataType::Duration(_)) => {
            *function = Arc::new(MeanDuration::default().into());
            false
        }
        "array_agg" | "string_agg" if has_frame => {
            *function = Arc::new(Moving(function.clone(), Way::Forwards).into());
            false
        }
        "median" | "percentile_cont" if gives.is_floating() => {
            let is_descending = std::mem::take(order).first().is_some_and(|sort| !sort.asc);
            *function = Arc::new(Percentile::new(is_descending).into());
            false
        }
        name @ ("min" | "max") if gives.is_nested() => {
            let order = if name == "min" { Ordering::Less } else { Ordering::Greater };
            *function = Arc::new(Extreme::new(order).into());
            true
        }
        "bool_and" | "bool_or" => !is_distinct,
        name => gives.is_floating() && TOTALS.iter().any(|start| name.starts_with(start)),
    };
    // Even a frame that only grows may be run backwards.
    if has_frame && cannot_subtract {
        *function = Arc::new(Moving(function.clone(), Way::Queued).into());
    } else if has_frame
        && function.inner().set_monotonicity(&gives) != SetMonotonicity::NotMonotonic
    {
        *function = Arc::new(Moving(function.clone(), Way::Unsorted).into());
    }
    Ok(expr)
}
