//! Puts that come in several copies, and what must be on the disk before any is acknowledged.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use object_store::{Attribute, Attributes, ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

use crate::harness::{Cluster, create, eventually, files_under, get, noise};

const LARGE: usize = 140_000;

fn entry_files(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let mut files = files_under(&cluster.folder(node));
    files.retain(|file| file.parent().unwrap().ends_with("entries"));
    files
}

#[tokio::test]
async fn a_repeated_put_is_stored_once_and_still_takes_effect() {
    let cluster = Cluster::up("--shards 1").await;
    let clients = [1, 2, 3].map(|node| cluster.client(node));
    for round in 0..20 {
        let (key, body) = (round.to_string().into(), noise(round, LARGE));
        let mut before = None;
        for (client, kind) in clients.iter().zip(["a/a", "b/b", "c/c"]) {
            let kind = Attributes::from_iter([(Attribute::ContentType, kind)]);
            let put = client.put_opts(&key, body.clone().into(), kind.clone().into()).await;
            let found = client.get(&key).await.unwrap();
            assert_eq!((&found.attributes, &found.meta.e_tag), (&kind, &put.unwrap().e_tag));
            assert!(found.bytes().await.unwrap() == body);
            let listed = client.list_with_delimiter(None).await.unwrap().objects;
            let date = listed.iter().find(|it| it.location == key).map(|it| it.last_modified);
            assert!(date > std::mem::replace(&mut before, date));
            sleep(Duration::from_millis(2)).await;
        }
    }
    assert!(entry_files(&cluster, 1).len() < 30, "all the copies would take 60");

    // The leader remembers a body that the shard no longer has.
    clients[0].delete(&"19".into()).await.unwrap();
    clients[1].put(&"19".into(), noise(19, LARGE).into()).await.unwrap();
    cluster.kill(&[1, 2, 3]).await;
    cluster.run("up").await;
    for round in 0..20 {
        let found = get(&cluster.client(3), &round.to_string()).await.unwrap();
        assert!(found == Some(noise(round, LARGE)));
    }
}

#[tokio::test]
async fn an_object_that_many_ask_for_is_never_served_once_it_is_replaced_or_deleted() {
    let cluster = Cluster::up("--shards 1").await;
    let clients = [1, 2, 3].map(|node| cluster.client(node));
    for (round, length) in [3 << 20, 3 << 20, 300_000, 10, 0, 1 << 20].into_iter().enumerate() {
        let body = noise(round, length);
        clients[round % 3].put(&"root".into(), body.clone().into()).await.unwrap();
        for _ in 0..2 {
            let gets = clients.iter().cycle().take(12).map(|client| get(client, "root"));
            assert!(join_all(gets).await.into_iter().all(|it| it.unwrap() == Some(body.clone())));
        }
    }
    clients[0].delete(&"root".into()).await.unwrap();
    for client in &clients {
        assert!(get(client, "root").await.unwrap().is_none());
    }
}

/// A slow disk plays its delay before it writes, so a file that is not yet synced is not yet there.
#[tokio::test]
async fn no_copy_of_a_large_put_is_acknowledged_before_a_majority_has_its_file() {
    let mut cluster = Cluster::up("--shards 3").await;
    cluster.kill(&[1, 2, 3]).await;
    for node in 1..=3 {
        cluster.start(node, |words| words.push("--sync-delay=100ms".into())).await;
    }
    let clients = [1, 2].map(|node| cluster.client(node));
    for key in 0..12 {
        let put = async || clients[0].put(&key.to_string().into(), "".into()).await.is_ok();
        eventually("leaders", put).await;
    }
    let put = async |number: usize| {
        let (client, round) = (&clients[number % 2], number / 2);
        let (key, body) = (format!("large/{round}"), noise(round, LARGE));
        sleep(Duration::from_millis(35 * number as u64)).await;
        // The small put comes first, so that the log's thread has writes to merge.
        let (small, large) = (format!("small/{number}"), key.as_str().into());
        let small = create(client, &small, "");
        let large = async {
            client.put(&large, body.clone().into()).await.unwrap();
            let begins = |bytes: Vec<u8>| bytes.windows(16).take(256).any(|it| *it == body[..16]);
            let files = [1, 2, 3].map(|node| entry_files(&cluster, node));
            let holders = files.iter().filter(|it| it.iter().flat_map(fs::read).any(begins));
            assert!(holders.count() >= 2, "{key} was acknowledged too soon");
        };
        tokio::join!(small, large).0.unwrap();
    };
    join_all((0..60).map(put)).await;
}
