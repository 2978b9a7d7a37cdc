//! Small files, which their commits' segments carry.

use std::time::Duration;

use futures::TryStreamExt;
use ledgerline::{Error, Isolation, Lake, Options, ScanOptions, Table, Target, VacuumOptions};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::{Profile, Verb};
use ledgerline_data::Reader;
use ledgerline_format::{Filter, Location, Segment, layout};
use tokio::time::sleep;

use crate::requests::{count, trace};
use crate::{World, compact, latest, pairs, rows};

const PAST_RETENTION: Duration = Duration::from_hours(24 * 70);

/// Rows that do not compress.
fn noise(rows: i64) -> Vec<(i64, i64)> {
    (0..rows).map(|id| (id, id.wrapping_mul(0x1e37_79b9_7f4a_7c15))).collect()
}

async fn locations(table: &Table) -> Vec<Location> {
    let files = table.view(Target::Latest).await.unwrap().files(&Filter::ALL).await.unwrap();
    files.into_iter().map(|live| live.file.location).collect()
}

fn segment_of(table: &Table, location: &Location) -> String {
    let Location::Carried { position, .. } = *location else { panic!("{location:?}") };
    layout::segment(table.id().into(), position)
}

async fn data_files(world: &World, table: &Table) -> usize {
    world.bucket.list(&format!("tables/{}/data/", table.id()), None).await.unwrap().len()
}

