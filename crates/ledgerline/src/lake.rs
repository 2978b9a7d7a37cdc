//! A lake: a place in a bucket, and the tables in it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::Schema;
use ledgerline_bucket::{
    Bucket, Env, Objects, Policy, ReadLimiter, Surroundings, first_mount_of, is_switched_on,
};
use ledgerline_commit::Writer;
use ledgerline_data::memory::Allowance;
use ledgerline_data::{Cache, Folder, Source, cache, define};
use ledgerline_format::note::{Author, Note};
use ledgerline_format::{Change, DataFile, Location};
use ledgerline_keys::Indexes;
use ledgerline_log::{Logs, Observed};
use ledgerline_relay::{Network, Router};

use crate::compact::Budget;
use crate::namespaces::check_new_name;
use crate::notes::{this_host, this_user};
use crate::outside::Outside;
use crate::transaction::{Habits, RecentTables};
use crate::{Commit, CommitId, Error, Kind, Result, Rows, Table, TableId, TableOptions, Via};

/// As good as for ever, and still safe to add to a clock.
const LONGEST_TIMEOUT: Duration = Duration::from_hours(24 * 365);
const MEMORY: &str = "memory://";
const USUAL_CACHE_BYTES: u64 = 4_000_000_000;

/// How to reach a lake. Nothing here bears on the safety of commits.
#[derive(Clone)]
pub struct Options {
    /// Whether [`Lake::open`] may start a lake where there is none. By default it may only if
    /// `LEDGERLINE_CREATE` is 1.
    pub create: bool,
    /// Credentials and endpoints, as `object_store` names them. The environment fills in the rest.
    pub storage_options: BTreeMap<String, String>,
    /// That environment. By default it is the process's as the handle is opened.
    pub surroundings: Option<Surroundings>,
    /// The folders or prefixes in which imported files may be read. By default those are whatever
    /// its writers can read in the lake's own bucket, or for a lake in a folder on this machine,
    /// and whatever this handle imports.
    pub allow_imports: Option<Vec<String>>,
    /// How commits reach a committer.
    pub via: Via,
    /// How long a commit may take, or any one request to the bucket go without progress.
    pub timeout: Duration,
    /// Whether to send a second copy of a slow request.
    pub hedge: bool,
    /// How many bytes of data files to keep in memory for later reads, within a quarter of the
    /// memory limit. Handles that give the same size share it. If none is given, [`Lake::open`]
    /// takes 4 GB for a lake in a bucket, and a folder and [`Lake::new`] do without.
    pub cache: Option<u64>,
    /// The memory that its SQL, its cache and its compactions go by, if that is less than the process may have.
    pub memory_limit: Option<u64>,
    /// A checkpoint is due after this many positions of a log.
    pub checkpoint_every: u64,
    /// How large the parts of new manifests are. Tests make them tiny.
    pub manifest_shape: ledgerline_manifest::Shape,
    /// The same for key indexes.
    pub index_sizes: ledgerline_keys::Sizes,
    /// The way to relays. [`Lake::open`] uses HTTP if none is given, and [`Lake::new`] does without.
    pub network: Option<Arc<dyn Network>>,
    /// Where readers wait their turn. If none is given, [`Lake::open`] shares one with the other
    /// handles on its address, and [`Lake::new`] makes its own.
    pub limiter: Option<ReadLimiter>,
    /// What this handle's writes are dated after. If none is given, it is shared as the limiter is.
    pub observed: Option<Observed>,
    /// Whether it works for many callers. Its writes then follow no commit that is dated in the future.
    pub is_server: bool,
    /// The user that history names, unless it is empty. If none is given, [`Lake::open`] takes
    /// `LEDGERLINE_USER`, or else the process's own.
    pub user: Option<String>,
    /// The same for the host, and `LEDGERLINE_HOSTNAME`.
    pub host: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        let commit = ledgerline_commit::Options::default();
        Self {
            create: is_switched_on("LEDGERLINE_CREATE"),
            storage_options: BTreeMap::new(),
            surroundings: None,
            allow_imports: None,
            via: Via::default(),
            timeout: commit.timeout,
            hedge: Policy::default().hedge,
            cache: None,
            memory_limit: None,
            checkpoint_every: commit.checkpoint_every,
            manifest_shape: ledgerline_manifest::Shape::USUAL,
            index_sizes: ledgerline_keys::Sizes::USUAL,
            network: None,
            limiter: None,
            observed: None,
            is_server: false,
            user: None,
            host: None,
        }
    }
}

