//! `~` and `SIMILAR TO`, which hold if a regular expression matches the whole of a text.

use datafusion::sql::sqlparser::ast::BinaryOperator::{
    PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch, StringConcat,
};
use datafusion::sql::sqlparser::ast::{Expr, Value};

/// DataFusion's `~` matches any part of a text, and its `SIMILAR TO` has the signs of `LIKE`.
/// One that may have been written with those in mind is left as it is, and then refused.
pub fn reparse(expr: &mut Expr) {
    let take = |expr: &mut Expr| Box::new(std::mem::replace(expr, Expr::value(Value::Null)));
    if let Expr::SimilarTo { negated, expr: text, pattern, escape_char: None } = expr
        && !matches!(&**pattern, Expr::Value(it) if it.to_string().contains(['%', '_']))
    {
        let op = if *negated { PGRegexNotMatch } else { PGRegexMatch };
        *expr = Expr::BinaryOp { left: take(text), op, right: take(pattern) };
    }
    if let Expr::BinaryOp {
        op: PGRegexMatch | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch,
        right: pattern,
        ..
    } = expr
    {
        let text = |it: &str| Box::new(Expr::value(Value::SingleQuotedString(it.to_owned())));
        let join = |left, right| Box::new(Expr::BinaryOp { left, op: StringConcat, right });
        *pattern = join(join(text("^(?:"), take(pattern)), text(")$"));
    }
}
