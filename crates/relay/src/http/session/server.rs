//! The relay's end of a session.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, OptionFuture, abortable, poll_immediate};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use ledgerline_serve::Connection;
use tokio::io::{AsyncReadExt, BufReader, ReadHalf};
use tokio::task::coop::unconstrained;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::frame::{self, Header, Kind};
use super::outbox::Outbox;
use super::{PATH, PREFACE, READ_BUFFER};
use crate::http::seal::{Exchange, OVERHEAD, TICKET_BYTES};
use crate::http::service::{Caller, Reserved, Service};
use crate::http::{Endpoint, UPLOAD_TIMEOUT};

/// No more is read from a caller with this many calls under way, or this many bytes of answers unread.
const MOST_CALLS: usize = 16_384;
const MOST_UNREAD: usize = 4 << 20;
/// A caller that lives closes an idle connection sooner than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(600);

type Reader = BufReader<ReadHalf<Connection>>;

/// Answers a caller until it hangs up or breaks a rule, or until the relay has drained.
pub async fn serve(service: Arc<Service>, socket: Connection, draining: CancellationToken) {
    let (from, to) = tokio::io::split(socket);
    let mut from = BufReader::with_capacity(READ_BUFFER, from);
    let mut opening = [0; PREFACE.len() + TICKET_BYTES];
    let Ok(Ok(_)) = timeout(UPLOAD_TIMEOUT, from.read_exact(&mut opening)).await else { return };
    let ticket = opening.strip_prefix(PREFACE).unwrap_or_default();
    let Some(exchange) = service.accept(ticket, PATH) else { return };
    service.metrics.sessions.inc();
    let caller = Caller::new(service.clone(), exchange.peer());
    let session = Session { service, exchange, caller, outbox: Outbox::default() };
    let ended = tokio::select! {
        biased;
        Err(error) = session.outbox.write_to(to, Vec::new(), || false) => Err(error),
        ended = session.run(from, draining) => ended,
    };
    tracing::debug!(?ended, "a session has ended");
}

/// A timeout that makes no timer for what is in the buffer already.
async fn within<T>(span: Duration, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let mut read = pin!(read);
    match poll_immediate(&mut read).await {
        Some(done) => done,
        None => timeout(span, read).await?,
    }
}

struct Session {
    service: Arc<Service>,
    exchange: Exchange,
    caller: Caller,
    outbox: Outbox,
}

/// What became of a frame's message.
enum Received<'a> {
    Whole(Bytes, Option<Reserved<'a>>),
    /// It was not kept, and gets this answer, if any.
    Skipped(Option<Bytes>),
}

impl Session {
    async fn run(&self, from: Reader, draining: CancellationToken) -> io::Result<()> {
        let frames =
            stream::unfold(
                from,
                |mut from| async move { Some((self.receive(&mut from).await, from)) },
            );
        let (mut frames, mut closing) = (pin!(frames), pin!(draining.cancelled().fuse()));
        let (mut calls, mut under_way) =
            (FuturesUnordered::new(), BTreeMap::<_, AbortHandle>::new());
        let mut is_closing = false;
        while !is_closing || !calls.is_empty() {
            let has_room = calls.len() < MOST_CALLS;
            tokio::select! {
                biased;
                Some(ended) = unconstrained(calls.next()) => {
                    if let Ok(number) = ended {
                        under_way.remove(&number);
                    }
                }
                Some(frame) = frames.next(), if has_room => match frame? {
                    (Header { kind: Kind::Ask(endpoint), number, .. }, received) => {
                        let (call, handle) = abortable(self.answer(endpoint, number, received));
                        under_way.insert(number, handle);
                        calls.push(call);
                    }
                    (Header { kind: Kind::Cancel, number, .. }, _) => {
                        under_way.remove(&number).inspect(AbortHandle::abort);
                    }
                    _ => self.send(Kind::KeepAlive, 0, &[], true),
                },
                () = &mut closing => {
                    self.send(Kind::Closing, 0, &[], true);
                    is_closing = true;
                }
            }
        }
        self.outbox.drain_to(0).await;
        Ok(())
    }

    async fn receive(&self, from: &mut Reader) -> io::Result<(Header, Received<'_>)> {
        let header = async {
            self.outbox.drain_to(MOST_UNREAD).await;
            Header::read(from).await
        };
        let header = within(LONGEST_SILENCE, header).await?;
        Ok((header, within(UPLOAD_TIMEOUT, self.take_in(header, from)).await?))
    }

    /// Keeps no message before it has room for it.
    async fn take_in(&self, header: Header, from: &mut Reader) -> io::Result<Received<'_>> {
        let Self { service, exchange, caller, .. } = self;
        let room = match header.kind {
            Kind::Ask(endpoint) if header.length > endpoint.largest() => {
                Err(Received::Skipped(None))
            }
            Kind::Ask(Endpoint::Call) => {
                caller.reserve(header.length).map(Some).map_err(|it| Received::Skipped(Some(it)))
            }
            Kind::Ask(_) => Ok(None),
            Kind::Cancel | Kind::KeepAlive if header.length == OVERHEAD => Ok(None),
            _ => return Err(io::Error::other("no caller sends such a frame")),
        };
        // Only those who may write can keep others from leaving.
        let mut arrival = matches!(room, Ok(Some(_))).then(|| service.inflow.begin());
        let note = |bytes| {
            if arrival.as_mut().is_some_and(|it| it.note(bytes)) && service.relay.may_serve() {
                service.relay.fall_behind();
            }
        };
        match room {
            Ok(room) => Ok(Received::Whole(header.open(exchange, from, note).await?, room)),
            Err(unread) => header.skip(from).await.map(|()| unread),
        }
    }

    /// Returns the call's number.
    async fn answer(&self, endpoint: Endpoint, number: u64, received: Received<'_>) -> u64 {
        let answer = match received {
            Received::Whole(call, room) => self.caller.answer(endpoint, call, room).await,
            Received::Skipped(answer) => answer,
        };
        let seal = |answer: &[u8]| frame::seal(&self.exchange, Kind::Answer, number, answer);
        let sealed = answer.map(|answer| self.caller.seal_in_turn(endpoint, answer, seal));
        match OptionFuture::from(sealed).await.flatten() {
            Some(frame) => self.outbox.push(frame, endpoint == Endpoint::Ping),
            None => self.send(Kind::Failure, number, &[], false),
        }
        number
    }

    fn send(&self, kind: Kind, number: u64, message: &[u8], is_sign_of_life: bool) {
        let frame = frame::seal(&self.exchange, kind, number, message);
        if let Some(frame) =
            frame.or_else(|| frame::seal(&self.exchange, Kind::Failure, number, &[]))
        {
            self.outbox.push(frame, is_sign_of_life);
        }
    }
}
