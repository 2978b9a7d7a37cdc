//! How many connections a handle opens and keeps, and what it sends on them.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use ledgerline_bucket::{Bucket, Env, Hedging, Objects, Policy, open};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Barrier;
use tokio::time::{sleep, timeout};

const MISSING: &str =
    "HTTP/1.1 404 Not Found\r\ncontent-length: 37\r\n\r\n<Error><Code>NoSuchKey</Code></Error>";

/// A store with no objects.
#[derive(Default)]
struct Server {
    opened: AtomicUsize,
    closed: AtomicUsize,
    /// So many of the first connections get no more replies.
    forgotten: AtomicUsize,
    heads: Mutex<Vec<String>>,
    /// Each reply waits here.
    barrier: Mutex<Option<Arc<Barrier>>>,
}

impl Server {
    async fn start() -> (Arc<Self>, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (server, port) = (Arc::<Self>::default(), listener.local_addr().unwrap().port());
        let shared = server.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(shared.clone().serve(BufReader::new(stream)));
            }
        });
        (server, format!("http://localhost:{port}"))
    }

    async fn serve(self: Arc<Self>, mut stream: BufReader<TcpStream>) {
        let number = self.opened.fetch_add(1, SeqCst);
        let mut head = String::new();
        while stream.read_line(&mut head).await.is_ok_and(|length| length > 0) {
            if head.ends_with("\r\n\r\n") && number >= self.forgotten.load(SeqCst) {
                let (is_last, barrier) = (head.contains("/last "), self.barrier.lock().clone());
                self.heads.lock().push(std::mem::take(&mut head));
                if let Some(barrier) = barrier {
                    barrier.wait().await;
                }
                if stream.write_all(MISSING.as_bytes()).await.is_err() || is_last {
                    break;
                }
            }
        }
        drop(stream);
        self.closed.fetch_add(1, SeqCst);
    }

    async fn await_open(&self, count: usize) {
        let began = Instant::now();
        while self.opened.load(SeqCst) - self.closed.load(SeqCst) != count {
            assert!(began.elapsed() < Duration::from_secs(10), "not {count} are open");
            sleep(Duration::from_millis(20)).await;
        }
    }
}

fn s3(endpoint: &str, more: &[(&str, &str)]) -> Arc<dyn Bucket> {
    let options = [("endpoint", endpoint), ("access_key_id", "a"), ("secret_access_key", "b")];
    open("s3://b/lake", [&options, more].concat()).unwrap()
}

async fn get_together(bucket: &dyn Bucket, count: usize, length: u64) {
    let gets = try_join_all((0..count).map(|_| bucket.get("key", Some(0..length))));
    timeout(Duration::from_secs(20), gets).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_new_handle_opens_eight_and_keeps_no_more_after_a_crowd_of_requests() {
    let (server, endpoint) = Server::start().await;
    let bucket = s3(&endpoint, &[]);
    get_together(&*bucket, 25, 100).await;
    assert_eq!(server.opened.load(SeqCst), 8);
    *server.barrier.lock() = Some(Barrier::new(100).into());
    get_together(&*bucket, 100, 100).await;
    server.await_open(8).await;
    drop(bucket);
    server.await_open(0).await;
}

#[tokio::test]
async fn large_reads_all_go_at_once_and_so_do_those_behind_stuck_ones() {
    for length in [1 << 20, 100] {
        let (server, endpoint) = Server::start().await;
        *server.barrier.lock() = Some(Barrier::new(20).into());
        get_together(&*s3(&endpoint, &[]), 20, length).await;
    }
}

#[tokio::test]
async fn a_connection_that_the_store_has_closed_is_not_used() {
    let (server, endpoint) = Server::start().await;
    let bucket = s3(&endpoint, &[]);
    for _ in 0..3 {
        assert!(bucket.get("last", None).await.unwrap().is_none());
        server.await_open(0).await;
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_request_gets_past_all_the_connections_that_a_gateway_has_forgotten() {
    let hedgings = [Hedging::Idle, Hedging::Normal, Hedging::Copies(5)];
    let run = async |(hedging, is_proxied)| {
        let (server, endpoint) = Server::start().await;
        let bucket = s3(&endpoint, &[("proxy_url", &*endpoint)][..usize::from(is_proxied)]);
        *server.barrier.lock() = Some(Barrier::new(50).into());
        for _ in 0..21 {
            get_together(&*bucket, 50, 1 << 20).await;
        }
        *server.barrier.lock() = None;
        server.forgotten.store(server.opened.load(SeqCst), SeqCst);
        let policy = Policy { patience: Duration::from_secs(10), ..Policy::default() };
        let (objects, began) =
            (Objects::new(bucket.clone(), Env::system(), policy), Instant::now());
        assert!(objects.get("key", None, hedging).await.unwrap().is_none());
        println!("{hedging:?}, proxied {is_proxied}: {:?}", began.elapsed());
        // These have one copy each, so none of them may meet a forgotten connection.
        get_together(&*bucket, 50, 1 << 20).await;
    };
    join_all(hedgings.into_iter().flat_map(|it| [(it, false), (it, true)]).map(run)).await;
}

#[tokio::test]
async fn a_proxy_is_asked_in_the_stores_place() {
    let ((proxy, address), (store, endpoint)) = (Server::start().await, Server::start().await);
    assert!(s3(&endpoint, &[("proxy_url", &address)]).get("a", None).await.unwrap().is_none());
    assert!(proxy.heads.lock()[0].starts_with(&format!("GET {endpoint}/b/lake/a ")));
    assert_eq!(store.opened.load(SeqCst), 0);
}

/// Any option that our own signer does not know leaves the request to `object_store`.
#[tokio::test]
async fn our_requests_are_those_that_object_store_would_send() {
    let (server, endpoint) = Server::start().await;
    let options = [("token", "t0/+k="), ("region", "eu-north-1"), ("disable_tagging", "true")];
    let both = [s3(&endpoint, &options[..2]), s3(&endpoint, &options)];
    for (case, key) in (0..4).flat_map(|case| ["a", "ä b+%20&=?#~/*'"].map(|key| (case, key))) {
        let lines = async |bucket: &dyn Bucket| {
            let _ = match case {
                0 => bucket.get(key, None).await.map(drop),
                1 => bucket.get(key, Some(3..9)).await.map(drop),
                2 => bucket.put(key, "".into()).await,
                _ => bucket.create(key, "".into()).await.map(drop),
            };
            let mut lines =
                Vec::from_iter(server.heads.lock().pop().unwrap().lines().map(String::from));
            lines.sort();
            lines
        };
        let date = |lines: &[String]| lines.iter().find(|it| it.starts_with("x-amz-date")).cloned();
        loop {
            let (ours, theirs) = (lines(&*both[0]).await, lines(&*both[1]).await);
            if date(&ours) == date(&theirs) {
                assert_eq!(ours, theirs);
                break;
            }
        }
    }
}
