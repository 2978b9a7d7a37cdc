//! From text to statements that we know how to run.

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    self, ObjectType, SchemaName, TransactionIsolationLevel, TransactionMode,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};
use ledgerline::{Error, Isolation, Result};
use ledgerline_data::language::{Ledgerline, tidy};

use crate::alter::Alter;
use crate::change::Change;
use crate::create::Create;
use crate::names::{reference, schema_name, table_name};
use crate::params::{self, Params};
use crate::schemas::SchemaChange;
use crate::stack::{MOST_CONNECTIVES, with_room};
use crate::views::CreateView;
use crate::wanted::Wanted;
use crate::{failed, invalid, refuse, unsupported};

/// One parsed statement.
#[derive(Debug)]
pub struct Statement {
    pub(crate) kind: Kind,
    pub(crate) wanted: Wanted,
}

#[derive(Debug)]
pub(crate) enum Kind {
    Query(Box<ast::Statement>),
    Insert { table: TableReference, statement: Box<ast::Statement> },
    Change(Box<Change>),
    Create(Box<Create>),
    Alter(Alter),
    Truncate(String),
    CreateView(CreateView),
    Schema(SchemaChange),
    Drop { name: String, is_view: bool, if_exists: bool },
    ShowTables,
    Begin(Isolation),
    Commit,
    Rollback,
}

/// Parses statements that are separated by semicolons.
pub fn parse(text: &str, params: &Params) -> Result<Vec<Statement>> {
    with_room(|| parse_all(text, params))
}

fn parse_all(text: &str, params: &Params) -> Result<Vec<Statement>> {
    let mut tokens = Tokenizer::new(&Ledgerline, text).tokenize_with_location().map_err(invalid)?;
    params::number(&mut tokens, params)?;
    let mut parser = Parser::new(&Ledgerline).with_tokens_with_locations(tokens);
    let mut statements = Vec::new();
    loop {
        while parser.consume_token(&Token::SemiColon) {}
        if parser.peek_token() == Token::EOF {
            return Ok(statements);
        }
        let (first, (mut statement, _)) = (parser.index(), next_statement(&mut parser)?);
        let tokens = first..parser.index();
        if parser.peek_token() != Token::EOF {
            parser.expect_token(&Token::SemiColon).map_err(unparsed)?;
        }
        statements.push(if let ast::Statement::CreateView(create) = &statement {
            let sql = after_as(text, tokens.map(|at| parser.token_at(at)));
            let kind = Kind::CreateView(CreateView::new(create, sql)?);
            Statement { kind, wanted: Wanted::default() }
        } else {
            params::bind(&mut statement, params)?;
            let wanted = Wanted::by(&mut statement)?;
            Statement { kind: classify(statement)?, wanted }
        });
    }
}

/// The query of a view, and how many ANDs and ORs it has.
pub(crate) fn parse_query(sql: &str) -> Result<(ast::Statement, usize)> {
    let mut parser = Parser::new(&Ledgerline).try_with_sql(sql).map_err(unparsed)?;
    let (mut query, connectives) = next_statement(&mut parser)?;
    if !matches!((&query, parser.peek_token().token), (ast::Statement::Query(_), Token::EOF)) {
        return Err(invalid("a view's SQL must be one query"));
    }
    let is_constant = params::bind(&mut query, &Params::new()).is_ok();
    refuse(&[("a parameter in a view", !is_constant)]).map(|()| (query, connectives))
}

fn next_statement(parser: &mut Parser<'_>) -> Result<(ast::Statement, usize)> {
    let mut statement = parser.parse_statement().map_err(unparsed)?;
    match tidy(&mut statement)? {
        connectives @ ..=MOST_CONNECTIVES => Ok((statement, connectives)),
        _ => Err(invalid(format!(
            "it has more than {MOST_CONNECTIVES} ANDs and ORs: use IN, or join to the values"
        ))),
    }
}

fn unparsed(error: ParserError) -> Error {
    failed(error.into())
}

/// The text of the tokens after the first `AS`. Printing what was parsed would not always give
/// SQL of the same meaning: `- -1` becomes a comment.
fn after_as<'a>(text: &str, tokens: impl Iterator<Item = &'a TokenWithSpan>) -> String {
    let is_as = |it: &Token| matches!(it, Token::Word(word) if word.keyword == Keyword::AS);
    let tokens = tokens.skip_while(|it| !is_as(&it.token)).skip(1);
    let spans = tokens.filter(|it| !matches!(it.token, Token::Whitespace(_) | Token::EOF));
    let Span { start, end } = Span::union_iter(spans.map(|it| it.span));
    let letters = (1..).zip(text.split_inclusive('\n')).flat_map(|(line, letters)| {
        (1..).zip(letters.chars()).map(move |(column, letter)| (Location { line, column }, letter))
    });
    letters.filter(|(at, _)| (start..end).contains(at)).map(|(_, letter)| letter).collect()
}

