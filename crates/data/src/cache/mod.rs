//! A bounded cache of the footers and column chunks of data files, in memory and perhaps on disk.
//!
//! Files never change, so an entry is never stale. It is checked before it goes in, and again
//! whenever it comes from disk.

mod disk;

use std::hash::Hash;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_format::{LiveFile, Location, Result, TableId};
use parking_lot::Mutex;
use quick_cache::{Weighter, sync};
use siphasher::sip128::{Hasher128, SipHasher13};

use self::disk::Disk;
use crate::footer::Footer;
use crate::work::on_own_thread;
use crate::{invalid, machine_bytes};

const USUAL_BYTES: u64 = 4 << 30;
const LARGE_ENTRY_BYTES: u64 = 1 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// How much to keep, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CacheOptions {
    /// The most to keep. The default is 4 GiB, and in memory at most an eighth of the machine's.
    pub bytes: Option<u64>,
    /// A folder in which to keep that much. Memory then holds no more than it does by default.
    pub folder: Option<PathBuf>,
}

impl CacheOptions {
    /// [The process's cache](Cache::shared) with these options, unless they are the defaults.
    pub fn shared_if_given(&self) -> Result<Option<Cache>> {
        (*self != Self::default()).then(|| Cache::shared(self)).transpose()
    }
}

/// What has been fetched of data files. Clones share it.
#[derive(Clone)]
pub struct Cache(Arc<Tiers>);

struct Tiers {
    options: CacheOptions,
    /// Made by the first read, so that a process that only writes pays nothing.
    memory: OnceLock<Memory>,
    disk: Option<Disk>,
}

type Memory = sync::Cache<Name, Entry, ByLength>;

/// A hash of all that tells a file, or a range of one, from any other in any lake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Name(u128);

impl Name {
    /// The name of a file, and of its footer. Tables' ids are random.
    pub fn of_file(table: TableId, LiveFile { id, file, .. }: &LiveFile) -> Self {
        match &file.location {
            Location::Imported(uri) => Self::of((table, id, file.bytes, uri)),
            inside => Self::of((table, id, file.bytes, inside.key(table))),
        }
    }

    pub fn of_range(self, range: &std::ops::Range<u64>) -> Self {
        Self::of((self, range))
    }

    fn of(parts: impl Hash) -> Self {
        let mut hasher = SipHasher13::new();
        parts.hash(&mut hasher);
        Self(hasher.finish128().as_u128())
    }
}

#[derive(Clone)]
enum Entry {
    Footer(Arc<Footer>),
    Range(Bytes),
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Name, Entry> for ByLength {
    fn weight(&self, _: &Name, entry: &Entry) -> u64 {
        let bytes = match entry {
            Entry::Footer(footer) => footer.memory_bytes(),
            Entry::Range(bytes) => bytes.len(),
        };
        (bytes + ENTRY_OVERHEAD_BYTES) as u64
    }
}

impl Cache {
    /// An empty one, but for what its folder holds. Fails if the folder cannot be written.
    pub fn new(options: &CacheOptions) -> Result<Self> {
        let disk = options.folder.as_ref().filter(|_| options.bytes != Some(0)).map(|folder| {
            Disk::open(folder, options.bytes.unwrap_or(USUAL_BYTES))
                .map_err(|error| invalid(format!("cannot keep a cache in {folder:?}: {error}")))
        });
        let (options, memory, disk) = (options.clone(), OnceLock::new(), disk.transpose()?);
        Ok(Self(Arc::new(Tiers { options, memory, disk })))
    }

    /// This process's one with these options. With no users, it lasts until another is asked for.
    pub fn shared(options: &CacheOptions) -> Result<Self> {
        static ALL: Mutex<Vec<(u32, Cache)>> = Mutex::new(Vec::new());

        // A forked child must neither use nor drop its parent's, whose locks may be held.
        let (mut all, me) = (ALL.lock(), std::process::id());
        let fits = |cache: &Self| cache.0.options == *options;
        all.retain(|(owner, it)| *owner != me || fits(it) || Arc::strong_count(&it.0) > 1);
        match all.iter().find(|(owner, cache)| *owner == me && fits(cache)) {
            Some((_, cache)) => Ok(cache.clone()),
            None => Self::new(options).inspect(|cache| all.push((me, cache.clone()))),
        }
    }

    fn memory(&self) -> &Memory {
        self.0.memory.get_or_init(|| {
            let bytes = match self.0.options {
                CacheOptions { bytes: Some(bytes), folder: None } => bytes,
                CacheOptions { bytes, .. } => {
                    bytes.into_iter().fold(USUAL_BYTES.min(machine_bytes() / 8), u64::min)
                }
            };
            // This also sets how many shards there are, and an entry must fit in one.
            let entries = (bytes / LARGE_ENTRY_BYTES).clamp(1, 1 << 20);
            Memory::with_weighter(entries as usize, bytes, ByLength)
        })
    }

    /// A file's footer. Of several callers who miss it at once, only one runs `read`.
    pub(crate) async fn footer(
        &self,
        file: Name,
        read: impl Future<Output = Result<Arc<Footer>>>,
    ) -> Result<Arc<Footer>> {
        match self.memory().get_value_or_guard_async(&file).await {
            Ok(Entry::Footer(footer)) => Ok(footer),
            Ok(Entry::Range(_)) => read.await,
            Err(place) => read.await.inspect(|it| drop(place.insert(Entry::Footer(it.clone())))),
        }
    }

    /// A range, if it is in memory.
    pub(crate) fn in_memory(&self, name: Name) -> Option<Bytes> {
        match self.memory().get(&name)? {
            Entry::Range(bytes) => Some(bytes),
            Entry::Footer(_) => None,
        }
    }

    /// Each of these entries, if it is on disk and intact.
    pub(crate) async fn on_disk(&self, names: Vec<Name>) -> Result<Vec<Option<Bytes>>> {
        if self.0.disk.is_none() || names.is_empty() {
            return Ok(vec![None; names.len()]);
        }
        let tiers = self.0.clone();
        let read = move |name| tiers.disk.as_ref()?.read(name);
        on_own_thread(move || Ok(names.into_iter().map(read).collect())).await
    }

    /// `bytes` must be no slice of a longer buffer, which it would keep alive.
    pub(crate) fn keep_in_memory(&self, name: Name, bytes: Bytes) {
        self.memory().insert(name, Entry::Range(bytes));
    }

    /// This blocks.
    pub(crate) fn keep_on_disk(&self, name: Name, bytes: &[u8]) {
        self.0.disk.iter().for_each(|disk| disk.write(name, bytes));
    }

    /// This blocks.
    pub(crate) fn forget(&self, name: Name) {
        self.memory().remove(&name);
        self.0.disk.iter().for_each(|disk| disk.remove(name));
    }
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Cache").finish_non_exhaustive()
    }
}
