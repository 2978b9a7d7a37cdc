//! Readers of a busy log start from its summary, and see what they would have seen without it.

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Error, Filter, Floor, Hint, LogId, TableId, codec, layout};
use ledgerline_kit::{Process, World};
use ledgerline_log::{Target, View};
use ledgerline_relay::Via;
use tokio::time::sleep;

/// Two tables and a lake log that have all been busy until now, 30 positions past a checkpoint.
async fn busy() -> (World, Process, [TableId; 2]) {
    let mut world = World::new(Profile::S3, 1);
    world.policy.hedge = false;
    world.start_relay("relay").await;
    let writer = world.process(Via::Auto);
    let tables = [writer.create("a").await, writer.create("b").await];
    let observer = world.process(Via::Direct).logs.log(tables[0]);
    for round in 0.. {
        let choices = [&tables[..], &tables[..1], &tables[1..]];
        try_join_all(choices.map(|tables| writer.append(tables))).await.unwrap();
        if round > 70 {
            let state = &observer.refresh().await.unwrap().state;
            if state.position - state.checkpoints.newest().unwrap().position >= 28 {
                break;
            }
        }
    }
    (world, writer, tables)
}

async fn hint(world: &World, table: TableId) -> bytes::Bytes {
    world.memory.get(&layout::hint(table.into()), None).await.unwrap().unwrap().bytes
}

async fn contents(view: View) -> impl PartialEq + std::fmt::Debug {
    (view.mark, view.files(&Filter::ALL).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_summary_saves_requests_and_changes_nothing() {
    let (world, _, [table, _]) = busy().await;
    // Until then a reader must expect the log to have gone on since its last summary.
    sleep(Duration::from_secs(2)).await;
    let read = async |target| {
        let reader = world.process(Via::Direct);
        let view = reader.logs.view(table, target).await.unwrap();
        let gets = reader.bucket.take_counts().gets;
        (contents(view).await, gets, reader.logs.log(table).cached().is_some())
    };
    let latest = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap().mark;
    let targets = [Target::Latest, Target::Version(latest.version - 9), Target::Version(3)];
    let with = futures::future::join_all(targets.map(read)).await;
    let damaged = [&hint(&world, table).await[..Hint::BYTES], b"damaged"].concat();
    world.memory.put(&layout::hint(table.into()), damaged.into()).await.unwrap();
    let without = futures::future::join_all(targets.map(read)).await;

    for (with, without) in with.iter().zip(&without) {
        assert_eq!(with.0, without.0);
        assert!(!with.2 && without.2, "only a whole head is shared");
    }
    assert!(with[0].1 <= 16 && without[0].1 >= 36, "{} and {} gets", with[0].1, without[0].1);
}

#[tokio::test(start_paused = true)]
async fn an_old_summary_hides_no_commit() {
    let (world, writer, [table, _]) = busy().await;
    let (key, old) = (layout::hint(table.into()), hint(&world, table).await);
    assert!(old.len() > Hint::BYTES, "it has no summary");
    for _ in 0..50 {
        let version = writer.append(&[table]).await.unwrap().marks[0].version;
        world.memory.put(&key, old.clone()).await.unwrap();
        let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
        assert_eq!(view.mark.version, version);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_summary_of_segments_that_are_gone() {
    lose_summarised_segments(Duration::from_secs(70)).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_they_go_just_after_their_receipts_are_due() {
    lose_summarised_segments(Duration::from_secs(6)).await;
}

async fn lose_summarised_segments(after: Duration) {
    let (world, writer, [table, _]) = busy().await;
    for _ in 0..20 {
        writer.append(&[table]).await.unwrap();
    }
    sleep(after).await;
    let log = table.into();
    let last = writer.logs.log(table).refresh().await.unwrap().state.position;
    let receipts = (1..=last).map(|at| layout::receipt(log, at));
    let places = (last - 7..=last).map(|at| layout::segment(log, at)).chain(receipts);
    let lost = Vec::from_iter(places.chain([layout::bookmark(log)]));
    world.memory.delete(&lost).await.unwrap();
    sleep(Duration::from_secs(120)).await;

    let saved = world.process(Via::Direct).append(&[table]).await.unwrap().marks[0];
    let read = async || world.process(Via::Direct).logs.view(table, Target::Latest).await;
    let seen = read().await.map(|view| view.mark);
    assert!(matches!(seen, Err(Error::Corrupt { .. })), "{seen:?} after {saved:?}");
    world.memory.delete(&[layout::hint(log)]).await.unwrap();
    assert_eq!(read().await.unwrap().mark, saved);
}

#[tokio::test(start_paused = true)]
async fn a_summary_of_segments_that_were_trimmed_is_no_damage() {
    let (world, writer, [table, _]) = busy().await;
    let (log, old) = (table.into(), hint(&world, table).await);
    assert!(old.len() > Hint::BYTES, "it has no summary");
    for _ in 0..150 {
        writer.append(&[table]).await.unwrap();
    }
    sleep(Duration::from_secs(120)).await;
    let state = &writer.logs.log(table).refresh().await.unwrap().state;
    let kept = state.checkpoints.newest().unwrap();
    world.memory.put(&layout::floor(log, 0), codec::encode(&Floor::At(kept))).await.unwrap();
    let trimmed = (1..=kept.position).map(|at| layout::segment(log, at));
    world.memory.delete(&Vec::from_iter(trimmed.chain([layout::bookmark(log)]))).await.unwrap();
    // As a put that lands late does.
    world.memory.put(&layout::hint(log), old).await.unwrap();

    let view = world.process(Via::Direct).logs.view(table, Target::Latest).await.unwrap();
    assert_eq!(view.mark, state.table.mark);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_needs_no_names_and_trusts_no_label() {
    let (world, writer, [a, b]) = busy().await;
    let names = ["a", "b"].map(String::from);
    let saved = writer.append(&[a, b]).await.unwrap();
    let reader = world.process(Via::Direct).logs;
    let views = reader.snapshot(Some(&names), None).await.unwrap();
    assert_eq!(Vec::from_iter(views.values().map(|view| view.mark)), saved.marks);
    assert!(reader.log(LogId::Lake).cached().is_none(), "it read the lake's root");

    writer.writer.rename_table("b", "c").await.unwrap();
    writer.logs.relabel("b", Some(&b)).await;
    let reader = world.process(Via::Direct).logs;
    assert!(matches!(reader.snapshot(Some(&names), None).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_quiet_log_gets_no_summary() {
    let world = World::new(Profile::S3, 1);
    let writer = world.process(Via::Direct);
    let table = writer.create("a").await;
    for _ in 0..80 {
        writer.append(&[table]).await.unwrap();
        sleep(Duration::from_millis(400)).await;
    }
    assert_eq!(hint(&world, table).await.len(), Hint::BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_committer_fetches_no_summary() {
    let (world, _, [table, _]) = busy().await;
    sleep(Duration::from_secs(1)).await;
    let long = [&hint(&world, table).await[..], &[0; 1 << 20]].concat();
    world.memory.put(&layout::hint(table.into()), long.into()).await.unwrap();
    let committer = world.process(Via::Direct);
    committer.logs.log(table).refresh().await.unwrap();
    assert!(committer.bucket.take_counts().bytes_read < 1 << 20);
}
