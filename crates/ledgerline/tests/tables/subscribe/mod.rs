//! Following a table. `model/replica.rs` checks what each kind of write gives a subscriber.

mod failures;
mod named;
pub mod places;
mod relayed;
mod twins;

use std::time::Duration;

use ledgerline::arrow::datatypes::UInt64Type;
use ledgerline::{Changes, Error, SubscribeOptions, Subscription, VacuumOptions};
use tokio::time::{sleep, timeout};

use super::*;

const DAY: Duration = Duration::from_hours(24);

/// Each row as `version type id kg`.
async fn shown(changes: &Changes) -> Vec<String> {
    let mut lines = Vec::new();
    for batch in changes.collect().await.unwrap() {
        let (ids, kgs) = (batch["id"].as_primitive::<Int64Type>(), &batch["kg"]);
        let kinds = batch["_change_type"].as_string::<i32>();
        let versions = batch["_commit_version"].as_primitive::<UInt64Type>();
        lines.extend(kgs.as_primitive::<Int64Type>().iter().enumerate().map(|(at, kg)| {
            let kg = kg.map_or("null".to_owned(), |kg| kg.to_string());
            format!("{} {} {} {kg}", versions.value(at), kinds.value(at), ids.value(at))
        }));
    }
    lines
}

async fn after(table: &Table, version: u64) -> Result<Subscription> {
    table.subscribe(SubscribeOptions { after: Some(version), ..Default::default() }).await
}

async fn is_quiet(subscription: &mut Subscription) -> bool {
    timeout(Duration::from_secs(10), subscription.next()).await.is_err()
}

