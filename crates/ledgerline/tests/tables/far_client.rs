//! A write that guards its keys, from far away, beside appends whose keys only their files can tell.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline::{Error, Reason, Via};
use ledgerline_bucket::testing::Fault;
use ledgerline_kit::{Wires, on_each_seed, simulate};
use ledgerline_relay::{Member, Network, Unreachable};
use tokio::time::{Instant, sleep};

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(80);

/// The way to the relay, with this delay each way.
#[derive(Debug)]
struct Far(Arc<Wires>, Duration);

#[async_trait::async_trait]
impl Network for Far {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        sleep(self.1).await;
        let reply = self.0.call(relay, call).await;
        sleep(self.1).await;
        reply
    }
}

struct Scene {
    kit: ledgerline_kit::World,
    /// The keys that the next append is to bring, besides its own.
    extra: RefCell<Vec<(i64, i64)>>,
    is_over: Cell<bool>,
}

impl Scene {
    async fn new(seed: u64, carries_files: bool) -> Self {
        let mut kit = ledgerline_kit::World::new(Profile::S3, seed);
        kit.options.read_keys = Some(ledgerline_data::file_keys);
        kit.start_relay("relay").await;
        let scene = Self { kit, extra: RefCell::default(), is_over: Cell::new(false) };
        let properties = [("carry-files".to_owned(), carries_files.to_string())].into();
        let options = TableOptions { key: vec!["id".into()], properties, ..Default::default() };
        scene.lake(Duration::ZERO).create_table("t", &schema(), &options).await.unwrap();
        scene
    }

    /// A process so far from the bucket and the relay.
    fn lake(&self, round_trip: Duration) -> Lake {
        let bucket = self.kit.bucket();
        bucket.script(move |_, _| Some(Fault::Stall(round_trip)));
        let network = Some(Arc::new(Far(self.kit.wires.clone(), round_trip / 2)) as _);
        Lake::new(
            bucket,
            self.kit.env(),
            Options { via: Via::Relay, network, ..Options::default() },
        )
    }

    /// Appends even keys on both sides of zero until it is over. Gives how long each append took.
    async fn stream(&self) -> Vec<Duration> {
        let (table, env) = (self.lake(Duration::ZERO).table("t").await.unwrap(), self.kit.env());
        let mut waits = Vec::new();
        while !self.is_over.get() {
            let mut pairs = Vec::from_iter((0..40).map(|_| (env.random().cast_signed() & !1, 0)));
            pairs.append(&mut self.extra.borrow_mut());
            let began = Instant::now();
            table.append(rows(&pairs)).await.unwrap();
            waits.push(began.elapsed());
            sleep(PAUSE).await;
        }
        waits.split_off(1)
    }

    /// Gives the streams' waits.
    async fn beside_streams(&self, work: impl Future<Output = ()>) -> Vec<Duration> {
        let work = async {
            sleep(Duration::from_secs(2)).await;
            work.await;
            self.is_over.set(true);
        };
        tokio::join!(join_all((0..3).map(|_| self.stream())), work).0.concat()
    }
}

/// The waits of five guarded upserts, and those of the streams.
async fn guarded_upserts(scene: Scene) -> (Vec<Duration>, Vec<Duration>) {
    let (table, mut waits) = (scene.lake(ROUND_TRIP).table("t").await.unwrap(), Vec::new());
    let upserts = async {
        for key in [1, 3, 5, 7, 9] {
            let began = Instant::now();
            table.since(table.version().await.unwrap()).upsert(rows(&[(key, 1)])).await.unwrap();
            waits.push(began.elapsed());
        }
    };
    let streams = scene.beside_streams(upserts).await;
    (waits, streams)
}

#[test]
fn it_holds_up_no_stream_and_takes_few_round_trips() {
    on_each_seed(0..8, |seed| {
        simulate(async move {
            let scene = Scene::new(seed, seed % 2 == 0).await;
            let (waits, streams) = guarded_upserts(scene).await;
            assert!(waits.iter().all(|it| *it < ROUND_TRIP * 16), "{waits:?}");
            assert!(streams.iter().all(|it| *it < ROUND_TRIP * 3), "{:?}", streams.iter().max());
        });
    });
}

#[test]
fn an_append_of_its_key_refuses_it_if_and_only_if_that_comes_first() {
    on_each_seed(0..40, |seed| {
        simulate(async move {
            let scene = Scene::new(seed, seed % 2 == 0).await;
            let table = scene.lake(ROUND_TRIP).table("t").await.unwrap();
            let mut result = None;
            let race = async {
                let table = table.since(table.version().await.unwrap());
                let rival = async {
                    sleep(Duration::from_millis(20) * seed as u32).await;
                    scene.extra.borrow_mut().push((7, 2));
                    sleep(Duration::from_secs(2)).await;
                };
                result = Some(tokio::join!(table.upsert(rows(&[(7, 1)])), rival).0);
            };
            scene.beside_streams(race).await;
            let sevens =
                pairs(&table.scan(ScanOptions::matching(sql("id = 7"))).await.unwrap()).await;
            // An upsert that followed the append would have taken its row away.
            match result.unwrap() {
                Ok(_) => assert_eq!(sevens, [(7, 1), (7, 2)]),
                Err(Error::Conflict { reason: Reason::SameKey, version, .. }) => {
                    let then = ScanOptions {
                        target: Target::Version(version),
                        ..ScanOptions::matching(sql("id = 7"))
                    };
                    assert_eq!(pairs(&table.scan(then).await.unwrap()).await, [(7, 2)]);
                }
                Err(error) => panic!("{error}"),
            }
        });
    });
}
