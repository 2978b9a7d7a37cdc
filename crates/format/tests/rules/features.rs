//! A table's features keep out the writers that do not know them.

use std::sync::Arc;

use ledgerline_format::feature::UUID;
use ledgerline_format::{
    Action, Admission, Answer, Change, Definition, Features, Operation, Refusal, Request, Write,
};

use crate::log::{Log, aborted, append, definition, id, part, saved_as, txn, write};

fn alter(definition: Arc<Definition>) -> Change {
    Change { operation: Operation::Alter, definition: Some(definition), ..Change::default() }
}

fn upgrades() -> [Change; 2] {
    let plain = Definition { revision: 1, ..Definition::default() };
    [
        Definition { reader_features: vec![UUID.to_owned()], ..plain.clone() },
        Definition { writer_features: vec![UUID.to_owned()], ..plain },
    ]
    .map(|definition| alter(Arc::new(definition)))
}

fn by_an_old_writer(client: u64, action: Action) -> Request {
    let Request::Write(any) = write(id(client, 0), append()) else { unreachable!() };
    Request::Write(Write { action, features: Features::default(), ..any })
}

fn unsupported() -> Option<Answer> {
    Some(Answer::Refused(Refusal::Unsupported(UUID.to_owned())))
}

#[test]
fn a_writer_that_lacks_a_feature_is_refused_once_the_table_has_it() {
    for upgrade in upgrades() {
        let mut log = Log::table();
        let early = by_an_old_writer(1, Action::Change(append().into()));
        assert_eq!(saved_as(log.submit(&early)), Some(1));
        log.commit(upgrade);

        let claim = Action::Claim { name: "job".to_owned(), epoch: 1 };
        for (client, action) in
            (2..).zip([Action::Change(append().into()), claim, Action::Unpin(1)])
        {
            assert_eq!(log.submit(&by_an_old_writer(client, action)), unsupported());
        }
        assert_eq!(saved_as(log.submit(&early)), Some(1), "a copy gets its first answer");
        assert_eq!(log.commit(append()), 3);
    }
}

#[test]
fn an_old_writer_waits_for_the_verdict_on_a_queued_feature() {
    for upgrade in upgrades() {
        let mut log = Log::table();
        log.submit(&part(txn(1, 0), upgrade));
        let old = by_an_old_writer(2, Action::Unpin(1));
        assert!(matches!(log.admit(&old), Admission::Blocked(Some(_))));
        log.note(aborted(txn(1, 0)));
        assert_eq!(saved_as(log.submit(&old)), Some(0));
    }
}

/// An older relay that passes a request on drops its features, and the fields that go with them.
#[test]
fn a_feature_is_not_taken_up_by_a_request_that_does_not_name_it() {
    for upgrade in upgrades() {
        let stripped = by_an_old_writer(1, Action::Change(upgrade.into()));
        assert_eq!(Log::table().submit(&stripped), unsupported());
    }
}

#[test]
fn a_feature_is_never_taken_away() {
    for upgrade in upgrades() {
        let mut log = Log::table();
        log.commit(upgrade);
        assert_eq!(log.try_commit(alter(definition(2))), Err(Refusal::Malformed));
    }
}

#[test]
fn a_request_that_is_passed_on_names_only_the_features_that_are_known_here() {
    let sent = rmp_serde::to_vec(&["hovercraft", UUID]).unwrap();
    let passed_on = rmp_serde::to_vec(&rmp_serde::from_slice::<Features>(&sent).unwrap()).unwrap();
    assert_eq!(rmp_serde::from_slice::<Vec<String>>(&passed_on).unwrap(), [UUID]);
}