async fn vacuum_after(table: &Table, days: u32) {
    sleep(DAY * days).await;
    table.vacuum(VacuumOptions::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_change_by_key_comes_with_its_old_rows_only_if_they_are_asked_for() {
    let table = World::new(1).table("t", &[&[(1, 10), (2, 20)]]).await;
    table.upsert(rows(&[(1, 11), (3, 30)])).await.unwrap();
    table.delete_keys(rows(&[(2, 0), (9, 0)])).await.unwrap();
    let changes = after(&table, 1).await.unwrap().next().await.unwrap();
    assert_eq!(shown(&changes).await, ["2 upsert 1 11", "2 upsert 3 30", "3 delete 2 null"]);
    let whole =
        ["2 update_preimage 1 10", "2 update_postimage 1 11", "2 insert 3 30", "3 delete 2 20"];
    assert_eq!(shown(&changes.with_old_rows(true)).await, whole);
}

#[tokio::test(start_paused = true)]
async fn it_follows_a_renamed_table_and_gives_all_that_came_before_a_drop() {
    let world = World::new(2);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let seen = world.lake().table("t").await.unwrap();
    let mut subscription = seen.subscribe(SubscribeOptions::default()).await.unwrap();
    table.lake().rename_table("t", "u").await.unwrap();
    world.table("t", &[&[(7, 70)]]).await;
    compact(&table).await.unwrap();
    assert!(is_quiet(&mut subscription).await);

    let version = table.delete(sql("id = 1")).await.unwrap().version;
    table.lake().drop_table("u").await.unwrap();
    let changes = subscription.next().await.unwrap();
    assert_eq!((changes.after(), changes.through()), (1, version));
    assert_eq!(shown(&changes).await, [format!("{version} delete 1 10")]);
    for _ in 0..2 {
        assert!(matches!(subscription.next().await, Err(Error::NotFound(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_falls_behind_the_retention_is_told_so() {
    let world = World::new(3);
    let table = world.table("t", &[]).await;
    let mut subscription = after(&world.lake().table("t").await.unwrap(), 0).await.unwrap();
    for id in 0..3 {
        table.append(rows(&[(id, 0)])).await.unwrap();
    }
    vacuum_after(&table, 63).await;
    assert!(matches!(subscription.next().await, Err(Error::Expired(_))));
    assert!(matches!(after(&table, 1).await, Err(Error::Expired(_))));
    assert!(matches!(after(&table, 4).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn with_no_relay_it_backs_off_and_a_short_timeout_still_gets_on() {
    let world = World::new(4);
    let table = world.table("t", &[&[(1, 10)]]).await;
    world.bucket.set(|faults| faults.profile = Profile::S3);
    let mut subscription = after(&world.lake().table("t").await.unwrap(), 1).await.unwrap();
    assert!(is_quiet(&mut subscription).await);
    world.bucket.take_counts();
    assert!(is_quiet(&mut subscription).await);
    let gets = world.bucket.take_counts().gets;
    assert!(gets <= 60, "{gets} gets in 10 s");

    table.append(rows(&[(2, 20)])).await.unwrap();
    for _ in 0..2000 {
        if let Ok(changes) = timeout(Duration::from_millis(1), subscription.next()).await {
            return assert_eq!(shown(&changes.unwrap()).await, ["2 insert 2 20"]);
        }
    }
    panic!("nothing came in 2 s");
}

#[tokio::test(start_paused = true)]
async fn an_engine_can_limit_a_range_and_find_what_is_no_append() {
    let table = World::new(5).table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    compact(&table).await.unwrap();
    table.upsert(rows(&[(1, 11)])).await.unwrap();
    let (all, later) =
        (table.changes(0, None).await.unwrap(), table.changes(1, None).await.unwrap());
    assert_eq!((all.limited(1).await, later.limited(1).await), (Ok(1), Ok(3)));
    assert_eq!(all.limited(1 << 20).await, Ok(4));
    assert_eq!(all.first_non_append().await, Ok(Some(4)));
    assert_eq!(table.changes(0, Some(3)).await.unwrap().first_non_append().await, Ok(None));
    let splits = all.splits(128 << 10).await.unwrap();
    assert_eq!(Vec::from_iter(splits.iter().map(|it| it.versions())), [1..=2, 4..=4]);
}

fn stop_at(version: u64) -> Error {
    Error::ColumnsChanged { table: "t".to_owned(), version, columns: vec!["kg".to_owned()] }
}

#[tokio::test(start_paused = true)]
async fn one_with_no_name_passes_the_drop_of_a_column_only_once_it_is_accepted() {
    let table = World::new(1).table("t", &[&[(1, 10)]]).await;
    let mut first = after(&table, 1).await.unwrap();
    table.drop_column("kg").await.unwrap();
    assert_eq!((first.next().await.unwrap_err(), first.passed()), (stop_at(2), 1));
    first.accept(2);
    assert_eq!((first.next().await.unwrap().through(), first.passed()), (2, 2));
    let mut second = after(&table, first.passed()).await.unwrap();
    table.restore(1).await.unwrap();
    assert_eq!(second.next().await.unwrap_err(), stop_at(3));
}

#[tokio::test(start_paused = true)]
async fn a_place_that_an_earlier_release_moved_past_a_drop_stops_at_the_next_commit() {
    use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};

    let table = World::new(1).table("t", &[&[(1, 10)]]).await;
    table.drop_column("kg").await.unwrap();
    let version = table.rename_column("id", "number").await.unwrap().version;
    vacuum_after(&table, 63).await;
    let place = ledgerline_format::place::Reached { version, time: None };
    let record = Subscriber { untold: Some(1), ..Subscriber::at(7, place) };
    let edit = SubscriberEdit::new("scale".to_owned(), None, Some(record));
    table.lake().writer().record(table.id().into(), edit.into()).await.unwrap().unwrap();
    let options = SubscribeOptions { name: Some("scale".to_owned()), ..Default::default() };
    let resume = async || table.subscribe(options.clone()).await.unwrap();

    assert!(is_quiet(&mut resume().await).await);
    table.rename_column("number", "id").await.unwrap();
    table.append(rows(&[(2, 0)]).project(&[0]).unwrap()).await.unwrap();
    assert_eq!(resume().await.next().await.unwrap_err(), stop_at(4));
    let mut accepting = resume().await;
    accepting.accept(4);
    accepting.next().await.unwrap().done().await.unwrap();
    let next = resume().await.next().await.unwrap();
    assert_eq!((next.after(), next.through()), (4, 5));
}
