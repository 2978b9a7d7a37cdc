//! The console's HTTP face. Every route is a GET, and none reads a body.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use ledgerline::health::Problem;
use ledgerline_format::{Error, Result, Version};
use ledgerline_serve::{Access, health_by, metrics, register_problems, with_causes};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::Subject;
use crate::servers::Prober;
use crate::status::Watch;
use crate::tables::Search;

const QUESTIONS_AT_ONCE: usize = 64;
/// Prometheus gives a scrape 10 s by default.
const PATIENCE_OF_SCRAPE: Duration = Duration::from_secs(5);
/// Should text from the lake ever be taken for markup, it can still run nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

struct Service {
    subject: Subject,
    status: Watch,
    prober: Prober,
    access: Access,
    places: Semaphore,
    answer_seconds: Histogram,
    unauthorized: Counter,
}

type Shared = State<Arc<Service>>;

pub fn all(subject: Subject, access: Access) -> Result<Router> {
    let service = Arc::new(Service {
        status: Watch::new(subject.lake.clone()),
        subject,
        prober: Prober::new()?,
        access,
        places: Semaphore::new(QUESTIONS_AT_ONCE),
        answer_seconds: Histogram::new(exponential_buckets(0.005, 2.0, 12)),
        unauthorized: Counter::default(),
    });
    let mut registry = Registry::with_prefix("ledgerline_console");
    registry.register("answer_seconds", "How long answers took", service.answer_seconds.clone());
    registry.register("unauthorized", "Questions refused", service.unauthorized.clone());
    let watched = service.clone();
    register_problems(&mut registry, move || {
        watched.status.last().map_or_else(Vec::new, |status| Problem::counts(&status.problems))
    });
    let metrics = metrics(registry).layer(from_fn_with_state(service.clone(), judge_first));
    let api = Router::new()
        .route("/tables", get(tables))
        .route("/tables/{name}", get(table))
        .route("/tables/{name}/history", get(history))
        .route("/tables/{name}/files", get(files))
        .route("/status", get(status))
        .route("/servers", get(servers))
        .layer(from_fn_with_state(service.clone(), guard));
    Ok(Router::new()
        .nest("/api", api)
        .route("/", file("text/html", include_str!("../page/index.html")))
        .route("/console.css", file("text/css", include_str!("../page/console.css")))
        .route("/console.js", file("text/javascript", include_str!("../page/console.js")))
        .route("/health", get(health))
        .route("/health/lake", get(lake_health))
        .route("/metrics", metrics)
        .layer(map_response(harden))
        .with_state(service))
}

fn file(kind: &str, text: &'static str) -> MethodRouter<Arc<Service>> {
    let kind = format!("{kind}; charset=utf-8");
    get(move || std::future::ready(([(header::CONTENT_TYPE, kind.clone())], text)))
}

async fn harden(response: Response) -> impl IntoResponse {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, response)
}

async fn guard(State(service): Shared, request: Request, next: Next) -> Response {
    if let Err(status) = service.access.check(&request) {
        service.unauthorized.inc();
        return status.into_response();
    }
    let Ok(_place) = service.places.try_acquire() else {
        return (StatusCode::SERVICE_UNAVAILABLE, "the console is too busy").into_response();
    };
    let began = Instant::now();
    let response = next.run(request).await;
    service.answer_seconds.observe(began.elapsed().as_secs_f64());
    response
}

fn answer(result: Result<impl Serialize>) -> Response {
    match result {
        Ok(answer) => Json(answer).into_response(),
        Err(error @ Error::NotFound(_)) => {
            (StatusCode::NOT_FOUND, error.to_string()).into_response()
        }
        Err(error) => {
            tracing::warn!(%error, "the lake could not be read");
            (StatusCode::BAD_GATEWAY, error.to_string()).into_response()
        }
    }
}

async fn tables(State(service): Shared, Query(search): Query<Search>) -> Response {
    let status = service.status.known().unwrap_or_default();
    answer(service.subject.page(search).await.map(|page| page.checked_at(&status.examined_at)))
}

async fn table(State(service): Shared, Path(name): Path<String>) -> Response {
    answer(service.subject.detail(&name).await)
}

#[derive(Deserialize)]
struct Until {
    until: Option<Version>,
}

async fn history(State(service): Shared, name: Path<String>, query: Query<Until>) -> Response {
    answer(service.subject.history(&name, query.until).await)
}

async fn files(State(service): Shared, Path(name): Path<String>) -> Response {
    answer(service.subject.sizes(&name).await)
}

async fn servers(State(service): Shared) -> Response {
    Json(service.prober.servers(&service.subject).await).into_response()
}

async fn status(State(service): Shared) -> Response {
    Json(&*service.status.fresh().await).into_response()
}

async fn judge_first(State(service): Shared, request: Request, next: Next) -> Response {
    let _ = tokio::time::timeout(PATIENCE_OF_SCRAPE, service.status.fresh()).await;
    next.run(request).await
}

/// Its status is the console's own, which must not be restarted for another process's fault.
async fn health(State(service): Shared) -> (StatusCode, String) {
    let causes = service.status.last().map(|status| Problem::causes(&status.problems));
    with_causes(health_by(service.subject.lake()).await, &causes.unwrap_or_default())
}

async fn lake_health(State(service): Shared) -> (StatusCode, String) {
    let status = service.status.fresh().await;
    let answer = match status.is_well {
        true => ledgerline_serve::health(true),
        false => (StatusCode::SERVICE_UNAVAILABLE, "the lake is not well\n"),
    };
    with_causes(answer, &Problem::causes(&status.problems))
}
