//! `/health` and `/metrics`.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{MethodRouter, get};
use ledgerline_format::Result;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::registry::Registry;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);

/// The answer to `/health`.
pub fn health(is_healthy: bool) -> (StatusCode, &'static str) {
    match is_healthy {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "out of touch with the bucket\n"),
    }
}

/// The answer to `/health` of a server that is well if a read of the bucket soon succeeds.
pub async fn health_by<T>(read: impl Future<Output = Result<T>>) -> (StatusCode, &'static str) {
    health(matches!(tokio::time::timeout(HEALTH_TIMEOUT, read).await, Ok(Ok(_))))
}

/// The handler for `/metrics`.
pub fn metrics<S: Clone + Send + Sync + 'static>(registry: Registry) -> MethodRouter<S> {
    let registry = Arc::new(registry);
    get(move || {
        let mut body = String::new();
        let _ = text::encode(&mut body, &registry);
        let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        std::future::ready(([(CONTENT_TYPE, kind)], body))
    })
}

/// Writes one metric, for a collector that reads its figures when it is asked.
pub fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
