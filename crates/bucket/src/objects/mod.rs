//! A bucket as the rest of the code uses it: patient, hedged, and with the store's clock.

mod prepare;
mod presence;
mod waiting;
mod witnesses;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{Error, Result, Time};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use self::presence::Presence;
use self::waiting::Failures;
use self::witnesses::Witnesses;
use crate::clock::Clock;
use crate::race::{Budget, Plan, race};
use crate::{Bucket, Creation, Env, Failure, Latency, ListStep, Listed, Object, ReadLimiter};

/// Without hedging, a request is still sent again after this long, in case its server froze.
const STUCK: Duration = Duration::from_millis(800);
/// A store that has refused a request for this long means it. A shorter refusal may come from one
/// node whose clock is wrong, from a token that is being renewed, or from a throttled key service.
const LASTING_REFUSAL: Duration = Duration::from_secs(2);
const DISCARD_WITHIN: Duration = Duration::from_secs(1);
/// A transfer that shows no progress is given as long as it would take at this rate.
const SLOW_BYTES_PER_SECOND: f64 = 10e6;
/// More wait their turn, so that a process with too much to do still has sockets, and time to answer pings.
const REQUESTS_AT_ONCE: usize = 1024;
const SMALL_BYTES: u64 = 256 << 10;
/// However patient a reader is, one that has had no turn for this long only adds to the crowd.
const LONGEST_QUEUE: Duration = Duration::from_secs(30);

/// How hard to try.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How long to go on with one request that makes no progress.
    pub patience: Duration,
    /// Whether to spend requests on cutting the slow tail.
    pub hedge: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self { patience: Duration::from_secs(30), hedge: true }
    }
}

/// How much a request's wait matters, and so how many copies of it are worth paying for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hedging {
    /// Nobody waits for it.
    Idle,
    /// Someone waits: a second copy goes if the first is unusually slow.
    Normal,
    /// A commit waits: a second copy goes as soon as the first is slower than most.
    Prompt,
    /// Many commits wait: this many copies go at once.
    Copies(usize),
}

/// Whose object a key holds after a put-if-absent.
#[derive(Clone, Debug)]
pub enum Claim {
    /// Ours.
    Won,
    /// This one.
    Lost(Bytes),
}

/// A shared handle on a bucket.
#[derive(Clone, Debug)]
pub struct Objects {
    bucket: Arc<dyn Bucket>,
    env: Env,
    policy: Policy,
    reads: Arc<Latency>,
    writes: Arc<Latency>,
    last_answer: Arc<Mutex<Option<Instant>>>,
    failures: Arc<Mutex<Failures>>,
    /// Tells of each. A `watch` would wake its waiters in a random order, and a seed would not replay.
    has_failed: Arc<Notify>,
    budget: Arc<Budget>,
    thrifty_until: Arc<Mutex<Option<Instant>>>,
    places: Arc<Semaphore>,
    limiter: ReadLimiter,
    clock: Arc<Mutex<Option<Clock>>>,
    setting_clock: Arc<tokio::sync::Mutex<()>>,
    honours_conditions: Arc<OnceCell<()>>,
    last_stamp: Arc<Mutex<Time>>,
    witnesses: Arc<Mutex<Witnesses>>,
    /// None if the bucket is taken for a lake as it is.
    presence: Option<Arc<Presence>>,
}

impl Objects {
    /// Makes no request.
    pub fn new(bucket: Arc<dyn Bucket>, env: Env, policy: Policy) -> Self {
        Self {
            bucket,
            env,
            policy,
            reads: Latency::new(Duration::from_millis(30)),
            writes: Latency::new(Duration::from_millis(60)),
            last_answer: Arc::default(),
            failures: Arc::default(),
            has_failed: Arc::default(),
            budget: Budget::new(),
            thrifty_until: Arc::default(),
            places: Arc::new(Semaphore::new(REQUESTS_AT_ONCE)),
            limiter: ReadLimiter::default(),
            clock: Arc::default(),
            setting_clock: Arc::default(),
            honours_conditions: Arc::default(),
            last_stamp: Arc::default(),
            witnesses: Arc::default(),
            presence: None,
        }
    }

