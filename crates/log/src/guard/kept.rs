//! Looking again for the segments that a process has already seen.
//!
//! A committer builds on the state in its memory, which no receipt contradicts when the bucket loses
//! one of those segments. Unless it looks, it goes on acknowledging commits that nobody can read.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, LogId, Position, Result, Time, layout};
use tokio::time::Instant;

use super::PUT_BACK_OR_REPAIR;
use crate::{Head, Log};

/// A committer looks this often for all the segments that a new reader would need.
const WIDE_APART: Duration = Duration::from_secs(4);
/// Not even a folder's last segment is looked for more often than this.
const SOONEST: Duration = Duration::from_millis(400);
/// A look for the last segment that began so lately stands in for one at its receipt.
const JUST_SOUGHT: Duration = Duration::from_millis(100);
const MOST: usize = 512;
const AT_ONCE: usize = 48;
/// A look that nobody waits for must not crowd out commits.
const AT_ONCE_MEANWHILE: usize = 4;

/// How far, and when, a process last saw a log's segments in the bucket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kept {
    /// When it last looked for the last segment.
    at: Instant,
    /// When it last looked for the earlier ones too, and where the newest checkpoint then was.
    wide: (Instant, Position),
    /// One that was missing.
    lost: Option<Position>,
    /// When the last look began that a claim waits for.
    sought: Option<Instant>,
}

impl Kept {
    pub fn new(through: Position, at: Instant) -> Self {
        Self { at, wide: (at, through), lost: None, sought: None }
    }

    pub fn has_lost(&self) -> bool {
        self.lost.is_some()
    }

    /// Whether a rollback would be met by a look that is under way, or has just found nothing lost.
    pub fn is_just_sought(&self) -> bool {
        !self.has_lost() && self.sought.is_some_and(|at| at.elapsed() < JUST_SOUGHT)
    }
}

/// The segments after a head's newest checkpoint, without which no new reader can open the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needed {
    after: Position,
    last: Bookmark,
    /// The date of the last.
    time: Time,
    /// Whether this process wrote the last.
    is_own: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Last,
    Wide,
}

impl Log {
    /// What a claim on top of this head builds on.
    pub fn needed(&self, head: &Head) -> Needed {
        let after = head.state.checkpoints.newest().map_or(0, |it| it.position);
        Needed { after, last: head.end(), time: head.state.time, is_own: self.wrote(head) }
    }

    /// Fails if the bucket is found to have lost a segment that a claim would build on. After a rest it
    /// looks, so that the claim leaves no segment on top of a lost one.
    pub async fn recheck_for_claim(&self, needed: Needed) -> Result<()> {
        self.recheck_if_rested(needed, Reach::Wide).await
    }

    /// Whether a claim on top of the cached head would have to look first.
    pub fn must_recheck(&self) -> bool {
        self.cached().is_some_and(|head| self.due_first(self.needed(&head), Reach::Wide).is_some())
    }

