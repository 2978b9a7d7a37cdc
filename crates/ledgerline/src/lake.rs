//! A lake: a place in a bucket, and the tables in it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Schema;
use futures::FutureExt;
use futures::future::ready;
use ledgerline_bucket::{Bucket, Env, Objects, Policy, ReadLimiter};
use ledgerline_commit::Writer;
use ledgerline_data::{Cache, CacheOptions, Folder, Memory, Shape, Source, define};
use ledgerline_format::Location;
use ledgerline_keys::Indexes;
use ledgerline_log::{Logs, Observed};
use ledgerline_relay::{Network, Router};
use tokio::runtime::Handle;

use crate::import::Outside;
use crate::stage::Stager;
use crate::{
    Author, Commit, CommitId, Error, Labels, LiveFile, Result, Rows, Table, TableId, TableOptions,
    Via, author,
};

/// As good as for ever, and still safe to add to a clock.
const LONGEST_TIMEOUT: Duration = Duration::from_hours(24 * 365);

/// How to reach a lake. Nothing here bears on the safety of commits.
#[derive(Clone)]
pub struct Options {
    /// Credentials and endpoints, as `object_store` names them. The environment fills in the rest.
    pub storage_options: BTreeMap<String, String>,
    /// The folders or prefixes in which imported files may be read. None allows any.
    ///
    /// Set it in a process whose credentials reach further than those of the lake's writers.
    pub allow_imports: Option<Vec<String>>,
    /// Who its commits say that they are by. If none is given, [`Lake::open`] takes this process's
    /// user and host, and [`Lake::new`] names nobody.
    pub author: Option<Author>,
    /// How commits reach a committer.
    pub via: Via,
    /// How long a commit, or any one request to the bucket, may take.
    pub timeout: Duration,
    /// Whether to send a second copy of a slow request.
    pub hedge: bool,
    /// About how many bytes its statements, writes and compactions may take between them. What
    /// needs more spills to the temporary folder. None is 60% of the machine's memory.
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
    /// What scans and queries keep of data files. If none is given, [`Lake::open`] takes the
    /// process's usual one for a bucket, but none for a folder, which the system caches.
    /// Under a `memory_limit`, that one holds an eighth as much.
    pub cache: Option<Cache>,
    /// Where requests run. Give one if queries have a runtime of their own, which they keep busy.
    pub runtime: Option<Handle>,
}

impl Default for Options {
    fn default() -> Self {
        let commit = ledgerline_commit::Options::default();
        Self {
            storage_options: BTreeMap::new(),
            allow_imports: None,
            author: None,
            via: Via::default(),
            timeout: commit.timeout,
            hedge: Policy::default().hedge,
            memory_limit: None,
            checkpoint_every: commit.checkpoint_every,
            manifest_shape: ledgerline_manifest::Shape::USUAL,
            index_sizes: ledgerline_keys::Sizes::USUAL,
            network: None,
            limiter: None,
            observed: None,
            cache: None,
            runtime: None,
        }
    }
}

impl Options {
    /// Fills in what the handles on one lake share, as [`Lake::open`] does.
    ///
    /// This takes locks of the whole process. One that forks must call it where no fork can begin.
    pub fn share_with_handles_on(&mut self, uri: &str) {
        let address = address(uri);
        self.limiter.get_or_insert_with(|| ReadLimiter::shared(&address));
        self.observed.get_or_insert_with(|| Observed::shared(&address));
        let scheme = uri.split_once("://").map(|(scheme, _)| scheme);
        if self.cache.is_none() && !matches!(scheme, None | Some("file" | "memory")) {
            let bytes = self.memory_limit.map(|limit| limit / 8);
            self.cache = Cache::shared(&CacheOptions { bytes, folder: None }).ok();
        }
    }

    fn policy(&self) -> Policy {
        Policy { patience: self.timeout.min(Policy::default().patience), hedge: self.hedge }
    }
}

/// A lake's URI or absolute path, ending in a slash.
fn address(uri: &str) -> String {
    let folder = std::path::absolute(uri).ok().filter(|_| !uri.contains("://"));
    let uri = folder.map_or_else(|| uri.to_owned(), |folder| folder.display().to_string());
    if uri.ends_with('/') { uri } else { uri + "/" }
}

/// A handle on a lake. Clones share caches and committers.
#[derive(Clone)]
pub struct Lake(Arc<Shared>, Writer);

