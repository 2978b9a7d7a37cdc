//! The options that every command takes, and the lake that they open.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use ledgerline::{Error, Lake, Options, Table, Via};
use ledgerline_bucket::Objects;

use crate::failure::Result;

const PATIENCE_AT_EXIT: Duration = Duration::from_secs(3);
/// Begins the name of a variable that holds a storage option of a backup's bucket.
const OPTION_ELSEWHERE: &str = "LEDGERLINE_TO_";

#[derive(clap::Args)]
#[command(next_help_heading = "Options of every command")]
pub struct Context {
    /// A folder, or s3://, gs:// or az:// with a bucket and a prefix.
    #[arg(
        long,
        global = true,
        env = "LEDGERLINE_LAKE",
        hide_env_values = true,
        value_name = "URI"
    )]
    lake: Option<String>,
    /// Start a lake if there is none. LEDGERLINE_CREATE=1 does the same.
    #[arg(long, global = true)]
    create: bool,
    /// Print JSON: one document on stdout, and a line for each log event or error on stderr.
    #[arg(long, global = true)]
    pub json: bool,
    /// An endpoint, a profile or another option, as object_store names it. Give secrets as variables.
    #[arg(long, global = true, value_name = "KEY=VALUE")]
    storage_option: Vec<String>,
    /// Read imported files only under these folders or prefixes [default: what the lake's
    /// writers can read; for `maintain` and the servers nowhere].
    #[arg(long, global = true, value_delimiter = ',', value_name = "A,B")]
    #[arg(env = "LEDGERLINE_ALLOW_IMPORTS", hide_env_values = true)]
    allow_imports: Option<Vec<String>>,
    /// How commits travel: auto, direct, inbox or relay.
    #[arg(long, global = true, default_value = "auto", value_name = "WAY")]
    via: Via,
    /// How long a commit may take, or a request to the bucket go without progress, such as 10s.
    #[arg(long, global = true, value_name = "SPAN", value_parser = crate::time::span)]
    timeout: Option<Duration>,
    /// Never send a second copy of a request that is merely slow.
    #[arg(long, global = true)]
    no_hedge: bool,
    /// How much of data files to keep in memory for later reads [default: 4GB for `sql` in a
    /// bucket, and otherwise 0].
    #[arg(long, global = true, value_name = "SIZE", value_parser = ledgerline::parse_size)]
    cache: Option<u64>,
    /// The memory that SQL, upkeep and the cache go by, if less than the process may have, such as 2GB.
    #[arg(long, global = true, value_name = "SIZE", value_parser = ledgerline::parse_size)]
    memory_limit: Option<u64>,
    /// A label for the history of the commits that it makes. May be repeated.
    #[arg(long, global = true, value_name = "KEY=VALUE", value_parser = pair)]
    label: Vec<(String, String)>,
    #[arg(skip)]
    is_server: bool,
    #[arg(skip)]
    opened: OnceLock<Lake>,
}

impl Context {
    /// Keeps a commit from making this process read a file outside its table, unless told to, from
    /// dating its commits to other tables, and from filling its memory.
    pub fn distrust_writers(&mut self) {
        self.is_server = true;
        ledgerline_data::budget::turn_on();
        self.allow_imports.get_or_insert_default();
    }

    /// Has the whole process go by `--memory-limit`.
    pub fn limit_memory(&self) {
        self.memory_limit.into_iter().for_each(ledgerline_data::memory::choose_limit);
    }

    /// For a command that reads nothing twice.
    pub fn do_without_cache(&mut self) {
        self.cache.get_or_insert(0);
    }

