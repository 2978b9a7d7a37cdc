//! Sessions on real sockets, with someone on the path who knows where each frame ends.

#![allow(clippy::unwrap_used, reason = "tests")]

mod running;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_bucket::testing::{Fault, Faults, Faulty, Verb};
use ledgerline_bucket::{Env, Memory};
use ledgerline_commit::Options;
use ledgerline_format::{Answer, Error, codec};
use ledgerline_kit::Process;
use ledgerline_relay::http::{Args, Http};
use ledgerline_relay::{Health, Member, Network, Unreachable, Via};
use parking_lot::Mutex;
use running::{Running, objects, process, proof_for, reserve, start, start_with, version, writer};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

const HEADER: usize = 13;
const OPENING: usize = 75;
const CALL: u8 = 1;
const ANSWER: u8 = 7;
const LONG: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Default)]
enum Trick {
    #[default]
    Listen,
    /// Gives an earlier answer the number of the call at hand.
    Renumber,
    DeliverAndHangUp,
}

#[derive(Default)]
struct Tap {
    trick: Trick,
    /// Each writer's call, after the opening of its session.
    calls: Vec<Vec<u8>>,
}

async fn frame(from: &mut (impl AsyncReadExt + Unpin)) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; HEADER];
    from.read_exact(&mut frame).await?;
    frame.resize(HEADER + u32::from_be_bytes(frame[9..].try_into().unwrap()) as usize, 0);
    from.read_exact(&mut frame[HEADER..]).await.map(|_| frame)
}

async fn pass_on(mut caller: TcpStream, behind: String, tap: Arc<Mutex<Tap>>) -> io::Result<()> {
    let (mut relay, mut opening) = (TcpStream::connect(behind).await?, [0; OPENING]);
    let ((mut calls, mut to_caller), (mut answers, mut to_relay)) = (caller.split(), relay.split());
    calls.read_exact(&mut opening).await?;
    if opening[0] != 1 {
        return Ok(());
    }
    to_relay.write_all(&opening).await?;
    let writes = Mutex::new(Vec::new());
    let up = async {
        loop {
            let call = frame(&mut calls).await?;
            if call[0] == CALL {
                writes.lock().push(call[1..9].to_vec());
                tap.lock().calls.push([&opening[..], &call].concat());
            }
            to_relay.write_all(&call).await?;
        }
    };
    let down = async {
        let mut last = Vec::new();
        loop {
            let mut answer = frame(&mut answers).await?;
            let is_to_write = writes.lock().contains(&answer[1..9].to_vec());
            match tap.lock().trick {
                Trick::DeliverAndHangUp if is_to_write => return Ok(()),
                Trick::Renumber if is_to_write && !last.is_empty() => {
                    answer = [&answer[..9], &last[9..]].concat();
                }
                _ if is_to_write => last.clone_from(&answer),
                _ => {}
            }
            to_caller.write_all(&answer).await?;
        }
    };
    tokio::select! { ended = up => ended, ended = down => ended }
}

/// A relay that is reached only through a tap, which lets no post by. Also says where it really listens.
async fn tapped() -> (Running, Arc<Mutex<Tap>>, String) {
    let (front, tap) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
    let (_reserved, listen) = reserve();
    let behind = listen.listen.clone();
    let advertise = Some(format!("http://{}", front.local_addr().unwrap()));
    let args = Args { listen, advertise };
    let (target, shared) = (behind.clone(), Arc::clone(&tap));
    tokio::spawn(async move {
        loop {
            tokio::spawn(pass_on(
                front.accept().await.unwrap().0,
                target.clone(),
                Arc::clone(&shared),
            ));
        }
    });
    (start_with(Arc::new(Memory::new(Env::system())), args).await, tap, behind)
}

/// The kind of frame that a relay first answers these bytes with, unless it hangs up.
async fn first_answer(address: &str, bytes: &[u8]) -> Option<u8> {
    let mut socket = TcpStream::connect(address.trim_start_matches("http://")).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    timeout(LONG, frame(&mut socket)).await.unwrap().ok().map(|frame| frame[0])
}

