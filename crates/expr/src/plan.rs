//! SQL expressions over a table's columns. DataFusion evaluates them.

use std::any::Any;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DataFusionError, ScalarValue};
use datafusion::execution::context::ExecutionProps;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use ledgerline_data::{
    Condition, Expression, Formula, Named, Plannable, Predicate, Shape, arrow_type,
};
use ledgerline_format::{Bounds, Error, Filter, Result, Time};

use crate::language::{
    assigned, last_touches, one_nan, outline_of, parse, session, settle, unwound,
};
use crate::prune::filter_against;
use crate::{NamedKeys, filter_for, invalid};

/// SQL, such as `kg > 50`. Column names are case-sensitive.
pub fn sql(text: impl Into<String>) -> Expression {
    Arc::new(Given::Sql(text.into()))
}

/// The same, already parsed.
pub fn parsed(expr: Expr) -> Expression {
    Arc::new(Given::Parsed(expr))
}

/// A value that is no SQL. As a column's new value, it must fit as it would in an append.
pub fn value(value: ScalarValue) -> Expression {
    Arc::new(Given::Value(value))
}

#[derive(Debug)]
enum Given {
    Sql(String),
    Parsed(Expr),
    Value(ScalarValue),
}

impl Given {
    fn parse(&self, shape: &Shape) -> Result<Expr> {
        match self {
            Self::Sql(sql) => parse(shape, sql),
            Self::Parsed(expr) => Ok(expr.clone()),
            Self::Value(value) => Ok(lit(value.clone())),
        }
    }
}

impl Plannable for Given {
    fn outline(&self) -> Option<String> {
        if let Self::Sql(sql) = self { outline_of(sql) } else { None }
    }

    fn condition(&self, shape: &Shape, now: Time) -> Result<Predicate> {
        Ok(Arc::new(Planned::new(shape, self.parse(shape)?, now)?))
    }

    fn value(&self, shape: &Shape, column: &str, now: Time) -> Result<Arc<dyn Formula>> {
        let expr = match self {
            Self::Value(value) => constant(shape, column, value)?,
            sql => sql.parse(shape)?,
        };
        let field = shape.schema().field_with_name(column).map_err(invalid)?;
        let value = assigned(expr, field, &frame(shape.schema())?).map_err(bad_expression)?;
        Ok(Arc::new(Compiled(compile(&resolve(shape, value, now)?, shape.schema())?)))
    }
}

#[derive(Debug)]
struct Planned {
    /// Its types are settled and its constants folded.
    expr: Expr,
    filter: Filter,
    against: Filter,
}

impl Planned {
    /// Checks that `expr` is a condition on the table's columns. `now()` in it means `now`.
    fn new(shape: &Shape, expr: Expr, now: Time) -> Result<Self> {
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
}

impl Condition for Planned {
    fn columns(&self) -> Vec<String> {
        let mut names: Vec<_> = self.expr.column_refs().iter().map(|c| c.name.clone()).collect();
        names.sort_unstable();
        names
    }

    fn formula(&self, schema: &SchemaRef) -> Result<Arc<dyn Formula>> {
        Ok(Arc::new(Compiled(compile(&self.expr, schema)?)))
    }

    fn filter(&self) -> &Filter {
        &self.filter
    }

    fn covers(&self, bounds: &Bounds) -> bool {
        !self.against.may_match(bounds)
    }

    fn is_steady(&self) -> bool {
        !self.expr.is_volatile()
    }

    fn named_keys(&self, shape: &Shape) -> Named {
        let named = NamedKeys::new(shape, [&self.expr]);
        if named.are_too_many() {
            Named::Within(self.filter.clone())
        } else {
            Named::Keys(named.hashes())
        }
    }

    fn only_keys(&self, shape: &Shape) -> Option<Vec<u128>> {
        NamedKeys::new(shape, [&self.expr]).only_hashes()
    }

    fn and(&self, other: &dyn Condition, shape: &Shape) -> Result<Predicate> {
        let Some(Self { expr, .. }) = (other as &dyn Any).downcast_ref() else {
            return Err(invalid(format!("{self} can only be narrowed by SQL, and not by {other}")));
        };
        Ok(Arc::new(Self::settled(shape, self.expr.clone().and(expr.clone()))))
    }
}

impl fmt::Display for Planned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.expr.fmt(f)
    }
}

#[derive(Debug)]
struct Compiled(Arc<dyn PhysicalExpr>);

impl Formula for Compiled {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let value = self.0.evaluate(batch).and_then(|value| value.into_array(batch.num_rows()));
        value.map_err(bad_expression)
    }
}

/// One value as a column's new value. It must fit the column as it would in an append, except that
/// a float is rounded to a narrower one.
fn constant(shape: &Shape, column: &str, value: &ScalarValue) -> Result<Expr> {
    let (field, given) = (shape.column(column)?, value.to_array().map_err(bad_expression)?);
    let kind = arrow_type(&field.kind);
    if given.data_type().is_floating() && kind.is_floating() {
        // It is cast with every other assignment.
        return Ok(lit(value.clone()));
    }
    let fitted = shape.conform_column(column, &given)?;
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

fn frame(schema: &SchemaRef) -> Result<DFSchema> {
    DFSchema::try_from(schema.clone()).map_err(bad_expression)
}

fn bad_expression(error: DataFusionError) -> Error {
    invalid(format!("bad expression: {}", error.strip_backtrace()))
}
