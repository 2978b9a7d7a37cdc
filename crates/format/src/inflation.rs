//! How much an object may unpack to, with all the frames within it, so that a small one cannot fill
//! a reader's memory. A writer pads an object that would unpack to more.

use std::cell::Cell;

use crate::codec::DecodeError;

/// Any object may unpack to this much, and to so many times its length more.
const FREE_BYTES: u64 = 16 << 20;
const RATIO: u64 = 512;
/// Earlier releases did not pad. This much more takes in the largest frame that they allowed.
const RESERVE: u64 = 1 << 30;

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
