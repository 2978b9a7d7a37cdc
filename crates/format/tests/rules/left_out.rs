//! R15: a change by key is saved unread only if the fields that it leaves out hold no value.

use std::sync::Arc;

use ledgerline_format::conflict::Reason;
use ledgerline_format::{
    Action, Admission, ByKey, Change, ColumnBounds, ColumnId, DataFile, Definition, Field, LeftOut,
    Operation, Refusal, Type, Version,
};

use crate::log::{
    Log, NOW, aborted, append, committed, compact, id, part, restore, saved_as, txn, write,
};

fn field(id: ColumnId, kind: Type) -> Field {
    Field { id, name: format!("c{id}"), kind, nullable: true, uuid: false }
}

/// Column 1 is the key, 2 is a number, and 3 is a struct of 4 and 5. Revision 1 adds column 6.
fn columns(revision: u32) -> Change {
    let number = |id| field(id, Type::Int64);
    let fields = vec![number(1), number(2), field(3, Type::Struct(vec![number(4), number(5)]))];
    let mut next =
        Definition { revision, fields, key: vec![1], next_column: 6, ..Definition::default() };
    if revision > 0 {
        next.fields.push(number(6));
        (next.next_column, next.added_at) = (7, vec![(6, 1)]);
    }
    let operation = if revision == 0 { Operation::Create } else { Operation::Alter };
    Change { operation, definition: Some(Arc::new(next)), ..Change::default() }
}

fn table() -> Log {
    let mut log = Log::default();
    log.commit(columns(0));
    log
}

/// An append whose bounds say that these fields are null, and nothing of the rest but the key.
fn rows(revision: u32, null: &[ColumnId]) -> Change {
    let mut file = DataFile { revision, ..append().add[0].clone() };
    let empty = |&column| ColumnBounds {
        column,
        min: None,
        max: None,
        nulls: true,
        values: false,
        null_count: 0,
    };
    file.bounds.0.extend(null.iter().map(empty));
    vec![file].into()
}

/// An upsert by a writer that knows only the first revision.
fn without(fields: &[ColumnId]) -> Change {
    let by_key = Some(ByKey::new([7].into_iter().collect(), 0));
    let left_out = LeftOut { fields: fields.iter().copied().collect(), from: 6 };
    Change { operation: Operation::Upsert, by_key, ..rows(0, fields) }.leaving_out(left_out)
}

fn send(log: &mut Log, change: Change) -> Result<Version, Refusal> {
    log.record(Action::Change(change.into()))
}

fn must_read(log: &Log, fields: &[ColumnId]) -> bool {
    let answer = send(&mut log.clone(), without(fields));
    let refusal = Refusal::Conflict(log.version(), Reason::ReadChanged);
    assert!(answer.is_ok() || answer == Err(refusal), "{answer:?}");
    answer.is_err()
}

#[test]
fn an_upsert_may_leave_out_a_field_until_a_file_may_have_a_value_there() {
    let mut log = table();
    send(&mut log, without(&[2, 3])).unwrap();
    assert!(!must_read(&log, &[2, 3]) && !must_read(&log, &[4]));
    log.commit(rows(0, &[2, 5]));
    assert!(!must_read(&log, &[2, 5]));
    assert!(must_read(&log, &[3]) && must_read(&log, &[4]));
    log.commit(rows(0, &[]));
    assert!(must_read(&log, &[2]) && !must_read(&log, &[]));
}

#[test]
fn an_upsert_leaves_out_the_columns_that_its_writer_has_not_seen() {
    let mut log = table();
    log.commit(columns(1));
    log.commit(rows(0, &[]));
    log.commit(rows(1, &[6]));
    assert!(!must_read(&log, &[]));
    log.commit(rows(1, &[]));
    assert!(must_read(&log, &[]));
}

#[test]
fn a_filled_column_counts_unless_it_is_dropped() {
    let mut log = table();
    log.commit(columns(1));
    let filled = log.commit(rows(1, &[]));
    let mut drop = columns(2);
    Arc::make_mut(drop.definition.as_mut().unwrap()).fields.pop();
    log.commit(drop);
    assert!(!must_read(&log, &[]));
    log.commit(Change { definition: columns(3).definition, ..restore(filled) });
    assert!(must_read(&log, &[]));
}

#[test]
fn a_compaction_fills_no_column() {
    let mut log = table();
    log.commit(rows(0, &[2]));
    log.commit(compact(0));
    assert!(!must_read(&log, &[2]));
}

#[test]
fn an_upsert_waits_for_the_verdict_on_a_part_that_fills_what_it_leaves_out() {
    for (verdict, saved) in [(aborted(txn(1, 0)), Some(1)), (committed(txn(1, 0), 1, NOW), None)] {
        let mut log = table();
        log.submit(&part(txn(1, 0), rows(0, &[3])));
        assert!(matches!(log.admit(&write(id(2, 0), without(&[3]))), Admission::Append(_)));
        let upsert = write(id(2, 0), without(&[2]));
        assert!(matches!(log.admit(&upsert), Admission::Blocked(Some(_))));
        log.note(verdict);
        assert_eq!(saved_as(log.submit(&upsert)), saved);
    }
}

#[test]
fn the_log_holds_an_accepted_upsert_without_its_condition() {
    let mut log = table();
    send(&mut log, without(&[2])).unwrap();
    let saved = &log.tail.commits().last().unwrap().change;
    assert!(saved.by_key.is_some() && saved.left_out.is_none() && saved.keys.is_none());
}

#[test]
fn a_state_from_the_checkpoint_of_an_older_release_takes_every_field_for_filled() {
    let mut log = table();
    log.state.table.unfilled.clear();
    assert!(must_read(&log, &[2]) && !must_read(&log, &[]));
    log.commit(columns(1));
    assert!(must_read(&log, &[2]) && !must_read(&log, &[]));
}
