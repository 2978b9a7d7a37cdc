//! What a plan of `fleet`'s hottest table costs its reader and the relays, in simulated time.
//!
//! ```text
//! cargo run --release -p ledgerline-scenarios --example hot_plans -- 300
//! ```
//! The argument is the reads a second. The table gains 3,000 commits a second, a sixth of them in
//! transactions, and its files are merged once they are three seconds old. The reader's time is real.

#![allow(clippy::unwrap_used, missing_docs)]

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::testing::Profile;
use ledgerline_commit::Edit;
use ledgerline_format::{
    Basis, Bounds, Change, ColumnBounds, Filter, Operation, TableId, Value, note::Author,
};
use ledgerline_kit::{Process, Wires, World, edit};
use ledgerline_log::Target;
use ledgerline_relay::{Member, Network, Unreachable, Via};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITERS: u64 = 1500;
const PERIOD: Duration = Duration::from_millis(500);
const RELAYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const SECONDS: u32 = 3;

/// Keeps the relays' work out of a reader's time, and counts the bytes of their replies.
#[derive(Debug)]
struct Apart(Arc<Wires>, AtomicU64);

#[async_trait]
impl Network for Apart {
    async fn call(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.call(to, call).await
    }

    async fn call_as_reader(&self, to: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let (wires, to) = (self.0.clone(), to.clone());
        let reply = tokio::spawn(async move { wires.call_as_reader(&to, call).await }).await;
        reply.unwrap().inspect(|reply| _ = self.1.fetch_add(reply.len() as u64, Relaxed))
    }
}

/// An append of one small file, with bounds like those of the benchmark's.
async fn append(me: &Process, table: TableId, tag: i64, content: &Bytes) -> Edit {
    let random = |below: u64| (me.logs.objects().env().random() % below) as i64;
    let (id, day, text) = (tag * 1_000_000, random(8), |it| Value::Bytes(Bytes::from_static(it)));
    let ends = [(id, id + 999), (day, day), (tag, tag), (random(100), 39_999 - random(100))];
    let ends = ends.map(|(min, max)| (Value::Int(min), Value::Int(max)));
    let ends = ends.into_iter().chain([(text(b"Antwerp"), text(b"Tacoma"))]);
    let column = |((min, max), column)| {
        let (min, max) = (Some(min), Some(max));
        ColumnBounds { column, min, max, nulls: false, values: true, null_count: 0 }
    };
    let mut change = Change { by: Author::new("stream", "host"), ..me.staged(table).await };
    let file = &mut change.add[0];
    file.bounds = Bounds(ends.zip(1..).map(column).collect());
    *file = file.clone().enclosing(content.slice(..content.len() - random(256) as usize));
    edit(table, change)
}

async fn stream(me: Process, number: u64, tables: [TableId; 2]) {
    let content = Bytes::from_iter((0..2048).map(|_| me.logs.objects().env().random() as u8));
    sleep(PERIOD * number as u32 / WRITERS as u32).await;
    for sequence in 0.. {
        let (due, tag) = (Instant::now() + PERIOD, (number << 20 | sequence) as i64);
        let tables = &tables[..1 + usize::from((number + sequence).is_multiple_of(6))];
        let edits = join_all(tables.iter().map(|table| append(&me, *table, tag, &content))).await;
        me.writer.commit(edits).await.unwrap();
        tokio::time::sleep_until(due).await;
    }
}

async fn merge(me: Process, table: TableId) {
    loop {
        let view = me.logs.view(table, Target::Latest).await.unwrap();
        let remove = view.ids().await.unwrap();
        sleep(Duration::from_millis(2000)).await;
        let mut change = Change { operation: Operation::Compact, remove, ..me.staged(table).await };
        change.add[0].stored_ids = Some((0, 9));
        let basis = Some(Basis { version: view.mark.version, read: None, seen: None });
        if !change.remove.is_empty() {
            me.writer.commit(vec![Edit { basis, ..edit(table, change) }]).await.unwrap();
        }
    }
}

/// A new handle's plan: its wait and its processor time in µs, its files, and the bytes it was sent.
#[allow(clippy::disallowed_methods, reason = "the reader's time is real")]
async fn plan(world: &World) -> [u64; 4] {
    let network = Arc::new(Apart(world.wires.clone(), AtomicU64::new(0)));
    let me = world.process_with(Via::Auto, Some(network.clone()), |now| now);
    let mut plan = pin!(async move {
        let view = me.logs.view_named("hot", Target::Latest).await.unwrap();
        view.files(&Filter::ALL).await.unwrap().len() as u64
    });
    let (began, mut spent) = (Instant::now(), 0);
    let timed = poll_fn(|context| {
        let began = std::time::Instant::now();
        let polled = plan.as_mut().poll(context);
        spent += began.elapsed().as_micros() as u64;
        polled
    });
    let files = timed.await;
    [began.elapsed().as_micros() as u64, spent, files, network.1.load(Relaxed)]
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let rate: u32 = std::env::args().nth(1).map_or(300, |it| it.parse().unwrap());
    let world = Arc::new(World::new(Profile::S3, 1).dating_replies());
    let owner = world.process(Via::Direct);
    let tables = [owner.create("hot").await, owner.create("other").await];
    for address in RELAYS {
        world.start_relay(address).await;
    }
    sleep(Duration::from_secs(3)).await;
    for number in 0..WRITERS {
        tokio::spawn(stream(world.newcomer(), number, tables));
    }
    tokio::spawn(merge(world.newcomer(), tables[0]));
    sleep(Duration::from_secs(6)).await;

    let take_replies = || RELAYS.map(|address| world.wires.take_replies(address));
    take_replies();
    let sample = |number| {
        let world = world.clone();
        tokio::spawn(async move {
            sleep(Duration::from_secs(1) * number / rate).await;
            plan(&world).await
        })
    };
    let samples = join_all((0..rate * SECONDS).map(sample)).await;
    let samples = Vec::from_iter(samples.into_iter().map(Result::unwrap));
    for (place, name) in ["wait in µs", "processor µs", "files", "bytes"].iter().enumerate() {
        let mut all = Vec::from_iter(samples.iter().map(|sample| sample[place]));
        all.sort_unstable();
        let (mean, at) =
            (all.iter().sum::<u64>() / all.len() as u64, |it| all[all.len() * it / 100]);
        println!("{name}: mean {mean}, p50 {}, p99 {}", at(50), at(99));
    }
    let each = take_replies().map(|counts| counts.map(|it| it / u64::from(SECONDS)));
    println!("each relay's replies and their bytes, in a second: {each:?}");
}
