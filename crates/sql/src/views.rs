//! Views: `CREATE VIEW`, and turning a stored view's SQL into a plan.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result as Outcome, internal_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableType, cast};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast::{
    self, CreateTableOptions, SelectItem, Visit, Visitor, visit_relations_mut,
};
use ledgerline::{Error, NamedView, Representation, Result, SqlView, ViewVersion};
use ledgerline_data::language::type_name;
use ledgerline_data::{arrow_type, define, leaf_type};

use crate::engine::Engine;
use crate::names::{DEFAULT_SCHEMA, quoted, table_name};
use crate::sources::Sources;
use crate::stack::RELATION_SIZE;
use crate::statement::parse_query;
use crate::wanted::Wanted;
use crate::{dialects, failed, invalid, portable, refuse};

const DIALECT: &str = "ledgerline";

#[derive(Debug)]
pub struct CreateView {
    name: String,
    or_replace: bool,
    if_not_exists: bool,
    sql: String,
}

impl CreateView {
    /// `sql` is its query, as the user wrote it.
    pub fn new(create: &ast::CreateView, mut sql: String) -> Result<Self> {
        let ast::CreateView { or_replace, if_not_exists, ref columns, .. } = *create;
        refuse(&[
            ("a materialized view", create.materialized),
            ("a temporary view", create.temporary),
            ("OR REPLACE with IF NOT EXISTS", or_replace && if_not_exists),
            (
                "a type or an option of a view's column",
                columns.iter().any(|it| it.data_type.is_some() || it.options.is_some()),
            ),
            (
                "an option of a view",
                create.or_alter
                    || create.secure
                    || create.copy_grants
                    || create.with_no_schema_binding
                    || create.options != CreateTableOptions::None
                    || create.params.is_some()
                    || !create.cluster_by.is_empty(),
            ),
        ])?;
        if !columns.is_empty() {
            let names = Vec::from_iter(columns.iter().map(|it| quoted(&it.name.value).to_string()));
            sql = format!("SELECT * FROM (\n{sql}\n) AS named ({})", names.join(", "));
        }
        Ok(Self { name: table_name(&create.name)?, or_replace, if_not_exists, sql })
    }

