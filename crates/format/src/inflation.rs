//! How much an object may unpack to, with all the frames within it, so that a small one cannot fill
//! a reader's memory. A writer pads an object that would unpack to more.

use std::cell::Cell;
use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::codec::{DecodeError, from_body};

/// Any object may unpack to this much, and to so many times its length more.
const FREE_BYTES: u64 = 16 << 20;
const RATIO: u64 = 512;
/// Earlier releases did not pad. This much more takes in the largest write that they allowed.
const RESERVE: u64 = 320 << 20;
/// A value of one byte may take dozens once decoded, so against the reserve each counts for this many.
const VALUE_BYTES: u64 = 32;

thread_local! {
    /// What is left to the object being decoded. Serde has no way to hand it to the frames within.
    static LEFT: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The least length of an object that unpacks to so many bytes, and to its padding.
pub fn least_length(unpacked: u64) -> usize {
    unpacked.saturating_sub(FREE_BYTES).div_ceil(RATIO - 1) as usize
}

/// Decodes a frame of this length. One within another has no allowance of its own.
pub fn limited<T>(
    length: usize,
    decode: impl FnOnce() -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    if LEFT.get().is_some() {
        return decode();
    }
    LEFT.set(Some(RESERVE + FREE_BYTES + RATIO * length as u64));
    scopeguard::defer!(LEFT.set(None));
    decode().map_err(|error| if left() == 0 { DecodeError::TooLarge } else { error })
}

pub fn left() -> u64 {
    LEFT.get().unwrap_or(0)
}

pub fn spend(bytes: u64) -> Result<(), DecodeError> {
    LEFT.set(LEFT.get().map(|left| left.saturating_sub(bytes)));
    if left() == 0 { Err(DecodeError::TooLarge) } else { Ok(()) }
}

/// Charges a body that is about to be parsed.
pub fn charge(body: &[u8]) -> Result<(), DecodeError> {
    spend(body.len() as u64)?;
    if left() >= RESERVE { Ok(()) } else { spend(from_body::<Values>(body)?.0 * VALUE_BYTES) }
}

/// How many values some MessagePack has.
struct Values(u64);

impl<'de> Deserialize<'de> for Values {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self(1))
    }
}

macro_rules! scalars {
    ($($visit:ident($($kind:ty)?)),*) => {
        $(fn $visit<E>(self $(, _: $kind)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> Visitor<'de> for Values {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64));
    scalars!(visit_str(&str), visit_bytes(&[u8]));

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(Self(more)) = items.next_element()? {
            self.0 += more;
        }
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut fields: A) -> Result<Self, A::Error> {
        while let Some((Self(key), Self(value))) = fields.next_entry()? {
            self.0 += key + value;
        }
        Ok(self)
    }
}
