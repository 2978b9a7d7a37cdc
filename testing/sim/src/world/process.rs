//! A simulated process: its clock, and the gate through which all its requests pass.
//!
//! Its tasks share one runtime with everyone else's, so it is stopped from the outside. Nothing
//! leaves a crashed process, and nothing leaves or reaches a frozen one until it thaws.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::testing::Verb;
use ledgerline_bucket::{
    Bucket, Creation, Env, Errand, Failure, Listed, Object, Objects, Policy, Redemption,
};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{Action, Record, Segment, Time, codec};
use ledgerline_log::{Logs, Observed};
use ledgerline_manifest::Shape;
use ledgerline_relay::{Member, Relay, Router, Via};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{ClockError, Store, World};
use crate::check::Checker;
use crate::plan::{WrongClock, millis, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Writer(Via),
    /// May only get.
    Reader,
    /// May get and list.
    Verifier,
    /// May list.
    Cleaner,
    /// Serves at the address with this number.
    Relay(u64),
}

/// Until when each thing is wrong with a process.
#[derive(Clone, Copy, Debug)]
pub struct Troubles {
    pub frozen: Instant,
    pub no_bucket: Instant,
    /// The bucket answers all its requests with a 4xx.
    pub refused: Instant,
    /// Nothing that it sends to another process arrives.
    pub mute: Instant,
    /// Nothing that another process sends to it arrives.
    pub deaf: Instant,
}

pub struct Process {
    pub world: Arc<World>,
    pub role: Role,
    pub troubles: Mutex<Troubles>,
    pub crashed: CancellationToken,
    pub(super) relay: OnceLock<Weak<Relay>>,
    /// Whether its relay has been ready when it was called.
    pub has_served: AtomicBool,
    /// Whether the bucket refuses it all but the lake's own objects.
    pub is_kept_from_tables: AtomicBool,
    /// Whether the bucket refuses all its writes.
    pub is_read_only: AtomicBool,
    pub number: u64,
    /// It dies as soon as it hears of its claim of this key.
    last_claim: Mutex<Option<String>>,
    observed: Observed,
    /// Microseconds by which its wall clock is ahead.
    skew: AtomicI64,
    /// A far greater error of that clock, and one in the dates that the store tells it.
    machine_error: ClockError,
    replies_error: ClockError,
    /// The date on the last reply to it.
    date: Mutex<Option<Time>>,
}

impl Process {
    pub fn start(world: &Arc<World>, role: Role) -> Arc<Self> {
        let now = Instant::now();
        let process = Arc::new(Self {
            world: world.clone(),
            role,
            troubles: Mutex::new(Troubles {
                frozen: now,
                no_bucket: now,
                refused: now,
                mute: now,
                deaf: now,
            }),
            crashed: CancellationToken::new(),
            relay: OnceLock::new(),
            has_served: AtomicBool::default(),
            is_kept_from_tables: AtomicBool::default(),
            is_read_only: AtomicBool::default(),
            number: world.next_number(),
            last_claim: Mutex::default(),
            observed: Observed::default(),
            skew: AtomicI64::default(),
            machine_error: ClockError::default(),
            replies_error: ClockError::default(),
            date: Mutex::default(),
        });
        process.set_clock();
        process.risk_wrong_clock();
        process.trace(format_args!("starts as {role:?}"));
        world.processes.lock().push(process.clone());
        process
    }

    /// The code under test, as this process runs it.
    pub fn open(self: &Arc<Self>) -> (Writer, Arc<Router>) {
        let via = if let Role::Writer(via) = self.role { via } else { Via::Auto };
        let logs = self.logs();
        let router = Router::new(logs.objects().clone(), via, Some(self.clone()));
        (Writer::new(logs, router.clone(), self.options()), router)
    }

    pub fn open_relay(self: &Arc<Self>, address: u64) -> Arc<Relay> {
        let me = Member { address: address.to_string(), public_key: self.public_key() };
        let relay = Relay::new(self.logs(), self.options(), self.clone(), me);
        // Two in three send on all but a table's first readers in each second.
        if !self.number.is_multiple_of(3) {
            relay.send_readers_on_from(1);
        }
        let relay = Arc::new(relay);
        self.relay.get_or_init(|| Arc::downgrade(&relay));
        relay
    }

