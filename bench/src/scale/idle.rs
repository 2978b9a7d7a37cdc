//! What `ledgerline maintain` spends on tables that nobody has written to for a day.

use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline_maintain::Maintainer;
use serde_json::json;
use tokio::time::sleep;

use super::{Site, open, report};
use crate::meter::{Bill, Meter};
use crate::preload::preload;
use crate::stage::{my_cpu_seconds, resident_megabytes};

const MONTH_S: f64 = 30.0 * 86_400.0;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 20_000)]
    tables: u64,
    /// How long to watch it once it has settled. It looks at an idle table every five minutes.
    #[arg(long, default_value_t = 300)]
    seconds: u64,
}

pub async fn idle(Args { tables, seconds }: Args, settings: &[String]) -> Result<()> {
    let site = Site::start(&[format!("lake.tables={tables}"), "history.days=1".into()], settings)?;
    preload(&site.workload, site.store.connect()?).await?;
    site.slow_down().await?;
    let meter = Meter::default();
    let maintainer = Maintainer::new(&open(meter.wrap(site.store.connect()?)));
    let watch = watch(&maintainer, &meter, tables, Duration::from_secs(seconds));
    maintainer.run(watch).await?;
    Ok(())
}

async fn watch(maintainer: &Maintainer, meter: &Meter, tables: u64, span: Duration) {
    let memory = || resident_megabytes(std::process::id()).unwrap_or_default();
    let (began, memory_before) = (Instant::now(), memory());
    // Its first visit to a table cleans it, which adds to the log, so the next look is a visit too.
    for (round, visits) in [("first_round", tables), ("second_round", 2 * tables - 1)] {
        let (before, cpu) = (meter.total().metadata, my_cpu_seconds());
        while maintainer.report().visits < visits && maintainer.report().looks < 3 * tables {
            sleep(Duration::from_millis(200)).await;
        }
        let Bill { writes, reads } = meter.total().metadata.less(before);
        let (at_s, cpu_s) = (began.elapsed().as_secs(), (my_cpu_seconds() - cpu) as u64);
        report(round, json!({ "at_s": at_s, "writes": writes, "reads": reads, "cpu_s": cpu_s }));
    }
    let (before, cpu) = (meter.total().metadata, my_cpu_seconds());
    sleep(span).await;
    let (bill, seconds) = (meter.total().metadata.less(before), span.as_secs_f64());
    let figures = json!({
        "requests_per_s": (bill.reads + bill.writes) / span.as_secs().max(1),
        "dollars_a_month": (bill.dollars() * MONTH_S / seconds) as u64,
        "percent_of_a_core": ((my_cpu_seconds() - cpu) / seconds * 1e3).round() / 10.0,
        "heap_mb": memory() as u64,
        "heap_mb_before": memory_before as u64,
        "failures": maintainer.report().failures,
    });
    report("settled", figures);
}
