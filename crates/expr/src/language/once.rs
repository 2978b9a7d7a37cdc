//! `BETWEEN`, `coalesce` and `nullif`, with each operand computed once.
//!
//! DataFusion writes the value out twice. Then `random() BETWEEN a AND b` draws twice, and an
//! expression that nests them doubles at each level.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{and_kleene, is_null, not, nullif};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, exec_datafusion_err, plan_err};
use datafusion::functions::core::expr_fn;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Between, Expr, ExprSchemable, Operator, Volatility, ident};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr_common::datum::apply_cmp;
use ledgerline_data::conform::cast;

use super::kernel::Kernel;
use super::{session, settle_operation};
use crate::plan::compile;

/// So many of them, one within the other, are left to DataFusion.
const MOST_NESTED: usize = 3;

/// For an operation whose operands have come to one type.
pub fn settle(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    // A subquery may draw as well.
    let draws = |it: &Expr| Ok(it.is_volatile_node() || matches!(it, Expr::ScalarSubquery(_)));
    Ok(match expr {
        Expr::Between(Between { expr, negated, low, high })
            if expr.exists(draws)? || nested(&expr)? >= MOST_NESTED =>
        {
            Within { negated }.of([*expr, *low, *high])
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => coalesce(call, schema)?,
        other => other,
    })
}

/// One that is directly within another joins it, which keeps it from counting as a level.
fn coalesce(call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let mut values = Vec::new();
    for value in call.args {
        match value {
            Expr::ScalarFunction(inner) if inner.name() == "coalesce" => values.extend(inner.args),
            other => values.push(other),
        }
    }
    // DataFusion computes all that comes after a draw.
    let mut is_plain = true;
    for value in values.iter().rev().skip(1) {
        is_plain &= nested(value)? < MOST_NESTED && !value.is_volatile();
    }
    if is_plain {
        return Ok(expr_fn::coalesce(values));
    }
    let mut arguments = vec![values.remove(0)];
    let fallbacks = values.into_iter().map(|value| put_off(value, &mut arguments, schema));
    Ok(FirstKnown(fallbacks.collect::<Result<_>>()?).of(arguments))
}

/// The same value, computed from columns that are named by their places among `arguments`.
/// Whatever only the plan around it can supply is added to those.
fn put_off(value: Expr, arguments: &mut Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
    let value = value.transform_down(|part| {
        let is_supplied = match &part {
            Expr::ScalarFunction(call) => {
                call.args.is_empty() && call.func.signature().volatility != Volatility::Immutable
            }
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Placeholder(_) => true,
            Expr::ScalarSubquery(_) | Expr::Exists(_) => true,
            other => matches!(other, Expr::InSubquery(_) | Expr::SetComparison(_)),
        };
        if !is_supplied {
            return Ok(Transformed::no(part));
        }
        arguments.push(part);
        let column = ident((arguments.len() - 1).to_string());
        Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
    });
    let kinds = arguments.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let context = SimplifyContext::builder()
        .with_schema(DFSchema::try_from(by_place(kinds))?.into())
        .with_config_options(session().config_options().clone());
    ExprSimplifier::new(context.build()).simplify(value?.data)
}

fn by_place(kinds: impl IntoIterator<Item = DataType>) -> Schema {
    let field = |(at, kind): (usize, _)| Field::new(at.to_string(), kind, true);
    Schema::new(Vec::from_iter(kinds.into_iter().enumerate().map(field)))
}

/// How many of them lie one within the other.
fn nested(expr: &Expr) -> Result<usize> {
    let mut deepest = 0;
    expr.apply_children(|operand| {
        deepest = deepest.max(nested(operand)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_one = match expr {
        Expr::ScalarFunction(call) => call.name() == "coalesce",
        other => matches!(other, Expr::Between(_)),
    };
    Ok(deepest + usize::from(is_one))
}

/// Its first argument, or else the first of these that is not null. A function's arguments are all
/// computed, so it holds them itself, and computes each for just the rows that need it.
#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstKnown(Vec<Expr>);

impl Kernel for FirstKnown {
    const NAME: &str = "first_known";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let rows = rows_of(arguments)?;
        let mut known = arguments[0].clone();
        for fallback in &self.0 {
            if known.logical_null_count() == 0 {
                break;
            }
            let fallback =
                compile(fallback, &rows.schema()).map_err(|it| exec_datafusion_err!("{it}"))?;
            let lacking = is_null(&known)?;
            let next = fallback.evaluate_selection(&rows, &lacking)?.into_array(known.len())?;
            known = zip(&lacking, &cast(&next, known.data_type())?, &known)?;
        }
        Ok(known)
    }
}

/// Its first argument as it is, or null if that equals the second. DataFusion's gives it in the
/// type in which they are compared, which may lose digits. Once settled, this holds the comparison.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct NullIf(pub Option<Expr>);

impl NullIf {
    pub fn settle(arguments: Vec<Expr>, schema: &DFSchema) -> Result<Expr> {
        let kinds = arguments.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
        let other = arguments.iter().skip(1).find(|it| it.as_literal().is_some()).cloned();
        let is_equal = ident("0").eq(other.unwrap_or_else(|| ident("1")));
        Ok(Self(Some(settle_operation(is_equal, &by_place(kinds).try_into()?)?)).of(arguments))
    }
}

impl Kernel for NullIf {
    const NAME: &str = "nullif";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let Some(is_equal) = &self.0 else { return plan_err!("nullif cannot be used here") };
        let rows = rows_of(arguments)?;
        let is_equal =
            compile(is_equal, &rows.schema()).map_err(|it| exec_datafusion_err!("{it}"))?;
        let is_equal = is_equal.evaluate(&rows)?.into_array(rows.num_rows())?;
        Ok(match arguments[0].data_type() {
            DataType::Null => arguments[0].clone(),
            _ => nullif(&arguments[0], is_equal.as_boolean())?,
        })
    }
}

fn rows_of(arguments: &[ArrayRef]) -> Result<RecordBatch> {
    let schema = by_place(arguments.iter().map(|it| it.data_type().clone()));
    Ok(RecordBatch::try_new(Arc::new(schema), arguments.to_vec())?)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Within {
    negated: bool,
}

impl Kernel for Within {
    const NAME: &str = "between";

    fn gives(&self, _: &[DataType]) -> DataType {
        DataType::Boolean
    }

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let (value, rows) = (arguments[0].clone().into(), arguments[0].len());
        let test =
            |op, end: &ArrayRef| apply_cmp(op, &value, &end.clone().into())?.into_array(rows);
        let (above, below) =
            (test(Operator::GtEq, &arguments[1])?, test(Operator::LtEq, &arguments[2])?);
        let within = and_kleene(above.as_boolean(), below.as_boolean())?;
        Ok(Arc::new(if self.negated { not(&within)? } else { within }))
    }
}
