//! Commits to a table that transactions have only read.

use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_commit::Edit;
use ledgerline_format::{TableId, Time};
use ledgerline_kit::{Process, World, edit};
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

use crate::{at_most, meets_its_limit_on_every_seed};

/// Two tables behind a relay, whose puts to the second are slow.
async fn lake(seed: u64) -> (World, TableId, TableId) {
    let world = World::new(Profile::S3, seed);
    world.start_relay("relay").await;
    let maker = world.process(Via::Auto);
    let (read, written) = (maker.create("read").await, maker.create("written").await);
    world.script(move |verb, key| {
        let is_slow = verb == Verb::Create && key.contains(&format!("{written}/log/"));
        is_slow.then_some(Fault::Stall(Duration::from_millis(300)))
    });
    (world, read, written)
}

/// The version of `read` at which it was checked, and its time.
async fn transact(me: &Process, read: TableId, written: TableId) -> (u64, Time) {
    let only_read = Edit { table: read, name: "read".to_owned(), change: None, basis: None };
    let edits = vec![only_read, edit(written, me.staged(written).await)];
    let marks = me.writer.commit(edits).await.unwrap().marks;
    (marks[0].version, marks[1].time)
}

#[test]
fn readers_that_always_overlap_let_a_commit_in_by_itself() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, read, written) = lake(seed).await;
        world.script(move |verb, key| {
            let is_slow = verb == Verb::Create && key.contains(&format!("{written}/log/"));
            is_slow.then_some(Fault::Stall(Duration::from_millis(100)))
        });
        for _ in 0..24 {
            let me = world.process(Via::Auto);
            tokio::spawn(async move {
                loop {
                    transact(&me, read, written).await;
                }
            });
            sleep(Duration::from_millis(130)).await;
        }
        let (me, mut times) = (world.process(Via::Auto), Vec::new());
        for _ in 0..11 {
            let began = Instant::now();
            me.append(&[read]).await.unwrap();
            times.push(began.elapsed().as_millis() as u64);
        }
        times.sort_unstable();
        // One that waits for a second has to come again as a transaction.
        at_most(900, times[5], "ms")
    });
}

#[test]
fn a_commit_is_dated_after_the_transactions_that_read_before_it_and_never_starves() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, read, written) = lake(seed).await;
        let (tell, checks) = std::sync::mpsc::channel();
        for _ in 0..if seed % 2 == 0 { 1 } else { 8 } {
            let (me, tell) = (world.process(Via::Auto), tell.clone());
            tokio::spawn(
                async move { while tell.send(transact(&me, read, written).await).is_ok() {} },
            );
            sleep(Duration::from_millis(170)).await;
        }
        let (me, mut times, mut longest) = (world.process(Via::Auto), Vec::new(), Duration::ZERO);
        for _ in 0..10 {
            let began = Instant::now();
            times.push(me.append(&[read]).await.unwrap().marks[0].time);
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(200)).await;
        }
        let followed =
            checks.try_iter().filter_map(|(at, time)| Some(time < *times.get(at as usize)?));
        let followed = Vec::from_iter(followed);
        assert!(followed.len() > 2 && !followed.contains(&false), "{followed:?}");
        at_most(4000, longest.as_millis() as u64, "ms")
    });
}
