//! How much memory the process may have, and how much of that is left.
//!
//! An allocation that fails ends the process, and so does a container's limit. So work that may
//! be large asks here first. The limits are read each time, since a program may change its own.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use ledgerline_format::{Error, Result};

use crate::invalid;

/// What a user is told of work that does not fit.
pub const TOO_LITTLE: &str = "this needs more memory than the process may have, and cannot spill \
                              the rest to disk: work on fewer rows at a time";

/// Less than this is not worth the asking.
pub const STEP_BYTES: u64 = 16 << 20;
/// For a system that does not say how much it has.
const USUAL_MACHINE: u64 = 16 << 30;
const LARGEST_MARGIN: u64 = 512 << 20;
/// The cache is emptied before less than this is free, or less than a quarter of the limit.
const LARGEST_SPARE: u64 = 2 * LARGEST_MARGIN;
/// DataFusion's usual batch.
pub const BATCH_ROWS: u64 = 8192;
/// What the next step may make of a batch.
const GROWTH: u64 = 3;
/// For the copies of a key's hash that are made as it is sorted, encoded or merged.
const KEY_BYTES: u64 = 64;

static CHOSEN: AtomicU64 = AtomicU64::new(u64::MAX);

/// Has all the work of this process go by a limit, as it would by a container's. Call it first.
pub fn choose_limit(bytes: u64) {
    CHOSEN.store(bytes, Relaxed);
}

/// The tightest of the machine's, the container's and the process's limits.
#[derive(Clone, Copy, Debug)]
struct Memory {
    limit: u64,
    free: u64,
}

impl Memory {
    fn now() -> Self {
        let tighter = |one: Self, other: Self| Self {
            limit: one.limit.min(other.limit),
            free: one.free.min(other.free),
        };
        let all = machine().into_iter().chain(containers()).chain(process());
        all.reduce(tighter).unwrap_or(Self::of(USUAL_MACHINE, 0))
    }

    /// What is free, once the cache has given way if so many more bytes would leave little.
    fn free_for(self, bytes: u64) -> u64 {
        let spare = (self.limit / 4).min(LARGEST_SPARE);
        if bytes.saturating_add(spare) <= self.free || !crate::cache::empty_all() {
            return self.free;
        }
        hand_back_freed();
        Self::now().free
    }

    fn of(limit: u64, used: u64) -> Self {
        Self { limit, free: limit.saturating_sub(used) }
    }
}

/// What one piece of work may take: all that is free, but for a margin for what never asks.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    at_start: Memory,
    /// A lower limit that the user has set, by which work spills.
    chosen: u64,
}

impl Allowance {
    /// For work that starts now.
    pub fn now() -> Self {
        Self { at_start: Memory::now(), chosen: CHOSEN.load(Relaxed) }
    }

    /// The same, with no higher a limit than this.
    pub fn within(self, limit: Option<u64>) -> Self {
        Self { chosen: limit.unwrap_or(u64::MAX).min(self.chosen), ..self }
    }

    /// The most that the process could ever have.
    pub fn limit(self) -> u64 {
        self.at_start.limit.min(self.chosen)
    }

    /// Fails unless so many more bytes can be had.
    pub fn check(self, bytes: u64) -> Result<()> {
        self.check_within(make_room(bytes), bytes)
    }

    fn check_within(self, free: u64, bytes: u64) -> Result<()> {
        // The allocator keeps what earlier work freed, so a process that looks full may still work.
        let margin = (self.at_start.limit / 8).min(LARGEST_MARGIN).min(self.at_start.free / 2);
        if bytes <= free.saturating_sub(margin) { Ok(()) } else { Err(invalid(TOO_LITTLE)) }
    }

    /// Watches rows that pass, and wants room for so many copies of them all.
    pub fn gauge(self, copies: u64) -> Gauge {
        Gauge { allowance: self, copies, passed: 0 }
    }
}

/// Empties the cache if so many more bytes would leave little free. Says how much is free then.
pub(crate) fn make_room(bytes: u64) -> u64 {
    Memory::now().free_for(bytes)
}

