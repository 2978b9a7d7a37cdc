//! Named subscribers, and their places (R20).

use std::collections::BTreeMap;

use ledgerline::{Reason, Token};

use super::*;

/// The subscriber "billing" of a table, in a new process.
pub async fn billing(world: &World, table: &str) -> Result<Subscription> {
    let (after, name) = (Some(0), Some("billing".to_owned()));
    let table = world.lake().table(table).await?;
    table.subscribe(SubscribeOptions { after, name, old_rows: false }).await
}

pub async fn place(world: &World) -> u64 {
    billing(world, "t").await.unwrap().version()
}

/// Writes a row to each output, and has that save the places after these changes.
pub async fn save(lake: &Lake, changes: &[&Changes], outputs: &[&Table]) -> Result<Vec<String>> {
    let transaction = lake.transaction(Isolation::default());
    changes.iter().try_for_each(|changes| changes.done_with(&transaction))?;
    for output in outputs {
        transaction.join(output)?.append(rows(&[(changes[0].through() as i64, 0)])).await?;
    }
    Ok(transaction.commit().await?.into_keys().collect())
}

/// Commits a row, and gives the changes that the subscription then has.
pub async fn one_more(table: &Table, subscription: &mut Subscription) -> Changes {
    table.append(rows(&[(0, 0)])).await.unwrap();
    subscription.next().await.unwrap()
}

pub fn is_outrun<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Conflict { reason: Reason::Sequence, .. }))
}

#[tokio::test(start_paused = true)]
async fn a_name_goes_on_from_where_it_was_done_and_that_makes_no_version() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let changes = billing(&world, "t").await.unwrap().next().await.unwrap();
    assert_eq!(place(&world).await, 0);
    for _ in 0..2 {
        changes.done().await.unwrap();
    }
    assert_eq!((place(&world).await, table.version().await), (1, Ok(1)));
    assert_eq!(table.subscribers().await, Ok(BTreeMap::from([("billing".to_owned(), 1)])));

    table.unsubscribe("billing").await.unwrap();
    assert!(matches!(table.unsubscribe("billing").await, Err(Error::NotFound(_))));
    assert_eq!(place(&world).await, 0);
    let unnamed = after(&table, 0).await.unwrap().next().await.unwrap();
    assert!(matches!(unnamed.done().await, Err(Error::InvalidInput(_))));
}

