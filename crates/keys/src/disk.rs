//! Whole parts in temporary files, for a process that looks up thousands of keys a second.
//!
//! The files have no names, so nothing is left behind when the process dies.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_format::FileName;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::part::{Entry, Part, Span, blocks_by_fences};

/// A part that no lookup has used for this long is given up.
const IDLE: Duration = Duration::from_mins(10);
/// The longest gap between blocks that one read takes in, and about the longest read.
const READ_BYTES: (usize, usize) = (4 << 10, 1 << 20);

/// A copy of a part.
#[derive(Debug)]
pub struct Local {
    part: Part,
    file: Mutex<File>,
    fences: Vec<u64>,
}

impl Local {
    pub fn write(part: Part, bytes: &[u8], fences: Vec<u64>) -> io::Result<Self> {
        let mut file = tempfile::tempfile()?;
        file.write_all(bytes)?;
        Ok(Self { part, file: Mutex::new(file), fences })
    }

    fn bytes(&self) -> u64 {
        self.part.bytes(&self.part.all_blocks()).end
    }

    /// The entries of some ascending hashes. None if the disk has failed.
    pub fn find(&self, hashes: &[u128]) -> Option<Vec<Entry>> {
        let (mut file, mut bytes, mut found) = (self.file.lock(), Vec::new(), Vec::new());
        let blocks_of = |hash| blocks_by_fences(&self.fences, hash);
        for Span { blocks, hashes } in self.part.spans(hashes, blocks_of, READ_BYTES) {
            let range = self.part.bytes(&blocks);
            bytes.resize((range.end - range.start) as usize, 0);
            file.seek(SeekFrom::Start(range.start))
                .and_then(|_| file.read_exact(&mut bytes))
                .ok()?;
            let blocks = self.part.open(&blocks, &bytes).ok()?;
            found.extend(hashes.iter().flat_map(|hash| blocks.find(*hash)));
        }
        Some(found)
    }
}

/// How much room there is for temporary files.
pub fn free_bytes() -> u64 {
    let disk = rustix::fs::statvfs(tempfile::env::temp_dir());
    disk.map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// The copies that a process keeps. It keeps none until it is allowed some room.
#[derive(Debug, Default)]
pub struct Disk(Mutex<Kept>);

#[derive(Debug, Default)]
struct Kept {
    most_bytes: u64,
    /// Each with when it was last used.
    parts: BTreeMap<FileName, (Arc<Local>, Instant)>,
}

impl Disk {
    /// It never takes more than half of what is free now.
    pub fn allow(&self, bytes: u64) {
        self.0.lock().most_bytes = bytes.min(free_bytes() / 2);
    }

    /// A full disk takes no more, since lookups that cycle through too many parts would otherwise
    /// fetch each one whole every time.
    pub fn has_room(&self) -> bool {
        let mut kept = self.0.lock();
        kept.parts.retain(|_, (_, used)| used.elapsed() < IDLE);
        kept.parts.values().map(|(local, _)| local.bytes()).sum::<u64>() < kept.most_bytes
    }

    pub fn get(&self, name: FileName) -> Option<Arc<Local>> {
        let mut kept = self.0.lock();
        let (local, used) = kept.parts.get_mut(&name)?;
        *used = Instant::now();
        Some(local.clone())
    }

    pub fn holds(&self, name: FileName) -> bool {
        self.0.lock().parts.contains_key(&name)
    }

    /// Takes a copy. If none could be written, the room that is in use is all there will be.
    pub fn insert(&self, written: io::Result<Local>) {
        let mut kept = self.0.lock();
        match written {
            Ok(local) => {
                drop(kept.parts.insert(local.part.name, (Arc::new(local), Instant::now())))
            }
            Err(error) => {
                tracing::warn!(%error, "no more of the key index can be kept on disk");
                kept.most_bytes = kept.parts.values().map(|(local, _)| local.bytes()).sum();
            }
        }
    }

    pub fn remove(&self, name: FileName) {
        self.0.lock().parts.remove(&name);
    }
}
