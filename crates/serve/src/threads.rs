//! Starting and ending runtimes.

use std::cell::Cell;
use std::io;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

const NAP: Duration = Duration::from_micros(500);
/// One caller alone does not cause so many short waits in a row.
const BUSY_AFTER: u8 = 8;

thread_local! {
    static IDLE_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static SHORT_WAITS: Cell<u8> = const { Cell::new(0) };
}

/// Runs `work`, and all that it spawns, on so many threads that do nothing else. They are gone by
/// the time that this future has ended or been dropped.
pub async fn on_own_threads<T: Send + 'static>(
    name: &str,
    threads: usize,
    work: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    let ((give, result), (stop, stopping)) = (oneshot::channel(), oneshot::channel());
    let mut builder =
        if threads > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    builder.worker_threads(threads.max(1)).thread_name(name).enable_all();
    builder.on_thread_park(gather_if_busy).on_thread_unpark(note_waking);
    let run = move || match builder.build() {
        Ok(runtime) => {
            runtime.block_on(async {
                tokio::select! {
                    done = work => drop(give.send(Ok(done))),
                    _ = stopping => {}
                }
            });
            end_threads(runtime);
        }
        Err(error) => drop(give.send(Err(error))),
    };
    let _running = Running(Some((stop, thread::Builder::new().name(name.to_owned()).spawn(run)?)));
    result.await.map_err(|_| io::Error::other("a thread panicked"))?
}

/// A thread that would be woken again at once naps instead, as a network card holds back its interrupts.
/// Each waking costs both it and the waker more than a small call does.
fn gather_if_busy() {
    if SHORT_WAITS.get() >= BUSY_AFTER {
        thread::sleep(NAP);
    }
    IDLE_SINCE.set(Some(Instant::now()));
}

fn note_waking() {
    let was_short = IDLE_SINCE.take().is_some_and(|since| since.elapsed() < NAP * 2);
    SHORT_WAITS.set(if was_short { SHORT_WAITS.get().saturating_add(1) } else { 0 });
}

/// Stops a thread and joins it, when dropped.
struct Running(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// Joins a runtime's threads, but does not wait long for one that is blocked or computing.
///
/// `shutdown_background` would detach them just as they end, which can crash glibc.
pub fn end_threads(runtime: Runtime) {
    runtime.shutdown_timeout(Duration::from_millis(250));
}
