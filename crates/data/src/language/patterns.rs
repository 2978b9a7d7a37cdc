//! `~` and `SIMILAR TO`, which hold if a regular expression matches the whole of a text, and the
//! functions that take one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{self, ColumnarValue, ScalarFunctionArgs, ScalarUDF};
use datafusion::sql::sqlparser::ast::BinaryOperator::{
    PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch, StringConcat,
};
use datafusion::sql::sqlparser::ast::{Expr, Value};

use super::kernel::{Around, Kernel};
use crate::conform::cast;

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
        op: op @ (PGRegexMatch | PGRegexNotMatch | PGRegexIMatch | PGRegexNotIMatch),
        right: pattern,
        ..
    } = expr
    {
        let text = |it: &str| Box::new(Expr::value(Value::SingleQuotedString(it.to_owned())));
        let join = |left, right| Box::new(Expr::BinaryOp { left, op: StringConcat, right });
        // The optimiser would make an `ILIKE` of `~*`, in which a backslash escapes.
        let start = if matches!(op, PGRegexMatch | PGRegexNotMatch) { "^(?:" } else { "^(?i:" };
        *op =
            if matches!(op, PGRegexMatch | PGRegexIMatch) { PGRegexMatch } else { PGRegexNotMatch };
        *pattern = join(join(text(start), take(pattern)), text(")$"));
    }
}

/// For an operation whose operands have their types.
pub fn settle(mut expr: logical_expr::Expr) -> logical_expr::Expr {
    if let logical_expr::Expr::ScalarFunction(call) = &mut expr {
        match (call.func.name(), &mut call.args[..]) {
            ("regexp_like", _) => AsWritten.wrap(call),
            ("regexp_replace", [_, _, new, ..]) => *new = Replacement.of([std::mem::take(new)]),
            _ => {}
        }
    }
    expr
}

/// The optimiser would make a `LIKE` of a plain pattern, in which a backslash escapes.
#[derive(Debug, PartialEq, Eq, Hash)]
struct AsWritten;

impl Around for AsWritten {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        function.invoke_with_args(call)
    }
}

/// Respells a replacement in which `\1` is a group and `\\` a backslash. DataFusion also takes
/// `$5` for a group, and drops it if there is none.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Replacement;

impl Kernel for Replacement {
    const NAME: &str = "replacement";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let texts = cast(&arguments[0], &DataType::Utf8)?;
        let texts = texts.as_string::<i32>().iter().map(|text| text.map(respelt));
        Ok(cast(&(Arc::new(StringArray::from_iter(texts)) as _), arguments[0].data_type())?)
    }
}

fn respelt(replacement: &str) -> String {
    let (mut signs, mut respelt) = (replacement.chars().peekable(), String::new());
    while let Some(sign) = signs.next() {
        match (sign, signs.next_if(|next| sign == '\\' && matches!(next, '\\' | '0'..='9'))) {
            // No group has this name. It keeps the backslash from a digit that may follow.
            (_, Some('\\')) => respelt.push_str(r"\${-}"),
            (_, Some(group)) => respelt.extend(['$', '{', group, '}']),
            ('$', _) => respelt.push_str("$$"),
            _ => respelt.push(sign),
        }
    }
    respelt
}
