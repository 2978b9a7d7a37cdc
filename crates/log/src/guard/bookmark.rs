//! The bookmark: the one object of a log that tells roughly how far it has got, to anyone who asks.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, Result, Time, codec, layout};

use super::PUT_BACK_OR_REPAIR;
use crate::{Head, Log};

/// A bookmark that the store dates no further back than this may be under a second old.
const FRESH: Duration = Duration::from_secs(2);

impl Log {
    /// The bookmark. One that is damaged counts as absent.
    pub async fn bookmark(&self) -> Result<Option<Bookmark>> {
        Ok(self.dated_bookmark().await?.map(|(bookmark, _)| bookmark))
    }

    async fn dated_bookmark(&self) -> Result<Option<(Bookmark, Time)>> {
        let known = self.known_bookmark();
        let found = self.objects.get(&layout::bookmark(self.id), None, Hedging::Prompt).await?;
        let found = found.and_then(|it| Some((codec::decode(&it.bytes).ok()?, it.modified)));
        let told: Bookmark = found.unwrap_or_default().0;
        // It goes back when puts land out of order, and also when the log is rolled back.
        if told.position <= known.position && told != known {
            Box::pin(self.require_kept(known)).await?;
        }
        Ok(found)
    }

    /// The furthest bookmark that this process has read or written. Makes no request.
    pub fn known_bookmark(&self) -> Bookmark {
        self.guard.lock().bookmark
    }

    /// Moves the bookmark on to the last segment of a run. Some stores take one write of a key a second,
    /// so a bookmark that has only just moved is left to the committer that has gone on from that run.
    pub async fn move_bookmark(&self, to: Bookmark) -> Result<()> {
        if !self.objects.bucket().is_folder() && !self.is_bookmark_needed(to).await? {
            return Ok(());
        }
        self.put_bookmark(to).await?;
        let mut known = self.guard.lock();
        known.bookmark = to.max(known.bookmark);
        Ok(())
    }

    async fn is_bookmark_needed(&self, to: Bookmark) -> Result<bool> {
        let Some((found, moved)) = self.dated_bookmark().await? else {
            if self.known_bookmark().position > 0 {
                // It has been lost, and a new one must not hide that segments went with it.
                self.look_beyond_unmarked(to, Time::default()).await?;
            }
            return Ok(true);
        };
        // A committer that never pauses has gone on from its own run.
        let has_gone_on = self.guard.lock().own > to;
        let may_yield = self.objects.now().since(moved) < FRESH && !has_gone_on;
        Ok(found.position < to.position
            && !(may_yield && self.segment(to.position + 1, Hedging::Idle).await?.is_some()))
    }

    /// Overwrites the bookmark, whatever it says.
    pub async fn put_bookmark(&self, to: Bookmark) -> Result<()> {
        self.objects.put(&layout::bookmark(self.id), codec::encode(&to), Hedging::Idle).await
    }

    /// Fails if a head that has just been read does not lead through the bookmark that was read beside
    /// it. As with any missing segment, a floor may explain that.
    pub(crate) async fn lead_through_bookmark(
        &self,
        head: &Head,
        bookmark: Option<Bookmark>,
    ) -> Result<()> {
        let (trail, end) = (head.trail(), head.end());
        self.require_inherited(end).await?;
        match bookmark {
            Some(told) => self.lead_through(&trail, told).await?,
            None => self.look_beyond_unmarked(end, head.state.time).await?,
        }
        // Committers read no summary. If its segments were lost they go on in their places, and it
        // would hide what they save.
        let is_summary_alone = head.is_abridged && head.unchecked.is_empty();
        let is_proven = bookmark >= Some(end) || self.guard.lock().checked == end;
        if is_summary_alone && !is_proven && !Box::pin(self.has(end)).await? {
            let hint = layout::hint(self.id);
            let problem = format!("it is missing, though {hint} tells of it: {PUT_BACK_OR_REPAIR}");
            return Err(Error::corrupt(&layout::segment(self.id, end.position), problem));
        }
        let mut known = self.guard.lock();
        known.bookmark = bookmark.filter(|it| *it <= end).unwrap_or_default().max(known.bookmark);
        Ok(())
    }
}
