//! DataFusion's rules that move conditions and limits towards the tables, kept from where they go
//! wrong, and those that go by keys, kept from false ones.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Projection};
use datafusion::optimizer::eliminate_duplicated_expr::EliminateDuplicatedExpr;
use datafusion::optimizer::eliminate_join::EliminateJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::unique::{has_keys, without_false_keys};
use super::zeros::tells_zeros_apart;

/// Below a projection, a column's name gives way to its value. If each of a run of projections
/// names a column twice, an expression doubles at each. It may grow by this many terms.
const MOST_GROWTH: usize = 256;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
type Rewritten = Result<Transformed<LogicalPlan>>;
/// Rewrites a plan, or hands it to the rule.
type Guard = fn(LogicalPlan, &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten;

/// Puts a guard before a rule that needs one.
pub fn careful(rule: Rule) -> Rule {
    match rule.name() {
        name if name == PushDownFilter::new().name() => Arc::new(Careful(rule, conditions)),
        name if name == PushDownLimit::new().name() => Arc::new(Careful(rule, limits)),
        name if name == ExtractEquijoinPredicate::new().name() => {
            Arc::new(Careful(rule, join_keys))
        }
        name if name == EliminateJoin::new().name()
            || name == OptimizeProjections::new().name() =>
        {
            Arc::new(Careful(rule, keys_of_all))
        }
        name if name == EliminateDuplicatedExpr::new().name()
            || name == ReplaceDistinctWithAggregate::new().name() =>
        {
            Arc::new(Careful(rule, keys_of_step))
        }
        _ => rule,
    }
}

#[derive(Debug)]
struct Careful(Rule, Guard);

impl OptimizerRule for Careful {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Rewritten {
        self.1(plan, &|plan| self.0.rewrite(plan, config))
    }
}

/// For a rule that is given the whole plan, and decides on each step before it rebuilds those below.
fn keys_of_all(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    rule(without_false_keys(plan)?)
}

/// For one that is given each step, and looks at keys only to spare a sort or a `DISTINCT`.
fn keys_of_step(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Distinct(_) if has_keys(&plan) => {
            keys_of_all(plan, rule)
        }
        _ => rule(plan),
    }
}

/// The rule makes a key of each `=` of a join, though that may be one in which two nulls match.
fn join_keys(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let known = match &plan {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            if join.filter.as_ref().is_some_and(Expr::is_volatile) {
                return Ok(Transformed::no(plan));
            }
            join.on.len()
        }
        _ => return rule(plan),
    };
    Ok(rule(plan)?.update_data(|mut plan| {
        if let LogicalPlan::Join(join) = &mut plan {
            let has_values = join.on.iter().skip(known).map(|(key, _)| key.clone().is_not_null());
            join.filter = conjunction(has_values.chain(join.filter.take()));
        }
        plan
    }))
}

/// The rule copies a condition on one side's key to the other's, which may be the other zero. So it
/// is shown no keys while such a condition could tell.
fn without_copies(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let mut keys = Vec::new();
    let plan = with_join(plan, &mut |join| keys = std::mem::take(&mut join.on));
    Ok(rule(plan)?.update_data(|it| with_join(it, &mut |join| join.on = std::mem::take(&mut keys))))
}

/// Changes the join that lies below a plan's filters.
fn with_join(mut plan: LogicalPlan, change: &mut dyn FnMut(&mut Join)) -> LogicalPlan {
    match &mut plan {
        LogicalPlan::Join(join) => change(join),
        LogicalPlan::Filter(it) => it.input = with_join((*it.input).clone(), change).into(),
        _ => {}
    }
    plan
}

fn conditions(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    // The rule takes a stack of filters as one.
    let (mut input, mut terms) = (&plan, Vec::new());
    while let LogicalPlan::Filter(filter) = input {
        terms.splice(..0, split_conjunction(&filter.predicate));
        input = &filter.input;
    }
    let may_miscopy = matches!(input, LogicalPlan::Join(join) if {
        let mut all = terms.iter().copied().chain(&join.filter);
        all.any(|it| join.on.iter().any(|(left, right)| {
            tells_zeros_apart(it, [left], join.left.schema())
                || tells_zeros_apart(it, [right], join.right.schema())
        }))
    });
    let (free, held): (Vec<_>, Vec<_>) = terms.into_iter().partition(|it| may_pass(it, input));
    let Some(held) = conjunction(held.into_iter().cloned()) else {
        return if may_miscopy { without_copies(plan, rule) } else { rule(plan) };
    };
    let Some(free) = conjunction(free.into_iter().cloned()) else {
        return Ok(Transformed::no(plan));
    };
    // The optimiser comes to the lower of the two next.
    let lower = LogicalPlan::Filter(Filter::try_new(free, Arc::new(input.clone()))?);
    Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(held, lower.into())?)))
}

/// Whether a condition on a plan's rows may be left to the rule.
fn may_pass(condition: &Expr, plan: &LogicalPlan) -> bool {
    let columns = || Vec::from_iter(condition.column_refs().into_iter().cloned().map(Expr::Column));
    match plan {
        // One group may have both zeros, and must pass or fail as a whole.
        LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) | LogicalPlan::Window(_)
            if tells_zeros_apart(condition, &columns(), plan.schema()) =>
        {
            false
        }
        // A total has its row even if no row reaches it.
        LogicalPlan::Aggregate(aggregate)
            if aggregate.group_expr.iter().all(|key| matches!(key, Expr::GroupingSet(_))) =>
        {
            false
        }
        // These do not give one row for one, so a draw below them is not a draw for each of theirs.
        LogicalPlan::Aggregate(it)
            if growth(condition, &it.schema, &it.group_expr) > MOST_GROWTH =>
        {
            false
        }
        LogicalPlan::Aggregate(_)
        | LogicalPlan::Distinct(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Unnest(_) => !condition.is_volatile(),
        LogicalPlan::Projection(it) => growth(condition, &it.schema, &it.expr) <= MOST_GROWTH,
        _ => true,
    }
}

/// How many terms would be written out a second time, or more often, below a step whose first
/// columns have these values.
fn growth(condition: &Expr, schema: &DFSchema, values: &[Expr]) -> usize {
    let growth = condition.column_refs_counts().into_iter().filter_map(|(column, uses)| {
        let value = values.get(schema.maybe_index_of_column(column)?)?;
        Some((uses - 1) * count(value, |it| !matches!(it, Expr::Alias(_) | Expr::Column(_))))
    });
    growth.sum()
}

fn count(expr: &Expr, counts: impl Fn(&Expr) -> bool) -> usize {
    let mut found = 0;
    let _ = expr.apply(|part| {
        found += usize::from(counts(part));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// In search of a join, the rule writes a sort's keys out in the terms of each step below it.
fn limits(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let (mut step, mut is_sorted, mut copies) = (&plan, false, 1_usize);
    loop {
        step = match step {
            LogicalPlan::Limit(limit) if !is_sorted => &limit.input,
            LogicalPlan::Sort(sort) => {
                is_sorted = true;
                &sort.input
            }
            LogicalPlan::SubqueryAlias(alias) if is_sorted => &alias.input,
            LogicalPlan::Projection(Projection { expr, input, .. }) if is_sorted => {
                let uses = expr.iter().map(|it| count(it, |it| matches!(it, Expr::Column(_))));
                copies = copies.saturating_mul(uses.fold(1, usize::max));
                input
            }
            _ if copies > MOST_GROWTH => return Ok(Transformed::no(plan)),
            _ => return rule(plan),
        };
    }
}
