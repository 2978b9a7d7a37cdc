//! Opening a connection between nodes. Each end proves that it holds the cluster's secret, and
//! says which store it belongs to.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::codec::encode;
use crate::identity::{Identity, StoreId, UNNAMED};
use crate::map::{Founding, NodeId};
use crate::tls::Tls;

pub const PATH: &str = "/_peer";
const PATIENCE: Duration = Duration::from_secs(1);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Nonce = [u8; 16];
/// Starts the nonce of a node that will name its store. An earlier release sees only random bytes.
const NAMES_STORE: &[u8] = b"store1";

#[derive(Clone)]
pub struct Dialer {
    pub own: NodeId,
    pub identity: Arc<Identity>,
    pub secret: String,
    /// Signed too, so that nodes which would shard keys differently never talk.
    pub founding: Founding,
    pub tls: Option<Tls>,
}

impl Dialer {
    /// A connection may be used only for as long as the node keeps the id that was agreed on it.
    pub async fn dial(
        &self,
        node: NodeId,
        address: &str,
    ) -> io::Result<(Box<dyn Stream>, StoreId)> {
        let mut stream = timeout(PATIENCE, self.connect(address)).await??;
        let agreed = timeout(3 * PATIENCE, async {
            upgrade(&mut stream, address).await?;
            self.prove(&mut stream, node, true).await
        })
        .await??;
        Ok((stream, agreed))
    }

    pub async fn accept(&self, stream: &mut impl Stream) -> io::Result<StoreId> {
        timeout(3 * PATIENCE, self.prove(stream, self.own, false)).await?
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // After a partition, a fresh connection beats waiting out TCP's back-off.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(2 * PATIENCE))?;
        match &self.tls {
            Some(tls) => Ok(Box::new(tls.connect(address, stream).await?)),
            None => Ok(Box::new(stream)),
        }
    }

    async fn prove(
        &self,
        stream: &mut impl Stream,
        callee: NodeId,
        calling: bool,
    ) -> io::Result<StoreId> {
        let mut ours: Nonce = rand::random();
        ours[..NAMES_STORE.len()].copy_from_slice(NAMES_STORE);
        let theirs = swap(stream, ours).await?;
        let proof = swap(stream, self.sign(callee, calling, [ours, theirs])?).await?;
        if bool::from(proof.ct_eq(&self.sign(callee, !calling, [theirs, ours])?)) {
            let called = calling.then_some(callee);
            return self.compare_stores(stream, theirs.starts_with(NAMES_STORE), called).await;
        }
        let why = "the peer has another secret, number or cluster shape";
        Err(io::Error::new(ErrorKind::PermissionDenied, why))
    }

    async fn compare_stores(
        &self,
        stream: &mut impl Stream,
        names_store: bool,
        called: Option<NodeId>,
    ) -> io::Result<StoreId> {
        let (ours, mut theirs) = (self.identity.get(), StoreId::EARLIER_RELEASE);
        let mut peer = called.unwrap_or(UNNAMED);
        if names_store {
            theirs = StoreId::from_bytes(swap(stream, ours.to_bytes()).await?);
            peer = NodeId::from_be_bytes(swap(stream, self.own.to_be_bytes()).await?);
        }
        if let Some(agreed) = ours.agree(theirs) {
            self.identity.hear(peer, theirs).map_err(io::Error::other)?;
            if self.identity.get().number != agreed.number {
                return Err(io::Error::other("this node has yet to learn which store it is of"));
            }
            return Ok(agreed);
        }
        if called.is_none() && names_store {
            tracing::error!(peer, "a node of another store takes this address for its own");
            self.identity.note_rival(peer);
        }
        let why = "the peer is of another store: empty the folders of the one that is not wanted";
        Err(io::Error::new(ErrorKind::PermissionDenied, why))
    }

    fn sign(&self, callee: NodeId, calling: bool, nonces: [Nonce; 2]) -> io::Result<[u8; 32]> {
        let mac =
            Hmac::<Sha256>::new_from_slice(self.secret.as_bytes()).map_err(io::Error::other)?;
        let signed = encode(&(callee, calling, nonces, self.founding));
        Ok(mac.chain_update(signed).finalize().into_bytes().into())
    }
}

async fn swap<const N: usize>(stream: &mut impl Stream, mut bytes: [u8; N]) -> io::Result<[u8; N]> {
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn upgrade(stream: &mut impl Stream, host: &str) -> io::Result<()> {
    let headers = "connection: upgrade\r\nupgrade: ledgerline-store";
    stream
        .write_all(format!("GET {PATH} HTTP/1.1\r\nhost: {host}\r\n{headers}\r\n\r\n").as_bytes())
        .await?;
    stream.flush().await?;
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") && head.len() < 1024 {
        head.push(stream.read_u8().await?);
    }
    if head.starts_with(b"HTTP/1.1 101") { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}
