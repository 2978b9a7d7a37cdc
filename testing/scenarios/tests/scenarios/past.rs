//! A time in the past gives the same versions once it has been read, and a snapshot is whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, TableId, Time, Version};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

/// Holds up some of a process's requests until 20 s from now.
fn stall(process: &Process, verb: Verb, folder: &'static str) {
    let thaw = Instant::now() + SECOND * 20;
    process.bucket.script(move |it, key| {
        let is_held = it == verb && key.contains(folder) && !key.contains("/probes/");
        thaw.checked_duration_since(Instant::now()).filter(|_| is_held).map(Fault::Stall)
    });
}

/// What each way of reading gives at a time.
async fn read(
    process: &Process,
    a: TableId,
    time: Time,
    way: u8,
) -> BTreeMap<String, (TableId, Version)> {
    let (writer, target) = (&process.writer, Target::AsOf(time));
    let views = match way {
        0 => writer.snapshot(None, Some(time)).await,
        1 => writer.snapshot(Some(&["a".to_owned(), "b".to_owned()]), Some(time)).await,
        2 => writer.view_opened_as(a, "a", target).await.map(|it| [("a".to_owned(), it)].into()),
        _ => writer.view_named("c", target).await.map(|it| [("c".to_owned(), it)].into()),
    };
    let views = views.inspect_err(|error| assert!(matches!(error, Error::NotFound(_)), "{error}"));
    let views = views.unwrap_or_default().into_iter();
    views.map(|(name, view)| (name, (view.table, view.mark.version))).collect()
}

