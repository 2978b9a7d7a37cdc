//! The steps of a run, and the one command that takes them all.

use std::path::{Path, PathBuf};
use std::process::{ExitCode, ExitStatus};

use anyhow::{Context, Result, ensure};
use ledgerline::{Lake, Options};
use ledgerline_bucket::Env;
use ledgerline_console::{Args, Console, Subject};
use ledgerline_serve::{DefaultToken, Listen, make_private};

use crate::plan::{PLAN_FILE, Plan, connect, wall_clock};
use crate::preload::{begin_expiry, dawn, preload};
use crate::record::{Records, files_named};
use crate::report::Report;
use crate::stage::{Store, drive, myself};
use crate::workload::Workload;

/// Time for the processes to start, and for the relays to find each other.
const CURTAIN_S: f64 = 3.0;
const VOID: u8 = 3;
const MISSED: u8 = 4;

/// A workload, and changes to it.
#[derive(Debug, clap::Args)]
pub struct Choice {
    /// A file, or the name of one in bench/workloads.
    workload: String,
    /// Overrides any key of workloads/base.toml.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Short for --set streams.rate=…
    #[arg(long)]
    rate: Option<f64>,
    /// Short for --set streams.rows=…
    #[arg(long)]
    rows: Option<u64>,
    /// Short for --set duration_s=…
    #[arg(long)]
    duration: Option<f64>,
    /// Short for --set store.profile=…
    #[arg(long)]
    profile: Option<String>,
    /// Short for --set store.nodes=…
    #[arg(long)]
    nodes: Option<usize>,
    /// Short for --set commit.via=…
    #[arg(long)]
    via: Option<String>,
    /// Short for --set commit.relays=…
    #[arg(long)]
    relays: Option<usize>,
    /// Short for --set commit.hedging=…
    #[arg(long)]
    hedging: Option<bool>,
    /// Repeats a run's schedule. [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
}

/// How a run is reported.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Reporting {
    /// Print only the waits, the stalls and the verdict.
    #[arg(long)]
    brief: bool,
    /// Exit with 0 though a limit was missed, as on a small or busy machine.
    #[arg(long)]
    allow_misses: bool,
}

/// One machine's place in a run.
#[derive(Debug, clap::Args)]
pub struct Share {
    /// The lake that `prepare` loaded.
    #[arg(long, value_name = "URI")]
    lake: String,
    /// In seconds since 1970, and at least 3 s from now, after any `changes.rest_s`.
    #[arg(long)]
    start: f64,
    /// Which machine this is, from 0.
    #[arg(long, default_value_t = 0)]
    machine: usize,
    #[arg(long, default_value_t = 1)]
    machines: usize,
    /// The name by which other machines reach relays started here.
    #[arg(long, default_value = "127.0.0.1")]
    host: String,
    /// The process of a store's node on this machine, whose use of it is then written down too.
    #[arg(long, value_name = "PID")]
    node: Option<u32>,
    /// An empty folder for the records.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Choice {
    fn load(&self) -> Result<(Workload, Vec<String>)> {
        fn set(key: &str, value: Option<impl std::fmt::Display>) -> Option<String> {
            value.map(|value| format!("{key}={value}"))
        }
        let short = [
            set("streams.rate", self.rate),
            set("streams.rows", self.rows),
            set("duration_s", self.duration),
            set("store.profile", self.profile.as_ref()),
            set("store.nodes", self.nodes),
            set("commit.via", self.via.as_ref()),
            set("commit.relays", self.relays),
            set("commit.hedging", self.hedging),
        ];
        let settings: Vec<_> = short.into_iter().flatten().chain(self.settings.clone()).collect();
        Ok((Workload::load(&self.workload, &settings)?, settings))
    }
}

pub async fn run(
    choice: Choice,
    lake: Option<String>,
    out: Option<PathBuf>,
    reporting: Reporting,
    console: bool,
) -> Result<ExitCode> {
    let (workload, settings) = choice.load()?;
    let seed = choice.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let name = format!("{}-{:.0}", workload.name, wall_clock() * 1e3);
    let out = out.unwrap_or_else(|| Path::new("target/bench").join(name));
    make_empty(&out)?;
    let mut store = match lake {
        Some(lake) => Store::found(&lake)?,
        None => Store::start(&workload.store)?,
    };
    let dawn = preload(&workload, store.connect()?).await?;
    begin_expiry(&workload, store.connect()?, dawn, wall_clock() + curtain(&workload)).await?;
    store.slow_down(&workload.store).await?;
    if console {
        make_private(std::io::stderr())?;
        eprintln!("Watch it at {}", start_console(&store).await?);
    }

    let (lake, host) = (store.lake().to_owned(), "127.0.0.1".to_owned());
    let start = wall_clock() + curtain(&workload);
    let plan = Plan { workload, settings, seed, lake, start, dawn, machine: 0, machines: 1, host };
    let driven = drive(&plan, &out, &mut store, None).await;
    store.keep_logs(&out)?;
    driven?;

    eprintln!("Every writer and relay is gone. Checking the lake against {}", out.display());
    store.speed_up().await;
    let mut check = myself()?;
    check.envs(store.environment()).arg("check").arg(&out);
    check.args(reporting.brief.then_some("--brief"));
    check.args(reporting.allow_misses.then_some("--allow-misses"));
    Ok(exit_code(check.status()?))
}

