//! One report of a table's news for all the subscribers who have got equally far.
//!
//! It is encoded once, and passes once from the table's own relay to each of the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{Result, TableId, Version};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// A report also serves those who were still busy with the last. It must not serve for long: one who
/// is far away would get a segment for each round trip, and fall ever further behind.
const REUSE: Duration = Duration::from_millis(25);

/// The version that subscribers of a table have reached, and whether they are relays. Those wait
/// apart, or two relays that each took the other for the table's own would wait for each other.
pub(super) type Audience = (TableId, Version, bool);

type Awaited = Arc<OnceCell<(Bytes, Instant)>>;

#[derive(Debug, Default)]
pub(super) struct Broadcasts(Mutex<BTreeMap<Audience, Awaited>>);

impl Broadcasts {
    /// One of the audience runs its `report`. If that one fails or leaves, the next does.
    pub async fn join(
        &self,
        audience: Audience,
        report: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let awaited = self.awaited(audience);
        let made =
            awaited.get_or_try_init(|| async { report.await.map(|it| (it, Instant::now())) });
        Ok(made.await?.0.clone())
    }

    fn awaited(&self, audience: Audience) -> Awaited {
        let is_current = |awaited: &Awaited| match awaited.get() {
            Some((_, made)) => made.elapsed() < REUSE,
            None => Arc::strong_count(awaited) > 1,
        };
        let mut all = self.0.lock();
        if !all.get(&audience).is_some_and(is_current) {
            all.retain(|_, awaited| is_current(awaited));
        }
        all.entry(audience).or_default().clone()
    }
}
