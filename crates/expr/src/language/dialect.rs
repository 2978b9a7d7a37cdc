//! DataFusion's usual dialect, with time travel.

use std::any::TypeId;

use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, Precedence};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

/// The dialect of statements, conditions and new values.
#[derive(Debug)]
pub struct Ledgerline;

macro_rules! allow {
    ($($feature:ident),* $(,)?) => { $(fn $feature(&self) -> bool { true })* };
}

impl Dialect for Ledgerline {
    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        letter.is_alphabetic() || letter == '_'
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        letter.is_alphanumeric() || letter == '_'
    }

    /// As in DuckDB and PostgreSQL, `||`, `&` and `|` bind alike, and less than `+` does.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let is_test = |word: &str| ["ISNULL", "NOTNULL"].contains(&&*word.to_uppercase());
        match &parser.peek_token_ref().token {
            Token::StringConcat | Token::Ampersand => Some(Ok(self.prec_value(Precedence::Pipe))),
            // With the usual precedence, `doc->>'a' || 'b'` would look up the key `ab`.
            Token::Arrow | Token::LongArrow => Some(Ok(self.prec_value(Precedence::AtTz) + 1)),
            // The parser would take it for the name of the column before it.
            Token::Word(word) if word.quote_style.is_none() && is_test(&word.value) => {
                Some(Err(ParserError::ParserError(format!("for {word}, write IS [NOT] NULL"))))
            }
            _ => None,
        }
    }

    allow!(
        allow_extract_custom,
        allow_extract_single_quotes,
        support_map_literal_syntax,
        supports_array_typedef_with_brackets,
        supports_dictionary_syntax,
        supports_filter_during_aggregation,
        supports_group_by_expr,
        supports_nested_comments,
        supports_numeric_literal_underscores,
        supports_parens_around_table_factor,
        supports_select_wildcard_except,
        supports_select_wildcard_exclude,
        supports_select_wildcard_replace,
        supports_string_escape_constant,
        supports_struct_literal,
        supports_table_versioning,
        supports_unicode_string_literal,
        supports_window_clause_named_window_reference,
        supports_window_function_null_treatment_arg,
    );
}
