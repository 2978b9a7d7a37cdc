//! Refuses a sort key that the planner might take for another value.
//!
//! It replaces any part of a key with a computed column that is printed alike, and prints neither
//! casts nor brackets. Most keys escape that by being [selected](crate::sort_keys). These are the rest.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, GroupByExpr, SelectItem, TableFactor};
use ledgerline::Result;
use ledgerline_expr::walk;

use crate::sort_keys::has;
use crate::sorting::{aliases, bare, is_total, name_of, select_of, uncast};
use crate::using::factors;
use crate::{grouping, invalid};

/// `key` is what [`crate::sorting`] has made of the key that was `written`.
pub fn check(key: &Expr, written: &Expr, select: &ast::Select) -> Result<()> {
    let columns = Vec::from_iter(computed(select).iter().map(Spelling::of));
    let is_mistaken = |part: &Expr| {
        if let Expr::Cast { expr, .. } = part {
            // Of two casts of a computed column, the planner keeps only the outer.
            return matches!(bare(expr), Expr::Cast { .. });
        }
        if columns.is_empty()
            || matches!(part, Expr::Value(_) | Expr::Nested(_))
            || is_result(part, select)
        {
            return false;
        }
        let part = Spelling::of(part);
        columns.iter().any(|it| it.printed == part.printed && it.exact != part.exact)
    };
    match has(key, is_mistaken) {
        true => Err(invalid(format!(
            "the sort key {:.200} could be taken for a value with other casts or brackets: \
             select it with AS and sort by that name, if need be outside a subquery",
            written.to_string()
        ))),
        false => Ok(()),
    }
}

/// Whether it names a column of the result, which the planner finds before it compares prints.
fn is_result(part: &Expr, select: &ast::Select) -> bool {
    let Some(name) = name_of(part) else { return false };
    let is_bare = |it: &Expr| matches!(it, Expr::Identifier(_));
    let is_it =
        |it: &Expr| it == part || name_of(it) == Some(name) && (is_bare(it) || is_bare(part));
    select.projection.iter().any(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => {
            is_it(expr) || is_bare(part) && alias.value == name
        }
        SelectItem::UnnamedExpr(expr) => is_it(expr),
        _ => false,
    })
}

/// The values that become columns under their printed names.
fn computed(select: &ast::Select) -> Vec<Expr> {
    let mut values = unnamed(select);
    match &select.group_by {
        GroupByExpr::All(_) => values.extend(aliases(select).into_iter().map(|it| it.1.clone())),
        GroupByExpr::Expressions(keys, _) => {
            let keys = keys.iter().flat_map(|key| match key {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.concat(),
                key => vec![key.clone()],
            });
            for mut key in keys {
                grouping::resolve(&mut key, &select.projection);
                let named =
                    aliases(select).into_iter().filter(|it| name_of(&key) == Some(&it.0.value));
                values.extend(named.map(|it| it.1.clone()));
                values.push(key);
            }
        }
    }
    let mut note_total = |part: &Expr| {
        values.extend(is_total(part).then(|| part.clone()));
        ControlFlow::<()>::Continue(())
    };
    let _ = walk::expressions(&select.projection, &mut note_total);
    values
}

/// Its results that have no name, and those of its subqueries that have no alias.
fn unnamed(select: &ast::Select) -> Vec<Expr> {
    let own = select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) => Some(expr.clone()),
        _ => None,
    });
    let below = select.from.iter().flat_map(factors).filter_map(|factor| match factor {
        TableFactor::Derived { subquery, alias: None, .. } => select_of(&subquery.body),
        _ => None,
    });
    let is_column = |it: &Expr| name_of(uncast(it)).is_some();
    own.chain(below.flat_map(unnamed).filter(|it| !is_column(it))).collect()
}

/// A value without the names of its tables.
struct Spelling {
    /// With its casts, and with brackets only as they shape the tree.
    exact: Expr,
    /// As the planner tells it from others.
    printed: String,
}

impl Spelling {
    fn of(value: &Expr) -> Self {
        let exact = rewritten(value, |part| match part {
            Expr::Nested(inner) => *part = (**inner).clone(),
            Expr::Function(call) => {
                call.name = ast::Ident::new(call.name.to_string().to_lowercase()).into()
            }
            _ => {
                if let Some(name) = name_of(part) {
                    *part = Expr::Identifier(name.into());
                }
            }
        });
        let printed = rewritten(&exact, |part| {
            if let Expr::Cast { expr, .. } = part {
                *part = (**expr).clone();
            }
        });
        Self { exact, printed: printed.to_string() }
    }
}

fn rewritten(value: &Expr, edit: impl Fn(&mut Expr)) -> Expr {
    let mut value = value.clone();
    let _ = walk::expressions_mut(&mut value, |part| {
        edit(part);
        ControlFlow::<()>::Continue(())
    });
    value
}
