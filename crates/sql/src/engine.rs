//! DataFusion, set up for one statement.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::catalog::{MemoryCatalogProviderList, TableProvider};
use datafusion::common::TableReference;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::{LogicalPlan, cast, ident};
use datafusion::prelude::{DataFrame, SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, TableWithJoins};
use datafusion::sql::sqlparser::parser::Parser;
use ledgerline::{Result, Time};

use crate::arithmetic::Arithmetic;
use crate::dialect::Ledgerline;
use crate::floats::{prefer_floats, refuse_rounding, unround_values};
use crate::sum::ExactSum;
use crate::tables::quoted;
use crate::{Answer, failed, invalid};

/// Functions and rules, which take a while to gather.
static DEFAULTS: LazyLock<SessionState> =
    LazyLock::new(|| SessionStateBuilder::new().with_default_features().build());

pub struct Engine(SessionContext);

impl Engine {
    pub fn new() -> Result<Self> {
        let mut config = SessionConfig::new();
        let parser = &mut config.options_mut().sql_parser;
        parser.enable_ident_normalization = false;
        parser.parse_float_as_decimal = true;
        parser.map_string_types_to_utf8view = false;
        config.options_mut().execution.time_zone = Some("+00:00".parse().map_err(failed)?);
        let mut state = SessionStateBuilder::new_from_existing(DEFAULTS.clone())
            .with_config(config)
            .with_catalog_list(Arc::new(MemoryCatalogProviderList::new()))
            .build();
        state.register_expr_planner(Arc::new(Arithmetic)).map_err(failed)?;
        state.register_function_rewrite(Arc::new(Arithmetic)).map_err(failed)?;
        state.register_udaf(Arc::new(ExactSum::default().into())).map_err(failed)?;
        Ok(Self(SessionContext::new_with_state(state)))
    }

    pub fn add(&self, name: &str, table: impl TableProvider + 'static) -> Result<()> {
        self.0.register_table(TableReference::bare(name), Arc::new(table)).map(drop).map_err(failed)
    }

    pub async fn plan(&self, statement: ast::Statement) -> Result<LogicalPlan> {
        let plan = self.0.state().statement_to_plan(Parsed::Statement(statement.into())).await;
        plan.and_then(unround_values).and_then(prefer_floats).map_err(failed)
    }

    /// Its rows are computed when they are read. It refuses a plan with any effect of its own.
    pub fn answer(&self, plan: LogicalPlan) -> Result<Answer> {
        let reading = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false);
        reading.with_allow_statements(false).verify_plan(&plan).map_err(failed)?;
        // Once more, for the casts that a write has added since planning.
        let plan = prefer_floats(plan).map_err(failed)?;
        let state = self.0.state();
        refuse_rounding(&plan, state.config_options()).map_err(failed)?;
        Ok(Answer::query(DataFrame::new(state, plan)))
    }

    /// The value of a constant, as a time.
    pub async fn time(&self, time: ast::Expr) -> Result<Time> {
        let problem = invalid(format!("{time} is no time"));
        let plan = self.plan(select(vec![time], Vec::new(), None)?).await?;
        if plan.schema().field(0).data_type().is_numeric() {
            return Err(problem);
        }
        let micros = cast(ident("_0"), DataType::Timestamp(TimeUnit::Microsecond, None));
        let frame = DataFrame::new(self.0.state(), plan).select([micros]).map_err(failed)?;
        let batches = frame.collect().await.map_err(failed)?;
        let times = batches.iter().map(|batch| batch.column(0));
        let mut times = times.flat_map(|times| times.as_primitive::<TimestampMicrosecondType>());
        times.next().flatten().map(Time).ok_or(problem)
    }
}

/// `SELECT items FROM from WHERE filter`, with columns named `_0`, `_1` and so on.
pub fn select(
    items: Vec<ast::Expr>,
    from: Vec<TableWithJoins>,
    filter: Option<ast::Expr>,
) -> Result<ast::Statement> {
    let mut query = template("SELECT 1")?;
    if let SetExpr::Select(select) = &mut *query.body {
        let name =
            |(at, expr)| SelectItem::ExprWithAlias { expr, alias: quoted(&format!("_{at}")) };
        select.projection = items.into_iter().enumerate().map(name).collect();
        (select.from, select.selection) = (from, filter);
    }
    Ok(ast::Statement::Query(query))
}

pub fn template(sql: &str) -> Result<Box<ast::Query>> {
    Parser::new(&Ledgerline).try_with_sql(sql).and_then(|mut p| p.parse_query()).map_err(invalid)
}
