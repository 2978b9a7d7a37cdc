//! The caller's end of a post.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{Client, Response, redirect, retry};

use crate::http::seal::Identity;
use crate::http::{Endpoint, LARGE_IDLE, LARGEST_MESSAGE, ORDINARY_CALL, unanswered, unsent};
use crate::{Member, Unreachable};

/// A connection with a call under way is checked this often, and dropped if it stays silent.
const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// What a call needs of its connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Wire {
    /// Loading the system's certificates is slow, and plain HTTP needs none.
    is_secure: bool,
    is_large: bool,
}

/// Posts calls over HTTP/2.
#[derive(Default)]
pub struct Poster(Mutex<HashMap<Wire, Client>>);

impl Poster {
    /// The answer of the relay itself.
    pub(in crate::http) async fn post(
        &self,
        relay: &Member,
        endpoint: Endpoint,
        caller: &Identity,
        call: &[u8],
    ) -> Result<Bytes, Unreachable> {
        let (address, path) = (&relay.address, endpoint.path());
        let exchange = caller.request(relay.public_key, path)?;
        let call = exchange.seal(call).ok_or_else(|| unsent("the call is too large"))?;
        let post = self.client(address, call.len())?.post(format!("{address}{path}"));
        let post = post.bearer_auth(hex::encode(exchange.ticket()));
        let response = post.body(call).send().await.map_err(failed)?;
        let status = response.status();
        exchange.open(body(response).await?).ok_or_else(|| {
            unanswered(format!("an answer ({status}) does not bear the seal of the listed relay"))
        })
    }

    /// Later posts go on new connections.
    pub(in crate::http) fn reconnect(&self) {
        self.0.lock().clear();
    }

    fn client(&self, address: &str, bytes: usize) -> Result<Client, Unreachable> {
        let is_large = bytes > ORDINARY_CALL;
        let wire = Wire { is_secure: address.starts_with("https:"), is_large };
        let mut clients = self.0.lock();
        if let Some(client) = clients.get(&wire) {
            return Ok(client.clone());
        }
        let builder = Client::builder().http2_prior_knowledge();
        let builder = if wire.is_secure { builder } else { builder.tls_certs_only([]) };
        let builder =
            builder.http2_keep_alive_interval(KEEP_ALIVE).http2_keep_alive_timeout(KEEP_ALIVE);
        let builder = if is_large { builder.pool_idle_timeout(LARGE_IDLE) } else { builder };
        // A failure to connect proves that a call was not sent only if there was no earlier try.
        let builder = builder.redirect(redirect::Policy::none()).retry(retry::never());
        let client = builder.no_proxy().build().map_err(failed)?;
        Ok(clients.entry(wire).or_insert(client).clone())
    }
}

/// Bounded, since it may come from anyone.
async fn body(mut response: Response) -> Result<Vec<u8>, Unreachable> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(failed)? {
        body.extend_from_slice(&chunk);
        if body.len() > LARGEST_MESSAGE {
            return Err(unanswered("an answer is too large"));
        }
    }
    Ok(body)
}

fn failed(error: reqwest::Error) -> Unreachable {
    let may_have_arrived = !error.is_connect() && !error.is_builder();
    Unreachable { may_have_arrived, reason: error.to_string() }
}
