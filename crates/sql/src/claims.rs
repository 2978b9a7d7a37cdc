//! The keys that an `UPDATE`, a `DELETE` or a `MERGE` names, whether or not its table has them.
//!
//! The planner has turned `IN (SELECT ...)`, `EXISTS`, `USING` and `ON` into joins. The filters and
//! joins above the target are read back as conditions on its columns, in which a placeholder stands
//! for each column of another side. Those sides are then run for the values that a key must equal.

use std::collections::BTreeMap;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, ident, lit,
    placeholder, try_cast,
};
use futures::TryStreamExt;
use ledgerline::{Error, Named, Result};
use ledgerline_data::Shape;
use ledgerline_expr::{NamedKeys, Sought, filter_for};

use crate::change::TARGET;
use crate::engine::Engine;
use crate::failed;

/// Lists and joins multiply. A statement claims this many keys, and a few for each row that it joins.
const MOST_KEYS: usize = 4 << 20;
const KEYS_PER_ROW: usize = 4;

/// The plan must be optimized. This runs the other side of each join on the key once more.
pub async fn named_keys(plan: &LogicalPlan, shape: &Shape, engine: &Engine) -> Result<Named> {
    let mut found = Conditions::default();
    // The values that are written say nothing of the keys, and each would repeat every condition.
    let mut chosen = plan;
    while let LogicalPlan::Projection(values) = chosen {
        chosen = &values.input;
    }
    found.columns_of(chosen).map_err(failed)?;
    let mut hashes = Vec::new();
    for more in std::iter::once(None).chain(found.optional.iter().map(Some)) {
        let named = NamedKeys::new(shape, found.required.iter().chain(more));
        let is_listed = match found.list(&named, engine, &mut hashes).await {
            // A value cannot be worked out apart from the statement, which may never need it.
            Err(Error::InvalidInput(_)) => false,
            result => result?,
        };
        if !is_listed {
            let all = found.required.iter().cloned().reduce(Expr::and).unwrap_or(lit(true));
            return Ok(Named::Within(filter_for(shape, &all)));
        }
    }
    Ok(Named::Keys(hashes))
}

/// What a plan asks of its target's rows.
#[derive(Default)]
struct Conditions<'a> {
    required: Vec<Expr>,
    /// Those of outer joins, which look for a row and do without it.
    optional: Vec<Expr>,
    sides: Vec<&'a LogicalPlan>,
    /// The side and the column that each placeholder stands for.
    placeholders: BTreeMap<String, (usize, Column)>,
}

impl<'a> Conditions<'a> {
    /// Notes the conditions of a plan, and gives its columns in their terms. None if it lacks the target.
    fn columns_of(&mut self, plan: &'a LogicalPlan) -> Planned<Option<Vec<Expr>>> {
        let mut below = None;
        for (place, input) in plan.inputs().into_iter().enumerate() {
            below = below.or(self.columns_of(input)?.map(|columns| (place, input, columns)));
        }
        let Some((place, input, columns)) = below else {
            let is_target =
                matches!(plan, LogicalPlan::TableScan(it) if it.table_name.table() == TARGET);
            let names = plan.schema().fields().iter().map(|field| ident(field.name()));
            return Ok(is_target.then(|| names.collect()));
        };
        let scope = [(&**input.schema(), &columns[..])];
        Ok(Some(match plan {
            LogicalPlan::SubqueryAlias(_) => columns,
            LogicalPlan::Filter(filter) => {
                self.required.push(restate(&filter.predicate, &scope)?);
                columns
            }
            LogicalPlan::Projection(projection) => {
                let restated =
                    projection.expr.iter().map(|it| restate(it, &scope).map(Expr::unalias));
                restated.collect::<Planned<_>>()?
            }
            LogicalPlan::Join(join) => self.join(join, place == 0, &columns)?,
            _ => Vec::from_iter(
                plan.schema().columns().iter().map(|it| find(it, &scope).unwrap_or_else(unknown)),
            ),
        }))
    }

    fn join(&mut self, join: &'a Join, is_left: bool, columns: &[Expr]) -> Planned<Vec<Expr>> {
        let (own, other) =
            if is_left { (&join.left, &join.right) } else { (&join.right, &join.left) };
        let mut others = Vec::new();
        for column in other.schema().columns() {
            let id = format!("${}", self.placeholders.len());
            others.push(placeholder(&id));
            self.placeholders.insert(id, (self.sides.len(), column));
        }
        self.sides.push(other);
        let scope = [(&**own.schema(), columns), (&**other.schema(), &others[..])];
        let pairs = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let on = pairs.chain(join.filter.clone()).reduce(Expr::and).unwrap_or(lit(true));
        let on = restate(&on, &scope)?;
        match (join.join_type, is_left) {
            (
                JoinType::LeftAnti | JoinType::RightAnti | JoinType::LeftMark | JoinType::RightMark,
                _,
            ) => {}
            (JoinType::Full, _) | (JoinType::Left, true) | (JoinType::Right, false) => {
                self.optional.push(on.clone());
            }
            _ => self.required.push(on.clone()),
        }
        // The one column that is neither side's is a mark, which says whether a row has a match.
        let columns = join.schema.columns();
        Ok(columns.iter().map(|it| find(it, &scope).unwrap_or_else(|| on.clone())).collect())
    }

