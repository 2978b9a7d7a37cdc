//! The relay's HTTP face.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::StreamExt;
use ledgerline_bucket::Objects;
use ledgerline_commit::Options;
use ledgerline_format::{Result, codec};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_serve::{Listen, bearer};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::metrics::Metrics;
use super::pass::Gate;
use super::reading::ReadThreads;
use super::seal::{Exchange, Identity};
use super::{CALL, Http, LARGEST_MESSAGE, NEWS, ORDINARY_CALL, PING, QUEUE, READ, scope_of};
use crate::throttle::Throttle;
use crate::{Health, Member, News, PASS_LIFETIME, Place, ReadService, Relay, Room};

/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 512 << 20;
/// The bytes of all the reports that readers have yet to take, and the most of a call for one.
const ALL_ORDINARY_REPORTS: usize = 128 << 20;
const ALL_LARGE_REPORTS: usize = 256 << 20;
const LARGEST_READ: usize = 4 << 10;
const CALLS_AT_ONCE: usize = 32_768;
/// Calls for news have as many places of their own. Anyone may make one, so its size is bounded too.
const LARGEST_NEWS: u64 = 4096;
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
    /// The most megabytes a second to send to readers. Leave half of the network for commits.
    #[arg(long, value_name = "MB", default_value_t = ReadService::USUAL_MB_PER_SECOND)]
    pub read_bandwidth: u64,
}

impl Args {
    /// With the usual settings.
    pub fn new(listen: Listen, advertise: Option<String>) -> Self {
        Self { listen, advertise, read_bandwidth: ReadService::USUAL_MB_PER_SECOND }
    }
}

/// A sealed answer, or a bare status, which a caller takes for no answer at all.
type Answer = Result<Response, StatusCode>;

struct Service {
    relay: Relay,
    identity: Identity,
    gate: Gate,
    metrics: Metrics,
    calls: Semaphore,
    listeners: Semaphore,
    room: Room,
    throttle: Throttle,
    read_threads: ReadThreads,
    reports: Room,
    leaving: CancellationToken,
}

/// Runs a relay until `stop` is done, then leaves the roster and finishes what it has begun.
///
/// `reading` is a second client of the same bucket, so that no commit shares a connection with a read.
pub async fn serve(
    objects: Objects,
    reading: Objects,
    args: Args,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    // Each reader has a socket here for a few seconds, and must leave some for writers.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let server = args.listen.bind(true).await?;
    let address = args.advertise.unwrap_or_else(|| server.url());
    ledgerline_bucket::refuse_credentials(&address)?;
    let (address, identity) = (address.trim_end_matches('/').to_owned(), Identity::generate());
    let me = Member { address, public_key: identity.public_key() };
    let logs = Logs::new(objects.clone(), Shape::USUAL);
    let read_threads = ReadThreads::start()?;
    let reading = reading.on(read_threads.handle());
    let reads = ReadService::new(&logs, reading.clone(), Http::new(reading), me.clone());
    let reads = reads.sending(args.read_bandwidth);
    let relay = Relay::with_reads(logs, Options::default(), Http::new(objects.clone()), me, reads);
    let (metrics, registry) = Metrics::new(&relay);
    let service = Arc::new(Service {
        relay,
        identity,
        gate: Gate::new(objects.clone()),
        metrics,
        calls: Semaphore::new(CALLS_AT_ONCE),
        listeners: Semaphore::new(CALLS_AT_ONCE),
        room: Room::new(ORDINARY_CALL, ALL_ORDINARY_CALLS, ALL_LARGE_CALLS),
        throttle: Throttle::new(objects.clone(), CALLS_A_ROUND),
        read_threads,
        reports: Room::new(ORDINARY_CALL, ALL_ORDINARY_REPORTS, ALL_LARGE_REPORTS),
        leaving: CancellationToken::new(),
    });
    let routes = Router::new()
        .route(CALL, post(call))
        .route(&format!("{CALL}/{{*log}}"), post(call))
        .route(READ, post(read))
        .route(PING, post(ping))
        .route(NEWS, post(news))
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
        // Readers go on at another relay, and a subscriber's call would hold this one up.
        service.leaving.cancel();
    };
    server.run(routes, life).await?;
    let _ = timeout(CLOSE_TIMEOUT, service.relay.writer().close()).await;
    ended
}

async fn tidy_passes(gate: &Gate, objects: &Objects) -> std::convert::Infallible {
    loop {
        objects.pause(PASS_LIFETIME / 2).await;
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

async fn news(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> Answer {
    let exchange = service.accept(&headers, NEWS)?;
    let _place = service.listeners.try_acquire().map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    let known = receive(&exchange, body, LARGEST_NEWS as usize).await?;
    let (known, _): (News, _) =
        codec::decode_within(&known, LARGEST_NEWS).map_err(|_| StatusCode::BAD_REQUEST)?;
    let news = service.relay.news(&known).await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    answer(&exchange, &codec::encode(&news))
}

async fn call(
    State(service): State<Arc<Service>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let began = Instant::now();
    let scope = scope_of(uri.path()).ok_or(StatusCode::NOT_FOUND)?;
    let exchange = service.accept(&headers, uri.path())?;
    let Ok(_place) = service.calls.try_acquire() else { return service.turn_away(&exchange) };
    match service.gate.admits(scope, exchange.peer()).await {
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
    let has_pass = |log| service.gate.admits(Some(log), exchange.peer());
    let reply = match scope {
        None => service.relay.serve(&call).await,
        Some(_) => service.relay.serve_within(&call, has_pass).await,
    };
    service.metrics.call_seconds.observe(began.elapsed().as_secs_f64());
    answer(&exchange, &reply)
}

async fn read(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> Answer {
    let work = serve_read(service.clone(), headers, body);
    let work = service.leaving.run_until_cancelled(service.read_threads.run(work));
    work.await.flatten().ok_or(StatusCode::SERVICE_UNAVAILABLE)?
}

async fn serve_read(service: Arc<Service>, headers: HeaderMap, body: Body) -> Answer {
    let (began, exchange) = (Instant::now(), service.accept(&headers, READ)?);
    let reply = service.relay.reads().serve(&receive(&exchange, body, LARGEST_READ).await?).await;
    let place = service.reports.take(reply.len() as u64);
    let Some(_place) = place.filter(|_| reply != ReadService::busy()) else {
        service.metrics.reads_refused.inc();
        return answer(&exchange, &ReadService::busy());
    };
    service.metrics.read_seconds.observe(began.elapsed().as_secs_f64());
    let sealed = exchange.seal(&reply).ok_or(StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(Bytes::from_owner(Unsent { sealed, _place }).into_response())
}

/// A report, which has its place until a slow reader has taken it all.
struct Unsent {
    sealed: Bytes,
    _place: Place,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.sealed
    }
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
