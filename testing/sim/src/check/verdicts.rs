//! The fate of each part, by the whole of the lake log.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::{
    Part, Position, Record, RequestId, Ruling, Segment, TableId, Time, TxnId, Verdict,
};

const GENERATION: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Verdicts {
    first: BTreeMap<TxnId, Verdict>,
    /// As `spec/format.md` defines it, at the end of the log.
    horizon: Position,
    /// The furthest that each table has been said to have landed.
    landed: BTreeMap<TableId, Position>,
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
            segment.landed.iter().for_each(|(table, it)| verdicts.raise(*table, it.position));
            for verdict in verdicts_in(segment) {
                if let Ruling::Commit { afloat, .. } = &verdict.ruling {
                    afloat.iter().for_each(|(table, place, _)| verdicts.raise(*table, *place));
                }
                last = segment.position;
                verdicts.first.entry(verdict.txn).or_insert_with(|| verdict.clone());
            }
        }
        verdicts
    }

    fn raise(&mut self, table: TableId, position: Position) {
        let landed = self.landed.entry(table).or_default();
        *landed = position.max(*landed);
    }

    /// Where a floating part that was saved at a position stands among the others, and after all other
    /// records up to that place. One with no verdict stands as early as it still can.
    pub fn berth(&self, txn: TxnId, part: &Part, saved: Position) -> Option<(Position, Time)> {
        let table = part.floats_in?;
        Some(match self.ruling(txn, part) {
            Some((Ruling::Commit { time, afloat, .. }, _)) => {
                (afloat.iter().find(|it| it.0 == table).map_or(saved, |it| it.1), time)
            }
            Some(_) => (saved, Time::MIN),
            None => (saved.max(self.landed.get(&table).copied().unwrap_or(0)), Time::MAX),
        })
    }

    pub fn on(&self, txn: TxnId) -> Option<&Verdict> {
        self.first.get(&txn)
    }

    pub fn has_request(&self, request: RequestId) -> bool {
        let mut from = self.first.range(TxnId { request, attempt: 0 }..);
        from.next().is_some_and(|(txn, _)| txn.request == request)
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
