//! Versions, snapshots, scans and splits.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt};
use ledgerline::{
    Batches, Expression, Lake, Scan, Settings, Split, TableView, Target, Time, Version,
};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::c_data::{ArrayAt, SchemaAt};
use crate::cast::cast;
use crate::condition::Given;
use crate::edits::Bound;
use crate::failure::{Failure, Result};
use crate::handles::{Handle, Held};
use crate::runtime::Caller;
use crate::table::Named;
use crate::values::{self, Blob, blob};

impl Held for TableView {
    const NAME: &str = "view";
}

/// Rows that are being read. It is empty after a failure, which must not pass for their end.
/// Beside them is the version that they are of, if they are a scan's.
pub struct Cursor(Mutex<Option<Batches>>, pub Option<TableView>);

impl Held for Cursor {
    const NAME: &str = "reader";
}

impl Cursor {
    pub fn new(batches: Batches) -> Self {
        Self(Mutex::new(Some(batches.fuse().boxed())), None)
    }

    fn of_scan(scan: &Scan) -> Self {
        Self(Self::new(scan.stream()).0, Some(scan.view().clone()))
    }

    /// Holds a split's rows, as the `wanted` columns if there are any, and writes their schema.
    pub fn of_split(
        lake: &Handle<Lake>,
        (given, batches): (SchemaRef, Batches),
        wanted: Option<SchemaAt>,
        schema: &SchemaAt,
    ) -> Result<Value> {
        let (shown, batches) = match wanted {
            Some(wanted) => cast(&given, &wanted.read()?, batches)?,
            None => (given, batches),
        };
        schema.write(&shown)?;
        lake.hold(Self::new(batches))
    }
}

#[derive(Deserialize)]
pub struct Asked {
    view: Handle<TableView>,
    columns: Option<Vec<String>>,
    condition: Option<Given>,
}

