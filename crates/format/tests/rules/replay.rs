//! Replay gives the same commits from any checkpoint, and whenever verdicts are noted.

use ledgerline_format::{
    Change, Commit, DataFile, Digest, Mark, Operation, RequestId, RowIds, State, Tail, Time,
    Verdict, Version, codec,
};
use proptest::prelude::*;

use crate::conflicts::any_change;
use crate::log::*;

fn summary<'a>(commits: impl IntoIterator<Item = &'a Commit>) -> Vec<(Mark, RequestId, Vec<u64>)> {
    let first_rows = |commit: &Commit| commit.added().map(|file| file.first_row).collect();
    commits.into_iter().map(|commit| (commit.mark, commit.request, first_rows(commit))).collect()
}

/// Sends each change, as a part if it is given a fate, and returns the verdicts that are due.
fn send_all(log: &mut Log, changes: Vec<(Change, Option<bool>)>) -> Vec<Verdict> {
    let mut verdicts = Vec::new();
    for (client, (change, commits)) in (1..).zip(changes) {
        let (txn, time) = (txn(client, 0), Time(NOW.0 + 100 * client.cast_signed()));
        log.submit(&commits.map_or(write(txn.request, change.clone()), |_| part(txn, change)));
        verdicts.extend(
            commits.map(|yes| if yes { committed(txn, client, time) } else { aborted(txn) }),
        );
    }
    verdicts
}

fn changes() -> impl Strategy<Value = Vec<(Change, Option<bool>)>> {
    prop::collection::vec((any_change(), any::<Option<bool>>()), 1..12)
}

proptest! {
    #[test]
    fn an_overlay_agrees_with_notes_written_later_in_any_order(changes in changes()) {
        let mut log = Log::table();
        let verdicts = send_all(&mut log, changes);
        let (mut state, mut overlaid) = (log.state.clone(), log.tail.clone());
        verdicts.iter().for_each(|verdict| state.note(verdict, &mut overlaid));
        log.write(Time(NOW.0 * 2), |_, _| Vec::new());
        verdicts.into_iter().rev().for_each(|verdict| log.note(verdict));

        prop_assert!(log.state.queue.is_empty());
        prop_assert_eq!(summary(overlaid.commits()), summary(log.tail.commits()));
        let rise = |a: &&Commit, b: &&Commit| {
            let (a, b) = (a.mark, b.mark);
            a.version + 1 == b.version && a.time < b.time && a.lake <= b.lake
        };
        prop_assert!(log.tail.commits().iter().is_sorted_by(rise));
    }

    #[test]
    fn a_stored_state_replays_like_the_whole_log(
        changes in changes(),
        cut in any::<prop::sample::Index>(),
    ) {
        let mut log = Log::table();
        send_all(&mut log, changes).into_iter().for_each(|verdict| log.note(verdict));
        let (before, after) = log.segments.split_at(cut.index(log.segments.len()));
        let (mut state, mut commits) = (State::default(), Vec::new());
        before.iter().for_each(|segment| state.apply(segment, &mut commits));
        let encode = |state: &State| rmp_serde::to_vec_named(state).unwrap();
        let mut state: State = rmp_serde::from_slice(&encode(&state)).unwrap();
        for segment in after {
            prop_assert!(state.precedes(segment));
            state.apply(segment, &mut commits);
        }
        prop_assert_eq!(summary(&commits), summary(log.tail.commits()));
        prop_assert_eq!(encode(&state), encode(&log.state));
    }

    #[test]
    fn a_tail_gives_just_the_commits_asked_for(through in 0..8u64, a in 0..9u64, b in 0..9u64) {
        let mut tail = tail_through(6);
        tail.trim(through, Time(i64::MAX), 0);
        let start = through.min(6);
        let versions = |commits: imbl::Vector<Commit>| Vec::from_iter(commits.iter().map(|c| c.mark.version));
        prop_assert_eq!(tail.start(), start);
        prop_assert_eq!(versions(tail.between(a, b)), Vec::from_iter(a.max(start) + 1..=b.min(6)));
        prop_assert_eq!(tail.after(a).map(versions), (a >= start).then(|| Vec::from_iter(a + 1..=6)));
    }
}

fn tail_through(version: Version) -> Tail {
    let mut log = Log::table();
    while log.version() < version {
        log.commit(append());
    }
    log.tail
}

#[test]
fn a_tail_spares_recent_commits_within_a_limit() {
    let mut tail = tail_through(6);
    tail.trim(6, tail.commits()[3].mark.time, 10);
    assert_eq!(tail.start(), 2);
    tail.trim(6, Time(0), 2);
    assert_eq!(tail.start(), 4);
}

#[test]
fn a_tail_that_starts_at_zero_still_holds_the_creation() {
    let mut tail = tail_through(2);
    tail.trim(2, tail.commits()[1].mark.time, 10);
    assert_eq!((tail.start(), tail.commits().len()), (0, 3));
}

#[test]
fn new_rows_get_new_ids_and_rewritten_rows_keep_theirs() {
    let mut log = Log::table();
    log.commit(append());
    let rewritten = DataFile { stored_ids: Some((2, 9)), ..compact(0).add.remove(0) };
    let fresh = file(ledgerline_format::Location::Own(name(0)), 0);
    log.commit(Change { add: vec![rewritten, fresh].into(), ..compact(0) });
    log.commit(append());
    let files = log.tail.commits().iter().flat_map(Commit::added).map(|f| (f.id, f.row_ids()));
    let expected = [
        (0, RowIds::Counted(0..=9)),
        (1, RowIds::Stored(2..=9)),
        (2, RowIds::Counted(10..=19)),
        (3, RowIds::Counted(20..=29)),
    ];
    assert_eq!(Vec::from_iter(files), expected);
}

#[test]
fn a_segment_follows_only_the_parent_that_it_names() {
    let mut log = Log::table();
    let state = log.state.clone();
    log.commit(append());
    let mut next = log.segments.pop().unwrap();
    assert!(state.precedes(&next));
    next.parent += 1;
    assert!(!state.precedes(&next));
}

#[test]
fn an_undrop_is_read_as_the_first_format_stored_it() {
    let mut log = Log::table();
    log.commit(append());
    let last = Digest::from(log.tail.commits().back().unwrap());
    let alter = Digest { operation: Operation::Alter, ..last };
    let mut stored = codec::to_body(&alter);
    assert_eq!(codec::from_body::<Digest>(&stored).unwrap().operation, Operation::Alter);
    // The first byte counts the map's entries.
    stored[0] += 1;
    stored.extend(b"\xabundoes_drop\xc3");
    assert_eq!(codec::from_body::<Digest>(&stored).unwrap().operation, Operation::Undrop);
}
