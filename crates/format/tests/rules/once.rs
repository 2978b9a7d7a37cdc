//! A request is applied at most once, and its answer never changes (R3).

use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Action, Admission, Answer, CLOCK_LEAD, Change, FileName, Location, MORE_WRITERS, MOST_WRITERS,
    Refusal, Request, RequestId, Stream, Swept, Token, Write,
};

use crate::log::*;

#[test]
fn a_retry_gets_the_first_answer() {
    let mut log = Log::table();
    let request = write(id(1, 0), append());
    let first = log.submit(&request);
    log.commit(append());
    assert_eq!(log.submit(&request), first);
    assert_eq!((saved_as(first), log.version()), (Some(1), 2));
}

#[test]
fn a_lower_sequence_is_never_applied() {
    let mut log = Log::table();
    log.submit(&write(id(1, 5), append()));
    assert_eq!(log.submit(&write(id(1, 4), append())), Some(Answer::Forgotten));
    assert_eq!(log.version(), 1);
}

#[test]
fn a_withdrawal_stops_later_copies_but_not_a_saved_one() {
    let mut log = Log::table();
    let withdrawn = Some(Answer::Refused(Refusal::Withdrawn));
    assert_eq!(log.submit(&Request::Withdraw(id(1, 0))), withdrawn);
    assert_eq!(log.submit(&write(id(1, 0), append())), withdrawn);

    log.submit(&write(id(2, 0), append()));
    assert_eq!(saved_as(log.submit(&Request::Withdraw(id(2, 0)))), Some(1));
}

#[test]
fn the_fence_forgets_a_client_and_still_shuts_out_its_request() {
    let mut log = Log::table();
    let request = write(id(1, 0), append());
    log.submit(&request);
    log.fence(NOW, 0);
    assert_eq!(saved_as(log.submit(&request)), Some(1));
    log.fence(NOW.next(), 0);
    assert_eq!(log.state.outcome(id(1, 0)), None);
    assert_eq!((log.submit(&request), log.version()), (Some(Answer::Forgotten), 1));
}

#[test]
fn a_queued_request_is_not_forgotten_when_its_client_moves_on() {
    let mut log = Log::table();
    log.submit(&part(txn(1, 0), append()));
    let queued = write(id(2, 0), append());
    log.submit(&queued);
    log.submit(&Request::Withdraw(id(2, 1)));
    assert_eq!(log.submit(&queued), None);
    assert_eq!(log.submit(&Request::Withdraw(id(2, 0))), None);

    log.note(aborted(txn(1, 0)));
    assert_eq!((log.submit(&queued), log.version()), (Some(Answer::Forgotten), 1));
}

#[test]
fn a_stamp_far_ahead_of_the_log_is_refused() {
    let stamped = |stamp| write(RequestId { stamp, ..id(1, 0) }, append());
    assert_eq!(saved_as(Log::table().submit(&stamped(NOW + CLOCK_LEAD))), Some(1));
    let answer = Log::table().submit(&stamped((NOW + CLOCK_LEAD).next()));
    assert_eq!(answer, Some(Answer::Refused(Refusal::ClockAhead)));
}

#[test]
fn a_file_is_committed_only_once() {
    let mut log = Log::table();
    log.commit(adding(Location::Own(name(0))));
    assert_eq!(log.try_commit(adding(Location::Own(name(0)))), Err(Refusal::FileCommitted));
    assert_eq!(log.try_commit(adding(Location::Own(name(1)))), Ok(2));
    log.fence(NOW.next(), 0);
    log.record(Action::Swept(Swept { orphans: NOW.next(), ..Swept::default() })).unwrap();
    assert_eq!(log.try_commit(adding(Location::Own(name(0)))), Err(Refusal::BehindFence));
}

#[test]
fn a_file_of_another_engine_is_committed_only_once() {
    let foreign = |path: &str| adding(Location::Foreign { path: path.into(), modified: NOW });
    let mut log = Log::table();
    log.commit(foreign("a.parquet"));
    assert_eq!(log.try_commit(foreign("a.parquet")), Err(Refusal::FileCommitted));
    assert_eq!(log.try_commit(foreign("b.parquet")), Ok(2));
}

fn keyed(key: FileName) -> Change {
    Change { idempotency_key: Some(key), ..append() }
}

