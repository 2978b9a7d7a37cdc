//! Applies the rules of [`language`] to a whole plan: to each of its expressions, and wherever the
//! columns of two inputs meet. That changes types, so it must come before a result's are told.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, LogicalPlan, MaterializedCtePlan, Operator, Projection,
    Subquery, Union, Values,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use ledgerline_expr::language::{
    self, Purpose, check_unasked, one_nan, settle_operation, sort_key, unify,
};

use crate::held::Held;
use crate::values::unite_cells;
use crate::{aggregates, correlated, json, named, set_operations, single, sorting, using, uuids};

pub fn settle(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = Outer::default().settle(json::prepare_casts(plan)?)?;
    uuids::check_parameters(&plan)?;
    Ok(plan)
}

#[derive(Default)]
struct Outer<'a> {
    /// The settled columns of the query just around a subquery, which are all that it may read.
    around: Vec<&'a DFSchema>,
    /// Those that stand before a comma in this `FROM`, for a lateral join after it.
    beside: Vec<&'a DFSchema>,
}

impl<'a> Outer<'a> {
    fn of(schema: &'a DFSchema) -> Self {
        Self { around: vec![schema], beside: Vec::new() }
    }

    /// What an input of a join may read. `left` is None for the left one.
    fn in_join(&self, left: Option<&'a DFSchema>, input: &LogicalPlan) -> Self {
        let before = Vec::from_iter(self.beside.iter().copied().chain(left));
        match input {
            _ if correlated::is_lateral(input) && !before.is_empty() => {
                Self { around: before, beside: Vec::new() }
            }
            LogicalPlan::Join(_) => Self { around: self.around.clone(), beside: before },
            _ => Self { around: self.around.clone(), beside: Vec::new() },
        }
    }

    fn settle(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = single::before_groups(sorting::resolved(using::unmarked(plan))?)?;
        let plan = self.settle_inputs(plan)?;
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let totals = Vec::from_iter(plan.inputs().into_iter().flat_map(totals_of));
        let held = RefCell::new(Held::default());
        let operation = |expr: Expr| match expr.try_as_col() {
            Some(column) if totals.contains(column) => one_nan(expr, &schema),
            _ => self.operation(expr, &schema, &mut held.borrow_mut()),
        };
        let settle = |expr: Expr| {
            let name = names.save(&expr);
            let settled = expr.transform_up(|it| operation(it).map(Transformed::yes));
            Ok(settled?.update_data(|expr| name.restore(expr)))
        };
        let plan = plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(settle),
            _ => settle(expr),
        });
        let mut plan = between_inputs(plan?.data)?.recompute_schema()?;
        refuse_interval_keys(&plan, &schema)?;
        if let LogicalPlan::Subquery(lateral) = &mut plan {
            lateral.subquery = correlated::unsorted((*lateral.subquery).clone())?.into();
            correlated::check_lateral(&lateral.subquery)?;
            correlated::check_distinct(&lateral.subquery)?;
        }
        let plan = correlated::name_sought(with_sort_keys(plan, &schema)?)?;
        let plan = language::name_keys(correlated::out_of_join(plan)?)?;
        Ok(held.into_inner().around(set_operations::count_duplicates(plan)?))
    }

    fn settle_inputs(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mut kept)) = plan {
            kept.cte = self.settle(Arc::unwrap_or_clone(kept.cte))?.into();
            kept.continuation = self.settle(named::retyped(&kept)?)?.into();
            return Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(kept)));
        }
        let recursive = match &plan {
            LogicalPlan::RecursiveQuery(query) => Some(query.static_term.schema().clone()),
            _ => None,
        };
        let (is_join, mut first) = (matches!(plan, LogicalPlan::Join(_)), None);
        let plan = plan.map_children(|input| {
            let mut input = match is_join {
                true => self.in_join(first.as_deref(), &input).settle(input)?,
                false => self.settle(input)?,
            };
            // The recursive term reads the first one, by the types that the planner was told.
            if let Some(told) = &recursive {
                input = with_required_parts(input, told)?;
                if first.is_none() && !types(told).eq(types(input.schema())) {
                    return plan_err!("cast each column of this recursive query to a type");
                }
            }
            first = Some(input.schema().clone());
            Ok(Transformed::yes(input))
        });
        Ok(plan?.data)
    }

    fn operation(&self, mut expr: Expr, schema: &DFSchema, held: &mut Held) -> Result<Expr> {
        match &mut expr {
            Expr::OuterReferenceColumn(..) => {
                // DataFusion would take it for any nearer column of that name.
                if !self.retype(&mut expr) {
                    return plan_err!("a subquery can read only the query just around it");
                }
            }
            Expr::ScalarSubquery(subquery) => {
                single::aggregate(&mut subquery.subquery)?;
                Outer::of(schema).subquery(subquery)?;
            }
            Expr::Exists(Exists { subquery, .. }) => Outer::of(schema).subquery(subquery)?,
            Expr::InSubquery(InSubquery { expr: value, subquery, .. }) => {
                Outer::of(schema).subquery(subquery)?;
                compare_with_rows(value, Operator::Eq, schema, &mut subquery.subquery)?;
            }
            Expr::SetComparison(SetComparison { expr: value, subquery, op, .. }) => {
                Outer::of(schema).subquery(subquery)?;
                compare_with_rows(value, *op, schema, &mut subquery.subquery)?;
            }
            _ => return aggregates::replace(settle_operation(expr, schema)?, schema),
        }
        correlated::lift(expr, schema, held)
    }

    fn subquery(&self, subquery: &mut Subquery) -> Result<()> {
        subquery.subquery =
            correlated::unsorted(self.settle((*subquery.subquery).clone())?)?.into();
        subquery.outer_ref_columns.iter_mut().for_each(|column| _ = self.retype(column));
        Ok(())
    }

    /// A reference to an outer query carries its column's type, which settling may have changed.
    /// False if there is no such column.
    fn retype(&self, reference: &mut Expr) -> bool {
        let Expr::OuterReferenceColumn(field, column) = reference else { return false };
        let found =
            self.around.iter().rev().find_map(|it| it.qualified_field_from_column(column).ok());
        found.map(|(_, settled)| *field = settled.clone()).is_some()
    }
}

