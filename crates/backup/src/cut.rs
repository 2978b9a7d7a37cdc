//! Where a table's log ends in a round. No I/O.

use ledgerline_format::{
    Action, Answer, Entry, Position, Record, Ruling, Segment, State, Time, TxnId, Undecided,
    Verdict,
};

/// The instant that a round copies: a head of the lake log, which was read before any table's.
#[derive(Debug)]
pub struct Cut {
    pub lake: State,
    /// How far the lake log's fence lets that be trimmed.
    pub trimmed: Position,
    /// The time of the newest segment that had been seen in any log when that head was read.
    pub time: Time,
    /// The same of commits too, which may be dated after their segments.
    pub newest: Time,
    /// Whether those have been raised since, and so may be too late for that head.
    pub is_raised: bool,
}

/// What a cut makes of a table's segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    /// It is in the round, and so are all before it.
    Taken,
    /// It is too late, unless one after it is taken.
    Late,
    /// It rests on a later part of the lake log, so it and all after it are left out.
    Beyond,
}

/// Finds a table's end in a cut from its segments, one at a time.
pub struct Search<'a> {
    cut: &'a Cut,
    state: State,
    /// The last position that belongs to the cut. None if that would lose the segments' order.
    pub end: Option<Position>,
}

impl Search<'_> {
    /// Takes in the next segment. Says whether a later one may matter.
    pub fn consider(&mut self, segment: &Segment) -> bool {
        let Self { cut, state, end } = self;
        let is_open = *end == Some(state.position)
            && state
                .queue
                .undecided()
                .chain(state.open_parts())
                .any(|it| cut.leaves_open(state, it, &[]));
        match cut.judge(segment) {
            Fate::Beyond => {
                end.take_if(|_| cut.is_raised && segment.time <= cut.time);
                return false;
            }
            Fate::Late if !is_open => {}
            Fate::Late | Fate::Taken => *end = Some(segment.position),
        }
        state.apply(segment, &mut Vec::new());
        true
    }
}

impl Cut {
    /// Begins with the segment after a state.
    pub fn search_after(&self, state: &State) -> Search<'_> {
        Search { cut: self, state: state.clone(), end: Some(state.position) }
    }

    /// Whether an open or floating part may be committed, and lack its place in this state (R21, R26). The lake log may
    /// have forgotten its verdict, which can then be among the `old`.
    pub fn leaves_open(&self, state: &State, entry: &Entry, old: &[Verdict]) -> bool {
        let has_place = |it: &Verdict| entry.place_by(it).is_some_and(|at| at <= state.position);
        let lacks_place = match entry.undecided().map(|it| (it, self.lake.catalog.answer(it))) {
            Some((_, None)) => false,
            Some((_, Some(Answer::Decided(verdict)))) => !has_place(&verdict),
            Some((part, _)) => !old.iter().any(|it| it.decides(part) && has_place(it)),
            None => entry.is_open(),
        };
        (entry.is_open() || entry.floats()) && lacks_place && self.may_commit(entry)
    }

    /// Only the order of writes rests on the times here. That transactions are whole does not.
    fn judge(&self, segment: &Segment) -> Fate {
        let is_late = |record: &Record| matches!(record, Record::Accepted { time, .. } if *time > Some(self.newest));
        let records = || segment.records.iter();
        if records().any(|record| lake_position(record) > self.lake.position) {
            Fate::Beyond
        } else if records().any(|record| self.relies_on(record)) {
            Fate::Taken
        } else if segment.time > self.time || records().any(is_late) {
            Fate::Late
        } else {
            Fate::Taken
        }
    }

    /// Such a record was saved before the lake's head was, and so before any that is beyond.
    fn relies_on(&self, record: &Record) -> bool {
        match record {
            Record::Accepted { id, part: Some(part), .. } => {
                let txn = TxnId { request: *id, attempt: part.attempt };
                let catalog = &self.lake.catalog;
                catalog.is_waiting(txn)
                    || catalog.answer(Undecided { txn, since: part.since }).is_some()
            }
            Record::Accepted { action: Action::Pin(pin), .. } => {
                self.lake.catalog.pins.values().any(|named| named.id == pin.id)
            }
            Record::Note(verdict) => verdict.position <= self.trimmed,
            _ => false,
        }
    }

    /// Whether an entry of a table's queue may become a commit with no word from its writer.
    pub fn may_commit(&self, entry: &Entry) -> bool {
        let commits = |ruling: &Ruling| matches!(ruling, Ruling::Commit { .. });
        let Some(part) = entry.undecided() else {
            return entry.verdict.as_ref().is_none_or(|verdict| commits(&verdict.ruling));
        };
        match self.lake.catalog.answer(part) {
            Some(Answer::Decided(verdict)) => commits(&verdict.ruling),
            Some(_) => true,
            None => self.lake.catalog.is_waiting(part.txn),
        }
    }
}

/// How far the lake log had got, by a record's own word.
fn lake_position(record: &Record) -> Position {
    match record {
        Record::Accepted { part: Some(part), .. } => part.since,
        Record::Accepted { action: Action::Pin(pin), .. } => pin.mark.lake,
        Record::Note(verdict) => verdict.position,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_format::{ClientId, Part, RequestId, TableId};

    use super::*;

    /// A committer whose clock is fast may date the write that passes a part after the whole cut.
    #[test]
    fn a_cut_goes_on_to_the_place_of_a_committed_part_and_no_further() {
        let id = |client| RequestId { stamp: Time(0), client: ClientId(client), sequence: 0 };
        let segment = |position, time, part| {
            let (id, action) = (id(position), Action::Change(Arc::default()));
            let records = vec![Record::Accepted { id, action, part, time: None }];
            Segment { position, time: Time(time), open: 1, records, ..Segment::default() }
        };
        let part = Part { open_in: Some(TableId(1)), ..Part::default() };
        let log = [segment(1, 5, Some(part)), segment(2, 20, None), segment(3, 30, None)];
        for place in 1..=3 {
            let places = [(TableId(1), place)].into();
            let ruling =
                Ruling::Commit { time: Time(40), naming: None, places, afloat: Arc::default() };
            let verdict =
                Verdict { txn: TxnId { request: id(1), attempt: 0 }, position: 1, ruling };
            let mut lake = State::default();
            lake.position = 1;
            lake.record(&Record::Verdict(verdict, Arc::default()), &mut Vec::new());
            let cut = Cut { lake, trimmed: 0, time: Time(10), newest: Time(10), is_raised: false };
            let mut search = cut.search_after(&State::default());
            assert!(log.iter().all(|segment| search.consider(segment)));
            assert_eq!(search.end, Some(place));
        }
    }
}
