//! SQL expressions over a table's columns. DataFusion evaluates them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DataFusionError, ScalarValue};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use ledgerline_format::{Bounds, Error, Filter, Result, Time};

use crate::conform::{Conform, Origin};
use crate::language::{assigned, last_touches, one_nan, session, settle, unwound};
use crate::prune::filter_against;
use crate::types::Form;
use crate::{Shape, arrow_type, filter_for, invalid};

/// A condition on rows.
#[derive(Clone, Debug)]
pub struct Predicate {
    expr: Expr,
    filter: Filter,
    against: Filter,
}

impl Predicate {
    /// Checks that `expr` is a condition on the table's columns. `now()` in it means `now`.
    pub fn new(shape: &Shape, expr: Expr, now: Time) -> Result<Self> {
        let schema = frame(shape.schema())?;
        let expr = resolve(shape, expr, now)?;
        let kind = expr.get_type(&schema).map_err(bad_expression)?;
        if !matches!(kind, DataType::Boolean | DataType::Null) {
            return Err(invalid(format!("{expr} is of type {kind}, and a condition is needed")));
        }
        let expr = expr.cast_to(&DataType::Boolean, &schema).map_err(bad_expression)?;
        compile(&expr, shape.schema())?;
        Ok(Self::settled(shape, expr))
    }

    fn settled(shape: &Shape, expr: Expr) -> Self {
        Self { filter: filter_for(shape, &expr), against: filter_against(shape, &expr), expr }
    }

    /// The condition that both hold.
    pub fn and(self, other: Self, shape: &Shape) -> Self {
        Self::settled(shape, self.expr.and(other.expr))
    }

    /// The condition, with its types settled and its constants folded.
    pub fn expr(&self) -> &Expr {
        &self.expr
    }

    /// What bounds can tell of it.
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// Whether it must be true of every row within `bounds`.
    pub fn covers(&self, bounds: &Bounds) -> bool {
        !self.against.may_match(bounds)
    }

    /// The names of the columns that it reads.
    pub fn columns(&self) -> Vec<String> {
        let mut names: Vec<_> = self.expr.column_refs().iter().map(|c| c.name.clone()).collect();
        names.sort_unstable();
        names
    }

    /// Whether it is true of every row of a batch.
    pub fn holds_for(&self, batch: &RecordBatch) -> Result<bool> {
        let matches = test(&compile(&self.expr, batch.schema_ref())?, batch)?;
        Ok(matches.true_count() == batch.num_rows())
    }
}

/// The new values of an update.
#[derive(Clone, Debug)]
pub struct Assignments {
    shape: Shape,
    values: Vec<Option<Arc<dyn PhysicalExpr>>>,
}

impl Assignments {
    /// Each pair is a column and its new value, which is computed from the row as it was.
    pub fn new(shape: &Shape, pairs: Vec<(String, Expr)>, now: Time) -> Result<Self> {
        let mut values = vec![None; shape.schema().fields().len()];
        if pairs.is_empty() {
            return Err(invalid("an update needs a column to set"));
        }
        for (name, expr) in pairs {
            shape.column(&name)?;
            let at = shape.schema().index_of(&name).map_err(invalid)?;
            let value = assigned(expr, shape.schema().field(at), &frame(shape.schema())?);
            let value = value.map_err(bad_expression).and_then(|it| resolve(shape, it, now));
            if values[at].replace(compile(&value?, shape.schema())?).is_some() {
                return Err(invalid(format!("the column {name:?} is set twice")));
            }
        }
        Ok(Self { shape: shape.clone(), values })
    }

    /// Whether it sets a column of the table's key.
    pub fn sets_key(&self) -> bool {
        let definition = self.shape.definition();
        let mut columns = definition.fields.iter().zip(&self.values);
        columns.any(|(field, value)| value.is_some() && definition.key.contains(&field.id))
    }

    /// The rows after the update. `batch` starts with the table's columns, in order.
    pub fn apply(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let fields = self.shape.definition().fields.iter();
        let columns = fields.zip(&self.values).zip(batch.columns()).map(|((field, value), old)| {
            let column = value.as_ref().map_or(Ok(old.clone()), |value| evaluate(value, batch));
            Ok((&field.name, column?))
        });
        let updated = RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?);
        self.shape.conform(&updated.map_err(invalid)?)
    }
}

/// One value as a column's new value. It must fit the column as it would in an append, except that
/// a float is rounded to a narrower one.
pub fn constant(shape: &Shape, column: &str, value: &ScalarValue) -> Result<Expr> {
    let (field, given) = (shape.column(column)?, value.to_array().map_err(bad_expression)?);
    let kind = arrow_type(&field.kind);
    if given.data_type().is_floating() && kind.is_floating() {
        // It is cast with every other assignment.
        return Ok(lit(value.clone()));
    }
    let fitted = Conform { origin: Origin::User, form: Form::Plain }.array(&given, field)?;
    ScalarValue::try_from_array(&fitted, 0).map(lit).map_err(bad_expression)
}

/// Settles an expression, and folds its constants.
fn resolve(shape: &Shape, expr: Expr, now: Time) -> Result<Expr> {
    let schema = Arc::new(frame(shape.schema())?);
    let context = SimplifyContext::builder()
        .with_schema(schema.clone())
        .with_config_options(session().config_options().clone())
        .with_query_execution_start_time(chrono::DateTime::from_timestamp_micros(now.0));
    let unqualified = |expr| match expr {
        Expr::Column(column) => Ok(Transformed::yes(Column::new_unqualified(column.name).into())),
        other => Ok(Transformed::no(other)),
    };
    let resolve = || {
        let settled = settle(expr.transform(unqualified)?.data, &schema)?;
        ExprSimplifier::new(context.build()).simplify(settled)
    };
    catch_unwind(AssertUnwindSafe(resolve)).map_err(unwound).flatten().map_err(bad_expression)
}

pub fn compile(expr: &Expr, schema: &SchemaRef) -> Result<Arc<dyn PhysicalExpr>> {
    let (schema, mut properties) = (frame(schema)?, ExecutionProps::new());
    properties.config_options = Some(session().config_options().clone());
    let read = |part| match part {
        Expr::Column(_) => one_nan(part, &schema).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    };
    let expr = expr.clone().transform_up(read).map_err(bad_expression)?.data;
    let expr = last_touches(expr, &schema).map_err(bad_expression)?.data;
    let compiled = create_physical_expr(&expr, &schema, &properties, &Default::default());
    compiled.map_err(bad_expression)
}

/// Which rows meet a condition. Null counts as no.
pub fn test(condition: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<BooleanArray> {
    let answers = evaluate(condition, batch)?;
    answers.as_boolean_opt().cloned().ok_or_else(|| invalid("a condition is needed"))
}

fn evaluate(expr: &Arc<dyn PhysicalExpr>, batch: &RecordBatch) -> Result<ArrayRef> {
    let value = expr.evaluate(batch).and_then(|value| value.into_array(batch.num_rows()));
    value.map_err(bad_expression)
}

fn frame(schema: &SchemaRef) -> Result<DFSchema> {
    DFSchema::try_from(schema.clone()).map_err(bad_expression)
}

fn bad_expression(error: DataFusionError) -> Error {
    invalid(format!("bad expression: {}", error.strip_backtrace()))
}