#[tokio::test(start_paused = true)]
async fn of_two_processes_only_one_saves_the_output_of_some_changes() {
    let world = World::new(2);
    let (table, lake) = (world.table("t", &[&[(1, 10)]]).await, world.lake());
    let (a, b) = (world.table("a", &[]).await, world.table("b", &[]).await);
    let (mut first, mut second) =
        (billing(&world, "t").await.unwrap(), billing(&world, "t").await.unwrap());
    let (short, long) = (first.next().await.unwrap(), one_more(&table, &mut second).await);

    let aborted = lake.transaction(Isolation::default());
    short.done_with(&aborted).unwrap();
    aborted.abort().await;
    assert!(matches!(short.done_with(&aborted), Err(Error::InvalidInput(_))));
    assert!(aborted.commit().await.is_err());
    assert_eq!(place(&world).await, 0);

    save(&lake, &[&short], &[&a]).await.unwrap();
    for (changes, output) in [(&long, &b), (&long, &a), (&short, &a)] {
        assert!(is_outrun(&save(&lake, &[changes], &[output]).await));
    }
    assert_eq!(save(&lake, &[&first.next().await.unwrap()], &[&b]).await.unwrap(), ["b"]);
    assert_eq!((latest(&a).await, latest(&b).await), (vec![(1, 0)], vec![(2, 0)]));
    assert_eq!((place(&world).await, table.version().await), (2, Ok(2)));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_with_no_writes_saves_the_place_and_a_repeated_batch_does_not() {
    let world = World::new(3);
    let (table, output) = (world.table("t", &[]).await, world.table("a", &[]).await);
    let (lake, mut subscription) = (world.lake(), billing(&world, "t").await.unwrap());
    save(&lake, &[&one_more(&table, &mut subscription).await], &[]).await.unwrap();
    assert_eq!(place(&world).await, 1);

    let once = output.once(Token { name: "w".to_owned(), epoch: 0, sequence: 2 });
    once.append(rows(&[(2, 0)])).await.unwrap();
    let repeated = one_more(&table, &mut subscription).await;
    assert!(is_outrun(&save(&lake, &[&repeated], &[&once]).await));
    assert_eq!(place(&world).await, 1);
    repeated.done().await.unwrap();
    assert_eq!(place(&world).await, 2);
    save(&lake, &[&one_more(&table, &mut subscription).await], &[&output]).await.unwrap();
    one_more(&table, &mut subscription).await.done().await.unwrap();
    assert_eq!((place(&world).await, latest(&output).await), (4, vec![(2, 0), (3, 0)]));
}

#[tokio::test(start_paused = true)]
async fn one_transaction_saves_places_in_several_tables() {
    let world = World::new(4);
    world.table("t", &[&[(1, 10)]]).await;
    world.table("u", &[&[(1, 10)], &[(2, 20)]]).await;
    let output = world.table("a", &[]).await;
    let next = async |name| billing(&world, name).await.unwrap().next().await.unwrap();
    for _ in 0..2 {
        save(&world.lake(), &[&next("t").await, &next("u").await], &[&output]).await.unwrap();
        assert_eq!((place(&world).await, billing(&world, "u").await.unwrap().version()), (1, 2));
        // An offset and a date for each, and nothing of those that had the names before.
        assert_eq!(output.offsets("ledgerline.subscribers").await.unwrap().len(), 4);
        for name in ["t", "u"] {
            world.lake().table(name).await.unwrap().unsubscribe("billing").await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_outlives_the_drop_and_the_purge_of_its_output() {
    let world = World::new(5);
    let (table, lake) = (world.table("t", &[]).await, world.lake());
    for (name, version) in [("a", 1), ("b", 2)] {
        let changes = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
        save(&lake, &[&changes], &[&world.table(name, &[]).await]).await.unwrap();
        lake.drop_table(name).await.unwrap();
        assert_eq!(place(&world).await, version);
    }
    for _ in 0..2 {
        sleep(DAY * 64).await;
        lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    }
    assert!(lake.dropped().await.unwrap().is_empty());
    assert_eq!(place(&world).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_place_holds_back_expiry_for_a_week() {
    let world = World::new(6);
    let (table, output) = (world.table("t", &[]).await, world.table("a", &[]).await);
    let changes = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
    save(&world.lake(), &[&changes], &[&output]).await.unwrap();
    for kg in 1..9 {
        table.overwrite(rows(&[(0, kg)]), None).await.unwrap();
    }
    vacuum_after(&table, 62 + 6).await;
    assert!(matches!(after(&table, 0).await, Err(Error::Expired(_))));
    let changes = billing(&world, "t").await.unwrap().next().await.unwrap();
    assert_eq!(shown(&changes).await.len(), 16);

    vacuum_after(&table, 2).await;
    let error = billing(&world, "t").await.unwrap_err();
    assert!(matches!(&error, Error::Expired(why) if why.contains("billing")), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_place_moves_past_a_compaction_only_once_all_before_it_is_done() {
    let world = World::new(8);
    let table = world.table("t", &[]).await;
    let mut subscription = billing(&world, "t").await.unwrap();
    let changes = one_more(&table, &mut subscription).await;
    compact(&table).await.unwrap();
    for expected in [0, 2] {
        assert!(is_quiet(&mut subscription).await);
        assert_eq!(place(&world).await, expected);
        changes.done().await.unwrap();
    }
}
