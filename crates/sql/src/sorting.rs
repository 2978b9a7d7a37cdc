//! What the names in `ORDER BY` mean.
//!
//! A name by itself is a column of the result. Within an expression it is first a column of the
//! tables, as in `SELECT -kg AS kg FROM t ORDER BY kg + 1`. The planner takes the result's there
//! too, and does not see that an expression is one that `DISTINCT` has kept. So such names are
//! hidden from it, and are looked up once the query is planned.
//!
//! It also takes any part of a key for a selected column that is printed alike, and prints neither
//! casts nor brackets. So a key is [selected](crate::sort_keys) if it can be. Any other key with
//! such a part is [refused](crate::alike).

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, TableReference, plan_err};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Projection, ScalarUDF, Volatility, create_udf,
    ident,
};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SetExpr, VisitorMut};
use ledgerline_expr::language::{call, session};
use ledgerline_expr::walk;

use crate::grouping::{self, is_aggregate};
use crate::tables::quoted;
use crate::{alike, using};

/// Stands for a name. It is given the table, which may be empty, and the column, each after an `@`.
const HIDDEN: &str = "@name";
/// The same within an aggregate or a window, where the planner may see the table's column at once.
const OF_TABLE: &str = "@column";
/// Stands for the result's column at a place. It is given nothing and that place, each after an `@`.
const PLACE: &str = "@place";
/// The same outside of a sort, where the planner may see that column at once.
const NTH: &str = "@nth";
/// Given a name and a value, it is the tables' column of that name, or else the value.
const COLUMN_OR: &str = "@column_or";

pub fn register(state: &mut SessionState) -> Result<()> {
    for name in [HIDDEN, OF_TABLE, PLACE, NTH, COLUMN_OR] {
        state.register_udf(stand_in(name, DataType::Null).into())?;
    }
    state.register_expr_planner(Arc::new(Typed))
}

pub fn stand_in(name: &str, kind: DataType) -> ScalarUDF {
    let fail = Arc::new(|_: &[_]| plan_err!("this query must be sorted by its columns' numbers"));
    create_udf(name, vec![DataType::Utf8; 2], kind, Volatility::Volatile, fail)
}

/// Gives a hidden name its type, by which the planner chooses some operators.
#[derive(Debug)]
struct Typed;

impl ExprPlanner for Typed {
    fn plan_scalar(
        &self,
        call: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let place = texts(&call.args).filter(|_| call.func.name() == NTH);
        let place = place.and_then(|(_, at)| at.parse().ok());
        if let Some(column) = place.and_then(|at| schema.iter().nth(at)) {
            return Ok(PlannerResult::Planned(Column::from(column).into()));
        }
        if let (COLUMN_OR, [name, value]) = (call.func.name(), &call.args[..]) {
            let name = name.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default();
            let may_differ = |it: &Expr| {
                use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison, Unnest};
                let has_rows = matches!(
                    it,
                    ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_) | Unnest(_)
                );
                Ok(has_rows || it.is_volatile_node())
            };
            return match the_one(&schema.qualified_fields_with_unqualified_name(name)) {
                Some(column) => Ok(PlannerResult::Planned(Column::from(column).into())),
                None if value.exists(may_differ)? => plan_err!("{name} cannot be computed twice"),
                None => Ok(PlannerResult::Planned(value.clone())),
            };
        }
        let is_ours = [HIDDEN, OF_TABLE].contains(&call.func.name());
        let Some((table, name)) = texts(&call.args).filter(|_| is_ours) else {
            return Ok(PlannerResult::Original(call));
        };
        let named = schema.qualified_fields_with_unqualified_name(name).into_iter();
        let named =
            named.filter(|(of, _)| table.is_empty() || of.is_some_and(|it| it.table() == table));
        // The columns of the result have no table.
        let (of_tables, of_result): (Vec<_>, Vec<_>) = named.partition(|(of, _)| of.is_some());
        let found = the_one(&of_tables).or(of_result.first().copied());
        Ok(PlannerResult::Planned(match call.func.name() {
            OF_TABLE if the_one(&of_tables).is_none() && !of_tables.is_empty() => {
                return plan_err!("{name} is in two tables: say whose it is");
            }
            OF_TABLE => found.map_or(ident(name), |it| Column::from(it).into()),
            _ => {
                let kind = found.map_or(DataType::Null, |(_, field)| field.data_type().clone());
                stand_in(HIDDEN, kind).call(call.args)
            }
        }))
    }
}

