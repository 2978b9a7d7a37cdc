//! A relay does for a caller only what the bucket would let that caller do to the same table.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::testing::{Fault, Verb};
use ledgerline_commit::Options;
use ledgerline_format::{Error, codec};
use ledgerline_log::Target;
use ledgerline_relay::http::{Args, Http};
use ledgerline_relay::{Health, Member, Network, Unreachable, Via};
use ledgerline_serve::Listen;
use running::{process_over, proof_for, start, start_with, version, writer};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Proven(Duration),
    Unproven,
    Foreign,
}

codec::kinds!(b'r' => Reply);

/// Takes a proof that the relay has refused for one that it has granted, and so sends its commit.
#[derive(Debug)]
struct Heedless(Arc<Http>);

#[async_trait]
impl Network for Heedless {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.call(relay, call).await
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let reply = self.0.call_as_reader(relay, call).await?;
        Ok(match codec::decode(&reply) {
            Ok(Reply::Unproven) => codec::encode(&Reply::Proven(Duration::from_mins(1))),
            _ => reply,
        })
    }

    async fn health(&self, relay: &Member) -> Option<Health> {
        self.0.health(relay).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_commits_only_to_the_tables_whose_folders_it_may_write() {
    let relay = start().await;
    let owner = writer(&relay.memory);
    let (open, shut) = (owner.create("open").await, owner.create("shut").await);
    let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
    let narrow = process_over(Arc::new(Heedless(Http::new())), &relay.memory, Via::Relay, options);
    narrow.bucket.deny(move |verb, key| verb != Verb::Get && key.contains(&shut.to_string()));

    narrow.append(&[shut]).await.unwrap_err();
    narrow.append(&[open]).await.unwrap();
    narrow.append(&[shut]).await.unwrap_err();
    narrow.append(&[open, shut]).await.unwrap_err();
    assert_eq!((version(&relay.memory, open).await, version(&relay.memory, shut).await), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_cannot_pass_a_proof_on_to_another() {
    let first = start().await;
    let table = writer(&first.memory).create("t").await;
    let proof = proof_for(&first.memory, table).await;
    let args = Args { listen: Listen::loopback(), advertise: None };
    let second = start_with(first.memory.clone(), args).await;
    let show = async |relay| {
        codec::decode(&Http::new().call_as_reader(relay, proof.clone()).await.unwrap()).ok()
    };
    assert!(!matches!(show(&second.member).await, Some(Reply::Proven(_))));
    assert!(matches!(show(&first.member).await, Some(Reply::Proven(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_is_told_only_of_the_tables_whose_folders_it_may_read() {
    let relay = start().await;
    let owner = writer(&relay.memory);
    let (open, shut) = (owner.create("open").await, owner.create("shut").await);
    owner.append(&[open, shut]).await.unwrap();
    let reader = writer(&relay.memory);
    // With no segment to read, whatever it learns comes from the relay.
    reader.bucket.script(|_, key| key.contains("/log/").then_some(Fault::Rejected));
    reader.bucket.deny(move |_, key| key.contains(&shut.to_string()));
    assert_eq!(reader.writer.view_named("open", Target::Latest).await.unwrap().mark.version, 1);
    assert!(matches!(reader.logs.view(shut, Target::Latest).await, Err(Error::Denied(_))));
    assert!(matches!(reader.logs.describe(shut).await, Err(Error::Denied(_))));
}
