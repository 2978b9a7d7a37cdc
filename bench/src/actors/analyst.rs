//! Readers. A read opens a table by name and plans a scan of all of it: its files, its dead rows,
//! and the ids or else the keys of the rows that its unresolved changes supersede.

use std::collections::BTreeSet;
use std::ops::Add;
use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline::{Lake, TableView};
use rand::Rng;
use rand::rngs::StdRng;

use super::{Process, together};
use crate::past::PIN;
use crate::phases::{Phases, computing};
use crate::record::{Read, Record, Seen, Sought, Warmth};
use crate::rows::{Digest, table_name};
use crate::schedule::{self, chance};

pub async fn analysts(process: &Arc<Process>) -> Result<()> {
    // Each has its own caches. Only sockets are shared, as one machine has too few for them all.
    let (plan, sockets) = (&process.plan, process.plan.connect()?);
    let bucket = || {
        let signer = plan.workload.commit.own_credentials.then(|| plan.connect()).transpose()?;
        anyhow::Ok(process.meter.wrap_signing(sockets.clone(), signer))
    };
    let people = process.part.share(process.plan.workload.analysts.people);
    let lakes = people.map(|number| Ok((number, plan.open(bucket()?)?)));
    let lakes = lakes.collect::<Result<Vec<_>>>()?;
    together(lakes.into_iter().map(|(number, lake)| analyse(process.clone(), lake, number))).await
}

async fn analyse(process: Arc<Process>, lake: Lake, number: usize) -> Result<()> {
    let (plan, analysts) = (&process.plan, &process.plan.workload.analysts);
    let (mut chance, mut known) = (chance(plan.seed, "analyst", number as u64), BTreeSet::new());
    for due in schedule::reads(analysts, plan.workload.duration_s, &mut chance) {
        let ((sought, tables), free) = (choose(&process, &mut chance), plan.now());
        if chance.random::<f64>() < analysts.new_handle_share {
            plan.sleep_until(due).await;
            read(&process, &process.lake()?, sought, &tables, Warmth::First, [due, free]).await;
            continue;
        }
        let is_warm = tables.iter().all(|table| known.contains(table));
        known.extend(tables.iter().copied());
        plan.sleep_until(due).await;
        let warmth = if is_warm { Warmth::Warm } else { Warmth::First };
        read(&process, &lake, sought, &tables, warmth, [due, free]).await;
    }
    Ok(())
}

pub async fn newcomer(process: &Process) -> Result<()> {
    let mut chance = chance(process.plan.seed, "new reader", process.part.index as u64);
    let (sought, tables) = choose(process, &mut chance);
    read(process, &process.lake()?, sought, &tables, Warmth::NewProcess, [process.part.due; 2])
        .await;
    Ok(())
}

fn choose(process: &Process, chance: &mut StdRng) -> (Sought, Vec<usize>) {
    let (workload, tables) = (&process.plan.workload, &process.past.tables);
    let (analysts, point) = (&workload.analysts, chance.random::<f64>());
    if point < analysts.pinned_share {
        (Sought::Pinned, vec![tables.pick_below(workload.lake.hot_tables, chance)])
    } else if point < analysts.pinned_share + analysts.old_share && !process.past.tick.is_zero() {
        (Sought::Old(chance.random_range(process.past.old_ticks())), vec![tables.pick(chance)])
    } else if point >= 1.0 - analysts.snapshot_share && workload.lake.tables > 1 {
        (Sought::Snapshot, tables.pick_several(2, chance))
    } else {
        (Sought::Latest, vec![tables.pick(chance)])
    }
}

/// The times are when it was due, and when its reader was free.
async fn read(
    process: &Process,
    lake: &Lake,
    sought: Sought,
    tables: &[usize],
    warmth: Warmth,
    [due, free]: [f64; 2],
) {
    let (plan, began) = (&process.plan, process.plan.now());
    let mut opened = began;
    let planned = async {
        let views = open(process, lake, sought, tables).await?;
        opened = plan.now();
        let plans = views.iter().map(|view| async { view.scan(None, None)?.plan().await });
        let plans = try_join_all(Vec::from_iter(plans)).await?;
        let seen = tables.iter().zip(views).zip(plans).map(|((table, view), plan)| {
            let rows = plan.files.iter().map(|live| live.file.rows).sum::<u64>() - plan.dead.len();
            let superseded = plan.superseded.as_deref();
            let keys = superseded.map(|it| it.each().map(|(key, id)| Digest::of_change(key, id)));
            Seen {
                table: *table,
                version: view.version(),
                rows,
                unresolved_from: superseded.map(|it| it.first_version()),
                unresolved_keys: keys.map(|keys| keys.fold(Digest::default(), Add::add)),
                ..Seen::default()
            }
        });
        Ok(seen.collect())
    };
    let ((seen, computed), at) = (computing(process.in_time(planned)).await, plan.now());
    let phases = Some(Phases::of(due, [free, began, opened, opened, opened, at], computed));
    process.recorder.write(&Record::Read(Read { sought, warmth, due, began, at, seen, phases }));
}

async fn open(
    process: &Process,
    lake: &Lake,
    sought: Sought,
    tables: &[usize],
) -> ledgerline::Result<Vec<TableView>> {
    let names: Vec<_> = tables.iter().copied().map(table_name).collect();
    let snapshot = match sought {
        Sought::Latest
        | Sought::Snapshot
        | Sought::Scan
        | Sought::Count
        | Sought::Column
        | Sought::Key => lake.snapshot(Some(&names), None).await?,
        Sought::Old(tick) => {
            let late_in_tick = process.past.span(tick) + process.past.tick.mul_f64(0.9);
            lake.snapshot(Some(&names), Some(process.plan.dawn + late_in_tick)).await?
        }
        Sought::Pinned => lake.pinned(PIN, Some(&names)).await?,
    };
    names.iter().map(|name| snapshot.table(name).cloned()).collect()
}
