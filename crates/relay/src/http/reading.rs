//! The threads on which a relay serves reads. The system gives them what commits leave over.

use ledgerline_format::{Error, Result};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// On a busy core, such a thread gets a third of the time that another does. With less, first
/// commits were slow on a machine that other programs kept busy.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

pub struct ReadThreads(Option<Runtime>);

impl ReadThreads {
    /// As many as the current runtime has.
    pub fn start() -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(Handle::current().metrics().num_workers());
        // Elsewhere, niceness belongs to the whole process.
        #[cfg(target_os = "linux")]
        builder.on_thread_start(|| _ = rustix::process::nice(NICENESS));
        let runtime = builder.thread_name("reads").enable_all().build();
        let failed = |error| Error::Unavailable(format!("no threads for reads: {error}"));
        Ok(Self(Some(runtime.map_err(failed)?)))
    }

    pub fn handle(&self) -> Option<Handle> {
        self.0.as_ref().map(|runtime| runtime.handle().clone())
    }

    /// The work ends with its caller. None if the threads are stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        AbortOnDropHandle::new(self.0.as_ref()?.spawn(work)).await.ok()
    }
}

impl Drop for ReadThreads {
    /// A runtime's own `drop` blocks, which a task may not.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
