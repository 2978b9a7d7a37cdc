//! Transactions on busy tables with no relay, in simulated time.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_format::{Error, Filter, Location, TableId, Version};
use ledgerline_kit::{Process, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// A commit that was saved.
#[derive(Clone, Copy)]
struct Done {
    at: Instant,
    wait: Duration,
    is_transaction: bool,
}

/// Each file whose commit was acknowledged, and where.
type Receipts = Arc<Mutex<Vec<(TableId, Version, Location)>>>;

/// 100 writers, who each commit about once a second to six tables. One commit in five is to several.
struct Crowd {
    world: World,
    tables: Arc<[TableId]>,
    writers: Vec<(Process, JoinHandle<()>)>,
    done: Arc<Mutex<Vec<Done>>>,
    receipts: Receipts,
}

impl Crowd {
    async fn start() -> Self {
        Self::with_seed(1).await
    }

    async fn with_seed(seed: u64) -> Self {
        let world = World::new(Profile::S3, seed);
        let founder = world.process(Via::Direct);
        let tables = (0..6).map(async |number| founder.create(&format!("t{number}")).await);
        let tables: Arc<[_]> = join_all(tables).await.into();
        let (done, receipts) = (Arc::<Mutex<_>>::default(), Receipts::default());
        let writers = Vec::from_iter((0..100).map(|_| {
            let me = world.process(Via::Inbox);
            (me.clone(), tokio::spawn(write(me, tables.clone(), done.clone(), receipts.clone())))
        }));
        Self { world, tables, writers, done, receipts }
    }

    /// What is saved in the next `span`.
    async fn watch(&self, span: Duration) -> Vec<Done> {
        self.done.lock().clear();
        sleep(span).await;
        assert!(self.writers.iter().all(|(_, writer)| !writer.is_finished()), "a commit failed");
        self.done.lock().clone()
    }

    /// Asserts that a new process finds each acknowledged file once, and at its version.
    async fn read_back(&self) {
        self.writers.iter().for_each(|(_, writer)| writer.abort());
        let (receipts, reader) = (self.receipts.lock().clone(), self.world.process(Via::Direct));
        for &table in self.tables.iter() {
            let view = reader.logs.view(table, Target::Latest).await.unwrap();
            let commits = view.commits_after(0).await.unwrap().try_concat().await.unwrap();
            let added = Vec::from_iter(commits.iter().map(|it| &it.change.add[0].location));
            let files = view.files(&Filter::ALL).await.unwrap();
            let live: HashSet<_> = files.iter().map(|live| &live.file.location).collect();
            assert_eq!([files.len(), live.len()], [added.len(); 2]);
            assert_eq!(live, added.iter().copied().collect());

            let own = Vec::from_iter(receipts.iter().filter(|(of, ..)| *of == table));
            for (_, version, file) in &own {
                assert_eq!(added.get(*version as usize - 1), Some(&file), "version {version}");
            }
            // Each writer may have been stopped with one commit under way.
            assert!(added.len() <= own.len() + self.writers.len());
        }
    }

    /// Stops the writer whose process has taken the most posts, and gives that process.
    fn take_coordinator(&mut self) -> Process {
        self.writers.sort_by_key(|(process, _)| process.router.inbox().stats().taken.load(Relaxed));
        let (process, writer) = self.writers.pop().unwrap();
        writer.abort();
        process
    }
}

async fn write(
    me: Process,
    tables: Arc<[TableId]>,
    done: Arc<Mutex<Vec<Done>>>,
    receipts: Receipts,
) {
    let env = me.logs.objects().env().clone();
    let any = || tables[env.random() as usize % tables.len()];
    loop {
        sleep(env.jitter(SECOND * 3 / 4)).await;
        let count = if env.random().is_multiple_of(5) { 4 } else { 1 };
        let chosen = Vec::from_iter(BTreeSet::from_iter((0..count).map(|_| any())));
        let began = Instant::now();
        let (mut edits, mut files) = (Vec::new(), Vec::new());
        for &table in &chosen {
            let change = me.staged(table).await;
            files.push((table, change.add[0].location.clone()));
            edits.push(edit(table, change));
        }
        let marks = me.writer.commit(edits).await.unwrap().marks;
        let saved = files.into_iter().zip(marks);
        receipts.lock().extend(saved.map(|((table, file), mark)| (table, mark.version, file)));
        let (at, is_transaction) = (Instant::now(), chosen.len() > 1);
        done.lock().push(Done { at, wait: at - began, is_transaction });
    }
}

fn longest_gap(done: &[Done]) -> Duration {
    done.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn transactions_on_busy_tables_take_under_a_second() {
    let crowd = Crowd::start().await;
    sleep(SECOND * 5).await;
    let done = crowd.watch(SECOND * 5).await;
    let waits = Vec::from_iter(done.iter().filter(|it| it.is_transaction).map(|it| it.wait));
    let slow = waits.iter().filter(|wait| **wait > SECOND).count();
    assert!(waits.len() > 50 && slow * 20 < waits.len(), "{slow} of {} were slow", waits.len());
}

#[test]
fn a_store_with_too_little_room_slows_the_writers_and_does_not_stop_them() {
    crate::meets_its_limit_on_every_seed(store_with_too_little_room);
}

async fn store_with_too_little_room(seed: u64) -> Result<(), String> {
    let crowd = Crowd::with_seed(seed).await;
    crowd.world.limit(1500.0);
    sleep(SECOND * 25).await;
    let saved = crowd.watch(SECOND * 10).await.len();
    crowd.read_back().await;
    if saved > 400 { Ok(()) } else { Err(format!("{saved} commits were saved")) }
}

#[tokio::test(start_paused = true)]
async fn another_writer_coordinates_when_the_coordinator_dies() {
    let mut crowd = Crowd::start().await;
    sleep(SECOND * 5).await;
    crowd.take_coordinator().bucket.set(|faults| faults.errors = 1.0);
    let gap = longest_gap(&crowd.watch(SECOND * 3).await);
    assert!(gap < SECOND * 3 / 2, "nothing was saved for {gap:?}");
    let slowest = crowd.watch(SECOND * 3).await.iter().map(|it| it.wait).max().unwrap();
    assert!(slowest < SECOND * 3 / 2, "one still waited {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_can_close_while_others_keep_it_busy() {
    let mut crowd = Crowd::start().await;
    sleep(SECOND * 5).await;
    let coordinator = crowd.take_coordinator();
    let (closed, done) =
        tokio::join!(timeout(SECOND * 4, coordinator.writer.close()), crowd.watch(SECOND * 4));
    assert!(closed.is_ok());
    assert!(longest_gap(&done) < SECOND * 3 / 2);
}

#[tokio::test(start_paused = true)]
async fn a_writer_hears_why_the_coordinator_could_not_save_its_transaction() {
    let crowd = Crowd::start().await;
    let me = crowd.world.process(Via::Inbox);
    let gone = me.create("gone").await;
    me.writer.drop_table("gone").await.unwrap();
    sleep(SECOND * 4).await;
    let result = timeout(SECOND * 3, me.append(&[crowd.tables[0], gone])).await.unwrap();
    assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_has_met_a_direct_writer_coordinates_its_transactions() {
    let world = World::new(Profile::S3, 1);
    let (loner, client) = (world.process(Via::Direct), world.process(Via::Relay));
    let tables = [loner.create("a").await, loner.create("b").await];
    let relay = world.start_relay("relay").await;
    for writer in [&client, &loner, &client] {
        writer.append(&tables).await.unwrap();
    }
    sleep(SECOND * 30).await;
    loner.append(&tables).await.unwrap();
    assert_eq!(relay.router().inbox().stats().coordinated.load(Relaxed), 1);

    sleep(SECOND * 90).await;
    loner.append(&tables).await.unwrap();
    assert_eq!(relay.router().inbox().stats().coordinated.load(Relaxed), 1, "it led for ever");
}

#[tokio::test(start_paused = true)]
async fn the_right_to_write_the_lakes_inbox_commits_to_no_table() {
    let crowd = Crowd::start().await;
    crowd.watch(SECOND * 5).await;
    for _ in 0..3 {
        let (me, mut edits) = (crowd.world.process(Via::Inbox), Vec::new());
        for &table in &crowd.tables[..2] {
            edits.push(edit(table, me.staged(table).await));
        }
        me.bucket.script(may_only_post);
        assert!(me.writer.commit(edits).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn the_right_to_write_the_lakes_inbox_is_no_right_to_its_log() {
    let crowd = Crowd::start().await;
    crowd.watch(SECOND * 5).await;
    for _ in 0..3 {
        let me = crowd.world.process(Via::Inbox);
        me.bucket.script(|verb, key| may_only_post(verb, key).filter(|_| key.starts_with("lake/")));
        assert!(me.writer.rename_table("t0", "taken").await.is_err(), "a known issue");
    }
}

fn may_only_post(verb: Verb, key: &str) -> Option<Fault> {
    let is_allowed = key.starts_with("lake/inbox/") || key.starts_with("lake/probes/");
    (verb != Verb::Get && !is_allowed).then_some(Fault::Rejected)
}
