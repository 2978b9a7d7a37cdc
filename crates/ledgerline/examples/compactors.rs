//! Compactors on one table beside a stream of small files, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline --example compactors -- compactors=40 rate=300
//! ```
//! Settings: compactors, every (seconds between one's runs), rate (files a second), seconds, rows
//! (in a file), partitions, late (the second at which all the compactors start), kill (one dies
//! and is replaced every so many seconds), eager (1 is `Effort::Normal`). The files are real, and
//! the processor is free. With no relay, every process commits through the bucket.

#![allow(clippy::unwrap_used, missing_docs)]

use std::sync::Arc;
use std::time::Duration;

use ledgerline::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use ledgerline::{CompactOptions, CompactReport, Lake, Options, Table, TableOptions, Target};
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Memory};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

fn setting(name: &str, default: u64) -> u64 {
    let given =
        std::env::args().find_map(|arg| arg.strip_prefix(&format!("{name}="))?.parse().ok());
    given.unwrap_or(default)
}

fn batch(number: u64) -> RecordBatch {
    let (number, rows) = (number.cast_signed(), setting("rows", 100).cast_signed());
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(number * rows..(number + 1) * rows));
    let part = number % setting("partitions", 1).cast_signed();
    let parts: ArrayRef = Arc::new(Int64Array::from_value(part, ids.len()));
    RecordBatch::try_from_iter([("id", ids), ("part", parts)]).unwrap()
}

async fn stream(table: Table, start: Instant) -> u64 {
    let (rate, mut appends, mut bytes) = (setting("rate", 300), JoinSet::new(), 0);
    for number in 0..rate * setting("seconds", 90) {
        sleep_until(start + Duration::from_secs(number) / rate as u32).await;
        let table = table.clone();
        appends.spawn(async move {
            let staged = table.stage(batch(number)).await.unwrap();
            let bytes = staged.files[0].bytes;
            table.commit([staged]).await.map(|_| bytes).unwrap()
        });
    }
    while let Some(written) = appends.join_next().await {
        bytes += written.unwrap();
    }
    bytes
}

async fn compact(table: Table, total: Arc<Mutex<CompactReport>>) {
    let is_eager = setting("eager", 0) > 0;
    let options = if is_eager { CompactOptions::default() } else { CompactOptions::background() };
    let (mut compactor, env) = (table.compactor(options), table.lake().logs().objects().env());
    loop {
        let report = compactor.run(|_, _| ()).await.unwrap();
        *total.lock() += report;
        sleep(env.jitter(Duration::from_secs(setting("every", 5)))).await;
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let began = Instant::now();
    let memory = Arc::new(Memory::new(Env::simulated(0, began)));
    let bucket = |seed| {
        let faults = Faults { profile: Profile::S3, ..Faults::default() };
        Faulty::new(memory.clone(), Env::simulated(seed, began), faults)
    };
    let open = |bucket, seed| Lake::new(bucket, Env::simulated(seed, began), Options::default());
    let options = TableOptions { partition_by: vec!["part".to_owned()], ..TableOptions::default() };
    let table = open(bucket(1), 2).create_table("t", &batch(0).schema(), &options).await.unwrap();
    let (theirs, total, start) =
        (bucket(3), Arc::<Mutex<CompactReport>>::default(), Instant::now());
    let writer = tokio::spawn(stream(table.clone(), start));
    let compactor = |seed| {
        let table = open(theirs.clone(), 100 + seed).table_by_id(table.id(), "t");
        tokio::spawn(compact(table, total.clone()))
    };

    let (mut compactors, mut levels) = (Vec::new(), Vec::new());
    for second in 0..setting("seconds", 90) {
        if second == setting("late", 0) {
            compactors.extend((0..setting("compactors", 40)).map(compactor));
        } else if second.checked_rem(setting("kill", 0)) == Some(0) && !compactors.is_empty() {
            compactors.remove(0).abort();
            compactors.push(compactor(1000 + second));
        }
        sleep_until(start + Duration::from_secs(second + 1)).await;
        let view = table.view(Target::Latest).await.unwrap();
        levels.push(view.log_view().totals().await.unwrap().files);
    }
    let (appended, total, counts) = (writer.await.unwrap(), *total.lock(), theirs.take_counts());
    let most = Vec::from_iter(levels.chunks(15).filter_map(|levels| levels.iter().max()));
    println!("most files in each 15 s: {most:?}");
    println!(
        "{} attempts, {} lost, {} yielded; wasted {:.1}%; wrote {:.2} of the bytes appended",
        total.attempts,
        total.conflicts,
        total.yielded,
        100.0 * total.bytes_wasted as f64 / total.bytes_written as f64,
        total.bytes_written as f64 / appended as f64,
    );
    println!("compactors made {} GETs and {} PUTs", counts.gets, counts.puts + counts.creates);
}
