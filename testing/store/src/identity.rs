//! Which store a node belongs to. Two stores may share their addresses, secret and shape.
//!
//! Each founder draws a number, and of two nodes that meet, both take the lower. No shard starts
//! until its founders have heard from every node, so all have the same number by then. From then on
//! it is *settled*: other nodes take it over, and one that has settled on another is refused.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::replace_file;
use crate::error::is_disk_fault;
use crate::map::{Map, NodeId};
use crate::replica::remains;
use crate::witnesses::Witnesses;
use crate::{Result, founding};

const FILE: &str = "identity";
/// A node of another store counts as running for so long after its last call.
const RIVAL_LIFE: Duration = Duration::from_secs(30);
/// Stands for a caller of an earlier release, which does not say its number.
pub const UNNAMED: NodeId = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreId {
    pub number: u64,
    pub is_settled: bool,
}

impl StoreId {
    /// That of every store which was founded by a release that knows no identities.
    pub const EARLIER_RELEASE: Self = Self { number: 0, is_settled: true };
    /// It gives way to any other.
    const UNKNOWN: Self = Self { number: u64::MAX, is_settled: false };

    /// What two nodes agree on, unless they are of different stores.
    pub fn agree(self, other: Self) -> Option<Self> {
        let differ = self.is_settled && other.is_settled && self != other;
        (!differ).then(|| std::cmp::min_by_key(self, other, |it| (!it.is_settled, it.number)))
    }

    pub fn to_bytes(self) -> [u8; 9] {
        let mut bytes = [self.is_settled.into(); 9];
        bytes[1..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }

    pub fn from_bytes([is_settled, number @ ..]: [u8; 9]) -> Self {
        Self { number: u64::from_be_bytes(number), is_settled: is_settled != 0 }
    }

    fn save(self, path: &Path) -> Result<()> {
        let bytes = self.to_bytes();
        replace_file(path, &[&bytes[..], &xxh3_64(&bytes).to_be_bytes()].concat())
    }

    /// One that is garbled or unreadable is learned again from the other nodes.
    fn load(path: &Path) -> Result<Option<Self>> {
        match std::fs::read(path) {
            Ok(bytes) => Ok(Some(
                (bytes.split_first_chunk())
                    .filter(|(id, sum)| xxh3_64(*id).to_be_bytes() == **sum)
                    .map_or(Self::UNKNOWN, |(id, _)| Self::from_bytes(*id)),
            )),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) if is_disk_fault(&error) => Ok(Some(Self::UNKNOWN)),
            Err(error) => Err(error.into()),
        }
    }

    fn draw() -> Self {
        Self { number: rand::random_range(1..u64::MAX), is_settled: false }
    }

    /// For a folder that only an earlier release has used. It may never have been let into a store.
    fn infer(folder: &Path, map: &Map) -> Self {
        if map.has_moves() {
            return Self::EARLIER_RELEASE;
        }
        let held = remains::committed(folder, map.founding.shards);
        if held.iter().any(|mark| mark.has_past()) {
            Self::EARLIER_RELEASE
        } else if founding::is_due(folder) || held.iter().any(|mark| mark.index > 0) {
            Self::draw()
        } else {
            Self::UNKNOWN
        }
    }
}

/// A node's [`StoreId`].
pub struct Identity {
    path: PathBuf,
    id: watch::Sender<StoreId>,
    changing: Mutex<()>,
    /// When nodes of another store last called.
    rivals: Mutex<HashMap<NodeId, Instant>>,
    witnesses: Mutex<Witnesses>,
}

impl Identity {
    /// Must come before the node's first write to the folder.
    pub fn open(folder: &Path, own: NodeId, map: &Map) -> Result<Self> {
        let path = folder.join(FILE);
        let id = if !founding::is_used(folder) {
            let id = if founding::is_due(folder) { StoreId::draw() } else { StoreId::UNKNOWN };
            id.save(&path)?;
            id
        } else if let Some(id) = StoreId::load(&path)? {
            id
        } else {
            let id = StoreId::infer(folder, map);
            // A folder that cannot be read now may show its past at the next start.
            if id != StoreId::UNKNOWN {
                id.save(&path)?;
            }
            id
        };
        let (changing, rivals) = Default::default();
        let witnesses = Witnesses::new(own, map.founding.nodes).into();
        Ok(Self { path, id: watch::Sender::new(id), changing, rivals, witnesses })
    }

