//! The samples of the segments that the original trimmed before they could be copied.
//!
//! A backup keeps them all, since it may be backed up in turn. One of its floors can stand for any
//! number of the original's, and every reader fetches that. So the samples have an object of their own.

use std::collections::BTreeSet;

use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::lineage::{Sample, SampledFloor};
use ledgerline_format::{Checkpoint, Floor, codec, layout};
use ledgerline_log::{Floors, trimmed};

use super::LogCopy;
use crate::backup::transfer::all;
use crate::{Error, Result};

impl LogCopy {
    /// Whether the original's floors show that it has trimmed other segments than the backup has. The
    /// search ends with those on either side of the backup's last position.
    pub(super) async fn is_contradicted(&self, floors: u64) -> Result<bool> {
        let mut left = 0..floors;
        while !left.is_empty() {
            let number = left.start.midpoint(left.end);
            let (checkpoint, samples) = self.original_floor(number).await?;
            if samples.iter().any(|it| it.contradicts(self.state())) {
                return Ok(true);
            } else if checkpoint.position < self.state().position {
                left.start = number + 1;
            } else {
                left.end = number;
            }
        }
        Ok(false)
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
        let (mut end, mut batch) = (floors, 2);
        while end > 0 {
            let numbers = end.saturating_sub(batch)..end;
            (end, batch) = (numbers.start, 2 * batch);
            for (floor, more) in all(Vec::from_iter(numbers.map(read))).await?.into_iter().flatten()
            {
                if floor.position > known_to {
                    samples.extend(more);
                } else {
                    end = 0;
                }
            }
        }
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
        if samples.is_empty() {
            samples = self.copied_samples(objects, checkpoint).await?.unwrap_or_default();
        }
        Ok((checkpoint, samples))
    }

    async fn copied_samples(
        &self,
        objects: &Objects,
        floor: Checkpoint,
    ) -> Result<Option<BTreeSet<Sample>>> {
        let _turn = self.transfer.pace.turn(1, 0).await;
        let found = objects.read(&layout::samples(self.id, floor), Hedging::Idle).await?;
        Ok(found.and_then(SampledFloor::into_parts).map(|(_, samples)| samples))
    }
}
