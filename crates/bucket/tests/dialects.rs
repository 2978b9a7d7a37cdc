//! The ways of particular stores, against scripts on loopback.
#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;

use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use ledgerline_bucket::{Bucket, Env, Failure, Hedging, Objects, Policy, open};
use parking_lot::Mutex;
use tokio::net::TcpListener;

const KEYS: [(&str, &str); 2] = [("access_key_id", "a"), ("secret_access_key", "b")];
const DATE: &str = "Fri, 01 Jan 2027 00:00:00 GMT";

async fn serve(
    script: impl Fn(Method, Uri, HeaderMap) -> Response + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let answer = async move |method, uri, headers, _: bytes::Bytes| script(method, uri, headers);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    endpoint
}

fn s3(uri: &str, endpoint: &str) -> Arc<dyn Bucket> {
    open(uri, [("endpoint", endpoint), ("region", "us-east-1"), KEYS[0], KEYS[1]]).unwrap()
}

fn error(status: u16, code: &str, more: &str) -> Response {
    let body = format!("<Error><Code>{code}</Code>{more}</Error>");
    (StatusCode::from_u16(status).unwrap(), body).into_response()
}

fn listing(entries: &str) -> Response {
    format!("<ListBucketResult>{entries}<IsTruncated>false</IsTruncated></ListBucketResult>")
        .into_response()
}

#[tokio::test]
async fn a_bucket_is_followed_to_its_region() {
    let refusals: [fn() -> Response; 2] = [
        || {
            ([("x-amz-bucket-region", "eu-north-1")], error(301, "PermanentRedirect", ""))
                .into_response()
        },
        || error(400, "AuthorizationHeaderMalformed", "<Region>eu-north-1</Region>"),
    ];
    for refusal in refusals {
        let endpoint = serve(move |_, uri, headers| {
            match headers["authorization"].to_str().unwrap().contains("/eu-north-1/s3/") {
                true if uri.query().is_some() => listing(""),
                true => ([("x-amz-request-id", "1"), ("last-modified", DATE)], "x").into_response(),
                false => refusal(),
            }
        })
        .await;
        let refused = s3("s3://b", &endpoint).get("k", None).await.unwrap_err();
        assert!(refused.to_string().contains("in the region eu-north-1"), "{refused}");
        let objects = || Objects::new(s3("s3://b", &endpoint), Env::system(), Policy::default());
        assert_eq!(objects().get("k", None, Hedging::Normal).await.unwrap().unwrap().bytes, "x");
        assert_eq!(objects().list("f/", None).await.unwrap(), []);
    }
}

#[tokio::test]
async fn throttling_is_known_by_its_code_whatever_the_status() {
    for code in ["ThrottlingException", "KMS.ThrottlingException", "RequestThrottled"] {
        let bucket = s3("s3://b", &serve(move |_, _, _| error(400, code, "")).await);
        assert!(matches!(bucket.get("k", None).await, Err(Failure::Throttled(_))), "{code}");
        assert!(matches!(bucket.create("k", "x".into()).await, Err(Failure::Throttled(_))));
    }
}

#[tokio::test]
async fn a_listing_may_repeat_the_key_that_it_starts_after() {
    let entry = "<Contents><Key>f/a</Key><Size>1</Size>\
                 <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
    let bucket = s3("s3://b", &serve(move |_, _, _| listing(entry)).await);
    let objects = Objects::new(bucket, Env::system(), Policy::default());
    assert_eq!(objects.list("f/", None).await.unwrap().len(), 1);
    assert_eq!(objects.list("f/", Some("f/a")).await.unwrap(), []);
    assert!(objects.list("f/", Some("f/b")).await.is_err());
}

#[tokio::test]
async fn a_directory_bucket_gives_its_folders_without_their_objects() {
    let endpoint = serve(|_, uri, _| {
        assert!(uri.query().unwrap().contains("delimiter=%2F"));
        listing("<CommonPrefixes><Prefix>lake/f/a/</Prefix></CommonPrefixes>")
    })
    .await;
    let folders = async |uri| {
        Objects::new(s3(uri, &endpoint), Env::system(), Policy::default())
            .folders_at_once("f/")
            .await
            .unwrap()
    };
    assert_eq!(folders("s3://b--use1-az4--x-s3/lake").await, Some(vec!["a".to_owned()]));
    assert_eq!(folders("s3://b/lake").await, None);
}

#[tokio::test]
async fn where_a_batch_is_refused_each_key_is_deleted_by_itself() {
    for account in ["", "/a"] {
        let deleted = Arc::new(Mutex::new(Vec::new()));
        let noted = deleted.clone();
        let endpoint = serve(move |method, uri, headers| {
            assert_eq!(headers["authorization"], "Bearer t");
            match uri.path().strip_prefix(account).unwrap() {
                _ if method == Method::POST => error(400, "UnsupportedOperation", ""),
                "/b/gone" => error(404, "BlobNotFound", ""),
                "/b/held" => error(403, "AuthorizationFailure", ""),
                "/b/astray" => StatusCode::ACCEPTED.into_response(),
                path => {
                    noted.lock().push(path.to_owned());
                    (StatusCode::ACCEPTED, [("x-ms-request-id", "1")]).into_response()
                }
            }
        })
        .await;
        let endpoint = endpoint + account;
        let options = [("account_name", "a"), ("token", "t"), ("allow_http", "true")];
        let bucket = open("az://b", [("endpoint", &*endpoint)].into_iter().chain(options)).unwrap();
        bucket.delete(&["f/a b".into(), "gone".into()]).await.unwrap();
        let left = bucket.delete_each(&["astray".into(), "c".into(), "held".into()]).await;
        assert_eq!(left.unwrap_err().keys, ["astray", "held"]);
        assert_eq!(*deleted.lock(), ["/b/f/a%20b", "/b/c"]);
    }
}

#[tokio::test]
async fn a_token_services_error_is_passed_on() {
    let said =
        r#"{"error": "invalid_client", "error_description": "The secret has expired.\nTrace"}"#;
    let endpoint = serve(move |_, _, _| (StatusCode::UNAUTHORIZED, said).into_response()).await;
    let places = ["endpoint", "authority_host"].map(|key| (key, &*endpoint));
    let names = ["account_name", "client_id", "client_secret", "tenant_id"].map(|key| (key, "a"));
    let bucket = open("az://b", places.into_iter().chain(names).chain([("allow_http", "true")]));
    let refused = bucket.unwrap().get("k", None).await.unwrap_err().to_string();
    assert!(refused.ends_with("invalid_client: The secret has expired."), "{refused}");
}

/// To open a bucket makes no request.
#[test]
fn only_the_three_clouds_are_known_to_list_at_once() {
    for (endpoint, is_known) in [
        ("https://s3.eu-west-1.amazonaws.com", true),
        ("https://bucket.vpce-1.s3.us-east-1.vpce.amazonaws.com", true),
        ("https://storage.googleapis.com", true),
        ("https://s3-proxy-1.us-east-1.elb.amazonaws.com", false),
        ("https://s3.amazonaws.com.example", false),
        ("https://s3.amazonaws.com,http://127.0.0.1:1", false),
    ] {
        assert_eq!(s3("s3://b", endpoint).lists_at_once(), is_known, "{endpoint}");
    }
    let azure = |more| open("az://b", [("account_name", "a"), ("token", "t"), more]).unwrap();
    assert!(azure(("use_emulator", "false")).lists_at_once());
    assert!(!azure(("use_emulator", "true")).lists_at_once());
}
