//! What the guard against lost segments costs, and what a process with no relay asks of the bucket.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Faulty, Profile, Verb};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{Filter, TableId, layout};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::{Router, Via};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{at_most, meets_its_limit_on_every_seed};

type Trace = Arc<Mutex<Vec<(Instant, Verb, String)>>>;

fn trace(bucket: &Faulty) -> Trace {
    let trace = Trace::default();
    let seen = trace.clone();
    bucket.script(move |verb, key| {
        seen.lock().push((Instant::now(), verb, key.to_owned()));
        None
    });
    trace
}

fn count(trace: &Trace) -> u64 {
    trace.lock().len() as u64
}

fn unhedged(seed: u64) -> World {
    let mut world = World::new(Profile::S3, seed).dating_replies();
    world.policy.hedge = false;
    world
}

/// A process that commits as a relay does.
fn server(world: &World) -> Process {
    let me = world.process(Via::Direct);
    let router = Router::new(me.logs.objects().clone(), Via::Direct, None);
    let options = Options { is_server: true, ..Options::default() };
    Process { writer: Writer::new(me.logs.clone(), router.clone(), options), router, ..me }
}

/// The table "t", as a maintainer leaves one that has gone quiet: at most five segments follow the
/// newest checkpoint, if it has any.
async fn quiet_table(world: &World, has_checkpoint: bool) -> TableId {
    let owner = world.process(Via::Direct);
    let table = owner.create("t").await;
    if has_checkpoint {
        for _ in 0..20 {
            owner.append(&[table]).await.unwrap();
        }
        let log = owner.logs.log(table);
        owner.writer.checkpoint(&log, &log.refresh().await.unwrap()).await.unwrap();
    }
    for _ in 0..3 + u32::from(has_checkpoint) {
        owner.append(&[table]).await.unwrap();
    }
    owner.writer.close().await;
    sleep(Duration::from_mins(5)).await;
    table
}

async fn open_and_plan(reader: &Process) {
    let view = reader.writer.view_named("t", Target::Latest).await.unwrap();
    assert_eq!(view.files(&Filter::ALL).await.unwrap().len() as u64, view.mark.version);
}

#[test]
fn with_no_relay_a_cold_read_of_a_quiet_table_takes_15_requests_and_an_append_25() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = unhedged(seed);
        let table = quiet_table(&world, seed % 2 == 0).await;
        let [reader, writer] = [(); 2].map(|()| world.newcomer());
        let [read, written] = [&reader, &writer].map(|it| trace(&it.bucket));
        open_and_plan(&reader).await;
        assert_eq!(writer.writer.table_id("t").await, Ok(table));
        writer.append(&[table]).await.unwrap();
        writer.writer.close().await;
        at_most(15, count(&read), "requests for a read")?;
        at_most(25, count(&written), "requests for an append")
    });
}

#[test]
fn and_a_cold_read_of_a_busy_one_45() {
    meets_its_limit_on_every_seed(async |seed| {
        let mut world = World::new(Profile::S3, seed).dating_replies();
        let relay = server(&world);
        let definition = ledgerline_kit::definition();
        let table = relay.writer.create_table("t", definition).await.unwrap().id.table;
        for _ in 0..4 {
            let relay = relay.clone();
            tokio::spawn(async move { while relay.append(&[table]).await.is_ok() {} });
        }
        sleep(Duration::from_secs(4)).await;
        world.policy.hedge = false;
        let mut counts = Vec::new();
        for _ in 0..8 {
            let reader = world.newcomer();
            let read = trace(&reader.bucket);
            open_and_plan(&reader).await;
            counts.push(count(&read));
        }
        at_most(45, counts.into_iter().max().unwrap(), "requests")
    });
}

#[tokio::test(start_paused = true)]
async fn a_first_snapshot_of_200_quiet_tables_takes_twelve_requests_for_each() {
    let world = unhedged(1);
    let owner = world.process(Via::Direct);
    for number in 0..200 {
        let table = owner.create(&format!("t{number}")).await;
        owner.append(&[table]).await.unwrap();
    }
    sleep(Duration::from_mins(5)).await;
    let reader = world.newcomer();
    assert_eq!(reader.logs.snapshot(None, None).await.unwrap().len(), 200);
    let gets = reader.bucket.take_counts().gets;
    assert!(gets <= 200 * 12, "{gets} gets");
}

