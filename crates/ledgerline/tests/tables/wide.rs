//! Transactions over as many tables as are allowed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline::{Error, Isolation};
use ledgerline_bucket::testing::Profile;

use super::*;

const MOST_TABLES: usize = 100;

async fn tables(world: &World, count: usize) -> Vec<String> {
    let names = Vec::from_iter((0..count).map(|number| format!("t{number}")));
    join_all(names.iter().map(|name| world.table(name, &[&[(0, 0)]]))).await;
    names
}

/// Adds one to the row of each table.
async fn count_up(lake: &Lake, names: &[String]) -> Result<()> {
    let tx = lake.transaction(Isolation::default());
    let update =
        async |name: &String| tx.table(name).await?.update(set("kg", "kg + 1"), None).await;
    try_join_all(names.iter().map(update)).await?;
    assert_eq!(tx.commit().await?.len(), names.len());
    Ok(())
}

/// The different contents that the tables have in one snapshot.
async fn contents(lake: &Lake) -> BTreeSet<Vec<(i64, i64)>> {
    let snapshot = lake.snapshot(None, None).await.unwrap();
    let read = async |view: &TableView| pairs(&view.scan(None, None).unwrap()).await;
    BTreeSet::from_iter(join_all(snapshot.tables().values().map(read)).await)
}

#[tokio::test(start_paused = true)]
async fn racing_transactions_are_in_all_of_a_hundred_tables_or_in_none() {
    let world = World::new(1);
    let names = tables(&world, MOST_TABLES).await;
    world.bucket.set(|faults| (faults.profile, faults.lost_replies) = (Profile::S3, 0.02));

    let write = async |lake: Lake| {
        for conflicts in 0.. {
            match count_up(&lake, &names).await {
                Ok(()) => return conflicts,
                Err(Error::Conflict { .. }) => assert!(conflicts < 50, "nobody gets through"),
                Err(error) => panic!("{error}"),
            }
        }
        unreachable!()
    };
    let watch = async {
        let (lake, mut seen) = (world.lake(), BTreeSet::new());
        while !seen.contains(&vec![(0, 3)]) {
            let found = contents(&lake).await;
            assert_eq!(found.len(), 1, "{found:?}");
            seen.extend(found);
        }
        seen
    };
    let race = async { futures::join!(join_all((0..3).map(|_| write(world.lake()))), watch) };
    let (conflicts, seen) = tokio::time::timeout(Duration::from_mins(10), race).await.unwrap();
    assert!(conflicts.iter().sum::<u32>() > 0 && seen.len() > 1, "{conflicts:?} {seen:?}");
    assert_eq!(contents(&world.lake()).await, [vec![(0, 3)]].into());
    world.lake().verify(|_, _| ()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_table_more_is_refused_and_changes_nothing() {
    let world = World::new(2);
    let names = tables(&world, MOST_TABLES + 1).await;
    let refused = count_up(&world.lake(), &names).await;
    assert!(matches!(refused, Err(Error::InvalidInput(_))), "{refused:?}");
    assert_eq!(contents(&world.lake()).await, [vec![(0, 0)]].into());
}
