//! How a maintainer that may not write, and so cannot report that, has the relays report it.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_format::codec;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Call, Relays, Reply};

const PATIENCE: Duration = Duration::from_secs(3);
/// Such a maintainer says so again in half this time.
const REMEMBERED: Duration = Duration::from_secs(30);

/// When a relay was last told.
#[derive(Debug, Default)]
pub struct Refusals(Mutex<Option<Instant>>);

impl Refusals {
    pub(crate) fn note(&self) -> Reply {
        *self.0.lock() = Some(Instant::now());
        Reply::Ready
    }

    /// Whether a maintainer has lately said that the bucket refuses its writes.
    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < REMEMBERED)
    }
}

impl Relays {
    pub(crate) async fn tell_of_refusal(&self) {
        let Ok(roster) = self.read_roster().await else { return };
        let call = codec::encode(&Call::MaintainerRefused);
        let calls = roster.relays.iter().map(|it| self.network.call_as_reader(it, call.clone()));
        let _ = timeout(PATIENCE, join_all(Vec::from_iter(calls))).await;
    }
}
