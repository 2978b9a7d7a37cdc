//! Runs a test on many seeds, so that it does not hold by the luck of one.

use std::num::NonZero;
use std::ops::Range;
use std::panic::resume_unwind;
use std::thread;

use parking_lot::Mutex;

/// Runs `work` to its end on a runtime of its own, whose clock is paused.
pub fn simulate<T>(work: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(work)
}

/// Each seed with its result, in order. The seeds are shared out among all the cores.
pub fn on_each_seed<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<(u64, T)> {
    let seeds = Mutex::new(seeds);
    let take = || seeds.lock().next();
    let work = || Vec::from_iter(std::iter::from_fn(take).map(|seed| (seed, run(seed))));
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let mut results = thread::scope(|scope| {
        let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(work)));
        let shares =
            threads.into_iter().map(|it| it.join().unwrap_or_else(|why| resume_unwind(why)));
        Vec::from_iter(shares.flatten())
    });
    results.sort_by_key(|(seed, _)| *seed);
    results
}
