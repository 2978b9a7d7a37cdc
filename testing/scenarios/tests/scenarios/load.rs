//! Commits and reads that are started on a schedule, whatever becomes of the earlier ones.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_format::{Error, TableId};
use ledgerline_kit::{Process, World, definition, edit};
use ledgerline_relay::Via;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

pub const SECOND: Duration = Duration::from_secs(1);

/// Who commits what.
#[derive(Clone, Copy)]
pub struct Mix {
    pub writers: usize,
    pub tables: usize,
    /// The tables of each commit, and the bytes that it adds to each.
    pub width: usize,
    pub bytes: usize,
}

pub struct Load {
    pub world: World,
    pub tables: Vec<TableId>,
    writers: Vec<Process>,
    mix: Mix,
    /// When each commit was due, and when it was saved.
    saved: Mutex<Vec<(Instant, Instant)>>,
    /// How many ended with an unknown outcome.
    pub unknown: AtomicU64,
}

/// Starts so many tasks a second for so long.
pub async fn at_rate<F>(rate: f64, span: Duration, task: impl Fn(usize) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let began = Instant::now();
    for number in 0..(rate * span.as_secs_f64()) as usize {
        sleep_until(began + SECOND.mul_f64(number as f64 / rate)).await;
        tokio::spawn(task(number));
    }
}

impl Load {
    /// Each writer has made one commit when this returns.
    pub async fn start(world: World, relays: &[&str], mix: Mix) -> Arc<Self> {
        let (founder, definition) = (world.process(Via::Direct).writer, definition());
        let create = async |number| {
            founder.create_table(&format!("t{number}"), definition.clone()).await.unwrap().id.table
        };
        let tables = join_all((0..mix.tables).map(create)).await;
        founder.close().await;
        for address in relays {
            world.start_relay(address).await;
        }
        sleep(SECOND).await;
        let writers = Vec::from_iter((0..mix.writers).map(|_| world.process(Via::Auto)));
        let (saved, unknown) = Default::default();
        let load = Arc::new(Self { world, tables, writers, mix, saved, unknown });
        join_all((0..mix.writers).map(|number| load.clone().commit(number))).await;
        load
    }

    async fn commit(self: Arc<Self>, number: usize) {
        let (me, due) = (&self.writers[number % self.mix.writers], Instant::now());
        let (env, mut edits) = (me.logs.objects().env(), Vec::new());
        let first = env.random() as usize % self.mix.tables;
        for &table in self.tables.iter().cycle().skip(first).take(self.mix.width) {
            let Ok(_) = me.writer.data_names(table).await else { return };
            let mut change = me.staged(table).await;
            if self.mix.bytes > 0 {
                let words = (0..self.mix.bytes / 8).map(|_| env.random().to_le_bytes());
                let rows = Bytes::from(Vec::from_iter(words).into_flattened());
                change.add = vec![change.add[0].clone().enclosing(rows)].into();
            }
            edits.push(edit(table, change));
        }
        match me.writer.commit(edits).await {
            Ok(_) => self.saved.lock().push((due, Instant::now())),
            Err(Error::CommitUnknown(_)) => drop(self.unknown.fetch_add(1, Relaxed)),
            Err(_) => {}
        }
    }

    /// Starts so many commits a second for so long.
    pub async fn offer(self: &Arc<Self>, rate: f64, span: Duration) {
        at_rate(rate, span, |number| self.clone().commit(number)).await;
    }

    /// The rate of so many callers who each wait for their last commit, and so overload nothing.
    pub async fn best_rate(self: &Arc<Self>, callers: usize) -> f64 {
        let end = Instant::now() + SECOND * 8;
        let keep_busy = async |number| {
            while Instant::now() < end {
                self.clone().commit(number).await;
            }
        };
        let rate = async {
            sleep_until(end).await;
            self.rate(SECOND * 5)
        };
        tokio::join!(join_all((0..callers).map(keep_busy)), rate).1
    }

    /// The commits saved in a second, over the last `span`.
    pub fn rate(&self, span: Duration) -> f64 {
        let saved = self.saved.lock().iter().filter(|(_, at)| at.elapsed() < span).count();
        saved as f64 / span.as_secs_f64()
    }

    /// Offers this rate for `span`. An error unless every one of those commits is saved `within`.
    pub async fn keeps_up(
        self: &Arc<Self>,
        rate: f64,
        span: Duration,
        within: Duration,
    ) -> Result<(), String> {
        let (began, offered) = (Instant::now(), (rate * span.as_secs_f64()) as usize);
        self.offer(rate, span).await;
        sleep(within).await;
        let is_prompt = |(due, at): &&(Instant, Instant)| *due >= began && *at - *due < within;
        let slow = offered.saturating_sub(self.saved.lock().iter().filter(is_prompt).count());
        crate::at_most(0, slow as u64, &format!("of {offered} commits took over {within:?}"))
    }

    /// Offers twice the `best` rate for 20 s. Four fifths of the best must be saved, and 30 s after
    /// the load has fallen, every commit must be saved within the `normal` time.
    pub async fn outlasts_a_surge(
        self: &Arc<Self>,
        best: f64,
        normal: Duration,
    ) -> Result<(), String> {
        assert!(best >= 8.0, "it saved only {best} a second at best");
        self.offer(best * 2.0, SECOND * 20).await;
        let kept = self.rate(SECOND * 15);
        self.offer(best / 4.0, SECOND * 30).await;
        if kept < best * 0.8 {
            return Err(format!("it saved {kept:.0} a second, and {best:.0} before"));
        }
        self.keeps_up(best / 4.0, SECOND * 2, normal).await
    }

    /// How many writers have raced for a position, or posted to an inbox.
    pub fn strays(&self) -> u64 {
        let has_strayed = |me: &&Process| {
            let (own, inbox) = (me.writer.stats(), me.router.inbox().stats());
            own.won.load(Relaxed) + own.lost.load(Relaxed) + inbox.posted.load(Relaxed) > 0
        };
        self.writers.iter().filter(has_strayed).count() as u64
    }
}
