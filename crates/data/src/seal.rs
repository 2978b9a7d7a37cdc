//! Noticing that an imported file is overwritten or damaged. It has none of our checksums within it.
//!
//! Every reply dates the file. While that date is the one in its [`Seal`], the file has not been
//! written since. Another date proves nothing, as a copy has one too, so then the file is read whole.
//!
//! Damage, on a disk or on the way, changes no date. So a long file is fetched in whole parts, of
//! each of which the seal has a checksum.
//!
//! An adopted file is known by its end, so that catching up need not read it again. If it is longer
//! than that, another date counts as a change.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc32c::{crc32c, crc32c_append};
use futures::future::try_join_all;
use ledgerline_bucket::{Object, is_switched_on};
use ledgerline_format::{DataFile, Error, Result, Seal, Time};
use tokio::sync::{Mutex, OnceCell};

use crate::footer::{SMALL_FILE_BYTES, Source};

const END_BYTES: usize = 128 << 10;
const STRIDE: u64 = 16 << 20;
/// Every reader of the log pays for a file's parts, so a very long file has longer ones. But whoever
/// wants a byte of a part must hold it all, and a scan holds many at once.
const PART_BYTES: RangeInclusive<u64> = 1 << 20..=4 << 20;
const USUAL_PARTS: u64 = 256;
/// Enough for 4 TiB. Any length may be claimed for a file.
const MOST_PARTS: u64 = 1 << 20;
/// Row groups may be much shorter than a part, which is then fetched once for all of them.
const PARTS_KEPT: usize = 4;
/// Stores date objects to the second, so two writes within this time may get the same date.
const TICK: Duration = Duration::from_secs(1);
/// With this at 1, an adopted file is known by its length and its end alone. It is off because a rewrite
/// may keep both. Turn it on once a source's files have been copied back or touched. See journal/adopt.md.
const TRUST_REDATED: &str = "LEDGERLINE_TRUST_REDATED_FILES";

/// Reads only the end of a file that is to be adopted, and gives its seal and those bytes.
pub async fn seal_end(source: &Source, length: u64) -> Result<(Seal, Bytes)> {
    let mut end = get_end(source, length).await?;
    let is_young = source.objects.now().since(end.modified) < TICK * 5;
    if length > END_BYTES as u64 && is_young && source.objects.bucket().is_remote() {
        tokio::time::sleep(TICK).await;
        end = get_end(source, length).await?;
    }
    let (checksum, modified) = (crc32c(&end.bytes), end.modified);
    let (checksums, adopted) = (join(checksum, checksum), Some(Arc::default()));
    Ok((Seal { checksums, modified, parts: Bytes::new(), adopted }, end.bytes))
}

/// Reads an adopted file through, and gives its seal the checksums of its parts.
pub async fn seal_parts(source: &Source, file: &mut DataFile) -> Result<()> {
    let length = file.bytes;
    let Some(seal) = file.seal.as_mut().filter(|_| length > END_BYTES as u64) else {
        return Ok(());
    };
    let read = read_through(source, length, count_parts(length).max(1)).await?;
    require(
        source,
        (read.checksums as u32, read.modified) == (seal.checksums as u32, seal.modified),
    )?;
    seal.parts = read.parts;
    Ok(())
}

async fn get_end(source: &Source, length: u64) -> Result<Object> {
    source.get(length.saturating_sub(END_BYTES as u64)..length, length).await
}

/// Reads a whole file, and gives what it will be known by.
pub async fn seal(source: &Source, length: u64) -> Result<Seal> {
    let seal = read_through(source, length, count_parts(length)).await?;
    let is_young = source.objects.now().since(seal.modified) < TICK * 5;
    if length <= SMALL_FILE_BYTES || !is_young || !source.objects.bucket().is_remote() {
        return Ok(seal);
    }
    tokio::time::sleep(TICK).await;
    read_through(source, length, count_parts(length)).await
}

