//! The index against a scan, with builders that fail, die, freeze and race.

#![allow(clippy::unwrap_used)]

mod common;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Profile, Verb};
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_format::{Error, Result, TableId, layout};
use ledgerline_keys::{Found, Index, Indexes, Live, Reuse, Sizes};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use common::{Modulo, Table, hash};

const TABLE: TableId = TableId(7);
/// So few that most keys have several rows.
const KEYS: Modulo = Modulo(97);

#[derive(Clone)]
struct World {
    env: Env,
    memory: Arc<Memory>,
}

impl World {
    fn new(seed: u64) -> Self {
        let env = Env::simulated(seed, Instant::now());
        Self { memory: Arc::new(Memory::new(env.clone())), env }
    }

    fn process(&self, faults: Faults) -> (Arc<Index>, Arc<Faulty>) {
        let bucket = Faulty::new(self.memory.clone(), self.env.clone(), faults);
        let policy = Policy { hedge: false, ..Policy::default() };
        let indexes =
            Indexes::new(Objects::new(bucket.clone(), self.env.clone(), policy), Sizes::TINY);
        indexes.keep_on_disk(8 << 10);
        (indexes.of(TABLE), bucket)
    }

    fn index(&self) -> Arc<Index> {
        self.process(Faults::default()).0
    }

    fn below(&self, end: usize) -> usize {
        self.env.random() as usize % end
    }

    /// The keys of the index's objects. The root is the last.
    async fn objects(&self) -> Vec<String> {
        let listed = self.memory.list(&format!("tables/{TABLE}/"), None).await.unwrap();
        listed.into_iter().map(|object| object.key).collect()
    }

    async fn flip_a_bit(&self, key: &str) {
        let Some(object) = self.memory.get(key, None).await.unwrap() else { return };
        let mut bytes = object.bytes.to_vec();
        let at = self.below(bytes.len());
        bytes[at] ^= 4;
        self.memory.put(key, bytes.into()).await.unwrap();
    }
}

async fn maintain(index: &Index, live: &Live) -> Result<u64> {
    let rows = index.extend(live, &KEYS).await?;
    while index.merge(live).await? {}
    Ok(rows)
}

/// Checks a lookup against a scan, and says how many files it left to be scanned.
async fn check(index: &Index, live: &Live, keys: impl Iterator<Item = u64>, reuse: Reuse) -> usize {
    let mut hashes = Vec::from_iter(keys.map(hash));
    hashes.sort_unstable();
    let Found { mut entries, unindexed, .. } =
        index.find(&hashes, live.files.clone(), reuse).await.unwrap();
    let scan = |files: &[_]| {
        Vec::from_iter(
            files.iter().flat_map(|live| KEYS.rows(live)).filter(|it| hashes.contains(&it.hash)),
        )
    };
    let mut expected = scan(&live.files);
    entries.extend(scan(&unindexed));
    entries.sort_unstable();
    expected.sort_unstable();
    assert_eq!(entries, expected);
    unindexed.len()
}

async fn unindexed(index: &Index, live: &Live) -> usize {
    check(index, live, 0..KEYS.0 + 3, Reuse::Unlikely).await
}

fn table_of(files: usize) -> Table {
    let mut table = Table::new();
    (0..files).for_each(|_| table.append(20));
    table
}

