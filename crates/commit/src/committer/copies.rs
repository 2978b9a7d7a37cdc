//! How many copies of a segment to send. This decides only speed and cost.
//!
//! Copies are worth their price when many commits wait on a segment. But a process that writes to
//! thousands of logs would spend more on copies than on all else, and slow the store with them. So the
//! more it writes, the more must be at stake. journal/hedging.md has the figures.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Record, Segment};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::receipts::EarlyTurns;

/// A process that puts no more segments than this in a second can afford all the copies that pay.
const AMPLE_RATE: f64 = 300.0;
/// So many bytes are as much work as one more segment.
const BYTES_OF_A_SEGMENT: f64 = 65_536.0;
/// The rate is an average over this long, so that a burst does not count as a flood.
const MEMORY: Duration = Duration::from_secs(1);

/// What a process puts, in all its logs.
#[derive(Debug, Default)]
pub(crate) struct Output {
    /// How many segments it has lately put in a second, as of the last.
    rate: Mutex<Option<(f64, Instant)>>,
    pub(super) early_turns: EarlyTurns,
}

impl Output {
    pub(super) fn note(&self, segment: &Segment) {
        let work = 1.0 + segment.object.as_ref().map_or(0, Bytes::len) as f64 / BYTES_OF_A_SEGMENT;
        let (mut last, now) = (self.rate.lock(), Instant::now());
        let faded =
            last.map_or(0.0, |(rate, at)| rate * (-(now - at).div_duration_f64(MEMORY)).exp());
        *last = Some((faded + work / MEMORY.as_secs_f64(), now));
    }

    /// How many times the ample rate it is, and at least 1.
    pub(super) fn excess(&self) -> f64 {
        self.rate.lock().map_or(1.0, |(rate, _)| (rate / AMPLE_RATE).max(1.0))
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
        let least = match () {
            // Many tables wait for these verdicts, and beside so much output their copies are few.
            () if excess > 1.0 && has(|it| matches!(it, Record::Verdict(..))) => 9.0 * excess,
            // Every table with a closed part waits for the slowest of these, so they are never stinted.
            () if self.holds_up_part => 4.0 * excess,
            () if !has(|it| !matches!(it, Record::Note(_))) => return Hedging::Idle,
            () if !self.is_hub => 1.0,
            // Whole tables wait behind a transaction, in each of the logs that it passes through.
            () if has(|it| matches!(it, Record::Verdict(..) | Record::Proposal(_))) => 4.0,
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
