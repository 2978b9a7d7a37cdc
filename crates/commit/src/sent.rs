//! The ids of a call's commits, for a caller who may drop the call before it ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_format::CommitId;
use parking_lot::Mutex;

tokio::task_local! {
    static WATCHER: Sent;
}

/// The commits that some work has sent, and that were not refused. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Sent {
    ids: Arc<Mutex<Vec<CommitId>>>,
    expects_more: Arc<AtomicBool>,
    has_steps: Arc<AtomicBool>,
}

impl Sent {
    /// Runs `work`, and notes each of its commits before any copy of it leaves.
    pub fn watch<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        WATCHER.scope(self.clone(), work)
    }

    /// Shows them, oldest first. The work sends no other until `look` returns.
    pub fn inspect<T>(&self, look: impl FnOnce(&[CommitId]) -> T) -> T {
        look(&self.ids.lock())
    }

    /// Whether the work has more to commit after its present step, so that no id speaks for all of it.
    pub fn expects_more(&self) -> bool {
        self.expects_more.load(Ordering::SeqCst)
    }

    /// Says so of the work that calls this.
    pub fn expect_more(more: bool) {
        let _ = WATCHER.try_with(|sent| sent.expects_more.store(more, Ordering::SeqCst));
    }

    /// Whether the work has begun steps that take effect one by one, and that have no ids.
    pub fn has_steps(&self) -> bool {
        self.has_steps.load(Ordering::SeqCst)
    }

    /// Says so of the work that calls this.
    pub fn begin_steps() {
        let _ = WATCHER.try_with(|sent| {
            let _no_inspection = sent.ids.lock();
            sent.has_steps.store(true, Ordering::SeqCst);
        });
    }

    pub(crate) fn note(id: CommitId) {
        let _ = WATCHER.try_with(|sent| sent.ids.lock().push(id));
    }

    pub(crate) fn forget(id: CommitId) {
        let _ = WATCHER.try_with(|sent| sent.ids.lock().retain(|other| *other != id));
    }
}
