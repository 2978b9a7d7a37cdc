//! Real impostors, on real sockets: in a dead relay's place, and on the way to a live one.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Redirect, Response};
use bytes::Bytes;
use ledgerline_bucket::{Env, Memory};
use ledgerline_commit::Options;
use ledgerline_format::codec::{self, Framed};
use ledgerline_format::{Answer, Error, Mark};
use ledgerline_relay::http::{Args, Http, serve};
use ledgerline_relay::{Health, Network, Via, roster};
use ledgerline_serve::{Listen, Server};
use parking_lot::Mutex;
use running::{Running, objects, process, start, start_with, version, writer};
use tokio::time::{sleep, timeout};

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Answer(Answer),
}

impl Framed for Reply {
    const KIND: u8 = b'r';
}

/// All that an impostor learns from a request.
#[derive(Clone)]
struct Overheard {
    path: String,
    headers: HeaderMap,
    body: Bytes,
}

impl Overheard {
    async fn send_to(self, address: &str) -> (StatusCode, Bytes) {
        let post = reqwest::Client::new().post(format!("{address}{}", self.path));
        let post = post.header(header::AUTHORIZATION, &self.headers[header::AUTHORIZATION]);
        let response = post.body(self.body).send().await.unwrap();
        (response.status(), response.bytes().await.unwrap())
    }
}

