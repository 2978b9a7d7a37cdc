//! `~` and `SIMILAR TO`, which hold if a regular expression matches the whole of a text, and the
//! functions that take one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Operator::{RegexMatch, RegexNotMatch};
use datafusion::logical_expr::{self, BinaryExpr, ColumnarValue, ScalarFunctionArgs, ScalarUDF};
use datafusion::sql::sqlparser::ast::BinaryOperator::{
    PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch, StringConcat,
};
use datafusion::sql::sqlparser::ast::{Expr, Value};
use ledgerline_data::conform::cast;

use super::kernel::{Around, Kernel};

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
    let respell = |text: &mut _, how: Respelt| *text = how.of([std::mem::take(text)]);
    match &mut expr {
        logical_expr::Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexNotMatch,
            right,
            ..
        }) => {
            respell(&mut **right, Respelt::Pattern);
        }
        logical_expr::Expr::ScalarFunction(call) if call.name().starts_with("regexp_") => {
            call.args.iter_mut().skip(1).take(1).for_each(|it| respell(it, Respelt::Pattern));
            match (call.func.name(), &mut call.args[..]) {
                ("regexp_like", _) => AsWritten.wrap(call),
                ("regexp_replace", [_, _, new, ..]) => respell(new, Respelt::Replacement),
                _ => {}
            }
        }
        _ => {}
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

/// Text that DataFusion would read in a way of its own.
#[derive(Debug, PartialEq, Eq, Hash)]
enum Respelt {
    /// In it, `\d` and its like are of ASCII, and `\<` and the `&&` of a class are themselves.
    /// DataFusion has them of every script, the start of a word, and an intersection.
    Pattern,
    /// In it, `\1` is a group and `\\` a backslash. DataFusion also takes `$5` for a group, and
    /// drops it if there is none.
    Replacement,
}

impl Kernel for Respelt {
    const NAME: &str = "respelt";

    fn run(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let respelt = if *self == Self::Pattern { pattern } else { replacement };
        let texts = cast(&arguments[0], &DataType::Utf8)?;
        let texts = texts.as_string::<i32>().iter().map(|text| text.map(respelt));
        Ok(cast(&(Arc::new(StringArray::from_iter(texts)) as _), arguments[0].data_type())?)
    }
}

fn pattern(mut rest: &str) -> String {
    let mut respelt = String::new();
    // Where the members of an open class start, and whether the next `-` or member is of a range.
    let (mut class, mut may_range, mut ends_range) = (None, false, false);
    while let Some(sign) = rest.chars().next() {
        let (token, in_class) = (first_token(rest, class.is_some()), class.is_some());
        rest = &rest[token.len()..];
        let is_set = matches!(token.as_bytes(), [b'[', b':', ..])
            || matches!(token.as_bytes(), [b'\\', letter, ..] if b"dDwWsSpP".contains(letter));
        match token {
            r"\d" => respelt.push_str("[0-9]"),
            r"\D" => respelt.push_str("[^0-9]"),
            r"\w" => respelt.push_str("[0-9A-Z_a-z]"),
            r"\W" => respelt.push_str("[^0-9A-Z_a-z]"),
            r"\s" => respelt.push_str(r"[\t\n\f\r\x20]"),
            r"\S" => respelt.push_str(r"[^\t\n\f\r\x20]"),
            r"\b" | r"\B" if !rest.starts_with('{') => respelt.extend(["(?-u:", token, ")"]),
            r"\<" | r"\>" => respelt.push_str(&token[1..]),
            "[" | "[^" if !in_class => {
                respelt.push_str(token);
                (class, may_range) = (Some(respelt.len()), false);
                continue;
            }
            "]" if class.is_some_and(|start| start < respelt.len()) => {
                respelt.push(']');
                class = None;
            }
            "-" if in_class && may_range && !rest.starts_with(']') => {
                respelt.push('-');
                (may_range, ends_range) = (false, true);
                continue;
            }
            "[" | "]" | "&" | "~" | "-" if in_class => respelt.extend(['\\', sign]),
            _ => respelt.push_str(token),
        }
        may_range = !std::mem::take(&mut ends_range) && !is_set;
    }
    respelt
}

/// One sign, an escape, the start of a class, or a class with a name.
fn first_token(pattern: &str, in_class: bool) -> &str {
    let signs = |count| pattern.char_indices().nth(count).map_or(pattern.len(), |(at, _)| at);
    let through = |end: &str| pattern.find(end).map(|at| at + end.len());
    let length = match pattern.as_bytes() {
        [b'\\', b'p' | b'P' | b'x', b'{', ..] => through("}"),
        [b'\\', b'p' | b'P', ..] => Some(signs(3)),
        [b'\\', b'x', ..] => Some(signs(4)),
        [b'\\', ..] => Some(signs(2)),
        [b'[', b':', ..] if in_class => through(":]"),
        [b'[', b'^', ..] if !in_class => Some(2),
        _ => None,
    };
    &pattern[..length.unwrap_or_else(|| signs(1))]
}

fn replacement(written: &str) -> String {
    let (mut signs, mut respelt) = (written.chars().peekable(), String::new());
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
