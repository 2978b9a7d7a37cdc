//! A run of lost segments, of any length, does not pass for the end of a log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, Process, World, adding, edit};
use futures::future::{join_all, try_join_all};
use ledgerline_bucket::testing::{Fault, Listing, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_cleanup::{vacuum_lake, vacuum_table};
use ledgerline_commit::{Delivery, Local, Options, Route, Writer};
use ledgerline_format::{Action, Error, LogId, Position, Record, Request, TableId, layout};
use ledgerline_log::Target;
use ledgerline_relay::{Router, Via};
use tokio::time::{Instant, sleep};

/// A table with so many commits, and its last position.
async fn table_of(world: &World, commits: u64) -> (TableId, Position) {
    let process = world.process();
    let table = process.create("t", HOUR * 9, MINUTE).await;
    for _ in 0..commits {
        process.append(table).await.unwrap();
    }
    process.writer.close().await;
    (table, process.logs.log(table).refresh().await.unwrap().state.position)
}

/// The bookmark and the receipts go too, so that the other proofs are tested.
async fn lose(world: &World, log: LogId, positions: Range<Position>) {
    world.bucket.delete(&[layout::bookmark(log)]).await.unwrap();
    lose_segments(world, log, positions).await;
}

/// Every receipt that covers one of them goes too. Without its hint, a log is read from the start.
async fn lose_segments(world: &World, log: LogId, positions: Range<Position>) {
    lose_receipts(world, log, positions.clone()).await;
    let keys = positions.map(|at| layout::segment(log, at));
    world.bucket.delete(&Vec::from_iter(keys.chain([layout::hint(log)]))).await.unwrap();
}

async fn lose_receipts(world: &World, log: LogId, positions: Range<Position>) {
    let reader = world.process().logs.log(log);
    for from in 1..positions.end {
        let receipt = reader.receipt(from).await.unwrap();
        if receipt.is_some_and(|it| it.through().position >= positions.start) {
            world.bucket.delete(&[layout::receipt(log, from)]).await.unwrap();
        }
    }
}

fn is_corrupt<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Corrupt { .. }))
}

