//! A second proof that a log ends where its reader found an empty position.
//!
//! Cleanup deletes whatever the log does not name. If it took lost segments for the end, it would
//! delete the files of all later commits, and its own fence would fill the gap.

use ledgerline_format::{Error, Position, Result, layout};
use ledgerline_log::{Head, Log, Logs};

use crate::listing::Listing;
use crate::trim::segment_at;

/// Fails if anything in the bucket shows a position that the log cannot be read up to.
pub async fn check_end(logs: &Logs, log: &Log, head: &Head) -> Result<()> {
    let listed = last_listed(logs, log, head.state.position);
    let (listed, written) = futures::try_join!(listed, log.last_written(head))?;
    check_reaches(log, head, listed.max(written)).await
}

/// The last position that a listing shows after `position`, or else no more than that.
pub async fn last_listed(logs: &Logs, log: &Log, position: Position) -> Result<Position> {
    let (mut listing, mut last) = (Listing::segments_after(log.id(), position), 0);
    while let Some(page) = listing.next(logs.objects()).await? {
        last = page.iter().filter_map(|it| segment_at(log.id(), &it.key)).fold(last, Position::max);
    }
    Ok(last)
}

/// Fails unless the log can be read up to a position that was written before this call.
pub async fn check_reaches(log: &Log, head: &Head, written: Position) -> Result<()> {
    if written <= head.state.position {
        return Ok(());
    }
    match log.refresh().await?.state.position {
        end if end >= written => Ok(()),
        end => Err(Error::missing(&layout::segment(log.id(), end + 1))),
    }
}

/// The same for the lake log, before anything is concluded from what it does not say.
pub async fn check_end_of_lake(logs: &Logs) -> Result<()> {
    let lake = logs.lake();
    check_end(logs, &lake, &*lake.refresh().await?).await
}
