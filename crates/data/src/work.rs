//! Running work beside the caller.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll};

use ledgerline_format::{Error, Result};
use rayon::ThreadPoolBuilder;
use rayon::slice::ParallelSliceMut;
use tokio::task::JoinHandle;

use crate::memory::Allowance;

/// Less work than this costs more to hand to a thread than to do.
pub const INLINE_BYTES: u64 = 256 << 10;
const SORTED_ALONE: usize = 1 << 20;
/// A container may have all of a machine's cores and little of its memory.
const MEMORY_PER_THREAD: u64 = 256 << 20;

/// A task that runs whether or not it is polled, and stops when dropped.
#[derive(Debug)]
pub struct Task<T>(JoinHandle<Result<T>>);

impl<T: Send + 'static> Task<T> {
    /// Starts it.
    pub fn spawn(work: impl Future<Output = Result<T>> + Send + 'static) -> Self {
        Self(tokio::spawn(work))
    }

    /// Whether it has ended.
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        Pin::new(&mut self.0).poll(context).map(|joined| joined.map_err(stopped)?)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn stopped(error: tokio::task::JoinError) -> Error {
    Error::Unavailable(format!("a background task stopped: {error}"))
}

/// Computes on about `bytes` of input without holding up the tasks that commit.
pub async fn compute<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if bytes <= INLINE_BYTES {
        return work();
    }
    tokio::task::spawn_blocking(work).await.map_err(stopped)?
}

/// Sorts, on every core if the items are many. The threads are its own, so that a fork loses none.
pub fn sort_on_all_cores<T: Ord + Send>(items: &mut [T]) {
    let threads = || ThreadPoolBuilder::new().num_threads(parallelism()).build().ok();
    match (items.len() >= SORTED_ALONE).then(threads).flatten() {
        Some(threads) => threads.install(|| items.par_sort_unstable()),
        None => items.sort_unstable(),
    }
}

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic of this thread would only mean that a file is damaged, and become an error.
pub fn is_decoding() -> bool {
    IS_DECODING.get()
}

/// Decodes part of the file at `key`. Decoders may panic on damaged input.
pub fn decode<T, E: std::fmt::Display>(
    key: &str,
    work: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    let before = IS_DECODING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_DECODING.set(before);
    match outcome {
        Ok(result) => result.map_err(|error| Error::corrupt(key, error)),
        Err(_) => Err(Error::corrupt(key, "it cannot be decoded")),
    }
}

/// How many row groups to encode or decode at once. Each holds tens of megabytes.
pub fn parallelism() -> usize {
    static THREADS: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (Allowance::now().limit() / MEMORY_PER_THREAD).min(cores as u64).clamp(4, 32) as usize
    });
    *THREADS
}
