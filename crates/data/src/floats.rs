//! Where a float meets a decimal, the float's type wins.
//!
//! DataFusion would cast the float to a decimal of 15 places, so that `coalesce(f, 0.0)` rounds
//! every value, and `f IN (0.0)` matches 1e-20.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Between, BinaryExpr, Case, Cast, Expr, ExprSchemable, cast, lit};

use crate::conform;

/// Whether a function only picks among its arguments or gathers them, and so gives them one type.
pub(crate) fn blends(call: &ScalarFunction) -> bool {
    ["coalesce", "greatest", "least", "make_array", "nullif", "nvl", "nvl2"].contains(&call.name())
}

/// Turns the decimals that meet a float in one operation into floats. Ask before types are coerced.
pub fn prefer(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Expr::Cast(Cast { expr: inner, field }) = &expr
        && field.data_type().is_floating()
        && inner.as_literal().is_some_and(|value| value.data_type().is_decimal())
    {
        return convert(inner, field.data_type());
    }
    for peers in peers(&mut expr) {
        blend(Vec::from_iter(peers.into_iter().map(|peer| (peer, schema))))?;
    }
    Ok(expr)
}

/// Does so for values that must come to one type, each with the columns that it may name.
pub fn blend(peers: Vec<(&mut Expr, &DFSchema)>) -> Result<()> {
    let kinds = Vec::from_iter(peers.iter().map(|(peer, schema)| peer.get_type(*schema).ok()));
    let Some(float) = widest(kinds.iter().flatten()) else { return Ok(()) };
    for ((peer, _), kind) in peers.into_iter().zip(&kinds) {
        if kind.as_ref().is_some_and(DataType::is_decimal) {
            *peer = convert(peer, float)?;
        }
    }
    Ok(())
}

/// The widest float among these types.
pub fn widest<'a>(kinds: impl Iterator<Item = &'a DataType>) -> Option<&'a DataType> {
    kinds.filter(|kind| kind.is_floating()).max_by_key(|kind| kind.primitive_width())
}

/// A literal becomes the float that it spells, which DataFusion's cast can miss by a digit.
pub(crate) fn convert(decimal: &Expr, float: &DataType) -> Result<Expr> {
    let Some(value) = decimal.as_literal() else { return Ok(cast(decimal.clone(), float.clone())) };
    Ok(lit(ScalarValue::try_from_array(&conform::cast(&value.to_array()?, float)?, 0)?))
}

/// The operands of `expr`, in groups that must each come to one type.
fn peers(expr: &mut Expr) -> Vec<Vec<&mut Expr>> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => vec![vec![left, right]],
        Expr::Between(Between { expr, low, high, .. }) => vec![vec![expr, low, high]],
        Expr::InList(list) => vec![list.list.iter_mut().chain([&mut *list.expr]).collect()],
        Expr::ScalarFunction(call) if blends(call) => {
            vec![call.args.iter_mut().collect()]
        }
        Expr::Case(Case { expr, when_then_expr, else_expr }) => {
            let pairs = when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then));
            let (mut tests, mut values): (Vec<_>, Vec<_>) = pairs.unzip();
            tests.extend(expr.as_deref_mut());
            values.extend(else_expr.as_deref_mut());
            vec![tests, values]
        }
        _ => Vec::new(),
    }
}
