//! What a call that fails, or that others overtake, leaves of a place (R20).

use ledgerline::{Move, Offsets};
use ledgerline_bucket::testing::Verb;
use ledgerline_format::MOST_OFFSETS;
use ledgerline_format::subscriber::SubscriberEdit;

use super::named::{billing, is_outrun, one_more, place, save};
use super::places::{PAUSE, during, pausing, purged_after, tables};
use super::*;

fn by_name() -> SubscribeOptions {
    SubscribeOptions { name: Some("billing".to_owned()), ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_does_not_take_a_successors_output_for_its_own() {
    for call in 0..3 {
        let world = World::new(1);
        let ((table, a, _), lake) = (tables(&world).await, world.lake());
        let mut old = billing(&world, "t").await.unwrap();
        save(&lake, &[&one_more(&table, &mut old).await], &[&a]).await.unwrap();
        let slow = pausing(&world, Verb::Get, a.id().to_string(), PAUSE).table("t").await.unwrap();
        let succeed = async {
            table.unsubscribe("billing").await.unwrap();
            let mut successor = table.subscribe(by_name()).await.unwrap();
            save(&lake, &[&one_more(&table, &mut successor).await], &[&a]).await.unwrap();
        };
        match call {
            0 => during(slow.unsubscribe("billing"), succeed).await.unwrap(),
            1 => assert_eq!(during(slow.subscribers(), succeed).await.unwrap()["billing"], 2),
            _ => assert_eq!(during(slow.subscribe(by_name()), succeed).await.unwrap().version(), 2),
        }
        assert_eq!(place(&world).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_outlives_the_purge_of_an_output_that_never_took_its_commit() {
    let world = World::new(2);
    let (table, a) = (world.table("t", &[]).await, world.table("a", &[&[(7, 0)]]).await);
    let (lake, mut stage) = (world.lake(), billing(&world, "t").await.unwrap());
    one_more(&table, &mut stage).await.done().await.unwrap();
    let transaction = lake.transaction(Isolation::default());
    transaction.join(&a).unwrap().delete(sql("id = 7")).await.unwrap();
    one_more(&table, &mut stage).await.done_with(&transaction).unwrap();
    a.delete(sql("id = 7")).await.unwrap();
    assert!(matches!(transaction.commit().await, Err(Error::Conflict { .. })));
    lake.drop_table("a").await.unwrap();
    assert_eq!((purged_after(&lake, 63).await, place(&world).await), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_record_never_comes_to_name_an_output_that_is_purged() {
    for is_under_way in [false, true] {
        let world = World::new(3);
        let (table, lake) = (world.table("t", &[&[(1, 0)]]).await, world.lake());
        let options = TableOptions { retention: Duration::ZERO, ..Default::default() };
        let a = lake.create_table("a", &schema(), &options).await.unwrap();
        billing(&world, "t").await.unwrap();
        let slow = pausing(&world, Verb::Create, table.id().to_string(), PAUSE * 5);
        let mut stage = slow.table("t").await.unwrap().subscribe(by_name()).await.unwrap();
        let transaction = slow.transaction(Isolation::default());
        transaction.join(&a).unwrap().append(rows(&[(1, 0)])).await.unwrap();
        stage.next().await.unwrap().done_with(&transaction).unwrap();
        let commit = async {
            sleep(if is_under_way { Duration::ZERO } else { PAUSE * 5 }).await;
            transaction.commit().await.unwrap_err()
        };
        let purge = async {
            sleep(PAUSE / 4).await;
            lake.drop_table("a").await.unwrap();
            for _ in 0..4 {
                sleep(PAUSE).await;
                lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
            }
            assert!(lake.dropped().await.unwrap().is_empty());
        };
        let (error, ()) = tokio::join!(Box::pin(commit), Box::pin(purge));
        assert!(matches!(error, Error::NotFound(_)), "{error}");
        assert_eq!(place(&world).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_cannot_hold_a_place_does_not_become_its_output() {
    let world = World::new(4);
    let ((table, full, b), lake) = (tables(&world).await, world.lake());
    let moves = (1..MOST_OFFSETS).map(|it| (it.to_string(), Move { from: None, to: Some(0) }));
    let offsets = Offsets { writer: "feed".to_owned(), moves: moves.collect() };
    let transaction = lake.transaction(Isolation::default());
    transaction.join(&full).unwrap().move_offsets(offsets).await.unwrap();
    transaction.commit().await.unwrap();

    let mut stage = billing(&world, "t").await.unwrap();
    let changes = one_more(&table, &mut stage).await;
    assert!(matches!(save(&lake, &[&changes], &[&full]).await, Err(Error::InvalidInput(_))));
    changes.done().await.unwrap();
    save(&lake, &[&one_more(&table, &mut stage).await], &[&b]).await.unwrap();
    assert_eq!(place(&world).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_was_undone_is_not_the_end_of_a_table_that_is_purged_later() {
    let world = World::new(5);
    let (table, lake) = (world.table("t", &[&[(1, 10)]]).await, world.lake());
    let mut subscription = after(&table, 0).await.unwrap();
    lake.drop_table("t").await.unwrap();
    assert_eq!(subscription.next().await.unwrap().through(), 1);
    assert!(matches!(subscription.next().await, Err(Error::NotFound(_))));
    lake.undrop_table("t", None).await.unwrap().append(rows(&[(2, 20)])).await.unwrap();
    lake.drop_table("t").await.unwrap();
    assert_eq!(purged_after(&lake, 63).await, 1);
    assert!(matches!(subscription.next().await, Err(Error::Expired(_))));
}

/// The next changes of "t" and "u", whose places are at version 1. The first `outputs` have one.
async fn two_sources(world: &World, lake: &Lake, a: &Table, outputs: usize) -> Vec<Changes> {
    let mut next = Vec::new();
    for (index, name) in ["t", "u"].into_iter().enumerate() {
        let table = world.lake().table(name).await.unwrap();
        let first = one_more(&table, &mut billing(world, name).await.unwrap()).await;
        save(table.lake(), &[&first], (index < outputs).then_some(a).as_slice()).await.unwrap();
        let mut stage = lake.table(name).await.unwrap().subscribe(by_name()).await.unwrap();
        next.push(one_more(&table, &mut stage).await);
    }
    next
}

async fn twin_saves(world: &World, table: &str) {
    billing(world, table).await.unwrap().next().await.unwrap().done().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fenced_transaction_with_no_writes_saves_none_of_its_places() {
    for (outputs, (taken, other)) in (0..3).flat_map(|it| [(it, ("t", "u")), (it, ("u", "t"))]) {
        let world = World::new(6);
        let ((_, a, _), lake) = (tables(&world).await, world.lake());
        world.table("u", &[]).await;
        let next = two_sources(&world, &lake, &a, outputs).await;
        twin_saves(&world, taken).await;
        assert!(is_outrun(&save(&lake, &[&next[0], &next[1]], &[]).await));
        assert_eq!(billing(&world, other).await.unwrap().version(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_is_overtaken_midway_is_fenced_only_if_it_has_saved_nothing() {
    for (outputs, (taken, other)) in (0..3).flat_map(|it| [(it, ("t", "u")), (it, ("u", "t"))]) {
        let world = World::new(7);
        let ((t, a, _), u) = (tables(&world).await, world.table("u", &[]).await);
        let home = match taken {
            "t" if outputs == 0 => &t,
            "u" if outputs < 2 => &u,
            _ => &a,
        };
        let slow = pausing(&world, Verb::Create, home.id().to_string(), PAUSE);
        let next = two_sources(&world, &slow, &a, outputs).await;
        let saved =
            during(save(&slow, &[&next[0], &next[1]], &[]), twin_saves(&world, taken)).await;
        match billing(&world, other).await.unwrap().version() {
            1 => assert!(is_outrun(&saved)),
            _ => assert!(outputs < 2 && matches!(saved, Err(Error::Indeterminate(_)))),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_nobody_overtakes_saves_them_all_and_may_be_repeated() {
    for outputs in 0..3 {
        let world = World::new(8);
        let ((_, a, _), u) = (tables(&world).await, world.table("u", &[]).await);
        let next = two_sources(&world, u.lake(), &a, outputs).await;
        for _ in 0..2 {
            assert_eq!(save(u.lake(), &[&next[0], &next[1]], &[]).await, Ok(vec![]));
            assert_eq!((place(&world).await, u.subscribers().await.unwrap()["billing"]), (2, 2));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_revives_no_subscriber_that_was_ended_in_its_record_alone() {
    for (days, has_successor) in [(0, false), (0, true), (63, false), (63, true)] {
        let world = World::new(9);
        let ((table, a, _), lake) = (tables(&world).await, world.lake());
        let changes = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
        save(&lake, &[&changes], &[&a]).await.unwrap();
        let record = lake.logs().subscriber(table.id(), "billing").await.unwrap();
        let edit = SubscriberEdit::new("billing".to_owned(), record, None);
        lake.writer().record(table.id().into(), edit.into()).await.unwrap().unwrap();
        if has_successor {
            twin_saves(&world, "t").await;
        }
        for _ in 0..3 {
            vacuum_after(&table, days).await;
        }
        assert_eq!(lake.repair(false).await, Ok(Default::default()));
    }
}
