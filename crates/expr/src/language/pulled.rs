//! The columns that a subquery compares with the row around it, each under a name of its own.
//!
//! DataFusion makes a join of such a subquery. It pulls those conditions up, adds their columns to
//! the subquery's result, and finds them there by their names alone. So `a.id` would be taken for
//! `b.id`, for a cast of itself, or for the `a.id` of another part of the subquery.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::expr_rewriter::replace_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, LogicalPlanBuilder, MaterializedCte, MaterializedCtePlan,
    SubqueryAlias,
};
use datafusion::optimizer::decorrelate_lateral_join::DecorrelateLateralJoin;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

use super::keys::{check_scalars, equated, name_keys};
use super::repeated::name_repeats;

/// It runs just before the rules that make the joins, since others move conditions and drop names.
#[derive(Debug)]
pub struct NamePulled;

impl OptimizerRule for NamePulled {
    fn name(&self) -> &str {
        "name_pulled_columns"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let named = plan.transform_down_with_subqueries(|plan| {
            check_scalars(&plan)?;
            let LogicalPlan::Subquery(subquery) = plan else {
                let named = name_repeats(plan, config.alias_generator())?;
                return named.transform_data(apart_from_left);
            };
            let keyed = (*subquery.subquery).clone().transform_up(with_keys)?;
            let mut names = Names::of(&keyed.data, config.alias_generator())?;
            let mut named = keyed.transform_data(|plan| names.give(plan, false))?;
            if named.data.schema().fields().len() > subquery.subquery.schema().fields().len() {
                let rows = LogicalPlanBuilder::new(named.data);
                named.data = rows.project(columns(&subquery.subquery))?.build()?;
            }
            Ok(named.update_data(|it| LogicalPlan::Subquery(subquery.with_plan(Arc::new(it)))))
        });
        named?.transform_data(|plan| plan.transform_up_with_subqueries(|it| join_held(it, config)))
    }
}

/// DataFusion makes no join of a subquery that holds rows with a lateral join among them, since it
/// takes that to read the outer row. So such a lateral join is made a plain one first.
fn join_held(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(held)) = plan else {
        return Ok(Transformed::no(plan));
    };
    let rows = Arc::unwrap_or_clone(held.cte);
    let rows = rows.transform_down(|it| DecorrelateLateralJoin::new().rewrite(it, config))?;
    Ok(rows.update_data(|rows| {
        let held = MaterializedCte { cte: rows.into(), ..held };
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(held))
    }))
}

/// A condition may have become an equation only when it was simplified.
fn with_keys(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let was_filter = matches!(plan, LogicalPlan::Filter(_));
    let plan = name_keys(plan)?;
    let is_changed = was_filter && !matches!(plan, LogicalPlan::Filter(_));
    Ok(Transformed::new_transformed(plan, is_changed))
}

/// In the `ON` of a lateral join, DataFusion takes `a.id` for the subquery's, if that reads a table
/// `a` too. So such a subquery's tables are hidden behind its own name.
fn apart_from_left(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
    if let (Some(on), LogicalPlan::SubqueryAlias(right)) = (&join.filter, &*join.right)
        && let LogicalPlan::Subquery(lateral) = &*right.input
        && lateral.subquery.exists(|it| Ok(shares_a_name(on, &join.left, it)))?
    {
        let hidden = LogicalPlanBuilder::new_from_arc(lateral.subquery.clone());
        let hidden = hidden.alias(right.alias.clone())?.build()?;
        let hidden = LogicalPlanBuilder::new(hidden.clone()).project(columns(&hidden))?.build()?;
        let lateral = LogicalPlan::Subquery(lateral.with_plan(hidden.into()));
        let right = SubqueryAlias::try_new(lateral.into(), right.alias.clone())?;
        join.right = LogicalPlan::SubqueryAlias(right).into();
        return Ok(Transformed::yes(LogicalPlan::Join(join)));
    }
    Ok(Transformed::no(LogicalPlan::Join(join)))
}

