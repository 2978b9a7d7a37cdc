//! The bytes of a file that is on this machine or in a bucket, and may be compressed.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};

use encoding_rs::Encoding;
use encoding_rs_rw::{DecodingReader, MalformedError};
use futures::future::try_join_all;
use ledgerline::{Error, Result};
use ledgerline_bucket::{Hedging, Objects};

use crate::context::Context;

const PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: u64 = 8;
/// Arrow's errors may quote a whole file.
const MOST_LETTERS: usize = 600;

/// A file's content as UTF-8.
pub type Text = Box<dyn Read + Send>;
type Unpack = fn(File) -> io::Result<Box<dyn Read + Send>>;

pub struct Source {
    place: PathBuf,
    /// The bucket and the key, until the object has been copied.
    object: Option<(Objects, String)>,
    copy: Option<File>,
}

impl Source {
    /// Opens nothing yet.
    pub fn new(context: &Context, place: PathBuf) -> crate::failure::Result<Self> {
        let Some(uri) = place.to_str().filter(|it| it.contains("://")) else {
            return Ok(Self { place, object: None, copy: None });
        };
        let address = ledgerline_bucket::address(uri)?;
        let object = match address.split_once("://").and_then(|(_, rest)| rest.split_once('/')) {
            Some((_, key)) => {
                Some((context.bucket(&address[..address.len() - key.len()])?, key.to_owned()))
            }
            None => None,
        };
        Ok(Self { place: address.into(), object, copy: None })
    }

    /// In lower case, and without that of its compression.
    pub fn extension(&self) -> String {
        match self.is_compressed() {
            true => extension(&self.place.with_extension("")),
            false => extension(&self.place),
        }
    }

    pub fn is_compressed(&self) -> bool {
        decompressor(&self.place).is_some()
    }

    /// A pipe would give a second reading only what the first had left.
    pub fn check_rereadable(&self) -> Result<()> {
        match self.place.metadata().is_ok_and(|it| !it.is_file()) {
            true => {
                Err(self.bad("it must be read more than once, so save it as a plain file first"))
            }
            false => Ok(()),
        }
    }

    /// The file, from its start. Whatever this gave before must be done with.
    pub async fn file(&mut self) -> Result<File> {
        if let Some((objects, key)) = self.object.take() {
            self.copy = Some(self.download(&objects, &key).await?);
        }
        let file = match self.copy.as_ref() {
            Some(mut copy) => copy.rewind().and_then(|()| copy.try_clone()),
            None => File::open(&self.place),
        };
        file.map_err(|error| self.bad(error))
    }

    /// The same, as text. A byte order mark overrules `encoding`.
    pub async fn text(&mut self, encoding: &'static Encoding) -> Result<Text> {
        let unpack = decompressor(&self.place).unwrap_or(|file| Ok(Box::new(file)));
        let bytes = unpack(self.file().await?).map_err(|error| self.bad(error))?;
        let bytes = BufReader::with_capacity(128 << 10, bytes);
        Ok(Box::new(DecodingReader::new(bytes, encoding.new_decoder())))
    }

    /// Copies an object into a file with no name.
    async fn download(&self, objects: &Objects, key: &str) -> Result<File> {
        let no_room = |error| self.bad(format!("it cannot be copied to TMPDIR: {error}"));
        let (mut copy, mut written, mut next) = (tempfile::tempfile().map_err(no_room)?, None, 0);
        loop {
            let parts = next..next + next.clamp(1, PARTS_AT_ONCE);
            next = parts.end;
            let ranges = parts.map(|part| part * PART_BYTES..(part + 1) * PART_BYTES);
            let gets = ranges.map(|range| objects.get(key, Some(range), Hedging::Normal));
            for part in try_join_all(gets).await? {
                let absent = || Error::NotFound(format!("there is no {}", self.place.display()));
                let part = part.ok_or_else(absent)?;
                if !part.bytes.is_empty() && *written.get_or_insert(part.modified) != part.modified
                {
                    return Err(self.bad("it was replaced while it was being read"));
                }
                copy.write_all(&part.bytes).map_err(no_room)?;
                if (part.bytes.len() as u64) < PART_BYTES {
                    return Ok(copy);
                }
            }
        }
    }

    /// The error for a problem with this file.
    pub fn bad(&self, problem: impl ToString) -> Error {
        self.blame()(problem)
    }

    /// The same, for work that outlives this.
    pub fn blame<P: ToString>(&self) -> impl Fn(P) -> Error + Clone + use<P> {
        let place = self.place.display().to_string();
        move |problem| {
            let problem = problem.to_string();
            Error::InvalidInput(format!("cannot read {place}: {problem:.MOST_LETTERS$}"))
        }
    }
}

/// In lower case.
pub fn extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_lowercase()
}

/// Each of these reads all the members of a file, as `cat` joins them.
fn decompressor(path: &Path) -> Option<Unpack> {
    Some(match extension(path).as_str() {
        "gz" | "gzip" => |file| Ok(Box::new(flate2::read::MultiGzDecoder::new(file))),
        "zst" | "zstd" => |file| Ok(Box::new(zstd::Decoder::new(file)?)),
        "bz2" => |file| Ok(Box::new(bzip2::read::MultiBzDecoder::new(file))),
        _ => return None,
    })
}

/// Why a [`Text`] could not be read beyond this line.
pub fn cut_short(error: &io::Error, line: usize) -> String {
    match MalformedError::wrapped_in(error) {
        Some(_) => format!(
            "line {line} is not UTF-8, or whichever encoding was named: pass the right one, as in \
             --encoding windows-1252"
        ),
        None => format!("on line {line}: {error}"),
    }
}
