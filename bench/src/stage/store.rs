//! The store of a run: a cluster started for it, or one that is already running.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use ledgerline_bucket::Bucket;
use rustix::process::{Pid, Signal, test_kill_process};
use serde::Deserialize;
use serde_json::json;
use tempfile::TempDir;

use super::{myself, signal};
use crate::workload;

/// With this, a running cluster's profile is set and its counters are read.
const ADMIN_KEY: &str = "LEDGERLINE_ADMIN_KEY";
const ENDPOINTS: &str = "AWS_ENDPOINT_URL";
/// Tells the nodes which process they must not outlive.
const OWNER: &str = "LEDGERLINE_BENCH_OWNER";
const AUTHORITY: &str = "SSL_CERT_FILE";
const COUNT_WITHIN: Duration = Duration::from_millis(300);

/// Requests by verb, and then by the kind of object.
pub type Counts = BTreeMap<String, BTreeMap<String, u64>>;

pub struct Store {
    lake: String,
    environment: BTreeMap<&'static str, String>,
    nodes: Vec<Node>,
    http: reqwest::Client,
    folder: Option<TempDir>,
}

#[derive(Deserialize)]
struct Node {
    endpoint: String,
    /// Present if it was started for this run.
    pid: Option<u32>,
}

/// What `cluster up` prints.
#[derive(Deserialize)]
struct Cluster {
    lake: String,
    region: String,
    endpoint: String,
    access_key_id: String,
    secret_access_key: String,
    admin_key: String,
    tls_ca: Option<String>,
    nodes: Vec<Node>,
}

