//! The snapshots on which a Spark stream may have come to rest, whichever history showed them.
//!
//! A stream that plans ahead takes a place that it cannot find for none, and starts again. A history
//! that was made anew, or by another server, may lack the place and still have the rows before it.
//! So each place is noted before it is shown. One that a later history lacks is shown beside it,
//! as a snapshot that cannot be read, and the stream fails there.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline::{Result, TableView, Time};
use ledgerline_bucket::{Claim, Hedging};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::layout;
use serde::{Deserialize, Serialize};

use super::appends::is_young;
use super::history::{self, Operation, Snapshot, SnapshotId};

/// More than a snapshot is ever dated after the appends that follow it.
const MARGIN: Duration = Duration::from_secs(1);
/// So that a long walk gets to its end, even if each request gives up.
const EDITS_PER_SUM: u64 = 64;

/// The sum of a table's edits. It is stored too, but only to say where to start looking.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Places {
    edits: u64,
    /// That of the last edit.
    day: Option<u64>,
    /// Each with a time, after which no append that lies before it was made.
    shown: BTreeMap<SnapshotId, Time>,
    /// The latest of those times among the places that have been dropped.
    dropped: Option<Time>,
}

/// Each is put under its number, if absent, so that none is lost to another server's.
#[derive(Default, Serialize, Deserialize)]
struct Edit {
    /// Or a like edit of long ago would pass for one's own, and so for the last.
    nonce: u64,
    /// The day of the cache that holds the next. None while that has to outlast the cache.
    day: Option<u64>,
    shown: BTreeMap<SnapshotId, Time>,
}

impl Framed for Places {
    const KIND: u8 = b's';
}

impl Framed for Edit {
    const KIND: u8 = b't';
}

impl Places {
    /// Adds those of a version's history, and gives all.
    pub async fn note(view: &TableView, history: &[Snapshot]) -> Result<Self> {
        let (table, objects) = (view.table().id(), view.table().lake().logs().objects());
        let with_stops = history::with_stops(table, history);
        let appends = with_stops.iter().filter(|it| it.operation == Operation::Append);
        let readable = appends.filter(|it| it.list_key.is_some());
        let places = Vec::from_iter(readable.map(|it| (it.id, it.until.unwrap_or(it.time))));
        let day = (!is_young(view)).then(|| layout::cache_day(objects.now()));

        let sum = layout::places(table, None) + "sum";
        let mut known: Self = objects.read_advice(&sum, Hedging::Normal).await?.unwrap_or_default();
        let (first, nonce) = (known.edits, objects.env().random());
        loop {
            let key = format!("{}{}", layout::places(table, known.day), known.edits);
            let new = places.iter().filter(|(id, _)| !known.shown.contains_key(id));
            let own = Edit { nonce, day, shown: new.copied().collect() };
            let found = if own.shown.is_empty() {
                let Some(found) = objects.get(&key, None, Hedging::Normal).await? else { break };
                found.bytes
            } else if let Claim::Lost(found) =
                objects.claim(&key, codec::encode(&own), Hedging::Normal).await?
            {
                found
            } else {
                known.add(own);
                break;
            };
            // A damaged one is passed over.
            known.add(codec::decode(&found).unwrap_or(Edit { day: known.day, ..Edit::default() }));
            if known.edits.is_multiple_of(EDITS_PER_SUM) {
                objects.put(&sum, codec::encode(&known), Hedging::Normal).await?;
            }
        }
        if !is_young(view) {
            known.drop_those_before(history);
        }
        if known.edits > first {
            objects.put(&sum, codec::encode(&known), Hedging::Normal).await?;
        }
        Ok(known)
    }

    fn add(&mut self, edit: Edit) {
        (self.edits, self.day) = (self.edits + 1, edit.day);
        self.shown.extend(edit.shown);
    }

    fn drop_those_before(&mut self, history: &[Snapshot]) {
        let old = self.shown.extract_if(.., |_, time| is_before(history, *time));
        self.dropped = self.dropped.max(old.map(|(_, time)| time).max());
    }

    /// A history as Java clients are shown it, and the places that they are shown beside it.
    ///
    /// Should it go back to places that were dropped, the appends up to those are unknown.
    pub fn show(&self, view: &TableView, history: &[Snapshot]) -> (Vec<Snapshot>, Vec<SnapshotId>) {
        let mut shown = history.to_vec();
        for it in shown.iter_mut().filter(|it| it.has_appends() && Some(it.time) <= self.dropped) {
            it.list_key = None;
        }
        let shown = history::with_guards(&history::with_stops(view.table().id(), &shown));
        let mut lost = self.shown.clone();
        lost.retain(|_, time| !is_before(history, *time));
        for snapshot in &shown {
            lost.remove(&snapshot.id);
        }
        (shown, lost.into_keys().collect())
    }
}

/// Whether a stream that started again from this time, or an earlier, would fail at once.
fn is_before(history: &[Snapshot], time: Time) -> bool {
    history.first().is_some_and(|oldest| oldest.list_key.is_none() && time + MARGIN < oldest.time)
}
