//! Transactions through relays: how many rounds one takes, and very many at once.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::Hedging;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{
    Action, Answer, Ending, Error, Features, Mark, Part, Record, Request, Ruling, TableId, Time,
    Transaction,
};
use ledgerline_kit::{Process, World, definition, edit, on_each_seed, simulate};
use ledgerline_relay::{Relay, Via};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

const MS: Duration = Duration::from_millis(1);

/// A writer beside two relays, and its tables, which all have had a transaction.
async fn warm(world: &World, tables: usize) -> (Process, Vec<TableId>, [Arc<Relay>; 2]) {
    let relays = [world.start_relay("a").await, world.start_relay("b").await];
    sleep(MS * 1000).await;
    let me = world.process(Via::Relay);
    let create = async |number| {
        me.writer.create_table(&format!("t{number}"), definition()).await.unwrap().id.table
    };
    let tables = join_all((0..tables).map(create)).await;
    me.append(&tables).await.unwrap();
    (me, tables, relays)
}

#[tokio::test(start_paused = true)]
async fn a_transaction_is_two_rounds_however_many_tables_it_has_and_after_a_pause_follows_its_looks()
 {
    let round = MS * 40;
    let mut world = World::new(Profile::None, 1);
    world.policy.hedge = false;
    let (me, tables, _) = warm(&world, 16).await;
    world.slow_down(round);
    // After 1 s the lake log is looked at for lost segments, and after 20 s each table's too.
    for (count, pause, looks) in [(2, 1, 1), (16, 1, 1), (2, 20, 2), (16, 20, 2)] {
        for (pause, most) in
            [(MS * 1000 * pause, round * looks + round * 5 / 2), (MS * 300, round * 5 / 2)]
        {
            sleep(pause).await;
            let began = Instant::now();
            me.append(&tables[..count]).await.unwrap();
            assert!(
                began.elapsed() < most,
                "{count} tables took {:?} after {pause:?}",
                began.elapsed()
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_gets_its_note_within_seconds() {
    let world = World::new(Profile::S3, 1);
    let (_, tables, _) = warm(&world, 4).await;
    sleep(Duration::from_secs(3)).await;
    for table in tables {
        let head = world.process(Via::Direct).logs.log(table).refresh().await.unwrap();
        assert_eq!((head.state.undecided().count(), head.state.table.mark.version), (0, 1));
    }
}

/// 1,500 transactions a second on two tables, with so many rows that those go up in packs, over a
/// network on which calls overtake each other.
struct Flood {
    count: usize,
    /// One in so many also has a table that is dropped.
    doomed_every: usize,
    /// So many of the first are shared out between both relays to coordinate.
    crossed: usize,
}

const PLAIN: Flood = Flood { count: 900, doomed_every: usize::MAX, crossed: 0 };

impl Flood {
    /// Checks that each is saved once. Gives the lake log's records, and the longest wait.
    async fn run(&self, seed: u64) -> (Vec<Record>, Duration) {
        let mut world = World::new(Profile::S3, seed);
        world.options.pack_bytes = 2000;
        let (me, tables, relays) = warm(&world, 3).await;
        me.writer.drop_table("t2").await.unwrap();
        let (wires, env) = (world.wires.clone(), world.env());
        let _scatter = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                wires.delay(MS * (env.random() % 8) as u32);
                sleep(MS).await;
            }
        }));
        let transact = |number: usize| {
            let is_doomed = number % self.doomed_every == self.doomed_every - 1;
            let (me, chosen) = (me.clone(), tables[..2 + usize::from(is_doomed)].to_vec());
            let coordinator = (number < self.crossed).then(|| relays[number % 2].clone());
            tokio::spawn(async move {
                sleep(MS * number as u32 * 2 / 3).await;
                let began = Instant::now();
                match transact(&me, &chosen, coordinator).await {
                    Err(Error::NotFound(_)) if is_doomed => None,
                    saved => Some((saved.unwrap(), began.elapsed())),
                }
            })
        };
        let saved = join_all((0..self.count).map(transact)).await;
        let mut saved = Vec::from_iter(saved.into_iter().filter_map(Result::unwrap));
        assert_eq!(saved.len(), self.count - self.count / self.doomed_every);
        saved.sort_by_key(|(marks, _)| marks[0].version);
        for ((marks, _), version) in saved.iter().zip(2..) {
            assert!(marks.iter().all(|it| (it.version, it.time) == (version, marks[0].time)));
        }

        (lake_records(&me).await, saved.iter().map(|(_, wait)| *wait).max().unwrap())
    }
}

async fn lake_records(me: &Process) -> Vec<Record> {
    let (lake, mut records) = (me.logs.lake(), Vec::new());
    for position in 1.. {
        let Some(found) = lake.segment(position, Hedging::Normal).await.unwrap() else { break };
        records.extend(found.records);
    }
    records
}

async fn edits(me: &Process, tables: &[TableId]) -> Vec<ledgerline_commit::Edit> {
    let mut edits = Vec::new();
    for &table in tables {
        let mut change = me.staged(table).await;
        change.add = vec![change.add[0].clone().enclosing(vec![0; 100].into())].into();
        edits.push(edit(table, change));
    }
    edits
}

