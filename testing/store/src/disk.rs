//! A node's data folder: Raft logs in raft-engine, a keyspace for each replica, and the map.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lsm_tree::{Cache, DescriptorTable};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::ballast::Ballast;
use crate::error::is_disk_fault;
use crate::keyspace::Keyspace;
use crate::logs::Logs;
use crate::map::{Map, ShardId};
use crate::{Error, Result};

const KEYSPACES: &str = "data/objects/keyspaces";
const CACHE_BYTES: u64 = 48 << 20;
const OPEN_FILES: usize = 900;

/// Tells apart the successive copies of one shard on one node.
pub type Generation = u64;

pub struct Disk {
    pub folder: PathBuf,
    pub log: Logs,
    pub ballast: Ballast,
    /// Added to each sync of the log or of an entry's file, to play a slow disk.
    pub sync_delay: Duration,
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
        let log = Logs::open(&folder.join("data"))?;
        // A process may have been killed between making a log file and syncing its name.
        sync_folder(&folder.join("data/log"))?;
        folder.join(KEYSPACES).canonicalize()?.ancestors().take(5).try_for_each(sync_folder)?;
        Ok(Self {
            folder: folder.to_owned(),
            log,
            ballast: Ballast::new(folder),
            sync_delay: Duration::ZERO,
            keyspaces: Mutex::default(),
            cache: Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)),
            files: Arc::new(DescriptorTable::new(OPEN_FILES)),
        })
    }

    pub fn create_keyspace(&self, shard: ShardId, generation: Generation) -> Result<Arc<Keyspace>> {
        let path = path_of(&self.folder, shard, generation);
        let keyspace = Arc::new(Keyspace::open(&path, self.cache.clone(), self.files.clone())?);
        sync_folder(&self.folder.join(KEYSPACES))?;
        self.keyspaces.lock().insert((shard, generation), keyspace.clone());
        Ok(keyspace)
    }

    pub fn keyspace(&self, shard: ShardId, generation: Generation) -> Result<Arc<Keyspace>> {
        let open = self.keyspaces.lock().get(&(shard, generation)).cloned();
        match open {
            Some(keyspace) => Ok(keyspace),
            None if lists_files(&path_of(&self.folder, shard, generation)) => {
                self.create_keyspace(shard, generation)
            }
            None => Err(Error::Corrupt),
        }
    }

    /// Copies that are still arriving count too.
    pub fn keyspaces(&self) -> Vec<((ShardId, Generation), Arc<Keyspace>)> {
        self.keyspaces.lock().clone().into_iter().collect()
    }

    pub fn close_keyspace(&self, shard: ShardId, generation: Generation) -> Option<Arc<Keyspace>> {
        self.keyspaces.lock().remove(&(shard, generation))
    }

    pub fn drop_keyspace(&self, shard: ShardId, generation: Generation) {
        self.close_keyspace(shard, generation).inspect(|keyspace| keyspace.doom());
    }

    /// Drops what a crash left of half-received or replaced copies.
    pub fn keep_only(&self, used: &[(ShardId, Generation)]) -> Result<()> {
        for entry in fs::read_dir(self.folder.join(KEYSPACES))? {
            let path = entry?.path();
            if !used
                .iter()
                .any(|(shard, generation)| path_of(&self.folder, *shard, *generation) == path)
            {
                fs::remove_dir_all(path).ok();
            }
        }
        Ok(())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.keyspaces.lock().values().map(|keyspace| keyspace.unflushed_bytes()).sum()
    }

    /// The room that it takes to flush everything, and then to merge any one keyspace.
    pub fn spoken_for_bytes(&self) -> u64 {
        2 * self.unflushed_bytes() + self.largest_merge_bytes()
    }

    pub fn largest_merge_bytes(&self) -> u64 {
        let merges = self.keyspaces().into_iter().map(|(_, keyspace)| keyspace.merge_bytes());
        merges.max().unwrap_or(0)
    }

    pub fn save_map(&self, map: &Map) -> Result<()> {
        let json = serde_json::to_vec(map)?;
        let fields = json.strip_prefix(b"{").unwrap_or_default();
        replace_file(&self.folder.join("map.json"), &[head_of(fields).as_bytes(), fields].concat())
    }
}

