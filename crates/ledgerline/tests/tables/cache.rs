//! What scans keep of data files, in memory and on disk.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use ledgerline::{
    Cache, CacheOptions, Error, Isolation, Lake, Options, ScanOptions, Table, TableOptions,
    VacuumOptions,
};
use ledgerline_bucket::Bucket;
use ledgerline_bucket::testing::Verb;
use tokio::time::sleep;

use crate::{World, latest, pairs, rows, schema};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A table of a large file and some small ones, and a count of the requests for them.
struct Fixture {
    world: World,
    pairs: Vec<(i64, i64)>,
    gets: Arc<AtomicU64>,
}

impl Fixture {
    async fn new(large_rows: i64, small_files: i64) -> Self {
        let pair = |id: i64| (id, id.wrapping_mul(0x2545_f491_4f6c_dd1d));
        let pairs = Vec::from_iter((0..large_rows + small_files * 1000).map(pair));
        let (large, small) = pairs.split_at(large_rows as usize);
        let (world, gets) = (World::new(1), Arc::<AtomicU64>::default());
        let properties = [("carry".to_owned(), "false".to_owned())].into();
        let options = TableOptions { properties, ..TableOptions::default() };
        let table = world.lake().create_table("t", &schema(), &options).await.unwrap();
        for pairs in small.chunks(1000).chain([large]) {
            table.append(rows(pairs)).await.unwrap();
        }
        let counter = gets.clone();
        world.bucket.script(move |verb, key| {
            counter
                .fetch_add((verb == Verb::Get && key.contains("/data/")).into(), Ordering::SeqCst);
            None
        });
        Self { world, pairs, gets }
    }

    async fn open(&self, cache: &Cache) -> Table {
        let options = Options { cache: Some(cache.clone()), hedge: false, ..Options::default() };
        let lake = Lake::new(self.world.bucket.clone(), self.world.env.clone(), options);
        lake.table("t").await.unwrap()
    }

    /// How many requests for data a new handle makes to read it all.
    async fn read(&self, cache: &Cache) -> u64 {
        assert!(latest(&self.open(cache).await).await == self.pairs);
        self.gets.swap(0, Ordering::SeqCst)
    }
}

