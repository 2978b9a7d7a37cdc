//! One HTTP/1.1 connection. It has no task of its own: the request that uses it drives it.

use std::future::poll_fn;
use std::os::fd::RawFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http::Request;
use http::response::Parts;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::unconstrained;
use tokio::time::sleep;

use super::bodies::{Upload, download};
use super::transport::Fallible;
use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Connection {
    sender: http1::SendRequest<Upload>,
    driver: Driver,
}

struct Driver {
    /// None once it has ended, and its socket is closed.
    http: Option<http1::Connection<TokioIo<Box<dyn Stream>>, Upload>>,
    socket: RawFd,
}

impl Connection {
    /// `socket` is that of `stream`.
    pub async fn over(stream: Box<dyn Stream>, socket: RawFd) -> Fallible<Box<Self>> {
        let (sender, http) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Box::new(Self { sender, driver: Driver { http: Some(http), socket } }))
    }

    /// Whether it can take another request, as far as is known without waiting.
    pub fn is_ready(&mut self) -> bool {
        let look = poll_fn(|cx| {
            self.driver.poll(cx);
            Poll::Ready(())
        });
        unconstrained(look).now_or_never();
        self.driver.http.is_some() && self.sender.is_ready()
    }

    /// The whole reply to a request.
    pub async fn exchange(
        &mut self,
        request: Request<Upload>,
        progress: &Progress,
    ) -> Fallible<(Parts, Bytes)> {
        let (is_watched, sent) = (request.body().is_in_pieces(), self.sender.send_request(request));
        let mut reply = pin!(async { download(sent.await?, progress).await });
        let (mut look, mut unsent) = (is_watched.then(|| Box::pin(sleep(LOOK_EVERY))), 0);
        poll_fn(|cx| {
            // A socket's buffer takes megabytes, which on a slow link are minutes with nothing to report.
            while let Some(look) = &mut look
                && look.as_mut().poll(cx).is_ready()
            {
                let before = std::mem::replace(&mut unsent, self.driver.unsent());
                if before > unsent {
                    progress.note(before - unsent);
                }
                look.set(sleep(LOOK_EVERY));
            }
            self.driver.poll(cx);
            reply.as_mut().poll(cx)
        })
        .await
    }
}

impl Driver {
    /// Any error goes to the request under way.
    fn poll(&mut self, cx: &mut Context<'_>) {
        self.http.take_if(|http| Pin::new(http).poll(cx).is_ready());
    }

    /// The bytes that the socket has yet to deliver. Only Linux tells.
    #[allow(unsafe_code, reason = "no library makes this request")]
    fn unsent(&self) -> usize {
        let mut left: libc::c_int = 0;
        if self.http.is_some() {
            // SAFETY: the socket is open, and this request writes one `int`.
            unsafe { libc::ioctl(self.socket, libc::TIOCOUTQ, &raw mut left) };
        }
        usize::try_from(left).unwrap_or(0)
    }
}
