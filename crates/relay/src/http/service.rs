//! What a relay does with a call, however that came.
//!
//! The sockets have threads of their own, which answer pings and turn calls away. The threads that
//! commit begin a call only in its turn, so no amount of work makes a relay seem dead.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_format::{Time, codec};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::handoff::Handoff;
use super::lag::Lag;
use super::metrics::Metrics;
use super::pass::Gate;
use super::seal::{Exchange, Identity, PublicKey};
use super::vitals::Vitals;
use super::{Endpoint, ORDINARY_CALL};
use crate::membership::PROBE_TIMEOUT;
use crate::rights::Permits;
use crate::{Health, Place, Relay, Reply, Room};

/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 256 << 20;
/// The same for calls that wait for their passes to be checked. Anyone can send those.
const ALL_UNCHECKED_CALLS: usize = 64 << 20;
const CALLS_AT_ONCE: usize = 32_768;
/// For each thread. With several, one that is idle can take work from one that is not.
const HANDOFFS: usize = 4;
/// To seal and send a longer answer takes several times what a whole commit does.
const LONG_ANSWER: usize = 64 << 10;

pub struct Service {
    pub relay: Relay,
    pub gate: Gate,
    pub permits: Permits,
    pub sockets_lag: Lag,
    pub workers_lag: Lag,
    pub metrics: Metrics,
    pub vitals: Vitals,
    identity: Identity,
    calls: Semaphore,
    long_answers: Semaphore,
    room: Room,
    unchecked_room: Room,
    /// To the threads that commit, and make every request to the bucket.
    handoffs: Vec<Handoff>,
    callers: AtomicUsize,
}

impl Service {
    /// Call this on the threads that are to commit.
    pub fn new(relay: Relay, identity: Identity, metrics: Metrics) -> Arc<Self> {
        let threads = Handle::current().metrics().num_workers();
        Arc::new(Self {
            gate: Gate::new(relay.writer().objects().clone()),
            permits: Permits::new(relay.writer().objects().clone()),
            relay,
            sockets_lag: Lag::new(),
            workers_lag: Lag::new(),
            metrics,
            vitals: Vitals::default(),
            identity,
            calls: Semaphore::new(CALLS_AT_ONCE),
            long_answers: Semaphore::new(threads),
            room: Room::new(ORDINARY_CALL as u64, ALL_ORDINARY_CALLS, ALL_LARGE_CALLS),
            unchecked_room: Room::new(ORDINARY_CALL as u64, ALL_UNCHECKED_CALLS, 0),
            handoffs: (0..threads * HANDOFFS).map(|_| Handoff::to(Handle::current())).collect(),
            callers: AtomicUsize::new(0),
        })
    }

    pub fn accept(&self, ticket: &[u8], path: &str) -> Option<Exchange> {
        let exchange = self.identity.accept(ticket, path);
        self.metrics.unauthorized.inc_by(exchange.is_none().into());
        exchange
    }

    /// Threads that are behind have yet to read the bucket's answers, so those count only once they
    /// have caught up, or hung.
    pub async fn is_healthy(self: &Arc<Self>) -> bool {
        let is_busy = || self.relay.may_serve() && self.workers_lag.is_passing();
        if self.relay.is_ready() || is_busy() {
            return true;
        }
        let service = self.clone();
        let probe = self.handoffs[0].run(move || async move { service.relay.is_healthy().await });
        timeout(PROBE_TIMEOUT, probe).await == Ok(Some(true)) || is_busy()
    }
}

/// What a writer's call holds until it is answered.
pub type Reserved<'a> = (SemaphorePermit<'a>, Place);

/// Someone whose ticket was good. Their work is dropped when their calls are.
pub struct Caller {
    service: Arc<Service>,
    key: PublicKey,
    /// Whether it can be told when to come back.
    obeys: bool,
    /// When its pass runs out, once that is known.
    expires: OnceLock<Time>,
    /// Which of the service's it uses, so that its calls begin in the order that they came.
    handoff: usize,
}

impl Caller {
    pub fn new(service: Arc<Service>, key: PublicKey, obeys: bool) -> Self {
        let handoff = service.callers.fetch_add(1, Relaxed) % service.handoffs.len();
        Self { service, key, obeys, expires: OnceLock::new(), handoff }
    }

