//! The guard against a segment that the bucket has lost.
//!
//! A lost position looks like one that was never written, to a get and to a put-if-absent alike. So a
//! committer writes a [`Receipt`] for each run of segments that it wins, and now and then copies the
//! last to the log's *bookmark*, which shows the loss of segments together with their receipts.
//!
//! There is one rule: **the log must lead through every segment that is named anywhere, unless a floor
//! covers it.** [`Log::look_at_receipts`] fetches what may name one, and [`Log::judge`] applies the rule.
//!
//! A writer that claims a lost position is refused, but its segment stays there, and a rival may put
//! one on top before it is refused too. Neither gets a receipt, and each says how far its committer had
//! checked the log. So whoever reads them looks for the receipts from there on.

mod beyond;
mod bookmark;
mod kept;
mod wide;

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Bookmark, Error, Floor, Link, LogId, Position, Receipt, Result, Trail, layout,
};
use tokio::time::Instant;

pub use self::beyond::long_away;
use self::kept::Kept;
pub use self::kept::Needed;
pub(crate) use self::wide::WideLooks;
use crate::{Head, Log};

/// What to do about a lost segment.
pub(crate) const PUT_BACK_OR_REPAIR: &str =
    "put it back, or if it is lost for good, run `ledgerline repair`";

/// What a process has learned of one log's receipts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Known {
    /// The furthest bookmark that has been in the bucket, of those whose segments it has seen.
    bookmark: Bookmark,
    /// The same of the receipts.
    receipt: Option<Receipt>,
    /// The furthest segment that it has checked or won.
    checked: Bookmark,
    /// The last that it won.
    own: Bookmark,
    /// When the last look began that found nothing lost.
    looked: Option<Instant>,
    /// When it last looked past the end, and at how many positions.
    looked_beyond: Option<(Instant, u64)>,
    /// None until it has read the log.
    kept: Option<Kept>,
    /// The furthest segment that it saw before it forgot the log, until it has found that again.
    pub inherited: Option<Bookmark>,
}

impl Known {
    fn covered(&self) -> Position {
        self.receipt.map_or(0, |it| it.through().position).max(self.bookmark.position)
    }
}

/// What one look at a log's receipts found.
#[derive(Debug)]
pub struct Look {
    began: Instant,
    receipts: Vec<Receipt>,
}

/// A segment that is named somewhere, and that the log does not lead through.
#[derive(Debug)]
pub struct Loss {
    /// That segment, unless the bucket only failed to answer.
    pub told: Option<Bookmark>,
    /// What to report.
    pub error: Error,
}

impl From<Error> for Loss {
    fn from(error: Error) -> Self {
        Self { told: None, error }
    }
}

impl Log {
    /// How long a committer may keep a segment of this log without writing its receipt.
    ///
    /// One lost verdict spoils many tables, and a lake has only one such log to pay for. A folder is
    /// quick, and may be copied or removed as soon as a call returns.
    pub fn receipt_delay(&self) -> Duration {
        match self.id {
            _ if self.objects.bucket().is_folder() => Duration::ZERO,
            LogId::Lake => Duration::from_millis(400),
            LogId::Table(_) => Duration::from_secs(4),
        }
    }

    /// The receipt for the run that begins at a position. One that is damaged counts as absent.
    pub async fn receipt(&self, from: Position) -> Result<Option<Receipt>> {
        let key = layout::receipt(self.id, from);
        let found = self.objects.read_advice::<Receipt>(&key, Hedging::Prompt).await?;
        Ok(found.filter(|it| it.from() == from && it.through().position >= from))
    }

    /// The receipt whose run has this segment, if there is one.
    pub async fn receipt_for(&self, Link { at, run }: Link) -> Result<Option<Receipt>> {
        match self.receipt(run).await? {
            Some(it) if it.through().position < at.position => self.receipt(at.position).await,
            found => Ok(found),
        }
    }

