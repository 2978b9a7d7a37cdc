//! A bucket as the rest of the code uses it: patient, hedged, and with the store's clock.

mod backups;
mod bulk_deletes;
mod claiming;
mod congestion;
mod failed_writes;
mod planning;
mod prepare;
mod presence;
mod upgrades;
mod vouchers;
mod waiting;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{Error, LogId, Result, Time};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use self::backups::Backups;
use self::congestion::Congestion;
pub use self::failed_writes::{Doubts, Puts};
use self::planning::Lane;
use self::presence::Presence;
use self::upgrades::Upgrades;
use self::waiting::Failures;
use self::witnesses::Witnesses;
use crate::budget::Budget;
use crate::clock::Clock;
use crate::places::Priority;
use crate::race::{Plan, race};
use crate::{Bucket, Cause, Env, Failure, ListStep, Listed, Object, ReadLimiter};

/// A store that has refused a request for this long means it. A shorter refusal may come from one
/// node whose clock is wrong, from a token that is being renewed, or from a throttled key service.
const LASTING_REFUSAL: Duration = Duration::from_secs(2);
const DISCARD_WITHIN: Duration = Duration::from_secs(1);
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
    /// Nobody waits for it: it gives way to other requests, and a second copy goes only if it stalls.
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
    reads: Lane,
    writes: Lane,
    is_low_priority: bool,
    last_answer: Arc<Mutex<Option<Instant>>>,
    doubts: Arc<Doubts>,
    congestion: Arc<Congestion>,
    failures: Arc<Mutex<Failures>>,
    /// Tells of each. A `watch` would wake its waiters in a random order, and a seed would not replay.
    has_failed: Arc<Notify>,
    budget: Arc<Budget>,
    thrifty_until: Arc<Mutex<Option<Instant>>>,
    delete_pace: Arc<Mutex<bulk_deletes::DeletePace>>,
    limiter: ReadLimiter,
    clock: Arc<Mutex<Option<Clock>>>,
    setting_clock: Arc<tokio::sync::Mutex<()>>,
    honours_conditions: Arc<OnceCell<()>>,
    /// That of any name, and those of the logs whose names are ahead of it.
    last_stamps: Arc<Mutex<(Time, BTreeMap<LogId, Time>)>>,
    witnesses: Arc<Mutex<Witnesses>>,
    /// None if the bucket is taken for a lake as it is.
    presence: Option<Arc<Presence>>,
    backups: Arc<Backups>,
    upgrades: Arc<Upgrades>,
}

impl Objects {
    /// Makes no request.
    pub fn new(bucket: Arc<dyn Bucket>, env: Env, policy: Policy) -> Self {
        Self {
            bucket,
            env,
            policy,
            reads: Lane::new(Duration::from_millis(30)),
            writes: Lane::new(Duration::from_millis(60)),
            is_low_priority: false,
            last_answer: Arc::default(),
            doubts: Arc::default(),
            congestion: Arc::default(),
            failures: Arc::default(),
            has_failed: Arc::default(),
            budget: Budget::new(),
            thrifty_until: Arc::default(),
            delete_pace: Arc::default(),
            limiter: ReadLimiter::default(),
            clock: Arc::default(),
            setting_clock: Arc::default(),
            honours_conditions: Arc::default(),
            last_stamps: Arc::default(),
            witnesses: Arc::default(),
            presence: None,
            backups: Arc::default(),
            upgrades: Arc::default(),
        }
    }

    /// The same, but its readers take turns with those of other handles.
    pub fn sharing(self, limiter: ReadLimiter) -> Self {
        Self { limiter, ..self }
    }

    /// The same, but its requests give way to the others of this handle when not all can be sent.
    pub fn low_priority(&self) -> Self {
        Self { is_low_priority: true, ..self.clone() }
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
        self.reads.latency.usual()
    }

