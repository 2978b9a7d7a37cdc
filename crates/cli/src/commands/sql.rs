//! `ledgerline sql`.

use std::io::{self, IsTerminal};

use ledgerline::{Error, Sent};
use ledgerline_sql::{Script, Session, is_complete, parse};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use tokio::task::block_in_place;

use crate::context::Context;
use crate::failure::{Failure, Result};
use crate::output::Format;

#[derive(clap::Args)]
pub struct Sql {
    /// One or more, with semicolons between. Without any, reads standard input or prompts.
    statement: Option<String>,
    /// How to print rows.
    #[arg(long)]
    format: Option<Format>,
    /// Read the tables as this pin holds them.
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
}

impl Sql {
    pub fn prompts(&self) -> bool {
        self.statement.is_none() && io::stdin().is_terminal()
    }

    pub async fn run(self, context: &Context) -> Result<()> {
        let lake = context.lake()?;
        let mut session = match &self.pin {
            Some(pin) => Session::over(lake.pinned(pin, None).await?),
            None => Session::new(lake.clone()),
        };
        let script = match &self.statement {
            Some(script) => script,
            None if self.prompts() => return self.prompt(context, session).await,
            None => &io::read_to_string(io::stdin())?,
        };
        self.each(context, &mut session, Script::parse(script)?).await
    }

    async fn each(
        &self,
        context: &Context,
        session: &mut Session,
        mut script: Script,
    ) -> Result<()> {
        while let Some(answer) = script.run_next(session).await? {
            if answer.schema().fields().is_empty() {
                continue;
            }
            let failure =
                match context.print_rows(answer.schema(), answer.stream(), self.format).await {
                    Ok(()) => continue,
                    Err(failure @ Failure::Lake(Error::Indeterminate(_))) => return Err(failure),
                    // A closed pipe counts as success, which it is not with statements left to run.
                    Err(Failure::Io(error)) if !script.is_done() => io::Error::other(error).into(),
                    Err(Failure::Io(error)) if error.kind() == io::ErrorKind::BrokenPipe => {
                        return Err(error.into());
                    }
                    Err(failure) => failure,
                };
            return Err(script.after_writes(&failure).map_or(failure, Failure::from));
        }
        Ok(())
    }

    async fn prompt(&self, context: &Context, mut session: Session) -> Result<()> {
        let mut editor = DefaultEditor::new().map_err(io::Error::other)?;
        eprintln!("End each statement with a semicolon. Ctrl-D leaves.");
        while let Some(text) = block_in_place(|| read(&mut editor, session.has_begun()))? {
            let work = async { self.each(context, &mut session, parse(&text)?.into()).await };
            let sent = Sent::default();
            let result = tokio::select! {
                result = sent.watch(work) => result,
                _ = tokio::signal::ctrl_c() => {
                    Err(sent.inspect(|ids| Failure::interrupted(ids, &sent)))
                }
            };
            if let Err(failure) = result {
                session.spoil();
                failure.report(context.json);
            }
        }
        if session.has_begun() {
            eprintln!("The open transaction was rolled back.");
        }
        Ok(())
    }
}

/// Lines up to one that ends a statement. None at the end of the input.
fn read(editor: &mut DefaultEditor, in_transaction: bool) -> io::Result<Option<String>> {
    let mut text = String::new();
    while !is_complete(&text) {
        let first = if in_transaction { "sql*> " } else { "sql> " };
        match editor.readline(if text.trim().is_empty() { first } else { "...> " }) {
            Ok(line) => text.extend([&line, "\n"]),
            Err(ReadlineError::Interrupted) => text.clear(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    editor.add_history_entry(text.trim()).map_err(io::Error::other)?;
    Ok(Some(text))
}
