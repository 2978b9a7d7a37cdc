//! Five seconds after a commit its loss is noticed, by its receipt alone, though nobody has closed.

use std::time::Duration;

use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::Profile;
use ledgerline_cleanup::vacuum_table;
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{Action, Error, LogId, Position, layout};
use ledgerline_kit::{on_each_seed, simulate};
use ledgerline_log::Target;
use ledgerline_relay::{Router, Via};
use tokio::time::sleep;

use crate::common::{FULL, HOUR, MINUTE, Process, World};

const WINDOW: Duration = Duration::from_secs(5);

fn process(world: &World, is_server: bool) -> Process {
    let process = world.process();
    process.faulty.set(|faults| faults.profile = Profile::S3);
    let router = Router::new(process.logs.objects().clone(), Via::Direct, None);
    let options = Options { is_server, checkpoint_every: 1000, ..Options::default() };
    Process { writer: Writer::new(process.logs.clone(), router, options), ..process }
}

async fn end(process: &Process, log: impl Into<LogId>) -> Position {
    process.logs.log(log).refresh().await.unwrap().state.position
}

async fn lose(world: &World, log: LogId, positions: impl Iterator<Item = Position>) {
    world
        .bucket
        .delete(&Vec::from_iter(positions.map(|at| layout::segment(log, at))))
        .await
        .unwrap();
}

fn is_corrupt<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Corrupt { .. }))
}

#[test]
fn the_loss_of_any_last_segments_is_noticed_by_readers_and_writers_new_and_warm() {
    on_each_seed(0..48, |seed| {
        simulate(async {
            let world = World::new(seed);
            let (warm, writer) = (process(&world, seed & 1 == 0), process(&world, seed & 2 == 0));
            let table = warm.create("t", HOUR, HOUR).await;
            warm.append(table).await.unwrap();
            sleep(MINUTE * 2).await;
            let key = layout::bookmark(table.into());
            let old = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
            // The lost ones begin anywhere in the first two runs, or at the edge between them.
            for _ in 0..seed / 4 * 5 {
                writer.append(table).await.unwrap();
            }
            let first = end(&warm, table).await + 1;
            for _ in 0..=seed % 3 {
                writer.append(table).await.unwrap();
            }
            let last = writer.logs.log(table).cached().unwrap().state.position;
            sleep(WINDOW).await;
            lose(&world, table.into(), first..=last).await;
            for me in [process(&world, false), warm] {
                world.bucket.put(&key, old.clone()).await.unwrap();
                assert!(is_corrupt(me.files(table, Target::Latest).await), "seed {seed}");
                assert!(me.append(table).await.is_err(), "seed {seed}");
            }
        });
    });
}

#[tokio::test(start_paused = true)]
async fn in_the_lake_log_one_second_is_enough() {
    let world = World::new(1);
    let writer = process(&world, true);
    writer.create("t", HOUR, HOUR).await;
    sleep(MINUTE).await;
    let key = layout::bookmark(LogId::Lake);
    let old = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    writer.writer.record(LogId::Lake, Action::Nothing).await.unwrap().unwrap();
    let last = writer.logs.lake().cached().unwrap().state.position;
    sleep(Duration::from_secs(1)).await;
    world.bucket.put(&key, old).await.unwrap();
    lose(&world, LogId::Lake, last..=last).await;
    assert!(is_corrupt(process(&world, false).logs.lake().refresh().await));
}

#[tokio::test(start_paused = true)]
async fn the_next_write_covers_the_segments_of_a_committer_that_died() {
    let world = World::new(1);
    let (dead, next) = (process(&world, true), process(&world, true));
    let table = next.create("t", HOUR, HOUR).await;
    sleep(MINUTE * 2).await;
    dead.append(table).await.unwrap();
    dead.freeze_at(0, HOUR);
    sleep(MINUTE).await;
    let first = end(&next, table).await;
    next.append(table).await.unwrap();
    sleep(WINDOW).await;
    lose(&world, table.into(), first..=first + 1).await;
    assert!(is_corrupt(process(&world, false).files(table, Target::Latest).await));
}

#[tokio::test(start_paused = true)]
async fn a_server_notices_a_rollback_to_before_a_bookmark_that_it_has_yet_to_move() {
    let world = World::new(1);
    let server = process(&world, true);
    let table = server.create("t", HOUR, HOUR).await;
    sleep(MINUTE * 2).await;
    let backup = world.keys(table, "").await;
    server.append(table).await.unwrap();
    sleep(WINDOW).await;
    let mut later = world.keys(table, "").await;
    later.retain(|key| !backup.contains(key));
    world.bucket.delete(&later).await.unwrap();
    assert!(server.append(table).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn cleanup_keeps_the_receipt_of_a_run_that_goes_on_above_the_floor() {
    let world = World::new(1);
    let writer = process(&world, true);
    let table = writer.create("t", MINUTE, MINUTE).await;
    sleep(MINUTE * 2).await;
    let key = layout::bookmark(table.into());
    let old = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    // It writes a checkpoint and trims up to that, all within one run.
    vacuum_table(&writer.writer, table, FULL).await.unwrap();
    let head = writer.logs.log(table).refresh().await.unwrap();
    let last = head.state.position;
    assert!(head.floors.cover(head.state.run) && !head.floors.cover(last - 1), "{head:?}");
    sleep(WINDOW).await;
    vacuum_table(&writer.writer, table, Default::default()).await.unwrap();
    writer.writer.close().await;

    // All that the second vacuum wrote goes too, so that only the earlier run's receipt is left.
    let later = last + 1..=end(&writer, table).await;
    let receipts = later.clone().map(|at| layout::receipt(table.into(), at));
    world
        .bucket
        .delete(&Vec::from_iter(receipts.chain([layout::hint(table.into())])))
        .await
        .unwrap();
    lose(&world, table.into(), later.chain([last])).await;
    world.bucket.put(&key, old).await.unwrap();
    assert!(is_corrupt(process(&world, false).files(table, Target::Latest).await));
}
