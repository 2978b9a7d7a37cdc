//! The one encoding used on disk and between nodes.

use serde::{Serialize, de::DeserializeOwned};

use crate::Result;

#[expect(clippy::expect_used, reason = "our records always serialise, and a Vec always grows")]
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    rmp_serde::encode::write(&mut bytes, value).expect("a record failed to serialise");
    bytes
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(rmp_serde::from_slice(bytes)?)
}
