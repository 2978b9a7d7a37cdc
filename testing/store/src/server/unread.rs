//! The body of a request that was answered before it was read.
//!
//! It stands between the client and its next request on that connection. Left to itself, hyper
//! would hang up without having said so.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

/// The most that is spent on a stranger's body, to save its connection.
const MOST_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(2);

/// A body that outlives the handler which reads it.
#[derive(Clone)]
pub struct SharedBody(Arc<Mutex<State>>);

struct State {
    body: Incoming,
    /// The client sends nothing until we ask, which reading does.
    is_held_back: bool,
    has_ended: bool,
    copy: Option<BodyCopy>,
}

/// What has been read of a body. s3s hands over only what it has made of some, and checks no digest.
#[derive(Clone, Default)]
pub struct BodyCopy(pub Arc<Mutex<Vec<u8>>>);

impl SharedBody {
    pub fn new(body: Incoming, expects_continue: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            body,
            is_held_back: expects_continue,
            has_ended: false,
            copy: None,
        })))
    }

    pub fn keep_copy(&self) -> BodyCopy {
        self.0.lock().copy.insert(BodyCopy::default()).clone()
    }

    /// Discards whatever is left, and says whether the connection can take another request.
    pub async fn finish(mut self) -> bool {
        self.0.lock().copy = None;
        if self.is_end_stream() {
            return true;
        }
        if self.0.lock().is_held_back || self.size_hint().lower() > MOST_BYTES {
            return false;
        }
        let discard = async {
            let mut left = MOST_BYTES;
            while let Some(frame) = poll_fn(|cx| Pin::new(&mut self).poll_frame(cx)).await {
                left = left.checked_sub(frame.ok()?.data_ref().map_or(0, Bytes::len) as u64)?;
            }
            Some(())
        };
        matches!(timeout(PATIENCE, discard).await, Ok(Some(())))
    }
}

impl Body for SharedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let mut state = self.0.lock();
        let frame = Pin::new(&mut state.body).poll_frame(cx);
        state.is_held_back = false;
        state.has_ended |= matches!(frame, Poll::Ready(None));
        if let (Some(copy), Poll::Ready(Some(Ok(frame)))) = (&state.copy, &frame) {
            copy.0.lock().extend(frame.data_ref().into_iter().flatten());
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        let state = self.0.lock();
        state.has_ended || state.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().body.size_hint()
    }
}
