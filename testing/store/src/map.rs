//! What every node knows about the cluster, spread by gossip.
//!
//! The map only says where to ask. A stale map costs a redirect, never a wrong answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{cloud::Cloud, codec};

/// Nodes count from 1, because Raft keeps 0 for "nobody".
pub type NodeId = u64;
pub type ShardId = u64;

pub const REPLICAS: usize = 3;

/// The nodes that hold one shard, as of a committed log entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The entry that set this membership. The higher index is the newer.
    pub index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }
}

/// The shape that the cluster was founded with. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub nodes: u64,
    pub shards: u64,
}

impl Founding {
    pub fn shard_of(self, key: &str) -> ShardId {
        xxh3_64(key.as_bytes()) % self.shards
    }

    /// Neighbours on a ring, so that a node has four Raft peers however large the cluster is.
    pub fn members(self, shard: ShardId) -> Members {
        let copies = self.nodes.min(REPLICAS as u64);
        let mut voters: Vec<_> = (0..copies).map(|i| (shard + i) % self.nodes + 1).collect();
        voters.sort_unstable();
        Members { index: 1, voters, learners: Vec::new() }
    }

    /// Shards that share their voters prefer different ones, which spreads the leaders.
    pub fn preferred_leader(self, shard: ShardId, voters: &[NodeId]) -> Option<NodeId> {
        let turn = if self.nodes > REPLICAS as u64 { shard / self.nodes } else { shard };
        voters.get(turn as usize % voters.len().max(1)).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    pub founding: Founding,
    pub addresses: BTreeMap<NodeId, String>,
    /// Shards whose members are no longer the founding ones.
    moved: BTreeMap<ShardId, Members>,
    pub cloud: Cloud,
    /// Orders changes to `cloud`; the node breaks ties.
    pub cloud_version: (u64, NodeId),
}

impl Map {
    pub fn new(founding: Founding, cloud: Cloud) -> Self {
        let (addresses, moved) = Default::default();
        Self { founding, addresses, moved, cloud, cloud_version: (0, 0) }
    }

    pub fn members(&self, shard: ShardId) -> Members {
        self.moved.get(&shard).cloned().unwrap_or_else(|| self.founding.members(shard))
    }

    pub fn has_moves(&self) -> bool {
        !self.moved.is_empty()
    }

    pub fn shards_on(&self, node: NodeId) -> Vec<ShardId> {
        (0..self.founding.shards).filter(|shard| self.members(*shard).contains(node)).collect()
    }

    /// Keeps `members` if they are news.
    pub fn learn(&mut self, shard: ShardId, members: &Members) {
        if members.index > self.members(shard).index {
            self.moved.insert(shard, members.clone());
        }
    }

    pub fn merge(&mut self, other: Map) {
        for (node, address) in other.addresses {
            self.addresses.entry(node).or_insert(address);
        }
        for (shard, members) in &other.moved {
            self.learn(*shard, members);
        }
        if other.cloud_version > self.cloud_version {
            (self.cloud, self.cloud_version) = (other.cloud, other.cloud_version);
        }
    }

    /// Equal on two nodes when neither has anything to tell the other.
    pub fn digest(&self) -> u64 {
        let nodes: Vec<_> = self.addresses.keys().collect();
        xxh3_64(&codec::encode(&(nodes, &self.moved, self.cloud_version)))
    }

    /// How many replicas each node holds.
    pub fn loads(&self) -> BTreeMap<NodeId, usize> {
        let mut loads: BTreeMap<_, _> = self.addresses.keys().map(|node| (*node, 0)).collect();
        for shard in 0..self.founding.shards {
            for node in self.members(shard).all() {
                *loads.entry(node).or_default() += 1;
            }
        }
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The client in `crates/bucket` expects the same numbers.
    #[test]
    fn a_keys_first_leader_is_where_a_busy_client_looks() {
        let founding = Founding { nodes: 5, shards: 15 };
        let leaders = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|key| {
            let shard = founding.shard_of(&format!("corvid/{key}"));
            founding.preferred_leader(shard, &founding.members(shard).voters).unwrap()
        });
        assert_eq!(leaders, [5, 3, 3, 4, 3, 5, 5, 2]);
    }
}
