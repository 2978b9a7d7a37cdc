//! Noticing that an imported file has been overwritten. It has none of our checksums within it.
//!
//! Every reply dates the file. While that date is the one in its [`Seal`], the file has not been
//! written since. Another date proves nothing, as a copy has one too, so then the file is read whole.

use std::time::Duration;

use crc32c::{crc32c, crc32c_append};
use ledgerline_format::{DataFile, Error, Result, Seal, Time};
use tokio::sync::Mutex;

use crate::footer::{SMALL_FILE_BYTES, Source};

const END_BYTES: usize = 128 << 10;
const STRIDE: u64 = 16 << 20;
/// Stores date objects to the second, so two writes within this time may get the same date.
const TICK: Duration = Duration::from_secs(1);

/// Reads a whole file, and gives what it will be known by.
pub async fn seal(source: &Source, length: u64) -> Result<Seal> {
    let seal = read_through(source, length).await?;
    let is_young = source.objects.now().since(seal.modified) < TICK * 5;
    if length <= SMALL_FILE_BYTES || !is_young || !source.objects.bucket().is_remote() {
        return Ok(seal);
    }
    tokio::time::sleep(TICK).await;
    read_through(source, length).await
}

/// Checks a file for one who will not read it. Gives a date by which the next check, told that it is
/// `known`, needs only one byte.
pub async fn check_seal(
    source: &Source,
    file: &DataFile,
    known: Option<Time>,
) -> Result<Option<Time>> {
    let (Some(seal), length) = (file.seal, file.bytes) else { return Ok(None) };
    let modified = source.get(length.saturating_sub(1)..length, length).await?.modified;
    if known == Some(modified) {
        return Ok(known);
    }
    let is_young = source.objects.now().since(modified) < TICK * 5;
    // A small file was sealed with no wait, so its date proves nothing.
    if length <= SMALL_FILE_BYTES || modified != seal.modified {
        Guard::new(seal, length).check_all(source).await?;
    }
    Ok((!is_young).then_some(modified))
}

async fn read_through(source: &Source, length: u64) -> Result<Seal> {
    let (mut whole, mut end, mut modified) = (0, 0, None);
    let end_from = length.saturating_sub(END_BYTES as u64);
    for start in (0..length).step_by(STRIDE as usize) {
        let part = source.get(start..length.min(start + STRIDE), length).await?;
        let before_end = end_from.saturating_sub(start).min(part.bytes.len() as u64);
        whole = crc32c_append(whole, &part.bytes);
        end = crc32c_append(end, &part.bytes[before_end as usize..]);
        // The first date, so that a write during this read does not pass for the one before it.
        modified.get_or_insert(part.modified);
    }
    Ok(Seal { checksums: join(whole, end), modified: modified.unwrap_or_default() })
}

fn join(whole: u32, end: u32) -> u64 {
    u64::from(whole) << 32 | u64::from(end)
}

/// Checks what is fetched of one open file.
#[derive(Debug)]
pub struct Guard {
    checksums: u64,
    length: u64,
    /// A date at which the file was as sealed.
    sound_at: Mutex<Time>,
}

impl Guard {
    pub fn new(seal: Seal, length: u64) -> Self {
        Self { checksums: seal.checksums, length, sound_at: Mutex::new(seal.modified) }
    }

    /// Checks the first bytes fetched: the whole of a small file, or else its end.
    pub async fn check_end(&self, source: &Source, bytes: &[u8], modified: Time) -> Result<()> {
        let end = crc32c(&bytes[bytes.len().saturating_sub(END_BYTES)..]);
        if bytes.len() as u64 == self.length {
            return require(source, join(crc32c(bytes), end) == self.checksums);
        }
        require(source, end == self.checksums as u32)?;
        self.check_date(source, modified).await
    }

    /// Checks the date that came with any other bytes.
    pub async fn check_date(&self, source: &Source, modified: Time) -> Result<()> {
        let mut sound_at = self.sound_at.lock().await;
        if *sound_at != modified {
            self.check_all(source).await?;
            *sound_at = modified;
        }
        Ok(())
    }

    /// Checks every byte, whatever its date.
    pub async fn check_all(&self, source: &Source) -> Result<()> {
        require(source, read_through(source, self.length).await?.checksums == self.checksums)
    }
}

fn require(source: &Source, is_unchanged: bool) -> Result<()> {
    let changed = || Error::corrupt(&source.key, "it has changed since it was imported");
    is_unchanged.then_some(()).ok_or_else(changed)
}
