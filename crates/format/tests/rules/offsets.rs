//! An offset moves only from where it stands (R16).

use std::sync::Arc;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{Admission, Answer, Change, MOST_OFFSETS, Move, Offsets, Refusal};

use crate::log::*;

fn moving(sources: std::ops::Range<usize>, from: Option<u64>, to: Option<u64>) -> Change {
    let moves = sources.map(|source| (source.to_string(), Move { from, to })).collect();
    Change { offsets: Some(Arc::new(Offsets { writer: "sink".to_owned(), moves })), ..append() }
}

/// A table whose one offset stands at 5.
fn table() -> Log {
    let mut log = Log::table();
    assert_eq!(log.commit(moving(0..1, None, Some(5))), 1);
    log
}

#[test]
fn a_move_from_elsewhere_is_refused() {
    let mut log = table();
    for (sources, from) in [(0..1, None), (0..1, Some(4)), (0..1, Some(6)), (0..2, Some(5))] {
        let refused = log.try_commit(moving(sources, from, Some(9)));
        assert_eq!(refused, Err(Refusal::Conflict(1, Reason::Sequence)));
    }
    log.commit(moving(0..1, Some(5), Some(2)));
    log.commit(moving(0..1, Some(2), None));
    assert!(log.state.table.offsets.is_empty());
}

#[test]
fn a_move_waits_for_a_queued_move_of_its_offset() {
    for (verdict, answer) in [(committed(txn(1, 0), 1, NOW), None), (aborted(txn(1, 0)), Some(2))] {
        let mut log = table();
        log.submit(&part(txn(1, 0), moving(0..1, Some(5), Some(6))));
        let rival = write(id(2, 0), moving(0..1, Some(5), Some(7)));
        assert!(matches!(log.admit(&rival), Admission::Blocked(Some(_))));
        let other = write(id(3, 0), moving(1..2, None, Some(7)));
        assert!(matches!(log.admit(&other), Admission::Append(_)));
        log.note(verdict);
        assert_eq!(saved_as(log.submit(&rival)), answer);
    }
}

#[test]
fn a_table_holds_only_so_many() {
    let mut log = table();
    log.submit(&part(txn(1, 0), moving(1..MOST_OFFSETS, None, Some(0))));
    let one_more = write(id(2, 0), moving(MOST_OFFSETS..MOST_OFFSETS + 1, None, Some(0)));
    assert!(matches!(log.admit(&one_more), Admission::Blocked(Some(_))));
    log.note(committed(txn(1, 0), 1, NOW));
    assert_eq!(log.submit(&one_more), Some(Answer::Refused(Refusal::Malformed)));
    log.commit(moving(0..1, Some(5), None));
    log.commit(moving(MOST_OFFSETS..MOST_OFFSETS + 1, None, Some(0)));
}
