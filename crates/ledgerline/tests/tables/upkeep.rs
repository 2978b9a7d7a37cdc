//! Cleanup, pins and verification, with real rows.

use std::time::Duration;

use ledgerline::{
    Error, Isolation, Lake, Operation, Options, ScanOptions, TableOptions, Token, VacuumOptions,
};
use ledgerline_bucket::Bucket;
use ledgerline_expr::sql;
use tokio::time::sleep;

use crate::{World, latest, pairs, rows, schema};

const DAY: Duration = Duration::from_secs(24 * 3600);

#[tokio::test(start_paused = true)]
async fn a_pin_keeps_rows_that_cleanup_would_take() {
    let world = World::new(1);
    let lake = world.lake();
    let table = world.table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
    table.delete(sql("id = 2")).await.unwrap();
    let pin = lake.snapshot(None, None).await.unwrap().pin("close", DAY * 900).await.unwrap();
    table.overwrite(rows(&[(4, 40)]), None).await.unwrap();
    let open = table.scan(ScanOptions::version(2)).await.unwrap();
    sleep(DAY * 400).await;

    let vacuum = async || lake.vacuum(VacuumOptions::default(), |_, _| {}).await.unwrap();
    assert_eq!(vacuum().await.data_files, 0);
    assert_eq!(lake.pins().await.unwrap(), [pin]);
    let pinned = world.lake().pinned("close", None).await.unwrap();
    let scan = table.scan(ScanOptions::version(pinned.versions()["t"])).await.unwrap();
    assert_eq!(pairs(&scan).await, [(1, 10), (3, 30)]);
    assert!(matches!(table.scan(ScanOptions::version(2)).await, Err(Error::Expired(_))));

    lake.unpin("close").await.unwrap();
    assert_eq!(vacuum().await.data_files, 2);
    for scan in [open, scan] {
        assert!(matches!(scan.collect().await, Err(Error::Expired(_))));
    }
    assert_eq!(latest(&table).await, [(4, 40)]);
}

#[tokio::test(start_paused = true)]
async fn a_pinned_version_can_be_restored_after_its_history_is_gone() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10), (2, 20)], &[(3, 30)]]).await;
    let version = table.delete(sql("id = 2")).await.unwrap().version;
    table.lake().snapshot(None, None).await.unwrap().pin("good", DAY * 900).await.unwrap();
    table.overwrite(rows(&[(4, 40)]), None).await.unwrap();
    sleep(DAY * 400).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    table.restore(version).await.unwrap();
    table.lake().unpin("good").await.unwrap();
    sleep(DAY * 400).await;
    // The overwrite's file goes, and the one that the restore copied without its deleted row.
    assert_eq!(table.vacuum(VacuumOptions::default()).await.unwrap().data_files, 2);
    assert_eq!(latest(&world.lake().table("t").await.unwrap()).await, [(1, 10), (3, 30)]);
    let history = world.lake().table("t").await.unwrap().history(9).await.unwrap();
    let history = Vec::from_iter(history.iter().map(|entry| (entry.version, entry.operation)));
    assert_eq!(history, [(version + 2, Operation::Restore(version))]);
}

#[tokio::test(start_paused = true)]
async fn verification_names_a_data_file_that_was_cut_short_or_altered() {
    let world = World::new(1);
    let lake = world.lake();
    let table = lake
        .create_table("t", &schema(), &crate::carried::uploading(TableOptions::default()))
        .await
        .unwrap();
    table.append(rows(&[(1, 10)])).await.unwrap();
    assert_eq!(lake.verify(|_, _| {}).await.unwrap().files, 1);

    let folder = format!("tables/{}/data/", table.id());
    let key = world.bucket.list(&folder, None).await.unwrap().remove(0).key;
    let whole = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    let mut altered = whole.to_vec();
    altered[20] ^= 1;
    for damaged in [whole.slice(..whole.len() - 1), altered.into()] {
        world.bucket.put(&key, damaged).await.unwrap();
        let outcome = table.verify().await;
        assert!(matches!(outcome, Err(Error::Corrupt { key: named, .. }) if named == key));
    }
}

#[tokio::test(start_paused = true)]
async fn cleaning_an_empty_table_leaves_its_creation_in_its_history() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    for _ in 0..3 {
        table.vacuum(VacuumOptions::default()).await.unwrap();
    }
    let history = world.lake().table("t").await.unwrap().history(9).await.unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|entry| entry.operation)), [Operation::Create]);
}

