//! Transactions that overfill the link to their relay, which is a throttling proxy on real sockets.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "tests")]

mod running;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::{Env, Memory};
use ledgerline_commit::Options;
use ledgerline_format::TableId;
use ledgerline_kit::{Process, definition, edit};
use ledgerline_relay::Via;
use ledgerline_relay::http::Args;
use running::{process, reserve, start_with};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::sleep;

const BYTES_A_SECOND: f64 = 500_000.0;
const WRITERS: usize = 16;
const EACH: usize = 2;
/// Of each of a transaction's two parts. All of them together fill the link for eight seconds.
const PART_BYTES: usize = 64_000;

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    way: Arc<Mutex<()>>,
) -> io::Result<()> {
    let mut turn = [0; 4096];
    while let length @ 1.. = from.read(&mut turn).await? {
        let taken = way.lock().await;
        sleep(Duration::from_secs_f64(length as f64 / BYTES_A_SECOND)).await;
        drop(taken);
        to.write_all(&turn[..length]).await?;
    }
    Ok(())
}

/// All connections take turns on one link, in each direction.
async fn throttle(listener: TcpListener, relay: String) -> io::Result<()> {
    let (inward, outward) = (Arc::<Mutex<()>>::default(), Arc::<Mutex<()>>::default());
    loop {
        let (from_caller, to_caller) = listener.accept().await?.0.into_split();
        let (from_relay, to_relay) = TcpStream::connect(&relay).await?.into_split();
        tokio::spawn(carry(from_caller, to_relay, inward.clone()));
        tokio::spawn(carry(from_relay, to_caller, outward.clone()));
    }
}

async fn transact(me: &Process, tables: &[TableId], bytes: usize) -> Vec<u64> {
    let mut edits = Vec::new();
    for &table in tables {
        let words = (0..bytes / 8).map(|_| me.logs.objects().env().random().to_le_bytes());
        let rows = Bytes::from(Vec::from_iter(words).into_flattened());
        let mut change = me.staged(table).await;
        change.add = vec![change.add[0].clone().enclosing(rows)].into();
        edits.push(edit(table, change));
    }
    me.writer.commit(edits).await.unwrap().marks.iter().map(|mark| mark.version).collect()
}

/// Checks that every transaction is saved once, and returns how many writers left the relay.
async fn overfill() -> usize {
    let (memory, (_port, listen)) = (Arc::new(Memory::new(Env::system())), reserve());
    let (proxy, behind) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), listen.listen.clone());
    let advertise = Some(format!("http://{}", proxy.local_addr().unwrap()));
    let _relay = start_with(memory.clone(), Args { listen, advertise }).await;
    tokio::spawn(throttle(proxy, behind));

    let (founder, definition) = (process(&memory, Via::Direct, Options::default()), definition());
    let create =
        async |name| founder.writer.create_table(name, definition.clone()).await.unwrap().id.table;
    let tables = join_all(["a", "b"].map(create)).await;
    founder.writer.close().await;

    let patient = || Options { timeout: Duration::from_mins(5), ..Options::default() };
    let writers = Vec::from_iter((0..WRITERS).map(|_| process(&memory, Via::Auto, patient())));
    let mut saved = join_all(writers.iter().map(|me| transact(me, &tables, 8))).await;
    let surge = writers.iter().cycle().take(WRITERS * EACH);
    saved.extend(join_all(surge.map(|me| transact(me, &tables, PART_BYTES))).await);
    saved.push(transact(&writers[0], &tables, 8).await);
    for table in 0..tables.len() {
        let mut versions = Vec::from_iter(saved.iter().map(|versions| versions[table]));
        versions.sort_unstable();
        assert_eq!(versions, Vec::from_iter(1..=saved.len() as u64));
    }
    let has_left = |me: &&Process| {
        let (own, inbox) = (me.writer.stats(), me.router.inbox().stats());
        own.won.load(Relaxed) + own.lost.load(Relaxed) + inbox.posted.load(Relaxed) > 0
    };
    writers.iter().filter(has_left).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_on_a_full_link_are_each_saved_once() {
    overfill().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transactions_stay_with_a_relay_whose_link_is_full() {
    assert_eq!(overfill().await, 0, "writers raced the relay");
}
