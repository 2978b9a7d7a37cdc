//! A bucket that refuses requests for a while, as when a token has expired.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Profile, Verb};
use ledgerline_commit::Options;
use ledgerline_format::Error;
use ledgerline_kit::{Wires, World};
use ledgerline_relay::{Member, Relay, Via};
use tokio::time::{sleep, timeout};

#[tokio::test(start_paused = true)]
async fn a_segment_that_landed_and_was_refused_is_not_called_unsaved() {
    let world = World::new(Profile::S3, 1);
    let me = world.process(Via::Direct);
    let table = me.create("a").await;
    let mut has_expired = false;
    me.bucket.script(move |verb, key| {
        if has_expired {
            return Some(Fault::Rejected);
        }
        has_expired = verb == Verb::Create && key.contains("/log/");
        has_expired.then_some(Fault::RejectedAfterEffect)
    });
    let ended = me.append(&[table]).await;
    let Err(Error::CommitUnknown(id)) = ended else { panic!("{ended:?}") };
    assert!(world.process(Via::Direct).writer.resolve(id).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn only_a_relay_that_cannot_start_is_ended_by_refusals() {
    let host = World::new(Profile::S3, 1).process(Via::Direct);
    let me = Member { address: "x".to_owned(), public_key: [0; 32] };
    let wires = Arc::new(Wires::default());
    let relay = Relay::new(host.logs.clone(), Options::default(), wires, me);
    let refuse = |fault| host.bucket.script(move |_, _| fault);

    refuse(Some(Fault::Rejected));
    let ended = timeout(Duration::from_secs(5), relay.run()).await.unwrap();
    assert!(matches!(ended, Error::Denied(_)), "{ended}");

    let turns = async {
        for fault in [None, Some(Fault::Rejected), None] {
            refuse(fault);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(relay.health(Duration::ZERO).await.is_up, fault.is_none());
        }
    };
    tokio::select! {
        biased;
        () = turns => {}
        error = relay.run() => panic!("{error}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_refused_for_good_stops_asking() {
    let world = World::new(Profile::S3, 1);
    let writers = Vec::from_iter((0..20).map(|_| world.process(Via::Inbox)));
    let tables = [writers[0].create("a").await];
    let work = writers.iter().map(async |writer| {
        loop {
            writer.append(&tables).await.unwrap();
        }
    });
    timeout(Duration::from_secs(5), join_all(work)).await.unwrap_err();
    for writer in &writers {
        writer.bucket.script(|_, key| key.contains("/inbox/").then_some(Fault::Rejected));
    }
    let mut gets = 0;
    for _ in 0..2 {
        sleep(Duration::from_secs(120)).await;
        gets = writers.iter().map(|writer| writer.bucket.take_counts().gets).sum();
    }
    assert_eq!(gets, 0u64);
}
