//! A writer's way to the relays.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use crate::{Health, Member, Network, News, PASS_LIFETIME, Reply, Unreachable};
use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::Objects;
use ledgerline_format::{Error, codec};
use parking_lot::Mutex;
use reqwest::{Client, Response, Url, redirect, retry};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::pass::Holder;
use super::seal::{Identity, PublicKey};
use super::{LARGEST_MESSAGE, NEWS, ORDINARY_CALL, PING, READ, call_path};

/// A connection with a call under way is checked this often, and dropped if it stays silent.
const KEEP_ALIVE: Duration = Duration::from_secs(2);

/// A lake has far more readers than writers, and each open connection takes one of a relay's sockets.
const IDLE_READER: Duration = Duration::from_secs(5);

/// A relay that refuses a new pass is not called for this long. It serves another lake, whose list of
/// relays was copied along with its tables.
const SHUN: Duration = Duration::from_secs(300);

/// What a call needs of its connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Wire {
    /// Loading the system's certificates is slow, and plain HTTP needs none.
    is_secure: bool,
    /// Ordinary calls and pings share one connection to each relay, so that a slow relay is not
    /// also buried in sockets. A large call would hold them up, and gets its own.
    is_shared: bool,
    /// Reports may be long, so reads share another.
    is_read: bool,
}

/// Calls relays over HTTP. Costs nothing until the first call.
pub struct Http {
    objects: Objects,
    clients: Mutex<HashMap<Wire, Client>>,
    /// Oldest first. The older serves while the newer's pass is being written.
    holders: Mutex<Vec<Arc<Holder>>>,
    /// When each relay last refused a new pass.
    strangers: Mutex<HashMap<PublicKey, Instant>>,
    /// The key pair for pings and reads, which has no pass.
    anonymous: LazyLock<Identity>,
}

impl Http {
    /// A client that proves itself by writing to `objects`.
    pub fn new(objects: Objects) -> Arc<Self> {
        let anonymous = LazyLock::new(Identity::generate as fn() -> _);
        Arc::new(Self {
            objects,
            clients: Mutex::default(),
            holders: Mutex::default(),
            strangers: Mutex::default(),
            anonymous,
        })
    }

    fn client(&self, address: &str, path: &str, bytes: usize) -> Result<Client, Unreachable> {
        let is_shared = bytes as u64 <= ORDINARY_CALL;
        let wire =
            Wire { is_secure: address.starts_with("https:"), is_shared, is_read: path == READ };
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&wire) {
            return Ok(client.clone());
        }
        let builder = match is_shared {
            true => Client::builder().http2_prior_knowledge(),
            false => Client::builder().http1_only(),
        };
        let builder = if wire.is_secure { builder } else { builder.tls_certs_only([]) };
        let builder =
            builder.http2_keep_alive_interval(KEEP_ALIVE).http2_keep_alive_timeout(KEEP_ALIVE * 3);
        let builder = if wire.is_read { builder.pool_idle_timeout(IDLE_READER) } else { builder };
        // A failure to connect proves that a call was not sent only if there was no earlier try.
        let builder = builder.redirect(redirect::Policy::none()).retry(retry::never());
        let client = builder.no_proxy().build().map_err(failed)?;
        Ok(clients.entry(wire).or_insert(client).clone())
    }

    fn holder(&self) -> Arc<Holder> {
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.made.elapsed() < PASS_LIFETIME * 3 / 4);
        if holders.last().is_none_or(|holder| holder.made.elapsed() > PASS_LIFETIME / 2) {
            holders.push(Holder::new(&self.objects));
        }
        holders[0].clone()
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
            self.client(&relay.address, path, call.len())?.post(format!("{}{path}", relay.address));
        let response =
            post.bearer_auth(exchange.ticket()).body(call).send().await.map_err(failed)?;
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

    /// The relay's kernel accepts a connection even when the relay has no time for it.
    async fn knock(&self, relay: &Member) {
        if let Ok(url) = Url::parse(&relay.address)
            && let Some((host, port)) = url.host_str().zip(url.port_or_known_default())
        {
            let _ = TcpStream::connect(format!("{host}:{port}")).await;
        }
    }

    async fn read(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let reply = self.exchange(relay, READ, &self.anonymous, &call).await?;
        reply.ok_or_else(|| unanswered("the relay's reply is empty".to_owned()))
    }

    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        let known = codec::encode(known);
        codec::decode(&self.exchange(relay, NEWS, &self.anonymous, &known).await.ok()??).ok()
    }

    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let holder = self.holder();
        let path = match holder.cover(&call).await {
            Ok(scope) => call_path(scope),
            Err(Error::Denied(why)) => return Ok(codec::encode(&Reply::NoPass(why))),
            Err(_) => return Err(unsent("a pass could not be written")),
        };
        self.exchange(relay, &path, &holder.identity, &call).await?.ok_or_else(|| {
            self.holders.lock().retain(|other| !Arc::ptr_eq(other, &holder));
            if holder.made.elapsed() < SHUN {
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
