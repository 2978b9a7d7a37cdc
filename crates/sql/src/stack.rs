//! Room for DataFusion's recursion.
//!
//! Its optimizer turns a balanced run of ANDs or ORs back into a chain, and not all that walks a
//! chain or a plan watches the stack. So statements are limited in size, and get a stack to match.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use ledgerline_data::memory::Allowance;
use tokio::runtime::Builder;

/// The most ANDs and ORs in a statement.
pub const MOST_CONNECTIVES: usize = 4000;

/// The stack for each thread of a runtime that runs queries. Only what is used takes memory.
pub const STACK_BYTES: usize = 128 << 20;

/// What a thread needs for its stack, which some limits count in full, and for the rows under way.
const THREAD_BYTES: u64 = 4 * STACK_BYTES as u64;

/// A runtime for queries: a thread for each core, if the memory affords that.
pub fn threads() -> Builder {
    let (limit, mut builder) = (Allowance::now().limit(), Builder::new_multi_thread());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    builder.worker_threads(cores.min(threads_within(limit))).thread_stack_size(STACK_BYTES);
    // Those for blocking work get the same stack.
    builder.max_blocking_threads((threads_within(limit) / 2).clamp(2, cores.max(4)));
    builder
}

pub fn threads_within(limit: u64) -> usize {
    (limit / THREAD_BYTES).clamp(2, 1024) as usize
}

/// Runs `work` on a new stack, unless the caller's has room for any statement.
pub fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let mut work = Some(work);
    let grown = || stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, || work.take().map(|it| it()));
    match (catch_unwind(AssertUnwindSafe(grown)), work) {
        (Ok(Some(done)), _) => done,
        // There was no memory for a stack. A commit may be under way, so it goes on without.
        (_, Some(work)) => work(),
        (panic, None) => resume_unwind(panic.err().unwrap_or_else(|| Box::new(()))),
    }
}
