//! A second witness to when a segment landed, if that was well after its date (R13).
//!
//! Retention runs from the landing. The store's date shows a pause, unless the node that gave it is
//! behind. So a committer that knows of the pause says so itself.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Late, LogId, Segment, codec, layout};

use crate::Writer;

/// Any clock may be this far out, so a shorter pause is not worth a note.
const PAUSE: Duration = Duration::from_secs(2);

/// Call it once `segment` has won its position. No commit waits for the note.
pub(super) fn note_if_late(writer: &Writer, log: LogId, segment: &Segment) {
    let objects = writer.objects().clone();
    if objects.now().since(segment.time) <= PAUSE {
        return;
    }
    let (key, late) = (layout::late(log, segment.position), Late { by: objects.now_or_later() });
    writer.spawn(async move {
        if let Err(error) = objects.put(&key, codec::encode(&late), Hedging::Normal).await {
            tracing::debug!(?log, %error, "a late segment was not noted");
        }
    });
}
