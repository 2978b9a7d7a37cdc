//! The Raft logs of all a node's replicas, and proof of how far they reach.
//!
//! The engine takes any damage in its newest file for a write that a crash cut short, and cuts the
//! file there. So batches are numbered, and the number of the last that was synced is noted in a
//! file of its own. A log that ends before that is damaged, and is left as it is.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};
use raft_engine::{Config, Engine, LogBatch, ReadableSize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode, encode};
use crate::{Error, Result};

/// Where a batch keeps its number: in a group that is no shard.
const COUNTER: (u64, &[u8]) = (u64::MAX, b"batches");

pub struct Logs {
    engine: Engine,
    batches: Mutex<u64>,
    /// Never synced itself: after a loss of power it may be behind, but it is never ahead.
    note: File,
}

impl Logs {
    pub fn open(data: &Path) -> Result<Self> {
        forget_cached_pages(&data.join("log"))?;
        let found = batches_in(&as_found(data)?)?;
        let mut options = File::options();
        let note = options.read(true).write(true).create(true).open(data.join("synced"))?;
        if let Some(synced) = noted(&note).filter(|synced| *synced > found) {
            return Err(Error::ShortLog { found, synced });
        }
        Ok(Self { engine: Engine::open(config(data))?, batches: found.into(), note })
    }

    /// Whether nothing was ever written.
    pub fn is_new(&self) -> bool {
        *self.batches.lock() == 0
    }

    pub fn write(&self, batch: &mut LogBatch, sync: bool) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let mut batches = self.batches.lock();
        *batches += 1;
        batch.put(COUNTER.0, COUNTER.1.to_vec(), encode(&*batches))?;
        self.engine.write(batch, sync)?;
        if sync {
            let number = batches.to_le_bytes();
            let note = [number, xxh3_64(&number).to_le_bytes()].concat();
            self.note.write_all_at(&note, 0).map_err(raft_engine::Error::Io)?;
        }
        Ok(())
    }
}

impl std::ops::Deref for Logs {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

/// As much of the logs as can be read, with their files left as they are.
pub fn as_found(data: &Path) -> Result<Engine<impl FileSystem + use<>>> {
    Ok(Engine::open_with_file_system(config(data), Arc::new(Uncut))?)
}

fn config(data: &Path) -> Config {
    Config {
        dir: data.join("log").to_string_lossy().into_owned(),
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize::mb(16),
        purge_threshold: ReadableSize::mb(32),
        enable_log_recycle: false,
        ..Default::default()
    }
}

fn batches_in<F: FileSystem>(engine: &Engine<F>) -> Result<u64> {
    engine.get(COUNTER.0, COUNTER.1).map_or(Ok(0), |bytes| decode(&bytes))
}

/// A note that is garbled proves nothing.
fn noted(note: &File) -> Option<u64> {
    let (mut number, mut checksum) = ([0; 8], [0; 8]);
    note.read_exact_at(&mut number, 0).and_then(|()| note.read_exact_at(&mut checksum, 8)).ok()?;
    (xxh3_64(&number).to_le_bytes() == checksum).then(|| u64::from_le_bytes(number))
}

/// After a sync has failed, Linux goes on showing the pages that it could not write, and later
/// syncs succeed. What is replayed must be what the disk holds.
fn forget_cached_pages(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let file = File::open(entry?.path())?;
        file.sync_data().map_err(raft_engine::Error::Io)?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).ok();
    }
    Ok(())
}

/// Files that the engine cannot cut, for a trial of what it would make of them.
struct Uncut;
struct UncutFile(Arc<<DefaultFileSystem as FileSystem>::Handle>);

impl Handle for UncutFile {
    fn truncate(&self, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        self.0.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl FileSystem for Uncut {
    type Handle = UncutFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<UncutFile> {
        DefaultFileSystem.create(path).map(|file| UncutFile(file.into()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<UncutFile> {
        DefaultFileSystem.open(path, permission).map(|file| UncutFile(file.into()))
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> io::Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn new_reader(&self, file: Arc<UncutFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.0.clone())
    }

    fn new_writer(&self, file: Arc<UncutFile>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    fn write(logs: &Logs, value: u8, sync: bool) {
        let mut batch = LogBatch::default();
        batch.put(0, b"key".to_vec(), vec![value]).unwrap();
        logs.write(&mut batch, sync).unwrap();
    }

    fn file_in(data: &Path) -> PathBuf {
        data.join("log/0000000000000001.raftlog")
    }

    #[test]
    fn no_flipped_bit_or_cut_loses_a_synced_batch_in_silence() {
        let data = tempfile::tempdir().unwrap();
        let logs = Logs::open(data.path()).unwrap();
        (1..=3).for_each(|value| write(&logs, value, true));
        drop(logs);
        let whole = fs::read(file_in(data.path())).unwrap();
        for at in (0..whole.len()).step_by(13) {
            let mut flipped = whole.clone();
            flipped[at] ^= 4;
            for damaged in [&flipped[..], &whole[..at.max(100)]] {
                fs::write(file_in(data.path()), damaged).unwrap();
                match Logs::open(data.path()) {
                    Ok(logs) => assert_eq!(logs.get(0, b"key"), Some(vec![3]), "byte {at}"),
                    Err(error) => assert!(error.is_corruption(), "byte {at}: {error}"),
                }
                assert_eq!(fs::read(file_in(data.path())).unwrap(), damaged, "byte {at}");
            }
        }
    }

    #[test]
    fn a_batch_that_was_never_synced_may_be_torn() {
        let data = tempfile::tempdir().unwrap();
        let logs = Logs::open(data.path()).unwrap();
        write(&logs, 1, true);
        write(&logs, 2, false);
        drop(logs);
        let whole = fs::read(file_in(data.path())).unwrap();
        fs::write(file_in(data.path()), &whole[..whole.len() - 5]).unwrap();
        assert_eq!(Logs::open(data.path()).unwrap().get(0, b"key"), Some(vec![1]));
    }
}
