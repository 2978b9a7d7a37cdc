//! Runs a [`Change`] as one query, for the rows that go and those that come in their place.
//!
//! Each row of the query has whether it writes a row, then the row that goes (its id, which is
//! null for an insert, and some of its columns), and then the row to write.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{filter, filter_record_batch, is_not_null};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DataFusionError};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{
    Case, Expr, LogicalPlan, LogicalPlanBuilder, TableProviderFilterPushDown, TableType, ident, lit,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast;
use futures::{FutureExt, StreamExt};
use ledgerline::{
    Alone, Edit, Editing, Filter, Isolation, Named, NotRedone, Operation, Result, Run, TableView,
    TransactionTable,
};
use ledgerline_data::ROW_ID_COLUMN;

use crate::apart::Sources;
use crate::change::{Action, Branch, Change, IN_SOURCE, Side, TARGET};
use crate::engine::{Engine, select};
use crate::insert::stored;
use crate::lookups::{KeyJoin, ROOM_FOR_LOOKUPS};
use crate::redo::Rerun;
use crate::tables::quoted;
use crate::{Provider, claims, failed, invalid, kept, redo, unsupported};

const BRANCH: &str = "_branch";

/// Gives the number of rows that were inserted, updated or deleted. With a `run`, it stands alone.
pub async fn apply(
    change: Change,
    view: TableView,
    sources: &Sources,
    table: &TransactionTable,
    run: Option<Run>,
    engine: &Engine,
) -> Result<u64> {
    let (old, new) = (old_columns(&change, &view), new_columns(&change, &view));
    let (planned, shape) = (plan(&change, &view, &old, &new, engine).await?, view.shape());
    let (answer, mut plan) = (engine.answer(planned.clone())?, engine.optimize(&planned).await?);
    let (key, join) = (shape.key_names(), KeyJoin::of(&plan, shape));
    let inserts =
        change.has(Side::SourceOnly) && (join.is_some() || !has_no_source(&change, engine).await?);
    let named_keys = match !key.is_empty() && change.may_pass_over_a_key(&key) {
        true => claims::named_keys(&plan, shape, engine).await?,
        false => Named::Keys(Vec::new()),
    };
    // Two merges that insert the same thing meet at its key. Otherwise only what they read tells.
    let inserts_by_key = !key.is_empty() && change.keeps_key(Side::SourceOnly, &key, &new)?;
    let reads = (inserts && !inserts_by_key).then(|| redo::filter_of(&plan, shape));

    let reads_target = !kept::scans_of(&planned, &change.table).is_empty();
    let searched = match &named_keys {
        _ if reads_target => Filter::ALL,
        Named::Keys(keys) if !keys.is_empty() && redo::only_keys(&plan, shape).is_some() => {
            Filter::NONE
        }
        _ => redo::filter_of(&plan, shape),
    };

    // A frame that was read from the table must undo no commit that has come since.
    // A transaction is judged from its own version anyway.
    let read = engine.origins.oldest_of(view.table());
    let mut since = read.filter(|version| run.is_some() || *version < view.version());
    let reads_target = reads_target || since.is_some();
    if key.is_empty() && since.take().is_some() {
        Box::pin(engine.origins.check_range(&view, None)).await?;
    } else {
        Box::pin(engine.origins.check_searches(&view)).await?;
    }
    let table = since.iter().fold(table.clone(), |table, version| table.since(*version));

    let mut redone = if reads_target {
        Err(NotRedone::ReadsTarget)
    } else if sources.has_information {
        Err(NotRedone::Varies)
    } else if inserts && !(inserts_by_key && join.is_some()) {
        Err(NotRedone::InsertsWithoutKey)
    } else if !change.keeps_key(Side::Both, &key, &new)?
        || !change.keeps_key(Side::TargetOnly, &key, &new)?
    {
        Err(NotRedone::SetsKey)
    } else {
        Ok(())
    };
    let keeps_all = run.is_some() && redone.is_ok();
    let mut room =
        if keeps_all { redo::room(view.table().lake().memory_limit()) } else { ROOM_FOR_LOOKUPS };
    let source = match join.filter(|it| keeps_all || it.drops_the_rest && view.may_have_index()) {
        Some(join) => join.keep(&mut plan, shape, &mut room, engine).await?,
        None => Err(NotRedone::InsertsWithoutKey),
    };
    if keeps_all {
        redone = match source {
            Err(why) if inserts => Err(why),
            _ => redo::keep_sides(&mut plan, room, engine).await?,
        };
    }
    let source = source.ok();
    let (first, located) = match &source {
        Some(source) => source.narrow(plan.clone(), &view).boxed().await?,
        None => (plan.clone(), None),
    };
    let (rows, layout) =
        (answer.guard(engine.run_optimized(&first).await?), Arc::new(Layout { old, new }));
    let edits = sources.check(rows).map(|batch| layout.split(&batch?));

    let rerun = |()| {
        let others = sources.searched.iter().filter(|it| it.table().id() != view.table().id());
        let read = (others.cloned().collect(), sources.sql_views.clone());
        let extent = redo::extent_of(&plan, shape, source.as_ref(), inserts, read);
        let (shape, layout, engine) = (shape.clone(), layout.clone(), engine.clone());
        Arc::new(Rerun { plan, source, extent, shape, layout, answer, engine }) as _
    };
    let alone = run.map(|run| Alone { statement: redone.map(rerun), run });
    let sets = |name: &str| change.branches.iter().any(|branch| branch.may_set(name));
    let claims_all = change.operation == Operation::Merge || since.is_some();
    let claims_keys = key.iter().any(|name| claims_all || sets(name));
    let operation = change.operation;
    let how = Editing { operation, claims_keys, named_keys, searched, reads, located, alone };
    table.edit(how, edits.boxed()).await
}

