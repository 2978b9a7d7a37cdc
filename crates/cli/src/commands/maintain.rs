//! The process that looks after a lake, and its `/health` and `/metrics`.

use std::future::ready;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::get;
use indicatif::HumanBytes;
use ledgerline::health::{Cause, Problem};
use ledgerline::{Error, Lake};
use ledgerline_maintain::{KeyRoom, MaintainReport, Maintainer};
use ledgerline_serve::{
    Access, Listen, encode_metric, health, health_by, metrics, register_problems, terminated,
    with_causes,
};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Progress;
use crate::context::Context;
use crate::failure::Result;

#[derive(clap::Args)]
#[command(mut_arg("listen", |listen| listen.help("Where to answer /health and /metrics")))]
pub struct Maintain {
    /// Do every chore of every table once, and stop.
    #[arg(long, conflicts_with = "listen")]
    pub once: bool,
    /// Also maintain a backup, which makes that a lake of its own.
    #[arg(long)]
    take_over: bool,
    /// How much memory it may fill with the keys of streams' tables [default: a quarter of all].
    #[arg(long, value_name = "SIZE", value_parser = ledgerline::parse_size)]
    key_memory: Option<u64>,
    /// The same of temporary files [default: 32GiB, or a third of what is free].
    #[arg(long, value_name = "SIZE", value_parser = ledgerline::parse_size)]
    key_disk: Option<u64>,
    #[command(flatten)]
    listen: Listen,
    /// What a reader of /metrics must know. Needed to listen anywhere but on loopback. Taken only
    /// from its variable.
    #[arg(long, env = "LEDGERLINE_MAINTAIN_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl Maintain {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lake = context.lake()?;
        // It may keep a file open for each million keys.
        ledgerline_serve::make_room_for_connections();
        let KeyRoom { memory, disk } = KeyRoom::default();
        let room = KeyRoom {
            memory: self.key_memory.unwrap_or(memory),
            disk: self.key_disk.unwrap_or(disk),
        };
        let maintainer = Maintainer::new(lake).with_room(room);
        let report = match self.once {
            true => {
                self.spare_backup(lake).await?;
                maintainer.once(Progress::new("maintaining").callback()).await?
            }
            false => serve(lake, &maintainer, &self).await?,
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

    /// The first chore would end a backup for good.
    async fn spare_backup(&self, lake: &Lake) -> ledgerline::Result<()> {
        let objects = lake.logs().objects();
        match objects.last_round().await {
            _ if self.take_over => Ok(()),
            Err(error @ Error::Unavailable(_)) => Err(error),
            _ if objects.is_backup() => Err(Error::InvalidInput(
                "this lake is a backup, which needs no maintainer and would take no more rounds \
                 after one: pass --take-over to make it a lake of its own"
                    .to_owned(),
            )),
            _ => Ok(()),
        }
    }
}

async fn serve(lake: &Lake, maintainer: &Maintainer, args: &Maintain) -> Result<MaintainReport> {
    let access = Access::new(args.token.as_deref())?;
    let (mut stop, server) = (Box::pin(terminated()), args.listen.bind_for(access).await?);
    let mut registry = Registry::with_prefix("ledgerline_maintain");
    registry.register_collector(Box::new(Counters(maintainer.clone())));
    let watched = maintainer.clone();
    register_problems(&mut registry, move || Problem::counts(&watched.problems()));
    let guard = move |request: Request| ready(access.check(&request).map(|()| request));
    let (watched, log) = (maintainer.clone(), lake.logs().lake());
    let check = async move || {
        let causes = Problem::causes(&watched.problems());
        // A restart may bring new credentials. It mends no table, and only adds to a backlog.
        let answer = match watched.is_healthy() {
            true if causes.contains(&Cause::MaintainerReadOnly) => {
                (StatusCode::SERVICE_UNAVAILABLE, "the bucket refuses its writes\n")
            }
            true => health_by(log.recent(Duration::from_secs(1))).await,
            false => health(false),
        };
        with_causes(answer, &causes)
    };
    let routes = Router::new()
        .route("/metrics", metrics(registry).layer(map_request(guard)))
        .route("/health", get(check));
    let mut ended = Ok(MaintainReport::default());
    let is_ready = async {
        loop {
            match args.spare_backup(lake).await {
                Err(error @ Error::Unavailable(_)) => {
                    tracing::warn!(%error, "cannot read the lake")
                }
                verdict => return verdict,
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let work = async {
        tokio::select! {
            () = &mut stop => return Ok(MaintainReport::default()),
            verdict = is_ready => verdict?,
        }
        maintainer.run(stop).await
    };
    server.run(routes, async { ended = work.await }).await?;
    Ok(ended?)
}

#[derive(Debug)]
struct Counters(Maintainer);

impl Collector for Counters {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let report @ MaintainReport { compaction, vacuum, .. } = self.0.report();
        let tables = ConstGauge::new(report.tables.cast_signed());
        encode_metric(&mut encoder, "tables", "Tables in its care", tables)?;
        for (name, help, count) in [
            ("looks", "Checks of whether a table had changed", report.looks),
            ("visits", "Checks that led to reading a log", report.visits),
            ("failures", "Visits that ended in an error", report.failures),
            ("checkpoints", "Checkpoints that no committer had written", report.checkpoints),
            ("resolves", "Commits that resolved changes by key", report.resolves),
            ("throttles", "Times that it fell behind and slowed writers", report.throttles),
            ("compactions", "Compactions committed", compaction.commits),
            ("compaction_conflicts", "Compactions that lost their files", compaction.conflicts),
            ("compacted_files", "Files that were rewritten", compaction.files_removed),
            ("written_bytes", "Bytes that compaction wrote", compaction.bytes_written),
            ("wasted_bytes", "Those that were never committed", compaction.bytes_wasted),
            ("expired_versions", "Versions whose retention ended", vacuum.versions_expired),
            ("deleted_bytes", "Bytes that cleanup deleted", vacuum.bytes),
        ] {
            encode_metric(&mut encoder, name, help, ConstCounter::new(count))?;
        }
        Ok(())
    }
}
