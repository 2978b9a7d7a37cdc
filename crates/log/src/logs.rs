//! The handle on all of a lake's logs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_bucket::{Mirror, Objects};
use ledgerline_format::{LogId, TableId};
use ledgerline_manifest::{Manifests, Shape};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::read::{Files, Observed, RecentFiles};
use crate::{Log, Proxy};

/// A log that nothing has used for this long is forgotten.
const IDLE: Duration = Duration::from_secs(600);

/// A lake's logs. Clones share everything.
#[derive(Clone, Debug)]
pub struct Logs(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub objects: Objects,
    /// The same bucket, for the files of a plan, which a proxy may have.
    pub files: Objects,
    pub proxy: Option<Arc<dyn Proxy>>,
    /// The handle whose heads this one shares.
    beside: Option<Logs>,
    pub manifests: Manifests,
    pub observed: Observed,
    /// The labels read by a process that has not read the lake log.
    pub labels: Mutex<BTreeMap<String, TableId>>,
    /// Only a proxy has any.
    pub recent_files: Arc<OnceLock<Arc<RecentFiles>>>,
    open: Mutex<Open>,
}

#[derive(Debug)]
struct Open {
    logs: BTreeMap<LogId, (Arc<Log>, Instant)>,
    pruned: Instant,
}

impl Shared {
    fn new(
        objects: Objects,
        shape: Shape,
        observed: Observed,
        proxy: Option<Arc<dyn Proxy>>,
    ) -> Self {
        let mirror = proxy.clone().map(|proxy| Arc::new(Files(proxy)) as Arc<dyn Mirror>);
        let files = objects.clone().mirrored(mirror);
        Self {
            manifests: Manifests::with_shape(files.clone(), shape),
            objects,
            files,
            proxy,
            beside: None,
            observed,
            labels: Mutex::default(),
            recent_files: Arc::default(),
            open: Mutex::new(Open { logs: BTreeMap::new(), pruned: Instant::now() }),
        }
    }
}

impl Logs {
    /// Makes no request. `shape` is how large the pieces of new manifests are.
    pub fn new(objects: Objects, shape: Shape) -> Self {
        Self::with(objects, shape, Observed::default(), None)
    }

    /// A handle whose writes are in order with those of the others that have `observed`, and whose
    /// readers ask `proxy` before the bucket.
    pub fn with(
        objects: Objects,
        shape: Shape,
        observed: Observed,
        proxy: Option<Arc<dyn Proxy>>,
    ) -> Self {
        Self(Arc::new(Shared::new(objects, shape, observed, proxy)))
    }

    /// A handle that shares this one's heads and checkpoints, but makes its requests through
    /// `objects`. Neither ever waits for a read of the other's.
    pub fn beside(&self, objects: Objects) -> Self {
        let shared = Shared::new(objects, Shape::USUAL, self.observed().clone(), None);
        let (beside, recent_files) = (Some(self.clone()), self.0.recent_files.clone());
        Self(Arc::new(Shared { beside, recent_files, ..shared }))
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
        let new = || {
            let twin = self.0.beside.as_ref().map(|logs| logs.log(id));
            (Log::new(id, self.objects().clone(), self.0.observed.clone(), twin), now)
        };
        let (log, used) = open.logs.entry(id).or_insert_with(new);
        *used = now;
        log.clone()
    }

    /// The lake log.
    pub fn lake(&self) -> Arc<Log> {
        self.log(LogId::Lake)
    }
}
