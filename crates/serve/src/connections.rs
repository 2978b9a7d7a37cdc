//! The limit on a server's connections, and hanging up on callers that have stopped.
//!
//! A full server closes its quietest connection to take a new one. If it refused new ones, anyone
//! could shut out all others by holding connections open.

use std::collections::HashMap;
use std::future::{Ready, poll_fn, ready};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::Duration;

use axum_server::accept::Accept;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::descriptors::raise_limit;

const MOST: u64 = 65_536;
/// So many descriptors are left for the bucket and for files, or half of them if that is fewer.
const RESERVED: u64 = 4096;
/// A new connection must make its first request within this time.
pub const FIRST_WORD: Duration = Duration::from_secs(30);
/// A caller that takes no byte of what it is sent for this long is hung up on.
pub const LONGEST_STALL: Duration = Duration::from_secs(20);
/// A connection that has just been answered outlasts those that are opened in this time and say nothing.
const HEAD_START: Duration = Duration::from_secs(10);

/// All of one server's.
#[derive(Clone, Debug)]
pub struct Connections(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    most: usize,
    began: Instant,
    admitted: AtomicU64,
    open: Mutex<HashMap<u64, Arc<Standing>>>,
}

#[derive(Debug, Default)]
struct Standing {
    /// The lowest goes first. It is a time, in microseconds since the server began.
    rank: AtomicU64,
    is_evicted: AtomicBool,
    task: AtomicWaker,
}

/// A caller's socket, which counts against its server's limit. One task must do all its I/O.
#[derive(Debug)]
pub struct Connection {
    socket: TcpStream,
    number: u64,
    standing: Arc<Standing>,
    /// Runs while a write finds no room.
    stall: Option<Pin<Box<Sleep>>>,
    server: Arc<Shared>,
}

impl Connections {
    pub fn new() -> Self {
        let limit = raise_limit();
        Self::at_most((limit - RESERVED.min(limit / 2)).min(MOST) as usize)
    }

    fn at_most(most: usize) -> Self {
        let (admitted, open) = Default::default();
        Self(Arc::new(Shared { most, began: Instant::now(), admitted, open }))
    }

    pub fn admit(&self, socket: TcpStream) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        let (server, number) = (self.0.clone(), self.0.admitted.fetch_add(1, SeqCst));
        let new = Connection { socket, number, standing: Arc::default(), stall: None, server };
        new.rank_ahead_by(Duration::ZERO);
        let mut open = self.0.open.lock();
        if open.len() >= self.0.most
            && let Some((_, lowest)) = open.iter().map(|(at, it)| (it.rank.load(SeqCst), *at)).min()
            && let Some(evicted) = open.remove(&lowest)
        {
            evicted.is_evicted.store(true, SeqCst);
            evicted.task.wake();
        }
        open.insert(number, new.standing.clone());
        Ok(new)
    }
}

impl<S> Accept<TcpStream, S> for Connections {
    type Stream = Connection;
    type Service = S;
    type Future = Ready<io::Result<(Connection, S)>>;

    fn accept(&self, socket: TcpStream, service: S) -> Self::Future {
        ready(self.admit(socket).map(|connection| (connection, service)))
    }
}

impl Connection {
    /// Leaves it to be read. 0 if the caller has hung up.
    pub(crate) async fn first_byte(&self) -> io::Result<u8> {
        let mut first = [0];
        let peek = poll_fn(|context| {
            self.check_not_evicted(context)?;
            self.socket.poll_peek(context, &mut ReadBuf::new(&mut first))
        });
        timeout(FIRST_WORD, peek).await??;
        Ok(first[0])
    }

    fn check_not_evicted(&self, context: &Context<'_>) -> io::Result<()> {
        self.standing.task.register(context.waker());
        match self.standing.is_evicted.load(SeqCst) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        }
    }

    fn rank_ahead_by(&self, lead: Duration) {
        self.standing.rank.store((self.server.began.elapsed() + lead).as_micros() as u64, SeqCst);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.server.open.lock().remove(&self.number);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_not_evicted(context)?;
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_not_evicted(context)?;
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        if written.is_pending() {
            let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(LONGEST_STALL)));
            return stall.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        self.stall = None;
        self.rank_ahead_by(HEAD_START);
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    async fn connect(to: &Connections) -> (Connection, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (to.admit(listener.accept().await.unwrap().0).unwrap(), caller)
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_server_closes_a_silent_connection_before_one_that_it_has_answered() {
        let server = Connections::at_most(2);
        let (mut answered, _first) = connect(&server).await;
        answered.write_all(b"hello").await.unwrap();
        let (mut silent, _second) = connect(&server).await;
        let (read, _third) = tokio::join!(silent.read_u8(), connect(&server));
        assert_eq!(read.unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
        answered.write_all(b"again").await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_reads_nothing_is_hung_up_on() {
        let (mut connection, _frozen) = connect(&Connections::at_most(1)).await;
        let ended = tokio::io::copy(&mut tokio::io::repeat(0), &mut connection).await;
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
