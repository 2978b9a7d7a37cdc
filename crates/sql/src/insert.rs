//! The rows of an `INSERT`, and the values that any statement stores.
//!
//! DataFusion is given only the query. If it knew of the table, it would cast every `VALUES` list
//! within that query to the table's types, by position.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::common::{Column, DFSchema, ScalarValue, plan_err};
use datafusion::logical_expr::MaterializedCtePlan::Cte;
use datafusion::logical_expr::dml::InsertOp;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, MaterializedCte, Values, cast, lit,
};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SqliteOnConflict, TableObject};
use ledgerline::Result;
use ledgerline_expr::language::assigned;

use crate::engine::Engine;
use crate::relations::lake_name;
use crate::statement::plain_name;
use crate::{failed, invalid, refuse, unsupported};

#[derive(Clone, Debug)]
pub struct Insert {
    pub table: String,
    pub how: InsertOp,
    /// Empty for all of them.
    columns: Vec<String>,
    query: Box<ast::Query>,
}

impl Insert {
    pub fn new(insert: ast::Insert) -> Result<Self> {
        let ast::Insert {
            insert_token: _,
            optimizer_hints,
            or,
            ignore,
            into: _,
            table,
            table_alias,
            columns,
            overwrite,
            source,
            assignments,
            partitioned,
            after_columns,
            has_table_keyword: _,
            on,
            returning,
            output,
            replace_into,
            priority,
            insert_alias,
            settings,
            format_clause,
            multi_table_insert_type: many,
            multi_table_into_clauses: into,
            multi_table_when_clauses: when,
            multi_table_else_clause: otherwise,
        } = insert;
        let has_many = many.is_some() || into.len() + when.len() > 0 || otherwise.is_some();
        refuse(&[
            ("RETURNING", returning.is_some() || output.is_some()),
            ("ON CONFLICT", on.is_some()),
            ("INSERT IGNORE", ignore),
            ("INSERT with an alias", table_alias.is_some() || insert_alias.is_some()),
            ("INSERT with SET", !assignments.is_empty()),
            ("PARTITION", partitioned.is_some() || !after_columns.is_empty()),
            ("a hint", !optimizer_hints.is_empty() || priority.is_some()),
            ("SETTINGS or FORMAT", settings.is_some() || format_clause.is_some()),
            ("inserting into several tables", has_many),
        ])?;
        let how = match (or, replace_into, overwrite) {
            (None, false, false) => InsertOp::Append,
            (None, false, true) => InsertOp::Overwrite,
            (Some(SqliteOnConflict::Replace), _, false) | (None, true, false) => InsertOp::Replace,
            _ => return Err(unsupported("this kind of INSERT")),
        };
        let (TableObject::TableName(name), Some(query)) = (table, source) else {
            return Err(unsupported("INSERT without a table and a query"));
        };
        let columns = columns.iter().map(plain_name).collect::<Result<_>>()?;
        Ok(Self { table: lake_name(&name)?, how, columns, query })
    }

    /// The rows to write. They have all the columns of `schema`, but for those that an upsert keeps.
    pub async fn plan(self, schema: &Schema, engine: &Engine) -> Result<LogicalPlan> {
        let mut fields: Vec<Field> = Vec::new();
        for name in &self.columns {
            let field = schema.field_with_name(name);
            let field = field.map_err(|_| invalid(format!("there is no column {name:?}")))?;
            if fields.contains(field) {
                return Err(invalid(format!("the column {name:?} is set twice")));
            }
            fields.push(field.clone());
        }
        if fields.is_empty() {
            fields.extend(schema.fields().iter().map(|field| (**field).clone()));
        }
        let given = fitted(self.query, &fields, engine).await?;
        if self.how == InsertOp::Replace {
            return Ok(given);
        }
        let all = schema.fields().iter().map(|field| match fields.contains(field) {
            true => Expr::Column(Column::new_unqualified(field.name())),
            false => cast(lit(ScalarValue::Null), field.data_type().clone()).alias(field.name()),
        });
        LogicalPlanBuilder::new(given).project(all).and_then(|it| it.build()).map_err(failed)
    }
}

