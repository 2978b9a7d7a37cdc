//! Splits CSV into values. One that is left out is null, and `""` is an empty text.
//!
//! Arrow's reader takes those two for one, and passes over a row that is one null. It also takes
//! the end of the file, or any later quote, to close a quote that was left open.
//!
//! A quote opens a value only at its start. Elsewhere it is a letter, as in `5" pipe`.

use std::borrow::Cow;
use std::io::Read;

use memchr::{memchr, memchr_iter, memchr2, memchr3, memrchr2};

use super::source::{Text, cut_short};

const BLOCK_BYTES: usize = 1 << 20;
/// Of a block, which must fit an Arrow array.
const MOST_BYTES: usize = 1 << 30;

pub type Value<'a> = Option<Cow<'a, str>>;

/// Whole records, which can be read apart from the rest of their file.
#[derive(Default)]
pub struct Block {
    pub text: String,
    first_line: usize,
}

impl Block {
    /// The number of the line that this byte is on.
    pub fn line_at(&self, at: usize) -> usize {
        self.first_line + line_ends(&self.text.as_bytes()[..at])
    }

    /// Forgets all before this byte.
    pub fn advance(&mut self, at: usize) {
        self.first_line = self.line_at(at);
        self.text.drain(..at);
    }

    /// Forgets the first line, whatever it holds.
    pub fn skip_line(&mut self) {
        let bytes = self.text.as_bytes();
        self.advance(memchr2(b'\r', b'\n', bytes).map_or(bytes.len(), |at| past_end(bytes, at)));
    }

    /// Reads the record that starts at `at` into `values`, and says where the next one starts.
    /// It stops early once it has more than `most` values.
    pub fn record<'a>(
        &'a self,
        mut at: usize,
        separator: u8,
        most: usize,
        values: &mut Vec<Value<'a>>,
    ) -> Result<usize, String> {
        let bytes = self.text.as_bytes();
        values.clear();
        loop {
            let start = at;
            if bytes.get(at) == Some(&b'"') {
                let (value, end) = self.quoted(at).ok_or_else(|| unclosed(self.line_at(start)))?;
                values.push(Some(value));
                at = end;
            } else {
                at = memchr3(separator, b'\r', b'\n', &bytes[at..]).map_or(bytes.len(), |n| at + n);
                values.push((at > start).then(|| self.text[start..at].into()));
            }
            match bytes.get(at) {
                Some(b'\r' | b'\n') => return Ok(past_end(bytes, at)),
                Some(byte) if *byte != separator => return Err(unclosed(self.line_at(start))),
                Some(_) if values.len() <= most => at += 1,
                _ => return Ok(at),
            }
        }
    }

    /// The value whose quote opens at `start`, and the place after its closing quote.
    fn quoted(&self, start: usize) -> Option<(Cow<'_, str>, usize)> {
        let (bytes, mut at, mut has_pairs) = (self.text.as_bytes(), start + 1, false);
        loop {
            at += memchr(b'"', &bytes[at..])? + 1;
            if bytes.get(at) != Some(&b'"') {
                let text = &self.text[start + 1..at - 1];
                return Some((
                    if has_pairs { text.replace("\"\"", "\"").into() } else { text.into() },
                    at,
                ));
            }
            (at, has_pairs) = (at + 1, true);
        }
    }
}

/// Cuts a file into blocks. It looks only at quotes and ends of lines, and so is quick.
pub struct Blocks {
    text: Text,
    separator: u8,
    unread: Vec<u8>,
    line: usize,
}

impl Blocks {
    pub fn new(text: Text, separator: u8) -> Self {
        Self { text, separator, unread: Vec::new(), line: 1 }
    }

    /// None is empty.
    pub fn next_block(&mut self) -> Result<Option<Block>, String> {
        let mut bytes = std::mem::take(&mut self.unread);
        let end = loop {
            if bytes.len() >= MOST_BYTES {
                let line = self.line;
                return Err(format!("line {line} has an open quote, or is longer than a gigabyte"));
            }
            let wanted = BLOCK_BYTES.max(bytes.len()).min(MOST_BYTES - bytes.len());
            bytes.reserve_exact(wanted);
            let read = self.text.by_ref().take(wanted as u64).read_to_end(&mut bytes);
            if read.map_err(|error| cut_short(&error, self.line + line_ends(&bytes)))? < wanted {
                break bytes.len();
            } else if let Some(end) = self.end_of_records(&bytes) {
                break end;
            }
        };
        self.unread = bytes.split_off(end);
        let first_line = self.line;
        self.line += line_ends(&bytes);
        let text = String::from_utf8(bytes).map_err(|error| error.to_string())?;
        Ok((end > 0).then_some(Block { text, first_line }))
    }

    /// Where the last record ends that is surely whole. The last byte may be half of a line's end.
    fn end_of_records(&self, bytes: &[u8]) -> Option<usize> {
        let (known, mut end) = (&bytes[..bytes.len() - 1], None);
        let last_end = |from, to| memrchr2(b'\r', b'\n', &known[from..to]).map(|at| from + at);
        let mut unquoted_from = Some(0);
        for quote in memchr_iter(b'"', known) {
            unquoted_from = match unquoted_from {
                None => Some(quote + 1),
                // The second quote of a pair opens what the first has closed.
                Some(from)
                    if quote == from
                        || [self.separator, b'\r', b'\n'].contains(&known[quote - 1]) =>
                {
                    end = last_end(from, quote).or(end);
                    None
                }
                letter => letter,
            };
        }
        let end = unquoted_from.and_then(|from| last_end(from, known.len())).or(end);
        end.map(|at| past_end(bytes, at))
    }
}

/// The place after the line's end that begins at `at`.
fn past_end(bytes: &[u8], at: usize) -> usize {
    at + 1 + usize::from(bytes[at..].starts_with(b"\r\n"))
}

fn line_ends(bytes: &[u8]) -> usize {
    let lone_returns = memchr_iter(b'\r', bytes).filter(|at| bytes.get(at + 1) != Some(&b'\n'));
    memchr_iter(b'\n', bytes).count() + lone_returns.count()
}

fn unclosed(line: usize) -> String {
    format!(
        "the quote on line {line} is not closed at the end of a value: a quote within a quoted \
         value must be doubled"
    )
}
