//! From text to statements that we know how to run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ObjectName, ObjectNamePart, ObjectType, TransactionIsolationLevel, TransactionMode,
};
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use ledgerline::{Isolation, Note, Result};
use ledgerline_data::memory;
use ledgerline_expr::language::{Ledgerline, outline, tidy_with, with_parser};
use ledgerline_expr::walk;

use crate::alter::Alter;
use crate::change::Change;
use crate::create::Create;
use crate::ddl::{self, Ddl, NewView};
use crate::inputs::{Inputs, Terms};
use crate::insert::Insert;
use crate::params::Binder;
use crate::relations::{self, lake_name};
use crate::stack::{MOST_CONNECTIVES, STACK_BYTES, with_room};
use crate::tables::Wanted;
use crate::{Frame, invalid, refuse, unsupported};

/// One parsed statement.
#[derive(Debug)]
pub struct Statement {
    pub(crate) kind: Kind,
    pub(crate) wanted: Wanted,
    pub(crate) terms: Terms,
    /// Present if it reads any table, which may turn out to be a view.
    pub(crate) source: Option<Box<Source>>,
}

/// What a statement is made of, before its tables are looked for.
#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub sql: ast::Statement,
    pub frames: BTreeMap<String, Frame>,
    /// The names that must stand for the lake's tables.
    pub qualified: BTreeSet<String>,
}

impl Source {
    /// Spares a long `INSERT ... VALUES` a copy.
    fn may_read_a_table(&self) -> bool {
        struct Finder;
        impl ast::Visitor for Finder {
            type Break = ();

            fn pre_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<()> {
                ControlFlow::Break(())
            }
        }
        matches!(self.sql, ast::Statement::ExplainTable { .. })
            || walk::visit(&self.sql, &mut Finder).is_break()
    }

    pub fn prepare(self) -> Result<(Kind, Wanted)> {
        let Self { mut sql, frames, qualified } = self;
        if let Some(name) = qualified.iter().find(|name| frames.contains_key(*name)) {
            return Err(invalid(format!(
                "the statement or a view reads the table {name:?}: give the frame another name"
            )));
        }
        let mut wanted = Wanted::by(&mut sql)?;
        let kind = classify(sql)?;
        wanted.take_frames(&frames, kind.target()).map(|()| (kind, wanted))
    }
}

impl From<NewView> for Statement {
    fn from(view: NewView) -> Self {
        let (kind, terms) = (Kind::Ddl(Ddl::CreateView(view.into())), Terms::default());
        Self { kind, wanted: Wanted::default(), terms, source: None }
    }
}

#[derive(Debug)]
pub(crate) enum Kind {
    Query(Box<ast::Statement>),
    Insert(Insert),
    Change(Box<Change>),
    Create(Box<Create>),
    Alter(Alter),
    Drop { table: String, if_exists: bool },
    Ddl(Ddl),
    Show(Listed),
    Grant(crate::grants::Granting),
    ShowGrants,
    Begin(Isolation),
    Commit,
    Rollback,
}

/// What a `SHOW` lists.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Listed {
    Tables,
    Views,
    Namespaces,
}

/// Parses statements that are separated by semicolons.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    parse_with(text, &Inputs::default())
}

/// The same, for statements that have frames, parameters or a named writer.
pub(crate) fn parse_with(text: &str, inputs: &Inputs) -> Result<Vec<Statement>> {
    memory::check_untouched(STACK_BYTES as u64)?;
    with_room(|| with_parser(text, |parser| parse_all(parser, text, inputs))).map_err(invalid)?
}

/// Parses the text of a view, which is one query with no parameters.
pub(crate) fn parse_query(text: &str) -> Result<Box<ast::Query>> {
    let parse = |mut parser: Parser<'_>| {
        let mut sql = parser.parse_statement().map_err(invalid)?;
        tidy_with(&mut sql, |it| Binder::new(&Inputs::default()).bind(it))?;
        while parser.consume_token(&Token::SemiColon) {}
        match sql {
            ast::Statement::Query(query) if parser.peek_token() == Token::EOF => Ok(query),
            _ => Err(invalid("the text of a view is one query")),
        }
    };
    with_room(|| with_parser(text, parse)).map_err(invalid)?
}

fn parse_all(mut parser: Parser<'_>, text: &str, inputs: &Inputs) -> Result<Vec<Statement>> {
    let (mut statements, mut binder) = (Vec::new(), Binder::new(inputs));
    let own = ledgerline::OwnCommits::default();
    loop {
        while parser.consume_token(&Token::SemiColon) {}
        if parser.peek_token() == Token::EOF {
            return binder.finish().map(|()| statements);
        }
        if let Some(kind) = crate::grants::parse(&mut parser)? {
            expect_end(&mut parser)?;
            let terms = Terms { token: inputs.token.clone(), ..Terms::default() };
            statements.push(Statement { kind, wanted: Wanted::default(), terms, source: None });
            continue;
        }
        let first = parser.index();
        let mut statement = parser.parse_statement().map_err(invalid)?;
        let statement_text = outline((first..parser.index()).map(|at| &parser.token_at(at).token));
        let note = Note { statement: statement_text, labels: inputs.labels.clone() }.after(None)?;
        let terms = Terms { token: inputs.token.clone(), note, own: own.clone() };
        if tidy_with(&mut statement, |it| binder.bind(it))? > MOST_CONNECTIVES {
            let problem = format!("it has more than {MOST_CONNECTIVES} ANDs and ORs");
            return Err(invalid(format!("{problem}: use IN, or join to the values")));
        }
        let tokens = first..parser.index();
        expect_end(&mut parser)?;
        if let ast::Statement::CreateView(create) = &statement {
            let query = ddl::query_text(text, tokens.map(|at| parser.token_at(at)));
            let view = NewView::parsed(create, query.unwrap_or_default())?;
            refuse(&[("a view in a call with frames", !inputs.tables.is_empty())])?;
            parse_query(&view.text)?;
            statements.push(Statement { terms, ..view.into() });
            continue;
        }
        let qualified = relations::flatten(&mut statement)?;
        let source = Source { sql: statement, frames: inputs.tables.clone(), qualified };
        let kept = source.may_read_a_table().then(|| Box::new(source.clone()));
        let (kind, wanted) = source.prepare()?;
        statements.push(Statement { kind, wanted, terms, source: kept });
    }
}

