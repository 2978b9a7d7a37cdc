//! The CPU that one thread spends on each request to S3. Run it under `scripts/with-cluster`:
//! `request_cpu s3://BUCKET/PREFIX [OPTION=VALUE...]`. Needs Linux.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_bucket::{Env, Hedging, Objects, Policy, open};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AT_ONCE: u32 = 128;

fn cpu() -> Result<Duration, Box<dyn Error>> {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(counts.split(' ').next().unwrap_or_default().parse()?))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let (uri, options) = words.split_first().ok_or("name a bucket")?;
    let bucket = open(uri, options.iter().filter_map(|option| option.split_once('=')))?;
    let objects = Objects::new(bucket, Env::system(), Policy { hedge: false, ..Policy::default() });
    let folder = objects.env().random();
    let cases = [
        ("warming up", 0, 0, 20),
        ("get, missing", 0, 0, 200),
        ("claim, 1 kB", 1, 1000, 100),
        ("get, 1 kB", 1, 0, 100),
        ("claim, 25 kB", 2, 25_000, 20),
        ("get, 25 kB", 2, 0, 20),
    ];
    for (name, set, length, each) in cases {
        let (before, body) = (cpu()?, Bytes::from(vec![7; length]));
        let caller = |caller| {
            let (objects, body) = (objects.clone(), body.clone());
            tokio::spawn(async move {
                for number in 0..each {
                    let key = format!("tables/{folder:016x}/log/{set}/{caller:04}-{number:016}");
                    match length {
                        0 => drop(objects.get(&key, None, Hedging::Normal).await?),
                        _ => drop(objects.claim(&key, body.clone(), Hedging::Normal).await?),
                    }
                }
                Ok::<_, ledgerline_format::Error>(())
            })
        };
        try_join_all((0..AT_ONCE).map(caller)).await?.into_iter().collect::<Result<(), _>>()?;
        println!("{name}: {:.1?}", (cpu()? - before) / (AT_ONCE * each));
    }
    Ok(())
}
