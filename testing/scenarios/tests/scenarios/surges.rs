//! A relay that is offered twice what it can do.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_commit::Edit;
use ledgerline_format::{Action, Basis, Change, FileId, Operation, Reservation, TableId, Version};
use ledgerline_kit::{Process, World, edit, on_each_seed, simulate};
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const SECOND: Duration = Duration::from_secs(1);
/// The relay's requests to the bucket, which stand for its CPU.
const REQUESTS_A_SECOND: f64 = 1500.0;
const TABLES: usize = 3000;

struct Lake {
    writers: Vec<Process>,
    tables: Vec<TableId>,
    /// When each commit was due, and when it was saved.
    saved: Mutex<Vec<(Instant, Instant)>>,
}

impl Lake {
    async fn start(seed: u64) -> Arc<Self> {
        let world = World::new(Profile::Express, seed);
        let founder = world.process(Via::Direct);
        let names = (0..TABLES).map(|number| format!("t{number}"));
        let tables = join_all(names.map(async |name| founder.create(&name).await)).await;
        founder.writer.close().await;
        world.start_relay("a").await;
        world.limit(REQUESTS_A_SECOND);
        let writers = Vec::from_iter((0..200).map(|_| world.process(Via::Auto)));
        Arc::new(Self { writers, tables, saved: Mutex::default() })
    }

    async fn append(self: Arc<Self>, number: usize) {
        let (me, due) = (&self.writers[number % self.writers.len()], Instant::now());
        let table = self.tables[me.logs.objects().env().random() as usize % TABLES];
        if me.append(&[table]).await.is_ok() {
            self.saved.lock().push((due, Instant::now()));
        }
    }

    /// Starts so many commits a second for so long, whatever becomes of them.
    async fn offer(self: &Arc<Self>, rate: f64, span: Duration) {
        let began = Instant::now();
        for number in 0..(rate * span.as_secs_f64()) as usize {
            sleep_until(began + SECOND.mul_f64(number as f64 / rate)).await;
            tokio::spawn(self.clone().append(number));
        }
    }

    /// Does some work, during which under an eighth of the commits that were waiting may be saved.
    async fn ahead_of_the_backlog<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let (waiting, before) = (Arc::strong_count(self) - 1, self.saved.lock().len());
        let done = work.await;
        let first = self.saved.lock().len() - before;
        assert!(first < waiting / 8, "{first} commits went first, when {waiting} were waiting");
        done
    }

    /// The commits saved in a second, over the last `span`.
    fn rate(&self, span: Duration) -> f64 {
        let saved = self.saved.lock().iter().filter(|(_, at)| at.elapsed() < span).count();
        saved as f64 / span.as_secs_f64()
    }
}

#[test]
fn a_relay_offered_twice_its_rate_keeps_that_rate_and_is_soon_normal() {
    on_each_seed(1..4, |seed| simulate(surge(seed)));
}

async fn surge(seed: u64) {
    let lake = Lake::start(seed).await;
    // Callers that each wait for their last commit keep it busy, and cannot overload it.
    let end = Instant::now() + SECOND * 5;
    let keep_busy = async |number| {
        while Instant::now() < end {
            lake.clone().append(number).await;
        }
    };
    join_all((0..100).map(keep_busy)).await;
    let most = lake.rate(SECOND * 4);

    lake.offer(most * 2.0, SECOND * 6).await;
    let kept = lake.rate(SECOND * 4);
    assert!(kept >= most * 0.9, "seed {seed}: it saved {kept} a second, and {most} before");

    lake.offer(most / 4.0, SECOND * 10).await;
    let normal = Instant::now();
    lake.offer(most / 4.0, SECOND).await;
    sleep(SECOND).await;
    let prompt = |(due, at): &&(Instant, Instant)| *due >= normal && *at - *due < SECOND / 3;
    let prompt = lake.saved.lock().iter().filter(prompt).count();
    assert!(prompt >= (most / 4.0) as usize, "seed {seed}: later commits were slow");

    let strayed = |me: &Process| {
        let stats = me.writer.stats();
        stats.won.load(Relaxed) + stats.lost.load(Relaxed)
    };
    assert_eq!(lake.writers.iter().map(strayed).sum::<u64>(), 0, "writers raced the relay");
}

#[test]
fn resolves_and_the_reservations_of_chores_go_ahead_of_a_backlog() {
    on_each_seed(1..3, |seed| simulate(upkeep_in_a_surge(seed)));
}

async fn upkeep_in_a_surge(seed: u64) {
    let lake = Lake::start(seed).await;
    let (me, table) = (&lake.writers[0], lake.tables[0]);
    let mut version = me.append(&[table]).await.unwrap().marks[0].version;
    let upkeep = async {
        sleep(SECOND * 4).await;
        for _ in 0..4 {
            let (files, seen) = ([FileId::MAX].into(), Version::MAX);
            let chore = Reservation { id: 1, files, seen, lock: None, throttle: None };
            let reserve = me.writer.record(table.into(), Action::Reserve(chore));
            lake.ahead_of_the_backlog(reserve).await.unwrap().unwrap();

            let (operation, resolves) = (Operation::Resolve, Some(version));
            let resolve = edit(table, Change { operation, resolves, ..Change::default() });
            let basis = Some(Basis { version, read: None, seen: None });
            let resolve = me.writer.commit(vec![Edit { basis, ..resolve }]);
            version = lake.ahead_of_the_backlog(resolve).await.unwrap().marks[0].version;
        }
    };
    tokio::select! {
        biased;
        () = upkeep => {}
        () = lake.offer(REQUESTS_A_SECOND, SECOND * 40) => panic!("upkeep outlasted the surge"),
    }
}
