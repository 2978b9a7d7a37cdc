//! Keeps a committer from going on with a log that is no longer there.
//!
//! One table's folder may be unmounted, removed, or rolled back in place while the lake's stays. The
//! next position is then free, but no reader would ever come to a segment that was put there.

use std::io;

use ledgerline_format::{Floor, LogId, codec, layout};

use super::anchor::Away;
use super::{Disk, if_present, split};

impl Disk {
    /// Fails if `key` is that of a segment, and the one before it is gone but was not trimmed.
    pub(super) fn refuse_gap(&self, key: &str) -> io::Result<()> {
        let Some((log, position @ 2..)) = layout::segment_at(key) else { return Ok(()) };
        let previous = layout::segment(log, position - 1);
        let (folder, name) = split(&previous)?;
        // In this order, since a floor is published before what it covers is deleted.
        if if_present(self.open(folder).and_then(|chain| chain.last.kind(name)))?.is_some()
            || self.trimmed(log)? >= position - 1
        {
            return Ok(());
        }
        Err(Away::error(format!(
            "{previous} is gone, so the log was unmounted, emptied or rolled back: bring it back, \
             or open the lake again if that was meant"
        )))
    }

    /// The highest position that cleanup may have deleted.
    pub(super) fn trimmed(&self, log: LogId) -> io::Result<u64> {
        let first = layout::floor(log, 0);
        let floors = self.open(split(&first)?.0).and_then(|chain| chain.last.entries());
        let floors = if_present(floors)?.unwrap_or_default();
        let last = floors.iter().filter_map(|(name, _)| name.parse().ok()).max();
        let floor = last.map(|last| self.read(&layout::floor(log, last), None)).transpose()?;
        // The committer reads the floor too, and reports one that is damaged.
        let position = |bytes: &_| codec::decode(bytes).map_or(u64::MAX, Floor::position);
        Ok(floor.flatten().map_or(0, |floor| position(&floor.bytes)))
    }
}