    /// Adds the hashes of some keys. False if they are too many.
    async fn list(
        &self,
        named: &NamedKeys<'_>,
        engine: &Engine,
        hashes: &mut Vec<u128>,
    ) -> Result<bool> {
        if named.are_too_many() {
            return Ok(false);
        }
        hashes.extend(named.hashes());
        let mut room = MOST_KEYS;
        for sought in named.sought() {
            let Some((values, sides)) = self.query(&sought).map_err(failed)? else {
                return Ok(false);
            };
            let mut batches = engine.run_optimized(&values).await?;
            while let Some(rows) = batches.try_next().await.map_err(failed)? {
                room += if sides == 1 { rows.num_rows() * KEYS_PER_ROW } else { 0 };
                let Some(left) = room.checked_sub(rows.num_rows() * sought.per_row()) else {
                    return Ok(false);
                };
                room = left;
                hashes.extend(sought.hashes_with(&rows));
            }
        }
        Ok(true)
    }

    /// A query for the values that are sought, and how many sides it multiplies. None if one value
    /// takes several sides to tell.
    fn query(&self, sought: &Sought<'_>) -> Planned<Option<(LogicalPlan, usize)>> {
        let mut by_side = BTreeMap::<_, Vec<_>>::new();
        for (value, name, kind) in sought.values() {
            let mut sides = Vec::new();
            let value = value.clone().transform_up(|expr| {
                let Expr::Placeholder(it) = &expr else { return Ok(Transformed::no(expr)) };
                let Some((side, column)) = self.placeholders.get(&it.id) else {
                    return Ok(Transformed::no(expr));
                };
                sides.push(*side);
                Ok(Transformed::yes(Expr::Column(column.clone())))
            })?;
            if sides.iter().any(|side| *side != sides[0]) {
                return Ok(None);
            }
            by_side.entry(sides.pop()).or_default().push((name, try_cast(value.data, kind)));
        }
        let (count, mut all) = (by_side.len(), None::<LogicalPlanBuilder>);
        for (side, values) in by_side {
            let names = Vec::from_iter(values.iter().map(|(name, _)| ident(*name)));
            let present = names.iter().cloned().map(Expr::is_not_null).fold(lit(true), Expr::and);
            let rows =
                side.map_or(LogicalPlanBuilder::empty(true), |it| self.sides[it].clone().into());
            let mut rows = rows
                .project(values.into_iter().map(|(name, it)| it.alias(name)))?
                .filter(present)?;
            if count > 1 || sought.per_row() > 1 {
                rows = rows.aggregate(names, Vec::<Expr>::new())?;
            }
            all = Some(match all {
                Some(earlier) => earlier.cross_join(rows.build()?)?,
                None => rows,
            });
        }
        all.map(|all| Ok((all.build()?, count))).transpose()
    }
}

/// The columns of some inputs, each with what it stands for.
type Scope<'a> = [(&'a DFSchema, &'a [Expr])];

fn find(column: &Column, scope: &Scope<'_>) -> Option<Expr> {
    scope.iter().find_map(|(schema, all)| all.get(schema.maybe_index_of_column(column)?).cloned())
}

fn restate(expr: &Expr, scope: &Scope<'_>) -> Planned<Expr> {
    let restated = expr.clone().transform_up(|expr| match expr {
        Expr::Column(column) => Ok(Transformed::yes(find(&column, scope).unwrap_or_else(unknown))),
        other => Ok(Transformed::no(other)),
    });
    by_branch(restated?.data)
}

/// A change keeps the rows whose `CASE` gives a branch's number. That is true only if one of the
/// branches' conditions is, and those of a merge may name a part of the key.
fn by_branch(condition: Expr) -> Planned<Expr> {
    let restated = condition.transform_up(|expr| {
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::GtEq, .. }) = &expr
            && let Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) = &**left
            && let Some(any) =
                when_then_expr.iter().map(|(when, _)| (**when).clone()).reduce(Expr::or)
        {
            return Ok(Transformed::yes(expr.and(any)));
        }
        Ok(Transformed::no(expr))
    });
    Ok(restated?.data)
}

/// A column that no table has.
fn unknown() -> Expr {
    ident("")
}
