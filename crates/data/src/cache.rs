//! One cache in memory, for what never changes and has been checked: footers and column chunks.
//!
//! The handles of a process that ask for the same size share that budget. They share no entries,
//! as each may have other rights. `journal/cache.md` has the reasons.

use std::any::Any;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ledgerline_format::Result;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync};
use tokio::time::{Instant, sleep, timeout};

use crate::memory::{self, Allowance, STEP_BYTES};

/// It takes at most one part in this many of the memory that the process may have.
pub const MEMORY_SHARE: u64 = 4;
/// An entry goes at the first sweep after this, so that erased values leave within the hour.
const LIFE: Duration = Duration::from_mins(55);
const SWEEP_EVERY: Duration = Duration::from_mins(5);
/// How long to wait for another caller's fetch of the same entry. It may be stuck.
const SHARED_FETCH: Duration = Duration::from_secs(1);
/// What an entry takes besides its value.
const ENTRY_BYTES: usize = 256;
const USUAL_ENTRY_BYTES: u64 = 256 << 10;

/// One handle's entries in its process's cache. They go with its last clone.
#[derive(Clone, Debug)]
pub struct Cache(Arc<Owner>);

#[derive(Debug)]
struct Owner {
    bytes: u64,
    /// Joined by the first read, so that a handle which only writes pays nothing.
    member: OnceLock<Option<(u64, Arc<Store>)>>,
    is_swept: AtomicBool,
}

#[derive(Debug)]
struct Store {
    /// The size that was asked for.
    bytes: u64,
    entries: sync::Cache<Key, Entry, ByLength>,
    owners: AtomicU64,
    added_bytes: AtomicU64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    owner: u64,
    name: Arc<str>,
    range: Range<u64>,
}

#[derive(Clone)]
struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: u64,
    made: Instant,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Entry> for ByLength {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        entry.bytes
    }
}

/// A value that the cache can hold.
pub trait Weighed: Clone + Send + Sync + 'static {
    /// About how much memory it keeps alive.
    fn memory_bytes(&self) -> usize;
}

impl Cache {
    /// One of at most so many bytes. It takes no memory until it is used.
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(Owner { bytes, member: OnceLock::new(), is_swept: AtomicBool::default() }))
    }

    /// What was kept under this name and range.
    pub fn get<T: Weighed>(&self, name: &Arc<str>, range: Range<u64>) -> Option<T> {
        let (store, key) = self.key(name, range)?;
        store.entries.get(&key)?.value.downcast_ref().cloned()
    }

    /// Keeps a value, if there is room.
    pub fn keep<T: Weighed>(&self, name: &Arc<str>, range: Range<u64>, value: T) {
        if let Some((store, key)) = self.key(name, range) {
            store.entries.insert(key, store.entry(value));
            self.sweep_later();
        }
    }

    /// What was kept, or else what `fetch` gives. Callers that miss it at once share one fetch.
    pub(crate) async fn get_or_fetch<T: Weighed, U>(
        &self,
        name: &Arc<str>,
        fetch: impl Future<Output = Result<U>>,
        (to_keep, from_kept): (impl FnOnce(&U) -> Option<T>, impl FnOnce(T) -> U),
    ) -> Result<U> {
        let Some((store, key)) = self.key(name, 0..0) else { return fetch.await };
        let place = match timeout(SHARED_FETCH, store.entries.get_value_or_guard_async(&key)).await
        {
            Ok(Ok(entry)) => match entry.value.downcast_ref::<T>() {
                Some(kept) => return Ok(from_kept(kept.clone())),
                None => None,
            },
            Ok(Err(place)) => Some(place),
            Err(_) => None,
        };
        let fetched = fetch.await?;
        if let Some((place, value)) = place.zip(to_keep(&fetched)) {
            drop(place.insert(store.entry(value)));
            self.sweep_later();
        }
        Ok(fetched)
    }

    /// Drops this handle's entries.
    pub fn clear(&self) {
        self.0.drop_older_than(Duration::ZERO);
    }

    /// How much is held by all the handles that share its budget.
    pub fn held_bytes(&self) -> u64 {
        self.0.member.get().and_then(Option::as_ref).map_or(0, |(_, store)| store.entries.weight())
    }

    fn key(&self, name: &Arc<str>, range: Range<u64>) -> Option<(&Store, Key)> {
        let join = || Store::shared(self.0.bytes).map(|it| (it.owners.fetch_add(1, Relaxed), it));
        let (owner, store) = self.0.member.get_or_init(join).as_ref()?;
        Some((store, Key { owner: *owner, name: name.clone(), range }))
    }

    fn sweep_later(&self) {
        if self.0.is_swept.swap(true, SeqCst) {
            return;
        }
        let owner = Arc::downgrade(&self.0);
        tokio::spawn(async move {
            sleep(SWEEP_EVERY).await;
            let Some(owner) = owner.upgrade() else { return };
            owner.is_swept.store(false, SeqCst);
            if owner.drop_older_than(LIFE) {
                Self(owner).sweep_later();
            }
        });
    }
}

