//! Which writes may follow a commit that they did not see (P3).

use ledgerline_format::conflict::{self, Reason};
use ledgerline_format::{
    Action, Admission, Attached, Basis, Change, DataFile, Definition, Filter, IdSet, Location,
    Operation, Refusal, Tail, Time,
};
use proptest::prelude::*;

use crate::log::*;

/// An engine's append of a row with this key.
fn insert(key: u64) -> Change {
    Change { keys: upsert(key).keys, inserts: Some(equal_to(key.cast_signed())), ..append() }
}

#[test]
fn pairs_conflict_for_the_documented_reason_in_either_order() {
    let pairs = [
        (delete(1), delete(1), Some(Reason::SameRow)),
        (delete(1), delete(2), None),
        (upsert(1), upsert(1), Some(Reason::SameKey)),
        (upsert(1), upsert(2), None),
        (compact(1), compact(1), Some(Reason::SameFile)),
        (compact(1), compact(2), None),
        (compact(1), delete(1), None),
        (compact(1), overwrite(0), None),
        (overwrite(1), delete(1), Some(Reason::Replaced)),
        (overwrite(1), delete(2), None),
        (overwrite(0), upsert(1), Some(Reason::Replaced)),
        (overwrite(1), overwrite(1), Some(Reason::Replaced)),
        (overwrite(1), overwrite(2), None),
        (restore(0), delete(1), Some(Reason::Replaced)),
        (restore(0), compact(1), Some(Reason::Replaced)),
        (append(), restore(0), None),
        (append(), overwrite(0), None),
        (insert(0), insert(0), Some(Reason::SameKey)),
        (insert(0), insert(1), None),
        (insert(0), upsert(0), Some(Reason::SameKey)),
        (insert(0), append(), None),
        (insert(0), overwrite(0), None),
        (insert(0), Change { add: append().add, ..overwrite(0) }, Some(Reason::SameKey)),
        (insert(1), Change { add: append().add, ..overwrite(0) }, None),
        (insert(0), restore(0), Some(Reason::SameKey)),
    ];
    for (a, b, reason) in pairs {
        for (first, second) in [(&a, &b), (&b, &a)] {
            let mut log = Log::table();
            log.commit(first.clone());
            let expected = reason.map_or(Ok(2), |reason| Err(Refusal::Conflict(1, reason)));
            assert_eq!(log.try_from(0, second.clone()), expected, "{first:?}, then {second:?}");
        }
    }
}

#[test]
fn a_serializable_read_is_refused_only_by_rows_within_it() {
    let changed = Err(Refusal::Conflict(1, Reason::ReadChanged));
    let cases = [
        (append(), equal_to(0), &changed),
        (append(), equal_to(5), &Ok(1)),
        (delete(5), equal_to(5), &changed),
        (compact(1), Filter::ALL, &Ok(1)),
        (restore(0), equal_to(5), &changed),
    ];
    for (theirs, read, expected) in cases {
        let mut log = Log::table();
        log.commit(theirs);
        let basis = Basis { version: 0, read: Some(read), seen: None };
        assert_eq!(&log.try_action(Action::Nothing, Some(basis)), expected);
    }
}

#[test]
fn a_write_is_sent_back_only_if_a_suspect_has_left_the_tail() {
    let mut log = Log::table();
    log.commit(delete(1));
    log.commit(append());
    log.tail = Tail::new(2);
    assert_eq!(log.try_from(0, delete(2)), Err(Refusal::Behind));
    assert_eq!(log.try_from(1, delete(2)), Ok(3));
}

#[test]
fn a_set_in_a_file_is_fetched_before_any_decision() {
    let mut log = Log::table();
    log.commit(delete(1));
    let fetched = std::sync::Arc::<std::sync::OnceLock<IdSet>>::default();
    let kill = Some(Attached::File { name: name(0), checksum: None, fetched: fetched.clone() });
    let request = write(id(1, 0), Change { kill, ..delete(1) });
    assert!(matches!(log.admit(&request), Admission::Fetch(_)));
    fetched.set(IdSet::from([1])).unwrap();
    let lost = ledgerline_format::Answer::Refused(Refusal::Conflict(1, Reason::SameRow));
    assert_eq!(log.submit(&request), Some(lost));
}

#[test]
fn a_new_definition_refuses_its_rivals_and_files_that_it_cannot_read() {
    let mut log = Log::table();
    let strict =
        Definition { reads_from_revision: 1, reverted_at: 1, ..Definition::clone(&definition(1)) };
    let alter = Change {
        operation: Operation::Alter,
        definition: Some(strict.into()),
        ..Change::default()
    };
    log.commit(alter.clone());
    let lost = Err(Refusal::Conflict(1, Reason::Definition));
    assert_eq!(log.try_commit(alter), lost);
    assert_eq!(log.try_commit(append()), lost);
    let add = vec![DataFile { revision: 1, ..append().add.remove(0) }].into();
    assert_eq!(log.try_commit(Change { add, ..append() }), Ok(2));
}

#[test]
fn malformed_changes_are_refused() {
    let foreign = |path: &str| adding(Location::Foreign { path: path.into(), modified: Time(1) });
    let one = append().add.remove(0);
    let changes = [
        foreign("../log/1"),
        foreign("/etc/passwd"),
        foreign("a\\b"),
        Change { add: vec![DataFile { rows: 0, ..one.clone() }].into(), ..append() },
        Change { add: vec![one.clone(), one].into(), ..append() },
        Change { operation: Operation::Create, ..Change::default() },
    ];
    let mut log = Log::table();
    for change in changes {
        assert_eq!(log.try_commit(change.clone()), Err(Refusal::Malformed), "{change:?}");
    }
    assert_eq!(log.record(Action::Change(delete(1).into())), Err(Refusal::Malformed));
    assert_eq!(log.try_commit(foreign("a/b.parquet")), Ok(1));
}

pub fn any_change() -> impl Strategy<Value = Change> {
    (0..12, 0..3u64).prop_map(|(kind, n)| match kind {
        0..=1 => delete(n),
        2..=3 => upsert(n),
        4..=5 => compact(n),
        6 => overwrite(n.cast_signed()),
        7 => restore(0),
        _ => append(),
    })
}

proptest! {
    /// The committer skips commits that cannot conflict. That must never change its decision.
    #[test]
    fn the_shortcut_agrees_with_checking_every_commit(
        history in prop::collection::vec(any_change(), 1..6),
        mine in any_change(),
        seen in any::<prop::sample::Index>(),
    ) {
        let mut log = Log::table();
        for change in &history {
            log.commit(change.clone());
        }
        let seen = seen.index(history.len());
        let conflicts = |theirs| conflict::check(Some(&mine), None, theirs) != Ok(None);
        let expected = history[seen..].iter().any(conflicts);
        prop_assert_eq!(log.try_from(seen as u64, mine.clone()).is_err(), expected);
    }
}
