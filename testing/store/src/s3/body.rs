//! Bodies in and out, a chunk at a time, so that memory does not grow with an object's size.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt, stream};
use hyper::header::{CONTENT_ENCODING, CONTENT_LENGTH, HeaderMap, HeaderValue, TRANSFER_ENCODING};
use md5::{Digest, Md5};
use s3s::checksum::ChecksumHasher;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Request, S3Result, TrailingHeaders, s3_error};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use super::call::{Call, check, unknown, wait_until};
use super::contest::Contender;
use super::offered::CHECKSUMS;
use crate::map::ShardId;
use crate::node::Node;
use crate::right_of_way::LONG_BYTES;
use crate::server::BodyCopy;
use crate::shard::{Blob, Body, CHUNK_BYTES, Chunk, Command, Id, Object, Outcome};

const CHUNKS_IN_FLIGHT: usize = 4;
/// Hashing more than this would hold up other requests.
const HASHED_IN_PLACE_BYTES: u64 = 128 << 10;
const LARGEST_BODY_BYTES: u64 = 5 << 30;
const CLIENT_PATIENCE: Duration = Duration::from_secs(120);
const DISCARD_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The digests that a client sent with a body, before or after it.
pub struct Digests {
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
    /// None if the client sent none, and the ETag can wait.
    md5: Option<Md5>,
    others: ChecksumHasher,
}

impl Digests {
    pub fn of<T>(request: &mut S3Request<T>) -> Self {
        let headers = std::mem::take(&mut request.headers);
        let sent = |name: &str| {
            headers.contains_key(name) || promised(&headers).iter().any(|trailer| trailer == name)
        };
        let others = ChecksumHasher {
            crc32: sent("x-amz-checksum-crc32").then(Default::default),
            crc32c: sent("x-amz-checksum-crc32c").then(Default::default),
            crc64nvme: sent("x-amz-checksum-crc64nvme").then(Default::default),
            sha1: sent("x-amz-checksum-sha1").then(Default::default),
            sha256: sent("x-amz-checksum-sha256").then(Default::default),
        };
        Self { headers, trailers: request.trailing_headers.take(), md5: Some(Md5::new()), others }
    }

    fn update(&mut self, bytes: &[u8]) {
        self.md5.iter_mut().for_each(|md5| md5.update(bytes));
        self.others.update(bytes);
    }

    fn announced_bytes(&self) -> usize {
        let length = self.headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok());
        length.and_then(|length| length.parse().ok()).unwrap_or(0)
    }

    /// s3s takes a streamed body for whole wherever it stops between two chunks. Returns the
    /// checksums that came after it.
    fn check_end(&mut self, size: u64) -> S3Result<HeaderMap> {
        let is_streamed = self.trailers.is_some();
        let trailers = self.trailers.take().and_then(|it| it.take()).unwrap_or_default();
        if !is_streamed && self.headers.get(CONTENT_ENCODING).is_some_and(|it| it == "aws-chunked")
        {
            return Err(s3_error!(
                InvalidRequest,
                "The body is in chunks, but not signed as such."
            ));
        }
        // HTTP takes such a request for one with no body, whatever follows its head.
        if ![CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|name| self.headers.contains_key(name)) {
            return Err(s3_error!(MissingContentLength));
        }
        let differs = |length: &HeaderValue| {
            length.to_str().ok().and_then(|it| it.parse().ok()) != Some(size)
        };
        if self.headers.get_all("x-amz-decoded-content-length").iter().any(differs) {
            return Err(s3_error!(
                IncompleteBody,
                "The body has {size} bytes, not those announced."
            ));
        }
        let promised = promised(&self.headers);
        if let Some(name) = promised.iter().find(|name| !CHECKSUMS.contains(&name.as_str())) {
            return Err(s3_error!(NotImplemented, "This store does not implement {name}."));
        }
        if trailers.len() != promised.len() || !promised.iter().all(|it| trailers.contains_key(it))
        {
            return Err(s3_error!(IncompleteBody, "The body's trailers are not those announced."));
        }
        Ok(trailers)
    }

    /// Returns the body's ETag, if it has computed that.
    fn verify(mut self, size: u64) -> S3Result<Option<String>> {
        let trailers = self.check_end(size)?;
        let (md5, others) = (self.md5.map(Md5::finalize), self.others.finalize());
        let computed = [
            ("content-md5", md5.map(|md5| BASE64_STANDARD.encode(md5))),
            ("x-amz-checksum-crc32", others.checksum_crc32),
            ("x-amz-checksum-crc32c", others.checksum_crc32c),
            ("x-amz-checksum-crc64nvme", others.checksum_crc64nvme),
            ("x-amz-checksum-sha1", others.checksum_sha1),
            ("x-amz-checksum-sha256", others.checksum_sha256),
        ];
        for (name, computed) in computed {
            let mut sent = self.headers.get_all(name).iter().chain(trailers.get(name));
            if computed.is_some_and(|computed| sent.any(|sent| *sent != computed)) {
                return Err(s3_error!(BadDigest, "The body does not match its {name}."));
            }
        }
        Ok(md5.map(hex::encode))
    }
}

