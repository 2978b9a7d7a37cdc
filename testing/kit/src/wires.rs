//! The network between writers and relays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::testing::{Fault, Faulty};
use ledgerline_relay::{Health, Member, Network, News, Relay, Unreachable};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::link::Link;

struct Host {
    relay: Arc<Relay>,
    bucket: Arc<Faulty>,
    heartbeat: JoinHandle<()>,
}

type Ailment = Arc<dyn Fn() -> Duration + Send + Sync>;

/// As over HTTP.
const LARGEST_CALL: usize = 64 << 20;

/// A network with a millisecond's delay each way.
#[derive(Default)]
pub struct Wires {
    hosts: Mutex<BTreeMap<String, Host>>,
    /// The addresses at which a call fails at once.
    closed: Mutex<BTreeSet<String>>,
    has_closed: Notify,
    links: Mutex<BTreeMap<String, Arc<Link>>>,
    extra_delay: Mutex<Duration>,
    /// The same for one relay.
    slowness: Mutex<BTreeMap<String, Duration>>,
    /// What holds up each call to a relay, and each call of its own.
    ailments: Mutex<BTreeMap<String, Ailment>>,
    /// What the relays say of their queues.
    pub queue: Mutex<Duration>,
    pub pings: AtomicU64,
    pub news: AtomicU64,
    pub calls: AtomicU64,
    /// The length of those calls.
    pub bytes: AtomicU64,
    /// The calls that need no grant: reads, and proofs.
    pub reads: AtomicU64,
}

impl Wires {
    pub(crate) fn host(&self, address: &str, relay: Arc<Relay>, bucket: Arc<Faulty>) {
        let running = relay.clone();
        let heartbeat = tokio::spawn(async move { drop(running.run().await) });
        self.hosts.lock().insert(address.to_owned(), Host { relay, bucket, heartbeat });
    }

    pub(crate) fn link(&self, address: &str) -> Arc<Link> {
        self.links.lock().entry(address.to_owned()).or_default().clone()
    }

    /// From now on the relay's link carries so many bytes a second, each way.
    pub fn limit(&self, address: &str, rate: f64) {
        self.link(address).limit(rate);
    }

    /// How many calls a relay has answered since this was last asked, and with how many bytes.
    pub fn take_replies(&self, address: &str) -> [u64; 2] {
        self.link(address).replies.each_ref().map(|count| count.swap(0, Ordering::Relaxed))
    }

    pub fn relay(&self, address: &str) -> Arc<Relay> {
        self.hosts.lock()[address].relay.clone()
    }

    /// The relay's way to the bucket.
    pub fn bucket(&self, address: &str) -> Arc<Faulty> {
        self.hosts.lock()[address].bucket.clone()
    }

    /// Adds this to each way of the calls to come.
    pub fn delay(&self, extra: Duration) {
        *self.extra_delay.lock() = extra;
    }

    /// The same for the calls to one relay.
    pub fn slow_down(&self, address: &str, extra: Duration) {
        self.slowness.lock().insert(address.to_owned(), extra);
    }

    /// From now on all that the relay sends or is sent, its requests to the bucket too, is held up for
    /// as long as `delay` says each time.
    pub fn sicken(&self, address: &str, delay: impl Fn() -> Duration + Send + Sync + 'static) {
        let delay: Ailment = Arc::new(delay);
        self.ailments.lock().insert(address.to_owned(), delay.clone());
        self.bucket(address).script(move |_, _| Some(Fault::Stall(delay())));
    }

    async fn suffer(&self, address: &str) {
        let ailment = self.ailments.lock().get(address).cloned();
        if let Some(delay) = ailment.map(|it| it()).filter(|it| !it.is_zero()) {
            sleep(delay).await;
        }
    }

    /// From now on the relay answers nothing, and none of its requests reaches the bucket.
    pub fn freeze(&self, address: &str) {
        let host = self.hosts.lock().remove(address).unwrap();
        host.heartbeat.abort();
        host.bucket.set(|faults| faults.errors = 1.0);
    }

    /// The same, but its callers find out at once.
    pub fn kill(&self, address: &str) {
        self.freeze(address);
        self.closed.lock().insert(address.to_owned());
        self.has_closed.notify_waiters();
    }

