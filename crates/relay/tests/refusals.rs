//! What a writer does when its relay is full, in simulated time.

#![allow(clippy::unwrap_used, reason = "tests")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::testing::Profile;
use ledgerline_format::{Error, TableId, codec};
use ledgerline_kit::{Process, Wires, World};
use ledgerline_relay::{Health, Member, Network, News, Unreachable, Via};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Busy,
    Full(Duration),
}

codec::kinds!(b'r' => Reply);

/// Gives the next calls these replies in the relay's place, and notes when each call came.
#[derive(Debug)]
struct Refusing {
    wires: Arc<Wires>,
    replies: Mutex<VecDeque<Reply>>,
    calls: Mutex<Vec<Instant>>,
}

#[async_trait]
impl Network for Refusing {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.calls.lock().push(Instant::now());
        let Some(reply) = self.replies.lock().pop_front() else {
            return self.wires.call(relay, call).await;
        };
        Ok(codec::encode(&reply))
    }

    async fn health(&self, relay: &Member) -> Option<Health> {
        self.wires.health(relay).await
    }

    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        self.wires.news(relay, known).await
    }
}

/// A warm writer with this timeout, whose next calls get these replies.
async fn refused(replies: &[Reply], timeout: Duration) -> (Process, [TableId; 1], Arc<Refusing>) {
    let mut world = World::new(Profile::Express, 1);
    let tables = [world.process(Via::Direct).create("t").await];
    world.start_relay("a").await;
    world.options.timeout = timeout;
    let wires = world.wires.clone();
    let network = Arc::new(Refusing { wires, replies: Mutex::default(), calls: Mutex::default() });
    let me = world.process_with(Via::Auto, Some(network.clone()), |now| now);
    me.append(&tables).await.unwrap();
    me.bucket.take_counts();
    network.calls.lock().clear();
    network.replies.lock().extend(replies.iter().cloned());
    (me, tables, network)
}

#[tokio::test(start_paused = true)]
async fn a_process_that_is_sent_away_sends_nothing_until_its_time_and_claims_nothing() {
    let (me, tables, network) = refused(&[Reply::Full(SECOND * 4)], SECOND * 60).await;
    let later = async {
        sleep(SECOND).await;
        me.append(&tables).await
    };
    tokio::try_join!(me.append(&tables), later).unwrap();
    let calls = network.calls.lock();
    assert_eq!(Vec::from_iter(calls.iter().map(|at| (*at - calls[0]).as_secs())), [0, 4, 4]);
    assert_eq!(me.bucket.take_counts().creates, 0);
}

#[tokio::test(start_paused = true)]
async fn it_stays_away_for_ten_seconds_at_most() {
    let (me, tables, network) = refused(&[Reply::Full(SECOND * 3600)], SECOND * 60).await;
    me.append(&tables).await.unwrap();
    assert_eq!(network.calls.lock()[0].elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_cannot_wait_so_long_is_refused_at_once_and_unsent() {
    let (me, tables, network) = refused(&[Reply::Full(SECOND * 9)], SECOND * 3).await;
    let later = async {
        sleep(SECOND).await;
        let (began, ended) = (Instant::now(), me.append(&tables).await);
        assert!(matches!(ended, Err(Error::Unavailable(_))), "{ended:?}");
        assert_eq!((began.elapsed(), network.calls.lock().len()), (Duration::ZERO, 1));
    };
    let _ = tokio::join!(me.append(&tables), later);
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_no_room_is_asked_ever_less_often_and_not_raced() {
    let (me, tables, network) = refused(&vec![Reply::Busy; 10], SECOND * 60).await;
    me.append(&tables).await.unwrap();
    let calls = network.calls.lock();
    assert!(calls[1] - calls[0] < SECOND / 5 && calls[10] - calls[9] >= SECOND);
    assert_eq!(me.bucket.take_counts().creates, 0);
}