impl Asked {
    fn scan(&mut self) -> Result<Scan> {
        let condition = self.condition.take().map(Given::convert).transpose()?;
        let condition = condition.map(|it| Arc::new(it) as Expression);
        Ok(self.view.get()?.scan(self.columns.take(), condition)?)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    View {
        table: Named,
        version: Option<Version>,
        as_of: Option<Time>,
    },
    Snapshot {
        lake: Handle<Lake>,
        names: Option<Vec<String>>,
        as_of: Option<Time>,
        pin: Option<String>,
    },
    Settings {
        view: Handle<TableView>,
    },
    CheckDynamicOverwrite {
        view: Handle<TableView>,
    },
    Destination {
        view: Handle<TableView>,
    },
    PlannedBy {
        view: Handle<TableView>,
        to: Bound,
        columns: Vec<String>,
    },
    Schema {
        scan: Asked,
        schema: SchemaAt,
    },
    Count {
        scan: Asked,
    },
    RequireUniqueKeys {
        scan: Asked,
    },
    IsInOrder {
        scan: Asked,
    },
    Size {
        scan: Asked,
    },
    Splits {
        scan: Asked,
        target_bytes: u64,
        oldest_first: bool,
    },
    Open {
        scan: Asked,
        schema: SchemaAt,
    },
    /// Opens the rows that have the keys in `array`.
    Get {
        view: Handle<TableView>,
        columns: Vec<String>,
        fields: SchemaAt,
        array: ArrayAt,
        schema: SchemaAt,
    },
    OpenSplit {
        lake: Handle<Lake>,
        split: Blob,
        wanted: Option<SchemaAt>,
        schema: SchemaAt,
    },
    /// Says whether there was another batch.
    Next {
        cursor: Handle<Cursor>,
        array: ArrayAt,
    },
}

impl Call {
    pub fn run(self, caller: &mut Caller<'_>) -> Result<Value> {
        match self {
            Self::View { table: named, version, as_of } => {
                let target = version.map(Target::Version).or(as_of.map(Target::AsOf));
                let view = match (named.joined()?, named.table()?) {
                    (Some(table), _) => caller.wait(async move { table.view().await }),
                    (_, table) => {
                        caller.wait(async move { table.view(target.unwrap_or_default()).await })
                    }
                };
                hold(&named.lake, view?)
            }
            Self::Snapshot { lake: handle, names, as_of, pin } => {
                let lake = handle.get()?;
                let snapshot = caller.wait(async move {
                    match pin {
                        Some(pin) => lake.pinned(&pin, names.as_deref()).await,
                        None => lake.snapshot(names.as_deref(), as_of).await,
                    }
                })?;
                let views = snapshot.tables().iter();
                views.map(|(name, view)| Ok((name, hold(&handle, view.clone())?))).collect()
            }
            Self::Settings { view } => Ok(json!(Settings::of(view.get()?.definition()))),
            Self::CheckDynamicOverwrite { view } => {
                Ok(view.get()?.definition().check_dynamic_overwrite()?.into())
            }
            Self::Destination { view } => Ok(values::destination(&view.get()?.destination())),
            Self::PlannedBy { view, to, columns } => {
                hold(&to.lake, view.get()?.planned_by(&to.get()?, &columns)?)
            }
            Self::Schema { mut scan, schema } => Ok(schema.write(scan.scan()?.schema())?.into()),
            Self::Count { mut scan } => {
                let scan = scan.scan()?;
                caller.wait(async move { scan.count().await.map(Value::from) })
            }
            Self::RequireUniqueKeys { mut scan } => {
                let scan = scan.scan()?;
                caller.wait(async move { scan.require_unique_keys().await.map(Value::from) })
            }
            Self::IsInOrder { mut scan } => {
                let scan = scan.scan()?;
                caller.wait(async move { scan.is_in_order().await.map(Value::from) })
            }
            Self::Size { mut scan } => {
                let scan = scan.scan()?;
                let files = caller.wait(async move { scan.files().await })?;
                let rows: u64 = files.iter().map(|live| live.file.rows).sum();
                let bytes: u64 = files.iter().map(|live| live.file.bytes).sum();
                Ok(json!({ "rows": rows, "bytes": bytes }))
            }
            Self::Splits { mut scan, target_bytes, oldest_first } => {
                let scan = scan.scan()?;
                let describe =
                    |it: &Split| json!({ "split": blob(it.to_bytes()), "bytes": it.bytes() });
                caller.wait(async move {
                    let splits = match oldest_first {
                        true => scan.splits_oldest_first(target_bytes).await?,
                        false => scan.splits(target_bytes).await?,
                    };
                    Ok(splits.iter().map(describe).collect())
                })
            }
            Self::Open { scan: mut asked, schema } => {
                let scan = asked.scan()?;
                schema.write(scan.schema())?;
                asked.view.hold(Cursor::of_scan(&scan))
            }
            Self::Get { view: handle, columns, fields, array, schema } => {
                let (view, keys) = (handle.get()?, array.take(&fields.read()?)?);
                let scan = caller.wait(async move { view.get(keys, Some(columns)).await })?;
                schema.write(scan.schema())?;
                handle.hold(Cursor::of_scan(&scan))
            }
            Self::OpenSplit { lake, split, wanted, schema } => {
                let split = Split::from_bytes(&split.0)?;
                Cursor::of_split(
                    &lake,
                    (split.schema()?, split.read(&*lake.get()?)?),
                    wanted,
                    &schema,
                )
            }
            Self::Next { cursor, array } => next(&*cursor.get()?, &array, caller).map(Value::from),
        }
    }
}

fn hold(lake: &Handle<Lake>, view: TableView) -> Result<Value> {
    let (version, timestamp) = (view.version(), view.timestamp());
    Ok(json!({ "version": version, "timestamp": timestamp, "handle": lake.hold(view)? }))
}

fn next(cursor: &Cursor, array: &ArrayAt, caller: &mut Caller<'_>) -> Result<bool> {
    let mut slot = cursor.0.lock();
    let mut batches = slot.take().ok_or(Failure::Closed(Cursor::NAME))?;
    let (batch, rest) = caller.wait(async move { Ok((batches.try_next().await?, batches)) })?;
    let is_more = batch.map(|batch| array.write(batch)).transpose()?.is_some();
    *slot = Some(rest);
    Ok(is_more)
}
