//! The bookmark: a second object that tells how far a log has got.
//!
//! A position that the store has lost looks like one that was never written, to a get and to a
//! put-if-absent alike. So a committer notes each segment that it wins here, and whoever takes a
//! position for the end of the log reads the bookmark at the same time.
//!
//! The bookmark is overwritten, so a put that lands late can put it back. Each position therefore
//! also has a *witness*: the same bytes, under a key that only its winner writes. A witness shows
//! the loss of its own segment, and the bookmark that of segments whose writers left none.
//!
//! A writer that claims a lost position is refused, but its segment stays there, and a rival may put
//! one on top before it is refused too. Neither gets a witness. So a head counts only once the
//! witnesses have been read back to one that names its segment, which vouches for all before it.

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Bookmark, Error, Position, Result, Segment, codec, layout};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Head, Log};

/// A process that is closing waits for its last bookmark, but not through an outage.
const WRITTEN_WITHIN: Duration = Duration::from_secs(2);
/// So many witnesses are read first. A busy log's last one is often still on its way.
const LIKELY: usize = 2;
const EARLIER_AT_ONCE: usize = 32;
/// What to do about a lost segment.
pub(crate) const PUT_BACK_OR_REPAIR: &str =
    "put it back, or if it and all after it are lost for good, run `ledgerline repair`";

/// What a process has to tell of one log, and what it knows to have been told.
#[derive(Debug, Default)]
pub(crate) struct Bookmarks {
    newest: Mutex<Bookmark>,
    /// Held while one is sent, so that they land in order and a busy log skips some.
    sent: tokio::sync::Mutex<Bookmark>,
    /// The furthest that has been in the bucket, of those whose segments this process has seen.
    known: Mutex<Bookmark>,
    /// The furthest segment up to which this process has checked the witnesses.
    checked: Mutex<Bookmark>,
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

    /// Fails if the log cannot be read on from `head`, though a bookmark tells of more, or if that
    /// names another segment than one of its own. As with any missing segment, a floor may explain it.
    pub(crate) async fn check_bookmark(
        &self,
        head: &Head,
        bookmark: Option<Bookmark>,
    ) -> Result<()> {
        self.check_leads_to(head.end(), bookmark).await?;
        if let Some(stray) = head.unchecked.iter().find(|it| contradicts(bookmark, it)) {
            return Err(self.replaced(*stray));
        }
        let is_summary_alone = head.is_abridged && head.unchecked.is_empty();
        if is_summary_alone && bookmark < Some(head.end()) {
            Box::pin(self.check_has_summarised(head.end())).await?;
        }
        bookmark.filter(|it| *it <= head.end()).inspect(|it| self.know(*it));
        Ok(())
    }

    /// Committers read no summary. If its segments were lost they go on in their places, and it
    /// would hide what they save.
    async fn check_has_summarised(&self, end: Bookmark) -> Result<()> {
        let found = self.segment(end.position, Hedging::Prompt).await?;
        if found.is_some_and(|segment| segment.id == end.segment) {
            return Ok(());
        }
        let problem = format!(
            "it is missing, though {} tells of it: {PUT_BACK_OR_REPAIR}",
            layout::hint(self.id)
        );
        Err(Error::corrupt(&layout::segment(self.id, end.position), problem))
    }

    /// Fails if a witness shows that one of a head's segments, or the one after it, has been lost.
    pub(crate) async fn check_witnesses(&self, head: &Head) -> Result<()> {
        let (end, unchecked) = (head.end(), self.still_unchecked(&head.unchecked));
        // A quiet log's last witness is read each time, as it may have landed late.
        let is_believed = *self.bookmarks.known.lock() == end || self.is_busy(head);
        let run = if unchecked.is_empty() && !is_believed { &[end] } else { unchecked };
        let next = self.witness(end.position.saturating_add(1));
        let found = futures::try_join!(self.find_lost(run), next)?;
        found.0.map_or(Ok(()), |lost| Err(self.replaced(lost)))?;
        self.check_unless_trimmed(end, [found.1, None]).await
    }

    /// Fails if one of a head's [unchecked](Head::unchecked) segments took the place of a lost one.
    pub async fn check_run(&self, run: &[Bookmark]) -> Result<()> {
        let Some(lost) = self.find_lost(self.still_unchecked(run)).await? else { return Ok(()) };
        // Committers of a busy log claim before they look, and the bookmark stops them sooner.
        self.write_bookmark(lost).await;
        Err(self.replaced(lost))
    }

