//! Authenticated encryption between a relay and its callers, with no handshake.
//!
//! Each side has an X25519 key pair whose private half never leaves its process. A relay's public
//! half is in the roster, where only a writer of the lake can put it. A caller's has the rights that
//! it has [proved](crate::rights). Two pairs agree on one AES-256-GCM key for each
//! direction, once.
//!
//! A request begins with a *ticket*: the caller's public key, and an empty message sealed for one path.
//! A relay can judge that before it takes in the body. The body and the answer are both sealed with
//! the ticket as associated data, and no two tickets are alike, so neither fits any other request.
//!
//! A whole request can be replayed to the relay that it was sealed for. That is harmless, as the
//! network may deliver a call twice anyway, and every copy gets the first one's answer.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};

use super::unsent;
use crate::Unreachable;

const SALT: &[u8] = b"ledgerline relay 1";
/// A peer whose keys have been dropped costs one more key agreement.
const MOST_PEERS: usize = 32_768;
/// What sealing adds to a message: its nonce and its tag.
pub const OVERHEAD: usize = NONCE_LEN + 16;
pub const TICKET_BYTES: usize = size_of::<PublicKey>() + OVERHEAD;

pub type PublicKey = [u8; 32];

/// One side's key pair, and the keys that it has agreed on with others.
pub struct Identity {
    private: PrivateKey,
    public: PublicKey,
    channels: Mutex<LruCache<PublicKey, Arc<Channel>>>,
}

impl Identity {
    #[allow(clippy::expect_used, reason = "any 32 bytes are an X25519 private key")]
    pub fn generate() -> Self {
        let private = PrivateKey::from_private_key(&X25519, &random::<32>()).expect("32 bytes");
        let public = private.compute_public_key().ok().and_then(|key| key.as_ref().try_into().ok());
        let channels = Mutex::new(LruCache::unbounded());
        Self { private, public: public.expect("32 bytes"), channels }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    /// Begins a request to `path` of the relay with this key, unless that is no valid key.
    pub fn request(&self, relay: PublicKey, path: &str) -> Result<Exchange, Unreachable> {
        let invalid = || unsent("the relay is listed with no valid key");
        let channel = self.channel(relay).ok_or_else(invalid)?;
        let ticket = channel.seal(path.as_bytes(), &self.public, &[]).ok_or_else(invalid)?.into();
        Ok(Exchange { peer: relay, channel, ticket })
    }

    /// A request, if its ticket was made for this relay and this path, by the
    /// holder of the public key in it. Whether that key may do anything is for the caller to check.
    pub fn accept(&self, ticket: &[u8], path: &str) -> Option<Exchange> {
        let (&peer, sealed) = ticket.split_first_chunk()?;
        let channel = self.channel(peer)?;
        channel.open(path.as_bytes(), sealed.to_vec())?;
        Some(Exchange { peer, channel, ticket: ticket.to_vec() })
    }

    fn channel(&self, peer: PublicKey) -> Option<Arc<Channel>> {
        if let Some(channel) = self.channels.lock().get(&peer) {
            return Some(channel.clone());
        }
        let derive = |secret: &[u8]| {
            let shared = Salt::new(HKDF_SHA256, SALT).extract(secret);
            let key = |from: &[u8], to: &[u8]| {
                let key = shared.expand(&[from, to], &AES_256_GCM).map(UnboundKey::from);
                key.map(LessSafeKey::new).map_err(drop)
            };
            Ok(Channel { sending: key(&self.public, &peer)?, receiving: key(&peer, &self.public)? })
        };
        let channel = agree(&self.private, UnparsedPublicKey::new(&X25519, peer), (), derive);
        let (channel, mut channels) = (Arc::new(channel.ok()?), self.channels.lock());
        channels.put(peer, channel.clone());
        if channels.len() > MOST_PEERS {
            channels.pop_lru();
        }
        Some(channel)
    }
}

/// One request and its answer, or one session, as either side sees them.
pub struct Exchange {
    peer: PublicKey,
    channel: Arc<Channel>,
    ticket: Vec<u8>,
}

impl Exchange {
    /// The other side's public key.
    pub fn peer(&self) -> PublicKey {
        self.peer
    }