    pub fn get(&self) -> StoreId {
        *self.id.borrow()
    }

    /// Takes over another node's id, if that prevails. A settled one also needs [`Witnesses`].
    pub fn hear(&self, peer: NodeId, theirs: StoreId) -> Result<()> {
        let store = theirs.is_settled.then_some(theirs.number);
        self.change(|ours| {
            if ours.is_settled {
                return ours;
            }
            match self.witnesses.lock().hear(peer, store, Instant::now()) {
                Some(number) => StoreId { number, is_settled: true },
                None if store.is_some_and(|number| number != ours.number) => ours,
                None => ours.agree(theirs).unwrap_or(ours),
            }
        })
    }

    /// For when the node is about to hold something that only its own store may change.
    pub fn settle(&self) -> Result<()> {
        self.change(|ours| StoreId { is_settled: ours != StoreId::UNKNOWN, ..ours })
    }

    /// Syncs a file, once in a folder's life.
    fn change(&self, change: impl FnOnce(StoreId) -> StoreId) -> Result<()> {
        let _one_at_a_time = self.changing.lock();
        let (old, new) = (self.get(), change(self.get()));
        if new != old {
            if new.is_settled {
                new.save(&self.path)?;
            }
            self.id.send_replace(new);
        }
        Ok(())
    }

    /// Waits until the node has another number than this one.
    pub async fn departs_from(&self, agreed: StoreId) {
        self.id.subscribe().wait_for(|id| id.number != agreed.number).await.ok();
    }

    pub fn note_rival(&self, caller: NodeId) {
        self.rivals.lock().insert(caller, Instant::now());
    }

    /// Whether another store takes this address for its own, and has enough nodes running to serve.
    /// Its clients would then be given this store's answers. One stray disk is not enough.
    pub fn is_contested(&self) -> bool {
        self.rivals.lock().values().filter(|called| called.elapsed() < RIVAL_LIFE).count() > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Founding;

    fn open(folder: &tempfile::TempDir) -> Identity {
        let map = Map::new(Founding { nodes: 2, shards: 1 }, Default::default());
        Identity::open(folder.path(), 1, &map).unwrap()
    }

    fn founder() -> (tempfile::TempDir, Identity) {
        let folder = tempfile::tempdir().unwrap();
        founding::found(folder.path()).unwrap();
        let identity = open(&folder);
        std::fs::create_dir(folder.path().join("data")).unwrap();
        (folder, identity)
    }

    #[test]
    fn founders_agree_and_keep_to_what_they_have_settled_on() {
        let [(folder, a), (_b, b), (_c, c)] = [(); 3].map(|()| founder());
        a.hear(2, b.get()).unwrap();
        b.hear(2, a.get()).unwrap();
        assert_eq!(a.get(), b.get());
        [&a, &c].iter().for_each(|it| it.settle().unwrap());
        let settled = a.get();
        for other in [c.get(), StoreId::EARLIER_RELEASE] {
            assert_eq!(settled.agree(other), None);
            a.hear(2, other).unwrap();
        }
        assert_eq!(open(&folder).get(), settled);
    }

    #[test]
    fn a_garbled_identity_is_learned_again() {
        let (folder, identity) = founder();
        identity.settle().unwrap();
        let bytes = std::fs::read(&identity.path).unwrap();
        for at in 0..bytes.len() {
            let mut garbled = bytes.clone();
            garbled[at] ^= 1;
            std::fs::write(&identity.path, garbled).unwrap();
            let reopened = open(&folder);
            reopened.settle().unwrap();
            reopened.hear(2, identity.get()).unwrap();
            assert_eq!(reopened.get(), identity.get());
        }
    }
}
