//! Only the store's own word is an answer, on S3, Google and Azure alike.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Query};
use axum::http::{Method, StatusCode, Uri};
use axum::response::{AppendHeaders, IntoResponse, Response};
use ledgerline_bucket::{Bucket, Creation, Env, Failure, Objects, Policy, open};
use parking_lot::Mutex;
use tokio::net::TcpListener;

type Headers = &'static [(&'static str, &'static str)];

const DATE: (&str, &str) = ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT");
const STORE: Headers = &[("etag", "\"0123456789abcdef0123456789abcdef\""), DATE];
const WEB: Headers = &[("etag", "\"5f3c-264\""), DATE];
const HTML: Headers = &[STORE[0], DATE, ("content-type", "text/html")];
const PAGE: &str = "<html><body><Code>NoSuchKey</Code> Back soon</body></html>";

fn reply(status: u16, headers: Headers, body: &str) -> Response {
    let (status, headers) = (StatusCode::from_u16(status).unwrap(), headers.iter().copied());
    (status, AppendHeaders(headers), axum::body::Body::from(body.to_owned())).into_response()
}

fn error(status: u16, code: &str) -> Response {
    reply(
        status,
        &[],
        &format!("\u{feff}<?xml version=\"1.0\"?>\n<Error><Code>{code}</Code></Error>"),
    )
}

/// S3, Google and Azure, all played by `script`.
async fn stores(
    script: impl Fn(&Method, &Uri) -> Response + Clone + Send + Sync + 'static,
) -> [Arc<dyn Bucket>; 3] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let answer = async move |method: Method, uri: Uri, _: Bytes| script(&method, &uri);
    let router = axum::Router::new().fallback(answer).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, router).into_future());
    let google = format!(
        r#"{{"gcs_base_url": "{endpoint}", "disable_oauth": true, "client_email": "", "private_key": "", "private_key_id": ""}}"#
    );
    let plain = [("allow_http", "true"), ("disable_system_certificates", "true")];
    let store = |uri, options: &[(&str, &str)]| open(uri, [options, &plain].concat()).unwrap();
    [
        store("s3://b", &[("endpoint", &endpoint), ("skip_signature", "true")]),
        store("gs://b", &[("service_account_key", &google)]),
        store("az://b", &[("endpoint", &endpoint), ("account_name", "a"), ("access_key", "a2V5")]),
    ]
}

async fn assert_nothing_is_believed(bucket: &dyn Bucket, case: &str) {
    for range in [None, Some(0..5), Some(3..3)] {
        assert!(bucket.get("a", range.clone()).await.is_err(), "{case}: get {range:?}");
    }
    let creation = bucket.create("a", "x".into()).await;
    assert!(matches!(creation, Err(_) | Ok(Creation::Overlapped)), "{case}: create");
    assert!(bucket.put("a", "x".into()).await.is_err(), "{case}: put");
    assert!(bucket.delete(&["a".to_owned()]).await.is_err(), "{case}: delete");
    assert!(bucket.list("f/", None).await.is_err(), "{case}: list");
}

#[tokio::test]
async fn no_reply_of_a_gateway_is_an_answer() {
    let replies: [(u16, Headers, &str); 9] = [
        (404, &[], ""),
        (404, HTML, PAGE),
        (200, HTML, PAGE),
        (200, WEB, ""),
        (200, WEB, "OK"),
        (202, WEB, ""),
        (304, WEB, ""),
        (412, &[], ""),
        (416, &[], ""),
    ];
    for (status, headers, body) in replies {
        for bucket in stores(move |_, _| reply(status, headers, body)).await {
            assert_nothing_is_believed(&*bucket, &format!("{status} {body:?}")).await;
        }
    }
}

#[tokio::test]
async fn an_empty_page_that_is_kept_in_a_store_is_no_saved_put() {
    const EMPTY: Headers =
        &[("etag", "\"d41d8cd98f00b204e9800998ecf8427e\""), ("x-amz-request-id", "1"), DATE];
    for bucket in stores(|_, _| reply(200, EMPTY, "")).await {
        assert!(bucket.create("a", "x".into()).await.is_err());
        assert!(bucket.put("a", "x".into()).await.is_err());
        bucket.put("a", Bytes::new()).await.unwrap();
    }
}

#[tokio::test]
async fn no_redirect_is_followed() {
    for status in [301, 302, 303, 307, 308] {
        let script = move |_: &Method, uri: &Uri| match uri.path() {
            "/elsewhere" => reply(200, STORE, ""),
            _ => reply(status, &[("location", "/elsewhere")], ""),
        };
        for bucket in stores(script).await {
            assert_nothing_is_believed(&*bucket, &status.to_string()).await;
        }
    }
}