async fn expire(table: &Table) {
    for _ in 0..2 {
        sleep(PAST_RETENTION / 2).await;
        table.vacuum(VacuumOptions::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_small_write_is_carried() {
    let world = World::new(1);
    let table = world.table("t", &[&noise(1000), &noise(30_000)]).await;
    table.commit([table.stage(rows(&[(1, 1)])).await.unwrap()]).await.unwrap();
    let found = locations(&table).await;
    assert!(matches!(found[..], [Location::Carried { .. }, Location::Own(_), Location::Own(_)]));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_reads_the_rows_that_it_encloses_and_encloses_only_so_many() {
    let world = World::new(1);
    let (a, b) = (world.table("a", &[]).await, world.table("b", &[]).await);
    let transaction = a.lake().transaction(Isolation::default());
    let joined = transaction.join(&a).unwrap();
    for _ in 0..20 {
        joined.append(rows(&noise(1000))).await.unwrap();
    }
    let other = transaction.join(&a.lake().table("b").await.unwrap()).unwrap();
    other.append(rows(&[(1, 10), (2, 20)])).await.unwrap();
    other.delete("kg = 10").await.unwrap();
    assert_eq!(pairs(&other.view().await.unwrap().scan(None, None).unwrap()).await, [(2, 20)]);
    transaction.commit().await.unwrap();

    assert_eq!((latest(&a).await.len(), latest(&b).await), (20_000, vec![(2, 20)]));
    assert!((1..20).contains(&data_files(&world, &a).await));
    assert_eq!(data_files(&world, &b).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_fetches_each_segment_once_and_a_plan_little_of_any() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    world.bucket.set(|faults| faults.profile = Profile::S3);
    let appends = (0..60).map(|_| table.append(rows(&noise(2000))));
    futures::future::try_join_all(appends).await.unwrap();
    let mut segments =
        Vec::from_iter(locations(&table).await.iter().map(|at| segment_of(&table, at)));
    segments.dedup();
    assert!(segments.len() < 6, "{segments:?}");

    world.bucket.take_counts();
    let scan = world.lake().table("t").await.unwrap().scan(ScanOptions::default()).await.unwrap();
    let bytes: u64 = scan.files().await.unwrap().iter().map(|live| live.file.bytes).sum();
    assert!(world.bucket.take_counts().bytes_read < bytes / 10);
    assert_eq!(count(&trace(&world, scan.collect()).await, Verb::Get, "/log/"), segments.len());
}

#[tokio::test(start_paused = true)]
async fn so_does_a_scan_that_is_read_slowly() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    for _ in 0..3 {
        futures::future::try_join_all((0..30).map(|id| table.append(rows(&[(id, 0)]))))
            .await
            .unwrap();
    }
    let mut segments = locations(&table).await;
    segments.dedup_by(|a, b| a.lies_with(b));
    assert!(segments.len() < 20, "{segments:?}");

    let view = table.view(Target::Latest).await.unwrap();
    let reader =
        Reader::new(view.shape(), &view.shape().names(), None).unwrap().opening(1).within(0);
    let mut batches = view.read(reader, view.plan(&Filter::ALL).await.unwrap());
    let read = async {
        while batches.try_next().await?.is_some() {
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    };
    assert_eq!(count(&trace(&world, read).await, Verb::Get, "/log/"), segments.len());
}

#[tokio::test(start_paused = true)]
async fn what_a_committer_has_no_room_for_is_uploaded() {
    let world = World::new(1);
    let table = world.table("t", &[]).await;
    world.bucket.set(|faults| faults.profile = Profile::S3);
    let appends = (0..60).map(|_| table.append(rows(&noise(8000))));
    futures::future::try_join_all(appends).await.unwrap();
    let uploaded = data_files(&world, &table).await;
    assert!((1..40).contains(&uploaded), "{uploaded}");
    assert_eq!(latest(&table).await.len(), 60 * 8000);

    // Its writer does not offer the next, but soon does again.
    table.append(rows(&[(1, 1)])).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    table.append(rows(&[(1, 1)])).await.unwrap();
    assert_eq!(data_files(&world, &table).await, uploaded + 1);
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
    let last = locations(&table).await.pop().unwrap();
    let early = table.scan(ScanOptions::default()).await.unwrap();

    // Another process cleans, so the early scan has not heard of the floor.
    let cleaner = world.lake().table("t").await.unwrap();
    expire(&cleaner).await;
    let segment = world.bucket.get(&segment_of(&table, &last), None).await.unwrap();
    assert!(segment.is_none_or(|it| Segment::decode(&it.bytes).unwrap().records.is_empty()));
    assert_eq!(data_files(&world, &table).await, 4, "two pinned, the compacted one and the last");
    assert_eq!(pairs(&early).await, [(1, 10), (2, 20), (3, 30), (4, 40)]);
    let pinned = cleaner.view(Target::Version(2)).await.unwrap();
    assert_eq!(pairs(&pinned.scan(None, None).unwrap()).await, [(1, 10), (2, 20)]);
    cleaner.verify().await.unwrap();

    compact(&cleaner).await.unwrap();
    expire(&cleaner).await;
    assert_eq!(data_files(&world, &table).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_paused_writer_s_segment_at_a_trimmed_position_gives_no_rows() {
    let world = World::new(1);
    let table = world.table("t", &[&[(1, 10)], &[(2, 20)]]).await;
    let keys = Vec::from_iter(locations(&table).await.iter().map(|at| segment_of(&table, at)));
    let other = world.bucket.get(&keys[1], None).await.unwrap().unwrap().bytes;
    let early = table.scan(ScanOptions::default()).await.unwrap();
    expire(&world.lake().table("t").await.unwrap()).await;
    world.bucket.put(&keys[0], other).await.unwrap();
    assert_eq!(pairs(&early).await, [(1, 10), (2, 20)]);
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_carried_file_is_found_and_its_segment_named() {
    let world = World::new(1);
    let table = world.table("t", &[&noise(1000), &[(1, 1)]]).await;
    let key = segment_of(&table, &locations(&table).await[0]);
    let whole = world.bucket.get(&key, None).await.unwrap().unwrap().bytes;
    let mut altered = whole.to_vec();
    altered[whole.len() / 2] ^= 1;
    for damaged in [whole.slice(..whole.len() - 1), altered.into()] {
        world.bucket.put(&key, damaged).await.unwrap();
        let lake = Lake::new(world.bucket.clone(), world.env.clone(), Options::default());
        let table = lake.table("t").await.unwrap();
        let read = table.scan(ScanOptions::default()).await.unwrap().collect().await;
        for outcome in [read.map(drop), table.verify().await.map(drop)] {
            assert!(
                matches!(&outcome, Err(Error::Corrupt { key: it, .. }) if *it == key),
                "{outcome:?}"
            );
        }
    }
}
