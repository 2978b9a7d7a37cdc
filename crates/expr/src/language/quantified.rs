//! `x < ANY (list)` and `x < ALL (list)`, which are unknown if only a null could decide them.
//!
//! DataFusion's look at the list's ends or search it, and so forget its nulls. No hook is shown
//! these operators, so they are parsed into a call of [`Unsettled`], which is settled here.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::Operator::{self, Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, binary_expr, cast, lit};
use datafusion::physical_expr_common::datum::apply_cmp;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use ledgerline_data::conform::{self, item_of};

use super::kernel::Kernel;
use super::order::SortKey;
use super::{casts, settle_operation};

/// Rewrites a comparison with a list. Leaves one with a subquery, and anything else, as it is.
pub fn reparse(expr: &mut ast::Expr) {
    let is_all = matches!(expr, ast::Expr::AllOp { .. });
    let (ast::Expr::AnyOp { left, compare_op, right, .. }
    | ast::Expr::AllOp { left, compare_op, right }) = expr
    else {
        return;
    };
    let take = |expr: &mut _| std::mem::replace(expr, ast::Expr::value(ast::Value::Null));
    *expr = match (&mut **right, &*compare_op, is_all) {
        (ast::Expr::Subquery(_), ..) => return,
        (ast::Expr::Array(list), BinaryOperator::Eq, false)
        | (ast::Expr::Array(list), BinaryOperator::NotEq, true)
            if !list.elem.is_empty() =>
        {
            let list = std::mem::take(&mut list.elem);
            ast::Expr::InList { expr: take(left).into(), list, negated: is_all }
        }
        (list, op, _) => {
            let op = ast::Expr::value(ast::Value::SingleQuotedString(op.to_string()));
            let is_all = ast::Expr::value(ast::Value::Boolean(is_all));
            call(Unsettled::NAME, [take(left), op, is_all, take(list)])
        }
    };
}

/// A call of one of our own functions.
pub fn call(name: &str, arguments: impl IntoIterator<Item = ast::Expr>) -> ast::Expr {
    let args = arguments.into_iter().map(ast::FunctionArgExpr::Expr);
    let args = args.map(ast::FunctionArg::Unnamed).collect();
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    ast::Expr::Function(ast::Function {
        name: ast::Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(list),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

/// Takes the value, the operator, whether it must hold for all, and the list.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Unsettled;

impl Kernel for Unsettled {
    const NAME: &str = "@compare";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Boolean
    }

    fn run(&self, _: &[ArrayRef]) -> Result<ArrayRef> {
        plan_err!("ANY and ALL cannot be used here")
    }
}

/// Brings the value and the list's items to the type in which two such values are compared.
pub fn settle(arguments: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
    let bad = || plan_datafusion_err!("ANY and ALL need a comparison, and a list or a subquery");
    let [value, op, is_all, list] = arguments.try_into().map_err(|_| bad())?;
    let spelt = |it: &Operator| op == lit(it.to_string().replace("!=", "<>"));
    let op = [Eq, NotEq, Lt, LtEq, Gt, GtEq].into_iter().find(spelt).ok_or_else(bad)?;
    let item = match list.get_type(schema)? {
        DataType::Null => DataType::Null,
        kind => item_of(&kind).ok_or_else(bad)?.data_type().clone(),
    };
    let sample = binary_expr(value, Eq, lit(ScalarValue::try_from(&item)?));
    let Expr::BinaryExpr(BinaryExpr { left: value, .. }) = settle_operation(sample, schema)? else {
        return Err(bad());
    };
    let common = value.get_type(schema)?;
    let list = casts::settle(cast(list, DataType::new_list(common, true)), schema)?;
    Ok(Quantified { op, is_all: is_all == lit(true) }.of([*value, list]))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Quantified {
    op: Operator,
    is_all: bool,
}

impl Kernel for Quantified {
    const NAME: &str = "compare_with_list";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Boolean
    }

    /// `IN` skips files, and names keys.
    fn plainer(&self, arguments: &[Expr]) -> Option<Expr> {
        let [value, Expr::Literal(ScalarValue::List(list), _)] = arguments else { return None };
        let items = list.iter().next()?.filter(|items| !items.is_empty())?;
        let items = (0..items.len()).map(|at| ScalarValue::try_from_array(&items, at).map(lit));
        let is_in = matches!((self.op, self.is_all), (Eq, false) | (NotEq, true));
        is_in
            .then(|| Some(value.clone().in_list(items.collect::<Result<_>>().ok()?, self.is_all)))?
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (values, lists) = (&arguments[0], arguments[1].as_list::<i32>());
        // A list that is null has no items, as in DuckDB.
        let ends = |row: usize| lists.offsets()[row] as u64..lists.offsets()[row + 1] as u64;
        let rows = (0..lists.len()).filter(|row| lists.is_valid(*row));
        let pairs = rows.flat_map(|row| ends(row).map(move |item| (row as u64, item)));
        let (rows, items): (Vec<_>, Vec<_>) = pairs.unzip();
        let side = |all: &ArrayRef, places: Vec<u64>| {
            let taken = take(all, &UInt64Array::from(places), None)?;
            SortKey.run(&[conform::cast(&taken, values.data_type())?]).map(Into::into)
        };
        let found = apply_cmp(self.op, &side(values, rows.clone())?, &side(lists.values(), items)?);
        let mut answers = vec![Some(self.is_all); lists.len()];
        for (row, found) in rows.iter().zip(found?.into_array(rows.len())?.as_boolean()) {
            let answer = &mut answers[*row as usize];
            if *answer != Some(!self.is_all) && found != Some(self.is_all) {
                *answer = found;
            }
        }
        Ok(Arc::new(BooleanArray::from(answers)))
    }
}
