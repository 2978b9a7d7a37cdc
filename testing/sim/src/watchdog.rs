//! A task that spins or blocks stops the simulated clock, so only the real one can catch it.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::{Checker, Report, STACK_BYTES, Violation, run_here};

/// Hundreds of times longer than a seed takes.
const SPINNING: Duration = Duration::from_secs(30);

/// Runs one seed, and fails it if it takes too long. Time spent waiting for a processor does not count.
#[allow(clippy::disallowed_methods, reason = "it needs the real clock")]
pub fn run_watched(seed: u64) -> Report {
    let ((sender, report), (tell, told)) = (mpsc::channel(), mpsc::channel());
    let thread = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        let _ = tell.send(fs::canonicalize("/proc/thread-self/schedstat").unwrap_or_default());
        let _ = sender.send(run_here(seed, false));
    });
    let (statistics, began) = (told.recv().unwrap_or_default(), Instant::now());
    let what = loop {
        let Some(left) = (SPINNING + starved(&statistics)).checked_sub(began.elapsed()) else {
            break format!("it is still running after {SPINNING:?} of real time");
        };
        match report.recv_timeout(left) {
            Ok(report) => return report,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break format!("its thread failed: {thread:?}"),
        }
    };
    Report { violations: vec![Violation { checker: Checker::Progress, what }], ..Report::default() }
}

/// How long a thread has waited for a processor, by Linux's statistics of it.
fn starved(statistics: &Path) -> Duration {
    let text = fs::read_to_string(statistics).unwrap_or_default();
    Duration::from_nanos(text.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0))
}