/// Fails unless so many bytes can be had at once.
pub fn check(bytes: u64) -> Result<()> {
    if bytes < STEP_BYTES { Ok(()) } else { Allowance::now().check(bytes) }
}

/// Fails unless there is room to commit so many keys, or to read past them.
pub fn check_keys(count: u64) -> Result<()> {
    check(count.saturating_mul(KEY_BYTES))
}

/// Fails unless so many bytes can be set aside, as for a stack. Only the process's own limits count
/// what is never touched.
pub fn check_untouched(bytes: u64) -> Result<()> {
    if process().all(|it| bytes <= it.free) { Ok(()) } else { Err(invalid(TOO_LITTLE)) }
}

/// What a user is told if a temporary file fails.
pub fn cannot_spill(error: impl std::fmt::Display) -> Error {
    let folder = std::env::temp_dir();
    let folder = folder.display();
    invalid(format!("cannot spill to {folder}: {error}. Name a folder with more room in TMPDIR"))
}

/// Has glibc hand each large block back to the system from now on, in the whole process. Batches of
/// very long rows would otherwise leave its heaps with gigabytes of gaps that it does not use again.
#[allow(unsafe_code, reason = "the allocator is C's")]
pub(crate) fn keep_no_large_blocks() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it only changes a setting, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
}

/// Has glibc return to the system the pages that it holds and does not use.
#[allow(unsafe_code, reason = "the allocator is C's")]
fn hand_back_freed() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it touches only free blocks, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Counts the rows that pass, and checks at every step that there is memory for another.
#[derive(Debug)]
pub struct Gauge {
    allowance: Allowance,
    copies: u64,
    passed: u64,
}

impl Gauge {
    /// Fails if the memory is running out.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let sizes = batch.columns().iter().flat_map(|it| it.to_data().get_slice_memory_size());
        let (before, bytes) = (self.passed, sizes.sum::<usize>() as u64);
        self.passed += bytes;
        if self.passed / STEP_BYTES == before / STEP_BYTES {
            return Ok(());
        }
        // Operators gather a full batch of rows and then copy it, which counts if they are long.
        let memory = Memory::now();
        let taken = self.allowance.at_start.free.saturating_sub(memory.free).min(self.passed);
        let gathered = (bytes / batch.num_rows().max(1) as u64 * BATCH_ROWS).min(taken);
        let wanted = (bytes * GROWTH).max(gathered).max(STEP_BYTES) + self.passed * self.copies;
        self.allowance.check_within(memory.free_for(wanted), wanted)
    }
}

fn machine() -> Option<Memory> {
    let text = read("/proc/meminfo");
    let swap = number(&text, "SwapFree:").unwrap_or_default();
    let (total, free) = (number(&text, "MemTotal:")?, number(&text, "MemAvailable:")?);
    Some(Memory::of(total << 10, total.saturating_sub(free + swap) << 10))
}

/// The process's control group and those around it, in either version. Cached files do not count.
fn containers() -> Vec<Memory> {
    let mut found = Vec::new();
    for line in read("/proc/self/cgroup").lines() {
        let (root, group, limit, used) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", group] => ("/sys/fs/cgroup", group, "max", ["anon ", "shmem "]),
            [_, "memory", group] => {
                ("/sys/fs/cgroup/memory", group, "limit_in_bytes", ["total_rss ", "total_shmem "])
            }
            _ => continue,
        };
        found.extend(Path::new(group).ancestors().filter_map(|group| {
            let file = |name| read(&format!("{root}{}/memory.{name}", group.display()));
            let (limit, counts) = (number(&file(limit), "")?, file("stat"));
            Some(Memory::of(limit, used.iter().filter_map(|name| number(&counts, name)).sum()))
        }));
    }
    found
}

fn process() -> impl Iterator<Item = Memory> {
    let limits = read("/proc/self/limits");
    let kinds = [("Max data size", "VmData:"), ("Max address space", "VmSize:")];
    kinds.into_iter().filter_map(move |(limit, used)| {
        Some(Memory::of(number(&limits, limit)?, number(&read("/proc/self/status"), used)? << 10))
    })
}

fn read(path: &str) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

/// The first word after `label`, on the line that starts with it.
fn number(text: &str, label: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}
