//! The last segments that this process has put, so that it need not fetch their files again (R17).

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::{DataFile, Position, Segment};
use parking_lot::Mutex;

use crate::Log;

const SEGMENTS: usize = 4;

/// A log keeps these for as long as anyone holds them.
#[derive(Debug, Default)]
pub struct Carried(Mutex<VecDeque<(Position, Bytes)>>);

impl Carried {
    pub(crate) fn note(&self, segment: &Segment) {
        let Some(object) = &segment.object else { return };
        let mut kept = self.0.lock();
        kept.truncate(SEGMENTS - 1);
        kept.push_front((segment.position, object.clone()));
    }

    /// The segment that carries a file. One that lost its position to another does not.
    pub fn object_of(&self, file: &DataFile) -> Option<Bytes> {
        let place = file.place().filter(|place| place.pack.is_none())?;
        let (_, object) = self.0.lock().iter().find(|(at, _)| *at == place.position)?.clone();
        file.cut_from(&object, 0).map(|_| object)
    }
}

impl Log {
    /// Begins to keep the segments that this process puts.
    pub fn keep_carried(&self) -> Arc<Carried> {
        let mut kept = self.claims.carried.lock();
        let carried = kept.upgrade().unwrap_or_default();
        *kept = Arc::downgrade(&carried);
        carried
    }
}
