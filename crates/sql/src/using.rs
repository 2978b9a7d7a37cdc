//! `JOIN ... USING` and `NATURAL JOIN`, whose shared column has the value of whichever side is there.
//!
//! DataFusion has no such column. A bare `id` is the left side's, and `*` takes that of the table
//! whose name sorts first, so an outer join gives nulls. Here the join gains a third column: `id` of
//! a table called `(a, b)`, which is first by place and is made first by name. `a.id` and `b.id` stay as they are.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::{
    Column, JoinConstraint, JoinType, NullEquality, Result, TableReference, plan_err,
};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::expr_rewriter::normalize_col;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::utils::expand_wildcard;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{
    self, JoinOperator, SetExpr, TableFactor, TableWithJoins, VisitorMut,
};
use ledgerline::Error;
use ledgerline_expr::walk;

use crate::shared::{Offer, Offered};
use crate::sorting::select_of;
use crate::tables::alias_of;
use crate::{twins, wildcards};

/// Puts brackets around each such join, since a [`RelationPlanner`] is shown no other joins, and
/// helps the planner to find the columns that they share by their bare names.
pub fn prepare(statement: &mut ast::Statement) -> ledgerline::Result<()> {
    let mut prepare = Prepare::default();
    walk::visit_mut(statement, &mut prepare).break_value().map_or(Ok(()), Err)?;
    wildcards::prepare(statement, prepare.unnamed)
}

#[derive(Default)]
struct Prepare {
    /// How many subqueries have been given a name.
    unnamed: usize,
}

impl VisitorMut for Prepare {
    type Break = Error;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        select.from.iter_mut().for_each(|from| nest(from, &mut self.unnamed));
        Offer::of(sharings(select)).within(select);
        twins::group(select, &None)
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let offered = select_of(&query.body).map_or(Vec::new(), sharings);
        match &mut *query.body {
            _ if offered.is_empty() || query.order_by.is_none() => {}
            // Outside of brackets, an order would see only the result's columns.
            SetExpr::Query(inner) => {
                inner.order_by = query.order_by.take();
                inner.limit_clause = query.limit_clause.take();
                return self.post_visit_query(inner);
            }
            _ => Offer::of(offered).within_order(&mut query.order_by),
        }
        if let SetExpr::Select(select) = &mut *query.body {
            twins::group(select, &query.order_by)?;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            nest(table_with_joins, &mut self.unnamed);
        }
        ControlFlow::Continue(())
    }
}

fn nest(from: &mut TableWithJoins, unnamed: &mut usize) {
    for join in std::mem::take(&mut from.joins) {
        from.joins.push(join);
        if Sharing::at_end(from).is_some() {
            name_subqueries(from, unnamed);
            from.relation = nested(from.clone());
            from.joins.clear();
        }
    }
}

/// A column of no table would sort before the shared one.
pub fn name_subqueries(from: &mut TableWithJoins, unnamed: &mut usize) {
    let joined = from.joins.iter_mut().map(|join| &mut join.relation);
    for factor in std::iter::once(&mut from.relation).chain(joined) {
        match factor {
            TableFactor::Derived { alias: alias @ None, .. } => {
                *unnamed += 1;
                *alias = Some(alias_of(&format!("?{unnamed}")));
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                name_subqueries(table_with_joins, unnamed);
            }
            _ => {}
        }
    }
}

fn nested(joins: TableWithJoins) -> TableFactor {
    TableFactor::NestedJoin { table_with_joins: joins.into(), alias: None }
}

/// The joins whose shared columns a query may name.
fn sharings(select: &ast::Select) -> Vec<Offered> {
    let joins = joins(&select.from).into_iter().filter_map(Sharing::at_end);
    joins.map(|it| Offered { table: it.table, names: it.names }).collect()
}

/// Pairs of a query's tables whose columns of this name, if both have one, are the same: a join's,
/// and the one that it takes the column from.
pub fn same_in(select: &ast::Select, name: &str) -> Vec<[String; 2]> {
    let pairs = joins(&select.from).into_iter().filter_map(|from| {
        let table = Sharing::at_end(from)?.table;
        Some(sources(from, name).into_iter().map(move |source| [table.clone(), source]))
    });
    pairs.flatten().collect()
}

