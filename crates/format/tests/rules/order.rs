//! Dating a commit after what its writer had seen (R9), and the names of the past.

use std::time::Duration;

use ledgerline_format::{
    Action, Answer, Error, Naming, ORDER_LEAD, Record, Refusal, Request, Ruling, TableId, Time,
    Verdict,
};

use crate::log::*;

fn after(time: Time, mut request: Request) -> Request {
    if let Request::Write(write) = &mut request {
        write.after = time;
    }
    request
}

#[test]
fn a_commit_follows_what_its_writer_had_seen_or_is_refused_if_that_is_far_ahead() {
    let (mut log, near) = (Log::table(), NOW + Duration::from_secs(3));
    let answer = log
        .submit(&after(log.state.newest_time().max(NOW) + ORDER_LEAD, write(id(1, 0), append())));
    assert_eq!(answer, Some(Answer::Refused(Refusal::ClockAhead)));
    assert!(log.state.table.mark.time < near);
    log.submit(&after(near, write(id(2, 0), append())));
    assert_eq!((log.state.table.mark.time, log.state.time), (near.next(), NOW));
}

#[test]
fn a_ticket_covers_the_commits_that_were_dated_ahead_of_their_segments() {
    let (mut log, near) = (Log::table(), NOW + Duration::from_secs(3));
    let time = |answer| match answer {
        Some(Answer::Placed(ticket)) => ticket.time,
        other => panic!("no ticket: {other:?}"),
    };
    assert_eq!(time(log.submit(&after(near, part(txn(1, 0), append())))), near.next());
    let further = near + Duration::from_secs(1);
    log.submit(&after(further, write(id(2, 0), append())));
    assert_eq!(time(log.submit(&part(txn(3, 0), append()))), further.next());
}

/// Gives a table a name, or takes it away, at so many seconds.
fn name_at(lake: &mut Log, second: u64, table: u64, from: Option<&str>, to: Option<&str>) {
    let (table, from, to) = (TableId(table), from.map(Into::into), to.map(Into::into));
    let ruling = Ruling::Commit {
        time: at(second),
        places: [].into(),
        afloat: [].into(),
        naming: Some(Naming { from, to, ..Naming::new(table, None, None) }.into()),
    };
    let verdict = Verdict { txn: txn(second, 0), position: lake.state.position + 1, ruling };
    lake.write(at(second), |_, _| vec![Record::Verdict(verdict, [].into())]);
}

fn at(second: u64) -> Time {
    NOW + Duration::from_secs(second)
}

#[test]
fn a_name_stands_for_the_table_that_had_it_at_the_time() {
    let mut lake = Log::default();
    name_at(&mut lake, 1, 1, None, Some("rates"));
    name_at(&mut lake, 2, 2, None, Some("next"));
    name_at(&mut lake, 3, 1, Some("rates"), None);
    name_at(&mut lake, 4, 2, Some("next"), Some("rates"));
    let catalog = &lake.state.catalog;
    let names = |second| {
        let names = catalog.names_at(at(second)).unwrap().into_iter();
        Vec::from_iter(names.map(|(name, table)| format!("{name} {}", table.0))).join(", ")
    };
    assert_eq!([0, 1, 2, 3, 4].map(names), ["", "rates 1", "next 2, rates 1", "next 2", "rates 2"]);
    let rates = |second| catalog.table_at("rates", at(second)).ok().map(|table| table.0);
    assert_eq!([0, 1, 2, 3, 4].map(rates), [None, Some(1), Some(1), None, Some(2)]);
    assert_eq!(catalog.holder("rates", at(2)), Ok(Some(TableId(1))));
    assert_eq!(catalog.holder("rates", at(3)), Ok(None));
}

#[test]
fn old_names_are_forgotten_unless_their_tables_await_a_purge_and_are_then_never_guessed_at() {
    let mut lake = Log::default();
    name_at(&mut lake, 1, 1, None, Some("dropped"));
    name_at(&mut lake, 2, 2, None, Some("n3"));
    name_at(&mut lake, 3, 1, Some("dropped"), None);
    for second in 4..1500 {
        let (from, to) = (format!("n{}", second - 1), format!("n{second}"));
        name_at(&mut lake, second, 2, Some(&from), Some(&to));
    }
    lake.record(Action::ForgetNames(at(100))).unwrap();
    assert_eq!(lake.state.catalog.table_at("n100", at(100)), Ok(TableId(2)));
    assert!(lake.state.catalog.names_at(at(100)).is_ok());
    lake.record(Action::ForgetNames(at(1500))).unwrap();
    let catalog = &lake.state.catalog;
    assert_eq!(catalog.table_at("dropped", at(2)), Ok(TableId(1)));
    assert_eq!(catalog.table_at("n500", at(500)), Ok(TableId(2)));
    assert!(matches!(catalog.table_at("n3", at(2)), Err(Error::Expired(_))));
    assert!(matches!(catalog.names_at(at(2)), Err(Error::Expired(_))));
}
