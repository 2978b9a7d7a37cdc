use async_trait::async_trait;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3Builder;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};

use super::*;
use crate::keys::Keys;

/// Keeps the last request, and answers 404.
#[derive(Clone, Debug, Default)]
struct Tap(Arc<Mutex<Request<String>>>);

impl HttpConnector for Tap {
    fn connect(&self, _: &object_store::ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Tap {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        *self.0.lock() = request.map(|_| String::new());
        Ok(Response::builder().status(404).body(String::new().into()).unwrap())
    }
}

/// A get of two bytes, as another library signs it.
async fn signed(id: &str, secret: &str, bucket: &str, key: &str) -> Request<String> {
    let tap = Tap::default();
    let client = AmazonS3Builder::new()
        .with_endpoint("https://store.invalid")
        .with_region("anywhere")
        .with_bucket_name(bucket)
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_http_connector(tap.clone());
    client.build().unwrap().get_range(&key.into(), 3..5).await.unwrap_err();
    let mut request = std::mem::take(&mut *tap.0.lock());
    request.headers_mut().insert(header::HOST, "store.invalid".parse().unwrap());
    request
}

fn access() -> Access {
    let keys = Keys {
        access_key_id: "W".into(),
        secret_access_key: "w".into(),
        read_only_access_key_id: "R".into(),
        read_only_secret_access_key: "r".into(),
        admin_key: "a".into(),
    };
    Access { keys, buckets: vec!["corvid".into()] }
}

fn is_taken(request: &Request<String>) -> bool {
    admit(&access(), request, SystemTime::now()).is_some()
}

#[tokio::test]
async fn a_get_is_taken_only_with_a_known_key_and_bucket_and_a_plain_path() {
    for (id, secret) in [("W", "w"), ("R", "r"), ("R-one", "r-one")] {
        let request = signed(id, secret, "corvid", "a/b").await;
        let range = Some(Range::Int { first: 3, last: Some(4) });
        assert_eq!(admit(&access(), &request, SystemTime::now()), Some(("corvid", "a/b", range)));
    }
    for (id, secret, bucket, key) in [
        ("W", "r", "corvid", "a"),
        ("R-one", "r", "corvid", "a"),
        ("X", "w", "corvid", "a"),
        ("W", "w", "other", "a"),
        ("W", "w", "corvid", "a=b"),
        ("W", "w", "corvid", &"a".repeat(1025)),
    ] {
        assert!(!is_taken(&signed(id, secret, bucket, key).await), "{id} {secret} {bucket} {key}");
    }
}

#[tokio::test]
async fn a_get_that_is_changed_in_any_way_or_is_old_is_not_taken() {
    let request = signed("W", "w", "corvid", "a/b").await;
    let is_taken_after = |change: &dyn Fn(&mut Request<String>)| {
        let mut request = request.clone();
        change(&mut request);
        is_taken(&request)
    };
    assert!(is_taken_after(&|_| ()));
    for (name, value) in request.headers().iter().filter(|(name, _)| *name != "user-agent") {
        for at in 0..value.len() {
            let mut bytes = value.as_bytes().to_vec();
            bytes[at] ^= 1;
            let changed = header::HeaderValue::from_bytes(&bytes).unwrap();
            assert!(!is_taken_after(&|it| _ = it.headers_mut().insert(name, changed.clone())));
        }
        assert!(!is_taken_after(&|it| _ = it.headers_mut().remove(name)), "no {name}");
        assert!(!is_taken_after(&|it| _ = it.headers_mut().append(name, value.clone())));
    }
    for target in ["/corvid/a/c", "/corvid/a/b?acl"] {
        assert!(!is_taken_after(&|it| *it.uri_mut() = target.parse().unwrap()));
    }
    assert!(!is_taken_after(&|it| *it.method_mut() = Method::DELETE));
    assert!(!is_taken_after(&|it| _ = it.headers_mut().insert("if-match", 1.into())));
    for now in [SystemTime::now() - SKEW * 2, SystemTime::now() + SKEW * 2] {
        assert_eq!(admit(&access(), &request, now), None);
    }
}
