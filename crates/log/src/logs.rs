//! The handle on all of a lake's logs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use ledgerline_bucket::Objects;
use ledgerline_format::{LogId, NamedPin, TableId};
use ledgerline_manifest::{Manifests, Shape};
use parking_lot::{Mutex, MutexGuard};

use crate::guard::WideLooks;
use crate::open::Open;
use crate::read::{Head, Observed, Searches};
use crate::{Log, Remote};

const MOST_GUESSES: usize = 131_072;

/// A lake's logs. Clones share everything.
#[derive(Clone, Debug)]
pub struct Logs(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub objects: Objects,
    pub manifests: Manifests,
    pub observed: Observed,
    /// The labels read by a process that has not read the lake log.
    labels: Mutex<BTreeMap<String, TableId>>,
    /// The last pin that was looked up, with its name.
    pub last_pin: Mutex<Option<(String, NamedPin)>>,
    pub remote: OnceLock<Arc<dyn Remote>>,
    pub searches: Searches,
    wide_looks: Arc<WideLooks>,
    open: Mutex<Open>,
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
            last_pin: Mutex::default(),
            remote: OnceLock::new(),
            searches: Searches::default(),
            wide_looks: Arc::new(WideLooks::new()),
            open: Mutex::new(Open::new()),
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
        let (id, Shared { objects, observed, wide_looks, open, .. }) = (id.into(), &*self.0);
        open.lock()
            .get_or(id, || Log::new(id, objects.clone(), observed.clone(), wide_looks.clone()))
    }

    /// Whether this process has a whole head of a log. Makes no request.
    pub fn has_read(&self, id: impl Into<LogId>) -> bool {
        self.0.open.lock().peek(id.into()).is_some_and(|log| log.cached().is_some())
    }

    /// The newest head that this process has seen of each log. Makes no request.
    pub(crate) fn last_seen(&self) -> BTreeMap<LogId, Arc<Head>> {
        let open = self.0.open.lock();
        open.iter().filter_map(|log| Some((log.id, log.last_seen()?))).collect()
    }

    /// The guesses at what names stand for. They are all forgotten once there are too many.
    pub(crate) fn guesses(&self) -> MutexGuard<'_, BTreeMap<String, TableId>> {
        let mut guesses = self.0.labels.lock();
        if guesses.len() > MOST_GUESSES {
            guesses.clear();
        }
        guesses
    }

    /// The lake log.
    pub fn lake(&self) -> Arc<Log> {
        self.log(LogId::Lake)
    }
}
