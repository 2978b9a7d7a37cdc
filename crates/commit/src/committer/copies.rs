//! How many copies of a segment to send. This decides only speed and cost.
//!
//! Copies are worth their price when many commits wait on a segment. But a process that writes to
//! thousands of logs would spend more on copies than on all else, and slow the store with them. So the
//! more it writes, the more must be at stake. journal/hedging.md has the figures.

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Record, Segment};
use parking_lot::Mutex;

use super::rate::Rate;
use super::receipts::EarlyTurns;

/// A process that puts no more segments than this in a second can afford all the copies that pay.
const AMPLE_RATE: f64 = 300.0;
/// So many bytes are as much work as one more segment.
const BYTES_OF_A_SEGMENT: f64 = 65_536.0;
/// With their copies, the files that a process's segments carry should come to no more than this. Past
/// it they would fill links and disks, and go only twice. journal/bytes-for-time.md has the figures.
const AMPLE_BYTES_A_SECOND: f64 = 36e6;

/// What a process puts, in all its logs.
#[derive(Debug, Default)]
pub(crate) struct Output {
    /// Both are averages over a second, so that a burst does not count as a flood.
    segments: Mutex<Rate<1000>>,
    carried_bytes: Mutex<Rate<1000>>,
    pub(super) early_turns: EarlyTurns,
}

/// The length of a segment that carries files, and otherwise 0.
fn length(segment: &Segment) -> f64 {
    segment.object.as_ref().map_or(0, Bytes::len) as f64
}

impl Output {
    pub(super) fn note(&self, segment: &Segment) {
        self.segments.lock().add(1.0 + length(segment) / BYTES_OF_A_SEGMENT);
        self.carried_bytes.lock().add(length(segment));
    }

    /// How many times the ample rate it is, and at least 1.
    pub(super) fn excess(&self) -> f64 {
        (self.segments.lock().get() / AMPLE_RATE).max(1.0)
    }

    /// What a segment can have of the copies that it is worth, given its length.
    pub(super) fn afford(&self, segment: &Segment, wanted: Hedging) -> Hedging {
        match wanted {
            Hedging::Copies(copies @ 3..) if length(segment) > BYTES_OF_A_SEGMENT => {
                let most = AMPLE_BYTES_A_SECOND / self.carried_bytes.lock().get();
                Hedging::Copies((most.round() as usize).clamp(2, copies))
            }
            wanted => wanted,
        }
    }
}

/// What a committer knows of those who wait for a segment.
#[derive(Clone, Copy)]
pub(super) struct Stakes {
    /// A running mean of the number of records in its segments.
    pub load: f64,
    /// Whether the commits of many pass through its process.
    pub is_hub: bool,
    /// Whether they have waited for the log to be opened, or it is so busy that others may wait for them.
    pub is_pressed: bool,
    /// Whether an open part may have to wait for the segment to get its place.
    pub holds_up_part: bool,
}

impl Stakes {
    /// How to send a segment, in a process whose output has this [excess](Output::excess).
    pub fn hedging(self, segment: &Segment, excess: f64) -> Hedging {
        let has = |is_it: fn(&Record) -> bool| segment.records.iter().any(is_it);
        let rules = !segment.landed.is_empty() || has(|it| matches!(it, Record::Verdict(..)));
        let least = match () {
            // Many tables wait for these verdicts, and beside so much output their copies are few.
            () if excess > 1.0 && rules || !segment.landed.is_empty() => 9.0 * excess,
            // Every table with a closed part waits for the slowest of these, so they are never stinted.
            () if self.holds_up_part => 4.0 * excess,
            () if !rules && !has(|it| !matches!(it, Record::Note(_))) => return Hedging::Idle,
            () if !self.is_hub => 1.0,
            // Whole tables wait behind a transaction, in each of the logs that it passes through.
            () if rules || has(|it| matches!(it, Record::Proposal(_))) => 4.0,
            () if has(|it| matches!(it, Record::Accepted { part: Some(_), .. })) => 4.0,
            () if self.is_pressed => 2.0,
            () => 1.0,
        };
        match self.load.max(least) / excess {
            9.0.. => Hedging::Copies(5),
            3.0.. => Hedging::Copies(3),
            1.5.. => Hedging::Copies(2),
            0.5.. => Hedging::Prompt,
            _ => Hedging::Normal,
        }
    }
}
