//! The handle through which a process commits to a lake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use ledgerline_bucket::{Latency, Objects};
use ledgerline_format::note::Author;
use ledgerline_format::{Answer, FileName, LogId, Request, Result, TableId};
use ledgerline_log::Logs;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::committer::Output;
use crate::overdue::Overdue;
use crate::send::Clients;
use crate::transaction::Turns;
use crate::worker::Workers;
use crate::{Delivery, ReadKeys, Route};

/// A data file's name has a random *origin* and a number. A table remembers which numbers of an origin
/// it has committed until that origin falls silent, so a writer takes a new one after this many.
const NAMES_PER_ORIGIN: u32 = 1 << 16;

/// How to commit.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a commit may take before it is withdrawn.
    pub timeout: Duration,
    /// A checkpoint is due after this many positions.
    pub checkpoint_every: u64,
    /// Whether this process lives long and commits for many others, as a relay does.
    pub is_server: bool,
    /// How long a pack is. It also sets how much a segment carries before any is written.
    pub pack_bytes: u64,
    /// A server offers to open parts (R21) while it coordinates so many transactions at once. With fewer,
    /// that only delays them: see journal/closing-parts.md. A test lowers it, to open parts at any rate.
    pub opens_among: usize,
    /// A server offers to float parts (R26) once it has coordinated so many transactions at once. That
    /// shuts older releases out of their tables, so a lake that has no need of it is spared.
    pub floats_among: usize,
    /// Who history says made this process's own commits.
    pub author: Option<Author>,
    /// How its committers read the keys of appended rows. Without it, the writers that mind those must.
    pub read_keys: Option<ReadKeys>,
}

impl Default for Options {
    fn default() -> Self {
        let (timeout, pack_bytes) = (Duration::from_secs(60), 512 << 10);
        Self {
            timeout,
            checkpoint_every: 32,
            is_server: false,
            opens_among: 8,
            floats_among: 8,
            author: None,
            read_keys: None,
            pack_bytes,
        }
    }
}

/// What this process's committers have done.
#[derive(Debug, Default)]
pub struct Stats {
    /// Positions won.
    pub won: AtomicU64,
    /// Positions lost.
    pub lost: AtomicU64,
    /// Records in the positions won.
    pub records: AtomicU64,
    /// Transactions that it tried to abort.
    pub aborts: AtomicU64,
    /// Times that a floor showed its work to be on trimmed positions.
    pub trimmed: AtomicU64,
    /// Checkpoints recorded.
    pub checkpoints: AtomicU64,
}

/// A table whose last name is forgotten gets a new origin for its next file.
const MOST_NAMED_TABLES: usize = 65_536;

/// Commits to a lake's logs. Clones share everything.
#[derive(Clone, Debug)]
pub struct Writer(pub(crate) Arc<Shared>, Option<Author>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub clients: Clients,
    pub turns: Turns,
    pub workers: Workers,
    pub output: Output,
    /// Whether the bucket refused the last write that it made only in order to read.
    pub was_denied: AtomicBool,
    process: u64,
    logs: Logs,
    route: Arc<dyn Route>,
    options: Options,
    stats: Stats,
    last_names: Mutex<BTreeMap<TableId, FileName>>,
    verdict_wait: Arc<Latency>,
    tasks: TaskTracker,
    pub overdue: Overdue,
    closing: CancellationToken,
}

impl Writer {
    /// Does no I/O.
    pub fn new(logs: Logs, route: Arc<dyn Route>, options: Options) -> Self {
        route.remote().into_iter().for_each(|remote| logs.read_through(remote));
        let shared = Arc::new(Shared {
            clients: Clients::default(),
            turns: Turns::default(),
            workers: Workers::default(),
            output: Output::default(),
            was_denied: AtomicBool::default(),
            process: logs.objects().env().random(),
            logs,
            route,
            options,
            stats: Stats::default(),
            last_names: Mutex::default(),
            verdict_wait: Latency::new(Duration::from_millis(150)),
            tasks: TaskTracker::new(),
            overdue: Overdue::new(),
            closing: CancellationToken::new(),
        });
        Self(shared, None)
    }

