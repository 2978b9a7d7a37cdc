//! A copy of a table that a subscriber keeps, from nothing but the changes that it is given.

use std::time::Duration;

use futures::TryStreamExt;
use itertools::Itertools;
use ledgerline::arrow::array::{AsArray, RecordBatch};
use ledgerline::arrow::datatypes::UInt64Type;
use ledgerline::{ChangeSplit, Changes, Error, Lake, SubscribeOptions, Table};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::plain::{Plain, Row, Values, values};

pub struct Replica {
    /// Each range of versions, whether it had to be accepted, and its rows.
    batches: UnboundedReceiver<(u64, u64, bool, Vec<RecordBatch>)>,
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
                let changes = match subscription.next().await {
                    Err(Error::ColumnsChanged { version, .. }) => {
                        subscription.accept(version);
                        subscription.next().await.inspect(|it| assert_eq!(it.through(), version))
                    }
                    next => next.inspect(|it| assert!(it.changed_columns().is_empty())),
                };
                let changes = changes.unwrap();
                assert_eq!(std::mem::replace(&mut through, changes.through()), changes.after());
                let batches = changes.collect().await.unwrap();
                assert_eq!(sorted(&batches), sorted(&by_splits(table.lake(), &changes).await));
                let stopped = !changes.changed_columns().is_empty();
                sender.send((changes.after(), through, stopped, batches)).unwrap();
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
        for &(after, through, stopped, _) in &batches {
            for version in after + 1..=through {
                let places = |at: u64| versions[at as usize].columns.iter().map(|it| it.place);
                let drops = places(version - 1).any(|it| !places(version).contains(&it));
                assert!(!drops || stopped && version == through, "it passed the drop at {version}");
            }
        }
        let changes = batches.iter().flat_map(|(.., batches)| batches.iter().flat_map(listed));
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
