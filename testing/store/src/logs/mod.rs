//! The Raft logs of all a node's replicas, and proof of how far they reach.
//!
//! The engine takes any damage in its newest files for a write that a crash cut short, and cuts the
//! file there. So batches are numbered, and the last that was synced is noted in a file of its own.
//! A log that falls short of the note is damaged, and is left as it is. Without a note that can be
//! read, so is one that the engine would cut.

mod files;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::{Config, Engine, LogBatch, ReadableSize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::files::Files;
use crate::codec::{decode, encode};
use crate::disk::uncache;
use crate::{Error, Result};

/// Where a batch keeps its number: in a group that is no shard.
const COUNTER: (u64, &[u8]) = (u64::MAX, b"batches");

pub struct Logs {
    engine: Engine<Files>,
    files: Arc<Files>,
    batches: Mutex<u64>,
    /// Synced only at a start: after a loss of power it may be behind, but it is never ahead.
    note: File,
}

impl Logs {
    pub fn open(data: &Path) -> Result<Self> {
        forget_cached_pages(&data.join("log"))?;
        let trial = Files::trial();
        let found = Note::of(&open_engine(data, trial.clone())?)?;
        let mut options = File::options();
        let note = options.read(true).write(true).create(true).open(data.join("synced"))?;
        match Note::read(&note) {
            Some(noted) if noted.batches > found.batches => {
                return Err(Error::ShortLog { found: found.batches, synced: noted.batches });
            }
            Some(noted) if noted.batches == found.batches && noted.digest != found.digest => {
                return Err(Error::Corrupt);
            }
            None if trial.would_lose_bytes() => return Err(Error::Corrupt),
            _ => {}
        }
        let files = trial.in_earnest();
        let engine = open_engine(data, files.clone())?;
        let found = Note::of(&engine)?;
        // From here on no crash leaves the note unreadable.
        found.write(&note).and_then(|()| note.sync_all()).map_err(raft_engine::Error::Io)?;
        Ok(Self { engine, files, batches: found.batches.into(), note })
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
        let bytes = self.engine.write(batch, sync)?;
        if sync {
            Note::of(&self.engine)?.write(&self.note).map_err(raft_engine::Error::Io)?;
            self.files.note_synced(bytes);
        }
        Ok(())
    }
}

impl std::ops::Deref for Logs {
    type Target = Engine<Files>;

    fn deref(&self) -> &Engine<Files> {
        &self.engine
    }
}

/// As much of the logs as can be read, with their files left as they are.
pub fn as_found(data: &Path) -> Result<Engine<Files>> {
    open_engine(data, Files::trial())
}

fn open_engine(data: &Path, files: Arc<Files>) -> Result<Engine<Files>> {
    let config = Config {
        dir: data.join("log").to_string_lossy().into_owned(),
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize::mb(16),
        purge_threshold: ReadableSize::mb(32),
        enable_log_recycle: false,
        ..Default::default()
    };
    Ok(Engine::open_with_file_system(config, files)?)
}

struct Note {
    batches: u64,
    /// Of every shard's record. The engine moves old ones to files that no batch's number covers.
    digest: u64,
}

impl Note {
    fn of(engine: &Engine<Files>) -> Result<Self> {
        let batches = engine.get(COUNTER.0, COUNTER.1).map_or(Ok(0), |bytes| decode(&bytes))?;
        let mut digest = 0;
        for group in engine.raft_groups() {
            engine.scan_raw_messages(group, None, None, false, |_, value| {
                digest ^= xxh3_64_with_seed(value, group);
                true
            })?;
        }
        Ok(Self { batches, digest })
    }

    fn read(file: &File) -> Option<Self> {
        let mut words = [[0; 8]; 3];
        file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [batches, digest, checksum] = words.map(u64::from_le_bytes);
        (xxh3_64(words[..2].as_flattened()) == checksum).then_some(Self { batches, digest })
    }

    fn write(&self, file: &File) -> io::Result<()> {
        let words = [self.batches, self.digest].map(u64::to_le_bytes).concat();
        file.write_all_at(&[&words[..], &xxh3_64(&words).to_le_bytes()].concat(), 0)
    }
}

/// After a sync has failed, Linux goes on showing the pages that it could not write, and later
/// syncs succeed. What is replayed must be what the disk holds.
fn forget_cached_pages(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let file = File::open(entry?.path())?;
        file.sync_data().map_err(raft_engine::Error::Io)?;
        uncache(&file);
    }
    Ok(())
}
