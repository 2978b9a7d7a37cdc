//! DataFusion, set up for one statement.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, SchemaRef, TimeUnit, TimestampMicrosecondType};
use datafusion::catalog::{MemoryCatalogProviderList, TableProvider};
use datafusion::common::{DFSchema, TableReference};
use datafusion::execution::context::ExecutionProps;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, cast, ident};
use datafusion::physical_plan::{PhysicalExpr, SendableRecordBatchStream};
use datafusion::prelude::{DataFrame, SQLOptions, SessionContext};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, TableWithJoins};
use datafusion::sql::sqlparser::parser::Parser;
use futures::TryStreamExt;
use ledgerline::{Result, Time};
use ledgerline_data::memory::Allowance;
use ledgerline_expr::language::{Ledgerline, session, unwound};

use crate::ambiguity::BareNames;
use crate::running::aside;
use crate::settle::settle;
use crate::stack::threads_within;
use crate::sum::ExactSum;
use crate::tables::quoted;
use crate::using::{self, UsingPlanner};
use crate::values::uncast_values;
use crate::{
    Answer, failed, grouping, invalid, long_rows, named, replaced, shared, sort_keys, sorting,
    spill, twins, unique, unnested,
};

#[derive(Clone)]
pub struct Engine {
    context: SessionContext,
    /// Holds what `now()` gives, once the engine has a twin.
    clock: OnceLock<ExecutionProps>,
    memory_limit: Option<u64>,
    /// The versions of tables that its frames were read from.
    pub origins: ledgerline::Origins,
}

impl Engine {
    pub fn new(memory_limit: Option<u64>) -> Result<Self> {
        let (memory, config) = (Allowance::now().within(memory_limit), session().config().clone());
        let threads = config.target_partitions().min(threads_within(memory.limit()));
        let state = SessionStateBuilder::new_from_existing(session().clone());
        let mut state = twins::register(shared::register(state))
            .with_config(config.with_target_partitions(threads).with_extension(Arc::new(memory)))
            .with_runtime_env(spill::runtime(memory).map_err(failed)?)
            .with_catalog_list(Arc::new(MemoryCatalogProviderList::new()))
            .with_relation_planners(vec![Arc::new(UsingPlanner)])
            .build();
        state.register_udaf(Arc::new(ExactSum::default().into())).map_err(failed)?;
        sorting::register(&mut state).map_err(failed)?;
        Ok(Self {
            context: SessionContext::new_with_state(state),
            clock: OnceLock::new(),
            memory_limit,
            origins: Default::default(),
        })
    }

    /// One with no tables yet. From here on, `now()` is the same in both.
    pub fn twin(&self) -> Result<Self> {
        let clock = self.clock.get_or_init(|| self.context.state().execution_props().clone());
        Ok(Self { clock: clock.clone().into(), ..Self::new(self.memory_limit)? })
    }

    fn state(&self) -> SessionState {
        let mut state = self.context.state();
        if let Some(now) = self.clock.get().map(|clock| clock.query_execution_start_time) {
            state.execution_props_mut().query_execution_start_time = now;
        }
        state
    }

    pub fn add(&self, name: &str, table: impl TableProvider + 'static) -> Result<()> {
        self.add_shared(name, Arc::new(table))
    }

    pub fn add_shared(&self, name: &str, table: Arc<dyn TableProvider>) -> Result<()> {
        self.context.register_table(TableReference::bare(name), table).map(drop).map_err(failed)
    }

    /// The columns of a table that it has been given.
    pub async fn schema_of(&self, name: &str) -> Option<SchemaRef> {
        Some(self.context.table_provider(TableReference::bare(name)).await.ok()?.schema())
    }

    /// A plan that may be built upon. Its types are not final until [`Self::answer`] settles it.
    pub async fn plan(&self, statement: ast::Statement) -> Result<LogicalPlan> {
        // DataFusion can sort by some keys that it cannot select.
        if let Some(selected) = sort_keys::selected(&statement)
            && let Ok(plan) = self.plan_as_it_is(selected).await
            && !sort_keys::reads_outside(&plan)
            && self.optimize(&plan).await.is_ok()
        {
            return Ok(plan);
        }
        self.plan_as_it_is(statement).await
    }

    async fn plan_as_it_is(&self, mut statement: ast::Statement) -> Result<LogicalPlan> {
        replaced::prepare(&mut statement)?;
        let uses = named::prepare(&mut statement)?;
        sorting::prepare(&mut statement)?;
        grouping::prepare(&mut statement);
        unnested::prepare(&mut statement);
        using::prepare(&mut statement)?;
        let (state, bare) = (self.state(), BareNames::of(&statement));
        let planning = async move {
            let plan = unique::plan(state, statement).await?;
            let plan = uses.finish(plan)?;
            bare.check(&plan).and_then(|()| uncast_values(plan))
        };
        aside(planning).await.map_err(failed)
    }

    /// Its rows are computed when they are read. It refuses a plan with any effect of its own.
    pub fn answer(&self, plan: LogicalPlan) -> Result<Answer> {
        let reading = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false);
        reading.with_allow_statements(false).verify_plan(&plan).map_err(failed)?;
        let uuids = crate::uuids::columns(&plan);
        let plan = catch_unwind(AssertUnwindSafe(|| settle(plan))).map_err(unwound).flatten();
        let frame = DataFrame::new(self.state(), plan.map_err(failed)?);
        Ok(Answer::query(frame, &uuids, self.origins.clone()))
    }

    /// A plan as it will be run.
    pub async fn optimize(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        let (state, plan) = (self.state(), plan.clone());
        aside(async move { state.optimize(&settle(plan)?) }).await.map_err(failed)
    }

    /// Runs a plan that was built from a part of an optimized one.
    pub async fn run_optimized(&self, plan: &LogicalPlan) -> Result<SendableRecordBatchStream> {
        let (state, plan) = (self.state(), plan.clone());
        aside(async move { long_rows::start(state, &plan).await }).await.map_err(failed)
    }

    /// An expression from an optimized plan, ready to be evaluated.
    pub fn compile(&self, expr: &Expr, schema: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
        self.context.create_physical_expr(expr.clone(), schema).map_err(failed)
    }

    /// The value of a constant, as a time.
    pub async fn time(&self, time: ast::Expr) -> Result<Time> {
        let problem = invalid(format!("{time} is no time"));
        let plan = self.plan(select(vec![time], Vec::new(), None)?).await?;
        if plan.schema().field(0).data_type().is_numeric() {
            return Err(problem);
        }
        let micros = cast(ident("_0"), DataType::Timestamp(TimeUnit::Microsecond, None));
        let plan = LogicalPlanBuilder::new(plan).project([micros]).and_then(|plan| plan.build());
        let batches: Vec<_> = self.answer(plan.map_err(failed)?)?.stream().try_collect().await?;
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
