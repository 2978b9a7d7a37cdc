//! Open parts, and what may go ahead of them (R21).

use std::sync::Arc;

use ledgerline_format::{
    Action, Admission, Change, Definition, Opening, Operation, Request, Time, Write,
};

use crate::log::*;

const UNTIL: Time = Time(NOW.0 + 200_000);

fn table(appends: usize, properties: &[(&str, &str)]) -> Log {
    table_with(appends, &[&[("open-parts", "true")], properties].concat())
}

fn table_with(appends: usize, properties: &[(&str, &str)]) -> Log {
    let properties = properties.iter().map(|(k, v)| ((*k).into(), (*v).into())).collect();
    let (mut log, new) = (Log::default(), Definition { properties, ..Definition::default() });
    let definition = Some(Arc::new(new));
    log.commit(Change { operation: Operation::Create, definition, ..Change::default() });
    (0..appends).for_each(|_| _ = log.commit(append()));
    log
}

/// Whether the part was opened.
fn offer(log: &mut Log, change: Change, until: Time) -> bool {
    let Request::Write(mut write) = part(txn(1, 0), change) else { panic!() };
    write.part.as_mut().unwrap().open = Some(Opening { until, room: 0 });
    log.submit(&Request::Write(write));
    log.state.queue.back().unwrap().opening().is_some()
}

fn opened() -> Log {
    let mut log = table(2, &[]);
    assert!(offer(&mut log, append(), UNTIL));
    log
}

fn alter(log: &Log) -> Change {
    let next =
        Definition { revision: 1, ..(**log.state.table.definition.as_ref().unwrap()).clone() };
    Change { operation: Operation::Alter, definition: Some(next.into()), ..Change::default() }
}

#[test]
fn only_a_part_that_saw_nothing_is_opened_and_only_in_a_busy_table_that_asks() {
    assert!(!offer(&mut table_with(2, &[]), append(), UNTIL));
    assert!(!offer(&mut table(0, &[]), append(), UNTIL));
    assert!(!offer(&mut table(2, &[("open-parts", "false")]), append(), UNTIL));
    let log = table(2, &[]);
    for change in
        [delete(1), alter(&log), Change { operation: Operation::Drop, ..Change::default() }]
    {
        assert!(!offer(&mut log.clone(), change, UNTIL));
    }
    for until in [NOW, Time(NOW.0 + 3_600_000_000)] {
        assert!(!offer(&mut log.clone(), append(), until));
    }
}

#[test]
fn writes_pass_an_open_part_whatever_a_reader_knows_of_its_verdict() {
    let (mut log, verdict) = (opened(), committed(txn(1, 0), 1, Time(UNTIL.0 + 99)));
    log.state.note(&verdict, &mut log.tail);
    assert_eq!(log.state.unplaced(&[]), Some((txn(1, 0), Time(UNTIL.0 + 99))));
    assert_eq!([append(), delete(1), compact(0)].map(|change| log.commit(change)), [3, 4, 5]);
    log.write(UNTIL, |_, _| Vec::new());
    assert_eq!((log.version(), log.state.table.mark.time), (6, Time(UNTIL.0 + 99)));
}

#[test]
fn a_note_closes_a_part_whose_time_has_not_come() {
    let mut log = opened();
    log.note(committed(txn(1, 0), 1, UNTIL));
    assert_eq!(log.version(), 3);
}

#[test]
fn what_may_not_pass_a_part_closes_it_but_bookkeeping_does_not() {
    let Request::Write(plain) = write(id(2, 0), append()) else { panic!() };
    let record = |action| Request::Write(Write::new(id(2, 0), action));
    for (request, stays_open) in [
        (write(id(2, 0), alter(&opened())), false),
        (part(txn(2, 0), append()), false),
        (Request::Write(Write { after: UNTIL, ..plain }), false),
        (record(Action::Nothing), false),
        (record(Action::Unpin(1)), true),
    ] {
        let mut log = opened();
        log.submit(&request);
        assert_eq!((log.version(), log.state.queue.len()), (2, 2));
        assert_eq!(log.state.open_parts().count(), usize::from(stays_open), "{request:?}");
    }
}

#[test]
fn no_more_writes_pass_than_the_part_has_room_for() {
    let mut log = opened();
    let room = log.state.open_parts().next().unwrap().1.room;
    (0..room).for_each(|_| _ = log.commit(append()));
    assert_eq!(log.submit(&write(id(2, 0), append())), None);
}

#[test]
fn a_repeat_of_an_open_parts_file_waits_for_its_verdict() {
    let (mut log, own) = (table(2, &[]), adding(ledgerline_format::Location::Own(name(1))));
    assert!(offer(&mut log, own.clone(), UNTIL));
    assert!(matches!(log.admit(&write(id(2, 0), own)), Admission::Blocked(Some(_))));
}
