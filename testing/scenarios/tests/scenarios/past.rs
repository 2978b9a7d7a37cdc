//! A time in the past gives the same versions once it has been read, and a snapshot is whole.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_commit::Route;
use ledgerline_format::{Error, TableId, Time, Version};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep, timeout};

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
    read_beside_stalled_writes(true).await;
}

#[tokio::test(start_paused = true)]
async fn no_stalled_write_changes_a_time_that_a_relay_has_closed_for_a_reader() {
    read_beside_stalled_writes(false).await;
}

fn read_only(world: &World) -> Process {
    let guest = world.process(Via::Auto);
    guest.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    guest
}

async fn is_refused(reader: &Process, table: TableId, time: Time) -> bool {
    let view = reader.writer.view_opened_as(table, "a", Target::AsOf(time)).await;
    matches!(view, Err(Error::Unavailable(_)))
}

async fn read_beside_stalled_writes(may_write: bool) {
    for (write, way) in (0..5).flat_map(|write| (0..4).map(move |way| (write, way))) {
        let world = World::new(Profile::S3, 1);
        let writer = world.process(Via::Direct);
        let reader = if may_write { world.process(Via::Direct) } else { read_only(&world) };
        if !may_write {
            world.start_relay("relay").await;
        }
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
async fn a_reader_that_may_not_write_and_has_no_relay_is_refused_a_time_that_is_open() {
    for count in [1, 2] {
        let world = World::new(Profile::S3, 1);
        let (writer, guest) = (world.process(Via::Direct), read_only(&world));
        let tables = [writer.create("a").await, writer.create("b").await];
        // The first read of the two has yet to learn that it may not write.
        for _ in 0..2 {
            sleep(SECOND * 5).await;
            stall(&writer, Verb::Create, ["tables/", "lake/log/"][count - 1]);
            let then = world.env().now() + SECOND;
            let early = async {
                sleep(SECOND * 2).await;
                is_refused(&guest, tables[0], then).await
            };
            let (saved, was_refused) = tokio::join!(writer.append(&tables[..count]), early);
            let mark = saved.unwrap().marks[0];
            assert!(mark.time <= then && was_refused);
            writer.append(&tables[..1]).await.unwrap();
            assert_eq!(read(&guest, tables[0], then, 2).await["a"], (tables[0], mark.version));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn readers_get_a_record_a_second_from_a_relay_and_none_for_a_time_to_come() {
    let world = World::new(Profile::S3, 1);
    let relay = world.start_relay("relay").await;
    let (table, guest) = (world.process(Via::Direct).create("a").await, read_only(&world));
    sleep(SECOND * 5).await;
    let records = || relay.writer().stats().records.load(Relaxed);
    assert!(!guest.router.ask_to_close(table.into(), world.env().now() + SECOND * 60).await);
    assert!(!guest.router.ask_to_close(TableId(7).into(), world.env().now()).await);
    assert_eq!(records(), 0);

    let ask = async |_| loop {
        guest.router.ask_to_close(table.into(), world.env().now()).await;
    };
    let _ = timeout(SECOND * 10, join_all((0..200).map(ask))).await;
    assert!((5..=10).contains(&records()), "{}", records());
    assert!(guest.logs.log(table).refresh().await.unwrap().state.time <= world.env().now());
}

#[tokio::test(start_paused = true)]
async fn a_relay_closes_a_time_in_64_logs_a_second_at_most() {
    let world = World::new(Profile::S3, 1);
    world.start_relay("relay").await;
    let writer = world.process(Via::Auto);
    for number in 0..640 {
        writer.create(&format!("t{number}")).await;
    }
    sleep(SECOND * 60).await;
    let (guest, then) = (read_only(&world), world.env().now());
    guest.writer.snapshot(None, None).await.unwrap();
    let began = Instant::now();
    assert_eq!(guest.writer.snapshot(None, Some(then)).await.unwrap().len(), 640);
    assert!((SECOND * 10..SECOND * 40).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_time_that_is_past_by_only_the_readers_clock_is_refused() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("a").await;
    let fast = world.process_ahead(Via::Direct, SECOND * 600);
    assert!(is_refused(&fast, table, world.env().now() + SECOND * 300).await);
}

#[tokio::test(start_paused = true)]
async fn a_reader_closes_times_again_as_soon_as_a_denial_has_passed() {
    let world = World::new(Profile::S3, 1);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let tables = [writer.create("a").await];
    sleep(SECOND * 5).await;
    reader.bucket.script(|verb, _| (verb != Verb::Get).then_some(Fault::Rejected));
    assert!(is_refused(&reader, tables[0], world.env().now()).await);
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
async fn only_the_first_read_of_a_quiet_tables_time_writes() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("a").await;
    sleep(SECOND * 60).await;
    let now = world.env().now();
    for (time, writes) in [(now + SECOND * 600, false), (now, true), (now, false)] {
        let reader = world.process(Via::Direct);
        assert_eq!(read(&reader, table, time, 0).await["a"], (table, 0));
        let counts = reader.bucket.take_counts();
        assert_eq!(counts.puts + counts.creates > 0, writes, "{time:?}");
    }
    for way in [0, 2] {
        assert_eq!(read(&read_only(&world), table, now, way).await["a"], (table, 0));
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

    assert!(is_refused(&world.process(Via::Direct), table, world.env().now()).await);
    assert!(!is_refused(&me, table, world.env().now() - SECOND * 10).await);
    sleep(saved.time.since(world.env().now()) - SECOND / 10).await;
    assert!(is_refused(&me, table, world.env().now()).await);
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
