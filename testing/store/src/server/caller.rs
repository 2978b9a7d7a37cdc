//! Who is at the other end of a connection.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hyper::upgrade::OnUpgrade;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// Long enough for a client that has only just connected to sign a request.
const STRANGERS_GRACE: Duration = Duration::from_secs(1);

/// Travels with each of a connection's requests.
#[derive(Default)]
pub struct Caller {
    is_known: AtomicBool,
    /// Cancelled at its first request. Before that the connection is new, and not idle.
    pub silence: CancellationToken,
    /// Set if it says that it is another node. It has yet to prove that.
    pub upgrade: Mutex<Option<OnUpgrade>>,
}

impl Caller {
    /// It has shown a key, so its requests are waited for.
    pub fn recognise(&self) {
        self.is_known.store(true, Relaxed);
    }

    /// Returns when a stranger must go, whatever it is in the middle of.
    pub async fn outstays(&self, closing: &CancellationToken) {
        closing.cancelled().await;
        sleep(STRANGERS_GRACE).await;
        if self.is_known.load(Relaxed) {
            std::future::pending().await
        }
    }
}
