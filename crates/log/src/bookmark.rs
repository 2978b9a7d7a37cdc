//! The bookmark: a second object that tells how far a log has got.
//!
//! A position that the store has lost looks like one that was never written, to a get and to a
//! put-if-absent alike. So a committer notes each segment that it wins here, and whoever takes a
//! position for the end of the log reads the bookmark at the same time.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, Result, Segment, State, codec, layout};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Log;

/// A process that is closing waits for its last bookmark, but not through an outage.
const WRITTEN_WITHIN: Duration = Duration::from_secs(2);

/// What a process has to tell of one log, and what it knows to have been told.
#[derive(Debug, Default)]
pub(crate) struct Bookmarks {
    newest: Mutex<Bookmark>,
    last_read: Mutex<Bookmark>,
    /// Held while one is sent, so that they land in order and a busy log skips some.
    sent: tokio::sync::Mutex<Bookmark>,
    /// The furthest that has been in the bucket, of those whose segments this process has seen.
    known: Mutex<Bookmark>,
}

impl Log {
    /// The bookmark. One that is damaged counts as absent.
    pub async fn bookmark(&self) -> Result<Option<Bookmark>> {
        let known = *self.bookmarks.known.lock();
        let found = self.objects.read_advice(&layout::bookmark(self.id), Hedging::Prompt).await?;
        let told: Bookmark = found.unwrap_or_default();
        // A folder has its own way to tell a log that is away, and looks before every claim.
        if told.position <= known.position && told != known && !self.objects.bucket().is_folder() {
            Box::pin(self.check_still_has(known)).await?;
        }
        Ok(found.inspect(|it| *self.bookmarks.last_read.lock() = *it))
    }

    /// A bookmark goes back when puts land out of order, and also when a backup is put in the log's place.
    async fn check_still_has(&self, known: Bookmark) -> Result<()> {
        let found = self.segment(known.position, Hedging::Normal).await?;
        if found.is_some_and(|segment| segment.id == known.segment)
            || self.floors(self.known_floors(), Hedging::Normal).await?.cover(known.position)
        {
            return Ok(());
        }
        let problem = "it was there and is gone, so the log was emptied or rolled back: if that was \
                       meant, stop every process that uses the lake, relays too, and do it again";
        Err(Error::corrupt(&layout::segment(self.id, known.position), problem))
    }

    fn know(&self, bookmark: Bookmark) {
        let mut known = self.bookmarks.known.lock();
        *known = bookmark.max(*known);
    }

    /// Whether the segment with this id is the last whose bookmark this process has read, or made.
    /// Its committer then lived to say so if it was late (R13).
    pub fn was_bookmarked(&self, segment: u64) -> bool {
        let Bookmarks { newest, last_read, .. } = &self.bookmarks;
        [newest, last_read].iter().any(|it| it.lock().segment == segment)
    }

    /// Notes a segment that is in the bucket, or a later one. A failure leaves an older bookmark.
    /// Says whether it sent a put, and has no later one to send.
    pub async fn write_bookmark(&self, bookmark: Bookmark) -> bool {
        let newest = || {
            let mut newest = self.bookmarks.newest.lock();
            *newest = bookmark.max(*newest);
            *newest
        };
        newest();
        let mut sent = self.bookmarks.sent.lock().await;
        if *sent >= bookmark {
            return false;
        }
        *sent = newest();
        let (key, bytes) = (layout::bookmark(self.id), codec::encode(&*sent));
        let put = timeout(WRITTEN_WITHIN, self.objects.put(&key, bytes, Hedging::Idle)).await;
        if matches!(put, Ok(Ok(_))) {
            self.know(*sent);
        }
        *sent == newest()
    }

    /// Fails if the log cannot be read on from `end`, though a bookmark tells of more.
    /// As with any missing segment, a floor may explain that.
    pub(crate) async fn check_bookmark(
        &self,
        end: &State,
        bookmark: Option<Bookmark>,
    ) -> Result<()> {
        let end = Bookmark { position: end.position, segment: end.segment };
        self.check_leads_to(end, bookmark).await?;
        bookmark.filter(|it| *it <= end).inspect(|it| self.know(*it));
        Ok(())
    }

    /// Fails if a segment that has just been won took the place of one that was lost.
    pub async fn check_won(&self, won: &Segment, bookmark: Option<Bookmark>) -> Result<()> {
        let own = Bookmark { position: won.position, segment: won.id };
        match self.check_leads_to(own, bookmark).await {
            Err(Error::Corrupt { .. }) => {
                // A position that cleanup emptied is the business of the committer's own rules (R1).
                let floors = self.floors(self.known_floors(), Hedging::Normal).await?;
                floors.cover(won.position).then_some(()).ok_or_else(|| self.replaced(own))
            }
            checked => checked,
        }
    }

    async fn check_leads_to(&self, end: Bookmark, bookmark: Option<Bookmark>) -> Result<()> {
        let Some(bookmark) = bookmark.filter(|it| it.position >= end.position && *it != end) else {
            return Ok(());
        };
        if bookmark.position == end.position {
            return Err(self.replaced(end));
        }
        // The log may just have grown since its end was seen.
        match self.segment(end.position + 1, Hedging::Normal).await? {
            Some(next) if next.parent == end.segment => Ok(()),
            Some(_) => Err(self.replaced(end)),
            None => {
                let problem = format!(
                    "it is missing: put it back, or if it and all after it are lost for good, \
                     delete {} to go on without them",
                    layout::bookmark(self.id)
                );
                Err(Error::corrupt(&layout::segment(self.id, end.position + 1), problem))
            }
        }
    }

    fn replaced(&self, Bookmark { position, .. }: Bookmark) -> Error {
        let problem = "the segment that was first written there has been lost";
        Error::corrupt(&layout::segment(self.id, position), problem)
    }
}
