//! The last resort, for a log whose receipts cannot tell where it ends: reading past the empty position.

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Bookmark, Position, Result, Time};
use tokio::time::Instant;

use crate::read::NEAR;
use crate::{Head, Log};

/// The gets at a time of a log that has no turn for a wide look, and all those of one whose last
/// committer left no receipt.
const NARROW_LOOK: u64 = 4;
/// By then a segment has its receipt, unless its committer has died.
const OVERDUE: Duration = Duration::from_secs(6);

/// A process looks past the end of a log no more often than this.
pub fn long_away(objects: &Objects) -> Duration {
    if objects.bucket().is_folder() { Duration::from_millis(25) } else { Duration::from_secs(60) }
}

impl Log {
    /// The last position that the hint, or a segment near `head`, shows to have been written.
    pub async fn last_written(&self, head: &Head) -> Result<Position> {
        let is_covered = self.guard.lock().covered() >= head.state.position;
        let beyond =
            self.last_beyond(head.state.position, if is_covered { NARROW_LOOK } else { NEAR });
        let ((hint, summary), later) = futures::try_join!(self.hint_and_summary(), beyond)?;
        let hinted = hint.map(|hint| hint.checkpoint.position.saturating_add(1));
        let summarised = summary.map(|summary| summary.state.position);
        Ok(hinted.max(summarised).max(later.map(|it| it.position)).unwrap_or(0))
    }

    /// For a log that has no bookmark, and seems to end with a segment of this date. Its receipts may
    /// have gone too, so this reads as far as a later checkpoint would have moved the hint.
    pub async fn look_beyond_unmarked(&self, end: Bookmark, time: Time) -> Result<()> {
        self.look_beyond(end, time, NEAR).await
    }

    /// Finds a short gap among the last segments of a committer that died before their receipt.
    pub(crate) async fn look_beyond_uncovered(&self, head: &Head) -> Result<()> {
        self.recheck_for_read(head).await?;
        let known = *self.guard.lock();
        if known.covered() >= head.state.position || known.own == head.end() {
            return Ok(());
        }
        self.look_beyond(head.end(), head.state.time, NARROW_LOOK).await
    }

    async fn look_beyond(&self, end: Bookmark, time: Time, count: u64) -> Result<()> {
        let (objects, began) = (&self.objects, Instant::now());
        let is_young = objects.now().since(time) < OVERDUE && objects.bucket().is_remote();
        let last = self.guard.lock().looked_beyond;
        if is_young || last.is_some_and(|(at, far)| began - at < long_away(objects) && far >= count)
        {
            return Ok(());
        }
        if let Some(later) = Box::pin(self.last_beyond(end.position, count)).await?
            && let Err(error) = self.lead_on(end, later, end.position + 1).await
            && !self.is_trimmed(end.position).await?
        {
            return Err(error);
        }
        self.guard.lock().looked_beyond = Some((began, count));
        Ok(())
    }

    /// The last segment in so many positions after the empty one that follows `end`.
    async fn last_beyond(&self, end: Position, count: u64) -> Result<Option<Bookmark>> {
        let places = Vec::from_iter((0..count).map(|far| end.saturating_add(2 + far)));
        // A snapshot of many such tables would otherwise open thousands of connections.
        let permit = self.wide_looks.turn();
        let mut latest = None;
        for round in places.chunks(if permit.is_some() { usize::MAX } else { NARROW_LOOK as usize })
        {
            let found =
                try_join_all(round.iter().map(|at| self.segment(*at, Hedging::Normal))).await?;
            let named = round.iter().zip(found).filter_map(|(&position, segment)| {
                Some(Bookmark { position, segment: segment?.id })
            });
            latest = named.max().or(latest);
        }
        Ok(latest)
    }
}
