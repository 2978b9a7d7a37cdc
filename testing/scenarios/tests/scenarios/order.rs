//! Snapshots hold commits in order, and end, though committers' clocks disagree.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Floor, TableId, codec, layout};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

/// Too little for a look at the store's clock to correct.
const FAST: Duration = Duration::from_millis(900);

async fn create(process: &Process, count: usize) -> Vec<TableId> {
    join_all((0..count).map(async |number| process.create(&format!("t{number:03}")).await)).await
}

/// Appends to each table in turn, for ever.
fn keep_writing(writer: Process, tables: Vec<TableId>) {
    tokio::spawn(async move {
        for table in tables.iter().cycle() {
            writer.append(&[*table]).await.unwrap();
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_write_is_dated_after_all_that_its_process_had_committed_or_read() {
    let world = World::new(Profile::S3, 1);
    let (me, fast) = (world.process(Via::Direct), world.process_ahead(Via::Direct, FAST));
    let tables = create(&me, 3).await;
    for mine in [&tables[1..2], &tables[1..]] {
        for reads in [true, false] {
            sleep(FAST * 2).await;
            fast.append(&tables[..1]).await.unwrap();
            let seen = match reads {
                true => me.logs.view(tables[0], Target::Latest).await.unwrap().mark,
                false => me.append(&tables[..1]).await.unwrap().marks[0],
            };
            assert!(me.append(mine).await.unwrap().marks[0].time > seen.time, "{mine:?} {reads}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_follows_what_it_read_though_the_store_misled_both_committers() {
    let world = World::new(Profile::S3, 1);
    let tables = create(&world.process(Via::Direct), 3).await;
    sleep(Duration::from_hours(1)).await;
    let misled = |seconds| {
        let process = world.process(Via::Direct);
        process
            .bucket
            .script(move |verb, _| (verb == Verb::Get).then_some(Fault::Misdated(seconds)));
        process
    };
    let (ahead, behind) = (misled(14 * 60), misled(-14 * 60));
    for mine in [&tables[1..2], &tables[1..]] {
        let seen = ahead.append(&tables[..1]).await.unwrap().marks[0];
        assert!(seen.time > world.env().now() + Duration::from_mins(13));
        behind.logs.view(tables[0], Target::Latest).await.unwrap();
        assert!(behind.append(mine).await.unwrap().marks[0].time > seen.time, "{mine:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_with_a_write_has_the_rename_that_its_writer_made_before() {
    let world = World::new(Profile::S3, 1);
    world.start_relay("relay").await;
    let (me, fast) = (world.process(Via::Relay), world.process_ahead(Via::Direct, FAST * 2));
    let tables = create(&me, 2).await;
    sleep(FAST * 2).await;
    fast.create("sets-the-lake-ahead").await;
    me.writer.rename_table("t000", "renamed").await.unwrap();
    let time = me.append(&tables[1..]).await.unwrap().marks[0].time;
    assert!(me.logs.snapshot(None, Some(time)).await.unwrap().contains_key("renamed"));
}

#[test]
fn a_snapshot_of_many_busy_tables_is_fresh_and_in_order_after_a_few_rounds() {
    crate::meets_its_limit_on_every_seed(snapshots_of_busy_tables);
}

async fn snapshots_of_busy_tables(seed: u64) -> Result<(), String> {
    let world = World::new(Profile::S3, seed);
    let tables = create(&world.process(Via::Direct), 150).await;
    for pair in 0..20 {
        keep_writing(world.process(Via::Direct), vec![tables[pair], tables[149 - pair]]);
    }
    let (reader, fast) = (world.process(Via::Direct), world.process_ahead(Via::Direct, FAST));
    let looks = world.count_requests(Verb::Get, tables[75]);
    let mut most = 0;
    for round in 0..12 {
        let writer = if round % 2 == 0 { &fast } else { &reader };
        let saved = writer.append(&[tables[74]]).await.unwrap().marks[0];
        looks.store(0, std::sync::atomic::Ordering::Relaxed);
        let views = Vec::from_iter(reader.logs.snapshot(None, None).await.unwrap().into_values());
        assert_eq!(views[74].mark, saved);
        for pair in 0..20 {
            let (first, second) = (views[pair].mark.version, views[149 - pair].mark.version);
            assert!(first == second || first == second + 1, "{first} and {second}");
        }
        // A round asks a quiet table for two positions, its floor and at most its hint.
        let looks = looks.load(std::sync::atomic::Ordering::Relaxed);
        if round > 0 {
            most = most.max(looks);
        }
    }
    if most <= 6 * 4 { Ok(()) } else { Err(format!("{most} requests")) }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_busy_tables_does_not_wait_for_a_date_that_is_minutes_ahead() {
    let world = World::new(Profile::S3, 1);
    let tables = create(&world.process(Via::Direct), 9).await;
    let misled = world.process(Via::Direct);
    misled.bucket.script(|verb, _| (verb == Verb::Get).then_some(Fault::Misdated(600)));
    misled.append(&tables[..1]).await.unwrap();
    for pair in 1..5 {
        let writer = world.process(Via::Direct);
        if pair <= 2 {
            // The date spreads to these.
            writer.logs.view(tables[0], Target::Latest).await.unwrap();
        }
        keep_writing(writer, vec![tables[pair], tables[9 - pair]]);
    }
    let (reader, other) = (world.process(Via::Direct), world.process(Via::Direct));
    let names = Vec::from_iter((1..9).map(|number| format!("t{number:03}")));
    for round in 0..20 {
        let saved = other.append(&[tables[0]]).await.unwrap().marks[0];
        let began = tokio::time::Instant::now();
        let marks = Vec::from_iter(
            match round % 3 {
                0 => Vec::from_iter(reader.logs.snapshot(None, None).await.unwrap().into_values()),
                1 => {
                    reader
                        .logs
                        .cut()
                        .await
                        .unwrap()
                        .views_together(&[], &tables)
                        .await
                        .unwrap()
                        .views
                }
                _ => {
                    let first = reader.logs.view(tables[0], Target::Latest).await.unwrap();
                    let rest =
                        reader.logs.snapshot(Some(&names), None).await.unwrap().into_values();
                    [first].into_iter().chain(rest).collect()
                }
            }
            .into_iter()
            .map(|view| view.mark),
        );
        assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
        assert_eq!(marks[0], saved);
        for pair in 1..5 {
            let (first, second) = (marks[pair].version, marks[9 - pair].version);
            assert!(first == second || first == second + 1, "{first} and {second}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_tables_that_have_not_moved_reads_each_once() {
    let mut world = World::new(Profile::S3, 1);
    world.policy.hedge = false;
    create(&world.process(Via::Direct), 3).await;
    sleep(FAST * 10).await;
    let reader = world.process(Via::Direct);
    reader.logs.snapshot(None, None).await.unwrap();
    reader.bucket.take_counts();
    reader.logs.snapshot(None, None).await.unwrap();
    // A position, its receipt, the bookmark and the floor, of each table and of the lake.
    assert_eq!(reader.bucket.take_counts().gets, 4 * 4);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_not_refused_because_a_name_once_stood_for_a_purged_table() {
    let world = World::new(Profile::S3, 1);
    let (owner, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let (old, names) = (create(&owner, 2).await[0], ["t000".to_owned(), "t001".to_owned()]);
    reader.logs.lake().refresh().await.unwrap();
    owner.writer.drop_table("t000").await.unwrap();
    let new = owner.create("t000").await;
    let floor = layout::floor(old.into(), 0);
    owner.logs.objects().create(&floor, codec::encode(&Floor::Gone)).await.unwrap();

    assert_eq!(reader.logs.snapshot(Some(&names), None).await.unwrap()["t000"].table, new);
}