    /// The relay leaves the roster first. It does not finish its calls, as a real one would.
    pub async fn stop(&self, address: &str) {
        self.hosts.lock()[address].heartbeat.abort();
        let relay = self.hosts.lock()[address].relay.clone();
        relay.leave().await.unwrap();
        self.kill(address);
    }

    /// Carries a call of so many bytes, and its reply, over the relay's link.
    async fn exchange(
        &self,
        to: &Member,
        bytes: usize,
        serve: impl Future<Output = Bytes>,
    ) -> Bytes {
        let link = self.link(&to.address);
        link.receive(bytes).await;
        let reply = serve.await;
        link.replies[0].fetch_add(1, Ordering::Relaxed);
        link.replies[1].fetch_add(reply.len() as u64, Ordering::Relaxed);
        link.outward.carry(reply.len()).await;
        reply
    }

    /// None if the relay has been killed.
    async fn carry<T>(&self, address: &str, serve: impl AsyncFnOnce(Arc<Relay>) -> T) -> Option<T> {
        let refused = async {
            while !self.closed.lock().contains(address) {
                self.has_closed.notified().await;
            }
            sleep(Duration::from_millis(1)).await;
        };
        tokio::select! {
            biased;
            reply = self.deliver(address, serve) => Some(reply),
            () = refused => None,
        }
    }

    async fn deliver<T>(&self, address: &str, serve: impl AsyncFnOnce(Arc<Relay>) -> T) -> T {
        let relay = || self.hosts.lock().get(address).map(|host| host.relay.clone());
        let slowness = self.slowness.lock().get(address).copied().unwrap_or_default();
        let delay = Duration::from_millis(1) + *self.extra_delay.lock() + slowness;
        sleep(delay).await;
        self.suffer(address).await;
        let Some(serving) = relay() else { return std::future::pending().await };
        let reply = serve(serving).await;
        sleep(delay).await;
        if relay().is_some() { reply } else { std::future::pending().await }
    }
}

#[async_trait]
impl Network for Wires {
    async fn health(&self, to: &Member) -> Option<Health> {
        self.pings.fetch_add(1, Ordering::Relaxed);
        let queue = *self.queue.lock();
        let answer = async |relay: Arc<Relay>| {
            self.exchange(to, 0, async { Bytes::new() }).await;
            relay.health(queue + relay.queue()).await
        };
        self.carry(&to.address, answer).await
    }

    async fn news(&self, to: &Member, known: &News) -> Option<News> {
        self.news.fetch_add(1, Ordering::Relaxed);
        self.carry(&to.address, async |relay| relay.news(known).await).await?
    }

    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.calls.fetch_add(1, Ordering::Relaxed);
        self.bytes.fetch_add(call.len() as u64, Ordering::Relaxed);
        if call.len() > LARGEST_CALL {
            sleep(Duration::from_secs(1)).await;
            return Err(Unreachable { reason: "too large".to_owned(), may_have_arrived: true });
        }
        let queue = *self.queue.lock();
        if !queue.is_zero() {
            sleep(queue).await;
        }
        let serve =
            async |relay: Arc<Relay>| self.exchange(to, call.len(), relay.serve(&call)).await;
        self.carry(&to.address, serve).await.ok_or_else(reset)
    }

    async fn call_as_reader(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let serve = async |relay: Arc<Relay>| {
            self.exchange(to, call.len(), relay.serve_reader(&call)).await
        };
        self.carry(&to.address, serve).await.ok_or_else(reset)
    }
}

/// The network as the relay at this address meets it.
#[derive(Debug)]
pub(crate) struct Outlet(pub Arc<Wires>, pub String);

#[async_trait]
impl Network for Outlet {
    async fn health(&self, to: &Member) -> Option<Health> {
        self.0.suffer(&self.1).await;
        self.0.health(to).await
    }

    async fn news(&self, to: &Member, known: &News) -> Option<News> {
        self.0.news(to, known).await
    }

    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.suffer(&self.1).await;
        self.0.call(to, call).await
    }

    async fn call_as_reader(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.suffer(&self.1).await;
        self.0.call_as_reader(to, call).await
    }
}

fn reset() -> Unreachable {
    Unreachable { reason: "the connection was reset".to_owned(), may_have_arrived: true }
}

impl std::fmt::Debug for Wires {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Wires")
    }
}
