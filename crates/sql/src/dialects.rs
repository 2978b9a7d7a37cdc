//! The SQL that means the same to us as to Spark, Trino, Flink and DuckDB.
//!
//! Another engine's view is read only if it keeps to this. Beyond it the same text may give other
//! rows: `7 / 2`, a cast, `LIKE`, the place of nulls in an order, or a word in double quotes.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, Query, UnaryOperator, Value, Visit, Visitor,
};

const FUNCTIONS: [&str; 7] = ["abs", "coalesce", "count", "max", "min", "nullif", "sum"];
/// The dialects in which double quotes make a name, and not a string.
const QUOTE_NAMES: [&str; 2] = ["trino", "duckdb"];

/// The first part of a query that may mean something else in `dialect`.
pub fn doubt(query: &ast::Statement, dialect: &str) -> Option<String> {
    let quotes_names = QUOTE_NAMES.iter().any(|it| dialect.eq_ignore_ascii_case(it));
    query.visit(&mut Doubter { quotes_names }).break_value()
}

struct Doubter {
    quotes_names: bool,
}

fn require(is_sure: bool, part: &impl std::fmt::Display) -> ControlFlow<String> {
    if is_sure { ControlFlow::Continue(()) } else { ControlFlow::Break(part.to_string()) }
}

impl Visitor for Doubter {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        require(query.limit_clause.is_none() && query.fetch.is_none(), &"LIMIT")
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Or, Plus};
        let is_sure = match expr {
            Expr::Identifier(name) => self.quotes_names || name.quote_style != Some('"'),
            Expr::Value(literal) => match &literal.value {
                Value::SingleQuotedString(text) => !text.contains(['\\', '\'']),
                value => matches!(value, Value::Number(..) | Value::Boolean(_) | Value::Null),
            },
            Expr::TypedString(it) => {
                matches!(it.data_type, DataType::Date | DataType::DoublePrecision)
            }
            Expr::BinaryOp { op, .. } => {
                matches!(
                    op,
                    And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | Plus | Minus | Multiply
                )
            }
            Expr::UnaryOp { op, .. } => matches!(op, UnaryOperator::Not | UnaryOperator::Minus),
            Expr::Function(call) => {
                call.over.is_none() && FUNCTIONS.contains(&&*call.name.to_string().to_lowercase())
            }
            Expr::CompoundIdentifier(_)
            | Expr::Nested(_)
            | Expr::IsNull(_)
            | Expr::IsNotNull(_)
            | Expr::IsDistinctFrom(..)
            | Expr::IsNotDistinctFrom(..)
            | Expr::Between { .. }
            | Expr::Case { .. }
            | Expr::InList { .. }
            | Expr::InSubquery { .. }
            | Expr::Exists { .. }
            | Expr::Subquery(_) => true,
            _ => false,
        };
        require(is_sure, expr)
    }
}
