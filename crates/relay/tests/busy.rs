//! A relay on a real socket, with one thread and more work than that has time for.

#![allow(clippy::unwrap_used, clippy::disallowed_methods, reason = "tests")]

mod running;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::{Env, Memory};
use ledgerline_commit::Options;
use ledgerline_relay::Via;
use ledgerline_relay::http::Args;
use ledgerline_serve::Listen;
use running::{process, start_with};
use tokio::runtime::Builder;

#[test]
fn writers_stay_with_a_relay_whose_one_thread_is_never_free() {
    let [own, others] = [1, 2].map(|threads| {
        Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap()
    });
    let memory = Arc::new(Memory::new(Env::system()));
    let args = Args { listen: Listen::loopback(), advertise: None };
    let relay = own.block_on(start_with(memory.clone(), args));
    others.block_on(async {
        let founder = process(&memory, Via::Direct, Options::default());
        let tables = join_all((0..100).map(async |n| founder.create(&format!("t{n}")).await)).await;
        founder.writer.close().await;
        // Each request to the bucket now takes the thread's time, as if it were so much computing.
        // One takes it for seconds on end.
        let requests = AtomicU32::new(0);
        relay.bucket.script(move |_, _| {
            let is_long = requests.fetch_add(1, Relaxed) == 150;
            std::thread::sleep(Duration::from_millis(if is_long { 3500 } else { 5 }));
            None
        });
        let append = async |table| {
            let me = process(&memory, Via::Auto, Options::default());
            assert_eq!(me.append(&[table]).await.unwrap().marks[0].version, 1);
            me.writer.stats().won.load(Relaxed) + me.writer.stats().lost.load(Relaxed)
        };
        let claims: u64 = join_all(tables.into_iter().map(append)).await.into_iter().sum();
        assert_eq!(claims, 0, "writers left the relay, and raced it");
    });
    relay.bucket.script(|_, _| None);
}

#[test]
fn a_writer_leaves_a_relay_whose_thread_has_hung() {
    let [own, others] = [1, 2].map(|threads| {
        Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap()
    });
    let memory = Arc::new(Memory::new(Env::system()));
    let args = Args { listen: Listen::loopback(), advertise: None };
    let _relay = own.block_on(start_with(memory.clone(), args));
    let (_wake, woken) = std::sync::mpsc::channel::<()>();
    others.block_on(async {
        let me = process(&memory, Via::Auto, Options::default());
        let tables = [me.create("t").await];
        own.spawn(async move { woken.recv() });
        // Less than the 30 s after which a call is given up in any case.
        let saved = tokio::time::timeout(Duration::from_secs(25), me.append(&tables)).await;
        assert_eq!(saved.unwrap().unwrap().marks[0].version, 1);
    });
}
