//! A process freezes before each of its requests in turn, while the others carry on.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::common::{FULL, HOUR, MINUTE, Process, World, adding, edit};
use futures::TryStreamExt;
use ledgerline_bucket::testing::{Fault, Listing, Profile};
use ledgerline_cleanup::{Options, pins, unpin, vacuum_lake, vacuum_table};
use ledgerline_format::{Error, Result, TableId};
use ledgerline_log::Target;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// Expiry and loss of a race are fine. Damage is not.
fn allowed<T>(outcome: Result<T>) -> Option<T> {
    use Error::{AlreadyExists, CommitUnknown, Conflict, Expired, NotFound, Unavailable};
    match outcome {
        Err(
            Expired(_)
            | Conflict { .. }
            | Unavailable(_)
            | CommitUnknown(_)
            | NotFound(_)
            | AlreadyExists(_),
        ) => None,
        outcome => Some(outcome.unwrap()),
    }
}

/// With all pins released and time enough, routine cleanup leaves only the latest version's files.
async fn assert_sound_then_empty(world: &World, table: TableId, options: Options) {
    let process = world.process();
    process.verify(table).await.unwrap();
    for name in pins(&process.logs).await.unwrap().keys() {
        unpin(&process.writer, name).await.unwrap();
    }
    sleep(HOUR * 10).await;
    vacuum_table(&process.writer, table, options).await.unwrap();
    world.assert_no_garbage(table).await;
}

#[tokio::test(start_paused = true)]
async fn a_frozen_writer_is_saved_and_readable_or_told_that_it_is_not() {
    let mut endings = Vec::new();
    for (retention, grace) in [(SECOND, SECOND), (SECOND, HOUR), (HOUR, SECOND), (HOUR, HOUR)] {
        for step in 0.. {
            let world = World::new(step);
            let (other, writer) = (world.process(), world.process());
            let tables = [
                other.create("a", retention, grace).await,
                other.create("b", retention, grace).await,
            ];
            let requests = writer.freeze_at(step, MINUTE);
            let write = tokio::spawn(async move {
                let mut edits = Vec::new();
                for table in &tables[..1 + step as usize % 2] {
                    edits.push(edit(*table, adding(writer.upload(*table).await?), None));
                }
                writer.writer.commit(edits).await
            });
            for _ in 0..8 {
                sleep(SECOND * 6).await;
                other.append(tables[0]).await.unwrap();
                vacuum_lake(&other.writer, Options::default(), |_, _| {}).await.unwrap();
            }
            let outcome = write.await.unwrap();
            let reader = world.process();
            let is_saved = reader.files(tables[0], Target::Latest).await.unwrap().len() == 9;
            match &outcome {
                Ok(_) => assert!(is_saved, "step {step}"),
                Err(Error::CommitUnknown(_)) => assert_eq!(grace, SECOND, "step {step}"),
                Err(Error::Expired(_)) => assert!(!is_saved && grace == SECOND, "step {step}"),
                Err(error) => unreachable!("step {step}: {error}"),
            }
            let in_second = reader.files(tables[1], Target::Latest).await.unwrap().len();
            assert_eq!(in_second as u64, u64::from(is_saved) * (step % 2), "step {step}");
            for table in tables {
                assert_sound_then_empty(&world, table, Options::default()).await;
            }
            endings.push(outcome.is_ok());
            if step % 2 == 1 && requests.load(SeqCst) <= step {
                break;
            }
        }
    }
    assert!(endings.contains(&true) && endings.contains(&false));
}

/// Its other requests go on, so the floor may be read before the late one arrives.
#[tokio::test(start_paused = true)]
async fn a_reader_of_history_whose_one_request_is_late_finds_it_expired_and_not_corrupt() {
    for late in 0.. {
        let world = World::new(late);
        let (other, reader) = (world.process(), world.process());
        let table = other.create("t", SECOND, SECOND).await;
        // So many that a walk from the start stops short of the end.
        for _ in 0..60 {
            other.append(table).await.unwrap();
        }
        let log = reader.logs.log(table);
        let (head, mut requests) = (log.refresh().await.unwrap(), 0..);
        reader.faulty.take_counts();
        reader
            .faulty
            .script(move |_, _| (requests.next() == Some(late)).then_some(Fault::Stall(HOUR)));
        let history = tokio::spawn(log.commits(&head, 1..=3).try_concat());
        for _ in 0..2 {
            sleep(MINUTE).await;
            other.append(table).await.unwrap();
            other.vacuum(table).await;
        }
        match history.await.unwrap() {
            Ok(commits) => assert_eq!(commits.len(), 3),
            Err(error) => assert!(matches!(error, Error::Expired(_)), "request {late}: {error}"),
        }
        if reader.faulty.take_counts().gets <= late {
            return assert!(late > 40, "it made only {late} requests");
        }
    }
}

