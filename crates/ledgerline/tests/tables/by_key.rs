//! Changes by key that read nothing, and the resolving that follows them.

use std::time::Duration;

use ledgerline::arrow::array::{BooleanArray, record_batch};
use ledgerline::arrow::datatypes::UInt64Type;
use ledgerline::{CompactOptions, Effort, Error, Reason, Rows, Token, VacuumOptions, Via};
use ledgerline_bucket::testing::Verb;
use ledgerline_format::{Attached, IdSet};
use ledgerline_maintain::Maintainer;
use tokio::time::sleep;

use super::requests::{count, trace};
use super::*;

fn keys(ids: &[i64]) -> RecordBatch {
    RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(ids.to_vec())) as _)]).unwrap()
}

fn range(ids: std::ops::Range<i64>, kg: i64) -> RecordBatch {
    rows(&Vec::from_iter(ids.map(|id| (id, kg))))
}

/// A row with no `kg` deletes its key.
fn changes(changes: &[(i64, Option<i64>)]) -> RecordBatch {
    RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from_iter_values(changes.iter().map(|it| it.0))) as _),
        ("kg", Arc::new(Int64Array::from_iter(changes.iter().map(|it| it.1))) as _),
        ("gone", Arc::new(BooleanArray::from_iter(changes.iter().map(|it| it.1.is_none()))) as _),
    ])
    .unwrap()
}

async fn backlog(table: &Table) -> u64 {
    table.view(Target::Latest).await.unwrap().log_view().backlog()
}

fn is_refused_for_a_key<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Conflict { reason: Reason::SameKey, .. }))
}

#[tokio::test(start_paused = true)]
async fn a_change_by_key_makes_the_requests_of_an_append() {
    let world = World::new(1);
    world.uploading_table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
    let options =
        Options { via: Via::Direct, hedge: false, checkpoint_every: 1000, ..Options::default() };
    let table =
        Lake::new(world.bucket.clone(), world.env.clone(), options).table("t").await.unwrap();
    for kg in 0..40 {
        table.upsert(rows(&[(1, kg), (3, kg)])).await.unwrap();
    }
    let append = trace(&world, table.append(rows(&[(4, 40)]))).await;
    let upsert = trace(&world, table.upsert(rows(&[(1, 11), (3, 31)]))).await;
    let apply =
        trace(&world, table.apply(changes(&[(1, Some(12)), (2, None)]), Some("gone"))).await;
    let delete = trace(&world, table.delete_keys(keys(&[4, 4, 5]))).await;
    assert_eq!([upsert.len(), apply.len(), delete.len() + 1], [append.len(); 3]);
    assert_eq!(count(&upsert, Verb::Get, "/data/"), 0);
    assert_eq!(latest(&table).await, [(1, 12), (3, 31)]);
}

#[tokio::test(start_paused = true)]
async fn racing_upserts_are_all_saved_and_the_latest_version_wins() {
    for via in [Via::Direct, Via::Inbox, Via::Auto] {
        let world = World::new(1);
        let table = world.table("t", &[&[(0, -1), (1, -1)]]).await;
        let race = async |writer: i64| {
            let options = Options { via, checkpoint_every: 4, ..Options::default() };
            let lake = Lake::new(world.bucket.clone(), world.env.clone(), options);
            // The keys of every other writer fill a file of their own.
            let ids = 0..if writer % 2 == 0 { 2 } else { 1500 };
            let commit = lake.table("t").await.unwrap().upsert(range(ids, writer)).await.unwrap();
            (commit.version, writer)
        };
        for (version, writer) in futures::future::join_all((0..12).map(race)).await {
            let options = ScanOptions { filter: only("id < 2"), ..ScanOptions::version(version) };
            assert_eq!(
                pairs(&table.scan(options).await.unwrap()).await,
                [(0, writer), (1, writer)]
            );
        }
        assert_eq!(latest(&table).await.len(), 1500);
        table.verify().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_filter_never_brings_back_a_superseded_row() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
    table.upsert(rows(&[(1, 99)])).await.unwrap();
    let old = table.scan(ScanOptions::matching(sql("kg < 50"))).await.unwrap();
    assert_eq!(pairs(&old).await, [(2, 20)]);
    let without_key = old.narrow(vec!["kg".to_owned()], None).unwrap().collect().await.unwrap();
    assert_eq!(without_key, [record_batch!(("kg", Int64, [20])).unwrap()]);
    assert_eq!(table.update(set("kg", "0"), only("kg < 50")).await.unwrap().rows_removed, Some(1));
    assert_eq!(latest(&table).await, [(1, 99), (2, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_keys_last_row_wins_across_batches_and_a_bad_batch_changes_nothing() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20), (3, 30)]]).await;
    let first = changes(&[(1, None), (2, Some(21)), (4, Some(40)), (4, Some(41))]);
    let second = changes(&[(1, Some(11)), (2, None), (5, None)]);
    let commit = table.apply(vec![first, second], Some("gone")).await.unwrap();
    assert_eq!((commit.rows_added, commit.rows_removed), (2, None));

    let unmarked = record_batch!(("id", Int64, [1]), ("gone", Boolean, [None])).unwrap();
    let keyless = record_batch!(("id", Int64, [None]), ("gone", Boolean, [true])).unwrap();
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(&table).unwrap();
    for bad in [rows(&[(1, 0)]), unmarked, keyless] {
        let refused = joined.apply(vec![changes(&[(3, None)]), bad], Some("gone")).await;
        assert!(matches!(refused, Err(Error::InvalidInput(_))), "{refused:?}");
    }
    joined.apply(rows(&[(6, 60), (6, 61)]), None).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(latest(&table).await, [(1, 11), (3, 30), (4, 41), (6, 61)]);
}

