//! Telling the end of a log from a run of segments that the store has lost.
//!
//! Both begin with an empty position. What tells them apart is anything that was written later: a
//! segment further on, a hint, the [bookmark](crate::bookmark) or a witness.

use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Hint, Position, Result};

use super::Head;
use super::floors::Floors;
use super::head::NEAR;
use crate::Log;

/// In less time than this, no bucket has taken several more segments and then lost them.
const JUST_NOW: Duration = Duration::from_millis(250);
/// The same for a log with a summary, which is rewritten every few positions while it is busy.
const STILL_BUSY: Duration = Duration::from_secs(2);
/// The gets at a time of a log that looks past its end while many others do.
const NARROW_LOOK: usize = 4;

/// A process that has not read a log for this long looks past its end, as a newcomer does. One that
/// has can be misled only by segments that were both written and lost since.
pub fn long_away(objects: &Objects) -> Duration {
    if objects.bucket().is_folder() { Duration::from_millis(25) } else { Duration::from_secs(60) }
}

impl Log {
    /// The last position that the hint, or a segment near `head`, shows to have been written.
    pub async fn last_witnessed(&self, head: &Head) -> Result<Position> {
        let ((hint, summary), later) =
            futures::try_join!(self.hint_and_summary(), self.last_beyond(head))?;
        let hinted = hint.map(|hint| hint.checkpoint.position.saturating_add(1));
        Ok(hinted.max(summary.map(|summary| summary.state.position)).max(later).unwrap_or(0))
    }

    /// The head that `read` finds, unless the bookmark shows that segments are lost after it.
    /// A process that `was_away` also looks past the end, unless the bookmark names that end.
    pub(super) async fn with_bookmark(
        &self,
        read: BoxFuture<'_, Result<Head>>,
        was_away: bool,
    ) -> Result<Head> {
        let (head, bookmark) = futures::try_join!(read, self.bookmark())?;
        if was_away && bookmark != Some(head.end()) {
            self.check_no_gap(&head).await?;
        }
        self.check_bookmark(&head, bookmark).await.map(|()| head)
    }

    /// The floors that confirm a head or not. Its witnesses are checked in the same round.
    pub(crate) async fn floors_after(&self, head: &Head, hedging: Hedging) -> Result<Floors> {
        let (floors, witnessed) = (self.floors(head.floors, hedging), self.check_witnesses(head));
        Ok(futures::try_join!(floors, Box::pin(witnessed))?.0)
    }

    /// Checks the witnesses of a head that a committer will build on. In a busy log that round would
    /// lose it the race, so there it leaves them [unchecked](Head::unchecked) until it claims.
    pub(super) async fn check_unless_busy(&self, mut head: Head) -> Result<Head> {
        if !self.is_busy(&head) {
            self.check_witnesses(&head).await?;
        }
        head.unchecked = self.still_unchecked(&head.unchecked).to_vec();
        Ok(head)
    }

    pub(crate) fn is_busy(&self, head: &Head) -> bool {
        self.is_newer_than(head, STILL_BUSY)
    }

    fn is_newer_than(&self, head: &Head, span: Duration) -> bool {
        let now = self.objects.now();
        (now - span..now + span).contains(&head.state.time) && self.objects.bucket().is_remote()
    }

    /// Fails if a later segment is there while the one after `head` is not.
    async fn check_no_gap(&self, head: &Head) -> Result<()> {
        let span = if head.is_abridged { STILL_BUSY } else { JUST_NOW };
        if self.is_newer_than(head, span) || self.last_beyond(head).await?.is_none() {
            return Ok(());
        }
        self.require_next(head).await
    }

    /// Fails if `head` stops short of the record of a checkpoint that a hint has named.
    pub(super) async fn check_reaches(&self, head: &Head, hint: Option<Hint>) -> Result<()> {
        let Some(Hint { checkpoint, .. }) = hint else { return Ok(()) };
        // A hint is not trusted by itself.
        if head.state.checkpoints.next_number() > checkpoint.number
            || self.root(checkpoint).await?.is_none()
        {
            return Ok(());
        }
        self.require_next(head).await
    }

    async fn require_next(&self, head: &Head) -> Result<()> {
        let next = head.state.position.saturating_add(1);
        let found = self.segment(next, Hedging::Normal).await?;
        found.map(drop).ok_or_else(|| self.missing_segment(next))
    }

    /// Looks past the position after `head`, to where a later checkpoint would have moved the hint.
    async fn last_beyond(&self, head: &Head) -> Result<Option<Position>> {
        let next = head.state.position.saturating_add(1);
        let newest = head.state.checkpoints.newest().map_or(0, |newest| newest.position);
        let is_overdue = next.saturating_sub(newest) >= NEAR;
        let last = (if is_overdue { next } else { newest }).saturating_add(NEAR);
        let places = Vec::from_iter(next.saturating_add(1)..=last);
        // A snapshot of many quiet tables would otherwise open thousands of connections.
        let permit = self.wide_looks.try_acquire();
        let mut latest = None;
        for round in places.chunks(if permit.is_ok() { usize::MAX } else { NARROW_LOOK }) {
            let gets = round.iter().map(|at| self.segment(*at, Hedging::Normal));
            let found = round.iter().zip(try_join_all(gets).await?);
            latest = found.filter_map(|(at, segment)| segment.map(|_| *at)).max().or(latest);
        }
        Ok(latest)
    }
}
