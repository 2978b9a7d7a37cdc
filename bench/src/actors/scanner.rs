//! Scans the hottest table. One that is changed by key is read whole, at rest before the run and then
//! under load. One that is appended to is read with a filter.

use anyhow::Result;
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use ledgerline::{Error, ScanOptions, Table};

use super::Process;
use crate::record::{Read, Record, Seen, Sought, Warmth};
use crate::rows::{Digest, LIGHT_GRAMS, table_name};
use crate::schedule::{chance, periodic};

/// The last scan at rest should end this long before the run, so that the bill can leave it out.
const CLEAR_S: f64 = 2.0;
const MOST_SCANS_AT_REST: usize = 5;
const DIGESTED: [&str; 2] = ["number", "tag"];

pub async fn scan_now_and_then(process: &Process) -> Result<()> {
    let (plan, workload) = (&process.plan, &process.plan.workload);
    let table = process.lake()?.table(&table_name(0)).await?;
    let mut took = 0.0;
    for _ in 0..MOST_SCANS_AT_REST {
        if workload.changes_by_key() && plan.now() + took < -CLEAR_S {
            took = scan_each_way(process, &table).await;
        }
    }
    let mut chance = chance(plan.seed, "scanner", 0);
    let every = match workload.changes_by_key() {
        true => workload.changes.scan_every_s,
        false => workload.analysts.scan_every_s,
    };
    for time in periodic(every, workload.duration_s, &mut chance) {
        plan.sleep_until(time).await;
        if plan.now() < workload.duration_s {
            scan_each_way(process, &table).await;
        }
    }
    Ok(())
}

/// Returns how long it took.
async fn scan_each_way(process: &Process, table: &Table) -> f64 {
    let began = process.plan.now();
    let ways: &[_] = match process.plan.workload.changes_by_key() {
        true => &[Sought::Scan, Sought::Columns, Sought::Count],
        false => &[Sought::Filtered],
    };
    for sought in ways {
        scan(process, table, *sought).await;
    }
    process.plan.now() - began
}

async fn scan(process: &Process, table: &Table, sought: Sought) {
    let (plan, began) = (&process.plan, process.plan.now());
    let retention = plan.workload.lake.retention_s as f64;
    let scanned = async {
        match if sought == Sought::Filtered {
            light_rows(table).await
        } else {
            digest(table, sought).await
        } {
            Err(Error::Expired(_)) if plan.now() - began > retention => {
                Err(Error::Unavailable("a scan outlasted its version's retention".to_owned()))
            }
            seen => Ok(vec![seen?]),
        }
    };
    let (seen, at) = (process.in_time(scanned).await, plan.now());
    let warmth = Warmth::Warm;
    process.recorder.write(&Record::Read(Read { sought, warmth, due: began, began, at, seen }));
}

async fn digest(table: &Table, sought: Sought) -> ledgerline::Result<Seen> {
    let columns = (sought == Sought::Columns).then(|| DIGESTED.map(str::to_owned).to_vec());
    let scan = table.scan(ScanOptions { columns, ..ScanOptions::default() }).await?;
    let seen =
        Seen { table: 0, version: scan.version(), rows: 0, unresolved_from: None, digest: None };
    if sought == Sought::Count {
        return Ok(Seen { rows: scan.count().await?, ..seen });
    }
    let (mut batches, mut digest) = (scan.stream(), Digest::default());
    while let Some(batch) = batches.try_next().await? {
        let column =
            |name| Some(batch.column_by_name(name)?.as_primitive_opt::<Int64Type>()?.values());
        let [Some(numbers), Some(tags)] = DIGESTED.map(column) else {
            return Err(Error::InvalidInput("a column is missing or has changed".to_owned()));
        };
        let rows = numbers.iter().zip(tags);
        digest = rows
            .fold(digest, |sum, (number, tag)| sum + Digest::of_row(*number as u64, *tag as u64));
    }
    Ok(Seen { rows: digest.rows, digest: Some(digest), ..seen })
}

/// No bounds help with this filter, but those that leave out the history's files, which do not exist.
async fn light_rows(table: &Table) -> ledgerline::Result<Seen> {
    let filter = Some(format!("id >= 0 AND grams < {LIGHT_GRAMS}").into());
    let scan = table.scan(ScanOptions { filter, ..ScanOptions::default() }).await?;
    let (mut batches, mut digest) = (scan.stream(), Digest::default());
    while let Some(batch) = batches.try_next().await? {
        let more = Digest::of_batch(&batch, |_| 0);
        digest = digest + more.map_err(|error| Error::InvalidInput(error.to_string()))?;
    }
    Ok(Seen {
        table: 0,
        version: scan.version(),
        rows: digest.rows,
        unresolved_from: None,
        digest: Some(digest),
    })
}