/// Checks a file for one who will not read it. Gives a date by which the next check, told that it is
/// `known`, needs only one byte.
pub async fn check_seal(
    source: &Source,
    file: &DataFile,
    known: Option<Time>,
) -> Result<Option<Time>> {
    let (Some(seal), length) = (&file.seal, file.bytes) else { return Ok(None) };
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

async fn read_through(source: &Source, length: u64, parts: u64) -> Result<Seal> {
    let (mut whole, mut end, mut modified) = (0, 0, None);
    let end_from = length.saturating_sub(END_BYTES as u64);
    let mut parts = vec![0; parts as usize];
    for start in (0..length).step_by(STRIDE as usize) {
        let part = source.get(start..length.min(start + STRIDE), length).await?;
        let before_end = end_from.saturating_sub(start).min(part.bytes.len() as u64);
        whole = crc32c_append(whole, &part.bytes);
        end = crc32c_append(end, &part.bytes[before_end as usize..]);
        add_to_parts(&mut parts, length, start, &part.bytes);
        // The first date, so that a write during this read does not pass for the one before it.
        modified.get_or_insert(part.modified);
    }
    let parts = parts.into_iter().flat_map(u32::to_le_bytes).collect();
    let modified = modified.unwrap_or_default();
    Ok(Seal { checksums: join(whole, end), modified, parts, adopted: None })
}

fn count_parts(length: u64) -> u64 {
    let size = length.div_ceil(USUAL_PARTS).clamp(*PART_BYTES.start(), *PART_BYTES.end());
    if length > SMALL_FILE_BYTES { length.div_ceil(size).min(MOST_PARTS) } else { 0 }
}

/// Takes the bytes from `start` on into the checksums of a file's parts.
fn add_to_parts(parts: &mut [u32], length: u64, mut start: u64, mut bytes: &[u8]) {
    while !parts.is_empty() && !bytes.is_empty() {
        let size = length.div_ceil(parts.len() as u64);
        let (own, rest) = bytes.split_at(bytes.len().min((size - start % size) as usize));
        let checksum = &mut parts[(start / size) as usize];
        *checksum = crc32c_append(*checksum, own);
        (start, bytes) = (start + own.len() as u64, rest);
    }
}

fn join(whole: u32, end: u32) -> u64 {
    u64::from(whole) << 32 | u64::from(end)
}

/// Checks what is fetched of one open file.
#[derive(Debug)]
pub struct Guard {
    seal: Seal,
    length: u64,
    /// The last parts that short ranges lay in, by their numbers.
    kept: Mutex<VecDeque<(u64, Arc<OnceCell<Bytes>>)>>,
    /// A date at which the file was as sealed.
    sound_at: Mutex<Time>,
}

impl Guard {
    pub fn new(seal: &Seal, length: u64) -> Self {
        let (kept, sound_at) = (Mutex::default(), Mutex::new(seal.modified));
        Self { seal: seal.clone(), length, kept, sound_at }
    }

    /// Fetches a range of the file, and checks it.
    pub async fn get(&self, source: &Source, range: Range<u64>) -> Result<Bytes> {
        let Some(size) = self.part_bytes().filter(|_| !range.is_empty()) else {
            return self.get_dated(source, range).await;
        };
        let parts = range.start / size..range.end.div_ceil(size);
        let within = |part: u64, bytes: Bytes| {
            let end = (range.end - part * size).min(bytes.len() as u64);
            bytes.slice(range.start.saturating_sub(part * size) as usize..end as usize)
        };
        if range.end - range.start > size {
            return Ok(within(parts.start, self.get_parts(source, parts, size).await?));
        }
        let piece = async |part| self.get_kept(source, part, size).await.map(|it| within(part, it));
        // A copy, as a few bytes would otherwise keep their whole part in memory.
        Ok(try_join_all(parts.map(piece)).await?.concat().into())
    }

    /// The length of the parts in which these ranges lie, or 0 if it has none.
    pub fn bytes_around(&self, ranges: impl Iterator<Item = Range<u64>>) -> u64 {
        let Some(size) = self.part_bytes() else { return 0 };
        let parts = ranges.flat_map(|range| range.start / size..range.end.div_ceil(size));
        size.saturating_mul(BTreeSet::from_iter(parts).len() as u64)
    }

    /// Whether all that is fetched of the file is held against a checksum.
    pub fn checks_every_byte(&self) -> bool {
        let whole = if self.seal.adopted.is_some() { END_BYTES as u64 } else { SMALL_FILE_BYTES };
        self.length <= whole || self.part_bytes().is_some()
    }

    /// None if the file is small, or an earlier release sealed it.
    pub fn part_bytes(&self) -> Option<u64> {
        let count = self.seal.parts.len() as u64 / 4;
        (count > 0).then(|| self.length.div_ceil(count).max(1))
    }

    async fn get_kept(&self, source: &Source, part: u64, size: u64) -> Result<Bytes> {
        let mut kept = self.kept.lock().await;
        let place = kept.iter().position(|(number, _)| *number == part);
        let (_, cell) = place.and_then(|place| kept.remove(place)).unwrap_or_default();
        kept.push_front((part, cell.clone()));
        kept.truncate(PARTS_KEPT);
        drop(kept);
        cell.get_or_try_init(|| self.get_parts(source, part..part + 1, size)).await.cloned()
    }

    async fn get_parts(&self, source: &Source, parts: Range<u64>, size: u64) -> Result<Bytes> {
        let range = parts.start * size..self.length.min(parts.end.saturating_mul(size));
        let bytes = self.get_dated(source, range).await?;
        self.check_parts(source, parts.start, &bytes).map(|()| bytes)
    }

    /// Checks whole parts, from the `first` on, if it has any.
    fn check_parts(&self, source: &Source, first: u64, bytes: &[u8]) -> Result<()> {
        let Some(size) = self.part_bytes() else { return Ok(()) };
        let sealed = self.seal.parts.chunks(4).skip(first as usize);
        let mut pairs = bytes.chunks(size as usize).zip(sealed);
        require(source, pairs.all(|(part, sealed)| crc32c(part).to_le_bytes() == sealed))
    }

    async fn get_dated(&self, source: &Source, range: Range<u64>) -> Result<Bytes> {
        let Object { bytes, modified } = source.get(range, self.length).await?;
        self.check_date(source, modified).await.map(|()| bytes)
    }

    /// Checks the first bytes fetched: the whole of a small file, or else its end.
    pub async fn check_end(&self, source: &Source, bytes: &[u8], modified: Time) -> Result<()> {
        let end = crc32c(&bytes[bytes.len().saturating_sub(END_BYTES)..]);
        let is_covered = self.seal.adopted.is_none() || bytes.len() <= END_BYTES;
        if bytes.len() as u64 == self.length && is_covered {
            return require(source, join(crc32c(bytes), end) == self.seal.checksums);
        }
        require(source, end == self.seal.checksums as u32)?;
        self.check_date(source, modified).await?;
        if bytes.len() as u64 == self.length { self.check_parts(source, 0, bytes) } else { Ok(()) }
    }

    /// Checks the date that came with any other bytes.
    async fn check_date(&self, source: &Source, modified: Time) -> Result<()> {
        let mut sound_at = self.sound_at.lock().await;
        if *sound_at != modified {
            match self.seal.adopted {
                None => self.check_whole(source).await?,
                Some(_) if is_switched_on(TRUST_REDATED) => {}
                Some(_) => return Err(redated(source)),
            }
            *sound_at = modified;
        }
        Ok(())
    }

    /// Checks every byte that was sealed, whatever its date.
    pub async fn check_all(&self, source: &Source) -> Result<()> {
        if self.seal.adopted.is_none() {
            return self.check_whole(source).await;
        }
        let Object { bytes, modified } = get_end(source, self.length).await?;
        self.check_end(source, &bytes, modified).await?;
        let (sealed, count) = (&self.seal.parts, self.seal.parts.len() as u64 / 4);
        require(
            source,
            count == 0 || read_through(source, self.length, count).await?.parts == sealed,
        )
    }

    async fn check_whole(&self, source: &Source) -> Result<()> {
        require(
            source,
            read_through(source, self.length, 0).await?.checksums == self.seal.checksums,
        )
    }
}

fn redated(source: &Source) -> Error {
    let problem = format!(
        "its date has changed since it was adopted: adopt its source again, or if it was only \
         copied or touched set {TRUST_REDATED}=1"
    );
    Error::corrupt(&source.key, problem)
}

fn require(source: &Source, is_unchanged: bool) -> Result<()> {
    let changed = || Error::corrupt(&source.key, "it has changed since it was imported");
    is_unchanged.then_some(()).ok_or_else(changed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_stays_short_however_long_its_file() {
        for length in (21..42).flat_map(|bits| [1, 2, 12_345].map(|more| (1u64 << bits) + more)) {
            let count = count_parts(length);
            let size = length.div_ceil(count);
            assert!((512 << 10..=4 << 20).contains(&size) && (count - 1) * size < length);
        }
    }
}
