//! The bucket, the clocks, and the faults that strike every process at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ledgerline_bucket::testing::{Counts, Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_commit::Options;
use ledgerline_format::{TableId, Time};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_relay::{Member, Network, Relay, Via};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::link::Beyond;
use crate::wires::Outlet;
use crate::{Process, Wires};

/// The public settings apply to the processes that are started from then on.
pub struct World {
    pub memory: Arc<Memory>,
    pub faults: Faults,
    pub policy: Policy,
    pub shape: Shape,
    pub options: Options,
    pub wires: Arc<Wires>,
    began: Instant,
    seed: AtomicU64,
    buckets: Mutex<Vec<Arc<Faulty>>>,
}

impl World {
    pub fn new(profile: Profile, seed: u64) -> Self {
        let began = Instant::now();
        Self {
            memory: Arc::new(Memory::new(Env::simulated(0, began))),
            faults: Faults { profile, ..Faults::default() },
            policy: Policy::default(),
            shape: Shape::USUAL,
            options: Options::default(),
            wires: Arc::default(),
            began,
            seed: AtomicU64::new(seed << 32),
            buckets: Mutex::default(),
        }
    }

    /// Gives it an empty bucket that dates its replies, as a store does over HTTP.
    pub fn dating_replies(self) -> Self {
        Self { memory: Arc::new(Memory::dating_replies(Env::simulated(0, self.began))), ..self }
    }

    pub fn env(&self) -> Env {
        Env::simulated(self.seed.fetch_add(1, Ordering::Relaxed), self.began)
    }

    /// A new way to the bucket, with faults and counts of its own.
    pub fn bucket(&self) -> Arc<Faulty> {
        self.way_to(self.memory.clone())
    }

    fn way_to(&self, store: Arc<dyn Bucket>) -> Arc<Faulty> {
        let bucket = Faulty::new(store, self.env(), self.faults);
        self.buckets.lock().push(bucket.clone());
        bucket
    }

    pub fn process(&self, via: Via) -> Process {
        self.process_ahead(via, Duration::ZERO)
    }

    /// One with the default settings.
    pub fn newcomer(&self) -> Process {
        self.process(Via::Auto)
    }

    /// One whose clock is fast by so much.
    pub fn process_ahead(&self, via: Via, lead: Duration) -> Process {
        self.process_with(via, Some(self.wires.clone()), move |now| now + lead)
    }

    /// One whose clock shows what `clock` makes of the true time.
    pub fn process_with(
        &self,
        via: Via,
        network: Option<Arc<dyn Network>>,
        clock: impl Fn(Time) -> Time + Send + Sync + 'static,
    ) -> Process {
        let (bucket, right) = (self.bucket(), Env::simulated(0, self.began));
        let seed = self.seed.fetch_add(1, Ordering::Relaxed);
        let logs = self.logs(&bucket, Env::seeded(seed, move || clock(right.now())));
        Process::over(logs, bucket, via, network, self.options.clone())
    }

    fn logs(&self, bucket: &Arc<Faulty>, env: Env) -> Logs {
        Logs::new(Objects::new(bucket.clone(), env, self.policy), self.shape)
    }

    pub async fn start_relay(&self, address: &str) -> Arc<Relay> {
        let bucket = self.way_to(Arc::new(Beyond(self.wires.link(address), self.memory.clone())));
        let me = Member { address: address.to_owned(), public_key: [0; 32] };
        let logs = self.logs(&bucket, self.env());
        let outlet = Arc::new(Outlet(self.wires.clone(), address.to_owned()));
        let relay = Arc::new(Relay::new(logs, self.options.clone(), outlet, me));
        self.wires.host(address, relay.clone(), bucket);
        while !relay.is_ready() {
            sleep(Duration::from_millis(10)).await;
        }
        relay
    }

    /// Fails every request of every process for so long.
    pub async fn outage(&self, span: Duration) {
        let set =
            |rate| self.buckets.lock().iter().for_each(|b| b.set(|faults| faults.errors = rate));
        set(1.0);
        sleep(span).await;
        set(self.faults.errors);
    }

    /// Holds up every request of every process for so long, and then answers them all.
    pub async fn freeze(&self, span: Duration) {
        let thaw = Instant::now() + span;
        let stall = move |_, _: &str| thaw.checked_duration_since(Instant::now()).map(Fault::Stall);
        self.buckets.lock().iter().for_each(|bucket| bucket.script(stall));
        sleep(span).await;
    }

    /// From now on every request takes this much longer.
    pub fn slow_down(&self, by: Duration) {
        self.buckets.lock().iter().for_each(|it| it.script(move |_, _| Some(Fault::Stall(by))));
    }

    /// From now on the store serves so many requests a second, and the rest wait their turn.
    pub fn limit(&self, rate: f64) {
        let free = Arc::new(Mutex::new(Instant::now()));
        let queue = move |_, _: &str| {
            let (mut free, now) = (free.lock(), Instant::now());
            *free = now.max(*free) + Duration::from_secs_f64(1.0 / rate);
            Some(Fault::Stall(*free - now))
        };
        self.buckets.lock().iter().for_each(|bucket| bucket.script(queue.clone()));
    }

    /// From now on every request takes a moment, and those of this kind within `table` are counted.
    pub fn count_requests(&self, kind: Verb, table: TableId) -> Arc<AtomicU64> {
        self.count_keys(Some(kind), table.to_string())
    }

    /// The same for requests of one kind or of all, whose keys contain `part`.
    pub fn count_keys(&self, kind: Option<Verb>, part: String) -> Arc<AtomicU64> {
        let count = Arc::new(AtomicU64::new(0));
        for bucket in self.buckets.lock().iter() {
            let (count, part) = (count.clone(), part.clone());
            bucket.script(move |verb, key| {
                let counts = kind.is_none_or(|kind| verb == kind) && key.contains(&part);
                count.fetch_add(counts.into(), Ordering::Relaxed);
                Some(Fault::Stall(Duration::from_millis(1)))
            });
        }
        count
    }

    /// From now on `see` is shown every request of the processes that have been started.
    pub fn watch(&self, see: impl Fn(Verb, &str) + Clone + Send + Sync + 'static) {
        self.script(move |verb, key| {
            see(verb, key);
            None
        });
    }

    /// The same, and it may make any of them fail.
    pub fn script(
        &self,
        fault: impl Fn(Verb, &str) -> Option<Fault> + Clone + Send + Sync + 'static,
    ) {
        self.buckets.lock().iter().for_each(|bucket| bucket.script(fault.clone()));
    }

    /// The requests of every process since the last call.
    pub fn take_counts(&self) -> Counts {
        self.buckets.lock().iter().map(|bucket| bucket.take_counts()).fold(
            Counts::default(),
            |a, b| Counts {
                gets: a.gets + b.gets,
                creates: a.creates + b.creates,
                puts: a.puts + b.puts,
                lists: a.lists + b.lists,
                bytes_read: a.bytes_read + b.bytes_read,
                bytes_written: a.bytes_written + b.bytes_written,
                ..a
            },
        )
    }
}
