//! Ending a program's runtime.

use std::time::Duration;

use tokio::runtime::Runtime;

/// Joins a runtime's threads, but does not wait long for one that is blocked or computing.
///
/// `shutdown_background` would detach them just as they end, which can crash glibc.
pub fn end_threads(runtime: Runtime) {
    runtime.shutdown_timeout(Duration::from_millis(250));
}
