//! The pace of cleanup's deletes. S3 counts each key as a write, so they could crowd out commits.
//!
//! A handle begins slowly. If it stays behind, it speeds up until the bucket throttles its writes.

use std::time::Duration;

use ledgerline_format::Result;
use tokio::time::{Instant, sleep_until};

use super::Objects;

const BETWEEN_KEYS_AT_FIRST: Duration = Duration::from_millis(1);
/// The pace doubles each time that it has held deletes back for this long.
const DOUBLES_AFTER: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;
/// After this long with no delete, it begins anew.
const REST: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct DeletePace {
    next: Option<Instant>,
    behind_for: Duration,
}

impl DeletePace {
    /// When so many keys may go.
    fn turn(&mut self, keys: usize, has_room: bool) -> Instant {
        let now = Instant::now();
        let turn = self.next.map_or(now, |next| next.max(now));
        if !has_room || self.next.is_some_and(|next| now > next + REST) {
            self.behind_for = Duration::ZERO;
        }
        let doublings = self.behind_for.div_duration_f64(DOUBLES_AFTER) as u32;
        let takes = BETWEEN_KEYS_AT_FIRST * keys as u32 / (1 << doublings.min(MOST_DOUBLINGS));
        if turn > now {
            self.behind_for += takes;
        }
        self.next = Some(turn + takes);
        turn
    }
}

impl Objects {
    /// As [`Self::delete`], for bulk: all of this handle's together keep to one pace.
    pub async fn delete_slowly(&self, keys: &[String]) -> Result<()> {
        if self.bucket.is_remote() {
            let has_room = self.writes.places.can_spare_one();
            let turn = self.delete_pace.lock().turn(keys.len(), has_room);
            sleep_until(turn).await;
        }
        self.delete(keys).await
    }
}