async fn counter(relay: &Running, name: &str) -> u64 {
    let page = reqwest::get(format!("{}/metrics", relay.member.address)).await.unwrap();
    let (page, name) = (page.text().await.unwrap(), format!("ledgerline_relay_{name}_total "));
    page.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
}

/// Stalls the relay's puts of permits, and tells of each.
fn stall_checks(relay: &Running, span: Duration) -> Arc<Notify> {
    let checking = Arc::new(Notify::new());
    let tell = checking.clone();
    relay.bucket.script(move |verb, key| {
        let is_check = verb == Verb::Put && key.contains("/permits/");
        is_check.then_some(Fault::Stall(span)).inspect(|_| tell.notify_one())
    });
    checking
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_writers_reads_and_commits_all_share_one_session() {
    let relay = start().await;
    let table = writer(&relay.memory).create("t").await;
    let (before, me) = (counter(&relay, "sessions").await, writer(&relay.memory));
    assert_eq!(me.writer.table_id("t").await, Ok(table));
    let append = async |_| me.append(&[table]).await.unwrap().marks[0].version;
    let mut versions = join_all((0..500).map(append)).await;
    versions.sort_unstable();
    assert!(versions.into_iter().eq(1..=500));
    assert_eq!(counter(&relay, "sessions").await, before + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_in_a_session_fits_no_other_call() {
    let (relay, tap, _) = tapped().await;
    let me = process(&relay.memory, Via::Auto, Options::default());
    let table = me.create("t").await;
    for _ in 0..2 {
        me.append(&[table]).await.unwrap();
    }
    tap.lock().trick = Trick::Renumber;
    assert_eq!(me.append(&[table]).await.unwrap().marks[0].version, 3);
    assert_eq!(version(&relay.memory, table).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn hanging_up_cannot_make_a_call_look_unsent() {
    let (relay, tap, _) = tapped().await;
    let table = writer(&relay.memory).create("t").await;
    tap.lock().trick = Trick::DeliverAndHangUp;
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    let ended = process(&relay.memory, Via::Relay, options).append(&[table]).await;
    assert!(matches!(ended, Ok(_) | Err(Error::CommitUnknown(_))), "{ended:?}");

    // Here the post that follows the session finds nobody listening.
    let once = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut member = relay.member.clone();
    member.address = format!("http://{}", once.local_addr().unwrap());
    let http = Http::new();
    let take_and_leave = async move {
        let (mut socket, _) = once.accept().await.unwrap();
        drop(once);
        socket.read_exact(&mut [0; OPENING + HEADER]).await.unwrap();
    };
    let (ended, ()) = tokio::join!(http.call(&member, "x".into()), take_and_leave);
    assert!(ended.unwrap_err().may_have_arrived);
    let ended = Http::new().call(&member, "x".into()).await;
    assert!(!ended.unwrap_err().may_have_arrived);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overheard_session_commits_nothing_new() {
    let (relay, tap, behind) = tapped().await;
    let table = writer(&relay.memory).create("payroll").await;
    writer(&relay.memory).append(&[table]).await.unwrap();
    let heard = tap.lock().calls.clone();
    for call in &heard {
        assert!(!call.windows(7).any(|bytes| bytes == b"payroll"));
        assert_eq!(first_answer(&behind, call).await, Some(ANSWER), "a harmless copy");
        // The ticket, the kind, the number and the message.
        for at in [OPENING - 1, OPENING, OPENING + 8, call.len() - 20] {
            let mut forged = call.clone();
            forged[at] ^= 5;
            assert_eq!(first_answer(&behind, &forged).await, None);
        }
    }
    let spliced = [&heard[0][..OPENING], &heard.last().unwrap()[OPENING..]].concat();
    assert_eq!(first_answer(&behind, &spliced).await, None, "another session's frame");
    assert_eq!(version(&relay.memory, table).await, 1);
    assert_eq!(first_answer(&start().await.member.address, &heard[0]).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ping_does_not_wait_for_the_check_of_a_proof() {
    let relay = start().await;
    let proof = proof_for(&relay.memory, writer(&relay.memory).create("t").await).await;
    let checking = stall_checks(&relay, Duration::from_hours(1));
    let http = Http::new();
    let ping = async {
        checking.notified().await;
        http.health(&relay.member).await
    };
    tokio::select! {
        biased;
        ended = http.call_as_reader(&relay.member, proof) => panic!("{ended:?}"),
        health = timeout(LONG, ping) => assert!(health.unwrap().is_some()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_too_large_fails_alone() {
    let relay = start().await;
    let http = Http::new();
    http.health(&relay.member).await.unwrap();
    let before = counter(&relay, "sessions").await;
    http.call_as_reader(&relay.member, vec![0; 250 << 10].into()).await.unwrap_err();
    http.health(&relay.member).await.unwrap();
    assert_eq!(counter(&relay, "sessions").await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_relay_answers_the_calls_that_it_has() {
    let relay = start().await;
    let proof = proof_for(&relay.memory, writer(&relay.memory).create("t").await).await;
    // A bare call, since a writer that has waited 250 ms pings, and rightly leaves such a relay.
    let http = Http::new();
    let checking = stall_checks(&relay, Duration::from_secs(2));
    let stop = async {
        checking.notified().await;
        relay.stop.send(()).unwrap();
        relay.stopped.await.unwrap().unwrap();
    };
    tokio::join!(http.call_as_reader(&relay.member, proof), stop).0.unwrap();
}

/// The one kind of reply that tells a commit's outcome.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Answer(Answer),
}

codec::kinds!(b'r' => Reply);

/// Sees each call to its end, though its writer may have left the relay, and tells of the answer.
#[derive(Debug)]
struct Steadfast(Arc<Http>, mpsc::UnboundedSender<Answer>);

#[async_trait::async_trait]
impl Network for Steadfast {
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        let (http, answers, relay) = (self.0.clone(), self.1.clone(), relay.clone());
        let call = tokio::spawn(async move {
            let reply = http.call(&relay, call).await?;
            if let Ok(Reply::Answer(answer)) = codec::decode(&reply) {
                let _ = answers.send(answer);
            }
            Ok(reply)
        });
        call.await.unwrap()
    }

    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.0.call_as_reader(relay, call).await
    }

    async fn health(&self, relay: &Member) -> Option<Health> {
        self.0.health(relay).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopping_relay_saves_the_commit_that_it_has_and_tells_its_version() {
    let (relay, (tell, mut answers)) = (start().await, mpsc::unbounded_channel());
    let table = writer(&relay.memory).create("t").await;
    let bucket = Faulty::new(relay.memory.clone(), Env::system(), Faults::default());
    let objects = objects(bucket.clone());
    let network = Arc::new(Steadfast(Http::new(), tell));
    let me = Process::new(objects, bucket, Via::Relay, Some(network));
    me.append(&[table]).await.unwrap();

    let (log, stalled) = (format!("{table}/log/"), Arc::new(Notify::new()));
    let tell = stalled.clone();
    relay.bucket.script(move |verb, key| {
        let is_segment = verb == Verb::Create && key.contains(&log);
        is_segment
            .then_some(Fault::Stall(Duration::from_millis(150)))
            .inspect(|_| tell.notify_one())
    });
    let committer = me.clone();
    tokio::spawn(async move { committer.append(&[table]).await });
    stalled.notified().await;
    relay.stop.send(()).unwrap();
    relay.stopped.await.unwrap().unwrap();
    assert_eq!(version(&relay.memory, table).await, 2);
    let is_saved = |answer| matches!(answer, Answer::Saved(mark) if mark.version == 2);
    timeout(LONG, async { while !is_saved(answers.recv().await.unwrap()) {} }).await.unwrap();
    assert_eq!(me.writer.stats().won.load(std::sync::atomic::Ordering::Relaxed), 0);
}
