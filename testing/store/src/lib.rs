//! A replicated stand-in for a cloud object store. It speaks S3, offers put-if-absent, has no
//! rename, and can be made as slow and as unreliable as the real thing. See `docs/store.md`.
//!
//! ```text
//! server, s3   one port: S3, admin calls and the other nodes
//! cloud        injected latency, limits and faults; counters
//! router       any node takes any key to the leader of its shard
//! replica      a Raft group of three for each shard
//! shard        the state machine: objects, chunks and uploads
//! keyspace     where one replica keeps them
//! ```

mod backlog;
mod cloud;
mod cluster;
mod codec;
mod disk;
mod error;
mod gossip;
mod keys;
mod keyspace;
mod map;
mod node;
mod peer;
mod replica;
mod router;
mod s3;
mod sabotage;
mod server;
mod shard;
mod tls;

use tracing_subscriber::EnvFilter;

pub use self::cluster::ClusterCommand;
pub use self::error::{Error, Result};

/// What a node logs by default. s3s would log every 404 as an error.
pub const LOG_FILTER: &str = "warn,ledgerline_store=info,s3s=off";

/// The subcommands of `store`.
#[derive(clap::Subcommand)]
pub enum StoreCommand {
    /// Run one node of the object store
    Serve(Box<server::Serve>),
    /// Print, as JSON, the credentials that follow from a cluster's secret
    Keys(keys::KeyFlags),
}

impl StoreCommand {
    /// A node logs to stderr, unless the caller has already set up `tracing`.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Keys(flags) => cluster::print(&flags.keys(&flags.secret(None)?)),
            Self::Serve(serve) => {
                let filter = std::env::var("LEDGERLINE_LOG").unwrap_or(LOG_FILTER.into());
                let logger = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
                logger.with_ansi(false).with_writer(std::io::stderr).try_init().ok();
                tokio::task::spawn_blocking(move || serve.run())
                    .await
                    .map_err(|_| Error::ThreadDied)?
            }
        }
    }
}
