//! Processes that meet what cleanup has left of the log that they knew. Each was found by simulation.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, Process, World, adding, definition, edit};
use futures::TryStreamExt;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_cleanup::{Options, vacuum_lake, vacuum_table};
use ledgerline_format::{
    Board, Change, Definition, Error, Operation, Result, TableId, Version, codec, layout,
};
use ledgerline_log::{Floors, Target};
use ledgerline_manifest::{attach_ids, attach_keys};
use ledgerline_relay::Via;
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_commit_that_outlasts_its_set_has_expired_and_is_no_sign_of_damage() {
    let world = World::new(1);
    let (slow, other) = (world.process(), world.process());
    let table = other.create("t", HOUR, MINUTE).await;
    let saw = other.append(table).await.unwrap();
    let change = slow.killing_many(table).await.unwrap();
    other.kill_many(table).await.unwrap();
    sleep(HOUR * 2).await;
    other.vacuum(table).await;
    other.kill_many(table).await.unwrap();

    let outcome = slow.commit(table, change, Some(saw + 1)).await;
    assert!(matches!(outcome, Err(Error::Expired(_))), "{outcome:?}");
}

/// Appends after so many earlier appends, and hears nothing until the table has been purged.
async fn append_across_a_purge(earlier: u64) -> (Process, TableId, Result<Version>) {
    let world = World::new(1);
    let (writer, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    for _ in 0..earlier {
        writer.append(table).await.unwrap();
    }
    writer.faulty.script(|verb, key| {
        (verb == Verb::Create && key.contains("/log/")).then_some(Fault::SlowReply(SECOND * 20))
    });
    let purge = async {
        sleep(SECOND).await;
        assert_eq!(other.logs.view(table, Target::Latest).await.unwrap().mark.version, earlier + 1);
        other.writer.drop_table("t").await.unwrap();
        sleep(SECOND * 5).await;
        assert_eq!(vacuum_lake(&other.writer, FULL, |_, _| {}).await.unwrap().tables_purged, 1);
        assert!(writer.logs.view(table, Target::Latest).await.is_err());
    };
    let (outcome, ()) = tokio::join!(writer.append(table), purge);
    (writer, table, outcome)
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_was_read_is_not_called_unsaved_once_its_table_is_purged() {
    let (.., outcome) = append_across_a_purge(1).await;
    assert!(matches!(outcome, Err(Error::CommitUnknown(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_holder_whose_table_was_purged_stops() {
    let (writer, table, outcome) = append_across_a_purge(8).await;
    assert_eq!(outcome, Ok(9));
    let outcome = writer.append(table).await;
    assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_gets_past_a_stray_segment_with_no_hint_to_help() {
    let world = World::new(1);
    let (writer, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    for _ in 0..10 {
        other.append(table).await.unwrap();
    }
    writer.append(table).await.unwrap();
    let next = writer.logs.log(table).cached().unwrap().state.position + 1;
    let first = world.bucket.get(&layout::segment(table.into(), 1), None).await.unwrap().unwrap();
    let last = other.append(table).await.unwrap();
    sleep(SECOND * 10).await;
    other.vacuum(table).await;
    assert!(world.bucket.get(&layout::segment(table.into(), next), None).await.unwrap().is_none());
    world.bucket.put(&layout::segment(table.into(), next), first.bytes).await.unwrap();
    world.bucket.delete(&[layout::hint(table.into())]).await.unwrap();
    writer.faulty.set(|faults| faults.profile = Profile::S3);

    assert_eq!(writer.append(table).await, Ok(last + 1));
}

#[tokio::test(start_paused = true)]
async fn a_recheck_does_not_take_a_trimmed_position_for_the_end_of_the_log() {
    let world = World::new(1);
    let (idle, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    let log = idle.logs.log(table);
    let next = log.refresh().await.unwrap().state.position + 1;
    for _ in 0..3 {
        other.append(table).await.unwrap();
    }
    sleep(SECOND * 10).await;
    other.vacuum(table).await;
    assert!(log.segment(next, Hedging::Idle).await.unwrap().is_none());

    assert_eq!(log.refresh().await.unwrap().state.table.mark.version, 3);
}

#[tokio::test(start_paused = true)]
async fn a_writer_gets_past_an_old_floor_whose_checkpoint_is_still_there() {
    let world = World::new(1);
    let (writer, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    writer.append(table).await.unwrap();
    let append_and_trim = async || {
        other.append(table).await.unwrap();
        sleep(SECOND * 10).await;
        other.vacuum(table).await;
    };
    append_and_trim().await;
    let log = writer.logs.log(table);
    let floors = log.floors(Floors::default(), Hedging::Idle).await.unwrap();
    let key = log.root_key(floors.checkpoint().unwrap());
    let root = world.bucket.get(&key, None).await.unwrap().unwrap();
    append_and_trim().await;
    world.bucket.put(&key, root.bytes).await.unwrap();
    world.bucket.delete(&[layout::hint(table.into())]).await.unwrap();
    writer.faulty.set(|faults| faults.profile = Profile::S3);

    assert_eq!(writer.append(table).await, Ok(4));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_whose_sets_are_gone_has_only_been_outrun() {
    let world = World::new(1);
    let (slow, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    other.append(table).await.unwrap();
    other.kill_many(table).await.unwrap();
    let log = slow.logs.log(table);
    let head = log.refresh().await.unwrap();
    sleep(MINUTE).await;
    other.vacuum(table).await;

    assert_eq!(slow.writer.checkpoint(&log, &head).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_file_keeps_its_grace_when_one_clock_is_slow_and_the_other_fast() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, MINUTE).await;
    process.upload(table).await.unwrap();
    // As it looks to a cleaner that is 1.5 s fast, when the writer was 1.5 s slow.
    sleep(MINUTE + SECOND * 3).await;
    assert_eq!(process.vacuum(table).await.orphan_files, 0);
    sleep(SECOND * 2).await;
    assert_eq!(process.vacuum(table).await.orphan_files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_pinned_version_is_read_when_the_floor_is_newer_than_the_head() {
    let world = World::new(1);
    let (reader, other) = (world.process(), world.process());
    let table = other.create("t", HOUR, MINUTE).await;
    let pinned = other.append(table).await.unwrap();
    other.pin("p", table, pinned, HOUR * 9).await.unwrap();
    other.append(table).await.unwrap();
    let log = other.logs.log(table);
    other.writer.checkpoint(&log, &log.refresh().await.unwrap()).await.unwrap();
    sleep(HOUR * 2).await;
    other.append(table).await.unwrap();

    reader.faulty.script(|_, key| key.contains("/floor/").then_some(Fault::Stall(SECOND * 5)));
    let vacuum = async {
        sleep(SECOND).await;
        other.vacuum(table).await
    };
    let (files, _) = tokio::join!(reader.files(table, Target::Version(pinned)), vacuum);
    assert_eq!(files.map(|files| files.len()), Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_slow_dry_run_does_not_look_for_a_pin_that_another_cleaner_has_swept() {
    for step in 0.. {
        let world = World::new(1);
        let (slow, other) = (world.process(), world.process());
        let table = other.create("t", SECOND, SECOND).await;
        let pinned = other.append(table).await.unwrap();
        other.pin("p", table, pinned, SECOND).await.unwrap();
        other.compact(table).await.unwrap();
        sleep(MINUTE).await;

        let requests = slow.freeze_at(step, MINUTE);
        let dry_run = vacuum_table(
            &slow.writer,
            table,
            Options { dry_run: true, full: false, trust_clock: false },
        );
        let (outcome, _) = tokio::join!(dry_run, async {
            sleep(SECOND).await;
            other.vacuum(table).await
        });
        assert!(outcome.is_ok(), "step {step}: {outcome:?}");
        if requests.load(SeqCst) <= step {
            break;
        }
    }
}

/// A process whose every look at the store's clock is held up, so that it runs 40 s behind.
async fn behind_the_store(world: &World) -> Process {
    let slow = world.process();
    slow.faulty.script(|verb, key| {
        (verb == Verb::Put && key.contains("/probes/")).then_some(Fault::SlowReply(SECOND * 42))
    });
    slow.logs.objects().prepare_to_write().await.unwrap();
    slow.faulty.script(|_, _| None);
    slow
}

#[tokio::test(start_paused = true)]
async fn uploads_keep_their_grace_after_a_slow_look_at_the_clock() {
    let world = World::new(1);
    let other = world.process();
    let table = other.create("t", SECOND, MINUTE).await;
    let slow = behind_the_store(&world).await;
    let objects = slow.logs.objects();
    let change = Change {
        operation: Operation::Upsert,
        kill: attach_ids(objects, table, (0..9000).map(|n| n * 99).collect()).await.unwrap(),
        keys: attach_keys(objects, table, (0..9000).collect()).await.unwrap(),
        ..adding(slow.upload(table).await.unwrap())
    };
    sleep(MINUTE - SECOND).await;
    other.vacuum(table).await;

    assert_eq!(world.keys(table, "sets/").await.len(), 2);
    assert_eq!(slow.commit(table, change, Some(0)).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_pin_keeps_its_lifetime_after_a_slow_look_at_the_clock() {
    let world = World::new(1);
    let other = world.process();
    let table = other.create("t", HOUR, HOUR).await;
    behind_the_store(&world).await.pin("p", table, 0, MINUTE).await.unwrap();
    sleep(MINUTE - SECOND).await;
    assert_eq!(other.vacuum(table).await.pins_expired, 0);
    sleep(SECOND * 5).await;
    assert_eq!(other.vacuum(table).await.pins_expired, 1);
}

#[tokio::test(start_paused = true)]
async fn history_from_before_every_indexed_checkpoint_has_expired_and_is_not_damaged() {
    let world = World::new(1);
    let writer = world.process();
    let table = writer.create("t", MINUTE, MINUTE).await;
    let log = writer.logs.log(table);
    for _ in 0..70 {
        writer.append(table).await.unwrap();
        writer.writer.checkpoint(&log, &log.refresh().await.unwrap()).await.unwrap();
    }
    sleep(HOUR).await;
    writer.vacuum(table).await;

    let log = world.process().logs.log(table);
    let oldest = log.commits(&log.refresh().await.unwrap(), 1..=2).try_concat().await;
    assert!(matches!(oldest, Err(Error::Expired(_))), "{oldest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_waits_behind_a_trimmed_part_learns_from_the_board_that_the_log_went_on() {
    let world = World::new(1);
    let (writer, other) = (world.process_via(Via::Inbox), world.process());
    let tables = [other.create("t", SECOND, SECOND).await, other.create("u", HOUR, HOUR).await];
    let altered = Definition { revision: 1, ..definition(SECOND, SECOND) };
    let alter = Change {
        operation: Operation::Alter,
        definition: Some(altered.into()),
        ..Change::default()
    };
    let append = adding(other.upload(tables[1]).await.unwrap());
    other.faulty.script(|_, key| key.starts_with("lake/log").then_some(Fault::Stall(SECOND / 4)));
    let log = world.process().logs.log(tables[0]);
    let (saved, ()) = tokio::join!(
        other.writer.commit(vec![edit(tables[0], alter, Some(0)), edit(tables[1], append, None)]),
        async {
            while log.refresh().await.unwrap().state.undecided().all(|it| it.since == 0) {
                sleep(SECOND / 20).await;
            }
        }
    );
    saved.unwrap();
    let mut spared = Vec::new();
    for position in 1..=log.cached().unwrap().state.position {
        let key = layout::segment(tables[0].into(), position);
        spared.push((world.bucket.get(&key, None).await.unwrap().unwrap().bytes, key));
    }
    let last = other.append(tables[0]).await.unwrap();
    sleep(MINUTE).await;
    other.vacuum(tables[0]).await;
    for (bytes, key) in spared {
        world.bucket.put(&key, bytes).await.unwrap();
    }
    let position = other.logs.log(tables[0]).cached().unwrap().state.position;
    let board = codec::encode(&Board { position, ..Board::default() });
    world.bucket.put(&layout::board(tables[0].into()), board).await.unwrap();
    world.bucket.delete(&[layout::hint(tables[0].into())]).await.unwrap();
    writer.faulty.set(|faults| faults.profile = Profile::S3);

    assert_eq!(timeout(MINUTE, writer.append(tables[0])).await, Ok(Ok(last + 1)));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_slower_than_the_retention_is_told_so() {
    let world = World::new(1);
    let (slow, other) = (world.process(), world.process());
    let table = other.create("t", SECOND, SECOND).await;
    let churn = async {
        loop {
            other.append(table).await.unwrap();
            other.vacuum(table).await;
            sleep(MINUTE * 10).await;
        }
    };
    slow.faulty.script(|_, _| Some(Fault::Stall(HOUR * 3)));
    let read = timeout(HOUR * 100, slow.logs.view_named("t", Target::Latest));
    tokio::select! {
        read = read => assert!(matches!(read, Ok(Err(Error::Expired(_)))), "{read:?}"),
        never = churn => never,
    }
}