impl Options {
    /// Fills in what the handles on one lake share, as [`Lake::open`] does.
    ///
    /// This takes locks of the whole process. One that forks must call it where no fork can begin.
    pub fn share_with_handles_on(&mut self, uri: &str) {
        let Some(address) = address(uri).ok().filter(|it| !it.starts_with(MEMORY)) else { return };
        // Two stores may each have a bucket of this name, and one be out of reach.
        let endpoints = self.storage_options.iter().filter(|(key, _)| {
            ["endpoint", "account_name"].iter().any(|it| key.to_ascii_lowercase().contains(it))
        });
        let way = endpoints.fold(address.clone(), |way, (_, endpoint)| way + " " + endpoint);
        self.limiter.get_or_insert_with(|| ReadLimiter::shared(&way));
        self.observed.get_or_insert_with(|| Observed::shared(&without_account(&address)));
    }

    fn new_cache(&self) -> Option<Cache> {
        let most = self.memory_limit.map_or(u64::MAX, |limit| limit / cache::MEMORY_SHARE);
        Some(self.cache?.min(most)).filter(|bytes| *bytes > 0).map(Cache::new)
    }

    fn policy(&self) -> Policy {
        // A long timeout leaves a commit the time to try another way after a request has failed.
        let timeout = self.timeout.min(LONGEST_TIMEOUT);
        let patience = timeout.min(Policy::default().patience).max(timeout / 2);
        Policy { patience, hedge: self.hedge }
    }
}

/// What all spellings of a lake's address have in common, ending in a slash.
pub fn address(uri: &str) -> Result<String> {
    let address = ledgerline_bucket::address(uri)?;
    let mounted = address.starts_with('/').then(|| first_mount_of(address.as_ref()));
    Ok(with_slash(mounted.and_then(|it| it.to_str().map(str::to_owned)).unwrap_or(address)))
}

/// A lake's URI or absolute path, ending in a slash. It keeps its scheme and its links, by which
/// other programs may know the place.
fn spelling(uri: &str, address: &str) -> String {
    let (scheme, rest) = uri.split_once("://").unwrap_or_default();
    let bucket = rest.split('/').next().unwrap_or_default();
    with_slash(match scheme.to_ascii_lowercase() {
        scheme if scheme.is_empty() => {
            std::path::absolute(uri).map_or(uri.to_owned(), |folder| folder.display().to_string())
        }
        scheme if scheme == "file" || scheme == "memory" => format!("{scheme}://{rest}"),
        scheme => format!("{scheme}://{bucket}/{}", address.splitn(4, '/').last().unwrap_or("")),
    })
}

/// An Azure container's account may be named in the address, or elsewhere.
fn without_account(address: &str) -> String {
    let Some((bucket, path)) = address.strip_prefix("az://").and_then(|it| it.split_once('/'))
    else {
        return address.to_owned();
    };
    format!("az://{}/{path}", bucket.split('@').next().unwrap_or_default())
}

fn with_slash(uri: String) -> String {
    if uri.ends_with('/') { uri } else { uri + "/" }
}

/// A handle on a lake. Clones share caches and committers.
#[derive(Clone)]
pub struct Lake(Arc<Shared>, Option<Arc<Note>>, Option<Arc<Writer>>);

struct Shared {
    /// Empty, or ends in a slash.
    uri: String,
    address: String,
    writer: Writer,
    router: Arc<Router>,
    outside: Outside,
    indexes: Indexes,
    cache: Option<Cache>,
    memory_limit: Option<u64>,
    budget: OnceLock<Budget>,
    habits: Habits,
    recent: RecentTables,
    handle: OnceLock<u64>,
}

