//! Casts that must stay where they are written.
//!
//! In `CAST(a AS t) < b`, the optimiser casts the constant instead of the column. It then forgets
//! that a `TRY_CAST` gives null for what does not fit, and has a time before 1970 cut upwards.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType::Timestamp;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};

use super::is_cast;
use super::kernel::Kernel;

/// For a cast that is settled, or a call that does what one does. Anything else is left as it is.
pub fn settle(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let (value, is_lenient) = match &expr {
        Expr::Cast(Cast { expr, .. }) => (&**expr, false),
        Expr::TryCast(TryCast { expr, .. }) => (&**expr, true),
        Expr::ScalarFunction(call) if is_cast(call) => (&call.args[0], call.name().contains("try")),
        _ => return Ok(expr),
    };
    let must_stay = match (value.get_type(schema)?, expr.get_type(schema)?) {
        (Timestamp(from, _), Timestamp(to, _)) => from > to || is_lenient && from < to,
        (_, to) => is_lenient && to.is_decimal(),
    };
    Ok(if must_stay { InPlace.of([expr]) } else { expr })
}

/// Passes on a cast's value, and hides the cast from the optimiser.
#[derive(Debug, PartialEq, Eq, Hash)]
struct InPlace;

impl Kernel for InPlace {
    const NAME: &str = "in_place";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        Ok(arguments[0].clone())
    }
}

/// The value under any casts.
pub fn uncast(expr: &Expr) -> &Expr {
    let mut value = expr;
    loop {
        value = match value {
            Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => expr,
            Expr::ScalarFunction(call) if call.name() == InPlace::NAME => &call.args[0],
            _ => return value,
        };
    }
}
