//! Compactors, cleaners and the shipped maintainer, each with a lake of its own.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use ledgerline::{CompactOptions, CompactReport, Lake, VacuumOptions, VacuumReport};
use ledgerline_maintain::{KeyRoom, MaintainReport, Maintainer};

use super::{Process, together};
use crate::record::{Chore, Record};
use crate::rows::table_name;
use crate::schedule::{chance, periodic};
use crate::stage::peak_megabytes;

pub async fn upkeep(process: &Arc<Process>) -> Result<()> {
    let (part, workload) = (process.part, &process.plan.workload);
    let compactors = part.share(workload.upkeep.compactors);
    let compactors = compactors.map(|number| compact(process.clone(), number).boxed());
    let cleaners = part.share(workload.lake.hot_tables);
    let cleaners = cleaners.map(|rank| clean_hot_table(process.clone(), rank).boxed());
    let rest = (part.index == 0).then(|| clean_the_rest(process.clone()).boxed());
    let is_maintainer = part.index < workload.upkeep.maintainers;
    let maintainer = is_maintainer.then(|| maintain(process.clone()).boxed());
    together(compactors.chain(cleaners).chain(rest).chain(maintainer)).await
}

/// All that it did is written down at the end, as one compaction and one cleanup.
async fn maintain(process: Arc<Process>) -> Result<()> {
    let (plan, mut room) = (&process.plan, KeyRoom::default());
    if plan.workload.upkeep.key_disk_mb > 0 {
        room.disk = plan.workload.upkeep.key_disk_mb * 1_000_000;
    }
    let maintainer = Maintainer::new(&process.cleaners_lake()?).with_room(room);
    let (began, end) = (plan.now(), plan.sleep_until(plan.workload.duration_s));
    let failure = process.in_time(maintainer.run(end)).await.err();
    let MaintainReport { compaction, vacuum, failures, .. } = maintainer.report();
    let chore = Chore { began, at: plan.now(), ..Chore::default() };
    process.recorder.write(&Record::Chore(compacted(chore.clone(), compaction)));
    process.recorder.write(&Record::Chore(cleaned(Chore { failure, ..chore }, vacuum)));
    process.gauge([("maintainer_failures", failures as f64)]);
    process.gauge([("maintainer_mb", peak_megabytes().unwrap_or_default())]);
    Ok(())
}

fn compacted(chore: Chore, done: CompactReport) -> Chore {
    let CompactReport { files_removed: files, commits, conflicts, .. } = done;
    Chore { is_compaction: true, files, commits, conflicts, ..chore }
}

fn cleaned(chore: Chore, done: VacuumReport) -> Chore {
    let files = done.data_files + done.orphan_files + done.metadata_files;
    Chore { files, versions_expired: done.versions_expired, ..chore }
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
        let chore = match process.in_time(compactor.run(|_, _| ())).await {
            Ok(done) => compacted(chore, done),
            Err(failure) => Chore { is_compaction: true, failure: Some(failure), ..chore },
        };
        process.recorder.write(&Record::Chore(Chore { at: plan.now(), ..chore }));
    }
    lake.close().await;
    Ok(())
}

async fn clean_hot_table(process: Arc<Process>, rank: usize) -> Result<()> {
    let (workload, lake) = (&process.plan.workload, process.cleaners_lake()?);
    let mut chance = chance(process.plan.seed, "cleaner", rank as u64);
    for time in periodic(workload.upkeep.vacuum_every_s, workload.duration_s, &mut chance) {
        clean(&process, time, rank, vacuum(&lake, rank)).await;
    }
    Ok(())
}

/// The lake's own log as often as a hot table, and the other tables in turn.
async fn clean_the_rest(process: Arc<Process>) -> Result<()> {
    let (workload, lake) = (&process.plan.workload, process.cleaners_lake()?);
    let (upkeep, cold) = (&workload.upkeep, workload.lake.hot_tables..workload.lake.tables);
    let mut chance = chance(process.plan.seed, "cleaner of the rest", 0);
    let turns =
        periodic(upkeep.vacuum_all_every_s / cold.len() as f64, workload.duration_s, &mut chance);
    let tables = async {
        for (time, rank) in turns.into_iter().zip(cold.cycle()) {
            clean(&process, time, rank, vacuum(&lake, rank)).await;
        }
    };
    let log = async {
        for time in periodic(upkeep.vacuum_every_s, workload.duration_s, &mut chance) {
            let vacuum =
                ledgerline_cleanup::vacuum_lake_log(lake.writer(), VacuumOptions::default());
            clean(&process, time, 0, vacuum).await;
        }
    };
    tokio::join!(tables, log);
    Ok(())
}

async fn vacuum(lake: &Lake, rank: usize) -> ledgerline::Result<VacuumReport> {
    lake.table(&table_name(rank)).await?.vacuum(VacuumOptions::default()).await
}

async fn clean(
    process: &Process,
    time: f64,
    rank: usize,
    vacuum: impl Future<Output = ledgerline::Result<VacuumReport>>,
) {
    let Some(chore) = begin(process, time, rank).await else { return };
    let chore = match process.in_time(vacuum).await {
        Ok(done) => cleaned(chore, done),
        Err(failure) => Chore { failure: Some(failure), ..chore },
    };
    process.recorder.write(&Record::Chore(Chore { at: process.plan.now(), ..chore }));
}

/// Waits for a chore's time. One that falls behind is not begun after the end of the run.
async fn begin(process: &Process, time: f64, table: usize) -> Option<Chore> {
    process.plan.sleep_until(time).await;
    let began = process.plan.now();
    (began < process.plan.workload.duration_s).then(|| Chore { table, began, ..Chore::default() })
}