/// Whether the planner can tell that a merge's source is empty. It then leaves the join out.
async fn has_no_source(change: &Change, engine: &Engine) -> Result<bool> {
    let source =
        change.from.iter().map(|it| ast::TableWithJoins { joins: Vec::new(), ..it.clone() });
    let query = select(vec![ast::Expr::value(ast::Value::Null)], source.collect(), None)?;
    let plan = engine.optimize(&engine.plan(query).await?).await?;
    Ok(matches!(plan, LogicalPlan::EmptyRelation(it) if !it.produce_one_row))
}

/// The query whose rows are all that a change would do.
pub async fn effect(change: &Change, view: &TableView, engine: &Engine) -> Result<LogicalPlan> {
    plan(change, view, &old_columns(change, view), &new_columns(change, view), engine).await
}

/// The more is known of the rows that go, the fewer needless conflicts. But a delete should read
/// little more than its condition needs, the keys that it claims, and what tells its partitions.
///
/// A merge into a large table reads no column that it overwrites, for which its files' bounds stand
/// in. In a serializable table it does, since there every read of another's is held against them.
fn old_columns(change: &Change, view: &TableView) -> Vec<String> {
    let condition = change.filter.as_ref().map(ToString::to_string).unwrap_or_default();
    let definition = view.definition();
    let partitions = |id| definition.partition_by.iter().any(|it| it.source == id);
    let is_sparing = view.may_have_index() && definition.isolation != Isolation::Serializable;
    let keeps = |branch: &Branch, name: &str| {
        branch.side != Side::SourceOnly && branch.writes() && !branch.may_set(name)
    };
    let is_read = |name: &str| match change.operation {
        _ if view.shape().key().any(|field| field.name == name) => true,
        Operation::Delete => {
            condition.contains(name)
                || definition.fields.iter().any(|field| field.name == name && partitions(field.id))
        }
        Operation::Merge if is_sparing => change.branches.iter().any(|it| keeps(it, name)),
        _ => true,
    };
    let fields = view.schema().fields().iter();
    let fields = fields.filter(|field| !field.data_type().is_nested() && is_read(field.name()));
    std::iter::once(ROW_ID_COLUMN.to_owned()).chain(fields.map(|f| f.name().clone())).collect()
}

fn new_columns(change: &Change, view: &TableView) -> Vec<String> {
    if change.branches.iter().any(Branch::writes) { view.shape().names() } else { Vec::new() }
}

