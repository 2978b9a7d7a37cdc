//! A relay on a real socket: who it lets in, and how it leaves.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Bucket, Env, Memory};
use ledgerline_commit::Options;
use ledgerline_format::{DataFile, Error, Location, TableId};
use ledgerline_kit::{Process, edit};
use ledgerline_relay::http::{Args, Http};
use ledgerline_relay::{Network, Via, roster};
use ledgerline_serve::Listen;
use reqwest::StatusCode;
use running::{granted, objects, process_over, start, start_with, writer};

#[tokio::test(flavor = "multi_thread")]
async fn it_is_found_through_the_bucket_and_leaves_the_roster_when_stopped() {
    let relay = start().await;
    let me = writer(&relay.memory);
    let tables = [me.create("a").await, me.create("b").await];
    assert_eq!(me.append(&tables[..1]).await.unwrap().marks[0].version, 1);
    let versions: Vec<_> =
        me.append(&tables).await.unwrap().marks.iter().map(|m| m.version).collect();
    assert_eq!(versions, [2, 1]);
    assert_eq!(me.writer.stats().won.load(Relaxed), 0);

    let metrics = reqwest::get(format!("{}/metrics", relay.member.address))
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(metrics.contains("ledgerline_relay_positions_won_total"), "{metrics}");
    relay.stop.send(()).unwrap();
    relay.stopped.await.unwrap().unwrap();
    assert_eq!(roster(&objects(relay.memory)).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_someone_who_can_write_to_the_lake_gets_in() {
    let relay = start().await;
    let table = writer(&relay.memory).create("t").await;
    let permits = relay.memory.list("lake/permits/", None).await.unwrap();
    let listed = permits[0].key.rsplit('/').next().unwrap();
    let post = || reqwest::Client::new().post(format!("{}/v1/call", relay.member.address));
    for request in [post(), post().bearer_auth("guess"), post().bearer_auth(listed)] {
        assert_eq!(request.send().await.unwrap().status(), StatusCode::UNAUTHORIZED);
    }

    let http = Http::new();
    let read_only = process_over(http.clone(), &relay.memory, Via::Relay, Options::default());
    // This bucket does not date its replies, so it takes a write to read its clock.
    read_only.logs.objects().prepare_to_stamp().await.unwrap();
    read_only.bucket.deny(|verb, _| !matches!(verb, Verb::Get | Verb::List));
    assert!(matches!(read_only.append(&[table]).await, Err(Error::Denied(_))));
    assert!(http.call(&relay.member, "x".into()).await.unwrap().ends_with(b"unproven"));
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_and_giant_calls_do_no_harm() {
    let relay = start().await;
    let http = granted(&relay.memory).await;
    http.call(&relay.member, "junk".into()).await.unwrap();
    http.call(&relay.member, vec![0; 65 << 20].into()).await.unwrap_err();
    writer(&relay.memory).create("t").await;
}

/// Commits a list of files whose names are `length` characters of `text`.
async fn commit_long_names(me: &Process, table: TableId, text: &str, length: usize) -> bool {
    let mut change = me.staged(table).await;
    let like = change.add[0].clone();
    let file =
        |at| DataFile { location: Location::Imported(text[at..][..length].into()), ..like.clone() };
    change.add = (0..text.len() / length).map(|n| file(n * length)).collect();
    me.writer.commit(vec![edit(table, change)]).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn large_calls_that_are_stuck_hold_up_no_others() {
    let relay = start().await;
    let (me, env) = (writer(&relay.memory), Env::system());
    let (stuck, free) = (me.create("stuck").await, me.create("free").await);
    let folder = format!("{stuck}/log/");
    relay.bucket.script(move |verb, key| {
        (verb == Verb::Create && key.contains(&folder))
            .then_some(Fault::Stall(Duration::from_hours(1)))
    });
    // Random, so that packing cannot make an ordinary call of it.
    let noise = String::from_iter((0..1 << 16).map(|_| format!("{:016x}", env.random())));
    let giants = (0..8).map(|_| commit_long_names(&me, stuck, &noise, 512));
    let others = async {
        for _ in 0..5 {
            assert!(commit_long_names(&me, free, &noise, 512).await);
        }
    };
    tokio::select! {
        biased;
        _ = futures::future::select_all(giants.map(Box::pin)) => panic!("a stuck call ended"),
        // Less than the 30 s after which writers give up on a call, and so free its room.
        done = tokio::time::timeout(Duration::from_secs(25), others) => done.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_lake_neither_asks_nor_commits_through_the_relays_of_the_original() {
    let relay = start().await;
    let original = writer(&relay.memory);
    let (live, next) = (original.create("live").await, original.create("next").await);
    let memory = Arc::new(Memory::new(Env::system()));
    for listed in relay.memory.list("", None).await.unwrap() {
        if let Some(object) = relay.memory.get(&listed.key, None).await.unwrap() {
            memory.put(&listed.key, object.bytes).await.unwrap();
        }
    }
    let bucket = Faulty::new(memory, Env::system(), Faults::default());
    let copy = Process::new(objects(bucket.clone()), bucket, Via::Auto, Some(Http::new()));

    copy.writer.rename_table("live", "old").await.unwrap();
    copy.writer.rename_table("next", "live").await.unwrap();
    assert_eq!(copy.writer.table_id("live").await, Ok(next));
    assert_eq!(copy.append(&[live]).await.unwrap().marks[0].version, 1);
    copy.bucket.script(|_, key| {
        assert!(!key.contains("/permits/"), "it went back to that relay");
        None
    });
    assert_eq!(copy.append(&[next]).await.unwrap().marks[0].version, 1);
    assert_eq!(original.writer.table_id("live").await, Ok(live));
    assert_eq!(original.append(&[live]).await.unwrap().marks[0].version, 1);
}

async fn health_of(address: &str) -> StatusCode {
    reqwest::get(format!("{address}/health")).await.unwrap().status()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_nobody_can_reach_fails_its_health_check_and_strikes_nobody() {
    let sound = start().await;
    // It takes connections and answers nothing, as a wrong address may.
    let nowhere = Listen::loopback().bind(true).await.unwrap();
    let (_reserved, listen) = running::reserve();
    let own = format!("http://{}", listen.listen);
    let args = Args { listen, advertise: Some(nowhere.url()) };
    let _unreachable = start_with(sound.memory.clone(), args).await;
    let fails = async {
        let says =
            async || reqwest::get(format!("{own}/health")).await.unwrap().text().await.unwrap();
        while !says().await.contains("unreachable") {
            assert!(roster(&objects(sound.memory.clone())).await.unwrap().contains(&sound.member));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), fails).await.unwrap();
    assert_eq!(health_of(&own).await, StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(health_of(&sound.member.address).await, StatusCode::OK);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_may_not_write_reads_no_log() {
    let relay = start().await;
    let me = writer(&relay.memory);
    let table = me.create("t").await;
    me.append(&[table]).await.unwrap();
    let reader = writer(&relay.memory);
    reader.bucket.script(|verb, key| {
        (verb != Verb::Get || key.contains("/log/")).then_some(Fault::Rejected)
    });
    let view = reader.writer.view_named("t", ledgerline_log::Target::Latest).await.unwrap();
    assert_eq!((view.table, view.mark.version), (table, 1));
}
