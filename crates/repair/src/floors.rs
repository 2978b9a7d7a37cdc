//! Writing lost and damaged floors again. A backup numbers its own, so it may have none to put back.

use std::collections::BTreeSet;

use ledgerline_bucket::Hedging::Normal;
use ledgerline_bucket::Objects;
use ledgerline_cleanup::last_transactions;
use ledgerline_cleanup::steps::{Listing, from_lake_log, knows, number, segment_at};
use ledgerline_format::{
    Action, Checkpoint, Error, Floor, IdSet, LogId, Position, Record, Result, TableId, codec,
    layout,
};
use ledgerline_log::{Floors, Log, Logs};
use ledgerline_manifest::Shape;

use super::{Repair, each};

impl Repair {
    pub(super) async fn restore_floors(&mut self, ids: Vec<LogId>) -> Result<()> {
        let keys = each(ids.into_iter().map(|id| restore(&self.logs, id))).await?;
        for key in keys.into_iter().flatten() {
            self.did(format!("the lost {key} is written again"));
        }
        Ok(())
    }

    /// Says again that a table was purged, if its whole folder is lost and the lake log tells of it.
    pub(super) async fn restore_purged(&mut self) -> Result<()> {
        let (logs, objects) = (&self.logs.clone(), &self.logs.objects().clone());
        // A copier may have yet to purge it.
        if objects.is_backup() {
            return Ok(());
        }
        let purged = |record: &Record| match record {
            Record::Accepted { action: Action::Purged(table), .. } => Some(*table),
            _ => None,
        };
        let mut purged = BTreeSet::from_iter(from_lake_log(logs, purged).await?);
        let lake = logs.lake().refresh().await?;
        // A backup leaves out the folder of one whose verdicts were all trimmed.
        let judged = last_transactions(logs).await?;
        purged.retain(|table| judged.contains_key(table) && !knows(&lake.state, *table));
        let restore = async |table: TableId| {
            let id = table.into();
            match logs.log(id).refresh().await {
                Ok(head) if head.state.position == 0 => {}
                Ok(_) | Err(Error::NotFound(_)) => return Ok(None),
                Err(error) => return Err(error),
            }
            objects.prepare_to_write().await?;
            objects.create(&layout::kept(id), codec::encode(&IdSet::default())).await?;
            let key = write_if_absent(logs, layout::floor(id, 0), Floor::Gone).await?;
            Ok(key.map(|key| (table, key)))
        };
        for (table, key) in each(purged.into_iter().map(restore)).await?.into_iter().flatten() {
            self.heads.remove(&table);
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
    if let Some((number, floor)) = lost_highest(logs, id, damage.is_some()).await? {
        written.extend(write_if_absent(logs, layout::floor(id, number), floor).await?);
    }
    damage.filter(|(key, _)| !written.contains(key)).map_or(Ok(written), |(_, error)| Err(error))
}

/// The floor after the last, if the log has been purged, or trimmed up to a later checkpoint.
async fn lost_highest(logs: &Logs, id: LogId, was_damaged: bool) -> Result<Option<(u64, Floor)>> {
    // Its own, so that nothing remembers a head that later steps change.
    let (objects, log) = (logs.objects(), Logs::new(logs.objects().clone(), Shape::USUAL).log(id));
    let floors = log.floors(Floors::default(), Normal).await?;
    if floors.last == Some(Floor::Gone) {
        return Ok(None);
    } else if is_erased(objects, &log).await? {
        return Ok(Some((floors.count, Floor::Gone)));
    }
    let head = log.refresh().await;
    let floors = head.as_ref().map_or(floors, |it| it.floors);
    let fenced = match head {
        Ok(head) => {
            log.checkpoint_where(&head, |it| it.number <= head.state.fence.checkpoint).await?
        }
        Err(Error::Corrupt { .. }) => oldest_hinted(&log, floors, was_damaged).await?,
        Err(Error::NotFound(_)) => None,
        Err(error) => return Err(error),
    };
    let Some(fenced) = fenced.filter(|it| !floors.cover(it.position)) else { return Ok(None) };
    let trimmed = floors.checkpoint().map_or(0, |it| it.position) + 1..=fenced.position;
    Ok(are_empty(&log, trimmed).await?.then_some((floors.count, Floor::At(fenced))))
}

/// The oldest checkpoint that is left, if a floor is known to be lost. The fence may be lost with it.
async fn oldest_hinted(log: &Log, floors: Floors, was_damaged: bool) -> Result<Option<Checkpoint>> {
    let hint = log.hint().await?;
    let mut next =
        hint.filter(|it| was_damaged || it.floors > floors.count).map(|it| it.checkpoint);
    let mut oldest = None;
    while let Some(checkpoint) = next.filter(|it| !floors.cover(it.position))
        && let Some(root) = log.root(checkpoint).await?
    {
        let parent = root.state.checkpoints.newest().filter(|it| it.number < checkpoint.number);
        (oldest, next) = (next, parent);
    }
    Ok(oldest)
}

/// Whether a purge has left its list of kept positions, and no bookmark or segment.
async fn is_erased(objects: &Objects, log: &Log) -> Result<bool> {
    let id = log.id();
    // A copier writes that list before the round that purges the table.
    if objects.is_backup()
        || objects.get(&layout::kept(id), None, Normal).await?.is_none()
        || objects.get(&layout::bookmark(id), None, Normal).await?.is_some()
    {
        return Ok(false);
    }
    let listed = Listing::all(id, "log/").keys(objects).await?;
    are_empty(log, Vec::from_iter(listed.iter().filter_map(|key| segment_at(id, key)))).await
}

async fn are_empty(log: &Log, positions: impl IntoIterator<Item = Position>) -> Result<bool> {
    for at in positions {
        // Cleanup leaves a segment with no id in a position that it must keep filled.
        if log.segment(at, Normal).await?.is_some_and(|it| it.id != 0) {
            return Ok(false);
        }
    }
    Ok(true)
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
