//! How replies and addresses are understood, against a scripted S3.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::{DefaultBodyLimit, Path, Query};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use bytes::Bytes;
use ledgerline_bucket::{Bucket, Creation, Env, Failure, Hedging, Objects, Policy, open};
use ledgerline_format::Error;
use tokio::net::TcpListener;

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    (listener, endpoint)
}

/// Answers a request for the key `<status>/<code>` with that error, and counts the requests.
async fn scripted() -> (String, Arc<AtomicUsize>) {
    let (listener, endpoint) = listen().await;
    let requests = Arc::new(AtomicUsize::new(0));
    let counter = requests.clone();
    let reply = async move |Path((status, code)): Path<(u16, String)>| {
        counter.fetch_add(1, Ordering::SeqCst);
        let rest = "<Message>It&apos;s so</Message><Token>secret</Token>";
        let body = format!("<Error><Code>{code}</Code>{rest}</Error>");
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let router = axum::Router::new().route("/b/{status}/{code}", axum::routing::any(reply));
    tokio::spawn(axum::serve(listener, router).into_future());
    (endpoint, requests)
}

fn s3(endpoint: &str) -> Arc<dyn Bucket> {
    let options = [("endpoint", endpoint), ("AWS_ACCESS_KEY_ID", "a"), ("secret_access_key", "b")];
    open("s3://b", options).unwrap()
}

#[tokio::test]
async fn each_reply_is_understood_and_nothing_is_resent() {
    let (endpoint, requests) = scripted().await;
    let bucket = s3(&endpoint);
    assert!(bucket.get("404/NoSuchKey", None).await.unwrap().is_none());
    for (key, creation) in [
        ("412/PreconditionFailed", Creation::Contested),
        ("409/ConditionalRequestConflict", Creation::Overlapped),
    ] {
        assert_eq!(bucket.create(key, "x".into()).await, Ok(creation));
    }
    for key in ["404/NoSuchBucket", "403/AccessDenied", "400/InvalidToken", "301/Moved"] {
        let Err(Failure::Rejected(why)) = bucket.get(key, None).await else { panic!("{key}") };
        assert!(why.contains(&key[4..]) && !why.contains("secret"), "{why}");
        assert!(why.ends_with("It's so"), "{why}");
    }
    let failure = async |key| bucket.create(key, "x".into()).await.unwrap_err();
    for key in ["500/InternalError", "400/RequestTimeout"] {
        assert!(matches!(failure(key).await, Failure::Transient(_)), "{key}");
    }
    assert!(matches!(failure("503/SlowDown").await, Failure::Throttled(_)));
    assert!(matches!(failure("429/Busy").await, Failure::TooOften(_)));
    assert!(matches!(bucket.get("429/Busy", None).await, Err(Failure::Throttled(_))));
    assert_eq!(requests.load(Ordering::SeqCst), 12);
}

/// A forged segment can name any path, and cleanup would hand it to the bucket.
#[tokio::test]
async fn a_key_that_climbs_is_never_sent() {
    let (endpoint, requests) = scripted().await;
    let (bucket, key) = (s3(&endpoint), "tables/../404/NoSuchKey".to_owned());
    assert!(matches!(bucket.get(&key, None).await, Err(Failure::Rejected(_))));
    assert!(matches!(bucket.delete(&[key]).await, Err(Failure::Rejected(_))));
    assert_eq!(requests.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn dead_and_frozen_endpoints_are_passed_over() {
    let ((_frozen, frozen), (_, dead)) = (listen().await, listen().await);
    let bucket = s3(&format!("{frozen}, {dead},{}", scripted().await.0));
    let objects = Objects::new(bucket, Env::system(), Policy::default());
    for _ in 0..20 {
        assert!(objects.get("404/NoSuchKey", None, Hedging::Normal).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn an_endpoint_that_refuses_everything_is_passed_over() {
    let (listener, refusing) = listen().await;
    let router = axum::Router::new().fallback(StatusCode::FORBIDDEN);
    tokio::spawn(axum::serve(listener, router).into_future());
    let endpoints = format!("{refusing},{refusing},{}", scripted().await.0);
    for _ in 0..10 {
        let objects = Objects::new(s3(&endpoints), Env::system(), Policy::default());
        assert!(objects.get("404/NoSuchKey", None, Hedging::Idle).await.unwrap().is_none());
    }
}

/// Lists these keys and lengths, `page` at a time, from where the parameter `resume` says.
async fn listing(objects: &'static [(&str, u64)], page: usize, resume: &'static str) -> Objects {
    Objects::new(s3(&lister(objects, page, resume).await), Env::system(), Policy::default())
}

/// With no `resume`, it is a directory bucket.
async fn lister(objects: &'static [(&str, u64)], page: usize, resume: &'static str) -> String {
    let (listener, endpoint) = listen().await;
    let reply = async move |Query(query): Query<HashMap<String, String>>| {
        if resume.is_empty() && query.contains_key("start-after") {
            return Err((
                StatusCode::NOT_IMPLEMENTED,
                "<Error><Code>NotImplemented</Code></Error>",
            ));
        }
        let after = query.get(resume).map_or("", String::as_str);
        let from = query.get("continuation-token").map(|token| token.parse().unwrap());
        let from = from.unwrap_or_else(|| objects.partition_point(|(key, _)| *key <= after));
        let mut xml = "<ListBucketResult>".to_owned();
        for (key, size) in objects[from..].iter().take(page) {
            let key = key.replace('&', "&amp;").replace('\u{1}', "&#x1;");
            xml += &format!("<Contents><Key>{key}</Key><Size>{size}</Size>");
            xml += "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
        }
        xml += &format!("<IsTruncated>{}</IsTruncated>", from + page < objects.len());
        if from + page < objects.len() {
            xml += &format!("<NextContinuationToken>{}</NextContinuationToken>", from + page);
        }
        Ok(xml + "</ListBucketResult>")
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());
    endpoint
}

async fn keys_after(bucket: &dyn Bucket, after: &str) -> Result<Vec<String>, Failure> {
    let mut keys = Vec::new();
    while let page = bucket.list("f/", Some(keys.last().map_or(after, String::as_str))).await?
        && !page.is_empty()
    {
        keys.extend(page.into_iter().map(|object| object.key));
    }
    Ok(keys)
}

#[tokio::test]
async fn a_directory_bucket_is_listed_whole_and_in_order_or_not_at_all() {
    const OBJECTS: &[(&str, u64)] = &[("f/c", 1), ("f/a", 0), ("f/", 0), ("f/d", 1), ("f/b", 1)];
    let sorted = ["f/a", "f/b", "f/c", "f/d"];
    for page in 1..=OBJECTS.len() {
        let endpoint = lister(OBJECTS, page, "").await;
        let options = [("endpoint", &*endpoint), ("skip_signature", "true")];
        let named = open("s3://b--use1-az4--x-s3", options).unwrap();
        assert_eq!(keys_after(&*named, "").await.unwrap(), sorted);
        assert_eq!(keys_after(&*s3(&endpoint), "f/a").await.unwrap(), sorted[1..]);
        match keys_after(&*s3(&endpoint), "").await {
            // A first page of one key seemed to be in order. To go on would skip the keys before it.
            listed if page == 1 => assert!(matches!(listed, Err(Failure::Rejected(_)))),
            listed => assert_eq!(listed.unwrap(), sorted),
        }
    }
}

#[tokio::test]
async fn every_kind_of_put_brings_a_checksum_once_object_lock_has_asked_for_one() {
    let ((listener, endpoint), refusals) = (listen().await, Arc::new(AtomicUsize::new(0)));
    let counter = refusals.clone();
    let reply = async move |method: Method, uri: Uri, headers: HeaderMap, _: Bytes| {
        let (status, root, xml) = match method {
            Method::PUT if !headers.contains_key("x-amz-checksum-sha256") => {
                counter.fetch_add(1, Ordering::SeqCst);
                (400, "Error", "<Code>InvalidRequest</Code><Message>Content-MD5 is due</Message>")
            }
            Method::PUT if headers.contains_key("if-none-match") && uri.path() == "/b/taken" => {
                (412, "Error", "<Code>PreconditionFailed</Code>")
            }
            Method::POST if uri.query().unwrap().contains("uploadId") => {
                (200, "CompleteMultipartUploadResult", "<ETag>e</ETag>")
            }
            Method::POST => (200, "InitiateMultipartUploadResult", "<UploadId>u</UploadId>"),
            _ => (200, "", ""),
        };
        let body = if root.is_empty() { String::new() } else { format!("<{root}>{xml}</{root}>") };
        (StatusCode::from_u16(status).unwrap(), [("etag", "e"), ("x-amz-request-id", "1")], body)
    };
    let router = axum::Router::new().fallback(reply).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, router).into_future());

    let bucket = s3(&endpoint);
    assert_eq!(bucket.create("taken", "x".into()).await, Ok(Creation::Contested));
    assert_eq!(bucket.create("free", "x".into()).await, Ok(Creation::Created));
    assert_eq!(refusals.load(Ordering::SeqCst), 1);
    for length in [0, 1, 17 << 20] {
        s3(&endpoint).put("taken", vec![0; length].into()).await.unwrap();
    }
}

#[tokio::test]
async fn odd_keys_are_listed_once_as_they_are_and_folder_markers_not_at_all() {
    const OBJECTS: &[(&str, u64)] = &[
        ("f/", 0),
        ("f/\u{1}", 1),
        ("f/../a", 1),
        ("f//", 0),
        ("f//a", 1),
        ("f/a", 0),
        ("f/a & b ", 1),
        ("f/a.parquet", 1),
        ("f/a/", 0),
        ("f/a/b/", 0),
        ("f/full/", 1),
        ("f/tmp/", 0),
    ];
    let is_marker = |(key, size): &&(&str, u64)| key.ends_with('/') && *size == 0;
    let expected = Vec::from_iter(OBJECTS.iter().filter(|it| !is_marker(it)).map(|it| it.0));
    for page in 1..=OBJECTS.len() {
        let (objects, mut keys) = (listing(OBJECTS, page, "start-after").await, Vec::new());
        while let page = objects.list("f/", keys.last().map(String::as_str)).await.unwrap()
            && !page.is_empty()
        {
            keys.extend(page.into_iter().map(|object| object.key));
            assert!(keys.len() <= expected.len(), "{keys:?}");
        }
        assert_eq!(keys, expected);
    }
    let (endpoint, requests) = scripted().await;
    assert!(s3(&endpoint).delete(&["f/a/".to_owned()]).await.is_err(), "it would delete f/a");
    assert_eq!(requests.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn a_store_that_cannot_resume_a_listing_gives_an_error() {
    let objects = listing(&[("f/a", 1), ("f/b", 1)], 1, "something else").await;
    assert!(matches!(objects.list("f/", Some("f/a")).await, Err(Error::Unsupported(_))));
}

#[test]
fn bad_addresses_and_options_are_refused() {
    for uri in ["", "s3://", "ftp://host/lake", "file://host/lake", "s3://b/a//c"] {
        assert!(matches!(open::<&str, &str>(uri, []), Err(Error::InvalidInput(_))), "{uri}");
    }
    for option in [("no_such_option", "1"), ("endpoint", "localhost:9000")] {
        assert!(matches!(open("s3://b", [option]), Err(Error::InvalidInput(_))), "{option:?}");
    }
}

#[test]
fn google_and_azure_addresses_are_accepted() {
    open("gs://b/lake", [("skip_signature", "true")]).unwrap();
    open("az://c/lake", [("account_name", "a"), ("skip_signature", "true")]).unwrap();
}
