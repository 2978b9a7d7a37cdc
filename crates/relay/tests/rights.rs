//! A relay does for a caller only what the bucket would let that caller do to the same table.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::Env;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_commit::{Options, Writer};
use ledgerline_format::{ClientId, Error, LogId, Request, RequestId, TableId, Time, codec};
use ledgerline_kit::{Process, edit};
use ledgerline_log::Target;
use ledgerline_relay::http::Http;
use ledgerline_relay::{Member, Network, Unreachable, Via};
use running::{objects, start, version, writer};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Calls relays even if the bucket has refused its permits.
#[derive(Debug)]
struct Heedless(Arc<Http>);

#[async_trait]
impl Network for Heedless {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.call(relay, call).await
    }

    async fn permit(&self, logs: &[LogId], refused: Option<Instant>) -> Result<(), Error> {
        for log in logs {
            let _ = self.0.permit(&[*log], refused).await;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_commits_only_to_the_tables_whose_folders_it_may_write() {
    let relay = start().await;
    let owner = writer(&relay.memory);
    let (open, shut) = (owner.create("open").await, owner.create("shut").await);
    let bucket = Faulty::new(relay.memory.clone(), Env::system(), Faults::default());
    bucket.script(move |verb, key| {
        (verb != Verb::Get && key.contains(&shut.to_string())).then_some(Fault::Rejected)
    });
    let objects = objects(bucket.clone());
    let network = Arc::new(Heedless(Http::new(objects.clone())));
    let Process { logs, router, .. } = Process::new(objects, bucket, Via::Relay, Some(network));
    let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
    let narrow = Writer::new(logs, router, options);

    let change = async |table| edit(table, owner.staged(table).await);
    narrow.commit(vec![change(open).await]).await.unwrap();
    narrow.commit(vec![change(shut).await]).await.unwrap_err();
    narrow.commit(vec![change(open).await, change(shut).await]).await.unwrap_err();
    assert_eq!((version(&relay.memory, open).await, version(&relay.memory, shut).await), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_is_told_only_of_the_tables_whose_folders_it_may_read() {
    let relay = start().await;
    let owner = writer(&relay.memory);
    let (open, shut) = (owner.create("open").await, owner.create("shut").await);
    owner.append(&[open, shut]).await.unwrap();
    let reader = writer(&relay.memory);
    // With no segment to read, whatever it learns comes from the relay.
    reader.bucket.script(move |_, key| {
        (key.contains("/log/") || key.contains(&shut.to_string())).then_some(Fault::Rejected)
    });
    assert_eq!(reader.writer.view_named("open", Target::Latest).await.unwrap().mark.version, 1);
    assert!(matches!(reader.logs.view(shut, Target::Latest).await, Err(Error::Denied(_))));
    assert!(matches!(reader.logs.describe(shut).await, Err(Error::Denied(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_calls_of_older_releases_are_refused_in_words_that_they_know() {
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Call {
        Describe(TableId),
        Submit { log: LogId, request: Box<Request>, forwarded: bool },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Reply {
        Failed(String),
    }
    codec::kinds!(b'c' => Call, b'r' => Reply);

    let relay = start().await;
    let owner = writer(&relay.memory);
    let table = owner.create("t").await;
    let request =
        Box::new(Request::Withdraw(RequestId { stamp: Time(0), client: ClientId(0), sequence: 0 }));
    let http = Http::new(objects(relay.memory.clone()));
    let refusal = async |call: Call| {
        let reply = http.call(&relay.member, codec::encode(&call)).await.unwrap();
        let Reply::Failed(why) = codec::decode(&reply).unwrap();
        why
    };
    assert!(refusal(Call::Describe(table)).await.contains("unreadable"));
    let submit = Call::Submit { log: table.into(), request, forwarded: false };
    assert!(refusal(submit).await.contains("unreadable"));
}
