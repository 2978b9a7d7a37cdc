//! Compactors and cleaners, each with a lake of its own.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use ledgerline::CompactOptions;

use super::{Process, together};
use crate::record::{Chore, Record};
use crate::rows::table_name;
use crate::schedule::{chance, periodic};

pub async fn upkeep(process: &Arc<Process>) -> Result<()> {
    let (part, workload) = (process.part, &process.plan.workload);
    let compactors = part.share(workload.upkeep.compactors);
    let compactors = compactors.map(|number| compact(process.clone(), number).boxed());
    together(compactors).await
}

/// Every hot table has a compactor, and the others go where the load is.
async fn compact(process: Arc<Process>, number: usize) -> Result<()> {
    let (plan, workload, lake) = (&process.plan, &process.plan.workload, process.lake()?);
    let (mut chance, hot) =
        (chance(plan.seed, "compactor", number as u64), workload.lake.hot_tables);
    let rank = if number < hot { number } else { process.past.tables.pick_below(hot, &mut chance) };
    let mut compactor =
        lake.table(&table_name(rank)).await?.compactor(CompactOptions::background());
    for time in periodic(workload.upkeep.compact_every_s, workload.duration_s, &mut chance) {
        let Some(chore) = begin(&process, time, rank).await else { break };
        let chore = match compactor.run(|_, _| ()).await {
            Ok(done) => {
                let (files, commits, conflicts) =
                    (done.files_removed, done.commits, done.conflicts);
                Chore { files, commits, conflicts, ..chore }
            }
            Err(error) => Chore { failure: Some(error.into()), ..chore },
        };
        let chore = Chore { is_compaction: true, at: plan.now(), ..chore };
        process.recorder.write(&Record::Chore(chore));
    }
    lake.close().await;
    Ok(())
}

async fn begin(process: &Process, time: f64, table: usize) -> Option<Chore> {
    process.plan.sleep_until(time).await;
    let began = process.plan.now();
    (began < process.plan.workload.duration_s).then(|| Chore { table, began, ..Chore::default() })
}
