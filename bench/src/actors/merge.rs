//! Batch merges: large upserts that read a table, work for a while, and only then commit.

use std::sync::Arc;

use anyhow::Result;
use ledgerline::{Isolation, Lake, Rows};
use rand::Rng;

use super::{Process, outcome, together};
use crate::keyed;
use crate::record::{Began, Ended, Kind, Outcome, Record};
use crate::rows::{BLOCK, Lot, Tag, table_name, tag};
use crate::schedule::{Zipf, chance};

/// Low keys are likelier, but not so much that every merge wants the same ones.
const KEY_SKEW: f64 = 0.7;

pub async fn merges(process: &Arc<Process>) -> Result<()> {
    let jobs = process.part.share(process.plan.workload.merges.jobs);
    together(jobs.map(|job| merge_now_and_then(process.clone(), job))).await
}

async fn merge_now_and_then(process: Arc<Process>, job: usize) -> Result<()> {
    let (plan, workload) = (&process.plan, &process.plan.workload);
    let (merges, lake) = (&workload.merges, process.lake()?);
    let mut chance = chance(plan.seed, "merge", job as u64);
    let starts = Zipf::new(((merges.key_space - merges.most_keys) / BLOCK + 1) as usize, KEY_SKEW);
    let mut tags = (0..).map(|sequence| tag(workload.streams.writers + job, sequence));

    // Every job gets to run, and to commit while the streams are still going.
    let last_start = workload.duration_s - merges.work_s;
    let mut time = chance.random::<f64>() * merges.every_s.min(last_start);
    while (0.0..last_start).contains(&time) {
        let spread = merges.most_keys as f64 / merges.least_keys as f64;
        let blocks = (merges.least_keys as f64 * spread.powf(chance.random())) as u64 / BLOCK;
        let first = starts.pick(&mut chance) as u64;
        let rank = process.past.tables.pick_below(workload.lake.hot_tables, &mut chance);
        let lot = Lot::whole(rank, first..first + blocks);
        plan.sleep_until(time).await;
        for tag in tags.by_ref() {
            let lost = matches!(merge(&process, &lake, &lot, tag).await?, Outcome::Conflict(_));
            if !lost || plan.now() > last_start {
                break;
            }
        }
        time += merges.every_s;
    }
    lake.close().await;
    Ok(())
}

async fn merge(process: &Process, lake: &Lake, lot: &Lot, tag: Tag) -> Result<Outcome> {
    let (plan, scheduled) = (&process.plan, process.plan.now());
    let (name, lots) = (process.part.name(), vec![lot.clone()]);
    let began = Began { tag, kind: Kind::Merge, process: name, scheduled, is_first: true, lots };
    process.recorder.write(&Record::Began(began));
    let block = |block| match process.keys {
        Some(_) => keyed::block(block, tag),
        None => Lot::whole(lot.table, block..block + 1).by_key(tag, plan.workload.lake.days),
    };
    let rows = Rows::from(lot.blocks.clone().map(block).collect::<Result<Vec<_>>>()?);

    let (mut basis, mut due) = (None, scheduled);
    let versions = async {
        let transaction = lake.transaction(Isolation::default());
        let joined = transaction.table(&table_name(lot.table)).await?;
        basis = Some(joined.view().await?.version());
        joined.upsert(rows).await?;
        plan.sleep_until(scheduled + plan.workload.merges.work_s).await;
        due = plan.now();
        Ok(transaction.commit().await?.into_values().map(|commit| commit.version).collect())
    };
    let outcome = outcome(versions.await);
    let ended =
        Ended { tag, due, lag: 0.0, at: plan.now(), basis, outcome: outcome.clone(), phases: None };
    process.recorder.write(&Record::Ended(ended));
    Ok(outcome)
}
