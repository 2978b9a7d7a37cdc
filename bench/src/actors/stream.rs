//! Streaming writers, and new processes that commit once.
//!
//! A stream commits in order, one at a time, but its uploads keep to the schedule whatever becomes
//! of its commits. They start a little early, so that a burst reaches the log as a burst. The first
//! to each table does not: nothing gets to warm up unseen.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline::{Isolation, Lake, Staged, Table};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::sync::{OnceCell, mpsc};

use super::blows::Blows;
use super::{Process, Role, outcome, together};
use crate::record::{Began, Ended, Kind, Record};
use crate::rows::{Lot, Tag, table_name, tag};
use crate::schedule::{self, Zipf, chance};
use crate::stage::resident_megabytes;

const UPLOAD_AHEAD_S: f64 = 1.0;

/// The files of one commit, and when they were all in the bucket.
struct Upload {
    files: ledgerline::Result<Vec<(Table, Staged)>>,
    at: f64,
}

struct Writer {
    process: Arc<Process>,
    lake: Lake,
    chance: StdRng,
    days: Zipf,
    tables: BTreeMap<usize, Arc<OnceCell<Table>>>,
}

pub async fn streams(process: &Arc<Process>) -> Result<()> {
    let numbers = process.part.share(process.plan.workload.streams.writers);
    let writers = numbers.map(|number| Ok((number, Writer::new(process, number)?)));
    let writers = writers.collect::<Result<Vec<_>>>()?;
    let lakes: Vec<_> = writers.iter().map(|(_, writer)| writer.lake.clone()).collect();
    let (blows, idle) = (Blows::new(process), resident_megabytes(std::process::id()));

    let streams = writers.into_iter().map(|(number, writer)| writer.stream(number, blows.clone()));
    tokio::try_join!(together(streams), blows.strike_sweeper(&lakes))?;
    if let Some((busy, idle)) = resident_megabytes(std::process::id()).zip(idle) {
        process.gauge([("writer_mb", (busy - idle) / lakes.len() as f64)]);
    }
    futures::future::join_all(lakes.iter().map(Lake::close)).await;
    Ok(())
}

pub async fn newcomer(process: &Arc<Process>) -> Result<()> {
    let (part, workload) = (process.part, &process.plan.workload);
    process.plan.sleep_until(part.due).await;
    let number = workload.streams.writers + workload.merges.jobs + part.index;
    let mut writer = Writer::new(process, number)?;
    let (kind, table) = match part.role {
        Role::Herd => (Kind::Herd, 0),
        _ => (Kind::NewProcess, process.past.tables.pick(&mut writer.chance)),
    };
    let began = writer.intend(tag(number, 0), kind, &[table], part.due);
    let upload = writer.upload(&began)?.await;
    commit(process, &began, upload, f64::MIN).await;
    writer.lake.close().await;
    Ok(())
}

impl Writer {
    fn new(process: &Arc<Process>, number: usize) -> Result<Self> {
        Ok(Self {
            process: process.clone(),
            lake: process.lake()?,
            chance: chance(process.plan.seed, "writer", number as u64),
            days: Zipf::new(process.plan.workload.lake.days, 1.0),
            tables: BTreeMap::new(),
        })
    }

    async fn stream(mut self, number: usize, blows: Blows) -> Result<()> {
        let process = self.process.clone();
        let (plan, streams) = (&process.plan, &process.plan.workload.streams);
        let (sender, mut uploads) = mpsc::unbounded_channel();
        let upload_all = async move {
            let times = schedule::stream(streams, plan.workload.duration_s, &mut self.chance);
            for (sequence, time) in times.into_iter().enumerate() {
                let tables = match self.chance.random::<f64>() < streams.multi_table_share {
                    true => self.process.past.tables.pick_two(&mut self.chance),
                    false => vec![self.process.past.tables.pick(&mut self.chance)],
                };
                let kind = if tables.len() > 1 { Kind::MultiTable } else { Kind::Append };
                let began = self.intend(tag(number, sequence), kind, &tables, time);
                plan.sleep_until(if began.is_first { time } else { time - UPLOAD_AHEAD_S }).await;
                let upload = tokio::spawn(self.upload(&began)?);
                sender.send((began, upload))?;
            }
            anyhow::Ok(())
        };
        let commit_all = async {
            let mut free = f64::MIN;
            while let Some((began, upload)) = uploads.recv().await {
                let upload = upload.await?;
                plan.sleep_until(began.scheduled).await;
                blows.strike_during(&began, commit(&process, &began, upload, free)).await?;
                free = plan.now();
            }
            Ok(())
        };
        tokio::try_join!(upload_all, commit_all).map(drop)
    }

    fn intend(&self, tag: Tag, kind: Kind, tables: &[usize], scheduled: f64) -> Began {
        let rows = self.process.plan.workload.streams.rows;
        let lots = tables.iter().map(|table| Lot::appended(*table, tag, rows)).collect();
        let is_first = !tables.iter().all(|table| self.tables.contains_key(table));
        Began { tag, kind, process: self.process.part.name(), scheduled, is_first, lots }
    }

    fn upload(&mut self, began: &Began) -> Result<impl Future<Output = Upload> + use<>> {
        self.process.recorder.write(&Record::Began(began.clone()));
        let mut stages = Vec::new();
        for lot in &began.lots {
            let rows = lot.on_day(began.tag, self.days.pick(&mut self.chance))?;
            let handle = self.tables.entry(lot.table).or_default().clone();
            let (lake, name) = (self.lake.clone(), table_name(lot.table));
            stages.push(async move {
                let table = handle.get_or_try_init(|| lake.table(&name)).await?;
                Ok((table.clone(), table.stage(rows).await?))
            });
        }
        let process = self.process.clone();
        Ok(async move { Upload { files: try_join_all(stages).await, at: process.plan.now() } })
    }
}

/// `free` is when the writer's last commit ended.
async fn commit(process: &Process, began: &Began, upload: Upload, free: f64) {
    let due = began.scheduled.max(upload.at);
    let lag = process.plan.now() - due.max(free);
    let versions = async {
        let files = upload.files?;
        if let [(table, staged)] = files.as_slice() {
            return Ok(vec![table.commit([staged.clone()]).await?.version]);
        }
        let transaction = files[0].0.lake().transaction(Isolation::default());
        for (table, staged) in &files {
            transaction.join(table)?.commit([staged.clone()]).await?;
        }
        let commits = transaction.commit().await?;
        Ok(files.iter().filter_map(|(table, _)| Some(commits.get(table.name())?.version)).collect())
    };
    let (outcome, at) = (outcome(versions.await), process.plan.now());
    let ended = Ended { tag: began.tag, due, lag, at, basis: None, outcome };
    process.recorder.write(&Record::Ended(ended));
}