#[test]
fn a_busy_log_gets_a_receipt_in_four_seconds_and_no_key_is_overwritten_twice_in_one() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = unhedged(seed);
        let (me, table) = (server(&world), quiet_table(&world, true).await);
        let (trace, end) = (trace(&me.bucket), Instant::now() + Duration::from_secs(12));
        while Instant::now() < end {
            me.append(&[table]).await.unwrap();
        }
        let (mut overwritten, mut guards) = (BTreeMap::new(), 0);
        for (at, verb, key) in trace.lock().iter() {
            guards += u64::from(key.contains("/end"));
            if *verb == Verb::Put
                && let Some(last) = overwritten.insert(key.clone(), *at)
            {
                assert!(*at - last >= Duration::from_secs(1), "{key} after {:?}", *at - last);
            }
        }
        assert!(overwritten.contains_key(&layout::hint(table.into())));
        // Each four seconds: a receipt, a get and a put of the bookmark, and a look of three gets.
        at_most(2 + 3 * 6 + 2, guards, "requests for the guard")
    });
}

#[test]
fn a_servers_commit_is_its_put_alone_and_after_a_long_rest_follows_one_round_of_gets() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = unhedged(seed);
        let (me, table) = (server(&world), quiet_table(&world, false).await);
        me.append(&[table]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let trace = trace(&me.bucket);
        me.append(&[table]).await.unwrap();
        at_most(1, count(&trace), "requests for a warm commit")?;

        sleep(Duration::from_mins(3)).await;
        let (change, began) = (me.staged(table).await, Instant::now());
        let segments = me.logs.log(table).last_seen().unwrap().state.position;
        trace.lock().clear();
        me.writer.commit(vec![ledgerline_kit::edit(table, change)]).await.unwrap();
        let trace = trace.lock();
        let times = |of_rechecks: bool| {
            let of_table = trace.iter().filter(|it| it.2.starts_with("tables/"));
            let chosen =
                of_table.filter(|it| (it.1 == Verb::Get && it.2.contains("/log/")) == of_rechecks);
            Vec::from_iter(chosen.map(|it| it.0))
        };
        let (rechecks, of_table) = (times(true), times(false));
        assert_eq!(rechecks, vec![rechecks[0]; segments as usize]);
        at_most(3, of_table.len() as u64, "requests after a rest")?;
        assert!(of_table.iter().all(|at| *at == of_table[0] && *at >= began));
        Ok(())
    });
}

#[test]
fn a_server_opens_a_log_once_for_a_reader_and_a_commit_together() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = unhedged(seed);
        let (me, table) = (server(&world), quiet_table(&world, true).await);
        let (log, change, trace) = (me.logs.log(table), me.staged(table).await, trace(&me.bucket));
        let commit = me.writer.commit(vec![ledgerline_kit::edit(table, change)]);
        let (read, saved) = tokio::join!(log.refresh(), commit);
        read.and(saved).unwrap();
        let roots = trace.lock().iter().filter(|it| it.2.contains("/checkpoints/")).count();
        at_most(1, roots as u64, "reads of the root")
    });
}

#[test]
fn a_warm_writer_with_no_relay_waits_little_longer_than_its_put() {
    meets_its_limit_on_every_seed(async |seed| {
        let world = World::new(Profile::S3, seed);
        let me = world.process(Via::Auto);
        let (table, mut waits) = (me.create("t").await, Vec::new());
        for _ in 0..1000 {
            sleep(Duration::from_millis(300)).await;
            let began = Instant::now();
            me.append(&[table]).await.unwrap();
            waits.push(began.elapsed().as_millis() as u64);
        }
        waits.sort_unstable();
        // The profile's median put takes 40 ms.
        at_most(50, waits[500], "ms at the median")
    });
}
