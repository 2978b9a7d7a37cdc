//! A write that began long ago meets exactly the conflicts that the log holds, without reading it.

use std::time::Duration;

use ledgerline_bucket::testing::Profile;
use ledgerline_commit::Edit;
use ledgerline_format::conflict::Reason;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Basis, Change, Error, Filter, Operation, TableId, Value};
use ledgerline_kit::{Process, World, bound, edit};
use ledgerline_relay::Via;

/// Each takes a segment, so that these span three stretches of checkpoints.
const COMMITS: u64 = 4400;
const UPSERT_EVERY: u64 = 97;
/// This version removes file 0, and that one appends the only rows with a 7.
const COMPACTION: u64 = 2501;
const SEVENS: u64 = 3001;

fn removal(table: TableId, operation: Operation, file: u64, version: u64) -> Edit {
    let change = Change { operation, remove: [file].into(), ..Change::default() };
    Edit { basis: Some(Basis { version, read: None, seen: None }), ..edit(table, change) }
}

/// The upsert at version `v` writes key `v`, and every fifth has so many more that they are a file.
async fn history() -> (World, TableId) {
    let world = World::new(Profile::None, 1);
    let me = world.process(Via::Direct);
    let table = me.create("t").await;
    for version in 1..=COMMITS {
        let mut next = match version {
            COMPACTION => removal(table, Operation::Compact, 0, version - 1),
            _ if version % UPSERT_EVERY == 0 => {
                let count = if version % 5 == 0 { 3000 } else { 1 };
                me.upsert(table, key(version)..key(version) + count, version - 1).await
            }
            _ => edit(table, me.staged(table).await),
        };
        bound(&mut next, if version == SEVENS { 7 } else { 1 });
        assert_eq!(me.writer.commit(vec![next]).await.unwrap().marks[0].version, version);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    (world, table)
}

fn key(version: u64) -> u64 {
    version * 10_000
}

async fn lost_to(me: &Process, edit: Edit) -> Option<(u64, Reason)> {
    match me.writer.commit(vec![edit]).await {
        Err(Error::Conflict { version, reason, .. }) => Some((version, reason)),
        other => other.map(|_| None).unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn write_sets_find_every_conflict_and_no_other() {
    let (world, table) = history().await;
    let me = world.process(Via::Direct);
    let overwrite = |file, basis| removal(table, Operation::Overwrite, file, basis);
    assert_eq!(lost_to(&me, overwrite(0, 1)).await, Some((COMPACTION, Reason::SameFile)));
    assert_eq!(lost_to(&me, overwrite(1, 2)).await, None);

    let reader = async |value, version| {
        let read = Some(Filter::equals(1, Value::Int(value)));
        let mut append = edit(table, me.staged(table).await);
        bound(&mut append, 1);
        Edit { basis: Some(Basis { version, read, seen: None }), ..append }
    };
    assert_eq!(lost_to(&me, reader(7, 1).await).await, Some((SEVENS, Reason::ReadChanged)));

    for version in (UPSERT_EVERY..=COMMITS).step_by(UPSERT_EVERY as usize) {
        let same_key = |basis| me.upsert(table, key(version)..key(version) + 1, basis);
        for basis in [0, version / 2, version - 1] {
            let lost = lost_to(&me, same_key(basis).await).await;
            assert_eq!(lost, Some((version, Reason::SameRow)), "from {basis}");
        }
        assert_eq!(lost_to(&me, same_key(version).await).await, None, "it saw {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_merge_reads_write_sets_and_can_do_without_them() {
    let (world, table) = history().await;
    let me = world.process(Via::Direct);
    let mut merge = me.upsert(table, 0..5000, 0).await;
    merge.basis.as_mut().unwrap().read = Some(Filter::equals(1, Value::Int(0)));
    bound(&mut merge, 1);
    me.bucket.take_counts();
    assert_eq!(lost_to(&me, merge).await, None);
    let gets = me.bucket.take_counts().gets;
    assert!(gets < COMMITS / 20, "it made {gets} reads");

    let log = me.logs.log(table);
    let head = log.refresh().await.unwrap();
    let first = head.state.checkpoints.iter().find(|checkpoint| checkpoint.number == 64);
    let write_set = log.base(first).await.unwrap().stretch.as_ref().unwrap().write_sets[0];
    let name = layout::file(table.into(), Area::Checkpoints, write_set.name);
    me.logs.objects().delete(&[name]).await.unwrap();
    let late = me.upsert(table, key(write_set.first)..key(write_set.first) + 1, 0).await;
    assert_eq!(lost_to(&me, late).await, Some((write_set.first, Reason::SameRow)));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_minds_conditions_reads_the_log_only_where_a_commit_has_some() {
    let world = World::new(Profile::None, 1);
    let me = world.process(Via::Direct);
    let table = me.create("t").await;
    let append = async |value| {
        let mut append = edit(table, me.staged(table).await);
        bound(&mut append, value);
        append
    };
    let stream = async || {
        for _ in 0..1200 {
            me.writer.commit(vec![append(1).await]).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let late = async |version| {
        let basis = Some(Basis { version, read: None, seen: None });
        let mut late = Edit { basis, ..append(7).await };
        late.mind_conditions();
        late
    };
    stream().await;
    let merge = late(1).await;
    me.bucket.take_counts();
    assert_eq!(lost_to(&me, merge).await, None);
    let gets = me.bucket.take_counts().gets;
    assert!(gets < 100, "it made {gets} reads");

    // It finds no row, and so is in no write set.
    let searched = Some(Filter::equals(1, Value::Int(7)));
    let delete =
        edit(table, Change { operation: Operation::Delete, searched, ..Change::default() });
    let deleted = me.writer.commit(vec![delete]).await.unwrap().marks[0].version;
    stream().await;
    for basis in [1, deleted - 1] {
        assert_eq!(lost_to(&me, late(basis).await).await, Some((deleted, Reason::ReadChanged)));
    }
    assert_eq!(lost_to(&me, late(deleted).await).await, None);
}
