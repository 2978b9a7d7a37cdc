//! Measures the key index on the `s3` profile, in simulated time.
//!
//! `cargo run --release -p ledgerline-keys --example layouts -- sizes|rivals|load [millions of keys]`

#![allow(clippy::unwrap_used)]

#[path = "../tests/common/mod.rs"]
mod common;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Hedging, Memory, Objects, Policy};
use ledgerline_format::TableId;
use ledgerline_keys::{Index, Indexes, Reuse, Sizes};
use tokio::time::Instant;

use common::{Modulo, Table, hash};

const DISTINCT: Modulo = Modulo(u64::MAX);
const FILE_ROWS: u64 = 1_000_000;
const TRIALS: u32 = 40;

struct World {
    env: Env,
    bucket: Arc<Faulty>,
}

impl World {
    fn new() -> Self {
        let env = Env::simulated(1, Instant::now());
        let faults = Faults { profile: Profile::S3, ..Faults::default() };
        Self { bucket: Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), faults), env }
    }

    fn objects(&self) -> Objects {
        Objects::new(self.bucket.clone(), self.env.clone(), Policy::default())
    }

    fn index(&self, sizes: Sizes) -> Arc<Index> {
        Indexes::new(self.objects(), sizes).of(TableId(1))
    }

    fn pick(&self, count: usize, keys: Range<u64>) -> Vec<u64> {
        Vec::from_iter((0..count).map(|_| keys.start + self.env.random() % (keys.end - keys.start)))
    }

    /// Prints the means of some trials.
    async fn measure(&self, what: String, trial: impl AsyncFn()) {
        self.bucket.take_counts();
        let began = Instant::now();
        for _ in 0..TRIALS {
            trial().await;
        }
        let (counts, trials) = (self.bucket.take_counts(), f64::from(TRIALS));
        let (gets, kb) = (counts.gets as f64 / trials, counts.bytes_read as f64 / trials / 1e3);
        println!("{what}: {gets:.1} gets, {kb:.0} KB, {:.0?}", began.elapsed() / TRIALS);
    }
}

