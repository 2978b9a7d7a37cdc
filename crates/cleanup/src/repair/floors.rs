//! Writing lost and damaged floors again. A backup numbers its own, so it may have none to put back.

use std::collections::BTreeSet;

use ledgerline_bucket::Hedging::Normal;
use ledgerline_format::{Error, Floor, LogId, Result, codec, layout};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;

use super::{Repair, each};
use crate::listing::Listing;
use crate::trim::number;

impl Repair {
    pub(super) async fn restore_floors(&mut self, ids: Vec<LogId>) -> Result<()> {
        let keys = each(ids.into_iter().map(|id| restore(&self.logs, id))).await?;
        for key in keys.into_iter().flatten() {
            self.did(format!("the lost {key} is written again"));
        }
        Ok(())
    }
}

/// Gives the keys that it has written.
async fn restore(logs: &Logs, id: LogId) -> Result<Vec<String>> {
    let (objects, mut written) = (logs.objects(), Vec::new());
    let (mut listing, mut listed) = (Listing::all(id, "floor/"), BTreeSet::new());
    while let Some(page) = listing.next(objects).await? {
        let own = |key: &str| number(key, 0).filter(|it| layout::floor(id, *it) == key);
        listed.extend(page.iter().filter_map(|it| own(&it.key)));
    }
    let (mut above, mut damage) = (None, None);
    for key in Vec::from_iter(listed.iter().rev().map(|it| layout::floor(id, *it))) {
        match (objects.read::<Floor>(&key, Normal).await, above) {
            (Err(Error::Corrupt { .. }), Some(floor)) => {
                objects.put(&key, codec::encode::<Floor>(&floor), Normal).await?;
                written.push(key);
            }
            // It now counts as lost. Unless that can be made good, the rehearsal fails.
            (Err(error @ Error::Corrupt { .. }), None) if damage.is_none() => {
                objects.delete(std::slice::from_ref(&key)).await?;
                damage = Some((key, error));
            }
            (floor, _) => above = floor?.or(above),
        }
    }
    // Only the highest floor counts, so a lost one below it may be a copy of the next.
    for next in listed.iter().copied().filter(|it| *it > 0 && !listed.contains(&(it - 1))) {
        let floor = objects.read_named(&layout::floor(id, next)).await?;
        written.extend(write_if_absent(logs, layout::floor(id, next - 1), floor).await?);
    }
    if let Some((number, floor)) = lost_highest(logs, id).await? {
        written.extend(write_if_absent(logs, layout::floor(id, number), floor).await?);
    }
    damage.filter(|(key, _)| !written.contains(key)).map_or(Ok(written), |(_, error)| Err(error))
}

/// The floor at the checkpoint that a cleaner's fence names, if the log has been trimmed up to there.
async fn lost_highest(logs: &Logs, id: LogId) -> Result<Option<(u64, Floor)>> {
    // Its own, so that nothing remembers a head that later steps change.
    let log = Logs::new(logs.objects().clone(), Shape::USUAL).log(id);
    let head = match log.refresh().await {
        Ok(head) => head,
        Err(Error::Corrupt { .. } | Error::NotFound(_)) => return Ok(None),
        Err(error) => return Err(error),
    };
    let fenced = log.checkpoint_where(&head, |it| it.number <= head.state.fence.checkpoint).await?;
    let Some(fenced) = fenced.filter(|it| !head.floors.cover(it.position)) else { return Ok(None) };
    for at in head.floors.checkpoint().map_or(0, |it| it.position) + 1..=fenced.position {
        // Cleanup leaves a segment with no id in a position that it must keep filled.
        if log.segment(at, Normal).await?.is_some_and(|it| it.id != 0) {
            return Ok(None);
        }
    }
    Ok(Some((head.floors.count, Floor::At(fenced))))
}

/// A listing may lag, and a cleaner may have published it meanwhile.
async fn write_if_absent(logs: &Logs, key: String, floor: Floor) -> Result<Option<String>> {
    let objects = logs.objects();
    if objects.read::<Floor>(&key, Normal).await?.is_some() {
        return Ok(None);
    }
    objects.prepare_to_write().await?;
    objects.create(&key, codec::encode(&floor)).await?;
    Ok(Some(key))
}