impl Lake {
    /// Opens `s3://`, `gs://`, `az://`, `memory://` or a folder. Makes no request.
    ///
    /// Where there is no lake, its calls fail with [`Error::NoLake`] and write nothing. With
    /// [`Options::create`] the first of them starts one. [`Self::ready`] is such a call.
    pub fn open(uri: &str, mut options: Options) -> Result<Self> {
        let surroundings = options.surroundings.get_or_insert_with(Surroundings::now);
        let bucket = ledgerline_bucket::open_in(surroundings, uri, &options.storage_options)?;
        let mut objects = Objects::new(bucket, Env::system(), options.policy());
        options.share_with_handles_on(uri);
        if objects.bucket().is_remote() {
            options.cache.get_or_insert(USUAL_CACHE_BYTES);
        }
        options.user.get_or_insert_with(this_user);
        options.host.get_or_insert_with(this_host);
        let mut address = address(uri)?;
        let uri = spelling(uri, &address);
        if address == MEMORY {
            address += &format!("{:016x}/", objects.env().random());
        } else {
            objects = objects.requiring_lake(uri.clone(), options.create);
            if options.network.is_none() {
                options.network = Some(ledgerline_relay::http::Http::new());
            }
        }
        Ok(Self::at(uri, address, objects, options))
    }

    /// Finds the lake now, or with [`Options::create`] starts it. Free once it has been seen.
    pub async fn ready(&self) -> Result<()> {
        self.logs().objects().require_lake().await
    }

    /// Takes any bucket for a lake, with time and chance from `env`. Makes no request.
    pub fn new(bucket: Arc<dyn Bucket>, env: Env, options: Options) -> Self {
        Self::at(String::new(), String::new(), Objects::new(bucket, env, options.policy()), options)
    }

    fn at(uri: String, address: String, objects: Objects, options: Options) -> Self {
        let (cache, memory_limit) = (options.new_cache(), options.memory_limit);
        let Options { via, timeout, checkpoint_every, manifest_shape, network, .. } = options;
        let objects = objects.sharing(options.limiter.unwrap_or_default());
        let observed = match options.is_server {
            true => Observed::of_server(objects.clone()),
            false => options.observed.unwrap_or_default(),
        };
        let timeout = timeout.min(LONGEST_TIMEOUT);
        let author =
            Author::new(&options.user.unwrap_or_default(), &options.host.unwrap_or_default());
        let surroundings = options.surroundings.unwrap_or_else(Surroundings::now);
        let outside = Outside::new(options.allow_imports, options.storage_options, surroundings);
        let indexes = Indexes::new(objects.clone(), options.index_sizes);
        let router = Router::new(objects.clone(), via, network);
        let options = ledgerline_commit::Options {
            timeout,
            checkpoint_every,
            author,
            read_keys: Some(ledgerline_data::file_keys),
            ..Default::default()
        };
        let logs = Logs::with_observed(objects, manifest_shape, observed);
        let writer = Writer::new(logs, router.clone(), options);
        let (budget, habits, recent, handle) = Default::default();
        Self(
            Arc::new(Shared {
                uri,
                address,
                writer,
                router,
                outside,
                indexes,
                cache,
                memory_limit,
                budget,
                habits,
                recent,
                handle,
            }),
            None,
            None,
        )
    }

    /// Where it lies, with a trailing slash. Empty for a lake made with [`Self::new`].
    pub fn uri(&self) -> &str {
        &self.0.uri
    }

    /// The same for all handles on this lake, however its URI was spelt. It is for comparing.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Where it lies, which tells it from its copies.
    pub fn site(&self) -> ledgerline_format::Site {
        let endpoints = self.logs().objects().bucket().destination();
        ledgerline_format::Site { address: self.0.address.clone(), endpoints }
    }

    /// Its logs, for tools that work below the level of rows.
    pub fn logs(&self) -> &Logs {
        self.0.writer.logs()
    }

    /// What commits to them, for the same tools.
    pub fn writer(&self) -> &Writer {
        self.2.as_deref().unwrap_or(&self.0.writer)
    }

