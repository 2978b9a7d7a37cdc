//! A place is one fact, whoever moves it and whatever becomes of the tables that hold it (R20).

use ledgerline::Token;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::Action;
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit, WRITER};

use super::named::{billing, is_outrun, one_more, place, save};
use super::*;

pub const PAUSE: Duration = Duration::from_secs(4);

/// The table "t", and the outputs "a" and "b".
pub async fn tables(world: &World) -> (Table, Table, Table) {
    (world.table("t", &[]).await, world.table("a", &[]).await, world.table("b", &[]).await)
}

/// A process whose claims of positions in a table's log are all held up until `PAUSE` from now.
pub fn paused_at(world: &World, table: &Table) -> Lake {
    pausing(world, Verb::Create, format!("{}/log/", table.id()), PAUSE)
}

/// A process whose requests of one kind, for keys with this part, are held up until `pause` from now.
pub fn pausing(world: &World, paused: Verb, part: String, pause: Duration) -> Lake {
    let bucket = Faulty::new(world.bucket.clone(), world.env.clone(), Faults::default());
    let until = tokio::time::Instant::now() + pause;
    bucket.script(move |verb, key| {
        let left = until.checked_duration_since(tokio::time::Instant::now());
        left.filter(|_| verb == paused && key.contains(&part)).map(Fault::Stall)
    });
    Lake::new(bucket, world.env.clone(), Options { hedge: false, ..Options::default() })
}

/// Runs `meanwhile` once `paused` has got as far as it can.
pub async fn during<T>(paused: impl Future<Output = T>, meanwhile: impl Future<Output = ()>) -> T {
    let meanwhile = async {
        sleep(PAUSE / 4).await;
        timeout(PAUSE / 2, Box::pin(meanwhile)).await.unwrap();
    };
    tokio::join!(Box::pin(paused), meanwhile).0
}

pub async fn purged_after(lake: &Lake, days: u32) -> u64 {
    lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    sleep(DAY * days).await;
    lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap().tables_purged
}

#[tokio::test(start_paused = true)]
async fn a_repeat_of_a_shorter_batch_does_not_move_the_place() {
    let world = World::new(1);
    let (table, a, _) = tables(&world).await;
    let token = Token { name: "w".to_owned(), epoch: 0, sequence: 0 };
    let short = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
    table.append(rows(&[(0, 0)])).await.unwrap();
    let long = billing(&world, "t").await.unwrap().next().await.unwrap();
    let (slow, once) = (paused_at(&world, &a), a.once(token));
    let first = async { drop(save(a.lake(), &[&short], &[&once]).await.unwrap()) };
    assert!(is_outrun(&during(save(&slow, &[&long], &[&once]), first).await));
    assert_eq!((place(&world).await, latest(&a).await), (1, vec![(1, 0)]));
}

