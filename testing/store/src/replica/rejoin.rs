//! Starting a replica without trusting its disk.
//!
//! An old copy of a disk looks healthy, yet has forgotten votes and acknowledgements. So every
//! replica starts silent and asks the others where they stand. Whoever it voted for knows that
//! term, and whoever it acknowledged holds that entry. From then on it votes only in later terms,
//! and only for a log as good as the best it was told of.
//!
//! Those whom it asks may not be the shard's holders at all: the shard may have left them before
//! their disks were replaced. So voters that have no past to show also ask every other node.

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
    /// The last entry that it knows to be committed, whether or not it holds that.
    pub committed: u64,
    pub damaged: bool,
}

/// The most that a replica can have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    pub term: u64,
    pub last: Mark,
    pub committed: u64,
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
        committed: answers.values().map(|answer| answer.committed).max().unwrap_or_default(),
    })
}

/// Whether these voters might make a shard of their own, beside one that has moved on. One of them
/// that remembers is not enough, as its disk may be an old one.
fn may_have_moved(
    own: NodeId,
    last: Mark,
    members: &Members,
    answers: &BTreeMap<NodeId, Standing>,
) -> bool {
    let lasts = members.voters.iter().filter_map(|voter| Some(answers.get(voter)?.last));
    members.voters.contains(&own) && lasts.chain([last]).filter(Mark::has_past).count() < 2
}

/// Asks until the floor is known. Our own log ends at `last`, and `contact` is a node that wrote to
/// us about the shard.
pub async fn find_floor(
    node: Arc<Node>,
    shard: ShardId,
    last: Mark,
    contact: Option<NodeId>,
) -> Floor {
    let (mut pause, mut heard) = (Duration::from_millis(20), BTreeSet::from([node.id]));
    loop {
        let known = node.map().members(shard);
        let others = known.all().chain(contact).filter(|id| *id != node.id).collect();
        let answers = ask_all(&node, shard, others).await;
        let newest = node.map().members(shard);
        if let Some(floor) = floor(node.id, &newest, &answers) {
            if !may_have_moved(node.id, last, &newest, &answers) {
                return floor;
            }
            heard.extend(answers.keys());
            let everyone: BTreeSet<_> = node.map().addresses.keys().copied().collect();
            heard.extend(ask_all(&node, shard, &everyone - &heard).await.keys());
            if heard.is_superset(&everyone) && node.map().members(shard) == newest {
                return floor;
            }
        }
        sleep(pause).await;
        pause = (2 * pause).min(Duration::from_millis(200));
    }
}

/// Also learns where those who answer think that the shard is.
async fn ask_all(
    node: &Node,
    shard: ShardId,
    others: BTreeSet<NodeId>,
) -> BTreeMap<NodeId, Standing> {
    let answers = join_all(others.into_iter().map(|other| ask(node, shard, other))).await;
    let answers: BTreeMap<_, _> = answers.into_iter().flatten().collect();
    answers.values().for_each(|answer| node.learn(shard, &answer.members));
    answers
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
        let best = Floor { term: 7, last: Mark { term: 4, index: 80 }, committed: 0 };
        assert_eq!(floor(1, &members, &answers), Some(best));
    }

    #[test]
    fn two_voters_with_a_past_speak_for_the_rest_of_the_cluster() {
        let (members, empty, used) = (members(&[1, 2, 3], &[4]), at(1, 1, 1), at(2, 2, 9));
        let answers = BTreeMap::from([(2, used.clone()), (3, empty.clone()), (4, used.clone())]);
        assert!(may_have_moved(1, empty.last, &members, &answers));
        assert!(!may_have_moved(1, used.last, &members, &answers));
        assert!(!may_have_moved(5, empty.last, &members, &answers), "it founds nothing");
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
