//! A whole cluster on one machine: `cluster up` and its siblings.

mod client;
mod describe;
mod layout;
mod ports;
mod process;
mod servers;

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_serve::make_private;
use serde::Serialize;

use self::client::Client;
use self::layout::Layout;
use self::process::Process;
use crate::cloud::CloudChange;
use crate::server::Tuning;
use crate::tls::TlsFlags;
use crate::{Error, Result};

/// Nodes that have just started hand leadership around, and are unready for a moment each time.
const SETTLING: Duration = Duration::from_secs(10);

/// The subcommands of `cluster`.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "the fields are shown by --help")]
pub enum ClusterCommand {
    /// Start a store, a lake and its servers, or what is stopped of them, and print how to connect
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

/// The flags of `cluster up`. Those that shape the store count only for a new cluster.
#[derive(clap::Args)]
#[group(skip)]
pub struct Up {
    /// How many store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    #[command(flatten)]
    servers: servers::Choice,
    /// The lake to start and serve; by default `lake` in the first bucket
    #[arg(long, value_name = "URI")]
    lake: Option<String>,
    /// The first node's port; by default, free ports
    #[arg(long)]
    port: Option<u16>,
    /// Serve HTTPS with a new certificate, as the profile s3-harsh does by itself
    #[arg(long, conflicts_with = "tls_cert")]
    self_signed: bool,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    tls: TlsFlags,
    #[command(flatten)]
    cloud: CloudChange,
}

impl ClusterCommand {
    /// For a program that has `store serve`, and none of a lake's servers.
    pub fn store_only(mut self) -> Self {
        if let Self::Up { up, .. } = &mut self {
            up.servers.store_only = true;
        }
        self
    }

    /// Prints the result to stdout, as JSON if `json` is set. Servers are started by running
    /// [this program](crate::this_program) again.
    pub async fn run(self, json: bool) -> Result<()> {
        let patience = if matches!(self, Self::Up { .. }) { SETTLING } else { Duration::ZERO };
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
                return if json { print(&counts) } else { write(&describe::counts(&counts)) };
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
        let layout = inspect(layout, patience).await?;
        make_private(std::io::stdout())?;
        if json { print(&layout) } else { write(&describe::cluster(&layout)) }
    }
}

async fn bring_up(dir: &Path, up: Up) -> Result<Layout> {
    let (mut layout, is_new) = match Layout::load(dir) {
        Err(Error::NoCluster(_)) => (Layout::plan(dir, &up)?, true),
        loaded => (loaded?, false),
    };
    if let Some(lake) = up.lake.filter(|lake| *lake != layout.lake) {
        layout.change_lake(&lake).await;
    }
    up.servers.add_to(&mut layout, is_new)?;
    layout.save()?;
    let started = async {
        let (client, chosen) = (Client::new(&layout)?, up.servers.pick(&layout));
        client.start(&layout.nodes, true).await?;
        // The lake's servers need a store that answers, so old faults end first and new ones last.
        if !is_new {
            client.change_cloud(&up.cloud).await?;
        }
        if !chosen.is_empty() || is_new && !up.servers.store_only {
            servers::start_lake(&mut layout)?;
        }
        client.start(&chosen, false).await?;
        if is_new {
            client.change_cloud(&up.cloud).await?;
        }
        Ok(())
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

/// The lake's servers go first, while the store can still take what they are draining.
async fn bring_down(mut layout: Layout) -> Layout {
    join_all(layout.lake_servers().map(|server| server.stop(false))).await;
    join_all(layout.nodes.iter().map(|node| node.stop(false))).await;
    layout
}

async fn inspect(mut layout: Layout, patience: Duration) -> Result<Layout> {
    let client = Client::new(&layout)?;
    let look = async |server: &mut Process| {
        server.healthy =
            server.running().is_some() && client.await_health(server, None, patience).await.is_ok();
        server.pid = server.running();
    };
    join_all(layout.nodes.iter_mut().map(&look)).await;
    join_all(layout.lake_servers().map(&look)).await;
    Ok(layout)
}

pub(crate) fn print(value: &impl Serialize) -> Result<()> {
    write(&serde_json::to_string(value)?)
}

fn write(text: &str) -> Result<()> {
    use std::io::Write;
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
