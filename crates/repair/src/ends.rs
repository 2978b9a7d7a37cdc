//! Deleting what tells of a log's lost last segments, so that readers and writers take it again.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_cleanup::steps::{check_end, last_listed, segment_at};
use ledgerline_format::{Bookmark, Error, LogId, Position, Result, layout};
use ledgerline_log::{Log, Logs, Need};
use ledgerline_manifest::Shape;

use super::Repair;
use super::inbox::state_at;

/// It looks at so many positions at once, and stops once none of them has a receipt.
const WINDOW: Position = 64;

/// The end of a log that once went further.
pub struct Lost {
    log: LogId,
    /// The last position that has a segment.
    end: Position,
    /// Where the runs begin whose receipts name a lost segment.
    receipts: Vec<Position>,
    /// The first position that is known to have lost its segment.
    first: Position,
    /// The last position that is known to have had one.
    last: Position,
}

/// None if the log is whole. Fails if it is damaged anywhere but at its end.
pub async fn find_lost(logs: &Logs, id: LogId) -> Result<Option<Lost>> {
    // Its own, so that nothing remembers the bookmark.
    let logs = &Logs::new(logs.objects().clone(), Shape::USUAL);
    let log = &logs.log(id);
    let read = async {
        log.head(Need::Summary).await?;
        check_end(logs, log, &*log.refresh().await?).await
    };
    let damage = match read.await {
        Ok(()) | Err(Error::NotFound(_)) => return Ok(None),
        Err(error) => error,
    };
    let Error::Corrupt { key, .. } = &damage else { return Err(damage) };
    let Some(place) = segment_at(id, key) else { return Err(damage) };
    let gap = || {
        let problem =
            "it is lost, and to go on without it would lose the later segments: put it back";
        Error::corrupt(key, problem)
    };
    // A reader begins at the hint's checkpoint, which may lie among the lost segments.
    let (floors, mut first) = (log.floors(log.known_floors(), Hedging::Normal).await?, place);
    while first > 1
        && !floors.cover(first - 1)
        && log.segment(first - 1, Hedging::Normal).await?.is_none()
    {
        first -= 1;
    }
    let end = last_in_chain(log, first).await?.ok_or_else(gap)?;
    if last_listed(logs, log, end).await? > end {
        return Err(gap());
    }
    let bookmarked = log.bookmark().await?.map_or(0, |bookmark| bookmark.position);
    let last = bookmarked.max(place);
    let mut lost = Lost { log: id, end, receipts: Vec::new(), first: end + 1, last };
    let mut next = first.saturating_sub(WINDOW).max(1);
    // A run may have begun long before, and even under the floor.
    let mut earlier = None;
    if floors.cover(first - 1) {
        earlier = log.receipt_for(state_at(log, first - 1).await?.link()).await?;
    } else if let Some(before) = log.segment(first - 1, Hedging::Normal).await?.map(|it| it.link())
    {
        earlier = log.receipt_for(before).await?;
    }
    let (mut segments, mut receipts) =
        (BTreeMap::new(), BTreeMap::from_iter(earlier.map(|it| (it.from(), it))));
    lost.last = lost.last.max(earlier.map_or(0, |it| it.through().position));
    let (start, mut reach) = (next, lost.last.max(end));
    while next <= reach + WINDOW {
        let look = async |at: Position| {
            let found = futures::try_join!(log.segment(at, Hedging::Normal), log.receipt(at))?;
            Result::<_>::Ok((at, found.0.map(|it| it.id), found.1))
        };
        let places = Vec::from_iter((next..next + WINDOW).filter(|at| !floors.cover(*at)));
        for (at, segment, receipt) in try_join_all(places.into_iter().map(look)).await? {
            if at > end && segment.is_some() {
                return Err(gap());
            }
            segments.extend(segment.map(|id| (at, id)));
            receipts.extend(receipt.map(|it| (at, it)));
            reach = reach.max(receipt.map_or(0, |it| it.through().position));
        }
        next += WINDOW;
    }
    let is_lost = |it: &Bookmark| {
        it.position >= start
            && !floors.cover(it.position)
            && segments.get(&it.position) != Some(&it.segment)
    };
    for (from, receipt) in receipts {
        if let Some(named) = receipt.names().find(is_lost) {
            lost.receipts.push(from);
            lost.first = lost.first.min(named.position);
            lost.last = lost.last.max(receipt.through().position);
        }
    }
    Ok(Some(lost))
}

/// Writers that were refused may have left segments in the lost places. Their outcomes were unknown,
/// so those may stay. None if a segment does not follow the one before it.
async fn last_in_chain(log: &Log, from: Position) -> Result<Option<Position>> {
    let mut end = from.saturating_sub(1);
    // Cleanup leaves a segment with no id in a position that it must keep filled.
    let mut last = log.segment(end, Hedging::Normal).await?.filter(|it| it.id != 0);
    while let Some(next) = log.segment(end + 1, Hedging::Normal).await? {
        if last.is_some_and(|last| last.id != next.parent) {
            return Ok(None);
        }
        (end, last) = (end + 1, Some(next));
    }
    Ok(Some(end))
}

impl Repair {
    pub(super) async fn go_on_without(&mut self, lost: Lost) -> Result<()> {
        let (Lost { log, end, receipts, first, last }, objects) = (lost, self.logs.objects());
        let own = Logs::new(objects.clone(), Shape::USUAL).log(log);
        let kept = state_at(&own, end).await?;
        self.empty_inbox(&own, &kept).await?;
        self.shortened.insert(log);
        // The log stays refused until the last of these is gone, so another run would find the rest.
        objects.delete(&[layout::second_hint(log)]).await?;
        let (near, far): (Vec<_>, Vec<_>) = receipts.iter().partition(|at| **at <= end + 1);
        for (places, other) in [(far, layout::hint(log)), (near, layout::bookmark(log))] {
            let keys = places.into_iter().map(|at| layout::receipt(log, at)).chain([other]);
            objects.delete(&Vec::from_iter(keys)).await?;
        }
        self.rise_above_floor(&own, &kept).await?;
        let head = self.restore_fence(log).await?;
        if let LogId::Table(table) = log {
            self.heads.insert(table, head.clone());
        }
        let table = &head.state.table;
        let version = table.exists().then(|| format!(", from version {}", table.mark.version));
        self.did(format!(
            "the log of {} goes on without its lost segments {first} to {last}{}",
            self.label(log),
            version.unwrap_or_default()
        ));
        Ok(())
    }
}
