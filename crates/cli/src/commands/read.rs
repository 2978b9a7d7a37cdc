//! Commands that only read.

use arrow::datatypes::Field;
use futures::{StreamExt, TryStreamExt, future};
use indicatif::{HumanBytes, HumanCount};
use ledgerline::{
    Batches, Error, HistoryEntry, Operation, Settings, TableView, Target, Time, Version,
};
use ledgerline_data::uuids::is_uuid;
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::rows::Destination;
use crate::time;

/// Which version of a table.
#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct When {
    /// This version.
    #[arg(long, value_name = "N")]
    version: Option<Version>,
    /// The last version made by this time: 2027-01-31T09:00:00Z, 2027-01-31 (UTC) or '2h ago'.
    #[arg(long, value_name = "TIME", value_parser = time::instant)]
    as_of: Option<Time>,
    /// The version that this pin holds.
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
}

impl When {
    pub async fn view(&self, context: &Context, table: &str) -> Result<TableView> {
        if let Some(pin) = &self.pin {
            let snapshot = context.lake()?.pinned(pin, Some(&[table.to_owned()])).await?;
            return Ok(snapshot.table(table)?.clone());
        }
        let target = self.version.map(Target::Version).or(self.as_of.map(Target::AsOf));
        let lake = context.lake()?;
        match (lake.table(table).await, self.as_of) {
            // The table that had this name then may have been renamed or dropped since.
            (Err(Error::NotFound(_)), Some(time)) => {
                let snapshot = lake.snapshot(Some(&[table.to_owned()]), Some(time)).await?;
                Ok(snapshot.table(table)?.clone())
            }
            (found, _) => Ok(found?.view(target.unwrap_or_default()).await?),
        }
    }
}

pub async fn tables(context: &Context) -> Result<()> {
    let tables = context.lake()?.tables().await?;
    let names: Vec<_> = tables.iter().map(ledgerline::Table::name).collect();
    if names.is_empty() && !context.json {
        return Ok(());
    }
    context.print(&names, names.join("\n"))
}

#[derive(Debug, clap::Args)]
pub struct Describe {
    table: String,
    #[command(flatten)]
    when: When,
}

impl Describe {
    pub async fn run(self, context: &Context) -> Result<()> {
        let view = self.when.view(context, &self.table).await?;
        let scan = view.scan(None, None)?;
        let (rows, files) = futures::try_join!(scan.count(), scan.files())?;
        let bytes: u64 = files.iter().map(|live| live.file.bytes).sum();
        let (definition, fields) = (view.definition(), view.schema().fields());
        let (settings, timestamp) = (Settings::of(definition), time::show(view.timestamp()));

        let size = format!("{} ({})", HumanCount(files.len() as u64), HumanBytes(bytes));
        let facts = [
            ("version", format!("{} at {timestamp}", view.version())),
            ("rows", HumanCount(rows).to_string()),
            ("files", size),
            ("key", settings.key.join(", ")),
            ("partition by", settings.partition_by.join(", ")),
            ("retention", time::show_span(definition.retention)),
            ("grace", time::show_span(definition.grace)),
            ("isolation", json!(settings.isolation).as_str().unwrap_or_default().to_owned()),
        ];
        let properties = settings.properties.iter().map(|(k, v)| (k.as_str(), v.clone()));
        let facts = facts.into_iter().chain(properties).filter(|(_, value)| !value.is_empty());
        let facts = grid(&["table", &self.table], facts.map(|(k, v)| vec![k.to_owned(), v]));
        let kind = |field: &Field| match is_uuid(field) {
            true => "UUID".to_owned(),
            false => field.data_type().to_string(),
        };
        let columns = fields.iter().map(|field| {
            let nulls = if field.is_nullable() { "" } else { " not null" };
            vec![field.name().clone(), format!("{}{nulls}", kind(field))]
        });
        let text = format!("{facts}\n\n{}", grid(&["column", "type"], columns));

        let columns = fields
            .iter()
            .map(|f| json!({ "name": f.name(), "type": kind(f), "nullable": f.is_nullable() }));
        let value = json!({
            "name": self.table, "id": view.table().id().to_string(),
            "version": view.version(), "timestamp": timestamp,
            "rows": rows, "files": files.len(), "bytes": bytes,
            "columns": columns.collect::<Vec<_>>(), "settings": settings,
        });
        context.print(value, text)
    }
}

