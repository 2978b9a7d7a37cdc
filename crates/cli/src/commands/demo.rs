//! A tour that checks its own claims: racing writers on a folder, then time travel.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use futures::future::try_join_all;
use ledgerline::{Lake, Options, ScanOptions, Table, TableOptions, Target, Token, Version};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::read::history_grid;
use crate::context::Context;
use crate::failure::Result;

const TABLE: &str = "shipments";
const WRITERS: u64 = 8;
const BATCHES: u64 = 25;
const ROWS: u64 = 100;
/// The first writer is killed once it has saved this many batches.
const KILL_AFTER: usize = 5;

#[derive(Debug, clap::Args)]
pub struct Demo {
    /// Make the lake in this folder and keep it, to explore afterwards.
    #[arg(long, value_name = "FOLDER")]
    dir: Option<PathBuf>,
    /// Be one of the writers.
    #[arg(long, hide = true, requires = "dir")]
    writer: Option<u64>,
}

impl Demo {
    pub async fn run(self, context: &Context) -> Result<()> {
        let scratch = self.dir.is_none().then(tempfile::tempdir).transpose()?;
        let folder = self.dir.unwrap_or_else(|| scratch.iter().map(|dir| dir.path()).collect());
        let options = Options { create: true, ..Options::default() };
        let lake = Lake::open(&folder.to_string_lossy(), options)?;
        let result = match self.writer {
            Some(writer) => write(&lake.table(TABLE).await?, writer).await,
            None => tour(context, &lake, &folder).await,
        };
        lake.close().await;
        result
    }
}

async fn tour(context: &Context, lake: &Lake, folder: &Path) -> Result<()> {
    let say = |text: String| if context.json { Ok(()) } else { writeln!(io::stdout(), "{text}") };
    let table = lake.create_table(TABLE, &batch(0, 0)?.schema(), &TableOptions::default()).await?;
    say(format!("A lake in {}, with no server.\n", folder.display()))?;
    say(format!("{WRITERS} processes race to append {BATCHES} batches each to `{TABLE}`."))?;
    say("One is killed on the way, and starts again from its first batch.\n".to_owned())?;

    let acknowledged = race(folder).await?;
    let history = table.history(usize::MAX).await?;
    say(format!("{}\n...\n", history_grid(&history[..history.len().min(6)])))?;
    let logged: BTreeMap<_, _> = history.iter().map(|e| (e.version, e.writer.clone())).collect();
    let is_logged = |(version, token): &(Version, Token)| {
        logged.get(version).is_some_and(|logged| logged.as_ref() == Some(token))
    };
    let (last, rows) = (table.version().await?, count(&table, Target::Latest).await?);
    check(acknowledged.iter().all(is_logged), "an acknowledged commit is not at its version")?;
    check(last == WRITERS * BATCHES && rows == last * ROWS, "a batch is lost or repeated")?;
    say(format!("{last} versions and {rows} rows: every batch is there exactly once.\n"))?;

    let deleted = table.delete(ledgerline_expr::sql("kg > 50")).await?;
    say(format!("Someone deletes `kg > 50` by mistake. That is version {}.", deleted.version))?;
    let middle = &history[history.len() / 2];
    for (label, target, expected) in [
        ("now".to_owned(), Target::Latest, rows - deleted.rows_removed.unwrap_or_default()),
        (format!("version {last}"), Target::Version(last), rows),
        (
            format!("as of {}", crate::time::show(middle.timestamp)),
            Target::AsOf(middle.timestamp),
            middle.version * ROWS,
        ),
    ] {
        let found = count(&table, target).await?;
        check(found == expected, "an old version has changed")?;
        say(format!("  {label:<34} {found:>6} rows"))?;
    }

    let restored = table.restore(last).await?.version;
    check(count(&table, Target::Latest).await? == rows, "the restore lost rows")?;
    let text = format!("\nRestored version {last} as version {restored}: {rows} rows again.");
    context.print(json!({ "commits": last, "rows": rows, "version": restored }), text)
}

/// Every version that a writer was given, with its batch.
async fn race(folder: &Path) -> Result<Vec<(Version, Token)>> {
    let writers = (0..WRITERS).map(async |writer| {
        let mut acknowledged = Vec::new();
        if writer == 0 {
            acknowledged = watch(folder, writer, KILL_AFTER).await?;
        }
        acknowledged.extend(watch(folder, writer, usize::MAX).await?);
        Result::<_>::Ok(acknowledged)
    });
    Ok(try_join_all(writers).await?.concat())
}

/// Runs a writer in a process of its own, until it ends or has been given `limit` versions.
async fn watch(folder: &Path, writer: u64, limit: usize) -> Result<Vec<(Version, Token)>> {
    let mut child = Command::new(ledgerline_store::this_program()?)
        .args(["demo", "--writer", &writer.to_string(), "--dir"])
        .arg(folder)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let stdout = child.stdout.take().ok_or_else(|| io::Error::other("a writer has no output"))?;
    let (mut lines, mut acknowledged) = (BufReader::new(stdout).lines(), Vec::new());
    while let Some(line) = lines.next_line().await? {
        acknowledged.push(serde_json::from_str(&line).map_err(io::Error::from)?);
        if acknowledged.len() == limit {
            child.kill().await?;
            return Ok(acknowledged);
        }
    }
    check(child.wait().await?.success(), "a writer failed")?;
    Ok(acknowledged)
}

async fn write(table: &Table, writer: u64) -> Result<()> {
    for sequence in 0..BATCHES {
        let token = Token { name: format!("truck-{writer}"), epoch: 0, sequence };
        let commit = table.once(token.clone()).append(batch(writer, sequence)?).await?;
        if !commit.replayed {
            writeln!(io::stdout(), "{}", json!((commit.version, token)))?;
        }
    }
    Ok(())
}

fn batch(writer: u64, sequence: u64) -> Result<RecordBatch> {
    let first = ((writer * BATCHES + sequence) * ROWS).cast_signed();
    let ids = first..first + ROWS.cast_signed();
    let depot = |id: i64| ["Oslo", "Gdansk", "Lyon"][id as usize % 3];
    let weight = |id: i64| (id * 37 % 800) as f64 / 10.0;
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(ids.clone()))),
        ("depot", Arc::new(StringArray::from_iter_values(ids.clone().map(depot)))),
        ("kg", Arc::new(Float64Array::from_iter_values(ids.map(weight)))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

/// Counts by reading the rows, not the metadata.
async fn count(table: &Table, target: Target) -> Result<u64> {
    let batches =
        table.scan(ScanOptions { target, ..ScanOptions::default() }).await?.collect().await?;
    Ok(batches.iter().map(|batch| batch.num_rows() as u64).sum())
}

fn check(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::other(otherwise)) }
}