/// Plans a query whose columns are stored in `fields`, in order, and gives them those names.
pub async fn fitted(
    mut query: Box<ast::Query>,
    fields: &[Field],
    engine: &Engine,
) -> Result<LogicalPlan> {
    let miscounted = || invalid("the query needs one value for each column");
    // Each cell of a plain list is cast alone. As one long row, they are given no common type.
    let rows = plain_values(&mut query);
    let is_flattened = rows.is_some();
    if let Some(rows) = rows {
        if rows.iter().any(|row| row.content.len() != fields.len()) {
            return Err(miscounted());
        }
        let rest = Vec::from_iter(rows.drain(1..).flat_map(|row| row.content));
        rows[0].content.extend(rest);
    }
    let mut plan = engine.plan(ast::Statement::Query(query)).await?;
    if is_flattened {
        plan = into_rows(plan, fields).map_err(failed)?;
    }
    let columns = plan.schema().columns();
    if columns.len() != fields.len() {
        return Err(miscounted());
    }
    let values = columns.into_iter().zip(fields).map(|(column, field)| {
        stored(column.into(), field, &plan).map(|value| value.alias(field.name())).map_err(failed)
    });
    let values = values.collect::<Result<Vec<_>>>()?;
    LogicalPlanBuilder::new(plan).project(values).and_then(|it| it.build()).map_err(failed)
}

fn plain_values(query: &mut ast::Query) -> Option<&mut Vec<ast::Parens<Vec<ast::Expr>>>> {
    let is_plain = query.order_by.is_none() && query.limit_clause.is_none();
    match &mut *query.body {
        SetExpr::Values(values) if is_plain && !values.rows.is_empty() => Some(&mut values.rows),
        SetExpr::Query(inner) if is_plain => plain_values(inner),
        _ => None,
    }
}

/// Cuts one long row of `VALUES` into rows of `fields`.
fn into_rows(plan: LogicalPlan, fields: &[Field]) -> datafusion::common::Result<LogicalPlan> {
    match plan {
        LogicalPlan::Values(Values { values, .. }) => {
            let (nothing, mut rows) = (DFSchema::empty(), Vec::new());
            for row in values.concat().chunks(fields.len()) {
                let cells =
                    row.iter().zip(fields).map(|(it, of)| assigned(it.clone(), of, &nothing));
                rows.push(cells.collect::<Result<_, _>>()?);
            }
            LogicalPlanBuilder::values(rows)?.build()
        }
        LogicalPlan::MaterializedCte(Cte(named)) => {
            let continuation = into_rows(Arc::unwrap_or_clone(named.continuation), fields)?.into();
            Ok(LogicalPlan::MaterializedCte(Cte(MaterializedCte { continuation, ..named })))
        }
        other => plan_err!("these are no VALUES: {}", other.display()),
    }
}

/// A value of `input`'s rows as it is stored in a column. A constant is held to the same rules
/// whether it is written in place or comes up through subqueries.
pub fn stored(value: Expr, field: &Field, input: &LogicalPlan) -> datafusion::common::Result<Expr> {
    let mut unseen = Vec::from_iter(value.try_as_col().map(|column| (column.clone(), input)));
    while let Some((column, plan)) = unseen.pop() {
        let Some(at) = plan.schema().maybe_index_of_column(&column) else { continue };
        match plan {
            LogicalPlan::Values(Values { values, .. }) => {
                for row in values {
                    assigned(row[at].clone(), field, &DFSchema::empty())?;
                }
            }
            LogicalPlan::Projection(projection) => match projection.expr[at].clone().unalias() {
                Expr::Column(column) => unseen.push((column, &projection.input)),
                source => drop(assigned(source, field, projection.input.schema())?),
            },
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let by_place = |input: &LogicalPlan| input.schema().qualified_field(at).into();
                unseen.extend(plan.inputs().into_iter().map(|input| (by_place(input), input)));
            }
            _ => unseen.extend(plan.inputs().into_iter().map(|input| (column.clone(), input))),
        }
    }
    assigned(value, field, input.schema())
}