#[tokio::test(start_paused = true)]
async fn a_keys_last_row_wins_across_the_chunks_of_a_long_input() {
    let table = World::new(1).table("t", &[&[(1, 10)]]).await;
    // A slice weighs as much as the 80 MB that it is cut from, so each of these ends a chunk.
    let heavy = range(0..5_000_000, 1);
    let batches = [heavy.slice(0, 3), heavy.slice(2, 2), rows(&[(0, 2)])];
    let commit = table.apply(Rows::from(batches.to_vec()), None).await.unwrap();
    assert_eq!((commit.rows_added, commit.rows_removed), (4, None));
    assert_eq!(latest(&table).await, [(0, 2), (1, 1), (2, 1), (3, 1)]);
}

#[tokio::test(start_paused = true)]
async fn since_refuses_exactly_the_keys_that_have_changed() {
    let world = World::new(1);
    let table =
        world.table("t", &[&[(1, 10), (2, 20), (3, 30), (4, 40)], &[(5, 50), (7, 70)]]).await;
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    table.update(set("kg", "21"), only("kg = 20")).await.unwrap();
    table.delete(sql("kg >= 50")).await.unwrap();
    table.delete_keys(keys(&[3])).await.unwrap();
    table.compact(CompactOptions::default()).await.unwrap();
    for kg in 0..20 {
        table.upsert(rows(&[(0, kg), (9, kg)])).await.unwrap();
    }
    let stale = world.lake().table("t").await.unwrap().since(2);
    for id in [1, 2, 3, 5, 7] {
        assert!(is_refused_for_a_key(&stale.upsert(rows(&[(id, 0)])).await), "{id}");
        assert!(is_refused_for_a_key(&stale.delete_keys(keys(&[id])).await), "{id}");
    }
    stale.upsert(rows(&[(4, 41), (6, 60)])).await.unwrap();
    let early = table.since(1000).upsert(rows(&[(4, 0)])).await;
    assert!(matches!(early, Err(Error::InvalidInput(_))));
    assert_eq!(latest(&table).await, [(0, 19), (1, 11), (2, 21), (4, 41), (6, 60), (9, 19)]);
}

#[tokio::test(start_paused = true)]
async fn a_write_by_a_condition_loses_no_update_to_an_upsert() {
    for (rival, is_refused) in [(2, true), (3, false)] {
        let table = World::new(1).table("t", &[&[(1, 10), (2, 20), (3, 99), (4, 40)]]).await;
        let transaction = table.lake().transaction(Isolation::default());
        transaction
            .join(&table)
            .unwrap()
            .update(set("kg", "kg + 1"), only("kg < 50"))
            .await
            .unwrap();
        table.upsert(rows(&[(rival, 0)])).await.unwrap();
        table.resolve().await.unwrap().unwrap();
        assert_eq!(is_refused_for_a_key(&transaction.commit().await), is_refused);
        assert_eq!(latest(&table).await[0], (1, if is_refused { 10 } else { 11 }));
    }
}

