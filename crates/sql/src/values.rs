//! A subquery within `VALUES`, which DataFusion cannot run. Such a list becomes a `UNION ALL`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, SelectItem, SetExpr, SetOperator, SetQuantifier, Visit, visit_expressions,
};
use ledgerline::Result;

use crate::engine::template;
use crate::invalid;
use crate::names::quoted;

/// Each row puts the plan a level deeper.
const MOST_ROWS: usize = 100;

pub fn allow_subqueries(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            allow_subqueries(left).and_then(|()| allow_subqueries(right))
        }
        SetExpr::Values(values) if has_subquery(values) => {
            if values.rows.len() > MOST_ROWS {
                return Err(invalid(format!(
                    "VALUES with a subquery may have {MOST_ROWS} rows: select from the plain values"
                )));
            }
            let rows = values.rows.drain(..).map(|row| select(row.content));
            let mut query = template("SELECT 1")?;
            let united = rows.collect::<Result<Vec<_>>>()?.into_iter().reduce(union_all);
            *query.body = united.ok_or_else(|| invalid("VALUES needs a row"))?;
            *body = SetExpr::Query(query);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub fn has_subquery(sql: &impl Visit) -> bool {
    let find = |expr: &Expr| match expr {
        Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(sql, find).is_break()
}

/// Its columns have the names that those of `VALUES` have.
fn select(row: Vec<Expr>) -> Result<SetExpr> {
    let mut body = *template("SELECT 1")?.body;
    if let SetExpr::Select(select) = &mut body {
        let name =
            |(at, expr)| SelectItem::ExprWithAlias { expr, alias: quoted(&format!("column{at}")) };
        select.projection = (1..).zip(row).map(name).collect();
    }
    Ok(body)
}

fn union_all(left: SetExpr, right: SetExpr) -> SetExpr {
    let (op, set_quantifier) = (SetOperator::Union, SetQuantifier::All);
    SetExpr::SetOperation { op, set_quantifier, left: left.into(), right: right.into() }
}