/// For a body that s3s has already parsed.
pub fn verify_parsed<T>(request: &mut S3Request<T>) -> S3Result<()> {
    let (mut digests, copy) = (Digests::of(request), request.extensions.remove::<BodyCopy>());
    let bytes = std::mem::take(&mut *copy.unwrap_or_default().0.lock());
    digests.update(&bytes);
    digests.verify(bytes.len() as u64).map(drop)
}

/// The names of the trailers that must follow a body.
fn promised(headers: &HeaderMap) -> Vec<String> {
    let lists = headers.get_all("x-amz-trailer").iter();
    let names = lists.flat_map(|list| list.as_bytes().split(|byte| *byte == b','));
    names.map(|name| String::from_utf8_lossy(name).trim().to_ascii_lowercase()).collect()
}

/// Chunks sent ahead of the end of their body. They are discarded unless it is published.
struct Staging {
    node: Arc<Node>,
    shard: ShardId,
    blob: Id,
    sent: u32,
    gives_way: bool,
    writes: JoinSet<S3Result<()>>,
}

impl Staging {
    async fn push(&mut self, bytes: Bytes) -> S3Result<()> {
        self.settle(CHUNKS_IN_FLIGHT - 1).await?;
        let (node, shard) = (self.node.clone(), self.shard);
        let command =
            Command::Stage { blob: self.blob, number: self.sent, chunk: Chunk::new(bytes) };
        self.node.receiving.lock().insert(self.blob);
        self.sent += 1;
        let gives_way = self.gives_way;
        self.writes.spawn(async move {
            let _turn =
                if gives_way { Some(node.routes.right_of_way.turn(shard).await) } else { None };
            check(node.write(shard, command).await.map_err(unknown)?)
        });
        Ok(())
    }

    async fn push_all(&mut self, chunks: Vec<Bytes>) -> S3Result<()> {
        for chunk in chunks {
            self.push(chunk).await?;
        }
        self.settle(0).await
    }

    fn keep(&mut self) {
        self.sent = 0;
    }

    async fn settle(&mut self, leaving: usize) -> S3Result<()> {
        while self.writes.len() > leaving {
            self.writes
                .join_next()
                .await
                .transpose()
                .map_err(S3Error::internal_error)?
                .transpose()?;
        }
        Ok(())
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.node.receiving.lock().remove(&self.blob);
        if self.sent == 0 {
            return;
        }
        let (node, shard, blob) = (self.node.clone(), self.shard, self.blob);
        let mut writes = std::mem::take(&mut self.writes);
        tokio::spawn(async move {
            // A chunk that is on its way would be overtaken, and stay.
            while writes.join_next().await.is_some() {}
            while node.write(shard, Command::Discard { blob }).await.is_err() {
                sleep(DISCARD_AGAIN_AFTER).await;
            }
        });
    }
}

/// Receives a body and writes the command that `publish` makes of it. Returns the ETag.
pub async fn store(
    call: &mut Call,
    body: Option<StreamingBlob>,
    mut digests: Digests,
    conditional: bool,
    publish: impl FnOnce(Body) -> Command + Send + 'static,
) -> S3Result<String> {
    let (node, shard) = (call.node.clone(), call.shard);
    let expected = digests.announced_bytes();
    let contender = conditional.then(|| Contender::of(call, expected)).flatten();
    if contender.is_some() && !digests.headers.contains_key("content-md5") {
        digests.md5 = None;
    }
    let gives_way = !conditional && expected > LONG_BYTES;
    let mut staging = Staging {
        node: node.clone(),
        shard,
        blob: Id::fresh(),
        sent: 0,
        gives_way,
        writes: JoinSet::new(),
    };
    let mut held = Vec::new();
    let hold = contender.is_some().then_some(&mut held);
    let (last, size) = receive(call, body, &mut digests, &mut staging, hold).await?;
    let etag = digests.verify(size)?;
    call.carried(size);
    call.transfer(size);
    let due = call.due();
    let writing = async move {
        if let Some(contender) = contender
            && let Some(lost) = contender.lose(due).await
        {
            return Ok((lost, String::new()));
        }
        let etag = etag_of(etag, held.iter().chain([&last]).cloned().collect(), size);
        let (etag, ()) = futures::try_join!(etag, staging.push_all(held))?;
        wait_until(due).await;
        let (blob, last) = (Blob { id: staging.blob, size }, Chunk::new(last));
        let command = publish(Body { blob, last, etag: etag.clone() });
        let began = Instant::now();
        // If this fails and yet lands, it either comes before the discard and keeps its chunks, or expires.
        let outcome = staging.node.write(shard, command).await.map_err(unknown)?;
        if size <= LONG_BYTES as u64 {
            node.routes.right_of_way.note(began.elapsed());
        }
        if outcome == Outcome::Done {
            staging.keep();
        }
        Ok((outcome, etag))
    };
    call.perform(writing, conditional).await
}

