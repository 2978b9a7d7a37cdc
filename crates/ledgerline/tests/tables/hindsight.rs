//! Readers get superseded rows by id, from the resolves after their version.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use ledgerline::{BackupOptions, CompactOptions, Error, Split, VacuumOptions, Version};
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::{Bounds, ByKey, KEYS_PER_OBJECT, KeyHashes, LEASE};
use ledgerline_keys::Sizes;
use ledgerline_kit::{World, on_each_seed, simulate};
use ledgerline_maintain::{KeyRoom, Maintainer};
use ledgerline_manifest::Shape;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::*;

mod shards;

const SECOND: Duration = Duration::from_secs(1);
const KEYS: i64 = 200;

type Contents = BTreeMap<i64, i64>;

/// A process to which even a small table is large, and the way to the bucket that it alone takes.
fn process(world: &World) -> (Lake, Arc<Faulty>) {
    let (bucket, network) = (world.bucket(), Some(world.wires.clone() as _));
    let (index_sizes, manifest_shape, cache) = (Sizes::TINY, Shape::TINY, None);
    let options = Options { index_sizes, manifest_shape, network, cache, ..Options::default() };
    (Lake::new(bucket.clone(), world.env(), options), bucket)
}

fn maintainer(world: &World) -> (JoinHandle<()>, Arc<Faulty>) {
    maintainer_with(world, KeyRoom::default())
}

fn maintainer_with(world: &World, room: KeyRoom) -> (JoinHandle<()>, Arc<Faulty>) {
    let (lake, bucket) = process(world);
    let maintainer = Maintainer::new(&lake).with_room(room);
    (tokio::spawn(async move { drop(maintainer.run(pending()).await) }), bucket)
}

/// Its files are objects of their own, so that a read of one shows.
async fn loaded(world: &World, retention: Duration) -> (Table, Contents) {
    let (key, properties) = (vec!["id".into()], [("carry-files".into(), "false".into())].into());
    let options =
        TableOptions { key, properties, retention, grace: retention, ..Default::default() };
    let table = process(world).0.create_table("t", &schema(), &options).await.unwrap();
    let all = Contents::from_iter((0..KEYS).map(|id| (id, 0)));
    for file in listed(&all).chunks(20) {
        table.append(rows(file)).await.unwrap();
    }
    (table, all)
}

fn listed(all: &Contents) -> Vec<(i64, i64)> {
    Vec::from_iter(all.clone())
}

/// Upserts or deletes a few keys, some of them hot.
async fn change(table: &Table, dice: &mut SmallRng, all: &mut Contents) -> Version {
    let kg = dice.random_range(1..1000);
    let new = Contents::from_iter([3, KEYS, KEYS].map(|end| (dice.random_range(0..end), kg)));
    if dice.random_bool(0.2) {
        all.retain(|id, _| !new.contains_key(id));
        return table.delete_keys(rows(&listed(&new))).await.unwrap().version;
    }
    all.extend(&new);
    table.upsert(rows(&listed(&new))).await.unwrap().version
}

/// The keys that a process gets while it does some work, of those that have `part` in them.
async fn gets<T>(bucket: &Faulty, part: &'static str, work: impl Future<Output = T>) -> (T, usize) {
    let read = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let noted = read.clone();
    bucket.script(move |verb, key| {
        noted.lock().extend((verb == Verb::Get && key.contains(part)).then(|| key.to_owned()));
        None
    });
    (work.await, read.lock().len())
}

async fn through_splits(scan: &Scan) -> Result<Vec<(i64, i64)>> {
    let mut found = Vec::new();
    for split in scan.splits(1).await? {
        let batches = Split::from_bytes(&split.to_bytes())?.read(scan.view().table().lake())?;
        for batch in batches.try_collect::<Vec<_>>().await? {
            let column = |index| batch.column(index).as_primitive::<Int64Type>().values().to_vec();
            found.extend(column(0).into_iter().zip(column(1)));
        }
    }
    found.sort_unstable();
    Ok(found)
}

/// Reads a version in every way.
async fn check(view: &TableView, all: &Contents) {
    let scan = view.scan(None, None).unwrap();
    assert_eq!(pairs(&scan).await, listed(all), "{view:?}");
    assert_eq!(through_splits(&scan).await.unwrap(), listed(all), "{view:?}");
    let batches = view.scan(Some(vec!["kg".into()]), None).unwrap().collect().await.unwrap();
    let column = |it: &RecordBatch| it.column(0).as_primitive::<Int64Type>().values().to_vec();
    let (mut found, mut due) =
        (Vec::from_iter(batches.iter().flat_map(column)), Vec::from_iter(all.values().copied()));
    found.sort_unstable();
    due.sort_unstable();
    assert_eq!(found, due, "{view:?}");
    let heavy = Vec::from_iter(listed(all).into_iter().filter(|(_, kg)| *kg > 0));
    assert_eq!(pairs(&view.scan(None, only("kg > 0")).unwrap()).await, heavy, "{view:?}");
    let hot = Vec::from_iter(all.get(&1).map(|kg| (1, *kg)));
    assert_eq!(pairs(&view.scan(None, only("id = 1")).unwrap()).await, hot, "{view:?}");
}

