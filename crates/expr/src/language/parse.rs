//! From SQL text to an expression that is shallow enough to walk by recursion.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use datafusion::common::DFSchema;
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Visit, VisitMut, VisitorMut};
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use ledgerline_data::Shape;
use ledgerline_format::Result;

use super::{
    clauses, doubling, patterns, planner, quantified, session, spans, unwound, with_parser,
};
use crate::{invalid, walk};

const DEEPEST: usize = 128;
/// Each of these puts a plan one level deeper: set operations, tables and named subqueries.
const MOST_RELATIONS: usize = 500;

/// Parses and plans an expression over a table's columns, whose names are case-sensitive.
pub fn parse(shape: &Shape, sql: &str) -> Result<Expr> {
    let bad = |problem| invalid(format!("cannot read the expression `{sql:.200}`: {problem}"));
    let schema = DFSchema::try_from(shape.schema().clone()).map_err(invalid)?;
    let planned = with_parser(sql, |parser| plan(parser, &schema));
    planned.map_err(|error| error.to_string()).flatten().map_err(bad)
}

fn plan(mut parser: Parser<'_>, schema: &DFSchema) -> Result<Expr, String> {
    let mut expr = parser.parse_expr().map_err(|error| error.to_string())?;
    tidy(&mut expr).map_err(|error| error.to_string())?;
    if parser.peek_token() != Token::EOF {
        return Err(format!("{} is unexpected", parser.peek_token()));
    }
    let expr = ast::ExprWithAlias { expr, alias: None };
    let plan = || session().create_logical_expr_from_sql_expr(expr, schema);
    let planned = catch_unwind(AssertUnwindSafe(plan)).map_err(unwound).flatten();
    planned.map_err(|error| error.strip_backtrace())
}

/// Readies freshly parsed SQL for planning, or refuses it as too deep or for a clause that would
/// not be honoured. Counts its ANDs and ORs.
pub fn tidy(sql: &mut (impl Visit + VisitMut)) -> Result<usize> {
    tidy_with(sql, |_| Ok(()))
}

/// The same. `bind` may put in constants, once the SQL is shallow enough to walk.
pub fn tidy_with<S: Visit + VisitMut>(
    sql: &mut S,
    bind: impl FnOnce(&mut S) -> Result<()>,
) -> Result<usize> {
    let connectives = check_size(sql)?;
    bind(sql)?;
    let _ = walk::expressions_mut(sql, reparse);
    clauses::check(sql).and_then(|()| doubling::prepare(sql)).map(|()| connectives)
}

/// Refuses SQL that is too deep to plan, and counts its ANDs and ORs.
pub fn check_size(sql: &mut impl VisitMut) -> Result<usize> {
    let mut tidy = Tidy::default();
    let _ = walk::visit_mut(sql, &mut tidy);
    let problem = if tidy.relations > MOST_RELATIONS {
        format!("it has more than {MOST_RELATIONS} set operations, tables and named subqueries")
    } else if !tidy.cut_off.is_empty() {
        format!("it nests more than {DEEPEST} deep")
    } else {
        return Ok(tidy.connectives);
    };
    // Even dropping it whole could overflow the stack.
    while !(tidy.cut_off.is_empty() && tidy.cut_off_queries.is_empty()) {
        let _ = walk::visit_mut(&mut tidy.cut_off.pop(), &mut tidy);
        let _ = walk::visit_mut(&mut tidy.cut_off_queries.pop(), &mut tidy);
    }
    Err(invalid(problem))
}

/// Balances long runs of AND or of OR, and cuts off whatever is still too deep.
#[derive(Default)]
struct Tidy {
    depth: usize,
    relations: usize,
    connectives: usize,
    cut_off: Vec<ast::Expr>,
    cut_off_queries: Vec<ast::SetExpr>,
}

impl VisitorMut for Tidy {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        self.relations += query.with.as_ref().map_or(0, |with| with.cte_tables.len());
        let mut unseen = vec![&*query.body];
        while let Some(body) = unseen.pop() {
            if let ast::SetExpr::SetOperation { left, right, .. } = body {
                self.relations += 1;
                unseen.extend([&**left, &**right]);
            }
        }
        while self.relations > MOST_RELATIONS
            && let ast::SetExpr::SetOperation { left, right, .. } = &mut *query.body
        {
            let [left, right] =
                [left, right].map(|side| std::mem::replace(&mut **side, no_table()));
            self.cut_off_queries.push(right);
            *query.body = left;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &mut ast::TableFactor) -> ControlFlow<()> {
        self.relations += 1;
        ControlFlow::Continue(())
    }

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
            self.connectives += 1;
            *expr = balance(take(expr), &op);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

/// Mends what the parser misreads, and marks numbers with an exponent as floats, since no decimal
/// may hold them.
fn reparse(expr: &mut ast::Expr) -> ControlFlow<()> {
    quantified::reparse(expr);
    patterns::reparse(expr);
    spans::reparse(expr);
    reattach_null_treatment(expr);
    respell_compared_tuples(expr);
    planner::reparse(expr);
    if let ast::Expr::Value(literal) = expr
        && let ast::Value::Number(text, _) = &mut literal.value
    {
        text.retain(|letter| letter != '_');
    }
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
    ControlFlow::Continue(())
}

/// In `lag(abs(kg) IGNORE NULLS) OVER ()`, the parser gives the clause to `abs`.
fn reattach_null_treatment(expr: &mut ast::Expr) {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr, FunctionArguments};
    if let ast::Expr::Function(outer @ ast::Function { null_treatment: None, .. }) = expr
        && let FunctionArguments::List(list) = &mut outer.args
        && let Some(Unnamed(FunctionArgExpr::Expr(ast::Expr::Function(inner)))) =
            list.args.last_mut()
        && session().scalar_functions().contains_key(&inner.name.to_string().to_lowercase())
    {
        outer.null_treatment = inner.null_treatment.take();
    }
}

/// The planner takes a tuple only if it begins with a name or a plain literal, which `(-1, 2)` does
/// not. It plans a struct in the same way, whatever that begins with.
fn respell_compared_tuples(expr: &mut ast::Expr) {
    use ast::Expr::{CompoundIdentifier, Identifier, Value};
    let operands: Vec<&mut ast::Expr> = match expr {
        ast::Expr::BinaryOp { left, right, .. }
        | ast::Expr::IsDistinctFrom(left, right)
        | ast::Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        ast::Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        ast::Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
        _ => return,
    };
    for operand in operands {
        if let ast::Expr::Tuple(values) = operand
            && !matches!(values[..], [] | [Identifier(_) | CompoundIdentifier(_) | Value(_), ..])
        {
            *operand = ast::Expr::Struct { values: std::mem::take(values), fields: Vec::new() };
        }
    }
}

fn no_table() -> ast::SetExpr {
    ast::SetExpr::Table(Box::new(ast::Table { table_name: None, schema_name: None }))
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
