//! A node's data folder: Raft logs in raft-engine, a keyspace for each replica, and the map.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::{Cache, DescriptorTable};
use parking_lot::Mutex;
use raft_engine::{Engine, ReadableSize};

use crate::keyspace::Keyspace;
use crate::map::{Map, ShardId};
use crate::{Error, Result};

const KEYSPACES: &str = "data/objects/keyspaces";
const CACHE_BYTES: u64 = 48 << 20;
const OPEN_FILES: usize = 900;

/// Tells apart the successive copies of one shard on one node.
pub type Generation = u64;

pub struct Disk {
    pub folder: PathBuf,
    pub log: Engine,
    keyspaces: Mutex<HashMap<(ShardId, Generation), Arc<Keyspace>>>,
    cache: Arc<Cache>,
    files: Arc<DescriptorTable>,
}

impl Disk {
    pub fn open(folder: &Path) -> Result<Self> {
        if folder.join("data/objects/version").exists() {
            return Err(Error::Flags(
                "the data folder is in an earlier format; start on a new one",
            ));
        }
        fs::create_dir_all(folder.join(KEYSPACES))?;
        let log = Engine::open(raft_engine::Config {
            dir: folder.join("data/log").to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(16),
            purge_threshold: ReadableSize::mb(32),
            enable_log_recycle: false,
            ..Default::default()
        })?;
        folder.join(KEYSPACES).canonicalize()?.ancestors().take(5).try_for_each(sync_folder)?;
        Ok(Self {
            folder: folder.to_owned(),
            log,
            keyspaces: Mutex::default(),
            cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)),
            files: Arc::new(DescriptorTable::new(OPEN_FILES)),
        })
    }

    pub fn create_keyspace(&self, shard: ShardId, generation: Generation) -> Result<Arc<Keyspace>> {
        let path = self.path_of(shard, generation);
        let keyspace = Arc::new(Keyspace::open(&path, self.cache.clone(), self.files.clone())?);
        sync_folder(&self.folder.join(KEYSPACES))?;
        self.keyspaces.lock().insert((shard, generation), keyspace.clone());
        Ok(keyspace)
    }

    pub fn keyspace(&self, shard: ShardId, generation: Generation) -> Result<Arc<Keyspace>> {
        let open = self.keyspaces.lock().get(&(shard, generation)).cloned();
        match open {
            Some(keyspace) => Ok(keyspace),
            None if self.path_of(shard, generation).exists() => {
                self.create_keyspace(shard, generation)
            }
            None => Err(Error::Corrupt),
        }
    }

    /// Copies that are still arriving count too.
    pub fn keyspaces(&self) -> Vec<((ShardId, Generation), Arc<Keyspace>)> {
        self.keyspaces.lock().clone().into_iter().collect()
    }

    pub fn drop_keyspace(&self, shard: ShardId, generation: Generation) {
        let keyspace = self.keyspaces.lock().remove(&(shard, generation));
        keyspace.inspect(|keyspace| keyspace.doom());
    }

    /// Drops what a crash left of half-received or replaced copies.
    pub fn keep_only(&self, used: &[(ShardId, Generation)]) -> Result<()> {
        for entry in fs::read_dir(self.folder.join(KEYSPACES))? {
            let path = entry?.path();
            if !used.iter().any(|(shard, generation)| self.path_of(*shard, *generation) == path) {
                fs::remove_dir_all(path).ok();
            }
        }
        Ok(())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.keyspaces.lock().values().map(|keyspace| keyspace.unflushed_bytes()).sum()
    }

    pub fn save_map(&self, map: &Map) -> Result<()> {
        replace_file(&self.folder.join("map.json"), &serde_json::to_vec(map)?)
    }

    fn path_of(&self, shard: ShardId, generation: Generation) -> PathBuf {
        self.folder.join(KEYSPACES).join(format!("{shard}-{generation:x}"))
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