impl Store {
    pub fn start(store: &workload::Store) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("ledgerline-bench-").tempdir()?;
        let mut up = myself()?;
        up.args(["cluster", "up", "--store-only", "--nodes", &store.nodes.to_string(), "--dir"])
            .arg(folder.path());
        // A cluster that lasts minutes needs no room kept back for recovering from a full disk.
        up.args(["--reserve-mib", "16"]);
        up.args((store.profile == "s3-harsh").then_some("--self-signed"));
        let up = up.env(OWNER, std::process::id().to_string()).stderr(Stdio::inherit()).output()?;
        ensure!(up.status.success(), "the store did not start");
        let cluster: Cluster = serde_json::from_slice(&up.stdout)?;
        let environment = [
            (ENDPOINTS, cluster.endpoint),
            ("AWS_REGION", cluster.region),
            ("AWS_ACCESS_KEY_ID", cluster.access_key_id),
            ("AWS_SECRET_ACCESS_KEY", cluster.secret_access_key),
            (ADMIN_KEY, cluster.admin_key),
        ];
        let environment = environment.into_iter().chain(cluster.tls_ca.map(|it| (AUTHORITY, it)));
        Self::new(cluster.lake, environment.collect(), cluster.nodes, Some(folder))
    }

    /// Whatever serves this lake, as the environment describes it.
    pub fn found(lake: &str) -> Result<Self> {
        let (Ok(key), Ok(endpoints)) = (std::env::var(ADMIN_KEY), std::env::var(ENDPOINTS)) else {
            eprintln!("Without {ADMIN_KEY}, the store keeps the profile that it has.");
            return Self::new(lake.to_owned(), BTreeMap::new(), Vec::new(), None);
        };
        let nodes = endpoints.split(',').map(|url| Node { endpoint: url.to_owned(), pid: None });
        Self::new(lake.to_owned(), [(ADMIN_KEY, key)].into(), nodes.collect(), None)
    }

    fn new(
        lake: String,
        environment: BTreeMap<&'static str, String>,
        nodes: Vec<Node>,
        folder: Option<TempDir>,
    ) -> Result<Self> {
        let pem = environment.get(AUTHORITY).map(std::fs::read).transpose()?.unwrap_or_default();
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(10));
        let http = http.tls_certs_merge(reqwest::Certificate::from_pem_bundle(&pem)?).build()?;
        Ok(Self { lake, environment, nodes, http, folder })
    }

    pub fn lake(&self) -> &str {
        &self.lake
    }

    /// What a child needs, beyond this process's own environment, to reach the store.
    pub fn environment(&self) -> &BTreeMap<&'static str, String> {
        &self.environment
    }

    pub fn connect(&self) -> Result<Arc<dyn Bucket>> {
        let options = self.environment.iter().filter(|(name, _)| name.starts_with("AWS_"));
        // This process cannot be told to trust the certificate that it has just had made.
        let is_own = self.environment.contains_key(AUTHORITY).to_string();
        let options = options.chain([(&"allow_invalid_certificates", &is_own)]);
        Ok(ledgerline_bucket::open(&self.lake, options)?)
    }

    /// The name and process id of each node that was started for this run, and not yet killed.
    pub fn nodes(&self) -> Vec<(String, &'static str, u32)> {
        let nodes = self.nodes.iter().zip(1..);
        nodes.filter_map(|(node, n)| Some((format!("node-{n}"), "store", node.pid?))).collect()
    }

    pub fn note_killed(&mut self, process: u32) {
        for node in &mut self.nodes {
            node.pid.take_if(|pid| *pid == process);
        }
    }

    /// Fails if a node has ended that nobody killed.
    pub fn ensure_alive(&self) -> Result<()> {
        for (name, _, process) in self.nodes() {
            ensure!(
                is_alive(process),
                "the store's {name} has crashed: its log is with the records"
            );
        }
        Ok(())
    }

    pub fn keep_logs(&self, folder: &Path) -> Result<()> {
        for log in self.folder.iter().flat_map(std::fs::read_dir).flatten() {
            let log = log?;
            if log.file_name().to_string_lossy().ends_with(".log") {
                std::fs::copy(log.path(), folder.join(log.file_name()))?;
            }
        }
        Ok(())
    }

    /// Imitates a cloud. Every node is told, so that none has to wait to hear it from another.
    pub async fn slow_down(&self, store: &workload::Store) -> Result<()> {
        let change = json!({ "profile": store.profile, "listing_lag_ms": store.listing_lag_ms });
        let changed = try_join_all(self.nodes.iter().map(|node| self.change(node, &change))).await;
        changed.map(drop).with_context(|| format!("cannot set the profile {}", store.profile))
    }

    /// Goes back to the store's own speed, on the nodes that are left.
    pub async fn speed_up(&self) {
        let change = json!({ "profile": "none" });
        join_all(self.nodes.iter().map(|node| self.change(node, &change))).await;
    }

    async fn change(&self, node: &Node, change: &serde_json::Value) -> reqwest::Result<()> {
        let request = self.http.post(format!("{}/_admin/cloud", node.endpoint)).json(change);
        request.bearer_auth(&self.environment[ADMIN_KEY]).send().await?.error_for_status().map(drop)
    }

    /// The counters of each node that answers.
    pub async fn counts(&self) -> Vec<(usize, Counts)> {
        #[derive(Deserialize)]
        struct Reply {
            requests: Counts,
        }
        let count = async |(number, node): (usize, &Node)| {
            let request = self.http.get(format!("{}/_admin/counters", node.endpoint));
            let request = request.bearer_auth(&self.environment[ADMIN_KEY]).timeout(COUNT_WITHIN);
            Some((number, request.send().await.ok()?.json::<Reply>().await.ok()?.requests))
        };
        join_all(self.nodes.iter().enumerate().map(count)).await.into_iter().flatten().collect()
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.nodes().iter().for_each(|(.., process)| signal(*process, Signal::KILL));
        if !self.nodes.is_empty() {
            // A node that is still dying could write into the folder as it is removed.
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

fn is_alive(process: u32) -> bool {
    Pid::from_raw(process.cast_signed()).is_some_and(|pid| test_kill_process(pid).is_ok())
}

/// In a node: ends the process once the run that started it is gone, however that went.
pub fn end_with_owner() {
    let Some(owner) = std::env::var(OWNER).ok().and_then(|pid| pid.parse().ok()) else { return };
    std::thread::spawn(move || {
        while is_alive(owner) {
            std::thread::sleep(Duration::from_secs(1));
        }
        std::process::exit(1);
    });
}