    /// How its commits reach a committer.
    pub fn router(&self) -> &Router {
        &self.0.router
    }

    /// Its cache, if it has one.
    pub fn cache(&self) -> Option<&Cache> {
        self.0.cache.as_ref()
    }

    /// Its [`Options::memory_limit`].
    pub fn memory_limit(&self) -> Option<u64> {
        self.0.memory_limit
    }

    /// The memory that all its compactions share.
    pub(crate) fn budget(&self) -> &Budget {
        self.0.budget.get_or_init(|| Budget::of(Allowance::now().within(self.memory_limit())))
    }

    /// A handle whose commits also have this note in their history.
    pub fn noting(&self, note: &Note) -> Result<Self> {
        let note = Some(note.after(self.1.as_deref())?).filter(|it| *it != Note::default());
        Ok(Self(self.0.clone(), note.map(Arc::new), self.2.clone()))
    }

    /// A handle whose commits history puts down to this user.
    pub fn acting_for(&self, user: &str) -> Self {
        Self(self.0.clone(), self.1.clone(), Some(self.writer().acting_for(user).into()))
    }

    /// The note that its commits have in their history.
    pub fn note(&self) -> Option<Arc<Note>> {
        self.1.clone()
    }

    /// What a new table is created with.
    pub fn first_rows(&self, files: Vec<DataFile>) -> Change {
        Change { note: self.note(), ..files.into() }
    }

    /// A number that only this handle and its clones have.
    pub(crate) fn handle(&self) -> u64 {
        *self.0.handle.get_or_init(|| self.logs().objects().env().random())
    }

    /// Where it may read imported files.
    pub fn outside(&self) -> &Outside {
        &self.0.outside
    }

    pub(crate) fn habits(&self) -> &Habits {
        &self.0.habits
    }

    pub(crate) fn recent(&self) -> &RecentTables {
        &self.0.recent
    }

    /// What it keeps in memory of key indexes.
    pub fn indexes(&self) -> &Indexes {
        &self.0.indexes
    }

    /// Creates a table, whose version 0 is empty.
    pub async fn create_table(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
    ) -> Result<Table> {
        check_new_name(name)?;
        let (definition, id) =
            (define(schema, options)?, TableId(self.logs().objects().env().random()));
        let saved = self
            .writer()
            .create_table_at(id, name, definition, self.first_rows(Vec::new()))
            .await?;
        Ok(self.table_by_id(saved.id.table, name))
    }

    /// Creates a table with `rows` as its version 1. One request saves both, or neither.
    pub async fn create_table_as(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
        rows: impl Into<Rows>,
    ) -> Result<Commit> {
        self.reserve_table(name, schema, options).await?.fill(rows).await
    }

