//! The bodies of requests and replies, which report their progress and break off when unwanted.

use std::error::Error;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use http::Response;
use http::response::Parts;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use object_store::client::HttpRequestBody;

use super::transport::Fallible;
use crate::progress::{LONG, Progress};

/// A long upload is handed to its socket in pieces of this size, to see how fast they go.
const PIECE: usize = 64 << 10;
/// The most memory that is set aside on the word of a header.
const MOST_RESERVED: u64 = 256 << 20;

pub const UNWANTED: &str = "nobody waits for it any more";

pub struct Upload {
    body: HttpRequestBody,
    /// What is left of the last frame that `body` gave.
    frame: Bytes,
    length: usize,
    left: usize,
    progress: Arc<Progress>,
}

impl Upload {
    pub fn new(body: HttpRequestBody, progress: Arc<Progress>) -> Self {
        let length = body.content_length();
        Self { body, frame: Bytes::new(), length, left: length, progress }
    }

    pub fn is_in_pieces(&self) -> bool {
        self.length > PIECE
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = Box<dyn Error + Send + Sync>;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Fallible<Frame<Bytes>>>> {
        while self.frame.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)?) else {
                return Poll::Ready(None);
            };
            self.frame = frame.into_data().unwrap_or_default();
        }
        if self.length as u64 > LONG && !self.progress.is_wanted() {
            return Poll::Ready(Some(Err(UNWANTED.into())));
        }
        let length = self.frame.len().min(PIECE);
        self.left -= length;
        if self.is_in_pieces() {
            self.progress.note(length);
        }
        Poll::Ready(Some(Ok(Frame::data(self.frame.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.left == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left as u64)
    }
}

/// Reads all of a reply.
pub async fn download<B>(reply: Response<B>, progress: &Progress) -> Fallible<(Parts, Bytes)>
where
    B: Body<Data = Bytes, Error: Error + Send + Sync + 'static>,
{
    let (head, body) = reply.into_parts();
    let (length, mut body) = (body.size_hint().lower(), pin!(body));
    let mut bytes = BytesMut::with_capacity(length.min(MOST_RESERVED) as usize);
    while !body.is_end_stream()
        && let Some(frame) = body.frame().await
    {
        let chunk = frame?.into_data().unwrap_or_default();
        bytes.extend_from_slice(&chunk);
        progress.note(chunk.len());
        let is_whole = bytes.len() as u64 == length;
        if length.max(bytes.len() as u64) > LONG && !is_whole && !progress.is_wanted() {
            return Err(UNWANTED.into());
        }
    }
    Ok((head, bytes.freeze()))
}