fn shares_a_name(on: &Expr, left: &LogicalPlan, inner: &LogicalPlan) -> bool {
    let is_of_both = |it| left.schema().has_column(it) && inner.schema().has_column(it);
    on.column_refs().into_iter().any(is_of_both)
}

/// What a subquery has that a pulled column might be taken for.
struct Names<'a> {
    /// The pulled columns, once for each filter.
    pulled: Vec<Column>,
    /// What is computed above those filters, by name, and what is read of the outer row.
    others: Vec<(String, Expr)>,
    /// What the first column is made of. `x IN (SELECT id ... WHERE id = x)` would lose its
    /// condition as a repeat of the `IN`, even below a window or grouping sets.
    sought: Vec<Column>,
    /// Whether a filter is under a table's name, which then is given to its columns too.
    has_alias: bool,
    /// Each column that has been copied, and its copy.
    copies: Vec<(Column, Column)>,
    /// The copies that have one value for each outer row.
    fixed: Vec<String>,
    aliases: &'a AliasGenerator,
}

impl<'a> Names<'a> {
    fn of(plan: &LogicalPlan, aliases: &'a AliasGenerator) -> Result<Self> {
        let has_columns = !plan.schema().fields().is_empty();
        let first = has_columns.then(|| plan.head_output_expr().ok()?).flatten();
        let mut names = Self {
            pulled: Vec::new(),
            sought: first.iter().flat_map(Expr::column_refs).cloned().collect(),
            others: Vec::new(),
            has_alias: false,
            copies: Vec::new(),
            fixed: Vec::new(),
            aliases,
        };
        names.learn(plan)?;
        Ok(names)
    }

    /// Tells whether anything is pulled out of this plan.
    fn learn(&mut self, plan: &LogicalPlan) -> Result<bool> {
        let (mut is_above, mut values) = (false, &[][..]);
        for input in plan.inputs().into_iter().filter(|_| !matches!(plan, LogicalPlan::Subquery(_)))
        {
            is_above |= self.learn(input)?;
        }
        match plan {
            LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => {
                self.pulled.extend(pulled_by(filter));
                filter.predicate.apply(|part| {
                    if let Expr::OuterReferenceColumn(_, column) = part {
                        self.others.push((column.flat_name(), part.clone()));
                    }
                    Ok(TreeNodeRecursion::Continue)
                })?;
                return Ok(true);
            }
            LogicalPlan::Projection(it) if is_above => values = &it.expr,
            LogicalPlan::Aggregate(it) if is_above => values = &it.group_expr,
            LogicalPlan::SubqueryAlias(_) => self.has_alias |= is_above,
            _ => {}
        }
        self.others.extend(values.iter().map(|it| (it.qualified_name().1, it.clone())));
        Ok(is_above)
    }

    fn may_be_mistaken(&self, column: &Column) -> bool {
        let names = [column.name.clone(), column.flat_name()];
        let is_like =
            |(name, it): &(String, Expr)| names.contains(name) && it.try_as_col() != Some(column);
        self.has_alias
            || self.sought.contains(column)
            || self.pulled.iter().filter(|it| it.name == column.name).count() > 1
            || self.others.iter().any(is_like)
    }

    fn give(&mut self, plan: LogicalPlan, is_joined: bool) -> Result<Transformed<LogicalPlan>> {
        // Nothing is pulled out of a union, whose inputs must keep their number of columns.
        let is_closed = matches!(plan, LogicalPlan::Subquery(_) | LogicalPlan::Union(_));
        if self.pulled.is_empty() || is_closed {
            return Ok(Transformed::no(plan));
        }
        let are_joined = is_joined || matches!(plan, LogicalPlan::Join(_));
        let mut plan = plan.map_children(|input| self.give(input, are_joined))?;
        if plan.transformed {
            plan.data = self.with_copies(plan.data, is_joined).recompute_schema()?;
        }
        plan.transform_data(|plan| match &plan {
            LogicalPlan::Filter(filter) => {
                Ok(self.renamed(filter)?.map_or(Transformed::no(plan), Transformed::yes))
            }
            _ => Ok(Transformed::no(plan)),
        })
    }

