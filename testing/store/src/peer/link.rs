//! The two ends of one connection between nodes.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use protobuf::Message as _;
use raft::eraftpb::Message;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio_util::codec::length_delimited::Builder;

use super::{Dialer, Frame, Lane, Request, Response, Stream};
use crate::codec::decode_shared;
use crate::identity::StoreId;
use crate::map::NodeId;
use crate::node::Node;

/// Past this backlog frames are dropped, so that a frozen peer cannot fill our memory.
const BACKLOG_BYTES: usize = 48 << 20;
const LARGEST_FRAME_BYTES: usize = 64 << 20;
/// No more frames join a write of this size.
const WRITE_BYTES: usize = 256 << 10;
const REDIAL_AFTER: Duration = Duration::from_millis(20);

/// The calling end. It redials whenever it has something to send.
#[derive(Clone)]
pub struct Link {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    backlog: AtomicUsize,
    next_call: AtomicU64,
    is_first_release: AtomicBool,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Response>>>,
}

impl Link {
    pub(super) fn open(
        node: NodeId,
        lane: Lane,
        address: String,
        dialer: Arc<Dialer>,
        runtime: &tokio::runtime::Handle,
    ) -> Self {
        let (frames, mut queue) = mpsc::unbounded_channel::<Vec<u8>>();
        let link = Self { frames, shared: Arc::default() };
        let shared = link.shared.clone();
        runtime.spawn(async move {
            while let Some(first) = queue.recv().await {
                shared.backlog.fetch_sub(first.len(), Relaxed);
                let ended = async {
                    let (mut stream, agreed) = dialer.dial(node, &address).await?;
                    if lane == Lane::Calls {
                        shared
                            .is_first_release
                            .store(is_first_release(&mut stream).await?, Relaxed);
                    }
                    tokio::select! {
                        biased;
                        () = dialer.identity.departs_from(agreed) => Ok(()),
                        ended = shared.converse(stream, first, &mut queue) => ended,
                    }
                };
                match ended.await {
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                        tracing::warn!(node, address, %error, "refused");
                        tokio::time::sleep(Duration::from_secs(1)).await;
                    }
                    ended => tracing::debug!(node, address, ?ended, "disconnected"),
                }
                while let Ok(frame) = queue.try_recv() {
                    shared.backlog.fetch_sub(frame.len(), Relaxed);
                }
                shared.waiting.lock().clear();
                tokio::time::sleep(REDIAL_AFTER).await;
            }
        });
        link
    }

    pub(super) fn send(&self, frame: &Frame) -> bool {
        if self.shared.backlog.load(Relaxed) > BACKLOG_BYTES {
            return false;
        }
        let frame = frame.encode();
        self.shared.backlog.fetch_add(frame.len(), Relaxed);
        self.frames.send(frame).is_ok()
    }

    pub fn is_first_release(&self) -> bool {
        self.shared.is_first_release.load(Relaxed)
    }

    pub fn call(&self, request: Request, reply: oneshot::Sender<Response>) {
        if let Some(answer) = request.default_answer().filter(|_| self.is_first_release()) {
            return drop(reply.send(answer));
        }
        let id = self.shared.next_call.fetch_add(1, Relaxed);
        self.shared.waiting.lock().insert(id, reply);
        if !self.send(&Frame::Call(id, request)) {
            self.shared.waiting.lock().remove(&id);
        }
    }
}

impl Shared {
    async fn converse(
        &self,
        stream: impl Stream,
        first: Vec<u8>,
        queue: &mut mpsc::UnboundedReceiver<Vec<u8>>,
    ) -> io::Result<()> {
        let (input, output) = tokio::io::split(stream);
        let replies = read_frames(input, |frame| {
            if let Frame::Reply(id, response) = frame
                && let Some(caller) = self.waiting.lock().remove(&id)
            {
                caller.send(response).ok();
            }
        });
        let taken = |bytes| {
            self.backlog.fetch_sub(bytes, Relaxed);
        };
        tokio::select! {
            ended = replies => ended,
            ended = write_frames(output, Some(first), queue, taken) => ended,
        }
    }
}

/// Releases have no number on the wire, but their greetings differ.
async fn is_first_release(stream: &mut impl Stream) -> io::Result<bool> {
    let mut frames = framing().new_framed(stream);
    frames.send(Bytes::from(Frame::Call(0, Request::Hello { digest: 0 }).encode())).await?;
    match parse(frames.next().await.ok_or(ErrorKind::UnexpectedEof)??)? {
        Frame::Reply(_, Response::Hello(greeting)) => Ok(greeting.sync_time.is_none()),
        _ => Err(ErrorKind::InvalidData.into()),
    }
}

pub(super) fn framing() -> Builder {
    *Builder::new().max_frame_length(LARGEST_FRAME_BYTES)
}

