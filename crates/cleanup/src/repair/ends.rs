//! Deleting what tells of a log's lost last segments, so that readers and writers take it again.

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Error, LogId, Position, Result, layout};
use ledgerline_log::{Log, Logs, Need};
use ledgerline_manifest::Shape;

use super::Repair;
use crate::end::{check_end, last_listed};
use crate::trim::segment_at;

/// It looks at so many positions at once, and stops once none of them has a witness.
const WINDOW: Position = 64;

/// The end of a log that once went further.
pub struct Lost {
    log: LogId,
    /// The last position that has a segment.
    end: Position,
    /// The positions whose witnesses name a lost segment.
    witnesses: Vec<Position>,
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
    let mut lost = Lost { log: id, end, witnesses: Vec::new(), last: bookmarked.max(place) };
    let mut next = first.saturating_sub(WINDOW).max(1);
    while next <= lost.last.max(end) + WINDOW {
        let look = async |at: Position| {
            let found = futures::try_join!(log.segment(at, Hedging::Normal), log.witness(at))?;
            Result::<_>::Ok((at, found.0.map(|it| it.id), found.1.map(|it| it.segment)))
        };
        let places = Vec::from_iter((next..next + WINDOW).filter(|at| !floors.cover(*at)));
        for (at, segment, witness) in try_join_all(places.into_iter().map(look)).await? {
            if at > end && segment.is_some() {
                return Err(gap());
            }
            if witness.is_some() && witness != segment {
                lost.witnesses.push(at);
                lost.last = lost.last.max(at);
            }
        }
        next += WINDOW;
    }
    Ok(Some(lost))
}

/// Writers that were refused may have left segments in the lost places. Their outcomes were unknown,
/// so those may stay. None if a segment does not follow the one before it.
async fn last_in_chain(log: &Log, from: Position) -> Result<Option<Position>> {
    let mut end = from.saturating_sub(1);
    let mut last = log.segment(end, Hedging::Normal).await?;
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
        let (Lost { log, end, witnesses, last }, objects) = (lost, self.logs.objects());
        // The log stays refused until the last of these is gone, so another run would find the rest.
        let (near, far): (Vec<_>, Vec<_>) = witnesses.iter().partition(|at| **at <= end + 1);
        for (places, other) in [(far, layout::hint(log)), (near, layout::bookmark(log))] {
            let keys = places.into_iter().map(|at| layout::witness(log, at)).chain([other]);
            objects.delete(&Vec::from_iter(keys)).await?;
        }
        let head = self.logs.log(log).refresh().await?;
        if let LogId::Table(table) = log {
            self.heads.insert(table, head.clone());
        }
        let first = witnesses.into_iter().fold(end + 1, Position::min);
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
