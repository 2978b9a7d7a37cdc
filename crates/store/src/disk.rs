//! A node's data folder: Raft logs in raft-engine, objects in fjall, and a copy of the map.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions,
};
use raft_engine::{Engine, ReadableSize};

use crate::map::{Map, ShardId};
use crate::{Error, Result};

/// For all of a node's shards together.
const MEMTABLE_BYTES: u64 = 16 << 20;

const HOLED: &str = "holed";

/// Tells apart the successive copies of one shard on one node.
pub type Generation = u64;

pub struct Disk {
    pub folder: PathBuf,
    pub log: Engine,
    pub objects: Database,
}

impl Disk {
    pub fn open(folder: &Path) -> Result<Self> {
        let data = folder.join("data");
        fs::create_dir_all(&data)?;
        let mut sealed = journals(folder);
        sealed.pop();
        let written = sealed.iter().map(written_length).collect::<Result<Vec<_>>>()?;
        let objects = Database::builder(data.join("objects"))
            .manual_journal_persist(true) // The Raft log is what makes a write durable.
            .journal_compression(CompressionType::None)
            .max_journaling_size(128 << 20)
            .cache_size(48 << 20)
            .worker_threads(4) // The first spins while a compaction is queued and the rest are busy.
            .open()?;
        // The engine cuts a journal off at the first record that does not parse. That is right
        // for the last journal, but in an earlier one it leaves a hole that nothing else shows.
        for (journal, written) in sealed.iter().zip(written) {
            if journal.metadata()?.len() < written {
                replace_file(&data.join(HOLED), b"")?;
            }
        }
        if data.join(HOLED).exists() {
            return Err(Error::Corrupt);
        }
        let log = Engine::open(raft_engine::Config {
            dir: data.join("log").to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(16),
            purge_threshold: ReadableSize::mb(32),
            enable_log_recycle: false,
            ..Default::default()
        })?;
        data.canonicalize()?.ancestors().take(3).try_for_each(sync_folder)?;
        Ok(Self { folder: folder.to_owned(), log, objects })
    }

    pub fn create_keyspace(&self, shard: ShardId, generation: Generation) -> Result<Keyspace> {
        let options = || {
            let blobs = KvSeparationOptions::default()
                .compression(CompressionType::None)
                .separation_threshold(512)
                .age_cutoff(1.0);
            KeyspaceCreateOptions::default()
                .manual_journal_persist(true)
                .max_memtable_size(2 * MEMTABLE_BYTES)
                .with_kv_separation(Some(blobs))
        };
        Ok(self.objects.keyspace(&keyspace_name(shard, generation), options)?)
    }

    pub fn keyspace(&self, shard: ShardId, generation: Generation) -> Result<Keyspace> {
        if !self.objects.keyspace_exists(&keyspace_name(shard, generation)) {
            return Err(Error::Corrupt);
        }
        self.create_keyspace(shard, generation)
    }

    pub fn drop_keyspace(&self, shard: ShardId, generation: Generation) -> Result<()> {
        match self.keyspace(shard, generation) {
            Ok(keyspace) => Ok(self.objects.delete_keyspace(keyspace)?),
            Err(_) => Ok(()),
        }
    }

    /// Drops what a crash left of half-received or replaced copies.
    pub fn keep_only(&self, used: &[(ShardId, Generation)]) -> Result<()> {
        for name in self.objects.list_keyspace_names() {
            if !used.iter().any(|(shard, generation)| keyspace_name(*shard, *generation) == *name) {
                self.objects.delete_keyspace(self.objects.keyspace(&name, Default::default)?)?;
            }
        }
        Ok(())
    }

    pub fn sync_objects(&self) -> Result<()> {
        self.drain_journal()?;
        Ok(self.objects.persist(fjall::PersistMode::SyncAll)?)
    }

    /// The engine holds up all writes while it syncs its journal, which it does for every flush.
    /// Syncing the file from outside first leaves it next to nothing to wait for.
    fn drain_journal(&self) -> Result<()> {
        Ok(journals(&self.folder).last().map_or(Ok(()), File::sync_data)?)
    }

