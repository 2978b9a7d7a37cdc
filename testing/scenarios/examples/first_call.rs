//! What a new process pays to open a table by name, in simulated time on the `s3` profile.
//!
//! ```text
//! cargo run --release -p ledgerline-log --example first_call -- 20000
//! ```
//! The argument is the number of tables. The hot one takes transactions as well as appends, so the
//! lake log is busy too. Requests are those of the new process, and the relay's read of its pass.

#![allow(clippy::unwrap_used, missing_docs)]

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::testing::{Faulty, Profile};
use ledgerline_bucket::{Hedging, Objects, Policy};
use ledgerline_kit::{Process, Wires, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::{Health, Member, Network, Unreachable, Via};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

const SAMPLES: u32 = 100;

/// The test network, with the put and the get that a pass costs before the first call.
#[derive(Debug)]
struct WithPass(Arc<Wires>, Objects, OnceCell<()>);

#[async_trait]
impl Network for WithPass {
    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let pass = async || {
            self.1.put("pass", Bytes::new(), Hedging::Normal).await.unwrap();
            self.1.get("pass", None, Hedging::Prompt).await.unwrap();
        };
        self.2.get_or_init(pass).await;
        self.0.call(to, call).await
    }

    async fn health(&self, to: &Member) -> Option<Health> {
        self.0.health(to).await
    }
}

fn newcomer(world: &World) -> Process {
    let bucket = Faulty::new(world.memory.clone(), world.env(), world.faults);
    let objects = Objects::new(bucket.clone(), world.env(), Policy::default());
    let network = Arc::new(WithPass(world.wires.clone(), objects.clone(), OnceCell::new()));
    Process::new(objects, bucket, Via::Auto, Some(network))
}

/// Prints the median and the ninth decile of the wait, and the mean requests and bytes read.
async fn measure(world: &World, name: &str, writes: bool) {
    let sample = async |number| {
        sleep(Duration::from_millis(100) * number).await;
        let (me, began) = (newcomer(world), Instant::now());
        let table = me.writer.table_id(name).await.unwrap();
        if writes {
            me.writer.definition(table).await.unwrap();
            let change = me.staged(table).await;
            me.logs.objects().put("rows", Bytes::new(), Hedging::Normal).await.unwrap();
            me.writer.commit(vec![edit(table, change)]).await.unwrap();
        } else {
            me.logs.view(table, Target::Latest).await.unwrap();
        }
        let counts = me.bucket.take_counts();
        (began.elapsed().as_millis(), counts.gets + counts.creates + counts.puts, counts.bytes_read)
    };
    let mut samples = join_all((0..SAMPLES).map(sample)).await;
    samples.sort_unstable();
    let (requests, bytes) = samples.iter().fold((0, 0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
    let (count, what) = (samples.len(), if writes { "commit" } else { "read" });
    let (median, ninth) = (samples[count / 2].0, samples[count * 9 / 10].0);
    let (requests, kb) = (requests / count as u64, bytes / count as u64 / 1000);
    print!(" | {name} {what}: {median} / {ninth} ms, {requests} requests, {kb} KB");
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let tables: u32 = std::env::args().nth(1).map_or(2000, |count| count.parse().unwrap());
    let world = World::new(Profile::S3, 1);
    let owner = world.process(Via::Direct);
    let (hot, other) = (owner.create("hot").await, owner.create("other").await);
    for batch in Vec::from_iter(2..tables).chunks(100) {
        join_all(batch.iter().map(async |number| owner.create(&format!("t{number}")).await)).await;
    }
    for number in 0..20 {
        let writer = world.process(Via::Auto);
        let tables = if number < 2 { vec![hot, other] } else { vec![hot] };
        tokio::spawn(async move { while writer.append(&tables).await.is_ok() {} });
    }
    for relays in ["no relay", "a relay"] {
        if relays == "a relay" {
            world.start_relay("r").await;
        }
        sleep(Duration::from_secs(10)).await;
        print!("{relays}");
        measure(&world, "hot", true).await;
        measure(&world, "hot", false).await;
        println!();
    }
}
