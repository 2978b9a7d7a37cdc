//! Running a relay on a socket.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use ledgerline_bucket::{Objects, is_switched_on};
use ledgerline_commit::{Options, ReadKeys};
use ledgerline_format::{Error, Result};
use ledgerline_health::{Problem, Reporter};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_serve::{Listen, on_own_threads, register_problems, with_causes};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::metrics::Metrics;
use super::seal::Identity;
use super::service::Service;
use super::{Http, posts, session};
use crate::{Member, Relay};

/// The header in which `/health` says how many milliseconds calls are waiting for their turn.
const QUEUE: &str = "ledgerline-queue-ms";
/// Has every writer put its own permits, and every reader read the bucket. First calls then take
/// several rounds more, so it is off. Turn it on if a policy for single tables depends on where in the
/// network a caller is, which a voucher cannot show. See journal/relay-rights.md.
const NO_VOUCHERS: &str = "LEDGERLINE_NO_VOUCHERS";
/// The bytes a second of one table that a relay sends to its readers, before it sends them on to others.
const TABLE_READ_RATE: &str = "LEDGERLINE_TABLE_READ_RATE";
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

/// Runs a relay until `stop` is done, then leaves the roster and finishes what it has begun.
pub async fn serve(
    objects: Objects,
    args: Args,
    read_keys: Option<ReadKeys>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    ledgerline_serve::make_room_for_connections();
    ledgerline_serve::prefer_huge_pages();
    let server = args.listen.bind(true).await?;
    let address = args.advertise.unwrap_or_else(|| server.url());
    ledgerline_bucket::refuse_credentials(&address)?;
    let (address, identity) = (address.trim_end_matches('/').to_owned(), Identity::generate());
    let me = Member { address, public_key: identity.public_key() };
    let logs = Logs::new(objects.clone(), Shape::USUAL);
    let relay = Relay::new(logs, Options { read_keys, ..Options::default() }, Http::new(), me);
    if is_switched_on(NO_VOUCHERS) {
        relay.rights.vouchers.turn_off();
    }
    if let Ok(rate) = std::env::var(TABLE_READ_RATE) {
        let invalid =
            |_| Error::InvalidInput(format!("{TABLE_READ_RATE} must be a number of bytes"));
        relay.send_readers_on_from(rate.parse().map_err(invalid)?);
    }
    let (metrics, mut registry) = Metrics::new(&relay);
    let service = Service::new(relay, identity, metrics);
    let watched = service.clone();
    register_problems(&mut registry, move || {
        Problem::counts(&watched.vitals.problems(&watched.relay))
    });
    let (stop_reporting, stopped) = oneshot::channel();
    let reporting = AbortOnDropHandle::new(tokio::spawn(report(service.clone(), stopped)));
    let served = service.clone();
    let server = server.with_protocol(session::PREFACE[0], move |socket, draining| {
        Box::pin(session::serve(served.clone(), socket, draining))
    });
    let routes = posts::routes()
        .route("/health", get(health))
        .route("/metrics", ledgerline_serve::metrics(registry))
        .with_state(service.clone());

    let (drain, draining) = oneshot::channel::<()>();
    // A crowd of new callers, or of subscribers, is more work for the sockets than for the logs.
    let workers = Handle::current().metrics().num_workers();
    let threads = workers.min(4).max(workers / 2);
    let watched = service.clone();
    let _marks =
        AbortOnDropHandle::new(tokio::spawn(async move { watched.workers_lag.mark().await }));
    let watched = service.clone();
    let serving = server.run(routes, async move {
        tokio::spawn(async move { watched.sockets_lag.mark().await });
        drop(draining.await);
    });
    let serving = async {
        let unthreaded = |error| Error::Unavailable(format!("the relay cannot start: {error}"));
        on_own_threads("relay-sockets", threads, serving).await.map_err(unthreaded)?
    };
    let life = async {
        let _drain = drain;
        Ok(tokio::select! {
            error = run_if_upgraded(&service.relay) => Err(error),
            never = service.sockets_lag.report_to(&service.relay) => match never {},
            () = stop => timeout(LEAVE_TIMEOUT, service.relay.leave()).await.unwrap_or(Ok(())),
        })
    };
    let ((), ended) = tokio::try_join!(serving, life)?;
    let _ = stop_reporting.send(ended.is_ok());
    let _ = tokio::join!(timeout(CLOSE_TIMEOUT, service.relay.writer().close()), reporting);
    ended
}

/// A relay on a lake that awaits its upgrade would overwrite the roster that older processes use.
async fn run_if_upgraded(relay: &Relay) -> ledgerline_format::Error {
    // Apart from the relay's own logs, which it opens only as it takes them over.
    let lake = Logs::new(relay.writer().objects().clone(), Shape::USUAL).lake();
    loop {
        match lake.refresh().await {
            Ok(head) if head.state.awaits_upgrade(lake.id()) => {
                return ledgerline_format::upgrade::needed();
            }
            Err(ledgerline_format::Error::Unavailable(why)) => {
                tracing::warn!(why, "the bucket is out of reach");
                relay.writer().objects().pause(std::time::Duration::from_millis(300)).await;
            }
            _ => break,
        }
    }
    drop(lake);
    relay.run().await
}

/// Reports on the relay's health until it hears whether that has stopped on purpose.
async fn report(service: Arc<Service>, stopped: oneshot::Receiver<bool>) {
    let Service { relay, vitals, .. } = &*service;
    let mut reporter = Reporter::new(relay.writer().objects().clone(), relay.me.address.clone());
    let is_on_purpose = tokio::select! {
        never = vitals.keep_reporting(relay, &mut reporter) => match never {},
        stopped = stopped => stopped == Ok(true),
    };
    if is_on_purpose {
        reporter.stop().await;
    }
}

/// For monitors. Writers believe only [`ping`].
async fn health(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let answer = match ledgerline_serve::health(service.is_healthy().await) {
        _ if service.relay.has_stalled_puts() => {
            (StatusCode::SERVICE_UNAVAILABLE, "its puts to the bucket hang or fail\n")
        }
        // A restart would only put it back on the roster.
        _ if service.relay.stands_aside() => {
            (StatusCode::OK, "slower than its peers, which have taken its logs\n")
        }
        (StatusCode::OK, _) if service.relay.is_unreachable() => {
            (StatusCode::SERVICE_UNAVAILABLE, "unreachable at the address that it advertises\n")
        }
        answer => answer,
    };
    let causes = Problem::causes(&service.vitals.problems(&service.relay));
    let (status, text) = with_causes(answer, &causes);
    (status, [(QUEUE, service.relay.queue().as_millis().to_string())], text)
}