    /// Stands for the key that a relay makes when it starts.
    pub(super) fn public_key(&self) -> [u8; 32] {
        std::array::from_fn(|at| self.number.to_le_bytes()[at % 8])
    }

    fn logs(self: &Arc<Self>) -> Logs {
        let (me, settings) = (self.clone(), &self.world.plan.settings);
        let clock =
            move || Time(me.world.now().0 + me.skew.load(Relaxed) + me.machine_error.micros());
        let policy = Policy { patience: settings.patience, hedge: settings.hedge };
        let env = Env::seeded(self.world.dice.bits(), clock);
        let objects = Objects::new(self.clone(), env, policy);
        Logs::with_observed(objects, Shape::TINY, self.observed.clone())
    }

    pub fn options(self: &Arc<Self>) -> Options {
        let settings = &self.world.plan.settings;
        Options {
            timeout: settings.timeout,
            checkpoint_every: settings.checkpoint_every,
            opens_among: self.world.plan.opens_among,
            floats_among: self.world.plan.floats_among,
            pack_bytes: settings.pack_bytes,
            ..Options::default()
        }
    }

    /// Sets its wall clock to a new wrong time.
    pub fn set_clock(&self) {
        let most = self.world.plan.hazards.skew.as_micros() as u64;
        self.skew.store(self.world.dice.within(0..2 * most) as i64 - most as i64, Relaxed);
    }

    /// May make it the victim of the plan's wrong clock, for a while.
    pub fn risk_wrong_clock(&self) {
        let (error, seconds, what) = match self.world.plan.hazards.wrong_clock {
            Some((WrongClock::Machine, by)) => (&self.machine_error, by, "fault: clock far off"),
            Some((WrongClock::Replies, by)) => (&self.replies_error, by, "fault: every date wrong"),
            _ => return,
        };
        if self.world.strikes(0.4) {
            let span = self.world.fault_span();
            self.trace(format_args!("{what}, by {seconds} s for {span:?}"));
            self.world.count(what);
            error.set(seconds, span);
        }
    }

    /// Microseconds by which the date in a reply to it is ahead.
    fn reply_error(&self) -> i64 {
        match self.world.plan.hazards.wrong_clock {
            Some((WrongClock::Reply, seconds)) if self.world.strikes(0.2) => {
                self.world.count("fault: one date wrong");
                seconds * 1_000_000
            }
            _ => self.replies_error.micros(),
        }
    }

    /// Ends it. Requests that have left it may still arrive.
    pub fn stop(&self) {
        self.crashed.cancel();
        self.world.processes.lock().retain(|other| other.number != self.number);
    }

    pub fn crash(&self) {
        self.trace(format_args!("crashes"));
        self.world.count("fault: crash");
        self.stop();
    }

    pub fn freeze(&self, span: Duration) {
        self.trace(format_args!("freezes for {span:?}"));
        self.world.count("fault: freeze");
        self.troubles.lock().frozen = Instant::now() + span;
    }

    pub fn trace(&self, event: fmt::Arguments) {
        self.world.trace(format_args!("p{:<4} {event}", self.number));
    }

    /// A point at which it may crash or freeze. Returns once it runs, or false if it never will.
    pub(super) async fn runs(&self, exposure: f64) -> bool {
        let hazards = &self.world.plan.hazards;
        if !self.crashed.is_cancelled() && self.troubles.lock().frozen <= Instant::now() {
            if self.world.strikes(hazards.crashes * exposure) {
                self.crash();
            } else if self.world.strikes(hazards.freezes * exposure) {
                self.freeze(self.world.fault_span());
            }
        }
        while let Some(thaw) = self.thaws_at() {
            sleep_until(thaw).await;
        }
        !self.crashed.is_cancelled()
    }

    fn thaws_at(&self) -> Option<Instant> {
        Some(self.troubles.lock().frozen).filter(|thaw| *thaw > Instant::now())
    }

