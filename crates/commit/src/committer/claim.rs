//! Putting a segment, with the bookmark and its witness read beside it and written after it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, try_join};
use ledgerline_bucket::{Claim, Hedging};
use ledgerline_format::{Bookmark, Result, Segment, codec, layout};
use ledgerline_log::Log;
use tokio::time::{Instant, timeout};

use super::late::{WAITED_FOR, lateness, vouch};
use crate::Writer;

/// No rival has written a segment and its bookmark, and had the segment lost, in less time than this.
const JUST_SEEN: Duration = Duration::from_millis(25);
/// A read or a put that takes longer was held up, so what was seen at its start is old.
const HELD_UP: Duration = Duration::from_millis(500);

/// Puts a segment if its position is empty. A position that the store has lost is not won, and nor
/// is one after it: `before` has the segments under this one whose witnesses are yet to be read.
/// The log was found to end before that position `staleness` ago, by a read or a claim that began
/// at `asked`.
pub(super) async fn claim(
    writer: &Writer,
    log: Arc<Log>,
    segment: &Segment,
    before: &[Bookmark],
    hedging: Hedging,
    staleness: Duration,
    asked: Instant,
) -> Result<Claim> {
    let (objects, key) = (writer.objects(), layout::segment(log.id(), segment.position));
    // Side by side, so that the look costs no round.
    let is_old = staleness >= JUST_SEEN || asked.elapsed() > HELD_UP;
    let look = |is_old: bool| {
        let bookmark = OptionFuture::from(is_old.then(|| log.bookmark()));
        try_join(bookmark.map(|it| it.unwrap_or(Ok(None))), log.witness(segment.position))
    };
    let began = Instant::now();
    let put = objects.claim(&key, codec::encode(segment), hedging);
    // Only a winner waits for what is read beside its put.
    let won = put.map(|it| if matches!(it, Ok(Claim::Won)) { Ok(()) } else { Err(it) });
    let (seen, checked) =
        match try_join(won, join(look(is_old), log.check_run(before)).map(Ok)).await {
            Ok(((), read)) => read,
            Err(not_won) => return not_won,
        };
    checked?;
    let late = lateness(objects, segment);
    let (bookmark, witness) = if began.elapsed() > HELD_UP { look(true).await } else { seen }?;
    log.check_won(segment, [bookmark, witness]).await?;
    let own = Bookmark { position: segment.position, segment: segment.id };
    // The log may have gone on while this process slept.
    let is_last = bookmark <= Some(own);
    let written = writer.spawn(vouch(writer.clone(), log, own, late, is_last));
    // A folder is quick, and may be copied or removed as soon as the call returns.
    if objects.bucket().is_folder() {
        let _ = timeout(WAITED_FOR, written).await;
    }
    Ok(Claim::Won)
}
