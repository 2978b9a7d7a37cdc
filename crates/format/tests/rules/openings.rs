//! Open parts, and what may go ahead of them (R21).

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_format::{
    Action, Admission, Answer, Change, Definition, Features, LONGEST_QUEUE, Location, Opening,
    Openings, Operation, Part, Record, Refusal, Request, Ruling, Segment, TableId, Time, Verdict,
    Write,
};

use crate::log::*;

const TABLE: TableId = TableId(7);
const UNTIL: Time = Time(NOW.0 + 200_000);

fn table(appends: usize, properties: &[(&str, &str)]) -> Log {
    let properties = properties.iter().map(|(k, v)| ((*k).into(), (*v).into())).collect();
    let (mut log, new) = (Log::default(), Definition { properties, ..Definition::default() });
    let definition = Some(Arc::new(new));
    log.commit(Change { operation: Operation::Create, definition, ..Change::default() });
    (0..appends).for_each(|_| _ = log.commit(append()));
    log
}

/// Writes a segment for one request, and keeps so many parts open.
fn keeping(log: &mut Log, open: u32, request: &Request) -> Option<Answer> {
    let position = log.state.position + 1;
    let mut segment = Segment { position, id: !position, time: NOW, open, ..Segment::default() };
    let mut draft = log.state.clone();
    draft.begin(&segment);
    if let Admission::Append(record) = ledgerline_format::admit(&draft, &log.tail, request) {
        segment.records = draft.requirement_for(&record).into_iter().chain([record]).collect();
    }
    log.state.apply(&segment, &mut log.tail);
    log.segments.push(segment);
    log.state.answer(request)
}

/// Whether the part of this client was opened.
fn offer(log: &mut Log, client: u64, change: Change) -> bool {
    let Request::Write(mut write) = part(txn(client, 0), change) else { panic!() };
    write.part.as_mut().unwrap().open_in = Some(TABLE);
    matches!(keeping(log, u32::MAX, &Request::Write(write)), Some(Answer::Open(_)))
}

fn opened() -> Log {
    let mut log = table(2, &[]);
    assert!(offer(&mut log, 1, append()));
    log
}

fn alter(log: &Log) -> Change {
    let next =
        Definition { revision: 1, ..(**log.state.table.definition.as_ref().unwrap()).clone() };
    Change { operation: Operation::Alter, definition: Some(next.into()), ..Change::default() }
}

fn placed_at(position: u64) -> Verdict {
    let places = [(TableId(1), 0), (TABLE, position)].into();
    let ruling = Ruling::Commit { time: UNTIL, naming: None, places, afloat: [].into() };
    Verdict { txn: txn(1, 0), position: 1, ruling }
}

#[test]
fn only_a_part_that_saw_nothing_is_opened_and_only_in_a_busy_table_that_allows_it() {
    assert!(!offer(&mut table(0, &[]), 1, append()));
    assert!(!offer(&mut table(2, &[("open-parts", "false")]), 1, append()));
    let log = table(2, &[]);
    for change in
        [delete(1), alter(&log), Change { operation: Operation::Drop, ..Change::default() }]
    {
        assert!(!offer(&mut log.clone(), 1, change));
    }
}

#[test]
fn the_first_open_part_shuts_out_a_writer_that_lacks_the_feature() {
    let mut log = opened();
    assert!(log.state.required.reader_features.contains("passing-writes"));
    let Request::Write(plain) = write(id(2, 0), append()) else { panic!() };
    let old = Request::Write(Write { features: Features::default(), ..plain });
    let refusal = Refusal::Unsupported("passing-writes".into());
    assert_eq!(log.submit(&old), Some(Answer::Refused(refusal)));
}

#[test]
fn a_verdict_places_its_part_only_in_a_state_that_has_all_which_went_ahead() {
    let mut log = opened();
    let mut older = log.clone();
    for (client, change) in (2..).zip([append(), delete(1), compact(0)]) {
        let answer = keeping(&mut log, 1, &write(id(client, 0), change));
        assert!(matches!(answer, Some(Answer::Saved(mark)) if mark.version == client + 1));
    }
    let verdict = placed_at(log.state.position);
    for log in [&mut older, &mut log] {
        log.state.note(&verdict, &mut log.tail);
        assert_eq!(log.state.unplaced(std::slice::from_ref(&verdict)), None);
    }
    assert_eq!((older.version(), older.state.undecided().count()), (2, 1));
    assert_eq!((log.version(), log.state.table.mark.time), (6, UNTIL));
}

#[test]
fn a_note_closes_a_part_wherever_its_verdict_places_it() {
    let mut log = opened();
    log.state.record(&Record::Note(placed_at(99)), &mut log.tail);
    assert_eq!(log.version(), 3);
}

#[test]
fn a_segment_closes_all_but_the_last_parts_that_it_keeps_open() {
    let mut log = opened();
    assert!(offer(&mut log, 2, append()) && offer(&mut log, 3, append()));
    assert_eq!(keeping(&mut log, 2, &write(id(4, 0), append())), None);
    let parts = log.state.queue.iter().map(|it| (it.id.client.0, it.is_open()));
    assert_eq!(Vec::from_iter(parts), [(1, false), (4, false), (2, true), (3, true)]);
    log.write(NOW, |_, _| Vec::new());
    assert_eq!(log.state.open_parts().count(), 0);
}

#[test]
fn what_may_not_pass_a_part_closes_it_but_bookkeeping_does_not() {
    let record = |action| Request::Write(Write::new(id(2, 0), action));
    for (request, stays_open) in [
        (write(id(2, 0), alter(&opened())), false),
        (part(txn(2, 0), append()), false),
        (record(Action::Nothing), false),
        (record(Action::Unpin(1)), true),
    ] {
        let mut log = opened();
        keeping(&mut log, 1, &request);
        assert_eq!((log.version(), log.state.queue.len()), (2, 2));
        assert_eq!(log.state.open_parts().count(), usize::from(stays_open), "{request:?}");
    }
}

