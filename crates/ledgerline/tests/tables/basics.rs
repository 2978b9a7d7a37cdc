use ledgerline::arrow::array::AsArray;
use ledgerline::arrow::datatypes::{Int64Type, UInt64Type};
use ledgerline::{Error, Isolation, Operation, Reason, ScanOptions, Staged, Target, Token};
use ledgerline::{Lake, Options, TableOptions};
use ledgerline_expr::sql;

use crate::{World, compact, latest, only, pairs, rows, set};

/// Spawned, because callers must be able to send every one of these calls to another thread.
#[tokio::test(start_paused = true)]
async fn every_write_makes_a_version_that_stays_readable() {
    let story = tokio::spawn(async {
        let world = World::new(1);
        let table = world.table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
        let upsert = table.upsert(rows(&[(2, 21), (4, 40)])).await.unwrap();
        assert_eq!((upsert.version, upsert.rows_added, upsert.rows_removed), (3, 2, None));
        table.update(set("kg", "kg * 2"), only("id = 1")).await.unwrap();
        compact(&table).await.unwrap();
        table.delete(sql("kg = 30")).await.unwrap();
        table.overwrite(rows(&[(5, 50)]), only("id >= 4")).await.unwrap();
        table.restore(2).await.unwrap();
        table.rename_column("kg", "weight").await.unwrap();

        let table = world.lake().table("t").await.unwrap();
        let history = table.history(100).await.unwrap();
        let states: [&[_]; 10] = [
            &[],
            &[(1, 10), (2, 20)],
            &[(1, 10), (2, 20), (3, 30)],
            &[(1, 10), (2, 21), (3, 30), (4, 40)],
            &[(1, 20), (2, 21), (3, 30), (4, 40)],
            &[(1, 20), (2, 21), (3, 30), (4, 40)],
            &[(1, 20), (2, 21), (4, 40)],
            &[(1, 20), (2, 21), (5, 50)],
            &[(1, 10), (2, 20), (3, 30)],
            &[(1, 10), (2, 20), (3, 30)],
        ];
        assert_eq!(history.len(), states.len());
        for (entry, expected) in history.iter().rev().zip(states) {
            for target in [Target::Version(entry.version), Target::AsOf(entry.timestamp)] {
                let scan = table.scan(ScanOptions { target, ..Default::default() }).await.unwrap();
                assert_eq!(pairs(&scan).await, expected, "{target:?}");
                assert_eq!(scan.schema().field(1).name() == "weight", entry.version == 9);
            }
        }
        assert_eq!((history[1].operation, history[6].id), (Operation::Restore(2), upsert.id));
        assert_eq!(world.lake().resolve(upsert.id).await.unwrap().unwrap().version, 3);

        let mut changes = Vec::new();
        for batch in table.changes(2, Some(7)).await.unwrap().collect().await.unwrap() {
            changes.extend((0..batch.num_rows()).map(|row| {
                let version = batch.column(3).as_primitive::<UInt64Type>().value(row);
                let kg = batch.column(1).as_primitive::<Int64Type>().value(row);
                format!("{version} {} {kg}", batch.column(2).as_string::<i32>().value(row))
            }));
        }
        assert_eq!(
            changes.join(", "),
            "3 update_preimage 20, 3 update_postimage 21, 3 insert 40, 4 update_preimage 10, \
             4 update_postimage 20, 6 delete 30, 7 delete 40, 7 insert 50"
        );

        let transaction = world.lake().transaction(Isolation::Serializable);
        transaction.table("t").await.unwrap().delete(sql("true")).await.unwrap();
        transaction.commit().await.unwrap();
        let snapshot = world.lake().snapshot(None, None).await.unwrap();
        assert_eq!(snapshot.versions()["t"], 10);
        table.claim_writer("w").await.unwrap();
    });
    story.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_transaction_reads_its_own_writes_and_others_see_all_or_none() {
    let world = World::new(2);
    let (a, b) = (world.table("a", &[&[(1, 10), (2, 20)]]).await, world.table("b", &[]).await);
    let transaction = a.lake().transaction(Isolation::default());
    let (in_a, in_b) = (transaction.join(&a).unwrap(), transaction.table("b").await.unwrap());
    in_a.append(rows(&[(3, 30), (4, 40)])).await.unwrap();
    in_a.update(set("kg", "kg + 1"), only("id in (1, 3)")).await.unwrap();
    in_a.upsert(rows(&[(1, 12)])).await.unwrap();
    in_a.delete(sql("id = 2")).await.unwrap();
    in_a.delete(sql("nonsense")).await.unwrap_err();
    in_b.append(rows(&[(9, 90)])).await.unwrap();
    let expected = [(1, 12), (3, 31), (4, 40)];
    assert_eq!(pairs(&in_a.scan(None, None).await.unwrap()).await, expected);

    let before = world.lake().snapshot(None, None).await.unwrap();
    let commits = transaction.commit().await.unwrap();
    assert_eq!((commits["a"].version, commits["b"].version), (2, 1));
    assert_eq!(commits["a"].timestamp, commits["b"].timestamp);
    assert_eq!((latest(&a).await, latest(&b).await), (expected.to_vec(), vec![(9, 90)]));
    assert_eq!(before.versions().into_values().collect::<Vec<_>>(), [1, 0]);
    assert!(matches!(in_b.delete(sql("true")).await, Err(Error::InvalidInput(_))));
    assert!(matches!(transaction.commit().await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn staged_rows_are_committed_by_another_process_and_only_once() {
    let world = World::new(3);
    let (worker, other) = (world.table("t", &[]).await, world.table("other", &[]).await);
    let first = worker.stage(rows(&[(1, 10)])).await.unwrap().to_bytes();
    let second = worker.stage(rows(&[(2, 20)])).await.unwrap().to_bytes();
    assert_eq!(latest(&worker).await, []);

    let staged = [&first, &second].map(|bytes| Staged::from_bytes(bytes).unwrap());
    let driver = world.lake().table("t").await.unwrap();
    assert!(matches!(other.commit(staged.clone()).await, Err(Error::InvalidInput(_))));
    assert_eq!(driver.commit(staged.clone()).await.unwrap().version, 1);
    assert!(matches!(driver.commit(staged).await, Err(Error::AlreadyExists(_))));
    assert!(matches!(Staged::from_bytes(&first[1..]), Err(Error::InvalidInput(_))));
    assert_eq!(latest(&worker).await, [(1, 10), (2, 20)]);
}

#[tokio::test(start_paused = true)]
async fn a_named_writer_is_applied_once_and_its_old_instance_is_shut_out() {
    let world = World::new(4);
    let table = world.table("t", &[]).await;
    let batch = |epoch, sequence| table.once(Token { name: "gps".to_owned(), epoch, sequence });
    let first = batch(0, 7).append(rows(&[(1, 10)])).await.unwrap();
    batch(0, 8).upsert(rows(&[(1, 11)])).await.unwrap();
    let replay = batch(0, 7).append(rows(&[(1, 10)])).await.unwrap();
    assert_eq!((replay.version, replay.id, replay.replayed), (1, first.id, true));
    assert!(batch(0, 8).upsert(rows(&[(1, 12)])).await.unwrap().replayed);

    let claimed = world.lake().table("t").await.unwrap().claim_writer("gps").await.unwrap();
    assert_eq!((claimed.epoch, claimed.sequence), (1, Some(8)));
    let zombie = batch(0, 9).append(rows(&[(2, 20)])).await;
    assert!(matches!(zombie, Err(Error::Conflict { reason: Reason::Epoch, .. })));
    batch(1, 9).append(rows(&[(3, 30)])).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 11), (3, 30)]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_row_shows_null_in_a_column_that_the_restore_brought_back() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    table.drop_column(crate::schema().field(1).name()).await.unwrap();
    table.restore(1).await.unwrap();
    let batches = table.changes(3, None).await.unwrap().collect().await.unwrap();
    let [gone, old, new] = batches.as_slice() else { panic!("{batches:?}") };
    assert!(old.column(1).is_null(0) && new.column(1).is_valid(0));
    assert_eq!(gone.column(0).as_primitive::<Int64Type>().values(), &[2]);
    assert!(gone.column(1).is_null(0));
}

#[tokio::test]
async fn a_write_is_dated_after_what_any_handle_of_its_process_saw_of_that_lake() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [here, elsewhere] = folders.each_ref().map(|folder| folder.path().to_str().unwrap());
    let open = |uri: &str| Lake::open(uri, Options { create: true, ..Options::default() }).unwrap();
    let table =
        open(here).create_table("t", &crate::schema(), &TableOptions::default()).await.unwrap();
    // As if it had read a commit that a fast clock dated.
    let seen = table.append(rows(&[])).await.unwrap().timestamp + std::time::Duration::from_secs(8);
    table.lake().logs().observed().note(seen);
    drop(table);

    let table = open(&format!("{here}/")).table("t").await.unwrap();
    assert!(table.append(rows(&[(1, 1)])).await.unwrap().timestamp > seen);
    assert!(open(elsewhere).logs().observed().newest() < seen);
}
