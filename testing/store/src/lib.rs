//! A replicated stand-in for a cloud object store. It speaks S3, offers put-if-absent, has no
//! rename, and can be made as slow and as unreliable as the real thing. See `internals/store.md`.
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
mod ballast;
mod cloud;
mod cluster;
mod codec;
mod disk;
mod entry_files;
mod error;
mod founding;
mod gossip;
mod identity;
mod keys;
mod keyspace;
mod logs;
mod map;
mod node;
mod peer;
mod popular;
mod reclaim;
mod repeats;
mod replica;
mod right_of_way;
mod rounds;
mod router;
mod s3;
mod sabotage;
mod server;
mod shard;
mod staged;
mod tls;
mod witnesses;

use tracing_subscriber::filter::{EnvFilter, filter_fn};
use tracing_subscriber::prelude::*;

pub use self::cluster::ClusterCommand;
pub use self::error::{Error, Result};

/// What a node logs by default.
pub const LOG_FILTER: &str = "warn,ledgerline_store=info";

/// False for what no filter may let through. s3s logs each request's signature, and of one that it
/// refuses, the signature that it should have had.
pub fn may_be_logged(event: &tracing::Metadata<'_>) -> bool {
    !event.target().starts_with("s3s")
}

/// The file to run for another copy of this program. If a script started it, the executable is the
/// script's interpreter, so the script names itself in `LEDGERLINE_PROGRAM`.
pub fn this_program() -> std::io::Result<std::path::PathBuf> {
    std::env::var_os("LEDGERLINE_PROGRAM").map_or_else(std::env::current_exe, |it| Ok(it.into()))
}

/// The subcommands of `store`.
#[derive(clap::Subcommand)]
pub enum StoreCommand {
    /// Make a folder a founding node's. Run it once, before a new store first starts
    Found(founding::Found),
    /// Run one node of the object store
    Serve(Box<server::Serve>),
    /// Print, as JSON, the credentials that follow from a cluster's secret
    Keys(keys::KeyFlags),
}

impl StoreCommand {
    /// A node logs to stderr, unless the caller has already set up `tracing`.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Found(flags) => founding::found(&flags.dir),
            Self::Keys(flags) => {
                ledgerline_serve::make_private(std::io::stdout())?;
                cluster::print(&flags.keys(&flags.secret(None)?))
            }
            Self::Serve(serve) => {
                let filter = std::env::var("LEDGERLINE_LOG").unwrap_or(LOG_FILTER.into());
                let logger = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
                let logger = logger.with_ansi(false).with_writer(std::io::stderr).finish();
                logger.with(filter_fn(may_be_logged)).try_init().ok();
                tokio::task::spawn_blocking(move || serve.run())
                    .await
                    .map_err(|_| Error::ThreadDied)?
            }
        }
    }
}
