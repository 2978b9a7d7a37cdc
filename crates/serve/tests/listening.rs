//! Where a server may listen, TLS, and draining.

#![allow(clippy::unwrap_used, reason = "tests")]

use std::future::pending;
use std::sync::Arc;

use axum::Router;
use axum::routing::get;
use ledgerline_format::Error;
use ledgerline_serve::Listen;
use reqwest::{Certificate, Client};
use tokio::sync::{Notify, oneshot};

fn client(trusted: Option<Certificate>) -> Client {
    Client::builder().no_proxy().tls_certs_only(trusted).build().unwrap()
}

#[tokio::test]
async fn only_a_server_that_authenticates_may_leave_loopback() {
    let at = |address: &str| Listen { listen: address.to_owned(), ..Listen::loopback() };
    for address in ["0.0.0.0:0", "[::]:0", "192.0.2.1:0"] {
        let refusal = at(address).bind(false).await.unwrap_err();
        assert!(matches!(refusal, Error::InvalidInput(why) if why.contains("other machines")));
    }
    at("0.0.0.0:0").bind(true).await.unwrap();
    at("localhost:0").bind(false).await.unwrap();
}

#[tokio::test]
async fn with_a_certificate_it_speaks_tls_and_nothing_else() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (cert, key) = (folder.path().join("cert.pem"), folder.path().join("key.pem"));
    std::fs::write(&cert, made.cert.pem()).unwrap();
    let listen = Listen { tls_cert: Some(cert), tls_key: Some(key.clone()), ..Listen::loopback() };
    assert!(listen.bind(false).await.is_err(), "a missing key must not mean plain HTTP");

    std::fs::write(key, made.signing_key.serialize_pem()).unwrap();
    let server = listen.bind(false).await.unwrap();
    let url = server.url();
    tokio::spawn(server.run(Router::new().route("/", get("hello")), pending()));

    let trusting = client(Some(Certificate::from_der(made.cert.der()).unwrap()));
    assert_eq!(trusting.get(&url).send().await.unwrap().text().await.unwrap(), "hello");
    assert!(client(None).get(&url).send().await.is_err());
    assert!(trusting.get(url.replace("https:", "http:")).send().await.is_err());
}

#[tokio::test]
async fn a_stopped_server_takes_no_new_request_but_finishes_those_under_way() {
    let (begun, released) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    let (begin, release) = (begun.clone(), released.clone());
    let slow = async move || {
        begin.notify_one();
        release.notified().await;
        "finished"
    };
    let routes = Router::new().route("/slow", get(slow)).route("/quick", get("hello"));
    let server = Listen::loopback().bind(false).await.unwrap();
    let url = server.url();
    let (stop, stopping) = oneshot::channel();
    let running = tokio::spawn(server.run(routes, async { stopping.await.unwrap() }));
    let under_way = tokio::spawn(client(None).get(format!("{url}/slow")).send());

    begun.notified().await;
    stop.send(()).unwrap();
    while client(None).get(format!("{url}/quick")).send().await.is_ok() {}
    assert!(!running.is_finished());

    released.notify_one();
    assert_eq!(under_way.await.unwrap().unwrap().text().await.unwrap(), "finished");
    running.await.unwrap().unwrap();
}