type Named<'a> = (Option<&'a TableReference>, &'a FieldRef);

/// What a bare name means among the columns that have it. One that a join shares comes first.
fn the_one<'a>(named: &[Named<'a>]) -> Option<Named<'a>> {
    let is_shared = |(of, _): &&Named| of.is_some_and(|it| using::is_shared(it.table()));
    let mut shared = named.iter().filter(is_shared);
    match shared.next() {
        Some(first) => shared.all(|other| other.0 == first.0).then_some(*first),
        None => named.first().copied().filter(|_| named.len() == 1),
    }
}

pub fn prepare(statement: &mut ast::Statement) -> ledgerline::Result<()> {
    walk::visit_mut(statement, &mut Prepare).break_value().map_or(Ok(()), Err)
}

struct Prepare;

impl VisitorMut for Prepare {
    type Break = ledgerline::Error;

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        if let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) =
            &mut query.order_by
        {
            keys.iter_mut().for_each(|key| unbracket_place(&mut key.expr));
        }
        if let Some(select) = select_of(&query.body)
            && !matches!(select.distinct, Some(ast::Distinct::On(_)))
            && let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) =
                &mut query.order_by
        {
            for key in keys {
                let written = key.expr.clone();
                prepare_key(&mut key.expr, select);
                hide_place(&mut key.expr, select);
                hide_taken_name(&mut key.expr, select);
                if let Err(error) = alike::check(&key.expr, &written, select) {
                    return ControlFlow::Break(error);
                }
            }
        }
        ControlFlow::Continue(())
    }
}

/// The planner would take a column's number in brackets for a constant.
fn unbracket_place(key: &mut ast::Expr) {
    if let place @ ast::Expr::Value(it) = bare(key)
        && matches!(&it.value, ast::Value::Number(number, _) if number.parse::<usize>().is_ok())
    {
        *key = place.clone();
    }
}

/// Brackets around it make no difference, unless it has an order or a limit of its own.
pub fn select_of(body: &SetExpr) -> Option<&ast::Select> {
    match body {
        SetExpr::Query(it) if it.order_by.is_none() && it.limit_clause.is_none() => {
            select_of(&it.body)
        }
        other => other.as_select(),
    }
}

/// The names that a query gives, and their values.
pub fn aliases(select: &ast::Select) -> Vec<(&ast::Ident, &ast::Expr)> {
    let mut aliases = Vec::new();
    for item in &select.projection {
        match item {
            SelectItem::ExprWithAlias { expr, alias } => aliases.push((alias, bare(expr))),
            SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
                let replaced = options.opt_replace.iter().flat_map(|it| &it.items);
                aliases.extend(replaced.map(|it| (&it.column_name, bare(&it.expr))));
            }
            _ => {}
        }
    }
    aliases
}

fn prepare_key(key: &mut ast::Expr, select: &ast::Select) {
    let has_groups = select.group_by != ast::GroupByExpr::Expressions(Vec::new(), Vec::new());
    let (aliases, mut casts) = (aliases(select), BTreeSet::new());
    for item in &select.projection {
        // The planner gives a cast the name of its column.
        if let SelectItem::UnnamedExpr(ast::Expr::Cast { expr, .. }) = item {
            casts.extend(name_of(if has_groups { expr } else { uncast(expr) }));
        }
    }
    let computed_from = keys_of_other_keys(select);
    casts.extend(computed_from.iter().map(String::as_str));
    match bare(key) {
        ast::Expr::Value(_) => return,
        ast::Expr::Identifier(name)
            if !casts.contains(&*name.value)
                || aliases.iter().any(|it| it.0.value == name.value) =>
        {
            return;
        }
        _ => {}
    }
    let mut values = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    if let Some(at) = values.position(|value| bare(value) == bare(key)) {
        *key = ast::Expr::value(ast::Value::Number((at + 1).to_string(), false));
        return;
    }
    let hides_all = select.distinct == Some(ast::Distinct::Distinct) && !has_groups;
    let _ = walk::visit_mut(key, &mut Hide { aliases, casts, hides_all, skipped: 0, in_total: 0 });
}