pub fn types(schema: &DFSchema) -> impl Iterator<Item = &DataType> {
    schema.fields().iter().map(|field| field.data_type())
}

/// Settling lets the parts of a function's result be null, which `told` may not.
fn with_required_parts(plan: LogicalPlan, told: &DFSchema) -> Result<LogicalPlan> {
    let mut values = columns(&plan);
    for (value, kind) in values.iter_mut().zip(types(told)) {
        language::require(value, kind, plan.schema())?;
    }
    let mut plan = Arc::new(plan);
    replace_columns(&mut plan, values)?;
    Ok(Arc::unwrap_or_clone(plan))
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    Vec::from_iter(plan.schema().columns().into_iter().map(Expr::Column))
}

/// The columns that aggregates and windows have computed, and that no projection has yet passed on.
fn totals_of(mut plan: &LogicalPlan) -> Vec<Column> {
    let (schema, mut count) = (plan.schema(), 0);
    loop {
        match plan {
            LogicalPlan::Window(it) => (plan, count) = (&it.input, count + it.window_expr.len()),
            LogicalPlan::Filter(filter) => plan = &filter.input,
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(it)) => plan = &it.continuation,
            LogicalPlan::Aggregate(it) => break count += it.aggr_expr.len(),
            _ => break,
        }
    }
    schema.iter().skip(schema.fields().len() - count).map(Column::from).collect()
}

fn with_sort_keys(mut plan: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    let keys: Vec<_> = match &mut plan {
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().map(|sort| &mut sort.expr).collect(),
        LogicalPlan::Distinct(Distinct::On(it)) => {
            let sorts = it.sort_expr.iter_mut().flatten().map(|sort| &mut sort.expr);
            sorts.chain(&mut it.on_expr).collect()
        }
        _ => Vec::new(),
    };
    keys.into_iter().try_for_each(|key| sort_key(key, schema))?;
    Ok(plan)
}

/// Makes a plan give these values in place of its columns, and under their names.
fn replace_columns(plan: &mut Arc<LogicalPlan>, values: Vec<Expr>) -> Result<()> {
    if values != columns(plan) {
        let named = values.into_iter().zip(plan.schema().iter());
        let named = named.map(|(value, (of, it))| value.alias_qualified(of.cloned(), it.name()));
        *plan = LogicalPlan::Projection(Projection::try_new(named.collect(), plan.clone())?).into();
    }
    Ok(())
}

