//! Reservations are advice, so no promise rests on them. But they must keep compactors apart, and
//! a dead compactor's must not keep its files from the others.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_format::{
    Action, IdSet, Record, Refusal, Reservation, Ruling, Segment, State, TableId, Time, layout,
};

use super::places::{Places, floats, txn_of};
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
    // Whether each noted part commits, and how many records have left the queue.
    let (mut places, mut notes, mut done) = (Places::default(), BTreeMap::new(), 0);
    // Which records have passed floating parts by then is left to the code under test.
    let segments = &evidence.truth.tables[&table].segments;
    let mut afloat = segments.iter().flat_map(|it| &it.records).any(floats).then(State::default);
    let mut commits = Vec::<ledgerline_format::Commit>::new();
    for segment in segments {
        let written = past.lives[&layout::segment(table.into(), segment.position)].written;
        let time = segment.time;
        places.begin(segment);
        let begun = Segment { records: Vec::new(), ..segment.clone() };
        afloat.iter_mut().for_each(|state| state.apply(&begun, &mut commits));
        for record in &segment.records {
            for commit in std::mem::take(&mut commits) {
                held.0.retain(|_, (files, _)| files.is_disjoint(&commit.change.remove));
            }
            afloat.iter_mut().for_each(|state| state.record(record, &mut commits));
            let placed = places.from(done).take_while(|(.., is_open)| !is_open && afloat.is_none());
            for (_, earlier, _) in placed {
                let fate = txn_of(earlier).map_or(Some(&true), |txn| notes.get(&txn));
                let Some(commits) = fate else { break };
                if let (Record::Accepted { action: Action::Change(it), .. }, true) =
                    (earlier, commits)
                {
                    held.0.retain(|_, (files, _)| files.is_disjoint(&it.remove));
                }
                done += 1;
            }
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
                Record::Note(note) => {
                    notes.insert(note.txn, matches!(note.ruling, Ruling::Commit { .. }));
                }
                _ => {}
            }
            places.add(segment, record);
        }
    }
    decisions
}