/// A table whose maintainer has seen its stream for long enough to reserve it.
async fn streaming(world: &World, dice: &mut SmallRng) -> (Table, Contents, JoinHandle<()>) {
    let (table, mut all) = loaded(world, Duration::from_hours(1)).await;
    let (running, _) = maintainer(world);
    for _ in 0..40 {
        change(&table, dice, &mut all).await;
        sleep(SECOND / 4).await;
    }
    (table, all, running)
}

#[test]
fn beside_a_maintainer_no_count_plan_or_split_reads_a_key() {
    on_each_seed(0..6, |seed| {
        simulate(async {
            let (world, mut dice) = (World::new(Profile::S3, seed), SmallRng::seed_from_u64(seed));
            if seed % 2 == 0 {
                world.start_relay("relay").await;
            }
            let (table, mut all, running) = streaming(&world, &mut dice).await;
            let (kept, mut versions, mut unresolved) = (process(&world), Vec::new(), 0);
            for round in 0..30 {
                for _ in 0..3 {
                    versions.push((change(&table, &mut dice, &mut all).await, all.clone()));
                }
                let (lake, bucket) = if round % 2 == 0 { kept.clone() } else { process(&world) };
                let (old, then) = &versions[dice.random_range(0..versions.len())];
                for (target, all) in [(Target::Latest, &all), (Target::Version(*old), then)] {
                    let view = lake.table_by_id(table.id(), "t").view(target).await.unwrap();
                    unresolved += u32::from(view.log_view().backlog() > 0);
                    let scan = view.scan(Some(vec!["kg".into()]), None).unwrap();
                    let read =
                        async { tokio::try_join!(scan.count(), scan.plan(), scan.splits(1)) };
                    let (read, files) = gets(&bucket, "/data/", read).await;
                    let (count, plan, _) = read.unwrap();
                    assert_eq!((count, files), (all.len() as u64, 0), "{view:?}");
                    assert!(plan.superseded.is_none(), "{view:?}");
                    check(&view, all).await;
                }
            }
            assert!(unresolved > 40, "{unresolved}");
            running.abort();
            table.verify().await.unwrap();
        });
    });
}

#[test]
fn a_reader_waits_only_briefly_for_a_maintainer_that_has_died_and_not_at_all_for_none() {
    on_each_seed(0..4, |seed| {
        simulate(async {
            let (world, mut dice) =
                (World::new(Profile::default(), seed), SmallRng::seed_from_u64(seed));
            let (table, mut all, running) = streaming(&world, &mut dice).await;
            running.abort();
            let (reader, died) = (process(&world).0.table("t").await.unwrap(), Instant::now());
            while died.elapsed() < LEASE * 2 {
                change(&table, &mut dice, &mut all).await;
                let (began, view) = (Instant::now(), reader.view(Target::Latest).await.unwrap());
                let whole = view.scan(None, None).unwrap();
                tokio::try_join!(whole.plan(), whole.collect()).unwrap();
                assert!(began.elapsed() <= SECOND / 5, "a scan that reads the key has waited");
                check(&view, &all).await;
                let most = (died + SECOND * 5 / 2).saturating_duration_since(began).max(SECOND / 5);
                assert!(began.elapsed() <= most, "{:?} after {:?}", began.elapsed(), began - died);
                sleep(SECOND / 4).await;
            }
        });
    });
}

#[tokio::test(start_paused = true)]
async fn a_restore_just_after_a_change_is_not_refused_by_the_resolve_that_it_waited_for() {
    let (world, mut dice) = (World::new(Profile::S3, 1), SmallRng::seed_from_u64(1));
    let (table, mut all, running) = streaming(&world, &mut dice).await;
    table
        .configure(None, None, None, [("auto-compact".into(), Some("false".into()))].into())
        .await
        .unwrap();
    for _ in 0..10 {
        let good = change(&table, &mut dice, &mut all).await;
        let mut spoilt = all.clone();
        let bad = change(&table, &mut dice, &mut spoilt).await;
        table.restore(good).await.unwrap();
        check(&table.view(Target::Latest).await.unwrap(), &all).await;
        check(&table.view(Target::Version(bad)).await.unwrap(), &spoilt).await;
        sleep(SECOND).await;
    }
    running.abort();
}

