//! Writes, to a table or to a table within a transaction.

use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use ledgerline::{Destination, Missing, Offsets, Rows, Staged, Table, TransactionTable};
use serde::Deserialize;
use serde_json::Value;

use crate::c_data::{ArrayAt, SchemaAt};
use crate::edits::Bound;
use crate::failure::{Result, invalid};
use crate::feed::Feed;
use crate::handles::Handle;
use crate::read::Cursor;
use crate::runtime::Caller;
use crate::table::Named;
use crate::values::{Blob, blob, commit};

type Work = BoxFuture<'static, ledgerline::Result<Value>>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Begin {
        table: Named,
        how: How,
        deleted: Option<String>,
        missing_as_null: bool,
        read: Option<Handle<Cursor>>,
    },
    BeginStaging {
        to: Bound,
        by_key: bool,
        deleted: Option<String>,
    },
    Give {
        feed: Handle<Feed>,
        fields: SchemaAt,
        array: ArrayAt,
    },
    Finish {
        feed: Handle<Feed>,
    },
    Commit {
        table: Named,
        staged: Vec<Blob>,
    },
    MoveOffsets {
        table: Named,
        offsets: Offsets,
    },
    StagedRows {
        staged: Blob,
    },
    Restage {
        to: Bound,
        staged: Blob,
        from: Blob,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum How {
    Append,
    Upsert,
    DeleteKeys,
    Apply,
}

/// Where a write goes.
struct To(Table, Option<TransactionTable>);

/// The work of a method that both kinds of table have. Within a transaction it gives no commit.
macro_rules! either {
    ($to:ident.$($call:tt)*) => {
        async move {
            match $to {
                To(table, None) => table.$($call)*.await.map(commit),
                To(_, Some(table)) => table.$($call)*.await.map(Value::from),
            }
        }
        .boxed()
    };
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::Begin { table, how, deleted, missing_as_null, read } => {
                let to = To(table.table()?, table.joined()?);
                let missing = if missing_as_null { Missing::Null } else { Missing::Keep };
                // A reader that is closed fails when its rows are asked for.
                let read = read.and_then(|it| it.get().ok()?.1.clone());
                table.lake.hold(Feed::new(|rows| {
                    read.iter().for_each(|view| rows.origins().note(view));
                    write(to, how, rows.missing(missing), deleted)
                }))
            }
            Self::BeginStaging { to: bound, by_key, deleted } => {
                let to = bound.get()?;
                bound.lake.hold(Feed::new(|rows| stage(to, by_key, rows, deleted).boxed()))
            }
            Self::Give { feed, fields, array } => {
                let batch = fields.read().and_then(|schema| array.take(&schema));
                feed.get()?.give(batch, caller).map(Value::from)
            }
            Self::Finish { feed } => feed.get()?.finish(caller),
            Self::Commit { table, staged } => {
                let to = To(table.table()?, table.joined()?);
                let staged: Vec<_> =
                    staged.iter().map(|it| Staged::from_bytes(&it.0)).try_collect()?;
                caller.wait(either!(to.commit(staged)))
            }
            Self::MoveOffsets { table, offsets } => {
                let table = table.joined()?.ok_or_else(|| invalid("offsets need a transaction"))?;
                caller.wait(async move { table.move_offsets(offsets).await.map(Value::from) })
            }
            Self::Restage { to, staged, from } => {
                let from = Destination::from_bytes(&*to.lake.get()?, &from.0)?;
                let (to, staged) = (to.get()?, Staged::from_bytes(&staged.0)?);
                caller.wait(async move { Ok(blob(to.restage(staged, &from).await?.to_bytes())) })
            }
            Self::StagedRows { staged } => Ok(Staged::from_bytes(&staged.0)?.rows().into()),
        }
    }
}

fn write(to: To, how: How, rows: Rows, deleted: Option<String>) -> Work {
    match how {
        How::Append => either!(to.append(rows)),
        How::Upsert => either!(to.upsert(rows)),
        How::DeleteKeys => either!(to.delete_keys(rows)),
        How::Apply => either!(to.apply(rows, deleted.as_deref())),
    }
}

async fn stage(
    to: Destination,
    by_key: bool,
    rows: Rows,
    deleted: Option<String>,
) -> ledgerline::Result<Value> {
    let staged = match by_key {
        true => to.stage_changes(rows, deleted.as_deref()).await?,
        false => to.stage(rows).await?,
    };
    Ok(blob(staged.to_bytes()))
}
