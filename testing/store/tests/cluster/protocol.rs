use futures::future::join_all;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{Cluster, Objects, create, get, list, noise};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn racing_puts_through_different_nodes_have_one_winner() {
    let cluster = Cluster::up("--nodes 4").await;
    let clients: Vec<_> = (1..=4).map(|node| cluster.client(node)).collect();
    for round in 0..30 {
        let key = format!("log/{round}");
        let results = join_all((0..16).map(|i| create(&clients[i % 4], &key, i.to_string()))).await;
        let lost = |i: &usize| matches!(results[*i], Err(Error::AlreadyExists { .. }));
        let winners: Vec<_> = (0..16).filter(|i| !lost(i)).collect();
        assert_eq!(winners.len(), 1, "{results:?}");
        assert_eq!(get(&clients[round % 4], &key).await.unwrap().unwrap(), winners[0].to_string());
    }
}

#[tokio::test]
async fn ranges_cross_chunks_and_parts() {
    let cluster = Cluster::up("").await;
    let (client, bytes) = (cluster.client(1), noise(1, 7 * MIB + 3));
    for size in [0, 1, MIB, MIB + 1, 2 * MIB] {
        create(&client, &size.to_string(), bytes.slice(..size)).await.unwrap();
        assert!(get(&client, &size.to_string()).await.unwrap().unwrap() == bytes[..size]);
    }
    let (key, seam) = ("big".into(), 5 * MIB + 7);
    let mut upload = client.put_multipart(&key).await.unwrap();
    upload.put_part(bytes.slice(..seam).into()).await.unwrap();
    upload.put_part(bytes.slice(seam..).into()).await.unwrap();
    assert_eq!(get(&client, "big").await.unwrap(), None);
    upload.complete().await.unwrap();
    assert_eq!(client.head(&key).await.unwrap().size, bytes.len() as u64);
    for range in [0..bytes.len(), MIB - 1..MIB + 1, seam - 9..seam + MIB + 9, seam..seam + 1] {
        let found = client.get_range(&key, range.start as u64..range.end as u64).await.unwrap();
        assert!(found == bytes[range]);
    }
    let ranged = |range| client.get_opts(&key, GetOptions::new().with_range(Some(range)));
    let suffix = ranged(GetRange::Suffix(8)).await.unwrap().bytes().await.unwrap();
    assert_eq!(suffix, bytes[bytes.len() - 8..]);
    let beyond = ranged(GetRange::Offset(bytes.len() as u64)).await.unwrap_err();
    assert!(beyond.to_string().contains("InvalidRange"), "{beyond}");
}

#[tokio::test]
async fn listings_are_sorted_across_shards_and_pages() {
    let cluster = Cluster::up("").await;
    let client = cluster.client(2);
    Objects(0..1100, 1).write(&client).await;
    create(&client, "objects.txt", "").await.unwrap();
    Objects(0..50, 1).delete(&client).await;
    assert_eq!(list(&client, "objects").await, (50..1100).map(Objects::key).collect::<Vec<_>>());
    let top = client.list_with_delimiter(None).await.unwrap();
    assert_eq!((top.common_prefixes, top.objects.len()), (vec!["objects".into()], 1));
}

