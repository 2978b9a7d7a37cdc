//! Looking again for the segments that a process has already seen.
//!
//! A committer builds on the state in its memory, which no receipt contradicts when the bucket loses
//! one of those segments. Unless it looks, it goes on acknowledging commits that nobody can read.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, Position, Result, Time, layout};
use tokio::time::Instant;

use super::PUT_BACK_OR_REPAIR;
use crate::Log;

/// A recheck takes in the segments since the one before, but at least and at most so many.
const FEWEST: Position = 4;
const MOST: Position = 256;
const AT_ONCE: usize = 16;
/// Not even a folder is rechecked more often than this.
const SOONEST: Duration = Duration::from_millis(400);

/// How far, and when, a process last saw a log's segments in the bucket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kept {
    through: Position,
    at: Instant,
    /// One that was missing then.
    lost: Option<Position>,
}

impl Kept {
    pub fn new(through: Position, at: Instant) -> Self {
        Self { through, at, lost: None }
    }
}

/// When a committer must call [`Log::recheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recheck {
    /// Before it claims, so that it leaves no segment on top of a lost one.
    First,
    /// While it goes on, since the log is busy. A loss then stops its next claim.
    Meanwhile,
}

impl Log {
    /// Whether a recheck is due, for a claim on top of a segment with this date.
    pub fn take_recheck(&self, tip_time: Time) -> Option<Recheck> {
        if self.must_recheck(tip_time) {
            return Some(Recheck::First);
        }
        let mut known = self.guard.lock();
        known.kept.as_mut().filter(|it| it.at.elapsed() >= self.rechecks_apart())?.at =
            Instant::now();
        Some(Recheck::Meanwhile)
    }

    /// Whether the last recheck found a loss, or the log has rested since.
    pub(super) fn must_recheck(&self, tip_time: Time) -> bool {
        let (rest, kept) = (self.objects.now().since(tip_time), self.guard.lock().kept);
        kept.is_some_and(|it| {
            it.lost.is_some() || rest.min(it.at.elapsed()) >= self.rechecks_apart()
        })
    }

    fn rechecks_apart(&self) -> Duration {
        self.receipt_delay().max(SOONEST)
    }

    /// Fails if the bucket has lost `tip`, or one of the segments just before it.
    pub async fn recheck(&self, tip: Bookmark, hedging: Hedging) -> Result<()> {
        let (began, Some(kept)) = (Instant::now(), self.guard.lock().kept) else { return Ok(()) };
        // A process that wakes thousands of logs at once asks only for the last segment of each.
        let permit = self.wide_looks.try_acquire();
        let unseen = tip.position.saturating_sub(kept.through).saturating_add(1);
        let (count, through) = match permit {
            Ok(_) => (unseen.clamp(FEWEST, MOST), tip.position),
            Err(_) => (1, kept.through),
        };
        let floors = self.known_floors();
        let places = (1..=tip.position).rev().take(count as usize).chain(kept.lost);
        let places = Vec::from_iter(places.filter(|at| !floors.cover(*at)));
        let looks = stream::iter(places).map(|at| self.if_missing(at, tip, hedging));
        let missing: Vec<_> = looks.buffered(AT_ONCE).try_collect().await?;
        let mut lost = missing.into_iter().flatten().max();
        // A folder itself refuses a segment that would follow none, since its log may only be away.
        if let Some(at) = lost
            && (at == tip.position && self.objects.bucket().is_folder()
                || self.is_trimmed(at).await?)
        {
            lost = None;
        }
        let through = if lost.is_some() { kept.through } else { through };
        self.guard.lock().kept = Some(Kept { through, at: began, lost });
        let Some(lost) = lost else { return Ok(()) };
        let problem = format!("it was there and is gone: {PUT_BACK_OR_REPAIR}");
        Err(Error::corrupt(&layout::segment(self.id, lost), problem))
    }

    async fn if_missing(
        &self,
        at: Position,
        tip: Bookmark,
        hedging: Hedging,
    ) -> Result<Option<Position>> {
        let is_there = if at == tip.position {
            self.has(tip).await?
        } else {
            self.objects.get(&layout::segment(self.id, at), Some(0..1), hedging).await?.is_some()
        };
        Ok((!is_there).then_some(at))
    }
}