/// The tables of which any that has this name gives these joins their column of it.
fn sources(from: &TableWithJoins, name: &str) -> Vec<String> {
    let has = |it: &Sharing| it.names.as_ref().is_none_or(|it| it.iter().any(|it| it == name));
    let is_nested = |it: &TableFactor| matches!(it, TableFactor::NestedJoin { alias: None, .. });
    let side = |relation: &TableFactor, joins: &[ast::Join]| {
        sources(&TableWithJoins { relation: relation.clone(), joins: joins.to_vec() }, name)
    };
    match (Sharing::at_end(from).filter(has).map(|it| it.kind), &from.relation, &from.joins[..]) {
        (Some(JoinType::Full), ..) => Vec::new(),
        (Some(JoinType::Right), _, [.., last]) => side(&last.relation, &[]),
        (Some(_), first, [others @ .., _]) => side(first, others),
        (_, TableFactor::NestedJoin { table_with_joins, alias: None }, []) => {
            sources(table_with_joins, name)
        }
        _ if factors(from).any(is_nested) => Vec::new(),
        _ => table_names(from),
    }
}

/// All the joins whose tables a query may name.
pub fn joins(from: &[TableWithJoins]) -> Vec<&TableWithJoins> {
    let (mut unseen, mut found) = (Vec::from_iter(from), Vec::new());
    while let Some(from) = unseen.pop() {
        found.push(from);
        for factor in factors(from) {
            if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
                unseen.push(table_with_joins);
            }
        }
    }
    found
}

pub fn factors(from: &TableWithJoins) -> impl Iterator<Item = &TableFactor> {
    std::iter::once(&from.relation).chain(from.joins.iter().map(|join| &join.relation))
}

/// A join that shares columns between its sides.
#[derive(Clone, PartialEq)]
pub struct Sharing {
    kind: JoinType,
    /// The columns of `USING`. A natural join has none.
    pub names: Option<Vec<String>>,
    /// The table that the shared columns are said to be of.
    table: String,
    /// What the statement calls the tables that are joined.
    pub tables: Vec<String>,
}

impl Sharing {
    /// The last of these joins, if it shares columns.
    pub fn at_end(from: &TableWithJoins) -> Option<Self> {
        let (kind, constraint) = match &from.joins.last()?.join_operator {
            JoinOperator::Join(it) | JoinOperator::Inner(it) => (JoinType::Inner, it),
            JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (JoinType::Left, it),
            JoinOperator::Right(it) | JoinOperator::RightOuter(it) => (JoinType::Right, it),
            JoinOperator::FullOuter(it) => (JoinType::Full, it),
            _ => return None,
        };
        let names = match constraint {
            ast::JoinConstraint::Using(names) => Some(names.iter().map(plain).collect()),
            ast::JoinConstraint::Natural => None,
            _ => return None,
        };
        let tables = table_names(from);
        let mut table = format!("({})", tables.join(", "));
        if tables.iter().any(|name| *name < table) {
            table.insert(0, '\u{1}');
        }
        Some(Self { kind, names, table, tables })
    }