fn path_of(folder: &Path, shard: ShardId, generation: Generation) -> PathBuf {
    folder.join(KEYSPACES).join(format!("{shard}-{generation:x}"))
}

/// Without its list the engine would start afresh, and then clear away the old files.
fn lists_files(keyspace: &Path) -> bool {
    keyspace.join("current").exists()
}

/// The copies of a shard that the folder holds, whether or not the log knows of them.
pub fn generations(folder: &Path, shard: ShardId) -> Result<Vec<Generation>> {
    let entries = fs::read_dir(folder.join(KEYSPACES))?.collect::<Result<Vec<_>, _>>()?;
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        Generation::from_str_radix(name.strip_prefix(&format!("{shard}-"))?, 16).ok()
    };
    Ok(entries.into_iter().filter_map(parse).collect())
}

/// Opens one of those by itself, in a folder that does not open as a whole.
pub fn keyspace_as_found(
    folder: &Path,
    shard: ShardId,
    generation: Generation,
) -> Result<Keyspace> {
    let path = Some(path_of(folder, shard, generation)).filter(|path| lists_files(path));
    let (cache, files) =
        (Cache::with_capacity_bytes(CACHE_BYTES), DescriptorTable::new(OPEN_FILES));
    Keyspace::open(&path.ok_or(Error::Corrupt)?, cache.into(), files.into())
}

/// The free and the total bytes of a folder's file system.
pub fn space(folder: &Path) -> Result<(u64, u64)> {
    let stat = rustix::fs::statvfs(folder).map_err(std::io::Error::from)?;
    Ok((stat.f_bavail * stat.f_frsize, stat.f_blocks * stat.f_frsize))
}

/// What comes before a map's other fields. One wrong digit in those would spread by gossip.
fn head_of(fields: &[u8]) -> String {
    format!(r#"{{"checksum":"{:016x}","#, xxh3_64(fields))
}

/// A map that is missing, garbled or unreadable is learned again from the other nodes.
pub fn load_map(folder: &Path) -> Result<Option<Map>> {
    match fs::read(folder.join("map.json")) {
        Ok(bytes) => {
            let parts = bytes.split_at_checked(head_of(&[]).len());
            let is_whole = parts.is_some_and(|(head, fields)| head == head_of(fields).as_bytes());
            Ok(serde_json::from_slice(&bytes).ok().filter(|_| is_whole))
        }
        Err(error) if error.kind() == ErrorKind::NotFound || is_disk_fault(&error) => Ok(None),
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

/// Frees the memory that holds what has been synced of a file. It is then used again while it is warm.
pub fn uncache(file: &File) {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
}

pub fn sync_folder(folder: &Path) -> Result<()> {
    Ok(File::open(folder)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{Founding, Members};

    #[test]
    fn no_flipped_bit_in_the_map_is_believed() {
        let folder = tempfile::tempdir().unwrap();
        let mut map = Map::new(Founding { nodes: 3, shards: 9 }, Default::default());
        map.learn(4, &Members { index: 70, voters: vec![2, 4, 6], learners: Vec::new() });
        Disk::open(folder.path()).unwrap().save_map(&map).unwrap();
        assert_eq!(load_map(folder.path()).unwrap(), Some(map));
        let path = folder.path().join("map.json");
        let mut bytes = fs::read(&path).unwrap();
        for at in 0..bytes.len() {
            bytes[at] ^= 1;
            fs::write(&path, &bytes).unwrap();
            assert_eq!(load_map(folder.path()).unwrap(), None, "byte {at}");
            bytes[at] ^= 1;
        }
    }
}
