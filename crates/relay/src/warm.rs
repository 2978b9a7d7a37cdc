//! Opening the busy logs when a relay starts, before their writers come.
//!
//! A long log takes several rounds to open, and on a busy table a crowd of commits would wait for that.
//! Only such a log has a hint, which says when it was last checkpointed. In a lake with too many tables
//! to ask for each one's, relays keep a list of the busiest. See journal/work-that-follows-the-tables.md.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Hint, LogId, Result, Time, codec, layout};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Relay;

const LIST: &str = "lake/rosters/busiest";
/// A lake with no more tables than this needs no list.
const MOST_LISTED: usize = 256;
const LIST_EVERY: Duration = Duration::from_secs(60);
const MOST_OPENED: usize = 32;
/// Relays that start together list themselves within this long, and then know which logs are whose.
const SETTLING: Duration = Duration::from_millis(400);

/// The logs that were last found busy come first. Relays overwrite each other's edits freely.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Busiest(Vec<LogId>);

codec::kinds!(b'm' => Busiest);

impl Busiest {
    async fn read(objects: &Objects) -> Result<Self> {
        Ok(objects.read_advice(LIST, Hedging::Prompt).await?.unwrap_or_default())
    }
}

impl Relay {
    /// Has these logs opened by the relays that start later, if the lake has many tables.
    pub async fn list_as_busy(objects: &Objects, logs: &[LogId]) -> Result<()> {
        let Busiest(mut listed) = Busiest::read(objects).await?;
        if logs.iter().all(|log| listed.iter().take(MOST_LISTED / 2).any(|it| it == log)) {
            return Ok(());
        }
        listed.retain(|log| !logs.contains(log));
        let listed = logs.iter().copied().chain(listed).take(MOST_LISTED).collect();
        objects.put(LIST, codec::encode(&Busiest(listed)), Hedging::Idle).await
    }

    /// Opens the busiest of its logs, and from then on keeps them on the list.
    pub(crate) async fn warm_up(&self) -> Infallible {
        while !self.is_ready() {
            sleep(SETTLING / 8).await;
        }
        sleep(SETTLING).await;
        self.reads.open(LogId::Lake).await;
        let objects = self.writer().objects();
        let logs = match self.few_tables() {
            Some(all) => all,
            None => Busiest::read(objects).await.unwrap_or_default().0,
        };
        let looks = logs.into_iter().take(MOST_LISTED).map(|log| async move {
            self.relays.owner(log).await.is_none().then_some(())?;
            Some((Reverse(last_checkpoint(objects, log).await?), log))
        });
        let mut busiest = Vec::from_iter(join_all(looks).await.into_iter().flatten());
        busiest.sort_unstable();
        join_all(busiest.into_iter().take(MOST_OPENED).map(|(_, log)| self.reads.open(log))).await;
        loop {
            sleep(LIST_EVERY).await;
            let mut busiest = self.traffic.busiest();
            busiest.retain(|log| *log != LogId::Lake);
            if !busiest.is_empty() && self.few_tables().is_none() {
                // A failure costs only time, at the next start.
                let _ = Self::list_as_busy(objects, &busiest).await;
            }
        }
    }

    /// The logs of all the tables, unless those are many.
    fn few_tables(&self) -> Option<Vec<LogId>> {
        let lake = self.writer().logs().lake().cached()?;
        let names = &lake.state.catalog.names;
        (names.len() <= MOST_LISTED).then(|| names.values().map(|it| LogId::from(*it)).collect())
    }
}

async fn last_checkpoint(objects: &Objects, log: LogId) -> Option<Time> {
    let (key, start) = (layout::hint(log), 0..Hint::BYTES as u64);
    let found = objects.get(&key, Some(start), Hedging::Idle).await.ok()??;
    Some(codec::decode::<Hint>(&found.bytes).ok()?.checkpoint.root.stamp)
}
