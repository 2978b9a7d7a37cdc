//! Transactions through relays: how many rounds one takes, and very many at once.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Error, Record, Ruling, TableId};
use ledgerline_kit::{Process, World, on_each_seed, simulate};
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

const MS: Duration = Duration::from_millis(1);

/// A writer beside two relays, and its tables, which all have had a transaction.
async fn warm(world: &World, tables: usize) -> (Process, Vec<TableId>) {
    world.start_relay("a").await;
    world.start_relay("b").await;
    sleep(MS * 1000).await;
    let me = world.process(Via::Relay);
    let tables = join_all((0..tables).map(async |it| me.create(&format!("t{it}")).await)).await;
    me.append(&tables).await.unwrap();
    (me, tables)
}

#[tokio::test(start_paused = true)]
async fn a_transaction_is_two_rounds_however_many_tables_it_has_and_after_a_pause_too() {
    let round = MS * 40;
    let mut world = World::new(Profile::None, 1);
    world.policy.hedge = false;
    let (me, tables) = warm(&world, 16).await;
    world.slow_down(round);
    for (count, pause) in [(2, 1), (16, 1), (2, 20), (16, 20)] {
        sleep(Duration::from_secs(pause)).await;
        let began = Instant::now();
        me.append(&tables[..count]).await.unwrap();
        assert!(began.elapsed() < round * 5 / 2, "{count} tables took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_gets_its_note_within_seconds() {
    let world = World::new(Profile::S3, 1);
    let (_, tables) = warm(&world, 4).await;
    sleep(Duration::from_secs(3)).await;
    for table in tables {
        let head = world.process(Via::Direct).logs.log(table).refresh().await.unwrap();
        assert_eq!((head.state.undecided().count(), head.state.table.mark.version), (0, 1));
    }
}

/// 1,500 a second on three tables, over a network on which calls overtake each other. One in
/// `doomed_every` also has a table that is dropped. Gives the lake log's records and the longest wait.
async fn flood(seed: u64, doomed_every: usize) -> (Vec<Record>, Duration) {
    let world = World::new(Profile::S3, seed);
    let (me, tables) = warm(&world, 4).await;
    me.writer.drop_table("t3").await.unwrap();
    let (wires, env) = (world.wires.clone(), world.env());
    let _scatter = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            wires.delay(MS * (env.random() % 8) as u32);
            sleep(MS).await;
        }
    }));
    let transact = |number: usize| {
        let is_doomed = number % doomed_every == doomed_every - 1;
        let (me, chosen) = (me.clone(), tables[..3 + usize::from(is_doomed)].to_vec());
        tokio::spawn(async move {
            sleep(MS * number as u32 * 2 / 3).await;
            let began = Instant::now();
            match me.append(&chosen).await {
                Err(Error::NotFound(_)) if is_doomed => None,
                saved => Some((saved.unwrap().marks, began.elapsed())),
            }
        })
    };
    let saved = join_all((0..900).map(transact)).await;
    let mut saved = Vec::from_iter(saved.into_iter().filter_map(Result::unwrap));
    assert_eq!(saved.len(), 900 - 900 / doomed_every);
    saved.sort_by_key(|(marks, _)| marks[0].version);
    for ((marks, _), version) in saved.iter().zip(2..) {
        assert!(marks.iter().all(|it| (it.version, it.time) == (version, marks[0].time)));
    }

    let (lake, mut records) = (me.logs.lake(), Vec::new());
    for position in 1.. {
        let Some(segment) = lake.segment(position, Hedging::Normal).await.unwrap() else { break };
        records.extend(segment.records);
    }
    (records, saved.iter().map(|(_, wait)| *wait).max().unwrap())
}

#[test]
fn hundreds_at_once_neither_cross_nor_list_each_other() {
    for (seed, (records, longest)) in on_each_seed(1..7, |it| simulate(flood(it, usize::MAX))) {
        for record in records {
            match record {
                Record::Proposal(it) => assert!(it.ahead.len() <= 6, "seed {seed}: {it:?}"),
                Record::Verdict(it, _) => assert_ne!(it.ruling, Ruling::Abort, "seed {seed}"),
                _ => {}
            }
        }
        assert!(longest < MS * 600, "seed {seed}: one waited {longest:?}");
    }
}

#[test]
fn those_behind_an_aborted_one_wait_for_the_rest_and_are_not_aborted() {
    for (seed, (records, _)) in on_each_seed(1..7, |it| simulate(flood(it, 100))) {
        let is_abort =
            |it: &&Record| matches!(it, Record::Verdict(it, _) if it.ruling == Ruling::Abort);
        assert_eq!(records.iter().filter(is_abort).count(), 9, "seed {seed}");
    }
}
