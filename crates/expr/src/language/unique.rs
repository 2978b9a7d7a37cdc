//! Which columns of a plan decide which others: DataFusion's functional dependencies, put right.
//!
//! It takes any key of an aggregate's input, if that is grouped by, for a key of the result. That
//! is false after a join: `GROUP BY z.k, t.x` has many rows for one `z.k`. On the strength of it,
//! keys of sorts and groups would be dropped, and so would a `DISTINCT` or a join. It makes the
//! claim anew whenever it rebuilds a step, so a plan is mended just before each rule that would
//! believe it.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{
    DFSchemaRef, Dependency, FunctionalDependence, FunctionalDependencies, NullEquality, Result,
    get_target_functional_dependencies,
};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, passthrough_field_index};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, LogicalPlan, MaterializedCteId, MaterializedCtePlan,
};
use datafusion::optimizer::AnalyzerRule;

/// Whether an aggregate in the plan claims a key that it does not have.
pub fn has_false_key(plan: &LogicalPlan) -> Result<bool> {
    any_step(plan, |step| match step {
        LogicalPlan::Aggregate(it) => Ok(true_keys(it)? != *it.schema.functional_dependencies()),
        _ => Ok(false),
    })
}

/// The same plan, with no such claim in any step. A kept subquery from outside it is believed.
pub fn without_false_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let may_err = any_step(&plan, |step| {
        Ok(matches!(step, LogicalPlan::Aggregate(it) if it.group_expr.len() > 1))
    });
    if may_err? { mend_all(plan, &mut Kept::new()) } else { Ok(plan) }
}

/// Does so once the types are final. No later rule changes what a kept subquery's uses are told.
#[derive(Debug)]
pub struct TrueKeys;

impl AnalyzerRule for TrueKeys {
    fn name(&self) -> &str {
        "true_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        without_false_keys(plan)
    }
}

/// Whether a window over grouping sets may have taken a key of their input for one of theirs. The
/// planner then gives it a frame of `ROWS`, in which rows that tie are not peers.
pub fn has_window_on_a_lost_key(plan: &LogicalPlan) -> Result<bool> {
    any_step(plan, |step| {
        let LogicalPlan::Window(window) = step else { return Ok(false) };
        let mut below = &*window.input;
        while let LogicalPlan::Filter(filter) = below {
            below = &filter.input;
        }
        let LogicalPlan::Aggregate(it) = below else { return Ok(false) };
        Ok(matches!(it.group_expr[..], [Expr::GroupingSet(_)]) && has_keys(&it.input))
    })
}

/// The same plan, with no key at all.
pub fn without_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forget = |mut step| {
        own_schema(&mut step)
            .map(|it| set_keys(it, FunctionalDependencies::empty()))
            .transpose()?;
        Ok(Transformed::yes(step))
    };
    Ok(plan.transform_up_with_subqueries(forget)?.data)
}

pub fn has_keys(plan: &LogicalPlan) -> bool {
    !plan.schema().functional_dependencies().is_empty()
}

fn any_step(plan: &LogicalPlan, is_it: impl Fn(&LogicalPlan) -> Result<bool>) -> Result<bool> {
    Ok(plan.apply_with_subqueries(|step| Ok(if is_it(step)? { Stop } else { Continue }))? == Stop)
}

/// The keys of each kept subquery so far.
type Kept = HashMap<MaterializedCteId, FunctionalDependencies>;

fn mend_all(plan: LogicalPlan, kept: &mut Kept) -> Result<LogicalPlan> {
    if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mut named)) = plan {
        named.cte = mend_all(Arc::unwrap_or_clone(named.cte), kept)?.into();
        kept.insert(named.id, named.cte.schema().functional_dependencies().clone());
        named.continuation = mend_all(Arc::unwrap_or_clone(named.continuation), kept)?.into();
        return Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(named)));
    }
    let mut below = |input| mend_all(input, kept).map(Transformed::yes);
    let step = plan.map_subqueries(&mut below)?.data.map_children(below)?.data;
    mend(step, kept)
}

/// Works a step's keys out again from those of its inputs, and changes nothing else.
fn mend(mut step: LogicalPlan, kept: &Kept) -> Result<LogicalPlan> {
    if !has_keys(&step) || own_schema(&mut step).is_none() {
        return Ok(step);
    }
    let keys = match step.clone().recompute_schema() {
        Ok(LogicalPlan::Aggregate(aggregate)) => true_keys(&aggregate)?,
        Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))) => {
            kept.get(&scan.id).unwrap_or(scan.schema.functional_dependencies()).clone()
        }
        Ok(fresh) => fresh.schema().functional_dependencies().clone(),
        Err(_) => FunctionalDependencies::empty(),
    };
    if let Some(schema) = own_schema(&mut step) {
        // Between two rules, a step may have other columns than its inputs now give it.
        let fits = keys.is_valid(schema.fields().len());
        set_keys(schema, if fits { keys } else { FunctionalDependencies::empty() })?;
    }
    Ok(step)
}

fn set_keys(schema: &mut DFSchemaRef, keys: FunctionalDependencies) -> Result<()> {
    *schema = Arc::new((**schema).clone().with_functional_dependencies(keys)?);
    Ok(())
}

/// None for a step that only shows the schema of its input, or that takes no keys from one.
fn own_schema(step: &mut LogicalPlan) -> Option<&mut DFSchemaRef> {
    match step {
        LogicalPlan::Aggregate(it) => Some(&mut it.schema),
        LogicalPlan::AsOfJoin(it) => Some(&mut it.schema),
        LogicalPlan::Distinct(Distinct::On(it)) => Some(&mut it.schema),
        LogicalPlan::Join(it) => Some(&mut it.schema),
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) => Some(&mut it.schema),
        LogicalPlan::Projection(it) => Some(&mut it.schema),
        LogicalPlan::SubqueryAlias(it) => Some(&mut it.schema),
        LogicalPlan::Unnest(it) => Some(&mut it.schema),
        LogicalPlan::Window(it) => Some(&mut it.schema),
        _ => None,
    }
}

/// Some of the columns that are grouped by are a key only if they decide all the others.
fn true_keys(aggregate: &Aggregate) -> Result<FunctionalDependencies> {
    let (input, claimed) = (aggregate.input.schema(), aggregate.schema.functional_dependencies());
    if claimed.is_empty() {
        return Ok(claimed.clone());
    }
    let groups = grouping_set_to_exprlist(&aggregate.group_expr)?;
    let columns = Vec::from_iter(groups.iter().map(|it| passthrough_field_index(it, input)));
    let holds = |key: &&FunctionalDependence| {
        let given = key.source_indices.iter().map(|at| columns.get(*at).copied().flatten());
        let decided = get_target_functional_dependencies(input, &Vec::from_iter(given));
        let is_decided = |column| decided.as_ref().is_some_and(|all| all.contains(&column));
        let mut all = columns.iter().enumerate();
        all.all(|(at, column)| key.source_indices.contains(&at) || column.is_some_and(is_decided))
    };
    let mut keys = Vec::from_iter(claimed.iter().filter(holds).cloned());
    if keys.len() < claimed.len() {
        let fields = aggregate.schema.fields();
        let may_be_null = fields.iter().take(columns.len()).any(|field| field.is_nullable());
        let (source, target) = ((0..columns.len()).collect(), (0..fields.len()).collect());
        let whole = FunctionalDependence::new(source, target, may_be_null);
        keys.push(
            whole.with_mode(Dependency::Single).with_null_equality(NullEquality::NullEqualsNull),
        );
    }
    Ok(FunctionalDependencies::new(keys))
}
