//! Selects the keys of `ORDER BY` under private names, sorts by those, and drops them again.
//!
//! The planner takes any part of a key for a selected column that is printed alike. It does no such
//! thing to what is selected. Keys that cannot be selected are left to [`crate::sorting`].

use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::logical_expr::{self, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Expr, GroupByExpr, SelectItem, SetExpr, VisitorMut};
use ledgerline_expr::language::call;
use ledgerline_expr::walk;

use crate::grouping::is_aggregate;
use crate::sorting::{aliases, bare, column_or, is_total, name_of, nth};
use crate::tables::quoted;

const KEY: &str = "@key";

/// None if the statement has no key to select.
pub fn selected(statement: &ast::Statement) -> Option<ast::Statement> {
    let (mut statement, mut keys) = (statement.clone(), Keys { found: false });
    let _ = walk::visit_mut(&mut statement, &mut keys);
    keys.found.then_some(statement)
}

/// Whether a key reads the query around its own. A subquery may be sorted by that, but not select it.
pub fn reads_outside(plan: &LogicalPlan) -> bool {
    let reads = |value: &logical_expr::Expr| {
        matches!(value, logical_expr::Expr::Alias(it) if it.name.starts_with(KEY))
            && value.contains_outer()
    };
    let search = plan.apply_with_subqueries(|step| match step {
        LogicalPlan::Projection(it) if it.expr.iter().any(reads) => Ok(Stop),
        _ => Ok(Continue),
    });
    !matches!(search, Ok(Continue))
}

struct Keys {
    found: bool,
}

impl VisitorMut for Keys {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let Some(sorted) = sorted(query) {
            (*query.body, query.order_by) = (SetExpr::Query(sorted.into()), None);
            self.found = true;
        }
        ControlFlow::Continue(())
    }
}

/// What takes the place of a query's body and its order. The columns are dropped as it is planned,
/// since the query around it may count them.
fn sorted(query: &ast::Query) -> Option<ast::Query> {
    let mut order = query.order_by.clone()?;
    let ast::OrderByKind::Expressions(keys) = &mut order.kind else { return None };
    let select = plain_select(&query.body)?;
    let mut added = Vec::new();
    for key in keys.iter_mut().filter(|key| should_select(&key.expr, select)) {
        let _ = walk::visit_mut(&mut key.expr, &mut Names { aliases: aliases(select), depth: 0 });
        let alias = quoted(&format!("{KEY}{}", added.len()));
        added.push((std::mem::replace(&mut key.expr, Expr::Identifier(alias.clone())), alias));
    }
    let exprs = all_but(Vec::from_iter(added.iter().map(|it| it.1.clone())), &select.projection)?;
    let mut select = select.clone();
    let added = added.into_iter().map(|(expr, alias)| SelectItem::ExprWithAlias { expr, alias });
    select.projection.extend(added);
    let pipe_operators = vec![ast::PipeOperator::Select { exprs }];
    let rows = only(SetExpr::Select(select.into()).into());
    Some(ast::Query { order_by: Some(order), pipe_operators, ..rows })
}

fn only(body: Box<SetExpr>) -> ast::Query {
    ast::Query {
        with: None,
        body,
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

/// One that gives the same rows with another column.
fn plain_select(body: &SetExpr) -> Option<&ast::Select> {
    match body {
        SetExpr::Query(it) if **it == only(it.body.clone()) => plain_select(&it.body),
        other => other.as_select().filter(|it| {
            matches!(it.distinct, None | Some(ast::Distinct::All)) && it.into.is_none()
        }),
    }
}

fn should_select(key: &Expr, select: &ast::Select) -> bool {
    let is_name = matches!(bare(key), Expr::Identifier(_));
    let is_named = |name| is_name && name_of(key) == name;
    let is_shown = select.projection.iter().any(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => {
            bare(expr) == bare(key) || is_named(Some(&alias.value))
        }
        SelectItem::UnnamedExpr(expr) => bare(expr) == bare(key) || is_named(name_of(expr)),
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            is_name || options.opt_rename.is_some()
        }
        _ => true,
    });
    let fits_groups = match &select.group_by {
        // Any other would become a key of the groups.
        GroupByExpr::All(_) => has(key, is_aggregate) && !has(key, is_subquery),
        GroupByExpr::Expressions(keys, _) => !keys.is_empty() || name_of(key).is_none(),
    };
    fits_groups && !is_shown && !matches!(bare(key), Expr::Value(_)) && !has(key, is_unnest)
}

/// Within a key, a result's name is a column of the tables if they have one, or else that result.
struct Names<'a> {
    aliases: Vec<(&'a ast::Ident, &'a Expr)>,
    /// How deep the visit is within parts that see no result.
    depth: usize,
}

impl VisitorMut for Names<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.depth += usize::from(sees_no_result(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.depth -= usize::from(sees_no_result(expr));
        if let (Expr::Identifier(name), 0) = (&*expr, self.depth)
            && let Some((_, value)) = self.aliases.iter().find(|it| it.0.value == name.value)
        {
            // Both are refused as a result, but copies of a subquery would multiply with its depth.
            let value =
                if has(*value, is_subquery) { call("random", []) } else { (*value).clone() };
            *expr = column_or(&name.value, value);
        }
        ControlFlow::Continue(())
    }
}

fn sees_no_result(expr: &Expr) -> bool {
    is_total(expr) || is_subquery(expr) || matches!(expr, Expr::Lambda(_))
}

fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
}

/// The columns that were selected before these keys were. None if there are no keys.
fn all_but(keys: Vec<ast::Ident>, items: &[SelectItem]) -> Option<Vec<SelectItem>> {
    let (first, others) = keys.split_first()?;
    let (mut wildcards, mut columns) = (0, 0);
    for item in items {
        match item {
            SelectItem::UnnamedExpr(expr) => columns += usize::from(name_of(expr).is_some()),
            SelectItem::ExprWithAlias { .. } => {}
            _ => wildcards += 1,
        }
    }
    match (wildcards, columns) {
        // That of a struct gives several columns.
        (0, _) if !items.iter().any(|it| has(it, is_unnest)) => {
            Some((0..items.len()).map(nth).map(SelectItem::UnnamedExpr).collect())
        }
        (0, ..=1) | (1, 0) => {
            let (first_element, additional_elements) = (first.clone(), others.to_vec());
            let opt_except = Some(ast::ExceptSelectItem { first_element, additional_elements });
            let options = ast::WildcardAdditionalOptions { opt_except, ..Default::default() };
            Some(vec![SelectItem::Wildcard(options)])
        }
        // `*` would give only one of two columns that a join shares.
        _ => None,
    }
}

pub fn is_unnest(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.name.to_string().to_lowercase().contains("unnest"))
}

pub fn has(sql: &impl ast::Visit, test: impl Fn(&Expr) -> bool) -> bool {
    let test = |it: &_| if test(it) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk::expressions(sql, test).is_break()
}