#[test]
fn only_its_winner_gives_an_open_part_a_ticket_and_not_while_a_write_may_pass_it() {
    let (log, close) = (opened(), Request::Close { txn: txn(1, 0), is_brief: false });
    let (state, mut openings) = (&log.state, Openings::default());
    assert_eq!((state.answer(&close), openings.promise(state, txn(1, 0), false)), (None, None));
    assert_eq!(openings.stay_open(state, &BTreeSet::new()), 0);

    openings.won(state);
    assert_eq!(openings.stay_open(state, &BTreeSet::new()), 1);
    assert_eq!(openings.stay_open(state, &[txn(1, 0)].into()), 0);
    let mut next = log.clone();
    keeping(&mut next, 1, &write(id(2, 0), append()));
    assert!(openings.claiming(state, next.segments.last().unwrap()));
    assert_eq!(openings.promise(state, txn(1, 0), false), None);

    openings.won(&next.state);
    let ticket = openings.promise(&next.state, txn(1, 0), false).unwrap();
    assert_eq!((ticket.place, ticket.time), (Some(5), next.state.table.mark.time));
    assert_eq!(openings.stay_open(&next.state, &BTreeSet::new()), 0);
}

#[test]
fn a_repeat_of_an_open_parts_file_waits_for_its_verdict() {
    let (mut log, own) = (table(2, &[]), adding(ledgerline_format::Location::Own(name(1))));
    assert!(offer(&mut log, 1, own.clone()));
    assert!(matches!(log.admit(&write(id(2, 0), own)), Admission::Blocked(Some(_))));
}

/// A part as earlier releases opened it, with room for three writes.
fn opened_until_a_time() -> Log {
    let (mut log, open) = (table(2, &[]), Some(Opening { until: UNTIL, room: 3 }));
    let (action, part) = (Action::Change(append().into()), Some(Part { open, ..Part::default() }));
    log.write(NOW, |_, _| vec![Record::Accepted { id: id(1, 0), action, part, time: None }]);
    log
}

#[test]
fn writes_pass_a_timed_part_whatever_a_reader_knows_of_its_verdict() {
    let (mut log, verdict) = (opened_until_a_time(), committed(txn(1, 0), 1, Time(UNTIL.0 + 99)));
    log.state.note(&verdict, &mut log.tail);
    assert_eq!(log.state.unplaced(&[]), Some(txn(1, 0)));
    assert_eq!([append(), delete(1), compact(0)].map(|change| log.commit(change)), [3, 4, 5]);
    log.write(UNTIL, |_, _| Vec::new());
    assert_eq!((log.version(), log.state.table.mark.time), (6, Time(UNTIL.0 + 99)));
}

#[test]
fn a_timed_part_is_closed_by_its_note_by_a_later_write_and_once_its_room_is_used() {
    let mut log = opened_until_a_time();
    log.note(committed(txn(1, 0), 1, UNTIL));
    assert_eq!(log.version(), 3);

    let Request::Write(plain) = write(id(2, 0), append()) else { panic!() };
    let later = Request::Write(Write { after: UNTIL, ..plain });
    assert_eq!(opened_until_a_time().submit(&later), None);

    let mut log = opened_until_a_time();
    (0..3).for_each(|_| _ = log.commit(append()));
    assert_eq!(log.submit(&write(id(2, 0), append())), None);
}

/// A closed part, so many appends, and then an open part that they have all passed.
fn backlog(appends: usize) -> Log {
    let mut log = opened();
    assert!(offer(&mut log, 2, append()));
    keeping(&mut log, 1, &write(id(3, 0), append()));
    for number in 1..appends as u32 {
        let request = write(id(10_000 + u64::from(number), 0), adding(Location::Own(name(number))));
        let Admission::Append(record) = log.admit(&request) else { panic!("{number} waits") };
        log.state.record(&record, &mut log.tail);
    }
    log
}

#[test]
fn a_lone_write_waits_outside_a_full_queue_and_a_part_does_not() {
    let mut log = backlog(LONGEST_QUEUE - 2);
    let lone = write(id(4, 0), append());
    assert!(matches!(log.admit(&lone), Admission::Blocked(Some(part)) if part.txn == txn(1, 0)));
    assert!(matches!(log.admit(&part(txn(5, 0), append())), Admission::Append(_)));

    log.state.record(&Record::Note(aborted(txn(1, 0))), &mut log.tail);
    assert_eq!((log.version(), log.state.queue.len()), (LONGEST_QUEUE as u64, 1));
    assert!(matches!(log.admit(&lone), Admission::Append(_)));
}

#[test]
fn a_file_is_found_anywhere_in_a_long_queue_even_one_that_was_stored() {
    let mut log = backlog(1_000);
    let files = |numbers: std::ops::Range<u32>| Change {
        add: Vec::from_iter(numbers.map(|it| file(Location::Own(name(it)), 0))).into(),
        ..Change::default()
    };
    keeping(&mut log, 1, &write(id(4, 0), files(5_000..5_100)));
    for _ in 0..2 {
        let waits = |numbers| {
            matches!(log.admit(&write(id(5, 0), files(numbers))), Admission::Blocked(None))
        };
        assert!(waits(1..2) && waits(999..1_001) && waits(999..1_100) && waits(5_050..5_051));
        assert!(!waits(1_000..1_001) && !waits(1_000..1_100));
        log.state = rmp_serde::from_slice(&rmp_serde::to_vec_named(&log.state).unwrap()).unwrap();
    }
}
