//! `ledgerline sql`.

use std::io::{self, IsTerminal};

use arrow::array::RecordBatch;
use encoding_rs::UTF_8;
use encoding_rs_rw::DecodingReader;
use futures::{StreamExt, TryStreamExt, future, stream};
use ledgerline::{Batches, Error, Rows, Sent};
use ledgerline_sql::{Frame, Inputs, ScalarValue, Script, Session, is_complete};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use tokio::task::block_in_place;

use super::write::Once;
use crate::context::{Context, pair};
use crate::failure::{Failure, Result};
use crate::files;
use crate::rows::Destination;

#[derive(clap::Args)]
pub struct Sql {
    /// One or more, with semicolons between. Without any, reads standard input or prompts.
    statement: Option<String>,
    #[command(flatten)]
    to: Destination,
    /// Read the tables as this pin holds them.
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// Read a .parquet, .csv, .tsv, .jsonl or .arrow file as a table. May be repeated.
    #[arg(long, value_name = "NAME=FILE", value_parser = pair)]
    table: Vec<(String, String)>,
    #[command(flatten)]
    dialect: files::Dialect,
    /// The text that $NAME stands for. NAME:=VALUE gives a number, true, false or null. May be repeated.
    #[arg(long, value_name = "NAME=TEXT", value_parser = param)]
    param: Vec<(String, ScalarValue)>,
    #[command(flatten)]
    once: Once,
}

fn param(text: &str) -> Result<(String, ScalarValue), &'static str> {
    let (name, value) = pair(text)?;
    let Some(name) = name.strip_suffix(':') else { return Ok((name, value.into())) };
    let typed = match value.as_str() {
        "null" => Some(ScalarValue::Null),
        "true" | "false" => Some((value == "true").into()),
        text => number(text),
    };
    Ok((name.to_owned(), typed.ok_or("after := expected a number, true, false or null")?))
}

/// As in SQL, it is exact unless it has an exponent.
fn number(text: &str) -> Option<ScalarValue> {
    if text.contains(['e', 'E']) {
        return text.parse::<f64>().ok().filter(|it| it.is_finite()).map(Into::into);
    }
    let (whole, places) = text.split_once('.').unwrap_or((text, ""));
    let unscaled = format!("{whole}{places}").parse::<i128>().ok();
    let unscaled = unscaled.filter(|it| it.unsigned_abs() < 10_u128.pow(38))?;
    let scale = i8::try_from(places.len()).ok().filter(|it| *it <= 38)?;
    text.parse::<f64>().ok()?;
    Some(text.parse::<i64>().map_or(ScalarValue::Decimal128(Some(unscaled), 38, scale), Into::into))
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
        self.to.format(context)?;
        let inputs = self.inputs(context).await?;
        let script = match &self.statement {
            Some(script) => script,
            None if self.prompts() => return self.prompt(context, session, &inputs).await,
            None => {
                &io::read_to_string(DecodingReader::new(io::stdin().lock(), UTF_8.new_decoder()))?
            }
        };
        self.each(context, &mut session, Script::parse_with(script, &inputs)?).await
    }

    async fn inputs(&self, context: &Context) -> Result<Inputs> {
        let (params, token) = (self.param.iter().cloned().collect(), self.once.token());
        let mut inputs = Inputs { params, token, ..Inputs::default() };
        for (name, path) in &self.table {
            let mut file = files::Input::new(context, path.into(), &self.dialect)?;
            let schema = file.schema().await?;
            let rows = Batches::from(files::rows(vec![file], schema.clone()));
            let rows = stream::iter([Ok(RecordBatch::new_empty(schema))]).chain(rows);
            inputs.tables.insert(name.clone(), Frame::new(Rows::stream(rows)).await?);
        }
        Ok(inputs)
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
            let printed = match self.to.takes_one_result() && !script.is_done() {
                true => answer.stream().err_into().try_for_each(|_| future::ok(())).await,
                false => self.to.write(context, answer.schema(), answer.stream()).await,
            };
            let failure = match printed {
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

    async fn prompt(&self, context: &Context, mut session: Session, inputs: &Inputs) -> Result<()> {
        let mut editor = DefaultEditor::new().map_err(io::Error::other)?;
        eprintln!("End each statement with a semicolon. Ctrl-D leaves.");
        while let Some(text) = block_in_place(|| read(&mut editor, session.has_begun()))? {
            let work = async {
                self.each(context, &mut session, Script::parse_part(&text, inputs)?).await
            };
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
