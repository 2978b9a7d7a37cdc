//! What a proof of a right costs, how long it lasts, and what those do who cannot sign one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Bucket, Memory, Objects};
use ledgerline_format::{Error, TableId, layout};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::{Instant, sleep};

use crate::thin::{quiet_lake, version};
use crate::{at_most, meets_its_limit_on_every_seed};

const SECOND: Duration = Duration::from_secs(1);
const ROUND: Duration = Duration::from_millis(40);

async fn open_and_append(me: &Process) -> u64 {
    let table = me.writer.table_id("t").await.unwrap();
    me.append(&[table]).await.unwrap().marks[0].version
}

/// A lake whose every request takes one round, and whose tables its relays have just written.
async fn even_lake() -> (World, [TableId; 4]) {
    even_lake_with(Faults::default()).await
}

async fn even_lake_with(faults: Faults) -> (World, [TableId; 4]) {
    let mut world = World::new(Profile::None, 1).dating_replies();
    world.faults = faults;
    world.policy.hedge = false;
    world.start_relay("a").await;
    world.start_relay("b").await;
    sleep(SECOND).await;
    let (owner, mut tables) = (world.newcomer(), Vec::new());
    for name in ["t", "u", "v", "w"] {
        tables.push(owner.create(name).await);
    }
    let tables: [_; 4] = tables.try_into().unwrap();
    sleep(SECOND * 10).await;
    // So many newcomers write that the next is expected to.
    for _ in 0..5 {
        open_and_append(&world.newcomer()).await;
    }
    owner.append(&tables).await.unwrap();
    (world, tables)
}

async fn rounds<T>(world: &World, call: impl AsyncFnOnce(&Process) -> T) -> u32 {
    let me = world.newcomer();
    world.slow_down(ROUND);
    let began = Instant::now();
    call(&me).await;
    began.elapsed().div_duration_f64(ROUND).round() as u32
}

