//! A copy of a table that a subscriber keeps, from nothing but the changes that it is given.

use std::time::Duration;

use futures::TryStreamExt;
use ledgerline::arrow::array::{AsArray, RecordBatch};
use ledgerline::arrow::datatypes::UInt64Type;
use ledgerline::{ChangeSplit, Changes, Lake, SubscribeOptions, Table};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::plain::{Plain, Row, Values, values};

pub struct Replica {
    batches: UnboundedReceiver<(u64, u64, Vec<RecordBatch>)>,
    task: AbortOnDropHandle<()>,
}

impl Replica {
    /// One that pauses whenever it has caught up gets many commits at once.
    pub async fn begin(table: Table, old_rows: bool, pause: Duration) -> Self {
        let options = SubscribeOptions { old_rows, ..SubscribeOptions::default() };
        let mut subscription = table.subscribe(options).await.unwrap();
        let (sender, batches) = unbounded_channel();
        let task = tokio::spawn(async move {
            let mut through = 0;
            loop {
                let changes = subscription.next().await.unwrap();
                assert_eq!(std::mem::replace(&mut through, changes.through()), changes.after());
                let batches = changes.collect().await.unwrap();
                assert_eq!(sorted(&batches), sorted(&by_splits(table.lake(), &changes).await));
                sender.send((changes.after(), through, batches)).unwrap();
                if table.version().await == Ok(through) {
                    sleep(pause).await;
                }
            }
        });
        Self { batches, task: AbortOnDropHandle::new(task) }
    }

    /// Applies all that it was given, and compares the result with each version.
    pub fn check(mut self, versions: &[Plain]) {
        assert!(!self.task.is_finished(), "a subscriber failed");
        let batches = Vec::from_iter(std::iter::from_fn(|| self.batches.try_recv().ok()));
        let changes = batches.iter().flat_map(|&(after, through, ref batches)| {
            let mut changes = Vec::from_iter(batches.iter().flat_map(listed));
            for version in after + 1..through {
                let [before, then, last] =
                    [version - 1, version, through].map(|it| &versions[it as usize]);
                if let Some(due) = undone_drop(before, then, last) {
                    let given = changes.extract_if(.., |it| it.0 == version);
                    let mut given = Vec::from_iter(given.map(|(_, kind, shown)| (kind, shown)));
                    given.sort();
                    assert_eq!(given, due, "the drop at version {version}");
                }
            }
            changes
        });
        let (mut changes, mut rows) = (changes.peekable(), Vec::new());
        for (version, plain) in versions.iter().enumerate() {
            while let Some((_, kind, shown)) = changes.next_if(|it| it.0 == version as u64) {
                match kind.as_str() {
                    "insert" | "update_postimage" => rows.push(row(plain, shown)),
                    "upsert" => {
                        rows.retain(|row| row.get(0) != shown[0]);
                        rows.push(row(plain, shown));
                    }
                    _ => drop(rows.swap_remove(find(plain, &rows, &shown))),
                }
            }
            let shown = plain.show(&rows);
            assert_eq!(shown, plain.show(&plain.rows), "the replica at version {version}");
            // It keeps no column that the table has dropped.
            rows = shown.into_iter().map(|shown| row(plain, shown)).collect();
        }
        assert_eq!(changes.next(), None);
    }
}

/// If `then` dropped a column that `last` has back, the updates that show its values go, in order.
fn undone_drop(before: &Plain, then: &Plain, last: &Plain) -> Option<Vec<(String, Values)>> {
    let has = |plain: &Plain, place| plain.columns.iter().any(|it| it.place == place);
    let dropped = last.columns.iter().find(|it| has(before, it.place) && !has(then, it.place))?;
    let rows = before.rows.iter().filter(|row| row.get(dropped.place).is_some());
    let mut updates = Vec::from_iter(rows.flat_map(|row| {
        [("update_preimage", before), ("update_postimage", then)].map(|(kind, plain)| {
            let shown =
                last.columns.iter().map(|it| row.get(it.place).filter(|_| has(plain, it.place)));
            (kind.to_owned(), shown.collect())
        })
    }));
    updates.sort();
    Some(updates)
}

fn row(plain: &Plain, shown: Values) -> Row {
    let mut values = vec![None; plain.columns.iter().map(|it| it.place + 1).max().unwrap()];
    assert_eq!(shown.len(), plain.columns.len());
    plain.columns.iter().zip(shown).for_each(|(column, value)| values[column.place] = value);
    Row { identity: 0, values }
}

/// The row that an old row stands for. A deleted key stands for any that has it.
fn find(plain: &Plain, rows: &[Row], shown: &Values) -> usize {
    let is_key = shown[1..].iter().all(Option::is_none);
    let same = rows.iter().position(|row| plain.show([row])[0] == *shown);
    same.or_else(|| rows.iter().position(|row| is_key && row.get(0) == shown[0])).unwrap()
}

async fn by_splits(lake: &Lake, changes: &Changes) -> Vec<RecordBatch> {
    let mut batches = Vec::new();
    for split in changes.splits(1).await.unwrap() {
        let rows = ChangeSplit::from_bytes(&split.to_bytes()).unwrap().read(lake).unwrap();
        batches.extend(rows.try_collect::<Vec<_>>().await.unwrap());
        assert_eq!(split.schema(), *changes.schema());
    }
    batches
}

/// Each row's version, type and values.
fn listed(batch: &RecordBatch) -> Vec<(u64, String, Values)> {
    let width = batch.num_columns() - 3;
    let kinds = batch.column(width).as_string::<i32>();
    let versions = batch.column(width + 1).as_primitive::<UInt64Type>();
    let rows = values(batch, width).into_iter().enumerate();
    rows.map(|(at, row)| (versions.value(at), kinds.value(at).to_owned(), row)).collect()
}

fn sorted(batches: &[RecordBatch]) -> Vec<(u64, String, Values)> {
    let mut rows = Vec::from_iter(batches.iter().flat_map(listed));
    assert!(rows.is_sorted_by_key(|row| row.0));
    rows.sort();
    rows
}
