//! The order in which a table's accepted records take effect, where some go ahead of open parts (R21).

use ledgerline_format::{Action, Operation, Record, Segment, TxnId};

/// The accepted records so far in their order, each with whether it is open.
#[derive(Default)]
pub struct Places<'a>(Vec<(&'a Segment, &'a Record, bool)>);

impl<'a> Places<'a> {
    pub fn of(segments: &'a [Segment]) -> Self {
        let mut places = Self::default();
        for segment in segments {
            places.begin(segment);
            segment.records.iter().for_each(|record| places.add(segment, record));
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

pub fn txn_of(record: &Record) -> Option<TxnId> {
    let Record::Accepted { id, part: Some(part), .. } = record else { return None };
    Some(TxnId { request: *id, attempt: part.attempt })
}
