//! What the cache saves, and what it must never hide or keep.

use std::time::Duration;

use ledgerline::{CompactOptions, Effort, Error, VacuumOptions};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::Verb;
use tokio::time::sleep;

use super::*;
use crate::requests::{count, trace};

/// Handles that give one size share its budget, so each test has a size of its own.
fn caching(world: &World, bytes: u64) -> Lake {
    let options = Options { cache: Some(bytes), hedge: false, ..Options::default() };
    Lake::new(world.bucket.clone(), world.env.clone(), options)
}

/// Rows whose second column does not compress. 400,000 are too many for one request.
pub fn noise(ids: std::ops::Range<i64>) -> Vec<(i64, i64)> {
    ids.map(|id| (id, id.wrapping_mul(0x1e37_79b9_7f4a_7c15))).collect()
}

async fn data_gets<T>(world: &World, work: impl Future<Output = Result<T>>) -> usize {
    count(&trace(world, work).await, Verb::Get, "/data/")
}

async fn scan(table: &Table) -> Result<Vec<RecordBatch>> {
    table.scan(ScanOptions::default()).await?.collect().await
}

fn held(table: &Table) -> u64 {
    table.lake().cache().unwrap().held_bytes()
}

/// Flips a bit in the middle of the table's first file.
async fn flip(world: &World, table: &Table) {
    let files = table.scan(ScanOptions::default()).await.unwrap().files().await.unwrap();
    let key = files[0].file.location.key(table.id()).unwrap();
    let mut bytes = world.bucket.get(&key, None).await.unwrap().unwrap().bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    world.bucket.put(&key, bytes.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_second_read_fetches_no_file_and_misses_no_commit() {
    let (world, mut all) = (World::new(1), noise(0..400_000));
    let writer = world.table("t", &[&all, &[(-2, 0)]]).await;
    let table = caching(&world, 64 << 20).table("t").await.unwrap();
    let held = table.scan(ScanOptions::default()).await.unwrap();
    assert!(data_gets(&world, held.collect()).await >= 2);
    assert_eq!(trace(&world, held.collect()).await, []);

    writer.upsert(rows(&[(-1, 0), (7, 7)])).await.unwrap();
    writer.delete(sql("id = -2")).await.unwrap();
    all[7].1 = 7;
    all.insert(0, (-1, 0));
    assert!(latest(&table).await == all);
}

#[tokio::test(start_paused = true)]
async fn a_handle_gets_nothing_that_another_fetched_and_its_entries_go_with_it() {
    let world = World::new(1);
    world.table("t", &[&noise(0..400_000)]).await;
    let one = caching(&world, 65 << 20).table("t").await.unwrap();
    let other = caching(&world, 65 << 20).table("t").await.unwrap();
    let (gets, bytes) = (data_gets(&world, scan(&one)).await, held(&one));
    assert!(bytes > 3_000_000);
    assert_eq!((data_gets(&world, scan(&other)).await, held(&one)), (gets, 2 * bytes));
    drop(other);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(held(&one), bytes);
}

#[tokio::test(start_paused = true)]
async fn it_keeps_to_its_size_and_holds_nothing_for_over_an_hour() {
    let world = World::new(1);
    let parts = [0, 1, 2, 3].map(|part| noise(part * 300_000..(part + 1) * 300_000));
    world.table("t", &parts.each_ref().map(Vec::as_slice)).await;
    let table = caching(&world, 6 << 20).table("t").await.unwrap();
    for _ in 0..2 {
        assert!(latest(&table).await == parts.concat());
        assert!((1 << 20..=6 << 20).contains(&held(&table)), "{}", held(&table));
    }
    sleep(Duration::from_mins(60)).await;
    assert_eq!(held(&table), 0);
}

#[tokio::test(start_paused = true)]
async fn damage_is_not_kept_and_verify_sees_the_bucket() {
    for length in [100_000, 400_000] {
        let (world, all) = (World::new(1), noise(0..length));
        let writer = world.table("t", &[&all]).await;
        let table = caching(&world, 66 << 20).table("t").await.unwrap();
        flip(&world, &writer).await;
        assert!(matches!(scan(&table).await, Err(Error::Corrupt { .. })));
        flip(&world, &writer).await;
        assert!(latest(&table).await == all);

        flip(&world, &writer).await;
        assert!(latest(&table).await == all);
        assert!(matches!(table.verify().await, Err(Error::Corrupt { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn writes_and_upkeep_leave_it_empty() {
    let world = World::new(1);
    world.table("t", &[&noise(0..100_000)]).await;
    let table = caching(&world, 67 << 20).table("t").await.unwrap();
    table.append(rows(&[(-1, 0)])).await.unwrap();
    table.upsert(rows(&[(1, 0)])).await.unwrap();
    table.resolve().await.unwrap();
    merge(&table, rows(&[(2, 0)])).await.unwrap();
    table.delete(sql("id = 3")).await.unwrap();
    table.update(set("kg", "0"), only("id = 4")).await.unwrap();
    table.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
    table.verify().await.unwrap();
    assert_eq!(held(&table), 0);
}

#[tokio::test(start_paused = true)]
async fn an_old_scan_gets_no_erased_row_from_it() {
    let (world, span) = (World::new(1), Duration::from_secs(60));
    let options = TableOptions { retention: span, grace: span, ..TableOptions::default() };
    let writer = world.lake().create_table("t", &schema(), &options).await.unwrap();
    writer.append(rows(&noise(0..100_000))).await.unwrap();
    let table = caching(&world, 68 << 20).table("t").await.unwrap();
    let old = table.scan(ScanOptions::default()).await.unwrap();
    old.collect().await.unwrap();
    sleep(2 * span).await;
    assert_eq!(data_gets(&world, old.collect()).await, 0);

    writer.delete(sql("id = 7")).await.unwrap();
    writer.compact(CompactOptions { effort: Effort::Full, ..Default::default() }).await.unwrap();
    for _ in 0..3 {
        sleep(5 * span).await;
        writer.vacuum(VacuumOptions::default()).await.unwrap();
    }
    assert!(held(&table) > 0);
    assert!(matches!(old.collect().await, Err(Error::Expired(_))));
}

#[tokio::test(start_paused = true)]
async fn two_imports_of_one_address_are_told_apart_by_their_seals() {
    let (folder, lake) = (tempfile::tempdir().unwrap(), caching(&World::new(1), 69 << 20));
    for (name, pairs) in [("a", [(1, 1)]), ("b", [(2, 2)])] {
        import::write(folder.path(), "rows.parquet", &rows(&pairs));
        let (place, options) = (folder.path().to_str().unwrap(), Default::default());
        ledgerline_adopt::import(&lake, name, place, &options, |_, _| ()).await.unwrap();
        let table = lake.table(name).await.unwrap();
        assert_eq!(latest(&table).await, pairs);
        assert!(held(&table) > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn history_reads_only_what_is_new_and_says_what_a_new_handle_would() {
    let world = World::new(1);
    let writer = world.table("t", &[&[(1, 1)][..]; 60]).await;
    sleep(Duration::from_secs(60)).await;
    let table = caching(&world, 70 << 20).table("t").await.unwrap();
    for (commits, limit, is_known) in [
        (0, 30, false),
        (0, 100, false),
        (0, 100, true),
        (1, 100, true),
        (0, 0, true),
        (0, 50, true),
        (2, 3, true),
        (9, 3, false),
        (0, 100, false),
    ] {
        for id in 0..commits {
            writer.append(rows(&[(id, 2)])).await.unwrap();
        }
        writer.lake().close().await;
        let gets = count(&trace(&world, table.history(limit)).await, Verb::Get, "/log/");
        assert!(!is_known || gets < 20, "{gets} gets for {limit}");
        let anew = world.lake().table("t").await.unwrap();
        let [ours, theirs] = [table.history(limit).await, anew.history(limit).await];
        assert_eq!(format!("{:?}", ours.unwrap()), format!("{:?}", theirs.unwrap()));
    }
}
