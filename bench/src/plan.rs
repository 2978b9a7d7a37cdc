//! All that the processes of a run agree on.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use ledgerline::{Lake, Options};
use ledgerline_bucket::{Bucket, Env, Objects, Policy, ReadLimiter};
use serde::{Deserialize, Serialize};

use crate::workload::Workload;

pub const PLAN_FILE: &str = "plan.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    /// The overrides that were applied to it.
    pub settings: Vec<String>,
    pub seed: u64,
    pub lake: String,
    /// In seconds since 1970.
    pub start: f64,
    /// When the first tick of the preloaded history began.
    pub dawn: ledgerline::Time,
    pub machine: usize,
    pub machines: usize,
    /// The name by which other machines reach this one's relays.
    pub host: String,
}

pub fn wall_clock() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// A bucket with connections of its own. The `AWS_*` variables say where the store is.
pub fn connect(lake: &str) -> Result<Arc<dyn Bucket>> {
    Ok(ledgerline_bucket::open(lake, std::iter::empty::<(&str, &str)>())?)
}

/// The same with a key that nothing else has, as our store makes one of any of its own.
pub fn connect_with_new_key(lake: &str) -> Result<Arc<dyn Bucket>> {
    let name = Env::system().random();
    let named = |variable| Ok((variable, format!("{}-{name:016X}", std::env::var(variable)?)));
    let key = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(named);
    Ok(ledgerline_bucket::open(lake, key.into_iter().collect::<Result<Vec<_>>>()?)?)
}

impl Plan {
    /// A handle's bucket, with the credentials that the workload gives it.
    pub fn connect(&self) -> Result<Arc<dyn Bucket>> {
        match self.workload.commit.own_credentials {
            true => connect_with_new_key(&self.lake),
            false => connect(&self.lake),
        }
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        Ok(std::fs::write(folder.join(PLAN_FILE), serde_json::to_vec_pretty(self)?)?)
    }

    pub fn read(file: &Path) -> Result<Self> {
        let bytes = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()));
        Ok(serde_json::from_slice(&bytes?)?)
    }

    /// Seconds since the start.
    pub fn now(&self) -> f64 {
        wall_clock() - self.start
    }

    /// When all waiting ends.
    pub fn deadline(&self) -> f64 {
        self.workload.duration_s + self.workload.drain_s
    }

    pub async fn sleep_until(&self, time: f64) {
        if let Ok(span) = Duration::try_from_secs_f64(time - self.now()) {
            tokio::time::sleep(span).await;
        }
    }

    pub fn objects(&self, bucket: Arc<dyn Bucket>) -> Objects {
        let policy = Policy { hedge: self.workload.commit.hedging, ..Policy::default() };
        Objects::new(bucket, Env::system(), policy)
    }

    /// A handle that shares no cache and no committer with any other.
    pub fn open(&self, bucket: Arc<dyn Bucket>) -> Result<Lake> {
        let commit = &self.workload.commit;
        let network = ledgerline_relay::http::Http::new();
        let (via, hedge) = (commit.via.parse()?, commit.hedging);
        // As `Lake::open` has it.
        let limiter = Some(ReadLimiter::shared(&self.lake));
        let options = Options { via, hedge, network: Some(network), limiter, ..Options::default() };
        Ok(Lake::new(bucket, Env::system(), options))
    }
}
