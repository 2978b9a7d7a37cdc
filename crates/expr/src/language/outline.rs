//! SQL without its values, for history. What is erased from a table must not live on in its log.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use ledgerline_format::note::LONGEST_STATEMENT;

use super::Ledgerline;

/// These tokens with `?` for each literal, and no comments. It ends soon after history would cut it off.
pub fn outline<'a>(tokens: impl IntoIterator<Item = &'a Token>) -> String {
    let mut text = String::new();
    for token in tokens {
        match token {
            _ if text.len() > LONGEST_STATEMENT + 1 => break,
            Token::Whitespace(_) if text.is_empty() || text.ends_with(' ') => {}
            Token::Whitespace(_) => text.push(' '),
            Token::Word(it) if matches!(it.keyword, Keyword::TRUE | Keyword::FALSE) => {
                text.push('?')
            }
            Token::Word(_) | Token::Placeholder(_) => text += &token.to_string(),
            // Only what is known to be a symbol is kept, so a new kind of literal cannot slip through.
            _ => text += Some(&*token.to_string()).filter(|it| is_symbol(it)).unwrap_or("?"),
        }
    }
    text.trim_end().to_owned()
}

fn is_symbol(token: &str) -> bool {
    token.chars().all(|it| it.is_ascii_punctuation() && !"'\"$`".contains(it))
}

/// The same for a text. None if it is no SQL.
pub fn outline_of(sql: &str) -> Option<String> {
    Some(outline(&Tokenizer::new(&Ledgerline, sql).tokenize().ok()?))
}
