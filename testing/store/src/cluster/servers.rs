//! The servers of a cluster's lake: relays, a maintainer, a catalog and a console.

use std::process::{Command, Stdio};

use ledgerline_serve::DefaultToken;

use super::layout::Layout;
use super::process::{Process, set_variables};
use crate::{Error, Result};

pub const CATALOG_TOKEN: &str = "LEDGERLINE_ICEBERG_TOKEN";
pub const SIGNING_KEY: &str = "LEDGERLINE_SIGNING_KEY";
/// The store lends keys for a role of any name.
const LEND_ROLE: (&str, &str) = ("LEDGERLINE_LEND_ROLE", "arn:aws:iam:::role/analysts");
const CONSOLE_TOKEN: &str = "LEDGERLINE_CONSOLE_TOKEN";
const USUAL_RELAYS: u16 = 2;

/// Which of them `cluster up` starts.
#[derive(clap::Args)]
pub struct Choice {
    /// How many relays; by default two in a new cluster
    #[arg(long)]
    relays: Option<u16>,
    /// Leave out the maintainer
    #[arg(long)]
    no_maintainer: bool,
    /// Leave out the Iceberg catalog
    #[arg(long)]
    no_catalog: bool,
    /// Leave out the console
    #[arg(long)]
    no_console: bool,
    /// Start only the store, with no lake in it
    #[arg(long, conflicts_with = "relays")]
    pub store_only: bool,
    #[command(flatten)]
    default_token: DefaultToken,
}

impl Choice {
    /// An existing cluster gains only the relays that are asked for.
    pub fn add_to(&self, layout: &mut Layout, is_new: bool) -> Result<()> {
        if self.store_only {
            return Ok(());
        }
        let relays = self.relays.unwrap_or(if is_new { USUAL_RELAYS } else { 0 });
        for id in layout.relays.len() as u64 + 1..=relays.into() {
            let relay = layout.server("relay", id, "relay")?;
            layout.relays.push(relay);
        }
        if is_new && !self.no_maintainer {
            layout.maintainer = Some(layout.server("maintainer", 1, "maintain")?);
        }
        if is_new && !self.no_catalog {
            let mut catalog = self.guard(layout.server("catalog", 1, "iceberg")?, CATALOG_TOKEN);
            if catalog.token.is_some() && layout.lake.starts_with("s3://") {
                let key = hex::encode(rand::random::<[u8; 32]>());
                catalog.env.insert(SIGNING_KEY.into(), key);
                catalog.env.insert(LEND_ROLE.0.into(), LEND_ROLE.1.into());
            }
            layout.catalog = Some(catalog);
        }
        if is_new && !self.no_console {
            layout.console =
                Some(self.guard(layout.server("console", 1, "console")?, CONSOLE_TOKEN));
        }
        Ok(())
    }

    /// The token goes in the server's environment, which other users cannot read.
    fn guard(&self, mut server: Process, variable: &str) -> Process {
        server.token = std::env::var(variable).ok().or_else(|| self.default_token.make());
        match &server.token {
            Some(token) => server.env.insert(variable.into(), token.clone()),
            None => server.env.insert("LEDGERLINE_NO_TOKEN".into(), "1".into()),
        };
        server
    }

    /// The cluster's servers that are not left out.
    pub fn pick(&self, layout: &Layout) -> Vec<Process> {
        let others = [
            layout.maintainer.as_ref().filter(|_| !self.no_maintainer),
            layout.catalog.as_ref().filter(|_| !self.no_catalog),
            layout.console.as_ref().filter(|_| !self.no_console),
        ];
        let all = layout.relays.iter().chain(others.into_iter().flatten());
        all.filter(|_| !self.store_only).cloned().collect()
    }
}

/// Starts the lake only once, so that one which was lost does not come back empty.
pub fn start_lake(layout: &mut Layout) -> Result<()> {
    if layout.has_started_lake {
        return Ok(());
    }
    let mut command = Command::new(crate::this_program()?);
    set_variables(&mut command, &layout.client_env()).stdout(Stdio::null());
    let output = command.args(["--lake", &layout.lake, "--create", "tables"]).output()?;
    if !output.status.success() {
        return Err(Error::NoLake(String::from_utf8_lossy(&output.stderr).trim().to_owned()));
    }
    layout.has_started_lake = true;
    layout.save()
}
