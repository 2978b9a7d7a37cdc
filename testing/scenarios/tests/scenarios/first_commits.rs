//! What a handle's first commit to a table costs its relay, in calls and in requests.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, TableId, layout};
use ledgerline_kit::{Process, World};
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::load::{Load, Mix, SECOND};
use crate::{at_most, meets_its_limit_on, meets_its_limit_on_every_seed};

async fn open_and_append(me: &Process) {
    me.append(&[me.writer.table_id("t").await.unwrap()]).await.unwrap();
}

/// A table that its relay has written with the credentials that all share, and that has rested since.
/// Its bookmark is behind its last receipt.
async fn rested(seed: u64) -> (World, TableId) {
    let mut world = World::new(Profile::S3, seed).dating_replies();
    (world.policy.hedge, world.faults.credential) = (false, Some(7));
    let owner = world.process(Via::Direct);
    let table = owner.create("t").await;
    owner.writer.close().await;
    world.start_relay("a").await;
    sleep(SECOND * 2).await;
    open_and_append(&world.newcomer()).await;
    sleep(SECOND * 10).await;
    (world, table)
}

#[test]
fn a_new_handle_calls_once_for_the_name_once_to_open_and_once_to_commit() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, _) = rested(seed).await;
        let calls = || world.wires.reads.load(Relaxed) + world.wires.calls.load(Relaxed);
        let before = calls();
        open_and_append(&world.newcomer()).await;
        sleep(SECOND).await;
        at_most(3, calls() - before, "calls")
    });
}

#[test]
fn after_a_rest_its_relay_gets_no_receipt_of_its_own() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = rested(seed).await;
        let receipts = world.count_keys(Some(Verb::Get), format!("{table}/ends/"));
        open_and_append(&world.newcomer()).await;
        at_most(1, receipts.load(Relaxed), "gets of receipts")
    });
}

#[test]
fn nor_does_it_describe_a_table_that_was_rolled_back_meanwhile() {
    meets_its_limit_on_every_seed(async |seed| {
        let (world, table) = rested(seed).await;
        let log = world.wires.relay("a").writer().logs().log(table);
        let last = log.cached().unwrap().state.position;
        let keys = [layout::segment(table.into(), last), layout::receipt(table.into(), last)];
        world.process(Via::Direct).logs.objects().delete(&keys).await.unwrap();
        let me = world.newcomer();
        me.logs.describe(table).await.unwrap();
        assert!(me.logs.has_read(table), "it did not go by the bucket");
        assert!(matches!(me.append(&[table]).await, Err(Error::Corrupt { .. })));
        Ok(())
    });
}

#[test]
fn opening_a_table_waits_for_no_permit() {
    meets_its_limit_on_every_seed(async |seed| {
        let (mut world, table) = rested(seed).await;
        world.faults.credential = Some(8);
        let other = world.process(Via::Direct).create("other").await;
        let me = world.newcomer();
        me.append(&[other]).await.unwrap();
        let puts = Arc::new(Mutex::new(0));
        let (seen, permits) = (puts.clone(), format!("{table}/permits/"));
        world.script(move |verb, key| {
            let is_permit = verb == Verb::Put && key.contains(&permits);
            *seen.lock() += u64::from(is_permit);
            is_permit.then_some(Fault::Stall(SECOND * 3 / 5))
        });
        timeout(SECOND / 2, me.writer.table_id("t")).await.unwrap().unwrap();
        assert_eq!(*puts.lock(), 1);
        me.append(&[table]).await.unwrap();
        let puts = *puts.lock();
        at_most(1, puts, "permits")
    });
}

#[test]
fn looks_for_lost_segments_do_not_follow_the_number_of_tables() {
    meets_its_limit_on(1..3, async |seed| {
        let mut world = World::new(Profile::S3, seed);
        world.policy.hedge = false;
        let load = Load::start(world, &["a"], Mix { writers: 20, tables: 300, width: 1, bytes: 0 });
        let load = load.await;
        load.offer(300.0, SECOND * 15).await;
        let gets = load.world.count_keys(Some(Verb::Get), "/log/".to_owned());
        load.offer(300.0, SECOND * 10).await;
        // Two hundred a second, and each table's last segment every four.
        at_most(2000 + 900, gets.load(Relaxed), "gets of segments")
    });
}
