//! What a relay does with a call, however that came.
//!
//! The sockets have threads of their own, which answer pings and turn calls away. The threads that
//! commit begin a call only in its turn, so no amount of work makes a relay seem dead.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::codec;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::handoff::Handoff;
use super::lag::Lag;
use super::metrics::Metrics;
use super::seal::{Exchange, Identity, PublicKey};
use super::session::Inflow;
use super::unread::Unread;
use super::vitals::Vitals;
use super::{Endpoint, ORDINARY_CALL};
use crate::membership::PROBE_TIMEOUT;
use crate::{Health, Place, Relay, Reply, Room};

/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 256 << 20;
const CALLS_AT_ONCE: usize = 32_768;
/// For each thread. With several, one that is idle can take work from one that is not.
const HANDOFFS: usize = 4;
/// To seal and send a longer answer takes several times what a whole commit does.
const LONG_ANSWER: usize = 64 << 10;
/// How long a reader stays away if there was no room for its answer.
const ABSENCE: Duration = Duration::from_secs(1);

pub struct Service {
    pub relay: Relay,
    pub inflow: Inflow,
    pub sockets_lag: Lag,
    pub workers_lag: Lag,
    pub metrics: Metrics,
    pub vitals: Vitals,
    identity: Identity,
    calls: Semaphore,
    long_answers: Semaphore,
    unread: Unread,
    room: Room,
    /// To the threads that commit, and make every request to the bucket.
    handoffs: Vec<Handoff>,
    callers: AtomicUsize,
}

impl Service {
    /// Call this on the threads that are to commit.
    pub fn new(relay: Relay, identity: Identity, metrics: Metrics) -> Arc<Self> {
        let threads = Handle::current().metrics().num_workers();
        Arc::new(Self {
            relay,
            inflow: Inflow::default(),
            sockets_lag: Lag::new(),
            workers_lag: Lag::new(),
            metrics,
            vitals: Vitals::default(),
            identity,
            calls: Semaphore::new(CALLS_AT_ONCE),
            long_answers: Semaphore::new(threads),
            unread: Unread::new(),
            room: Room::new(ORDINARY_CALL as u64, ALL_ORDINARY_CALLS, ALL_LARGE_CALLS),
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
    /// Which of the service's it uses, so that its calls begin in the order that they came.
    handoff: usize,
}

impl Caller {
    pub fn new(service: Arc<Service>, key: PublicKey) -> Self {
        let handoff = service.callers.fetch_add(1, Relaxed) % service.handoffs.len();
        Self { service, key, handoff }
    }

    /// Room for a writer's call, or else the answer to give without reading it. That is safe to give
    /// even if the call's length is forged.
    pub fn reserve(&self, bytes: usize) -> Result<Reserved<'_>, Bytes> {
        let Service { relay, calls, room, .. } = &*self.service;
        if !relay.rights.grants.knows(&self.key) {
            return Err(self.decline(Reply::Unproven));
        }
        let reserved = calls.try_acquire().ok().and_then(|it| Some((it, room.take(bytes as u64)?)));
        reserved.ok_or_else(|| self.decline(Reply::Busy))
    }

    /// None if it has no answer. A writer's call has one only with its room.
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

    /// Seals an answer once the caller has read enough of its others, or else a refusal in its place.
    ///
    /// Long ones take turns, a few in each round of the scheduler, so that commits pass between those
    /// of a hundred subscribers.
    pub(super) async fn seal_in_turn(
        &self,
        endpoint: Endpoint,
        answer: Bytes,
        seal: impl FnOnce(&[u8]) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let Some(share) = self.service.unread.room_for(self.key, &answer).await else {
            // A writer takes `Full` to mean that its call had no effect.
            let is_reader = endpoint == Endpoint::Reader;
            return seal(&self.decline(if is_reader { Reply::Full(ABSENCE) } else { Reply::Busy }));
        };
        if answer.len() <= LONG_ANSWER {
            return seal(&answer).map(|sealed| share.hold(sealed));
        }
        let _turn = self.service.long_answers.acquire().await;
        let sealed = seal(&answer).map(|sealed| share.hold(sealed));
        tokio::task::yield_now().await;
        sealed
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
        let admitted = match self.service.relay.admit(Some(self.key), &call).await {
            Ok(admitted) => admitted,
            Err(refusal) => return Some(self.decline(refusal)),
        };
        drop(call);
        let reply = self.work(move |service| async move { service.relay.work_on(admitted).await });
        let reply = reply.await;
        self.service.metrics.call_seconds.observe(began.elapsed().as_secs_f64());
        reply
    }

    async fn readers_call(&self, call: Bytes) -> Option<Bytes> {
        let key = Some(self.key);
        let admitted = match self.service.relay.admit_reader(key, &call) {
            Ok(admitted) => admitted,
            Err(reply) => return Some(self.decline(*reply)),
        };
        drop(call);
        let reply = self
            .work(move |service| async move { service.relay.work_for_reader(admitted, key).await });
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
            Reply::Full(_) | Reply::Busy => self.service.metrics.overloaded.inc(),
            Reply::Unproven => self.service.metrics.unauthorized.inc(),
            _ => 0,
        };
        codec::encode(&reply)
    }
}
