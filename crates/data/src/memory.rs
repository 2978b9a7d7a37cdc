//! How much memory the process may have, and how much of that is left.
//!
//! An allocation that fails ends the process, and so does a container's limit. So work that may
//! be large asks here first. The limits are read each time, since a program may change its own.

use std::path::Path;

use arrow::array::RecordBatch;
use datafusion::common::{Result, resources_err};

/// What a user is told of work that does not fit.
pub const TOO_LITTLE: &str = "this needs more memory than the process may have, and cannot spill \
                              the rest to disk: work on fewer rows at a time";

/// Less than this is not worth the asking.
pub const STEP_BYTES: u64 = 16 << 20;
/// For a system that does not say how much it has.
const USUAL_MACHINE: u64 = 16 << 30;
const LARGEST_MARGIN: u64 = 512 << 20;

/// The tightest of the machine's, the container's and the process's limits.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// The most that the process could ever have.
    pub limit: u64,
    /// What it could still be given, less a margin for the work that never asks.
    pub spare: u64,
}

impl Memory {
    /// As it stands.
    pub fn now() -> Self {
        let tighter = |one: Self, other: Self| Self {
            limit: one.limit.min(other.limit),
            spare: one.spare.min(other.spare),
        };
        let all = machine().into_iter().chain(containers()).chain(process());
        all.reduce(tighter).unwrap_or(Self::of(USUAL_MACHINE, 0))
    }

    fn of(limit: u64, used: u64) -> Self {
        Self { limit, spare: limit.saturating_sub(used + (limit / 8).min(LARGEST_MARGIN)) }
    }
}

/// Fails unless so many more bytes can be had.
pub fn check(bytes: u64) -> Result<()> {
    match bytes < STEP_BYTES || bytes <= Memory::now().spare {
        true => Ok(()),
        false => resources_err!("{TOO_LITTLE}"),
    }
}

/// Counts the rows that pass, and checks at every step that there is memory for another.
#[derive(Debug)]
pub struct Gauge {
    copies: u64,
    passed: u64,
}

impl Gauge {
    /// One that also wants room for so many copies of all the rows.
    pub fn for_copies(copies: u64) -> Self {
        Self { copies, passed: 0 }
    }

    /// Fails if the memory is running out.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let sizes = batch.columns().iter().flat_map(|it| it.to_data().get_slice_memory_size());
        let (before, bytes) = (self.passed, sizes.sum::<usize>() as u64);
        self.passed += bytes;
        if self.passed / STEP_BYTES == before / STEP_BYTES {
            return Ok(());
        }
        check(bytes.max(STEP_BYTES) + self.passed * self.copies)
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