#[tokio::test]
async fn the_words_of_each_store_are_believed() {
    for code in ["NoSuchKey", "BlobNotFound"] {
        for bucket in stores(move |_, _| error(404, code)).await {
            assert!(bucket.get("a", None).await.unwrap().is_none());
            assert!(bucket.date().is_some(), "it tells the time too");
            assert!(bucket.get("a", Some(3..3)).await.unwrap().is_none());
            // Neither is about one key.
            assert!(bucket.list("f/", None).await.is_err());
            assert!(bucket.delete(&["a".to_owned()]).await.is_err());
        }
    }
    for (status, code) in [(412, "PreconditionFailed"), (409, "BlobAlreadyExists")] {
        for bucket in stores(move |_, _| error(status, code)).await {
            assert_eq!(bucket.create("a", "x".into()).await, Ok(Creation::Contested));
        }
    }
    const AZURE: Headers = &[("etag", "\"0x8D\""), ("x-ms-request-id", "1"), DATE];
    for headers in [STORE, AZURE] {
        for bucket in stores(move |_, _| reply(200, headers, "")).await {
            assert_eq!(bucket.create("a", "x".into()).await, Ok(Creation::Created));
            assert!(bucket.get("a", None).await.unwrap().is_some());
        }
    }
}

/// Each as its provider's reference shows it.
#[tokio::test]
async fn so_are_their_whole_replies() {
    const GOOGLE: Headers = &[
        ("content-type", "text/html; charset=UTF-8"),
        ("etag", "\"-CKicn4fknbUCEAE=\""),
        ("x-goog-generation", "1"),
    ];
    const BATCH: Headers = &[("content-type", "multipart/mixed; boundary=b")];
    let listing = "<?xml version='1.0' encoding='UTF-8'?><ListBucketResult \
        xmlns='http://doc.s3.amazonaws.com/2006-03-01'><Name>b</Name><Prefix>f/</Prefix>\
        <KeyCount>0</KeyCount><IsTruncated>false</IsTruncated></ListBucketResult>";
    let part = |id, rest| {
        format!(
            "--b\r\nContent-Type: application/http\r\nContent-ID: <response-b+{id}>\r\n\r\n{rest}\r\n"
        )
    };
    let missing =
        "HTTP/1.1 404 Not Found\r\n\r\n{\"error\": {\"message\": \"No such object: b/b\"}}";
    let batch = part(0, "HTTP/1.1 204 No Content\r\n\r\n") + &part(1, missing) + "--b--\r\n";
    let script = move |method: &Method, _: &Uri| match *method {
        Method::PUT => reply(200, GOOGLE, ""),
        Method::GET => reply(200, &[], listing),
        _ => reply(200, BATCH, &batch),
    };
    let [_, google, _] = stores(script).await;
    assert_eq!(google.create("a", "x".into()).await, Ok(Creation::Created));
    assert_eq!(google.list("f/", None).await.unwrap(), []);
    google.delete(&["a".to_owned(), "b".to_owned()]).await.unwrap();

    const AZURE: Headers = &[("etag", "\"0x8D\""), ("x-ms-request-id", "1")];
    let listing = "\u{feff}<?xml version=\"1.0\" encoding=\"utf-8\"?><EnumerationResults \
        ContainerName=\"b\"><Prefix>f/</Prefix><Blobs /><NextMarker /></EnumerationResults>";
    let script = move |method: &Method, uri: &Uri| match *method {
        Method::GET => reply(200, &AZURE[1..], listing),
        // A block has no ETag.
        _ if uri.query().is_some_and(|it| it.contains("blockid")) => reply(201, &AZURE[1..], ""),
        _ => reply(201, AZURE, ""),
    };
    let [.., azure] = stores(script).await;
    assert_eq!(azure.list("f/", None).await.unwrap(), []);
    azure.put("a", vec![0; 17 << 20].into()).await.unwrap();
}

#[tokio::test]
async fn a_listing_ends_only_where_it_says_so() {
    for (body, azure, has_ended) in [
        ("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>", false, true),
        ("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>", false, false),
        ("<ListBucketResult><IsTruncated>false</IsTruncated>", false, false),
        ("<ListBucketResult></ListBucketResult>", false, false),
        ("<Error><Code>InternalError</Code></Error>", false, false),
        ("<EnumerationResults><Blobs/><NextMarker/></EnumerationResults>", true, true),
        ("<EnumerationResults><Blobs/></EnumerationResults>", true, false),
    ] {
        let all = stores(move |_, _| reply(200, &[], body)).await;
        for bucket in if azure { &all[2..] } else { &all[..2] } {
            assert_eq!(bucket.list("f/", None).await.is_ok(), has_ended, "{body}");
        }
    }
}

