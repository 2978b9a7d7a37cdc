//! Keeps types and names shallow. All that handles them does so by recursion, unguarded.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use ledgerline_data::conform::item_of;
use ledgerline_data::memory;

use super::Ledgerline;

/// Twice what a table may hold.
const DEEPEST: usize = 2 * ledgerline_format::DEEPEST_NESTING;
const MOST_FIELDS: usize = 100_000;
/// Text with no more operators than this fits on any stack.
const FEW_OPERATORS: usize = 64;
const STACK_BYTES: usize = 32 << 20;
const STACK_BYTES_PER_OPERATOR: usize = 256;

/// Lends a parser of `text`, on a stack that is deep enough for whatever it makes of it.
///
/// The parser builds a run of operators in a loop, but if it then fails, drops it by recursion.
pub fn with_parser<T>(text: &str, work: impl FnOnce(Parser<'_>) -> T) -> Result<T, ParserError> {
    let tokens = Tokenizer::new(&Ledgerline, text).tokenize_with_location()?;
    if longest_chain(&tokens) > DEEPEST {
        return Err(ParserError::ParserError(too_deep()));
    }
    let operators = tokens.iter().filter(|it| may_be_operator(&it.token)).count();
    let bytes = match operators {
        ..=FEW_OPERATORS => 0,
        _ => STACK_BYTES + operators * STACK_BYTES_PER_OPERATOR,
    };
    if memory::check(tokens.iter().map(|it| parsed_bytes(&it.token)).sum::<usize>() as u64).is_err()
    {
        return Err(ParserError::ParserError("it is too long for the memory that is left".into()));
    }
    let parser = Parser::new(&Ledgerline).with_tokens_with_locations(tokens);
    Ok(stacker::maybe_grow(bytes, bytes, || work(parser)))
}

/// About what the parser makes of a token, in lists that may have room for as much again.
fn parsed_bytes(token: &Token) -> usize {
    match token {
        Token::Word(word) if matches!(word.keyword, Keyword::SELECT | Keyword::VALUES) => {
            4 * size_of::<ast::SetExpr>() + size_of::<ast::Select>()
        }
        Token::SemiColon => 4 * size_of::<ast::Statement>(),
        Token::LParen => 4 * size_of::<ast::Expr>(),
        _ if *token == Token::Comma || may_be_operator(token) => 2 * size_of::<ast::Expr>(),
        _ => 0,
    }
}

fn may_be_operator(token: &Token) -> bool {
    use Token::{Comma, LParen, Number, RParen, SingleQuotedString, Whitespace};
    !matches!(token, Whitespace(_) | Comma | LParen | RParen | Number(..) | SingleQuotedString(_))
}

/// The most fields and brackets in a row, as in `a.b[1].c` and `INT[][]`.
fn longest_chain(tokens: &[TokenWithSpan]) -> usize {
    let (mut longest, mut links, mut around, mut after_dot) = (0, 0, Vec::new(), false);
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::Whitespace(_) => continue,
            Token::Period => links += 1,
            Token::LBracket => around.push(std::mem::take(&mut links)),
            Token::RBracket => links = around.pop().unwrap_or_default() + 1,
            _ if after_dot => {}
            _ => links = 0,
        }
        (longest, after_dot) = (longest.max(links), *token == Token::Period);
    }
    longest
}

fn too_deep() -> String {
    format!("a type or a name nests more than {DEEPEST} deep")
}

/// Refuses a type of SQL's that is too deep.
pub fn check_written(kind: &ast::DataType) -> Result<()> {
    use ArrayElemTypeDef::{AngleBracket, Parenthesis, SquareBracket};
    let mut unseen = vec![(kind, 0)];
    while let Some((kind, depth)) = unseen.pop() {
        match kind {
            _ if depth > DEEPEST => return plan_err!("{}", too_deep()),
            ast::DataType::Array(
                AngleBracket(item) | SquareBracket(item, _) | Parenthesis(item),
            ) => unseen.push((item, depth + 1)),
            ast::DataType::Struct(fields, _) => {
                unseen.extend(fields.iter().map(|field| (&field.field_type, depth + 1)));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Refuses a type of Arrow's, as `arrow_cast` is given it, that is too deep.
pub fn check_spelt(kind: &Expr) -> Result<()> {
    let text = kind.as_literal().and_then(|it| it.try_as_str()).flatten().unwrap_or_default();
    let (mut depth, mut quote, mut is_escaped) = (0_usize, None, false);
    for letter in text.chars() {
        match (letter, quote) {
            _ if std::mem::take(&mut is_escaped) => {}
            ('\\', Some(_)) => is_escaped = true,
            ('"' | '\'', None) => quote = Some(letter),
            _ if quote == Some(letter) => quote = None,
            ('(', _) => depth += 1,
            (')', None) => depth = depth.saturating_sub(1),
            _ => {}
        }
        if depth > DEEPEST {
            return plan_err!("{}", too_deep());
        }
    }
    Ok(())
}

/// Refuses to build on columns that earlier steps of a query have made too deep, or too wide.
pub fn check_columns(schema: &DFSchema) -> Result<()> {
    for field in schema.fields().iter().filter(|field| field.data_type().is_nested()) {
        let (mut unseen, mut seen) = (vec![(field.clone(), 0)], 0);
        while let Some((field, depth)) = unseen.pop() {
            seen += 1;
            let inner = match field.data_type() {
                _ if depth > DEEPEST => return plan_err!("{}", too_deep()),
                _ if seen > MOST_FIELDS => {
                    return plan_err!("a type has more than {MOST_FIELDS} fields");
                }
                DataType::Struct(fields) => fields.to_vec(),
                DataType::Map(entries, _) => vec![entries.clone()],
                other => Vec::from_iter(item_of(other)),
            };
            unseen.extend(inner.into_iter().map(|field| (field, depth + 1)));
        }
    }
    Ok(())
}
