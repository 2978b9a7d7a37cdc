//! From SQL text to an expression that is shallow enough to walk by recursion.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::common::DFSchema;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::Expr;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, VisitMut, VisitorMut};
use ledgerline_format::Result;

use crate::{Shape, invalid};

const DEEPEST: usize = 128;

/// Only a source of functions and settings. A process that never filters never makes it.
static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    let mut config = SessionConfig::new();
    config.options_mut().sql_parser.enable_ident_normalization = false;
    SessionStateBuilder::new().with_config(config).with_default_features().build()
});

/// Parses an expression. Column names are case-sensitive.
pub fn parse(shape: &Shape, sql: &str) -> Result<Expr> {
    let bad = |problem| invalid(format!("cannot read the expression `{sql:.200}`: {problem}"));
    let dialect = SESSION.config_options().sql_parser.dialect;
    let parsed = SESSION.sql_to_expr_with_alias(sql, &dialect);
    let mut parsed = parsed.map_err(|error| bad(error.strip_backtrace()))?;
    if let Some(stray) = &parsed.alias {
        return Err(bad(format!("{stray} is unexpected")));
    }
    let mut flatten = Flatten::default();
    let _ = parsed.expr.visit(&mut flatten);
    if !flatten.cut_off.is_empty() {
        // Even dropping it whole could overflow the stack.
        while let Some(mut rest) = flatten.cut_off.pop() {
            let _ = rest.visit(&mut flatten);
        }
        return Err(bad(format!("it nests more than {DEEPEST} deep")));
    }
    let schema = DFSchema::try_from(shape.schema().clone()).map_err(invalid)?;
    let planned = SESSION.create_logical_expr_from_sql_expr(parsed, &schema);
    planned.map_err(|error| bad(error.strip_backtrace()))
}

/// Balances long runs of AND or of OR, and cuts off whatever is still too deep.
#[derive(Default)]
struct Flatten {
    depth: usize,
    cut_off: Vec<ast::Expr>,
}

impl VisitorMut for Flatten {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        let take = |expr: &mut _| std::mem::replace(expr, ast::Expr::value(ast::Value::Null));
        self.depth += 1;
        if self.depth > DEEPEST {
            self.cut_off.push(take(expr));
        } else if let ast::Expr::BinaryOp {
            op: op @ (BinaryOperator::And | BinaryOperator::Or),
            ..
        } = expr
        {
            let op = op.clone();
            *expr = balance(take(expr), &op);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

/// The same terms in the same order, as a tree of the least height.
fn balance(run: ast::Expr, operator: &BinaryOperator) -> ast::Expr {
    let (mut unseen, mut terms) = (vec![run], Vec::new());
    while let Some(expr) = unseen.pop() {
        match expr {
            ast::Expr::BinaryOp { left, op, right } if op == *operator => {
                unseen.extend([*right, *left])
            }
            term => terms.push(term),
        }
    }
    join(terms, operator)
}

fn join(mut terms: Vec<ast::Expr>, op: &BinaryOperator) -> ast::Expr {
    if terms.len() == 1 {
        return terms.remove(0);
    }
    let right = Box::new(join(terms.split_off(terms.len() / 2), op));
    ast::Expr::BinaryOp { left: Box::new(join(terms, op)), op: op.clone(), right }
}
