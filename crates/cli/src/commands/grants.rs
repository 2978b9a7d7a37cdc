//! Who may do what through the catalog.

use std::time::Duration;

use ledgerline::grants::{Grant, GrantRow, On, right_named};
use ledgerline_access::{Claims, Signer};
use ledgerline_serve::make_private;
use serde_json::json;

use crate::context::Context;
use crate::failure::Result;
use crate::output::grid;
use crate::time;

const COLUMNS: [&str; 3] = ["grantee", "privilege", "on"];

#[derive(Debug, clap::Args)]
pub struct Rights {
    /// Of read, write, create, manage and impersonate.
    #[arg(required = true, value_delimiter = ',')]
    rights: Vec<String>,
    #[command(flatten)]
    on: Scope,
    /// A user, by the name in its tokens. It may be given many times.
    #[arg(long, required_unless_present = "group")]
    user: Vec<String>,
    /// A group. It may be given many times.
    #[arg(long)]
    group: Vec<String>,
}

#[derive(Debug, clap::Args)]
#[group(required = true)]
struct Scope {
    /// On this table or view, under any later name too.
    #[arg(long)]
    table: Vec<String>,
    /// On all that is in this namespace, now or later.
    #[arg(long)]
    namespace: Vec<String>,
    /// On everything.
    #[arg(long)]
    whole_lake: bool,
}

impl Rights {
    pub async fn run(self, context: &Context, revokes: bool) -> Result<()> {
        let rights: Result<Vec<_>, _> = self.rights.iter().map(|it| right_named(it)).collect();
        let on = On::all(self.on.table, self.on.namespace, self.on.whole_lake);
        let grants = Grant::rights(&rights?, &on, &self.user, &self.group);
        save(context, &grants, revokes).await
    }
}

#[derive(Debug, clap::Subcommand)]
pub enum Group {
    /// Put users in a group, which needs no creating.
    Add(Members),
    /// Take users out of a group.
    Remove(Members),
}

#[derive(Debug, clap::Args)]
pub struct Members {
    group: String,
    #[arg(required = true)]
    users: Vec<String>,
}

impl Group {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (Self::Add(members) | Self::Remove(members)) = &self;
        let grants = Grant::members(&members.group, &members.users);
        save(context, &grants, matches!(self, Self::Remove(_))).await
    }
}

async fn save(context: &Context, grants: &[Grant], revokes: bool) -> Result<()> {
    let did = match revokes {
        true => context.lake()?.revoke(grants).await.map(|()| "revoked")?,
        false => context.lake()?.grant(grants).await.map(|()| "granted")?,
    };
    context.print_saved(json!({ did: grants.len() }), format!("{did} {}", grants.len()))
}

#[derive(Debug, clap::Args)]
pub struct List {
    /// Show the last 1,024 changes instead.
    #[arg(long)]
    history: bool,
    /// First put them in force: in a backup or another copy, or after a repair of the lake log.
    #[arg(long)]
    pub confirm: bool,
}

impl List {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lake = context.lake()?;
        if self.confirm {
            lake.confirm_grants().await?;
        } else if lake.are_grants_suspended().await? {
            tracing::warn!("these grants are suspended: check them, and run this with --confirm");
        }
        if !self.history {
            let grants = lake.grants().await?;
            return context.print(&grants, grid(&COLUMNS, grants.iter().map(cells)));
        }
        let events = lake.grant_history().await?;
        let rows = events.iter().map(|it| {
            let by = it.user.clone().unwrap_or_default();
            [vec![time::show(it.timestamp), by, it.operation.to_owned()], cells(&it.grant)].concat()
        });
        let json = events.iter().map(|it| {
            let mut event = json!(it);
            event["timestamp"] = time::show(it.timestamp).into();
            event
        });
        let header = [&["time", "by", "operation"], &COLUMNS[..]].concat();
        context.print(Vec::from_iter(json), grid(&header, rows))
    }
}

#[derive(clap::Args)]
pub struct Token {
    user: String,
    /// How long it lasts.
    #[arg(long, default_value = "8h", value_name = "SPAN", value_parser = time::span)]
    ttl: Duration,
    /// The catalog's. It is taken only from its variable.
    #[arg(long, env = "LEDGERLINE_SIGNING_KEY", hide_env_values = true)]
    signing_key: String,
}

impl Token {
    pub fn run(self, context: &Context) -> Result<()> {
        let lake = context.lake()?;
        let expires = lake.logs().objects().now() + self.ttl;
        let claims = Claims { user: self.user, expires, ..Claims::default() };
        let token = Signer::new(&self.signing_key, lake.address())?.sign(&claims);
        make_private(std::io::stdout())?;
        context.print(json!({"token": token, "expires": time::show(expires)}), &token)
    }
}

fn cells(row: &GrantRow) -> Vec<String> {
    let on = format!("{} {}", row.object_type, row.object.as_deref().unwrap_or_default());
    vec![format!("{} {}", row.grantee_type, row.grantee), row.privilege.to_owned(), on]
}