impl Owner {
    /// Says whether it has any entries left.
    fn drop_older_than(&self, age: Duration) -> bool {
        let Some(Some((owner, store))) = self.member.get() else { return false };
        let (now, has_more) = (Instant::now(), AtomicBool::new(false));
        store.entries.retain(|key, entry| {
            let is_young = now - entry.made < age;
            has_more.fetch_or(key.owner == *owner && is_young, Relaxed);
            key.owner != *owner || is_young
        });
        has_more.into_inner()
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.drop_older_than(Duration::ZERO);
    }
}

impl Store {
    fn shared(bytes: u64) -> Option<Arc<Self>> {
        let capacity = bytes.min(Allowance::now().limit() / MEMORY_SHARE);
        let mut stores = Process::this().stores.lock();
        stores.retain(|store| store.strong_count() > 0);
        if let Some(store) = stores.iter().filter_map(Weak::upgrade).find(|it| it.bytes == bytes) {
            return Some(store);
        }
        // One shard, as each would have a budget of its own, in which a long chunk may not fit.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(capacity)
            .estimated_items_capacity((capacity / USUAL_ENTRY_BYTES).max(1) as usize)
            .build()
            .ok()?;
        let (hasher, lifecycle, owners, added_bytes) = Default::default();
        let entries = sync::Cache::with_options(options, ByLength, hasher, lifecycle);
        let store = Arc::new(Self { bytes, entries, owners, added_bytes });
        stores.push(Arc::downgrade(&store));
        Some(store)
    }

    fn entry<T: Weighed>(&self, value: T) -> Entry {
        let bytes = (value.memory_bytes() + ENTRY_BYTES) as u64;
        let before = self.added_bytes.fetch_add(bytes, Relaxed);
        if before / STEP_BYTES != before.wrapping_add(bytes) / STEP_BYTES {
            memory::make_room(STEP_BYTES);
        }
        Entry { value: Arc::new(value), bytes, made: Instant::now() }
    }
}

/// The caches of one process. A forked child leaves its parent's alone, as their locks may be held.
struct Process {
    id: u32,
    stores: Mutex<Vec<Weak<Store>>>,
    child: OnceLock<Box<Self>>,
}

impl Process {
    fn this() -> &'static Self {
        static FIRST: OnceLock<Box<Process>> = OnceLock::new();
        let (id, mut next) = (std::process::id(), &FIRST);
        loop {
            let new = || Box::new(Self { id, stores: Mutex::default(), child: OnceLock::new() });
            match next.get_or_init(new) {
                process if process.id == id => return process,
                parent => next = &parent.child,
            }
        }
    }
}

/// Empties all the process's caches. Says whether they held anything.
pub(crate) fn empty_all() -> bool {
    let stores = Vec::from_iter(Process::this().stores.lock().iter().filter_map(Weak::upgrade));
    let held = stores.iter().any(|store| store.entries.weight() > 0);
    stores.iter().for_each(|store| store.entries.retain(|_, _| false));
    held
}

pub(crate) fn make_statics() {
    Process::this();
}
