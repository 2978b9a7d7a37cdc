//! The upgrade of a whole lake, beside processes of a stand-in for an older release.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use ledgerline::{
    Definition, Error, Isolation, Lake, Options, Result, SubscribeOptions, Table, TableOptions,
    UpgradeOptions, UpgradeReport, VacuumOptions, Via,
};
use ledgerline_bucket::testing::{Fault, Faulty, Profile, Verb};
use ledgerline_bucket::{Bucket, Hedging};
use ledgerline_format::feature::UNDROP;
use ledgerline_format::subscriber::{Subscriber, SubscriberEdit};
use ledgerline_format::upgrade::Required;
use ledgerline_format::{Action, Floor, IdSet, LogId, codec, layout};
use ledgerline_kit::{Older, World};
use tokio::time::sleep;

use crate::{latest, rows, schema};

const DAY: Duration = Duration::from_hours(24);
const FULL: VacuumOptions = VacuumOptions { full: true, dry_run: false, trust_clock: false };

fn open(world: &World, bucket: Arc<dyn Bucket>) -> Lake {
    let options = Options { checkpoint_every: 4, hedge: false, ..Options::default() };
    Lake::new(bucket, world.env(), options)
}

fn new(world: &World) -> Lake {
    open(world, world.bucket())
}

fn older(world: &World) -> Lake {
    open(world, Arc::new(Older(world.bucket())))
}

async fn upgrade(lake: &Lake) -> Result<UpgradeReport> {
    lake.upgrade(UpgradeOptions::default(), |_, _| ()).await
}

async fn create(lake: &Lake, name: &str) -> Result<Table> {
    let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    lake.create_table(name, &schema(), &options).await
}

async fn transfer(lake: &Lake, id: i64) -> Result<()> {
    let transaction = lake.transaction(Isolation::default());
    for name in ["a", "b"] {
        transaction.join(&lake.table(name).await?)?.append(rows(&[(id, 0)])).await?;
    }
    transaction.commit().await.map(drop)
}

fn billing() -> SubscribeOptions {
    SubscribeOptions { after: Some(0), name: Some("billing".to_owned()), ..Default::default() }
}

/// Has `a` and `b` with expired versions, a pin and a subscriber, and `c`, which is dropped.
async fn old_lake(seed: u64) -> World {
    let world = World::new(Profile::default(), seed);
    let lake = older(&world);
    for name in ["a", "b", "c"] {
        let list = |next: &mut Definition| {
            next.reader_features.push(UNDROP.to_owned());
            Ok(())
        };
        create(&lake, name).await.unwrap().alter(list).await.unwrap();
    }
    let (a, c) = (lake.table("a").await.unwrap(), lake.table("c").await.unwrap());
    for id in 0..6 {
        a.overwrite(rows(&[(id, id)]), None).await.unwrap();
    }
    lake.snapshot(None, None).await.unwrap().pin("kept", DAY * 1000).await.unwrap();
    transfer(&lake, 10).await.unwrap();
    sleep(DAY * 70).await;
    a.subscribe(SubscribeOptions { after: None, ..billing() }).await.unwrap();
    c.append(rows(&[(3, 3)])).await.unwrap();
    lake.drop_table("c").await.unwrap();
    lake.close().await;
    world
}

async fn contents(lake: &Lake) -> Vec<(u64, Vec<(i64, i64)>)> {
    let mut contents = Vec::new();
    for table in lake.tables().await.unwrap() {
        contents.push((table.version().await.unwrap(), latest(&table).await));
    }
    contents
}

/// All but the probes, by which a process learns the time.
async fn objects(world: &World) -> BTreeMap<String, Bytes> {
    let mut objects = BTreeMap::<String, Bytes>::new();
    for folder in ["lake/", "tables/"] {
        for found in world.memory.list(folder, None).await.unwrap() {
            let object = world.memory.get(&found.key, None).await.unwrap().unwrap();
            objects.insert(found.key, object.bytes);
        }
    }
    objects.retain(|key, _| !key.contains("/probes/"));
    objects
}

