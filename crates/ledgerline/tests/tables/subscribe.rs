//! Subscriptions on the bucket alone. `model` holds them to random histories too.

use std::time::Duration;

use futures::future::join_all;
use ledgerline::arrow::array::record_batch;
use ledgerline::arrow::util::display::array_value_to_string;
use ledgerline::{Changes, Error, Reason, SubscribeOptions, Subscription, VacuumOptions};
use ledgerline_bucket::testing::{Profile, Verb};
use tokio::time::{Instant, sleep, timeout};

use super::requests::{count, trace};
use super::*;

const HOUR: Duration = Duration::from_hours(1);

/// In a process of its own.
async fn subscribe(world: &World, after: Option<u64>, name: Option<&str>) -> Result<Subscription> {
    let options = SubscribeOptions { after, name: name.map(String::from), old_rows: false };
    world.lake().table("t").await?.subscribe(options).await
}

/// Each row without its time.
async fn show(changes: &Changes) -> Vec<String> {
    let line = |batch: &RecordBatch, row| {
        let columns = &batch.columns()[..batch.num_columns() - 1];
        Vec::from_iter(columns.iter().map(|it| array_value_to_string(it, row).unwrap())).join(",")
    };
    let batches = changes.collect().await.unwrap();
    batches.iter().flat_map(|it| (0..it.num_rows()).map(move |row| line(it, row))).collect()
}

async fn next(subscription: &mut Subscription) -> Vec<String> {
    show(&subscription.next().await.unwrap()).await
}

#[tokio::test(start_paused = true)]
async fn changes_by_key_come_as_they_were_written_and_read_no_older_file() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10), (2, 20)]]).await;
    let mut subscription = subscribe(&world, None, None).await.unwrap();
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    table.delete_keys(rows(&[(2, 0), (9, 0), (2, 0)])).await.unwrap();
    let mixed = record_batch!(
        ("id", Int64, [1, 3, 1, 3]),
        ("kg", Int64, [12, 0, 0, 30]),
        ("gone", Boolean, [false, true, true, false])
    );
    table.apply(mixed.unwrap(), Some("gone")).await.unwrap();
    let changes = subscription.next().await.unwrap();
    let expected = ["1,11,upsert,2", "2,,delete,3", "9,,delete,3", "1,,delete,4", "3,30,upsert,4"];
    assert_eq!(show(&changes).await, expected);
    assert!(trace(&world, changes.collect()).await.len() <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_writes_a_key_twice_keeps_upserts_apart_from_appends() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let mut subscription = subscribe(&world, None, None).await.unwrap();
    let transaction = table.lake().transaction(Isolation::default());
    let joined = transaction.join(&table).unwrap();
    joined.append(rows(&[(5, 50), (6, 60)])).await.unwrap();
    joined.upsert(rows(&[(1, 11), (2, 20)])).await.unwrap();
    joined.delete_keys(rows(&[(2, 0), (6, 0)])).await.unwrap();
    transaction.commit().await.unwrap();
    let expected = ["2,,delete,2", "6,,delete,2", "1,11,upsert,2", "5,50,insert,2"];
    assert_eq!(next(&mut subscription).await, expected);
}

#[tokio::test(start_paused = true)]
async fn it_goes_on_through_new_columns_and_a_restore_that_narrows_them_until_a_drop() {
    let world = World::new(1);
    let narrow = record_batch!(("id", Int32, [1]), ("kg", Int32, [10])).unwrap();
    let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    let lake = world.lake();
    lake.create_table_as("t", &narrow.schema(), &options, narrow.clone()).await.unwrap();
    let table = lake.table("t").await.unwrap();
    table.widen_column("id", &DataType::Int64).await.unwrap();
    table.append(rows(&[(1 << 40, 20)])).await.unwrap();
    table.drop_column("kg").await.unwrap();
    table.restore(1).await.unwrap();
    compact(&table).await.unwrap();
    let mut subscription = subscribe(&world, Some(0), None).await.unwrap();

    let expected: [&[_]; 6] = [
        &["1,10,insert,1"],
        &[],
        &["1099511627776,20,insert,3"],
        &[],
        &["1099511627776,,delete,5"],
        &[],
    ];
    for rows in expected {
        assert_eq!(next(&mut subscription).await, rows);
    }
    lake.drop_table("t").await.unwrap();
    assert!(next(&mut subscription).await.is_empty());
    assert!(matches!(subscription.next().await, Err(Error::NotFound(_))));
    world.lake().undrop_table("t", None).await.unwrap();
    table.append(narrow).await.unwrap();
    assert_eq!(next(&mut subscription).await, ["1,10,insert,9"]);
}

#[tokio::test(start_paused = true)]
async fn it_goes_on_through_a_replace_that_changes_the_key() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let mut subscription = subscribe(&world, None, None).await.unwrap();
    let new = record_batch!(("id", Int64, [2]), ("code", Utf8, ["a"])).unwrap();
    let options = TableOptions { key: vec!["code".to_owned()], ..TableOptions::default() };
    let seen = table.view(Target::Latest).await.unwrap();
    seen.replace(&new.schema(), &options, new.clone()).await.unwrap();
    table.delete_keys(new).await.unwrap();
    assert_eq!(next(&mut subscription).await, ["1,,delete,2", "2,a,insert,2"]);
    assert_eq!(next(&mut subscription).await, [",a,delete,3"]);
}

