//! The bookmark: a second object that tells how far a log has got.
//!
//! A position that the store has lost looks like one that was never written, to a get and to a
//! put-if-absent alike. So a committer notes each segment that it wins here, and whoever takes a
//! position for the end of the log reads the bookmark at the same time.
//!
//! The bookmark is overwritten, so a put that lands late can put it back. Each position therefore
//! also has a *witness*: the same bytes, under a key that only its winner writes. A witness shows
//! the loss of its own segment, and the bookmark that of segments whose writers left none.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, Position, Result, Segment, State, codec, layout};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Head, Log};

/// A process that is closing waits for its last bookmark, but not through an outage.
const WRITTEN_WITHIN: Duration = Duration::from_secs(2);

/// What a process has to tell of one log, and what it knows to have been told.
#[derive(Debug, Default)]
pub(crate) struct Bookmarks {
    newest: Mutex<Bookmark>,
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
        Ok(found)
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

    /// The witness of a position. One that is damaged counts as absent.
    pub async fn witness(&self, position: Position) -> Result<Option<Bookmark>> {
        let key = layout::witness(self.id, position);
        let found = self.objects.read_advice::<Bookmark>(&key, Hedging::Prompt).await?;
        Ok(found.filter(|it| it.position == position))
    }

    /// Notes a segment that is in the bucket, or a later one. A failure leaves an older bookmark.
    pub async fn write_bookmark(&self, bookmark: Bookmark) {
        let newest = || {
            let mut newest = self.bookmarks.newest.lock();
            *newest = bookmark.max(*newest);
            *newest
        };
        newest();
        let mut sent = self.bookmarks.sent.lock().await;
        if *sent >= bookmark {
            return;
        }
        *sent = newest();
        let (key, bytes) = (layout::bookmark(self.id), codec::encode(&*sent));
        let put = timeout(WRITTEN_WITHIN, self.objects.put(&key, bytes, Hedging::Idle)).await;
        if matches!(put, Ok(Ok(_))) {
            self.know(*sent);
        }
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

    /// Fails if a witness shows that the segment at `end`, or the one after it, has been lost.
    pub(crate) async fn check_witnesses(&self, head: &Head) -> Result<()> {
        let end = Bookmark { position: head.state.position, segment: head.state.segment };
        // A busy log's bookmark is always behind. There it is for `check_won` to put it forward.
        let is_believed = *self.bookmarks.known.lock() == end || self.is_busy(head);
        let own = async { if is_believed { Ok(None) } else { self.witness(end.position).await } };
        let found = futures::try_join!(own, self.witness(end.position.saturating_add(1)))?;
        self.check_unless_trimmed(end, found.into()).await
    }

    /// Fails if a segment that has just been won took the place of one that was lost, by the
    /// bookmark or by the witness of its position.
    pub async fn check_won(&self, won: &Segment, seen: [Option<Bookmark>; 2]) -> Result<()> {
        let own = Bookmark { position: won.position, segment: won.id };
        match self.check_unless_trimmed(own, seen).await {
            Err(Error::Corrupt { .. }) => {
                // The bookmark may have been put back, and others go by it for now.
                if let [bookmark, Some(witness)] = seen
                    && bookmark < Some(witness)
                {
                    self.write_bookmark(witness).await;
                }
                Err(self.replaced(own))
            }
            checked => checked,
        }
    }

    async fn check_unless_trimmed(&self, end: Bookmark, seen: [Option<Bookmark>; 2]) -> Result<()> {
        let checked = async {
            for bookmark in seen {
                self.check_leads_to(end, bookmark).await?;
            }
            Ok(())
        };
        match checked.await {
            Err(error @ Error::Corrupt { .. }) => {
                // A position that cleanup emptied is the business of the floors' own rule (R1).
                let floors = self.floors(self.known_floors(), Hedging::Normal).await?;
                floors.cover(end.position).then_some(()).ok_or(error)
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
                     delete {} and all of {}/{} to go on without them",
                    layout::bookmark(self.id),
                    layout::home(self.id),
                    layout::WITNESSES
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
