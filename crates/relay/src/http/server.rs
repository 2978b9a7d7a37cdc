//! The relay's HTTP face.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use futures::StreamExt;
use ledgerline_bucket::Objects;
use ledgerline_format::Result;
use ledgerline_log::Options;
use ledgerline_log::relay::{Health, Relay, Room};
use ledgerline_serve::{Listen, bearer};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::metrics::Metrics;
use crate::pass::{self, Gate};
use crate::turnstile::Turnstile;
use crate::{CALL, Http, ORDINARY_CALL, PEACE, QUEUE, READ};

const LARGEST_CALL: usize = 64 << 20;
const LARGEST_READ: usize = 1024;
/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 512 << 20;
const CALLS_AT_ONCE: usize = 32_768;
/// For each thread. A lookup usually comes before a commit, so commits get the larger share.
const CALLS_A_ROUND: usize = 16;
const READS_A_ROUND: usize = 6;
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

struct Service {
    relay: Relay,
    gate: Gate,
    metrics: Metrics,
    calls: Semaphore,
    room: Room,
    /// Apart, so that readers cannot crowd out commits.
    reads: Semaphore,
    call_turnstile: Turnstile,
    read_turnstile: Turnstile,
}

/// Runs a relay until `stop` is done, then leaves the roster and finishes what it has begun.
pub async fn serve(objects: Objects, args: Args, stop: impl Future<Output = ()>) -> Result<()> {
    let server = args.listen.bind(true).await?;
    let address = args.advertise.unwrap_or_else(|| server.url());
    ledgerline_bucket::refuse_credentials(&address)?;
    let network = Http::new(objects.clone());
    let relay =
        Relay::new(objects.clone(), Options::default(), network, address.trim_end_matches('/'));
    let (metrics, registry) = Metrics::new(relay.logs().clone());
    let service = Arc::new(Service {
        relay,
        gate: Gate::new(objects.clone()),
        metrics,
        calls: Semaphore::new(CALLS_AT_ONCE),
        room: Room::new(ORDINARY_CALL, ALL_ORDINARY_CALLS, ALL_LARGE_CALLS),
        reads: Semaphore::new(CALLS_AT_ONCE / 4),
        call_turnstile: Turnstile::new(objects.clone(), CALLS_A_ROUND),
        read_turnstile: Turnstile::new(objects.clone(), READS_A_ROUND),
    });
    let routes = Router::new()
        .route(CALL, post(call))
        .route(READ, post(read))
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
    let _ = timeout(CLOSE_TIMEOUT, service.relay.logs().close()).await;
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

async fn health(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let queue = service.call_turnstile.queue().max(service.read_turnstile.queue());
    let Health { is_up, queue, peace } = service.relay.health(queue).await;
    let (status, text) = ledgerline_serve::health(is_up);
    let spans = [(QUEUE, queue), (PEACE, peace)];
    (status, spans.map(|(name, span)| (name, span.as_millis().to_string())), text)
}

async fn call(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Bytes, StatusCode> {
    let began = Instant::now();
    let Ok(_place) = service.calls.try_acquire() else { return Ok(service.turn_away()) };
    let secret = bearer(&headers).ok_or_else(|| service.refuse())?;
    match service.gate.admits(secret).await {
        Ok(true) => {}
        Ok(false) => return Err(service.refuse()),
        Err(_) => return Ok(service.turn_away()),
    }
    let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(LARGEST_CALL as u64);
    let Some(_room) = service.room.take(bytes) else {
        // A caller that is cut off while it sends would take the relay for dead.
        let _ = timeout(UPLOAD_TIMEOUT, body.into_data_stream().count()).await;
        return Ok(service.turn_away());
    };
    let call = receive(body, LARGEST_CALL).await?;
    service.call_turnstile.pass().await;
    let reply = service.relay.serve(&call).await;
    service.metrics.call_seconds.observe(began.elapsed().as_secs_f64());
    Ok(reply)
}

async fn read(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Bytes, StatusCode> {
    // Comparing hashes takes no longer for a nearer guess.
    let shown = bearer(&headers).map(Sha256::digest);
    if !service.relay.reader_keys().any(|key| Some(Sha256::digest(key)) == shown) {
        return Err(service.refuse());
    }
    let Ok(_place) = service.reads.try_acquire() else { return Ok(service.turn_away()) };
    let call = receive(body, LARGEST_READ).await?;
    service.read_turnstile.pass().await;
    service.relay.serve_reader(&call).await.ok_or(StatusCode::FORBIDDEN)
}

async fn receive(body: Body, largest: usize) -> Result<Bytes, StatusCode> {
    let call = timeout(UPLOAD_TIMEOUT, to_bytes(body, largest)).await;
    call.map_err(|_| StatusCode::REQUEST_TIMEOUT)?.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)
}

impl Service {
    fn refuse(&self) -> StatusCode {
        self.metrics.unauthorized.inc();
        StatusCode::UNAUTHORIZED
    }

    fn turn_away(&self) -> Bytes {
        self.metrics.overloaded.inc();
        Relay::busy()
    }
}
