//! The range of rows that a job says it overwrites. No I/O.
//!
//! The condition comes over the network, and planning it evaluates its constants: a few bytes of
//! `repeat('x', ...)` or of nested `BETWEEN` would fill the memory. Bounds can judge only plain
//! comparisons anyway. So no other part is planned, and each stands for every row.

use ledgerline::Time;
use ledgerline_data::{Predicate, Shape};
use ledgerline_expr::datafusion::sql::sqlparser::ast::{
    BinaryOperator as Operator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
};
use ledgerline_expr::datafusion::sql::sqlparser::parser::Parser;
use ledgerline_expr::datafusion::sql::sqlparser::tokenizer::Token;
use ledgerline_expr::language::{tidy, with_parser};
use ledgerline_expr::sql;
use ledgerline_format::Filter;

use super::summary::REPLACES;
use crate::failure::{Result, invalid};

/// Of all the conditions of one commit.
const LONGEST_BYTES: usize = 256 << 10;
/// Each gives a date or a time, whatever it is given.
const FUNCTIONS: [&str; 7] = [
    "current_date",
    "current_timestamp",
    "date_trunc",
    "make_date",
    "now",
    "to_date",
    "to_timestamp",
];

/// A filter for each condition that some row may meet.
pub fn of(conditions: &[&String], shape: &Shape, now: Time) -> Result<Vec<Filter>> {
    if conditions.iter().map(|condition| condition.len()).sum::<usize>() > LONGEST_BYTES {
        return Err(invalid(format!("{REPLACES} is longer than {LONGEST_BYTES} bytes")));
    }
    let mut ranges = Vec::new();
    for condition in conditions {
        let plain = sql(widened(&read(condition)?));
        ranges.push(plain.condition(shape, now)?.filter().clone());
    }
    ranges.retain(|range| *range != Filter::NONE);
    Ok(ranges)
}

/// The condition that any of these holds. None if one is not plain, or if no row can meet them.
pub fn exactly(conditions: &[&String], shape: &Shape, now: Time) -> Result<Option<Predicate>> {
    if of(conditions, shape, now)?.is_empty() {
        return Ok(None);
    }
    let parts = conditions.iter().map(|condition| read(condition)).collect::<Result<Vec<_>>>()?;
    if !parts.iter().all(is_plain) {
        return Ok(None);
    }
    let any = Vec::from_iter(parts.iter().map(|part| format!("({part})"))).join(" OR ");
    Ok(Some(sql(any).condition(shape, now)?))
}

fn read(condition: &str) -> Result<Expr> {
    let bad = |problem| invalid(format!("cannot read {REPLACES}: {problem}"));
    let read = |mut parser: Parser<'_>| {
        let mut expr = parser.parse_expr().map_err(bad)?;
        tidy(&mut expr)?;
        parser.expect_token(&Token::EOF).map_err(bad)?;
        Ok(expr)
    };
    with_parser(condition, read).map_err(bad)?
}

/// A condition of plain parts that is true of every row of which `expr` is.
fn widened(expr: &Expr) -> String {
    match expr {
        Expr::Nested(inner) => format!("({})", widened(inner)),
        Expr::BinaryOp { left, op: op @ (Operator::And | Operator::Or), right } => {
            format!("{} {op} {}", widened(left), widened(right))
        }
        _ if is_plain(expr) => expr.to_string(),
        _ => "true".to_owned(),
    }
}

fn is_plain(condition: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    match condition {
        Expr::Nested(inner)
        | Expr::UnaryOp { expr: inner, .. }
        | Expr::IsTrue(inner)
        | Expr::IsFalse(inner) => is_plain(inner),
        Expr::BinaryOp { left, op: And | Or, right } => is_plain(left) && is_plain(right),
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsNotDistinctFrom(left, right)
        | Expr::Like { expr: left, pattern: right, .. } => is_value(left) && is_value(right),
        Expr::Between { expr, low, high, .. } => is_value(expr) && is_value(low) && is_value(high),
        // Planning may copy what is looked for once for each item.
        Expr::InList { expr, list, .. } => is_column(expr) && list.iter().all(is_value),
        Expr::IsNull(value) | Expr::IsNotNull(value) => is_value(value),
        _ => is_value(condition),
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// Whether it takes about as much room as its text does.
fn is_value(expr: &Expr) -> bool {
    use Operator::{Minus, Multiply, Plus};
    let is_flat = |kind: &DataType| !matches!(kind, DataType::Array(_) | DataType::Struct(..));
    match expr {
        Expr::Value(_) => true,
        Expr::TypedString(constant) => is_flat(&constant.data_type),
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => is_value(inner),
        Expr::Interval(interval) => matches!(*interval.value, Expr::Value(_)),
        Expr::Cast { expr, data_type, .. } => is_flat(data_type) && is_value(expr),
        Expr::BinaryOp { left, op: Plus | Minus | Multiply, right } => {
            is_value(left) && is_value(right)
        }
        Expr::Function(call) if FUNCTIONS.contains(&&*call.name.to_string().to_lowercase()) => {
            let is_fit = |it: &FunctionArg| match it {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => is_value(it),
                _ => false,
            };
            let is_bare =
                call.filter.is_none() && call.over.is_none() && call.within_group.is_empty();
            is_bare
                && match &call.args {
                    FunctionArguments::None => true,
                    FunctionArguments::List(list) => {
                        list.clauses.is_empty() && list.args.iter().all(is_fit)
                    }
                    FunctionArguments::Subquery(_) => false,
                }
        }
        _ => is_column(expr),
    }
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use super::{read, widened};

    #[test]
    fn only_plain_comparisons_are_planned() {
        for plain in [
            "false",
            "day = '2027-01-31' AND (id IN (1, -2) OR NOT kg > 1.5)",
            "day >= current_date - INTERVAL '1 day' AND depot LIKE 'o''s%'",
            "day BETWEEN DATE '2027-01-01' AND CAST('2027-02-01' AS DATE)",
        ] {
            assert_eq!(widened(&read(plain).unwrap()), plain);
        }
        for costly in [
            "depot = repeat('x', 2000000000)",
            "NOT (id = 1 AND depot = lpad('', 2000000000))",
            "(id BETWEEN 1 AND 2) BETWEEN true AND true",
            "day = to_date(repeat('x', 2000000000))",
            "id IN (SELECT 1)",
        ] {
            assert_eq!(widened(&read(&format!("kg = 1 AND {costly}")).unwrap()), "kg = 1 AND true");
        }
    }
}
