//! Emptying the inbox of a log that goes on without some of its segments.
//!
//! Their cursors are lost with them, so a leader would take their posts again. Those name versions and
//! row ids that other commits are about to get.

use std::cmp::Reverse;

use ledgerline_bucket::Hedging::Normal;
use ledgerline_cleanup::steps::{KEYS_PER_DELETE, Listing, number};
use ledgerline_format::{Commit, Error, MOST_LANES, Position, Result, State, layout};
use ledgerline_log::Log;

use super::{Repair, each};

impl Repair {
    /// Deletes every post and board. `kept` is the log's state before its first lost segment.
    pub(super) async fn empty_inbox(&self, log: &Log, kept: &State) -> Result<()> {
        let (id, objects) = (log.id(), self.logs.objects());
        let (mut listing, mut found) = (Listing::all(id, "inbox/"), Vec::new());
        while let Some(page) = listing.next(objects).await? {
            found.extend(page.into_iter().map(|it| it.key));
        }
        // A listing may lag, so each lane is also followed as a leader would follow it.
        let follow = async |lane| {
            let mut posts = Vec::new();
            for key in (kept.next_slot(lane)..).map(|slot| layout::inbox_slot(id, lane, slot)) {
                if objects.get(&key, Some(0..1), Normal).await?.is_none() {
                    break;
                }
                posts.push(key);
            }
            Ok(posts)
        };
        found.extend(each((0..MOST_LANES).map(follow)).await?.concat());
        // From the last slot back, so that a repair that stops leaves no post behind an empty slot.
        found.sort_by_cached_key(|key| Reverse((number(key, 0), key.clone())));
        found.dedup();
        for keys in found.chunks(KEYS_PER_DELETE) {
            objects.delete(keys).await?;
        }
        Ok(())
    }
}

/// The state of a log that is whole up to a position, whatever its hint and its receipts say.
pub async fn state_at(log: &Log, end: Position) -> Result<State> {
    let floors = log.floors(log.known_floors(), Normal).await?;
    let named = log.segment(end, Normal).await?.and_then(|it| it.checkpoint);
    let mut state = State::default();
    if let Some(start) = named.into_iter().chain(floors.checkpoint()).max_by_key(|it| it.number) {
        let missing = || Error::missing(&log.root_key(start));
        state = log.root(start).await?.ok_or_else(missing)?.state;
    }
    let segments = each((state.position + 1..=end).map(|at| log.segment(at, Normal))).await?;
    for segment in segments.iter().flatten() {
        state.apply(segment, &mut Vec::<Commit>::new());
    }
    Ok(state)
}
