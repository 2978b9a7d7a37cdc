//! The handle on all of a lake's logs.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use ledgerline_bucket::{Latency, Objects};
use ledgerline_format::{Error, FileName, LogId, Result, TableId};
use ledgerline_manifest::{Manifests, Shape};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Log;
use crate::committer::Driver;
use crate::read::Observed;
use crate::relay::{Network, Relays};
use crate::write::{Clients, Turns};

/// A log that nothing has used for this long is forgotten.
const IDLE: Duration = Duration::from_secs(600);

/// How commits reach a committer. This changes their speed, never their safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Via {
    /// A relay when one answers, and otherwise as `Inbox`.
    #[default]
    Auto,
    /// Claim positions from this process, whatever the contention.
    Direct,
    /// Use only the bucket: directly on a quiet table, through its inbox on a busy one.
    Inbox,
    /// Only through a relay.
    Relay,
}

impl FromStr for Via {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "inbox" => Ok(Self::Inbox),
            "relay" => Ok(Self::Relay),
            _ => Err(Error::InvalidInput(format!(
                "via must be auto, direct, inbox or relay, not {text:?}"
            ))),
        }
    }
}

/// How to commit.
#[derive(Clone, Debug)]
pub struct Options {
    /// The way to a committer.
    pub via: Via,
    /// How long a commit may take before it is withdrawn.
    pub timeout: Duration,
    /// A checkpoint is due after this many positions.
    pub checkpoint_every: u64,
    /// How large the parts of new manifests are.
    pub manifest_shape: Shape,
    /// The way to relays. Without one they are never looked for.
    pub network: Option<Arc<dyn Network>>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            via: Via::Auto,
            timeout: Duration::from_secs(60),
            checkpoint_every: 32,
            manifest_shape: Shape::USUAL,
            network: None,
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
    /// Inbox slots written.
    pub posted: AtomicU64,
    /// Inbox slots taken.
    pub swept: AtomicU64,
    /// Transactions that it took from the inbox to drive.
    pub driven: AtomicU64,
    /// Transactions that it tried to abort.
    pub aborts: AtomicU64,
    /// Times that a floor showed its work to be on trimmed positions.
    pub trimmed: AtomicU64,
    /// Checkpoints recorded.
    pub checkpoints: AtomicU64,
}

/// A lake's logs. Clones share everything.
#[derive(Clone, Debug)]
pub struct Logs(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    /// This process, as its segments name it.
    pub id: u64,
    pub objects: Objects,
    pub manifests: Manifests,
    pub options: Options,
    pub relays: Option<Arc<Relays>>,
    pub clients: Clients,
    pub observed: Observed,
    /// The labels read by a process that has not read the lake log.
    pub labels: Mutex<BTreeMap<String, TableId>>,
    /// How long parts wait for their verdicts, in whichever logs this process leads.
    pub verdict_wait: Arc<Latency>,
    pub driver: Arc<Driver>,
    pub turns: Turns,
    pub stats: Stats,
    /// Work that `close` waits for.
    pub tasks: TaskTracker,
    pub closing: CancellationToken,
    open: Mutex<Open>,
}

#[derive(Debug)]
struct Open {
    logs: BTreeMap<LogId, (Arc<Log>, Instant)>,
    pruned: Instant,
}

impl Logs {
    /// Makes no request.
    pub fn new(objects: Objects, options: Options) -> Self {
        let network =
            options.network.clone().filter(|_| matches!(options.via, Via::Auto | Via::Relay));
        let relays = network.map(|network| Relays::new(objects.clone(), network, None));
        Self::with_relays(objects, options, relays)
    }

    pub(crate) fn with_relays(
        objects: Objects,
        options: Options,
        relays: Option<Arc<Relays>>,
    ) -> Self {
        Self(Arc::new(Shared {
            id: objects.env().random(),
            manifests: Manifests::with_shape(objects.clone(), options.manifest_shape),
            objects,
            options,
            relays,
            clients: Clients::default(),
            observed: Observed::default(),
            labels: Mutex::default(),
            verdict_wait: Latency::new(Duration::from_millis(150)),
            driver: Arc::default(),
            turns: Turns::default(),
            stats: Stats::default(),
            tasks: TaskTracker::new(),
            closing: CancellationToken::new(),
            open: Mutex::new(Open { logs: BTreeMap::new(), pruned: Instant::now() }),
        }))
    }

    /// The bucket.
    pub fn objects(&self) -> &Objects {
        &self.0.objects
    }

    /// The tables' manifests.
    pub fn manifests(&self) -> &Manifests {
        &self.0.manifests
    }

    /// What this process's committers have done.
    pub fn stats(&self) -> &Stats {
        &self.0.stats
    }

    /// Whether this process is a relay.
    pub(crate) fn is_relay(&self) -> bool {
        self.0.relays.as_ref().is_some_and(|relays| relays.is_one())
    }

    /// One log. Makes no request.
    pub fn log(&self, id: impl Into<LogId>) -> Arc<Log> {
        let (id, now) = (id.into(), Instant::now());
        let mut open = self.0.open.lock();
        if now - open.pruned > IDLE / 4 {
            open.pruned = now;
            open.logs.retain(|_, (log, used)| Arc::strong_count(log) > 1 || now - *used < IDLE);
        }
        let new = || (Log::new(id, self.objects().clone(), self.0.observed.clone()), now);
        let (log, used) = open.logs.entry(id).or_insert_with(new);
        *used = now;
        log.clone()
    }

    /// The lake log.
    pub fn lake(&self) -> Arc<Log> {
        self.log(LogId::Lake)
    }

    /// Makes ready to write to a table, and returns a source of names for its data files.
    ///
    /// Call it before uploading: the way to the committer then warms up during the upload.
    pub async fn data_names(
        &self,
        table: TableId,
    ) -> Result<impl Fn() -> FileName + Clone + Send + Sync + 'static> {
        match &self.0.relays {
            Some(relays) => relays.announce(table.into()),
            None => self.objects().prepare_to_write().await?,
        }
        self.objects().prepare_to_stamp().await?;
        let log = self.log(table);
        Ok(move || log.next_data_name())
    }

    /// Waits for checkpoints and notes that are under way, and hands over any inbox being swept.
    ///
    /// Skipping this loses nothing: others finish the work, a little later.
    pub async fn close(&self) {
        self.0.closing.cancel();
        self.0.tasks.close();
        self.0.tasks.wait().await;
    }
}