#[tokio::test(start_paused = true)]
async fn each_way_of_saving_fences_each_other() {
    for ways in (0..4).flat_map(|first| (0..4).map(move |second| [first, second])) {
        let world = World::new(2);
        let ((table, a, b), lake) = (tables(&world).await, world.lake());
        let mut first = billing(&world, "t").await.unwrap();
        save(&lake, &[&one_more(&table, &mut first).await], &[&a]).await.unwrap();
        let mut second = billing(&world, "t").await.unwrap();
        let by = async |way, changes: Changes| match way {
            0 => changes.done().await,
            1 => save(&lake, &[&changes], &[]).await.map(drop),
            2 => save(&lake, &[&changes], &[&a]).await.map(drop),
            _ => save(&lake, &[&changes], &[&b]).await.map(drop),
        };
        by(ways[0], one_more(&table, &mut first).await).await.unwrap();
        assert!(is_outrun(&by(ways[1], second.next().await.unwrap()).await), "{ways:?}");
        assert_eq!(place(&world).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_under_way_does_not_outlast_an_unsubscribe() {
    for (has_saved, shares_output) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = World::new(3);
        let ((table, a, b), lake) = (tables(&world).await, world.lake());
        let mut old = billing(&world, "t").await.unwrap();
        if has_saved {
            save(&lake, &[&one_more(&table, &mut old).await], &[&a]).await.unwrap();
        }
        let changes = one_more(&table, &mut old).await;
        let succeed = async {
            table.unsubscribe("billing").await.unwrap();
            let (after, name) = (Some(changes.after()), Some("billing".to_owned()));
            let successor = table.subscribe(SubscribeOptions { after, name, old_rows: false });
            let same = successor.await.unwrap().next().await.unwrap();
            save(&lake, &[&same], &[if shares_output { &a } else { &b }]).await.unwrap();
        };
        assert!(is_outrun(
            &during(save(&paused_at(&world, &a), &[&changes], &[&a]), succeed).await
        ));
        assert_eq!(place(&world).await, changes.through());
        assert_eq!(latest(&a).await.len() + latest(&b).await.len(), 1 + usize::from(has_saved));
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_under_way_does_not_outlast_a_drop_that_is_undone() {
    for has_saved in [false, true] {
        let world = World::new(4);
        let ((table, a, b), lake) = (tables(&world).await, world.lake());
        let mut old = billing(&world, "t").await.unwrap();
        if has_saved {
            save(&lake, &[&one_more(&table, &mut old).await], &[&a]).await.unwrap();
        }
        let changes = one_more(&table, &mut old).await;
        let move_on = async {
            lake.drop_table("a").await.unwrap();
            let same = billing(&world, "t").await.unwrap().next().await.unwrap();
            save(&lake, &[&same], &[&b]).await.unwrap();
            lake.undrop_table("a", None).await.unwrap();
        };
        during(save(&paused_at(&world, &a), &[&changes], &[&a]), move_on).await.unwrap_err();
        assert!(is_outrun(&save(&lake, &[&changes], &[&a]).await));
        assert_eq!((latest(&a).await.len(), latest(&b).await.len()), (has_saved.into(), 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_does_not_leave_an_output_that_has_come_back_into_use() {
    let world = World::new(5);
    let ((table, a, b), lake) = (tables(&world).await, world.lake());
    let mut staying = billing(&world, "t").await.unwrap();
    save(&lake, &[&one_more(&table, &mut staying).await], &[&a]).await.unwrap();
    let changes = one_more(&table, &mut staying).await;
    lake.drop_table("a").await.unwrap();
    let options = SubscribeOptions { name: Some("billing".to_owned()), ..Default::default() };
    let slow = paused_at(&world, &table).table("t").await.unwrap();
    let same = slow.subscribe(options).await.unwrap().next().await.unwrap();
    let stay = async {
        lake.undrop_table("a", None).await.unwrap();
        save(&lake, &[&changes], &[&a]).await.unwrap();
    };
    assert!(is_outrun(&during(save(slow.lake(), &[&same], &[&b]), stay).await));
    assert_eq!((place(&world).await, latest(&b).await), (2, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_lone_process_goes_back_and_forth_between_outputs() {
    let world = World::new(6);
    let ((table, a, b), lake) = (tables(&world).await, world.lake());
    let mut only = billing(&world, "t").await.unwrap();
    for (output, other) in [(&a, "b"), (&b, "a"), (&a, "b")] {
        lake.drop_table(other).await.unwrap();
        save(&lake, &[&one_more(&table, &mut only).await], &[output]).await.unwrap();
        lake.undrop_table(other, None).await.unwrap();
    }
    lake.drop_table("a").await.unwrap();
    one_more(&table, &mut only).await.done().await.unwrap();
    assert_eq!((purged_after(&lake, 63).await, place(&world).await), (1, 4));
}

#[tokio::test(start_paused = true)]
async fn a_twin_is_fenced_after_the_output_is_purged() {
    let world = World::new(7);
    let ((table, a, b), lake) = (tables(&world).await, world.lake());
    let mut first = billing(&world, "t").await.unwrap();
    save(&lake, &[&one_more(&table, &mut first).await], &[&a]).await.unwrap();
    let stale = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
    save(&lake, &[&first.next().await.unwrap()], &[&a, &b]).await.unwrap();
    lake.drop_table("a").await.unwrap();
    assert_eq!(purged_after(&lake, 63).await, 1);
    assert!(is_outrun(&save(&lake, &[&stale], &[&b]).await));
    assert_eq!((place(&world).await, latest(&b).await), (2, vec![(2, 0)]));
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_a_place_and_never_passes_for_the_end_of_the_changes() {
    let world = World::new(8);
    let (table, lake) = (world.table("t", &[]).await, world.lake());
    let mut named = billing(&world, "t").await.unwrap();
    let mut late = billing(&world, "t").await.unwrap();
    table.append(rows(&[(1, 10)])).await.unwrap();
    let unread = billing(&world, "t").await.unwrap().next().await.unwrap();
    compact(&table).await.unwrap();
    lake.drop_table("t").await.unwrap();
    assert_eq!(purged_after(&lake, 63).await, 0);
    let changes = named.next().await.unwrap();
    assert_eq!(shown(&changes).await, ["1 insert 1 10"]);
    changes.done().await.unwrap();
    let report = lake.vacuum(VacuumOptions::default(), |_, _| ()).await.unwrap();
    assert_eq!(report.tables_purged, 1);
    assert!(matches!(named.next().await, Err(Error::NotFound(_))));
    assert!(matches!(late.next().await, Err(Error::Expired(_))));
    assert!(matches!(unread.collect().await, Err(Error::Expired(_))));
}

#[tokio::test(start_paused = true)]
async fn a_subscription_goes_on_once_a_drop_is_undone() {
    let world = World::new(9);
    let (table, lake) = (world.table("t", &[]).await, world.lake());
    let mut subscription = billing(&world, "t").await.unwrap();
    table.append(rows(&[(1, 10)])).await.unwrap();
    lake.drop_table("t").await.unwrap();
    assert_eq!(shown(&subscription.next().await.unwrap()).await, ["1 insert 1 10"]);
    lake.undrop_table("t", None).await.unwrap().append(rows(&[(2, 20)])).await.unwrap();
    assert_eq!(shown(&subscription.next().await.unwrap()).await, ["4 insert 2 20"]);
}

#[tokio::test(start_paused = true)]
async fn of_a_new_name_and_a_vacuum_that_would_pass_it_one_is_refused() {
    for is_vacuum_slow in [true, false] {
        let world = World::new(10);
        let table = world.table("t", &[&[(1, 10)], &[(2, 20)]]).await;
        sleep(DAY * 63).await;
        let slow = paused_at(&world, &table).table("t").await.unwrap();
        let vacuum = async |it: &Table| {
            it.vacuum(VacuumOptions::default()).await.unwrap();
        };
        let name = Some("billing".to_owned());
        let options = SubscribeOptions { after: Some(0), name, old_rows: false };
        if is_vacuum_slow {
            during(vacuum(&slow), async { drop(table.subscribe(options).await.unwrap()) }).await;
            let changes = billing(&world, "t").await.unwrap().next().await.unwrap();
            assert_eq!(shown(&changes).await.len(), 2);
        } else {
            let refused = during(slow.subscribe(options), vacuum(&table)).await;
            assert!(matches!(refused, Err(Error::Expired(_))));
            assert!(table.subscribers().await.unwrap().is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_that_names_only_a_version_goes_on() {
    let world = World::new(11);
    let ((table, a, _), lake) = (tables(&world).await, world.lake());
    table.append(rows(&[(0, 0)])).await.unwrap();
    let (output, time, seen, follows) = (Some(a.id()), None, None, None);
    let to = Some(Subscriber {
        id: 7,
        version: 0,
        time,
        output,
        seen,
        follows,
        untold: None,
        at_drop: None,
    });
    let edit = Box::new(SubscriberEdit::new("billing".to_owned(), None, to));
    lake.writer().record(table.id().into(), Action::Subscriber(edit)).await.unwrap().unwrap();
    let source = format!("{}/billing/0000000000000007", table.id());
    let moves = [(source.clone(), ledgerline::Move { from: None, to: Some(1) })].into();
    let transaction = lake.transaction(Isolation::default());
    let offsets = ledgerline::Offsets { writer: WRITER.to_owned(), moves };
    transaction.join(&a).unwrap().move_offsets(offsets).await.unwrap();
    transaction.commit().await.unwrap();

    let changes = one_more(&table, &mut billing(&world, "t").await.unwrap()).await;
    save(&lake, &[&changes], &[&a]).await.unwrap();
    assert_eq!((changes.after(), a.offsets(WRITER).await.unwrap()[&source]), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn a_process_is_fenced_by_a_release_that_edits_only_the_record() {
    for is_removed in [false, true] {
        let world = World::new(12);
        let ((table, a, _), lake) = (tables(&world).await, world.lake());
        let mut stage = billing(&world, "t").await.unwrap();
        for _ in 0..3 {
            save(&lake, &[&one_more(&table, &mut stage).await], &[&a]).await.unwrap();
        }
        let changes = one_more(&table, &mut stage).await;
        let record = lake.logs().subscriber(table.id(), "billing").await.unwrap().unwrap();
        let from = Subscriber { time: None, seen: None, follows: None, ..record };
        let to = (!is_removed).then_some(Subscriber { version: 4, ..from });
        let edit = Box::new(SubscriberEdit::new("billing".to_owned(), Some(from), to));
        lake.writer().record(table.id().into(), Action::Subscriber(edit)).await.unwrap().unwrap();
        assert!(is_outrun(&save(&lake, &[&changes], &[&a]).await));
    }
}
