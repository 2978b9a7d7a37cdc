//! A put that fails keeps none of the chunks that it had sent ahead.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::harness::{Cluster, eventually, finish, get, noise};

const STAGED_BYTES: usize = 3 << 20;

/// Sends all of a put but its last byte.
async fn stage(cluster: &Cluster) -> TcpStream {
    let mut stream = cluster.connect(1).await;
    stream.write_all(cluster.head("PUT", "key", &[], STAGED_BYTES + 2).as_bytes()).await.unwrap();
    stream.write_all(&noise(0, STAGED_BYTES + 1)).await.unwrap();
    let is_staged = async || cluster.gauge(1, "object_bytes").await == STAGED_BYTES as u64;
    eventually("the chunks", is_staged).await;
    stream
}

async fn assert_nothing_stays(cluster: &Cluster) {
    eventually("the space", async || cluster.gauge(1, "object_bytes").await == 0).await;
    assert_eq!(get(&cluster.client(1), "key").await.unwrap(), None);
}

#[tokio::test]
async fn a_put_that_a_full_disk_refuses_at_its_end_keeps_no_space() {
    let mut cluster = Cluster::up("--shards 1").await;
    let stream = stage(&cluster).await;
    cluster.kill(&[3]).await;
    cluster.start(3, |words| words.push(format!("--reserve-mib={}", u32::MAX))).await;
    eventually("a refusal", async || cluster.ask("PUT", "empty", &[], "").await == 507).await;
    assert_eq!(finish(stream, b".").await, 507);
    assert_nothing_stays(&cluster).await;
}

#[tokio::test]
async fn a_put_that_breaks_off_in_a_long_outage_keeps_no_space() {
    let cluster = Cluster::up("--shards 1").await;
    let stream = stage(&cluster).await;
    cluster.kill(&[2, 3]).await;
    eventually("no leader", async || cluster.replicas(1).await[0]["leader"].is_null()).await;
    drop(stream);
    // Longer than a node tries to deliver any one command.
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.run("up").await;
    assert_nothing_stays(&cluster).await;
}

#[tokio::test]
async fn a_put_whose_node_is_restarted_keeps_no_space() {
    let cluster = Cluster::up("--shards 1 --dead-after 1h").await;
    let _stream = stage(&cluster).await;
    cluster.kill(&[1]).await;
    cluster.run("up").await;
    assert_nothing_stays(&cluster).await;
    eventually("the others", async || cluster.gauge(2, "object_bytes").await == 0).await;
}

#[tokio::test]
async fn a_put_whose_node_dies_keeps_no_space() {
    let cluster = Cluster::up("--shards 1 --dead-after 2s").await;
    let _stream = stage(&cluster).await;
    eventually("a chunk", async || cluster.gauge(2, "object_bytes").await > 0).await;
    cluster.kill(&[1]).await;
    eventually("the space", async || cluster.gauge(2, "object_bytes").await == 0).await;
}

#[tokio::test]
async fn a_slow_put_keeps_its_chunks() {
    let cluster = Cluster::up("--shards 3").await;
    let mut streams = Vec::new();
    for key in (0..6).map(|number| format!("key-{number}")) {
        let mut stream = cluster.connect(1).await;
        let head = cluster.head("PUT", &key, &[], STAGED_BYTES + 1);
        stream.write_all(&[head.as_bytes(), &noise(0, STAGED_BYTES)].concat()).await.unwrap();
        streams.push(stream);
    }
    // Long enough for every leader to ask about them.
    tokio::time::sleep(Duration::from_secs(13)).await;
    for stream in streams {
        assert_eq!(finish(stream, b".").await, 200);
    }
}