async fn plan(
    change: &Change,
    view: &TableView,
    old: &[String],
    new: &[String],
    engine: &Engine,
) -> Result<LogicalPlan> {
    engine.add(TARGET, WithIds::new(view))?;
    // DataFusion resolves the user's expressions as the items of a SELECT, which is then replaced.
    let mut items = vec![ast::Expr::value(ast::Value::Null)];
    for branch in &change.branches {
        items.push(branch.condition.clone().unwrap_or(ast::Expr::value(ast::Value::Boolean(true))));
        items.extend(branch.values(change, new)?);
    }
    let query = select(items, change.from.clone(), change.filter.clone())?;
    let LogicalPlan::Projection(select) = engine.plan(query).await? else {
        return Err(unsupported("this change"));
    };
    if let LogicalPlan::Aggregate(_) | LogicalPlan::Unnest(_) | LogicalPlan::Window(_) =
        *select.input
    {
        return Err(invalid(
            "a change cannot aggregate or unnest its rows, or have a window: use a subquery",
        ));
    }
    let mut items = select.expr.into_iter().skip(1).map(Expr::unalias);
    let (mut conditions, mut values, mut writers) = (Vec::new(), Vec::new(), Vec::new());
    for (number, branch) in (0_i64..).zip(&change.branches) {
        let condition = items.next();
        condition.iter().try_for_each(|it| change.check_side(branch.side, it))?;
        let condition = condition.into_iter().fold(change.is_on(branch.side), Expr::and);
        let is_idle = matches!(branch.action, Action::Nothing);
        conditions.push((condition, lit(if is_idle { -1 } else { number })));
        if branch.writes() {
            writers.push(lit(number));
            let row = Vec::from_iter(items.by_ref().take(new.len()));
            let mut given = row.iter().zip(new).filter(|(_, name)| branch.may_set(name));
            given.try_for_each(|(value, _)| change.check_side(branch.side, value))?;
            values.push(row);
        }
    }

    let joined = select.input.schema().clone();
    let writes = match writers.is_empty() {
        true => lit(false),
        false => ident(BRANCH).in_list(writers.clone(), false),
    };
    let mut output = vec![writes];
    output.extend(old.iter().map(|name| column(&change.alias, name)));
    for (at, field) in view.schema().fields().iter().enumerate().take(new.len()) {
        // Each branch's value is cast alone. Their common type might be a float, and lose digits.
        let values =
            values.iter().map(|row| stored(row[at].clone(), field, &select.input).map_err(failed));
        let is_taken = writers.iter().map(|number| ident(BRANCH).eq(number.clone()));
        output.push(case(is_taken.zip(values.collect::<Result<Vec<_>>>()?)));
    }
    let output = output.into_iter().enumerate().map(|(at, expr)| expr.alias(format!("_{at}")));
    let columns = joined.columns().into_iter().map(Expr::Column);
    LogicalPlanBuilder::new_from_arc(select.input)
        .project(columns.chain([case(conditions).alias(BRANCH)]))
        .and_then(|plan| plan.filter(ident(BRANCH).gt_eq(lit(0_i64)))?.project(output)?.build())
        .map_err(failed)
}