#[tokio::test(start_paused = true)]
async fn with_no_maintainer_a_few_keys_are_found_by_the_index() {
    let world = World::new(Profile::default(), 1);
    let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
    let more = Vec::from_iter((KEYS..300_000).map(|id| (id, 0)));
    table.append(rows(&more)).await.unwrap();
    let bucket = world.bucket();
    let table =
        Lake::new(bucket.clone(), world.env(), Options::default()).table("t").await.unwrap();
    table.index_keys().await.unwrap();
    table.upsert(rows(&[(7, 1), (250_000, 1)])).await.unwrap();
    all.extend(more.into_iter().chain([(7, 1), (250_000, 1)]));

    let view = table.view(Target::Latest).await.unwrap();
    // The bounds of every file meet this, so only the superseded rows could make it read one.
    let scan = view.scan(None, only("kg >= 0")).unwrap();
    assert_eq!(gets(&bucket, "/data/", scan.count()).await, (Ok(300_000), 0));
    assert_eq!(pairs(&view.scan(None, None).unwrap()).await, listed(&all));
}

#[tokio::test(start_paused = true)]
async fn the_sets_of_a_resolve_of_fifty_thousand_rows_travel_in_its_segment() {
    let world = World::new(Profile::default(), 1);
    let (table, _) = loaded(&world, Duration::from_hours(1)).await;
    let listed = |step| Vec::from_iter((KEYS..KEYS + 1_000_000).step_by(step).map(|id| (id, 0)));
    table.append(rows(&listed(1))).await.unwrap();
    let changed = table.delete_keys(rows(&listed(20))).await.unwrap().version;
    table.resolve().await.unwrap();

    let view = table.view(Target::Latest).await.unwrap();
    let commits = view.log_view().commits_after(changed).await.unwrap();
    let [resolve] = &commits.try_concat().await.unwrap()[..] else { panic!("{view:?}") };
    let kill = resolve.change.kill.as_ref().and_then(|it| it.get()).unwrap();
    assert!(kill.len() == 50_000 && kill.serialized_size() > 64 << 10);
    assert_eq!(resolve.change.set_files().count(), 0);
}

