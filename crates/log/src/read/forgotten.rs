//! Searching the lake log for verdicts that its state has forgotten.
//!
//! A search costs a root with every name, and hundreds of segments. An overload leaves many parts that
//! need one, in tables that many read. So all the parts that began in one stretch share it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_format::{
    Checkpoint, GENERATION, Position, Record, Result, TxnId, Undecided, Verdict,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Head, on_own_task};
use crate::Log;

/// Each has up to a minute's verdicts.
const MOST_KEPT: usize = 8;

/// A process's recent searches, the oldest first.
#[derive(Debug, Default)]
pub(crate) struct Searches(Mutex<Vec<Arc<Search>>>);

#[derive(Debug)]
struct Search {
    start: Option<Checkpoint>,
    /// How many floors the log had.
    floors: u64,
    began: Instant,
    /// Held while the log is read.
    found: tokio::sync::Mutex<Found>,
}

/// What some segments just after a checkpoint hold.
#[derive(Debug, Default)]
struct Found {
    verdicts: BTreeMap<TxnId, Vec<Verdict>>,
    /// A part that began before this position gets no verdict in any later segment (R4).
    horizon: Position,
}

impl Searches {
    /// Looks in the only stretch of the lake log that could hold a part's verdict.
    pub async fn verdict_on(
        &self,
        log: &Arc<Log>,
        lake: &Head,
        part: Undecided,
    ) -> Result<Option<Verdict>> {
        let start = match lake.floors.checkpoint() {
            Some(lowest) if lowest.position >= part.since => Some(lowest),
            _ => log.checkpoint_where(lake, |checkpoint| checkpoint.position <= part.since).await?,
        };
        let (search, mut replay) = (self.from(start, lake.floors.count), log.replay(lake, start));
        on_own_task(async move {
            let (mut kept, mut found) = (search.found.lock().await, Found::default());
            if kept.settles(part) {
                return Ok(kept.verdict_on(part));
            }
            while !found.settles(part)
                && let Some(run) = replay.next().await?
            {
                for record in run.segments.into_iter().flat_map(|segment| segment.records) {
                    if let Record::Verdict(verdict, _) = record {
                        found.verdicts.entry(verdict.txn).or_default().push(verdict);
                    }
                }
                found.horizon = replay.state().catalog.horizon();
            }
            *kept = found;
            Ok(kept.verdict_on(part))
        })
        .await
    }

    fn from(&self, start: Option<Checkpoint>, floors: u64) -> Arc<Search> {
        let mut all = self.0.lock();
        all.retain(|it| it.began.elapsed() < GENERATION);
        if let Some(search) = all.iter().find(|it| (it.start, it.floors) == (start, floors)) {
            return search.clone();
        }
        if all.len() >= MOST_KEPT {
            all.remove(0);
        }
        let (began, found) = (Instant::now(), Default::default());
        all.push(Arc::new(Search { start, floors, began, found }));
        all[all.len() - 1].clone()
    }
}

impl Found {
    fn verdict_on(&self, part: Undecided) -> Option<Verdict> {
        self.verdicts.get(&part.txn)?.iter().find(|verdict| verdict.decides(part)).cloned()
    }

    fn settles(&self, part: Undecided) -> bool {
        part.since < self.horizon || self.verdict_on(part).is_some()
    }
}
