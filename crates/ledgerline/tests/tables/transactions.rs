//! Transactions that write before they know the table's columns, or all their tables' names.

use std::time::Duration;

use ledgerline::arrow::array::record_batch;
use ledgerline::arrow::datatypes::{DataType, Field};
use ledgerline::{Error, Isolation, Lake, Reason, Rows, Table};
use ledgerline_bucket::testing::{Fault, Profile};
use ledgerline_kit::{on_each_seed, simulate};
use tokio::time::{Instant, sleep};

use crate::{World, latest, pairs, rows};

/// Gives the name `kg` to a new column, unseen by any other handle.
async fn reuse_kg(world: &World, name: &str) {
    let table = world.lake().table(name).await.unwrap();
    table.drop_column("kg").await.unwrap();
    table.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
}

/// Two tables of a handle that has missed such a change to the first.
async fn stale_tables(world: &World) -> (Lake, [Table; 2]) {
    let lake = world.table("a", &[]).await.lake().clone();
    world.table("b", &[]).await;
    let tables = [lake.table("a").await.unwrap(), lake.table("b").await.unwrap()];
    for table in &tables {
        table.definition().await.unwrap();
    }
    reuse_kg(world, "a").await;
    sleep(Duration::from_secs(1)).await;
    (lake, tables)
}