#[tokio::test(start_paused = true)]
async fn an_overwrite_is_refused_only_by_an_upsert_into_its_range_or_out_of_it() {
    for (rival, reason) in
        [((2, 91), None), ((2, 11), Some(Reason::Replaced)), ((3, 91), Some(Reason::SameKey))]
    {
        let table = World::new(1).table("t", &[&[(1, 10), (3, 30)], &[(2, 90)]]).await;
        let transaction = table.lake().transaction(Isolation::default());
        transaction
            .join(&table)
            .unwrap()
            .overwrite(rows(&[(1, 12)]), only("kg < 50"))
            .await
            .unwrap();
        table.upsert(rows(&[rival])).await.unwrap();
        let refusal = reason.map(|reason| Error::conflict("t", 3, reason));
        assert_eq!(transaction.commit().await.err(), refusal);
        table.resolve().await.unwrap();
        let now = latest(&table).await;
        assert!(now.contains(&rival) && (reason.is_some() || now == [(1, 12), rival]), "{now:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_of_millions_reads_their_keys_only_if_it_meets_an_upsert() {
    const ROWS: i64 = 4_200_000;
    let world = World::new(1);
    let table = world.uploading_table("t", &[]).await;
    table.append(rows(&Vec::from_iter((0..ROWS).map(|n| (2 * n, 0))))).await.unwrap();
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(&table).unwrap();
    assert_eq!(count(&trace(&world, joined.delete(sql("kg = 0"))).await, Verb::Get, "/data/"), 0);
    table.upsert(rows(&[(7, 70)])).await.unwrap();
    assert_eq!(transaction.commit().await.unwrap()["t"].rows_removed, Some(ROWS as u64));
    assert_eq!(latest(&table).await, [(7, 70)]);
}

#[tokio::test(start_paused = true)]
async fn the_changes_of_many_upserts_take_one_pass_over_the_table() {
    let world = World::new(1);
    let table = world.uploading_table("t", &[&[(1, 10), (2, 20), (9, 90)]]).await;
    let first = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
    table.upsert(rows(&[(1, 11), (3, 30)])).await.unwrap();
    table.append(rows(&[(3, 31), (4, 40)])).await.unwrap();
    table.resolve().await.unwrap();
    table.delete_keys(keys(&[2, 5])).await.unwrap();
    table.apply(changes(&[(1, None), (2, Some(21)), (3, Some(32))]), Some("gone")).await.unwrap();
    table.delete_keys(keys(&[2])).await.unwrap();

    let (feed, mut found) = (table.changes(1, None).await.unwrap(), Vec::new());
    let key = first[0].file.location.key(table.id()).unwrap();
    assert_eq!(count(&trace(&world, feed.collect()).await, Verb::Get, &key), 1);
    for batch in feed.collect().await.unwrap() {
        let kgs = batch.column(1).as_primitive::<Int64Type>().values().iter();
        let version = batch.column(3).as_primitive::<UInt64Type>().value(0);
        let kinds = batch.column(2).as_string::<i32>().iter().flatten();
        let mut some = Vec::from_iter(kgs.zip(kinds).map(|(kg, kind)| format!("{kg} {kind}")));
        some.sort();
        found.push(format!("{version}: {}", some.join(", ")));
    }
    let expected = [
        "2: 10 update_preimage",
        "2: 11 update_postimage, 30 insert",
        "3: 31 insert, 40 insert",
        "5: 20 delete",
        "6: 11 delete, 30 update_preimage, 31 update_preimage",
        "6: 21 insert, 32 update_postimage",
        "7: 21 delete",
    ];
    assert_eq!(found, expected);
}

#[tokio::test(start_paused = true)]
async fn a_named_writers_replay_does_not_undo_a_later_upsert() {
    let table = World::new(1).table("t", &[&[(1, 10)]]).await;
    let batch = table.once(Token { name: "cdc".to_owned(), epoch: 0, sequence: 1 });
    batch.delete_keys(keys(&[1])).await.unwrap();
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    assert!(batch.delete_keys(keys(&[1])).await.unwrap().replayed);
    assert_eq!(latest(&table).await, [(1, 11)]);
}

#[tokio::test(start_paused = true)]
async fn keys_are_never_taken_from_a_column_that_only_had_the_keys_name() {
    let world = World::new(1);
    let stale = world.table("t", &[&[(1, 2), (2, 1)]]).await;
    let options = Options { via: Via::Direct, ..Options::default() };
    let other =
        Lake::new(world.bucket.clone(), world.env.clone(), options).table("t").await.unwrap();
    other.rename_column("id", "number").await.unwrap();
    other.rename_column("kg", "id").await.unwrap();
    let both = record_batch!(("number", Int64, [1]), ("id", Int64, [2])).unwrap();
    stale.delete_keys(both).await.unwrap();
    assert_eq!(latest(&other).await, [(2, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_resolver_that_wakes_after_another_and_a_compaction_is_refused() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
    let version = table.upsert(rows(&[(1, 11)])).await.unwrap().version;
    let view = table.view(Target::Latest).await.unwrap();
    assert_eq!(view.superseded_rows().await, Ok(&IdSet::from([0])));
    let (kill, resolves) = (Some(Attached::Inline(IdSet::from([0]))), Some(version));
    let frozen = Change { operation: Operation::Resolve, kill, resolves, ..Change::default() };

    let full = CompactOptions { effort: Effort::Full, ..CompactOptions::default() };
    assert_eq!(table.compact(full).await.unwrap().rows_dropped, 1);
    let woken = table.commit_change(frozen, Some(Basis { version, read: None, seen: None })).await;
    assert!(matches!(woken, Err(Error::Conflict { version: 3, .. })), "{woken:?}");
    assert_eq!(latest(&table).await, [(1, 11), (2, 20)]);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_or_an_overwrite_leaves_a_resolver_its_rows() {
    for is_overwrite in [false, true] {
        let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
        let version = table.upsert(rows(&[(1, 11)])).await.unwrap().version;
        if is_overwrite {
            table.overwrite(rows(&[(1, 11), (2, 20)]), None).await.unwrap();
        } else {
            let options =
                CompactOptions { target_bytes: Some(1 << 20), ..CompactOptions::background() };
            sleep(Duration::from_hours(1)).await;
            for id in 100..140 {
                table.append(rows(&[(id, 0)])).await.unwrap();
            }
            assert!(table.compact(options).await.unwrap().files_removed > 40);
        }
        let before = latest(&table).await;
        let (kill, resolves) = (Some(Attached::Inline(IdSet::from([0]))), Some(version));
        let change = Change { operation: Operation::Resolve, kill, resolves, ..Change::default() };
        table.commit_change(change, Some(Basis { version, read: None, seen: None })).await.unwrap();
        assert_eq!(latest(&table).await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pin_and_a_restore_keep_what_was_unresolved() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10), (2, 20), (3, 30)]]).await;
    let short = Some(Duration::from_secs(10));
    table.configure(short, short, None, [].into()).await.unwrap();
    table.upsert(range(2..2000, 7)).await.unwrap();
    let version = table.delete_keys(keys(&Vec::from_iter(3..2000))).await.unwrap().version;
    let snapshot = table.lake().snapshot(None, None).await.unwrap();
    snapshot.pin("then", Duration::from_hours(24)).await.unwrap();
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    table
        .compact(CompactOptions { effort: Effort::Full, ..CompactOptions::default() })
        .await
        .unwrap();
    table.delete_keys(keys(&[2])).await.unwrap();
    for _ in 0..3 {
        sleep(Duration::from_hours(1)).await;
        table.vacuum(VacuumOptions { full: true, ..VacuumOptions::default() }).await.unwrap();
    }
    let cold = world.lake().table("t").await.unwrap();
    assert_eq!(latest(&cold).await, [(1, 11)]);
    let then = cold.scan(ScanOptions::version(version)).await.unwrap();
    assert_eq!(pairs(&then).await, [(1, 10), (2, 7)]);
    cold.restore(version).await.unwrap();
    assert_eq!((latest(&cold).await, backlog(&cold).await), (vec![(1, 10), (2, 7)], 0));
    cold.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_maintainer_resolves_within_seconds_even_without_compacting() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let no_compaction = [("auto-compact".to_owned(), Some("false".to_owned()))];
    table.configure(None, None, None, no_compaction.into()).await.unwrap();
    let write = async {
        for kg in 0..100 {
            table.upsert(rows(&[(1, kg)])).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let unresolved =
                table.view(Target::Latest).await.unwrap().log_view().unresolved().await;
            assert!(unresolved.unwrap().len() <= 10);
        }
        sleep(Duration::from_secs(10)).await;
    };
    let report = Maintainer::new(&world.lake()).run(write).await.unwrap();
    assert!(report.resolves >= 10 && report.failures == 0, "{report:?}");
    assert_eq!((latest(&table).await, backlog(&table).await), (vec![(1, 99)], 0));
}

#[tokio::test(start_paused = true)]
async fn with_no_maintainer_writers_keep_the_backlog_bounded() {
    let table = World::new(1).table("t", &[]).await;
    let mut backlogs = Vec::new();
    for kg in 0..16 {
        table.upsert(range(0..100_000, kg)).await.unwrap();
        backlogs.push(backlog(&table).await);
    }
    let most = backlogs.iter().max().unwrap();
    assert!((1_000_000..1_500_000).contains(most) && backlogs.contains(&0), "{backlogs:?}");
    assert_eq!(
        table.scan(ScanOptions::matching(sql("kg = 15"))).await.unwrap().count().await,
        Ok(100_000)
    );
    assert_eq!(table.scan(ScanOptions::default()).await.unwrap().count().await, Ok(100_000));
}