fn by_hand(me: &Process, edits: Vec<ledgerline_commit::Edit>) -> Transaction {
    let writes = edits.into_iter().map(|it| (it.table, Action::Change(it.change.unwrap()), None));
    let (id, after, features) = (me.writer.new_txn().request, Time(0), Features::ALL);
    Transaction { id, writes: writes.collect(), naming: None, after, features }
}

async fn transact(
    me: &Process,
    tables: &[TableId],
    coordinator: Option<Arc<Relay>>,
) -> Result<Vec<Mark>, Error> {
    let edits = edits(me, tables).await;
    let Some(relay) = coordinator else { return Ok(me.writer.commit(edits).await?.marks) };
    match relay.writer().take_turn_to_coordinate(by_hand(me, edits)).await.await? {
        Some(Ending::Saved(marks)) => Ok(marks),
        other => panic!("{other:?}"),
    }
}

fn aborts(records: &[Record]) -> usize {
    let is_abort =
        |it: &&Record| matches!(it, Record::Verdict(it, _) if it.ruling == Ruling::Abort);
    records.iter().filter(is_abort).count()
}

#[test]
fn hundreds_at_once_neither_cross_nor_list_each_other() {
    for (seed, (records, longest)) in on_each_seed(1..7, |it| simulate(PLAIN.run(it))) {
        let is_long = |it: &Record| matches!(it, Record::Proposal(it) if it.ahead.len() > 4);
        assert_eq!((aborts(&records), records.iter().any(is_long)), (0, false), "seed {seed}");
        assert!(longest < MS * 600, "seed {seed}: one waited {longest:?}");
    }
}

#[test]
fn those_behind_an_aborted_one_wait_for_the_rest_and_are_not_aborted() {
    let flood = Flood { doomed_every: 100, ..PLAIN };
    for (seed, (records, _)) in on_each_seed(1..7, |it| simulate(flood.run(it))) {
        assert_eq!(aborts(&records), 9, "seed {seed}");
    }
}

/// A writer sends a transaction again when it has lost its call, or its staged rows.
#[test]
fn one_that_comes_again_lets_none_overtake_those_that_wait_for_their_packs() {
    let run = async |seed| {
        let mut world = World::new(Profile::S3, seed);
        world.options.pack_bytes = 2000;
        let (me, tables, [relay, _]) = warm(&world, 2).await;
        let send = async |number: u32| {
            sleep(MS * number).await;
            let txn = by_hand(&me, edits(&me, &tables).await);
            for _ in 0..1 + u32::from(number.is_multiple_of(20)) {
                let ending = relay.writer().take_turn_to_coordinate(txn.clone()).await.await;
                assert!(matches!(ending, Ok(Some(Ending::Saved(_)))), "{ending:?}");
            }
        };
        join_all((0..900).map(send)).await;
        aborts(&lake_records(&me).await)
    };
    for (seed, aborts) in on_each_seed(1..5, |it| simulate(run(it))) {
        assert_eq!(aborts, 0, "seed {seed}");
    }
}

/// A coordinator saves one part of a transaction, and dies. Its successor is first sent another, which
/// comes behind that part and so waits for its verdict. Only the second that it is sent has an open part.
#[test]
fn one_that_a_dead_coordinator_began_does_not_wait_for_another_that_waits_for_it() {
    crate::meets_its_limit_on(1..9, async |seed| {
        let mut world = World::new(Profile::S3, seed);
        world.options.opens_among = 2;
        let (me, tables, [relay, _]) = warm(&world, 3).await;
        let (shared, quiet, busy) = (tables[0], tables[1], tables[2]);
        let stream = me.clone();
        tokio::spawn(crate::load::at_rate(120.0, MS * 10_000, move |_| {
            let me = stream.clone();
            async move { drop(me.append(&[busy]).await.unwrap()) }
        }));
        sleep(MS * 3000).await;
        let begun = by_hand(&me, edits(&me, &[shared, busy]).await);
        let other = by_hand(&me, edits(&me, &[shared, quiet]).await);
        let part = Part { tables: [shared, busy].into(), ..Part::default() };
        let write = Request::Write(begun.write(begun.writes[0].1.clone(), None, Some(part)));
        assert!(matches!(me.writer.ask(shared.into(), write).await, Ok(Answer::Placed(_))));

        let version = async |txn, delay| {
            sleep(delay).await;
            match relay.writer().take_turn_to_coordinate(txn).await.await {
                Ok(Some(Ending::Saved(marks))) => marks[0].version,
                other => panic!("{other:?}"),
            }
        };
        let began = Instant::now();
        let (later, earlier) = futures::join!(version(other, MS), version(begun, MS * 20));
        crate::at_most(1000, began.elapsed().as_millis() as u64, "ms")?;
        crate::at_most(0, aborts(&lake_records(&me).await) as u64, "attempts were aborted")?;
        assert_eq!((earlier, later), (2, 3));
        Ok(())
    });
}

#[test]
fn a_spell_with_two_coordinators_is_soon_over() {
    let flood = Flood { count: 1500, crossed: 750, ..PLAIN };
    let runs = on_each_seed(1..7, |it| simulate(flood.run(it)));
    let runs = Vec::from_iter(runs.iter().map(|(_, (records, wait))| (aborts(records), *wait)));
    assert!(runs.iter().all(|(_, wait)| *wait < MS * 4000), "{runs:?}");
    assert!(runs.iter().filter(|(aborts, _)| *aborts > 100).count() >= 3, "few crossed: {runs:?}");
}
