//! The order in which a table's accepted records take effect, where some go ahead of open or
//! floating parts (R21, R26).

use ledgerline_format::{Action, Operation, Record, Segment, Time, TxnId};

use super::verdicts::Verdicts;

/// The accepted records so far in their order, each with whether it is open.
#[derive(Default)]
pub struct Places<'a>(Vec<(&'a Segment, &'a Record, bool)>);

impl<'a> Places<'a> {
    pub fn of(segments: &'a [Segment], verdicts: &Verdicts) -> Self {
        let mut places = Self::default();
        for segment in segments {
            places.begin(segment);
            segment.records.iter().for_each(|record| places.add(segment, record));
        }
        let runs = places.0.split_mut(|(_, record, _)| is_barrier(record));
        for run in runs.filter(|run| run.iter().any(|(_, record, _)| floats(record))) {
            run.sort_by_key(|(segment, record, _)| {
                let berth = match (txn_of(record), record) {
                    (Some(txn), Record::Accepted { part: Some(part), .. }) => {
                        verdicts.berth(txn, part, segment.position)
                    }
                    _ => None,
                };
                berth.unwrap_or((segment.position, Time::MIN))
            });
        }
        places
    }

    pub fn begin(&mut self, segment: &Segment) {
        let open = self.0.iter_mut().rev().filter(|it| it.2);
        open.skip(segment.open as usize).for_each(|it| it.2 = false);
    }

    pub fn add(&mut self, segment: &'a Segment, record: &'a Record) {
        let end = self.0.len();
        match record {
            Record::Accepted { part: Some(part), .. } if part.open_in.is_some() => {
                self.0.push((segment, record, true));
            }
            Record::Accepted {
                action: action @ (Action::Change(_) | Action::Nothing),
                part,
                ..
            } => {
                let is_free = part.is_none()
                    && matches!(action, Action::Change(it)
                        if it.definition.is_none() && it.operation != Operation::Drop);
                let place = self.0.iter().position(|it| it.2 && is_free).unwrap_or(end);
                self.close(place);
                self.0.insert(place, (segment, record, false));
            }
            Record::Accepted { .. } => self.0.push((segment, record, false)),
            Record::Note(note) => {
                let noted = self.0.iter().position(|it| txn_of(it.1) == Some(note.txn));
                self.close(noted.map_or(0, |place| place + 1));
            }
            _ => {}
        }
    }

    /// Each record from this place on, and whether it is still open.
    pub fn from(&self, place: usize) -> impl Iterator<Item = (&'a Segment, &'a Record, bool)> {
        self.0[place..].iter().map(|(segment, record, open)| (*segment, *record, *open))
    }

    fn close(&mut self, before: usize) {
        self.0[..before].iter_mut().for_each(|it| it.2 = false);
    }
}

pub fn floats(record: &Record) -> bool {
    matches!(record, Record::Accepted { part: Some(part), .. } if part.floats_in.is_some())
}

fn is_barrier(record: &Record) -> bool {
    match record {
        Record::Accepted { part: Some(_), .. } => !floats(record),
        Record::Accepted { action: Action::Change(it), .. } => {
            it.definition.is_some() || it.operation == Operation::Drop
        }
        Record::Accepted { action, .. } => matches!(action, Action::Nothing | Action::Fence(_)),
        _ => false,
    }
}

pub fn txn_of(record: &Record) -> Option<TxnId> {
    let Record::Accepted { id, part: Some(part), .. } = record else { return None };
    Some(TxnId { request: *id, attempt: part.attempt })
}
