//! Threads and an allocator for upkeep, which must keep within a small container's memory.

use std::ffi::{c_int, c_long};

use ledgerline_data::memory::Allowance;
use ledgerline_data::parallelism;
use tokio::runtime::Builder;

/// With this much memory, what threads and the allocator keep does not matter.
const AMPLE_BYTES: u64 = 8 << 30;
/// mimalloc's `mi_option_purge_delay`, which its crate does not name.
const PURGE_DELAY: c_int = 15;
/// By default it keeps what was freed for a second, in which compaction frees hundreds of megabytes.
const PURGE_DELAY_MS: c_long = 10;

#[allow(unsafe_code, reason = "the allocator is C's")]
unsafe extern "C" {
    // SAFETY: it only stores a number, and checks which option that is for.
    safe fn mi_option_set(option: c_int, value: c_long);
}

/// Each thread keeps a stack and pages of its own, so a small process has few.
pub fn builder() -> Builder {
    use mimalloc as _;
    let mut builder = Builder::new_multi_thread();
    if Allowance::now().limit() < AMPLE_BYTES {
        mi_option_set(PURGE_DELAY, PURGE_DELAY_MS);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        builder.worker_threads(parallelism().min(cores)).max_blocking_threads(2 * parallelism());
    }
    builder
}