/// A table with something of every kind for cleanup to do.
async fn cluttered(process: &Process) -> TableId {
    let table = process.create("t", MINUTE, MINUTE).await;
    for name in ["released", "held"] {
        process.append(table).await.unwrap();
        process.kill_many(table).await.unwrap();
        let version = process.append(table).await.unwrap();
        process.pin(name, table, version, HOUR * 9).await.unwrap();
        process.compact(table).await.unwrap();
        process.upload(table).await.unwrap();
        sleep(MINUTE * 2).await;
        if name == "released" {
            process.vacuum(table).await;
        }
    }
    unpin(&process.writer, "released").await.unwrap();
    table
}

#[tokio::test(start_paused = true)]
async fn a_frozen_cleaner_wakes_to_delete_nothing_that_has_come_back_into_use() {
    for (options, has_rival) in [(Options::default(), false), (FULL, false), (FULL, true)] {
        for step in 0.. {
            let world = World::new(step);
            let (other, cleaner) = (world.process(), world.process());
            let table = cluttered(&other).await;
            let staged = other.upload(table).await.unwrap();
            sleep(MINUTE * 2).await;
            let requests = cleaner.freeze_at(step, MINUTE * 3);
            let vacuum =
                tokio::spawn(async move { vacuum_table(&cleaner.writer, table, options).await });
            sleep(SECOND).await;

            // Each of these needs what the cleaner may be about to delete.
            allowed(other.commit(table, adding(staged), None).await);
            allowed(other.pin("late", table, 4, HOUR * 9).await);
            let held = pins(&other.logs).await.unwrap()["held"].tables["t"].1;
            other.restore(table, held).await.unwrap();
            unpin(&other.writer, "held").await.unwrap();
            other.append(table).await.unwrap();
            sleep(MINUTE * 2).await;
            if has_rival {
                other.vacuum(table).await;
            }
            vacuum.await.unwrap().unwrap();
            assert_sound_then_empty(&world, table, Options::default()).await;
            if requests.load(SeqCst) <= step {
                break;
            }
        }
    }
}

/// One random act of a writer, a pinner or a cleaner, after which it may freeze.
async fn act(process: &Process, tables: [TableId; 2]) -> Result<()> {
    let random = |below: u64| process.logs.objects().env().random() % below;
    sleep(Duration::from_millis(random(3000))).await;
    process.freeze_at(random(400), SECOND * random(30) as u32);
    let (table, name) = (tables[0], format!("pin{}", random(3)));
    let latest = process.logs.view(table, Target::Latest).await?.mark.version;
    let pinned = pins(&process.logs).await?.get(&name).map(|pin| pin.tables["t"].1);
    let old = pinned.filter(|_| random(2) == 0).unwrap_or(latest.saturating_sub(random(6)));
    match random(12) {
        0..3 => process.append(table).await.map(drop),
        3 => process.compact(table).await.map(drop),
        4 => process.kill_many(table).await.map(drop),
        5 => process.restore(table, old).await.map(drop),
        6 => {
            let other = edit(tables[1], adding(process.upload(tables[1]).await?), None);
            process.writer.commit(vec![process.restoring(table, old).await?, other]).await.map(drop)
        }
        7 => process.pin(&format!("pin{}", random(3)), table, old, SECOND * 60).await.map(drop),
        8 => match unpin(&process.writer, &name).await {
            // This is how an unpin that has begun says that it ran out of time.
            Err(Error::Indeterminate(_)) => Ok(()),
            outcome => outcome,
        },
        _ => vacuum_table(
            &process.writer,
            table,
            Options { dry_run: false, full: random(3) == 0, trust_clock: false },
        )
        .await
        .map(drop),
    }
}

#[tokio::test(start_paused = true)]
async fn writers_pinners_and_cleaners_race_and_freeze_at_random() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    for seed in (setting("FIRST_SEED", 0)..).take(setting("SEEDS", 24) as usize) {
        println!("seed {seed}");
        let world = World::new(seed);
        let (first, span) = (world.process(), SECOND * (seed % 4 * 3) as u32);
        let tables = [first.create("t", span, span).await, first.create("u", HOUR, HOUR).await];
        let actors = (0..6).map(|_| {
            let process = world.process();
            process.faulty.set(|faults| {
                (faults.profile, faults.listing) = (Profile::S3, Listing::Lagging(SECOND * 3));
            });
            tokio::spawn(async move {
                for _ in 0..25 {
                    allowed(act(&process, tables).await);
                }
            })
        });
        let actors = Vec::from_iter(actors);
        while !actors.iter().all(|actor| actor.is_finished()) {
            sleep(SECOND * 10).await;
            allowed(world.process().verify(tables[0]).await);
        }
        futures::future::try_join_all(actors).await.unwrap();
        assert_sound_then_empty(&world, tables[0], FULL).await;
    }
}
