//! Runs a workload against a store cluster, checks every answer, and prints the figures.
//!
//! ```text
//! workload ─ preload ─ stage/ ─ actors/ ─ record ─ check/ ─ report/
//! a file     history   the store and      a file for        a table, and
//!                      the processes      each process      a JSON line
//! ```

mod actors;
mod backdate;
mod between;
mod check;
mod commands;
mod gather;
mod keyed;
mod meter;
mod past;
mod phases;
mod plan;
mod preload;
mod record;
mod report;
mod rows;
mod scale;
mod schedule;
mod stage;
mod times;
mod workload;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tokio::runtime::{Builder, Runtime};

use crate::actors::{Part, Role};
use crate::commands::{Choice, Reporting, Share};
use crate::plan::{PLAN_FILE, Plan};

/// As in the shipped command, whose relays and store nodes this program stands in for.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Ledgerline's benchmark. A store that is already running is found through the AWS_* variables.
#[derive(Parser)]
enum Command {
    /// Start a store, load the history, run a workload, check it and print the figures.
    Run {
        #[command(flatten)]
        choice: Choice,
        /// An empty place to use, in place of a store started for the run.
        #[arg(long, value_name = "URI")]
        lake: Option<String>,
        /// Keep the records here. [default: a new folder under target/bench]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        #[command(flatten)]
        reporting: Reporting,
        /// Serve the console meanwhile. Its reads count among the store's requests.
        #[arg(long)]
        console: bool,
    },
    /// On several machines, step 1: load a workload's tables and history, from one of them.
    Prepare {
        #[command(flatten)]
        choice: Choice,
        #[arg(long, value_name = "URI")]
        lake: String,
    },
    /// Step 2: run one machine's share. Give each the same workload, settings, seed and start.
    Work {
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        share: Share,
    },
    /// Step 3: check the lake against the records of all the machines, and print the figures.
    Check {
        /// Folders of records. Those within them are read too.
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// First fetch the records that `work` left in this lake, into the first folder.
        #[arg(long, value_name = "URI")]
        lake: Option<String>,
        /// How far apart the machines' clocks may be.
        #[arg(long, default_value_t = 0.0)]
        skew_ms: f64,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Print where a run's time went. With the records at hand, this needs no store.
    Times {
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// As for `check`.
        #[arg(long, value_name = "URI")]
        lake: Option<String>,
    },
    /// Measure what long histories, many files and many tables cost.
    Scale(scale::Args),
    /// Run a command beside a new store, which the AWS_* variables and LEDGERLINE_LAKE then name.
    WithStore {
        /// Overrides a setting of the store, such as store.nodes=3.
        #[arg(long = "set", value_name = "KEY=VALUE")]
        settings: Vec<String>,
        #[arg(required = true, last = true)]
        command: Vec<String>,
    },
    #[command(hide = true)]
    Act {
        folder: PathBuf,
        #[arg(value_parser = |text: &str| serde_json::from_str::<Part>(text))]
        part: Part,
    },
    #[command(hide = true)]
    Job {
        lake: String,
        #[arg(value_parser = |text: &str| serde_json::from_str::<scale::Job>(text))]
        job: scale::Job,
    },
    #[command(hide = true, subcommand)]
    Cluster(ledgerline_store::ClusterCommand),
    #[command(hide = true, subcommand)]
    Store(ledgerline_store::StoreCommand),
}

fn main() -> Result<ExitCode> {
    let command = Command::parse();
    stage::allow_many_sockets();
    if let Command::Store(_) = command {
        stage::end_with_owner();
    } else {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    }
    let runtime = match &command {
        Command::Act { folder, part } => runtime_for(part, folder)?,
        Command::Store(_) | Command::Job { job: scale::Job::Flood(_), .. } => {
            Builder::new_current_thread().enable_all().build()?
        }
        _ => Runtime::new()?,
    };
    let code = runtime.block_on(async {
        let owns_store = matches!(command, Command::Run { .. } | Command::Scale(_));
        tokio::select! {
            code = command.execute() => code,
            () = ledgerline_serve::terminated(), if owns_store => Ok(ExitCode::FAILURE),
        }
    });
    ledgerline_serve::end_threads(runtime);
    code
}

/// Hundreds of processes with a thread for every core would measure the scheduler.
fn runtime_for(part: &Part, folder: &Path) -> Result<Runtime> {
    stage::end_with_parent();
    // Hundreds of clients share this process, where each would have its own.
    ledgerline_serve::make_room_for_connections();
    let workload = || Plan::read(&folder.join(PLAN_FILE)).map(|plan| plan.workload);
    let runtime = match part.role {
        Role::Relay => {
            let threads = workload()?.commit.relay_threads;
            Builder::new_multi_thread().worker_threads(threads.max(1)).enable_all().build()
        }
        // As `ledgerline maintain` has.
        Role::Upkeep if part.index < workload()?.upkeep.maintainers => {
            if let megabytes @ 1.. = workload()?.upkeep.memory_mb {
                ledgerline_data::memory::choose_limit(megabytes * 1_000_000);
            }
            Runtime::new()
        }
        Role::Merges | Role::Upkeep | Role::Scanner => {
            // In earnest these have machines of their own.
            rustix::process::nice(10)?;
            Builder::new_multi_thread()
                .worker_threads(2)
                .max_blocking_threads(4)
                .enable_all()
                .build()
        }
        _ => Builder::new_current_thread().enable_all().build(),
    };
    Ok(runtime?)
}

impl Command {
    async fn execute(self) -> Result<ExitCode> {
        match self {
            Self::Run { choice, lake, out, reporting, console } => {
                return commands::run(choice, lake, out, reporting, console).await;
            }
            Self::Check { folders, lake, skew_ms, reporting } => {
                let (plan, records) = commands::read_run(&folders, lake).await?;
                return commands::check(&plan, &records, &folders[0], skew_ms, reporting).await;
            }
            Self::Times { folders, lake } => {
                let (plan, records) = &commands::read_run(&folders, lake).await?;
                print!("{}", times::Times { plan, records });
            }
            Self::WithStore { settings, command } => {
                return commands::with_store(&settings, &command).await;
            }
            Self::Prepare { choice, lake } => commands::prepare(choice, &lake).await?,
            Self::Work { choice, share } => commands::work(choice, share).await?,
            Self::Scale(args) => scale::run(args).await?,
            Self::Act { folder, part } => actors::act(&folder, part).await?,
            Self::Job { lake, job } => {
                stage::end_with_parent();
                job.run(&lake).await?;
            }
            Self::Cluster(command) => command.run(true).await?,
            Self::Store(command) => command.run().await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