/// The grouped columns from which the other keys are computed, as in `GROUP BY at::DATE, at`.
/// None if a key needs any other column, since it could not be computed again.
fn keys_of_other_keys(select: &ast::Select) -> Vec<String> {
    let (ast::GroupByExpr::Expressions(keys, _), None) = (&select.group_by, &select.distinct)
    else {
        return Vec::new();
    };
    let mut keys = keys.clone();
    for key in &mut keys {
        grouping::resolve(key, &select.projection);
        let named = select.projection.iter().find_map(|item| match (item, &*key) {
            (SelectItem::ExprWithAlias { expr, alias }, ast::Expr::Identifier(name)) => {
                (alias.value == name.value && name_of(expr).is_none()).then_some(expr)
            }
            _ => None,
        });
        if let Some(value) = named {
            *key = value.clone();
        }
    }
    let (plain, computed): (Vec<_>, Vec<_>) =
        keys.iter().map(bare).cloned().partition(|key| name_of(key).is_some());
    let mut names = Vec::new();
    let search = walk::expressions(&computed, |part| {
        match (part, name_of(part)) {
            (ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_), _) => {
                return ControlFlow::Break(());
            }
            (_, Some(_)) if !plain.contains(bare(part)) => return ControlFlow::Break(()),
            (_, name) => names.extend(name.map(str::to_owned)),
        }
        ControlFlow::Continue(())
    });
    if search.is_break() { Vec::new() } else { names }
}

/// After groups, the planner would refuse a column that is computed from them and has no name.
fn hide_place(key: &mut ast::Expr, select: &ast::Select) {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(place, _), .. }) = key
    else {
        return;
    };
    let mut items = select.projection.iter().take_while(|item| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    });
    let at = place.parse::<usize>().ok().and_then(|it| it.checked_sub(1));
    if let Some((at, SelectItem::UnnamedExpr(value))) = at.and_then(|at| Some((at, items.nth(at)?)))
        && name_of(value).is_none()
    {
        *key = hidden_by(PLACE, "", &at.to_string());
    }
}

/// In `SELECT b AS a, a AS c`, the planner would take the result's `a` for `c` if the table has no name.
fn hide_taken_name(key: &mut ast::Expr, select: &ast::Select) {
    let items = Vec::from_iter(select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) => Some((expr, None)),
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(&*alias.value))),
        _ => None,
    }));
    let is_meant = |at: usize, alias: &str| match bare(key) {
        ast::Expr::Identifier(name) => name.value == alias,
        ast::Expr::Value(it) => it.value == ast::Value::Number((at + 1).to_string(), false),
        _ => false,
    };
    let is_taken = |at: usize, alias: &str| {
        let mut others = items.iter().enumerate().filter(|(other, _)| *other != at);
        others.any(|(_, (value, _))| name_of(uncast(value)) == Some(alias))
    };
    let found = (0..items.len())
        .find(|&at| items[at].1.is_some_and(|alias| is_meant(at, alias) && is_taken(at, alias)));
    if let Some(at) = found {
        *key = hidden_by(PLACE, "", &at.to_string());
    }
}

pub fn uncast(expr: &ast::Expr) -> &ast::Expr {
    match bare(expr) {
        ast::Expr::Cast { expr, .. } => uncast(expr),
        other => other,
    }
}

/// What a name within a key has become if the result has it too. The table may be empty.
pub fn hidden(table: &str, name: &str) -> ast::Expr {
    hidden_by(HIDDEN, table, name)
}