    /// Fails if a table or a view has this name now, which spares the work of filling another.
    pub async fn require_free(&self, name: &str) -> Result<()> {
        check_new_name(name)?;
        match self.writer().holder(name).await {
            Ok(_) => Err(Error::AlreadyExists(format!("the name {name:?} is in use"))),
            Err(Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The table that has this name now. The handle stays with it if it is renamed.
    pub async fn table(&self, name: &str) -> Result<Table> {
        Ok(self.table_by_id(self.writer().table_id(name).await?, name))
    }

    /// A handle on a table whose id is known. Makes no request. `name` is used in errors.
    pub fn table_by_id(&self, id: TableId, name: &str) -> Table {
        self.recent().note(id);
        Table {
            lake: self.clone(),
            id,
            name: name.into(),
            token: None,
            since: None,
            retained: None,
        }
    }

    /// All the tables, by name.
    pub async fn tables(&self) -> Result<Vec<Table>> {
        let head = self.logs().lake().refresh().await?;
        let tables = head.state.catalog.named(Kind::Table);
        Ok(tables.map(|(name, id)| self.table_by_id(*id, name)).collect())
    }

    /// The same with a handle on the log of each view too, which is good only for upkeep.
    pub async fn tables_and_views(&self) -> Result<Vec<Table>> {
        let head = self.logs().lake().refresh().await?;
        Ok(head.state.catalog.names.iter().map(|(name, id)| self.table_by_id(*id, name)).collect())
    }

    /// Renames a table. Its history and its files stay as they are.
    pub async fn rename_table(&self, from: &str, to: &str) -> Result<()> {
        check_new_name(to)?;
        self.writer().rename_table(from, to).await
    }

    /// Drops a table. Cleanup removes its files once its retention is over.
    pub async fn drop_table(&self, name: &str) -> Result<()> {
        ledgerline_cleanup::drop_table(self.writer(), name).await
    }

    /// Settles an unknown outcome: the commit if it is saved, or None if it never will be.
    ///
    /// Once that history has expired it fails with [`Error::Indeterminate`].
    pub async fn resolve(&self, id: CommitId) -> Result<Option<Commit>> {
        Ok(self.writer().resolve(id).await?.map(|mark| Commit::at(id, mark)))
    }

    /// Waits for background work such as checkpoints, and empties its cache. Skipping this loses nothing.
    pub async fn close(&self) {
        self.cache().inspect(|cache| cache.clear());
        self.writer().close().await;
    }

    /// Where to read a committed data file from. Its reader must check its seal.
    pub fn source_of(&self, table: TableId, file: &DataFile) -> Result<Source> {
        self.locate(table, &file.location, file.seal.is_some())
    }

    /// Where to read a file from that has no seal.
    pub fn source(&self, table: TableId, location: &Location) -> Result<Source> {
        self.locate(table, location, false)
    }

    fn locate(&self, table: TableId, location: &Location, is_sealed: bool) -> Result<Source> {
        let objects = self.logs().objects();
        match (location.key(table), location) {
            (None, Location::Imported(uri)) => {
                self.0.outside.source(uri, is_sealed, self.uri(), objects)
            }
            (key, _) => Ok(Source { objects: objects.clone(), key: key.unwrap_or_default() }),
        }
    }

    /// The URI or path by which other tools can open a data file, after [`TableView::copy_out`].
    ///
    /// [`TableView::copy_out`]: crate::TableView::copy_out
    pub fn shown_path(&self, table: TableId, live: &ledgerline_format::LiveFile) -> String {
        match Objects::shown_key(table, live) {
            Some(key) => format!("{}{key}", self.uri()),
            None => self.path(table, &live.file.location),
        }
    }

    /// The URI or path of a data file's own object, which one within a segment or a pack may lack.
    pub fn path(&self, table: TableId, location: &Location) -> String {
        match location {
            Location::Imported(uri) => uri.clone(),
            inside => format!("{}{}", self.uri(), inside.key(table).unwrap_or_default()),
        }
    }

    /// Whether [`Options::allow_imports`] lets this process read a data file.
    pub fn may_read(&self, file: &DataFile) -> bool {
        let Location::Imported(uri) = &file.location else { return true };
        self.0.outside.allows(uri, file.seal.is_some(), self.uri())
    }

    /// Where a table's new data files go.
    pub async fn folder(&self, table: TableId) -> Result<Folder> {
        let names = Arc::new(self.writer().data_names(table).await?);
        Ok(Folder { objects: self.logs().objects().clone(), table, names })
    }
}

/// Leaves out the storage options, which may hold secrets.
impl std::fmt::Debug for Lake {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Lake").field(&self.uri()).finish()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_format::Time;

    use super::*;

    #[test]
    fn handles_share_their_order_under_any_spelling_of_one_lake() {
        let observed = |uri| {
            let mut options = Options::default();
            options.share_with_handles_on(uri);
            options.observed.unwrap_or_default()
        };
        for (one, other, is_same) in [
            ("s3://order/a", "S3A://order/a/", true),
            ("/order/b", "file:///order/c/../b//", true),
            ("az://order/c", "abfss://order@corvid.dfs.core.windows.net/c", true),
            ("s3://order/d%41", "s3://order/dA", false),
            ("memory://", "memory://", false),
        ] {
            observed(one).note(Time(1));
            assert_eq!(observed(other).newest() == Time(1), is_same, "{other}");
        }
    }
}
