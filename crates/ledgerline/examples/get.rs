//! Measures reads by key on the `s3` profile, in simulated time, which leaves out the processor's.
//!
//! `cargo run --release --example get -- [millions of rows]`

#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use futures::stream::{self, StreamExt};
use ledgerline::arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use ledgerline::{Lake, Options, Rows, TableOptions};
use ledgerline_bucket::testing::{Faults, Faulty, Profile};
use ledgerline_bucket::{Env, Memory};
use tokio::time::Instant;

const BATCH_ROWS: u64 = 50_000;
const TRIALS: usize = 50;

fn mix(number: u64) -> u64 {
    let number = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (number ^ number >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(23)
}

fn uuid(row: u64) -> String {
    let hex = format!("{:016x}{:016x}", mix(row), mix(!row >> 1));
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

fn shipments(rows: &[u64]) -> RecordBatch {
    let each = || rows.iter().copied();
    let text = |make: fn(u64) -> String| Arc::new(StringArray::from_iter_values(each().map(make)));
    let columns: [(&str, ArrayRef); 6] = [
        ("id", text(uuid)),
        ("depot", text(|row| format!("depot-{}", mix(row) % 200))),
        ("customer", text(|row| format!("customer-{}", mix(row) % 1_000_000))),
        ("seen", Arc::new(Int64Array::from_iter_values(each().map(|row| row as i64 * 1000)))),
        (
            "route",
            Arc::new(Int64Array::from_iter_values(each().map(|row| (mix(row) % 20_000) as i64))),
        ),
        ("kg", Arc::new(Float64Array::from_iter_values(each().map(|row| mix(row) as f64 / 1e17)))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let rows = std::env::args().nth(1).map_or(50, |millions| millions.parse().unwrap()) * 1_000_000;
    let env = Env::simulated(1, Instant::now());
    let bucket = Faulty::new(Arc::new(Memory::new(env.clone())), env.clone(), Faults::default());
    let open = || Lake::new(bucket.clone(), env.clone(), Options::default());
    let options = TableOptions { key: vec!["id".to_owned()], ..TableOptions::default() };
    let table = open().create_table("t", &shipments(&[]).schema(), &options).await.unwrap();
    let batches = stream::iter(0..rows / BATCH_ROWS)
        .map(|batch| Ok(shipments(&Vec::from_iter(batch * BATCH_ROWS..(batch + 1) * BATCH_ROWS))));
    table.append(Rows::stream(batches)).await.unwrap();
    println!("{} MB of data", bucket.take_counts().bytes_written / 1_000_000);
    table.lake().close().await;
    table.index_keys().await.unwrap();
    bucket.set(|faults| faults.profile = Profile::S3);

    for (count, is_cold) in [(1, true), (1, false), (10, true), (1000, true)] {
        let (mut waits, mut gets, mut bytes) = (Vec::new(), 0, Vec::new());
        let warm = open().table("t").await.unwrap();
        for _ in 0..if count > 10 { 3 } else { TRIALS } {
            let keys = shipments(&Vec::from_iter((0..count).map(|_| env.random() % rows)));
            bucket.take_counts();
            let began = Instant::now();
            let table = if is_cold { open().table("t").await.unwrap() } else { warm.clone() };
            let found = table.get(keys, None).await.unwrap().collect().await.unwrap();
            assert!(found.iter().map(RecordBatch::num_rows).sum::<usize>() >= count - count / 100);
            waits.push(began.elapsed());
            let counts = bucket.take_counts();
            gets += counts.gets;
            bytes.push(counts.bytes_read / 1000);
        }
        waits.sort();
        bytes.sort_unstable();
        let (middle, last) = (waits.len() / 2, waits.len() - 1);
        println!(
            "{count} keys, {}: median {:?} and {} KB, most {:?} and {} KB, {} gets",
            if is_cold { "cold" } else { "warm" },
            waits[middle],
            bytes[middle],
            waits[last],
            bytes[last],
            gets / waits.len() as u64,
        );
    }
}
