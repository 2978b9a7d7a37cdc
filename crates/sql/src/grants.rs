//! `GRANT`, `REVOKE` and `SHOW GRANTS`. Their words are our own, so they are parsed here.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use ledgerline::grants::{Grant, GrantRow, On, Right, right_named};
use ledgerline::{Lake, Result};

use crate::statement::Kind;
use crate::{Answer, invalid};

#[derive(Debug)]
pub struct Granting {
    grants: Vec<Grant>,
    revokes: bool,
}

impl Granting {
    pub async fn run(&self, lake: &Lake) -> Result<Answer> {
        match self.revokes {
            true => lake.revoke(&self.grants).await?,
            false => lake.grant(&self.grants).await?,
        }
        Ok(Answer::nothing())
    }
}

pub async fn show(lake: &Lake) -> Result<Answer> {
    let rows = lake.grants().await?;
    let column = |text: fn(&GrantRow) -> &str| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(rows.iter().map(text)))
    };
    Answer::report([
        ("grantee_type", column(|it| it.grantee_type)),
        ("grantee", column(|it| &it.grantee)),
        ("privilege", column(|it| it.privilege)),
        ("object_type", column(|it| it.object_type)),
        ("object", column(|it| it.object.as_deref().unwrap_or_default())),
    ])
}

/// None, with nothing consumed, if the next statement is of another kind.
pub fn parse(parser: &mut Parser<'_>) -> Result<Option<Kind>> {
    if parser.parse_keyword(Keyword::SHOW) {
        if word(parser, "GRANTS") {
            return Ok(Some(Kind::ShowGrants));
        }
        parser.prev_token();
    }
    let Some(verb) = parser.parse_one_of_keywords(&[Keyword::GRANT, Keyword::REVOKE]) else {
        return Ok(None);
    };
    let revokes = verb == Keyword::REVOKE;
    let grants = if word(parser, "GROUP") {
        let (group, (users, groups)) = (name(parser)?, grantees(parser, revokes)?);
        if !groups.is_empty() {
            return Err(invalid("a group has only users in it"));
        }
        Grant::members(&group, &users)
    } else {
        let (rights, on) = (rights(parser)?, scope(parser)?);
        let (users, groups) = grantees(parser, revokes)?;
        Grant::rights(&rights, &[on], &users, &groups)
    };
    Ok(Some(Kind::Grant(Granting { grants, revokes })))
}

fn rights(parser: &mut Parser<'_>) -> Result<Vec<Right>> {
    let mut rights = Vec::new();
    while rights.is_empty() || parser.consume_token(&Token::Comma) {
        rights.push(if word(parser, "SELECT") {
            Right::Read
        } else {
            right_named(&name(parser)?)?
        });
    }
    Ok(rights)
}

fn scope(parser: &mut Parser<'_>) -> Result<On> {
    parser.expect_keyword_is(Keyword::ON).map_err(invalid)?;
    if word(parser, "LAKE") {
        Ok(On::Lake)
    } else if word(parser, "NAMESPACE") || word(parser, "SCHEMA") {
        name(parser).map(On::Namespace)
    } else if word(parser, "TABLE") || word(parser, "VIEW") {
        name(parser).map(On::Table)
    } else {
        Err(invalid("ON is followed by TABLE, VIEW, NAMESPACE or LAKE"))
    }
}

/// The users and the groups.
fn grantees(parser: &mut Parser<'_>, revokes: bool) -> Result<(Vec<String>, Vec<String>)> {
    parser.expect_keyword_is(if revokes { Keyword::FROM } else { Keyword::TO }).map_err(invalid)?;
    let (mut users, mut groups) = (Vec::new(), Vec::new());
    loop {
        if word(parser, "USER") {
            users.push(name(parser)?);
        } else if word(parser, "GROUP") {
            groups.push(name(parser)?);
        } else {
            return Err(invalid("put USER or GROUP before each name"));
        }
        if !parser.consume_token(&Token::Comma) {
            return Ok((users, groups));
        }
    }
}

/// Its parts are joined by dots, and keep their case.
fn name(parser: &mut Parser<'_>) -> Result<String> {
    let mut parts = Vec::new();
    while parts.is_empty() || parser.consume_token(&Token::Period) {
        parts.push(parser.parse_identifier().map_err(invalid)?.value);
    }
    Ok(parts.join("."))
}

/// Consumes this word if it is next, and is not quoted.
fn word(parser: &mut Parser<'_>, expected: &str) -> bool {
    let is_next = matches!(
        &parser.peek_token_ref().token,
        Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(expected)
    );
    if is_next {
        parser.advance_token();
    }
    is_next
}
