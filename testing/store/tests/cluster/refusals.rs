//! What the store does not implement, or did not get whole, changes nothing.

use crate::harness::{Cluster, NO_LENGTH, create, get};

#[tokio::test]
async fn unknown_parameters_and_headers_are_refused() {
    let cluster = Cluster::up("--nodes 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    let versioned = "<Delete><Object><Key>key</Key><VersionId>7</VersionId></Object></Delete>";
    let sized = "<Delete><Object><Key>key</Key><Size>7</Size></Object></Delete>";
    for (method, target, header, body) in [
        ("PUT", "key?renameObject=", "x-amz-rename-source: corvid/other", ""),
        ("PUT", "key?encryption=", "a: b", "<ObjectEncryption/>"),
        ("PUT", "key?notInventedYet=1", "a: b", "x"),
        ("PUT", "key?uploadId=1-1", "a: b", "a part with no number"),
        ("PUT", "key", "x-amz-not-invented-yet: 1", "x"),
        ("PUT", "key", "x-amz-write-offset-bytes: 5", "x"),
        ("PUT", "key", "x-amz-object-lock-legal-hold: ON", "x"),
        ("PUT", "key", "x-amz-server-side-encryption: AES256", "x"),
        ("PUT", "key", "x-amz-storage-class: GLACIER", "x"),
        ("PUT", "key", "content-encoding: gzip", "x"),
        ("PUT", "key", "content-range: bytes 5-5/6", "x"),
        ("PUT", "key", "if-unmodified-since: Thu, 01 Jan 2004 00:00:00 GMT", "x"),
        ("PUT", "key", "if-none-match: ", "x"),
        ("DELETE", "key?annotation=&annotationName=owner", "a: b", ""),
        ("DELETE", "key?versionId=7", "a: b", ""),
        ("DELETE", "key", "x-amz-if-match-size: 7", ""),
        ("DELETE", "key", "if-none-match: *", ""),
        ("POST", "?delete=", "a: b", versioned),
        ("POST", "?delete=", "a: b", sized),
        ("GET", "key?versionId=7", "a: b", ""),
        ("HEAD", "key?partNumber=2", "a: b", ""),
    ] {
        let status = cluster.ask(method, target, &[header], body).await;
        assert_eq!(status, 501, "{method} {target} with {header}");
        assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
    }
    let usual = ["x-amz-meta-by: me", "x-amz-storage-class: STANDARD", "x-forwarded-for: me"];
    assert_eq!(cluster.ask("PUT", "key?x-id=PutObject", &usual, "new").await, 200);
}

#[tokio::test]
async fn a_streamed_body_is_stored_only_if_it_is_whole() {
    let cluster = Cluster::up("--nodes 1").await;
    let put = async |length: usize, body: &str| {
        let length = format!("x-amz-decoded-content-length: {length}");
        let headers = [
            "content-encoding: aws-chunked",
            "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            "x-amz-trailer: X-Amz-Checksum-CRC32",
            &length,
        ];
        cluster.ask("PUT", "key", &headers, body).await
    };
    let whole = "2\r\nsa\r\n3\r\nved\r\n0\r\nx-amz-checksum-crc32:+ePTJQ==\r\n\r\n";
    for end in 0..whole.len() - 4 {
        assert_eq!(put(5, &whole[..end]).await, 400, "cut at {end}");
    }
    assert_eq!((put(4, whole).await, put(6, whole).await), (400, 400));
    assert_eq!(put(5, &whole.replace("ved", "fe!")).await, 400);
    assert_eq!(cluster.ask("PUT", "key", &["content-encoding: aws-chunked"], whole).await, 400);
    assert_eq!(get(&cluster.client(1), "key").await.unwrap(), None);
    assert_eq!(put(5, whole).await, 200);
    assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
}

#[tokio::test]
async fn a_put_with_no_length_or_a_garbled_list_of_deletes_changes_nothing() {
    let cluster = Cluster::up("--nodes 1").await;
    create(&cluster.client(1), "key", "saved").await.unwrap();
    assert_eq!(cluster.ask("PUT", "key", &[NO_LENGTH], "").await, 411);
    let list = "<Delete><Object><Key>key</Key></Object></Delete>";
    for digest in ["content-md5: AAAAAAAAAAAAAAAAAAAAAA==", "x-amz-checksum-crc32: AAAAAA=="] {
        assert_eq!(cluster.ask("POST", "?delete=", &[digest], list).await, 400);
    }
    assert_eq!(get(&cluster.client(1), "key").await.unwrap().unwrap(), "saved");
}
