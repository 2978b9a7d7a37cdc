//! A relay is added under load, and then another is taken away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Segment, TableId, codec, layout};
use ledgerline_kit::{World, on_each_seed, simulate};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep_until};

const TABLES: usize = 60;
const WRITERS: usize = 120;
/// The time from the start to each change, and from the last to the end.
const STAGE: Duration = Duration::from_secs(4);

#[test]
fn a_relay_that_comes_or_goes_moves_only_its_own_tables_and_stalls_nobody() {
    on_each_seed(1..9, |seed| simulate(resize(seed)));
}

async fn three_relays(seed: u64) -> (World, Vec<TableId>) {
    let world = World::new(Profile::S3, seed);
    let founder = world.process(Via::Direct);
    let tables = join_all((0..TABLES).map(async |n| founder.create(&format!("t{n}")).await)).await;
    founder.writer.close().await;
    for address in ["a", "b", "c"] {
        world.start_relay(address).await;
    }
    (world, tables)
}

async fn resize(seed: u64) {
    let (world, tables) = three_relays(seed).await;
    let start = Instant::now();
    let stream = async |number: usize| {
        let (me, mut longest) = (world.process(Via::Auto), Duration::ZERO);
        while start.elapsed() < STAGE * 3 {
            me.logs.objects().pause(Duration::from_millis(400)).await;
            let began = Instant::now();
            me.append(&[tables[number % TABLES]]).await.unwrap();
            if start.elapsed() > STAGE {
                longest = longest.max(began.elapsed());
            }
        }
        let stats = me.writer.stats();
        assert_eq!(stats.won.load(Relaxed) + stats.lost.load(Relaxed), 0, "it went to the bucket");
        longest
    };
    let change = async {
        sleep_until(start + STAGE).await;
        let three = committers(&world, &tables).await;
        world.start_relay("d").await;
        sleep_until(start + STAGE * 2).await;
        let four = committers(&world, &tables).await;
        world.wires.stop("a").await;
        (three, four)
    };
    let (waits, (three, four)) = tokio::join!(join_all((0..WRITERS).map(stream)), change);
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < Duration::from_millis(640), "seed {seed}: a commit took {longest:?}");

    for fewer in [three, committers(&world, &tables).await] {
        let moved = BTreeSet::from_iter(tables.iter().filter(|it| fewer[it] != four[it]));
        let relay = four[moved.first().unwrap()];
        assert_eq!(moved, tables.iter().filter(|it| four[it] == relay).collect(), "seed {seed}");
        assert!(moved.len() < TABLES / 2, "seed {seed}: {} tables moved", moved.len());
    }
}

#[test]
fn nor_does_it_stall_transactions_or_readers() {
    on_each_seed(1..9, |seed| simulate(resize_under_mixed_load(seed)));
}

async fn resize_under_mixed_load(seed: u64) {
    let (world, tables) = three_relays(seed).await;
    let start = Instant::now();
    let stream = async |number: usize| {
        let (me, reader) = (world.process(Via::Auto), world.process(Via::Auto));
        let pair = [tables[number], tables[(number * 7 + 1) % TABLES]];
        let mut longest = Duration::ZERO;
        while start.elapsed() < STAGE * 3 {
            me.logs.objects().pause(Duration::from_millis(600)).await;
            let began = Instant::now();
            let saved = me.append(&pair).await.unwrap().marks[0].version;
            let committed = Instant::now();
            let view =
                reader.writer.view_named(&format!("t{number}"), Target::Latest).await.unwrap();
            assert!(view.mark.version >= saved, "seed {seed}: a read was stale");
            if start.elapsed() > STAGE {
                longest = longest.max(committed - began).max(committed.elapsed());
            }
        }
        longest
    };
    let change = async {
        sleep_until(start + STAGE).await;
        world.start_relay("d").await;
        sleep_until(start + STAGE * 2).await;
        world.wires.stop("a").await;
    };
    let waits = tokio::join!(join_all((0..TABLES).map(stream)), change).0;
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < Duration::from_secs(1), "seed {seed}: a call took {longest:?}");
}

/// The process that wrote each table's last segment.
async fn committers(world: &World, tables: &[TableId]) -> BTreeMap<TableId, u64> {
    let mut last = BTreeMap::new();
    for &table in tables {
        for position in 1.. {
            let key = layout::segment(table.into(), position);
            let Some(object) = world.memory.get(&key, None).await.unwrap() else { break };
            last.insert(table, codec::decode::<Segment>(&object.bytes).unwrap().by);
        }
    }
    last
}