async fn changed(world: &World, before: &BTreeMap<String, Bytes>) -> Vec<String> {
    let now = objects(world).await;
    let keys = before.keys().chain(now.keys());
    keys.filter(|key| before.get(*key) != now.get(*key)).cloned().collect()
}

fn names_the_command<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(Error::Unsupported(why)) if why.contains("`ledgerline upgrade`"))
}

fn is_too_new<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(Error::Unsupported(why)) if why.contains("format version"))
}

/// Has the write with this number, and all later requests, meet a fault. Gives how many writes were
/// sent. To stop at a read leaves what stopping at the next write does.
fn fail_from(bucket: &Faulty, first: u64, fault: Fault) -> Arc<AtomicU64> {
    let sent = Arc::new(AtomicU64::new(0));
    let count = sent.clone();
    bucket.script(move |verb, _| {
        count.fetch_add(u64::from(!matches!(verb, Verb::Get | Verb::List)), SeqCst);
        (count.load(SeqCst) > first).then_some(fault)
    });
    sent
}

#[tokio::test(start_paused = true)]
async fn an_older_lake_is_read_and_every_write_is_refused() {
    let world = old_lake(1).await;
    let (before, expected) = (objects(&world).await, contents(&older(&world)).await);
    for via in [Via::Auto, Via::Direct, Via::Inbox] {
        let lake = || Lake::new(world.bucket(), world.env(), Options { via, ..Options::default() });
        let a = async || lake().table("a").await.unwrap();
        let by_id = lake().table_by_id(a().await.id(), "a");
        assert!(names_the_command(by_id.append(rows(&[(9, 9)])).await));
        assert!(names_the_command(a().await.upsert(rows(&[(9, 9)])).await));
        assert!(names_the_command(a().await.restore(7).await));
        assert!(names_the_command(a().await.vacuum(FULL).await));
        assert!(names_the_command(a().await.unsubscribe("billing").await));
        assert!(names_the_command(transfer(&lake(), 9).await));
        assert!(names_the_command(create(&lake(), "d").await));
        assert!(names_the_command(lake().writer().reserve_table(DAY).await));
        assert!(names_the_command(lake().rename_table("a", "d").await));
        assert!(names_the_command(lake().drop_table("a").await));
        assert!(names_the_command(lake().undrop_table("c", None).await));
        assert!(names_the_command(lake().unpin("kept").await));
        assert!(names_the_command(lake().vacuum(FULL, |_, _| ()).await));
        assert!(names_the_command(lake().snapshot(None, None).await.unwrap().pin("p", DAY).await));
        // Only a write could rule out a commit that is dated before this time.
        let lately = Some(world.env().now() - DAY);
        assert!(names_the_command(lake().snapshot(None, lately).await));
        assert_eq!(contents(&lake()).await, expected);
        lake().verify(|_, _| ()).await.unwrap();
    }
    let options = UpgradeOptions { dry_run: true, take_over: false };
    assert_eq!(new(&world).upgrade(options, |_, _| ()).await.unwrap().tables, 3);
    assert_eq!(changed(&world, &before).await, [""; 0]);
    transfer(&older(&world), 11).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_lets_open_handles_write_and_shuts_out_older_ones() {
    let world = old_lake(2).await;
    let (waiting, warm) = (new(&world).table("a").await, older(&world).table("a").await);
    let (waiting, warm) = (waiting.unwrap(), warm.unwrap());
    assert!(names_the_command(waiting.append(rows(&[(20, 0)])).await));
    warm.append(rows(&[(21, 0)])).await.unwrap();
    let expected = contents(&new(&world)).await;

    let report = UpgradeReport { upgraded: true, tables: 3, ..UpgradeReport::default() };
    assert_eq!(upgrade(&new(&world)).await, Ok(report));
    assert!(warm.append(rows(&[(22, 0)])).await.is_err());
    assert!(is_too_new(older(&world).table("a").await));
    assert!(is_too_new(older(&world).vacuum(FULL, |_, _| ()).await));
    assert_eq!(contents(&new(&world)).await, expected);

    waiting.append(rows(&[(23, 0)])).await.unwrap();
    waiting.lake().close().await;
    let before = objects(&world).await;
    assert_eq!(upgrade(&new(&world)).await, Ok(UpgradeReport::default()));
    assert_eq!(changed(&world, &before).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_lake_is_born_upgraded() {
    let world = World::new(Profile::default(), 3);
    create(&new(&world), "a").await.unwrap();
    assert!(is_too_new(older(&world).table("a").await));
    assert!(is_too_new(create(&older(&world), "b").await));
    assert_eq!(upgrade(&new(&world)).await, Ok(UpgradeReport::default()));
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_that_gets_no_record_into_a_table_says_what_to_stop() {
    let world = old_lake(4).await;
    let (bucket, busy) = (world.bucket(), new(&world).table("b").await.unwrap().id());
    let log = format!("{busy}/log/");
    bucket.script(move |verb, key| {
        (!matches!(verb, Verb::Get | Verb::List) && key.contains(&log))
            .then_some(Fault::Stall(DAY * 100_000))
    });
    let failed = upgrade(&open(&world, bucket)).await;
    let advises = |why: &str| why.contains("older release") && why.contains("`ledgerline upgrade`");
    assert!(matches!(&failed, Err(Error::Unavailable(why)) if advises(why)), "{failed:?}");
    assert!(names_the_command(transfer(&new(&world), 30).await));
    assert_eq!(upgrade(&new(&world)).await.unwrap().tables, 1);
    transfer(&new(&world), 30).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_upgrade_is_whole_and_takes_one_round() {
    let (copy, world) = (World::new(Profile::default(), 5), old_lake(4).await);
    let (expected, before) = (contents(&new(&world)).await, objects(&world).await);
    let back_up = async || {
        new(&world)
            .backup_to(&open(&world, copy.bucket()), Default::default())?
            .run(&|_, _| ())
            .await
    };
    back_up().await.unwrap();
    assert_eq!(changed(&world, &before).await, [""; 0]);
    upgrade(&new(&world)).await.unwrap();
    let refused = back_up().await;
    assert!(matches!(&refused, Err(Error::AlreadyExists(why)) if why.contains("new place")));

    let backup = open(&world, copy.bucket());
    assert_eq!(contents(&backup).await, expected);
    assert!(names_the_command(transfer(&backup, 30).await));
    let take_over = UpgradeOptions { take_over: true, ..UpgradeOptions::default() };
    backup.upgrade(take_over, |_, _| ()).await.unwrap();
    transfer(&backup, 30).await.unwrap();
    backup.verify(|_, _| ()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_can_be_killed_at_any_request() {
    for request in 0.. {
        let world = old_lake(4).await;
        let (expected, bucket) = (contents(&new(&world)).await, world.bucket());
        let sent = fail_from(&bucket, request, Fault::Stall(DAY * 100_000));
        let killed = open(&world, bucket);
        let ended = tokio::time::timeout(Duration::from_secs(1), upgrade(&killed)).await;
        assert_eq!(contents(&new(&world)).await, expected);
        // The two releases never both get a transaction in.
        let by_new = transfer(&new(&world), 30).await;
        assert!(by_new.is_ok() || names_the_command(by_new.clone()), "{request}: {by_new:?}");
        let by_older = transfer(&older(&world), 31).await;
        assert!(by_new.is_err() || by_older.is_err(), "{request}");

        let lake = new(&world);
        upgrade(&lake).await.unwrap();
        for table in lake.tables().await.unwrap() {
            assert!(is_too_new(older(&world).table_by_id(table.id(), "it").version().await));
        }
        transfer(&lake, 32).await.unwrap();
        assert_eq!(latest(&lake.undrop_table("c", None).await.unwrap()).await, [(3, 3)]);
        lake.vacuum(FULL, |_, _| ()).await.unwrap();
        lake.verify(|_, _| ()).await.unwrap();
        if sent.load(SeqCst) <= request {
            return assert!(request > 10 && ended.is_ok_and(|it| it.is_ok()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_process_that_is_paused_across_the_upgrade_does_no_harm() {
    const PAUSE: Duration = Duration::from_secs(20);

    for is_cleaner in [true, false] {
        for request in 0.. {
            let world = old_lake(5).await;
            let bucket = world.bucket();
            let sent = fail_from(&bucket, request, Fault::Stall(PAUSE));
            let paused = open(&world, Arc::new(Older(bucket.clone())));
            let work = async {
                match is_cleaner {
                    true => paused.vacuum(FULL, |_, _| ()).await.map(drop),
                    false => transfer(&paused, 40).await,
                }
            };
            let meanwhile = async {
                sleep(PAUSE / 4).await;
                let (lake, was_paused) = (new(&world), sent.load(SeqCst) > request);
                upgrade(&lake).await.unwrap();
                lake.undrop_table("c", None).await.unwrap();
                let pinned = lake.pinned("kept", None).await.unwrap();
                let version = pinned.table("a").unwrap().version();
                lake.table("a").await.unwrap().restore(version).await.unwrap();
                bucket.script(|_, _| None);
                (was_paused, contents(&lake).await)
            };
            let (outcome, (was_paused, expected)) = tokio::join!(work, meanwhile);
            paused.close().await;
            let lake = new(&world);
            assert_eq!(contents(&lake).await, expected, "{request}");
            lake.verify(|_, _| ()).await.unwrap();
            if !is_cleaner {
                let is_saved = latest(&lake.table("b").await.unwrap()).await.contains(&(40, 0));
                let is_unknown = matches!(outcome, Err(Error::CommitUnknown(_)));
                assert!(is_unknown || is_saved == outcome.is_ok(), "{request}: {outcome:?}");
            }
            if !was_paused {
                assert!(request > 3);
                break;
            }
        }
    }
}

/// Release 0.1.0 purges a dropped table that it takes for damaged, and writes no record first.
#[tokio::test(start_paused = true)]
async fn a_purge_that_was_decided_before_the_upgrade_cannot_go_on() {
    let world = old_lake(6).await;
    let (paused, dropped) = (older(&world), new(&world).dropped().await.unwrap()[0].id);
    let (log, objects) = (paused.logs().log(dropped), paused.logs().objects());
    let known = log.refresh().await.unwrap().floors;
    upgrade(&new(&world)).await.unwrap();
    let back = new(&world).undrop_table("c", None).await.unwrap();

    objects
        .put(&layout::kept(log.id()), codec::encode(&IdSet::new()), Hedging::Idle)
        .await
        .unwrap();
    let gone = codec::encode(&Floor::Gone);
    objects.create(&layout::floor(log.id(), known.count), gone).await.unwrap();
    assert!(is_too_new(log.floors(known, Hedging::Normal).await));
    assert_eq!(latest(&back).await, [(3, 3)]);
    new(&world).verify(|_, _| ()).await.unwrap();
}

/// Release 0.2.0 neither claimed an output before its first commit there, nor copied places at a drop.
#[tokio::test(start_paused = true)]
async fn a_place_that_an_older_release_left_outlives_its_output() {
    for is_damaged in [false, true] {
        let world = old_lake(7).await;
        let old = older(&world);
        let (a, b) = (old.table("a").await.unwrap(), old.table("b").await.unwrap());
        let from = old.logs().subscriber(a.id(), "billing").await.unwrap();
        let to = from.map(|it| Subscriber { output: Some(b.id()), ..it });
        let edit = SubscriberEdit::new("billing".to_owned(), from, to);
        old.writer().record(a.id().into(), edit.into()).await.unwrap().unwrap();
        old.unpin("kept").await.unwrap();
        old.writer().drop_table("b").await.unwrap();
        old.close().await;

        upgrade(&new(&world)).await.unwrap();
        if is_damaged {
            let end = new(&world).logs().log(b.id()).refresh().await.unwrap().state.position;
            world.memory.put(&layout::segment(b.id().into(), end), "x".into()).await.unwrap();
        }
        sleep(DAY * 63).await;
        // Until a damaged table is purged, the lake log cannot be trimmed.
        assert_eq!(new(&world).vacuum(FULL, |_, _| ()).await.is_err(), is_damaged);
        assert!(
            new(&world).logs().lake().refresh().await.unwrap().state.catalog.dropped.is_empty()
        );
        let a = new(&world).table("a").await.unwrap();
        let saved = a.append(rows(&[(50, 0)])).await.unwrap();
        let mut resumed = a.subscribe(SubscribeOptions { after: None, ..billing() }).await.unwrap();
        assert_eq!(resumed.next().await.unwrap().through(), saved.version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_with_no_feature_can_be_brought_back_if_it_was_dropped_after_the_upgrade() {
    let world = World::new(Profile::default(), 11);
    let lake = older(&world);
    for name in ["before", "after"] {
        create(&lake, name).await.unwrap().append(rows(&[(1, 1)])).await.unwrap();
    }
    lake.drop_table("before").await.unwrap();
    let lake = new(&world);
    upgrade(&lake).await.unwrap();
    lake.drop_table("after").await.unwrap();
    assert!(matches!(lake.undrop_table("before", None).await, Err(Error::Unsupported(_))));
    assert_eq!(latest(&lake.undrop_table("after", None).await.unwrap()).await, [(1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_holds_up_no_upgrade() {
    let world = old_lake(8).await;
    let b = older(&world).table("b").await.unwrap();
    let end = b.lake().logs().log(b.id()).refresh().await.unwrap().state.position;
    let key = layout::segment(b.id().into(), end);
    let sound = world.memory.get(&key, None).await.unwrap().unwrap().bytes;
    world.memory.put(&key, "x".into()).await.unwrap();
    assert_eq!(upgrade(&new(&world)).await.unwrap().damaged, ["b"]);

    world.memory.put(&key, sound).await.unwrap();
    assert!(is_too_new(older(&world).table_by_id(b.id(), "b").version().await));
    transfer(&new(&world), 60).await.unwrap();
    new(&world).verify(|_, _| ()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upgraded_lake_takes_no_more_requests_than_it_did() {
    let mut counts = Vec::new();
    for is_upgraded in [false, true] {
        let world = World::new(Profile::default(), 9);
        let first = if is_upgraded { older(&world) } else { new(&world) };
        let id = create(&first, "a").await.unwrap().id();
        if is_upgraded {
            upgrade(&new(&world)).await.unwrap();
        } else {
            // The upgrade's records.
            for log in [LogId::Lake, id.into(), LogId::Lake] {
                first.writer().record(log, Action::Nothing).await.unwrap().unwrap();
            }
        }
        sleep(DAY).await;
        world.take_counts();
        let a = new(&world).table("a").await.unwrap();
        for id in 0..2 {
            a.append(rows(&[(id, 0)])).await.unwrap();
            counts.push(world.take_counts());
            latest(&a).await;
            counts.push(world.take_counts());
        }
        latest(&new(&world).table("a").await.unwrap()).await;
        counts.push(world.take_counts());
    }
    let requests = counts.iter().map(|it| [it.gets, it.creates, it.puts, it.deletes, it.lists]);
    let counts = Vec::from_iter(requests);
    let (born, upgraded) = counts.split_at(counts.len() / 2);
    assert_eq!(born, upgraded);
}

#[tokio::test(start_paused = true)]
async fn a_lake_can_take_up_a_feature_with_no_upgrade() {
    for is_for_readers in [false, true] {
        let world = World::new(Profile::default(), 10);
        let lake = new(&world);
        create(&lake, "a").await.unwrap();
        let mut required = Required::default();
        let Required { reader_features, writer_features } = &mut required;
        (if is_for_readers { reader_features } else { writer_features }).insert("holograms".into());
        // This process lacks the feature too, so it may not get to hear that its record is saved.
        drop(lake.writer().record(LogId::Lake, Action::Require(required)).await);
        let is_refused =
            |it| matches!(it, Err(Error::Unsupported(why)) if why.contains("holograms"));
        assert_eq!(is_refused(new(&world).tables().await.map(drop)), is_for_readers);
        assert!(is_refused(create(&new(&world), "b").await.map(drop)));
        assert!(is_refused(new(&world).vacuum(FULL, |_, _| ()).await.map(drop)));
    }
}
