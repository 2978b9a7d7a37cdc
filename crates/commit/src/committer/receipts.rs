//! When a committer writes its receipts, and copies them to the bookmark. No commit to a bucket waits.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all};
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_format::{Bookmark, Late, LogId, Position, Receipt, Segment, Time, codec, layout};
use ledgerline_log::{Head, Log};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Writer;

/// A caller who waits for a receipt does so for this long, and not through an outage.
pub(super) const WAITED_FOR: Duration = Duration::from_secs(2);
/// Some stores take one write of a key a second, and others keep every version of it.
const BOOKMARKS_APART: Duration = Duration::from_secs(1);
/// A server writes to many quiet tables, whose bookmarks would cost as much as their receipts. So it
/// leaves a table's bookmark behind for this long, but not by so many positions, which readers guess at.
const BOOKMARK_DELAY: Duration = Duration::from_secs(60);
const BOOKMARK_LAG: Position = 6;
/// A run that has not grown for this long gets its receipt early, since its committer may die.
const QUIET: Duration = Duration::from_millis(400);
const EARLY_AT_ONCE: usize = 16;

/// A process's turns to write receipts before they are due. However many logs go quiet, and however
/// slow the store is, those add only a few requests to the ones under way.
#[derive(Debug)]
pub(super) struct EarlyTurns(Semaphore);

impl Default for EarlyTurns {
    fn default() -> Self {
        Self(Semaphore::new(EARLY_AT_ONCE))
    }
}

/// What one committer has yet to write.
pub(super) struct Receipts {
    log: Arc<Log>,
    owed: Mutex<Owed>,
    has_new_run: Notify,
}

#[derive(Default)]
struct Owed {
    /// Oldest first, with when they are due. Only the last can grow.
    runs: Option<(Vec<Receipt>, Instant)>,
    /// When the log counts as quiet, unless those runs grow.
    quiet_at: Option<Instant>,
    bookmark: Option<(Bookmark, Instant)>,
    last_bookmarked: Option<Instant>,
    has_task: bool,
}

