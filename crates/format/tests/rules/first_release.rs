//! A root holds no word that release 0.1.0 would take for damage.

use std::sync::Arc;

use ledgerline_format::subscriber::SubscriberEdit;
use ledgerline_format::{
    Action, Change, Definition, Digest, Manifest, Operation, Root, TableId, codec,
};

use crate::log::*;

fn defining(operation: Operation, revision: u32) -> Change {
    let mut definition = Definition { revision, ..Definition::default() };
    definition.take_up_usual_features();
    Change { operation, definition: Some(Arc::new(definition)), ..Change::default() }
}

#[test]
fn a_queue_holds_no_record_of_a_subscriber() {
    let mut log = Log::default();
    log.commit(defining(Operation::Create, 0));
    log.submit(&part(txn(1, 0), append()));
    let ledgerline_format::Request::Write(mut edit) = write(id(2, 0), append()) else { panic!() };
    edit.action = Action::Subscriber(SubscriberEdit::new("a".into(), None, None).into());
    log.submit(&ledgerline_format::Request::Write(edit));
    assert_eq!(log.state.queue.len(), 2);
    assert!(!log.state.has_later_words());
}

#[test]
fn a_root_tells_of_an_undrop_without_the_word() {
    let mut log = Log::default();
    log.commit(defining(Operation::Create, 0));
    log.commit(Change { operation: Operation::Drop, ..Change::default() });
    log.commit(defining(Operation::Undrop, 1));
    let stored = codec::to_body(&Digest::from(log.tail.commits().back().unwrap()));
    assert!(!stored.windows(6).any(|it| it == b"undrop"));
    let read: Digest = codec::from_body(&stored).unwrap();
    assert_eq!(read.operation, Operation::Undrop);
    for undoes_drop in [true, false] {
        let last = Some(Digest { undoes_drop, ..read.clone() });
        assert_eq!(codec::to_body(&last), stored);
        let (state, manifest) =
            (log.state.clone(), Manifest { last, ..Manifest::default() }.into());
        let root = Root { log: TableId(1).into(), state, manifest, stretch: None };
        assert_eq!(root.misleads(), !undoes_drop);
    }
}
