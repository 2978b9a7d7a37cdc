//! A snapshot at a barrier keeps an order that only the writers knew of.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_commit::NoBarrier;
use ledgerline_kit::{World, on_each_seed, simulate};
use ledgerline_relay::Via;
use tokio::time::sleep;

/// How many of 12 snapshots have a write to `z` without the one to `a` that was acknowledged before.
async fn count_out_of_order(seed: u64, quiet_tables: usize, has_barrier: bool) -> usize {
    let world = World::new(Profile::S3, seed);
    let maker = world.process(Via::Direct);
    let (a, z) = (maker.create("a").await, maker.create("z").await);
    join_all((0..quiet_tables).map(async |it| maker.create(&format!("q{it}")).await)).await;
    let mut count = 0;
    for _ in 0..12 {
        let fast = world.process_ahead(Via::Direct, Duration::from_millis(900));
        let (slow, reader) = (world.process(Via::Direct), world.process(Via::Direct));
        reader.bucket.script(move |verb, key| {
            let is_late = verb == Verb::Get && key.contains(&z.to_string());
            is_late.then_some(Fault::Stall(Duration::from_millis(100)))
        });
        let before = maker.logs.snapshot(None, None).await.unwrap();
        let is_done = std::cell::Cell::new(false);
        let write = async {
            while !is_done.get() {
                fast.append(&[a]).await.unwrap();
                slow.append(&[z]).await.unwrap();
            }
        };
        let read = async {
            sleep(Duration::from_secs(1)).await;
            let views = match has_barrier {
                true => reader.writer.snapshot_at_barrier(None).await,
                false => reader.writer.snapshot(None, None).await,
            };
            is_done.set(true);
            views.unwrap()
        };
        let ((), views) = tokio::join!(write, read);
        let gained = |name: &str| views[name].mark.version - before[name].mark.version;
        assert!(gained("z") > 0 && views.len() == quiet_tables + 2);
        count += usize::from(!(gained("z")..=gained("z") + 1).contains(&gained("a")));
    }
    count
}

#[test]
fn a_barrier_keeps_the_order_of_two_processes_whose_clocks_differ() {
    for (seeds, quiet) in [(0..8, 0), (0..2, 101)] {
        let counts = on_each_seed(seeds, |seed| {
            [false, true].map(|has_barrier| simulate(count_out_of_order(seed, quiet, has_barrier)))
        });
        assert!(counts.iter().all(|(_, [dated, held])| *dated > 0 && *held == 0), "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn tables_that_stand_still_need_no_barrier() {
    let world = World::new(Profile::S3, 1);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    writer.append(&[writer.create("a").await, writer.create("z").await]).await.unwrap();
    reader.bucket.script(|verb, key| {
        assert_eq!(verb, Verb::Get, "{key}");
        None
    });
    let views = reader.writer.snapshot_at_barrier(None).await.unwrap();
    assert!(views.values().map(|view| view.mark.version).eq([1, 1]));
}

#[tokio::test(start_paused = true)]
async fn it_is_refused_while_tables_keep_coming_unless_its_own_are_named() {
    let world = World::new(Profile::S3, 1);
    let (maker, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let names = ["a", "z"].map(String::from);
    join_all(names.iter().map(|name| maker.create(name))).await;
    reader.bucket.script(|_, _| Some(Fault::Stall(Duration::from_millis(30))));
    tokio::spawn(async move {
        for number in 0..u32::MAX {
            maker.create(&format!("n{number}")).await;
        }
    });
    let all = reader.writer.snapshot_at_barrier(None).await;
    assert!(
        matches!(all, Err(ledgerline_format::Error::Unavailable(_))),
        "{:?}",
        all.map(|it| it.len())
    );
    assert_eq!(reader.writer.snapshot_at_barrier(Some(&names)).await.unwrap().len(), 2);
}

/// Tries both kinds of snapshot of 160 tables, whose pairs are written in turn by so many streams.
async fn snapshots_of_many_tables(streams: usize) -> Option<NoBarrier> {
    let world = World::new(Profile::S3, 1);
    let _relay = world.start_relay("relay").await;
    let (maker, reader) = (world.process(Via::Relay), world.process(Via::Relay));
    let names = Vec::from_iter((0..160).map(|number| format!("t{number:03}")));
    let tables = join_all(names.iter().map(|name| maker.create(name))).await;
    for share in tables.chunks(tables.len() / streams) {
        let (writer, share) = (world.process(Via::Relay), share.to_vec());
        tokio::spawn(async move {
            for pair in share.chunks(2).cycle() {
                writer.append(pair).await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }
    // So each of its tries lasts for a few turns of a stream.
    reader.bucket.script(|_, _| Some(Fault::Stall(Duration::from_millis(300))));
    let refusal = reader.writer.snapshot_at_barrier(None).await.err().unwrap().to_string();
    assert!(refusal.contains("no barrier can be had"), "{refusal}");
    let (views, why) = reader.writer.snapshot_trying_barrier(None).await.unwrap();
    assert_eq!(views.len(), names.len());
    let mut appends = Vec::new();
    for view in views.values() {
        appends.push(view.files(&ledgerline_format::Filter::ALL).await.unwrap().len());
    }
    assert!(appends.iter().any(|count| *count > 0));
    assert!(appends.chunks(2).all(|pair| pair[0] == pair[1]), "{appends:?}");
    why
}

#[test]
fn where_no_barrier_can_be_had_a_snapshot_is_refused_or_says_that_it_goes_by_dates() {
    assert_eq!(simulate(snapshots_of_many_tables(1)), Some(NoBarrier::Restless));
    assert_eq!(simulate(snapshots_of_many_tables(80)), Some(NoBarrier::ManyBusyTables));
}

#[tokio::test(start_paused = true)]
async fn a_barrier_that_gets_no_answer_leaves_no_id_to_resolve() {
    let world = World::new(Profile::S3, 1);
    let (writer, reader) = (world.process(Via::Direct), world.process(Via::Direct));
    let (a, _) = (writer.create("a").await, writer.create("z").await);
    tokio::spawn(async move { while writer.append(&[a]).await.is_ok() {} });
    let is_cut_off = std::sync::atomic::AtomicBool::new(false);
    reader.bucket.script(move |verb, key| {
        let is_verdict = verb == Verb::Create && key.starts_with("lake/log/");
        Some(match is_cut_off.fetch_or(is_verdict, std::sync::atomic::Ordering::Relaxed) {
            true => Fault::Error,
            false if is_verdict => Fault::LostReply,
            false => Fault::Stall(Duration::from_millis(100)),
        })
    });
    let sent = ledgerline_commit::Sent::default();
    let error = sent.watch(reader.writer.snapshot_at_barrier(None)).await.err().unwrap();
    assert!(
        matches!(&error, ledgerline_format::Error::Unavailable(why) if why.contains("barrier")),
        "{error}"
    );
    assert!(sent.inspect(<[_]>::is_empty));
}

#[tokio::test(start_paused = true)]
async fn a_follower_needs_no_barrier_to_write_after_what_a_relay_gave_it() {
    let world = World::new(Profile::S3, 1);
    let _relay = world.start_relay("relay").await;
    let (maker, follower) = (world.process(Via::Direct), world.process(Via::Relay));
    let table = maker.create("a").await;
    let start = follower.logs.view(table, ledgerline_log::Target::Latest).await.unwrap().mark;
    let saved = world.process(Via::Relay).append(&[table]).await.unwrap();
    assert_eq!(follower.logs.follow(table, start).next().await.unwrap().len(), 1);
    assert!(follower.logs.observed().newest() >= saved.marks[0].time);
}
