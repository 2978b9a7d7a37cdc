//! The one encoding used on disk and between nodes.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Result;

/// Fewer bytes are copied, so that they do not keep a large buffer alive.
const SHARED_BYTES: usize = 8 << 10;

thread_local! {
    /// What [`decode_shared`] is decoding. serde has no other way to pass it to [`shared`].
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_about(0, value)
}

/// For a record that carries so many bytes in bulk, which growing the buffer would copy again.
#[expect(clippy::expect_used, reason = "our records always serialise, and a Vec always grows")]
pub fn encode_about(bulk: usize, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(bulk + if bulk > 0 { 1024 } else { 256 });
    rmp_serde::encode::write(&mut bytes, value).expect("a record failed to serialise");
    bytes
}

/// The same with the fields' names, so that a reader passes over those that it does not know.
#[expect(clippy::expect_used, reason = "our records always serialise, and a Vec always grows")]
pub fn encode_named(bulk: usize, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(bulk + 256);
    rmp_serde::encode::write_named(&mut bytes, value).expect("a record failed to serialise");
    bytes
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(rmp_serde::from_slice(bytes)?)
}

/// The same, but the fields that use [`shared`] are slices of `bytes`, and no copies.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T> {
    SOURCE.set(bytes.clone());
    let decoded = decode(bytes);
    SOURCE.take();
    decoded
}

pub fn shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(SOURCE.with_borrow(|source| {
        match field.len() >= SHARED_BYTES && source.as_ptr_range().contains(&field.as_ptr()) {
            true => source.slice_ref(field),
            false => Bytes::copy_from_slice(field),
        }
    }))
}
