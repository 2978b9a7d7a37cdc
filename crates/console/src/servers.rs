//! The health of relays and store nodes, as seen from the console.

use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_format::{Error, Result};
use ledgerline_relay::roster;
use reqwest::{Client, StatusCode, Url, redirect};
use serde::Serialize;

use crate::Subject;

const PATIENCE: Duration = Duration::from_secs(2);
const MOST_RELAYS: usize = 64;

#[derive(Serialize)]
pub struct Servers {
    /// None if the bucket would not give their list, which is when `stores` matters most.
    relays: Option<Vec<Server>>,
    stores: Vec<Server>,
}

#[derive(Serialize)]
struct Server {
    address: String,
    health: Health,
    milliseconds: f64,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    Healthy,
    Unhealthy,
    /// It answers, but has no `/health`: some other maker's store.
    Reachable,
    Unreachable,
}

pub struct Prober(Client);

impl Prober {
    pub fn new() -> Result<Self> {
        let builder =
            || Client::builder().timeout(PATIENCE).redirect(redirect::Policy::none()).no_proxy();
        // A machine without certificates can still speak plain HTTP.
        let client = builder().build().or_else(|_| builder().tls_certs_only([]).build());
        client.map(Self).map_err(|error| Error::Unavailable(format!("no HTTP client: {error}")))
    }

    pub async fn servers(&self, subject: &Subject) -> Servers {
        let relays = async {
            let members =
                tokio::time::timeout(PATIENCE, roster(subject.lake.logs().objects())).await;
            let addresses = members.ok()?.ok()?.into_iter().map(|member| member.address);
            Some(self.probe_all(&Vec::from_iter(addresses.take(MOST_RELAYS))).await)
        };
        let (relays, stores) = futures::join!(relays, self.probe_all(&subject.endpoints));
        Servers { relays, stores }
    }

    async fn probe_all(&self, addresses: &[String]) -> Vec<Server> {
        join_all(addresses.iter().map(|address| self.probe(address))).await
    }

    /// Uses only the address's origin: the rest may hold a password, or a path of a writer's choice.
    async fn probe(&self, address: &str) -> Server {
        let origin = Url::parse(address).map(|url| url.origin().ascii_serialization());
        let (address, began) = (origin.unwrap_or_else(|error| error.to_string()), Instant::now());
        let reply = self.0.get(format!("{address}/health")).send().await;
        let health = match reply.map(|reply| reply.status()) {
            Ok(StatusCode::OK) => Health::Healthy,
            Ok(status) if status.is_server_error() => Health::Unhealthy,
            Ok(_) => Health::Reachable,
            Err(_) => Health::Unreachable,
        };
        Server { address, health, milliseconds: began.elapsed().as_secs_f64() * 1e3 }
    }
}