#[tokio::test(start_paused = true)]
async fn no_stalled_write_changes_a_time_that_has_been_read() {
    for (write, way) in (0..5).flat_map(|write| (0..4).map(move |way| (write, way))) {
        let world = World::new(Profile::S3, 1);
        let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
        let tables = [writer.create("a").await, writer.create("b").await];
        sleep(SECOND * 5).await;
        stall(&writer, Verb::Create, if write == 0 { "tables/" } else { "lake/log/" });
        let stalled = async {
            match write {
                0 => drop(writer.append(&tables[..1]).await.unwrap()),
                1 => drop(writer.append(&tables).await.unwrap()),
                2 => drop(writer.create("c").await),
                3 => writer.writer.rename_table("a", "c").await.unwrap(),
                _ => writer.writer.drop_table("a").await.unwrap(),
            }
        };
        let early = async {
            sleep(SECOND * 10).await;
            let then = world.env().now() - SECOND * 5;
            (then, read(&reader, tables[0], then, way).await)
        };
        let ((), (then, first)) = tokio::join!(stalled, early);
        let again = read(&world.process(Via::Direct), tables[0], then, way).await;
        assert_eq!(first, again, "write {write}, way {way}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_may_not_write_lets_the_commits_of_its_moment_land() {
    for (count, way) in [(1, 0), (1, 2), (2, 0), (2, 1), (2, 2)] {
        let world = World::new(Profile::S3, 1);
        let (writer, guest) = (world.process(Via::Direct), world.process(Via::Direct));
        let tables = [writer.create("a").await, writer.create("b").await];
        guest.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
        // The first read of the two has yet to learn that it may not write.
        for _ in 0..2 {
            sleep(SECOND * 5).await;
            let (dated, folder) = (Arc::new(Notify::new()), ["tables/", "lake/log/"][count - 1]);
            let tell = dated.clone();
            writer.bucket.script(move |verb, key| {
                let is_slow = verb == Verb::Create && key.starts_with(folder);
                is_slow.then(|| tell.notify_one()).map(|()| Fault::Stall(SECOND * 7 / 10))
            });
            let early = async {
                dated.notified().await;
                let then = world.env().now() + Duration::from_millis(1);
                (then, read(&guest, tables[0], then, way).await)
            };
            let (saved, (then, first)) = tokio::join!(writer.append(&tables[..count]), early);
            assert!(saved.unwrap().marks[0].time <= then);
            assert_eq!(first, read(&guest, tables[0], then, way).await, "{count} {way}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_closes_times_again_as_soon_as_a_denial_has_passed() {
    let world = World::new(Profile::S3, 1);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let tables = [writer.create("a").await];
    sleep(SECOND * 5).await;
    reader.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    read(&reader, tables[0], world.env().now(), 2).await;
    reader.bucket.script(|_, _| None);

    stall(&writer, Verb::Create, "tables/");
    let early = async {
        sleep(SECOND * 10).await;
        let then = world.env().now() - SECOND * 5;
        (then, read(&reader, tables[0], then, 2).await)
    };
    let (saved, (then, first)) = tokio::join!(writer.append(&tables), early);
    saved.unwrap();
    assert_eq!(first, read(&world.process(Via::Direct), tables[0], then, 2).await);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_read_of_a_quiet_tables_time_writes_and_none_has_to() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("a").await;
    sleep(SECOND * 60).await;
    let (now, guest) = (world.env().now(), world.process(Via::Auto));
    guest.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    for way in [0, 2] {
        assert_eq!(read(&guest, table, now, way).await["a"], (table, 0));
    }
    for (time, writes) in [(now + SECOND * 600, false), (now, true), (now, false)] {
        let reader = world.process(Via::Direct);
        assert_eq!(read(&reader, table, time, 0).await["a"], (table, 0));
        let counts = reader.bucket.take_counts();
        assert_eq!(counts.puts + counts.creates > 0, writes, "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_at_the_present_never_misses_a_commit_that_the_store_dated_ahead() {
    let mut world = World::new(Profile::S3, 1);
    let right = world.env();
    let ahead = ledgerline_bucket::Env::seeded(0, move || right.now() + SECOND * 600);
    world.memory = ledgerline_bucket::Memory::new(ahead).into();
    let me = world.process(Via::Direct);
    let table = me.create("a").await;
    let saved = [me.append(&[table]).await.unwrap(), me.append(&[table]).await.unwrap()];

    let now = world.env().now();
    let view = me.writer.view_opened_as(table, "a", Target::AsOf(now)).await;
    assert!(matches!(view, Err(Error::Unavailable(_))), "{:?}", view.map(|it| it.mark));
    assert!(matches!(me.writer.snapshot(None, Some(now)).await, Err(Error::Unavailable(_))));
    for mark in saved.map(|saved| saved.marks[0]) {
        assert_eq!(read(&me, table, mark.time, 2).await["a"], (table, mark.version));
    }
}

#[tokio::test(start_paused = true)]
async fn nor_if_the_store_is_only_a_few_seconds_ahead() {
    let mut world = World::new(Profile::S3, 1);
    let right = world.env();
    let ahead = ledgerline_bucket::Env::seeded(0, move || right.now() + SECOND * 3);
    world.memory = ledgerline_bucket::Memory::new(ahead).into();
    let me = world.process(Via::Direct);
    let table = me.create("a").await;
    sleep(SECOND * 60).await;
    let saved = me.append(&[table]).await.unwrap().marks[0];
    let is_refused = async |reader: &Process, time| {
        let view = reader.writer.view_opened_as(table, "a", Target::AsOf(time)).await;
        matches!(view, Err(Error::Unavailable(_)))
    };

    assert!(is_refused(&world.process(Via::Direct), world.env().now()).await);
    assert!(!is_refused(&me, world.env().now() - SECOND * 10).await);
    sleep(saved.time.since(world.env().now()) - SECOND / 10).await;
    assert!(is_refused(&me, world.env().now()).await);
    sleep(SECOND).await;
    assert_eq!(read(&me, table, world.env().now(), 2).await["a"], (table, saved.version));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_whole_though_its_process_saw_half_of_a_transaction_meanwhile() {
    let world = World::new(Profile::S3, 1);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let ledger = writer.create("ledger").await;
    sleep(SECOND).await;
    stall(&reader, Verb::Get, "lake/floor/");
    let meanwhile = async {
        sleep(SECOND * 2).await;
        let invoices = writer.create("invoices").await;
        writer.append(&[ledger, invoices]).await.unwrap();
        sleep(SECOND * 2).await;
        assert_eq!(reader.logs.view(ledger, Target::Latest).await.unwrap().mark.version, 1);
    };
    let (views, ()) = tokio::join!(reader.logs.snapshot(None, None), meanwhile);
    let views = views.unwrap();
    let version = |name| views.get(name).map_or(0, |view| view.mark.version);
    assert_eq!(version("invoices"), version("ledger"));
}