fn hashes(keys: Vec<u64>) -> Vec<u128> {
    let mut hashes = Vec::from_iter(keys.into_iter().map(hash));
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

fn table_of(rows: u64) -> Table {
    let mut table = Table::new();
    (0..rows / FILE_ROWS).for_each(|_| table.append(FILE_ROWS));
    table
}

/// Cold lookups in the index as it is, with parts and blocks of several sizes.
async fn sizes(rows: u64) {
    for (part, block_entries) in [(20, 128), (18, 128), (22, 128), (20, 32), (20, 1024)] {
        let sizes = Sizes { part_entries: 1 << part, block_entries, ..Sizes::USUAL };
        let (world, table, began) = (World::new(), table_of(rows), Instant::now());
        let processor = std::time::Instant::now();
        world.index(sizes).extend(&table.live, &DISTINCT).await.unwrap();
        let written = world.bucket.take_counts().bytes_written as f64 / rows as f64;
        let (waited, worked) = (began.elapsed(), processor.elapsed());
        println!(
            "parts of 2^{part}, blocks of {block_entries}: {written:.1} bytes written a key, {waited:.0?} of waits, {worked:.0?} of work"
        );
        for count in [1, 10, 1000] {
            let trial = async || {
                let (index, hashes) = (world.index(sizes), hashes(world.pick(count, 0..rows)));
                let found = index.find(&hashes, table.live.files.clone(), Reuse::Unlikely).await;
                assert_eq!(found.unwrap().entries.len(), hashes.len());
            };
            world.measure(format!("  {count} keys"), trial).await;
        }
    }
}

/// The requests that other layouts would make, over parts of 2^20 entries and blocks of 128.
async fn rivals(rows: u64) {
    let world = World::new();
    world.objects().put("part", vec![0; 64 << 20].into(), Hedging::Idle).await.unwrap();
    // A name, the length of an entry, of a directory's line, of a filter's block, and whether the
    // order of entries is that of the rows.
    let layouts = [
        ("by hash, with a directory", 23, 8, 0, false),
        ("by hash, with a directory and a filter", 23, 8, 64, false),
        ("by key, UUID text", 43, 36, 0, false),
        ("by key, serial numbers", 11, 4, 0, true),
    ];
    for (name, entry, line, filter, is_serial) in layouts {
        for (count, keys) in
            [(1, 0..rows), (10, 0..rows), (1000, 0..rows), (1000, rows - 100_000..rows)]
        {
            let trial = async || {
                let place =
                    |key| if is_serial { key } else { (hash(key) % u128::from(rows)) as u64 };
                let places = Vec::from_iter(world.pick(count, keys.clone()).into_iter().map(place));
                let objects = world.objects();
                read(&objects, &[0], 1, 4096).await;
                if filter > 0 {
                    read(&objects, &places, filter * 8 / 10, filter).await;
                }
                read(&objects, &places, 1 << 20, (1 << 20) / 128 * line).await;
                read(&objects, &places, 128, 128 * entry).await;
            };
            world
                .measure(
                    format!("{name}, {count} of the last {} keys", keys.end - keys.start),
                    trial,
                )
                .await;
        }
    }
}

/// Fetches the units of so many entries and bytes that hold `places`, close ones together.
async fn read(objects: &Objects, places: &[u64], entries: u64, bytes: u64) {
    let mut units = Vec::from_iter(places.iter().map(|place| place / entries));
    units.sort_unstable();
    let is_close = |a: &u64, b: &u64| {
        (a * entries) >> 20 == (b * entries) >> 20 && (b - a) * bytes < 128 << 10
    };
    let lengths =
        units.chunk_by(is_close).map(|units| (units[units.len() - 1] - units[0] + 1) * bytes);
    let get = async |length| drop(objects.get("part", Some(0..length), Hedging::Prompt).await);
    stream::iter(lengths).for_each_concurrent(48, get).await;
}

/// A maintainer that each second indexes 300 new files of 100 rows, and looks up as many keys.
/// Compaction gathers those files every ten seconds, and rewrites a large one every seven.
async fn load(rows: u64) {
    const SECONDS: u32 = 300;
    let (world, mut table) = (World::new(), table_of(rows));
    let indexes = Indexes::new(world.objects(), Sizes::USUAL);
    let index = indexes.of(TableId(1));
    indexes.keep_on_disk(u64::MAX);
    index.extend(&table.live, &DISTINCT).await.unwrap();
    let (mut looking, mut building) = (Duration::ZERO, Duration::ZERO);
    world.bucket.take_counts();
    for second in 1..=SECONDS {
        let next = Instant::now() + Duration::from_secs(1);
        if second % 10 == 1 && second > 1 {
            table.compact(table.live.files.len() - 3000..table.live.files.len());
        }
        if second % 7 == 0 {
            let place = (u64::from(second / 7) % (rows / FILE_ROWS)) as usize;
            table.compact(place..place + 1);
        }
        (0..300).for_each(|_| table.append(100));
        let began = std::time::Instant::now();
        index.extend(&table.live, &DISTINCT).await.unwrap();
        while index.merge(&table.live).await.unwrap() {}
        building += began.elapsed();
        let (hashes, began) = (hashes(world.pick(30_000, 0..rows)), std::time::Instant::now());
        let found = index.find(&hashes, table.live.files.clone(), Reuse::Likely).await.unwrap();
        assert!(found.unindexed.is_empty() && found.entries.len() == hashes.len());
        looking += began.elapsed();
        tokio::time::sleep_until(next).await;
    }
    println!("in {SECONDS} s: {:?}", world.bucket.take_counts());
    println!(
        "each second: {:.0?} building, {:.0?} looking up",
        building / SECONDS,
        looking / SECONDS
    );
    let trial = async || {
        let (index, hashes) = (world.index(Sizes::USUAL), hashes(world.pick(1, 0..rows)));
        index.find(&hashes, table.live.files.clone(), Reuse::Unlikely).await.unwrap();
    };
    world.measure("then 1 key, cold".to_owned(), trial).await;
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let rows = std::env::args().nth(2).map_or(50, |millions| millions.parse().unwrap()) * 1_000_000;
    match std::env::args().nth(1).as_deref() {
        Some("rivals") => rivals(rows).await,
        Some("load") => load(rows).await,
        _ => sizes(rows).await,
    }
}
