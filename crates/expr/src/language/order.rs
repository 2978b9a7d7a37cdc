//! The order of tuples, structs and lists, in which a null member comes after every value, and of
//! the two zeros, which are one.
//!
//! Arrow puts a null member first, so that `(1, NULL) < (1, 10)` would hold, and it sorts `-0.0`
//! before `0.0`. So wherever such values are ordered, a key stands in for each.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::{SortOptions, interleave, is_null, nullif};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt, LtEq};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable};

use super::kernel::Kernel;

/// Replaces a value that is sorted by with one that Arrow sorts rightly.
pub fn sort_key(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    let kind = value.get_type(schema)?;
    if kind.is_nested() || kind.is_floating() {
        *value = SortKey.of([std::mem::take(value)]);
    }
    Ok(())
}

/// For an operation whose operands have come to one type.
pub fn settle(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_nested = |value: &Expr| value.get_type(schema).is_ok_and(|kind| kind.is_nested());
    let has_key =
        |it: &Expr| is_nested(it) || it.get_type(schema).is_ok_and(|kind| kind.is_floating());
    let keys: Vec<_> = match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left: value, op: Lt | LtEq | Gt | GtEq, .. })
        | Expr::Between(Between { expr: value, .. })
            if is_nested(value) =>
        {
            return Ok(expr.map_children(|side| Ok(Transformed::yes(SortKey.of([side]))))?.data);
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "greatest" | "least") && call.args.iter().any(has_key) =>
        {
            let is_greatest = call.name() == "greatest";
            return Ok(Extreme { is_greatest }.of(std::mem::take(&mut call.args)));
        }
        Expr::AggregateFunction(call) if !call.params.distinct => {
            call.params.order_by.iter_mut().map(|sort| &mut sort.expr).collect()
        }
        Expr::WindowFunction(call) => {
            let sorts = call.params.order_by.iter_mut().map(|sort| &mut sort.expr);
            sorts.chain(&mut call.params.partition_by).collect()
        }
        _ => Vec::new(),
    };
    keys.into_iter().try_for_each(|key| sort_key(key, schema))?;
    Ok(expr)
}

/// Bytes that compare as the values should.
fn rows(values: &ArrayRef) -> Result<Rows> {
    let nulls_last = SortOptions { descending: false, nulls_first: false };
    let field = SortField::new_with_options(values.data_type().clone(), nulls_last);
    Ok(RowConverter::new(vec![field])?.convert_columns(&[normalize_floats(values)])?)
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct SortKey;

impl Kernel for SortKey {
    const NAME: &str = "sort_key";

    fn gives(&self, given: &[DataType]) -> DataType {
        if given[0].is_nested() { DataType::Binary } else { given[0].clone() }
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let values = &arguments[0];
        if !values.data_type().is_nested() {
            return Ok(normalize_floats(values));
        }
        Ok(nullif(&rows(values)?.try_into_binary()?, &is_null(values)?)?)
    }
}

/// `greatest` or `least`, which pass over nulls, and take the first of equals.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme {
    is_greatest: bool,
}

impl Kernel for Extreme {
    const NAME: &str = "extreme";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let keys = arguments.iter().map(rows).collect::<Result<Vec<_>>>()?;
        let choice = |row| {
            let given = (0..arguments.len()).filter(|at| arguments[*at].is_valid(row));
            let key = |at: &usize| keys[*at].row(row);
            let best =
                if self.is_greatest { given.rev().max_by_key(key) } else { given.min_by_key(key) };
            (best.unwrap_or(0), row)
        };
        let arrays = Vec::from_iter(arguments.iter().map(Arc::as_ref));
        Ok(interleave(&arrays, &Vec::from_iter((0..arguments[0].len()).map(choice)))?)
    }
}
