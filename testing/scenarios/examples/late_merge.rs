//! How long a merge takes to commit when it began long ago, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-log --example late_merge -- commits=1000000 upserts=0.1
//! ```
//! Settings: commits (since the merge's basis, 15 to a segment), upserts (their share), keys (in
//! each of those), merge_keys, serializable, seed. The processor is free in simulated time, so the
//! real time that the whole simulation took meanwhile is printed too.

#![allow(clippy::unwrap_used, missing_docs)]

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_commit::Edit;
use ledgerline_format::{Basis, Filter, Operation, TableId, Value};
use ledgerline_kit::{Process, World, edit};
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep, sleep_until};

const PER_SEGMENT: u64 = 15;
/// Every so many segments, a compaction removes all the files that they added.
const COMPACT_EVERY: u64 = 20;

fn setting(name: &str, default: f64) -> f64 {
    let given =
        std::env::args().find_map(|arg| arg.strip_prefix(&format!("{name}="))?.parse().ok());
    given.unwrap_or(default)
}

/// Commit number `n` of the streams. No two touch the same key or row.
async fn stream_edit(me: &Process, table: TableId, n: u64, version: u64) -> Edit {
    static MIX: LazyLock<(f64, u64)> =
        LazyLock::new(|| (setting("upserts", 0.1), setting("keys", 100.0) as u64));
    let (share, keys) = *MIX;
    let is_upsert = ((n + 1) as f64 * share) as u64 > (n as f64 * share) as u64;
    let first = (1 << 30) + n * keys;
    let mut edit = match is_upsert {
        true => me.upsert(table, first..first + keys, version).await,
        false => edit(table, me.staged(table).await),
    };
    ledgerline_kit::bound(&mut edit, 1);
    edit
}

async fn preload(me: &Process, table: TableId, segments: Range<u64>) {
    let (mut version, mut compacted) = (0, 0);
    for segment in segments {
        let numbers = segment * PER_SEGMENT..(segment + 1) * PER_SEGMENT;
        let mut edits = join_all(numbers.map(|n| stream_edit(me, table, n, version))).await;
        if segment % COMPACT_EVERY == COMPACT_EVERY - 1 {
            let mut change = me.staged(table).await;
            (change.operation, change.remove) =
                (Operation::Compact, (compacted..version).collect());
            change.remove.optimize();
            compacted = version;
            edits[0] = Edit {
                basis: Some(Basis { version, read: None, seen: None }),
                ..edit(table, change)
            };
        }
        let saved = join_all(edits.into_iter().map(|edit| me.writer.commit(vec![edit]))).await;
        version = saved.into_iter().map(|saved| saved.unwrap().marks[0].version).max().unwrap();
        sleep(Duration::from_millis(50)).await;
    }
}

/// Sends 300 commits a second, and gives their 99th percentile wait in milliseconds.
async fn streams(me: &Process, table: TableId, first: u64, seconds: u64) -> u128 {
    let start = Instant::now();
    let commits = (0..300 * seconds).map(async |n| {
        let due = start + Duration::from_secs(n) / 300;
        sleep_until(due).await;
        let edit = stream_edit(me, table, first + n, 1 << 40).await;
        me.writer.commit(vec![edit]).await.unwrap();
        due.elapsed().as_millis()
    });
    let mut waits = join_all(commits).await;
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let mut world = World::new(Profile::None, setting("seed", 1.0) as u64);
    let (founder, commits) = (world.process(Via::Direct), setting("commits", 1e6) as u64);
    let table = founder.create("t").await;
    preload(&founder, table, 0..commits / PER_SEGMENT).await;
    founder.writer.close().await;

    world.faults.profile = Profile::S3;
    world.start_relay("relay").await;
    let (writer, merger) = (world.process(Via::Auto), world.process(Via::Auto));
    streams(&writer, table, commits, 5).await;
    println!("streams alone: p99 {} ms", streams(&writer, table, commits + 10_000, 10).await);

    let mut merge = merger.upsert(table, 0..setting("merge_keys", 1e6) as u64, 0).await;
    let old_rows = Filter::equals(1, Value::Int(0));
    merge.basis.as_mut().unwrap().read = (setting("serializable", 0.0) > 0.0).then_some(old_rows);
    merger.bucket.take_counts();
    let (began, really_began) = (Instant::now(), std::time::Instant::now());
    let merging = async {
        let outcome = merger.writer.commit(vec![merge]).await.map(|saved| saved.marks[0].version);
        let (took, real) = (began.elapsed(), really_began.elapsed());
        let gets = merger.bucket.take_counts().gets;
        println!("merge: {outcome:?} in {took:.2?} with {gets} GETs; real time {real:.2?}");
    };
    let ((), p99) = tokio::join!(merging, streams(&writer, table, commits + 20_000, 10));
    println!("streams meanwhile: p99 {p99} ms");
}
