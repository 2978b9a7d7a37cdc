//! The snapshots on which a Spark stream may have come to rest, whichever history showed them.
//!
//! A stream that plans ahead takes a place that it cannot find for none, and starts again. A history
//! that was made anew, or by another server, may lack the place and still have the rows before it.
//! So each place is noted before it is shown. One that a later history lacks is shown beside it,
//! as a snapshot that cannot be read, and the stream fails there.
//!
//! The notes are numbered edits, in runs. The last of a run holds the sum of all before it, and its
//! key is never deleted. Only once it is there is the rest of the run cleared. So whoever finds it
//! absent has seen every edit, and whoever finds it goes on from its sum alone.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline::{Result, TableView, Time};
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_format::codec;
use ledgerline_format::layout;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::appends::is_young;
use super::history::{self, Operation, Snapshot, SnapshotId};

/// More than a snapshot is ever dated after the appends that follow it.
const MARGIN: Duration = Duration::from_secs(1);
/// So that a long walk gets to its end, even if each request gives up.
const EDITS_PER_SUM: u64 = 64;
/// A power of two. One small object stays for each run.
pub const EDITS_PER_RUN: u64 = 1024;

/// The sum of a table's edits. It is stored too, but only to say where to start looking.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Places {
    edits: u64,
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
    /// In the last of a run, until the next run has ended.
    before: Option<Places>,
    shown: BTreeMap<SnapshotId, Time>,
}

codec::kinds!(b's' => Places, b't' => Edit);

impl Places {
    /// Adds those of a version's history, and gives all.
    pub async fn note(view: &TableView, history: &[Snapshot]) -> Result<Self> {
        let (table, objects) = (view.table().id(), view.table().lake().logs().objects());
        let with_stops = history::with_stops(table, history);
        let appends = with_stops.iter().filter(|it| it.operation == Operation::Append);
        let readable = appends.filter(|it| it.list_key.is_some());
        let places = Vec::from_iter(readable.map(|it| (it.id, it.until.unwrap_or(it.time))));

        let folder = layout::places(table);
        let (sum, key) = (format!("{folder}sum"), |number: u64| format!("{folder}{number}"));
        let get = async |number| objects.get(&key(number), None, Hedging::Normal).await;
        let mut known: Self = objects.read_advice(&sum, Hedging::Normal).await?.unwrap_or_default();
        let (first, nonce) = (known.edits, objects.env().random());
        loop {
            let (next, last) = (known.edits, known.edits | (EDITS_PER_RUN - 1));
            let new = places.iter().filter(|(id, _)| !known.shown.contains_key(id));
            let before = (next == last).then(|| known.clone());
            let own = Edit { nonce, before, shown: new.copied().collect() };
            let found = if own.shown.is_empty() {
                get(next).await?.map(|found| found.bytes)
            } else if let Claim::Lost(found) =
                objects.claim(&key(next), codec::encode(&own), Hedging::Normal).await?
            {
                Some(found)
            } else {
                known.add(own);
                if next == last {
                    // A failure only leaves litter.
                    clear_run(objects, key, last).await.ok();
                }
                None
            };
            let found = match found {
                Some(found) => found,
                None if next == last => break,
                // The number was free. If its run has ended, that may be because it was cleared.
                None => {
                    let Some(found) = get(last).await? else { break };
                    known.edits = last;
                    found.bytes
                }
            };
            // A damaged one is passed over.
            known.add(codec::decode(&found).unwrap_or_default());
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
        if let Some(before) = edit.before {
            *self = before;
        }
        self.edits += 1;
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
        for it in shown.iter_mut().filter(|it| self.hides(it)) {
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

    /// A hash of what they change in how a history is shown, if anything.
    pub fn effect(&self, view: &TableView, history: &[Snapshot]) -> Option<u64> {
        let (_, lost) = self.show(view, history);
        let hidden = history.iter().filter(|it| it.list_key.is_some() && self.hides(it));
        let ids = hidden.map(|it| it.id).chain(lost);
        let bytes = Vec::from_iter(ids.flat_map(u64::to_le_bytes));
        (!bytes.is_empty()).then(|| xxh3_64(&bytes))
    }

    fn hides(&self, snapshot: &Snapshot) -> bool {
        snapshot.has_appends() && Some(snapshot.time) <= self.dropped
    }
}

/// Deletes the other edits of a run that has ended, and empties the last of the run before.
async fn clear_run(objects: &Objects, key: impl Fn(u64) -> String, last: u64) -> Result<()> {
    if let Some(earlier) = last.checked_sub(EDITS_PER_RUN) {
        objects.put(&key(earlier), codec::encode(&Edit::default()), Hedging::Normal).await?;
    }
    objects.delete(&Vec::from_iter((last + 1 - EDITS_PER_RUN..last).map(key))).await
}

/// Whether a stream that started again from this time, or an earlier, would fail at once.
fn is_before(history: &[Snapshot], time: Time) -> bool {
    history.first().is_some_and(|oldest| oldest.list_key.is_none() && time + MARGIN < oldest.time)
}
