//! Queries a table that is changed by key: at rest before the run, and then under load.
//!
//! Each query is made in turn on a handle that is kept, and on a new one, which has to open the table.

use anyhow::Result;
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use ledgerline::{Error, Table, TableView, Target};
use rand::rngs::StdRng;

use super::Process;
use crate::keyed;
use crate::record::{Read, Record, Seen, Sought, Warmth};
use crate::rows::{Digest, table_name};
use crate::schedule::{chance, periodic};

/// The queries of each process, and how many times as often as a whole scan they are made.
pub const SCANNERS: [(&[Sought], f64); 3] =
    [(&[Sought::Scan], 1.0), (&[Sought::Column], 2.0), (&[Sought::Count, Sought::Key], 6.0)];
/// The last query at rest should end this long before the run, so that the bill can leave it out.
const CLEAR_S: f64 = 2.0;
const MOST_ROUNDS_AT_REST: usize = 5;
/// Short queries at rest begin so late, when the maintainer has built the key index.
const SHORT_ONES_FROM_S: f64 = -6.0;

pub async fn scan_now_and_then(process: &Process) -> Result<()> {
    let (plan, workload) = (&process.plan, &process.plan.workload);
    let (queries, often) = SCANNERS[process.part.index];
    let table = process.lake()?.table(&table_name(0)).await?;
    let mut chance = chance(plan.seed, "scanner", process.part.index as u64);
    let round = Vec::from_iter(queries.iter().flat_map(|it| [(*it, Some(&table)), (*it, None)]));
    if queries.contains(&Sought::Key) {
        plan.sleep_until(SHORT_ONES_FROM_S).await;
    }
    let mut took = 0.0;
    for (sought, kept) in round.repeat(MOST_ROUNDS_AT_REST) {
        if plan.now() + took < -CLEAR_S {
            took = query(process, sought, kept, &mut chance).await?;
        }
    }
    for time in periodic(workload.changes.scan_every_s / often, workload.duration_s, &mut chance) {
        plan.sleep_until(time).await;
        for (sought, kept) in round.clone() {
            if plan.now() < workload.duration_s {
                query(process, sought, kept, &mut chance).await?;
            }
        }
    }
    Ok(())
}

/// Returns how long it took.
async fn query(
    process: &Process,
    sought: Sought,
    kept: Option<&Table>,
    chance: &mut StdRng,
) -> Result<f64> {
    let number = process.keys.as_ref().map_or(0, |keys| keys.pick_to_read(chance));
    let (plan, lake) =
        (&process.plan, kept.map_or_else(|| process.lake(), |it| Ok(it.lake().clone()))?);
    let (began, received) = (plan.now(), process.meter.total().bytes_received);
    let retention = plan.workload.lake.retention_s as f64;
    let answered = async {
        let table = match kept {
            Some(table) => table.clone(),
            None => lake.table(&table_name(0)).await?,
        };
        match answer(&table.view(Target::Latest).await?, sought, number).await {
            Err(Error::Expired(_)) if plan.now() - began > retention => {
                Err(Error::Unavailable("a scan outlasted its version's retention".to_owned()))
            }
            seen => {
                Ok(vec![Seen { bytes: process.meter.total().bytes_received - received, ..seen? }])
            }
        }
    };
    let (seen, at) = (process.in_time(answered).await, plan.now());
    let warmth = if kept.is_some() { Warmth::Warm } else { Warmth::First };
    process.recorder.write(&Record::Read(Read {
        sought,
        warmth,
        due: began,
        began,
        at,
        seen,
        phases: None,
    }));
    Ok(at - began)
}

async fn answer(view: &TableView, sought: Sought, number: u64) -> ledgerline::Result<Seen> {
    let wrong = |error: anyhow::Error| Error::InvalidInput(error.to_string());
    let mut seen = Seen { version: view.version(), ..Seen::default() };
    match sought {
        Sought::Count => seen.rows = view.scan(None, None)?.count().await?,
        Sought::Column => {
            let (mut batches, mut sum) =
                (view.scan(Some(vec!["grams".to_owned()]), None)?.stream(), 0);
            while let Some(batch) = batches.try_next().await? {
                seen.rows += batch.num_rows() as u64;
                sum += batch.column(0).as_primitive::<Int64Type>().values().iter().sum::<i64>();
            }
            seen.grams = Some(sum);
        }
        Sought::Key => {
            let (key, mut tags) = (keyed::rows([number], 0).map_err(wrong)?, Vec::new());
            for batch in view.get(key, None).await?.collect().await? {
                for row in keyed::read(&batch).map_err(wrong)? {
                    tags.push(Some(row.tag).filter(|_| row.is_intact && row.number == number));
                }
            }
            seen.key = Some((number, tags));
        }
        _ => {
            let (mut batches, mut digest) = (view.scan(None, None)?.stream(), Digest::default());
            while let Some(batch) = batches.try_next().await? {
                let rows = keyed::read(&batch).map_err(wrong)?;
                digest = rows.fold(digest, |sum, row| sum + Digest::of_row(row.number, row.tag));
            }
            (seen.rows, seen.digest) = (digest.rows, Some(digest));
        }
    }
    Ok(seen)
}
