//! Transactions that others overtake in the middle of their commits.

use std::time::Duration;

use ledgerline::{Error, OnConflict, Reason, Transaction};
use ledgerline_bucket::testing::{Fault, Verb};
use tokio::time::sleep;

use super::subscribe::places::{during, paused_at};
use super::*;

const CLAIM: Duration = Duration::from_millis(100);

async fn read_a_and_write_b(lake: &Lake, isolation: Isolation) -> Transaction {
    let transaction = lake.transaction(isolation);
    pairs(&transaction.table("a").await.unwrap().scan(None, None).await.unwrap()).await;
    transaction.table("b").await.unwrap().append(rows(&[(1, 1)])).await.unwrap();
    transaction
}

#[tokio::test(start_paused = true)]
async fn a_rename_refuses_a_serializable_read() {
    let world = World::new(1);
    let (a, b) = (world.table("a", &[&[(1, 1)]]).await, world.table("b", &[]).await);
    let slow = read_a_and_write_b(&paused_at(&world, &a), Isolation::Serializable).await;
    let rename = async { a.lake().writer().rename_table("a", "z").await.unwrap() };
    let result = during(slow.commit(), rename).await;
    assert!(matches!(result, Err(Error::Conflict { reason: Reason::Definition, .. })));
    assert_eq!(latest(&b).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_table_that_becomes_serializable_during_a_commit_does_so_after_it() {
    let world = World::new(2);
    let (a, b) = (world.table("a", &[&[(1, 1)]]).await, world.table("b", &[]).await);
    let slow = read_a_and_write_b(&paused_at(&world, &b), Isolation::WriteSerializable).await;
    let raise = async {
        let isolation = Some(Isolation::Serializable);
        a.configure(None, None, isolation, [].into()).await.unwrap();
        a.append(rows(&[(2, 2)])).await.unwrap();
    };
    during(slow.commit(), raise).await.unwrap();
    assert_eq!(latest(&b).await, [(1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_yield_takes_no_half_of_a_write_that_comes_after_its_last_pass() {
    for (yielded, step) in (0..20).flat_map(|step| [("a", step), ("b", step)]) {
        let world = World::new(3);
        let mut tables = Vec::new();
        for name in ["a", "b", "c"] {
            tables.push(world.table(name, &[&[(1, 0)]]).await);
        }
        let upsert = async |names: [&str; 2], kg| {
            let rival = world.lake().transaction(Isolation::default());
            for name in names {
                rival.table(name).await.unwrap().upsert(rows(&[(1, kg)])).await.unwrap();
            }
            rival.commit().await.unwrap();
        };
        let (slow, c) = (with_slow_claims(&world), &tables[2]);
        let job = slow.transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
        job.table("a").await.unwrap().update(set("kg", "7"), None).await.unwrap();
        for name in ["b", "c"] {
            job.table(name).await.unwrap().upsert(rows(&[(1, 7)])).await.unwrap();
        }
        upsert(["a", "b"], 8).await;
        let later = async {
            sleep(CLAIM * step / 2).await;
            upsert([yielded, "c"], 9).await;
        };
        tokio::join!(Box::pin(job.commit()), Box::pin(later)).0.unwrap();
        assert_eq!(latest(c).await, [(1, 9)], "{yielded} at step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_yield_comes_first_in_a_table_that_it_has_not_read() {
    let world = World::new(1);
    let read = world.table("t", &[&[(1, 10)]]).await;
    world.table("other", &[]).await;
    let unread = read.lake().table("other").await.unwrap();
    let job = read.lake().transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
    job.join(&read).unwrap().update(set("kg", "kg + 1"), None).await.unwrap();
    job.join(&unread).unwrap().upsert(rows(&[(1, 11), (2, 22)])).await.unwrap();
    for table in [&read, &unread] {
        table.upsert(rows(&[(1, 0)])).await.unwrap();
    }
    assert_eq!(job.commit().await.unwrap()["other"].keys_dropped, 1);
    assert_eq!(latest(&unread).await, [(1, 0), (2, 22)]);
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_does_not_put_a_yield_between_two_writes_of_one_process() {
    for (dated_ahead, is_saved) in [("other", true), ("read", true), ("b", false)] {
        let world = World::new(1);
        let mut stream = Vec::new();
        for name in ["read", "a", "b", "other"] {
            world.table(name, &[&[(1, 10)]]).await;
        }
        sleep(CLAIM).await;
        let lake = world.lake();
        for name in ["read", "a"] {
            stream.push(lake.table(name).await.unwrap());
        }
        let env = world.env.clone();
        let env = Env::seeded(2, move || env.now() + Duration::from_millis(1900));
        let fast = World { bucket: world.bucket.clone(), env }.lake();
        fast.table(dated_ahead).await.unwrap().append(rows(&[(5, 0)])).await.unwrap();

        let job = world.lake().transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
        job.open(&["read", "a", "b", "other"].map(String::from)).await;
        job.table("read").await.unwrap().update(set("kg", "7"), None).await.unwrap();
        for name in ["a", "b"] {
            job.table(name).await.unwrap().upsert(rows(&[(1, 7)])).await.unwrap();
        }
        for table in &stream {
            table.upsert(rows(&[(1, 0)])).await.unwrap();
        }
        assert_eq!(job.commit().await.is_ok(), is_saved, "{dated_ahead}");
        assert_eq!(latest(&stream[1]).await, [(1, 0)], "{dated_ahead}");
    }
}

/// A job that opens `late` only after it has read `read`, and yields to `rival` there. Gives the rows of `late`.
async fn yield_with_a_late_table(world: &World, rival: impl AsyncFnOnce()) -> Vec<(i64, i64)> {
    let job = world.lake().transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
    job.open(&["read", "other"].map(String::from)).await;
    job.table("read").await.unwrap().update(set("kg", "7"), None).await.unwrap();
    rival().await;
    job.table("late").await.unwrap().upsert(rows(&[(1, 7)])).await.unwrap();
    let result = job.commit().await;
    assert!(matches!(result, Ok(_) | Err(Error::Conflict { .. })), "{result:?}");
    latest(&world.lake().table("late").await.unwrap()).await
}

async fn world_with_a_late_table() -> World {
    let world = World::new(1);
    for name in ["read", "late", "other"] {
        world.table(name, &[&[(1, 10)]]).await;
    }
    sleep(CLAIM).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_fast_clock_does_not_put_a_yield_after_a_later_write_to_a_table_that_it_opened_late() {
    let world = world_with_a_late_table().await;
    let env = world.env.clone();
    let env = Env::seeded(2, move || env.now() + Duration::from_millis(1900));
    let fast = World { bucket: world.bucket.clone(), env }.lake();
    fast.table("other").await.unwrap().append(rows(&[(5, 0)])).await.unwrap();
    let stream = async || {
        let lake = world.lake();
        for name in ["read", "late"] {
            lake.table(name).await.unwrap().upsert(rows(&[(1, 0)])).await.unwrap();
            sleep(CLAIM).await;
        }
    };
    assert_eq!(yield_with_a_late_table(&world, stream).await, [(1, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_yield_does_not_follow_half_of_a_transaction_in_a_table_that_it_opened_late() {
    let world = world_with_a_late_table().await;
    let both = async || {
        let rival = world.lake().transaction(Isolation::default());
        for name in ["read", "late"] {
            rival.table(name).await.unwrap().upsert(rows(&[(1, 0)])).await.unwrap();
        }
        rival.commit().await.unwrap();
    };
    assert_eq!(yield_with_a_late_table(&world, both).await, [(1, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_yield_is_refused_by_a_condition_that_its_new_rows_meet() {
    for (condition, is_saved) in [("kg = 21", false), ("kg > 50", true)] {
        let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
        let job = table.lake().transaction_with(Isolation::default(), OnConflict::Yield).unwrap();
        job.join(&table).unwrap().update(set("kg", "kg + 1"), None).await.unwrap();
        table.upsert(rows(&[(1, 0)])).await.unwrap();
        table.delete(sql(condition)).await.unwrap();
        assert_eq!(job.commit().await.is_ok(), is_saved, "{condition}");
    }
}

fn with_slow_claims(world: &World) -> Lake {
    let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    bucket.script(|verb, _| (verb == Verb::Create).then_some(Fault::Stall(CLAIM)));
    Lake::new(bucket, world.env.clone(), Options { hedge: false, ..Options::default() })
}
