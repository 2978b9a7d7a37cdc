//! Reservations are advice, so no promise rests on them. But they must keep compactors apart, and
//! a dead compactor's must not keep its files from the others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_format::{
    Action, IdSet, Record, Refusal, Reservation, Ruling, TableId, Time, TxnId, layout,
};

use super::{Evidence, Finding, require};
use crate::history::Reserving;
use crate::world::{Past, World};

/// As `spec/format.md` gives it.
const LEASE: Duration = Duration::from_secs(12);

/// The reservations that have not been ended, by id, each with its files and when it lapses.
#[derive(Clone, Default)]
struct Held<'a>(BTreeMap<u64, (&'a IdSet, Time)>);

impl Held<'_> {
    /// When the last of the other reservations on these files lapses.
    fn blocks(&self, wanted: &Reservation) -> Option<Time> {
        let others = self.0.iter().filter(|(id, _)| **id != wanted.id).map(|(_, held)| held);
        let overlapping = others.filter(|(files, _)| !files.is_disjoint(&wanted.files));
        overlapping.map(|(_, until)| *until).max()
    }
}

/// A record that grants or refuses a reservation, and what was held just before it.
struct Decision<'a> {
    granted: Option<&'a Reservation>,
    held: Held<'a>,
    /// By its segment, and by the store.
    time: Time,
    written: Time,
}

impl Decision<'_> {
    fn is_blocked(&self, wanted: &Reservation) -> bool {
        self.held.blocks(wanted) > Some(self.time)
    }
}

pub fn kept_apart(world: &World, evidence: &Evidence, past: &Past) -> Finding {
    for &table in evidence.truth.tables.keys() {
        let decisions = decisions(evidence, table, past);
        for decision in &decisions {
            let Some(granted) = decision.granted else { continue };
            require!(!decision.is_blocked(granted), "{table} gave {granted:?} another's files");
            world.count(match decision.held.blocks(granted) {
                _ if granted.files.is_empty() => "reservation: given up",
                Some(_) => "reservation: took over from one that lapsed",
                None if decision.held.0.contains_key(&granted.id) => "reservation: renewed",
                None => "reservation: made",
            });
        }
        for call in evidence.history.reservings.iter().filter(|call| call.table == table) {
            require!(is_borne_out(evidence, call, &decisions), "nothing bears out {call:?}");
        }
    }
    Ok(())
}

/// A grant is in the log. So is a refusal, and the files were another's or had been removed.
fn is_borne_out(evidence: &Evidence, call: &Reserving, decisions: &[Decision]) -> bool {
    let mut unseen =
        evidence.truth.commits_of(call.table).iter().skip(call.wanted.seen as usize + 1);
    let is_removed = unseen.any(|commit| !commit.change.remove.is_disjoint(&call.wanted.files));
    let mut meanwhile = decisions.iter().filter(|it| call.during.contains(&it.written));
    meanwhile.any(|decision| match decision.granted {
        Some(granted) => call.is_granted && granted.id == call.wanted.id,
        None => !call.is_granted && (is_removed || decision.is_blocked(&call.wanted)),
    })
}

fn decisions<'a>(evidence: &'a Evidence, table: TableId, past: &Past) -> Vec<Decision<'a>> {
    let (mut decisions, mut held) = (Vec::new(), Held::default());
    // What each change removes, and the part that it is until that has a note.
    let mut queue = VecDeque::<(Option<&IdSet>, Option<TxnId>)>::new();
    for segment in &evidence.truth.tables[&table].segments {
        let written = past.lives[&layout::segment(table.into(), segment.position)].written;
        let time = segment.time;
        for record in &segment.records {
            match record {
                Record::Accepted { action: Action::Reserve(it), .. } => {
                    decisions.push(Decision {
                        granted: Some(it),
                        held: held.clone(),
                        time,
                        written,
                    });
                    held.0.insert(it.id, (&it.files, time + LEASE));
                }
                Record::Refused { refusal: Refusal::Taken, .. } => {
                    decisions.push(Decision { granted: None, held: held.clone(), time, written });
                }
                Record::Accepted { id, action, part, .. } => queue.push_back((
                    if let Action::Change(change) = action { Some(&change.remove) } else { None },
                    part.as_ref().map(|part| TxnId { request: *id, attempt: part.attempt }),
                )),
                Record::Note(note) => {
                    let commits = matches!(note.ruling, Ruling::Commit { .. });
                    let noted = queue.iter_mut().filter(|(_, txn)| *txn == Some(note.txn));
                    noted.for_each(|entry| *entry = (entry.0.filter(|_| commits), None));
                }
                _ => {}
            }
            while let Some((removed, _)) = queue.pop_front_if(|(_, txn)| txn.is_none()) {
                held.0.retain(|_, (files, _)| removed.is_none_or(|it| files.is_disjoint(it)));
            }
        }
    }
    decisions
}
