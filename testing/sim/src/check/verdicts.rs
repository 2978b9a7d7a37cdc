//! The fate of each part, by the whole of the lake log.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::{Part, Position, Record, Ruling, Segment, Time, TxnId, Verdict};

const GENERATION: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Verdicts {
    first: BTreeMap<TxnId, Verdict>,
    /// As `spec/format.md` defines it, at the end of the log.
    horizon: Position,
}

pub fn verdicts_in(segment: &Segment) -> impl Iterator<Item = &Verdict> {
    segment.records.iter().filter_map(|record| match record {
        Record::Verdict(verdict, _) => Some(verdict),
        _ => None,
    })
}

impl Verdicts {
    pub fn new(lake: &[Segment]) -> Self {
        let mut verdicts = Self::default();
        // The positions of the last verdict, and of the last before the present generation.
        let (mut last, mut older, mut began) = (0, 0, Time::default());
        for segment in lake {
            if last > verdicts.horizon && segment.time.since(began) >= GENERATION {
                (verdicts.horizon, older, began) = (older, last, segment.time);
            }
            for verdict in verdicts_in(segment) {
                last = segment.position;
                verdicts.first.entry(verdict.txn).or_insert_with(|| verdict.clone());
            }
        }
        verdicts
    }

    pub fn has(&self, txn: TxnId) -> bool {
        self.first.contains_key(&txn)
    }

    /// The first verdict wins. A part that the horizon has passed without one is aborted.
    pub fn ruling(&self, txn: TxnId, part: &Part) -> Option<(Ruling, Position)> {
        match self.first.get(&txn) {
            Some(verdict) => Some((verdict.ruling.clone(), verdict.position)),
            None => (part.since < self.horizon).then_some((Ruling::Abort, self.horizon)),
        }
    }
}
