//! A handle's connections, to all of its store's endpoints.
//!
//! Each costs a handshake, and a lake has thousands of handles that make few requests. So a new handle
//! shares a few, and opens more only once it has shown that it has much to do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http::{HeaderValue, Uri};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use url::{Position, Url};

use super::connection::Connection;
use super::network::Network;
use super::transport::Fallible;
use crate::progress::LONG;

/// As many connections as a new handle opens, and as any but a busy one keeps.
const FEW: usize = 8;
/// A handle is new for so many requests, which are enough for a first commit.
const NEW_FOR: u64 = 32;
/// If none of the few comes free in this time, they are stuck.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// After so many requests a handle keeps every connection, until that has been idle for its timeout.
const BUSY_AFTER: u64 = 1000;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

pub struct Pool {
    requests: AtomicU64,
    /// Closed once the handle is no longer new.
    few: Semaphore,
    origins: Mutex<Vec<Arc<Origin>>>,
    sweeper: Mutex<Option<JoinHandle<()>>>,
}

/// A scheme, a host and a port.
pub struct Origin {
    pub uri: Uri,
    /// Its `Host` header.
    pub host: HeaderValue,
    /// Whether the environment names a proxy for it.
    pub is_proxied: bool,
    /// The last to come back is the first to go out, so those that are not needed grow old.
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    connection: Box<Connection>,
    since: Instant,
    timeout: Duration,
}

impl Pool {
    pub fn new() -> Arc<Self> {
        let (requests, origins, sweeper) = Default::default();
        Arc::new(Self { requests, few: Semaphore::new(FEW), origins, sweeper })
    }

    /// Waits for the turn of a request that moves so many bytes. Hold it until the reply is in.
    pub async fn turn(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let is_new = self.requests.fetch_add(1, Relaxed) < NEW_FOR && bytes <= LONG;
        if self.few.is_closed() {
            return None;
        }
        if !is_new {
            self.few.close();
        }
        timeout(LONGEST_WAIT, self.few.acquire()).await.ok()?.ok()
    }

    pub fn origin(&self, uri: &Uri, network: &Network) -> Fallible<Arc<Origin>> {
        let mut origins = self.origins.lock();
        let is_its = |it: &&Arc<Origin>| {
            it.uri.authority().map(AsRef::as_ref) == uri.authority().map(AsRef::<str>::as_ref)
                && it.uri.scheme() == uri.scheme()
        };
        if let Some(known) = origins.iter().find(is_its) {
            return Ok(known.clone());
        }
        let mut parts = uri.clone().into_parts();
        parts.path_and_query = Some("/".parse()?);
        let uri = Uri::from_parts(parts)?;
        let host = host_of(&uri.to_string().parse()?).parse()?;
        let is_proxied = network.is_proxied(&uri);
        let origin = Arc::new(Origin { uri, host, is_proxied, idle: Mutex::default() });
        origins.push(origin.clone());
        Ok(origin)
    }

    /// Keeps a connection for up to `timeout`, if it is fit for use and there are not `most` already.
    pub fn keep(
        self: &Arc<Self>,
        origin: &Origin,
        mut connection: Box<Connection>,
        (timeout, most): (Duration, usize),
    ) {
        if !connection.is_ready() {
            return;
        }
        let mut sweeper = self.sweeper.lock();
        if sweeper.as_ref().is_none_or(JoinHandle::is_finished) {
            *sweeper = Some(tokio::spawn(Sweeper(self.clone()).run()));
        }
        let mut idle = origin.idle.lock();
        if idle.len() < most {
            idle.push(Idle { connection, since: Instant::now(), timeout });
        }
    }

    /// Closes those that have carried no reply since `time`, unless `origin` has a newer one to offer.
    pub fn doubt(&self, origin: &Origin, time: Instant) {
        if origin.idle.lock().last().is_some_and(|it| it.since < time) {
            self.origins.lock().iter().for_each(|it| it.idle.lock().retain(|it| it.since >= time));
        }
    }

    /// Closes those that are old, closed at the other end, or too many. Says whether any is left.
    fn sweep(&self) -> bool {
        let (now, origins) = (Instant::now(), self.origins.lock().clone());
        let mut room = if self.requests.load(Relaxed) < BUSY_AFTER { FEW } else { usize::MAX };
        for origin in &origins {
            let mut idle = origin.idle.lock();
            idle.retain_mut(|it| now - it.since < it.timeout && it.connection.is_ready());
            let unused = idle.partition_point(|it| now - it.since >= SWEEP_EVERY / 2);
            let surplus = idle.len().saturating_sub(room).min(unused);
            idle.drain(..surplus);
            room = room.saturating_sub(idle.len());
        }
        let mut sweeper = self.sweeper.lock();
        let is_any_left = self.origins.lock().iter().any(|origin| !origin.idle.lock().is_empty());
        sweeper.take_if(|_| !is_any_left);
        is_any_left
    }
}

/// As it is signed and sent: in lower case, and with no port if that is the usual one.
pub fn host_of(url: &Url) -> &str {
    &url[Position::BeforeHost..Position::AfterPort]
}

impl Origin {
    pub fn take(&self) -> Option<Box<Connection>> {
        loop {
            let Idle { mut connection, since, timeout } = self.idle.lock().pop()?;
            if since.elapsed() < timeout && connection.is_ready() {
                return Some(connection);
            }
        }
    }
}

/// Owns the pool while it has idle connections. So only their own runtime closes them, and a forked
/// child, which shares that runtime's list of sockets, never does.
struct Sweeper(Arc<Pool>);

impl Sweeper {
    async fn run(self) {
        loop {
            sleep(SWEEP_EVERY).await;
            if Arc::strong_count(&self.0) == 1 || !self.0.sweep() {
                return;
            }
        }
    }
}

impl std::fmt::Debug for Pool {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Pool").finish_non_exhaustive()
    }
}
