//! ```text
//! kind (1) | the call's number (8) | length (4) | a sealed message of that length
//! ```
//! Numbers are big-endian.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::http::Endpoint;
use crate::http::seal::{Exchange, OVERHEAD};

const HEADER_BYTES: usize = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::http) enum Kind {
    Ask(Endpoint),
    /// The caller has given up on this call.
    Cancel,
    /// The caller checks the connection, and the relay sends the same back.
    KeepAlive,
    Answer,
    /// This call will have no answer.
    Failure,
    /// The relay is stopping, and wants no new calls.
    Closing,
}

/// In the order of their codes, which begin at 1.
const KINDS: [Kind; 9] = [
    Kind::Ask(Endpoint::Call),
    Kind::Ask(Endpoint::Reader),
    Kind::Ask(Endpoint::Ping),
    Kind::Ask(Endpoint::News),
    Kind::Cancel,
    Kind::KeepAlive,
    Kind::Answer,
    Kind::Failure,
    Kind::Closing,
];

/// Anyone on the path may have written it, until its message has been opened.
#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub kind: Kind,
    pub number: u64,
    pub length: usize,
}

/// A whole frame. None if the message is of gigabytes.
pub(super) fn seal(exchange: &Exchange, kind: Kind, number: u64, message: &[u8]) -> Option<Bytes> {
    let length = u32::try_from(message.len() + OVERHEAD).ok()? as usize;
    exchange.seal_after(&Header { kind, number, length }.to_bytes(), message)
}

impl Header {
    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        from.read_exact(&mut bytes).await?;
        let mut bytes = &bytes[..];
        let kind = KINDS.get(usize::from(bytes.get_u8().wrapping_sub(1)));
        let kind = *kind.ok_or_else(|| io::Error::other("what came is no frame"))?;
        Ok(Self { kind, number: bytes.get_u64(), length: bytes.get_u32() as usize })
    }

    /// Reads and opens the message that follows. Check its length first. `note` is told of its bytes as they come.
    pub async fn open(
        self,
        exchange: &Exchange,
        from: &mut (impl AsyncRead + Unpin),
        mut note: impl FnMut(usize),
    ) -> io::Result<Bytes> {
        let mut sealed = Vec::with_capacity(self.length).limit(self.length);
        while sealed.has_remaining_mut() {
            match from.read_buf(&mut sealed).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                bytes => note(bytes),
            }
        }
        let message = exchange.open_after(&self.to_bytes(), sealed.into_inner());
        message.ok_or_else(|| io::Error::other("a frame does not bear the right seal"))
    }

    /// Reads past it, and keeps nothing.
    pub async fn skip(self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        tokio::io::copy(&mut from.take(self.length as u64), &mut tokio::io::sink()).await.map(drop)
    }

    fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u8(KINDS.iter().take_while(|kind| **kind != self.kind).count() as u8 + 1);
        rest.put_u64(self.number);
        rest.put_u32(self.length as u32);
        bytes
    }
}
