//! How a lake's `memory_limit` is spent.
//!
//! Half of it is a pool, from which sorts, groups and joins reserve what they hold, and spill when
//! they are refused. The rest is for rows on their way from and to the bucket. Those are not
//! counted: the limit sets how many are under way.

use std::fmt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use datafusion::common::resources_err;
use datafusion::error::Result as Outcome;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use ledgerline_format::Result;

use crate::invalid;

/// A few batches of wide rows take this much.
const LEAST_LIMIT: u64 = 32 << 20;
/// What each thread of a statement needs, to work in pieces that are worth its while.
const THREAD_BYTES: u64 = 128 << 20;
const FEW_BATCHES_BYTES: usize = 16 << 20;
/// Left to itself, a sort that has spilled takes the whole pool to merge all its runs at once.
const RUNS_MERGED_AT_ONCE: usize = 8;
/// For a system that does not say how much it has.
const USUAL_MACHINE: u64 = 8 << 30;

/// The memory of one handle on a lake, which its statements and compactions share.
#[derive(Debug, Default)]
pub struct Memory {
    limit: OnceLock<u64>,
    pool: OnceLock<Arc<dyn MemoryPool>>,
}

impl Memory {
    /// Without a limit, it takes 60% of the machine's. A limit under 32 MiB counts as that.
    pub fn new(limit: Option<u64>) -> Self {
        let limit = limit.map_or_else(OnceLock::new, |bytes| bytes.max(LEAST_LIMIT).into());
        Self { limit, pool: OnceLock::new() }
    }

    /// The limit, in bytes.
    pub fn limit(&self) -> u64 {
        *self.limit.get_or_init(|| (machine_bytes() / 5 * 3).max(LEAST_LIMIT))
    }

    /// How many threads it affords a statement. There may be fewer cores.
    pub fn threads(&self) -> usize {
        (self.limit() / THREAD_BYTES).clamp(2, 1024) as usize
    }

    /// How much one scan may hold of rows that nobody has asked for yet.
    pub fn read_ahead_bytes(&self) -> u64 {
        self.limit() / 8
    }

    /// How much one write may hold of rows that are not in the bucket yet.
    pub fn write_behind_bytes(&self) -> u64 {
        self.limit() / 4
    }

    /// Where DataFusion's operators reserve their memory, and spill to the temporary folder.
    pub fn runtime(&self) -> Result<Arc<RuntimeEnv>> {
        let size = usize::try_from(self.limit() / 2).unwrap_or(usize::MAX);
        let pool = self.pool.get_or_init(|| Arc::new(Pool { size, ..Pool::default() }));
        let builder = RuntimeEnvBuilder::new().with_memory_pool(pool.clone());
        let disk = DiskManagerBuilder::default().with_max_temp_directory_size(u64::MAX);
        let disk = disk.with_max_spill_merge_fan_in(RUNS_MERGED_AT_ONCE);
        builder.with_disk_manager_builder(disk).build_arc().map_err(invalid)
    }
}

/// The machine's memory, or its container's limit if that is lower.
pub fn machine_bytes() -> u64 {
    let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
    let (memory, groups) = (read("/proc/meminfo"), read("/proc/self/cgroup"));
    let total = memory.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"));
    let total = total.and_then(|kilobytes| kilobytes.trim().parse::<u64>().ok());
    let group = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/");
    let files = std::path::Path::new(group).ancestors();
    let files = files.map(|group| format!("/sys/fs/cgroup{}/memory.max", group.display()));
    let files = files.chain(["/sys/fs/cgroup/memory/memory.limit_in_bytes".to_owned()]);
    let limits = files.filter_map(|file| read(&file).trim().parse().ok());
    limits.fold(total.map_or(USUAL_MACHINE, |kilobytes| kilobytes << 10), u64::min)
}

/// First come, first served, until it is half full. From then on an operator that can spill gets
/// only its share of a half, so that one which came late, or which cannot spill, still finds room.
///
/// An operator that is refused its first batch, or the few that it merges, has nothing to spill and
/// can only fail. So those are granted even if the pool is full.
#[derive(Debug, Default)]
struct Pool {
    size: usize,
    used: AtomicUsize,
    spillers: AtomicUsize,
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "memory_limit"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.spillers.fetch_add(consumer.can_spill().into(), Relaxed);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.spillers.fetch_sub(consumer.can_spill().into(), Relaxed);
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.used.fetch_add(more, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.used.fetch_sub(less, Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Outcome<()> {
        let (consumer, held) = (reservation.consumer(), reservation.size());
        let (half, wanted) = (self.size / 2, held.saturating_add(more));
        let most = match consumer.can_spill() {
            true if held == 0 => usize::MAX,
            true if wanted > half / self.spillers.load(Relaxed).max(1) => half,
            false if wanted <= FEW_BATCHES_BYTES => usize::MAX,
            _ => self.size,
        };
        let grown = |used: usize| used.checked_add(more).filter(|used| *used <= most);
        match self.used.try_update(Relaxed, Relaxed, grown) {
            Ok(_) => Ok(()),
            Err(_) => resources_err!("{}", consumer.name()),
        }
    }

    fn reserved(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.size)
    }
}
