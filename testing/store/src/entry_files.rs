//! Large log entries, each in a file of its own, so that their bytes are written only once.
//!
//! The log holds a stub, and the keyspace points into the same file. The file is synced before its
//! stub is written, and is removed once neither needs it. See `journal/store-write-once.md`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use lsm_tree::SeqNo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::disk::{sync_folder, uncache};
use crate::{Error, Result};

/// A smaller entry is cheaper to write twice than to sync by itself.
pub const LEAST_BYTES: usize = 128 << 10;
/// Each has a checksum, so a read of a range need not fetch the rest.
const BLOCK_BYTES: usize = 32 << 10;
/// No MessagePack value starts with this byte, so nothing else passes for an extent.
const EXTENT_TAG: u8 = 0xc1;
/// The first byte of a keyspace's keys that say which files it points into.
pub const KEY_TAG: u8 = b'f';

/// The entry that a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub index: u64,
    pub term: u64,
}

impl Name {
    /// The keyspace has this key for as long as it points into the file.
    pub fn key(self) -> Vec<u8> {
        [&[KEY_TAG][..], &self.index.to_be_bytes(), &self.term.to_be_bytes()].concat()
    }

    fn parse(text: &str) -> Option<Self> {
        let (index, term) = text.split_once('-')?;
        Some(Self { index: index.parse().ok()?, term: term.parse().ok()? })
    }
}

/// Stands for some bytes of a file.
#[derive(Debug, Serialize, Deserialize)]
pub struct Extent {
    pub file: Name,
    offset: usize,
    pub length: usize,
    checksums: Vec<u32>,
}

impl Extent {
    pub fn new(file: Name, offset: usize, bytes: &[u8]) -> Self {
        let checksums = bytes.chunks(BLOCK_BYTES).map(crc32_iscsi).collect();
        Self { file, offset, length: bytes.len(), checksums }
    }

    pub fn encode(&self) -> Vec<u8> {
        [vec![EXTENT_TAG], encode(self)].concat()
    }

    /// Gives none for an entry or a chunk that is stored in place.
    pub fn decode(stored: &[u8]) -> Result<Option<Self>> {
        stored.strip_prefix(&[EXTENT_TAG]).map(decode).transpose()
    }
}

/// When a keyspace stopped pointing into a file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Release {
    /// The entry that did it.
    pub index: u64,
    /// Snapshots up to this one still point there.
    pub seqno: SeqNo,
}

/// Those of one keyspace.
pub struct EntryFiles {
    folder: PathBuf,
    /// The files that may turn out to be garbage: new ones, released ones, and at a start all.
    unsettled: Mutex<BTreeMap<Name, Release>>,
}

impl EntryFiles {
    pub fn open(keyspace: &Path) -> Result<Self> {
        let (folder, mut unsettled) = (keyspace.join("entries"), BTreeMap::new());
        if !folder.exists() {
            fs::create_dir(&folder).map_err(failed)?;
        }
        sync_folder(keyspace)?;
        for file in fs::read_dir(&folder).map_err(failed)? {
            let name = file.map_err(failed)?.file_name();
            unsettled.extend(name.to_str().and_then(Name::parse).zip(Some(Release::default())));
        }
        Ok(Self { folder, unsettled: unsettled.into() })
    }

    /// Writes an entry, and syncs it and its name unless told not to.
    pub fn write(&self, name: Name, bytes: &[u8], sync: bool, keep_cached: bool) -> Result<()> {
        self.unsettled.lock().entry(name).or_default();
        // An entry that comes again has the same bytes, and a synced stub may stand for them.
        let file = File::options().write(true).create(true).truncate(false).open(self.path(name));
        let file = file.map_err(failed)?;
        file.write_all_at(bytes, 0).map_err(failed)?;
        if sync {
            file.sync_data().and_then(|()| File::open(&self.folder)?.sync_all()).map_err(failed)?;
        }
        if sync && !keep_cached {
            uncache(&file);
        }
        Ok(())
    }

    /// Only for an entry that is still in the log.
    pub fn holds(&self, name: Name) -> bool {
        self.unsettled.lock().contains_key(&name)
    }

    pub fn read_all(&self, extent: &Extent) -> Result<Bytes> {
        self.read(extent, 0..extent.length)
    }

    /// Reads and checks the blocks that hold a range of an extent.
    pub fn read(&self, extent: &Extent, range: Range<usize>) -> Result<Bytes> {
        let first = range.start / BLOCK_BYTES;
        let checksums = extent.checksums.get(first..range.end.div_ceil(BLOCK_BYTES));
        let checksums = checksums.filter(|_| range.end <= extent.length).ok_or(Error::Corrupt)?;
        let start = first * BLOCK_BYTES;
        let mut blocks = vec![0; (checksums.len() * BLOCK_BYTES).min(extent.length - start)];
        File::open(self.path(extent.file))
            .and_then(|file| file.read_exact_at(&mut blocks, (extent.offset + start) as u64))
            .map_err(failed)?;
        if !blocks.chunks(BLOCK_BYTES).map(crc32_iscsi).eq(checksums.iter().copied()) {
            return Err(Error::Corrupt);
        }
        Ok(Bytes::from(blocks).slice(range.start - start..range.end - start))
    }

    /// Must come before the keyspace's key for the file is removed.
    pub fn release(&self, name: Name, release: Release) {
        self.unsettled.lock().insert(name, release);
    }

    /// Removes the files that the log has dropped, being trimmed through `trimmed`, and that the
    /// keyspace does not use. A release counts only once it `is_final`.
    pub fn sweep(
        &self,
        trimmed: u64,
        is_final: impl Fn(Release) -> bool,
        is_used: impl Fn(Name) -> Result<bool>,
    ) -> Result<()> {
        let last = Name { index: trimmed, term: u64::MAX };
        let due: Vec<_> = self.unsettled.lock().range(..=last).map(|(n, r)| (*n, *r)).collect();
        for (name, release) in due.into_iter().filter(|(_, release)| is_final(*release)) {
            let is_used = is_used(name)?;
            // One that was released since the list was made waits for a later sweep.
            let is_settled =
                self.unsettled.lock().extract_if(name..=name, |_, now| *now == release).count() > 0;
            if is_settled && !is_used {
                fs::remove_file(self.path(name)).ok(); // Or else the next start finds it.
            }
        }
        Ok(())
    }

    fn path(&self, name: Name) -> PathBuf {
        self.folder.join(format!("{}-{}", name.index, name.term))
    }
}

/// Judges the error as one from any other file of the keyspace.
fn failed(error: io::Error) -> Error {
    lsm_tree::Error::Io(error).into()
}
