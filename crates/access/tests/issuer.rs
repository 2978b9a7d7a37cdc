//! An issuer on loopback, as time passes.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use ledgerline_access::{Issuer, Rejection};
use parking_lot::Mutex;
use serde_json::{Value, json};

/// Answers every request with whatever the page then is.
fn serve(listener: TcpListener, page: Arc<Mutex<Value>>) {
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().find(|it| it.as_ref().is_ok_and(String::is_empty));
            let _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}", page.lock());
        }
    });
}

async fn pass(minutes: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_mins(minutes)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_withdrawn_key_ends_on_a_quiet_catalog_and_an_outage_is_borne_for_an_hour() {
    let (key, listener) =
        (Ed25519KeyPair::generate().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let public =
        json!({"kid": "k", "kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(key.public_key())});
    let with_keys = |keys| json!({"issuer": url, "jwks_uri": url, "keys": keys});
    let page = Arc::new(Mutex::new(with_keys(json!([public]))));
    serve(listener, page.clone());
    let claims = json!({"iss": url, "aud": "lake", "sub": "ada", "exp": u32::MAX});
    let signed = [json!({"alg": "EdDSA", "kid": "k"}), claims]
        .map(|it| BASE64.encode(it.to_string()))
        .join(".");
    let token = format!("{signed}.{}", BASE64.encode(key.sign(signed.as_bytes())));
    let new = || Arc::new(Issuer::new(&url, "lake", "sub").unwrap());
    let (quiet, cut_off) = (new(), new());
    for issuer in [&quiet, &cut_off] {
        assert_eq!(issuer.user_of(&token).await.unwrap(), "ada");
    }

    *page.lock() = with_keys(json!([]));
    pass(6).await;
    assert!(matches!(quiet.user_of(&token).await, Err(Rejection::Invalid(_))));

    *page.lock() = Value::Null;
    assert_eq!(cut_off.user_of(&token).await.unwrap(), "ada");
    pass(55).await;
    assert!(matches!(cut_off.user_of(&token).await, Err(Rejection::Unavailable(_))));
}