    /// The query is planned now, so that a view which could not be read is never made.
    pub async fn run(self, sources: &Sources) -> Result<()> {
        let (lake, name) = (sources.lake(), &self.name);
        let mut version = ViewVersion {
            time: lake.logs().objects().now(),
            sql: vec![Representation { dialect: DIALECT.to_owned(), sql: self.sql }],
            default_namespace: vec![DEFAULT_SCHEMA.to_owned()],
            summary: [("engine-name".to_owned(), DIALECT.to_owned())].into(),
            ..ViewVersion::default()
        };
        let query = ViewQuery::parse(&version, &version.sql[0])?;
        let plan = query.plan(name, sources).await?;
        let columns =
            portable::columns(&plan)?.map_or_else(|| plan.schema().as_arrow().clone(), Schema::new);
        version.columns = define(&columns, &Default::default())?.fields;
        version.columns.iter_mut().for_each(|column| column.nullable = true);
        if self.or_replace {
            match lake.sql_view(name).await {
                Ok(old) => {
                    let new = NamedView { view: old.view.followed_by(version), ..old };
                    return lake.save_view(new).await.map(drop);
                }
                Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        match lake.create_view(name, SqlView::new(version), [].into()).await {
            Err(Error::AlreadyExists(_)) if self.if_not_exists => Ok(()),
            created => created.map(drop),
        }
    }
}

/// A view's SQL in our own dialect, or else in the first that it has.
pub fn representation(view: &NamedView) -> Result<&Representation> {
    let all = &view.current()?.sql;
    let ours = all.iter().find(|it| it.dialect == DIALECT).or(all.first());
    ours.ok_or_else(|| invalid(format!("the view {:?} has no SQL", view.name)))
}

/// The parsed query of a view.
pub struct ViewQuery {
    pub wanted: Wanted,
    /// Where its bare names are.
    pub schema: String,
    statement: ast::Statement,
    size: usize,
    is_ours: bool,
}

impl ViewQuery {
    pub fn of(view: &NamedView) -> Result<Self> {
        Self::parse(view.current()?, representation(view)?)
            .map_err(|error| in_view(&view.name, error))
    }

    fn parse(
        version: &ViewVersion,
        Representation { dialect, sql }: &Representation,
    ) -> Result<Self> {
        let ((mut statement, connectives), is_ours) = (parse_query(sql)?, dialect == DIALECT);
        if !is_ours && let Some(part) = dialects::doubt(&statement, dialect) {
            return Err(invalid(format!(
                "it is in the SQL of {dialect}, where `{part:.100}` may mean something else: read it there"
            )));
        }
        // Spark names a default catalog only if that is not the view's own.
        if let Some(catalog) = version.default_catalog.as_ref().filter(|_| dialect == "spark") {
            return Err(invalid(format!("Spark looks for its tables in {catalog}: read it there")));
        }
        let _ = visit_relations_mut(&mut statement, |name| {
            let first = name.0.first().and_then(|part| part.as_ident()).map(|part| &part.value);
            if name.0.len() > 2 && first == version.default_catalog.as_ref() {
                name.0.remove(0);
            }
            ControlFlow::<()>::Continue(())
        });
        let wanted = Wanted::by(&mut statement)?;
        let schema = Some(version.default_namespace.join(".")).filter(|it| !it.is_empty());
        let (schema, size) = (
            schema.unwrap_or(DEFAULT_SCHEMA.into()),
            connectives + wanted.relations * RELATION_SIZE,
        );
        Ok(Self { wanted, schema, statement, size, is_ours })
    }

    /// It gets an engine of its own, so that no name of the statement's can hide one of its own.
    async fn plan(self, name: &str, sources: &Sources) -> Result<LogicalPlan> {
        let sources = sources.within_view(name, self.size)?;
        let engine = Engine::within(&self.schema, sources.lake().memory())?;
        sources.load(self.wanted, &engine).await?;
        Engine::settle(engine.plan(self.statement).await?)
    }

    /// A plan that gives the columns with which the view was made.
    pub async fn plan_as(self, view: &NamedView, sources: &Sources) -> Result<Planned> {
        let (is_ours, has_wildcard) =
            (self.is_ours, self.statement.visit(&mut Wildcards).is_break());
        let fitted = async {
            let plan = self.plan(&view.name, sources).await?;
            let columns = &view.current()?.columns;
            let given = plan.schema().columns();
            if !has_wildcard && given.len() != columns.len() {
                return Err(invalid("its query does not give its columns"));
            }
            let mut given = given.into_iter().zip(plan.schema().fields());
            let picked = columns.iter().map(|column| {
                // Its tables may have gained columns since.
                let found = given.find(|(it, _)| !has_wildcard || it.name == column.name);
                let gone =
                    || invalid(format!("its query no longer gives the column {:?}", column.name));
                let ((found, field), wanted) = (found.ok_or_else(gone)?, arrow_type(&column.kind));
                let value = match is_ours {
                    true => Expr::Column(found),
                    false if is_like(field.data_type(), &wanted) => cast(found.into(), wanted),
                    false => {
                        let (name, [here, there]) =
                            (&column.name, [field.data_type(), &wanted].map(type_name));
                        return Err(invalid(format!(
                            "its column {name:?} is {here} here, and not {there}"
                        )));
                    }
                };
                Ok(value.alias(&column.name))
            });
            let picked = picked.collect::<Result<Vec<_>>>()?;
            LogicalPlanBuilder::new(plan).project(picked).and_then(|it| it.build()).map_err(failed)
        };
        fitted.await.map(Planned).map_err(|error| in_view(&view.name, error))
    }
}

/// Whether a strict cast between them either keeps a value or fails.
fn is_like(ours: &DataType, theirs: &DataType) -> bool {
    match (ours, theirs) {
        (DataType::Decimal128(_, scale), DataType::Decimal128(_, their_scale)) => {
            scale <= their_scale
        }
        (DataType::Timestamp(unit, zone), DataType::Timestamp(their_unit, their_zone)) => {
            unit <= their_unit && zone.is_some() == their_zone.is_some()
        }
        _ if ours.is_integer() => theirs.is_integer(),
        _ if ours.is_nested() => ours.equals_datatype(theirs),
        _ => ours.is_null() || leaf_type(ours) == leaf_type(theirs),
    }
}

fn in_view(name: &str, error: Error) -> Error {
    let told = |problem| format!("cannot read the view {name:?}: {problem}");
    match error {
        Error::InvalidInput(problem) => Error::InvalidInput(told(problem)),
        Error::NotFound(problem) => Error::NotFound(told(problem)),
        error => error,
    }
}

struct Wildcards;

impl Visitor for Wildcards {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        let is_one =
            |it: &_| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        if select.projection.iter().any(is_one) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }
}

/// A view's settled plan. It passes for a table until the plan around it is settled too.
#[derive(Debug)]
pub struct Planned(LogicalPlan);

/// Puts each view's plan in its place, so that the whole is optimized as one.
pub fn inline(plan: LogicalPlan) -> Outcome<LogicalPlan> {
    let inlined = plan.transform_up_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = &node
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(Planned(view)) = provider.downcast_ref()
        {
            let named = LogicalPlanBuilder::new(view.clone()).alias(scan.table_name.clone());
            return named?.build().map(Transformed::yes);
        }
        Ok(Transformed::no(node))
    });
    Ok(inlined?.data)
}

#[async_trait]
impl TableProvider for Planned {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Outcome<Arc<dyn ExecutionPlan>> {
        internal_err!("a view was not inlined")
    }
}
