//! A relay behind a gateway that forgets its connections in silence, while new ones work.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "tests")]

mod running;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Env, Memory};
use ledgerline_commit::Options;
use ledgerline_kit::edit;
use ledgerline_relay::Via;
use ledgerline_relay::http::Args;
use running::{process, reserve, start_with};
use tokio::io::{self, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A connection's own keep-alives find it dead only later.
const TIMEOUT: Duration = Duration::from_secs(9);

async fn carry(
    mut near: TcpStream,
    to: String,
    is_http: bool,
    forget: Arc<Notify>,
) -> io::Result<()> {
    let mut first = [0];
    near.peek(&mut first).await?;
    if is_http && first == [1] {
        return Ok(());
    }
    let mut far = TcpStream::connect(to).await?;
    tokio::select! {
        ended = copy_bidirectional(&mut near, &mut far) => ended.map(drop),
        () = forget.notified() => std::future::pending().await,
    }
}

async fn commit_after_it_forgets(is_http: bool, bytes: usize) {
    let (memory, (_port, listen)) = (Arc::new(Memory::new(Env::system())), reserve());
    let (front, behind) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), listen.listen.clone());
    let advertise = Some(format!("http://{}", front.local_addr().unwrap()));
    let forget = Arc::new(Notify::new());
    let told = forget.clone();
    tokio::spawn(async move {
        while let Ok((near, _)) = front.accept().await {
            tokio::spawn(carry(near, behind.clone(), is_http, told.clone()));
        }
    });
    let _relay = start_with(memory.clone(), Args { listen, advertise }).await;
    let me = process(&memory, Via::Relay, Options { timeout: TIMEOUT, ..Options::default() });
    let table = me.create("t").await;
    let append = async || {
        let words = (0..bytes / 8).map(|_| me.logs.objects().env().random().to_le_bytes());
        let rows = Bytes::from(Vec::from_iter(words).into_flattened());
        let mut change = me.staged(table).await;
        change.add = vec![change.add[0].clone().enclosing(rows)].into();
        me.writer.commit(vec![edit(table, change)]).await.unwrap().marks[0].version
    };
    assert_eq!(append().await, 1);
    sleep(Duration::from_millis(1500)).await;
    forget.notify_waiters();
    let began = Instant::now();
    assert_eq!(append().await, 2);
    println!("posts {is_http}, {bytes} bytes: {:?}", began.elapsed());
    assert!(began.elapsed() < TIMEOUT);
    assert_eq!(append().await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_gets_past_a_forgotten_connection_whatever_its_kind_and_size() {
    let cases = [(false, 1000), (false, 262_000), (true, 1000), (true, 262_000)];
    futures::future::join_all(
        cases.map(|(is_http, bytes)| commit_after_it_forgets(is_http, bytes)),
    )
    .await;
}
