//! The metadata that a checkpoint makes needless. The same for a table's log and the lake's.
//!
//! All but the inbox is listed from the beginning. That costs only what is about to go, as little
//! else is so old, and it finishes the work of any cleaner that died.

use std::collections::BTreeSet;

use ledgerline_bucket::Haste;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Change, Checkpoint, Error, FileName, Floor, Hint, LogId, Position, Result, Root, State, Time,
    codec,
};
use ledgerline_log::{Head, View};

use crate::expired::queued;
use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};

const SLOTS_AT_ONCE: usize = 8000;

/// The checkpoint that a log is trimmed up to.
pub struct Retained {
    pub checkpoint: Checkpoint,
    pub root: Root,
}

impl Sweep<'_> {
    pub async fn retained(&self, checkpoint: Option<Checkpoint>) -> Result<Option<Retained>> {
        let Some(checkpoint) = checkpoint else { return Ok(None) };
        let root = self.log.root(checkpoint).await?;
        let root = root.ok_or_else(|| Error::missing(&self.log.root_key(checkpoint)))?;
        Ok(Some(Retained { checkpoint, root }))
    }

    /// Deletes the inbox slots taken between the present floor and the retained checkpoint.
    pub async fn delete_taken_slots(&mut self, head: &Head, retained: &Retained) -> Result<()> {
        let (floor, state) = (head.floors.checkpoint(), &retained.root.state);
        if state.lanes.is_empty() || floor == Some(retained.checkpoint) {
            return Ok(());
        }
        let earlier =
            self.retained(floor).await?.map_or_else(State::default, |floor| floor.root.state);
        let (log, mut doomed) = (self.log.id(), Vec::new());
        for (&lane, &next) in &state.lanes {
            for slot in earlier.next_slot(lane)..next {
                doomed.push((layout::inbox_slot(log, lane, slot), 0));
                if doomed.len() >= SLOTS_AT_ONCE {
                    self.delete(Kind::Metadata, std::mem::take(&mut doomed)).await?;
                }
            }
        }
        self.delete(Kind::Metadata, doomed).await
    }

    /// Raises the floor to a checkpoint that this cleaner's fence named, and deletes what is under it.
    pub async fn trim(
        &mut self,
        head: &Head,
        retained: &Retained,
        pins: &[View],
        is_full: bool,
    ) -> Result<()> {
        let (log, Retained { checkpoint, root }) = (self.log.id(), retained);
        if let Some(floors) = self.raise_floor(head.floors, Floor::At(*checkpoint)).await? {
            let newest = self.log.cached().and_then(|head| head.state.checkpoints.newest());
            let hint = codec::encode(&Hint::new(
                newest.unwrap_or(*checkpoint),
                &head.state.checkpoints,
                floors,
            ));
            self.objects.put(&layout::hint(log), hint, Haste::Idle).await?;
        }
        let is_trimmed =
            |key: &str, _| segment_at(log, key).is_some_and(|at| !head.state.keeps(at));
        let segments = Listing::segments(log, checkpoint.position);
        self.delete_listed(Kind::Metadata, segments, is_trimmed).await?;

        // Whatever later checkpoints and pins use, they either made later or got from this one.
        let mut used = BTreeSet::from_iter(root.manifest.pieces());
        for pin in pins {
            used.extend(
                pin.base.manifest.pieces().chain(pin.base.pin.as_ref().map(|p| p.snapshot)),
            );
        }
        self.delete_older(Area::Checkpoints, checkpoint.root.stamp, &used).await?;

        // No later segment can name a set from before this checkpoint's fence.
        let used = queued(&root.state).flat_map(Change::set_files).collect();
        self.delete_older(Area::Sets, root.state.fence.stamp, &used).await?;

        if is_full {
            // A writer with an old cursor may have filled a slot again.
            let is_taken = |key: &str, _| {
                let lane = number(key, 1).and_then(|lane| lane.try_into().ok());
                lane.zip(number(key, 0))
                    .is_some_and(|(lane, slot)| slot < root.state.next_slot(lane))
            };
            self.delete_listed(Kind::Metadata, Listing::all(log, "inbox/"), is_taken).await?;
        }
        Ok(())
    }

    async fn delete_older(
        &mut self,
        area: Area,
        than: Time,
        used: &BTreeSet<FileName>,
    ) -> Result<()> {
        let log = self.log.id();
        let is_unused =
            |key: &str, _| layout::file_name(log, area, key).is_some_and(|n| !used.contains(&n));
        let listing = Listing::stamped(log, area, Time::default()..than);
        self.delete_listed(Kind::Metadata, listing, is_unused).await
    }
}

/// The position of the segment with this key.
pub fn segment_at(log: LogId, key: &str) -> Option<Position> {
    number(key, 0).filter(|position| layout::segment(log, *position) == key)
}

/// The number that is a part of a key, counting parts from its end.
fn number(key: &str, part: usize) -> Option<u64> {
    key.rsplit('/').nth(part)?.parse().ok()
}