    /// That look, for a claim that is about to be asked for.
    pub fn recheck_ahead(self: &Arc<Self>) -> Option<BoxFuture<'static, Result<()>>> {
        let needed = self.needed(&*self.cached()?);
        let (reach, log) = (self.due_first(needed, Reach::Wide)?, self.clone());
        self.note_sought();
        Some(Box::pin(async move { log.recheck(needed, reach, Hedging::Prompt).await }))
    }

    /// The look that is due in a busy log, for a winner to run meanwhile. A loss stops a later claim.
    pub fn recheck_after_win(self: &Arc<Self>, needed: Needed) -> Option<BoxFuture<'static, ()>> {
        let reach = self.due(Reach::Wide)?;
        if let Some(kept) = &mut self.guard.lock().kept {
            kept.at = Instant::now();
            kept.wide.0 = if reach == Reach::Wide { kept.at } else { kept.wide.0 };
        }
        let log = self.clone();
        Some(Box::pin(async move { drop(log.recheck(needed, reach, Hedging::Idle).await) }))
    }

    /// The look that a claim would need first, for a transaction that has yet to place any part.
    pub async fn recheck_for_transaction(&self) -> Result<()> {
        match self.cached().filter(|head| self.id == LogId::Lake || self.wrote(head)) {
            Some(head) => self.recheck_if_rested(self.needed(&head), Reach::Wide).await,
            None => Ok(()),
        }
    }

    /// Those who read through a committer would otherwise be the last to learn of a loss.
    pub(super) async fn recheck_for_read(&self, head: &Head) -> Result<()> {
        let has_committed = self.guard.lock().own.position > 0;
        if has_committed {
            self.recheck_if_rested(self.needed(head), Reach::Last).await
        } else {
            Ok(())
        }
    }

    async fn recheck_if_rested(&self, needed: Needed, most: Reach) -> Result<()> {
        let Some(reach) = self.due_first(needed, most) else { return Ok(()) };
        self.note_sought();
        Box::pin(self.recheck(needed, reach, Hedging::Prompt)).await
    }

    /// The look that must come before a claim.
    fn due_first(&self, needed: Needed, most: Reach) -> Option<Reach> {
        let has_lost = self.guard.lock().kept.is_some_and(|it| it.has_lost());
        let has_rested = |_: &Reach| self.objects.now().since(needed.time) >= self.rechecks_apart();
        self.due(most).filter(has_rested).or(has_lost.then_some(Reach::Wide))
    }

    fn note_sought(&self) {
        if let Some(kept) = &mut self.guard.lock().kept {
            kept.sought = Some(Instant::now());
        }
    }

    fn due(&self, most: Reach) -> Option<Reach> {
        let kept = self.guard.lock().kept?;
        if most == Reach::Wide && kept.wide.0.elapsed() >= WIDE_APART {
            return Some(Reach::Wide);
        }
        (kept.at.elapsed() >= self.rechecks_apart()).then_some(Reach::Last)
    }

    fn rechecks_apart(&self) -> Duration {
        self.receipt_delay().max(SOONEST)
    }

    async fn recheck(&self, needed: Needed, reach: Reach, hedging: Hedging) -> Result<()> {
        let (began, Some(kept)) = (Instant::now(), self.guard.lock().kept) else { return Ok(()) };
        // A steady committer's checkpoints come faster than its looks, and would hide a loss.
        let is_steady = needed.is_own;
        let after = if is_steady { needed.after.min(kept.wide.1) } else { needed.after };
        let (last, earlier) = (needed.last, needed.last.position.saturating_sub(after + 1));
        // A process that writes thousands of logs asks only for the last segment of most.
        let turn = || self.wide_looks.turn_to_recheck(earlier.min(MOST as u64));
        let turn = (reach == Reach::Wide).then(turn).flatten();
        let is_wide = turn.is_some() || kept.lost.is_some();
        let first = if is_wide { after + 1 } else { last.position.max(1) };
        let (places, floors) = ((first..=last.position).rev().take(MOST), self.known_floors());
        let places = Vec::from_iter(places.chain(kept.lost).filter(|at| !floors.cover(*at)));
        let looks = stream::iter(places).map(|at| self.if_missing(at, last, hedging));
        let at_once = if matches!(hedging, Hedging::Idle) { AT_ONCE_MEANWHILE } else { AT_ONCE };
        let missing: Vec<_> = looks.buffered(at_once).try_collect().await?;
        let mut lost = missing.into_iter().flatten().max();
        // A folder itself refuses a segment that would follow none, since its log may only be away.
        if let Some(at) = lost
            && (at == last.position && self.objects.bucket().is_folder()
                || self.is_trimmed(at).await?)
        {
            lost = None;
        }
        if let Some(now) = &mut self.guard.lock().kept {
            // A look that ran beside this one may have found another loss.
            now.lost = lost.or(now.lost.filter(|_| now.lost != kept.lost));
            now.at = began.max(now.at);
            if reach == Reach::Wide {
                now.wide =
                    (began, if is_wide && lost.is_none() { needed.after } else { now.wide.1 });
            }
        }
        let Some(lost) = lost else { return Ok(()) };
        let problem = format!(
            "it was there and is gone: {PUT_BACK_OR_REPAIR}. After a repair or a rollback, restart \
             every process that uses the lake, relays too"
        );
        Err(Error::corrupt(&layout::segment(self.id, lost), problem))
    }

    async fn if_missing(
        &self,
        at: Position,
        last: Bookmark,
        hedging: Hedging,
    ) -> Result<Option<Position>> {
        let is_there = if at == last.position {
            self.has(last).await?
        } else {
            self.objects.get(&layout::segment(self.id, at), Some(0..1), hedging).await?.is_some()
        };
        Ok((!is_there).then_some(at))
    }
}