    /// Whether [`Self::check_pass`] would succeed at once.
    pub fn is_known(&self) -> bool {
        let recall =
            || self.service.gate.expiry(self.key).map(|it| self.expires.get_or_init(|| it));
        let now = self.service.relay.writer().objects().now();
        self.expires.get().or_else(recall).is_some_and(|expires| now < *expires)
    }

    /// The error is the answer to give. A refusal is an empty one, which is sealed like any other, so
    /// that nobody else can make a writer drop its pass.
    pub async fn check_pass(&self) -> Result<(), Bytes> {
        let key = self.key;
        let check = self.work(move |service| async move { service.gate.admits(key).await.ok() });
        let has_pass = self.is_known() || check.await.flatten().ok_or_else(|| self.turn_away())?;
        self.service.metrics.unauthorized.inc_by((!has_pass).into());
        if has_pass { Ok(()) } else { Err(Bytes::new()) }
    }

    /// Room for a call of a caller whose pass has been checked.
    pub fn reserve(&self, bytes: usize) -> Option<Reserved<'_>> {
        Some((self.service.calls.try_acquire().ok()?, self.service.room.take(bytes as u64)?))
    }

    /// Room for a call until then.
    pub fn reserve_unchecked(&self, bytes: usize) -> Option<Place> {
        self.service.unchecked_room.take(bytes as u64)
    }

    pub fn turn_away(&self) -> Bytes {
        self.service.metrics.overloaded.inc();
        Relay::busy()
    }

    /// None if it has no answer. A writer's call has one only with the room that its pass got it.
    pub(super) async fn answer(
        &self,
        endpoint: Endpoint,
        call: Bytes,
        room: Option<Reserved<'_>>,
    ) -> Option<Bytes> {
        match endpoint {
            Endpoint::Call => self.call(call, room?).await,
            Endpoint::Reader => self.readers_call(call).await,
            Endpoint::Ping => Some(Box::pin(self.ping()).await),
            Endpoint::News => {
                let (known, _) = codec::decode_within(&call, endpoint.largest() as u64).ok()?;
                drop(call);
                Some(codec::encode(&Box::pin(self.service.relay.news(&known)).await?))
            }
        }
    }

    /// Sends an answer. Long ones take turns, a few in each round of the scheduler, so that commits pass
    /// between those of a hundred subscribers.
    pub(super) async fn send_in_turn(&self, answer: &[u8], send: impl FnOnce(&[u8])) {
        if answer.len() <= LONG_ANSWER {
            return send(answer);
        }
        let _turn = self.service.long_answers.acquire().await;
        send(answer);
        tokio::task::yield_now().await;
    }

    async fn ping(&self) -> Bytes {
        let queue = self.service.relay.queue();
        codec::encode(&match self.service.is_healthy().await {
            true => self.service.relay.good_health(queue),
            false => Health { queue, stall: self.service.relay.stall(), ..Health::default() },
        })
    }

    async fn call(&self, call: Bytes, _room: Reserved<'_>) -> Option<Bytes> {
        let began = Instant::now();
        let admitted = match self.service.relay.admit(&call).await {
            Ok(admitted) => admitted,
            Err(refusal) => return Some(self.decline(refusal)),
        };
        drop(call);
        let key = self.key;
        let reply = self.work(move |service| async move {
            service.relay.work_on(admitted, |logs| service.permits.allow(key, logs)).await
        });
        let reply = reply.await;
        self.service.metrics.call_seconds.observe(began.elapsed().as_secs_f64());
        reply
    }

    async fn readers_call(&self, call: Bytes) -> Option<Bytes> {
        let entry = match self.service.relay.admit_reader(&call) {
            Ok(entry) => entry,
            Err(reply) => return Some(self.decline(*reply)),
        };
        let reply = self.work(|service| async move {
            entry.take_turn().await;
            service.relay.serve_reader(&call).await
        });
        reply.await
    }

    async fn work<F>(
        &self,
        work: impl FnOnce(Arc<Service>) -> F + Send + 'static,
    ) -> Option<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let service = self.service.clone();
        self.service.handoffs[self.handoff].run(move || work(service)).await
    }

    fn decline(&self, reply: Reply) -> Bytes {
        match reply {
            Reply::Full(_) if self.obeys => self.service.metrics.overloaded.inc(),
            Reply::Full(_) | Reply::Busy => return self.turn_away(),
            _ => 0,
        };
        codec::encode(&reply)
    }
}
