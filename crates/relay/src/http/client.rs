//! A writer's way to the relays.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::codec;
use parking_lot::Mutex;

use super::posts::Poster;
use super::seal::{Identity, OVERHEAD, PublicKey};
use super::session::Session;
use super::{Endpoint, LARGE_IDLE, LARGEST_MESSAGE, ORDINARY_CALL, unsent};
use crate::{Health, Member, Network, News, Unreachable};

/// Calls relays. Costs nothing until the first call.
pub struct Http {
    /// By relay, and by whether they are for large calls. Ordinary calls and pings share one, so that
    /// a slow relay is not also buried in sockets. Large calls would hold them up, and share a second.
    sessions: Mutex<HashMap<(PublicKey, bool), Arc<Session>>>,
    poster: Poster,
    /// The key pair that relays grant its rights to.
    identity: LazyLock<Identity>,
}

impl Http {
    /// Makes no key until the first call.
    pub fn new() -> Arc<Self> {
        let (sessions, poster) = Default::default();
        Arc::new(Self { sessions, poster, identity: LazyLock::new(Identity::generate) })
    }

    /// The answer of the relay itself.
    async fn exchange(
        &self,
        relay: &Member,
        endpoint: Endpoint,
        call: &[u8],
    ) -> Result<Bytes, Unreachable> {
        if call.len() + OVERHEAD > LARGEST_MESSAGE {
            return Err(unsent("the call is too large"));
        }
        let post = || Box::pin(self.poster.post(relay, endpoint, &self.identity, call));
        match self.session(relay, call.len()) {
            Some(session) => match session.call(endpoint, call).await {
                Err(first) if session.was_rejected() => post().await.map_err(|second| {
                    let may_have_arrived = first.may_have_arrived || second.may_have_arrived;
                    Unreachable { may_have_arrived, ..second }
                }),
                answer => answer,
            },
            None => post().await,
        }
    }

    /// The session for a call of so many bytes, unless the relay's address rules one out.
    fn session(&self, relay: &Member, bytes: usize) -> Option<Arc<Session>> {
        let key = (relay.public_key, bytes + OVERHEAD > ORDINARY_CALL);
        let mut sessions = self.sessions.lock();
        match sessions.get(&key) {
            Some(it) if it.was_rejected() => Some(it.clone()),
            Some(it) if !(it.is_closed() || key.1 && it.is_idle_for(LARGE_IDLE)) => {
                Some(it.clone())
            }
            _ => {
                sessions.retain(|_, it| !it.is_closed() || it.was_rejected());
                Session::open(relay, &self.identity)
                    .inspect(|it| drop(sessions.insert(key, it.clone())))
            }
        }
    }
}

#[async_trait]
impl Network for Http {
    async fn health(&self, relay: &Member) -> Option<Health> {
        codec::decode(&self.exchange(relay, Endpoint::Ping, &[]).await.ok()?).ok()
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
        codec::decode(&self.exchange(relay, Endpoint::News, &known).await.ok()?).ok()
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.exchange(relay, Endpoint::Reader, &call).await
    }

    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.exchange(relay, Endpoint::Call, &call).await
    }
}

/// Shows no secret.
impl std::fmt::Debug for Http {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Http").finish_non_exhaustive()
    }
}
