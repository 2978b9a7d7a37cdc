//! Offsets that move with their rows.

use std::collections::BTreeMap;

use futures::future::join_all;
use ledgerline::{Error, Move, Offsets, Reason};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::MOST_OFFSETS;

use super::*;

async fn save(table: &Table, source: &str, from: Option<u64>, to: u64) -> Result<Commit> {
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(table)?;
    let taken = from.unwrap_or(0).cast_signed()..to.cast_signed();
    joined.append(rows(&Vec::from_iter(taken.map(|at| (at, source.len() as i64))))).await?;
    let moves = BTreeMap::from([(source.to_owned(), Move { from, to: Some(to) })]);
    joined.move_offsets(Offsets { writer: "sink".to_owned(), moves }).await?;
    Ok(transaction.commit().await?[table.name()])
}

#[tokio::test(start_paused = true)]
async fn racing_first_uses_each_take_one_version() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let racers = ["a", "bb", "ccc"].map(|it| (it, world.lake().table_by_id(table.id(), "t")));
    let saved = join_all(racers.iter().map(|(source, table)| save(table, source, None, 1))).await;
    assert!(saved.iter().all(Result::is_ok), "{saved:?}");
    assert_eq!(table.version().await.unwrap(), 3);
    assert_eq!(latest(&table).await, [(0, 1), (0, 2), (0, 3)]);
    assert_eq!(table.offsets("sink").await.unwrap().len(), 3);
    assert!(table.offsets("other").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn rivals_whose_replies_are_lost_save_each_row_once() {
    for seed in 0..12 {
        let world = World::new(seed);
        let table = world.table("t", &[]).await;
        let env = world.env.clone();
        world.bucket.script(move |verb, key| {
            let is_lost =
                verb != Verb::Get && key.contains("/log/") && env.random().is_multiple_of(4);
            is_lost.then_some(Fault::LostReply)
        });
        let rival = async |step: u64| {
            let (table, mut from) = (world.lake().table_by_id(table.id(), "t"), None);
            while from < Some(30) {
                let to = (from.unwrap_or(0) + step).min(30);
                from = match save(&table, "a", from, to).await {
                    Ok(_) => Some(to),
                    Err(Error::Conflict { reason: Reason::Sequence, .. }) => {
                        table.offsets("sink").await.unwrap().get("a").copied()
                    }
                    Err(error) => panic!("{error}"),
                };
            }
        };
        join_all([2, 3, 5].map(rival)).await;
        assert_eq!(latest(&table).await, Vec::from_iter((0..30).map(|at| (at, 1))), "{seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_restore_undid_is_refused_until_its_offset_goes_back() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let first = save(&table, "a", None, 1).await.unwrap();
    save(&table, "a", Some(1), 2).await.unwrap();
    table.restore(first.version).await.unwrap();
    let again = save(&table, "a", Some(1), 2).await;
    assert!(matches!(again, Err(Error::Conflict { reason: Reason::Sequence, .. })), "{again:?}");
    save(&table, "a", Some(2), 1).await.unwrap();
    save(&table, "a", Some(1), 2).await.unwrap();
    assert_eq!(latest(&table).await, [(0, 1), (1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn an_offset_whose_rows_a_restore_undid_goes_no_further_until_it_is_resumed() {
    let table = World::new(1).table("t", &[]).await;
    save(&table, "bb", None, 1).await.unwrap();
    let good = save(&table, "a", None, 1).await.unwrap();
    save(&table, "a", Some(1), 2).await.unwrap();
    save(&table, "ccc", None, 1).await.unwrap();
    table.restore(good.version).await.unwrap();
    let skipping = save(&table, "a", Some(2), 3).await;
    assert!(matches!(&skipping, Err(Error::InvalidInput(it)) if it.contains("from offset 1")));
    save(&table, "bb", Some(1), 2).await.unwrap();
    assert_eq!(table.resume_jobs(ledgerline::Resume::Redo).await.unwrap().len(), 2);
    save(&table, "a", Some(1), 3).await.unwrap();
    save(&table, "ccc", None, 1).await.unwrap();
    assert_eq!(latest(&table).await, [(0, 1), (0, 2), (0, 3), (1, 1), (1, 2), (2, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_full_table_says_so() {
    let table = World::new(1).table("t", &[]).await;
    let transaction = table.lake().transaction(Isolation::default());
    let moves = (0..MOST_OFFSETS).map(|it| (it.to_string(), Move { from: None, to: Some(0) }));
    let offsets = Offsets { writer: "wide".to_owned(), moves: moves.collect() };
    transaction.join(&table).unwrap().move_offsets(offsets).await.unwrap();
    transaction.commit().await.unwrap();
    let error = save(&table, "a", None, 1).await.unwrap_err();
    assert!(error.to_string().contains("8192 offsets at most"), "{error}");
    assert!(matches!(save(&table, "", None, 1).await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "has undone this batch")]
async fn a_batch_that_outlived_an_older_releases_restore_is_not_called_undone() {
    use ledgerline_format::{Basis, Change, Filter, Operation, Token};
    let table = World::new(1).table("t", &[]).await;
    let batch = table.once(Token { name: "gps".to_owned(), epoch: 0, sequence: 0 });
    batch.append(rows(&[(1, 1)])).await.unwrap();
    let (operation, replaces) = (Operation::Restore(0), Some(Filter::ALL));
    let restore = Change { operation, replaces, ..Change::default() };
    table.commit_change(restore, Some(Basis { version: 0, read: None, seen: None })).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 1)]);
    assert!(batch.append(rows(&[(1, 1)])).await.unwrap().replayed);
}
