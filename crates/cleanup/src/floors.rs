//! What a log's floors say of the segments under them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::lineage::{SampledFloor, Sampler};
use ledgerline_format::{Checkpoint, Error, Floor, Position, Result, codec, layout};
use ledgerline_log::{Floors, Head, Log, Logs};

use crate::listing::Listing;

const FLOORS_AT_ONCE: usize = 32;
const SEGMENTS_AT_ONCE: usize = 64;

/// What to store as the floor after `known`. If nobody has published that floor by then, none of these
/// segments had been trimmed when it was read (R1).
pub async fn sample(
    objects: &Objects,
    log: &Log,
    known: Floors,
    floor: Floor,
) -> Result<SampledFloor> {
    let Floor::At(checkpoint) = floor else { return Ok(SampledFloor::Gone) };
    let mut sampler = read_samples(log, known, checkpoint.position).await?;
    if let Some(more) = sampler.take_overflow() {
        keep_apart(objects, log, known, &layout::samples(log.id(), checkpoint), &more).await?;
    }
    Ok(sampler.floor_at(checkpoint))
}

/// Keeps samples of a log that is about to be purged.
pub async fn keep_last_samples(objects: &Objects, log: &Log, head: &Head) -> Result<()> {
    let samples = read_samples(log, head.floors, head.state.position).await?.all();
    keep_apart(objects, log, head.floors, &layout::last_samples(log.id()), &samples).await
}

/// Under a later floor than `known`, the samples may be of paused writers' strays (R1).
async fn keep_apart(
    objects: &Objects,
    log: &Log,
    known: Floors,
    key: &str,
    samples: &SampledFloor,
) -> Result<()> {
    if log.floors(known, Hedging::Normal).await?.count == known.count {
        objects.create(key, codec::encode(samples)).await?;
    }
    Ok(())
}

async fn read_samples(log: &Log, known: Floors, through: Position) -> Result<Sampler> {
    let read = async |position| match log.segment(position, Hedging::Idle).await {
        // Damage to what has expired holds up no cleanup.
        Err(Error::Corrupt { .. }) => Ok(None),
        segment => segment,
    };
    let positions = known.last.map_or(0, Floor::position).saturating_add(1)..=through;
    let mut segments = stream::iter(positions).map(read).buffered(SEGMENTS_AT_ONCE);
    let mut sampler = Sampler::default();
    while let Some(segment) = segments.try_next().await? {
        segment.iter().for_each(|it| sampler.add(it));
    }
    Ok(sampler)
}

/// Fails unless every floor is there, and the log is whole from the last one up to `retained`.
pub async fn check_floors(
    logs: &Logs,
    log: &Arc<Log>,
    head: &Head,
    retained: Option<Checkpoint>,
) -> Result<()> {
    let (objects, id) = (logs.objects(), log.id());
    let (mut listing, mut count) = (Listing::all(id, "floor/"), head.floors.count);
    while let Some(page) = listing.next(objects).await? {
        let numbers = page.iter().filter_map(|it| it.key.rsplit('/').next()?.parse::<u64>().ok());
        count = numbers.map(|number| number.saturating_add(1)).fold(count, u64::max);
    }
    let read =
        async |number| objects.read_named::<Floor>(&layout::floor(id, number)).await.map(drop);
    stream::iter(0..count).map(read).buffered(FLOORS_AT_ONCE).try_collect::<()>().await?;

    let floor = head.floors.checkpoint();
    let Some(retained) = retained.filter(|it| floor.is_none_or(|floor| floor.number < it.number))
    else {
        return Ok(());
    };
    // Cleanup goes on from the floor. It trims nothing until it has published another.
    let first = floor.map_or(0, |floor| floor.position).saturating_add(1);
    if log.segment(first, Hedging::Normal).await?.is_none_or(|it| first > 1 && it.parent == 0) {
        let problem = format!("it is missing, or else {} is", layout::segment(id, first));
        return Err(Error::corrupt(&layout::floor(id, head.floors.count), problem));
    }
    let mut replay = log.replay(head, floor);
    while replay.state().position < retained.position && replay.next().await?.is_some() {}
    Ok(())
}