/// Stages all chunks but the last, unless they are to be `held`. Returns that, and the body's size.
///
/// Chunks are staged at the profile's speed, so a large body does not take the whole disk in a burst.
async fn receive(
    call: &Call,
    body: Option<StreamingBlob>,
    digests: &mut Digests,
    staging: &mut Staging,
    mut held: Option<&mut Vec<Bytes>>,
) -> S3Result<(Bytes, u64)> {
    let (mut frames, mut buffer, mut size) = (stream::iter(body).flatten(), BytesMut::new(), 0);
    let expected = digests.announced_bytes() as u64;
    let most = if held.is_some() { expected } else { LARGEST_BODY_BYTES };
    let count = || call.node.routes.writes.enter(call.shard, expected as usize);
    let (began, mut counted) = (Instant::now(), count());
    while let Some(frame) =
        timeout(CLIENT_PATIENCE, frames.next()).await.map_err(|_| s3_error!(RequestTimeout))?
    {
        let mut frame = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        if size + frame.len() as u64 > most {
            return Err(s3_error!(EntityTooLarge));
        }
        digests.update(&frame);
        while !frame.is_empty() {
            if buffer.len() as u64 == CHUNK_BYTES {
                let chunk = std::mem::take(&mut buffer).freeze();
                match &mut held {
                    Some(held) => held.push(chunk),
                    None => {
                        drop(counted); // Injected latency is no load.
                        wait_until(began + call.fate.transfer(size - CHUNK_BYTES)).await;
                        counted = count();
                        staging.push(chunk).await?;
                    }
                }
            }
            let room = CHUNK_BYTES as usize - buffer.len();
            buffer.reserve(room.min(expected.saturating_sub(size) as usize));
            let part = frame.split_to(room.min(frame.len()));
            buffer.extend_from_slice(&part);
            size += part.len() as u64;
        }
    }
    staging.settle(0).await?;
    Ok((buffer.freeze(), size))
}

async fn etag_of(known: Option<String>, chunks: Vec<Bytes>, size: u64) -> S3Result<String> {
    let hash = move || hex::encode(chunks.iter().fold(Md5::new(), Md5::chain_update).finalize());
    match known {
        Some(etag) => Ok(etag),
        None if size <= HASHED_IN_PLACE_BYTES => Ok(hash()),
        None => spawn_blocking(hash).await.map_err(S3Error::internal_error),
    }
}

/// The bytes of `range`, of which `first` is already here. If the object is deleted or replaced
/// meanwhile, the body breaks off; it never mixes two versions.
pub fn stream(
    call: &mut Call,
    object: &Object,
    range: Range<u64>,
    first: Bytes,
    is_popular: bool,
) -> s3s::Body {
    call.carried(range.end - range.start);
    call.transfer(first.len() as u64);
    let rest: Vec<_> = object.pieces(range).skip(1).collect();
    if rest.is_empty() {
        return first.into();
    }
    let (node, shard, fate) = (call.node.clone(), call.shard, call.fate);
    let (mut sender, receiver) = futures::channel::mpsc::channel(0);
    tokio::spawn(async move {
        let fetch = |piece| node.piece(shard, piece, is_popular);
        let mut due = Instant::now() + fate.total - fate.before;
        // Whole batches, so that no read's timer runs while a slow client holds us up.
        let mut batch = vec![Ok(first)];
        let mut rest = rest.into_iter();
        while !batch.is_empty() {
            for piece in batch {
                let bytes = piece.as_ref().map_or(0, Bytes::len);
                due += fate.transfer(bytes as u64);
                wait_until(due).await;
                sender.feed(piece).await.ok()?;
            }
            batch =
                futures::future::join_all(rest.by_ref().take(CHUNKS_IN_FLIGHT).map(fetch)).await;
        }
        Some(())
    });
    StreamingBlob::wrap(receiver).into()
}
