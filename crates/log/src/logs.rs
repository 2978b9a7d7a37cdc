//! The handle on all of a lake's logs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, TableId};
use ledgerline_manifest::{Manifests, Shape};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::guard::WIDE_LOOKS;
use crate::read::{Head, Observed};
use crate::{Closer, Log, Remote};

/// A log that nothing has used for this long is forgotten.
const IDLE: Duration = Duration::from_secs(600);

/// A lake's logs. Clones share everything.
#[derive(Clone, Debug)]
pub struct Logs(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub objects: Objects,
    pub manifests: Manifests,
    pub observed: Observed,
    /// The labels read by a process that has not read the lake log.
    pub labels: Mutex<BTreeMap<String, TableId>>,
    pub remote: OnceLock<Arc<dyn Remote>>,
    pub closer: OnceLock<Box<dyn Closer>>,
    wide_looks: Arc<Semaphore>,
    open: Mutex<Open>,
}

#[derive(Debug)]
struct Open {
    logs: BTreeMap<LogId, (Arc<Log>, Instant)>,
    pruned: Instant,
}

impl Logs {
    /// Makes no request. `shape` is how large the pieces of new manifests are.
    pub fn new(objects: Objects, shape: Shape) -> Self {
        Self::with_observed(objects, shape, Observed::default())
    }

    /// One of several handles on a lake, whose writes are to be in order with each other's.
    pub fn with_observed(objects: Objects, shape: Shape, observed: Observed) -> Self {
        Self(Arc::new(Shared {
            manifests: Manifests::with_shape(objects.clone(), shape),
            objects,
            observed,
            labels: Mutex::default(),
            remote: OnceLock::new(),
            closer: OnceLock::new(),
            wide_looks: Arc::new(Semaphore::new(WIDE_LOOKS)),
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

    /// The newest commit that this process has made or read.
    pub fn observed(&self) -> &Observed {
        &self.0.observed
    }

    /// One log. Makes no request.
    pub fn log(&self, id: impl Into<LogId>) -> Arc<Log> {
        let (id, now) = (id.into(), Instant::now());
        let mut open = self.0.open.lock();
        if now - open.pruned > IDLE / 4 {
            open.pruned = now;
            open.logs.retain(|_, (log, used)| Arc::strong_count(log) > 1 || now - *used < IDLE);
        }
        let Shared { objects, observed, wide_looks, .. } = &*self.0;
        let new = || (Log::new(id, objects.clone(), observed.clone(), wide_looks.clone()), now);
        let (log, used) = open.logs.entry(id).or_insert_with(new);
        *used = now;
        log.clone()
    }

    /// Whether this process has a whole head of a log. Makes no request.
    pub fn has_read(&self, id: impl Into<LogId>) -> bool {
        self.0.open.lock().logs.get(&id.into()).is_some_and(|(log, _)| log.cached().is_some())
    }

    /// The newest head that this process has seen of each log. Makes no request.
    pub(crate) fn last_seen(&self) -> BTreeMap<LogId, Arc<Head>> {
        let open = self.0.open.lock();
        open.logs.iter().filter_map(|(id, (log, _))| Some((*id, log.last_seen()?))).collect()
    }

    /// The lake log.
    pub fn lake(&self) -> Arc<Log> {
        self.log(LogId::Lake)
    }
}