    /// Flushes the fullest memtable if it is due, and says whether it was. Left to the engine,
    /// evenly loaded shards would all flush at once.
    pub fn flush_fullest(&self, keyspaces: Vec<Keyspace>) -> Result<bool> {
        let size = |keyspace: &Keyspace| keyspace.tree.active_memtable().size();
        let due = keyspaces.iter().map(size).sum::<u64>() > MEMTABLE_BYTES;
        let Some(fullest) = keyspaces.into_iter().max_by_key(size).filter(|_| due) else {
            return Ok(false);
        };
        self.drain_journal()?;
        Ok(fullest.rotate_memtable()?)
    }

    /// Flushes a memtable, which is also the only time that the engine looks for files to delete.
    pub fn flush(&self, keyspace: &Keyspace) -> Result<()> {
        keyspace.insert("~", "")?; // An empty one would not be flushed.
        self.drain_journal()?;
        Ok(keyspace.rotate_memtable_and_wait()?)
    }

    pub fn save_map(&self, map: &Map) -> Result<()> {
        replace_file(&self.folder.join("map.json"), &serde_json::to_vec(map)?)
    }
}

/// The engine's journals, oldest first.
fn journals(folder: &Path) -> Vec<File> {
    let numbered = |entry: fs::DirEntry| {
        let number: u64 = entry.file_name().to_str()?.strip_suffix(".jnl")?.parse().ok()?;
        Some((number, File::open(entry.path()).ok()?))
    };
    let entries = fs::read_dir(folder.join("data/objects")).into_iter().flatten().flatten();
    entries.filter_map(numbered).collect::<BTreeMap<_, _>>().into_values().collect()
}

/// A file's length without the zeros that were allocated ahead.
fn written_length(file: &File) -> Result<u64> {
    let (mut end, mut block) = (file.metadata()?.len(), vec![0; 1 << 16]);
    while end > 0 {
        let start = end.saturating_sub(block.len() as u64);
        let block = &mut block[..(end - start) as usize];
        file.read_exact_at(block, start)?;
        if let Some(last) = block.iter().rposition(|byte| *byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

/// The free and the total bytes of a folder's file system.
pub fn space(folder: &Path) -> Result<(u64, u64)> {
    let stat = rustix::fs::statvfs(folder).map_err(std::io::Error::from)?;
    Ok((stat.f_bavail * stat.f_frsize, stat.f_blocks * stat.f_frsize))
}

/// A map that is missing or garbled is learned again from the other nodes.
pub fn load_map(folder: &Path) -> Result<Option<Map>> {
    match fs::read(folder.join("map.json")) {
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Moves the logs and objects into `damaged/`, replacing what was set aside before.
pub fn set_aside(folder: &Path) -> Result<()> {
    let damaged = folder.join("damaged");
    fs::remove_dir_all(&damaged).ok();
    fs::rename(folder.join("data"), damaged)?;
    sync_folder(folder)
}

/// Writes a file that only its owner may read, all or nothing.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_extension("draft");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), sync_folder)
}

fn sync_folder(folder: &Path) -> Result<()> {
    Ok(File::open(folder)?.sync_all()?)
}

fn keyspace_name(shard: ShardId, generation: Generation) -> String {
    format!("{shard}-{generation:x}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_with_two_journals() -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path()).unwrap();
        let (quiet, busy) =
            (disk.create_keyspace(0, 0).unwrap(), disk.create_keyspace(1, 0).unwrap());
        quiet.insert("never flushed", "").unwrap();
        while journals(folder.path()).len() < 2 {
            busy.insert("filler", vec![1; 16 << 20]).unwrap();
            disk.flush(&busy).unwrap();
        }
        folder
    }

    #[test]
    fn a_hole_in_an_earlier_journal_is_noticed() {
        Disk::open(folder_with_two_journals().path()).unwrap();
        let folder = folder_with_two_journals();
        let first = File::options().write(true).open(folder.path().join("data/objects/0.jnl"));
        first.unwrap().write_all_at(&[0xff], 0).unwrap();
        for _attempt in 0..2 {
            assert!(matches!(Disk::open(folder.path()), Err(Error::Corrupt)));
        }
    }
}