#[tokio::test(start_paused = true)]
async fn with_new_credentials_a_first_read_is_two_rounds_an_append_three_and_a_transaction_four() {
    let (world, tables) = even_lake().await;
    assert_eq!(rounds(&world, open_and_append).await, 3);
    assert_eq!(rounds(&world, version).await, 2);
    let (world, _) = even_lake().await;
    assert_eq!(rounds(&world, async |me| me.append(&tables).await.unwrap()).await, 4);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_may_have_tenants_costs_a_first_append_one_more_round_and_a_read_none() {
    let (world, _) = even_lake_with(Faults { has_tenants: true, ..Faults::default() }).await;
    assert_eq!((rounds(&world, open_and_append).await, rounds(&world, version).await), (4, 2));
}

#[tokio::test(start_paused = true)]
async fn after_a_rest_a_first_append_is_still_three_rounds_if_its_credentials_have_written() {
    let (mut world, tables) = even_lake().await;
    sleep(SECOND * 300).await;
    world.faults.credential = Some(7);
    world.newcomer().append(&tables[1..]).await.unwrap();
    for table in &tables[1..] {
        world.newcomer().append(&[*table]).await.unwrap();
    }
    assert_eq!(rounds(&world, open_and_append).await, 3);
}

#[test]
fn proofs_follow_credentials_and_not_handles() {
    meets_its_limit_on_every_seed(async |seed| {
        let (mut world, table) = quiet_lake(seed, false).await;
        world.faults.credential = Some(7);
        let crowd = Vec::from_iter((0..100).map(|_| world.newcomer()));
        let puts = world.count_keys(Some(Verb::Put), format!("{table}/permits/"));
        for _ in 0..9 {
            join_all(crowd.iter().map(open_and_append)).await;
            sleep(SECOND * 10).await;
        }
        at_most(2, puts.load(Relaxed), "permits in 90 s")
    });
}

#[tokio::test(start_paused = true)]
async fn a_steady_writer_waits_for_no_proof_and_is_refused_within_a_minute_of_its_revocation() {
    for cannot_sign in [false, true] {
        let (mut world, [table, ..]) = even_lake().await;
        world.faults.cannot_sign = cannot_sign;
        let me = world.process(Via::Relay);
        me.append(&[table]).await.unwrap();
        world.script(|_, key| key.contains("/permits/").then_some(Fault::Stall(SECOND)));
        for _ in 0..300 {
            let began = Instant::now();
            me.append(&[table]).await.unwrap();
            assert!(began.elapsed() < SECOND / 2);
            sleep(SECOND).await;
        }
        me.bucket.deny(move |verb, key| verb != Verb::Get && key.contains(&table.to_string()));
        let (revoked, mut last) = (Instant::now(), Duration::ZERO);
        let refusal = loop {
            match me.append(&[table]).await {
                Ok(_) => last = revoked.elapsed(),
                Err(error) => break error,
            }
            assert!(last < SECOND * 60);
            sleep(SECOND).await;
        };
        assert!(matches!(refusal, Error::Denied(_)), "{refusal:?} after {last:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_right_to_one_table_is_none_to_another_and_a_right_to_read_is_none_to_write() {
    let (world, [open, shut, read, _]) = even_lake().await;
    let me = world.process(Via::Relay);
    me.bucket.deny(move |verb, key| {
        key.contains(&shut.to_string()) || verb != Verb::Get && key.contains(&read.to_string())
    });
    let calls = world.wires.calls.load(Relaxed);
    for tables in [&[shut][..], &[read], &[open, read]] {
        assert!(matches!(me.append(tables).await, Err(Error::Denied(_))));
    }
    assert_eq!(world.wires.calls.load(Relaxed), calls, "a commit left the process");
    assert!(matches!(me.logs.view(shut, Target::Latest).await, Err(Error::Denied(_))));
    me.logs.view(read, Target::Latest).await.unwrap();
    assert!(!me.logs.has_read(read) || me.logs.log(read).cached().is_none());
    me.append(&[open]).await.unwrap();
}

#[test]
fn one_who_cannot_sign_reads_the_bucket_and_commits_through_relays() {
    meets_its_limit_on_every_seed(async |seed| {
        let (mut world, table) = quiet_lake(seed, true).await;
        let other = world.newcomer().create("other").await;
        world.faults.cannot_sign = true;
        let me = world.newcomer();
        assert_eq!((version(&me).await, open_and_append(&me).await), (3, 4));
        assert_eq!(me.append(&[table, other]).await.unwrap().marks[0].version, 5);
        assert_eq!(version(&me).await, 5);
        at_most(0, me.writer.stats().won.load(Relaxed), "segments of its own")
    });
}

#[tokio::test(start_paused = true)]
async fn a_table_with_no_bookmark_yet_is_read_through_its_relay() {
    let (world, [table, ..]) = even_lake().await;
    world.memory.delete(&[layout::bookmark(table.into())]).await.unwrap();
    let reader = world.newcomer();
    reader.bucket.script(|_, key| key.starts_with("tables/").then_some(Fault::Rejected));
    assert_eq!(version(&reader).await, 6);
}

#[tokio::test(start_paused = true)]
async fn a_writer_of_a_fresh_copy_commits_to_the_copy() {
    for cannot_sign in [false, true] {
        let (mut world, table) = quiet_lake(1, true).await;
        world.faults.credential = Some(7);
        let original = world.newcomer();
        original.append(&[table]).await.unwrap();
        let copy = Arc::new(Memory::new(world.env()));
        for listed in world.memory.list("", None).await.unwrap() {
            let object = world.memory.get(&listed.key, None).await.unwrap().unwrap();
            copy.put(&listed.key, object.bytes).await.unwrap();
        }
        let bucket = Faulty::new(copy, world.env(), Faults { cannot_sign, ..world.faults });
        let objects = Objects::new(bucket.clone(), world.env(), world.policy);
        let me = Process::new(objects, bucket, Via::Auto, Some(world.wires.clone()));
        assert_eq!((open_and_append(&me).await, open_and_append(&me).await), (5, 6));
        assert_eq!((version(&me).await, version(&original).await), (6, 4));
    }
}

#[tokio::test(start_paused = true)]
async fn permits_that_have_served_leave_the_bucket() {
    let (mut world, [table, ..]) = even_lake().await;
    world.faults.cannot_sign = true;
    world.newcomer().append(&[table]).await.unwrap();
    let folder = format!("{}/{}", layout::home(table.into()), layout::PERMITS);
    assert!(world.memory.list(&folder, None).await.unwrap().len() > 5);
    sleep(SECOND * 200).await;
    assert_eq!(world.memory.list(&folder, None).await.unwrap(), []);
}
