//! Finding the highest floor (R1).

use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Checkpoint, Error, Floor, Position, Result, layout};
use tokio::time::Instant;

use crate::Log;

/// Two restarts in less time than this may be only bad luck.
const RESTARTS_FOR: Duration = Duration::from_secs(30);

/// What is known of a log's floors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floors {
    /// How many have been seen to exist. The next one takes this number.
    pub count: u64,
    /// The last of those, unless it covers no position.
    pub last: Option<Floor>,
    /// How many a hint or a segment says there are.
    pub(crate) reported: u64,
}

impl Floors {
    /// Whether `position` may have been trimmed, so that what was seen there proves nothing.
    pub fn cover(&self, position: Position) -> bool {
        self.last.is_some_and(|floor| position <= floor.position())
    }

    /// The oldest checkpoint that the log can be replayed from, if not from its start.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        match self.last? {
            Floor::At(checkpoint) => Some(checkpoint),
            Floor::Gone => None,
        }
    }

    pub(crate) fn note_reported(&mut self, count: u64) {
        self.reported = self.reported.max(count);
    }

    /// Whichever has seen more.
    pub fn or_later(self, other: Self) -> Self {
        if other.count > self.count { Self { reported: self.reported, ..other } } else { self }
    }

    fn saw(&mut self, number: u64, floor: Floor) {
        self.count = number + 1;
        self.last = Some(floor).filter(|floor| *floor != Floor::at_start());
    }
}

/// A read begins again whenever a floor overtakes it. One that takes longer than the log's
/// retention would do so for ever. By default there is no limit: a writer has its own timeout.
#[derive(Default)]
pub(super) struct Restarts {
    until: Option<Instant>,
    count: u32,
}

impl Restarts {
    pub fn limited() -> Self {
        Self { until: Some(Instant::now() + RESTARTS_FOR), count: 0 }
    }

    /// The first is always allowed, as the process may only have been paused.
    pub fn allow(&mut self) -> Result<()> {
        self.count += 1;
        if self.count == 1 || self.until.is_none_or(|until| Instant::now() < until) {
            return Ok(());
        }
        let why = "versions expire faster than this process reads them: lengthen the retention";
        Err(Error::Expired(why.to_owned()))
    }
}

impl Log {
    /// Every floor published before this call. One request, unless there is a new one.
    pub async fn floors(&self, known: Floors, hedging: Hedging) -> Result<Floors> {
        let mut known = known.or_later(*self.last_floors.lock());
        let mut numbers = match std::mem::take(&mut known.reported).min(1 << 48) {
            reported if reported > known.count => vec![reported - 1, reported],
            _ => vec![known.count],
        };
        // Each round probes further apart (0, 1, 4, 13, ...), until it has all the floors before one
        // that it has seen missing. That one may be there by now, and so on for ever.
        let mut missing = u64::MAX;
        for leaps in [1, 4].into_iter().chain(std::iter::repeat(12)) {
            let keys: Vec<_> =
                numbers.iter().map(|&number| layout::floor(self.id, number)).collect();
            let found =
                try_join_all(keys.iter().map(|key| self.objects.read(key, hedging))).await?;
            for (&number, floor) in numbers.iter().zip(found) {
                match floor {
                    Some(floor) => known.saw(number, floor),
                    None => missing = missing.min(number),
                }
            }
            if known.count >= missing {
                break;
            }
            let ahead = (0..leaps).map(|leap| known.count + 3u64.pow(leap) / 2);
            numbers = ahead.filter(|number| *number < missing).collect();
        }
        let mut last = self.last_floors.lock();
        *last = known.or_later(*last);
        Ok(known)
    }
}