#[tokio::test(start_paused = true)]
async fn short_waits_and_an_outage_lose_nothing() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let mut subscription = subscribe(&world, None, None).await.unwrap();
    for id in 0..100 {
        table.append(rows(&[(id, id)])).await.unwrap();
    }
    world.bucket.set(|faults| (faults.profile, faults.errors) = (Profile::S3, 1.0));
    assert!(timeout(HOUR / 10, subscription.next()).await.is_err());
    world.bucket.set(|faults| faults.errors = 0.0);
    let mut seen = Vec::new();
    while subscription.through() < 100 {
        if let Ok(changes) = timeout(Duration::from_millis(1), subscription.next()).await {
            seen.extend(show(&changes.unwrap()).await);
        }
    }
    assert_eq!(seen, Vec::from_iter((0..100).map(|id| format!("{id},{id},insert,{}", id + 1))));
}

#[tokio::test(start_paused = true)]
async fn a_process_that_waits_on_an_idle_table_makes_two_requests_a_second() {
    let world = World::new(1);
    let (table, lake) = (world.table("t", &[]).await, world.lake());
    let handle = lake.table("t").await.unwrap();
    let all = join_all((0..20).map(|_| handle.subscribe(SubscribeOptions::default()))).await;
    let waits = all.into_iter().map(|it| tokio::spawn(async { it?.next().await }));
    let waits = Vec::from_iter(waits);
    sleep(HOUR / 60).await;
    world.bucket.take_counts();
    sleep(Duration::from_secs(100)).await;
    assert!(world.bucket.take_counts().gets < 250);

    table.append(rows(&[(1, 10)])).await.unwrap();
    let saved = Instant::now();
    assert!(join_all(waits).await.into_iter().all(|it| it.unwrap().unwrap().through() == 1));
    assert!(saved.elapsed() < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn a_name_resumes_and_shuts_out_its_last_instance_and_writes_nothing_to_its_table() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    drop(subscribe(&world, None, Some("billing")).await.unwrap());
    table.append(rows(&[(2, 20)])).await.unwrap();
    let mut first = subscribe(&world, Some(0), Some("billing")).await.unwrap();
    let early = first.next().await.unwrap();
    assert_eq!(show(&early).await, ["2,20,insert,2"]);
    table.append(rows(&[(3, 30)])).await.unwrap();
    let requests = trace(&world, first.next().await.unwrap().done()).await;
    assert_eq!(count(&requests, Verb::Create, &table.id().to_string()), 0);
    early.done().await.unwrap();
    assert_eq!(table.subscribers().await.unwrap(), [("billing".to_owned(), 3)].into());

    table.append(rows(&[(4, 40)])).await.unwrap();
    let mut second = subscribe(&world, None, Some("billing")).await.unwrap();
    let shut_out = first.next().await.unwrap().done().await;
    assert!(matches!(shut_out, Err(Error::Conflict { reason: Reason::Epoch, .. })));
    assert_eq!(next(&mut second).await, ["4,40,insert,4"]);

    table.unsubscribe("billing").await.unwrap();
    assert!(matches!(table.unsubscribe("billing").await, Err(Error::NotFound(_))));
    assert_eq!(subscribe(&world, Some(1), Some("billing")).await.unwrap().through(), 1);
    let unnamed = subscribe(&world, Some(1), None).await.unwrap().next().await.unwrap();
    assert!(matches!(unnamed.done().await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn a_place_is_saved_with_its_transaction_or_not_at_all() {
    let world = World::new(1);
    let (table, copy) = (world.table("t", &[&[(1, 10)]]).await, world.table("copy", &[]).await);
    let changes = subscribe(&world, Some(0), Some("copier")).await.unwrap().next().await.unwrap();
    let begin = async || {
        let transaction = copy.lake().transaction(Isolation::default());
        transaction.join(&copy).unwrap().append(rows(&[(1, 10)])).await.unwrap();
        changes.done_in(&transaction).await.unwrap();
        transaction
    };
    begin().await.abort().await;
    assert_eq!(table.subscribers().await.unwrap()["copier"], 0);
    for is_repeat in [false, true] {
        let commits = begin().await.commit().await.unwrap();
        assert_eq!((commits.len(), commits["copy"].replayed), (1, is_repeat));
    }
    assert_eq!(table.subscribers().await.unwrap()["copier"], 1);
    assert_eq!(latest(&copy).await, [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_name_holds_back_expiry_up_to_the_limit() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let hold = |seconds: &str| [("subscriber-hold-seconds".to_owned(), Some(seconds.to_owned()))];
    let wrong = table.configure(None, None, None, hold("a week").into()).await;
    assert!(matches!(wrong, Err(Error::InvalidInput(_))));
    table.configure(Some(HOUR), Some(HOUR), None, hold("36000").into()).await.unwrap();
    let mut unnamed = subscribe(&world, Some(0), None).await.unwrap();
    drop(subscribe(&world, None, Some("slow")).await.unwrap());
    table.overwrite(rows(&[(2, 20)]), None).await.unwrap();

    sleep(HOUR * 10).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    let held = subscribe(&world, None, Some("slow")).await.unwrap().next().await.unwrap();
    assert_eq!(show(&held).await, ["1,10,delete,3", "2,20,insert,3"]);
    assert!(matches!(subscribe(&world, Some(1), None).await, Err(Error::Expired(_))));

    sleep(HOUR * 2).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
    assert!(matches!(subscribe(&world, None, Some("slow")).await, Err(Error::Expired(_))));
    assert!(matches!(held.collect().await, Err(Error::Expired(_))));
    assert!(matches!(unnamed.next().await, Err(Error::Expired(_))));
}
