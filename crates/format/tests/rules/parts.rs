//! Parts of transactions, and what queues behind them (R4, R6, R8).

use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Admission, Answer, Change, Operation, Refusal, Request, Ruling, Time, Undecided, Verdict, Write,
};

use crate::log::*;

#[test]
fn a_commit_behind_a_part_gets_its_version_only_with_the_verdict() {
    let mut log = Log::table();
    let (first, behind) = (txn(1, 0), write(id(2, 0), append()));
    log.submit(&part(first, append()));
    assert_eq!(log.submit(&behind), None);

    for (verdict, version) in [(committed(first, 1, NOW), 2), (aborted(first), 1)] {
        let mut log = log.clone();
        log.note(verdict);
        assert_eq!(saved_as(log.state.answer(&behind)), Some(version));
    }
}

#[test]
fn commits_after_a_part_carry_its_time_and_lake_position() {
    let mut log = Log::table();
    let late = Time(NOW.0 + 500);
    log.submit(&part(txn(1, 0), append()));
    log.submit(&write(id(2, 0), append()));
    log.note(committed(txn(1, 0), 9, late));
    let marks = log.tail.commits().iter().skip(1).map(|c| (c.mark.time, c.mark.lake));
    assert_eq!(Vec::from_iter(marks), [(late, 9), (late.next(), 9)]);
}

#[test]
fn a_ticket_names_the_undecided_parts_ahead() {
    let mut log = Log::table();
    log.submit(&part(txn(1, 0), append()));
    log.submit(&part(txn(2, 0), append()));
    log.note(aborted(txn(2, 0)));
    log.submit(&write(id(3, 0), append()));
    let Some(Answer::Placed(ticket)) = log.submit(&part(txn(4, 0), append())) else { panic!() };
    assert_eq!(ticket.ahead, [Undecided { txn: txn(1, 0), since: 0 }]);
    assert_eq!((ticket.time, ticket.untimed), (NOW, 3));
}

/// Release 0.1.0 commits a proposal once all that it names have verdicts, which its own never has.
#[test]
fn a_brief_ticket_names_the_last_undecided_part_ahead_and_its_own() {
    let mut log = Log::table();
    let named = |log: &mut Log, client| {
        let Request::Write(write) = part(txn(client, 0), append()) else { panic!() };
        let answer = log.submit(&Request::Write(Write { is_brief: true, ..write }));
        let Some(Answer::Placed(ticket)) = answer else { panic!() };
        (Vec::from_iter(ticket.ahead.iter().map(|it| it.txn.request.client.0)), ticket.untimed)
    };
    let tickets = [1, 2, 3, 4].map(|client| named(&mut log, client));
    assert_eq!(tickets, [(vec![], 0), (vec![1], 1), (vec![2, 3], 0), (vec![3, 4], 0)]);
    log.note(aborted(txn(4, 0)));
    assert_eq!(named(&mut log, 5), (vec![3, 5], 1));
}

#[test]
fn a_write_that_conflicts_with_a_part_waits_for_its_verdict() {
    let mut log = Log::table();
    let rival = write(id(2, 0), delete(3));
    log.submit(&part(txn(1, 0), delete(3)));
    assert!(matches!(log.admit(&rival), Admission::Blocked(Some(part)) if part.txn == txn(1, 0)));
    assert!(matches!(log.admit(&write(id(3, 0), delete(4))), Admission::Append(_)));

    let mut after_commit = log.clone();
    after_commit.note(committed(txn(1, 0), 1, NOW));
    let lost = Answer::Refused(Refusal::Conflict(1, Reason::SameRow));
    assert_eq!(after_commit.submit(&rival), Some(lost));
    log.note(aborted(txn(1, 0)));
    assert_eq!(saved_as(log.submit(&rival)), Some(1));
}

#[test]
fn nothing_passes_an_undecided_drop() {
    let mut log = Log::table();
    let late = write(id(2, 0), append());
    log.submit(&part(txn(1, 0), Change { operation: Operation::Drop, ..Change::default() }));
    assert!(matches!(log.admit(&late), Admission::Blocked(Some(_))));
    log.note(committed(txn(1, 0), 1, NOW));
    assert_eq!(log.submit(&late), Some(Answer::Refused(Refusal::NoTable)));
}

#[test]
fn attempts_take_turns() {
    let mut log = Log::table();
    let attempt = |number| part(txn(1, number), append());
    log.submit(&attempt(0));
    assert!(matches!(log.admit(&attempt(1)), Admission::Blocked(None)));
    log.note(aborted(txn(1, 0)));
    assert!(matches!(log.submit(&attempt(1)), Some(Answer::Placed(_))));
    assert_eq!(log.submit(&attempt(0)), Some(Answer::Aborted(0)));
    log.note(committed(txn(1, 1), 2, NOW));
    assert_eq!([0, 1, 2].map(|n| saved_as(log.submit(&attempt(n)))), [Some(1); 3]);
}

#[test]
fn a_withdrawal_waits_for_a_part_and_then_bars_the_next_attempt() {
    let mut log = Log::table();
    let withdraw = Request::Withdraw(id(1, 0));
    log.submit(&part(txn(1, 0), append()));
    assert_eq!(log.submit(&withdraw), None);
    log.note(aborted(txn(1, 0)));
    log.submit(&withdraw);
    assert_eq!(log.submit(&part(txn(1, 1), append())), Some(Answer::Refused(Refusal::Withdrawn)));
}

#[test]
fn the_first_note_stands() {
    let mut log = Log::table();
    log.submit(&part(txn(1, 0), append()));
    log.submit(&part(txn(2, 0), append()));
    log.note(committed(txn(2, 0), 2, NOW));
    log.note(aborted(txn(2, 0)));
    log.note(aborted(txn(1, 0)));
    assert_eq!(log.version(), 1);
}

#[test]
fn a_verdict_from_before_a_part_does_not_decide_it() {
    let mut log = Log::table();
    log.submit(&part(txn(1, 0), append()));
    log.note(Verdict { txn: txn(1, 0), position: 0, ruling: Ruling::Abort });
    assert_eq!(log.state.undecided().count(), 1);
}