/// Whether `text` ends in a semicolon that is outside any string or comment.
pub fn is_complete(text: &str) -> bool {
    let tokens = Tokenizer::new(&Ledgerline, text).tokenize().unwrap_or_default();
    tokens.iter().rfind(|token| !matches!(token, Token::Whitespace(_))) == Some(&Token::SemiColon)
}

fn classify(statement: ast::Statement) -> Result<Kind> {
    use ast::Statement as Sql;
    Ok(match statement {
        Sql::Query(_) | Sql::ExplainTable { .. } => Kind::Query(statement.into()),
        Sql::Explain { statement: ref inner, .. } if matches!(**inner, Sql::Query(_)) => {
            Kind::Query(statement.into())
        }
        Sql::Insert(ast::Insert { table: ast::TableObject::TableName(ref name), .. }) => {
            Kind::Insert { table: reference(name)?, statement: statement.into() }
        }
        Sql::Truncate(ast::Truncate {
            table_names,
            partitions: None,
            if_exists: false,
            on_cluster: None,
            ..
        }) => {
            let [table] = &table_names[..] else {
                return Err(unsupported("truncating several tables"));
            };
            Kind::Truncate(table_name(&table.name)?)
        }
        Sql::Update(update) => Kind::Change(Change::update(update)?.into()),
        Sql::Delete(delete) => Kind::Change(Change::delete(delete)?.into()),
        Sql::Merge(merge) => Kind::Change(Change::merge(merge)?.into()),
        Sql::CreateTable(create) => Kind::Create(Create::new(create)?.into()),
        Sql::AlterTable(alter) => Kind::Alter(Alter::new(alter)?),
        Sql::CreateSchema { schema_name: SchemaName::Simple(ref name), if_not_exists, .. }
            if statement.to_string().ends_with(&name.to_string()) =>
        {
            Kind::Schema(SchemaChange {
                name: schema_name(name)?,
                should_exist: true,
                is_lenient: if_not_exists,
            })
        }
        Sql::Drop { object_type, if_exists, names, purge, temporary, cascade, .. } => {
            refuse(&[("PURGE", purge), ("TEMPORARY", temporary)])?;
            let [name] = &names[..] else { return Err(unsupported("dropping several at once")) };
            match object_type {
                ObjectType::Table | ObjectType::View => Kind::Drop {
                    name: table_name(name)?,
                    is_view: object_type == ObjectType::View,
                    if_exists,
                },
                ObjectType::Schema if !cascade => Kind::Schema(SchemaChange {
                    name: schema_name(name)?,
                    should_exist: false,
                    is_lenient: if_exists,
                }),
                _ => return Err(unsupported(format!("this `DROP {object_type}`"))),
            }
        }
        Sql::ShowTables { .. } if statement.to_string() == "SHOW TABLES" => Kind::ShowTables,
        Sql::StartTransaction { modes, statements, modifier: None, .. }
            if statements.is_empty() =>
        {
            Kind::Begin(isolation(&modes)?)
        }
        Sql::Commit { chain: false, modifier: None, .. } => Kind::Commit,
        Sql::Rollback { chain: false, savepoint: None } => Kind::Rollback,
        other => return Err(unsupported(format!("`{other}`"))),
    })
}

fn isolation(modes: &[TransactionMode]) -> Result<Isolation> {
    match modes {
        [TransactionMode::IsolationLevel(TransactionIsolationLevel::Serializable)] => {
            Ok(Isolation::Serializable)
        }
        // Every other level is met by ours.
        [] | [TransactionMode::IsolationLevel(_)] => Ok(Isolation::default()),
        _ => Err(unsupported("a transaction mode other than ISOLATION LEVEL")),
    }
}

/// Whether every `BEGIN` is ended, with nothing inside that a transaction cannot hold.
pub(crate) fn check_transactions(statements: &[Statement]) -> Result<()> {
    let mut is_open = false;
    for Statement { kind, .. } in statements {
        kind.check_place(is_open)?;
        is_open ^= matches!(kind, Kind::Begin(_) | Kind::Commit | Kind::Rollback);
    }
    if is_open { Err(invalid("BEGIN needs its COMMIT in the same script")) } else { Ok(()) }
}

impl Kind {
    pub(crate) fn check_place(&self, in_transaction: bool) -> Result<()> {
        match (self, in_transaction) {
            (Self::Begin(_), true) => Err(invalid("a transaction has begun already")),
            (Self::Commit | Self::Rollback, false) => Err(invalid("no transaction has begun")),
            (
                Self::Create(_)
                | Self::CreateView(_)
                | Self::Schema(_)
                | Self::Alter(_)
                | Self::Drop { .. },
                true,
            ) => Err(unsupported("creating, altering or dropping anything within a transaction")),
            _ => Ok(()),
        }
    }
}