    async fn pass<T: Brief>(
        &self,
        verb: Verb,
        key: &str,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        self.check_access(verb, key);
        let (world, hazards) = (&self.world, &self.world.plan.hazards);
        let exposure = if verb == Verb::Get { 0.02 } else { 0.5 };
        if !self.runs(exposure).await || world.strikes(hazards.rejections * exposure) {
            return Err(Failure::Rejected("simulated".to_owned()));
        }
        if self.troubles.lock().no_bucket > Instant::now() {
            sleep(millis(300)).await;
            return Err(Failure::Transient("cut off".to_owned()));
        }
        if self.is_denied(verb, key) {
            sleep(millis(20)).await;
            return Err(Failure::Rejected("expired".to_owned()));
        }
        let sent = Instant::now();
        self.stall(exposure).await;
        let mut reply = request.await;
        let date = hazards.dates_replies.then(|| {
            let micros = world.now().0 + world.store.clock_error(key) + self.reply_error();
            Time(micros / 1_000_000 * 1_000_000)
        });
        if world.strikes(hazards.expiries * exposure) {
            world.count("fault: refused after its effect");
            self.troubles.lock().refused = Instant::now() + world.fault_span();
            reply = Err(Failure::Rejected("expired".to_owned()));
        }
        self.stall(exposure).await;
        let brief = reply.as_ref().map_or("failed", Brief::brief);
        self.trace(format_args!("  {verb:?} {key}: {brief} after {:?}", sent.elapsed()));
        if !self.runs(exposure).await {
            return Err(Failure::Rejected("dead".to_owned()));
        }
        *self.date.lock() = date;
        reply
    }

    fn is_denied(&self, verb: Verb, key: &str) -> bool {
        self.is_kept_from_tables.load(Relaxed) && key.starts_with("tables/")
            || self.is_read_only.load(Relaxed) && verb != Verb::Get
            || self.troubles.lock().refused > Instant::now()
    }

    /// Holds up one request or one reply, while the process runs on.
    pub(super) async fn stall(&self, exposure: f64) {
        if self.world.strikes(self.world.plan.hazards.stalls * exposure) {
            self.world.count("fault: stall");
            sleep(self.world.fault_span()).await;
        }
    }

    /// Now and then freezes everyone, so that a commit's claim lands late and still wins.
    fn risk_hidden_pause(&self, key: &str, bytes: &[u8]) {
        let (world, hazards) = (&self.world, &self.world.plan.hazards);
        let is_change = |it: &Record| {
            matches!(it, Record::Accepted { action: Action::Change(_), .. } | Record::Verdict(..))
        };
        let is_commit =
            || codec::decode(bytes).is_ok_and(|it: Segment| it.records.iter().any(is_change));
        let is_running = self.thaws_at().is_none() && !self.crashed.is_cancelled();
        if !(is_running
            && Store::is_on_node(key)
            && world.strikes(hazards.hidden_pauses)
            && is_commit())
        {
            return;
        }
        world.count("fault: a pause that the store hides");
        let behind = hazards.longest.as_secs() + world.dice.within(0..3);
        world.store.node_error.set(-behind.cast_signed(), hazards.longest + seconds(3));
        world.living().iter().for_each(|process| process.freeze(hazards.longest));
        *self.last_claim.lock() = world.dice.chance(0.5).then(|| key.to_owned());
    }

    fn check_access(&self, verb: Verb, key: &str) {
        let is_allowed = match self.role {
            Role::Reader => verb == Verb::Get,
            Role::Verifier => matches!(verb, Verb::Get | Verb::List),
            Role::Cleaner => true,
            Role::Writer(_) | Role::Relay(_) => verb != Verb::List,
        };
        if !is_allowed {
            self.world.violate(Checker::Access, format!("a {:?} sent {verb:?} {key}", self.role));
        }
    }
}