    /// Fails if one of these consecutive segments, which were read apart from any head, took the place
    /// of a lost one, or if `told` names a later one that they do not lead to.
    pub(crate) async fn check_stretch(
        &self,
        segments: &[Segment],
        told: Option<Bookmark>,
    ) -> Result<()> {
        let run = Vec::from_iter(segments.iter().map(bookmark_of));
        let Some(&end) = run.last() else { return Ok(()) };
        if let Some(stray) = run.iter().find(|it| contradicts(told, it)) {
            return Err(self.replaced(*stray));
        }
        let (lost, ()) = futures::try_join!(
            self.find_lost(self.still_unchecked(&run)),
            self.check_unless_trimmed(end, [told, None])
        )?;
        lost.map_or(Ok(()), |lost| Err(self.replaced(lost)))
    }

    /// Fails if a witness shows that the segment after this one has been lost.
    pub(crate) async fn check_is_last(&self, segment: &Segment) -> Result<()> {
        let next = self.witness(segment.position.saturating_add(1)).await?;
        self.check_unless_trimmed(bookmark_of(segment), [next, None]).await
    }

    /// Fails if any of these has a damaged witness, or another's, whatever vouches for it. No floor
    /// may cover them.
    pub async fn check_each_witness(&self, segments: &[Segment]) -> Result<()> {
        let checks = segments.iter().map(|segment| async move {
            let seen = bookmark_of(segment);
            let key = layout::witness(self.id, seen.position);
            let witness = self.read_intact(&key).await?;
            if witness.is_some_and(|it| it.position != seen.position) {
                return Err(damaged(&key));
            }
            if contradicts(witness, &seen) { Err(self.replaced(seen)) } else { Ok(()) }
        });
        try_join_all(checks).await.map(drop)
    }

    /// Fails if the bookmark is damaged.
    pub async fn check_bookmark_is_intact(&self) -> Result<()> {
        self.read_intact(&layout::bookmark(self.id)).await.map(drop)
    }

    /// Readers pass over a damaged bookmark or witness, but it would no longer show a loss.
    async fn read_intact(&self, key: &str) -> Result<Option<Bookmark>> {
        self.objects.read(key, Hedging::Prompt).await.map_err(|error| match error {
            Error::Corrupt { .. } => damaged(key),
            error => error,
        })
    }

    /// The part of a run of segments that follows all which this process knows to be vouched for.
    pub(crate) fn still_unchecked<'a>(&self, run: &'a [Bookmark]) -> &'a [Bookmark] {
        let (known, checked) = (*self.bookmarks.known.lock(), *self.bookmarks.checked.lock());
        run.rsplit(|it| *it == known || *it == checked).next().unwrap_or(run)
    }

    /// Reads the witnesses of a run from its end, and gives one that names another segment.
    async fn find_lost(&self, run: &[Bookmark]) -> Result<Option<Bookmark>> {
        let (earlier, last) = run.split_at(run.len().saturating_sub(LIKELY));
        for part in [last].into_iter().chain(earlier.rchunks(EARLIER_AT_ONCE)) {
            let found = try_join_all(part.iter().map(|it| self.witness(it.position))).await?;
            let mut pairs = found.iter().zip(part);
            if let Some((&lost, at)) = pairs.rfind(|(witness, at)| contradicts(**witness, at)) {
                // A position that cleanup emptied is the business of the floors' own rule (R1).
                let floors = self.floors(self.known_floors(), Hedging::Normal).await?;
                return Ok(lost.filter(|_| !floors.cover(at.position)));
            }
            if found.iter().any(Option::is_some) {
                break;
            }
        }
        let mut checked = self.bookmarks.checked.lock();
        *checked = run.last().map_or(*checked, |end| *end.max(&checked));
        Ok(None)
    }

    /// Fails if a segment that has just been won took the place of one that was lost, by the
    /// bookmark or by the witness of its position.
    pub async fn check_won(&self, won: &Segment, seen: [Option<Bookmark>; 2]) -> Result<()> {
        let own = bookmark_of(won);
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
                let problem = format!("it is missing: {PUT_BACK_OR_REPAIR}");
                Err(Error::corrupt(&layout::segment(self.id, end.position + 1), problem))
            }
        }
    }

    fn replaced(&self, Bookmark { position, .. }: Bookmark) -> Error {
        let problem =
            format!("the segment that was first written there has been lost: {PUT_BACK_OR_REPAIR}");
        Error::corrupt(&layout::segment(self.id, position), problem)
    }
}

fn damaged(key: &str) -> Error {
    Error::corrupt(key, "it is damaged: put it back, or delete it, which loses no commit")
}

fn bookmark_of(segment: &Segment) -> Bookmark {
    Bookmark { position: segment.position, segment: segment.id }
}

/// Whether a bookmark or a witness names another segment at this one's position.
fn contradicts(told: Option<Bookmark>, seen: &Bookmark) -> bool {
    told.is_some_and(|told| told.position == seen.position && told != *seen)
}
