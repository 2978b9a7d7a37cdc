//! `/health` and `/metrics`.

use std::fmt::{self, Debug, Display};
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{MethodRouter, get};
use ledgerline_format::{Error, Result};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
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
    // Damage is an answer from the bucket too, and no restart would mend it.
    health(matches!(
        tokio::time::timeout(HEALTH_TIMEOUT, read).await,
        Ok(Ok(_) | Err(Error::Corrupt { .. }))
    ))
}

/// An answer to `/health` with the same status, and a line for each cause of trouble.
pub fn with_causes(
    (status, text): (StatusCode, &str),
    causes: &[impl Display],
) -> (StatusCode, String) {
    let first = if status.is_success() && !causes.is_empty() { "serving, but:\n" } else { text };
    (status, causes.iter().fold(first.to_owned(), |text, cause| format!("{text}{cause}\n")))
}

/// Adds the gauge `problems`. `count` gives the name of each cause, and how many problems have it.
pub fn register_problems(
    registry: &mut Registry,
    count: impl Fn() -> Counts + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(Problems(Box::new(count))));
}

type Counts = Vec<(&'static str, usize)>;

struct Problems(Box<dyn Fn() -> Counts + Send + Sync>);

impl Debug for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Problems")
    }
}

impl Collector for Problems {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "What `ledgerline status` finds wrong, by cause";
        let mut family = encoder.encode_descriptor("problems", help, None, MetricType::Gauge)?;
        self.0().into_iter().try_for_each(|(cause, count)| {
            ConstGauge::new(count as i64).encode(family.encode_family(&[("cause", cause)])?)
        })
    }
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
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
