//! Streaming writers, and new processes that commit once.
//!
//! A stream makes one call at a time, at its scheduled moment or as soon after as it is free. It
//! writes down its whole schedule first, so a commit that it never gets to still waits for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::RecordBatch;
use futures::future::{join_all, try_join_all};
use ledgerline::{Isolation, Lake, Table};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::task::spawn_blocking;

use super::blows::Blows;
use super::{Process, Role, outcome, together};
use crate::keyed::IS_GONE;
use crate::meter::Uploads;
use crate::phases::{Phases, computing};
use crate::record::{Began, Ended, Kind, Record};
use crate::rows::{LARGE, Lot, Tag, table_name, tag};
use crate::schedule::{self, Zipf, chance};
use crate::stage::{free_memory_share, resident_megabytes};

/// The share of the machine's memory below which writers give up.
const LEAST_FREE_MEMORY: f64 = 0.05;

struct Writer {
    process: Arc<Process>,
    lake: Lake,
    uploads: Uploads,
    blows: Blows,
    chance: StdRng,
    days: Zipf,
    /// The tables that the commits planned so far write to.
    planned: BTreeSet<usize>,
    /// The commits for which it opens the lake anew.
    anew: BTreeSet<Tag>,
    open: BTreeMap<usize, Table>,
}

pub async fn streams(process: &Arc<Process>) -> Result<()> {
    let (numbers, blows) =
        (process.part.share(process.plan.workload.streams.writers), Blows::new(process));
    let writers = numbers.map(|number| {
        let mut writer = Writer::new(process, number, blows.clone())?;
        let schedule = writer.schedule(number);
        Ok((writer, schedule))
    });
    let writers = writers.collect::<Result<Vec<_>>>()?;
    if let Some(jar) = &process.plan.workload.streams.jar {
        let mut appends = Vec::new();
        for (number, (mut writer, schedule)) in writers.into_iter().enumerate() {
            for began in schedule {
                let rows = writer.rows(&began).await?;
                appends.push((number, began, rows));
            }
        }
        return super::java::append(process, jar, appends).await;
    }
    let lakes: Vec<_> = writers.iter().map(|(writer, _)| writer.lake.clone()).collect();
    let streams = writers.into_iter().map(|(writer, schedule)| writer.stream(schedule));
    let played = async { tokio::try_join!(together(streams), blows.strike_leader(&lakes)) };
    tokio::select! {
        biased;
        () = watch_memory(process, lakes.len()) => return Ok(()),
        played = played => drop(played?),
    }
    join_all(lakes.iter().map(Lake::close)).await;
    Ok(())
}

/// Notes each second what the process has grown by, for each of its writers.
///
/// Ends if the machine is about to run out, so that a collapse still leaves a run to check.
async fn watch_memory(process: &Process, writers: usize) {
    let idle = resident_megabytes(std::process::id());
    while free_memory_share().is_none_or(|share| share > LEAST_FREE_MEMORY) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Some((busy, idle)) = resident_megabytes(std::process::id()).zip(idle) {
            process.gauge([("writer_mb", (busy - idle) / writers as f64)]);
        }
    }
    process.gauge([("out_of_memory", 1.0)]);
}

pub async fn newcomer(process: &Arc<Process>) -> Result<()> {
    let (part, workload) = (process.part, &process.plan.workload);
    process.plan.sleep_until(part.due).await;
    let number = workload.streams.writers + workload.merges.jobs + part.index;
    let mut writer = Writer::new(process, number, Blows::new(process))?;
    let (kind, table) = match part.role {
        Role::Herd => (Kind::Herd, 0),
        _ => (Kind::NewProcess, process.past.tables.pick(&mut writer.chance)),
    };
    let began = writer.intend(tag(number, 0), kind, &[table], part.due);
    writer.commit(&began).await?;
    writer.lake.close().await;
    Ok(())
}

fn open_lake(process: &Process) -> Result<(Lake, Uploads)> {
    let (bucket, uploads) = process.meter.wrap_writer(process.plan.connect()?);
    Ok((process.plan.open(bucket)?, uploads))
}

impl Writer {
    fn new(process: &Arc<Process>, number: usize, blows: Blows) -> Result<Self> {
        let (lake, uploads) = open_lake(process)?;
        Ok(Self {
            process: process.clone(),
            lake,
            uploads,
            blows,
            chance: chance(process.plan.seed, "writer", number as u64),
            days: Zipf::new(process.plan.workload.lake.days, 1.0),
            planned: BTreeSet::new(),
            anew: BTreeSet::new(),
            open: BTreeMap::new(),
        })
    }

    fn schedule(&mut self, number: usize) -> Vec<Began> {
        let process = self.process.clone();
        let (workload, tables) = (&process.plan.workload, &process.past.tables);
        let times = schedule::stream(&workload.streams, workload.duration_s, &mut self.chance);
        let commits = times.into_iter().enumerate().map(|(sequence, time)| {
            let tables = schedule::written(&workload.streams, tables, &mut self.chance);
            let kind = match tables.len() {
                1 if workload.changes_by_key() => Kind::Change,
                1 => Kind::Append,
                _ => Kind::MultiTable,
            };
            if self.chance.random::<f64>() < workload.streams.new_handle_share {
                self.planned.clear();
                self.anew.insert(tag(number, sequence));
            }
            self.intend(tag(number, sequence), kind, &tables, time)
        });
        commits.collect()
    }

