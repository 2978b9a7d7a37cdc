//! The process that looks after a lake, and its `/health` and `/metrics`.

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use indicatif::HumanBytes;
use ledgerline::{MaintainReport, Maintainer};
use ledgerline_serve::{Listen, metrics, terminated};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Progress;
use crate::context::Context;
use crate::failure::Result;

#[derive(Debug, clap::Args)]
pub struct Maintain {
    /// Do every chore of every table once, and stop.
    #[arg(long)]
    pub once: bool,
    /// Answer /health and /metrics on this address.
    #[arg(long, value_name = "ADDR", conflicts_with = "once")]
    listen: Option<String>,
}

impl Maintain {
    pub async fn run(self, context: &Context) -> Result<()> {
        let maintainer = context.lake()?.maintainer();
        let report = match self.listen {
            _ if self.once => maintainer.once(Progress::new("maintaining").callback()).await?,
            None => maintainer.run(terminated()).await?,
            Some(listen) => serve(&maintainer, Listen { listen, ..Listen::loopback() }).await?,
        };
        let MaintainReport { tables, checkpoints, compaction, vacuum, .. } = report;
        let text = format!(
            "{tables} tables: wrote {checkpoints} checkpoints, compacted {} files into {}, \
             deleted {}",
            compaction.files_removed,
            compaction.files_added,
            HumanBytes(vacuum.bytes),
        );
        context.print(report, text)
    }
}

async fn serve(maintainer: &Maintainer, listen: Listen) -> Result<MaintainReport> {
    // It shows counters and takes no orders, so it has no callers to authenticate.
    let server = listen.bind(true).await?;
    let mut registry = Registry::with_prefix("ledgerline_maintain");
    registry.register_collector(Box::new(Counters(maintainer.clone())));
    let watched = maintainer.clone();
    let health = async move || match watched.is_healthy() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "out of touch with the bucket\n"),
    };
    let routes = Router::new().route("/health", get(health)).route("/metrics", metrics(registry));
    let mut ended = Ok(MaintainReport::default());
    server.run(routes, async { ended = maintainer.run(terminated()).await }).await?;
    Ok(ended?)
}

#[derive(Debug)]
struct Counters(Maintainer);

impl Collector for Counters {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let mut put = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let report @ MaintainReport { compaction, vacuum, .. } = self.0.report();
        put("tables", "Tables in its care", &ConstGauge::new(report.tables.cast_signed()))?;
        for (name, help, count) in [
            ("looks", "Checks of whether a table had changed", report.looks),
            ("visits", "Checks that led to reading a log", report.visits),
            ("failures", "Visits that ended in an error", report.failures),
            ("checkpoints", "Checkpoints that no committer had written", report.checkpoints),
            ("compactions", "Compactions committed", compaction.commits),
            ("compaction_conflicts", "Compactions that lost their files", compaction.conflicts),
            ("compacted_files", "Files that were rewritten", compaction.files_removed),
            ("written_bytes", "Bytes that compaction wrote", compaction.bytes_written),
            ("wasted_bytes", "Those that were never committed", compaction.bytes_wasted),
            ("expired_versions", "Versions whose retention ended", vacuum.versions_expired),
            ("deleted_bytes", "Bytes that cleanup deleted", vacuum.bytes),
        ] {
            put(name, help, &ConstCounter::new(count))?;
        }
        Ok(())
    }
}
