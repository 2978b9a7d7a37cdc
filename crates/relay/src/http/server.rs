//! The relay's HTTP face.
//!
//! The sockets have threads of their own, which answer pings and turn calls away. Only a call whose
//! turn has come goes to the threads that commit, so no amount of work makes a relay seem dead.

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
use ledgerline_format::{Error, Result, codec};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_serve::{Listen, bearer, on_own_threads};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::lag::Lag;
use super::metrics::Metrics;
use super::pass::{self, Gate};
use super::seal::{Exchange, Identity, PublicKey};
use super::{CALL, Http, LARGEST_MESSAGE, NEWS, OBEYS, ORDINARY_CALL, PING, QUEUE, READER};
use crate::membership::PROBE_TIMEOUT;
use crate::server::LARGEST_READERS_CALL;
use crate::{Health, Member, Relay, Reply, Room};

/// The bytes of all calls under way, as they were sent. The relay also bounds what they unpack to.
const ALL_ORDINARY_CALLS: usize = 256 << 20;
const ALL_LARGE_CALLS: usize = 256 << 20;
const CALLS_AT_ONCE: usize = 32_768;
/// The ids of some thousands of relays.
const LARGEST_NEWS: usize = 64 << 10;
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
    lag: Lag,
    workers_lag: Lag,
    /// The threads that commit, and make every request to the bucket.
    workers: Handle,
}

/// Runs a relay until `stop` is done, then leaves the roster and finishes what it has begun.
pub async fn serve(objects: Objects, args: Args, stop: impl Future<Output = ()>) -> Result<()> {
    ledgerline_serve::make_room_for_connections();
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
        lag: Lag::new(),
        workers_lag: Lag::new(),
        workers: Handle::current(),
    });
    let routes = Router::new()
        .route(CALL, post(call))
        .route(READER, post(readers_call))
        .route(PING, post(ping))
        .route(NEWS, post(news))
        .route("/health", get(health))
        .route("/metrics", ledgerline_serve::metrics(registry))
        .with_state(service.clone());

    let (drain, draining) = oneshot::channel::<()>();
    let threads = service.workers.metrics().num_workers().div_ceil(2);
    let watched = service.clone();
    let _marks =
        AbortOnDropHandle::new(tokio::spawn(async move { watched.workers_lag.mark().await }));
    let watched = service.clone();
    let serving = server.run(routes, async move {
        tokio::spawn(async move { watched.lag.mark().await });
        drop(draining.await);
    });
    let serving = async {
        let unthreaded = |error| Error::Unavailable(format!("the relay cannot start: {error}"));
        on_own_threads("relay-sockets", threads, serving).await.map_err(unthreaded)?
    };
    let life = async {
        let _drain = drain;
        Ok(tokio::select! {
            error = service.relay.run() => Err(error),
            never = service.lag.report_to(&service.relay) => match never {},
            never = tidy_passes(&service.gate, &objects) => match never {},
            () = stop => timeout(LEAVE_TIMEOUT, service.relay.leave()).await.unwrap_or(Ok(())),
        })
    };
    let ((), ended) = tokio::try_join!(serving, life)?;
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
    let (status, text) = match ledgerline_serve::health(service.is_healthy().await) {
        (StatusCode::OK, _) if service.relay.is_unreachable() => {
            (StatusCode::SERVICE_UNAVAILABLE, "unreachable at the address that it advertises\n")
        }
        answer => answer,
    };
    (status, [(QUEUE, service.relay.queue().as_millis().to_string())], text)
}

async fn ping(State(service): State<Arc<Service>>, headers: HeaderMap) -> Answer {
    let (exchange, queue) = (service.accept(&headers, PING)?, service.relay.queue());
    let health = match service.is_healthy().await {
        true => service.relay.good_health(queue),
        false => Health { queue, ..Health::default() },
    };
    answer(&exchange, &codec::encode(&health))
}

async fn news(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> Answer {
    let exchange = service.accept(&headers, NEWS)?;
    let known = receive(&exchange, body, LARGEST_NEWS).await?;
    let known = codec::decode_within(&known, LARGEST_NEWS as u64);
    let news = service.relay.news(&known.map_err(|_| StatusCode::BAD_REQUEST)?.0).await;
    answer(&exchange, &codec::encode(&news.ok_or(StatusCode::SERVICE_UNAVAILABLE)?))
}

async fn call(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> Answer {
    let began = Instant::now();
    let exchange = service.accept(&headers, CALL)?;
    let Ok(_place) = service.calls.try_acquire() else { return service.turn_away(&exchange) };
    match service.has_pass(exchange.peer()).await {
        Some(true) => {}
        Some(false) => return service.refuse(&exchange),
        None => return service.turn_away(&exchange),
    }
    let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(LARGEST_MESSAGE as u64);
    let Some(_room) = service.room.take(bytes) else {
        // A caller that is cut off while it sends would take the relay for dead.
        let _ = timeout(UPLOAD_TIMEOUT, body.into_data_stream().count()).await;
        return service.turn_away(&exchange);
    };
    let call = receive(&exchange, body, LARGEST_MESSAGE).await?;
    let admitted = match service.relay.admit(&call).await {
        Ok(admitted) => admitted,
        Err(refusal) => return service.decline(&exchange, &headers, refusal),
    };
    let reply =
        service.work(|service| async move { service.relay.work_on(admitted).await }).await?;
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
    let turn = match service.relay.admit_reader(&call).await {
        Ok(turn) => turn,
        Err(refusal) => return service.decline(&exchange, &headers, refusal),
    };
    let reply = service.work(|service| async move {
        turn.take().await;
        service.relay.serve_reader(&call).await
    });
    answer(&exchange, &reply.await?)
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
    /// Has the threads that commit do something. It is dropped if the caller hangs up.
    async fn work<F>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<F::Output, StatusCode>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let task = AbortOnDropHandle::new(self.workers.spawn(work(self.clone())));
        task.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    }

    /// Threads that are behind have yet to read the bucket's answers, so those count only once they
    /// have caught up, or hung.
    async fn is_healthy(self: &Arc<Self>) -> bool {
        let probe = self.work(|service| async move { service.relay.is_healthy().await });
        let is_busy = || self.relay.is_listed() && self.workers_lag.is_passing();
        self.relay.is_ready()
            || is_busy()
            || timeout(PROBE_TIMEOUT, probe).await == Ok(Ok(true))
            || is_busy()
    }

    /// None if the bucket does not say.
    async fn has_pass(self: &Arc<Self>, caller: PublicKey) -> Option<bool> {
        let check = self.work(|service| async move { service.gate.admits(caller).await });
        match self.gate.recalls(caller) {
            None => check.await.ok()?.ok(),
            known => known,
        }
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

    fn decline(&self, exchange: &Exchange, headers: &HeaderMap, reply: Reply) -> Answer {
        match reply {
            Reply::Full(_) if headers.contains_key(OBEYS) => self.metrics.overloaded.inc(),
            Reply::Full(_) | Reply::Busy => return self.turn_away(exchange),
            _ => 0,
        };
        answer(exchange, &codec::encode(&reply))
    }

    fn turn_away(&self, exchange: &Exchange) -> Answer {
        self.metrics.overloaded.inc();
        answer(exchange, &Relay::busy())
    }
}