/// The column at a place of what is read, with its name and its table.
pub fn nth(at: usize) -> ast::Expr {
    hidden_by(NTH, "", &at.to_string())
}

pub fn column_or(name: &str, value: ast::Expr) -> ast::Expr {
    call(COLUMN_OR, [ast::Expr::value(ast::Value::SingleQuotedString(name.to_owned())), value])
}

fn hidden_by(function: &str, table: &str, name: &str) -> ast::Expr {
    let text = |it| ast::Expr::value(ast::Value::SingleQuotedString(format!("@{it}")));
    call(function, [text(table), text(name)])
}

/// The place of the column that a key stands for.
fn place_of(key: &Expr) -> Option<usize> {
    match key {
        Expr::ScalarFunction(call) if call.name() == PLACE => texts(&call.args)?.1.parse().ok(),
        _ => None,
    }
}

pub fn bare(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// That of a column, without its table.
pub fn name_of(expr: &ast::Expr) -> Option<&str> {
    match bare(expr) {
        ast::Expr::Identifier(name) => Some(&name.value),
        ast::Expr::CompoundIdentifier(path) if path.len() == 2 => Some(&path[1].value),
        _ => None,
    }
}

struct Hide<'a> {
    aliases: Vec<(&'a ast::Ident, &'a ast::Expr)>,
    casts: BTreeSet<&'a str>,
    hides_all: bool,
    /// How deep the visit is within a subquery, or within what it has written itself.
    skipped: usize,
    /// How many aggregates and windows it is within.
    in_total: usize,
}

impl Hide<'_> {
    fn hides(&self, name: &str) -> bool {
        let shadows = |(alias, value): &(&ast::Ident, &ast::Expr)| {
            alias.value == name && !matches!(value, ast::Expr::Identifier(it) if it.value == name)
        };
        (self.hides_all && self.in_total == 0)
            || self.casts.contains(name)
            || self.aliases.iter().any(shadows)
    }
}

impl VisitorMut for Hide<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.skipped += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.skipped -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        let is_plain = matches!(expr, ast::Expr::Value(_)) || name_of(expr).is_some();
        let same = self.aliases.iter().find(|(_, value)| !is_plain && *value == expr);
        let table = match bare(expr) {
            ast::Expr::CompoundIdentifier(path) => &path[0].value,
            _ => "",
        };
        match (same, name_of(expr)) {
            _ if self.skipped > 0 => {}
            (Some((alias, _)), _) if self.in_total == 0 => {
                *expr = ast::Expr::Identifier((*alias).clone());
            }
            (_, Some(name))
                if (self.hides(name) || self.hides(table))
                    && (self.in_total == 0 || table.is_empty()) =>
            {
                let function = if self.in_total == 0 { HIDDEN } else { OF_TABLE };
                *expr = hidden_by(function, table, name);
            }
            _ => {
                self.in_total += usize::from(is_total(expr));
                return ControlFlow::Continue(());
            }
        }
        self.skipped += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match self.skipped {
            0 => self.in_total -= usize::from(is_total(expr)),
            _ => self.skipped -= 1,
        }
        ControlFlow::Continue(())
    }
}

pub fn is_total(expr: &ast::Expr) -> bool {
    is_aggregate(expr) || matches!(expr, ast::Expr::Function(call) if call.over.is_some())
}