/// `IN` and `ANY` compare a value, or each of a tuple's, with a column of a subquery.
fn compare_with_rows(
    value: &mut Expr,
    op: Operator,
    schema: &DFSchema,
    rows: &mut Arc<LogicalPlan>,
) -> Result<()> {
    let mut theirs = columns(rows);
    let ours = match value {
        Expr::ScalarFunction(tuple) if theirs.len() > 1 => tuple.args.iter_mut().collect(),
        single => vec![single],
    };
    for (one, other) in ours.into_iter().zip(&mut theirs) {
        compare((one, schema), (other, rows.schema()))?;
        if !matches!(op, Operator::Eq | Operator::NotEq) {
            sort_key(one, schema)?;
            sort_key(other, rows.schema())?;
        }
    }
    replace_columns(rows, theirs)
}

/// Brings two values to the one type in which they are compared.
fn compare(one: (&mut Expr, &DFSchema), other: (&mut Expr, &DFSchema)) -> Result<()> {
    unify(vec![(one.0, one.1), (other.0, other.1)], Purpose::Compare)?;
    let kinds = [one.0.get_type(one.1)?, other.0.get_type(other.1)?];
    let common = comparison_coercion(&kinds[0], &kinds[1]);
    let Some(common) = common else {
        return plan_err!("{} cannot be compared with {}", kinds[0], kinds[1]);
    };
    for ((value, schema), kind) in [one, other].into_iter().zip(&kinds) {
        check_unasked(kind, &common)?;
        *value = std::mem::take(value).cast_to(&common, schema)?;
    }
    Ok(())
}

fn between_inputs(mut plan: LogicalPlan) -> Result<LogicalPlan> {
    match &mut plan {
        LogicalPlan::Join(join) => {
            for (one, other) in &mut join.on {
                compare((one, join.left.schema()), (other, join.right.schema()))?;
            }
            // The keys of a set operation are its result, which has their common types.
            if set_operations::is_one(join) {
                let keys = join.on.iter().map(|(key, _)| key.clone()).collect();
                replace_columns(&mut join.left, keys)?;
                join.on.iter_mut().zip(columns(&join.left)).for_each(|(on, key)| on.0 = key);
            }
        }
        LogicalPlan::AsOfJoin(join) => {
            let nearest = (&mut join.match_condition.left, &mut join.match_condition.right);
            for (one, other) in join.on.iter_mut().map(|(a, b)| (a, b)).chain([nearest]) {
                compare((one, join.left.schema()), (other, join.right.schema()))?;
            }
        }
        LogicalPlan::Union(union) => return unite(union.clone()),
        LogicalPlan::Values(Values { values, .. }) => return unite_cells(std::mem::take(values)),
        _ => {}
    }
    Ok(plan)
}

fn unite(mut union: Union) -> Result<LogicalPlan> {
    let mut rows = Vec::from_iter(union.inputs.iter().map(|input| columns(input)));
    for at in 0..union.schema.fields().len() {
        let peers = rows.iter_mut().zip(&union.inputs);
        let peers = peers.filter_map(|(row, input)| Some((row.get_mut(at)?, &**input.schema())));
        unify(peers.collect(), Purpose::Compute)?;
    }
    for (input, values) in union.inputs.iter_mut().zip(rows) {
        replace_columns(input, values)?;
    }
    // The union's own types are the planner's guess, which coercion would take for one more input.
    let first = union.inputs[0].schema().fields().iter();
    let fields = union.schema.iter().zip(first).map(|((of, field), first)| {
        (of.cloned(), Arc::new((**field).clone().with_data_type(first.data_type().clone())))
    });
    let schema = DFSchema::new_with_metadata(fields.collect(), union.schema.metadata().clone())?;
    let given = Vec::from_iter(union.inputs.iter().map(|input| input.schema().clone()));
    let united = TypeCoercionRewriter::coerce_union(Union { schema: schema.into(), ..union })?;
    for (from, to) in given.iter().flat_map(|given| types(given).zip(types(united.schema()))) {
        check_unasked(from, to)?;
    }
    Ok(united)
}

/// Intervals would be sorted and grouped field by field, with one day unlike 24 hours.
fn refuse_interval_keys(plan: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    let keys = match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::On(_)) => plan.expressions(),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.clone(),
        LogicalPlan::Distinct(Distinct::All(input)) => columns(input),
        _ => Vec::new(),
    };
    keys.iter().try_for_each(|key| language::check_key(&key.get_type(schema)?))
}
