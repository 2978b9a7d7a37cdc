//! A transaction's rows go straight to its tables' relays.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{DataFile, LogId, TableId};
use ledgerline_kit::{Process, Wires, World, edit};
use ledgerline_relay::{Member, Network, Unreachable, Via, roster};
use tokio::time::{Instant, sleep};

use crate::slow_relays::aborts;

const RELAYS: [&str; 4] = ["a", "b", "c", "d"];
const BYTES: usize = 32 << 10;
const WIDTH: usize = 3;

async fn lake(seed: u64) -> (World, Vec<TableId>) {
    let world = World::new(Profile::S3, seed);
    let founder = world.process(Via::Direct);
    let tables = join_all((0..12).map(async |it| founder.create(&format!("t{it}")).await)).await;
    founder.writer.close().await;
    for address in RELAYS {
        world.start_relay(address).await;
    }
    sleep(Duration::from_secs(2)).await;
    (world, tables)
}

/// Commits new rows to some tables after a delay. Gives each table's file, and how long it took.
async fn transact(
    me: &Process,
    tables: &[TableId],
    number: usize,
) -> (Vec<(TableId, DataFile)>, Duration) {
    sleep(Duration::from_millis(20) * number as u32).await;
    let (env, mut edits, mut files) = (me.logs.objects().env(), Vec::new(), Vec::new());
    for &table in tables.iter().cycle().skip(number).take(WIDTH) {
        let words = Vec::from_iter((0..BYTES / 8).map(|_| env.random().to_le_bytes()));
        let mut change = me.staged(table).await;
        let file = change.add[0].clone().enclosing(Bytes::from(words.into_flattened()));
        change.add = vec![file.clone()].into();
        edits.push(edit(table, change));
        files.push((table, file));
    }
    let began = Instant::now();
    me.writer.commit(edits).await.unwrap();
    (files, began.elapsed())
}

/// Each file must be in its table once, with its own bytes, and no other may be.
async fn assert_saved(world: &World, tables: &[TableId], sent: &[(TableId, DataFile)]) {
    let logs = world.process(Via::Direct).logs;
    for &table in tables {
        let (log, mut saved) = (logs.log(table), Vec::new());
        let head = logs.settled(&log).await.unwrap();
        let mut replay = log.replay(&head, None);
        while let Some(run) = replay.next().await.unwrap() {
            saved.extend(run.commits.iter().flat_map(|it| it.change.add.iter().cloned()));
        }
        let sent = Vec::from_iter(sent.iter().filter(|it| it.0 == table).map(|it| &it.1));
        assert_eq!(saved.len(), sent.len());
        for file in sent {
            let copy = saved.iter().find(|it| it.location == file.location).unwrap();
            let key = copy.place().unwrap().key(table);
            let object = logs.objects().get(&key, None, Hedging::Normal).await.unwrap().unwrap();
            assert_eq!(copy.cut_from(&object.bytes, 0).as_ref(), file.enclosed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_transactions_rows_reach_the_relays_once() {
    let (world, tables) = lake(1).await;
    let (me, before) = (world.process(Via::Auto), world.wires.bytes.load(Relaxed));
    let ends = join_all((0..24).map(|number| transact(&me, &tables, number))).await;
    let (carried, rows) = (world.wires.bytes.load(Relaxed) - before, 24 * WIDTH * BYTES);
    assert!((carried as usize) < rows * 11 / 10, "{carried} bytes were sent for {rows}");
    sleep(Duration::from_secs(2)).await;
    assert_saved(&world, &tables, &Vec::from_iter(ends.into_iter().flat_map(|it| it.0))).await;
}

#[test]
fn rows_that_are_lost_with_a_relay_are_sent_again_and_saved_once() {
    crate::meets_its_limit_on(0..16, async |seed| {
        let (world, tables) = lake(seed).await;
        let me = world.process(Via::Auto);
        let strike = async {
            sleep(Duration::from_millis(900 + seed * 7)).await;
            let address = RELAYS[seed as usize % RELAYS.len()];
            if seed < 8 { world.wires.kill(address) } else { world.wires.freeze(address) }
        };
        let calls = join_all((0..100).map(|number| transact(&me, &tables, number)));
        let (files, waits): (Vec<_>, Vec<_>) = tokio::join!(calls, strike).0.into_iter().unzip();
        sleep(Duration::from_secs(2)).await;
        assert_saved(&world, &tables, &files.concat()).await;
        let longest = waits.into_iter().max().unwrap();
        crate::at_most(3000, longest.as_millis() as u64, "ms for one transaction")
    });
}

/// A way to every relay but one.
#[derive(Debug)]
struct AllBut(Member, Arc<Wires>);

#[async_trait]
impl Network for AllBut {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        if *relay == self.0 {
            return Err(Unreachable { reason: "no route".to_owned(), may_have_arrived: false });
        }
        self.1.call(relay, call).await
    }
}

/// The coordinator still sends the parts to that relay, which would find none of their rows.
#[test]
fn a_writer_that_has_given_up_a_tables_relay_stages_no_rows_at_the_next() {
    crate::meets_its_limit_on(0..8, async |seed| {
        let (world, tables) = lake(seed).await;
        let relays = roster(world.newcomer().logs.objects()).await.unwrap();
        let owner = |log: LogId| relays.iter().max_by_key(|it| it.score(log)).unwrap();
        let mut owners = tables.iter().map(|table| owner((*table).into()));
        let lost = owners.find(|it| *it != owner(LogId::Lake)).unwrap();
        let network = Arc::new(AllBut(lost.clone(), world.wires.clone()));
        let me = world.process_with(Via::Auto, Some(network), |now| now);
        let ends = join_all((0..24).map(|number| transact(&me, &tables, number))).await;
        sleep(Duration::from_secs(2)).await;
        let files = Vec::from_iter(ends.into_iter().flat_map(|it| it.0));
        assert_saved(&world, &tables, &files).await;
        crate::at_most(0, aborts(&world).await, "attempts were aborted")
    });
}