    /// Fetches every receipt that could show one of a trail's segments, or the next, to be lost.
    pub async fn look_at_receipts(&self, trail: &Trail) -> Result<Look> {
        let (began, trail) = (Instant::now(), self.shortened(trail));
        let known = *self.guard.lock();
        let checked = trail.checked();
        // A run is over where a bookmark or a receipt ends, and a process knows its own.
        let over =
            [known.bookmark, known.own].into_iter().chain(known.receipt.map(|it| it.through()));
        let may_go_on = !{ over }.any(|it| it == checked.at) && checked.run > 0;
        let current = async { if may_go_on { self.receipt_for(checked).await } else { Ok(None) } };
        let later = try_join_all(trail.later_runs().map(|from| self.receipt(from)));
        // Until the bookmark is as far, only this or a recheck shows that the log has not been rolled back.
        let is_rechecked = known.kept.is_some_and(|it| it.is_just_sought());
        let seen = known.receipt.filter(|it| it.through() > known.bookmark && !is_rechecked);
        let still_there = async {
            match seen {
                Some(it) if self.receipt(it.from()).await? != seen => {
                    self.require_kept(it.through()).await
                }
                _ => Ok(()),
            }
        };
        let (current, later, ()) = futures::try_join!(current, later, still_there)?;
        Ok(Look { began, receipts: later.into_iter().chain([current]).flatten().collect() })
    }

    /// Fails if a look, or the bookmark, names a segment that a trail does not lead through.
    pub async fn judge(
        &self,
        trail: &Trail,
        look: Look,
        bookmark: Option<Bookmark>,
    ) -> Result<(), Loss> {
        let last = trail.last().at;
        let mut told =
            Vec::from_iter(look.receipts.iter().flat_map(Receipt::names).chain(bookmark));
        told.sort_unstable();
        told.dedup();
        for &told in told.iter().rev() {
            match self.lead_through(trail, told).await {
                // A position that cleanup emptied is the business of the floors' own rule (R1).
                Err(Error::Corrupt { .. }) if self.is_trimmed(told.min(last).position).await? => {}
                Err(error @ Error::Corrupt { .. }) => return Err(Loss { told: Some(told), error }),
                passed => passed?,
            }
        }
        let mut known = self.guard.lock();
        known.inherited.take_if(|seen| *seen <= last);
        known.kept.get_or_insert(Kept::new(last.position, look.began));
        (known.checked, known.looked) =
            (last.max(known.checked), Some(look.began).max(known.looked));
        known.bookmark = bookmark.filter(|it| *it <= last).unwrap_or_default().max(known.bookmark);
        let seen = look.receipts.into_iter().filter(|it| it.through() <= last);
        known.receipt = seen.chain(known.receipt).max_by_key(Receipt::through);
        Ok(())
    }

    /// Fails if one of a trail's segments took the place of one that was lost, or if the next is lost.
    pub async fn check(&self, trail: &Trail, bookmark: Option<Bookmark>) -> Result<()> {
        self.judge(trail, self.look_at_receipts(trail).await?, bookmark)
            .await
            .map_err(|loss| loss.error)
    }

    /// How long ago this process began a look that found nothing lost, if that look and its own
    /// claims since then have checked the log up to this very segment.
    pub fn checked_since(&self, last: Bookmark) -> Option<Duration> {
        let known = self.guard.lock();
        let is_whole = known.checked == last && !known.kept.is_some_and(|it| it.has_lost());
        known.looked.filter(|_| is_whole).map(|began| began.elapsed())
    }

    /// This process has won a position, and found no sign that another segment was there before.
    pub fn note_won(&self, won: Bookmark) {
        let mut known = self.guard.lock();
        (known.own, known.checked) = (won, won.max(known.checked));
    }

    /// This process has written a receipt. Says whether the segments before its run had one too.
    pub fn note_receipt(&self, receipt: Receipt) -> bool {
        let mut known = self.guard.lock();
        let follows = known.covered().saturating_add(1) >= receipt.from();
        known.receipt = known.receipt.into_iter().chain([receipt]).max_by_key(Receipt::through);
        follows
    }

