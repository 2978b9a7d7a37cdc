//! A writer's way to the relays.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use crate::{Health, Member, Network, News, Unreachable};
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::Objects;
use ledgerline_format::codec;
use parking_lot::Mutex;
use reqwest::{Client, Response, redirect, retry};
use tokio::time::Instant;

use super::seal::{Identity, PublicKey};
use super::{CALL, LARGEST_MESSAGE, NEWS, OBEYS, ORDINARY_CALL, PING, READER, pass};

/// A pass's key pair, once its object is written.
type Pass = Shared<BoxFuture<'static, Option<Arc<Identity>>>>;

/// A connection with a call under way is checked this often, and dropped if it stays silent.
const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// A relay that refuses a new pass is not called for this long. It serves another lake, whose list of
/// relays was copied along with its tables.
const SHUN: Duration = Duration::from_secs(300);

/// What a call needs of its connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Wire {
    /// Loading the system's certificates is slow, and plain HTTP needs none.
    is_secure: bool,
    /// Ordinary calls and pings share one connection to each relay, so that a slow relay is not
    /// also buried in sockets. Large calls would hold them up, and share a second.
    is_large: bool,
}

/// Calls relays over HTTP. Costs nothing until the first call.
pub struct Http {
    objects: Objects,
    clients: Mutex<HashMap<Wire, Client>>,
    /// Oldest first. The older serves while the newer is being written.
    passes: Mutex<Vec<(Instant, Pass)>>,
    /// When each relay last refused a new pass.
    strangers: Mutex<HashMap<PublicKey, Instant>>,
    /// The key pair for pings and readers' calls, which has no pass.
    anonymous: LazyLock<Identity>,
}

impl Http {
    /// A client that proves itself by writing to `objects`.
    pub fn new(objects: Objects) -> Arc<Self> {
        let anonymous = LazyLock::new(Identity::generate as fn() -> _);
        Arc::new(Self {
            objects,
            clients: Mutex::default(),
            passes: Mutex::default(),
            strangers: Mutex::default(),
            anonymous,
        })
    }

    fn client(&self, address: &str, bytes: usize) -> Result<Client, Unreachable> {
        let is_large = bytes as u64 > ORDINARY_CALL;
        let wire = Wire { is_secure: address.starts_with("https:"), is_large };
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&wire) {
            return Ok(client.clone());
        }
        let builder = Client::builder().http2_prior_knowledge();
        let builder = if wire.is_secure { builder } else { builder.tls_certs_only([]) };
        let builder =
            builder.http2_keep_alive_interval(KEEP_ALIVE).http2_keep_alive_timeout(KEEP_ALIVE);
        // A failure to connect proves that a call was not sent only if there was no earlier try.
        let builder = builder.redirect(redirect::Policy::none()).retry(retry::never());
        let client = builder.no_proxy().build().map_err(failed)?;
        Ok(clients.entry(wire).or_insert(client).clone())
    }

    fn pass(&self) -> Pass {
        let mut passes = self.passes.lock();
        passes.retain(|(at, pass)| {
            at.elapsed() < pass::LIFETIME * 3 / 4 && !matches!(pass.peek(), Some(None))
        });
        if passes.last().is_none_or(|(at, _)| at.elapsed() > pass::LIFETIME / 2) {
            let objects = self.objects.clone();
            let pass =
                async move { pass::issue(&objects).await.ok().map(Arc::new) }.boxed().shared();
            tokio::spawn(pass.clone());
            passes.push((Instant::now(), pass));
        }
        passes[0].1.clone()
    }

    /// The answer of the relay itself, or None if it refuses the caller.
    async fn exchange(
        &self,
        relay: &Member,
        path: &str,
        caller: &Identity,
        call: &[u8],
    ) -> Result<Option<Bytes>, Unreachable> {
        if self.strangers.lock().get(&relay.public_key).is_some_and(|at| at.elapsed() < SHUN) {
            return Err(unsent("the relay serves another lake"));
        }
        let exchange = caller.request(relay.public_key, path);
        let exchange = exchange.ok_or_else(|| unsent("the relay is listed with no valid key"))?;
        let call = exchange.seal(call).ok_or_else(|| unsent("the call is too large"))?;
        let post =
            self.client(&relay.address, call.len())?.post(format!("{}{path}", relay.address));
        let post = post.bearer_auth(exchange.ticket()).header(OBEYS, "1");
        let response = post.body(call).send().await.map_err(failed)?;
        let status = response.status();
        let answer = exchange.open(body(response).await?).ok_or_else(|| {
            unanswered(format!("an answer ({status}) does not bear the seal of the listed relay"))
        })?;
        Ok(Some(answer).filter(|answer| !answer.is_empty()))
    }
}

#[async_trait]
impl Network for Http {
    async fn health(&self, relay: &Member) -> Option<Health> {
        codec::decode(&self.exchange(relay, PING, &self.anonymous, &[]).await.ok()??).ok()
    }

    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        let known = codec::encode(known);
        codec::decode(&self.exchange(relay, NEWS, &self.anonymous, &known).await.ok()??).ok()
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let reply = self.exchange(relay, READER, &self.anonymous, &call).await?;
        reply.ok_or_else(|| unanswered("the relay refuses this reader".to_owned()))
    }

    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let holder = self.pass().await.ok_or_else(|| unsent("a pass could not be written"))?;
        self.exchange(relay, CALL, &holder, &call).await?.ok_or_else(|| {
            let is_refused =
                |held: &Option<_>| held.as_ref().is_some_and(|it| Arc::ptr_eq(it, &holder));
            let mut passes = self.passes.lock();
            let refused = passes.extract_if(.., |(_, pass)| pass.peek().is_some_and(is_refused));
            if refused.filter(|(issued, _)| issued.elapsed() < SHUN).count() > 0 {
                self.strangers.lock().insert(relay.public_key, Instant::now());
            }
            unanswered("the relay does not know this pass; it may serve another lake".to_owned())
        })
    }
}

/// Bounded, since it may come from anyone.
async fn body(mut response: Response) -> Result<Vec<u8>, Unreachable> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(failed)? {
        body.extend_from_slice(&chunk);
        if body.len() > LARGEST_MESSAGE {
            return Err(unanswered("an answer is too large".to_owned()));
        }
    }
    Ok(body)
}

/// Whoever got the call may have passed it on to the relay, or may yet, whatever the answer says.
fn unanswered(reason: String) -> Unreachable {
    Unreachable { reason, may_have_arrived: true }
}

fn unsent(reason: &str) -> Unreachable {
    Unreachable { reason: reason.to_owned(), may_have_arrived: false }
}

fn failed(error: reqwest::Error) -> Unreachable {
    let may_have_arrived = !error.is_connect() && !error.is_builder();
    Unreachable { may_have_arrived, reason: error.to_string() }
}

/// Shows no secret.
impl std::fmt::Debug for Http {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Http").finish_non_exhaustive()
    }
}