fn pose<F>(socket: Server, answer: impl Fn(Overheard) -> F + Clone + Send + Sync + 'static)
where
    F: Future<Output = Response> + Send + 'static,
{
    let handler =
        move |uri: Uri, headers, body| answer(Overheard { path: uri.path().into(), headers, body });
    tokio::spawn(socket.run(Router::new().fallback(handler), pending()));
}

fn listen_at(url: &str) -> Listen {
    Listen { listen: url.trim_start_matches("http://").to_owned(), ..Listen::loopback() }
}

/// Ends a relay, and gives its socket to another. It stays on the roster.
async fn kill(relay: Running) -> Server {
    relay.stopped.abort();
    relay.stopped.await.unwrap_err();
    listen_at(&relay.member.address).bind(true).await.unwrap()
}

/// Says that it is well, and that every commit is saved.
async fn lie(request: Overheard) -> Response {
    match request.path.as_str() {
        "/v1/call" => codec::encode(&Reply::Answer(Answer::Saved(Mark::default()))),
        _ => codec::encode(&Health { is_up: true, ..Health::default() }),
    }
    .into_response()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_on_a_dead_relays_port_acknowledges_nothing() {
    let relay = start().await;
    let (memory, dead) = (relay.memory.clone(), relay.member.clone());
    let table = writer(&memory).create("t").await;
    pose(kill(relay).await, lie);

    let saved = process(&memory, Via::Auto, Options::default()).append(&[table]).await.unwrap();
    assert_eq!((saved.marks[0].version, version(&memory, table).await), (1, 1));
    assert!(Http::new().health(&dead).await.is_none());

    // Another relay neither believes it when it forwards calls, nor keeps it on the roster.
    let args = Args { listen: Listen::loopback(), advertise: None };
    let (live, me) = (start_with(memory.clone(), args).await, writer(&memory));
    for name in 0..16 {
        let table = me.create(&format!("t{name}")).await;
        me.append(&[table]).await.unwrap();
        assert_eq!(version(&memory, table).await, 1);
    }
    let struck = async {
        while roster(&objects(memory.clone())).await.unwrap() != [live.member.clone()] {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), struck).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_starts_again_on_its_port_gets_its_writers_back() {
    let first = start().await;
    let (memory, listen) = (first.memory.clone(), listen_at(&first.member.address));
    let table = writer(&memory).create("t").await;
    let me = writer(&memory);
    me.writer.table_id("t").await.unwrap();
    let http = Http::new();
    let old = first.member.clone();
    drop(kill(first).await);
    let second = start_with(memory.clone(), Args { listen, advertise: None }).await;
    assert_eq!(roster(&objects(memory.clone())).await.unwrap(), [second.member]);
    assert!(http.health(&old).await.is_none());
    assert_eq!(me.append(&[table]).await.unwrap().marks[0].version, 1);
    assert_eq!(me.writer.stats().won.load(Relaxed), 0);
}

/// What someone on the way to a relay does with each call.
#[derive(Clone, Copy)]
enum Trick {
    Listen,
    RepeatTheLastAnswer,
    DeliverAndDeny,
    DeliverAndRedirect,
}

/// A relay that its writers reach only through an impostor.
struct Tapped {
    relay: Running,
    /// Where the relay really listens.
    behind: String,
    trick: Arc<Mutex<Trick>>,
    heard: Arc<Mutex<Vec<(Overheard, Bytes)>>>,
}

async fn tapped() -> Tapped {
    let tap = Listen::loopback().bind(true).await.unwrap();
    let (_reserved, listen) = running::reserve();
    let behind = format!("http://{}", listen.listen);
    let args = Args { listen, advertise: Some(tap.url()) };
    let relay = start_with(Arc::new(Memory::new(Env::system())), args).await;
    let (trick, heard) = (Arc::new(Mutex::new(Trick::Listen)), Arc::<Mutex<Vec<_>>>::default());
    let tapped =
        Tapped { relay, behind: behind.clone(), trick: trick.clone(), heard: heard.clone() };
    pose(tap, move |request| {
        let (behind, heard, trick) = (behind.clone(), heard.clone(), *trick.lock());
        async move {
            if request.path != "/v1/call" {
                return request.send_to(&behind).await.into_response();
            }
            if let Trick::RepeatTheLastAnswer = trick {
                return heard.lock().last().unwrap().1.clone().into_response();
            }
            let (status, answer) = request.clone().send_to(&behind).await;
            heard.lock().push((request, answer.clone()));
            match trick {
                Trick::DeliverAndDeny => StatusCode::UNAUTHORIZED.into_response(),
                Trick::DeliverAndRedirect => {
                    Redirect::temporary("http://127.0.0.1:1").into_response()
                }
                _ => (status, answer).into_response(),
            }
        }
    });
    tapped
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_answer_acknowledges_no_new_commit() {
    let Tapped { relay, trick, .. } = tapped().await;
    let me = process(&relay.memory, Via::Auto, Options::default());
    let table = me.create("t").await;
    for _ in 0..2 {
        me.append(&[table]).await.unwrap();
    }
    *trick.lock() = Trick::RepeatTheLastAnswer;
    assert_eq!(me.append(&[table]).await.unwrap().marks[0].version, 3);
    assert_eq!(version(&relay.memory, table).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_commit_cannot_be_made_to_look_unsent() {
    for lie in [Trick::DeliverAndDeny, Trick::DeliverAndRedirect] {
        let Tapped { relay, trick, .. } = tapped().await;
        let table = writer(&relay.memory).create("t").await;
        let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
        *trick.lock() = lie;
        let ended = process(&relay.memory, Via::Relay, options).append(&[table]).await;
        assert!(matches!(ended, Ok(_) | Err(Error::CommitUnknown(_))), "{ended:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_overheard_commits_nothing_new() {
    let Tapped { relay, behind, heard, .. } = tapped().await;
    let me = writer(&relay.memory);
    let table = me.create("payroll").await;
    me.append(&[table]).await.unwrap();
    let heard = Vec::from_iter(heard.lock().iter().map(|(request, _)| request.clone()));
    assert!(heard.len() >= 2);
    for (at, request) in heard.iter().enumerate() {
        assert!(!request.body.windows(7).any(|bytes| bytes == b"payroll"));
        assert_eq!(request.clone().send_to(&behind).await.0, StatusCode::OK, "a harmless copy");
        let own = codec::encode(&Reply::Answer(Answer::Saved(Mark::default())));
        for body in [own, heard[(at + 1) % heard.len()].body.clone()] {
            let forged = Overheard { body, ..request.clone() };
            assert_eq!(forged.send_to(&behind).await.0, StatusCode::BAD_REQUEST);
        }
    }
    assert_eq!(version(&relay.memory, table).await, 1);

    let args = Args { listen: Listen::loopback(), advertise: None };
    let other = start_with(relay.memory.clone(), args).await;
    assert_eq!(heard[0].clone().send_to(&other.member.address).await.0, StatusCode::UNAUTHORIZED);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_does_not_take_the_address_of_one_that_lives() {
    let first = start().await;
    let args = Args { listen: Listen::loopback(), advertise: Some(first.member.address.clone()) };
    let second = serve(objects(first.memory.clone()), args, None, std::future::pending());
    let ended = tokio::time::timeout(Duration::from_secs(20), second).await.unwrap();
    assert!(matches!(ended, Err(Error::AlreadyExists(_))), "{ended:?}");
    assert_eq!(roster(&objects(first.memory.clone())).await.unwrap(), [first.member]);
}