    /// The same rows, by a filter that reads copies of the columns that need them.
    fn renamed(&mut self, filter: &Filter) -> Result<Option<LogicalPlan>> {
        let old =
            Vec::from_iter(pulled_by(filter).into_iter().filter(|it| self.may_be_mistaken(it)));
        if old.is_empty() {
            return Ok(None);
        }
        let name = |_| Column::new_unqualified(self.aliases.next("@pulled"));
        let new = Vec::from_iter(old.iter().map(name));
        self.copies.extend(old.iter().cloned().zip(new.iter().cloned()));
        let changes = HashMap::from_iter(old.iter().zip(&new));
        let terms = split_conjunction(&filter.predicate).into_iter().cloned();
        let terms =
            terms.map(|it| if it.contains_outer() { replace_col(it, &changes) } else { Ok(it) });
        let predicate = conjunction(terms.collect::<Result<Vec<_>>>()?).unwrap_or_default();
        let terms = split_conjunction(&filter.predicate).into_iter();
        let fixed = terms.filter_map(|it| changes.get(equated(it, filter.input.schema())?));
        self.fixed.extend(fixed.map(|it| it.name.clone()));
        let copies =
            old.iter().zip(&new).map(|(old, new)| Expr::from(old.clone()).alias(&new.name));
        let rows = LogicalPlanBuilder::new_from_arc(filter.input.clone());
        rows.project(columns(&filter.input).chain(copies))?.filter(predicate)?.build().map(Some)
    }

    /// Passes the copies on. DataFusion would too, but not from a side of a join.
    fn with_copies(&self, mut plan: LogicalPlan, is_joined: bool) -> LogicalPlan {
        let (values, input, are_keys) = match &mut plan {
            LogicalPlan::Projection(it) => (&mut it.expr, &it.input, false),
            LogicalPlan::Aggregate(it) => (&mut it.group_expr, &it.input, true),
            _ => return plan,
        };
        for column in input.schema().columns() {
            let copied = self.copies.iter().find(|(_, copy)| copy.name == column.name);
            let Some((old, _)) = copied else { continue };
            // Neither the copy of a key nor a fixed value splits a group.
            let is_plain = values.first().is_some_and(|it| !matches!(it, Expr::GroupingSet(_)));
            let is_fixed = is_joined && is_plain && self.fixed.contains(&column.name);
            let is_passed = !are_keys || values.contains(&old.clone().into()) || is_fixed;
            // A scalar subquery may be grouped only by what its filter reads.
            if are_keys && makes(input, &column) {
                let copy =
                    Expr::from(column.clone()).alias_qualified(old.relation.clone(), &old.name);
                let keys = values.iter_mut().filter(|it| it.try_as_col() == Some(old));
                keys.for_each(|key| *key = copy.clone());
            }
            values.extend(is_passed.then(|| column.into()));
        }
        plan
    }
}

/// Whether this is the very filter that a copy was made for.
fn makes(plan: &LogicalPlan, copy: &Column) -> bool {
    matches!(plan, LogicalPlan::Filter(it) if it.predicate.column_refs().contains(copy))
}

fn columns(plan: &LogicalPlan) -> impl Iterator<Item = Expr> + use<> {
    plan.schema().columns().into_iter().map(Expr::Column)
}

fn pulled_by(filter: &Filter) -> BTreeSet<Column> {
    let terms = split_conjunction(&filter.predicate).into_iter().filter(|it| it.contains_outer());
    terms.flat_map(Expr::column_refs).cloned().collect()
}
