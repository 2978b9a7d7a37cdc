//! Floods a relay with calls that are stuck, and reports its memory and the waits of other commits.
//!
//! ```text
//! cargo run --release -p ledgerline-relay --example flood -- 300 100000 1 30
//! ```
//! The numbers are the callers; the files in each call; 1 if their names are to be random, so that
//! they do not pack; and the seconds after which a caller hangs up and calls again. The memory
//! includes each caller's sealed copy of its call, while that is being sent.

#![allow(clippy::unwrap_used, clippy::panic, missing_docs)]

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_format::{DataFile, Location, TableId};
use ledgerline_kit::{Process, edit};
use ledgerline_relay::http::{Args, Http, serve};
use ledgerline_relay::{Health, Member, Network, Unreachable, Via, roster};
use ledgerline_serve::Listen;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

const FLOOD: Duration = Duration::from_secs(20);

/// Hands over a writer's commits, and sends only its proofs.
#[derive(Debug)]
struct Tap(mpsc::UnboundedSender<Bytes>, Arc<Http>);

#[async_trait]
impl Network for Tap {
    async fn call(&self, _: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let _ = self.0.send(call);
        pending().await
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.1.call_as_reader(relay, call).await
    }

    async fn health(&self, _: &Member) -> Option<Health> {
        Some(Health { is_up: true, ..Health::default() })
    }
}

fn objects(bucket: Arc<dyn Bucket>) -> Objects {
    Objects::new(bucket, Env::system(), Policy::default())
}

fn writer(memory: &Arc<Memory>, network: Arc<dyn Network>) -> Process {
    let bucket = Faulty::new(memory.clone(), Env::system(), Faults::default());
    Process::new(objects(bucket.clone()), bucket, Via::Relay, Some(network))
}

/// The bytes of a call that commits so many files.
async fn call_of(memory: &Arc<Memory>, table: TableId, files: u64, is_random: bool) -> Bytes {
    let (tap, mut calls) = mpsc::unbounded_channel();
    let (me, env) = (writer(memory, Arc::new(Tap(tap, Http::new()))), Env::system());
    let mut change = me.staged(table).await;
    let like = change.add[0].clone();
    let word = |number| format!("{:016x}", if is_random { env.random() } else { number });
    let name = |number| String::from_iter((0..16).map(|_| word(number)));
    let file = |number| DataFile { location: Location::Imported(name(number)), ..like.clone() };
    change.add = (0..files).map(file).collect();
    tokio::select! {
        ended = me.writer.commit(vec![edit(table, change)]) => panic!("{ended:?}"),
        call = async { loop {
            if let Some(call) = calls.recv().await.filter(|call| call.len() > 200) { break call }
        } } => call,
    }
}

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|arg| arg.parse::<u64>().unwrap()));
    let [callers, files, is_random, patience] = numbers[..] else { panic!("give four numbers") };
    let memory = Arc::new(Memory::new(Env::system()));
    let bucket = Faulty::new(memory.clone(), Env::system(), Faults::default());
    let args = Args { listen: Listen::loopback(), advertise: None };
    tokio::spawn(serve(objects(bucket.clone()), args, None, pending()));
    sleep(Duration::from_millis(500)).await;
    let relay = roster(&objects(memory.clone())).await.unwrap().remove(0);

    let me = writer(&memory, Http::new());
    let (stuck, free) = (me.create("stuck").await, me.create("free").await);
    let (folder, stall) = (format!("{stuck}/log/"), Fault::Stall(Duration::from_hours(1)));
    bucket
        .script(move |verb, key| (verb == Verb::Create && key.contains(&folder)).then_some(stall));
    let call = call_of(&memory, stuck, files, is_random == 1).await;
    let before = resident_mb();
    for _ in 0..callers {
        let (http, relay, call) = (Http::new(), relay.clone(), call.clone());
        let prover = writer(&memory, http.clone());
        tokio::spawn(async move {
            loop {
                // It proves its right to the table.
                prover.staged(stuck).await;
                let _ =
                    timeout(Duration::from_secs(patience), http.call(&relay, call.clone())).await;
                sleep(Env::system().jitter(Duration::from_secs(2))).await;
            }
        });
    }

    let (began, mut most, mut waits) = (Instant::now(), before, Vec::new());
    while began.elapsed() < FLOOD {
        let sent = Instant::now();
        let _ = timeout(FLOOD, me.append(&[free])).await.map(Result::unwrap);
        waits.push(sent.elapsed());
        most = most.max(resident_mb());
        sleep(Duration::from_millis(20)).await;
    }
    waits.sort();
    let (count, median, longest) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
    println!("calls of {} kB: memory grew by {} MB", call.len() / 1000, most - before);
    println!("{count} other commits: median {median:.1?}, longest {longest:.1?}");
    std::process::exit(0);
}
