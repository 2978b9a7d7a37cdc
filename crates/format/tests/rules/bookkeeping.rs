//! Fences, pins and checkpoints (R2).

use ledgerline_format::{
    Action, Admission, Answer, Attached, Change, Checkpoint, Definition, Features, Fence, FileName,
    Filter, Location, Mark, Operation, Pin, Refusal, Request, Step, Swept, Time, Version, Write,
    check_limits,
};

use crate::log::*;

fn pin(id: u64, version: Version) -> Action {
    let mark = Mark { version, ..Mark::default() };
    Action::Pin(Pin { id, mark, expires: NOW, snapshot: name(id as u32), base: 0, named_by: None })
}

fn checkpoint(log: &Log) -> Checkpoint {
    let (number, position) = (log.state.checkpoints.next_number(), log.state.position);
    Checkpoint { number, position, mark: log.state.table.mark, root: name(0) }
}

#[test]
fn the_fence_refuses_every_kind_of_old_file() {
    let mut log = Log::table();
    let kill = Some(Attached::File { name: name(0), checksum: None, fetched: Default::default() });
    let changes = [
        adding(Location::Own(name(0))),
        adding(Location::Foreign { path: "a".into(), modified: NOW }),
        Change { kill, ..delete(1) },
    ];
    log.fence(NOW.next(), 0);
    for change in changes {
        assert_eq!(log.try_commit(change), Err(Refusal::BehindFence));
    }
    assert_eq!(log.record(pin(1, 0)), Err(Refusal::BehindFence));
    assert_eq!(log.record(Action::Checkpoint(checkpoint(&log))), Err(Refusal::BehindFence));
    let young = FileName { stamp: NOW.next(), ..name(0) };
    assert_eq!(log.try_commit(adding(Location::Own(young))), Ok(1));
}

#[test]
fn each_field_of_the_fence_only_rises() {
    let mut log = Log::table();
    log.commit(append());
    log.fence(Time(5), 0);
    log.fence(Time(3), 1);
    assert_eq!(log.state.fence, Fence { stamp: Time(5), oldest: 1, ..Fence::default() });
}

#[test]
fn a_fence_never_passes_the_newest_version() {
    let mut log = Log::table();
    let action = Action::Fence(Fence { oldest: 1, ..Fence::default() });
    assert_eq!(log.record(action.clone()), Err(Refusal::Malformed));
    log.submit(&part(txn(1, 0), append()));
    let request = Request::Write(Write {
        id: id(2, 0),
        action,
        basis: None,
        part: None,
        after: Time::default(),
        features: Features::ALL,
        follows: None,
        is_brief: false,
    });
    assert!(matches!(log.admit(&request), Admission::Blocked(None)));
}

#[test]
fn a_fence_is_refused_unless_its_definition_is_in_force() {
    let fence = |revision| Action::Fence(Fence { stamp: Time(5), revision, ..Fence::default() });
    let alter = |revision| {
        let definition = Some(Definition { revision, ..Definition::default() }.into());
        Change { operation: Operation::Alter, definition, ..Change::default() }
    };
    let mut log = Log::table();
    log.commit(alter(1));
    assert_eq!(log.record(fence(None)), Err(Refusal::Outrun));
    assert_eq!(log.record(fence(Some(0))), Err(Refusal::Outrun));
    assert_eq!(log.record(fence(Some(1))), Ok(1));

    log.submit(&part(txn(1, 0), alter(2)));
    let request = Write {
        id: id(2, 0),
        action: fence(Some(1)),
        basis: None,
        part: None,
        after: Time::default(),
        features: Features::ALL,
        follows: None,
        is_brief: false,
    };
    assert!(matches!(log.admit(&Request::Write(request)), Admission::Blocked(Some(_))));
}

#[test]
fn an_expired_version_is_restored_only_while_it_is_pinned() {
    let mut log = Log::table();
    for _ in 0..3 {
        log.commit(append());
    }
    log.record(pin(1, 1)).unwrap();
    log.fence(Time(0), 3);
    assert_eq!(log.record(pin(2, 2)), Err(Refusal::NotRetained(2)));
    assert_eq!(log.try_commit(restore(2)), Err(Refusal::NotRetained(2)));
    assert_eq!(log.try_commit(restore(1)), Ok(4));
    log.record(Action::Unpin(1)).unwrap();
    assert_eq!(log.try_commit(restore(1)), Err(Refusal::NotRetained(1)));
}

#[test]
fn a_pin_on_a_retired_checkpoint_is_refused_unless_it_copies_one_in_force() {
    let mut log = Log::table();
    log.record(pin(1, 0)).unwrap();
    log.record(Action::Fence(Fence { checkpoint: 1, revision: Some(0), ..Fence::default() }))
        .unwrap();
    assert_eq!(log.record(pin(2, 0)), Err(Refusal::Outrun));
    let copy = Pin { id: 2, ..log.state.table.pins[&1].clone() };
    assert_eq!(log.record(Action::Pin(copy)), Ok(0));
}

#[test]
fn a_released_pin_is_remembered_until_it_is_swept() {
    let mut log = Log::table();
    log.record(pin(1, 0)).unwrap();
    log.record(Action::Unpin(1)).unwrap();
    assert!(log.state.table.pins.is_empty() && log.state.table.released.contains_key(&1));
    log.record(Action::Swept(Swept { pins: vec![1], ..Swept::default() })).unwrap();
    assert!(log.state.table.released.is_empty());
}

#[test]
fn a_checkpoint_must_follow_the_newest_and_lie_before_its_record() {
    let mut log = Log::table();
    let first = checkpoint(&log);
    let premature = Checkpoint { position: first.position + 1, ..first };
    assert_eq!(log.record(Action::Checkpoint(premature)), Err(Refusal::Malformed));
    log.record(Action::Checkpoint(first)).unwrap();
    assert_eq!(log.record(Action::Checkpoint(first)), Err(Refusal::Outrun));
    assert_eq!(log.state.checkpoints.newest(), Some(first));
}

#[test]
fn the_index_stays_small_and_leads_to_every_checkpoint_in_a_few_hops() {
    const COUNT: u64 = 9000;
    let mut log = Log::table();
    let mut roots = Vec::new();
    for _ in 0..COUNT {
        roots.push(log.state.checkpoints.clone());
        log.record(Action::Checkpoint(checkpoint(&log))).unwrap();
        assert!(log.state.checkpoints.iter().count() <= 3 * 64);
    }
    for wanted in 0..=COUNT {
        let early = |checkpoint: &Checkpoint| checkpoint.number <= wanted;
        let (mut step, mut hops) = (log.state.checkpoints.search(early), 0);
        while let Step::Open(later) = step {
            (step, hops) = (roots[later.number as usize - 1].search(early), hops + 1);
            assert!(hops <= 3, "checkpoint {wanted} is too far away");
        }
        let Step::Found(found) = step else { unreachable!() };
        assert_eq!(found.map_or(0, |found| found.number), wanted);
    }
}

#[test]
fn a_change_that_nests_too_deep_is_stopped_by_its_writer_and_by_any_committer() {
    let deep = (0..500).fold(Filter::ALL, |inner, _| Filter::Or(vec![inner]));
    let change = Change { replaces: Some(deep), ..append() };
    assert!(check_limits(&Action::Change(change.clone().into()), None).is_err());
    let answer = Log::table().submit(&write(id(1, 0), change));
    assert_eq!(answer, Some(Answer::Refused(Refusal::Malformed)));
}
