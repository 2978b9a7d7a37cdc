//! A writer's way to the relays.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_bucket::Objects;
use ledgerline_log::relay::{Health, Network, Unreachable};
use parking_lot::Mutex;
use reqwest::{Client, Response, StatusCode};
use tokio::time::Instant;

use crate::{CALL, ORDINARY_CALL, PEACE, QUEUE, READ, pass};

/// A pass's secret, once its object is written.
type Pass = Shared<BoxFuture<'static, Option<Arc<str>>>>;

/// A connection with a call under way is checked this often, and dropped if it stays silent.
const KEEP_ALIVE: Duration = Duration::from_secs(2);

/// What a call needs of its connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Wire {
    /// Loading the system's certificates is slow, and plain HTTP needs none.
    is_secure: bool,
    /// Ordinary calls and pings share one connection to each relay, so that a slow relay is not
    /// also buried in sockets. A large call would hold them up, and gets its own.
    is_shared: bool,
}

/// Calls relays over HTTP. Costs nothing until the first call.
pub struct Http {
    objects: Objects,
    clients: Mutex<HashMap<Wire, Client>>,
    /// Oldest first. The older serves while the newer is being written.
    passes: Mutex<Vec<(Instant, Pass)>>,
}

impl Http {
    /// A client that proves itself by writing to `objects`.
    pub fn new(objects: Objects) -> Arc<Self> {
        Arc::new(Self { objects, clients: Mutex::default(), passes: Mutex::default() })
    }

    fn client(&self, address: &str, bytes: usize) -> Result<Client, Unreachable> {
        let is_shared = bytes as u64 <= ORDINARY_CALL;
        let wire = Wire { is_secure: address.starts_with("https:"), is_shared };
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
        let client = builder.no_proxy().build().map_err(failed)?;
        Ok(clients.entry(wire).or_insert(client).clone())
    }

    fn pass(&self) -> Pass {
        let mut passes = self.passes.lock();
        passes.retain(|(at, pass)| {
            at.elapsed() < pass::LIFETIME * 3 / 4 && pass.peek() != Some(&None)
        });
        if passes.last().is_none_or(|(at, _)| at.elapsed() > pass::LIFETIME / 2) {
            let objects = self.objects.clone();
            let pass =
                async move { pass::issue(&objects).await.ok().map(Arc::from) }.boxed().shared();
            tokio::spawn(pass.clone());
            passes.push((Instant::now(), pass));
        }
        passes[0].1.clone()
    }
}

#[async_trait]
impl Network for Http {
    async fn health(&self, address: &str) -> Option<Health> {
        let response =
            self.client(address, 0).ok()?.get(format!("{address}/health")).send().await.ok()?;
        let [queue, peace] = [QUEUE, PEACE].map(|name| {
            let ms = response.headers().get(name).and_then(|ms| ms.to_str().ok()?.parse().ok());
            Duration::from_millis(ms.unwrap_or(0))
        });
        let is_up = response.status().is_success();
        response.bytes().await.ok().map(|_| Health { is_up, queue, peace })
    }

    async fn call_as_reader(
        &self,
        address: &str,
        key: &str,
        call: Bytes,
    ) -> Result<Option<Bytes>, Unreachable> {
        let client = self.client(address, call.len())?;
        let response = client
            .post(format!("{address}{READ}"))
            .bearer_auth(key)
            .body(call)
            .send()
            .await
            .map_err(failed)?;
        match response.status() {
            StatusCode::UNAUTHORIZED => Ok(None),
            _ => body(response).await.map(Some),
        }
    }

    async fn call(&self, address: &str, call: Bytes) -> Result<Bytes, Unreachable> {
        let secret = self.pass().await.ok_or_else(|| unsent("a pass could not be written"))?;
        let client = self.client(address, call.len())?;
        let request = client.post(format!("{address}{CALL}")).bearer_auth(&secret).body(call);
        let response = request.send().await.map_err(failed)?;
        match response.status() {
            StatusCode::UNAUTHORIZED => {
                self.passes.lock().retain(|(_, pass)| pass.peek() != Some(&Some(secret.clone())));
                Err(unsent("the relay does not know this pass; it may serve another lake"))
            }
            _ => body(response).await,
        }
    }
}

async fn body(response: Response) -> Result<Bytes, Unreachable> {
    response.error_for_status().map_err(failed)?.bytes().await.map_err(failed)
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