#[async_trait]
impl Bucket for Process {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>, Failure> {
        // Of all that lies beside the roots, only a write set has the number 1.
        let is_write_set = matches!(self.role, Role::Writer(_))
            && key.contains("/checkpoints/")
            && key.ends_with("-1");
        let hazards = &self.world.plan.hazards;
        if is_write_set
            && self.thaws_at().is_none()
            && self.world.strikes(hazards.freezes_at_write_sets)
        {
            self.freeze(hazards.longest);
        }
        let mut found = self.pass(Verb::Get, key, self.world.bucket.get(key, range)).await?;
        found.iter_mut().for_each(|object| object.modified.0 += self.reply_error());
        if is_write_set {
            self.world.count(if found.is_some() { "write set: read" } else { "write set: gone" });
        }
        Ok(found)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, Failure> {
        self.risk_hidden_pause(key, &bytes);
        let create = async {
            let (again, copy) = (key.to_owned(), bytes.clone());
            self.world.repeat("fault: write repeated", |world| create_again(world, again, copy));
            self.world.bucket.create(key, bytes).await
        };
        let reply = self.pass(Verb::Create, key, create).await;
        if reply.is_ok() && self.world.is_stormy() && self.last_claim.lock().as_deref() == Some(key)
        {
            // It never tells of the pause.
            self.crash();
            return Err(Failure::Rejected("dead".to_owned()));
        }
        reply
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        let put = async {
            let (again, copy) = (key.to_owned(), bytes.clone());
            let repeat = async move |world: Arc<World>| drop(world.store.put(&again, copy).await);
            self.world.repeat("fault: write repeated", repeat);
            self.world.bucket.put(key, bytes).await
        };
        self.pass(Verb::Put, key, put).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let delete = async {
            let again = keys.to_vec();
            let repeat = async move |world: Arc<World>| drop(world.store.delete(&again).await);
            self.world.repeat("fault: delete repeated", repeat);
            self.world.bucket.delete(keys).await
        };
        self.pass(Verb::Delete, &keys.join(" "), delete).await
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, Failure> {
        self.pass(Verb::List, prefix, self.world.bucket.list(prefix, after)).await
    }

    /// One writer in five cannot sign, and the others share a few credentials.
    async fn credential(&self) -> Option<[u8; 32]> {
        let may_write = !matches!(self.role, Role::Reader | Role::Verifier)
            && !self.is_denied(Verb::Put, "tables/");
        let can_sign = !matches!(self.role, Role::Writer(_)) || self.number % 5 != 4;
        let mut digest = self.world.store.credential().await.filter(|_| can_sign)?;
        digest[..2].copy_from_slice(&[
            if may_write { self.number % 3 } else { self.number } as u8,
            may_write.into(),
        ]);
        Some(digest)
    }

    async fn sign(&self, errand: &Errand) -> Option<String> {
        let (verb, voucher) = (errand.access.into(), self.world.store.sign(errand).await?);
        let is_reader = matches!(self.role, Role::Reader | Role::Verifier);
        let is_denied = self.is_denied(verb, &errand.key) || is_reader && verb != Verb::Get;
        Some(if is_denied { voucher + " denied" } else { voucher })
    }

    async fn redeem(&self, errand: &Errand, voucher: &str) -> Result<Redemption, Failure> {
        let redeem = self.world.bucket.redeem(errand, voucher);
        let mut redemption = self.pass(errand.access.into(), &errand.key, redeem).await?;
        if let Redemption::Granted(Some(object)) = &mut redemption {
            object.modified.0 += self.reply_error();
        }
        Ok(redemption)
    }

    /// One relay in three takes the store for one that may have tenants.
    fn has_global_name(&self) -> bool {
        !self.number.is_multiple_of(3)
    }

    fn dates_replies(&self) -> bool {
        self.world.plan.hazards.dates_replies
    }

    fn date(&self) -> Option<Time> {
        *self.date.lock()
    }
}

/// A post goes to the next free slot of its lane, where a leader takes its requests a second time.
async fn create_again(world: Arc<World>, mut key: String, bytes: Bytes) {
    let lane = key.rsplit_once('/').filter(|(lane, _)| lane.contains("/inbox/"));
    if let Some((lane, _)) = lane {
        let mut slots = (0..).map(|slot| format!("{lane}/{slot}"));
        key = slots.find(|key| !world.store.past().lives.contains_key(key)).unwrap_or_default();
        world.count("fault: post repeated");
    }
    drop(world.store.create(&key, bytes).await);
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", self.number)
    }
}

/// A reply in one word, for the trace.
trait Brief {
    fn brief(&self) -> &'static str {
        "done"
    }
}

impl Brief for () {}

impl Brief for Redemption {
    fn brief(&self) -> &'static str {
        if matches!(self, Self::Granted(_)) { "granted" } else { "not granted" }
    }
}

impl Brief for Vec<Listed> {}

impl Brief for Option<Object> {
    fn brief(&self) -> &'static str {
        if self.is_some() { "found" } else { "absent" }
    }
}

impl Brief for Creation {
    fn brief(&self) -> &'static str {
        if *self == Self::Created { "created" } else { "contested" }
    }
}