/// Deletes a key by its hash, among so many others that they take `parts` objects.
async fn delete_among_many(table: &Table, id: i64, parts: usize) {
    let view = table.view(Target::Latest).await.unwrap();
    let hash = ledgerline_data::key_hashes(view.shape(), &rows(&[(id, 0)])).unwrap();
    let count = (parts * KEYS_PER_OBJECT - 99) as u128;
    let keys = KeyHashes::from_iter((0..count).map(|at| u128::MAX / count * at).chain(hash));
    let (by_key, taken) = (Some(ByKey::new(keys, 0)), vec![Bounds::default()]);
    let change = Change { operation: Operation::Delete, by_key, taken, ..Change::default() };
    table.commit_change(change, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_row_reads_one_part_of_millions_of_unresolved_keys() {
    let world = World::new(Profile::default(), 1);
    let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
    delete_among_many(&table, 5, 5).await;
    all.remove(&5);
    for place in ["/sets/", "/checkpoints/"] {
        for id in [5, 6] {
            let (lake, bucket) = process(&world);
            let view = lake.table("t").await.unwrap().view(Target::Latest).await.unwrap();
            assert_eq!(
                view.log_view().base.manifest.unresolved.len(),
                5 * usize::from(place != "/sets/")
            );
            view.files(&Filter::ALL).await.unwrap();
            let scan = view.get(rows(&[(id, 0)]), None).await.unwrap();
            let (found, objects) = gets(&bucket, place, pairs(&scan)).await;
            assert_eq!(found, Vec::from_iter(all.get(&id).map(|kg| (id, *kg))));
            assert!((1..=2).contains(&objects), "{objects} of {place}");
        }
        // These take more keys than a reader holds at once.
        assert_eq!(latest(&process(&world).0.table("t").await.unwrap()).await, listed(&all));
        for id in 1000..1040 {
            table.append(rows(&[(id, 0)])).await.unwrap();
            all.insert(id, 0);
        }
        sleep(10 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_reads_no_dead_row_and_a_scan_those_of_a_few_files_at_a_time() {
    let world = World::new(Profile::default(), 1);
    let (table, mut all) = loaded(&world, Duration::from_hours(1)).await;
    let mut before = (0, all.clone());
    for id in (0..KEYS).step_by(2) {
        let version = table.delete(sql(format!("id = {id}"))).await.unwrap().version;
        all.remove(&id);
        before = if id == 150 { (version, all.clone()) } else { before };
    }
    sleep(SECOND).await;
    let (lake, bucket) = process(&world);
    let view = lake.table("t").await.unwrap().view(Target::Latest).await.unwrap();
    assert!(lake.logs().manifests().dead_window(&view.log_view().base.manifest).is_some());
    let scan = view.scan(None, None).unwrap();
    assert_eq!(gets(&bucket, "/checkpoints/", scan.count()).await, (Ok(100), 0));
    check(&view, &all).await;

    // The sizes of a restore's sets do not tell the count.
    table.upsert(rows(&[(1, 9), (3, 9)])).await.unwrap();
    table.restore(before.0).await.unwrap();
    for _ in 0..40 {
        check(&table.view(Target::Latest).await.unwrap(), &before.1).await;
        table.upsert(rows(&[(1, 0)])).await.unwrap();
    }
    table.verify().await.unwrap();
}

/// Kills, freezes and adds maintainers for ever.
async fn unruly_maintainers(world: &World, room: KeyRoom, mut dice: SmallRng) {
    let mut running = Vec::new();
    loop {
        let one = dice.random_range(0..running.len().max(1));
        match dice.random_range(0..3) {
            _ if running.len() < 2 => running.push(maintainer_with(world, room)),
            0 => running.swap_remove(one).0.abort(),
            1 if running.len() < 4 => running.push(maintainer_with(world, room)),
            _ => {
                let thaw = Instant::now() + dice.random_range(1..25) * SECOND;
                running[one].1.script(move |_, _| {
                    thaw.checked_duration_since(Instant::now()).map(Fault::Stall)
                });
            }
        }
        sleep(dice.random_range(0..12) * SECOND).await;
    }
}

/// Compacts, cleans and backs up for ever.
async fn other_upkeep(world: &World, away: &World) {
    loop {
        let (lake, options) = (process(world).0, BackupOptions::default());
        let table = lake.table("t").await.unwrap();
        table.compact(CompactOptions::default()).await.unwrap();
        table.vacuum(VacuumOptions::default()).await.unwrap();
        lake.backup_to(&process(away).0, options).unwrap().run(&|_, _| ()).await.unwrap();
        sleep(9 * SECOND).await;
    }
}

/// Writes and reads beside unruly maintainers and all other upkeep. Gives the table.
async fn come_and_go(seed: u64, room: KeyRoom, between: impl AsyncFn(&Table, u64)) -> Table {
    let [world, away] = [2 * seed, 2 * seed + 1].map(|seed| World::new(Profile::S3, seed));
    if seed.is_multiple_of(2) {
        world.start_relay("relay").await;
    }
    let mut dice = SmallRng::seed_from_u64(seed);
    let (table, mut all) = loaded(&world, 90 * SECOND).await;
    let mut versions = BTreeMap::from([(table.version().await.unwrap(), all.clone())]);
    let unruly = unruly_maintainers(&world, room, SmallRng::seed_from_u64(!seed));
    let work = async {
        for step in 0..400 {
            let recent = versions.iter().nth_back(dice.random_range(0..versions.len().min(12)));
            let (old, then) = recent.map(|(version, all)| (*version, all.clone())).unwrap();
            let id = dice.random_range(0..KEYS);
            let saved = match dice.random_range(0..25) {
                0 => table.restore(old).await.inspect(|_| all = then.clone()).map(|it| it.version),
                1 => table
                    .delete(sql(format!("id = {id}")))
                    .await
                    .inspect(|_| _ = all.remove(&id))
                    .map(|it| it.version),
                _ => Ok(change(&table, &mut dice, &mut all).await),
            };
            assert!(matches!(saved, Ok(_) | Err(Error::Conflict { .. })), "{saved:?}");
            versions.extend(saved.map(|version| (version, all.clone())));
            between(&table, step).await;
            if step % 8 == 0 {
                let reader = process(&world).0.table_by_id(table.id(), "t");
                check(&reader.view(Target::Latest).await.unwrap(), &all).await;
                check(&reader.view(Target::Version(old)).await.unwrap(), &then).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = Box::pin(work) => {}
        () = Box::pin(unruly) => {}
        () = Box::pin(other_upkeep(&world, &away)) => {}
    }
    table.verify().await.unwrap();
    let copy = process(&away).0.table("t").await.unwrap();
    let view = copy.view(Target::Latest).await.unwrap();
    check(&view, versions.range(..=view.version()).next_back().unwrap().1).await;
    copy.verify().await.unwrap();
    table
}

#[test]
fn no_row_is_doubled_lost_or_revived_while_resolvers_come_and_go() {
    on_each_seed(0..6, |seed| {
        drop(simulate(come_and_go(seed, KeyRoom::default(), async |_, _| ())))
    });
}
