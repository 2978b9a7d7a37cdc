//! A commit's date, when a process's clocks stand still or its looks at the store's are slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_bucket::{Env, Memory};
use ledgerline_format::{Action, Error, Fence};
use ledgerline_kit::{Process, World};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use tokio::time::sleep;

const CLOSE: Duration = Duration::from_secs(2);

/// A world, its store's clock, and the seconds by which that has left all the others behind.
fn leaping() -> (World, Env, Arc<AtomicU64>) {
    let (mut world, leap) = (World::new(Profile::S3, 1), Arc::new(AtomicU64::new(0)));
    let (env, seconds) = (world.env(), leap.clone());
    let store = Env::seeded(0, move || env.now() + Duration::from_secs(seconds.load(Relaxed)));
    world.memory = Arc::new(Memory::new(store.clone()));
    (world, store, leap)
}

#[tokio::test(start_paused = true)]
async fn a_relay_learns_from_a_writer_that_it_has_fallen_behind() {
    let (world, store, leap) = leaping();
    world.start_relay("a").await;
    let early = world.process(Via::Relay);
    let tables = [early.create("a").await, early.create("b").await];
    for (seconds, count) in [(20, 1), (200, 1), (400, 2)] {
        early.append(&tables).await.unwrap();
        sleep(CLOSE * 5).await;
        leap.store(seconds, Relaxed);
        let began = store.now();
        let saved = world.process(Via::Relay).append(&tables[..count]).await.unwrap();
        assert!(began.since(saved.marks[0].time) <= CLOSE, "after {seconds} s");
        sleep(CLOSE * 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_learns_from_what_it_reads_that_it_has_fallen_behind() {
    let (world, store, leap) = leaping();
    let writer = world.process(Via::Direct);
    let table = writer.create("t").await;
    sleep(CLOSE * 5).await;
    leap.store(200, Relaxed);
    world.process(Via::Direct).append(&[table]).await.unwrap();

    writer.logs.view(table, Target::Latest).await.unwrap();
    writer.append(&[table]).await.unwrap();
    assert!(store.now().since(writer.logs.objects().now()) <= CLOSE);
}

/// Holds up the replies to a process's looks at the store's clock, for so long from now.
fn slow_looks(process: &Process, span: Duration) {
    let until = tokio::time::Instant::now() + span;
    process.bucket.script(move |verb, key| {
        let is_slow = verb == Verb::Put && key.contains("/probes/");
        (is_slow && tokio::time::Instant::now() < until).then_some(Fault::SlowReply(CLOSE * 10))
    });
}

#[tokio::test(start_paused = true)]
async fn two_slow_looks_do_not_date_a_commit_early() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    sleep(CLOSE * 100).await;
    let me = world.process(Via::Direct);
    slow_looks(&me, CLOSE * 19);
    me.logs.objects().prepare_to_write().await.unwrap();
    let began = world.env().now();
    let saved = me.append(&[table]).await.unwrap();
    assert!(began.since(saved.marks[0].time) <= CLOSE, "{:?}", began.since(saved.marks[0].time));
}

#[tokio::test(start_paused = true)]
async fn slow_looks_stop_only_a_process_that_never_had_a_quick_one() {
    let world = World::new(Profile::S3, 1);
    let (old, new) = (world.process(Via::Direct), world.process(Via::Direct));
    let table = old.create("t").await;
    sleep(Duration::from_hours(2)).await;
    slow_looks(&old, Duration::from_hours(1));
    slow_looks(&new, Duration::from_hours(1));
    assert!(matches!(new.append(&[table]).await, Err(Error::Unavailable(_))));
    let saved = old.append(&[table]).await.unwrap();
    assert!(world.env().now().since(saved.marks[0].time) <= CLOSE);
}

#[tokio::test(start_paused = true)]
async fn a_claim_is_remembered_though_every_date_that_its_writer_reads_is_a_year_behind() {
    let world = World::new(Profile::S3, 1);
    world.start_relay("relay").await;
    let (me, other) = (world.process(Via::Relay), world.process(Via::Direct));
    let table = other.create("t").await;
    let stamp = other.logs.objects().now() - CLOSE;
    let fence = Action::Fence(Fence { stamp, revision: Some(0), ..Fence::default() });
    other.writer.record(table.into(), fence).await.unwrap().unwrap();

    me.bucket.script(|verb, _| (verb == Verb::Get).then_some(Fault::Misdated(-365 * 86_400)));
    let claim = Action::Claim { name: "job".to_owned(), epoch: 1 };
    let read = async { Err::<(), _>(Error::Unavailable("no bucket".to_owned())) };
    let result = me.writer.commit_record_then(table.into(), claim, read).await;
    let Err(Error::CommitUnknown(id)) = result else { panic!("{result:?}") };
    assert!(other.writer.resolve(id).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_new_writer_that_is_told_last_years_date_can_still_resolve_its_commits() {
    let world = World::new(Profile::S3, 1);
    let table = world.process(Via::Direct).create("t").await;
    world.start_relay("a").await;
    let writer = world.process(Via::Relay);
    writer.bucket.script(|_, _| Some(Fault::Misdated(-365 * 86_400)));
    let saved = writer.append(&[table]).await.unwrap();
    assert!(saved.marks[0].time.since(saved.id.request.stamp) <= CLOSE);
}
