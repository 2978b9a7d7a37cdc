//! A lake as an Iceberg REST catalog, so that engines need no plug-in. See `spec/catalog.md`.
//!
//! ```text
//! routes ─ access/   who the caller is, what it has been granted, and the keys that it is lent
//!        ├ mirror/   a version of a table as Iceberg's metadata, cached in the bucket
//!        ├ views/    a view's definition as Iceberg's, and back
//!        ├ whole/    a query's tables with all of a transaction or none
//!        ├ duckdb/   the same for DuckDB, which picks its version by the clock
//!        └ write/    an engine's commit as one of ours
//! ```
//!
//! The log is the only truth. Whatever this crate stores may be lost at any moment, at the cost of
//! some time and of the engines' rewrites that are under way. A data file is copied only if
//! engines would misread it. No file that an engine wrote is ever committed: its rows are checked
//! and written again, as any writer's are.

mod access;
mod beside_nulls;
mod client;
#[cfg(test)]
mod costs;
mod duckdb;
mod edits;
mod failure;
mod loads;
mod mirror;
mod names;
mod namespaces;
mod notes;
mod null_lists;
mod old_spark;
mod order;
mod properties;
mod routes;
mod schema;
mod session;
mod settings;
mod show;
mod views;
mod whole;
mod write;

use std::num::NonZeroUsize;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use ledgerline::{Lake, Result, TableId};
use ledgerline_serve::{DefaultToken, Listen};
use lru::LruCache;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::access::{Access, Caller, Tokens};
use crate::mirror::Mirrors;
pub use crate::mirror::export::{Exported, ExportedFiles, export};

/// How to run the catalog.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// Where to listen.
    #[command(flatten)]
    pub listen: Listen,
    /// The bearer token that may read and write. With neither token and no users, one is made up and printed.
    /// Each is taken only from its variable.
    #[arg(long, env = "LEDGERLINE_ICEBERG_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The bearer token that may only read.
    #[arg(long, env = "LEDGERLINE_ICEBERG_READ_TOKEN", hide_env_values = true)]
    pub read_token: Option<String>,
    /// What to do with neither.
    #[command(flatten)]
    pub default_token: DefaultToken,
    /// Who else may use it.
    #[command(flatten)]
    pub users: ledgerline_access::Args,
}

/// How long a server that stops waits for the changes whose clients have hung up.
const LAST_CHANGES: std::time::Duration = std::time::Duration::from_secs(10);
const CLIENTS_AT_ONCE: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// Held while a client's load of a table is noted. It has this server's last note, in case the
/// cache loses it.
type Turn = Arc<tokio::sync::Mutex<loads::Loads>>;

/// The catalog, as it serves one caller.
#[derive(Clone)]
struct Catalog {
    /// History names the caller for what this commits.
    lake: Lake,
    caller: Arc<Caller>,
    shared: Arc<Shared>,
}

impl Deref for Catalog {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

/// What all requests share.
struct Shared {
    access: Access,
    mirrors: Arc<Mirrors>,
    noting: Mutex<LruCache<(u64, TableId), Turn>>,
    sessions: Mutex<LruCache<u64, Arc<session::Remembered>>>,
    /// The last day on which this server deleted old notes of sessions.
    swept_on: AtomicU64,
    inspections: Mutex<LruCache<TableId, Arc<tokio::sync::Semaphore>>>,
    layouts: Mutex<LruCache<(u64, TableId), order::Layouts>>,
    searched: Mutex<LruCache<TableId, null_lists::Searched>>,
}

impl Catalog {
    /// No grant binds this one.
    fn new(lake: Lake, access: Access) -> Self {
        Self { lake, caller: Arc::default(), shared: Shared::new(access).into() }
    }

    fn for_caller(&self, caller: Arc<Caller>) -> Self {
        let lake = caller.name().map_or_else(|| self.lake.clone(), |it| self.lake.acting_for(it));
        Self { lake, caller, shared: self.shared.clone() }
    }
}

impl Shared {
    fn new(access: Access) -> Self {
        Self {
            access,
            mirrors: Mirrors::new().into(),
            noting: Mutex::new(LruCache::new(CLIENTS_AT_ONCE)),
            sessions: Mutex::new(LruCache::new(CLIENTS_AT_ONCE)),
            swept_on: AtomicU64::new(0),
            inspections: Mutex::new(LruCache::new(mirror::TABLES_REMEMBERED)),
            layouts: Mutex::new(LruCache::new(CLIENTS_AT_ONCE)),
            searched: Mutex::new(LruCache::new(mirror::TABLES_REMEMBERED)),
        }
    }
}

/// A catalog with its socket open.
pub struct Server {
    socket: ledgerline_serve::Server,
    catalog: Catalog,
    new_token: Option<String>,
}

impl Server {
    /// Makes no request of the bucket.
    pub async fn bind(lake: Lake, args: Args) -> Result<Self> {
        let (write, read) = (args.token.as_deref(), args.read_token.as_deref());
        let key = args.users.signing_key.as_deref();
        key.map(ledgerline_access::Signer::check_key).transpose()?;
        let new_token = args.default_token.make().filter(|_| write.or(read).or(key).is_none());
        let tokens = Tokens::new(write.or(new_token.as_deref()), read, key)?;
        let catalog = Catalog::new(lake.clone(), Access::new(tokens, &args.users, &lake)?);
        catalog.access.check_lender().await?;
        Ok(Self { socket: args.listen.bind_for(tokens.door).await?, catalog, new_token })
    }

    /// Where engines reach it.
    pub fn url(&self) -> String {
        self.socket.url()
    }

    /// The token that it made up, if it did.
    pub fn new_token(&self) -> Option<&str> {
        self.new_token.as_deref()
    }

    /// Serves the lake until `stop` is done.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        let Self { socket: server, catalog, .. } = self;
        let router = routes::router(catalog.clone());
        let shared = catalog.shared.clone();
        let _lease =
            AbortOnDropHandle::new(tokio::spawn(async move { shared.access.keep_grants().await }));
        let outcome = server.run(router, stop).await;
        let _ = tokio::time::timeout(LAST_CHANGES, catalog.access.finish_changes()).await;
        outcome
    }
}
