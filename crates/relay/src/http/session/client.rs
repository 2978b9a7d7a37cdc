//! The caller's end of a session.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, BufReader};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::frame::{self, Header, Kind};
use super::outbox::Outbox;
use super::{PATH, PREFACE, READ_BUFFER};
use crate::http::seal::{Exchange, Identity};
use crate::http::{Endpoint, LARGEST_MESSAGE, unanswered, unsent};
use crate::{Member, Unreachable};

/// A relay that owes an answer, and has been silent for one such span, is sent a keep-alive. After
/// another the connection is dropped.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// One that is not in use is dropped after so many.
const IDLE_SPANS: u32 = 36;
/// For this long after an address has hung up on a session, it gets posts.
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// A relay that lives has answered a ping by then.
const OVERDUE: Duration = Duration::from_millis(50);
/// A process with so many calls under way sends them in batches.
const CROWD: usize = 128;

type Answer = Result<Bytes, Unreachable>;

/// A connection, which is closed when this is dropped.
pub struct Session {
    shared: Arc<Shared>,
    task: AbortOnDropHandle<()>,
}

struct Shared {
    exchange: Exchange,
    outbox: Outbox,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_number: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Answer>>,
    has_connected: bool,
    /// When it was first called after its last.
    owed_since: Option<Instant>,
    last_heard: Option<Instant>,
    /// How many spans of [`KEEP_ALIVE`] have ended since then, or since it was first called after that.
    silent_spans: u32,
    /// Whether it takes no new calls.
    is_closed: bool,
    rejected: Option<Instant>,
}

/// The number of a call under way. Dropping it gives the call up.
struct Pending<'a>(&'a Shared, u64);

impl Session {
    /// Begins to connect. None if the relay's address is more than a host and a port, or has TLS.
    pub fn open(relay: &Member, caller: &Identity) -> Option<Arc<Self>> {
        let address = relay.address.strip_prefix("http://").filter(|it| !it.contains('/'))?;
        address.rsplit_once(':')?.1.parse::<u16>().ok()?;
        let exchange = caller.request(relay.public_key, PATH).ok()?;
        let shared =
            Arc::new(Shared { exchange, outbox: Outbox::default(), state: Mutex::default() });
        let task = tokio::spawn(Connection(shared.clone()).run(address.to_owned()));
        Some(Arc::new(Self { shared, task: AbortOnDropHandle::new(task) }))
    }

    /// Whether its address has lately hung up on it without one sealed frame.
    pub fn was_rejected(&self) -> bool {
        self.shared.state.lock().rejected.is_some_and(|at| at.elapsed() < RETRY_AFTER)
    }

    pub fn is_closed(&self) -> bool {
        self.shared.state.lock().is_closed
    }

    /// Whether the relay has been called, and has sent nothing since for longer than it should.
    pub fn is_overdue(&self) -> bool {
        self.shared.state.lock().owed_since.is_some_and(|at| at.elapsed() > OVERDUE)
    }

    pub fn is_idle_for(&self, span: Duration) -> bool {
        let state = self.shared.state.lock();
        state.waiting.is_empty() && state.last_heard.is_some_and(|at| at.elapsed() > span)
    }

    /// Fails the calls under way.
    pub fn close(&self) {
        self.task.abort();
    }

    /// The answer of the relay itself.
    pub(in crate::http) async fn call(&self, endpoint: Endpoint, call: &[u8]) -> Answer {
        let (give, answer) = oneshot::channel();
        let pending = self.shared.begin(give).ok_or_else(|| unsent("the connection is closed"))?;
        let sent = self.shared.send(Kind::Ask(endpoint), pending.1, call);
        sent.ok_or_else(|| unsent("the call is too large"))?;
        answer.await.map_err(|_| unanswered("the connection's task has ended"))?
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let Self(shared, number) = self;
        if shared.state.lock().waiting.remove(number).is_some() {
            shared.send(Kind::Cancel, *number, &[]);
        }
    }
}

impl Shared {
    /// None if it is closed.
    fn begin(&self, give: oneshot::Sender<Answer>) -> Option<Pending<'_>> {
        let state = &mut *self.state.lock();
        if state.is_closed {
            return None;
        }
        if state.owed_since.is_none() && state.waiting.is_empty() {
            state.silent_spans = 0;
        }
        state.owed_since.get_or_insert_with(Instant::now);
        state.last_number += 1;
        state.waiting.insert(state.last_number, give);
        Some(Pending(self, state.last_number))
    }

    fn send(&self, kind: Kind, number: u64, message: &[u8]) -> Option<()> {
        let frame = frame::seal(&self.exchange, kind, number, message)?;
        self.outbox.push(frame, matches!(kind, Kind::KeepAlive | Kind::Ask(Endpoint::Ping)));
        Some(())
    }
}

/// The session's task. However that ends, even with its runtime, no call is left waiting.
struct Connection(Arc<Shared>);

impl Connection {
    async fn run(self, address: String) {
        let (error, has_hung_up) = tokio::select! {
            biased;
            Err(error) = self.converse(&address) => (error, true),
            () = self.outwait() => (io::ErrorKind::TimedOut.into(), false),
        };
        let state = &mut *self.0.state.lock();
        state.is_closed = true;
        // Silence is no reason to post: a relay that is behind would only get more work.
        state.rejected =
            (has_hung_up && state.has_connected && state.last_heard.is_none()).then(Instant::now);
        let error =
            Unreachable { reason: error.to_string(), may_have_arrived: state.has_connected };
        for waiting in std::mem::take(&mut state.waiting).into_values() {
            let _ = waiting.send(Err(error.clone()));
        }
    }

    async fn converse(&self, address: &str) -> io::Result<Infallible> {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        self.0.state.lock().has_connected = true;
        let (from, to) = socket.split();
        let opening = [PREFACE, self.0.exchange.ticket()].concat();
        let is_crowded = || self.0.state.lock().waiting.len() >= CROWD;
        tokio::select! {
            biased;
            ended = self.0.outbox.write_to(to, opening, is_crowded) => ended,
            ended = self.listen(BufReader::with_capacity(READ_BUFFER, from)) => ended,
        }
    }

    async fn listen(&self, mut from: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        loop {
            let header = Header::read(&mut from).await?;
            if header.length > LARGEST_MESSAGE {
                return Err(io::Error::other("an answer is too large"));
            }
            let message = header.open(&self.0.exchange, &mut from, drop).await?;
            let mut state = self.0.state.lock();
            (state.last_heard, state.owed_since) = (Some(Instant::now()), None);
            state.silent_spans = 0;
            state.is_closed |= header.kind == Kind::Closing;
            let answer = match header.kind {
                Kind::Answer => Ok(message),
                Kind::Failure => Err(unanswered("the relay has no answer")),
                _ => continue,
            };
            let waiting = state.waiting.remove(&header.number);
            drop(state);
            if let Some(waiting) = waiting {
                let _ = waiting.send(answer);
            }
        }
    }

    /// Ends when the connection is dead, or has long been idle.
    async fn outwait(&self) {
        loop {
            sleep(KEEP_ALIVE).await;
            let mut state = self.0.state.lock();
            state.silent_spans += 1;
            // The silence began at some time within the first span.
            match (state.owed_since.is_some() || !state.waiting.is_empty(), state.silent_spans) {
                (true, 2) => drop(self.0.send(Kind::KeepAlive, 0, &[])),
                (true, 3..) | (false, IDLE_SPANS..) => return state.is_closed = true,
                _ => {}
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.is_closed = true;
        state.waiting.clear();
    }
}
