//! The cache's entries on disk: a file for each, with a checksum at its end.
//!
//! The folder has no index and no lock, so any number of processes may share it, and anyone may
//! delete from it at any time. A file that is torn or damaged is a miss.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use crc32c::{crc32c, crc32c_append};
use parking_lot::Mutex;

use super::Name;

/// Only files whose names end so are ever deleted.
const SUFFIX: &str = ".ledgerline-cache";
const BLOCK_BYTES: u64 = 4096;
/// An entry that nobody has used for this long is deleted, as it may hold erased rows.
const IDLE: Duration = Duration::from_hours(48);
const SWEEP_EVERY: Duration = Duration::from_hours(1);

pub struct Disk {
    folder: PathBuf,
    most_bytes: u64,
    /// When this process last swept the folder, and how much it has written since.
    swept: Mutex<Option<(Instant, u64)>>,
}

impl Disk {
    pub fn open(folder: &Path, most_bytes: u64) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        tempfile::tempfile_in(folder)?;
        Ok(Self { folder: std::path::absolute(folder)?, most_bytes, swept: Mutex::default() })
    }

    pub fn read(&self, name: Name) -> Option<Bytes> {
        self.make_room(0).ok();
        let (mut file, mut bytes) = (File::open(self.path(name)).ok()?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        let (entry, stored) = bytes.split_last_chunk()?;
        let length = (*stored == checksum(name, entry)).then_some(entry.len())?;
        file.set_modified(SystemTime::now()).ok();
        Some(Bytes::from(bytes).slice(..length))
    }

    /// A disk that fails only costs fetches.
    pub fn write(&self, name: Name, entry: &[u8]) {
        let ending = checksum(name, entry);
        let bytes = ((entry.len() + ending.len()) as u64).next_multiple_of(BLOCK_BYTES);
        let write = || {
            fs::create_dir_all(&self.folder)?;
            self.make_room(bytes)?;
            // Only its owner can read a temporary file.
            let mut file = tempfile::NamedTempFile::with_suffix_in(SUFFIX, &self.folder)?;
            file.write_all(entry).and_then(|()| file.write_all(&ending))?;
            io::Result::Ok(file.persist(self.path(name))?)
        };
        if bytes <= self.room()
            && let Err(error) = write()
        {
            tracing::debug!(%error, "an entry could not be written to the cache's folder");
        }
    }

    pub fn remove(&self, name: Name) {
        fs::remove_file(self.path(name)).ok();
    }

    fn path(&self, Name(name): Name) -> PathBuf {
        self.folder.join(format!("{name:032x}{SUFFIX}"))
    }

    /// How much a sweep leaves free, and so how much a process may write until its next.
    fn room(&self) -> u64 {
        self.most_bytes / 8
    }

    fn make_room(&self, bytes: u64) -> io::Result<()> {
        let mut swept = self.swept.lock();
        match &mut *swept {
            Some((at, written))
                if at.elapsed() < SWEEP_EVERY && *written + bytes <= self.room() =>
            {
                *written += bytes;
                Ok(())
            }
            _ => self.sweep().map(|()| *swept = Some((Instant::now(), bytes))),
        }
    }

    /// Deletes the idle entries, and then those used longest ago until there is room.
    fn sweep(&self) -> io::Result<()> {
        let files = fs::read_dir(&self.folder)?.filter_map(|file| {
            let file = file.ok().filter(|it| it.file_name().to_string_lossy().ends_with(SUFFIX))?;
            let metadata = file.metadata().ok()?;
            Some((metadata.modified().ok()?, metadata.len(), file.path()))
        });
        let (mut files, mut newer_bytes) = (Vec::from_iter(files), 0);
        files.sort_unstable();
        for (used, bytes, path) in files.into_iter().rev() {
            newer_bytes += bytes.next_multiple_of(BLOCK_BYTES);
            let is_idle = used.elapsed().is_ok_and(|unused| unused > IDLE);
            if is_idle || newer_bytes > self.most_bytes - self.room() {
                fs::remove_file(path).ok();
            }
        }
        Ok(())
    }
}

/// It covers the name, so that one entry cannot pass for another.
fn checksum(Name(name): Name, entry: &[u8]) -> [u8; 4] {
    crc32c_append(crc32c(&name.to_le_bytes()), entry).to_le_bytes()
}