    /// The same writer, but history names this user for what it commits.
    pub fn acting_for(&self, user: &str) -> Self {
        let host = self.author().and_then(|it| it.parts()[1]);
        Self(self.0.clone(), Author::new(user, host.unwrap_or_default()))
    }

    /// Whom history names for what it commits.
    pub fn author(&self) -> Option<&Author> {
        self.1.as_ref().or(self.0.options.author.as_ref())
    }

    /// The logs, for reading.
    pub fn logs(&self) -> &Logs {
        &self.0.logs
    }

    /// The bucket.
    pub fn objects(&self) -> &Objects {
        self.0.logs.objects()
    }

    /// How it commits.
    pub fn options(&self) -> &Options {
        &self.0.options
    }

    /// What its committers have done.
    pub fn stats(&self) -> &Stats {
        &self.0.stats
    }

    /// Fails if the lake awaits its upgrade, or needs a later release. In any other lake it reads the
    /// lake log only if this process never has.
    pub async fn require_writable_lake(&self) -> Result<()> {
        let lake = self.logs().lake();
        let state = &lake.recent(Duration::MAX).await?.state;
        if state.awaits_upgrade(lake.id()) && lake.refresh().await?.state.awaits_upgrade(lake.id())
        {
            return Err(ledgerline_format::upgrade::needed());
        }
        state.check_writable()
    }

    /// Makes ready to write to a table, and returns a source of names for its data files.
    ///
    /// Call it before uploading: the route to the committer then warms up during the upload.
    pub async fn data_names(
        &self,
        table: TableId,
    ) -> Result<impl Fn() -> FileName + Clone + Send + Sync + 'static> {
        self.objects().require_upgraded().await?;
        self.route().expect(self, table.into());
        self.objects().prepare_to_stamp().await?;
        let writer = self.clone();
        Ok(move || writer.next_data_name(table))
    }

    /// The numbers of a table's files run on, so that the table can remember them cheaply.
    fn next_data_name(&self, table: TableId) -> FileName {
        let mut last_names = self.0.last_names.lock();
        let (objects, log) = (self.objects(), table.into());
        let name = match last_names.get(&table) {
            Some(&last) if last.number < NAMES_PER_ORIGIN => {
                let stamp = objects.past_fence(log, objects.now_or_later());
                FileName { stamp, number: last.number + 1, ..last }
            }
            _ => objects.upload_name_in(log),
        };
        if last_names.len() >= MOST_NAMED_TABLES {
            last_names.clear();
        }
        last_names.insert(table, name);
        name
    }

    /// Gets one request answered, by its route.
    pub async fn submit(
        &self,
        log: LogId,
        request: Request,
        delivery: &Delivery,
    ) -> Result<Answer> {
        self.objects().require_upgraded().await?;
        self.route().submit(self, log, request, delivery).await
    }

    /// The same, for a request whose sender need not know whether any copy of it has left.
    pub async fn ask(&self, log: LogId, request: Request) -> Result<Answer> {
        self.submit(log, request, &Delivery::default()).await
    }

    /// Starts work that [`Self::close`] waits for.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.0.tasks.spawn(work)
    }

    /// Waits for the checkpoints, notes and work for other writers that are under way.
    ///
    /// Skipping this loses nothing: others finish the work, a little later.
    pub async fn close(&self) {
        self.0.closing.cancel();
        self.0.tasks.close();
        self.0.tasks.wait().await;
    }

    /// Whether [`Self::close`] has been called.
    pub fn is_closing(&self) -> bool {
        self.0.closing.is_cancelled()
    }

    /// Waits until it has.
    pub async fn closing(&self) {
        self.0.closing.cancelled().await;
    }

    pub(crate) fn route(&self) -> &dyn Route {
        &*self.0.route
    }

    /// The random id by which its segments name this process.
    pub(crate) fn process(&self) -> u64 {
        self.0.process
    }

    /// How long parts usually wait for their verdicts, in whichever logs it commits to.
    pub(crate) fn verdict_wait(&self) -> &Latency {
        &self.0.verdict_wait
    }
}