impl Receipts {
    pub fn new(log: Arc<Log>) -> Arc<Self> {
        Arc::new(Self { log, owed: Mutex::default(), has_new_run: Notify::new() })
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// By when a segment had landed, if that was well after its date (R13). Ask as soon as it has won.
    ///
    /// The store's date shows a pause too, unless the node that gave it is behind.
    pub fn lateness(objects: &Objects, segment: &Segment) -> Option<Time> {
        (objects.now().since(segment.time) > Late::PAUSE).then(|| objects.now_or_later())
    }

    /// The first position of the run that a segment on top of `tip` would join.
    pub fn run_after(&self, tip: &Head) -> Position {
        let owed = self.owed.lock();
        let open = owed.runs.as_ref().and_then(|(runs, _)| runs.last());
        open.filter(|it| it.through() == tip.end()).map_or(tip.state.position + 1, Receipt::from)
    }

    /// Owes a receipt for a segment that has been won, on top of one that is dated `parent_time`.
    pub async fn add(
        self: &Arc<Self>,
        writer: &Writer,
        won: &Segment,
        late: Option<Time>,
        parent_time: Time,
    ) {
        let (own, delay) = (won.link().at, self.log.receipt_delay());
        self.log.note_won(own);
        if delay.is_zero() {
            let (this, owner) = (self.clone(), writer.clone());
            let written =
                async move { this.write(&owner, vec![Receipt::new(own, late)], Some(own)).await };
            return drop(timeout(WAITED_FOR, writer.spawn(written)).await);
        }
        // A mere writer may be gone at any moment, and a quiet log gives it no other segment to wait for.
        let is_alone = !writer.options().is_server && won.time.since(parent_time) > delay;
        let due = Instant::now() + if is_alone { Duration::ZERO } else { delay };
        let mut owed = self.owed.lock();
        owed.quiet_at = Some(Instant::now() + QUIET);
        if owed.runs.is_none() && owed.has_task {
            self.has_new_run.notify_one();
        }
        let (runs, _) = owed.runs.get_or_insert((Vec::new(), due));
        // If its run's receipt left while it was being put, it begins another.
        match runs
            .last_mut()
            .filter(|it| it.from() == won.run && it.through().segment == won.parent)
        {
            Some(open) => open.extend(own, late),
            None => runs.push(Receipt::new(own, late)),
        }
        if !std::mem::replace(&mut owed.has_task, true) {
            writer.spawn(self.clone().write_when_due(writer.clone()));
        }
    }

    async fn write_when_due(self: Arc<Self>, writer: Writer) {
        while let Some(wake) = self.next_wake() {
            let early_turn = tokio::select! {
                biased;
                () = writer.closing() => None,
                () = self.log.crowded_out() => None,
                () = sleep_until(wake) => None,
                () = self.has_new_run.notified() => continue,
                turn = self.turn_once_quiet(&writer.0.output.early_turns) => turn,
            };
            let (runs, bookmark) = self.take_due(&writer, early_turn.is_some());
            // Boxed, so that the task of an idle table is small.
            Box::pin(self.write(&writer, runs, bookmark)).await;
        }
    }

    async fn turn_once_quiet<'a>(&self, turns: &'a EarlyTurns) -> Option<SemaphorePermit<'a>> {
        let quiet_at = || self.owed.lock().quiet_at;
        while let Some(at) = quiet_at() {
            sleep_until(at).await;
            let turn = turns.0.acquire().await;
            if quiet_at() == Some(at) {
                return turn.ok();
            }
        }
        std::future::pending().await
    }

    /// None once it owes nothing.
    fn next_wake(&self) -> Option<Instant> {
        let mut owed = self.owed.lock();
        let dues = owed.runs.iter().map(|(_, due)| *due).chain(owed.bookmark.map(|(_, due)| due));
        let due = dues.min();
        owed.has_task = due.is_some();
        due
    }

    fn take_due(&self, writer: &Writer, is_quiet: bool) -> (Vec<Receipt>, Option<Bookmark>) {
        let (mut owed, now) = (self.owed.lock(), Instant::now());
        let is_due = |due: Instant| due <= now || writer.is_closing() || self.log.is_crowded_out();
        let taken = owed.runs.take_if(|(_, due)| is_quiet || is_due(*due));
        // An early receipt does not bring the bookmark forward.
        let (runs, due) = taken.unwrap_or((Vec::new(), now));
        if let Some(last) = runs.last() {
            owed.quiet_at = None;
            let marked = self.log.known_bookmark().position;
            let can_wait = writer.options().is_server
                && self.log.id() != LogId::Lake
                && marked > 0
                && last.through().position < marked + BOOKMARK_LAG;
            owed.owe_bookmark(last.through(), if can_wait { now + BOOKMARK_DELAY } else { due });
        }
        let bookmark = owed.bookmark.take_if(|(_, due)| is_due(*due)).map(|(it, _)| it);
        owed.last_bookmarked = bookmark.map(|_| now).or(owed.last_bookmarked);
        (runs, bookmark)
    }

    async fn write(&self, writer: &Writer, runs: Vec<Receipt>, bookmark: Option<Bookmark>) {
        let receipts = join_all(runs.iter().map(|run| self.write_receipt(writer.objects(), *run)));
        let moved = OptionFuture::from(bookmark.map(|to| self.log.move_bookmark(to)));
        let (are_enough, moved) = tokio::select! {
            biased;
            () = writer.closing().then(|()| sleep(WAITED_FOR)) => return,
            written = join(receipts, moved) => written,
        };
        if let Some(Err(error)) = moved {
            tracing::debug!(log = ?self.log.id(), %error, "the bookmark was not moved");
        }
        if let Some(last) =
            runs.last().filter(|_| bookmark.is_none() && are_enough.contains(&false))
        {
            self.owed.lock().owe_bookmark(last.through(), Instant::now());
        }
    }

    /// False if it fails, or if the run before has no receipt. Then only the bookmark can guard those.
    async fn write_receipt(&self, objects: &Objects, receipt: Receipt) -> bool {
        let key = layout::receipt(self.log.id(), receipt.from());
        match objects.claim(&key, codec::encode(&receipt), Hedging::Idle).await {
            Ok(Claim::Won) => return self.log.note_receipt(receipt),
            // Or else this committer was paused, and its segments lie under the floor.
            Ok(Claim::Lost(_)) => {
                tracing::warn!(key, "another run began here: `verify` will tell if it is lost")
            }
            Err(error) => tracing::debug!(key, %error, "a receipt was not written"),
        }
        false
    }
}

impl Owed {
    fn owe_bookmark(&mut self, to: Bookmark, due: Instant) {
        let due = self.bookmark.map_or(due, |(_, earlier)| due.min(earlier));
        let soonest = self.last_bookmarked.map(|last| last + BOOKMARKS_APART);
        self.bookmark = Some((to, soonest.map_or(due, |soonest| due.max(soonest))));
    }
}
