//! Puts our own aggregates in the place of those of DataFusion's that would be wrong.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::{Expr, ExprSchemable, WindowFunctionDefinition};
use ledgerline_data::language::sort_key;

use crate::mean::MeanDuration;
use crate::moving::Moving;

/// For a settled operation. Leaves any but an aggregate as it is.
pub fn replace(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if !matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        return Ok(expr);
    }
    let gives = expr.get_type(schema)?;
    let (function, params) = match &mut expr {
        Expr::AggregateFunction(AggregateFunction { func, params }) => (func, Some(params)),
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => (function, None),
            WindowFunctionDefinition::WindowUDF(_) => return Ok(expr),
        },
        _ => return Ok(expr),
    };
    match (function.name(), params) {
        ("avg", _) if matches!(gives, DataType::Duration(_)) => {
            *function = Arc::new(MeanDuration::default().into());
        }
        // DataFusion's pass over a member that is null.
        (name @ ("min" | "max"), params) if gives.is_nested() => {
            let Some(params) = params else {
                return plan_err!("{name} of a {gives} over a window: use first_value");
            };
            let mut key = params.args[0].clone();
            sort_key(&mut key, schema)?;
            params.order_by = vec![key.sort(name == "min", false)];
            (params.distinct, params.null_treatment) = (false, Some(NullTreatment::IgnoreNulls));
            *function = first_value_udaf();
        }
        // Even a frame that only grows may be run backwards.
        (_, None) if gives.is_floating() => {
            if let Some(moving) = Moving::of(function) {
                *function = Arc::new(moving.into());
            }
        }
        _ => {}
    }
    Ok(expr)
}
