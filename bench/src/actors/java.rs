//! Streaming writers that call from a JVM. Their schedules, rows and records are made here, so the
//! load and the checks are those of any other run. Their requests and memory are not measured.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use super::Process;
use crate::record::{Began, Record};
use crate::rows::{SCHEMA, table_name};

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/jvm/Writers.java");

/// Has one JVM make these appends, each given with the number of its writer.
pub async fn append(
    process: &Process,
    jar: &str,
    appends: Vec<(usize, Began, Vec<RecordBatch>)>,
) -> Result<()> {
    let (plan, commit) = (&process.plan, &process.plan.workload.commit);
    let mut java = Command::new("java")
        .args(["--add-opens=java.base/java.nio=ALL-UNNAMED", "-Dslf4j.internal.verbosity=error"])
        // Dozens of these share the machine.
        .args(["-XX:ActiveProcessorCount=2", "-Xmx256m", "-cp", jar, PROGRAM])
        .args([&plan.lake, &commit.via, &commit.hedging.to_string(), &plan.start.to_string()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start java")?;

    let call = |(writer, began, _): &(usize, Began, _)| {
        format!("{writer} {} {} {}\n", began.tag, began.scheduled, table_name(began.lots[0].table))
    };
    let calls = [("calls".to_owned(), String::from_iter(appends.iter().map(call)))];
    let schema = SCHEMA.as_ref().clone().with_metadata(calls);
    let mut rows = StreamWriter::try_new(Vec::new(), &schema)?;
    appends.iter().try_for_each(|(_, _, batches)| rows.write(&batches[0]))?;
    // The JVM ends if this is closed, so it cannot outlive the run.
    let mut input = java.stdin.take().context("no pipe to java")?;
    input.write_all(&rows.into_inner()?).await?;

    let mut lines = BufReader::new(java.stdout.take().context("no pipe from java")?).lines();
    while let Some(line) = lines.next_line().await? {
        process.recorder.write(&Record::Ended(serde_json::from_str(&line).context(line)?));
    }
    ensure!(java.wait().await?.success(), "java failed: has `make jvm` built {jar}?");
    Ok(())
}