#[tokio::test(start_paused = true)]
async fn a_new_process_neither_reads_up_to_a_gap_nor_writes_into_it() {
    for first in [1, 3, 8] {
        for kept in [1, 2, 9, 20] {
            let world = World::new(1);
            let (table, last) = table_of(&world, 28).await;
            lose(&world, table.into(), first..last + 1 - kept).await;
            let segments = world.keys(table, "log/").await;
            assert!(is_corrupt(world.process().files(table, Target::Latest).await));
            assert!(world.process().append(table).await.is_err());
            assert_eq!(world.keys(table, "log/").await, segments);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_has_been_away() {
    for (lost, away) in [(1, MINUTE / 6), (9, MINUTE * 2)] {
        let world = World::new(1);
        let (table, _) = table_of(&world, 0).await;
        let (reader, writer, other) = (world.process(), world.process(), world.process());
        writer.append(table).await.unwrap();
        let last = reader.logs.log(table).refresh().await.unwrap().state.position;
        for _ in 0..lost + 2 {
            other.append(table).await.unwrap();
        }
        other.writer.close().await;
        lose(&world, table.into(), last + 1..last + 1 + lost).await;
        sleep(away).await;
        assert!(is_corrupt(reader.files(table, Target::Latest).await), "{lost} lost");
        assert!(away < MINUTE || writer.append(table).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn the_hint_shows_that_the_last_segments_are_lost() {
    let world = World::new(1);
    let (table, last) = table_of(&world, 20).await;
    let head = world.process().logs.log(table).refresh().await.unwrap();
    let after = head.state.checkpoints.newest().unwrap().position + 1..last + 1;
    lose_receipts(&world, table.into(), after.clone()).await;
    let keys = Vec::from_iter(after.map(|at| layout::segment(table.into(), at)));
    world.bucket.delete(&keys).await.unwrap();
    world.bucket.delete(&[layout::bookmark(table.into())]).await.unwrap();
    assert!(is_corrupt(world.process().files(table, Target::Latest).await));
}

#[tokio::test(start_paused = true)]
async fn cleanup_changes_nothing_behind_a_gap_and_verify_names_it() {
    // Only a listing shows what follows the long gap, and a listing that lags shows nothing.
    for (lost, listing) in [(150, Listing::default()), (5, Listing::Lagging(HOUR * 9))] {
        let world = World::new(1);
        let cleaner = world.process();
        let (table, last) = table_of(&world, 2).await;
        cleaner.logs.log(table).refresh().await.unwrap();
        cleaner.faulty.set(|faults| faults.listing = listing);
        let writer = world.process();
        for _ in 0..lost + 2 {
            writer.append(table).await.unwrap();
        }
        writer.writer.close().await;
        lose(&world, table.into(), last + 1..last + 1 + lost).await;
        sleep(HOUR).await;

        let before = world.keys(table, "").await;
        assert!(is_corrupt(vacuum_table(&cleaner.writer, table, FULL).await));
        assert_eq!(world.keys(table, "").await, before);
        let (first_lost, found) =
            (layout::segment(table.into(), last + 1), cleaner.verify(table).await);
        let is_named =
            |key: &str, problem: &str| key == first_lost && problem.starts_with("it is missing");
        assert!(
            matches!(&found, Err(Error::Corrupt { key, problem }) if is_named(key, problem)),
            "{found:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn nor_behind_a_gap_in_the_lake_log() {
    let world = World::new(1);
    let process = world.process();
    for name in 0..70 {
        process.create(&format!("t{name}"), HOUR, HOUR).await;
    }
    process.writer.close().await;
    let last = process.logs.lake().refresh().await.unwrap().state.position;
    lose(&world, LogId::Lake, 2..last).await;
    sleep(HOUR * 48).await;
    let before = world.keys_under("lake/log/").await;
    assert!(is_corrupt(vacuum_lake(&world.process().writer, FULL, |_, _| ()).await));
    assert_eq!(world.keys_under("lake/log/").await, before);
}

#[tokio::test(start_paused = true)]
async fn the_bookmark_stops_a_process_that_has_only_just_used_the_log() {
    for (lost, kept) in [(1, 0), (1, 2), (2, 0), (2, 3), (60, 3)] {
        let world = World::new(1);
        let (table, _) = table_of(&world, 0).await;
        let (reader, writer, other) = (world.process(), world.process(), world.process());
        // Enough for it to hold the next position.
        for _ in 0..4 {
            writer.append(table).await.unwrap();
        }
        sleep(MINUTE / 600).await;
        let last = reader.logs.log(table).refresh().await.unwrap().state.position;
        for _ in 0..lost + kept {
            other.append(table).await.unwrap();
        }
        other.writer.close().await;
        sleep(MINUTE / 600).await;
        lose_segments(&world, table.into(), last + 1..last + 1 + lost).await;
        assert!(is_corrupt(reader.files(table, Target::Latest).await), "{lost} {kept}");
        for _ in 0..2 {
            assert!(writer.append(table).await.is_err(), "{lost} {kept}");
        }
        // The segment that the writer was not told of does not pass for the lost one.
        assert!(is_corrupt(world.process().files(table, Target::Latest).await), "{lost} {kept}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bookmark_that_is_held_up_delays_no_commit_and_does_no_harm_when_it_lands() {
    let world = World::new(1);
    let process = world.process();
    process.faulty.script(|verb, key| {
        (verb == Verb::Put && key.contains("/end")).then_some(Fault::Stall(HOUR))
    });
    let (table, began) = (process.create("t", MINUTE, MINUTE).await, Instant::now());
    for _ in 0..20 {
        process.append(table).await.unwrap();
    }
    assert!(began.elapsed() < MINUTE / 60);
    process.writer.close().await;
    assert!(began.elapsed() < MINUTE / 6);
    for _ in 0..2 {
        sleep(HOUR * 2 / 3).await;
        let other = world.process();
        other.append(table).await.unwrap();
        vacuum_table(&other.writer, table, FULL).await.unwrap();
        other.verify(table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_wakes_does_not_put_the_bookmark_back() {
    // Cleanup may have emptied its position, or others may have gone on from its segment.
    for fault in [Fault::SlowReply(HOUR), Fault::Stall(HOUR)] {
        let world = World::new(1);
        let (sleeper, other) = (world.process(), world.process());
        let table = other.create("t", MINUTE, MINUTE).await;
        other.append(table).await.unwrap();
        let woken = Instant::now() + HOUR;
        sleeper.faulty.script(move |verb, key| {
            // Once awake it adds nothing to the log, which would move the bookmark on again.
            let fault = if Instant::now() < woken { fault } else { Fault::Rejected };
            (verb == Verb::Create && key.contains("/log/")).then_some(fault)
        });
        tokio::spawn(async move { sleeper.append(table).await });
        sleep(MINUTE / 600).await;
        for _ in 0..3 {
            for _ in 0..10 {
                other.append(table).await.unwrap();
            }
            sleep(MINUTE * 10).await;
            vacuum_table(&other.writer, table, FULL).await.unwrap();
        }
        other.append(table).await.unwrap();
        let last = other.logs.log(table).refresh().await.unwrap().state.position;
        sleep(HOUR * 2).await;
        world.process().verify(table).await.unwrap();
        lose_receipts(&world, table.into(), last..last + 1).await;
        world.bucket.delete(&[layout::segment(table.into(), last)]).await.unwrap();
        assert!(is_corrupt(world.process().files(table, Target::Latest).await), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_was_held_up_does_not_excuse_a_claim_from_the_bookmark() {
    let world = World::new(1);
    let (table, _) = table_of(&world, 0).await;
    let (writer, other) = (world.process(), world.process());
    let change = crate::common::adding(writer.upload(table).await.unwrap());
    // After so long its committer reads before it claims.
    sleep(MINUTE * 2).await;
    let woken = Instant::now() + MINUTE / 6;
    writer.faulty.script(move |verb, key| {
        let is_held = verb == Verb::Get && key.ends_with("/end") && Instant::now() < woken;
        is_held.then(|| Fault::SlowReply(woken - Instant::now()))
    });
    let commit = tokio::spawn(async move { writer.commit(table, change, None).await });
    sleep(MINUTE / 60).await;
    other.append(table).await.unwrap();
    other.writer.close().await;
    let last = other.logs.log(table).refresh().await.unwrap().state.position;
    lose_receipts(&world, table.into(), last..last + 1).await;
    world.bucket.delete(&[layout::segment(table.into(), last)]).await.unwrap();
    assert!(commit.await.unwrap().is_err());
    assert!(is_corrupt(world.process().files(table, Target::Latest).await));
}

/// A rival commits while a request for the bookmark has a fault, and its segment is then lost.
async fn overtake_a_bookmark(
    fault: impl Fn(Verb) -> Option<Fault> + Send + Sync + 'static,
    closes: bool,
) {
    let world = World::new(1);
    let (table, _) = table_of(&world, 0).await;
    let (slow, other) = (world.process(), world.process());
    slow.faulty.script(move |verb, key| key.ends_with("/end").then(|| fault(verb))?);
    slow.append(table).await.unwrap();
    other.append(table).await.unwrap();
    if closes {
        slow.writer.close().await;
    }
    sleep(MINUTE).await;
    let last = other.logs.log(table).refresh().await.unwrap().state.position;
    world.bucket.delete(&[layout::segment(table.into(), last)]).await.unwrap();
    let read = world.process().files(table, Target::Latest).await;
    assert!(is_corrupt(read), "the loss went unnoticed");
}

#[tokio::test(start_paused = true)]
async fn a_bookmark_that_lands_late_hides_no_loss() {
    overtake_a_bookmark(|_| Some(Fault::Stall(MINUTE / 60)), false).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_writer_closes_meanwhile() {
    let next = std::sync::Mutex::new(Some(Fault::Stall(MINUTE / 40)));
    overtake_a_bookmark(move |verb| next.lock().unwrap().take_if(|_| verb == Verb::Put), true)
        .await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_had_to_wait_for_an_earlier_one_or_for_its_segment() {
    let earlier = vec![("/end", MINUTE / 40)];
    let late = vec![("/log/", MINUTE / 12), ("/end", MINUTE / 12)];
    for (stalls, appends) in [(earlier, 2), (late, 1)] {
        let world = World::new(1);
        let (table, _) = table_of(&world, 0).await;
        let (slow, other) = (world.process(), world.process());
        let left = std::sync::Mutex::new(stalls.clone());
        slow.faulty.script(move |verb, key| {
            let is_next = |(part, _): &mut (&str, _)| {
                verb != Verb::Get && key.contains(*part) && !key.contains(layout::RECEIPTS)
            };
            left.lock().unwrap().extract_if(.., is_next).next().map(|it| Fault::Stall(it.1))
        });
        for _ in 0..appends {
            slow.append(table).await.unwrap();
        }
        other.append(table).await.unwrap();
        sleep(MINUTE).await;
        let last = other.logs.log(table).refresh().await.unwrap().state.position;
        world.bucket.delete(&[layout::segment(table.into(), last)]).await.unwrap();
        assert!(is_corrupt(world.process().files(table, Target::Latest).await), "{stalls:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_lands_after_its_writer_has_given_it_up() {
    overtake_a_bookmark(|verb| (verb == Verb::Put).then_some(Fault::Late(MINUTE / 2)), true).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_rolled_back_and_written_as_far_again_takes_no_stale_commit() {
    // The new segment's id may be the greater or the lesser.
    for seed in 0..8 {
        let world = World::new(seed);
        let (table, _) = table_of(&world, 0).await;
        let stale = world.process();
        stale.append(table).await.unwrap();
        sleep(MINUTE / 60).await;
        let last = stale.logs.log(table).refresh().await.unwrap().state.position;
        lose(&world, table.into(), last..last + 1).await;
        let other = world.process();
        other.append(table).await.unwrap();
        other.writer.close().await;
        if stale.append(table).await.is_ok() {
            let read = world.process().files(table, Target::Latest).await;
            assert!(!is_corrupt(read), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_is_overtaken_in_under_a_second() {
    let stall = Fault::Stall(MINUTE / 120);
    overtake_a_bookmark(move |verb| (verb == Verb::Put).then_some(stall), false).await;
}

#[tokio::test(start_paused = true)]
async fn the_receipts_stop_everyone_however_far_the_bookmark_was_put_back() {
    for (lost, kept) in [(1, 0), (1, 2), (3, 0), (60, 3)] {
        for (is_early, pause) in [(false, MINUTE / 600), (true, MINUTE / 6), (false, HOUR)] {
            let world = World::new(1);
            let (table, _) = table_of(&world, 0).await;
            let (reader, writer, other) = (world.process(), world.process(), world.process());
            let key = layout::bookmark(table.into());
            let bookmark = async || world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
            let early = bookmark().await;
            for _ in 0..4 {
                writer.append(table).await.unwrap();
            }
            sleep(MINUTE / 600).await;
            let old = if is_early { early } else { bookmark().await };
            let last = reader.logs.log(table).refresh().await.unwrap().state.position;
            for _ in 0..lost + kept {
                other.append(table).await.unwrap();
            }
            other.writer.close().await;
            world.bucket.put(&key, old).await.unwrap();
            let gone = (last + 1..=last + lost).map(|at| layout::segment(table.into(), at));
            let gone = Vec::from_iter(gone.chain([layout::hint(table.into())]));
            world.bucket.delete(&gone).await.unwrap();
            sleep(pause).await;

            let case = format!("{lost} {kept} {pause:?}");
            assert!(is_corrupt(reader.logs.log(table).refresh().await), "{case}");
            assert!(is_corrupt(reader.files(table, Target::Latest).await), "{case}");
            assert!(world.process().append(table).await.is_err(), "{case}");
            for _ in 0..3 {
                assert!(writer.append(table).await.is_err(), "{case}");
            }
            // The segment that the writer was not told of does not pass for the lost one.
            assert!(is_corrupt(world.process().files(table, Target::Latest).await), "{case}");
            assert!(world.process().append(table).await.is_err(), "{case}");
        }
    }
}

/// Only across a network does a log count as busy.
fn remote(world: &World) -> Process {
    let process = world.process();
    process.faulty.set(|faults| faults.profile = Profile::Express);
    process
}

/// The last segment is lost and the bookmark put back, and a warm writer claims that place with
/// this fault. Gives a new process just after.
async fn claim_a_lost_place(world: &World, fault: Option<Fault>) -> (Process, TableId) {
    let (table, _) = table_of(world, 0).await;
    let [writer, other, next] = [(); 3].map(|()| remote(world));
    writer.append(table).await.unwrap();
    sleep(MINUTE / 600).await;
    let key = layout::bookmark(table.into());
    let old = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    other.append(table).await.unwrap();
    other.writer.close().await;
    let last = other.logs.log(table).refresh().await.unwrap().state.position;
    let place = layout::segment(table.into(), last);
    world.bucket.put(&key, old).await.unwrap();
    world.bucket.delete(std::slice::from_ref(&place)).await.unwrap();

    writer.faulty.script(move |verb, _| fault.filter(|_| verb == Verb::Create));
    tokio::spawn(async move { writer.append(table).await });
    sleep(MINUTE / 120).await;
    assert!(world.bucket.get(&place, None).await.unwrap().is_some());
    (next, table)
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_a_receipt_refused_warns_others_off_its_segment() {
    let (next, table) = claim_a_lost_place(&World::new(1), None).await;
    assert!(is_corrupt(next.files(table, Target::Latest).await));
    assert!(next.append(table).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn if_it_dies_first_the_receipt_does_once_the_log_is_quiet() {
    let (next, table) = claim_a_lost_place(&World::new(1), Some(Fault::SlowReply(HOUR))).await;
    sleep(MINUTE / 30).await;
    assert!(is_corrupt(next.files(table, Target::Latest).await));
    assert!(next.append(table).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_reader_takes_the_segment_that_a_dead_writer_left_in_a_lost_place() {
    let (next, table) = claim_a_lost_place(&World::new(1), Some(Fault::SlowReply(HOUR))).await;
    assert!(is_corrupt(next.files(table, Target::Latest).await), "it passed for the lost segment");
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_rival_build_on_it() {
    let (next, table) = claim_a_lost_place(&World::new(1), Some(Fault::SlowReply(HOUR))).await;
    assert!(next.append(table).await.is_err(), "it passed for the lost segment");
}

#[tokio::test(start_paused = true)]
async fn nor_does_anyone_take_what_the_rivals_leave_on_top_of_it() {
    let world = World::new(1);
    let (_, table) = claim_a_lost_place(&world, Some(Fault::SlowReply(HOUR))).await;
    let (before, poller) = (world.keys(table, "log/").await.len(), remote(&world));
    let mut rivals = Vec::new();
    for rival in 0..40 {
        let process = remote(&world);
        // So it cannot warn the next.
        process.faulty.script(|verb, key| {
            (verb == Verb::Put && key.ends_with("/end")).then_some(Fault::Rejected)
        });
        rivals.push(tokio::spawn(async move { process.append(table).await }));
        sleep(MINUTE / 300).await;
        assert!(is_corrupt(poller.files(table, Target::Latest).await), "rival {rival}");
        assert!(is_corrupt(remote(&world).files(table, Target::Latest).await), "rival {rival}");
    }
    for rival in rivals {
        assert!(rival.await.unwrap().is_err());
    }
    assert_eq!(world.keys(table, "log/").await.len(), before + 40);
    sleep(HOUR / 2).await;
    assert!(is_corrupt(world.process().files(table, Target::Latest).await));
    assert!(is_corrupt(vacuum_table(&world.process().writer, table, FULL).await));
}

#[tokio::test(start_paused = true)]
async fn the_first_rival_warns_off_the_rest() {
    let world = World::new(1);
    let (_, table) = claim_a_lost_place(&world, Some(Fault::SlowReply(HOUR))).await;
    let before = world.keys(table, "log/").await.len();
    for _ in 0..5 {
        assert!(remote(&world).append(table).await.is_err());
    }
    assert_eq!(world.keys(table, "log/").await.len(), before + 1);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_reaches_another_committer_is_not_answered_from_its_segment_there() {
    let world = World::new(1);
    let (next, table) = claim_a_lost_place(&world, Some(Fault::SlowReply(HOUR))).await;
    let last = world.keys(table, "log/").await.len() as Position;
    let stray = next.logs.log(table).segment(last, Hedging::Idle).await.unwrap().unwrap();
    let Record::Accepted { id, .. } = stray.records[0] else { panic!("{stray:?}") };
    let (request, delivery) = (Request::Withdraw(id), Delivery::default());
    assert!(is_corrupt(Local.submit(&next.writer, table.into(), request, &delivery).await));
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_segment_in_a_lost_place_however_much_was_built_on_it() {
    let world = World::new(1);
    let (table, last) = table_of(&world, 2).await;
    let run = world.process().logs.log(table).refresh().await.unwrap().state.link().run;
    assert!(run < last, "the receipt is to be for a run");
    let key = layout::receipt(table.into(), run);
    let receipt = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    lose(&world, table.into(), last..last + 1).await;
    let writer = world.process();
    for _ in 0..20 {
        writer.append(table).await.unwrap();
    }
    writer.writer.close().await;
    writer.verify(table).await.unwrap();
    // The lost segment's receipt lands only now.
    world.bucket.put(&key, receipt).await.unwrap();
    let place = layout::segment(table.into(), last);
    let error = writer.verify(table).await.unwrap_err();
    assert!(
        matches!(error, Error::Corrupt { .. }) && error.to_string().contains(&place),
        "{error}"
    );
}

fn with_usual_checkpoints(process: Process) -> Process {
    let router = Router::new(process.logs.objects().clone(), Via::Direct, None);
    Process { writer: Writer::new(process.logs.clone(), router, Options::default()), ..process }
}

#[tokio::test(start_paused = true)]
async fn no_old_version_is_read_from_a_segment_in_a_lost_place() {
    for (before, has_receipt) in (32..42).flat_map(|before| [(before, true), (before, false)]) {
        let world = World::new(1);
        let (table, _) = table_of(&world, 0).await;
        let [writer, other] = [(); 2].map(|()| with_usual_checkpoints(remote(&world)));
        // With few commits before the place and many just after, a reader guesses that it is near.
        for _ in 0..=before {
            let _ = writer.writer.record(table.into(), Action::Nothing).await.unwrap();
        }
        sleep(MINUTE / 60).await;
        let place = other.logs.log(table).refresh().await.unwrap().state.position + 1;
        let version = other.append(table).await.unwrap();
        let files = other.files(table, Target::Latest).await.unwrap();
        try_join_all((0..30).map(|_| other.append(table))).await.unwrap();
        for _ in 0..80 {
            other.append(table).await.unwrap();
        }
        other.writer.close().await;
        world.bucket.delete(&[layout::segment(table.into(), place)]).await.unwrap();
        if !has_receipt {
            lose_receipts(&world, table.into(), place..place + 1).await;
        }
        assert!(writer.append(table).await.is_err());
        let read = remote(&world).files(table, Target::Version(version)).await;
        assert!(read.as_ref() == Ok(&files) || is_corrupt(read), "{before} {has_receipt}");
    }
}

/// A saved transaction that its tables have yet to note, whose verdict is then lost.
/// Gives a process that wrote the lake's segment before that, one of the tables, and what was lost.
async fn lose_a_verdict(world: &World) -> (Process, TableId, String, bytes::Bytes) {
    let (warm, writer) = (remote(world), remote(world));
    let mut edits = Vec::new();
    for name in ["a", "b"] {
        let table = warm.create(name, HOUR * 9, MINUTE).await;
        edits.push(edit(table, adding(writer.upload(table).await.unwrap()), None));
    }
    sleep(MINUTE / 60).await;
    let table = edits[0].table;
    let saved = writer.writer.commit(edits).await.unwrap();
    writer.faulty.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
    sleep(MINUTE / 60).await;
    let key = layout::segment(LogId::Lake, saved.marks[0].lake);
    let bytes = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    world.bucket.delete(std::slice::from_ref(&key)).await.unwrap();
    (warm, table, key, bytes)
}

#[tokio::test(start_paused = true)]
async fn a_transaction_whose_verdict_is_lost_does_not_pass_for_undecided() {
    for lost_too in 0..3 {
        let world = World::new(1);
        let (_, table, key, _) = lose_a_verdict(&world).await;
        let place = key.rsplit('/').next().unwrap().parse().unwrap();
        let proofs = [layout::bookmark(LogId::Lake), layout::receipt(LogId::Lake, place)];
        world.bucket.delete(proofs.get(lost_too..=lost_too).unwrap_or(&[])).await.unwrap();
        assert!(is_corrupt(remote(&world).files(table, Target::Latest).await), "{lost_too}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_table_notes_a_verdict_that_was_left_in_a_lost_place() {
    for lost_too in 0..3 {
        let world = World::new(1);
        let (warm, table, key, bytes) = lose_a_verdict(&world).await;
        let place = key.rsplit('/').next().unwrap().parse().unwrap();
        let proofs = [layout::bookmark(LogId::Lake), layout::receipt(LogId::Lake, place)];
        world.bucket.delete(proofs.get(lost_too..=lost_too).unwrap_or(&[])).await.unwrap();
        let head = warm.logs.log(table).refresh().await.unwrap();
        let abort = Request::Abort(head.state.undecided().next().unwrap());
        let delivery = Delivery::default();
        assert!(is_corrupt(Local.submit(&warm.writer, LogId::Lake, abort, &delivery).await));
        assert!(world.bucket.get(&key, None).await.unwrap().is_some());
        let next = remote(&world);
        let appended = next.append(table).await;
        next.writer.close().await;

        world.bucket.put(&key, bytes).await.unwrap();
        let files = remote(&world).files(table, Target::Latest).await.unwrap();
        assert_eq!(files.len(), 2, "the transaction is gone, and the append gave {appended:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_are_trimmed_with_their_segments() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", MINUTE, MINUTE).await;
    for _ in 0..3 {
        for _ in 0..40 {
            process.append(table).await.unwrap();
        }
        sleep(MINUTE * 10).await;
        vacuum_table(&process.writer, table, FULL).await.unwrap();
    }
    process.writer.close().await;
    let segments = world.keys(table, "log/").await.len();
    assert!(segments < 80, "{segments}");
    // Each segment that is left has a receipt, and each receipt but the floor's own has a segment.
    let log = world.process().logs.log(table);
    let head = log.refresh().await.unwrap();
    let floor = head.floors.checkpoint().unwrap();
    let mut runs = BTreeSet::from([log.root(floor).await.unwrap().unwrap().state.run]);
    for at in floor.position + 1..=head.state.position {
        let segment = log.segment(at, Hedging::Idle).await.unwrap().unwrap();
        runs.insert(log.receipt_for(segment.link()).await.unwrap().unwrap().from());
    }
    let keys = BTreeSet::from_iter(runs.into_iter().map(|at| layout::receipt(table.into(), at)));
    assert_eq!(BTreeSet::from_iter(world.keys(table, layout::RECEIPTS).await), keys);
}

#[tokio::test(start_paused = true)]
async fn many_quiet_tables_are_read_with_few_gets_at_once_and_each_gap_is_found() {
    let (world, mut tables) = (World::new(1), Vec::new());
    let maker = world.process();
    for number in 0..64 {
        let table = maker.create(&format!("t{number}"), HOUR * 9, MINUTE).await;
        for _ in 0..28 {
            maker.append(table).await.unwrap();
        }
        tables.push(table);
    }
    maker.writer.close().await;
    sleep(MINUTE).await;
    let has_gap = |number: u64| number % 2 == 1;
    for (number, table) in (0..).zip(&tables).filter(|(number, _)| has_gap(*number)) {
        lose(&world, (*table).into(), 3..4 + number / 3).await;
    }

    let (reader, round) = (world.process(), Duration::from_millis(5));
    let (began, sent) = std::sync::mpsc::channel();
    reader.faulty.script(move |_, key| {
        if key.contains("/log/") {
            began.send(Instant::now()).unwrap();
        }
        Some(Fault::Stall(round))
    });
    let reads = tables.iter().map(async |table| reader.files(*table, Target::Latest).await);
    for (number, outcome) in (0..).zip(join_all(reads).await) {
        assert!(if has_gap(number) { is_corrupt(outcome) } else { outcome.is_ok() }, "{number}");
    }
    let sent = Vec::from_iter(sent.try_iter());
    let under_way =
        |(at, time): (usize, &Instant)| sent[at..].partition_point(|it| *it < *time + round);
    let most = sent.iter().enumerate().map(under_way).max().unwrap();
    assert!(most < 600, "{most} gets at once");
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_a_quiet_table_takes_few_gets() {
    let world = World::new(1);
    let (table, _) = table_of(&world, 1).await;
    sleep(MINUTE).await;
    let reader = world.process();
    reader.files(table, Target::Latest).await.unwrap();
    let gets = reader.faulty.take_counts().gets;
    assert!(gets < 30, "{gets} gets for one quiet table");
}