    pub fn ticket(&self) -> &[u8] {
        &self.ticket
    }

    /// Seals this side's message. None only if it is more gigabytes than AES-GCM allows.
    pub fn seal(&self, message: &[u8]) -> Option<Bytes> {
        self.seal_after(&[], message)
    }

    /// A header in the clear, and then a message that is sealed for it.
    pub fn seal_after(&self, header: &[u8], message: &[u8]) -> Option<Bytes> {
        self.channel.seal(&[&self.ticket, header].concat(), header, message)
    }

    /// The other side's message, if it sealed these very bytes for this very exchange.
    pub fn open(&self, sealed: Vec<u8>) -> Option<Bytes> {
        self.open_after(&[], sealed)
    }

    /// The same, if it also sealed them for this header.
    pub fn open_after(&self, header: &[u8], sealed: Vec<u8>) -> Option<Bytes> {
        self.channel.open(&[&self.ticket, header].concat(), sealed)
    }
}

struct Channel {
    sending: LessSafeKey,
    receiving: LessSafeKey,
}

impl Channel {
    /// `clear` as it is, and then the nonce, the ciphertext and the tag.
    fn seal(&self, associated: &[u8], clear: &[u8], message: &[u8]) -> Option<Bytes> {
        let nonce = random::<NONCE_LEN>();
        let mut sealed = Vec::with_capacity(clear.len() + message.len() + OVERHEAD);
        sealed.extend_from_slice(clear);
        sealed.extend_from_slice(&nonce);
        sealed.extend_from_slice(message);
        let (nonce, text) =
            (Nonce::assume_unique_for_key(nonce), &mut sealed[clear.len() + NONCE_LEN..]);
        let tag = self.sending.seal_in_place_separate_tag(nonce, Aad::from(associated), text);
        sealed.extend_from_slice(tag.ok()?.as_ref());
        Some(sealed.into())
    }

    fn open(&self, associated: &[u8], mut sealed: Vec<u8>) -> Option<Bytes> {
        let (nonce, text) = sealed.split_first_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let length = self.receiving.open_in_place(nonce, Aad::from(associated), text).ok()?.len();
        Some(Bytes::from(sealed).slice(NONCE_LEN..NONCE_LEN + length))
    }
}

/// From the kernel each time, so that neither a seed nor a fork can repeat a key or a nonce.
fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    OsRng.unwrap_err().fill(&mut bytes[..]);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_opens_only_at_the_other_end_of_its_own_exchange() {
        let [caller, relay, stranger] = [(); 3].map(|()| Identity::generate());
        let begin = || caller.request(relay.public_key(), "/call").unwrap();
        let (sent, other) = (begin(), begin());
        assert!(stranger.accept(sent.ticket(), "/call").is_none());
        assert!(relay.accept(sent.ticket(), "/ping").is_none());
        let heard = relay.accept(sent.ticket(), "/call").unwrap();
        assert_eq!(heard.peer(), caller.public_key());

        let (call, answer) = (sent.seal(b"commit").unwrap(), heard.seal(b"saved").unwrap());
        assert_eq!(heard.open(call.to_vec()).unwrap(), "commit");
        assert_eq!(sent.open(answer.to_vec()).unwrap(), "saved");
        assert!(sent.open(call.to_vec()).is_none(), "an echo");
        assert!(other.open(answer.to_vec()).is_none(), "the answer to another request");
        assert!(heard.open(other.seal(b"commit").unwrap().into()).is_none(), "another's body");
        for at in 0..call.len() {
            let mut changed = call.to_vec();
            changed[at] ^= 1;
            assert!(heard.open(changed).is_none() && heard.open(call[..at].to_vec()).is_none());
        }
    }

    #[test]
    fn a_public_key_is_no_credential() {
        let [caller, relay, reader] = [(); 3].map(|()| Identity::generate());
        let mut forged = reader.request(relay.public_key(), "/call").unwrap();
        forged.ticket[..32].copy_from_slice(&caller.public_key());
        assert!(relay.accept(forged.ticket(), "/call").is_none());
        assert!(caller.request([0; 32], "/call").is_err(), "anyone knows its secrets");
    }
}