#[test]
fn a_copy_of_an_engines_file_is_committed_only_once() {
    let copy = |path| Change { spent: vec![FileName::of_upload(path, NOW)], ..append() };
    let mut log = Log::table();
    log.commit(copy("a.parquet"));
    assert_eq!(log.try_commit(copy("a.parquet")), Err(Refusal::FileCommitted));
    assert_eq!(log.try_commit(copy("b.parquet")), Ok(2));
}

#[test]
fn a_key_is_refused_by_the_fence_before_it_is_forgotten() {
    let (mut log, barred) = (Log::table(), name(1));
    log.commit(keyed(name(0)));
    log.record(Action::Bar(barred)).unwrap();
    assert_eq!(log.try_commit(keyed(name(0))), Err(Refusal::FileCommitted));
    log.fence(NOW.next(), 0);
    log.record(Action::Swept(Swept { orphans: NOW.next(), ..Swept::default() })).unwrap();
    assert!(log.state.table.barred.is_empty());
    for key in [name(0), barred] {
        assert_eq!(log.try_commit(keyed(key)), Err(Refusal::BehindFence));
    }
}

#[test]
fn a_bar_stops_one_attempt_and_not_the_next() {
    let mut log = Log::table();
    log.record(Action::Bar(name(0))).unwrap();
    assert_eq!(log.try_commit(keyed(name(0))), Err(Refusal::Withdrawn));
    assert_eq!(log.try_commit(keyed(FileName { stamp: NOW.next(), ..name(0) })), Ok(1));
}

#[test]
fn a_bar_waits_for_the_verdict_on_a_part_with_its_key() {
    let mut log = Log::table();
    log.submit(&part(txn(1, 0), keyed(name(0))));
    let Request::Write(any) = write(id(2, 0), append()) else { unreachable!() };
    let bar = Request::Write(Write { action: Action::Bar(name(0)), ..any });
    assert!(matches!(log.admit(&bar), Admission::Blocked(Some(_))));
    log.note(committed(txn(1, 0), 1, NOW));
    assert_eq!(saved_as(log.submit(&bar)), Some(1));
    assert!(log.state.table.has_committed(name(0)));
}

fn batch(epoch: u64, sequence: u64) -> Change {
    Change { token: Some(Token { name: "feed".into(), epoch, sequence }), ..append() }
}

#[test]
fn a_named_writer_saves_each_batch_once() {
    let mut log = Log::table();
    log.commit(batch(1, 7));
    let mark = log.state.table.mark;
    assert_eq!(log.try_commit(batch(2, 7)), Err(Refusal::Replayed(7, mark)));
    assert_eq!(log.try_commit(batch(2, 6)), Err(Refusal::Replayed(7, mark)));
    assert_eq!(log.try_commit(batch(2, 8)), Ok(2));
}

#[test]
fn a_claim_shuts_out_lower_epochs() {
    let mut log = Log::table();
    let claim = |epoch| Action::Claim { name: "feed".into(), epoch };
    let shut_out = Err(Refusal::Conflict(0, Reason::Epoch));
    log.record(claim(2)).unwrap();
    assert_eq!(log.record(claim(2)), shut_out);
    assert_eq!(log.try_commit(batch(1, 1)), shut_out);
    assert_eq!(log.try_commit(batch(2, 1)), Ok(1));
}

#[test]
fn a_table_that_is_full_of_writers_refuses_new_names_and_forgets_none() {
    let batch = |name: &str, sequence| Change {
        token: Some(Token { name: name.to_owned(), epoch: 0, sequence }),
        ..append()
    };
    let claim = |name: &str| Action::Claim { name: name.to_owned(), epoch: 1 };
    let mut log = Log::table();
    log.state.table.streams =
        (1..MOST_WRITERS).map(|it| (it.to_string(), Stream::default())).collect();
    log.commit(batch("last", 1));

    let full = Err(Refusal::Unsupported(MORE_WRITERS.to_owned()));
    assert_eq!(log.try_commit(batch("new", 1)), full);
    assert_eq!(log.record(claim("new")), full);
    assert!(matches!(log.try_commit(batch("last", 1)), Err(Refusal::Replayed(1, _))));
    assert_eq!(log.try_commit(batch("last", 2)), Ok(2));
    assert!(log.record(claim("last")).is_ok());
}
