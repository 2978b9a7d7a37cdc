//! A node's data folder: Raft logs in raft-engine, objects in fjall, and a copy of the map.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions,
};
use raft_engine::{Engine, ReadableSize};

use crate::map::{Map, ShardId};
use crate::{Error, Result};

/// For all of a node's shards together.
const MEMTABLE_BYTES: u64 = 16 << 20;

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
        let objects = Database::builder(data.join("objects"))
            .manual_journal_persist(true) // The Raft log is what makes a write durable.
            .journal_compression(CompressionType::None)
            .max_journaling_size(128 << 20)
            .cache_size(48 << 20)
            .worker_threads(2)
            .open()?;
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
        for entry in fs::read_dir(self.folder.join("data/objects"))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "jnl")
                && let Ok(journal) = File::open(path)
            {
                journal.sync_data()?;
            }
        }
        Ok(())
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
    use std::os::unix::fs::OpenOptionsExt;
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
