//! Small files, which lie within their commits' segments or in packs (R17).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline::{CompactOptions, Error, LiveFile, Options, VacuumOptions};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_format::{Change, DataFile, Place, Segment};
use tokio::time::sleep;

use super::*;
use crate::requests::{count, trace};

const PAST_RETENTION: Duration = Duration::from_hours(24 * 70);

/// The same options, for a table whose every file has an object of its own.
pub fn uploading(mut options: TableOptions) -> TableOptions {
    options.properties.insert("carry-files".to_owned(), "false".to_owned());
    options
}

impl World {
    /// Like [`Self::table`], for a test that watches or hinders the requests for data files.
    pub async fn uploading_table(&self, name: &str, commits: &[&[(i64, i64)]]) -> Table {
        let options = uploading(TableOptions { key: vec!["id".to_owned()], ..Default::default() });
        let table = self.lake().create_table(name, &schema(), &options).await.unwrap();
        for pairs in commits {
            table.append(rows(pairs)).await.unwrap();
        }
        table
    }
}

/// Rows that do not compress, of about ten bytes each.
fn noise(rows: i64) -> Vec<(i64, i64)> {
    (0..rows).map(|id| (id, id.wrapping_mul(0x1e37_79b9_7f4a_7c15))).collect()
}

async fn files(table: &Table) -> Vec<LiveFile> {
    table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap()
}

async fn places(table: &Table) -> Vec<Option<Place>> {
    files(table).await.iter().map(|live| live.file.place().copied()).collect()
}

/// The keys of the shared objects that hold its files.
async fn shared_objects(table: &Table) -> BTreeSet<String> {
    places(table).await.iter().flatten().map(|place| place.key(table.id())).collect()
}

async fn objects_in(world: &World, table: &Table, folder: &str) -> usize {
    world.bucket.list(&format!("tables/{}/{folder}/", table.id()), None).await.unwrap().len()
}

async fn expire(table: &Table) {
    for _ in 0..2 {
        sleep(PAST_RETENTION / 2).await;
        table.vacuum(VacuumOptions::default()).await.unwrap();
    }
}

/// Appends that are ready to be sent. Threads that encode would end at no sure simulated time.
async fn encoded(world: &World, table: &Table, lots: Vec<Vec<(i64, i64)>>) -> Vec<Change> {
    let mut changes = Vec::new();
    for lot in lots {
        let file = table.stage(rows(&lot)).await.unwrap().files.remove(0);
        let key = file.location.key(table.id()).unwrap();
        let content = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
        world.bucket.delete(&[key]).await.unwrap();
        changes.push(Change::from(vec![file.enclosing(content)]));
    }
    changes
}

async fn commit_at_once(world: &World, table: &Table, mut changes: Vec<Change>) {
    // No pack is written until a table's log has noted its creation.
    table.commit_change(changes.remove(0), None).await.unwrap();
    world.bucket.set(|faults| faults.profile = Profile::S3);
    try_join_all(changes.into_iter().map(|it| table.commit_change(it, None))).await.unwrap();
}

/// Appends 6 MB at once, which is more than one segment carries.
async fn flood(world: &World, table: &Table) -> usize {
    commit_at_once(world, table, encoded(world, table, vec![noise(10_000); 60]).await).await;
    world.bucket.set(|faults| faults.profile = Profile::default());
    60 * 10_000
}