    /// Whether this process wrote a head's last segment.
    pub(crate) fn wrote(&self, head: &Head) -> bool {
        self.guard.lock().own == head.end()
    }

    /// A trail without the part that this process has checked meanwhile.
    pub(crate) fn shortened(&self, trail: &Trail) -> Trail {
        let (known, mut trail) = (*self.guard.lock(), trail.clone());
        [known.bookmark, known.checked].into_iter().for_each(|it| trail.check(it));
        trail
    }

    /// Fails if a trail has another segment in the place of `told`, or cannot be read on towards it.
    async fn lead_through(&self, trail: &Trail, told: Bookmark) -> Result<()> {
        if trail.contradicts(told) {
            return Err(self.replaced(told.position));
        }
        // The log may just have grown since its end was seen. But so it may seem by a refused claim.
        let last = trail.last().at;
        self.lead_on(last, told, last.position.saturating_add(1)).await
    }

    /// Reads on from `at` until it comes to `told`, or to a segment that vouches for the position `proven`.
    pub(crate) async fn lead_on(
        &self,
        mut at: Bookmark,
        told: Bookmark,
        proven: Position,
    ) -> Result<()> {
        while at.position < told.position {
            let Some(next) = self.segment(at.position + 1, Hedging::Normal).await? else {
                let problem = format!("it is missing: {PUT_BACK_OR_REPAIR}");
                return Err(Error::corrupt(&layout::segment(self.id, at.position + 1), problem));
            };
            if next.parent != at.segment {
                return Err(self.replaced(at.position));
            }
            at = Bookmark { position: at.position + 1, segment: next.id };
            if at.position == told.position && at != told {
                return Err(self.replaced(at.position));
            }
            // A segment of 0.1.0 does not say what its committer had checked.
            if next.checked >= proven || next.run == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Fails if a segment that this process has seen is gone, as when a backup is put in the log's place.
    async fn require_kept(&self, seen: Bookmark) -> Result<()> {
        // A folder has its own way to tell a log that is away, and looks before every claim.
        if self.objects.bucket().is_folder() { Ok(()) } else { self.require_there(seen).await }
    }

    /// What a process must remember of a log that it forgets. Nothing, if the log has been purged.
    pub(crate) fn furthest_seen(&self) -> Option<Bookmark> {
        let known = *self.guard.lock();
        let seen = known.checked.max(known.bookmark).max(known.inherited.unwrap_or_default());
        (seen.position > 0 && self.known_floors().last != Some(Floor::Gone)).then_some(seen)
    }

    /// Fails if the log, which was just read to this end, was rolled back while it was forgotten.
    async fn require_inherited(&self, end: Bookmark) -> Result<()> {
        let Some(seen) = self.guard.lock().inherited else { return Ok(()) };
        if seen != end {
            Box::pin(self.require_there(seen)).await?;
        }
        Ok(())
    }

    async fn require_there(&self, seen: Bookmark) -> Result<()> {
        if self.has(seen).await? || self.is_trimmed(seen.position).await? {
            return Ok(());
        }
        let problem = "it was there and is gone, so the log was emptied or rolled back: if that was \
                       meant, stop every process that uses the lake, relays too, and do it again";
        Err(Error::corrupt(&layout::segment(self.id, seen.position), problem))
    }

    async fn has(&self, told: Bookmark) -> Result<bool> {
        let found = self.segment(told.position, Hedging::Prompt).await?;
        Ok(found.is_some_and(|segment| segment.id == told.segment))
    }

    async fn is_trimmed(&self, position: Position) -> Result<bool> {
        Ok(self.floors(self.known_floors(), Hedging::Normal).await?.cover(position))
    }

    /// The error for a segment that lies in the place of a lost one.
    pub fn replaced(&self, position: Position) -> Error {
        let problem =
            format!("the segment that was first written there has been lost: {PUT_BACK_OR_REPAIR}");
        Error::corrupt(&layout::segment(self.id, position), problem)
    }
}