    /// The time within which most small writes finish.
    pub fn usual_write(&self) -> Duration {
        self.writes.latency.usual()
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

    /// Waits until every request that has been asked for has also been sent, but those of low priority.
    pub async fn await_room(&self) {
        for lane in [&self.writes, &self.reads] {
            if lane.places.try_enter(Priority::Normal).is_none() {
                drop(lane.places.enter(Priority::Normal).await);
            }
        }
    }

    /// Reads an object, or a range of it.
    pub async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        hedging: Hedging,
    ) -> Result<Option<Object>> {
        let was_backup = self.is_backup();
        let found = self.fetch(key, range.clone(), hedging).await?;
        if found.is_none() && (was_backup || self.is_backup()) {
            return self.get_unplaced(key, range).await;
        } else if self.tells_of_backup(key, found.as_ref()) {
            self.whole_round().await?;
        }
        Ok(found)
    }

    /// The same, of what lies at that very key.
    async fn fetch(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        hedging: Hedging,
    ) -> Result<Option<Object>> {
        let bytes = range.as_ref().map_or(0, |range| range.end.saturating_sub(range.start));
        let hedging = self.affordable(hedging);
        let attempt = || {
            let (bucket, key, range) = (self.bucket.clone(), key.to_owned(), range.clone());
            async move { bucket.get(&key, range).await }
        };
        // Boxed, since a look at a log holds a dozen of these futures, and is moved a dozen times.
        let found =
            Box::pin(self.race(key, self.plan(&self.reads, key, hedging, bytes), attempt)).await?;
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
        self.require_upgraded_for(&bytes).await?;
        let plan = self.plan(&self.writes, key, hedging, bytes.len() as u64);
        let attempt = || {
            let (bucket, key, bytes) = (self.bucket.clone(), key.to_owned(), bytes.clone());
            async move { bucket.put(&key, bytes).await }
        };
        Ok(self.race_to_write(key, bytes.len(), plan, attempt).await?)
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
            let plan = self.plan(&self.writes, &keys[0], Hedging::Idle, 64 << 20);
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
            let plan = self.plan(&self.writes, prefix, Hedging::Idle, 16 << 20);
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

    /// As [`Bucket::folders_at_once`].
    pub async fn folders_at_once(&self, prefix: &str) -> Result<Option<Vec<String>>> {
        if self.bucket.lists_in_order() {
            return Ok(None);
        }
        let attempt = || {
            let (bucket, prefix) = (self.bucket.clone(), prefix.to_owned());
            async move { bucket.folders_at_once(&prefix).await }
        };
        let plan = self.plan(&self.writes, prefix, Hedging::Idle, 16 << 20);
        Ok(self.race(prefix, plan, attempt).await?)
    }

    /// Waits about `span`, at random, so that many who wait do not wake together.
    pub async fn pause(&self, span: Duration) {
        sleep(self.env.jitter(span)).await;
    }

    /// In this order, since the look for a lake also shows what kind of store this is.
    async fn permit_write(&self) -> Result<()> {
        self.require_lake().await?;
        self.bucket.check_safe_to_write()
    }

    async fn race<T, F>(&self, key: &str, plan: Plan, attempt: impl Fn() -> F) -> Result<T, Failure>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let (sent, cause) = (Instant::now(), Cause::current());
        let answer = race(&self.env, plan, move || cause.scope(attempt())).await;
        let answer = answer.inspect_err(|failure| self.note_failure(key, failure.to_string()))?;
        *self.last_answer.lock() = Some(Instant::now());
        self.hear_reply(sent);
        Ok(answer)
    }
}

fn crowded() -> Error {
    Error::Unavailable("too many reads are waiting; try again".to_owned())
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Transient(_) | Failure::Throttled(_) | Failure::TooOften(_) => {
                Self::Unavailable(format!("{failure}; try again"))
            }
            Failure::Away(_) => Self::Unavailable(failure.to_string()),
            Failure::Rejected(_) => {
                Self::Denied(format!("{failure}; check the lake's address and credentials"))
            }
        }
    }
}
