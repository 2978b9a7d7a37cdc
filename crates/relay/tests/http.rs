//! A relay on a real socket: who it lets in, and how it leaves.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Bucket, Env, Memory};
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{DataFile, Location, LogId, TableId, layout};
use ledgerline_relay::http::Http;
use ledgerline_relay::{Network, roster};
use ledgerline_scenarios::{Process, edit};
use reqwest::StatusCode;
use running::{objects, start, writer};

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
    writer(&relay.memory).create("t").await;
    let passes = relay.memory.list("lake/passes/", None).await.unwrap();
    let listed = passes[0].key.rsplit('/').next().unwrap();
    let post = || reqwest::Client::new().post(format!("{}/v1/call", relay.member.address));
    for request in [post(), post().bearer_auth("guess"), post().bearer_auth(listed)] {
        assert_eq!(request.send().await.unwrap().status(), StatusCode::UNAUTHORIZED);
    }

    let read_only = Faulty::new(relay.memory.clone(), Env::system(), Faults::default());
    read_only
        .script(|verb, _| (!matches!(verb, Verb::Get | Verb::List)).then_some(Fault::Rejected));
    let another_lake = Arc::new(Memory::new(Env::system()));
    let call = async |bucket: Arc<dyn Bucket>| {
        Http::new(objects(bucket)).call(&relay.member, "x".into()).await.unwrap_err()
    };
    assert!(!call(read_only).await.may_have_arrived);
    assert!(call(another_lake).await.reason.contains("does not know this pass"));
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_and_giant_calls_do_no_harm() {
    let relay = start().await;
    let http = Http::new(objects(relay.memory.clone()));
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
async fn someone_who_can_only_read_the_lake_may_look_up_names_and_no_more() {
    let relay = start().await;
    let table = writer(&relay.memory).create("t").await;
    let reader = writer(&relay.memory);
    reader.bucket.script(|_, key| (key != layout::ROSTER).then_some(Fault::Rejected));
    assert_eq!(reader.writer.table_id("t").await, Ok(table));

    #[derive(serde::Serialize, serde::Deserialize)]
    struct Roster {
        key: String,
    }
    impl Framed for Roster {
        const KIND: u8 = b'L';
    }
    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Call {
        Find(String),
        Announce(LogId),
    }
    impl Framed for Call {
        const KIND: u8 = b'c';
    }
    let Roster { key } = objects(relay.memory.clone()).read_named(layout::ROSTER).await.unwrap();
    let http = Http::new(objects(relay.memory.clone()));
    for (key, call, is_answered) in [
        (key.as_str(), Call::Find("t".into()), true),
        ("guess", Call::Find("t".into()), false),
        (&key, Call::Announce(LogId::Lake), false),
    ] {
        let answer = http.call_as_reader(&relay.member, key, codec::encode(&call)).await;
        assert_eq!(answer.unwrap().is_some(), is_answered);
    }
    let post = reqwest::Client::new().post(format!("{}/v1/call", relay.member.address));
    let response = post.bearer_auth(key).body(codec::encode(&Call::Announce(LogId::Lake))).send();
    assert_eq!(response.await.unwrap().status(), StatusCode::UNAUTHORIZED);
}
