//! A server's connections, and hanging up on callers that have stopped.

use std::future::{Ready, poll_fn, ready};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum_server::accept::Accept;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep, timeout};

use crate::descriptors::raise_limit;
use crate::seats::{Seat, Seats};

const MOST: u64 = 65_536;
/// So many descriptors are left for the bucket and for files, or half of them if that is fewer.
const RESERVED: u64 = 4096;
/// A new connection must make its first request within this time.
pub const FIRST_WORD: Duration = Duration::from_secs(30);
/// A caller that takes no byte of what it is sent for this long is hung up on.
pub const LONGEST_STALL: Duration = Duration::from_secs(20);

/// All of one server's.
#[derive(Clone, Debug)]
pub struct Connections(Arc<Seats>);

/// A caller's socket, which counts against its server's limit. One task must do all its I/O.
#[derive(Debug)]
pub struct Connection {
    socket: TcpStream,
    seat: Seat,
    /// Runs while a write finds no room.
    stall: Option<Pin<Box<Sleep>>>,
}

impl Connections {
    pub fn new() -> Self {
        let limit = raise_limit();
        Self::at_most((limit - RESERVED.min(limit / 2)).min(MOST) as usize)
    }

    fn at_most(most: usize) -> Self {
        Self(Seats::new(most))
    }

    pub fn admit(&self, socket: TcpStream) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        Ok(Connection { socket, seat: self.0.take(), stall: None })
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
        match self.seat.is_lost(context.waker()) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        }
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_not_evicted(context)?;
        let read = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        self.seat.note_heard();
        Poll::Ready(read)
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
        self.seat.note_answered();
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
