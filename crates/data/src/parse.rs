//! From SQL text to an expression that is shallow enough to walk by recursion.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DataFusionError};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, VisitMut, VisitorMut};
use ledgerline_format::Result;

use crate::{Shape, floats, invalid};

const DEEPEST: usize = 128;

/// Only a source of functions and settings. A process that never filters never makes it.
static SESSION: LazyLock<SessionState> = LazyLock::new(|| {
    let mut config = SessionConfig::new();
    config.options_mut().sql_parser.enable_ident_normalization = false;
    config.options_mut().sql_parser.parse_float_as_decimal = true;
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
    tidy(&mut parsed.expr).map_err(|error| bad(error.to_string()))?;
    let schema = DFSchema::try_from(shape.schema().clone()).map_err(invalid)?;
    let planned = SESSION.create_logical_expr_from_sql_expr(parsed, &schema);
    let settled =
        planned.and_then(|expr| expr.transform_up(|expr| settle_fractions(expr, &schema)));
    settled.map(|expr| expr.data).map_err(|error| bad(error.strip_backtrace()))
}

/// Readies freshly parsed SQL for planning, or refuses it as too deep.
pub fn tidy(sql: &mut impl VisitMut) -> Result<()> {
    let mut tidy = Tidy::default();
    let _ = sql.visit(&mut tidy);
    if tidy.cut_off.is_empty() {
        return Ok(());
    }
    // Even dropping it whole could overflow the stack.
    while let Some(mut rest) = tidy.cut_off.pop() {
        let _ = rest.visit(&mut tidy);
    }
    Err(invalid(format!("it nests more than {DEEPEST} deep")))
}

/// A number such as 0.1 is an exact decimal, but a float beside a float. In a division or a function
/// it is a float too, unless a decimal column is there.
///
/// As a float it would match the wrong decimals, and as a decimal it would cut `n / 3.0` short.
fn settle_fractions(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>, DataFusionError> {
    let expr = floats::prefer(expr, schema)?;
    let may_round = match &expr {
        Expr::BinaryExpr(binary) => binary.op == Operator::Divide,
        Expr::ScalarFunction(call) => !floats::blends(call),
        _ => false,
    };
    if !may_round || any_child(&expr, |child| is_declared_decimal(child, schema)) {
        return Ok(Transformed::yes(expr));
    }
    expr.map_children(|child| match is_decimal(&child, schema) {
        true => floats::convert(&child, &DataType::Float64).map(Transformed::yes),
        false => Ok(Transformed::no(child)),
    })
}

fn is_decimal(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|kind| kind.is_decimal())
}

/// Whether it is a decimal because of a column or a cast, and not only by how a number is spelt.
fn is_declared_decimal(expr: &Expr, schema: &DFSchema) -> bool {
    is_decimal(expr, schema)
        && match expr {
            Expr::Literal(..) => false,
            Expr::BinaryExpr(_) | Expr::Case(_) | Expr::Negative(_) => {
                any_child(expr, |child| is_declared_decimal(child, schema))
            }
            Expr::ScalarFunction(call) if floats::blends(call) => {
                call.args.iter().any(|argument| is_declared_decimal(argument, schema))
            }
            _ => true,
        }
}

fn any_child(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    let stop =
        |child| Ok(if test(child) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    matches!(expr.apply_children(stop), Ok(TreeNodeRecursion::Stop))
}

/// Balances long runs of AND or of OR, and cuts off whatever is still too deep. Also marks numbers
/// with an exponent as floats, since no decimal may hold them.
#[derive(Default)]
struct Tidy {
    depth: usize,
    cut_off: Vec<ast::Expr>,
}

impl VisitorMut for Tidy {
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

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Value(literal) = expr
            && let ast::Value::Number(text, _) = &literal.value
            && text.contains(['e', 'E'])
        {
            *expr = ast::Expr::TypedString(ast::TypedString {
                data_type: ast::DataType::DoublePrecision,
                value: ast::Value::SingleQuotedString(text.clone()).into(),
                uses_odbc_syntax: false,
            });
        }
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