/// Serves for as long as this process lives, and returns where.
async fn start_console(store: &Store) -> Result<String> {
    let uri = store.lake().to_owned();
    let lake = Lake::new(store.connect()?, Env::system(), Options::default());
    let listed = store.environment().get("AWS_ENDPOINT_URL");
    let endpoints = listed.iter().flat_map(|list| list.split(',')).map(String::from).collect();
    let subject = Subject { uri, lake, endpoints };
    let args =
        Args { listen: Listen::loopback(), token: None, default_token: DefaultToken::default() };
    let console = Console::bind(subject, args).await?;
    let link = console.link();
    tokio::spawn(console.run(std::future::pending()));
    Ok(link)
}

pub async fn prepare(choice: Choice, lake: &str) -> Result<()> {
    let store = Store::found(lake)?;
    store.speed_up().await;
    preload(&choice.load()?.0, store.connect()?).await.map(drop)
}

pub async fn work(choice: Choice, share: Share) -> Result<()> {
    let Share { lake, start, machine, machines, host, node, out } = share;
    let ((workload, settings), seed) = (choice.load()?, choice.seed.context("give a --seed")?);
    ensure!(machine < machines, "--machine counts from 0, and must be below --machines");
    ensure!(workload.store.machines < machines, "store.machines must be below --machines");
    let dawn = dawn(connect(&lake)?).await?.context("run `prepare` on this lake first")?;
    let curtain = curtain(&workload);
    ensure!(wall_clock() + curtain <= start, "--start must be at least {curtain} s from now");
    make_empty(&out)?;
    let mut store = Store::found(&lake)?;
    if machine == 0 {
        begin_expiry(&workload, store.connect()?, dawn, start).await?;
        store.slow_down(&workload.store).await?;
    }
    let plan = Plan { workload, settings, seed, lake, start, dawn, machine, machines, host };
    drive(&plan, &out, &mut store, node).await?;
    crate::gather::send(&plan, &out).await
}

/// The records in these folders, once those in `lake` have been fetched into the first.
pub async fn read_run(folders: &[PathBuf], lake: Option<String>) -> Result<(Plan, Records)> {
    if let Some(lake) = lake {
        Store::found(&lake)?.speed_up().await;
        crate::gather::fetch(&lake, &folders[0]).await?;
    }
    let plans = files_named(folders, PLAN_FILE)?;
    let plans = plans.iter().map(|file| Plan::read(file)).collect::<Result<Vec<_>>>()?;
    let plan = plans.first().context("these folders hold no run")?;
    let agrees =
        |it: &Plan| (it.seed, it.start, &it.settings) == (plan.seed, plan.start, &plan.settings);
    ensure!(plans.iter().all(agrees), "these folders are of different runs");
    ensure!(plans.len() == plan.machines, "the run had {} machines", plan.machines);

    let mut records = Records::read(folders)?;
    for part in crate::actors::cast(plan) {
        records.processes.entry(part.name()).or_insert(false);
    }
    Ok((plan.clone(), records))
}

pub async fn check(
    plan: &Plan,
    records: &Records,
    out: &Path,
    skew_ms: f64,
    reporting: Reporting,
) -> Result<ExitCode> {
    let verdict = crate::check::check(plan, records, skew_ms / 1e3).await?;
    let report = Report::new(plan, records, &verdict);
    std::fs::write(out.join("result.json"), report.json().to_string())?;
    if reporting.brief {
        print!("{report}")
    } else {
        println!("{report:#}\n{}", report.json())
    }
    Ok(if !verdict.wrongs.is_empty() {
        VOID.into()
    } else if report.misses().is_empty() || reporting.allow_misses {
        ExitCode::SUCCESS
    } else {
        if reporting.brief {
            println!("Limits missed: {}", report.misses().join(", "));
        }
        MISSED.into()
    })
}

pub async fn with_store(settings: &[String], command: &[String]) -> Result<ExitCode> {
    let workload = Workload::load("base", settings)?;
    let store = Store::start(&workload.store)?;
    store.slow_down(&workload.store).await?;
    let (program, arguments) = command.split_first().context("give a command")?;
    let mut command = std::process::Command::new(program);
    command.args(arguments).envs(store.environment()).env("LEDGERLINE_LAKE", store.lake());
    Ok(exit_code(command.status().with_context(|| format!("cannot run {program}"))?))
}

/// How long before the start of a run its processes are started.
fn curtain(workload: &Workload) -> f64 {
    let for_java = if workload.streams.jar.is_some() { 20.0 } else { 0.0 };
    CURTAIN_S + for_java + workload.changes.rest_s
}

fn make_empty(folder: &Path) -> Result<()> {
    std::fs::create_dir_all(folder)?;
    let is_used = folder.join(PLAN_FILE).exists();
    ensure!(!is_used, "{} holds another run", folder.display());
    Ok(())
}

fn exit_code(status: ExitStatus) -> ExitCode {
    status.code().and_then(|code| u8::try_from(code).ok()).map_or(ExitCode::FAILURE, Into::into)
}
