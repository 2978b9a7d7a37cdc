//! Checks how deep JSON nests as it is read.
//!
//! Arrow's reader spells a value of the wrong type out by recursion, to say what is wrong with it.

use std::io::{self, Read};

/// Far more than a table may hold.
const DEEPEST: usize = 128;

/// Gives the same bytes, or fails at a value that nests too deep or is never closed.
pub struct CheckedBrackets<R> {
    source: R,
    depth: usize,
    is_quoted: bool,
    is_escaped: bool,
}

impl<R> CheckedBrackets<R> {
    pub fn new(source: R) -> Self {
        Self { source, depth: 0, is_quoted: false, is_escaped: false }
    }
}

impl<R: Read> Read for CheckedBrackets<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        if length == 0 && self.depth > 0 {
            return Err(io::Error::other("the file ends within an object or an array"));
        }
        for byte in &buffer[..length] {
            match (byte, self.is_quoted) {
                _ if std::mem::take(&mut self.is_escaped) => {}
                (b'\\', true) => self.is_escaped = true,
                (b'"', _) => self.is_quoted ^= true,
                (b'[' | b'{', false) => self.depth += 1,
                (b']' | b'}', false) => self.depth = self.depth.saturating_sub(1),
                _ => {}
            }
            if self.depth > DEEPEST {
                return Err(io::Error::other(format!("a value nests more than {DEEPEST} deep")));
            }
        }
        Ok(length)
    }
}
