//! Opening the busy logs when a relay starts, before their writers come.
//!
//! A long log takes several rounds to open, and on a busy table a crowd of commits would wait for that.
//! Only such a log has a hint, which says when it was last checkpointed. See journal/thin-clients.md.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Hint, LogId, Time, codec, layout};
use tokio::time::sleep;

use crate::Relay;

const HINTS_AT_ONCE: usize = 128;
const MOST_OPENED: usize = 32;
/// Relays that start together list themselves within this long, and then know which logs are whose.
const SETTLING: Duration = Duration::from_millis(400);

impl Relay {
    /// Costs one get for each of its tables, once.
    pub(crate) async fn warm_up(&self) -> Infallible {
        while !self.is_ready() {
            sleep(SETTLING / 8).await;
        }
        sleep(SETTLING).await;
        self.reads.open(LogId::Lake).await;
        let (lake, objects) = (self.writer().logs().lake().cached(), self.writer().objects());
        let tables = lake.iter().flat_map(|lake| lake.state.catalog.names.values());
        let logs = Vec::from_iter(tables.map(|table| LogId::from(*table)));
        let looks = stream::iter(logs).map(|log| async move {
            self.relays.owner(log).await.is_none().then_some(())?;
            Some((Reverse(last_checkpoint(objects, log).await?), log))
        });
        let found: Vec<_> = looks.buffer_unordered(HINTS_AT_ONCE).collect().await;
        let mut busiest = Vec::from_iter(found.into_iter().flatten());
        busiest.sort_unstable();
        join_all(busiest.into_iter().take(MOST_OPENED).map(|(_, log)| self.reads.open(log))).await;
        std::future::pending().await
    }
}

async fn last_checkpoint(objects: &Objects, log: LogId) -> Option<Time> {
    let (key, start) = (layout::hint(log), 0..Hint::BYTES as u64);
    let found = objects.get(&key, Some(start), Hedging::Idle).await.ok()??;
    Some(codec::decode::<Hint>(&found.bytes).ok()?.checkpoint.root.stamp)
}
