//! Fetching a segment without the data files that it carries (R17).

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_bucket::Hedging;
use ledgerline_format::{DataFile, Error, LogId, Position, Result, Segment, codec, layout};

use crate::{Floors, Log};

/// Enough for a burst of appends, or for one upsert of a thousand keys.
const FIRST_GUESS_BYTES: u64 = 20 << 10;
const LEAST_GUESS_BYTES: u64 = 4 << 10;
const LARGEST_GUESS_BYTES: u64 = 1 << 20;

/// How long a log's frames have lately been, with room to spare. Zero if none has been read.
///
/// A short guess costs a second request, and a long one fetches some rows in vain.
#[derive(Debug, Default)]
pub(crate) struct FrameGuess(AtomicU64);

impl FrameGuess {
    fn range(&self) -> Range<u64> {
        0..Some(self.0.load(Relaxed)).filter(|bytes| *bytes > 0).unwrap_or(FIRST_GUESS_BYTES)
    }

    fn note(&self, frame_bytes: usize) {
        let earlier = self.0.load(Relaxed);
        let guess = (frame_bytes as u64 * 2).max(earlier - earlier / 32);
        self.0.store(guess.clamp(LEAST_GUESS_BYTES, LARGEST_GUESS_BYTES), Relaxed);
    }
}

impl Log {
    /// The segment at a position. It counts for nothing until a floor read confirms it.
    pub async fn segment(&self, position: Position, hedging: Hedging) -> Result<Option<Segment>> {
        let key = layout::segment(self.id, position);
        let mut range = (self.id != LogId::Lake).then(|| self.frame_guess.range());
        // Each request begins at the start, as another object may have taken the position meanwhile.
        while let Some(object) = self.objects.get(&key, range.clone(), hedging).await? {
            let (end, fetched) = (Segment::frame_end(&object.bytes), object.bytes.len());
            let is_whole = range.is_none_or(|range| range.end > fetched as u64);
            if is_whole || end.is_some_and(|end| end <= fetched) {
                self.frame_guess.note(end.unwrap_or(fetched));
                let segment: Segment = codec::decode(&object.bytes)
                    .map_err(|error| Error::undecodable(&key, &error))?;
                return Ok(Some(Segment { stored: object.modified, ..segment }));
            }
            range = end.map(|end| 0..end as u64);
        }
        Ok(None)
    }
}

impl Floors {
    /// Forgets a file's place if it is covered, so that a reader goes straight to the file's own key.
    pub fn forget_trimmed_place(&self, file: &mut DataFile) {
        if file.place().is_some_and(|place| self.cover(place.position)) {
            file.within = None;
        }
    }
}
