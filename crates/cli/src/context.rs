//! The options that every command takes, and the lake that they open.

use std::sync::OnceLock;
use std::time::Duration;

use ledgerline::{Error, Lake, Options, Table, Via};

use crate::failure::Result;

const PATIENCE_AT_EXIT: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Options of every command")]
pub struct Context {
    /// A folder, or s3://, gs:// or az:// with a bucket and a prefix.
    #[arg(long, global = true, env = "LEDGERLINE_LAKE", value_name = "URI")]
    lake: Option<String>,
    /// Print JSON: one document on stdout, and a line for each log event or error on stderr.
    #[arg(long, global = true)]
    pub json: bool,
    /// Credentials or an endpoint, as object_store names them. The AWS_* variables suffice.
    #[arg(long, global = true, value_name = "KEY=VALUE", value_parser = pair)]
    storage_option: Vec<(String, String)>,
    /// How commits travel: auto, direct, inbox or relay.
    #[arg(long, global = true, default_value = "auto", value_name = "WAY")]
    via: Via,
    /// How long a commit, or any one request to the bucket, may take, such as 10s.
    #[arg(long, global = true, value_name = "SPAN", value_parser = crate::time::span)]
    timeout: Option<Duration>,
    /// Never send a second copy of a request that is merely slow.
    #[arg(long, global = true)]
    no_hedge: bool,
    #[arg(skip)]
    opened: OnceLock<Lake>,
}

impl Context {
    pub fn lake(&self) -> Result<&Lake> {
        if let Some(lake) = self.opened.get() {
            return Ok(lake);
        }
        let unnamed = || Error::InvalidInput("name a lake with --lake or LEDGERLINE_LAKE".into());
        let defaults = Options::default();
        let options = Options {
            storage_options: self.storage_option.iter().cloned().collect(),
            via: self.via,
            timeout: self.timeout.unwrap_or(defaults.timeout),
            hedge: !self.no_hedge,
            ..defaults
        };
        let lake = Lake::open(self.lake.as_ref().ok_or_else(unnamed)?, options)?;
        Ok(self.opened.get_or_init(|| lake))
    }

    /// The S3 endpoints that the options or the environment name.
    pub fn endpoints(&self) -> Vec<String> {
        let options = self.storage_option.iter();
        let mut given = options.filter(|(key, _)| key.to_lowercase().contains("endpoint"));
        let variables = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
        let inherited = || variables.iter().find_map(|name| std::env::var(name).ok());
        let list = given.next_back().map(|(_, list)| list.clone()).or_else(inherited);
        let list = list.unwrap_or_default();
        list.split(',').map(str::trim).filter(|url| !url.is_empty()).map(String::from).collect()
    }

    pub async fn table(&self, name: &str) -> Result<Table> {
        Ok(self.lake()?.table(name).await?)
    }

    pub async fn close(&self) {
        if let Some(lake) = self.opened.get() {
            let _ = tokio::time::timeout(PATIENCE_AT_EXIT, lake.close()).await;
        }
    }
}

pub fn pair(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}
