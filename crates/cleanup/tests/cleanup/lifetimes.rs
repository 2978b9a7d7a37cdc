//! A lifetime runs from when the thing landed, by the latest witness, and no wrong clock makes it endless.

use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, Process, World, adding, definition, described};
use bytes::Bytes;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_cleanup::{Options, pin_named, vacuum_lake, vacuum_lake_log, vacuum_table};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Action, Change, Definition, Error, Fence, FileName, Late, Location, LogId, Operation, codec,
};
use ledgerline_log::Target;
use tokio::time::{Instant, sleep};

const DAY: Duration = Duration::from_hours(24);

/// Holds up its segments for the logs under `home`, from the first of them and for so long.
fn stall_segments(process: &Process, home: &'static str, span: Duration) {
    let mut thaw = None;
    process.faulty.script(move |verb, key| {
        let is_held = verb == Verb::Create && key.starts_with(home) && key.contains("/log/");
        let thaw = is_held.then(|| *thaw.get_or_insert(Instant::now() + span))?;
        thaw.checked_duration_since(Instant::now()).map(Fault::Stall)
    });
}

async fn vacuum_all(process: &Process) -> ledgerline_cleanup::Report {
    vacuum_lake(&process.writer, FULL, |_, _| {}).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn retention_runs_from_when_a_stalled_commit_landed() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", MINUTE * 5, DAY).await;
    let first = writer.append(table).await.unwrap();
    stall_segments(&writer, "tables/", MINUTE * 6);
    writer.compact(table).await.unwrap();

    sleep(MINUTE * 4).await;
    assert_eq!(cleaner.vacuum(table).await.data_files, 0);
    cleaner.files(table, Target::Version(first)).await.unwrap();
    sleep(MINUTE * 2).await;
    assert_eq!(cleaner.vacuum(table).await.data_files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_has_its_retention_though_its_verdict_was_stalled() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", MINUTE * 5, DAY).await;
    writer.append(table).await.unwrap();
    stall_segments(&writer, "lake/", MINUTE * 6);
    writer.writer.drop_table("t").await.unwrap();

    sleep(MINUTE * 4).await;
    assert_eq!(vacuum_all(&cleaner).await.tables_purged, 0);
    sleep(MINUTE * 2).await;
    assert_eq!(vacuum_all(&cleaner).await.tables_purged, 1);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_behind_shortens_no_retention() {
    let world = World::new(1);
    // Its clock is the right one, and the cleaner sees the store as it will be once that is set.
    let (writer, cleaner) = (world.process_ahead_by(600), world.process_ahead_by(600));
    cleaner.faulty.script(|_, key| key.contains("/probes/").then_some(Fault::Misdated(600)));
    let table = writer.create("t", MINUTE * 5, DAY).await;
    for _ in 0..40 {
        writer.compact(table).await.unwrap();
    }
    sleep(MINUTE * 4).await;
    assert_eq!(cleaner.vacuum(table).await.versions_expired, 0);
    sleep(MINUTE * 2).await;
    assert_eq!(cleaner.vacuum(table).await.versions_expired, 40);

    // Nor does it hide a pause.
    stall_segments(&writer, "tables/", MINUTE * 6);
    writer.compact(table).await.unwrap();
    assert_eq!(cleaner.vacuum(table).await.versions_expired, 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_far_behind_does_not_hide_a_pause() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", MINUTE * 5, DAY).await;
    writer.append(table).await.unwrap();
    stall_segments(&writer, "tables/", MINUTE * 6);
    writer.compact(table).await.unwrap();
    let last = writer.logs.log(table).refresh().await.unwrap().state.position;
    let misdated = layout::segment(table.into(), last);
    cleaner.faulty.script(move |_, key| (key == misdated).then_some(Fault::Misdated(-600)));
    assert_eq!(cleaner.vacuum(table).await.data_files, 0);
    sleep(MINUTE * 6).await;
    assert_eq!(cleaner.vacuum(table).await.data_files, 1);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_committer_whose_clock_stood_still_through_it() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", MINUTE * 5, DAY).await;
    writer.append(table).await.unwrap();
    writer.compact(table).await.unwrap();
    // It wrote no note, so only the store's date tells that the segment landed four minutes late.
    let last = writer.logs.log(table).refresh().await.unwrap().state.position;
    let late = layout::segment(table.into(), last);
    sleep(MINUTE * 6).await;
    cleaner.faulty.script(move |_, key| (key == late).then_some(Fault::Misdated(240)));
    assert_eq!(cleaner.vacuum(table).await.data_files, 0);
    sleep(MINUTE * 4).await;
    assert_eq!(cleaner.vacuum(table).await.data_files, 1);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_node_that_is_behind_by_just_as_long_as_the_pause() {
    for home in ["tables/", "lake/"] {
        let world = World::new(1);
        let (writer, cleaner) = (world.process(), world.process());
        let table = writer.create("t", MINUTE * 5, DAY).await;
        let first = writer.append(table).await.unwrap();
        stall_segments(&writer, home, MINUTE * 6);
        let log = if home == "lake/" {
            writer.writer.drop_table("t").await.unwrap();
            LogId::Lake
        } else {
            writer.compact(table).await.unwrap();
            table.into()
        };
        let link = writer.logs.log(log).refresh().await.unwrap().state.link();
        let (last, misdated) = (link.at.position, layout::segment(log, link.at.position));
        cleaner.faulty.script(move |_, key| (key == misdated).then_some(Fault::Misdated(-360)));

        sleep(MINUTE * 4).await;
        let receipt = writer.logs.log(log).receipt_for(link).await.unwrap().unwrap();
        assert!(receipt.late().is_some(), "{home}");
        assert_eq!(vacuum_all(&cleaner).await.data_files, 0, "{home}");
        cleaner.files(table, Target::Version(first)).await.unwrap();
        sleep(MINUTE * 2).await;
        assert_eq!(vacuum_all(&cleaner).await.data_files, 1, "{home}");

        // The receipt that tells of the pause goes once its run has.
        let (reader, run) = (world.process().logs.log(log), layout::receipt(log, receipt.from()));
        for _ in 0..4 {
            sleep(DAY * 2).await;
            vacuum_all(&cleaner).await;
        }
        let floors = reader.floors(reader.known_floors(), Hedging::Idle).await.unwrap();
        assert_eq!(world.keys_under(&run).await.is_empty(), floors.cover(last + 1), "{home}");
        assert!(floors.cover(last + 1) || log == LogId::Lake);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_committer_was_of_0_1_0_and_said_so_in_a_note() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", MINUTE * 5, DAY).await;
    let first = writer.append(table).await.unwrap();
    sleep(MINUTE).await;
    writer.compact(table).await.unwrap();
    writer.writer.close().await;
    let (log, last) = (table.into(), writer.logs.log(table).refresh().await.unwrap().end());
    let (note, by) = (layout::late(log, last.position), writer.logs.objects().now() + MINUTE * 6);
    world.bucket.put(&layout::receipt(log, last.position), codec::encode(&last)).await.unwrap();
    world.bucket.put(&note, codec::encode(&Late { by })).await.unwrap();

    sleep(MINUTE * 10).await;
    assert_eq!(vacuum_all(&cleaner).await.data_files, 0);
    cleaner.files(table, Target::Version(first)).await.unwrap();
    sleep(MINUTE * 2).await;
    assert_eq!(vacuum_all(&cleaner).await.data_files, 1);
    for _ in 0..4 {
        sleep(DAY * 2).await;
        vacuum_all(&cleaner).await;
    }
    assert!(world.keys_under(&note).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_committer_dies_before_it_can_say_so() {
    for (home, is_followed) in
        [("tables/", false), ("tables/", true), ("lake/", false), ("lake/", true)]
    {
        let world = World::new(1);
        let (writer, cleaner) = (world.process(), world.process());
        let table = writer.create("t", MINUTE * 5, DAY).await;
        let first = writer.append(table).await.unwrap();
        sleep(MINUTE).await;
        let thaw = Instant::now() + MINUTE * 6;
        writer.faulty.script(move |verb, key| match verb {
            Verb::Put | Verb::Create if key.contains("/end") => Some(Fault::Rejected),
            Verb::Create if key.starts_with(home) && key.contains("/log/") => {
                thaw.checked_duration_since(Instant::now()).map(Fault::Stall)
            }
            _ => None,
        });
        let log = if home == "lake/" {
            writer.writer.drop_table("t").await.unwrap();
            LogId::Lake
        } else {
            writer.compact(table).await.unwrap();
            table.into()
        };
        let head = writer.logs.settled(&writer.logs.log(table)).await.unwrap();
        let stalled =
            if home == "lake/" { head.state.table.mark.lake } else { head.state.position };
        let misdated = layout::segment(log, stalled);
        cleaner.faulty.script(move |_, key| (key == misdated).then_some(Fault::Misdated(-360)));
        if is_followed {
            world.process().writer.record(log, Action::Nothing).await.unwrap().unwrap();
        }

        // It counts from the next segment, which the first vacuum writes if nobody else has.
        for _ in 0..2 {
            assert_eq!(vacuum_all(&cleaner).await.data_files, 0, "{home} {is_followed}");
            cleaner.files(table, Target::Version(first)).await.unwrap();
            sleep(MINUTE * 3).await;
        }
        assert_eq!(vacuum_all(&cleaner).await.data_files, 1, "{home} {is_followed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_writer_whose_bookmark_lands_on_a_later_one_holds_up_no_expiry() {
    let world = World::new(1);
    let (frozen, other) = (world.process(), world.process());
    let table = other.create("t", MINUTE * 5, DAY).await;
    let (thaw, mut is_frozen) = (Instant::now() + MINUTE / 3, false);
    frozen.faulty.script(move |verb, key| {
        is_frozen |= verb == Verb::Put && key.ends_with("/end");
        thaw.checked_duration_since(Instant::now()).filter(|_| is_frozen).map(Fault::Stall)
    });
    let append = async {
        frozen.append(table).await.unwrap();
    };
    let compact = async {
        sleep(MINUTE / 6).await;
        other.compact(table).await.unwrap();
    };
    futures::join!(append, compact);
    sleep(MINUTE * 6).await;
    assert_eq!(world.process().vacuum(table).await.data_files, 1);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_the_store_dates_next_year_holds_up_no_expiry() {
    let world = World::new(1);
    let (writer, cleaner) = (world.process(), world.process());
    let table = writer.create("t", HOUR, DAY).await;
    writer.append(table).await.unwrap();
    writer.compact(table).await.unwrap();
    let last = writer.logs.log(table).refresh().await.unwrap().state.position;
    let misdated = layout::segment(table.into(), last);
    cleaner.faulty.script(move |_, key| (key == misdated).then_some(Fault::Misdated(31_000_000)));
    let mut deleted = 0;
    for _ in 0..2 {
        sleep(HOUR * 2).await;
        deleted += cleaner.vacuum(table).await.data_files;
    }
    assert_eq!(deleted, 1);
}

#[tokio::test(start_paused = true)]
async fn a_pin_lasts_its_lifetime_wherever_its_maker_was_frozen() {
    for step in 0.. {
        let world = World::new(step);
        let (maker, other) = (world.process(), world.process());
        let table = other.create("t", DAY, DAY).await;
        let requests = maker.freeze_at(step, MINUTE / 3);
        maker.pin("p", table, 0, MINUTE / 4).await.unwrap();
        let is_last = requests.load(std::sync::atomic::Ordering::SeqCst) <= step;

        let pin = pin_named(&other.logs, "p").await;
        let pin = pin.unwrap_or_else(|error| panic!("step {step}: {error}"));
        sleep(MINUTE / 6).await;
        vacuum_all(&other).await;
        let head = other.logs.log(table).refresh().await.unwrap();
        assert!(head.state.table.pins.keys().eq([&pin.id]), "step {step}");
        if is_last {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn first_rows_have_a_long_grace_from_when_they_were_written() {
    for (days, is_in_time) in [(6, true), (8, false)] {
        let world = World::new(1);
        let (process, cleaner) = (world.process(), world.process());
        process.create("other", HOUR, HOUR).await;
        let table = process.writer.reserve_table(DAY * 7).await.unwrap();
        sleep(DAY * 3).await;
        vacuum_all(&cleaner).await;
        let files = vec![process.upload(table).await.unwrap()];
        sleep(DAY * days).await;
        vacuum_all(&cleaner).await;
        let created = process.writer.create_table_at(table, "t", definition(HOUR, DAY * 7), files);
        assert_eq!(created.await.is_ok(), is_in_time);
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_are_named_next_year_have_their_grace_and_then_go() {
    let world = World::new(1);
    let process = world.process();
    let table = process.create("t", HOUR, HOUR * 3).await;
    let stamp = process.logs.objects().now() + DAY * 365;
    let name = |origin| FileName { stamp, origin, number: 0 };
    for (area, origin) in [(Area::Data, 1), (Area::Data, 2), (Area::Sets, 3)] {
        let key = layout::file(table.into(), area, name(origin));
        world.bucket.put(&key, Bytes::from_static(b"rows")).await.unwrap();
    }
    let commit =
        |origin| process.commit(table, adding(described(Location::Own(name(origin)))), None);
    sleep(HOUR * 2).await;
    vacuum_all(&process).await;
    assert_eq!(world.keys(table, "sets/").await.len(), 1);
    commit(1).await.unwrap();
    sleep(HOUR * 2).await;
    vacuum_all(&process).await;
    assert!(world.keys(table, "sets/").await.is_empty());
    world.assert_no_garbage(table).await;

    // Its commit is refused for good, even when the date in its name has come.
    for wait in [Duration::ZERO, DAY * 365] {
        sleep(wait).await;
        assert!(matches!(commit(2).await, Err(Error::Expired(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_was_chosen_while_every_clock_was_ahead_shuts_no_table() {
    let world = World::new(1);
    let process = world.process();
    let tables = [process.create("a", HOUR, HOUR).await, process.create("b", HOUR, HOUR).await];
    // One run fences each table a moment after the last.
    let stamp = process.logs.objects().now() + DAY * 30;
    for (table, stamp) in tables.into_iter().zip([stamp, stamp.next()]) {
        let fence = Action::Fence(Fence { stamp, revision: Some(0), ..Fence::default() });
        world.process().writer.record(table.into(), fence).await.unwrap().unwrap();
    }

    let (writer, unfenced) = (world.process(), process.create("unfenced", HOUR, HOUR).await);
    for table in tables {
        writer.logs.view(table, Target::Latest).await.unwrap();
    }
    writer.append(unfenced).await.unwrap();
    let dated = writer.logs.view(unfenced, Target::Latest).await.unwrap().mark.time;
    assert!(dated < stamp - DAY * 29, "a table's fence dates no other table");
    for table in [unfenced].into_iter().chain(tables) {
        writer.logs.view(table, Target::Latest).await.unwrap();
        writer.append(table).await.unwrap();
        let staged = writer.upload(table).await.unwrap();
        vacuum_table(&writer.writer, table, Options::default()).await.unwrap();
        writer.commit(table, adding(staged), None).await.unwrap();
        writer.verify(table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn names_are_remembered_for_the_longest_retention_however_many_there_are() {
    let world = World::new(1);
    let process = world.process();
    process.create("n0", HOUR, HOUR).await;
    let kept = process.create("kept", DAY * 30, HOUR).await;
    let then = process.logs.view(kept, Target::Latest).await.unwrap().mark.time;
    for n in 0..1030 {
        process.writer.rename_table(&format!("n{n}"), &format!("n{}", n + 1)).await.unwrap();
    }
    for (days, is_remembered) in [(29, true), (3, false)] {
        sleep(DAY * days).await;
        vacuum_lake_log(&process.writer, FULL).await.unwrap();
        let snapshot = world.process().logs.snapshot(None, Some(then)).await;
        assert_eq!(snapshot.is_ok(), is_remembered, "{:?}", snapshot.err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_cleaner_keeps_the_names_that_a_newer_table_needs() {
    let world = World::new(1);
    let (process, cleaner) = (world.process(), world.process());
    process.create("n0", HOUR, HOUR).await;
    let rename = async |numbers: std::ops::Range<u32>| {
        for n in numbers {
            process.writer.rename_table(&format!("n{n}"), &format!("n{}", n + 1)).await.unwrap();
        }
    };
    rename(0..1030).await;
    cleaner.faulty.script(|verb, _| (verb == Verb::List).then_some(Fault::Stall(HOUR * 20)));
    let meanwhile = async {
        sleep(MINUTE).await;
        let kept = process.create("kept", DAY * 300, HOUR).await;
        let then = process.logs.view(kept, Target::Latest).await.unwrap().mark.time;
        rename(1030..2060).await;
        then
    };
    let (report, then) = tokio::join!(vacuum_lake_log(&cleaner.writer, FULL), meanwhile);
    report.unwrap();
    world.process().logs.snapshot(None, Some(then)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_paused_cleaner_keeps_the_cache_for_a_grace_that_was_raised() {
    let world = World::new(1);
    let (process, cleaner) = (world.process(), world.process());
    let table = process.create("t", DAY * 30, HOUR).await;
    let today = || layout::cache_day(process.logs.objects().now());
    let day = today();
    world.bucket.put(&(layout::cache(table, day) + "list.avro"), Bytes::new()).await.unwrap();
    while today() == day {
        sleep(HOUR).await;
    }
    sleep(HOUR * 12).await;
    cleaner.faulty.script(|verb, key| {
        (verb == Verb::List && key.ends_with("/log/")).then_some(Fault::Stall(HOUR * 20))
    });
    let raise = async {
        sleep(MINUTE).await;
        let raised = Definition { revision: 1, ..definition(DAY * 30, DAY * 7) };
        let definition = Some(raised.into());
        let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
        process.commit(table, alter, Some(0)).await.unwrap();
    };
    tokio::join!(vacuum_table(&cleaner.writer, table, Options::default()), raise).0.unwrap();
    assert_eq!(world.keys(table, layout::CACHE).await.len(), 1);
}
