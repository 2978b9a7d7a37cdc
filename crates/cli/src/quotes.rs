//! Checks the quotes of CSV as it is read.
//!
//! Arrow's reader takes the end of the file, or any later quote, to close a quote that was left
//! open, and so makes one value of all the lines between.

use std::io::{self, Read};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, PartialEq)]
enum Place {
    StartOfValue,
    /// A quote within such a value is only a letter, as in `5" pipe`.
    Bare,
    Quoted,
    /// Just past a quote that closes a value, or that is the first of a pair within it.
    PastQuote,
}

/// Gives the same bytes, or fails at a quoted value that does not end as one.
pub struct CheckedQuotes<R> {
    source: R,
    place: Place,
    offset: usize,
    line: u64,
    opened_on: u64,
}

impl<R> CheckedQuotes<R> {
    pub fn new(source: R) -> Self {
        Self { source, place: Place::StartOfValue, offset: 0, line: 1, opened_on: 0 }
    }

    fn unclosed(&self) -> io::Error {
        let line = self.opened_on;
        io::Error::other(format!(
            "the quote on line {line} is not closed at the end of a value: a quote within a \
             quoted value must be doubled"
        ))
    }
}

impl<R: Read> Read for CheckedQuotes<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        if length == 0 && !buffer.is_empty() && self.place == Place::Quoted {
            return Err(self.unclosed());
        }
        for (offset, byte) in (self.offset..).zip(&buffer[..length]) {
            self.place = match (self.place, byte) {
                (Place::Quoted, b'"') => Place::PastQuote,
                (Place::Quoted, _) | (Place::PastQuote, b'"') => Place::Quoted,
                (_, b',' | b'\r' | b'\n') => Place::StartOfValue,
                (Place::PastQuote, _) => return Err(self.unclosed()),
                (Place::StartOfValue, b'"') => {
                    self.opened_on = self.line;
                    Place::Quoted
                }
                (place, _) if BYTE_ORDER_MARK.get(offset) == Some(byte) => place,
                _ => Place::Bare,
            };
            self.line += u64::from(*byte == b'\n');
        }
        self.offset = self.offset.saturating_add(length);
        Ok(length)
    }
}