struct Shared {
    /// Empty, or ends in a slash.
    uri: String,
    router: Arc<Router>,
    outside: Outside,
    indexes: Indexes,
    memory: Memory,
    cache: Option<Cache>,
}

impl Lake {
    /// Opens `s3://`, `gs://`, `az://`, `memory://` or a folder. Makes no request.
    ///
    /// An empty place becomes a lake on the first write.
    pub fn open(uri: &str, mut options: Options) -> Result<Self> {
        let bucket = ledgerline_bucket::open(uri, &options.storage_options)?;
        let objects = Objects::new(bucket, Env::system(), options.policy());
        options.share_with_handles_on(uri);
        options.author.get_or_insert_with(author::of_this_process);
        if options.network.is_none() && !uri.starts_with("memory:") {
            options.network = Some(ledgerline_relay::http::Http::new(objects.clone()));
        }
        Ok(Self::at(address(uri), objects, options))
    }

    /// A lake in any bucket, with time and chance from `env`. Makes no request.
    pub fn new(bucket: Arc<dyn Bucket>, env: Env, options: Options) -> Self {
        Self::at(String::new(), Objects::new(bucket, env, options.policy()), options)
    }

    fn at(uri: String, objects: Objects, options: Options) -> Self {
        let Options { via, timeout, checkpoint_every, manifest_shape, network, cache, .. } =
            options;
        let objects = objects.sharing(options.limiter.unwrap_or_default()).on(options.runtime);
        let observed = options.observed.unwrap_or_default();
        let timeout = timeout.min(LONGEST_TIMEOUT);
        let outside = Outside::new(options.allow_imports, options.storage_options, &objects);
        let indexes = Indexes::new(objects.clone(), options.index_sizes);
        let memory = Memory::new(options.memory_limit);
        let author = options.author.map(Arc::new);
        let router = Router::new(objects.clone(), via, network);
        let options =
            ledgerline_commit::Options { timeout, checkpoint_every, ..Default::default() };
        let logs = Logs::with(objects, manifest_shape, observed, router.proxy());
        let writer = Writer::new(logs, router.clone(), options).signing(author);
        Self(Arc::new(Shared { uri, router, outside, indexes, memory, cache }), writer)
    }

    /// A handle whose commits carry these labels, as do those of its tables and transactions.
    pub fn labelled(&self, labels: &Labels) -> Result<Self> {
        let author = author::labelled(self.writer().author(), labels)?;
        Ok(Self(self.0.clone(), self.writer().signing(author)))
    }

    /// Where it lies, with a trailing slash. Empty for a lake made with [`Self::new`].
    pub fn uri(&self) -> &str {
        &self.0.uri
    }

    /// Its logs, for tools that work below the level of rows.
    pub fn logs(&self) -> &Logs {
        self.1.logs()
    }

    /// What commits to them, for the same tools.
    pub fn writer(&self) -> &Writer {
        &self.1
    }

    /// How its commits reach a committer.
    pub fn router(&self) -> &Router {
        &self.0.router
    }

    /// How its [`Options::memory_limit`] is spent.
    pub fn memory(&self) -> &Memory {
        &self.0.memory
    }

    pub(crate) fn outside(&self) -> &Outside {
        &self.0.outside
    }

    pub(crate) fn indexes(&self) -> &Indexes {
        &self.0.indexes
    }

    pub(crate) fn cache(&self) -> Option<&Cache> {
        self.0.cache.as_ref()
    }

    /// Creates a table, whose version 0 is empty.
    pub async fn create_table(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
    ) -> Result<Table> {
        let saved = self.writer().create_table(name, define(schema, options)?).await?;
        Ok(self.table_opened_as(saved.id.table, name))
    }

    /// Creates a table with `rows` as its version 1. One request saves both, or neither.
    pub async fn create_table_as(
        &self,
        name: &str,
        schema: &Schema,
        options: &TableOptions,
        rows: impl Into<Rows>,
    ) -> Result<Commit> {
        let definition = define(schema, options)?;
        self.require_free(name).await?;
        let table = self.table_by_id(self.writer().reserve_table().await?, name);
        let stager = Stager::new(&table, Some(Shape::new(Arc::new(definition.clone())))).await?;
        let staged = stager.stage(rows.into(), |_, _| Ok(())).await?;
        let rows_added = staged.files.iter().map(|file| file.rows).sum();
        let saved = self.writer().create_table_at(table.id, name, definition, staged.files).await?;
        Ok(Commit { rows_added, ..Commit::at(saved.id, saved.marks[0]) })
    }

