//! The last segments and packs that this process has put, so that it need not fetch their files again (R17).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{DataFile, FileName, Position, Segment};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Log;

const LEAST_OBJECTS: usize = 4;
/// More are kept for so long, as far as they fit. A follower that is later than that asks for many at once.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shared {
    Segment(Position),
    Pack(FileName),
}

/// A log keeps these for as long as anyone holds them. The newest is first.
#[derive(Debug, Default)]
pub struct Carried(Mutex<VecDeque<(Shared, Bytes, Instant)>>);

impl Carried {
    pub(crate) fn note(&self, segment: &Segment) {
        segment.object.iter().for_each(|it| self.keep(Shared::Segment(segment.position), it));
    }

    fn keep(&self, name: Shared, object: &Bytes) {
        let (mut kept, mut bytes, now) = (self.0.lock(), 0, Instant::now());
        kept.push_front((name, object.clone(), now));
        let recent = kept.iter().take_while(|(_, object, put)| {
            bytes += object.len();
            bytes <= MOST_BYTES && now - *put <= KEPT_FOR
        });
        let count = recent.count().max(LEAST_OBJECTS);
        kept.truncate(count);
    }

    /// The segment or pack that holds a file. A segment that lost its position to another does not.
    pub fn object_of(&self, file: &DataFile) -> Option<Bytes> {
        let place = file.place()?;
        let name = place.pack.map_or(Shared::Segment(place.position), Shared::Pack);
        let (_, object, _) = self.0.lock().iter().find(|(it, ..)| *it == name)?.clone();
        file.cut_from(&object, 0).map(|_| object)
    }
}

impl Log {
    /// This process is about to put a pack.
    pub fn note_pack(&self, name: FileName, pack: &Bytes) {
        self.claims.carried.lock().upgrade().inspect(|it| it.keep(Shared::Pack(name), pack));
    }

    /// Begins to keep the segments and packs that this process puts.
    pub fn keep_carried(&self) -> Arc<Carried> {
        let mut kept = self.claims.carried.lock();
        let carried = kept.upgrade().unwrap_or_default();
        *kept = Arc::downgrade(&carried);
        carried
    }
}
