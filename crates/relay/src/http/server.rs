//! The relay's HTTP face.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::StreamExt;
use ledgerline_bucket::Objects;
use ledgerline_commit::Options;
use ledgerline_format::{Result, codec};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_serve::{Listen, bearer};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::metrics::Metrics;
use super::pass::{self, Gate};
use super::seal::{Exchange, Identity};
use super::throttle::Throttle;
use super::{CALL, Http, LARGEST_MESSAGE, ORDINARY_CALL, PING, QUEUE, READER};
use crate::server::LARGEST_READERS_CALL;
use crate::{Health, Member, Relay, Room};

/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 512 << 20;
const CALLS_AT_ONCE: usize = 32_768;
/// For each thread.
const CALLS_A_ROUND: usize = 16;
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a stopping relay spends on leaving the roster, and later on its last checkpoints.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// How to run a relay.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where it listens.
    #[command(flatten)]
    pub listen: Listen,
    /// The URL at which writers reach it, if that is not where it listens.
    #[arg(long, value_name = "URL")]
    pub advertise: Option<String>,
}

/// A sealed answer, or a bare status, which a caller takes for no answer at all.
type Answer = Result<Response, StatusCode>;

struct Service {
    relay: Relay,
    identity: Identity,
    gate: Gate,
    metrics: Metrics,
    calls: Semaphore,
    room: Room,
    throttle: Throttle,
}

/// Runs a relay until `stop` is done, then leaves the roster and finishes what it has begun.
pub async fn serve(objects: Objects, args: Args, stop: impl Future<Output = ()>) -> Result<()> {
    let server = args.listen.bind(true).await?;
    let address = args.advertise.unwrap_or_else(|| server.url());
    ledgerline_bucket::refuse_credentials(&address)?;
    let (address, identity) = (address.trim_end_matches('/').to_owned(), Identity::generate());
    let me = Member { address, public_key: identity.public_key() };
    let logs = Logs::new(objects.clone(), Shape::USUAL);
    let relay = Relay::new(logs, Options::default(), Http::new(objects.clone()), me);
    let (metrics, registry) = Metrics::new(&relay);
    let service = Arc::new(Service {
        relay,
        identity,
        gate: Gate::new(objects.clone()),
        metrics,
        calls: Semaphore::new(CALLS_AT_ONCE),
        room: Room::new(ORDINARY_CALL, ALL_ORDINARY_CALLS, ALL_LARGE_CALLS),
        throttle: Throttle::new(objects.clone(), CALLS_A_ROUND),
    });
    let routes = Router::new()
        .route(CALL, post(call))
        .route(READER, post(readers_call))
        .route(PING, post(ping))
        .route("/health", get(health))
        .route("/metrics", ledgerline_serve::metrics(registry))
        .with_state(service.clone());

    let mut ended = Ok(());
    let life = async {
        ended = tokio::select! {
            error = service.relay.run() => Err(error),
            never = tidy_passes(&service.gate, &objects) => match never {},
            () = stop => timeout(LEAVE_TIMEOUT, service.relay.leave()).await.unwrap_or(Ok(())),
        };
    };
    server.run(routes, life).await?;
    let _ = timeout(CLOSE_TIMEOUT, service.relay.writer().close()).await;
    ended
}

async fn tidy_passes(gate: &Gate, objects: &Objects) -> std::convert::Infallible {
    loop {
        objects.pause(pass::LIFETIME / 2).await;
        if let Err(error) = gate.tidy().await {
            tracing::warn!(%error, "old passes could not be deleted");
        }
    }
}

/// For monitors. Writers believe only [`ping`].
async fn health(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let Health { is_up, queue, .. } = service.health().await;
    let (status, text) = ledgerline_serve::health(is_up);
    (status, [(QUEUE, queue.as_millis().to_string())], text)
}

async fn ping(State(service): State<Arc<Service>>, headers: HeaderMap) -> Answer {
    let exchange = service.accept(&headers, PING)?;
    answer(&exchange, &codec::encode(&service.health().await))
}

async fn call(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> Answer {
    let began = Instant::now();
    let exchange = service.accept(&headers, CALL)?;
    let Ok(_place) = service.calls.try_acquire() else { return service.turn_away(&exchange) };
    match service.gate.admits(exchange.peer()).await {
        Ok(true) => {}
        Ok(false) => return service.refuse(&exchange),
        Err(_) => return service.turn_away(&exchange),
    }
    let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(LARGEST_MESSAGE as u64);
    let Some(_room) = service.room.take(bytes) else {
        // A caller that is cut off while it sends would take the relay for dead.
        let _ = timeout(UPLOAD_TIMEOUT, body.into_data_stream().count()).await;
        return service.turn_away(&exchange);
    };
    let call = receive(&exchange, body, LARGEST_MESSAGE).await?;
    service.throttle.pass().await;
    let reply = service.relay.serve(&call).await;
    service.metrics.call_seconds.observe(began.elapsed().as_secs_f64());
    answer(&exchange, &reply)
}

async fn readers_call(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let exchange = service.accept(&headers, READER)?;
    let call = receive(&exchange, body, LARGEST_READERS_CALL).await?;
    answer(&exchange, &service.relay.serve_reader(&call).await)
}

async fn receive(exchange: &Exchange, body: Body, most: usize) -> Result<Bytes, StatusCode> {
    let sealed = timeout(UPLOAD_TIMEOUT, to_bytes(body, most)).await;
    let sealed = sealed.map_err(|_| StatusCode::REQUEST_TIMEOUT)?;
    let sealed = sealed.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
    exchange.open(sealed.into()).ok_or(StatusCode::BAD_REQUEST)
}

fn answer(exchange: &Exchange, reply: &[u8]) -> Answer {
    exchange.seal(reply).map(Bytes::into_response).ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

impl Service {
    async fn health(&self) -> Health {
        self.relay.health(self.throttle.queue()).await
    }

    fn accept(&self, headers: &HeaderMap, path: &str) -> Result<Exchange, StatusCode> {
        bearer(headers).and_then(|ticket| self.identity.accept(ticket, path)).ok_or_else(|| {
            self.metrics.unauthorized.inc();
            StatusCode::UNAUTHORIZED
        })
    }

    /// A refusal is an empty answer. It is sealed, so that nobody else can make a writer drop its pass.
    fn refuse(&self, exchange: &Exchange) -> Answer {
        self.metrics.unauthorized.inc();
        Ok((StatusCode::FORBIDDEN, answer(exchange, &[])?).into_response())
    }

    fn turn_away(&self, exchange: &Exchange) -> Answer {
        self.metrics.overloaded.inc();
        answer(exchange, &Relay::busy())
    }
}