/// Indexes whatever version is the latest, for ever. One request in fifty is held up for minutes,
/// and the process is killed and replaced now and then.
async fn run_builders(world: World, versions: Arc<Mutex<Vec<Live>>>) {
    let late_by = Duration::from_secs(90);
    let faults = Faults {
        profile: Profile::S3,
        errors: 0.02,
        lost_replies: 0.02,
        late_writes: 0.02,
        late_by,
        ..Faults::default()
    };
    loop {
        let ((index, bucket), env) = (world.process(faults), world.env.clone());
        bucket.script(move |_, _| (env.random() % 50 == 0).then_some(Fault::Stall(late_by * 2)));
        let life = async {
            loop {
                let live = versions.lock().last().cloned().unwrap();
                sleep(Duration::from_secs([0, 0, 1, 40][world.below(4)])).await;
                let _ = maintain(&index, &live).await;
                check(&index, &live, 0..9, Reuse::Likely).await;
            }
        };
        let _ = timeout(Duration::from_millis(world.env.random() % 60_000), life).await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_version_gets_exact_answers_whatever_befalls_the_builders() {
    let (mut files, mut scanned) = (0, 0);
    for seed in 0..8 {
        let (world, mut table) = (World::new(seed), table_of(3));
        let (versions, reader) = (Arc::new(Mutex::new(vec![table.live.clone()])), world.index());
        let builders =
            [(); 3].map(|()| tokio::spawn(run_builders(world.clone(), versions.clone())));
        for _ in 0..120 {
            let old = {
                let versions = versions.lock();
                versions[world.below(versions.len())].clone()
            };
            let (count, objects) = (table.live.files.len(), world.objects().await);
            let victim = objects.get(world.below(objects.len().max(1))..).and_then(<[_]>::first);
            match (world.below(24), victim) {
                (0, _) => table.restore(&old),
                (1, Some(key)) => world.flip_a_bit(key).await,
                (2, Some(key)) => world.memory.delete(std::slice::from_ref(key)).await.unwrap(),
                (3..9, _) => {
                    let first = world.below(count);
                    table.compact(first..count.min(first + 1 + world.below(4)));
                }
                _ => table.append(1 + world.below(30) as u64),
            }
            versions.lock().push(table.live.clone());
            sleep(Duration::from_secs(3)).await;
            unindexed(&reader, &old).await;
            scanned += unindexed(&world.index(), &table.live).await;
            files += table.live.files.len();
        }
        for builder in builders {
            builder.abort();
            assert!(builder.await.unwrap_err().is_cancelled());
        }
        sleep(Duration::from_secs(600)).await;
        let index = world.index();
        index.drop_damaged(&table.live).await.unwrap();
        maintain(&index, &table.live).await.unwrap();
        index.verify(&table.live, &KEYS).await.unwrap();
        assert_eq!(unindexed(&world.index(), &table.live).await, 0, "seed {seed}");
    }
    assert!((files / 50..files / 2).contains(&scanned), "{scanned} of {files} files were scanned");
}

#[tokio::test(start_paused = true)]
async fn runs_stay_few_and_replaced_ones_are_deleted() {
    let (world, mut table) = (World::new(1), Table::new());
    let (builder, bucket) = world.process(Faults::default());
    for _ in 0..255 {
        table.append(4);
        assert_eq!(maintain(&builder, &table.live).await.unwrap(), 4);
        sleep(Duration::from_secs(30)).await;
    }
    assert!(bucket.take_counts().puts < 255 * 4);
    maintain(&builder, &table.live).await.unwrap();
    assert_eq!(world.objects().await.len(), builder.part_names().await.unwrap().len() + 1);

    let (reader, bucket) = world.process(Faults::default());
    assert_eq!(check(&reader, &table.live, 5..6, Reuse::Unlikely).await, 0);
    assert!(bucket.take_counts().gets <= 16);
}

#[tokio::test(start_paused = true)]
async fn a_root_that_a_frozen_builder_overwrote_is_mended_without_reading_data() {
    // After 12 appends the old root's one run is still there. After 16 it has been merged away.
    for (appends, left_to_scan) in [(12, 12), (16, 18)] {
        let (world, mut table) = (World::new(2), table_of(2));
        let (builder, root) = (world.index(), layout::index_root(TABLE));
        maintain(&builder, &table.live).await.unwrap();
        let stale = world.memory.get(&root, None).await.unwrap().unwrap().bytes;
        for _ in 0..appends {
            table.append(20);
            maintain(&builder, &table.live).await.unwrap();
            sleep(Duration::from_secs(30)).await;
        }
        world.memory.put(&root, stale).await.unwrap();
        assert_eq!(unindexed(&world.index(), &table.live).await, left_to_scan);
        assert_eq!(maintain(&builder, &table.live).await.unwrap(), 0);
        assert_eq!(unindexed(&world.index(), &table.live).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_runs_were_merged_away_reads_the_root_again() {
    let (world, mut table) = (World::new(3), table_of(1));
    let (builder, reader, first) = (world.index(), world.index(), table.live.clone());
    maintain(&builder, &first).await.unwrap();
    reader.prepare().await.unwrap();
    for _ in 0..5 {
        table.append(20);
        maintain(&builder, &table.live).await.unwrap();
        sleep(Duration::from_secs(30)).await;
    }
    assert_eq!(unindexed(&reader, &first).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_is_reported_and_like_a_missing_one_is_rebuilt() {
    for (place, is_deleted) in (0..5).flat_map(|place| [(place, false), (place, true)]) {
        let (world, table) = (World::new(4), table_of(3));
        maintain(&world.index(), &table.live).await.unwrap();
        let objects = world.objects().await;
        assert_eq!(objects.len(), 5);
        match is_deleted {
            true => world.memory.delete(&objects[place..=place]).await.unwrap(),
            false => world.flip_a_bit(&objects[place]).await,
        }
        match world.index().verify(&table.live, &KEYS).await {
            Err(Error::Corrupt { key, .. }) => assert!(key == objects[place] && !is_deleted),
            // Without its root there is no index to speak of.
            other => assert!(is_deleted && other == Ok(u64::from(place < 4)), "{other:?}"),
        }
        assert_eq!(unindexed(&world.index(), &table.live).await, 3);

        let builder = world.index();
        if !is_deleted {
            builder.drop_damaged(&table.live).await.unwrap();
        }
        assert_eq!(maintain(&builder, &table.live).await.unwrap(), 60);
        assert_eq!(unindexed(&world.index(), &table.live).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn verify_notices_an_index_of_other_keys() {
    let (world, table) = (World::new(5), table_of(3));
    maintain(&world.index(), &table.live).await.unwrap();
    let outcome = world.index().verify(&table.live, &Modulo(59)).await;
    assert!(matches!(outcome, Err(Error::Corrupt { .. })));
}

#[tokio::test(start_paused = true)]
async fn parts_on_disk_are_not_fetched_again_nor_are_those_just_written() {
    let (world, mut table) = (World::new(6), table_of(3));
    let (index, bucket) = world.process(Faults::default());
    maintain(&index, &table.live).await.unwrap();
    check(&index, &table.live, 0..KEYS.0, Reuse::Likely).await;
    table.append(20);
    maintain(&index, &table.live).await.unwrap();
    bucket.script(|verb, _| (verb == Verb::Get).then_some(Fault::Rejected));
    assert_eq!(check(&index, &table.live, 0..KEYS.0, Reuse::Likely).await, 0);
}

#[tokio::test(start_paused = true)]
async fn many_keys_in_one_small_file_are_left_to_a_scan() {
    let (world, mut table) = (World::new(7), table_of(200));
    maintain(&world.index(), &table.live).await.unwrap();
    table.live.files.truncate(1);
    assert_eq!(check(&world.index(), &table.live, 0..1, Reuse::Unlikely).await, 0);
    assert_eq!(unindexed(&world.index(), &table.live).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_run_of_another_log_answers_only_for_the_files_that_the_logs_share() {
    let (world, mut original) = (World::new(8), table_of(2));
    let mut copy = original.clone();
    (0..9).for_each(|_| original.append(20));
    maintain(&world.index(), &original.live).await.unwrap();
    (0..3).for_each(|_| copy.append(7));
    assert_eq!(unindexed(&world.index(), &copy.live).await, 3);

    let builder = world.index();
    for _ in 0..20 {
        maintain(&builder, &copy.live).await.unwrap();
        assert_eq!(unindexed(&world.index(), &copy.live).await, 0);
        builder.verify(&copy.live, &KEYS).await.unwrap();
        copy.append(7);
    }
}

#[tokio::test(start_paused = true)]
async fn a_build_that_has_the_memory_writes_each_entry_once() {
    let (table, mut counts) = (table_of(80), Vec::new());
    // With none, with enough for its steps, and with enough for all of it.
    for bytes in [0, 64 << 10, 1 << 20] {
        let world = World::new(1);
        let bucket = Faulty::new(world.memory.clone(), world.env.clone(), Faults::default());
        let parts = Arc::new(Mutex::new(0));
        let counted = parts.clone();
        bucket.script(move |verb, key| {
            let is_part = key.contains("/index/") && !key.ends_with("/root");
            *counted.lock() += u64::from(verb == Verb::Put && is_part);
            None
        });
        let objects = Objects::new(bucket, world.env.clone(), Policy::default());
        let indexes = Indexes::new(objects, Sizes::TINY);
        indexes.sort_in_memory(bytes);
        maintain(&indexes.of(TABLE), &table.live).await.unwrap();
        assert_eq!(unindexed(&world.index(), &table.live).await, 0);
        counts.push(*parts.lock());
    }
    let once = table.next_row / u64::from(Sizes::TINY.part_entries);
    assert!(counts[0] > counts[1] && counts[1] > once && counts[2] == once, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_handle_forgets_the_indexes_of_tables_that_it_no_longer_uses() {
    let World { env, memory } = World::new(1);
    let indexes = Indexes::new(Objects::new(memory, env, Policy::default()), Sizes::TINY);
    let in_use = indexes.of(TABLE);
    let met = Vec::from_iter((100..5000).map(|id| Arc::downgrade(&indexes.of(TableId(id)))));
    assert_eq!(met.iter().filter(|index| index.strong_count() > 0).count(), 1024);
    assert!(Arc::ptr_eq(&in_use, &indexes.of(TABLE)));
}

#[tokio::test(start_paused = true)]
async fn many_keys_cost_a_block_each_and_absent_ones_soon_cost_nothing() {
    let (world, mut table, keys) = (World::new(9), Table::new(), Modulo(u64::MAX));
    table.append(1 << 20);
    let open = || {
        let bucket = Faulty::new(world.memory.clone(), world.env.clone(), Faults::default());
        let policy = Policy { hedge: false, ..Policy::default() };
        let objects = Objects::new(bucket.clone(), world.env.clone(), policy);
        (Indexes::new(objects, Sizes::USUAL).of(TABLE), bucket)
    };
    open().0.extend(&table.live, &keys).await.unwrap();

    let (index, bucket) = open();
    let find = async |first: u64| {
        let mut hashes = Vec::from_iter((first..first + 100).map(hash));
        hashes.sort_unstable();
        let found = index.find(&hashes, table.live.files.clone(), Reuse::Unlikely).await.unwrap();
        assert!(found.unindexed.is_empty());
        let counts = bucket.take_counts();
        (found.entries.len(), counts.gets, counts.bytes_read)
    };
    for first in [0, 500] {
        let (found, _, bytes) = find(first).await;
        assert!(found == 100 && bytes < 100 * 5000, "{found} keys took {bytes} bytes");
    }
    for first in [2 << 20, 3 << 20] {
        assert_eq!(find(first).await.0, 0);
    }
    let (found, gets, _) = find(4 << 20).await;
    assert!(found == 0 && gets <= 2, "{gets} requests");
    assert_eq!(find((1 << 20) - 50).await.0, 50);
}
