//! Putting a segment, and making sure that it has not taken the place of a lost one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, try_join};
use ledgerline_bucket::{Claim, Hedging};
use ledgerline_format::{Bookmark, Result, Segment, Time, Trail, codec, layout};
use ledgerline_log::{Head, Log, Look, Loss, Needed};
use tokio::time::{Instant, timeout};

use super::receipts::{Receipts, WAITED_FOR};
use crate::Writer;

/// No rival has written a segment and its receipt, and had the segment lost, in less time than this.
const JUST_SEEN: Duration = Duration::from_millis(25);
/// A put that takes longer was held up, so what was seen beside it is old.
const HELD_UP: Duration = Duration::from_millis(500);

/// What a segment is built on.
pub(super) struct Tip {
    trail: Trail,
    time: Time,
    needed: Needed,
    /// How long ago the log was found to end there.
    staleness: Duration,
}

impl Tip {
    pub fn new(log: &Log, head: Option<&Head>, staleness: Duration) -> Self {
        let (trail, time) = head.map(|head| (head.trail(), head.state.time)).unwrap_or_default();
        Self {
            trail,
            time,
            needed: head.map(|head| log.needed(head)).unwrap_or_default(),
            staleness,
        }
    }
}

/// Fails if the bucket is found to have lost a segment that this process has seen. It puts nothing.
pub(super) async fn check_tip(writer: &Writer, log: &Arc<Log>, tip: &Tip) -> Result<()> {
    if let Some(look) = log.recheck_for_claim(tip.needed).await? {
        let owner = writer.clone();
        writer.spawn(async move {
            tokio::select! {
                biased;
                () = owner.closing() => {}
                () = look => {}
            }
        });
    }
    Ok(())
}

/// Puts a segment if its position is empty. A position that the store has lost is not won, and nor
/// is one after it.
///
/// A segment that was written since this process last looked at the receipts is too young to be sure
/// of one. So a server, which seldom has a rival, looks no more often than receipts are written.
/// Any other writer also looks whenever a rival has had time to commit and close.
pub(super) async fn claim(
    writer: &Writer,
    receipts: &Arc<Receipts>,
    segment: &Segment,
    tip: Tip,
    hedging: Hedging,
) -> Result<Claim> {
    let (objects, log, began) = (writer.objects(), receipts.log(), Instant::now());
    let (key, delay) = (layout::segment(log.id(), segment.position), log.receipt_delay());
    let unlooked = log.checked_since(tip.trail.last().at).unwrap_or(Duration::MAX);
    let must_look = unlooked >= delay || !writer.options().is_server && tip.staleness >= JUST_SEEN;
    let look = || Box::pin(try_join(log.look_at_receipts(&tip.trail), log.bookmark()));
    let put = objects.claim(&key, codec::encode(segment), hedging);
    // Side by side, so that the look costs no round. Only a winner waits for it.
    let won = put.map(|it| if matches!(it, Ok(Claim::Won)) { Ok(()) } else { Err(it) });
    let mut seen = match try_join(won, OptionFuture::from(must_look.then(look)).map(Ok)).await {
        Ok(((), seen)) => seen,
        Err(not_won) => return not_won,
    };
    let late = Receipts::lateness(objects, segment);
    let took = began.elapsed();
    if took > HELD_UP && unlooked.saturating_add(took) > delay + HELD_UP {
        seen = Some(look().await);
    }
    if let Some(seen) = seen {
        Box::pin(judge(log, segment, &tip, seen?)).await?;
    }
    receipts.add(writer, segment, late, tip.time).await;
    Ok(Claim::Won)
}

async fn judge(
    log: &Log,
    won: &Segment,
    tip: &Tip,
    (look, bookmark): (Look, Option<Bookmark>),
) -> Result<()> {
    let mut trail = tip.trail.clone();
    trail.push(won.link(), won.checked);
    if bookmark.is_none() {
        log.look_beyond_unmarked(won.link().at, tip.time).await?;
    }
    let Err(Loss { told, error }) = log.judge(&trail, look, bookmark).await else { return Ok(()) };
    // Other committers go by the bookmark before they claim, and it may be behind.
    if let Some(lost) = told.filter(|lost| bookmark < Some(*lost)) {
        let _ = timeout(WAITED_FOR, log.put_bookmark(lost)).await;
    }
    Err(error)
}
