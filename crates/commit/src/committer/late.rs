//! A second word on when a segment landed, if that was well after its date (R13).
//!
//! Retention runs from the landing. The store's date shows a pause, unless the node that gave it is
//! behind. So a committer that knows of the pause says so itself. It may die first, so it writes its
//! witness only afterwards: a segment that has a witness was prompt, or has a note.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Bookmark, Late, Result, Segment, codec, layout};
use ledgerline_log::Log;
use tokio::time::sleep;

use crate::Writer;

/// A caller who waits for a witness does so for this long, and not through an outage.
pub(super) const WAITED_FOR: Duration = Duration::from_secs(2);

/// The note that a segment needs, if any. Ask once it has won its position.
pub(super) fn lateness(objects: &Objects, segment: &Segment) -> Option<Late> {
    (objects.now().since(segment.time) > Late::PAUSE).then(|| Late { by: objects.now_or_later() })
}

/// Writes a segment's note, if it needs one, and then its witness. The bookmark need not wait.
pub(super) async fn vouch(
    writer: Writer,
    log: Arc<Log>,
    own: Bookmark,
    late: Option<Late>,
    is_last: bool,
) {
    let objects = writer.objects();
    let vouched = async {
        if let Some(late) = late {
            let key = layout::late(log.id(), own.position);
            objects.put(&key, codec::encode(&late), Hedging::Normal).await?;
        }
        let key = layout::witness(log.id(), own.position);
        tokio::select! {
            biased;
            () = writer.closing().then(|()| sleep(WAITED_FOR)) => Result::Ok(()),
            put = objects.put(&key, codec::encode(&own), Hedging::Idle) => put,
        }
    };
    let bookmarked = OptionFuture::from(is_last.then(|| log.write_bookmark(own)));
    if let (Err(error), _) = futures::join!(vouched, bookmarked) {
        tracing::debug!(log = ?log.id(), %error, "a segment has no witness");
    }
}
