//! How far a follower is behind Corvid's streams, in simulated time on the `s3` profile.
//!
//! 2,000 tables take 300 commits a second of 25 KB each, half of them the hottest. One in twenty is a
//! transaction. It has no merges, compactions or cleanup, and the processor takes no time.
#![allow(clippy::unwrap_used)]

#[path = "../../cleanup/tests/common/mod.rs"]
mod common;

use std::time::Duration;

use bytes::Bytes;
use common::{HOUR, Process, World, adding, described, edit};
use futures::future::join_all;
use ledgerline_backup::{Backup, Report};
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{DataFile, Error, Location, TableId};
use parking_lot::Mutex;
use tokio::time::{interval, timeout};

const TABLES: usize = 2000;
const RUN: Duration = Duration::from_secs(40);

async fn commit(me: Process, tables: Vec<TableId>, content: Bytes) {
    let mut edits = Vec::new();
    for &table in &tables {
        let location = match tables.len() {
            1 => {
                let name = me.writer.data_names(table).await.unwrap()();
                Location::Enclosed { name, content: content.clone() }
            }
            _ => me.upload(table).await.unwrap().location,
        };
        let bytes = if location.is_enclosed() { content.len() as u64 } else { 4 };
        edits.push(edit(table, adding(DataFile { bytes, ..described(location) }), None));
    }
    me.writer.commit(edits).await.unwrap();
}

async fn write(me: Process, tables: Vec<TableId>) {
    let (content, mut ticks) = (Bytes::from(vec![7; 25_000]), interval(Duration::from_millis(10)));
    let uniform = || (me.logs.objects().env().random() >> 11) as f64 / (1_u64 << 53) as f64;
    for turn in 0_u64.. {
        if turn % 3 == 0 {
            ticks.tick().await;
        }
        // A Pareto law, which gives the first table half.
        let first = ((1.0 - uniform()).powf(-1.0) as usize - 1) % TABLES;
        let chosen = (first..=first + usize::from(turn % 20 == 0)).map(|at| tables[at % TABLES]);
        tokio::spawn(commit(me.clone(), chosen.collect(), content.clone()));
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let (source, copy) = (World::new(1), World::new(2));
    let (me, from, to) = (source.process(), source.process(), copy.process());
    let names = Vec::from_iter((0..TABLES).map(|number| format!("t{number}")));
    let mut tables = Vec::new();
    for names in names.chunks(50) {
        tables.extend(join_all(names.iter().map(|name| me.create(name, HOUR, HOUR))).await);
    }
    let (imports, objects) = (Box::new(|_, uri: &str| Err(Error::missing(uri))), to.logs.objects());
    let backup = Backup::new(from.logs.clone(), "a", imports, objects.clone(), Box::new(|_, _| ()));
    backup.run().await.unwrap();
    for process in [&me, &from, &to] {
        process.faulty.set(|faults| faults.profile = Profile::S3);
        process.faulty.take_counts();
    }
    tokio::spawn(write(me, tables));
    let last = Mutex::new(objects.now());
    let published = |report: Report| {
        let before = std::mem::replace(&mut *last.lock(), report.timestamp);
        let [most, least] = [before, report.timestamp].map(|cut| objects.now().since(cut));
        println!("behind by {most:.1?}, and then by {least:.1?}");
    };
    let _ = timeout(RUN, backup.follow(published)).await;
    println!("in {RUN:?}, of the source: {:?}", from.faulty.take_counts());
    println!("of the copy: {:?}", to.faulty.take_counts());
}