/// The columns of the row that an expression reads, by itself or in its subqueries.
fn columns_read(expr: &Expr) -> Vec<Column> {
    let mut found = Vec::new();
    let _ = expr.apply(|part| {
        match part {
            Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => found.push(it.clone()),
            Expr::ScalarSubquery(subquery)
            | Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::SetComparison(SetComparison { subquery, .. }) => {
                found.extend(subquery.outer_ref_columns.iter().flat_map(columns_read));
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

fn case(branches: impl IntoIterator<Item = (Expr, Expr)>) -> Expr {
    let branches = branches.into_iter().map(|(when, then)| (when.into(), then.into()));
    Expr::Case(Case::new(None, branches.collect(), None))
}

fn column(table: &str, name: &str) -> Expr {
    Expr::Column(Column::new(Some(datafusion::common::TableReference::bare(table)), name))
}

/// The columns of the row that goes, and of the row to write.
pub struct Layout {
    old: Vec<String>,
    new: Vec<String>,
}

impl Layout {
    pub fn split(&self, batch: &RecordBatch) -> Result<Edit> {
        let (Self { old, new }, ids) = (self, batch.column(1));
        let named = |names: &[String], from: usize| {
            RecordBatch::try_from_iter(names.iter().zip(batch.columns()[from..].iter().cloned()))
        };
        let edit = || {
            let removed = filter_record_batch(&named(old, 1)?, &is_not_null(ids)?)?;
            let writes = batch.column(0).as_boolean();
            let added = (!new.is_empty())
                .then(|| filter_record_batch(&named(new, 1 + old.len())?, writes))
                .transpose()?;
            let (replaced, inserted) = (Some(filter(ids, writes)?), ids.null_count() as u64);
            Ok::<_, arrow::error::ArrowError>(Edit { removed, added, replaced, inserted })
        };
        edit().map_err(invalid)
    }
}

impl Change {
    /// Whether each row that it writes on one side has the key of its old row, or the key that it joins on.
    fn keeps_key(&self, side: Side, key: &[String], columns: &[String]) -> Result<bool> {
        for branch in self.branches.iter().filter(|branch| branch.side == side) {
            let values = branch.values(self, columns)?;
            let mut set = columns.iter().zip(&values).filter(|(name, _)| {
                key.contains(name) && (side == Side::SourceOnly || branch.may_set(name))
            });
            if !set.all(|(name, value)| side != Side::TargetOnly && self.joins_on(name, value)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether it may look for a key, and then neither write it nor take its row away.
    fn may_pass_over_a_key(&self, key: &[String]) -> bool {
        let on = |side| self.branches.iter().filter(move |branch| branch.side == side);
        let acts = |branch: &&Branch| !matches!(branch.action, Action::Nothing);
        let acts_on_all =
            |side| on(side).all(|it| acts(&it)) && on(side).any(|it| it.condition.is_none());
        let sides = [Side::Both, Side::SourceOnly];
        let may_name_a_key = |condition: &ast::Expr| {
            let text = condition.to_string().to_lowercase();
            key.iter().all(|name| text.contains(&name.to_lowercase()))
        };
        !sides.into_iter().all(acts_on_all) && sides.into_iter().flat_map(on).any(|it| acts(&it))
            || on(Side::TargetOnly).filter(acts).flat_map(|it| &it.condition).any(may_name_a_key)
    }

    /// Refuses a column of the side that has no row, which would always be null.
    fn check_side(&self, side: Side, expr: &Expr) -> Result<()> {
        let absent = match (side, &self.source) {
            (_, Some((source, _))) if *source == self.alias => return Ok(()),
            (Side::SourceOnly, _) => &self.alias,
            (Side::TargetOnly, Some((source, _))) => source,
            _ => return Ok(()),
        };
        let is_absent = |it: &&Column| it.relation.as_ref().is_some_and(|of| of.table() == absent);
        match columns_read(expr).iter().filter(is_absent).min() {
            Some(column) => Err(invalid(format!("{column} has no row in this WHEN NOT MATCHED"))),
            None => Ok(()),
        }
    }

    fn is_on(&self, side: Side) -> Expr {
        let Some((source, _)) = &self.source else { return lit(true) };
        let (target, source) = (column(&self.alias, ROW_ID_COLUMN), column(source, IN_SOURCE));
        match side {
            Side::Both => target.is_not_null().and(source.is_not_null()),
            Side::SourceOnly => target.is_null(),
            Side::TargetOnly => source.is_null(),
        }
    }
}

impl Branch {
    fn writes(&self) -> bool {
        !matches!(self.action, Action::Nothing | Action::Delete)
    }

    fn may_set(&self, column: &str) -> bool {
        match &self.action {
            Action::Set(pairs) => pairs.iter().any(|(name, _)| name == column),
            _ => self.writes(),
        }
    }

    /// The row that it writes, if any.
    fn values(&self, change: &Change, columns: &[String]) -> Result<Vec<ast::Expr>> {
        let all_of = |table: &str| -> Vec<_> {
            let column = |name| ast::Expr::CompoundIdentifier(vec![quoted(table), quoted(name)]);
            columns.iter().map(|name| column(name)).collect()
        };
        match (&self.action, &change.source) {
            (Action::Copy, Some((source, _))) => Ok(all_of(source)),
            (Action::SetAll(values), _) if values.len() == columns.len() => Ok(values.clone()),
            (Action::SetAll(_), _) => Err(invalid("INSERT needs one value for each column")),
            (Action::Set(pairs), _) => {
                let mut values = all_of(&change.alias);
                for (index, (name, value)) in pairs.iter().enumerate() {
                    let at = columns.iter().position(|column| column == name);
                    let at = at.ok_or_else(|| invalid(format!("there is no column {name:?}")))?;
                    if pairs[..index].iter().any(|(earlier, _)| earlier == name) {
                        return Err(invalid(format!("the column {name:?} is set twice")));
                    }
                    values[at] = value.clone();
                }
                Ok(values)
            }
            _ => Ok(Vec::new()),
        }
    }
}

/// A table with its row ids as a last column.
#[derive(Debug)]
pub struct WithIds {
    view: Provider,
    schema: SchemaRef,
}

impl WithIds {
    pub fn new(view: &TableView) -> Self {
        let ids = Field::new(ROW_ID_COLUMN, DataType::Int64, false);
        let fields: Vec<_> = view.schema().fields().iter().cloned().chain([ids.into()]).collect();
        Self { view: Provider(view.clone()), schema: Schema::new(fields).into() }
    }
}

#[async_trait]
impl TableProvider for WithIds {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        self.view.supports_filters_pushdown(filters)
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let schema = projection.map(|columns| self.schema.project(columns)).transpose()?;
        let fields = schema.as_ref().unwrap_or(&self.schema).fields();
        let columns: Vec<_> = fields.iter().map(|field| field.name().clone()).collect();
        self.view.execution_plan(session, &columns, filters, limit).await
    }
}
