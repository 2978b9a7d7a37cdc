//! The main job as a background: 400 writers make 300 appends a second through relays.
//!
//! The writers share one process and nothing else. Their files do not exist.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use ledgerline::{Lake, Version};
use ledgerline_format::Change;
use ledgerline_relay::roster;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::process::Child;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Job, Site, open, quantile};
use crate::plan::wall_clock;
use crate::preload::Phantoms;
use crate::rows::table_name;
use crate::stage::cpu_seconds;

const WRITERS: usize = 400;
const PERIOD_S: f64 = WRITERS as f64 / 300.0;
/// Cold starts are for the workloads to measure.
const WARM_UP: Duration = Duration::from_secs(5);
/// Above the rows of any table that a trial builds.
const FIRST_FILE: u64 = 1 << 32;

/// Relays, which end when this is dropped.
pub struct Relays {
    lake: Lake,
    running: Vec<(String, Child)>,
}

impl Relays {
    pub async fn start(site: &Site, count: usize) -> Result<Self> {
        Self::with_threads(site, count, None).await
    }

    pub async fn with_threads(
        site: &Site,
        count: usize,
        threads: Option<NonZeroUsize>,
    ) -> Result<Self> {
        let mut running = Vec::new();
        for _ in 0..count {
            let listen = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
            let mut command = site.command(&Job::Relay(listen.clone()))?;
            command.envs(threads.map(|threads| ("TOKIO_WORKER_THREADS", threads.to_string())));
            running.push((listen, command.stdout(std::process::Stdio::null()).spawn()?));
        }
        let lake = open(site.store.connect()?);
        while roster(lake.logs().objects()).await?.len() < count {
            for (_, relay) in &mut running {
                ensure!(relay.try_wait()?.is_none(), "a relay did not start");
            }
            sleep(Duration::from_millis(200)).await;
        }
        Ok(Self { lake, running })
    }

    /// The processor time that they have used.
    pub fn cpu_seconds(&self) -> f64 {
        self.running.iter().filter_map(|(_, relay)| cpu_seconds(relay.id()?)).sum()
    }

    /// Kills the relay that has the table, and says when.
    pub async fn kill_owner(&mut self) -> Result<f64> {
        let table = self.lake.table(&table_name(0)).await?.id().into();
        let members = roster(self.lake.logs().objects()).await?;
        let owner = members.iter().max_by_key(|member| member.score(table)).context("no relay")?;
        let place = self.running.iter().position(|(listen, _)| owner.address.ends_with(listen));
        let (_, mut relay) = self.running.remove(place.context("a dead relay is on the roster")?);
        relay.start_kill()?;
        Ok(wall_clock())
    }
}

/// In seconds since 1970.
#[derive(Clone, Copy)]
struct Append {
    due: f64,
    ended: f64,
    version: Version,
}

#[derive(Default)]
struct Shared {
    appends: Mutex<Vec<Append>>,
    /// Commits that were due before this are still made, however late their writers are.
    end: OnceLock<f64>,
}

pub struct Streams {
    shared: Arc<Shared>,
    writers: JoinSet<Result<()>>,
}

impl Streams {
    /// Returns once they are warm.
    pub async fn start(site: &Site) -> Result<Self> {
        let (shared, mut writers) = (Arc::<Shared>::default(), JoinSet::new());
        for _ in 0..WRITERS {
            writers.spawn(write(open(site.store.connect()?), shared.clone()));
        }
        sleep(WARM_UP).await;
        Ok(Self { shared, writers })
    }

    /// Waits for the commits under way. Fails if any commit did.
    pub async fn stop(self) -> Result<Appends> {
        self.shared.end.get_or_init(wall_clock);
        self.writers.join_all().await.into_iter().collect::<Result<()>>()?;
        let appends = std::mem::take(&mut *self.shared.appends.lock());
        let versions: BTreeSet<_> = appends.iter().map(|append| append.version).collect();
        ensure!(versions.len() == appends.len(), "two commits were given the same version");
        Ok(Appends(appends))
    }
}

/// Arrivals are open-loop: a slow commit adds to the wait of the next.
async fn write(lake: Lake, shared: Arc<Shared>) -> Result<()> {
    let mut due = wall_clock() + rand::random_range(0.0..PERIOD_S);
    let until = |time: f64| sleep(Duration::from_secs_f64((time - wall_clock()).max(0.0)));
    until(due).await;
    let table = lake.table(&table_name(0)).await?;
    let phantoms = Phantoms::of(&table).await?;
    while shared.end.get().is_none_or(|end| due < *end) {
        let number = FIRST_FILE + shared.appends.lock().len() as u64;
        let add = [phantoms.numbered(number, FIRST_FILE / 1000)].into_iter().collect();
        let version = table.commit_change(Change { add, ..Change::default() }, None).await?.version;
        shared.appends.lock().push(Append { due, ended: wall_clock(), version });
        due += PERIOD_S * rand::random_range(0.5..1.5);
        until(due).await;
    }
    Ok(())
}

/// All the appends of a trial.
pub struct Appends(Vec<Append>);

impl Appends {
    /// The waits of those that were due in this time, and the longest gap between their ends.
    pub fn during(&self, time: Range<f64>) -> Value {
        let due = || self.0.iter().filter(|append| time.contains(&append.due));
        if due().next().is_none() {
            return Value::Null;
        }
        let ms = |seconds: f64| (seconds * 1e3) as u64;
        let wait = |share| quantile(due().map(|append| ms(append.ended - append.due)), share);
        let ends = due().map(|append| ms(append.ended)).chain([ms(time.start)]).sorted();
        let gap = ends.tuple_windows().map(|(earlier, later)| later - earlier).max();
        json!({ "p50": wait(0.5), "p99": wait(0.99), "max": wait(1.0), "gap": gap })
    }
}