    pub fn lake(&self) -> Result<&Lake> {
        if let Some(lake) = self.opened.get() {
            return Ok(lake);
        }
        let unnamed = || Error::InvalidInput("name a lake with --lake or LEDGERLINE_LAKE".into());
        let defaults = Options::default();
        let options = Options {
            create: self.create || defaults.create,
            storage_options: self.storage_options()?,
            allow_imports: self.allow_imports.clone(),
            is_server: self.is_server,
            via: self.via,
            timeout: self.timeout.unwrap_or(defaults.timeout),
            hedge: !self.no_hedge,
            cache: self.cache,
            memory_limit: self.memory_limit,
            ..defaults
        };
        let lake = Lake::open(self.lake.as_ref().ok_or_else(unnamed)?, options)?;
        let lake = lake.labelled(self.label.iter().cloned().collect())?;
        Ok(self.opened.get_or_init(|| lake))
    }

    /// Runs a command on the lake. A server starts even in an outage, and ends if it then finds no lake.
    pub async fn on_lake(
        &self,
        is_server: bool,
        command: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let lake = self.lake()?;
        let objects = lake.logs().objects();
        if self.create || objects.bucket().is_folder() {
            lake.ready().await?;
        }
        let missed = async {
            loop {
                match lake.ready().await {
                    Ok(()) => return None,
                    Err(error @ Error::NoLake(_)) => return Some(error),
                    Err(_) => objects.pause(Duration::from_secs(1)).await,
                }
            }
        };
        tokio::select! {
            Some(error) = missed, if is_server => Err(error.into()),
            result = command => result,
        }
    }

    /// A handle on another place, with these storage options or else with the lake's.
    pub fn elsewhere(&self, uri: &str, given: &[String]) -> Result<Lake> {
        let variables = std::env::vars_os().filter(|(_, value)| !value.is_empty());
        let variables = variables.filter_map(|(name, value)| {
            let key = name.to_str()?.strip_prefix(OPTION_ELSEWHERE)?.to_ascii_lowercase();
            Some((key, value.to_string_lossy().into_owned()))
        });
        // A flag overrules a variable.
        let options = BTreeMap::from_iter(variables.chain(storage_options(given)?));
        let defaults = Options::default();
        let storage_options = if options.is_empty() { self.storage_options()? } else { options };
        let timeout = self.timeout.unwrap_or(defaults.timeout);
        Ok(Lake::open(uri, Options { storage_options, timeout, ..defaults })?)
    }

    pub fn storage_options(&self) -> Result<BTreeMap<String, String>> {
        storage_options(&self.storage_option)
    }

    /// Any bucket, with the lake's credentials and patience.
    pub fn bucket(&self, root: &str) -> Result<Objects> {
        let bucket = ledgerline_bucket::open(root, self.storage_options()?)?;
        let lakes = self.lake()?.logs().objects();
        Ok(Objects::new(bucket, lakes.env().clone(), lakes.policy()))
    }

    /// The S3 endpoints that the options or the environment name.
    pub fn endpoints(&self) -> Vec<String> {
        let options = self.storage_option.iter().filter_map(|text| pair(text).ok());
        let mut given = options.filter(|(key, _)| key.to_lowercase().contains("endpoint"));
        let variables = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
        let inherited = || variables.iter().find_map(|name| std::env::var(name).ok());
        let list = given.next_back().map(|(_, list)| list).or_else(inherited);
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

/// Not parsed by clap, which would repeat a mistyped secret in its error.
fn storage_options(given: &[String]) -> Result<BTreeMap<String, String>> {
    let refuse = |why: &str| Error::InvalidInput(format!("--storage-option: {why}"));
    let options: Result<BTreeMap<_, _>, _> = given.iter().map(|text| pair(text)).collect();
    let options = options.map_err(refuse)?;
    let has_password = |value: &str| ledgerline_bucket::refuse_credentials(value).is_err();
    if options.iter().any(|(key, value)| crate::secrets::is_secret(key) || has_password(value)) {
        Err(refuse(&format!(
            "other users can read a command line: give credentials in the provider's variables, and \
             a backup's in such as {OPTION_ELSEWHERE}SECRET_ACCESS_KEY"
        )))?;
    }
    Ok(options)
}

pub fn pair(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}