    /// The same, but its readers take turns with those of other handles.
    pub fn sharing(self, limiter: ReadLimiter) -> Self {
        Self { limiter, ..self }
    }

    /// Waits for the turn of a read that was asked for at `asked`. Hold it only on a task of its
    /// own, or a caller that stopped being polled would hold up other readers.
    pub async fn turn_to_read(&self, asked: Instant) -> Result<SemaphorePermit<'_>> {
        self.limiter
            .enter(asked + self.policy.patience.min(LONGEST_QUEUE))
            .await
            .ok_or_else(crowded)
    }

    /// The same for a read that searches a table's keys. That may take seconds however well the
    /// bucket answers, so a short timeout does not shorten the wait.
    pub async fn turn_to_search(&self) -> Result<SemaphorePermit<'_>> {
        let deadline = Instant::now() + self.policy.patience.max(LONGEST_QUEUE) * 2;
        self.limiter.enter_search(deadline).await.ok_or_else(crowded)
    }

    /// The same for a plan that takes megabytes.
    pub async fn turn_to_plan(&self) -> Result<SemaphorePermit<'_>> {
        let deadline = Instant::now() + self.policy.patience.max(LONGEST_QUEUE);
        self.limiter.enter_plan(deadline).await.ok_or_else(crowded)
    }

    /// For a cache that shares its memory with those of the process's other handles on the lake.
    pub fn cache_share(&self) -> crate::CacheShare {
        self.limiter.cache_share()
    }

    /// The bucket itself.
    pub fn bucket(&self) -> &Arc<dyn Bucket> {
        &self.bucket
    }

    /// Time and chance.
    pub fn env(&self) -> &Env {
        &self.env
    }

    /// How hard it tries.
    pub fn policy(&self) -> Policy {
        self.policy
    }

    /// The time within which most small reads finish.
    pub fn usual_read(&self) -> Duration {
        self.reads.usual()
    }

    /// The time within which most small writes finish.
    pub fn usual_write(&self) -> Duration {
        self.writes.usual()
    }

    /// Whether the bucket has answered any request in the last `span`.
    pub fn answered_within(&self, span: Duration) -> bool {
        self.last_answer.lock().is_some_and(|at| at.elapsed() < span)
    }

    /// For so long, sends a copy only of a request that is unusually slow, whatever its hedging.
    /// A process that is short of CPU loses more time by copies than they win.
    pub fn be_thrifty(&self, span: Duration) {
        *self.thrifty_until.lock() = Some(Instant::now() + span);
    }

    /// Waits until every request that has been asked for has also been sent.
    pub async fn await_room(&self) {
        drop(self.places.acquire().await);
    }

    /// Reads an object, or a range of it.
    pub async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        hedging: Hedging,
    ) -> Result<Option<Object>> {
        let bytes = range.as_ref().map_or(0, |range| range.end.saturating_sub(range.start));
        // With readers waiting their turn, a copy gains one read less than it costs the others.
        let hedging = if self.limiter.is_full() { Hedging::Idle } else { hedging };
        let attempt = || {
            let (bucket, key, range) = (self.bucket.clone(), key.to_owned(), range.clone());
            async move { bucket.get(&key, range).await }
        };
        let found = self.race(key, self.plan(&self.reads, hedging, bytes), attempt).await?;
        Ok(found.inspect(|object| {
            self.note_found(key);
            self.hear_of(object.modified);
        }))
    }

    /// Reads and decodes an object.
    pub async fn read<T: Framed>(&self, key: &str, hedging: Hedging) -> Result<Option<T>> {
        let Some(object) = self.get(key, None, hedging).await? else { return Ok(None) };
        codec::decode(&object.bytes).map(Some).map_err(|error| Error::undecodable(key, &error))
    }

    /// Reads an object that only saves time, and so counts as absent if it is damaged.
    pub async fn read_advice<T: Framed>(&self, key: &str, hedging: Hedging) -> Result<Option<T>> {
        match self.read(key, hedging).await {
            Err(Error::Corrupt { .. }) => Ok(None),
            advice => advice,
        }
    }

    /// Reads and decodes an object that something names.
    pub async fn read_named<T: Framed>(&self, key: &str) -> Result<T> {
        self.read(key, Hedging::Normal).await?.ok_or_else(|| Error::missing(key))
    }

    /// Writes an object whose name nobody else uses, or whose content nobody trusts.
    pub async fn put(&self, key: &str, bytes: Bytes, hedging: Hedging) -> Result<()> {
        self.permit_write().await?;
        let plan = self.plan(&self.writes, hedging, bytes.len() as u64);
        let attempt = || {
            let (bucket, key, bytes) = (self.bucket.clone(), key.to_owned(), bytes.clone());
            async move { bucket.put(&key, bytes).await }
        };
        Ok(self.race(key, plan, attempt).await?)
    }

    /// Puts if absent, and finds out who won. Nobody else may write the same `bytes`.
    ///
    /// After any error, a refusal too, the object may have landed or may yet.
    pub async fn claim(&self, key: &str, bytes: Bytes, hedging: Hedging) -> Result<Claim> {
        self.permit_write().await?;
        let plan = self.plan(&self.writes, hedging, bytes.len() as u64);
        let won = Arc::new(AtomicBool::new(false));
        let attempt = || {
            let (bucket, key, bytes) = (self.bucket.clone(), key.to_owned(), bytes.clone());
            let won = won.clone();
            async move {
                let created = bucket.create(&key, bytes.clone()).await? == Creation::Created;
                // A copy that lost to its own twin need not read the object back.
                if won.fetch_or(created, Ordering::Relaxed) || created {
                    return Ok(Claim::Won);
                }
                match bucket.get(&key, None).await? {
                    Some(object) if object.bytes == bytes => Ok(Claim::Won),
                    Some(object) => Ok(Claim::Lost(object.bytes)),
                    None => Err(overlapping(&key)),
                }
            }
        };
        Ok(self.race(key, plan, attempt).await?)
    }

    /// Deletes objects.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        self.permit_write().await?;
        for keys in keys.chunks(1000) {
            let left = Arc::new(Mutex::new(keys.to_vec()));
            let attempt = || {
                let (bucket, left) = (self.bucket.clone(), left.clone());
                async move {
                    let keys = left.lock().clone();
                    bucket.delete_each(&keys).await.map_err(|undeleted| {
                        *left.lock() = undeleted.keys;
                        undeleted.why
                    })
                }
            };
            let plan = self.plan(&self.writes, Hedging::Idle, 64 << 20);
            self.race(&keys[0], plan, attempt).await?;
        }
        Ok(())
    }

    /// Tries briefly to delete objects that do no harm if they stay. A writer may lack the right.
    pub async fn discard(&self, keys: &[String]) {
        let _ = timeout(DISCARD_WITHIN, self.delete(keys)).await;
    }

    /// One page of a listing. Only cleanup and import may use it.
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>> {
        // Each step is a request of its own, so that a retry starts from the last that was made.
        let (mut token, mut tokens) = (None, BTreeSet::new());
        let page = loop {
            let attempt = || {
                let (bucket, prefix) = (self.bucket.clone(), prefix.to_owned());
                let (after, token) = (after.map(str::to_owned), token.clone());
                async move { bucket.list_step(&prefix, after.as_deref(), token).await }
            };
            let plan = self.plan(&self.writes, Hedging::Idle, 16 << 20);
            match self.race(prefix, plan, attempt).await? {
                ListStep::Page(page) => break page,
                ListStep::Further(next) if tokens.insert(next.clone()) => token = Some(next),
                ListStep::Further(_) => {
                    return Err(Failure::Transient("its listing goes in circles".to_owned()).into());
                }
            }
        };
        match page.last().zip(after) {
            Some((last, after)) if last.key.as_str() <= after => Err(Error::Unsupported(format!(
                "this bucket's listing does not resume after {after:?}, and so would never end"
            ))),
            _ => Ok(page),
        }
    }

    /// Waits about `span`, at random, so that many who wait do not wake together.
    pub async fn pause(&self, span: Duration) {
        sleep(self.env.jitter(span)).await;
    }

    /// Puts if absent, for callers who need not know whose object a contested key holds.
    /// It tries until the store says whether the key was in use.
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation> {
        self.permit_write().await?;
        self.create_anywhere(key, bytes).await
    }

    /// In this order, since the look for a lake also shows what kind of store this is.
    async fn permit_write(&self) -> Result<()> {
        self.require_lake().await?;
        self.bucket.check_safe_to_write()
    }

    async fn create_anywhere(&self, key: &str, bytes: Bytes) -> Result<Creation> {
        let plan = self.plan(&self.writes, Hedging::Normal, bytes.len() as u64);
        let attempt = || {
            let (bucket, key, bytes) = (self.bucket.clone(), key.to_owned(), bytes.clone());
            async move {
                match bucket.create(&key, bytes).await? {
                    Creation::Overlapped => Err(overlapping(&key)),
                    creation => Ok(creation),
                }
            }
        };
        Ok(self.race(key, plan, attempt).await?)
    }

    async fn race<T, F>(&self, key: &str, plan: Plan, attempt: impl Fn() -> F) -> Result<T, Failure>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let sent = Instant::now();
        let answer = race(&self.env, plan, attempt).await;
        let answer = answer.inspect_err(|failure| self.note_failure(key, failure.to_string()))?;
        *self.last_answer.lock() = Some(Instant::now());
        self.hear_reply(sent);
        Ok(answer)
    }

    fn plan(&self, latency: &Arc<Latency>, hedging: Hedging, bytes: u64) -> Plan {
        let is_small = bytes <= SMALL_BYTES;
        let transfer = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let usual = latency.usual();
        let stuck = STUCK.max(usual * 8);
        let is_thrifty = self.thrifty_until.lock().is_some_and(|until| Instant::now() < until);
        let (copies, delay) = match hedging {
            _ if !self.bucket.is_remote() => (1, self.policy.patience),
            _ if !self.policy.hedge => (1, stuck),
            Hedging::Idle => (1, stuck),
            _ if is_thrifty => (1, usual * 2),
            Hedging::Normal => (1, usual * 2),
            Hedging::Prompt => (1, usual),
            Hedging::Copies(copies) => (if is_small { copies.max(1) } else { 1 }, usual * 2),
        };
        Plan {
            copies,
            delay: delay + transfer,
            budget: self.budget.clone(),
            places: self.places.clone(),
            stuck: stuck + transfer,
            deadline: Instant::now() + self.policy.patience + transfer * 10,
            patience: self.policy.patience,
            lasting_refusal: if self.bucket.is_remote() { LASTING_REFUSAL } else { Duration::ZERO },
            latency: is_small.then(|| latency.clone()),
        }
    }
}

fn crowded() -> Error {
    Error::Unavailable("too many reads are waiting; try again".to_owned())
}

fn overlapping(key: &str) -> Failure {
    Failure::Transient(format!("overlapping writes to {key}"))
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Transient(_) => Self::Unavailable(format!("{failure}; try again")),
            Failure::Away(_) => Self::Unavailable(failure.to_string()),
            Failure::Rejected(_) => {
                Self::Denied(format!("{failure}; check the lake's address and credentials"))
            }
        }
    }
}