#[tokio::test(start_paused = true)]
async fn a_small_write_of_any_kind_uploads_nothing_but_a_large_or_a_staged_one_does() {
    let world = World::new(1);
    let table = world.table("t", &[&noise(1000)]).await;
    table.upsert(rows(&noise(3000))).await.unwrap();
    table.delete_keys(rows(&noise(3000)[500..])).await.unwrap();
    table.update(set("kg", "0"), only("id < 10")).await.unwrap();
    table.overwrite(rows(&[(7, 7)]), only("id = 7")).await.unwrap();
    assert_eq!(latest(&table).await.len(), 500);
    assert_eq!(objects_in(&world, &table, "data").await, 0);
    assert_eq!(objects_in(&world, &table, "sets").await, 0);

    table.append(rows(&noise(40_000))).await.unwrap();
    table.commit([table.stage(rows(&[(1, 1)])).await.unwrap()]).await.unwrap();
    assert_eq!(objects_in(&world, &table, "data").await, 2);
    assert_eq!(latest(&table).await.len(), 40_501);
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_warm_append_or_upsert_waits_for_one_put() {
    let world = World::new(1);
    world.table("t", &[]).await;
    let options = Options { checkpoint_every: 1000, hedge: false, ..Options::default() };
    let lake = Lake::new(world.bucket.clone(), world.env.clone(), options);
    let table = lake.table("t").await.unwrap();
    for _ in 0..8 {
        table.append(rows(&[(1, 1)])).await.unwrap();
    }
    let appended = trace(&world, table.append(rows(&noise(1000)))).await;
    for trace in [appended, trace(&world, table.upsert(rows(&noise(1000)))).await] {
        let writes = trace.iter().filter(|(verb, _)| *verb != Verb::Get).count();
        assert_eq!((count(&trace, Verb::Create, "/log/"), writes), (1, 1), "{trace:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_reads_the_rows_that_it_encloses_and_encloses_only_so_many() {
    let world = World::new(1);
    let (a, b) = (world.table("a", &[]).await, world.table("b", &[]).await);
    let transaction = a.lake().transaction(Isolation::default());
    let joined = transaction.join(&a).unwrap();
    for _ in 0..40 {
        joined.append(rows(&noise(1000))).await.unwrap();
    }
    let other = transaction.join(&b).unwrap();
    other.append(rows(&[(1, 10), (2, 20)])).await.unwrap();
    other.delete(sql("kg = 10")).await.unwrap();
    assert_eq!(pairs(&other.scan(None, None).await.unwrap()).await, [(2, 20)]);
    transaction.commit().await.unwrap();

    assert_eq!((latest(&a).await.len(), latest(&b).await), (40_000, vec![(2, 20)]));
    assert!((1..30).contains(&objects_in(&world, &a, "data").await));
    assert_eq!(objects_in(&world, &b, "data").await, 0);
}

#[tokio::test(start_paused = true)]
async fn what_one_request_has_no_room_for_is_uploaded() {
    let (world, mut tables) = (World::new(1), Vec::new());
    let transaction = world.lake().transaction(Isolation::default());
    for number in 0..6 {
        tables.push(world.table(&format!("t{number}"), &[]).await);
        transaction.join(&tables[number]).unwrap().append(rows(&noise(20_000))).await.unwrap();
    }
    transaction.commit().await.unwrap();
    let mut uploaded = 0;
    for table in &tables {
        assert_eq!(latest(table).await, noise(20_000));
        uploaded += objects_in(&world, table, "data").await;
    }
    assert!((1..5).contains(&uploaded), "{uploaded}");
}

#[tokio::test(start_paused = true)]
async fn a_plan_fetches_few_rows_a_scan_each_object_once_and_a_lookup_only_its_file() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let lot =
        |number: i64| Vec::from_iter(noise(5000).iter().map(|it| (it.0 + number * 5000, it.1)));
    commit_at_once(&world, &table, encoded(&world, &table, (0..120).map(lot).collect()).await)
        .await;
    let shared = shared_objects(&table).await;
    assert!(shared.len() < 20 && shared.iter().any(|key| key.contains("/packs/")), "{shared:?}");
    let bytes: u64 = files(&table).await.iter().map(|live| live.file.bytes).sum();
    table.lake().close().await;

    world.bucket.take_counts();
    let table = world.lake().table("t").await.unwrap();
    let scan = table.scan(ScanOptions::default()).await.unwrap();
    assert_eq!(scan.files().await.unwrap().len(), 120);
    assert!(world.bucket.take_counts().bytes_read < bytes / 30);
    assert_eq!(trace(&world, scan.collect()).await.len(), shared.len());

    let one = scan.narrow(vec!["id".into(), "kg".into()], only("id > 9000 and id < 9900")).unwrap();
    world.bucket.take_counts();
    assert_eq!(one.collect().await.unwrap()[0].num_rows(), 899);
    assert!(world.bucket.take_counts().bytes_read < bytes / 100);
}

/// Appends a file for each id, in turn to each of eight partitions, and 64 to a segment.
async fn stream_to_partitions(table: &Table, ids: std::ops::Range<i64>) {
    for first in ids.step_by(64) {
        let appends = (first..first + 64).map(|id| table.append(rows(&[(id, id % 8)])));
        try_join_all(appends).await.unwrap();
    }
}

async fn partitioned(world: &World) -> Table {
    let options = TableOptions { partition_by: vec!["kg".into()], ..TableOptions::default() };
    world.lake().create_table("t", &schema(), &options).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn merging_a_stream_fetches_each_object_once_for_all_its_partitions() {
    let world = World::new(1);
    let table = partitioned(&world).await;
    stream_to_partitions(&table, 0..2048).await;
    let objects = shared_objects(&table).await;
    let asked = trace(&world, table.compact(CompactOptions::background())).await;
    let gets = asked.iter().filter(|(verb, key)| *verb == Verb::Get && objects.contains(key));
    // An object may lie in both spans.
    assert!(gets.count() <= objects.len() + 2, "of {} objects: {asked:?}", objects.len());
    assert_eq!(files(&table).await.len(), 2 * 8);
    assert_eq!(latest(&table).await, Vec::from_iter((0..2048).map(|id| (id, id % 8))));
}

#[tokio::test(start_paused = true)]
async fn carried_files_wait_for_their_span_to_fill_or_to_ripen() {
    let world = World::new(1);
    let table = partitioned(&world).await;
    stream_to_partitions(&table, 0..512).await;
    assert_eq!(table.compact(CompactOptions::background()).await.unwrap().commits, 0);
    sleep(ledgerline::RIPE_AGE * 2).await;
    table.compact(CompactOptions::background()).await.unwrap();
    assert_eq!(files(&table).await.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn the_files_of_a_pack_that_cannot_be_written_are_carried() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    world.bucket.script(|_, key| key.contains("/packs/").then_some(Fault::Rejected));
    let rows = flood(&world, &table).await;
    assert!(shared_objects(&table).await.iter().all(|key| key.contains("/log/")));
    assert_eq!(latest(&table).await.len(), rows);
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_a_fence_has_passed_is_not_named() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let changes = encoded(&world, &table, vec![noise(10_000); 60]).await;
    let slow = Fault::SlowReply(Duration::from_secs(10));
    world
        .bucket
        .script(move |verb, key| (verb == Verb::Put && key.contains("/packs/")).then_some(slow));
    let vacuum = async {
        sleep(Duration::from_secs(5)).await;
        assert!(objects_in(&world, &table, "packs").await > 0);
        world.lake().table("t").await.unwrap().vacuum(VacuumOptions::default()).await.unwrap();
    };
    tokio::join!(commit_at_once(&world, &table, changes), vacuum);
    assert!(shared_objects(&table).await.iter().all(|key| key.contains("/log/")));
    expire(&table).await;
    assert_eq!(objects_in(&world, &table, "packs").await, 0);
    assert_eq!(latest(&table).await.len(), 60 * 10_000);
}

#[tokio::test(start_paused = true)]
async fn packs_go_with_their_segments_and_their_live_files_stay() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    let rows = flood(&world, &table).await;
    assert!(objects_in(&world, &table, "packs").await > 0);
    let early = table.scan(ScanOptions::default()).await.unwrap();

    expire(&world.lake().table("t").await.unwrap()).await;
    assert_eq!(objects_in(&world, &table, "packs").await, 0);
    assert_eq!(objects_in(&world, &table, "data").await, 60);
    assert_eq!((pairs(&early).await.len(), latest(&table).await.len()), (rows, rows));
    table.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cleanup_copies_only_the_files_that_are_still_needed() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let snapshot = table.lake().snapshot(None, None).await.unwrap();
    snapshot.pin("two", PAST_RETENTION * 3 / 2).await.unwrap();
    table.append(rows(&[(3, 30)])).await.unwrap();
    compact(&table).await.unwrap();
    table.append(rows(&[(4, 40)])).await.unwrap();
    let last = shared_objects(&table).await.pop_first().unwrap();
    let early = table.scan(ScanOptions::default()).await.unwrap();

    // Another process cleans, so the early scan has not heard of the floor.
    let cleaner = world.lake().table("t").await.unwrap();
    expire(&cleaner).await;
    let segment = world.bucket.get(&last, None).await.unwrap();
    assert!(segment.is_none_or(|it| Segment::frame_end(&it.bytes).is_none()));
    assert_eq!(objects_in(&world, &table, "data").await, 4, "two pinned, one compacted, the last");
    assert_eq!(pairs(&early).await, [(1, 10), (2, 20), (3, 30), (4, 40)]);
    let pinned = cleaner.view(Target::Version(2)).await.unwrap();
    assert_eq!(pairs(&pinned.scan(None, None).unwrap()).await, [(1, 10), (2, 20)]);
    cleaner.restore(2).await.unwrap();
    assert_eq!(latest(&table).await, [(1, 10), (2, 20)]);
    cleaner.verify().await.unwrap();

    compact(&cleaner).await.unwrap();
    expire(&cleaner).await;
    assert_eq!(objects_in(&world, &table, "data").await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_paused_writer_s_segment_at_a_trimmed_position_gives_no_rows() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let keys = Vec::from_iter(places(&table).await.iter().map(|at| at.unwrap().key(table.id())));
    let other = world.bucket.get(&keys[1], None).await.unwrap().unwrap().bytes;
    let early = table.scan(ScanOptions::default()).await.unwrap();
    expire(&world.lake().table("t").await.unwrap()).await;
    world.bucket.put(&keys[0], other).await.unwrap();
    assert_eq!(pairs(&early).await, [(1, 10), (2, 20)]);
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_carried_file_is_found_and_cleanup_keeps_its_segment() {
    let world = World::new(1);
    let table = world.table("t", &[&noise(1000), &[(1, 1)]]).await;
    let key = places(&table).await[0].unwrap().key(table.id());
    let whole = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    let mut altered = whole.to_vec();
    altered[whole.len() / 2] ^= 1;
    let names_it = |it: Result<()>| matches!(it, Err(Error::Corrupt { key: it, .. }) if it == key);
    for damaged in [whole.slice(..whole.len() - 1), altered.into()] {
        world.bucket.put(&key, damaged).await.unwrap();
        let table = world.lake().table("t").await.unwrap();
        let read = table.scan(ScanOptions::default()).await.unwrap().collect().await;
        assert!(names_it(read.map(drop)) && names_it(table.verify().await.map(drop)));
    }
    sleep(PAST_RETENTION).await;
    assert!(names_it(table.vacuum(VacuumOptions::default()).await.map(drop)));
    world.bucket.put(&key, whole).await.unwrap();
    assert_eq!(latest(&table).await.len(), 1001);
}

#[tokio::test(start_paused = true)]
async fn paths_name_whole_files_which_are_copied_once() {
    let world = World::new(1);
    let table = world.table("t", &[&noise(1000), &[(1, 1)]]).await;
    let scan = table.scan(ScanOptions::default()).await.unwrap();
    for (path, live) in scan.paths().await.unwrap().iter().zip(files(&table).await) {
        let copy = world.bucket.get(path, None).await.unwrap().unwrap().bytes;
        assert!(copy.starts_with(b"PAR1") && copy.len() as u64 == live.file.bytes);
    }
    assert_eq!(count(&trace(&world, scan.paths()).await, Verb::Put, ""), 0);
    sleep(Duration::from_hours(24)).await;
    table.vacuum(VacuumOptions { full: true, ..VacuumOptions::default() }).await.unwrap();
    assert_eq!(objects_in(&world, &table, "data").await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_table_can_stop_carrying_files() {
    let world = World::new(1);
    let table = world.lake().create_table("t", &schema(), &Default::default()).await.unwrap();
    table.append(rows(&[(2, 20)])).await.unwrap();
    let off = [("carry-files".to_owned(), Some("false".to_owned()))];
    table.configure(None, None, None, off.into()).await.unwrap();
    table.append(rows(&[(3, 30)])).await.unwrap();
    let places = places(&table).await;
    assert!(matches!(places[..], [Some(_), None]), "{places:?}");
    assert_eq!(latest(&table).await, [(2, 20), (3, 30)]);
}

#[tokio::test(start_paused = true)]
async fn no_writer_may_choose_a_file_s_place() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)]]).await;
    let within = files(&table).await.remove(0).file.within;
    let file = DataFile { within, ..table.stage(rows(&[(2, 20)])).await.unwrap().files.remove(0) };
    let refused = table.commit_change(vec![file].into(), None).await;
    assert!(matches!(refused, Err(Error::InvalidInput(_))), "{refused:?}");
}