/// Looks up the hidden names of a sort that is not settled yet.
pub fn resolved(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Sort(mut sort) = plan else { return Ok(plan) };
    let columns = sort.input.schema().columns();
    for key in &mut sort.expr {
        if let Some(column) = place_of(&key.expr).and_then(|at| columns.get(at)) {
            key.expr = column.clone().into();
        }
    }
    let (below, is_distinct) = match &*sort.input {
        LogicalPlan::Distinct(Distinct::All(below)) => (&**below, true),
        other => (other, false),
    };
    let LogicalPlan::Projection(Projection { expr: values, input, schema, .. }) = below else {
        return Ok(LogicalPlan::Sort(sort));
    };
    let (shown, mut all) = (schema.columns(), values.clone());
    let mut resolve = |part: Expr| {
        let value = part.clone().transform(|it| look_up(it, input.schema()));
        let Transformed { data: value, transformed: true, .. } = value? else {
            return match parts(&part) {
                Some((_, name)) if is_lost(name, input) => {
                    plan_err!("to sort by {name} beside unnest, give the result another name")
                }
                // No one table has the name, so it is the result's.
                Some(("", name)) => Ok(Transformed::yes(ident(name))),
                Some((table, name)) => path(table, name, schema).map(Transformed::yes),
                None => Ok(Transformed::no(part)),
            };
        };
        let column = match values.iter().position(|it| it.clone().unalias() == value) {
            Some(at) => shown[at].clone(),
            None if parts(&part).is_none() => return Ok(Transformed::no(part)),
            None if is_distinct && !is_shown(&part, schema) => {
                return plan_err!("to sort by {value}, DISTINCT must select it");
            }
            None => {
                let name = format!("@{}", all.len());
                all.push(value.alias(&name));
                Column::new_unqualified(name)
            }
        };
        Ok(Transformed::new(column.into(), true, TreeNodeRecursion::Jump))
    };
    for key in &mut sort.expr {
        key.expr = std::mem::take(&mut key.expr).transform_down(&mut resolve)?.data;
    }
    if all.len() == shown.len() {
        return Ok(LogicalPlan::Sort(sort));
    }
    let shown = Vec::from_iter(shown.into_iter().map(Expr::Column));
    let mut rows =
        LogicalPlanBuilder::new(LogicalPlan::Projection(Projection::try_new(all, input.clone())?));
    if is_distinct {
        // As in DuckDB, one of the rows that are alike gives the keys for them all.
        let all = rows.schema().columns().into_iter().map(Expr::Column).collect();
        rows = rows.distinct_on(shown.clone(), all, None)?;
    }
    sort.input = rows.build()?.into();
    Projection::try_new(shown, LogicalPlan::Sort(sort).into()).map(LogicalPlan::Projection)
}

/// Whether a hidden name is that of a column of the result too, or of a field of one.
fn is_shown(hidden: &Expr, result: &DFSchema) -> bool {
    let first = parts(hidden).map(|(table, name)| if table.is_empty() { name } else { table });
    first.is_some_and(|name| result.has_column_with_unqualified_name(name))
}

/// Whether the tables have a column of this name that was dropped before their lists were unnested.
fn is_lost(name: &str, input: &LogicalPlan) -> bool {
    let LogicalPlan::Unnest(unnest) = input else { return false };
    let mut tables = unnest.input.inputs().into_iter();
    tables.any(|it| it.schema().has_column_with_unqualified_name(name) || is_lost(name, it))
}

/// The table and the column of a hidden name.
fn parts(expr: &Expr) -> Option<(&str, &str)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    texts(&call.args).filter(|_| call.name() == HIDDEN)
}

fn texts(arguments: &[Expr]) -> Option<(&str, &str)> {
    let text = |at: usize| arguments.get(at)?.as_literal()?.try_as_str()??.strip_prefix('@');
    text(0).zip(text(1))
}

fn look_up(expr: Expr, tables: &DFSchema) -> Result<Transformed<Expr>> {
    let found = match parts(&expr) {
        Some(("", name)) => the_one(&tables.qualified_fields_with_unqualified_name(name))
            .map(|it| Column::from(it).into()),
        Some((table, name)) => path(table, name, tables).ok(),
        None => None,
    };
    Ok(found.map_or(Transformed::no(expr), Transformed::yes))
}

/// A table's column, or a struct's field.
fn path(first: &str, second: &str, schema: &DFSchema) -> Result<Expr> {
    let expr = ast::Expr::CompoundIdentifier([first, second].map(quoted).into());
    session().create_logical_expr_from_sql_expr(ast::ExprWithAlias { expr, alias: None }, schema)
}
