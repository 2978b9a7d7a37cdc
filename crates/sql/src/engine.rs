//! DataFusion, set up for one statement.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use datafusion::catalog::{MemoryCatalogProviderList, MemorySchemaProvider, TableProvider};
use datafusion::common::TableReference;
use datafusion::execution::{FunctionRegistry, SessionStateBuilder};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, cast, ident};
use datafusion::physical_plan::{SendableRecordBatchStream, execute_stream};
use datafusion::prelude::{DataFrame, SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, TableWithJoins};
use datafusion::sql::sqlparser::parser::Parser;
use futures::{FutureExt, TryStreamExt};
use ledgerline::{Result, Time};
use ledgerline_data::Memory;
use ledgerline_data::language::{Ledgerline, session, unwound};

use crate::ambiguity::BareNames;
use crate::lookups::LookUpFirst;
use crate::names::{CATALOG, DEFAULT_SCHEMA, quoted};
use crate::settle::{settle, uncast_values};
use crate::spill::AllowSpills;
use crate::sum::ExactSum;
use crate::using::{self, UsingPlanner};
use crate::{Answer, failed, invalid, views};

/// A sort sets memory aside to merge what it spills. It takes at most this fraction of its thread's.
const MERGING_FRACTION: usize = 32;
/// A thread's batches get a row for each this much of its memory, up to DataFusion's usual length.
const BYTES_PER_BATCH_ROW: usize = 16 << 10;

pub struct Engine(SessionContext);

impl Engine {
    pub fn new(memory: &Memory) -> Result<Self> {
        Self::within(DEFAULT_SCHEMA, memory)
    }

    /// One that looks for bare names in this schema.
    pub fn within(schema: &str, memory: &Memory) -> Result<Self> {
        let config = fitted(session().config().clone(), memory)
            .with_default_catalog_and_schema(CATALOG, schema);
        let mut state = SessionStateBuilder::new_from_existing(session().clone())
            .with_config(config)
            .with_runtime_env(memory.runtime()?)
            .with_query_planner(Arc::new(LookUpFirst))
            .with_physical_optimizer_rule(Arc::new(AllowSpills))
            .with_catalog_list(Arc::new(MemoryCatalogProviderList::new()))
            .with_relation_planners(vec![Arc::new(UsingPlanner)])
            .build();
        state.register_udaf(Arc::new(ExactSum::default().into())).map_err(failed)?;
        Ok(Self(SessionContext::new_with_state(state)))
    }

    pub fn schema(&self) -> String {
        self.0.copied_config().options().catalog.default_schema.clone()
    }

    /// Does nothing if it has that table already, perhaps by its other spelling.
    pub fn add(&self, name: TableReference, table: Arc<dyn TableProvider>) -> Result<()> {
        let add = || {
            if let (Some(schema), Some(catalog)) = (name.schema(), self.0.catalog(CATALOG))
                && catalog.schema(schema).is_none()
            {
                catalog.register_schema(schema, Arc::new(MemorySchemaProvider::new()))?;
            }
            match self.0.table_exist(name.clone())? {
                true => Ok(()),
                false => self.0.register_table(name, table).map(drop),
            }
        };
        add().map_err(failed)
    }

    /// A plan that may be built upon. Its types are not final until [`Self::answer`] settles it.
    pub async fn plan(&self, mut statement: ast::Statement) -> Result<LogicalPlan> {
        using::prepare(&mut statement);
        let (state, bare) = (self.0.state(), BareNames::of(&statement));
        let plan = AssertUnwindSafe(state.statement_to_plan(Parsed::Statement(statement.into())));
        let plan = plan.catch_unwind().await.map_err(unwound).flatten();
        plan.and_then(|plan| bare.check(&plan).and_then(|()| uncast_values(plan))).map_err(failed)
    }

    /// Its rows are computed when they are read. It refuses a plan with any effect of its own.
    pub fn answer(&self, plan: LogicalPlan) -> Result<Answer> {
        let reading = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false);
        reading.with_allow_statements(false).verify_plan(&plan).map_err(failed)?;
        Ok(Answer::query(DataFrame::new(self.0.state(), Self::settle(plan)?)))
    }

    /// Gives a plan its meaning, and puts those of its views into it. This is done only once.
    pub fn settle(plan: LogicalPlan) -> Result<LogicalPlan> {
        let settled = catch_unwind(AssertUnwindSafe(|| views::inline(settle(plan)?)));
        settled.map_err(unwound).flatten().map_err(failed)
    }

    /// A plan as it will be run.
    pub fn optimize(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        let settled = Self::settle(plan.clone())?;
        let optimize = || self.0.state().optimize(&settled);
        catch_unwind(AssertUnwindSafe(optimize)).map_err(unwound).flatten().map_err(failed)
    }

    /// Runs a plan that was built from a part of an optimized one.
    pub async fn run_optimized(&self, plan: &LogicalPlan) -> Result<SendableRecordBatchStream> {
        let state = self.0.state();
        let plan = state.query_planner().create_physical_plan(plan, &state).await;
        plan.and_then(|plan| execute_stream(plan, state.task_ctx())).map_err(failed)
    }

    /// The value of a constant, as a time.
    pub async fn time(&self, time: ast::Expr) -> Result<Time> {
        let (problem, micros) = (
            invalid(format!("{time} is no time")),
            DataType::Timestamp(TimeUnit::Microsecond, None),
        );
        let value = self.constant(time, |kind| !kind.is_numeric(), &micros).await?;
        value.map(|it| Time(it.as_primitive::<TimestampMicrosecondType>().value(0))).ok_or(problem)
    }

    /// The value of a constant, cast to `kind`. None if it is null, or its own type does not fit.
    pub async fn constant(
        &self,
        constant: ast::Expr,
        fits: fn(&DataType) -> bool,
        kind: &DataType,
    ) -> Result<Option<ArrayRef>> {
        let plan = self.plan(select(vec![constant], Vec::new(), None)?).await?;
        if !fits(plan.schema().field(0).data_type()) {
            return Ok(None);
        }
        let plan = LogicalPlanBuilder::new(plan).project([cast(ident("_0"), kind.clone())]);
        let answer = self.answer(plan.and_then(|plan| plan.build()).map_err(failed)?)?;
        let batches: Vec<_> = answer.stream().try_collect().await?;
        let mut values = batches.iter().map(|batch| batch.column(0).clone());
        Ok(values.find(|values| values.null_count() < values.len()))
    }
}

/// Fewer threads and shorter batches, if the memory is small.
fn fitted(config: SessionConfig, memory: &Memory) -> SessionConfig {
    let threads = config.target_partitions().min(memory.threads());
    let each = memory.limit() as usize / threads;
    let for_merging = config.options().execution.sort_spill_reservation_bytes;
    let batch_rows = config.batch_size().min(each / BYTES_PER_BATCH_ROW);
    config
        .with_target_partitions(threads)
        .with_batch_size(batch_rows)
        .with_sort_spill_reservation_bytes(for_merging.min(each / MERGING_FRACTION))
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
