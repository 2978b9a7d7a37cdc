//! Puts a load on any S3 server and prints one line of JSON. `scripts/bench-store` drives it.
//!
//! The server is named by the `AWS_*` variables; `AWS_ENDPOINT_URL` may list several nodes, each as
//! `http://host:port`.

mod connection;

use std::error::Error;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::select_ok;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use self::connection::Connection;

static FIRST_FAILURE: Once = Once::new();

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Verb {
    /// Put-if-absent of keys 0, 1, 2 and so on
    Put,
    /// Get of a random key below --keys
    Get,
    /// Get of a key that does not exist
    Miss,
}

#[derive(Parser)]
struct Load {
    verb: Verb,
    #[arg(long, default_value = "corvid")]
    bucket: String,
    #[arg(long, default_value = "load")]
    prefix: String,
    #[arg(long, default_value_t = 1024)]
    bytes: usize,
    /// Objects' sizes are spread evenly from this up to --bytes
    #[arg(long)]
    least_bytes: Option<usize>,
    /// A put goes in so many copies at once, and is timed until one has won
    #[arg(long, default_value_t = 1)]
    copies: usize,
    /// A get asks for so many bytes from a random place
    #[arg(long)]
    range: Option<usize>,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// Requests a second, each timed from when it was due; by default as fast as possible
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 512)]
    connections: usize,
    /// Puts stop after this many
    #[arg(long, default_value_t = u64::MAX)]
    keys: u64,
}

struct Run {
    load: Load,
    body: Bytes,
    start: Instant,
    next: AtomicU64,
    shed: AtomicU64,
}

impl Run {
    /// The waits of one worker, which has a connection for each copy. A failed request waits for ever. One that is told
    /// to slow down is counted apart, and its connection rests as a client's would.
    async fn work(self: Arc<Self>, stores: Vec<AmazonS3>) -> Vec<Duration> {
        let (load, mut waits) = (&self.load, Vec::new());
        loop {
            let number = self.next.fetch_add(1, Relaxed);
            let due =
                load.rate.map(|rate| self.start + Duration::from_secs_f64(number as f64 / rate));
            let from = due.unwrap_or_else(Instant::now);
            let all_put = matches!(load.verb, Verb::Put) && number >= load.keys;
            if all_put || (from - self.start).as_secs_f64() > load.seconds {
                return waits;
            }
            if let Some(due) = due {
                sleep_until(due).await;
            }
            match self.request(&stores, number).await {
                Ok(true) => waits.push(from.elapsed()),
                Err(error) if error.to_string().contains("SlowDown") => {
                    self.shed.fetch_add(1, Relaxed);
                    sleep(Duration::from_millis(rand::random_range(100..500))).await;
                }
                failure => {
                    FIRST_FAILURE.call_once(|| eprintln!("first failure: {failure:?}"));
                    waits.push(Duration::MAX);
                }
            }
        }
    }

    /// Whether the answer was the right one.
    async fn request(&self, stores: &[AmazonS3], number: u64) -> object_store::Result<bool> {
        let key =
            |number: u64| Path::from(format!("{}/{}/{number:012}", self.load.prefix, number % 64));
        let least = self.load.least_bytes.unwrap_or(self.body.len());
        let body = |number: u64| {
            let spread = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
            self.body.slice(..least + spread % (self.body.len() - least + 1))
        };
        let store = &stores[0];
        match self.load.verb {
            Verb::Put => {
                let copy = |store: &AmazonS3| {
                    let (store, key, body) = (store.clone(), key(number), body(number).into());
                    let mode = PutMode::Create.into();
                    let put = tokio::spawn(async move { store.put_opts(&key, body, mode).await });
                    Box::pin(async { put.await? })
                };
                select_ok(stores.iter().map(copy)).await.map(|_| true)
            }
            Verb::Get => {
                let number = rand::random_range(0..self.load.keys);
                let (key, body) = (key(number), body(number));
                let Some(length) = self.load.range else {
                    return Ok(store.get(&key).await?.bytes().await? == body);
                };
                let start = rand::random_range(0..=body.len() - length);
                let found = store.get_range(&key, start as u64..(start + length) as u64).await?;
                Ok(found == body[start..start + length])
            }
            Verb::Miss => match store.get(&key(!number)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(true),
                other => other.map(|_| false),
            },
        }
    }
}

#[tokio::main(worker_threads = 16)]
async fn main() -> Result<(), Box<dyn Error>> {
    let load = Load::parse();
    // Otherwise Linux stalls us each time that our connections double its table of descriptors.
    rustix::io::fcntl_dupfd_cloexec(std::io::stdout(), load.connections as i32 + 64).ok();
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(&load.bucket)
        .with_http_connector(Connection::default())
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let connect = |endpoint: &str| {
        let builder = builder.clone().with_config("aws_endpoint_url_s3".parse()?, endpoint);
        builder.with_endpoint(endpoint).build()
    };
    let endpoints = std::env::var("AWS_ENDPOINT_URL")?;
    let stores = endpoints.split(',').cycle().take(load.connections).map(connect);
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    let mut body = vec![0; load.bytes];
    // The same in each run, so that a get can check what an earlier run put.
    SmallRng::seed_from_u64(0).fill_bytes(&mut body);
    let (next, shed) = Default::default();
    let run = Arc::new(Run { load, body: body.into(), start: Instant::now(), next, shed });
    let work = |stores: &[AmazonS3]| tokio::spawn(run.clone().work(stores.to_vec()));
    let workers = stores.chunks(run.load.copies).map(work);
    let mut waits = futures::future::try_join_all(workers).await?.concat();
    let seconds = run.start.elapsed().as_secs_f64();
    waits.sort_unstable();
    let done = waits.partition_point(|wait| *wait < Duration::MAX);
    let ms = |share: f64| {
        let wait = waits.get((waits.len().saturating_sub(1) as f64 * share) as usize);
        wait.filter(|wait| **wait < Duration::MAX)
            .map(|wait| (wait.as_micros() / 10) as f64 / 100.0)
    };
    let result = serde_json::json!({
        "verb": format!("{:?}", run.load.verb).to_lowercase(),
        "rate": run.load.rate,
        "per_second": (done as f64 / seconds).round(),
        "done": done,
        "failed": waits.len() - done,
        "shed": run.shed.load(Relaxed),
        "p50_ms": ms(0.5), "p99_ms": ms(0.99), "p999_ms": ms(0.999), "max_ms": ms(1.0),
    });
    println!("{result}");
    Ok(())
}