    /// Fails if this name is in use now, which spares the work of filling a table.
    pub async fn require_free(&self, name: &str) -> Result<()> {
        match self.writer().named(name).await {
            Ok(_) => Err(Error::AlreadyExists(format!("the name {name:?} is in use"))),
            Err(Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The table that has this name now. Once it is renamed, the handle reads only its past.
    pub async fn table(&self, name: &str) -> Result<Table> {
        Ok(self.table_opened_as(self.writer().table_id(name).await?, name))
    }

    /// The handle that [`Self::table`] gave for this name. Makes no request.
    pub fn table_opened_as(&self, id: TableId, name: &str) -> Table {
        Table { minds_name: true, ..self.table_by_id(id, name) }
    }

    /// A handle that stays with its table whatever that is named. Makes no request.
    /// `name` is used in errors.
    pub fn table_by_id(&self, id: TableId, name: &str) -> Table {
        let (lake, name) = (self.clone(), name.into());
        Table { lake, id, name, minds_name: false, token: None, since: None, merges_schema: false }
    }

    /// All the tables, by name, with handles as from [`Self::table_by_id`].
    pub async fn tables(&self) -> Result<Vec<Table>> {
        let head = self.logs().names().await?;
        Ok(head.state.catalog.tables().map(|(name, id)| self.table_by_id(*id, name)).collect())
    }

    /// Renames a table. Its history and its files stay as they are.
    pub async fn rename_table(&self, from: &str, to: &str) -> Result<()> {
        self.writer().rename_table(from, to).await
    }

    /// Drops a table. It can be undropped until its retention is over, and then cleanup removes it.
    pub async fn drop_table(&self, name: &str) -> Result<()> {
        self.writer().drop_table(name).await
    }

    /// Settles an unknown outcome: the commit if it is saved, or None if it never will be.
    ///
    /// Once that history has expired it fails with [`Error::Indeterminate`].
    pub async fn resolve(&self, id: CommitId) -> Result<Option<Commit>> {
        Ok(self.writer().resolve(id).await?.map(|mark| Commit::at(id, mark)))
    }

    /// Waits for background work such as checkpoints. Skipping this loses nothing.
    pub async fn close(&self) {
        self.writer().close().await;
    }

    /// Where to read a data file from.
    pub fn source(&self, table: TableId, location: &Location) -> Result<Source> {
        let objects = self.logs().objects();
        let key = location.key(table).unwrap_or_default();
        let whole = match location {
            Location::Imported(uri) => {
                return self.0.outside.source(table, uri, self.uri(), objects);
            }
            Location::Own(_) | Location::Foreign { .. } => None,
            Location::Enclosed { content, .. } => {
                Some(ready(Ok((key.clone(), content.clone()))).boxed())
            }
            Location::Carried { name, position } => {
                let file = self.logs().log(table).carried(*name, *position);
                Some(async move { file.read().await }.boxed())
            }
        };
        Ok(Source { objects: objects.clone(), key, whole: whole.map(FutureExt::shared) })
    }

    /// Where to read a file that is none of the lake's from, if [`Options::allow_imports`] lets it.
    pub fn outside_file(&self, uri: &str) -> Result<Source> {
        self.source(TableId(0), &Location::Imported(uri.to_owned()))
    }

    /// The URI or path by which other tools can open a data file, once it is [copied out](Self::copy_out).
    pub fn path(&self, table: TableId, location: &Location) -> String {
        match location {
            Location::Imported(uri) => match self.0.outside.copies.key(table, uri) {
                Some(copy) => format!("{}{copy}", self.uri()),
                None => uri.clone(),
            },
            inside => format!("{}{}", self.uri(), inside.key(table).unwrap_or_default()),
        }
    }

    /// Gives each of these files an object of its own, if only a segment of the log has it so far.
    /// In a backup, also finds the copies of the imported ones.
    pub async fn copy_out(&self, table: TableId, files: &[LiveFile]) -> Result<()> {
        self.0.outside.copies.find(self.logs().objects(), table, files).await?;
        let locations = Vec::from_iter(files.iter().map(|live| &live.file.location));
        self.logs().log(table).copy_out(locations).await
    }

    /// Whether [`Options::allow_imports`] lets this process read a data file.
    pub(crate) fn may_read(&self, location: &Location) -> bool {
        !matches!(location, Location::Imported(uri) if !self.0.outside.allows(uri))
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