fn cache(bytes: u64, folder: Option<&Path>) -> Cache {
    Cache::new(&CacheOptions { bytes: Some(bytes), folder: folder.map(Into::into) }).unwrap()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_repeated_scan_fetches_only_what_did_not_fit() {
    let table = Fixture::new(300_000, 20).await;
    let (none, small, large) = (cache(0, None), cache(100_000, None), cache(64 << 20, None));
    let all = table.read(&none).await;
    assert!(all > 21);
    assert_eq!(table.read(&none).await, all);
    assert_eq!((table.read(&large).await, table.read(&large).await), (all, 0));
    assert_eq!(table.read(&small).await, all);
    assert!(table.read(&small).await > all / 2);
}

#[tokio::test(start_paused = true)]
async fn files_that_lie_in_the_log_are_kept_too() {
    let pairs = Vec::from_iter((0..40).map(|id| (id, id)));
    let fixture = Fixture { world: World::new(1), pairs, gets: Arc::default() };
    fixture.world.table("t", &Vec::from_iter(fixture.pairs.chunks(1))).await;
    let (cache, mut gets) = (cache(64 << 20, None), Vec::new());
    for _ in 0..2 {
        fixture.world.bucket.take_counts();
        fixture.read(&cache).await;
        gets.push(fixture.world.bucket.take_counts().gets);
    }
    assert!(gets[0] >= gets[1] + 30, "{gets:?}");
}

#[tokio::test(start_paused = true)]
async fn a_folder_serves_later_processes_and_a_damaged_entry_is_fetched_again() {
    let (table, folder) = (Fixture::new(300_000, 2).await, tempfile::tempdir().unwrap());
    let new_process = || cache(64 << 20, Some(folder.path()));
    let all = table.read(&new_process()).await;
    assert_eq!(table.read(&cache(0, Some(folder.path()))).await, all, "it leaves the folder alone");
    assert_eq!(table.read(&new_process()).await, 0);

    type Damage = fn(&mut Vec<u8>, &[u8]);
    let damages: [Damage; 4] = [
        |bytes, _| bytes[9] ^= 1,
        |bytes, _| bytes.truncate(bytes.len() / 2),
        |bytes, _| bytes.clear(),
        |bytes, another| *bytes = another.to_vec(),
    ];
    for damage in damages {
        let files = files_in(folder.path());
        let mut previous = fs::read(files.last().unwrap()).unwrap();
        for file in files {
            let mut bytes = fs::read(&file).unwrap();
            let intact = bytes.clone();
            damage(&mut bytes, &std::mem::replace(&mut previous, intact));
            fs::write(file, bytes).unwrap();
        }
        assert_eq!((table.read(&new_process()).await, table.read(&new_process()).await), (all, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_keeps_within_its_size_and_loses_idle_entries_and_nothing_else() {
    let (table, folder) = (Fixture::new(1000, 60).await, tempfile::tempdir().unwrap());
    let (folder, most) = (folder.path(), 200_000);
    table.read(&cache(most, Some(folder))).await;
    let kept: u64 = files_in(folder).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!((most / 2..=most).contains(&kept), "{kept}");

    fs::write(folder.join("notes.txt"), "mine").unwrap();
    let old = files_in(folder);
    for file in &old {
        File::open(file).unwrap().set_modified(SystemTime::now() - DAY * 3).unwrap();
    }
    let other = Fixture { world: World::new(2), pairs: vec![(1, 1)], gets: Arc::default() };
    other.world.table("t", &[&other.pairs]).await;
    other.read(&cache(most, Some(folder))).await;
    let left = Vec::from_iter(old.into_iter().filter(|file| file.exists()));
    assert_eq!(left, [folder.join("notes.txt")]);
}

#[tokio::test(start_paused = true)]
async fn damage_in_the_bucket_is_noticed_and_not_kept() {
    for large_rows in [1000, 300_000] {
        let (table, folder) = (Fixture::new(large_rows, 0).await, tempfile::tempdir().unwrap());
        let (cache, bucket) = (cache(64 << 20, Some(folder.path())), &table.world.bucket);
        let scan = table.open(&cache).await.scan(ScanOptions::default()).await.unwrap();
        let location = scan.files().await.unwrap().remove(0).file.location;
        let key = location.key(scan.view().table().id()).unwrap();
        let whole = bucket.get(&key, None).await.unwrap().unwrap().bytes;
        let mut altered = whole.to_vec();
        altered[whole.len() / 2] ^= 1;
        bucket.put(&key, altered.into()).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(scan.collect().await, Err(Error::Corrupt { .. })));
        }
        bucket.put(&key, whole).await.unwrap();
        table.read(&cache).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_that_is_held_is_read_from_the_cache_until_it_expires() {
    let fixture = Fixture::new(1000, 1).await;
    let table = fixture.open(&cache(64 << 20, None)).await;
    let held = table.scan(ScanOptions::default()).await.unwrap();
    let snapshot = table.lake().snapshot(None, None).await.unwrap();
    snapshot.pin("close", DAY * 900).await.unwrap();
    assert!(pairs(&held).await == fixture.pairs);
    table.overwrite(rows(&[(4, 40)]), None).await.unwrap();
    sleep(DAY * 400).await;
    let vacuum = async || fixture.world.lake().vacuum(VacuumOptions::default(), |_, _| {}).await;
    assert_eq!(vacuum().await.unwrap().data_files, 0);
    fixture.gets.store(0, Ordering::SeqCst);
    assert!(pairs(&held).await == fixture.pairs);
    assert_eq!(fixture.gets.load(Ordering::SeqCst), 0);

    table.lake().unpin("close").await.unwrap();
    sleep(DAY).await;
    assert_eq!(vacuum().await.unwrap().data_files, 2);
    assert!(matches!(held.collect().await, Err(Error::Expired(_))));
}

#[tokio::test(start_paused = true)]
async fn writers_keep_nothing() {
    let (fixture, folder) = (Fixture::new(1000, 2).await, tempfile::tempdir().unwrap());
    let table = fixture.open(&cache(64 << 20, Some(folder.path()))).await;
    let transaction = table.lake().transaction(Isolation::default());
    let view = transaction.join(&table).unwrap().view().await.unwrap();
    assert!(pairs(&view.scan(None, None).unwrap()).await == fixture.pairs);
    table.delete("kg > 0").await.unwrap();
    crate::compact(&table).await.unwrap();
    table.verify().await.unwrap();
    assert_eq!(files_in(folder.path()), [""; 0].map(PathBuf::from));
}