#[tokio::test]
async fn what_is_not_allowed_is_refused_and_changes_nothing() {
    let cluster = Cluster::up("--nodes 1").await;
    let client = cluster.client(1);
    create(&client, "key", "first").await.unwrap();
    let (id, secret) =
        (cluster.text("read_only_access_key_id"), cluster.text("read_only_secret_access_key"));
    let (reader, forger) = (
        cluster.client_with(1, id, secret),
        cluster.client_with(1, cluster.text("access_key_id"), secret),
    );
    let named = |id, secret| cluster.client_with(1, &format!("{id}-a"), &format!("{secret}-a"));
    let writer = named(cluster.text("access_key_id"), cluster.text("secret_access_key"));
    create(&writer, "other", "second").await.unwrap();
    let swap = PutMode::Update(UpdateVersion { e_tag: Some("\"0\"".into()), version: None });
    let key = "key".into();
    writer.delete(&"other".into()).await.unwrap();
    for (result, code) in [
        (named(id, secret).put(&key, "x".into()).await.map(drop), "AccessDenied"),
        (reader.put(&key, "x".into()).await.map(drop), "AccessDenied"),
        (reader.delete(&key).await, "AccessDenied"),
        (forger.put(&key, "x".into()).await.map(drop), "SignatureDoesNotMatch"),
        (client.put_opts(&key, "x".into(), swap.into()).await.map(drop), "NotImplemented"),
        (client.rename(&key, &"other".into()).await, "NotImplemented"),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(code), "{error}");
    }
    let upgrade = format!(
        "GET /_peer HTTP/1.1\r\nconnection: upgrade\r\nupgrade: x\r\n\r\n{}",
        "!".repeat(48)
    );
    for (request, status) in [
        ("GET /corvid/key HTTP/1.1\r\nconnection: close\r\n\r\n", "403"),
        (
            "PUT /corvid/key HTTP/1.1\r\nconnection: close\r\nauthorization: AWS4-HMAC-SHA256 ,=\r\n\r\n",
            "40",
        ),
        ("GET /corvid/%ff%00 HTTP/1.1\r\nconnection: close\r\n\r\n", "400"),
        (
            "GET /_admin/status HTTP/1.1\r\nconnection: close\r\nauthorization: Bearer \r\n\r\n",
            "401",
        ),
        ("\x16\x03\x01 nonsense\r\n\r\n", "400"),
        (&upgrade, "101"), // And then the node hangs up, as the proof is wrong.
    ] {
        let address = cluster.endpoint(1).trim_start_matches("http://");
        let (mut stream, mut reply) =
            (tokio::net::TcpStream::connect(address).await.unwrap(), Vec::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_end(&mut reply).await.unwrap();
        let reply = String::from_utf8_lossy(&reply);
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{request}: {reply}");
    }
    assert_eq!(get(&reader, "key").await.unwrap().unwrap(), "first");
}

#[tokio::test]
async fn a_refused_put_leaves_its_connection_usable_or_says_that_it_will_not() {
    let cluster = Cluster::up("--nodes 1").await;
    let address = cluster.endpoint(1).trim_start_matches("http://");
    let converse = async |request: String| {
        let (mut stream, mut replies) =
            (tokio::net::TcpStream::connect(address).await.unwrap(), String::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut replies).await.unwrap();
        replies
    };
    let put = |bytes: usize| format!("PUT /corvid/key HTTP/1.1\r\ncontent-length: {bytes}\r\n");
    let next = "GET /health HTTP/1.1\r\nconnection: close\r\n\r\n";
    let replies = converse(format!("{}\r\n{}{next}", put(200_000), "x".repeat(200_000))).await;
    assert!(replies.starts_with("HTTP/1.1 403") && replies.contains("HTTP/1.1 200"), "{replies}");
    for unsent in [put(1 << 30), put(9) + "expect: 100-continue\r\n", put(9)] {
        let reply = converse(unsent + "\r\n").await;
        assert!(
            reply.starts_with("HTTP/1.1 403") && reply.contains("connection: close"),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn clients_and_nodes_can_use_tls() {
    let (folder, made) = (
        tempfile::tempdir().unwrap(),
        rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap(),
    );
    let (cert, key) = (folder.path().join("cert.pem"), folder.path().join("key.pem"));
    std::fs::write(&cert, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let cluster =
        Cluster::up(&format!("--tls-cert {} --tls-key {}", cert.display(), key.display())).await;
    assert!(cluster.endpoint(1).starts_with("https://"));
    Objects(0..20, 100_000).write(&cluster.client(1)).await;
    Objects(0..20, 100_000).verify(&cluster.client(2)).await;
}

#[tokio::test]
async fn idle_clients_cannot_take_all_of_a_nodes_descriptors() {
    let mut cluster = Cluster::up("--nodes 1").await;
    cluster.kill(&[1]).await;
    let limited = ["sh", "-c", r#"ulimit -n 300 && exec "$0" "$@""#].map(String::from);
    cluster.start(1, |words| drop(words.splice(..0, limited))).await;

    let address = cluster.endpoint(1).trim_start_matches("http://");
    let _idle: Vec<_> = (0..400).map(|_| std::net::TcpStream::connect(address).unwrap()).collect();
    crate::harness::eventually("a newcomer to be served", async || {
        let (client, patience) = (cluster.client(1), std::time::Duration::from_secs(5));
        matches!(tokio::time::timeout(patience, get(&client, "key")).await, Ok(Ok(None)))
    })
    .await;
}
