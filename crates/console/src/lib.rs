//! A read-only web page about a lake: its tables, their commits, and the servers around it.
//!
//! The page (`page/`) is three plain files compiled into the binary. It draws what `/api` tells it.
//! No answer costs in proportion to the number of tables or to the length of their history.

mod activity;
mod files;
mod history;
mod routes;
mod servers;
mod status;
mod tables;

use std::sync::Arc;
use std::time::Duration;

use ledgerline::Lake;
use ledgerline_format::{Result, TableId};
use ledgerline_log::Head;
use ledgerline_serve::{Access, DefaultToken, Listen, console_link};

/// A head this old is good enough, so that many viewers cost the bucket little more than one.
const FRESH: Duration = Duration::from_secs(1);

/// How to run a console.
#[derive(Clone, clap::Args)]
pub struct Args {
    /// Where it listens.
    #[command(flatten)]
    pub listen: Listen,
    /// What viewers must know. By default one is made up and printed. Taken only from its variable.
    #[arg(long, env = "LEDGERLINE_CONSOLE_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// What to do without one.
    #[command(flatten)]
    pub default_token: DefaultToken,
}

/// What a console shows.
#[derive(Clone, Debug)]
pub struct Subject {
    /// The lake's name.
    pub uri: String,
    /// The lake, which is only read.
    pub lake: Lake,
    /// The store's endpoints, if it has its own.
    pub endpoints: Vec<String>,
}

impl Subject {
    async fn lake(&self) -> Result<Arc<Head>> {
        self.lake.logs().lake().recent(FRESH).await
    }

    async fn head(&self, table: TableId) -> Result<Arc<Head>> {
        self.lake.logs().log(table).recent(FRESH).await
    }

    async fn table_id(&self, name: &str) -> Result<TableId> {
        self.lake().await?.state.catalog.only_table_at(name, ledgerline::Time::MAX)
    }
}

/// A console with its socket open.
pub struct Console {
    server: ledgerline_serve::Server,
    routes: axum::Router,
    new_token: Option<String>,
}

impl Console {
    /// Makes no request of the bucket.
    pub async fn bind(subject: Subject, args: Args) -> Result<Self> {
        let new_token = args.default_token.make().filter(|_| args.token.is_none());
        let access = Access::new(args.token.as_deref().or(new_token.as_deref()))?;
        let server = args.listen.bind_for(access).await?;
        Ok(Self { server, routes: routes::all(subject, access)?, new_token })
    }

    /// The token that it made up, if it did.
    pub fn new_token(&self) -> Option<&str> {
        self.new_token.as_deref()
    }

    /// Where to point a browser. The link holds the token that was made up, so it is a secret.
    pub fn link(&self) -> String {
        console_link(&self.url(), self.new_token())
    }

    /// Where it listens.
    pub fn url(&self) -> String {
        self.server.url()
    }

    /// Serves until `stop` is done, and then until the requests under way are.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        self.server.run(self.routes, stop).await
    }
}
