//! A second witness to when a segment landed, if that was well after its date (R13).
//!
//! Retention runs from the landing. The store's date shows a pause, unless the node that gave it is
//! behind. So a committer that knows of the pause says so itself. It may die first, so it writes its
//! bookmark only afterwards: a segment that has had a bookmark was prompt, or has a note.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Bookmark, Late, Position, Result, Segment, codec, layout};
use ledgerline_log::Log;
use tokio::time::{Instant, sleep};

use crate::Writer;

/// A bookmark that takes this long, with all that it waits for, may be lost, or land on top of a later one.
const HELD_UP: Duration = Duration::from_secs(1);

/// The note that a segment needs, if any. Ask once it has won its position.
pub(super) fn lateness(objects: &Objects, segment: &Segment) -> Option<Late> {
    (objects.now().since(segment.time) > Late::PAUSE).then(|| Late { by: objects.now_or_later() })
}

/// Writes a segment's note, if it needs one, and then its bookmark.
pub(super) async fn vouch(writer: Writer, log: Arc<Log>, own: Bookmark, late: Option<Late>) {
    let (objects, began) = (writer.objects(), Instant::now());
    let vouched = async {
        if let Some(late) = late {
            note(objects, &log, own.position, late).await?;
        }
        if !log.write_bookmark(own).await || began.elapsed() < HELD_UP {
            return Ok(());
        }
        // Or nothing might vouch for the last segment until the next, nor show that it was lost.
        // Whoever has read one can note it.
        let vouch_for_the_last = async {
            let head = log.refresh().await?;
            let last = Bookmark { position: head.state.position, segment: head.state.segment };
            note(objects, &log, last.position, Late { by: objects.now_or_later() }).await?;
            if !log.was_bookmarked(last.segment) {
                log.write_bookmark(last).await;
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            biased;
            () = writer.closing().then(|()| sleep(HELD_UP)) => Ok(()),
            vouched = Box::pin(vouch_for_the_last) => vouched,
        }
    };
    if let Err(error) = vouched.await {
        tracing::debug!(log = ?log.id(), %error, "a late segment was not noted");
    }
}

async fn note(objects: &Objects, log: &Log, position: Position, late: Late) -> Result<()> {
    objects.put(&layout::late(log.id(), position), codec::encode(&late), Hedging::Normal).await
}
