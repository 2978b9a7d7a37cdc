//! Everything on the port that is not S3. No bucket's name can start with an underscore.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use super::Caller;
use crate::cloud::{Cloud, CloudChange, Count, Counts, Profile};
use crate::node::Node;
use crate::{gossip, peer, shard};

type Shared = State<Arc<Node>>;

pub fn routes(node: Arc<Node>, admin_key: String) -> Router {
    let guard = move |request: Request, next: Next| {
        let sent =
            request.headers().get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        let allowed = bool::from(sent.ct_eq(format!("Bearer {admin_key}").as_bytes()));
        if let Some(caller) = request.extensions().get::<Arc<Caller>>().filter(|_| allowed) {
            caller.recognise();
        }
        async move { if allowed { Ok(next.run(request).await) } else { Err(StatusCode::UNAUTHORIZED) } }
    };
    Router::new()
        .route("/_admin/cloud", get(cloud).post(change_cloud))
        .route("/_admin/counters", get(counters))
        .route("/_admin/status", get(status))
        .route_layer(middleware::from_fn(guard))
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .route(peer::PATH, get(upgrade))
        .with_state(node)
}

async fn health(State(node): Shared) -> (StatusCode, &'static str) {
    if node.is_healthy().await {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

async fn upgrade(Extension(caller): Extension<Arc<Caller>>, request: Request) -> impl IntoResponse {
    *caller.upgrade.lock() = Some(hyper::upgrade::on(request));
    (
        StatusCode::SWITCHING_PROTOCOLS,
        [(header::CONNECTION, "upgrade"), (header::UPGRADE, "ledgerline-store")],
    )
}

async fn cloud(State(node): Shared) -> Json<Cloud> {
    Json(node.map().cloud.clone())
}

/// Every node that can be reached has the change before this answers.
async fn change_cloud(
    State(node): Shared,
    Json(change): Json<CloudChange>,
) -> Result<Json<Cloud>, (StatusCode, String)> {
    let has_tls = node.peers.dialer.tls.is_some();
    change.check(has_tls).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    if change.profile == Some(Profile::S3Harsh) {
        gossip::broadcast(&node).await;
        if node.peers.has_first_release() {
            let why = "the profile s3-harsh needs every node of 0.1.0 upgraded";
            return Err((StatusCode::BAD_REQUEST, why.into()));
        }
    }
    node.change_map(|map| {
        map.cloud.change(&change);
        map.cloud_version = (shard::now().max(map.cloud_version.0 + 1), node.id);
    });
    gossip::broadcast(&node).await;
    Ok(cloud(State(node)).await)
}

async fn counters(State(node): Shared) -> Json<Counts> {
    Json(node.counters.counts())
}

async fn status(State(node): Shared) -> Json<Value> {
    let replicas = node.replicas.reports().await;
    let nodes = node.map().addresses.clone();
    let (pid, store) = (std::process::id(), format!("{:016x}", node.identity().get().number));
    Json(json!({ "id": node.id, "pid": pid, "store": store, "nodes": nodes, "replicas": replicas }))
}

/// Prometheus's text format.
async fn metrics(State(node): Shared) -> String {
    let reports = node.replicas.reports().await.unwrap_or_default();
    let live_bytes = |(_, at): (_, Arc<crate::replica::Current>)| {
        at.applied.stored_bytes.saturating_sub(at.applied.deleted_bytes)
    };
    let gauges = [
        ("replicas", reports.len() as u64),
        (
            "replicas_leading",
            reports.iter().filter(|report| report.leader == Some(node.id)).count() as u64,
        ),
        ("replicas_not_serving", reports.iter().filter(|report| !report.serving).count() as u64),
        ("object_bytes", node.replicas.views().map(live_bytes).sum()),
        ("disk_full", node.is_disk_full().into()),
    ];
    let mut lines = Vec::new();
    for (name, value) in gauges {
        lines.push(format!("# TYPE store_{name} gauge\nstore_{name} {value}\n"));
    }
    let rows = node.counters.counts().rows;
    for (name, value) in
        [("requests", (|row| row.requests) as fn(&Count) -> u64), ("bytes", |row| row.bytes)]
    {
        lines.push(format!("# TYPE store_{name}_total counter\n"));
        for row in &rows {
            let labels = format!(
                r#"verb={},kind={},status="{}""#,
                json!(row.verb),
                json!(row.kind),
                row.status
            );
            lines.push(format!("store_{name}_total{{{labels}}} {}\n", value(row)));
        }
    }
    lines.concat()
}