/// An S3 that answers a batch of deletes with `code(batches before, key)` for each key, or deletes it
/// if that is empty. Also gives the keys of each batch.
async fn deleting(
    code: fn(usize, &str) -> &'static str,
) -> (Objects, Arc<Mutex<Vec<Vec<String>>>>) {
    let batches = Arc::new(Mutex::new(Vec::new()));
    let noted = batches.clone();
    let answer = async move |body: String| {
        let keys = body.split("<Key>").skip(1).map(|it| it.split('<').next().unwrap().to_owned());
        let (keys, mut noted) = (Vec::from_iter(keys), noted.lock());
        let each = String::from_iter(keys.iter().map(|key| match code(noted.len(), key) {
            "" => format!("<Deleted><Key>{key}</Key></Deleted>"),
            it => format!("<Error><Key>{key}</Key><Code>{it}</Code><Message>no</Message></Error>"),
        }));
        noted.push(keys);
        format!("<DeleteResult>{each}</DeleteResult>")
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let s3 = open("s3://b/p", [("endpoint", &*endpoint), ("skip_signature", "true")]).unwrap();
    (Objects::new(s3, Env::system(), Policy::default()), batches)
}

#[tokio::test]
async fn only_the_keys_that_failed_are_deleted_again() {
    let (objects, batches) = deleting(|batch, key| match (batch, key) {
        (0, "p/b" | "p/c") => "InternalError",
        (_, "p/c") => "NoSuchKey",
        _ => "",
    })
    .await;
    objects.delete(&["a", "b", "c", "d"].map(String::from)).await.unwrap();
    assert_eq!(batches.lock()[1..], [["p/b", "p/c"]]);
}

#[tokio::test]
async fn a_key_that_may_not_be_deleted_is_a_refusal_on_every_cloud() {
    let keys = ["a".to_owned(), "b".to_owned()];
    let (objects, _) =
        deleting(|_, key| if key == "p/a" { "SlowDown" } else { "AccessDenied" }).await;
    let error = objects.delete(&keys).await.unwrap_err().to_string();
    assert!(error.contains("AccessDenied") && !error.contains("try again"), "{error}");

    for (status, is_refusal) in [("403 Forbidden", true), ("503 Busy", false)] {
        let [_, google, azure] = stores(move |_, uri| {
            let is_azure = uri.query().is_some_and(|query| query.contains("comp=batch"));
            let id = |id| if is_azure { format!("{id}") } else { format!("<response-b+{id}>") };
            let part = |n| format!("--b\r\nContent-ID: {}\r\n\r\nHTTP/1.1 {status}\r\n\r\n", id(n));
            let headers: Headers = &[("content-type", "multipart/mixed; boundary=b")];
            reply(200, headers, &(part(0) + &part(1) + "--b--\r\n"))
        })
        .await;
        for bucket in [google, azure] {
            let failure = bucket.delete(&keys).await.unwrap_err();
            assert_eq!(matches!(failure, Failure::Rejected(_)), is_refusal, "{failure}");
        }
    }
}

#[tokio::test]
async fn a_batch_of_deletes_is_done_only_if_each_is() {
    let keys = ["a".to_owned(), "b".to_owned()];
    for (done, is_whole) in [(&keys[..], true), (&keys[..1], false)] {
        let each = String::from_iter(
            done.iter().map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")),
        );
        let [s3, ..] =
            stores(move |_, _| reply(200, &[], &format!("<DeleteResult>{each}</DeleteResult>")))
                .await;
        assert_eq!(s3.delete(&keys).await.is_ok(), is_whole);
    }
    let (done, missing) = ("202 Accepted", "404 Not Found\r\nx-ms-error-code: BlobNotFound");
    let no_container = "404 Not Found\r\nx-ms-error-code: ContainerNotFound";
    for (parts, is_whole) in
        [(&[done, missing][..], true), (&[done], false), (&[done, no_container], false)]
    {
        let part = |(id, part)| format!("--b\r\nContent-ID: {id}\r\n\r\nHTTP/1.1 {part}\r\n\r\n");
        let body = String::from_iter(parts.iter().enumerate().map(part)) + "--b--\r\n";
        let headers: Headers = &[("content-type", "multipart/mixed; boundary=b")];
        let [.., azure] = stores(move |_, _| reply(202, headers, &body)).await;
        assert_eq!(azure.delete(&keys).await.is_ok(), is_whole, "{parts:?}");
    }
}

#[tokio::test]
async fn each_step_of_an_upload_in_parts_needs_the_stores_word() {
    let begun =
        "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
    let completed = "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";
    for faulty in [None, Some("partNumber=2"), Some("uploadId")] {
        let script = move |method: &Method, uri: &Uri| match uri.query().unwrap() {
            query if faulty.is_some_and(|start| query.starts_with(start)) => {
                reply(200, WEB, "<Page><ETag>1</ETag></Page>")
            }
            _ if method == Method::PUT => reply(200, STORE, ""),
            query => reply(200, &[], if query.starts_with("uploads") { begun } else { completed }),
        };
        let [s3, ..] = stores(script).await;
        assert_eq!(s3.put("a", vec![0; 17 << 20].into()).await.is_ok(), faulty.is_none());
    }
}

#[tokio::test]
async fn a_409_does_not_pass_the_test_of_put_if_absent() {
    let overlaps = Arc::new(Mutex::new(3));
    let script = move |_: &Method, _: &Uri| match &mut *overlaps.lock() {
        0 => reply(200, STORE, ""),
        left => {
            *left -= 1;
            error(409, "OperationAborted")
        }
    };
    let [s3, ..] = stores(script).await;
    let checked = Objects::new(s3, Env::system(), Policy::default()).check_put_if_absent().await;
    assert!(matches!(checked, Err(ledgerline_format::Error::Unsupported(_))), "{checked:?}");
}

/// Every tenth reply fails, so a listing that started again from its first page would never end.
#[tokio::test]
async fn a_run_of_empty_pages_is_resumed_where_it_failed() {
    let requests = Arc::new(Mutex::new(0));
    let script = move |_: &Method, uri: &Uri| {
        let Query(query) = Query::<Vec<(String, String)>>::try_from_uri(uri).unwrap();
        let token = query.iter().find(|(name, _)| name == "continuation-token");
        let next = token.map_or(1, |(_, page)| page.parse::<u32>().unwrap() + 1);
        let mut requests = requests.lock();
        *requests += 1;
        let rest = match next {
            _ if *requests % 10 == 0 => return error(500, "InternalError"),
            ..50 => format!("<NextContinuationToken>{next}</NextContinuationToken>"),
            _ => "<IsTruncated>false</IsTruncated><Contents><Key>f/a</Key><Size>1</Size>\
                  <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                .to_owned(),
        };
        reply(200, &[], &format!("<ListBucketResult>{rest}</ListBucketResult>"))
    };
    let [s3, ..] = stores(script).await;
    let objects = Objects::new(s3.clone(), Env::system(), Policy::default());
    assert_eq!(objects.list("f/", None).await.unwrap()[0].key, "f/a");
    assert!(matches!(s3.list("f/", None).await, Err(Failure::Transient(_))));
}

/// Only a range can lie past the end, so to a get of all of an object this says nothing.
#[tokio::test]
async fn a_stray_416_is_no_empty_object() {
    const FIRST: Headers = &[STORE[0], DATE, ("content-range", "bytes 0-0/5")];
    let is_first = Arc::new(Mutex::new(true));
    let stray = is_first.clone();
    let script = move |_: &Method, _: &Uri| match std::mem::take(&mut *stray.lock()) {
        true => reply(416, &[], ""),
        false => reply(206, FIRST, "h"),
    };
    for bucket in stores(script).await {
        for range in [None, Some(0..5)] {
            *is_first.lock() = true;
            let found = bucket.get("a", range).await;
            assert!(matches!(found, Err(Failure::Transient(_))), "{found:?}");
        }
    }
}

#[tokio::test]
async fn a_part_is_no_whole_object() {
    const PART: Headers = &[STORE[0], DATE, ("content-range", "bytes 0-1/5")];
    for bucket in stores(|_, _| reply(206, PART, "he")).await {
        let found = bucket.get("a", None).await;
        assert!(matches!(found, Err(Failure::Transient(_))), "{found:?}");
    }
    // Google sends some objects in chunks, with their length in a header of its own.
    const CHUNKS: Headers = &[STORE[0], DATE, ("x-goog-stored-content-length", "5")];
    for (body, is_whole) in [("hello", true), ("he", false)] {
        let script = move |_: &Method, _: &Uri| {
            let chunks = futures::stream::iter([Ok::<_, std::io::Error>(body)]);
            reply(200, CHUNKS, "").map(|_| axum::body::Body::from_stream(chunks))
        };
        let [_, google, _] = stores(script).await;
        assert_eq!(google.get("a", None).await.is_ok(), is_whole, "{body}");
    }
}
