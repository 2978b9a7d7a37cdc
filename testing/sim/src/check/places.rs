//! The order in which a table's accepted records take effect, where some go ahead of open parts (R21).

use ledgerline_format::{Action, Opening, Operation, Record, Segment, TxnId};

/// The accepted records so far in their order, each with its opening while it has one.
#[derive(Default)]
pub struct Places<'a>(Vec<(&'a Segment, &'a Record, Option<Opening>)>);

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
        for (.., opening) in &mut self.0 {
            opening.take_if(|it| it.until <= segment.time);
        }
    }

    pub fn add(&mut self, segment: &'a Segment, record: &'a Record) {
        let end = self.0.len();
        match record {
            Record::Accepted { part: Some(part), .. } if part.open.is_some() => {
                self.0.push((segment, record, part.open));
            }
            Record::Accepted {
                action: action @ (Action::Change(_) | Action::Nothing),
                part,
                time,
                ..
            } => {
                let is_free = part.is_none()
                    && matches!(action, Action::Change(it)
                        if it.definition.is_none() && it.operation != Operation::Drop);
                let time = time.unwrap_or(segment.time);
                let lets_by = |it: Opening| is_free && it.room > 0 && time < it.until;
                let place = self.0.iter().position(|it| it.2.is_some_and(lets_by)).unwrap_or(end);
                if let Some((.., Some(opening))) = self.0.get_mut(place) {
                    opening.room -= 1;
                }
                self.close(place);
                self.0.insert(place, (segment, record, None));
            }
            Record::Accepted { .. } => self.0.push((segment, record, None)),
            Record::Note(note) => {
                let noted = self.0.iter().position(|it| txn_of(it.1) == Some(note.txn));
                self.close(noted.map_or(0, |place| place + 1));
            }
            _ => {}
        }
    }

    /// Each record from this place on, and whether it is still open.
    pub fn from(&self, place: usize) -> impl Iterator<Item = (&'a Segment, &'a Record, bool)> {
        self.0[place..].iter().map(|(segment, record, open)| (*segment, *record, open.is_some()))
    }

    fn close(&mut self, before: usize) {
        self.0[..before].iter_mut().for_each(|it| it.2 = None);
    }
}

pub fn txn_of(record: &Record) -> Option<TxnId> {
    let Record::Accepted { id, part: Some(part), .. } = record else { return None };
    Some(TxnId { request: *id, attempt: part.attempt })
}
