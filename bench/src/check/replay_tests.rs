//! A table that applied its changes rightly, and each way of applying them wrongly.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use arrow::array::Int64Array;

use super::*;
use crate::workload::Workload;

const COMMITS: u64 = 20;

fn keys() -> Keys {
    let settings = ["changes.rows=10000", "merges.jobs=0", "changes.least_keys=100"];
    Keys::of(&Workload::load("changes", &settings.map(String::from)).unwrap()).unwrap()
}

/// Tag 0 loads the table, and the others are streams' commits.
fn lot(tag: Tag) -> Lot {
    if tag == 0 { Lot::whole(0, 0..1) } else { Lot::scattered(0, tag) }
}

/// The rows of a table that applied these commits in this order.
fn table(order: impl IntoIterator<Item = Tag>) -> Vec<(u64, Tag)> {
    let (keys, mut rows) = (keys(), BTreeMap::new());
    for tag in order {
        for (number, write) in keys.writes(&lot(tag)) {
            match write {
                Write::Upsert => rows.insert(number, tag),
                Write::Delete => rows.remove(&number),
            };
        }
    }
    rows.into_iter().collect()
}

/// Holds rows against the commits in their right order, in three slices.
fn replay(rows: &[(u64, Tag)], damage: impl Fn(RecordBatch) -> RecordBatch) -> Replayed {
    let keys = keys();
    let mut replay = Replay::new(&keys, (0..=COMMITS).map(|tag| Some((tag, lot(tag)))).collect());
    while let Some(slice) = replay.next_slice(4000) {
        for tag in 0..=COMMITS {
            let own = rows.iter().filter(|row| row.1 == tag && slice.contains(&row.0));
            if let Ok(batch) = keyed::rows(own.map(|row| row.0), tag) {
                replay.compare(&damage(batch)).unwrap();
            }
        }
    }
    replay.finish()
}

fn faults(rows: &[(u64, Tag)]) -> Vec<&'static str> {
    replay(rows, |batch| batch).faults.into_keys().collect()
}

#[test]
fn a_right_table_passes_and_every_version_has_its_digest() {
    let replayed = replay(&table(0..=COMMITS), |batch| batch);
    assert_eq!(replayed.wrongs().collect::<Vec<_>>(), [""; 0]);
    let mut digest = Digest::default();
    for (last, step) in (0..).zip(replayed.steps) {
        digest = digest + step;
        let rows = table(0..=last).into_iter().map(|(number, tag)| Digest::of_row(number, tag));
        assert_eq!(digest, rows.fold(Digest::default(), |sum, row| sum + row));
    }
}

#[test]
fn a_lost_commit_is_caught() {
    let all =
        ["that are not their key's last write", "that were deleted or never written", "too few"];
    assert_eq!(faults(&table((0..=COMMITS).filter(|tag| *tag != 7))), all);
}

#[test]
fn a_commit_that_was_applied_again_is_caught() {
    assert!(
        faults(&table((0..=COMMITS).chain([7]))).contains(&"that are not their key's last write")
    );
}

#[test]
fn two_commits_in_the_wrong_order_are_caught() {
    assert_ne!(faults(&table((0..COMMITS - 1).chain([COMMITS, COMMITS - 1]))), [""; 0]);
}

#[test]
fn one_wrong_row_is_caught() {
    let right = table(0..=COMMITS);
    let (replaced, _) = *right.iter().find(|(_, tag)| *tag == COMMITS).unwrap();
    let deleted = keys().writes(&lot(COMMITS)).find(|it| it.1 == Write::Delete).unwrap().0;
    assert_eq!(faults(&right[1..]), ["too few"]);
    assert_eq!(faults(&right[..right.len() - 1]), ["too few"], "in the last slice");
    assert_eq!(faults(&[&right[..], &[(replaced, COMMITS)]].concat()), ["that double a key"]);
    assert_eq!(
        faults(&[&right[..], &[(deleted, 0)]].concat()),
        ["that were deleted or never written"]
    );
    let weightless = |batch: RecordBatch| {
        let (schema, mut columns, rows) = batch.into_parts();
        columns[3] = Arc::new(Int64Array::from_value(0, rows));
        RecordBatch::try_new(schema, columns).unwrap()
    };
    assert!(replay(&right, weightless).faults.contains_key("with wrong values"));
}
