//! Writes by a name that the table may have lost.

use ledgerline_format::{
    Action, Admission, Change, Naming, Part, Refusal, Request, Ruling, TableId, Time, Verdict,
    Write,
};

use crate::log::*;

#[test]
fn a_write_by_name_waits_for_a_rename_ahead_of_it_and_is_then_refused() {
    let (mut log, rename) = (Log::table(), txn(1, 0));
    let part = Some(Part { attempt: 0, since: 0, tables: [TableId(1)].into() });
    let action = Action::Nothing;
    let after = Time::default();
    log.submit(&Request::Write(Write { id: rename.request, action, basis: None, part, after }));
    let by = |name: &str| Change { opened_as: Some(name.into()), ..append() };
    assert!(matches!(log.admit(&write(id(2, 0), by("old"))), Admission::Blocked(Some(_))));
    assert!(matches!(log.admit(&write(id(2, 0), append())), Admission::Append(_)));

    let naming = Naming::new(TableId(1), Some("old"), Some("new"));
    let ruling = Ruling::Commit { time: NOW, naming: Some(naming.into()) };
    log.note(Verdict { txn: rename, position: 1, ruling });
    assert_eq!(log.try_commit(by("old")), Err(Refusal::Renamed("new".into())));
    assert_eq!(log.try_commit(by("new")), Ok(1));
}
