//! A whole cluster on one machine: `cluster up` and its siblings.

mod client;
mod layout;
mod ports;
mod process;

use std::path::{Path, PathBuf};

use futures::future::join_all;
use serde::Serialize;

use self::client::Client;
use self::layout::Layout;
use crate::cloud::{CloudChange, Counts};
use crate::server::Tuning;
use crate::tls::TlsFlags;
use crate::{Error, Result};

/// The subcommands of `cluster`.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "the fields are shown by --help")]
pub enum ClusterCommand {
    /// Start a cluster, or the stopped servers of an existing one, and wait until it serves
    Up {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        up: Box<Up>,
    },
    /// Show the endpoints, credentials and processes
    Status(Folder),
    /// Stop every server, keeping the data
    Down(Folder),
    /// Change the profile or the faults, and show what is in force
    Set {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        change: CloudChange,
    },
    /// Show requests and bytes since each running node started
    Counters(Folder),
    /// Stop a node if it is running, start it, and wait until it has caught up
    Restart {
        #[command(flatten)]
        folder: Folder,
        /// The node's number, from 1
        #[arg(long)]
        node: u64,
        /// Kill it rather than let it drain
        #[arg(long)]
        kill: bool,
    },
    /// Add nodes; shards move to them in the background
    Add {
        #[command(flatten)]
        folder: Folder,
        /// How many
        #[arg(long, default_value_t = 1)]
        nodes: u16,
    },
}

/// Names a cluster.
#[derive(clap::Args)]
pub struct Folder {
    /// The folder that holds the cluster's data, logs and credentials
    #[arg(long)]
    dir: PathBuf,
}

/// The flags of `cluster up`. For an existing cluster, only relays and cloud behaviour count.
#[derive(clap::Args)]
#[group(skip)]
pub struct Up {
    /// How many store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// How many relays
    #[arg(long, default_value_t = 0)]
    relays: u16,
    /// The lake that the relays serve; by default `lake` in the first bucket
    #[arg(long, value_name = "URI")]
    lake: Option<String>,
    /// The first node's port; by default, free ports
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    tls: TlsFlags,
    #[command(flatten)]
    cloud: CloudChange,
}

impl ClusterCommand {
    /// Prints the result to stdout, as JSON if `json` is set. Servers are started by running the
    /// current executable with `store serve` or `relay`.
    pub async fn run(self, json: bool) -> Result<()> {
        let layout = match self {
            Self::Up { folder, up } => bring_up(&folder.dir, *up).await?,
            Self::Status(folder) => Layout::load(&folder.dir)?,
            Self::Down(folder) => bring_down(Layout::load(&folder.dir)?).await,
            Self::Set { folder, change } => {
                return print(
                    &Client::new(&Layout::load(&folder.dir)?)?.change_cloud(&change).await?,
                );
            }
            Self::Counters(folder) => {
                let counts = Client::new(&Layout::load(&folder.dir)?)?.counts().await?;
                return if json { print(&counts) } else { write(&describe_counts(&counts)) };
            }
            Self::Restart { folder, node, kill } => {
                let layout = Layout::load(&folder.dir)?;
                let chosen = layout
                    .nodes
                    .iter()
                    .find(|known| known.id == node)
                    .ok_or(Error::NoNode(node))?;
                chosen.stop(kill).await;
                Client::new(&layout)?.start(std::slice::from_ref(chosen), true).await?;
                layout
            }
            Self::Add { folder, nodes } => {
                let mut layout = Layout::load(&folder.dir)?;
                let known = layout.nodes.len();
                layout
                    .ports
                    .choose(nodes.into())
                    .into_iter()
                    .try_for_each(|port| layout.grow(port))?;
                layout.save()?;
                Client::new(&layout)?.start(&layout.nodes[known..], true).await?;
                layout
            }
        };
        let layout = inspect(layout).await?;
        if json { print(&layout) } else { write(&describe(&layout)) }
    }
}

async fn bring_up(dir: &Path, up: Up) -> Result<Layout> {
    let (mut layout, is_new) = match Layout::load(dir) {
        Err(Error::NoCluster(_)) => (Layout::plan(dir, &up)?, true),
        loaded => (loaded?, false),
    };
    layout.lake = up.lake.unwrap_or(layout.lake);
    layout.save()?;
    let started = async {
        Client::new(&layout)?.start(&layout.nodes, true).await?;
        Client::new(&layout)?.change_cloud(&up.cloud).await?;
        let missing = usize::from(up.relays).saturating_sub(layout.relays.len());
        layout.ports.choose(missing).into_iter().try_for_each(|port| layout.add_relay(port))?;
        layout.save()?;
        Client::new(&layout)?.start(&layout.relays, false).await
    };
    match started.await {
        Ok(()) => Ok(layout),
        Err(error) => {
            if is_new {
                bring_down(layout).await;
            }
            Err(error)
        }
    }
}

/// Relays go first, while the store can still take what they are draining.
async fn bring_down(layout: Layout) -> Layout {
    for servers in [&layout.relays, &layout.nodes] {
        join_all(servers.iter().map(|server| server.stop(false))).await;
    }
    layout
}

async fn inspect(mut layout: Layout) -> Result<Layout> {
    let client = Client::new(&layout)?;
    let servers = layout.nodes.iter_mut().chain(&mut layout.relays);
    join_all(servers.map(async |server| {
        server.healthy = client.is_healthy(server).await;
        server.pid = server.running();
    }))
    .await;
    Ok(layout)
}

/// Lines that a shell can evaluate.
fn describe(layout: &Layout) -> String {
    let mut lines = Vec::new();
    for (role, servers) in [("node", &layout.nodes), ("relay", &layout.relays)] {
        for server in servers {
            let state = match server.pid {
                Some(pid) if server.healthy => format!("pid {pid}"),
                Some(pid) => format!("pid {pid}, not ready"),
                None => "stopped".into(),
            };
            lines.push(format!("# {role} {}: {} ({state})", server.id, server.endpoint));
        }
    }
    if let Some(node) = layout.nodes.iter().find(|node| node.pid.is_some()) {
        // Other S3 clients take a single endpoint.
        let mut env = layout.client_env();
        env.insert("AWS_ENDPOINT_URL".into(), node.endpoint.clone());
        env.insert("LEDGERLINE_LAKE".into(), layout.lake.clone());
        lines.extend(env.iter().map(|(name, value)| format!("export {name}={value}")));
        lines.push(format!(
            "# To survive a node's loss, give Ledgerline AWS_ENDPOINT_URL={}",
            layout.endpoint
        ));
    }
    lines.join("\n")
}

fn describe_counts(counts: &Counts) -> String {
    let mut lines = vec![format!(
        "{:<8}{:<13}{:>6}{:>14}{:>18}",
        "verb", "kind", "status", "requests", "bytes"
    )];
    for row in &counts.rows {
        let (verb, kind) = (format!("{:?}", row.verb), format!("{:?}", row.kind));
        lines.push(
            format!("{verb:<8}{kind:<13}{:>6}{:>14}{:>18}", row.status, row.requests, row.bytes)
                .to_lowercase(),
        );
    }
    lines.join("\n")
}

pub(crate) fn print(value: &impl Serialize) -> Result<()> {
    write(&serde_json::to_string(value)?)
}

fn write(text: &str) -> Result<()> {
    use std::io::Write;
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
