//! A writer's way to the relays.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::Objects;
use ledgerline_format::{Error, LogId, codec};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::posts::Poster;
use super::seal::{Identity, OVERHEAD, PublicKey};
use super::session::Session;
use super::{Endpoint, LARGE_IDLE, LARGEST_MESSAGE, ORDINARY_CALL, pass, unanswered, unsent};
use crate::rights::OwnPermits;
use crate::{Health, Member, Network, News, Unreachable};

/// A pass's key pair, once its object is written.
type Pass = Shared<BoxFuture<'static, Option<Arc<Identity>>>>;

/// A relay that refuses a new pass is not called for this long. It serves another lake, whose list of
/// relays was copied along with its tables.
const SHUN: Duration = Duration::from_secs(300);

/// Calls relays. Costs nothing until the first call.
pub struct Http {
    objects: Objects,
    /// By relay, and by whether they are for large calls. Ordinary calls and pings share one, so that
    /// a slow relay is not also buried in sockets. Large calls would hold them up, and share a second.
    sessions: Mutex<HashMap<(PublicKey, bool), Arc<Session>>>,
    poster: Poster,
    /// Oldest first. The older serves while the newer is being written.
    passes: Mutex<Vec<(Instant, Pass, Arc<OwnPermits>)>>,
    /// When each relay last refused a new pass.
    strangers: Mutex<HashMap<PublicKey, Instant>>,
    /// The key pair for calls that need no pass. It also gets the first pass, so a process that opens a
    /// table and then writes to it needs one session, and one key agreement.
    first: LazyLock<Arc<Identity>>,
    has_issued: AtomicBool,
}

impl Http {
    /// A client that proves itself by writing to `objects`.
    pub fn new(objects: Objects) -> Arc<Self> {
        Arc::new(Self {
            objects,
            sessions: Mutex::default(),
            poster: Poster::default(),
            passes: Mutex::default(),
            strangers: Mutex::default(),
            first: LazyLock::new(|| Arc::new(Identity::generate())),
            has_issued: AtomicBool::new(false),
        })
    }

    /// The pass to call with, and the permits of its key.
    fn pass(&self) -> (Pass, Arc<OwnPermits>) {
        let mut passes = self.passes.lock();
        passes.retain(|(at, pass, _)| {
            at.elapsed() < pass::LIFETIME * 3 / 4 && !matches!(pass.peek(), Some(None))
        });
        if passes.last().is_none_or(|(at, ..)| at.elapsed() > pass::LIFETIME / 2) {
            let objects = self.objects.clone();
            let holder = match self.has_issued.swap(true, Relaxed) {
                true => Arc::new(Identity::generate()),
                false => self.first.clone(),
            };
            let permits = OwnPermits::new(objects.clone(), holder.public_key());
            let pass = async move { pass::issue(&objects, &holder).await.ok().map(|()| holder) };
            // A shared future that has panicked would panic in every later call.
            let pass = AssertUnwindSafe(pass).catch_unwind().map(|it| it.ok()?).boxed().shared();
            tokio::spawn(pass.clone());
            passes.push((Instant::now(), pass, Arc::new(permits)));
        }
        let (_, pass, permits) = &passes[0];
        (pass.clone(), permits.clone())
    }

    /// The answer of the relay itself, or None if it refuses the caller.
    async fn exchange(
        &self,
        relay: &Member,
        endpoint: Endpoint,
        caller: &Identity,
        call: &[u8],
    ) -> Result<Option<Bytes>, Unreachable> {
        if self.strangers.lock().get(&relay.public_key).is_some_and(|at| at.elapsed() < SHUN) {
            return Err(unsent("the relay serves another lake"));
        }
        if call.len() + OVERHEAD > LARGEST_MESSAGE {
            return Err(unsent("the call is too large"));
        }
        let post = || Box::pin(self.poster.post(relay, endpoint, caller, call));
        let answer = match self.session(relay, endpoint, caller, call.len()) {
            Some(session) => match session.call(endpoint, call).await {
                Err(first) if session.was_rejected() => post().await.map_err(|second| {
                    let may_have_arrived = first.may_have_arrived || second.may_have_arrived;
                    Unreachable { may_have_arrived, ..second }
                }),
                answer => answer,
            },
            None => post().await,
        };
        Ok(Some(answer?).filter(|answer| !answer.is_empty()))
    }

    /// The session for a call of so many bytes, unless the relay's address rules one out.
    fn session(
        &self,
        relay: &Member,
        endpoint: Endpoint,
        caller: &Identity,
        bytes: usize,
    ) -> Option<Arc<Session>> {
        let is_fit = |it: &Session| endpoint != Endpoint::Call || it.caller == caller.public_key();
        let key = (relay.public_key, bytes + OVERHEAD > ORDINARY_CALL);
        let mut sessions = self.sessions.lock();
        match sessions.get(&key) {
            Some(it) if it.was_rejected() => Some(it.clone()),
            Some(it) if is_fit(it) && !it.is_closed() && !(key.1 && it.is_idle_for(LARGE_IDLE)) => {
                Some(it.clone())
            }
            _ => {
                sessions.retain(|_, it| !it.is_closed() || it.was_rejected());
                Session::open(relay, caller).inspect(|it| drop(sessions.insert(key, it.clone())))
            }
        }
    }
}

#[async_trait]
impl Network for Http {
    async fn health(&self, relay: &Member) -> Option<Health> {
        codec::decode(&self.exchange(relay, Endpoint::Ping, &self.first, &[]).await.ok()??).ok()
    }

    fn doubt(&self, relay: &Member) {
        let mut sessions = self.sessions.lock();
        let [ordinary, large] = [false, true].map(|is_large| (relay.public_key, is_large));
        match sessions.get(&ordinary).filter(|it| !it.was_rejected()) {
            Some(session) if session.is_overdue() => {
                [ordinary, large]
                    .iter()
                    .filter_map(|key| sessions.remove(key))
                    .for_each(|it| it.close());
            }
            Some(_) => {}
            None => self.poster.reconnect(),
        }
    }

    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        let known = codec::encode(known);
        codec::decode(&self.exchange(relay, Endpoint::News, &self.first, &known).await.ok()??).ok()
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let reply = self.exchange(relay, Endpoint::Reader, &self.first, &call).await?;
        reply.ok_or_else(|| unanswered("the relay refuses this reader"))
    }

    async fn permit(&self, logs: &[LogId], refused: Option<Instant>) -> Result<(), Error> {
        let (pass, permits) = self.pass();
        futures::join!(permits.renew(logs, refused), pass).0
    }

    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let holder = self.pass().0.await.ok_or_else(|| unsent("a pass could not be written"))?;
        self.exchange(relay, Endpoint::Call, &holder, &call).await?.ok_or_else(|| {
            let is_refused =
                |held: &Option<_>| held.as_ref().is_some_and(|it| Arc::ptr_eq(it, &holder));
            let mut passes = self.passes.lock();
            let refused = passes.extract_if(.., |(_, pass, _)| pass.peek().is_some_and(is_refused));
            if refused.filter(|(issued, ..)| issued.elapsed() < SHUN).count() > 0 {
                self.strangers.lock().insert(relay.public_key, Instant::now());
            }
            unanswered("the relay does not know this pass; it may serve another lake")
        })
    }
}

/// Shows no secret.
impl std::fmt::Debug for Http {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Http").finish_non_exhaustive()
    }
}
