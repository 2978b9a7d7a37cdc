//! Starting a replica without trusting its disk.
//!
//! An old copy of a disk looks healthy, yet has forgotten votes and acknowledgements. So every
//! replica starts silent and asks the others where they stand. Whoever it voted for knows that
//! term, and whoever it acknowledged holds that entry. From then on it votes only in later terms,
//! and only for a log as good as the best it was told of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::log::Mark;
use crate::map::{Members, NodeId, ShardId};
use crate::node::Node;
use crate::peer::{Request, Response};

/// What a node knows of a shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub term: u64,
    pub last: Mark,
    pub members: Members,
    /// Its log holds a change of members that it has not applied.
    pub changing: bool,
}

/// The most that a replica can have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    pub term: u64,
    pub last: Mark,
}

/// The floor, once the answers are enough to bound it.
fn floor(own: NodeId, members: &Members, answers: &BTreeMap<NodeId, Standing>) -> Option<Floor> {
    let changing = answers.values().any(|answer| answer.changing);
    let heard = |node: &NodeId| *node == own || answers.contains_key(node);
    let enough = if changing {
        // A learner may be a voter by now, this replica included.
        members.all().all(|node| heard(&node))
    } else if members.voters.contains(&own) {
        members.voters.iter().all(heard)
    } else {
        // Had it been made a voter, some node in every majority would know.
        2 * members.voters.iter().filter(|node| heard(node)).count() > members.voters.len()
    };
    enough.then(|| Floor {
        term: answers.values().map(|answer| answer.term).max().unwrap_or_default(),
        last: answers.values().map(|answer| answer.last).max().unwrap_or_default(),
    })
}

/// Asks until the floor is known. `contact` is a node that wrote to us about the shard.
pub async fn find_floor(node: Arc<Node>, shard: ShardId, contact: Option<NodeId>) -> Floor {
    let mut pause = Duration::from_millis(20);
    loop {
        let known = node.map().members(shard);
        let others: BTreeSet<_> = known.all().chain(contact).filter(|id| *id != node.id).collect();
        let answers = join_all(others.into_iter().map(|other| ask(&node, shard, other))).await;
        let answers: BTreeMap<_, _> = answers.into_iter().flatten().collect();
        answers.values().for_each(|answer| node.learn(shard, &answer.members));
        let newest = node.map().members(shard);
        if let Some(floor) = floor(node.id, &newest, &answers) {
            return floor;
        }
        sleep(pause).await;
        pause = (2 * pause).min(Duration::from_millis(200));
    }
}

async fn ask(node: &Node, shard: ShardId, other: NodeId) -> Option<(NodeId, Standing)> {
    let call = node.peers.call(other, Request::Standing { shard, asker: node.id });
    match timeout(Duration::from_secs(2), call).await {
        Ok(Some(Response::Standing(standing))) => Some((other, standing)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(voters: &[NodeId], learners: &[NodeId]) -> Members {
        Members { index: 5, voters: voters.to_vec(), learners: learners.to_vec() }
    }

    fn at(term: u64, last_term: u64, index: u64) -> Standing {
        Standing { term, last: Mark { term: last_term, index }, ..Standing::default() }
    }

    #[test]
    fn a_voter_needs_every_other_voter() {
        let members = members(&[1, 2, 3], &[4]);
        let mut answers = BTreeMap::from([(2, at(7, 3, 90))]);
        assert_eq!(floor(1, &members, &answers), None);
        answers.insert(3, at(5, 4, 80));
        let best = Floor { term: 7, last: Mark { term: 4, index: 80 } };
        assert_eq!(floor(1, &members, &answers), Some(best));
    }

    #[test]
    fn a_learner_needs_a_majority_unless_members_are_changing() {
        let members = members(&[1, 2, 3], &[4]);
        let mut answers = BTreeMap::from([(1, at(2, 2, 9))]);
        assert_eq!(floor(4, &members, &answers), None);
        answers.insert(2, at(2, 2, 9));
        assert!(floor(4, &members, &answers).is_some());
        answers.insert(2, Standing { changing: true, ..at(2, 2, 10) });
        assert_eq!(floor(4, &members, &answers), None);
    }
}
