//! Checks the structure of JSON as it is read.
//!
//! Arrow's reader spells a value of the wrong type out by recursion, to say what is wrong with it.
//! Of a name that an object gives twice, it keeps only the last value.

use std::collections::HashSet;
use std::io::{self, Read};

/// Far more than a table may hold.
const DEEPEST: usize = 128;

/// Gives the same bytes, or fails at a value that nests too deep, repeats a name or is never closed.
pub struct CheckedBrackets<R> {
    source: R,
    /// The names so far in each open object or array.
    open: Vec<HashSet<String>>,
    /// The latest string, with its quotes.
    quoted: Vec<u8>,
    is_quoted: bool,
    is_escaped: bool,
}

impl<R> CheckedBrackets<R> {
    pub fn new(source: R) -> Self {
        Self { source, open: Vec::new(), quoted: Vec::new(), is_quoted: false, is_escaped: false }
    }

    /// What is not JSON is left to the parser, which says where it is.
    fn note_name(&mut self) -> io::Result<()> {
        let name = serde_json::from_slice(&self.quoted).ok();
        self.quoted.clear();
        match name.zip(self.open.last_mut()).and_then(|(name, names)| names.replace(name)) {
            Some(name) => Err(io::Error::other(format!("an object gives {name:?} twice"))),
            None => Ok(()),
        }
    }
}

impl<R: Read> Read for CheckedBrackets<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        if length == 0 && !self.open.is_empty() {
            return Err(io::Error::other("the file ends within an object or an array"));
        }
        for byte in &buffer[..length] {
            if self.is_quoted {
                self.quoted.push(*byte);
            }
            match (byte, self.is_quoted) {
                _ if std::mem::take(&mut self.is_escaped) => {}
                (b'\\', true) => self.is_escaped = true,
                (b'"', true) => self.is_quoted = false,
                (b'"', false) => {
                    self.is_quoted = true;
                    self.quoted.splice(.., [b'"']);
                }
                (b':', false) => self.note_name()?,
                (b'[' | b'{', false) => self.open.push(HashSet::new()),
                (b']' | b'}', false) => drop(self.open.pop()),
                _ => {}
            }
            if self.open.len() > DEEPEST {
                return Err(io::Error::other(format!("a value nests more than {DEEPEST} deep")));
            }
        }
        Ok(length)
    }
}
