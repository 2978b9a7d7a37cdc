//! A relay on a real socket: who it lets in, and how it leaves.

#![allow(clippy::unwrap_used, reason = "tests")]

#[path = "../../log/tests/world/mod.rs"]
mod world;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_log::relay::{Network, roster};
use ledgerline_log::{Logs, Options, Via};
use ledgerline_relay::{Args, Http, serve};
use ledgerline_serve::Listen;
use reqwest::StatusCode;
use tokio::sync::oneshot;
use world::Process;

struct Running {
    memory: Arc<Memory>,
    url: String,
    stop: oneshot::Sender<()>,
    stopped: tokio::task::JoinHandle<ledgerline_format::Result<()>>,
}

fn objects(bucket: Arc<dyn Bucket>) -> Objects {
    Objects::new(bucket, Env::system(), Policy::default())
}

async fn start() -> Running {
    let memory = Arc::new(Memory::new(Env::system()));
    let (stop, stopping) = oneshot::channel();
    let args = Args { listen: Listen::loopback(), advertise: None };
    let stopped =
        tokio::spawn(serve(objects(memory.clone()), args, async { drop(stopping.await) }));
    loop {
        if let Some(relay) = roster(&objects(memory.clone())).await.unwrap().pop() {
            return Running { memory, url: relay.address, stop, stopped };
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn writer(memory: &Arc<Memory>) -> Process {
    let bucket = Faulty::new(memory.clone(), Env::system(), Faults::default());
    let objects = objects(bucket.clone());
    let network: Arc<dyn Network> = Http::new(objects.clone());
    let options = Options { via: Via::Relay, network: Some(network), ..Options::default() };
    Process { logs: Logs::new(objects, options), bucket }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_is_found_through_the_bucket_and_leaves_the_roster_when_stopped() {
    let relay = start().await;
    let me = writer(&relay.memory);
    let tables = [me.create("a").await, me.create("b").await];
    assert_eq!(me.append(&tables[..1]).await.unwrap().marks[0].version, 1);
    let versions: Vec<_> =
        me.append(&tables).await.unwrap().marks.iter().map(|m| m.version).collect();
    assert_eq!(versions, [2, 1]);
    assert_eq!(me.logs.stats().won.load(Relaxed), 0);

    let metrics =
        reqwest::get(format!("{}/metrics", relay.url)).await.unwrap().text().await.unwrap();
    assert!(metrics.contains("ledgerline_relay_positions_won_total"), "{metrics}");
    relay.stop.send(()).unwrap();
    relay.stopped.await.unwrap().unwrap();
    assert_eq!(roster(&objects(relay.memory)).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_someone_who_can_write_to_the_lake_gets_in() {
    let relay = start().await;
    writer(&relay.memory).create("t").await;
    let passes = relay.memory.list("lake/passes/", None).await.unwrap();
    let listed = passes[0].key.rsplit('/').next().unwrap();
    let post = || reqwest::Client::new().post(format!("{}/v1/call", relay.url));
    for request in [post(), post().bearer_auth("guess"), post().bearer_auth(listed)] {
        assert_eq!(request.send().await.unwrap().status(), StatusCode::UNAUTHORIZED);
    }

    let read_only = Faulty::new(relay.memory.clone(), Env::system(), Faults::default());
    read_only
        .script(|verb, _| (!matches!(verb, Verb::Get | Verb::List)).then_some(Fault::Rejected));
    let another_lake = Arc::new(Memory::new(Env::system()));
    for bucket in [read_only as Arc<dyn Bucket>, another_lake] {
        let refused = Http::new(objects(bucket)).call(&relay.url, "x".into()).await.unwrap_err();
        assert!(!refused.may_have_arrived);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_and_giant_calls_do_no_harm() {
    let relay = start().await;
    let http = Http::new(objects(relay.memory.clone()));
    http.call(&relay.url, "junk".into()).await.unwrap();
    http.call(&relay.url, vec![0; 65 << 20].into()).await.unwrap_err();
    writer(&relay.memory).create("t").await;
}
