//! A table, but for its rows. Java holds no handle on one: each call names it.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::Duration;

use ledgerline::{
    Definition, Isolation, Lake, Resume, Settings, Table, TableId, TableView, Time, Token,
    Transaction, TransactionTable, Version,
};
use ledgerline_data::evolve;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::c_data::SchemaAt;
use crate::edits::Bound;
use crate::failure::{Result, invalid};
use crate::handles::Handle;
use crate::runtime::Caller;
use crate::values;

#[derive(Deserialize)]
pub struct Named {
    pub lake: Handle<Lake>,
    id: i64,
    name: String,
    token: Option<Token>,
    since: Option<Version>,
    transaction: Option<Handle<Transaction>>,
}

impl Named {
    pub fn table(&self) -> Result<Table> {
        let table = self.lake.get()?.table_by_id(TableId(self.id.cast_unsigned()), &self.name);
        let table = self.token.iter().fold(table, |table, token| table.once(token.clone()));
        Ok(self.since.iter().fold(table, |table, version| table.since(*version)))
    }

    /// The table within its transaction, if it has one.
    pub fn joined(&self) -> Result<Option<TransactionTable>> {
        let Some(transaction) = &self.transaction else { return Ok(None) };
        Ok(Some(transaction.get()?.join(&self.table()?)?))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Version {
        table: Named,
    },
    History {
        table: Named,
        limit: usize,
    },
    IsUndone {
        table: Named,
        version: Version,
    },
    TimeOf {
        table: Named,
        version: Version,
    },
    CheckPlace {
        table: Named,
        version: Version,
        time: Option<Time>,
    },
    DropIfUnchanged {
        table: Named,
        version: Version,
    },
    AdoptsFiles {
        table: Named,
        version: Version,
    },
    WriterState {
        table: Named,
        writer: String,
    },
    ClaimWriter {
        table: Named,
        writer: String,
    },
    ResetWriter {
        table: Named,
        writer: String,
    },
    ResumeJobs {
        table: Named,
        how: Resume,
    },
    Offsets {
        table: Named,
        writer: String,
    },
    Alter {
        table: Named,
        edits: Vec<Alteration>,
        fields: SchemaAt,
    },
    ParseSpan {
        text: String,
    },
    Destination {
        table: Named,
    },
    /// Gives a destination's table and settings, and writes its schema.
    Describe {
        to: Bound,
        schema: SchemaAt,
    },
    Check {
        to: Bound,
        schema: SchemaAt,
    },
    /// Names a view's columns that a destination lacks, whole or in part.
    ColumnsBeyond {
        to: Bound,
        view: Handle<TableView>,
    },
}

/// A `field` is the place of one among the call's `fields`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alteration {
    Add { within: Option<String>, field: usize },
    Rename { path: String, name: String },
    Drop { path: String },
    Widen { path: String, field: usize },
    Retention(Duration),
    Grace(Duration),
    Isolation(Isolation),
    Property { name: String, value: Option<String> },
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Version { table } => {
                let table = table.table()?;
                caller.wait(async move { table.version().await.map(Value::from) })
            }
            Self::History { table, limit } => {
                let table = table.table()?;
                caller.wait(async move { Ok(json!(table.history(limit).await?)) })
            }
            Self::IsUndone { table, version } => {
                let table = table.table()?;
                caller.wait(async move { table.is_undone(version).await.map(Value::from) })
            }
            Self::TimeOf { table, version } => {
                let table = table.table()?;
                caller.wait(async move { Ok(json!(table.time_of(version).await?)) })
            }
            Self::CheckPlace { table, version, time } => {
                let table = table.table()?;
                caller.wait(async move { table.check_place(version, time).await.map(Value::from) })
            }
            Self::DropIfUnchanged { table, version } => {
                let table = table.table()?;
                caller.wait(async move { table.drop_if_unchanged(version).await.map(Value::from) })
            }
            Self::AdoptsFiles { table, version } => {
                let table = table.table()?;
                caller.wait(async move { table.adopts_files(version).await.map(Value::from) })
            }
            Self::WriterState { table, writer } => {
                let table = table.table()?;
                caller.wait(async move { Ok(json!(table.writer(&writer).await?)) })
            }
            Self::ClaimWriter { table, writer } => {
                let table = table.table()?;
                caller.wait(async move { Ok(json!(table.claim_writer(&writer).await?)) })
            }
            Self::ResetWriter { table, writer } => {
                let table = table.table()?;
                caller.wait(async move { table.reset_writer(&writer).await.map(values::commit) })
            }
            Self::ResumeJobs { table, how } => {
                let table = table.table()?;
                caller.wait(async move {
                    Ok(table.resume_jobs(how).await?.iter().map(ToString::to_string).collect())
                })
            }
            Self::Offsets { table, writer } => {
                let table = table.table()?;
                caller.wait(async move { Ok(json!(table.offsets(&writer).await?)) })
            }
            Self::Alter { table, edits, fields } => {
                let (table, fields) = (table.table()?, fields.read()?);
                let edit = move |next: &mut Definition| {
                    edits.into_iter().try_for_each(|edit| edit.apply(next, &fields))
                };
                caller.wait(async move { table.alter(edit).await.map(values::commit) })
            }
            Self::ParseSpan { text } => Ok(json!(ledgerline::parse_span(&text)?)),
            Self::Destination { table } => {
                let table = table.table()?;
                caller.wait(async move { Ok(values::destination(&table.destination().await?)) })
            }
            Self::Describe { to, schema } => {
                let destination = to.get()?;
                schema.write(destination.schema())?;
                Ok(json!(Settings::of(destination.definition())))
            }
            Self::ColumnsBeyond { to, view } => {
                let ids = |fields| evolve::all_fields(fields).into_iter().map(|it| it.id);
                let (to, view) = (to.get()?, view.get()?);
                let known = BTreeSet::from_iter(ids(&to.definition().fields));
                let columns = view.definition().fields.iter();
                let beyond =
                    columns.filter(|it| ids(slice::from_ref(it)).any(|id| !known.contains(&id)));
                Ok(beyond.map(|it| it.name.as_str()).collect())
            }
            Self::Check { to, schema } => {
                let destination = to.get()?;
                let schema = schema.read()?.into();
                caller.wait(async move { destination.check(schema).map(Value::from) })
            }
        }
    }
}

impl Alteration {
    fn apply(
        self,
        next: &mut Definition,
        fields: &arrow::datatypes::Schema,
    ) -> ledgerline::Result<()> {
        let field =
            |at: usize| fields.fields().get(at).ok_or_else(|| invalid("a field is missing"));
        match self {
            Self::Add { within, field: at } => evolve::add(next, within.as_deref(), field(at)?)?,
            Self::Rename { path, name } => evolve::rename(next, &path, &name)?,
            Self::Drop { path } => evolve::remove(next, &path)?,
            Self::Widen { path, field: at } => evolve::widen_like(next, &path, field(at)?)?,
            Self::Retention(span) => next.retention = span,
            Self::Grace(span) => next.grace = span,
            Self::Isolation(isolation) => next.isolation = isolation,
            Self::Property { name, value } => {
                evolve::set_properties(next, BTreeMap::from([(name, value)]))?;
            }
        }
        Ok(())
    }
}