#[tokio::test(start_paused = true)]
async fn a_replay_of_an_expired_batch_is_never_given_another_batch_s_commit() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let send = async |sequence| {
        let token = ledgerline::Token { name: "gps".to_owned(), epoch: 0, sequence };
        table.once(token).append(rows(&[(1, 10)])).await
    };
    send(1).await.unwrap();
    let last = send(2).await.unwrap();
    table.append(rows(&[(2, 20)])).await.unwrap();
    sleep(DAY * 400).await;
    for _ in 0..2 {
        table.vacuum(VacuumOptions::default()).await.unwrap();
    }
    let again = send(2).await.unwrap();
    assert_eq!((again.replayed, again.version, again.id), (true, last.version, last.id));
    assert!(matches!(send(1).await, Err(Error::AlreadyExists(_))));
    assert_eq!(table.version().await.unwrap(), 3);
}

/// What a writer's last transaction is told when it is sent again after its commit has expired.
/// It reads one table and writes to two, of which the first `named` carry the writer's name.
async fn replay_expired_transaction(named: usize) -> Result<Vec<(u64, bool)>, Error> {
    let world = World::new(20);
    let lake = world.lake();
    let tables = [world.table("a", &[]).await, world.table("b", &[&[(9, 9)]]).await];
    let read = world.table("c", &[&[(9, 9)]]).await;
    let batch = async || {
        let transaction = lake.transaction(Isolation::Serializable);
        transaction.join(&read)?.scan(None, None).await?.collect().await?;
        for (index, table) in tables.iter().enumerate() {
            let token = Token { name: "billing".to_owned(), epoch: 0, sequence: 0 };
            let table = if index < named { table.once(token) } else { table.clone() };
            transaction.join(&table)?.append(rows(&[(1, 1)])).await?;
        }
        let commits = transaction.commit().await?;
        Ok(Vec::from_iter(commits.values().map(|commit| (commit.version, commit.replayed))))
    };
    assert_eq!(batch().await, Ok(vec![(1, false), (2, false)]));
    for table in tables.iter().chain([&read]) {
        table.append(rows(&[(2, 2)])).await.unwrap();
    }
    sleep(DAY * 400).await;
    lake.vacuum(VacuumOptions::default(), |_, _| {}).await.unwrap();
    assert!(matches!(tables[1].scan(ScanOptions::version(2)).await, Err(Error::Expired(_))));
    let again = batch().await;
    assert_eq!((tables[0].version().await, tables[1].version().await), (Ok(2), Ok(3)));
    again
}

#[tokio::test(start_paused = true)]
async fn a_writers_last_transaction_is_replayed_after_it_has_expired() {
    assert_eq!(replay_expired_transaction(2).await, Ok(vec![(1, true), (2, true)]));
}

#[tokio::test(start_paused = true)]
async fn a_version_that_no_table_remembers_is_not_made_up_for_a_replay() {
    assert!(matches!(replay_expired_transaction(1).await, Err(Error::AlreadyExists(_))));
}

#[tokio::test(start_paused = true)]
async fn changes_whose_versions_have_expired_are_not_called_corrupt() {
    for is_pinned in [false, true] {
        // With no early checkpoint the log is not trimmed, so only data files are missing.
        let world = World::new(1);
        let lake = Lake::new(world.bucket.clone(), world.env.clone(), Options::default());
        let table = lake.create_table("t", &schema(), &TableOptions::default()).await.unwrap();
        table.append(rows(&[(1, 1)])).await.unwrap();
        if is_pinned {
            let snapshot = table.lake().snapshot(None, None).await.unwrap();
            snapshot.pin("audit", Duration::from_hours(24 * 900)).await.unwrap();
        }
        table.append(rows(&[(2, 2)])).await.unwrap();
        table.overwrite(rows(&[(3, 3)]), None).await.unwrap();
        tokio::time::sleep(Duration::from_hours(24 * 90)).await;
        table.append(rows(&[(4, 4)])).await.unwrap();
        let early = table.changes(1, None).await.unwrap();
        assert!(table.vacuum(VacuumOptions::default()).await.unwrap().data_files > 0);
        let changes = if is_pinned { table.changes(1, None).await.unwrap() } else { early };
        let outcome = changes.collect().await;
        assert!(matches!(outcome, Err(Error::Expired(_))), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_to_a_table_that_was_purged_long_ago_is_known_not_to_be_saved() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 1)]]).await;
    let operator = world.lake();
    let short = Some(Duration::from_secs(1));
    table.configure(short, None, None, Default::default()).await.unwrap();
    operator.drop_table("t").await.unwrap();
    tokio::time::sleep(Duration::from_hours(48)).await;
    assert_eq!(
        operator.vacuum(VacuumOptions::default(), |_, _| {}).await.unwrap().tables_purged,
        1
    );
    let append = table.append(rows(&[(2, 2)])).await;
    assert!(matches!(append, Err(Error::NotFound(_))), "{append:?}");
}
