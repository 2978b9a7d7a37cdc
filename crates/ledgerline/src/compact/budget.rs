//! The memory that all of a handle's compactions share, and what one job takes of it.
//!
//! A job is cut to fit: its files, its sort and its threads each follow from the budget. It then
//! waits until that much is free, and asks for no more. So jobs cannot wait for each other in a ring.

use ledgerline_data::memory::Allowance;
use ledgerline_data::parallelism;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::plan::{self, Group};
use super::{Settings, sort, spans};
use crate::{Definition, Result, invalid};

/// Compactions get one part in so many of the process's memory.
const SHARE: u64 = 4;
/// Light merges may take a quarter as much again, so that they never wait for a long rewrite.
const LIGHT_SHARE: u64 = 4;
const LEAST_BYTES: u64 = 64 << 20;
/// A job holds up to four times its target: a file may be twice that long, and is copied once.
const HELD_TARGETS: u64 = 4;
/// With two more parts for its rows under way, a job can always be given what it needs.
const TARGET_SHARE: u64 = HELD_TARGETS + 2;
const SORT_SHARE: u64 = 4;
/// What is under way for each row group that is decoded at once, with one that is being encoded.
const THREAD_BYTES: u64 = 48 << 20;
const LEAST_THREADS: u64 = 2;
const GROUPS_AT_ONCE: u64 = 16;
/// Rows are taken to be at most so many times as long in memory as in their files, or else so many
/// bytes for each value. If they are longer, the number of threads still bounds them.
const DECODED: u64 = 8;
const PERMIT_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub struct Budget {
    bytes: u64,
    free: Semaphore,
    free_for_light: Semaphore,
}

/// What a job may hold, and how it keeps to that.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    bytes: u64,
    /// How many of its groups it writes at once.
    pub groups: usize,
    /// How many row groups each of those decodes at once, and how many it encodes.
    pub threads: usize,
}

/// Memory that is given back when this is dropped.
pub type Grant<'a> = SemaphorePermit<'a>;

fn permits(bytes: u64) -> u32 {
    u32::try_from(bytes.div_ceil(PERMIT_BYTES)).unwrap_or(u32::MAX)
}

impl Budget {
    pub fn of(memory: Allowance) -> Self {
        let bytes = (memory.limit() / SHARE).max(LEAST_BYTES);
        let free = |bytes| Semaphore::new(permits(bytes) as usize);
        Self { bytes, free: free(bytes), free_for_light: free(bytes / LIGHT_SHARE) }
    }

    /// How long files can be, if they should be this long.
    pub fn target_within(&self, bytes: u64) -> u64 {
        bytes.min(self.bytes / TARGET_SHARE)
    }

    /// The memory for one run's sorts, if they may have this much.
    pub(super) fn sort_within(&self, bytes: usize) -> sort::Memory {
        sort::Memory::new((self.bytes / SORT_SHARE).min(bytes as u64) as usize)
    }

    pub(super) fn need(&self, job: &[Group], table: &Definition, settings: &Settings) -> Need {
        let files = job.iter().flatten().map(|live| &live.file);
        let rows = files.map(|file| file.rows).fold(0, u64::saturating_add);
        let stored = job.iter().map(|group| plan::bytes(group)).fold(0, u64::saturating_add);
        let values = rows.saturating_mul(table.fields.len() as u64 + 1);
        let decoded = stored.max(values).saturating_mul(DECODED);

        let written = stored.saturating_mul(2).min(HELD_TARGETS * settings.target_bytes);
        let sorted = if settings.sort_by.is_empty() { 0 } else { settings.sort_memory.bytes() };
        let carried = job.iter().flatten().filter(|live| job.len() > 1 && spans::is_carried(live));
        let fetched = carried.map(|live| live.file.bytes).fold(0, u64::saturating_add);
        let held = written.saturating_add(fetched) + sorted.min(decoded);
        // It leaves room for a second job, which reads while this one uploads.
        let threads = (self.bytes / 2).saturating_sub(held).min(decoded) / THREAD_BYTES;
        let threads = threads.clamp(LEAST_THREADS, parallelism() as u64);
        let under_way = decoded.min(threads * THREAD_BYTES);
        let groups = if under_way == decoded { GROUPS_AT_ONCE } else { threads / LEAST_THREADS };
        let groups = groups.min(job.len().max(1) as u64);
        let threads = (threads / groups).max(LEAST_THREADS) as usize;
        Need { bytes: held + under_way, groups: groups as usize, threads }
    }

    /// Waits in turn.
    pub async fn grant(&self, need: Need, is_light: bool) -> Result<Grant<'_>> {
        let wanted = permits(need.bytes.min(self.bytes));
        if let Ok(grant) = self.free.try_acquire_many(wanted) {
            return Ok(grant);
        }
        let turn = match is_light {
            true => self.free_for_light.acquire_many(wanted.min(permits(self.bytes / LIGHT_SHARE))),
            false => self.free.acquire_many(wanted),
        };
        turn.await.map_err(invalid)
    }
}
