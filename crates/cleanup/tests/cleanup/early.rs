//! Nothing goes before its time, whether the cleaner read an older definition or a clock is wrong.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, Process, World, adding, definition};
use ledgerline_bucket::testing::Fault;
use ledgerline_cleanup::{Report, pins, vacuum_lake, vacuum_table};
use ledgerline_format::{Change, Definition, Operation};
use ledgerline_log::Target;
use tokio::time::{Instant, sleep, sleep_until};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_frozen_cleaner_obeys_a_retention_and_grace_that_were_raised_meanwhile() {
    for step in 0.. {
        let world = World::new(step);
        let (cleaner, writer) = (world.process(), world.process());
        let table = writer.create("t", SECOND, SECOND).await;
        writer.append(table).await.unwrap();

        let requests = cleaner.freeze_at(step, MINUTE);
        let (outcome, (version, staged)) =
            tokio::join!(vacuum_table(&cleaner.writer, table, FULL), async {
                sleep(SECOND).await;
                let definition = Some(Definition { revision: 1, ..definition(HOUR, HOUR) }.into());
                let alter = Change { operation: Operation::Alter, definition, ..Change::default() };
                writer.commit(table, alter, Some(1)).await.unwrap();
                let version = writer.compact(table).await.unwrap();
                writer.compact(table).await.unwrap();
                (version, writer.upload(table).await.unwrap())
            });

        assert!(outcome.is_ok(), "step {step}: {outcome:?}");
        assert!(writer.files(table, Target::Version(version)).await.is_ok(), "step {step}");
        assert!(writer.commit(table, adding(staged), None).await.is_ok(), "step {step}");
        writer.verify(table).await.unwrap();
        if requests.load(SeqCst) <= step {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_cleaner_obeys_the_grace_of_a_table_that_was_created_meanwhile() {
    for step in 0.. {
        let world = World::new(step);
        let (cleaner, writer) = (world.process(), world.process());
        writer.create("other", HOUR, HOUR).await;
        let table = writer.writer.reserve_table(HOUR).await.unwrap();
        let staged = writer.upload(table).await.unwrap();
        sleep(HOUR * 25).await;

        let requests = cleaner.freeze_at(step, MINUTE);
        let (_, created) = tokio::join!(vacuum_lake(&cleaner.writer, FULL, |_, _| {}), async {
            sleep(SECOND).await;
            writer.writer.create_table_at(table, "t", definition(HOUR, HOUR * 99), Vec::new()).await
        });

        if created.is_ok() {
            assert!(writer.commit(table, adding(staged), None).await.is_ok(), "step {step}");
        }
        if requests.load(SeqCst) <= step {
            break;
        }
    }
}

/// A process that every node of the store tells a time that is so many seconds ahead.
fn misled(world: &World, seconds: i64) -> Process {
    let process = world.process();
    process.faulty.script(move |_, _| Some(Fault::Misdated(seconds)));
    process
}

/// Has one process make things that last five minutes, and another clean after four.
async fn assert_nothing_goes(world: &World, maker: Process, cleaner: Process) {
    let (other, span) = (world.process(), MINUTE * 5);
    let (table, dropped) =
        (other.create("t", span, span).await, other.create("d", span, span).await);
    other.append(dropped).await.unwrap();
    other.writer.drop_table("d").await.unwrap();
    other.append(table).await.unwrap();
    other.compact(table).await.unwrap();
    maker.pin("p", table, 1, span).await.unwrap();
    let staged = maker.upload(table).await.unwrap();
    sleep(MINUTE * 4).await;

    let report = vacuum_lake(&cleaner.writer, FULL, |_, _| {}).await.unwrap();
    assert_eq!(report, Report::default());
    assert_eq!(pins(&other.logs).await.unwrap().len(), 1);
    other.commit(table, adding(staged), None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cleaner_deletes_nothing_early_whichever_clock_is_ahead() {
    let world = World::new(1);
    assert_nothing_goes(&world, world.process(), misled(&world, 840)).await;
    let world = World::new(1);
    assert_nothing_goes(&world, world.process(), world.process_ahead_by(840)).await;
}

#[tokio::test(start_paused = true)]
async fn pins_and_uploads_last_whichever_clock_is_behind() {
    let world = World::new(1);
    assert_nothing_goes(&world, misled(&world, -120), world.process()).await;
    let world = World::new(1);
    assert_nothing_goes(&world, world.process_ahead_by(-120), world.process()).await;
}

#[tokio::test(start_paused = true)]
async fn clocks_that_err_both_ways_within_their_tolerance_end_nothing_early() {
    for (lifetime, tenths) in
        [10 * SECOND, HOUR].into_iter().flat_map(|it| (0..30).map(move |n| (it, n)))
    {
        let world = World::remote(tenths.into());
        let (writer, cleaner) = (world.process_ahead_by(-1), world.process_ahead_by(1));
        let table = writer.create("t", lifetime, HOUR).await;
        let version = writer.append(table).await.unwrap();
        let began = Instant::now();
        writer.compact(table).await.unwrap();
        writer.pin("p", table, version + 1, lifetime).await.unwrap();

        sleep_until(began + lifetime - SECOND * tenths / 10).await;
        let is_listed = pins(&cleaner.logs).await.unwrap().contains_key("p");
        assert!(is_listed || began.elapsed() >= lifetime, "{lifetime:?}, {tenths}");
        let report = cleaner.vacuum(table).await;
        let is_kept = writer.files(table, Target::Version(version)).await.is_ok();
        assert!(
            is_kept && report.pins_expired == 0 || began.elapsed() >= lifetime,
            "{lifetime:?}, {tenths}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_vacuum_waits_out_the_tolerance_only_for_a_short_retention() {
    for (retention, is_expired) in [(Duration::ZERO, true), (10 * SECOND, true), (HOUR, false)] {
        let world = World::remote(0);
        let cleaner = world.process();
        let table = cleaner.create("t", retention, HOUR).await;
        let version = cleaner.append(table).await.unwrap();
        cleaner.compact(table).await.unwrap();
        sleep(retention + 2 * SECOND).await;
        let began = Instant::now();
        cleaner.vacuum(table).await;
        assert_eq!(began.elapsed() > 3 * SECOND, retention == 10 * SECOND, "{retention:?}");
        assert_eq!(cleaner.files(table, Target::Version(version)).await.is_err(), is_expired);
    }
}
