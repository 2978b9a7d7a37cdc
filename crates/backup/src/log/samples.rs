//! The samples of the segments that the original trimmed before they could be copied.
//!
//! A backup keeps them all, since it may be backed up in turn. One of its floors can stand for any
//! number of the original's, and every reader fetches that. So the samples have an object of their own.

use std::collections::BTreeSet;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::lineage::{Sample, SampledFloor};
use ledgerline_format::{Checkpoint, Error, Floor, Result, codec, layout};
use ledgerline_log::{Floors, trimmed};

use super::LogCopy;
use crate::transfer::all;

/// What samples say to a log's going on from the backup's.
#[derive(PartialEq, Eq)]
pub enum Evidence {
    For,
    Against,
    /// The floor is an earlier release's, or a repair's.
    Lacking,
}

impl LogCopy {
    /// What the original's floors say to its having trimmed the segments that the backup has. The
    /// search ends with those on either side of the backup's last position.
    pub(super) async fn evidence(&self, floors: u64) -> Result<Evidence> {
        let (mut left, mut is_sampled) = (0..floors, false);
        while !left.is_empty() {
            let number = left.start.midpoint(left.end);
            let (checkpoint, samples) = self.original_floor(number).await?;
            if self.differs_from(&samples).await? {
                return Ok(Evidence::Against);
            } else if checkpoint.position < self.state().position {
                left.start = number + 1;
            } else {
                left.end = number;
                is_sampled = samples.iter().any(|it| it.at().position <= self.state().position);
            }
        }
        Ok(if is_sampled { Evidence::For } else { Evidence::Lacking })
    }

    async fn differs_from(&self, samples: &BTreeSet<Sample>) -> Result<bool> {
        if samples.iter().any(|it| it.contradicts(self.state())) {
            return Ok(true);
        }
        // A repair keeps the times, and a clock may have been set back, so the ids must agree too.
        let Some(last) = samples.iter().map(|it| it.at()).rfind(|it| it.position <= self.saved())
        else {
            return Ok(false);
        };
        let (log, _turn) =
            (self.transfer.copy.logs().log(self.id), self.transfer.pace.turn(1, 0).await);
        let own = log.segment(last.position, Hedging::Idle).await?;
        // Cleanup leaves a segment with no id in a position that it must keep filled.
        Ok(own.is_some_and(|it| it.id != 0 && it.id != last.segment))
    }

    /// Fails if the log that the original has purged did not go on from the backup's. Otherwise it
    /// copies the samples of that log's last segments.
    pub(super) async fn check_purged(&self) -> Result<()> {
        let (key, turn) = (layout::last_samples(self.id), self.transfer.pace.turn(4, 0).await);
        let last = self.transfer.source.objects().read::<SampledFloor>(&key, Hedging::Idle).await?;
        let floors = self.source().floors(self.floors, Hedging::Idle).await?.count;
        drop(turn);
        if self.saved() > 0 {
            let earlier = match self.evidence(floors.saturating_sub(1)).await {
                Err(Error::Expired(_)) => Evidence::Lacking,
                evidence => evidence?,
            };
            let samples = last.clone().map(SampledFloor::into_samples).unwrap_or_default();
            if earlier == Evidence::Against || self.differs_from(&samples).await? {
                return Err(self.diverged());
            }
        }
        match last {
            Some(last) => {
                self.transfer.copy.objects().create(&key, codec::encode(&last)).await.map(drop)
            }
            None => Ok(()),
        }
    }

    /// Copies the samples between the backup's floor and the last of the original's `floors`, which is
    /// at `checkpoint`.
    pub(super) async fn copy_samples(&self, checkpoint: Checkpoint, floors: u64) -> Result<()> {
        let copy = &self.transfer.copy;
        let turn = self.transfer.pace.turn(2, 0).await;
        let own = copy.logs().log(self.id).floors(Floors::default(), Hedging::Idle).await?;
        drop(turn);
        let (mut known_to, mut samples) = (own.last.map_or(0, Floor::position), BTreeSet::new());
        if let Some(Floor::At(staged)) = self.staged.floor
            && let Some(copied) = self.copied_samples(copy.objects(), staged).await?
        {
            (known_to, samples) = (staged.position, copied);
        }
        let read = async |number| match self.original_floor(number).await {
            // Its samples are lost either way, and the rows still need their backup.
            Err(Error::Corrupt { .. }) => Ok(None),
            floor => floor.map(Some),
        };
        // From the newest back, in batches that double.
        let (mut end, mut batch, mut unsampled) = (floors, 2, 0);
        while end > 0 {
            let numbers = end.saturating_sub(batch)..end;
            (end, batch) = (numbers.start, 2 * batch);
            for (floor, more) in all(Vec::from_iter(numbers.map(read))).await?.into_iter().flatten()
            {
                if floor.position > known_to {
                    unsampled = unsampled.max(if more.is_empty() { floor.position } else { 0 });
                    samples.extend(more);
                } else {
                    end = 0;
                }
            }
        }
        // Earlier ones would seem to vouch for the segments that have none.
        samples.retain(|it| it.at().position > unsampled);
        let bytes = codec::encode(&SampledFloor::At { checkpoint, samples });
        let _turn = self.transfer.pace.turn(1, 0).await;
        self.transfer.pace.charge(bytes.len());
        // The first stays, since a rival that comes once the floor is in place gathers none.
        copy.objects().create(&layout::samples(self.id, checkpoint), bytes).await.map(drop)
    }

    async fn original_floor(&self, number: u64) -> Result<(Checkpoint, BTreeSet<Sample>)> {
        let (objects, turn) = (self.transfer.source.objects(), self.transfer.pace.turn(1, 0).await);
        let floor: SampledFloor = objects.read_named(&layout::floor(self.id, number)).await?;
        drop(turn);
        let (checkpoint, mut samples) = floor.into_parts().ok_or_else(trimmed)?;
        samples.extend(self.copied_samples(objects, checkpoint).await?.unwrap_or_default());
        Ok((checkpoint, samples))
    }

    async fn copied_samples(
        &self,
        objects: &Objects,
        floor: Checkpoint,
    ) -> Result<Option<BTreeSet<Sample>>> {
        let _turn = self.transfer.pace.turn(1, 0).await;
        let found = objects.read(&layout::samples(self.id, floor), Hedging::Idle).await?;
        Ok(found.map(SampledFloor::into_samples))
    }
}
