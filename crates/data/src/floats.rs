//! Where a float meets a decimal, the float's type wins.
//!
//! DataFusion would cast the float to a decimal of 15 places, so that `coalesce(f, 0.0)` rounds
//! every value, and `f IN (0.0)` matches 1e-20. Inside lists and tuples, that is refused instead.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Between, BinaryExpr, Case, Cast, Expr, ExprSchemable, cast, lit};

use crate::conform::{self, item_of};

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

/// How many of the casts in `expr` make a float a decimal.
pub fn roundings(expr: &Expr, schema: &DFSchema) -> Result<usize> {
    let mut count = 0;
    expr.apply(|expr| {
        if let Expr::Cast(Cast { expr, field }) = expr {
            let from = expr.get_type(schema);
            count += usize::from(from.is_ok_and(|from| rounds(&from, field.data_type())));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(count)
}

/// Fails if coercion has made more [`roundings`] than were written.
pub fn refuse_unasked(written: usize, coerced: usize) -> Result<()> {
    if coerced > written {
        return plan_err!(
            "a float would be rounded to meet a decimal: cast one to the other's type"
        );
    }
    Ok(())
}

fn rounds(from: &DataType, to: &DataType) -> bool {
    match (from, to, item_of(from).zip(item_of(to))) {
        (.., Some((from, to))) => rounds(from.data_type(), to.data_type()),
        (DataType::Struct(from), DataType::Struct(to), _) => {
            from.iter().zip(to).any(|(by_place, to)| {
                let from = from.find(to.name()).map_or(by_place, |(_, by_name)| by_name);
                rounds(from.data_type(), to.data_type())
            })
        }
        _ => from.is_floating() && to.is_decimal(),
    }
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
