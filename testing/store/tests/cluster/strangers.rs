//! Whoever has no key can neither stop a node, fill its memory nor borrow a signature.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use object_store::ObjectStoreExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::harness::{Cluster, create, eventually, get};

#[tokio::test]
async fn a_node_does_not_wait_for_a_strangers_form_or_endless_head() {
    let cluster = Cluster::up("--nodes 1").await;
    let form = "POST /corvid HTTP/1.1\r\ncontent-type: Multipart/Form-Data; boundary=b\r\n\
                content-length: 4000000000\r\n\r\n\
                --b\r\ncontent-disposition: form-data; name=\"file\"; filename=\"x\"\r\n\r\n";
    let head = format!("GET /corvid/key HTTP/1.1\r\nlong: {}", "x".repeat(100_000));
    for unfinished in [form, &head] {
        let mut stream = cluster.connect(1).await;
        stream.write_all(unfinished.as_bytes()).await.ok();
        let ended = timeout(Duration::from_secs(60), stream.read_to_end(&mut Vec::new())).await;
        assert!(ended.is_ok(), "it waits for more of {}", &unfinished[..20]);
    }
}

async fn crowd_out_with(opening: &str) {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    cluster.kill(&[1]).await;
    let limited = ["sh", "-c", r#"ulimit -n 200 && exec "$0" "$@""#].map(String::from);
    cluster.start(1, |words| drop(words.splice(..0, limited))).await;
    let mut strangers = Vec::new();
    for _ in 0..250 {
        let mut stream = cluster.connect(1).await;
        stream.write_all(opening.as_bytes()).await.ok();
        strangers.push(stream);
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    let client = cluster.client(1);
    // On a busy machine, a newcomer may be too slow to show its key.
    let served = eventually("a put", async || client.put(&"key".into(), "".into()).await.is_ok());
    timeout(Duration::from_secs(60), served).await.expect("a newcomer was kept out");
    assert!(!cluster.log(1).contains("Too many open files"));
}

#[tokio::test]
async fn strangers_who_claim_to_be_nodes_leave_a_node_its_descriptors() {
    crowd_out_with("GET /_peer HTTP/1.1\r\nconnection: upgrade\r\nupgrade: x\r\n\r\n").await;
}

#[tokio::test]
async fn strangers_who_never_finish_a_request_keep_nobody_out() {
    crowd_out_with("GET /health HTTP/1.1\r\nunfinished").await;
}

#[tokio::test]
async fn no_filter_gets_a_signature_into_the_log() {
    let mut cluster = Cluster::up("--nodes 1 --shards 1").await;
    cluster.kill(&[1]).await;
    let verbose = ["env", "LEDGERLINE_LOG=trace,s3s::ops::signature=trace"].map(String::from);
    cluster.start(1, |words| drop(words.splice(..0, verbose))).await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    let forger = cluster.client_with(1, cluster.text("access_key_id"), "wrong");
    get(&forger, "key").await.unwrap_err();
    eventually("the log", async || cluster.log(1).contains("DEBUG")).await;
    let log = cluster.log(1);
    assert_eq!(log.split(|it: char| !it.is_ascii_hexdigit()).find(|it| it.len() >= 64), None);
    let mode = cluster.folder(1).with_extension("log").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);
}