pub(super) fn parse(frame: BytesMut) -> io::Result<Frame> {
    decode_shared(&frame.freeze())
        .inspect_err(
            |error| tracing::warn!(%error, "a node speaks a protocol that this release does not"),
        )
        .map_err(io::Error::other)
}

/// The way back to a caller.
#[derive(Clone)]
struct Replies {
    frames: mpsc::UnboundedSender<Vec<u8>>,
    backlog: Arc<AtomicUsize>,
}

impl Replies {
    /// A read that finds the link full has failed, and its caller tries again.
    fn send(&self, id: u64, response: Response) {
        let is_full = self.backlog.load(Relaxed) > BACKLOG_BYTES;
        let is_dropped = is_full && matches!(response, Response::Read(..));
        let frame = Frame::Reply(id, if is_dropped { Response::Failed } else { response }).encode();
        self.backlog.fetch_add(frame.len(), Relaxed);
        self.frames.send(frame).ok();
    }
}

/// The called end, once the caller has proved itself. Returns when the connection ends.
pub async fn serve(node: Arc<Node>, stream: impl Stream, agreed: StoreId) -> io::Result<()> {
    let (input, output) = tokio::io::split(stream);
    let (frames, mut queue) = mpsc::unbounded_channel();
    let replies = Replies { frames, backlog: Arc::default() };
    let requests = read_frames(input, |frame| match frame {
        Frame::Raft { shard, fitness, message } => {
            if let Ok(message) = Message::parse_from_carllerche_bytes(&message) {
                node.replicas.deliver(shard, fitness, message);
            }
        }
        Frame::Call(id, Request::Witness { shard }) => replies.send(id, node.testify(shard)),
        Frame::Call(id, Request::Read { shard, query, witnessed }) => {
            let (node, replies) = (node.clone(), replies.clone());
            tokio::spawn(
                async move { replies.send(id, node.lead_read(shard, query, witnessed).await) },
            );
        }
        Frame::Call(id, request) => {
            let (node, replies) = (node.clone(), replies.clone());
            tokio::spawn(async move { replies.send(id, node.handle(request).await) });
        }
        Frame::Reply(..) => {}
    });
    let taken = |bytes| _ = replies.backlog.fetch_sub(bytes, Relaxed);
    let conversation = async {
        tokio::select! {
            ended = requests => ended,
            ended = write_frames(output, None, &mut queue, taken) => ended,
        }
    };
    tokio::select! {
        biased;
        () = node.identity().departs_from(agreed) => Ok(()),
        ended = conversation => ended,
    }
}

async fn read_frames(input: impl AsyncRead + Unpin, mut take: impl FnMut(Frame)) -> io::Result<()> {
    let mut frames = framing().new_read(input);
    while let Some(frame) = frames.next().await {
        take(parse(frame?)?);
    }
    Ok(())
}

/// Writes all that is queued in one call, so that a busy link makes few calls and few packets.
async fn write_frames(
    mut output: impl AsyncWrite + Unpin,
    first: Option<Vec<u8>>,
    queue: &mut mpsc::UnboundedReceiver<Vec<u8>>,
    taken: impl Fn(usize),
) -> io::Result<()> {
    let mut frames = Vec::from_iter(first);
    loop {
        let lengths = Vec::from_iter(frames.iter().map(|it| (it.len() as u32).to_be_bytes()));
        let pairs = lengths.iter().zip(&frames);
        let mut slices =
            Vec::from_iter(pairs.flat_map(|(a, b)| [IoSlice::new(a), IoSlice::new(b)]));
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            match output.write_vectored(unsent).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                sent => IoSlice::advance_slices(&mut unsent, sent),
            }
        }
        output.flush().await?;
        frames.clear();
        let Some(frame) = queue.recv().await else { return Ok(()) };
        // Requests that are ready to run get to add their frames. An idle node loses no time.
        tokio::task::yield_now().await;
        let mut bytes = frame.len();
        frames.push(frame);
        while bytes < WRITE_BYTES
            && let Ok(frame) = queue.try_recv()
        {
            bytes += frame.len();
            frames.push(frame);
        }
        taken(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::Answer;

    #[test]
    fn replies_that_wait_for_a_full_link_take_bounded_memory() {
        let (frames, mut queue) = mpsc::unbounded_channel();
        let (replies, piece) =
            (Replies { frames, backlog: Arc::default() }, Bytes::from(vec![1; 1 << 20]));
        (0..200)
            .for_each(|id| replies.send(id, Response::Read(Answer::Piece(piece.clone()), None)));
        let sent = Vec::from_iter(std::iter::from_fn(|| queue.try_recv().ok()));
        assert_eq!(sent.len(), 200, "every call has its answer");
        assert!(sent.iter().map(Vec::len).sum::<usize>() < BACKLOG_BYTES + (2 << 20));
    }
}