/// A transaction cannot tell whether its write came before the reuse of a name or after it.
pub async fn assert_refused_once(stale: &Table) {
    let transaction = stale.lake().transaction(Isolation::default());
    transaction.join(stale).unwrap().append(rows(&[(99, 99)])).await.unwrap();
    let refused = transaction.commit().await;
    assert!(matches!(refused, Err(Error::Conflict { reason: Reason::Definition, .. })));
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_opened_again_has_no_conflict_with_earlier_changes() {
    let (lake, _) = stale_tables(&World::new(1)).await;
    let (a, transaction) = (lake.table("a").await.unwrap(), lake.transaction(Isolation::default()));
    transaction.join(&a).unwrap().append(rows(&[(1, 10)])).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(latest(&a).await, [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_went_by_old_columns_is_refused_and_the_next_is_saved() {
    for reads_them in [false, true] {
        let world = World::new(1);
        let (lake, [a, b]) = stale_tables(&world).await;
        assert_refused_once(&a).await;
        let transaction = lake.transaction(Isolation::default());
        let joined = transaction.join(&a).unwrap();
        joined.append(rows(&[(1, 10), (2, 20), (3, 30)])).await.unwrap();
        transaction.join(&b).unwrap().append(rows(&[(9, 90)])).await.unwrap();
        joined.append(rows(&[(4, 40)])).await.unwrap();
        let mut expected = vec![(1, 10), (2, 20), (3, 30), (4, 40)];
        if reads_them {
            joined.upsert(rows(&[(2, 21)])).await.unwrap();
            joined.delete_keys(rows(&[(3, 0)])).await.unwrap();
            expected = vec![(1, 10), (2, 21), (4, 40)];
            assert_eq!(pairs(&joined.scan(None, None).await.unwrap()).await, expected);
        }
        let commits = transaction.commit().await.unwrap();
        assert_eq!((commits["a"].version, commits["b"].version), (3, 1));
        assert_eq!((latest(&a).await, latest(&b).await), (expected, vec![(9, 90)]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_keeps_the_columns_that_it_meant_though_they_change_before_its_commit() {
    let world = World::new(1);
    let a = world.table("a", &[&[(1, 10)]]).await;
    let begin = async |id| {
        let transaction = a.lake().transaction(Isolation::default());
        transaction.join(&a).unwrap().append(rows(&[(id, 20)])).await.unwrap();
        transaction
    };
    let (renamed, reused) = (begin(2).await, begin(3).await);
    sleep(Duration::from_secs(1)).await;
    let other = world.lake().table("a").await.unwrap();
    other.rename_column("kg", "mass").await.unwrap();
    let seen = renamed.join(&a).unwrap().scan(None, None).await.unwrap();
    assert_eq!(pairs(&seen).await, [(1, 10), (2, 20)]);
    other.add_column(&Field::new("kg", DataType::Int64, true)).await.unwrap();
    let refused = reused.commit().await;
    assert!(matches!(refused, Err(Error::Conflict { reason: Reason::Definition, .. })));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_too_large_to_keep_reads_the_columns_first() {
    let world = World::new(1);
    let (lake, [a, _]) = stale_tables(&world).await;
    let transaction = lake.transaction(Isolation::default());
    let joined = transaction.join(&a).unwrap();
    let many = Vec::from_iter((0..40).map(|id| rows(&[(id, 1)])));
    joined.append(Rows::from(many)).await.unwrap();
    joined.append(rows(&[(-1, 1)])).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(latest(&a).await, Vec::from_iter((-1..40).map(|id| (id, 1))));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_s_schema_is_never_one_that_it_has_missed_a_change_to() {
    let world = World::new(1);
    let a = world.table("a", &[&[(1, 10)]]).await;
    let note = Field::new("note", DataType::Utf8, true);
    world.lake().table("a").await.unwrap().add_column(&note).await.unwrap();
    let joined = a.lake().transaction(Isolation::default()).join(&a).unwrap();
    assert_eq!(joined.schema().await.unwrap().fields().len(), 3);
    joined.append(record_batch!(("id", Int64, [2]), ("note", Utf8, ["x"])).unwrap()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_name_that_moved_before_a_transaction_began_stands_for_its_new_table() {
    let world = World::new(1);
    let (old, lake) = (world.table("a", &[]).await, world.lake());
    world.table("b", &[]).await;
    let write = async |id| {
        let transaction = lake.transaction(Isolation::default());
        for name in ["b", "a"] {
            transaction.table(name).await?.append(rows(&[(id, 1)])).await?;
        }
        transaction.commit().await
    };
    write(1).await.unwrap();
    world.lake().rename_table("a", "old").await.unwrap();
    assert!(matches!(write(2).await, Err(Error::NotFound(_))));
    let new = world.table("a", &[]).await;
    write(3).await.unwrap();
    assert_eq!((latest(&old).await, latest(&new).await), (vec![(1, 1)], vec![(3, 1)]));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_reads_goes_by_the_names_of_one_instant() {
    let world = World::new(1);
    world.table("a", &[&[(1, 1)]]).await;
    world.table("b", &[&[(2, 1)]]).await;
    let lake = world.lake();
    let [early, torn] = [(); 2].map(|()| lake.transaction(Isolation::default()));
    let (a, torn_a) = (early.table("a").await.unwrap(), torn.table("a").await.unwrap());
    for name in ["a", "b"] {
        world.lake().rename_table(name, &format!("old_{name}")).await.unwrap();
        world.table(name, &[&[(0, 2)]]).await;
    }
    assert_eq!(pairs(&a.scan(None, None).await.unwrap()).await, [(1, 1)]);
    let b = early.table("b").await.unwrap();
    assert_eq!(pairs(&b.scan(None, None).await.unwrap()).await, [(2, 1)]);
    assert!(matches!(early.table("old_a").await, Err(Error::NotFound(_))));

    torn.table("b").await.unwrap();
    let read = torn_a.view().await;
    assert!(matches!(read, Err(Error::Conflict { reason: Reason::ReadChanged, .. })), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn names_that_go_together_are_looked_up_together() {
    let world = World::new(1);
    let names = ["a", "b", "c", "d", "e"];
    for name in names {
        world.table(name, &[]).await;
    }
    let lake = world.lake();
    let open = async |names: &[&str]| {
        let (transaction, mut waits) = (lake.transaction(Isolation::default()), Vec::new());
        for name in names {
            let began = Instant::now();
            transaction.table(name).await?;
            waits.push(!began.elapsed().is_zero());
        }
        transaction.commit().await.map(|_| waits)
    };
    world.bucket.script(|_, _| Some(Fault::Stall(Duration::from_millis(20))));
    assert_eq!(open(&names).await.unwrap(), [true; 5]);
    assert_eq!(open(&names).await.unwrap(), [true, false, false, false, false]);

    open(&["a", "c"]).await.unwrap();
    assert_eq!(open(&["a", "c"]).await.unwrap(), [true, true], "its last guess was wrong");
}

#[test]
fn a_change_of_columns_that_has_only_just_returned_refuses_one_transaction_and_not_the_next() {
    let runs = on_each_seed(1..41, |seed| {
        simulate(async {
            let world = World::new(seed);
            let stale = world.table("a", &[&[(1, 10)]]).await;
            let profile = if seed % 2 == 0 { Profile::S3 } else { Profile::None };
            world.bucket.set(|faults| faults.profile = profile);
            reuse_kg(&world, "a").await;
            assert_refused_once(&stale).await;
            let transaction = stale.lake().transaction(Isolation::default());
            transaction.join(&stale)?.append(rows(&[(2, 20)])).await?;
            transaction.commit().await
        })
    });
    let refused = Vec::from_iter(runs.iter().filter(|(_, saved)| saved.is_err()));
    assert!(refused.is_empty(), "{refused:?}");
}

#[tokio::test(start_paused = true)]
async fn a_table_that_was_opened_first_fits_the_first_read_though_its_log_is_slow_or_refused() {
    for fault in [Fault::Stall(Duration::from_secs(3)), Fault::Rejected] {
        let world = World::new(1);
        let rivals = [world.table("a", &[&[(1, 1)]]).await, world.table("b", &[&[(2, 1)]]).await];
        let transaction = world.lake().transaction(Isolation::default());
        let a = transaction.table("a").await.unwrap();
        let b = transaction.table("b").await.unwrap();
        let home = rivals[1].id().to_string();
        world.bucket.script(move |_, key| key.contains(&home).then_some(fault));
        let first = a.view().await;
        world.bucket.script(|_, _| None);
        assert!(matches!(first, Ok(_) | Err(Error::Denied(_))), "{first:?}");
        assert_eq!(pairs(&a.scan(None, None).await.unwrap()).await, [(1, 1)]);

        sleep(Duration::from_secs(1)).await;
        for rival in &rivals {
            rival.append(rows(&[(3, 3)])).await.unwrap();
        }
        assert_eq!(pairs(&b.scan(None, None).await.unwrap()).await, [(2, 1)], "{fault:?}");
        transaction.commit().await.unwrap();
    }
}