    fn plan(self, left: LogicalPlan, right: LogicalPlan) -> Result<LogicalPlan> {
        let mut names = self.names.unwrap_or_else(|| {
            let names = left.schema().fields().iter().map(|field| field.name().clone());
            names.filter(|name| right.schema().has_column_with_unqualified_name(name)).collect()
        });
        names.sort();
        names.dedup();
        if names.is_empty() {
            return plan_err!("the two sides of this NATURAL JOIN have no column in common");
        }
        let key = |name, side| normalize_col(Column::new_unqualified(name).into(), side);
        let keys = names.iter().map(|name| Ok((key(name, &left)?, key(name, &right)?)));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let equal = keys.iter().cloned().map(|(one, other)| one.eq(other));
        let joined = LogicalPlanBuilder::new(left).join_on(right, self.kind, equal)?;
        let (table, mut values) = (TableReference::bare(self.table), Vec::new());
        for column in joined.schema().columns() {
            if let Some((one, other)) = keys.iter().find(|it| it.0.try_as_col() == Some(&column)) {
                let value = match self.kind {
                    JoinType::Full => coalesce(vec![one.clone(), other.clone()]),
                    JoinType::Right => other.clone(),
                    _ => one.clone(),
                };
                values.push(value.alias_qualified(Some(table.clone()), &column.name));
            }
            let of = column.relation.as_ref().map_or("", TableReference::table);
            let was_shared = is_shared(of) && !self.tables.iter().any(|it| it == of);
            if names.contains(&column.name) && was_shared {
                continue;
            } else if names.contains(&column.name) && of <= table.table() {
                return plan_err!("give each side of this join a plain name");
            }
            values.push(column.into());
        }
        mark(joined.project(values)?.build()?, &names)
    }
}

/// Whether this is a table that shared columns are said to be of.
pub fn is_shared(table: &str) -> bool {
    table.starts_with(['(', '\u{1}'])
}

pub fn table_names(from: &TableWithJoins) -> Vec<String> {
    let names = factors(from).flat_map(|factor| match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => vec![alias.name.value.clone()],
        TableFactor::Table { name, .. } => vec![plain(name)],
        TableFactor::NestedJoin { table_with_joins, .. } => table_names(table_with_joins),
        _ => vec!["?".to_owned()],
    });
    names.collect()
}

pub fn plain(name: &ast::ObjectName) -> String {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)] => name.value.clone(),
        _ => name.to_string(),
    }
}

#[derive(Debug)]
pub struct UsingPlanner;

impl RelationPlanner for UsingPlanner {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let planned =
            |plan, alias| Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()));
        match relation {
            // Under one name, a join has only the columns that `*` gives.
            TableFactor::NestedJoin { table_with_joins, alias: alias @ Some(_) } => {
                let plan = context.plan(nested(*table_with_joins))?;
                let columns = expand_wildcard(plan.schema(), &plan, None)?;
                planned(LogicalPlanBuilder::new(plan).project(columns)?.build()?, alias)
            }
            TableFactor::NestedJoin { table_with_joins: mut from, .. } => {
                let sharing = Sharing::at_end(&from);
                let Some((sharing, last)) = sharing.and_then(|it| Some((it, from.joins.pop()?)))
                else {
                    return Ok(RelationPlanning::Original(nested(*from).into()));
                };
                let (left, right) = (context.plan(nested(*from))?, context.plan(last.relation)?);
                planned(sharing.plan(left, right)?, None)
            }
            other => Ok(RelationPlanning::Original(other.into())),
        }
    }
}

/// Tells the planner that all columns of each of these names are one. It learns that only from the
/// keys of a join, so this is a join with nothing, which [`unmarked`] takes away again.
fn mark(plan: LogicalPlan, names: &[String]) -> Result<LogicalPlan> {
    let columns = plan.schema().columns().into_iter().filter(|it| names.contains(&it.name));
    let on = Vec::from_iter(columns.map(|it| (Expr::from(it.clone()), Expr::from(it))));
    let (plan, nothing) = (Arc::new(plan), Arc::new(LogicalPlanBuilder::empty(true).build()?));
    let (kind, constraint) = (JoinType::Inner, JoinConstraint::Using);
    let nulls = NullEquality::NullEqualsNothing;
    Join::try_new(plan, nothing, on, None, kind, constraint, nulls, false).map(LogicalPlan::Join)
}

/// The plan within a mark, or any other plan as it is.
pub fn unmarked(plan: LogicalPlan) -> LogicalPlan {
    match plan {
        LogicalPlan::Join(Join { left, right, join_constraint: JoinConstraint::Using, .. })
            if right.schema().fields().is_empty() =>
        {
            Arc::unwrap_or_clone(left)
        }
        other => other,
    }
}