#[derive(Debug, clap::Args)]
pub struct History {
    table: String,
    /// How many commits, newest first.
    #[arg(long, default_value_t = 20, value_name = "N")]
    limit: usize,
}

impl History {
    pub async fn run(self, context: &Context) -> Result<()> {
        let entries = context.table(&self.table).await?.history(self.limit).await?;
        let values = entries.iter().map(|entry| {
            let mut value = json!(entry);
            value["timestamp"] = time::show(entry.timestamp).into();
            if let Operation::Restore(version) = entry.operation {
                value["operation"] = "restore".into();
                value["restored_version"] = version.into();
            }
            value
        });
        context.print(values.collect::<Vec<_>>(), history_grid(&entries))
    }
}

pub fn history_grid(entries: &[HistoryEntry]) -> String {
    let rows = entries.iter().map(|entry| {
        let deleted = entry.rows_deleted.map_or("?".to_owned(), |rows| rows.to_string());
        let writer = entry.writer.as_ref().map(|by| format!("{} #{}", by.name, by.sequence));
        let by = Vec::from_iter(entry.user.iter().chain(&entry.host).cloned()).join("@");
        let labels = entry.labels.iter().map(|(name, value)| format!("{name}={value}"));
        let note = Vec::from_iter(labels.chain(entry.statement.clone())).join(" ");
        vec![
            entry.version.to_string(),
            time::show(entry.timestamp),
            format!("{:?}", entry.operation).to_lowercase(),
            format!("+{} -{deleted}", entry.rows_added),
            format!("+{} -{}", entry.files_added, entry.files_removed),
            writer.unwrap_or_default(),
            in_brief(&by),
            in_brief(&note),
        ]
    });
    grid(&["version", "time", "operation", "rows", "files", "writer", "by", "note"], rows)
}

/// As much of another's text as suits one line of a terminal. `--json` has all of it.
fn in_brief(text: &str) -> String {
    const LETTERS: usize = 60;
    let shown = text.chars().take(LETTERS).map(|it| if it.is_control() { ' ' } else { it });
    shown.chain(text.chars().nth(LETTERS).map(|_| '…')).collect()
}

#[derive(Debug, clap::Args)]
pub struct Scan {
    table: String,
    #[command(flatten)]
    when: When,
    /// Only the rows that meet this SQL condition.
    #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
    filter: Option<String>,
    /// Only these columns.
    #[arg(long, value_delimiter = ',', value_name = "A,B")]
    columns: Option<Vec<String>>,
    /// Stop after this many rows.
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print only how many rows there are.
    #[arg(long, conflicts_with_all = ["limit", "format", "output"])]
    count: bool,
    #[command(flatten)]
    to: Destination,
}

impl Scan {
    pub async fn run(self, context: &Context) -> Result<()> {
        let view = self.when.view(context, &self.table).await?;
        let scan = view.scan(self.columns, self.filter.map(ledgerline_expr::sql))?;
        if self.count {
            let rows = scan.count().await?;
            return context.print(json!({ "version": scan.version(), "rows": rows }), rows);
        }
        let batches = first_rows(scan.stream(), self.limit.unwrap_or(usize::MAX));
        self.to.write(context, scan.schema(), batches).await
    }
}

fn first_rows(batches: Batches, mut left: usize) -> Batches {
    let cut = batches.map_ok(move |batch| {
        let taken = left.min(batch.num_rows());
        left -= taken;
        batch.slice(0, taken)
    });
    // A scan gives no empty batch, so the first one is past the limit.
    cut.try_take_while(|batch| future::ok(batch.num_rows() > 0)).boxed()
}
