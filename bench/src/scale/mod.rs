//! What size costs: long histories, many files, giant commits, late merges and idle tables.
//!
//! Each trial starts a store, builds its table at the store's own speed, and then measures on the
//! `s3` profile. It prints a JSON line for each measurement. `journal/runs/scale.md` has the results.

mod files;
mod flood;
mod history;
mod idle;
mod ingest;
mod jobs;
mod resolve;
mod streams;

use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline::{Lake, Options};
use ledgerline_bucket::{Bucket, Env};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub use self::jobs::Job;
use crate::stage::{Store, myself};
use crate::workload::Workload;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    trial: Trial,
    /// Overrides a setting, such as store.profile=express.
    #[arg(long = "set", value_name = "KEY=VALUE", global = true)]
    settings: Vec<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Trial {
    /// Commits, cold opens and trips to the past, on a table with a long history.
    History(history::Args),
    /// A merge that began long ago, beside streams.
    Merge(history::MergeArgs),
    /// Cold plans, checkpoints and a relay's takeover, on a table of many files.
    Files(files::Args),
    /// One commit of very many files, beside streams.
    Giant(files::GiantArgs),
    /// One process appends small batches as fast as it can, and then one compacts them.
    Ingest(ingest::Args),
    /// The most commits that one relay takes when nothing is uploaded.
    Flood(flood::Args),
    /// What a maintainer spends on tables that nobody writes to.
    Idle(idle::Args),
    /// How many keys a second one, two and four maintainers resolve in one table.
    Resolve(resolve::Args),
}

pub async fn run(Args { trial, settings }: Args) -> Result<()> {
    match trial {
        Trial::History(args) => history::history(args, &settings).await,
        Trial::Merge(args) => history::merge(args, &settings).await,
        Trial::Files(args) => files::files(args, &settings).await,
        Trial::Giant(args) => files::giant(args, &settings).await,
        Trial::Ingest(args) => ingest::ingest(args, &settings).await,
        Trial::Flood(args) => flood::flood(args, &settings).await,
        Trial::Idle(args) => idle::idle(args, &settings).await,
        Trial::Resolve(args) => resolve::resolve(args, &settings).await,
    }
}

/// A store that was started for one trial.
struct Site {
    store: Store,
    workload: Workload,
}

impl Site {
    fn start(trial: &[String], overrides: &[String]) -> Result<Self> {
        let workload = Workload::load("base", &[trial, overrides].concat())?;
        Ok(Self { store: Store::start(&workload.store)?, workload })
    }

    async fn slow_down(&self) -> Result<()> {
        self.store.slow_down(&self.workload.store).await
    }

    fn command(&self, job: &Job) -> Result<tokio::process::Command> {
        let mut command = tokio::process::Command::from(myself()?);
        command.envs(self.store.environment()).kill_on_drop(true);
        command.args(["job", self.store.lake(), &serde_json::to_string(job)?]);
        Ok(command)
    }

    /// Has a new process do a job, and gives what it printed.
    async fn in_new_process<T: DeserializeOwned>(&self, job: &Job) -> Result<T> {
        let mut command = self.command(job)?;
        let child = command.stdout(Stdio::piped()).spawn()?;
        let output = child.wait_with_output().await?;
        ensure!(output.status.success(), "{job:?} failed");
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

/// A handle that shares nothing with any other, and uses relays if there are any.
fn open(bucket: Arc<dyn Bucket>) -> Lake {
    let network = ledgerline_relay::http::Http::new();
    Lake::new(bucket, Env::system(), Options { network: Some(network), ..Options::default() })
}

/// The value that this share of them does not exceed.
fn quantile(values: impl IntoIterator<Item = u64>, share: f64) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

/// Prints one measurement.
fn report(what: &str, figures: Value) {
    println!("{}", json!({ what: figures }));
}
