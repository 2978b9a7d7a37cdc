//! Scans the whole of a table that is changed by key: at rest before the run, and then under load.

use anyhow::Result;
use futures::TryStreamExt;
use ledgerline::{Error, ScanOptions, Table};

use super::Process;
use crate::keyed;
use crate::record::{Read, Record, Seen, Sought, Warmth};
use crate::rows::{Digest, table_name};
use crate::schedule::{chance, periodic};

/// The last scan at rest should end this long before the run, so that the bill can leave it out.
const CLEAR_S: f64 = 2.0;
const MOST_SCANS_AT_REST: usize = 5;

pub async fn scan_now_and_then(process: &Process) -> Result<()> {
    let (plan, workload) = (&process.plan, &process.plan.workload);
    let table = process.lake()?.table(&table_name(0)).await?;
    let mut took = 0.0;
    for _ in 0..MOST_SCANS_AT_REST {
        if plan.now() + took < -CLEAR_S {
            took = scan(process, &table).await;
        }
    }
    let mut chance = chance(plan.seed, "scanner", 0);
    for time in periodic(workload.changes.scan_every_s, workload.duration_s, &mut chance) {
        plan.sleep_until(time).await;
        if plan.now() < workload.duration_s {
            scan(process, &table).await;
        }
    }
    Ok(())
}

/// Returns how long it took.
async fn scan(process: &Process, table: &Table) -> f64 {
    let (plan, began) = (&process.plan, process.plan.now());
    let retention = plan.workload.lake.retention_s as f64;
    let scanned = async {
        match digest(table).await {
            Err(Error::Expired(_)) if plan.now() - began > retention => {
                Err(Error::Unavailable("a scan outlasted its version's retention".to_owned()))
            }
            seen => Ok(vec![seen?]),
        }
    };
    let (seen, at) = (process.in_time(scanned).await, plan.now());
    let (sought, warmth) = (Sought::Scan, Warmth::Warm);
    process.recorder.write(&Record::Read(Read {
        sought,
        warmth,
        due: began,
        began,
        at,
        seen,
        phases: None,
    }));
    at - began
}

async fn digest(table: &Table) -> ledgerline::Result<Seen> {
    let scan = table.scan(ScanOptions::default()).await?;
    let (mut batches, mut digest) = (scan.stream(), Digest::default());
    while let Some(batch) = batches.try_next().await? {
        let rows = keyed::read(&batch).map_err(|error| Error::InvalidInput(error.to_string()))?;
        digest = rows.fold(digest, |sum, row| sum + Digest::of_row(row.number, row.tag));
    }
    Ok(Seen { version: scan.version(), rows: digest.rows, digest: Some(digest), ..Seen::default() })
}
