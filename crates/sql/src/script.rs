//! Statements that are run in turn, and what their errors may say.
//!
//! Nearly every error means "nothing was saved", and invites its caller to make the call again. Once
//! one statement of a script is saved, that is false of the script, whatever then goes wrong.

use std::collections::{BTreeSet, VecDeque};
use std::mem::replace;

use futures::future::join_all;
use ledgerline::{Error, Result, Sent, Transaction};

use crate::statement::{Kind, check_transactions, parse_with};
use crate::tables::Scope;
use crate::views::Views;
use crate::{Answer, Inputs, Session, Statement, invalid};

/// The statements that are still to run, and what those before them have done.
#[derive(Debug)]
pub struct Script {
    statements: VecDeque<Statement>,
    /// How many have been begun.
    begun: usize,
    has_written: bool,
    /// Whether the open transaction has been told which tables its writes will read together.
    has_looked_ahead: bool,
}

impl From<Vec<Statement>> for Script {
    fn from(statements: Vec<Statement>) -> Self {
        Self {
            statements: statements.into(),
            begun: 0,
            has_written: false,
            has_looked_ahead: false,
        }
    }
}

impl Script {
    /// Parses statements that stand by themselves: each `BEGIN` among them must be ended too.
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_with(text, &Inputs::default())
    }

    /// The same, for statements that have frames, parameters or a named writer.
    pub fn parse_with(text: &str, inputs: &Inputs) -> Result<Self> {
        let statements = parse_with(text, inputs)?;
        check_transactions(&statements).map(|()| statements.into())
    }

    /// The same, for what is typed at a prompt, where a transaction may span several scripts.
    pub fn parse_part(text: &str, inputs: &Inputs) -> Result<Self> {
        if inputs.token.is_some() {
            return Err(invalid("a writer and a sequence need their statements given at once"));
        }
        parse_with(text, inputs).map(Self::from)
    }

    /// A second commit with the same sequence would pass for a repeat of the first, and be lost.
    fn check_one_batch(&self, session: &Session) -> Result<()> {
        let (mut is_open, mut is_counted, mut commits) =
            (session.transaction().is_some(), false, 0);
        for Statement { kind, .. } in &self.statements {
            match kind {
                Kind::Query(_) | Kind::Show(_) | Kind::ShowGrants => {}
                Kind::Create(create) if create.only_ensures() => {}
                Kind::Create(_)
                | Kind::Alter(_)
                | Kind::Drop { .. }
                | Kind::Ddl(_)
                | Kind::Grant(_) => {
                    return Err(invalid(
                        "a writer and a sequence go with writes of rows: create, alter or drop \
                         tables in another call",
                    ));
                }
                Kind::Begin(_) | Kind::Commit | Kind::Rollback => {
                    (is_open, is_counted) = (!is_open, false)
                }
                Kind::Insert(_) | Kind::Change(_) => {
                    commits += usize::from(!replace(&mut is_counted, is_open))
                }
            }
        }
        match commits {
            0 => Err(invalid("a writer and a sequence need a statement that writes rows")),
            1 => Ok(()),
            _ => Err(invalid(
                "a sequence is for one commit: put its writes between BEGIN and COMMIT",
            )),
        }
    }

    /// Whether no statement is left.
    pub fn is_done(&self) -> bool {
        self.statements.is_empty()
    }

    /// The error to give in place of any other, if a statement has taken effect.
    pub fn after_writes(&self, problem: impl std::fmt::Display) -> Option<Error> {
        self.has_written.then(|| after_writes(problem))
    }

    /// Runs the next statement, if there is one.
    pub async fn run_next(&mut self, session: &mut Session) -> Result<Option<Answer>> {
        if self.begun == 0 && self.statements.iter().any(|it| it.terms.token.is_some()) {
            self.check_one_batch(session)?;
        }
        self.look_ahead(session).await;
        let Some(next) = self.statements.pop_front() else { return Ok(None) };
        self.begun += 1;
        let (writes, is_commit) = (may_write(&next), matches!(next.kind, Kind::Commit));
        // A write that has yet to be sent counts too, once another has gone before it.
        Sent::expect_more(writes && self.has_written || self.statements.iter().any(may_write));
        let answer = session.run(next).await.map_err(|error| self.explain(error, session))?;
        // The statements that follow were written without this count.
        let answer = if self.is_done() { answer } else { answer.showing(None) };
        self.has_written |= writes && !session.has_begun() && !(is_commit && answer.is_empty());
        Ok(Some(if self.has_written && !session.is_within() {
            answer.after_writes()
        } else {
            answer
        }))
    }

    /// A write is refused if its tables were first used apart and changed in between, as busy ones
    /// always have. So those that a transaction's writes will read together are fixed at its start.
    /// Their other sources are opened, so that each can be read to fit those before it. The tables of
    /// its inserts are looked up then too, all at once.
    async fn look_ahead(&mut self, session: &Session) {
        let has_looked = replace(&mut self.has_looked_ahead, session.transaction().is_some());
        let Some(transaction) = session.transaction().filter(|_| !has_looked) else { return };
        let is_part = |it: &&Statement| !matches!(it.kind, Kind::Commit | Kind::Rollback);
        let rest = self.statements.iter().take_while(is_part);
        let writes = rest.filter(|statement| may_write(statement));
        let targets = writes.clone().filter_map(|statement| match &statement.kind {
            Kind::Insert(insert) => Some(insert.table.clone()),
            _ => None,
        });
        let targets = Vec::from_iter(BTreeSet::from_iter(targets));
        let read = BTreeSet::from_iter(writes.clone().flat_map(|it| it.wanted.names()));
        let has_sources = writes.clone().any(|it| it.wanted.has_sources(it.kind.target()));
        let names = BTreeSet::from_iter(writes.filter_map(|it| it.wanted.together()).flatten());
        if has_sources && read.len() > names.len().max(1) {
            open_with_views(transaction, read).await;
        }
        let names = Vec::from_iter(names.into_iter().cloned());
        if !names.is_empty() {
            // Each statement still checks its own tables, and meets any error for itself.
            let _ = transaction.expect(&names).await;
        }
        if targets.len() > 1 {
            transaction.open(&targets).await;
        }
    }

    fn explain(&self, error: Error, session: &Session) -> Error {
        let place = self.begun;
        let after_writes = |error| after_writes(format!("statement {place}: {error}"));
        match error {
            // Its owner has yet to commit, so nothing is saved. Only a retry of the call does harm.
            Error::Unavailable(_) if self.has_written => after_writes(error),
            _ if session.is_within() => error,
            _ if self.has_written => after_writes(error),
            // To resolve it as saved would pass for word of the whole script.
            Error::CommitUnknown(id) if self.statements.iter().any(may_write) => {
                Error::Indeterminate(format!(
                    "the script stopped at statement {place}, which may have been saved, as commit \
                     {id}. Those after it did not run"
                ))
            }
            _ => error,
        }
    }
}

/// Opens these tables, and those that these views read. Each statement meets any error for itself.
async fn open_with_views(transaction: &Transaction, names: BTreeSet<String>) {
    let found = join_all(names.iter().map(|name| transaction.table(name))).await;
    let others = names.into_iter().zip(found).filter_map(|(name, it)| it.err().map(|_| name));
    if let Ok(views) = Views::named(others.collect(), (transaction.lake(), &Scope::Latest)).await {
        join_all(views.within.iter().map(|name| transaction.table(name))).await;
    }
}

fn may_write(statement: &Statement) -> bool {
    !matches!(
        statement.kind,
        Kind::Query(_) | Kind::Show(_) | Kind::ShowGrants | Kind::Begin(_) | Kind::Rollback
    )
}

pub(crate) fn after_writes(problem: impl std::fmt::Display) -> Error {
    Error::Indeterminate(format!("it failed after earlier statements had taken effect: {problem}"))
}
