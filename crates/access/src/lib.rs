//! What lets people use a lake through the catalog with no key to its bucket. See `docs/access.md`.
//!
//! ```text
//! issuer    whose OIDC token it is          policy    what one table's keys may do
//! signed    the catalog's own tokens        lender    those keys, from the store's STS
//! audit     who did what                    imports   the part of that outside the lake
//! ```
//!
//! The grants themselves are part of the lake log, and the catalog's `access` module goes by them.

mod audit;
mod imports;
mod issuer;
mod jwt;
mod lender;
mod policy;
mod signed;

use std::path::PathBuf;
use std::time::Duration;

pub use audit::AuditLog;
pub use imports::Imports;
pub use issuer::Issuer;
pub use lender::Lender;
pub use policy::{Reach, Use, upload_folder};
pub use signed::{Claims, Signer, unverified_subject};

/// Why a token names nobody.
#[derive(Clone, Debug)]
pub enum Rejection {
    /// It is forged, has expired, or is meant for another. The text never holds any of it.
    Invalid(String),
    /// The issuer's keys cannot be had.
    Unavailable(String),
}

/// How a catalog knows its users, and what it lends them. The default is for one that has none.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "Users")]
#[group(id = "users")]
pub struct Args {
    /// Signs users' tokens, and so turns users on. All of a lake's catalogs need the same one. It is
    /// taken only from its variable.
    #[arg(long, env = "LEDGERLINE_SIGNING_KEY", hide_env_values = true)]
    pub signing_key: Option<String>,
    /// Also take the tokens of this OIDC issuer.
    #[arg(long, env = "LEDGERLINE_OIDC_ISSUER", value_name = "URL")]
    #[arg(requires_all = ["oidc_audience", "signing_key"])]
    pub oidc_issuer: Option<String>,
    /// The audience that they must name.
    #[arg(long, env = "LEDGERLINE_OIDC_AUDIENCE", value_name = "NAME", requires = "oidc_issuer")]
    pub oidc_audience: Option<String>,
    /// The claim that has the user's name. Users must not be able to choose its value.
    #[arg(long, env = "LEDGERLINE_OIDC_CLAIM", value_name = "NAME", default_value = "sub")]
    pub oidc_claim: String,
    /// How long the token of a query, or of a table that an engine has opened, lasts.
    #[arg(long, value_name = "SPAN", default_value = "12h", value_parser = humantime::parse_duration)]
    pub session_lifetime: Duration,
    /// Lend users keys for one table at a time, by assuming this role. Without it none are lent.
    #[arg(long, env = "LEDGERLINE_LEND_ROLE", value_name = "ARN", requires = "signing_key")]
    pub lend_role: Option<String>,
    /// How long those keys last, and so how long they may outlast a revocation.
    #[arg(long, value_name = "SPAN", default_value = "1h", value_parser = humantime::parse_duration)]
    pub lend_for: Duration,
    /// Folders from which tables were adopted, and that hold nothing else. Such a table's keys may
    /// read whatever lies beside its files. Any other imported file is lent only by its own name.
    #[arg(long, env = "LEDGERLINE_LEND_FOLDERS", value_name = "FOLDERS", value_delimiter = ',')]
    #[arg(requires = "lend_role")]
    pub lend_folders: Vec<String>,
    /// The store's endpoint for engines, if they cannot reach the catalog's own.
    #[arg(long, value_name = "URL", requires = "lend_role")]
    pub lend_endpoint: Option<String>,
    /// Append a line of JSON to this file for each request, before it is answered.
    #[arg(long, env = "LEDGERLINE_AUDIT_LOG", value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
}