    /// Plans a commit, and writes it down.
    fn intend(&mut self, tag: Tag, kind: Kind, tables: &[usize], scheduled: f64) -> Began {
        let streams = &self.process.plan.workload.streams;
        let is_large = self.chance.random::<f64>() < streams.large_share;
        let rows = |table| if is_large && table == tables[0] { LARGE } else { streams.rows };
        let lot = |table: &usize| match self.process.keys {
            Some(_) => Lot::scattered(*table, self.chance.random()),
            None => Lot::appended(*table, tag, rows(*table)),
        };
        let lots = tables.iter().map(lot).collect();
        let is_first = !tables.iter().all(|table| self.planned.contains(table));
        self.planned.extend(tables);
        let began =
            Began { tag, kind, process: self.process.part.name(), scheduled, is_first, lots };
        self.process.recorder.write(&Record::Began(began.clone()));
        began
    }

    async fn stream(mut self, schedule: Vec<Began>) -> Result<()> {
        for began in &schedule {
            self.commit(began).await?;
        }
        Ok(())
    }

    /// Makes a commit's rows, waits for its time, and then times the call.
    async fn commit(&mut self, began: &Began) -> Result<()> {
        let process = self.process.clone();
        let (plan, free) = (&process.plan, process.plan.now());
        let rows = self.rows(began).await?;
        plan.sleep_until(began.scheduled).await;

        let called = plan.now();
        let mut opened = called;
        let call = async {
            if self.anew.contains(&began.tag) {
                self.reopen()?;
            }
            self.uploads.forget();
            let tables = self.open_tables(began).await;
            opened = plan.now();
            match tables {
                Ok(tables) if process.keys.is_some() => Ok(tables[0]
                    .apply(rows, Some(IS_GONE))
                    .await
                    .map(|commit| vec![commit.version])),
                Ok(tables) => self.append(began, &tables, rows).await,
                Err(error) => Ok(Err(error)),
            }
        };
        let ((versions, computed), at) = (computing(call).await, plan.now());
        let [proved, uploaded] = [self.uploads.last_proof(), self.uploads.last()]
            .map(|time| time.map_or(called, |time| time - plan.start));
        let ends = [free, called, opened, proved, uploaded, at];
        process.recorder.write(&Record::Ended(Ended {
            tag: began.tag,
            due: began.scheduled + (uploaded - called),
            lag: called - began.scheduled.max(free),
            at,
            basis: None,
            outcome: outcome(versions?),
            phases: Some(Phases::of(began.scheduled, ends, computed)),
        }));
        Ok(())
    }

    async fn rows(&mut self, began: &Began) -> Result<Vec<RecordBatch>> {
        let (tag, mut batches) = (began.tag, Vec::new());
        for lot in began.lots.iter().cloned() {
            let day = self.days.pick(&mut self.chance);
            batches.push(match &self.process.keys {
                Some(keys) => keys.batch(&lot, tag)?,
                // The other writers of this process share its thread, and would have their own.
                None if lot.rows >= LARGE => spawn_blocking(move || lot.on_day(tag, day)).await??,
                None => lot.on_day(tag, day)?,
            });
        }
        Ok(batches)
    }

    fn reopen(&mut self) -> Result<()> {
        let old = self.lake.clone();
        (self.lake, self.uploads) = open_lake(&self.process)?;
        self.open.clear();
        tokio::spawn(async move { old.close().await });
        Ok(())
    }

    async fn open_tables(&mut self, began: &Began) -> ledgerline::Result<Vec<Table>> {
        let open = async |lot: &Lot| match self.open.get(&lot.table) {
            Some(table) => Ok(table.clone()),
            None => self.lake.table(&table_name(lot.table)).await,
        };
        let tables = try_join_all(began.lots.iter().map(open)).await?;
        self.open.extend(began.lots.iter().map(|lot| lot.table).zip(tables.clone()));
        Ok(tables)
    }

    /// The outer error is the harness's own, and the inner one the lake's.
    async fn append(
        &self,
        began: &Began,
        tables: &[Table],
        rows: Vec<RecordBatch>,
    ) -> Result<ledgerline::Result<Vec<u64>>> {
        if let [table] = tables {
            return Ok(table.append(rows).await.map(|commit| vec![commit.version]));
        }
        let transaction = self.lake.transaction(Isolation::default());
        let append = async |(table, rows)| transaction.join(table)?.append(rows).await;
        if let Err(error) = try_join_all(tables.iter().zip(rows).map(append)).await {
            return Ok(Err(error));
        }
        let commits = self.blows.strike_during(began, transaction.commit()).await?;
        Ok(commits.map(|commits| {
            tables.iter().filter_map(|table| Some(commits.get(table.name())?.version)).collect()
        }))
    }
}
