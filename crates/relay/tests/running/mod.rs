//! A relay on a real socket, and writers that call it.

#![allow(dead_code, reason = "each test file uses a part")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::testing::{Faults, Faulty};
use ledgerline_bucket::{Bucket, Env, Memory, Objects, Policy};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::TableId;
use ledgerline_relay::http::{Args, Http, serve};
use ledgerline_relay::{Health, Member, Network, Unreachable, Via, roster};
use ledgerline_serve::Listen;
use tokio::net::TcpSocket;
use tokio::sync::{mpsc, oneshot};

use ledgerline_kit::Process;

pub struct Running {
    pub memory: Arc<Memory>,
    pub bucket: Arc<Faulty>,
    pub member: Member,
    pub stop: oneshot::Sender<()>,
    pub stopped: tokio::task::JoinHandle<ledgerline_format::Result<()>>,
}

pub fn objects(bucket: Arc<dyn Bucket>) -> Objects {
    Objects::new(bucket, Env::system(), Policy::default())
}

/// The only relay of a new lake.
pub async fn start() -> Running {
    let args = Args { listen: Listen::loopback(), advertise: None };
    start_with(Arc::new(Memory::new(Env::system())), args).await
}

/// An address for a relay to listen at. The system gives it to nobody else while the socket lasts.
pub fn reserve() -> (TcpSocket, Listen) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listen = socket.local_addr().unwrap().to_string();
    (socket, Listen { listen, ..Listen::loopback() })
}

pub async fn start_with(memory: Arc<Memory>, args: Args) -> Running {
    let listed = async || roster(&objects(memory.clone())).await.unwrap();
    let before = listed().await;
    let bucket = Faulty::new(memory.clone(), Env::system(), Faults::default());
    let (stop, stopping) = oneshot::channel();
    let stopped =
        tokio::spawn(serve(objects(bucket.clone()), args, None, async { drop(stopping.await) }));
    loop {
        if let Some(member) = listed().await.into_iter().find(|it| !before.contains(it)) {
            return Running { memory, bucket, member, stop, stopped };
        }
        assert!(!stopped.is_finished(), "the relay did not start: {:?}", stopped.await);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// A process that commits only through relays.
pub fn writer(memory: &Arc<Memory>) -> Process {
    process(memory, Via::Relay, Options::default())
}

pub fn process(memory: &Arc<Memory>, via: Via, options: Options) -> Process {
    process_over(Http::new(), memory, via, options)
}

pub fn process_over(
    network: Arc<dyn Network>,
    memory: &Arc<Memory>,
    via: Via,
    options: Options,
) -> Process {
    let bucket = Faulty::new(memory.clone(), Env::system(), Faults::default());
    let process = Process::new(objects(bucket.clone()), bucket, via, Some(network));
    Process {
        writer: Writer::new(process.logs.clone(), process.router.clone(), options),
        ..process
    }
}

/// A client that the relay has granted a log.
pub async fn granted(memory: &Arc<Memory>) -> Arc<Http> {
    let http = Http::new();
    process_over(http.clone(), memory, Via::Relay, Options::default()).create("granted").await;
    http
}

/// Hands over the calls that it is given, and sends nothing.
#[derive(Debug)]
struct Captor(mpsc::UnboundedSender<Bytes>);

#[async_trait::async_trait]
impl Network for Captor {
    async fn call(&self, _: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let _ = self.0.send(call);
        std::future::pending().await
    }

    async fn health(&self, _: &Member) -> Option<Health> {
        Some(Health { is_up: true, ..Health::default() })
    }
}

/// The call by which a new writer would prove its right to a table.
pub async fn proof_for(memory: &Arc<Memory>, table: TableId) -> Bytes {
    let (tell, mut calls) = mpsc::unbounded_channel();
    let me = process_over(Arc::new(Captor(tell)), memory, Via::Relay, Options::default());
    me.staged(table).await;
    calls.recv().await.unwrap()
}

/// A table's version, by the bucket alone.
pub async fn version(memory: &Arc<Memory>, table: TableId) -> u64 {
    let reader = process(memory, Via::Direct, Options::default());
    reader.logs.log(table).refresh().await.unwrap().state.table.mark.version
}
