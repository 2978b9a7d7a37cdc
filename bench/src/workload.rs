//! What a run does. `workloads/base.toml` explains each setting.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::rows::{APPEND_BLOCKS, BLOCK};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub about: String,
    pub duration_s: f64,
    pub start_s: f64,
    pub drain_s: f64,
    pub processes: usize,
    pub store: Store,
    pub commit: Commit,
    pub lake: Lake,
    pub history: History,
    pub streams: Streams,
    pub changes: Changes,
    pub merges: Merges,
    pub statements: Statements,
    pub upkeep: Upkeep,
    pub analysts: Analysts,
    pub subscribers: Subscribers,
    pub newcomers: Newcomers,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub limits: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Store {
    pub profile: String,
    pub nodes: usize,
    pub machines: usize,
    pub listing_lag_ms: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Commit {
    pub via: String,
    pub relays: usize,
    pub relay_machines: usize,
    pub relay_threads: usize,
    pub hedging: bool,
    pub own_credentials: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lake {
    pub tables: usize,
    pub hot_tables: usize,
    pub hottest_share: f64,
    pub days: usize,
    pub retention_s: u64,
    pub grace_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub commits: u64,
    pub compact_every: u64,
    pub upsert_every: u64,
    pub per_segment: usize,
    pub days: u64,
    pub expires: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Streams {
    pub writers: usize,
    pub rate: f64,
    pub rows: u64,
    pub multi_table_share: f64,
    pub most_tables: usize,
    pub large_share: f64,
    pub new_handle_share: f64,
    pub burst_every_s: f64,
    pub burst_share: f64,
    pub jar: Option<String>,
    pub surge: Option<Surge>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    pub at_s: f64,
    pub for_s: f64,
    pub times: f64,
    pub normal_ms: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Changes {
    pub rows: u64,
    pub least_keys: u64,
    pub median_keys: u64,
    pub most_keys: u64,
    pub delete_share: f64,
    pub hot_keys: usize,
    pub hot_share: f64,
    pub rest_s: f64,
    pub scan_every_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statements {
    pub merges: Vec<u64>,
    pub deletes: Vec<u64>,
    pub rest_s: f64,
    pub pause_s: f64,
}

impl Statements {
    /// How many keys each has.
    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.merges.iter().chain(&self.deletes).copied()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Merges {
    pub jobs: usize,
    pub every_s: f64,
    pub work_s: f64,
    pub least_keys: u64,
    pub most_keys: u64,
    pub key_space: u64,
    pub loaded_keys: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upkeep {
    pub maintainers: usize,
    pub memory_mb: u64,
    pub key_disk_mb: u64,
    pub compactors: usize,
    pub compact_every_s: f64,
    pub vacuum_every_s: f64,
    pub vacuum_all_every_s: f64,
    pub census_every_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Analysts {
    pub people: usize,
    pub rate: f64,
    pub processes: usize,
    pub pinned_share: f64,
    pub old_share: f64,
    pub snapshot_share: f64,
    pub new_handle_share: f64,
    pub surge: Option<Surge>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscribers {
    pub count: usize,
    pub processes: usize,
    pub on_hottest: usize,
}

impl Subscribers {
    /// The rank of the table that one of them follows.
    pub fn table(&self, number: usize, tables: usize) -> usize {
        match number.checked_sub(self.on_hottest) {
            Some(other) if tables > 1 => 1 + other * (tables - 1) / (self.count - self.on_hottest),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Newcomers {
    pub writers_per_s: f64,
    pub readers_per_s: f64,
    pub herd: usize,
    pub herds_at_s: Vec<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub at_s: f64,
    #[serde(flatten)]
    pub blow: Blow,
    /// How long a freeze lasts, or how long after a relay is killed another starts. 0 is never.
    /// Restarts are spread over this long.
    #[serde(default)]
    pub for_s: f64,
}

impl Fault {
    /// When this restart comes to one of so many relays.
    pub fn turn_of(self, relay: usize, relays: usize) -> f64 {
        self.at_s + self.for_s * relay as f64 / relays as f64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Blow {
    Kill(Victim),
    Freeze(Victim),
    /// Only of `relays`: each in turn is told to stop, and another takes its place.
    Restart(Victim),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Victim {
    /// The relay that serves the hottest table.
    Relay,
    /// Every relay.
    Relays,
    /// The process of the writer that is sweeping the hottest table's inbox.
    Leader,
    /// A writer's process, in the middle of a transaction on the hottest table.
    Transaction,
    /// One node of the store.
    Node,
    /// Every node of the store: an outage.
    Store,
    /// Every process on every third machine of a run on several.
    Zone,
}

pub const RESTART: Blow = Blow::Restart(Victim::Relays);

impl Blow {
    pub fn victim(self) -> Victim {
        let (Self::Kill(victim) | Self::Freeze(victim) | Self::Restart(victim)) = self;
        victim
    }

    /// Such as `kill_relay`.
    pub fn name(self) -> String {
        let verb = match self {
            Self::Kill(_) => "kill",
            Self::Freeze(_) => "freeze",
            Self::Restart(_) => "restart",
        };
        format!("{verb}_{:?}", self.victim()).to_lowercase()
    }
}

impl Workload {
    /// Reads a file, or one of `workloads/` by its name, and applies `key=value` overrides.
    pub fn load(name: &str, overrides: &[String]) -> Result<Self> {
        let path = locate(name, Path::new("."));
        let mut table = read(&path)?;
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        table.insert("name".to_owned(), stem.as_ref().into());
        for setting in overrides {
            let (key, value) = setting.split_once('=').context("write --set key=value")?;
            let parsed = setting.parse().or_else(|_| format!("{key} = {value:?}").parse());
            overlay(&mut table, parsed.with_context(|| format!("cannot read {setting:?}"))?);
        }
        let mut workload: Self =
            table.try_into().with_context(|| format!("in {}", path.display()))?;
        workload.limits.retain(|_, most| most.is_finite());
        workload.validate()?;
        Ok(workload)
    }

    /// Whether the streams change rows by key. If not, they append.
    pub fn changes_by_key(&self) -> bool {
        self.changes.rows > 0
    }

    fn validate(&self) -> Result<()> {
        let Self { lake, streams, merges, analysts, .. } = self;
        self.commit.via.parse::<ledgerline_relay::Via>()?;
        ensure!((1..=lake.tables).contains(&lake.hot_tables), "hot_tables must be 1 to tables");
        let most = APPEND_BLOCKS * BLOCK;
        ensure!(
            (1..=most).contains(&streams.rows)
                && (streams.rows < BLOCK || streams.rows % BLOCK == 0),
            "streams.rows must be 1 to {BLOCK}, or a multiple of that up to {most}"
        );
        ensure!(streams.most_tables >= 2, "streams.most_tables must be at least 2");
        ensure!(streams.writers == 0 || streams.rate > 0.0, "writers need a rate");
        ensure!(analysts.people == 0 || analysts.rate > 0.0, "analysts need a rate");
        ensure!(
            BLOCK <= merges.least_keys
                && merges.least_keys <= merges.most_keys
                && merges.most_keys <= merges.key_space,
            "merges need {BLOCK} <= least_keys <= most_keys <= key_space"
        );
        let fits =
            |keys: u64| keys.is_multiple_of(BLOCK) && (1..=self.changes.rows).contains(&keys);
        ensure!(
            self.statements.keys().all(fits),
            "statements need multiples of {BLOCK} of changes.rows"
        );
        let counts = [self.processes, analysts.processes, lake.days, self.history.per_segment];
        ensure!(!counts.contains(&0), "processes, lake.days and per_segment cannot be 0");
        let only_appends = !self.changes_by_key() && self.merges.jobs == 0;
        let is_plain = streams.multi_table_share + streams.new_handle_share == 0.0;
        ensure!(
            streams.jar.is_none() || is_plain && !self.changes_by_key(),
            "writers in Java only append, to one table at a time, and keep their handles"
        );
        ensure!(self.subscribers.count == 0 || only_appends, "subscribers need appends alone");
        let restarts = self.faults.iter().filter(|it| matches!(it.blow, Blow::Restart(_)));
        ensure!(
            restarts.enumerate().all(|(number, it)| number == 0 && it.blow == RESTART),
            "only relays can be restarted, and only once"
        );
        if self.changes_by_key() { self.validate_changes() } else { Ok(()) }
    }

    fn validate_changes(&self) -> Result<()> {
        let Self { changes, lake, history, merges, .. } = self;
        ensure!(lake.tables == 1 && history.commits == 0, "changes need one table with no history");
        ensure!(changes.rows % BLOCK == 0, "changes.rows must be a multiple of {BLOCK}");
        let free = changes.rows.saturating_sub(if merges.jobs > 0 { merges.key_space } else { 0 });
        ensure!(
            [1, changes.least_keys, changes.median_keys, changes.most_keys, free].is_sorted(),
            "changes need 1 <= least_keys <= median_keys <= most_keys <= rows - merges.key_space"
        );
        let shares = [changes.delete_share, changes.hot_share];
        ensure!(
            shares.iter().all(|share| (0.0..1.0).contains(share)) && changes.hot_keys > 0,
            "changes need some hot_keys, and shares from 0 to less than 1"
        );
        Ok(())
    }
}

fn locate(name: &str, beside: &Path) -> PathBuf {
    let file = format!("{name}.toml");
    let built_in = Path::new(env!("CARGO_MANIFEST_DIR")).join("workloads").join(&file);
    let near = [beside.join(name), beside.join(&file), Path::new("bench/workloads").join(&file)];
    near.into_iter().find(|path| path.is_file()).unwrap_or(built_in)
}

fn read(path: &Path) -> Result<Table> {
    let place = || format!("cannot read the workload {}", path.display());
    let mut table: Table = std::fs::read_to_string(path).with_context(place)?.parse()?;
    let Some(parent) = table.remove("extends") else { return Ok(table) };
    let parent = parent.as_str().with_context(place)?;
    let mut base = read(&locate(parent, path.parent().unwrap_or(path)))?;
    overlay(&mut base, table);
    Ok(base)
}

fn overlay(base: &mut Table, top: Table) {
    for (key, value) in top {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(under)), Value::Table(over)) => overlay(under, over),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_workload_loads() -> Result<()> {
        for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/workloads"))? {
            Workload::load(&entry?.path().to_string_lossy(), &[])?;
        }
        Ok(())
    }

    #[test]
    fn overrides_apply_and_misspelt_ones_are_refused() -> Result<()> {
        let settings = ["streams.rate=7".to_owned(), "commit.via=direct".to_owned()];
        let Workload { streams, commit, .. } = Workload::load("storm-bucket", &settings)?;
        assert_eq!((streams.rate, streams.writers), (7.0, 400));
        assert_eq!((commit.via.as_str(), commit.relays), ("direct", 0));
        assert!(Workload::load("storm", &["streams.rates=7".to_owned()]).is_err());
        Ok(())
    }
}
