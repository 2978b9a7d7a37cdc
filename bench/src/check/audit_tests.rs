//! A small run that is right, and each way of making it wrong.
#![allow(clippy::unwrap_used)]

use super::*;
use crate::record::{Began, Ended, Kind, Record, Warmth};
use crate::rows::BLOCK;
use crate::workload::Workload;

struct Run {
    records: Records,
    found: Vec<Found>,
}

impl Run {
    /// An append, a transaction, two merges of the same keys in turn, and a snapshot.
    fn new() -> Self {
        let mut run = Self { records: Records::default(), found: vec![Found::default(); 2] };
        let merged = Lot::whole(0, 0..1);
        run.commit(1, vec![Lot::appended(0, 1, 10)], None);
        run.commit(2, vec![Lot::appended(0, 2, 10), Lot::appended(1, 2, 10)], None);
        run.commit(3, vec![merged.clone()], Some(2));
        run.commit(4, vec![merged], Some(3));
        run.found[0].tally.blocks.remove(&(0, 3));
        let seen = vec![
            Seen { table: 0, version: 2, rows: 20, ..Seen::default() },
            Seen { table: 1, version: 1, rows: 10, ..Seen::default() },
        ];
        let (sought, warmth) = (Sought::Snapshot, Warmth::Warm);
        run.records.reads.push(Read {
            phases: None,
            sought,
            warmth,
            due: 1.5,
            began: 1.5,
            at: 3.,
            seen: Ok(seen),
        });
        run
    }

    fn commit(&mut self, tag: Tag, lots: Vec<Lot>, basis: Option<u64>) {
        let mut land = |lot: &Lot| {
            let Found { commits, tally, .. } = &mut self.found[lot.table];
            commits.push((commits.len() as u64 + 1, Some(tag)));
            tally.add(&lot.on_day(tag, 0).unwrap()).unwrap();
            commits.len() as u64
        };
        let (outcome, at) = (Outcome::Saved(lots.iter().map(&mut land).collect()), tag as f64);
        let (kind, process) = (Kind::Append, String::new());
        let began = Began { tag, kind, process, scheduled: at, is_first: false, lots };
        self.records.add(Record::Began(began));
        self.records.add(Record::Ended(Ended {
            tag,
            due: at,
            lag: 0.0,
            at,
            basis,
            outcome,
            phases: None,
        }));
    }

    fn ended(&mut self, tag: Tag) -> &mut Ended {
        self.records.attempts.get_mut(&tag).unwrap().ended.as_mut().unwrap()
    }

    fn seen(&mut self) -> &mut Vec<Seen> {
        self.records.reads[0].seen.as_mut().unwrap()
    }

    fn verdict(&self) -> Verdict {
        let workload = Workload::load("base", &["lake.tables=2".to_owned()]).unwrap();
        audit(&Past::of(&workload), &self.records, &self.found, 0.0)
    }
}

#[test]
fn a_right_run_passes() {
    let Verdict { wrongs, commits, rows, reads, .. } = Run::new().verdict();
    assert_eq!((wrongs, commits, rows, reads), (vec![], 4, 30 + BLOCK, 1));
}

#[test]
fn expired_versions_are_still_held_to_their_rows() {
    let mut run = Run::new();
    run.found[0].expired = 3;
    run.found[0].commits.drain(..3);
    assert_eq!(run.verdict().wrongs, [""; 0]);
    run.found[0].tally.blocks.retain(|(_, tag), _| *tag != 1);
    assert_eq!(run.verdict().wrongs, ["t0 has 0 rows, not the 10 that 1 wrote"]);
}

#[test]
fn an_expired_version_is_as_the_observer_saw_it() {
    let mut run = Run::new();
    run.found[0].expired = 3;
    run.records.logged.extend(run.found[0].commits.drain(..3));
    run.ended(1).outcome = Outcome::Unknown;
    assert_eq!(run.verdict().wrongs, [""; 0]);
    run.ended(1).outcome = Outcome::Saved(vec![3]);
    assert_eq!(run.verdict().wrongs, ["commit 1 was saved as [3], but is at [Some(1)]"]);
}

#[test]
fn each_wrong_answer_is_named() {
    type Damage = fn(&mut Run);
    let cases: [(&str, Damage); 19] = [
        ("was saved as [9]", |run| run.ended(1).outcome = Outcome::Saved(vec![9])),
        ("was saved as [4], but is at [None]", |run| run.found[0].commits.truncate(3)),
        ("commit 1 twice", |run| run.found[0].commits.push((5, Some(1)))),
        ("nobody sent", |run| run.found[1].commits.push((2, Some(1)))),
        ("where 2 belongs", |run| run.found[1].commits.push((3, None))),
        ("was refused, but", |run| run.ended(1).outcome = Outcome::Refused(String::new())),
        ("only some of its tables", |run| {
            run.ended(2).outcome = Outcome::Unknown;
            run.found[1] = Found::default();
        }),
        ("saved over a conflict", |run| run.ended(4).basis = Some(2)),
        ("has 0 rows", |run| run.found[1].tally.blocks.clear()),
        ("and should not", |run| run.found[0].tally.blocks.extend([((0, 3), Digest::of(0, 1))])),
        ("Snapshot of t0 was version 2", |run| run.records.reads[0].began = 3.5),
        ("had 19 rows", |run| run.seen()[0].rows = 19),
        ("had 21 rows", |run| {
            run.seen()[0] = Seen { rows: 21, unresolved_from: Some(1), ..run.seen()[0].clone() }
        }),
        ("had the wrong keys", |run| run.seen()[0].unresolved_keys = Some(Digest::of(0, 1))),
        ("gave the wrong rows", |run| run.seen()[0].digest = Some(Digest::of(0, 20))),
        ("had the wrong sum", |run| run.seen()[0].grams = Some(0)),
        ("a lookup in version", |run| run.seen()[0].key = Some((7, vec![Some(1)]))),
        ("has half of 2", |run| {
            run.seen()[1] = Seen { table: 1, version: 0, rows: 0, ..Seen::default() }
        }),
        ("did not finish", |run| run.records.processes.extend([("writers-0".to_owned(), false)])),
    ];
    for (complaint, damage) in cases {
        let mut run = Run::new();
        damage(&mut run);
        let wrongs = run.verdict().wrongs;
        assert!(wrongs.iter().any(|wrong| wrong.contains(complaint)), "{complaint}: {wrongs:?}");
    }
}
