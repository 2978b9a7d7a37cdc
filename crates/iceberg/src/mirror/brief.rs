//! Mirrors for the engines that work on one version, and follow no history.
//!
//! A brief mirror does not say what came between its versions, so no server needs another's. A build
//! is then one round of reads and one of puts, and all who wait share the next.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use ledgerline::{Error, Table, TableId, TableView, Target, Version};
use ledgerline_bucket::Hedging;
use ledgerline_format::{codec, layout};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::build::{self, Lineage};
use super::{Mirrors, Served, stored};
use crate::failure::{Failure, Result};

/// A tool that lists a lake's columns loads every table.
const REMEMBERED: NonZeroUsize = NonZeroUsize::new(2048).unwrap();
/// Each holds a list of its table's files that have dead rows.
const RECENT_VERSIONS: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// Loads that crowd a table begin its builds this far apart. Each build makes four puts.
const BETWEEN_BUILDS: Duration = Duration::from_millis(160);
/// The stored mirror only spares a new server the manifests that have not changed.
const BETWEEN_STORES: Duration = Duration::from_secs(10);
const CALM_COMMITS: u64 = 4;
const NAME: &str = "brief";

#[derive(Default)]
struct Queue {
    /// The newest version that any load has asked for, which serves all who wait.
    wanted: Mutex<Option<TableView>>,
    slot: tokio::sync::Mutex<Slot>,
}

impl Queue {
    /// Gives the newest so far.
    fn want(&self, view: &TableView) -> TableView {
        let mut wanted = self.wanted.lock();
        wanted.take_if(|it| it.version() < view.version());
        wanted.get_or_insert_with(|| view.clone()).clone()
    }
}

#[derive(Default)]
struct Slot {
    served: Option<Served>,
    built: Option<Instant>,
    stored: Option<Instant>,
}

pub struct Briefs {
    latest: Mutex<LruCache<TableId, Arc<Queue>>>,
    recent: Mutex<LruCache<(TableId, Version), Served>>,
}

impl Briefs {
    pub fn new() -> Self {
        Self {
            latest: LruCache::new(REMEMBERED).into(),
            recent: LruCache::new(RECENT_VERSIONS).into(),
        }
    }

    fn recent(&self, table: &Table, version: Version) -> Option<Served> {
        let found = self.recent.lock().get(&(table.id(), version)).cloned();
        found.filter(|served| served.mirror.day >= today(table))
    }

    /// The latest version that was shown briefly, if it is a few commits older than this one.
    pub(super) fn just_before(&self, view: &TableView) -> Option<TableView> {
        let earlier = view.version().saturating_sub(CALM_COMMITS).max(1)..view.version();
        let shown = |version| self.recent(view.table(), version);
        earlier.rev().find_map(shown).map(|served| served.view)
    }

    fn remember(&self, served: Served) -> Served {
        self.recent.lock().put((served.view.table().id(), served.version()), served.clone());
        served
    }
}

fn today(table: &Table) -> u64 {
    layout::cache_day(table.lake().logs().objects().now())
}

impl Mirrors {
    /// The version that was the latest when a request came (P5), or a later one.
    pub async fn brief(self: &Arc<Self>, needed: &TableView) -> Result<Served> {
        let (table, objects) = (needed.table(), needed.table().lake().logs().objects());
        let queue = self.briefs.latest.lock().get_or_insert(table.id(), Arc::default).clone();
        queue.want(needed);
        let (mut slot, has_waited) = match queue.slot.try_lock() {
            Ok(slot) => (slot, false),
            Err(_) => (objects.in_time(async { Ok(queue.slot.lock().await) }).await?, true),
        };
        if slot.served.is_none() {
            slot.served = futures::join!(find(needed), objects.prepare_to_write()).0?;
        }
        let day = today(table);
        let suffices = |it: &Served| it.version() >= needed.version() && it.mirror.day >= day;
        if let Some(served) = slot.served.clone().filter(suffices) {
            return Ok(self.briefs.remember(served));
        }
        if let Some(built) = slot.built.filter(|_| has_waited) {
            sleep_until(built + BETWEEN_BUILDS).await;
        }
        slot.built = Some(Instant::now());
        let view = queue.want(slot.served.as_ref().map_or(needed, Served::view));
        self.add_to_history(&view);
        let served = self.build_briefly(Lineage::Briefly(slot.served.as_ref()), view, day).await?;
        if slot.stored.is_none_or(|stored| stored.elapsed() >= BETWEEN_STORES) {
            slot.stored = Some(Instant::now());
            let (key, objects) = (layout::cache(table.id(), day) + NAME, objects.clone());
            let bytes = codec::encode(&*served.mirror);
            tokio::spawn(async move { objects.put(&key, bytes, Hedging::Idle).await });
        }
        Ok(slot.served.insert(served).clone())
    }

    /// If other engines follow a calm table through this server, they get a snapshot of this version too.
    fn add_to_history(self: &Arc<Self>, view: &TableView) {
        let slot = self.latest.lock().peek(&view.table().id()).cloned();
        let followed = slot.and_then(|slot| Some(slot.try_lock().ok()?.as_ref()?.version()));
        if followed.is_some_and(|last| view.version() <= last + CALM_COMMITS) {
            let (this, view) = (self.clone(), view.clone());
            tokio::spawn(async move { this.latest(&view).await.map(drop) });
        }
    }

    /// A version that was the latest a while ago, as for a query that began then.
    pub async fn brief_at(&self, table: &Table, version: Version) -> Result<Served> {
        if let Some(served) = self.briefs.recent(table, version) {
            return Ok(served);
        }
        let queue = self.briefs.latest.lock().get_or_insert(table.id(), Arc::default).clone();
        let objects = table.lake().logs().objects();
        let other = objects.in_time(async { Ok(queue.slot.lock().await.served.clone()) }).await?;
        if let Some(same) =
            other.clone().filter(|it| it.version() == version && it.mirror.day >= today(table))
        {
            return Ok(same);
        }
        let view = table.view(Target::Version(version)).await?;
        let revision = view.definition().revision;
        let other = other.filter(|it| it.view.definition().revision == revision);
        let lineage = other.as_ref().map_or(Lineage::Briefly(None), Lineage::Beside);
        self.build_briefly(lineage, view, today(table)).await
    }

    async fn build_briefly(
        &self,
        lineage: Lineage<'_>,
        view: TableView,
        day: u64,
    ) -> Result<Served> {
        view.table().lake().logs().objects().prepare_to_write().await?;
        let view = view.cached();
        let build = |lineage| build::mirror(lineage, &view, day, &self.stored_ids);
        let mirror = match build(lineage).await {
            // Cleanup has taken the other version.
            Err(Failure::Lake(Error::Expired(_))) => build(Lineage::Briefly(None)).await?,
            result => result?,
        };
        Ok(self.briefs.remember(Served::new(mirror, view)))
    }
}

/// The mirror that some server has stored today.
async fn find(latest: &TableView) -> Result<Option<Served>> {
    let table = latest.table();
    let Some(mirror) = stored(table, today(table), NAME).await? else { return Ok(None) };
    let view = match mirror.version == latest.version() {
        true => Ok(latest.clone()),
        false => table.view(Target::Version(mirror.version)).await,
    };
    match view {
        Ok(view) => Ok((view.timestamp() == mirror.time).then(|| Served::new(mirror, view))),
        Err(Error::Expired(_) | Error::NotFound(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