fn expect_end(parser: &mut Parser<'_>) -> Result<()> {
    if parser.peek_token() != Token::EOF {
        parser.expect_token(&Token::SemiColon).map_err(invalid)?;
    }
    Ok(())
}

/// Whether `text` ends in a semicolon that is outside any string or comment.
pub fn is_complete(text: &str) -> bool {
    let tokens = Tokenizer::new(&Ledgerline, text).tokenize().unwrap_or_default();
    tokens.iter().rfind(|token| !matches!(token, Token::Whitespace(_))) == Some(&Token::SemiColon)
}

fn classify(statement: ast::Statement) -> Result<Kind> {
    use ast::Statement as Sql;
    Ok(match statement {
        Sql::Query(_) | Sql::ExplainTable { hive_format: None, .. } => {
            Kind::Query(statement.into())
        }
        Sql::Explain {
            describe_alias: _,
            analyze: _,
            verbose: _,
            query_plan: false,
            estimate: false,
            statement: ref inner,
            format: _,
            options: None,
        } if matches!(**inner, Sql::Query(_)) => Kind::Query(statement.into()),
        Sql::Insert(insert) => Kind::Insert(Insert::new(insert)?),
        Sql::Update(update) => Kind::Change(Change::update(update)?.into()),
        Sql::Delete(delete) => Kind::Change(Change::delete(delete)?.into()),
        Sql::Merge(merge) => Kind::Change(Change::merge(merge)?.into()),
        Sql::CreateTable(create) => Kind::Create(Create::new(create)?.into()),
        Sql::AlterTable(alter) => Kind::Alter(Alter::new(alter)?),
        Sql::Drop {
            object_type: object @ (ObjectType::Table | ObjectType::View | ObjectType::Schema),
            if_exists,
            names,
            purge,
            temporary,
            table: None,
            cascade,
            restrict: _,
        } => {
            refuse(&[("PURGE", purge), ("TEMPORARY", temporary)])?;
            let [name] = &names[..] else { return Err(unsupported("dropping several tables")) };
            match object {
                // A view goes by names, and is left as it is.
                ObjectType::Table => Kind::Drop { table: lake_name(name)?, if_exists },
                _ if cascade => return Err(unsupported("CASCADE")),
                ObjectType::View => Kind::Ddl(Ddl::DropView { name: lake_name(name)?, if_exists }),
                _ => Kind::Ddl(Ddl::DropNamespace { name: ddl::namespace_name(name), if_exists }),
            }
        }
        Sql::CreateSchema {
            schema_name,
            if_not_exists,
            or_replace: false,
            with: None,
            options: None,
            default_collate_spec: None,
            clone: None,
        } => Kind::Ddl(Ddl::create_namespace(&schema_name, if_not_exists)?),
        Sql::ShowTables { .. } | Sql::ShowViews { .. } | Sql::ShowSchemas { .. } => {
            Kind::Show(match &*statement.to_string() {
                "SHOW TABLES" => Listed::Tables,
                "SHOW VIEWS" => Listed::Views,
                "SHOW SCHEMAS" => Listed::Namespaces,
                other => return Err(unsupported(format!("`{other}`"))),
            })
        }
        Sql::StartTransaction { modes, statements, modifier: None, exception: None, .. }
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

/// The name of a column, or of a table once that is [flattened](relations::flatten).
pub(crate) fn plain_name(name: &ObjectName) -> Result<String> {
    match &name.0[..] {
        [ObjectNamePart::Identifier(name)] => Ok(name.value.clone()),
        _ => Err(invalid(format!("{name} has several parts: quote a name with a dot in it"))),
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
    /// The table whose rows it changes.
    pub(crate) fn target(&self) -> Option<&String> {
        match self {
            Self::Insert(insert) => Some(&insert.table),
            Self::Change(change) => Some(&change.table),
            _ => None,
        }
    }

    pub(crate) fn check_place(&self, in_transaction: bool) -> Result<()> {
        match (self, in_transaction) {
            (Self::Begin(_), true) => Err(invalid("a transaction has begun already")),
            (Self::Grant(_), true) => Err(unsupported("GRANT or REVOKE within a transaction")),
            (Self::Commit | Self::Rollback, false) => Err(invalid("no transaction has begun")),
            (Self::Create(_) | Self::Alter(_) | Self::Drop { .. } | Self::Ddl(_), true) => {
                Err(unsupported("creating, altering or dropping a table within a transaction"))
            }
            _ => Ok(()),
        }
    }
}
