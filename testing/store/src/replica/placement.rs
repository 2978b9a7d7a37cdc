//! Where replicas live. There is no master: each leader moves its own shard, one step at a time.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{Follower, Input, Report, hunger};
use crate::gossip;
use crate::map::{NodeId, REPLICAS, ShardId};
use crate::node::Node;

/// How long a node that could not take a replica is passed over.
const SHUN_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// As a learner, which gets a copy but no vote.
    Add(NodeId),
    Promote(NodeId),
    Remove(NodeId),
    HandOver(NodeId),
}

impl Follower {
    pub fn can_lead(&self) -> bool {
        let is_well = !self.fitness.unfit && !self.is_slow && !self.is_starved;
        self.caught_up && is_well && self.silence < Duration::from_millis(400)
    }
}

/// What a leader knows when it chooses.
struct Situation<'a> {
    own: NodeId,
    report: &'a Report,
    loads: &'a BTreeMap<NodeId, usize>,
    /// The least loaded node that could take a replica.
    spare: Option<NodeId>,
    preferred: Option<NodeId>,
    dead_after: Duration,
    /// The nodes whose disks have been slow for that long.
    slow: &'a [NodeId],
}

impl Situation<'_> {
    fn next_step(&self) -> Option<Step> {
        let Report { members, followers, fitness, .. } = self.report;
        let follower = |node: NodeId| followers.iter().find(|follower| follower.node == node);
        let is_lost = |node: NodeId| match follower(node) {
            _ if self.slow.contains(&node) => true,
            Some(follower) => follower.silence > self.dead_after || follower.fitness.disk_full,
            None => fitness.disk_full,
        };
        let load = |node: NodeId| self.loads.get(&node).copied().unwrap_or_default();
        let all_well = followers.iter().all(Follower::can_lead);
        if let Some(&learner) = members.learners.first() {
            let ready = follower(learner).is_some_and(Follower::can_lead);
            return if is_lost(learner) {
                Some(Step::Remove(learner))
            } else {
                ready.then_some(Step::Promote(learner))
            };
        }
        let is_ailing = |node| follower(node).is_some_and(|follower| !follower.can_lead());
        let rank = |node: &NodeId| (is_lost(*node), is_ailing(*node), load(*node), *node);
        let worst = members.voters.iter().copied().max_by_key(rank)?;
        if members.voters.len() > REPLICAS {
            let heir = followers.iter().find(|follower| follower.can_lead())?;
            return Some(if worst == self.own {
                Step::HandOver(heir.node)
            } else {
                Step::Remove(worst)
            });
        }
        let short = members.voters.len() < REPLICAS || is_lost(worst);
        if let Some(spare) =
            self.spare.filter(|spare| short || all_well && load(worst) > load(*spare) + 1)
        {
            return Some(Step::Add(spare));
        }
        follower(self.preferred?)
            .filter(|follower| follower.can_lead())
            .filter(|it| !hunger::is_hungrier(it.fitness.lost_percent, fitness.lost_percent))
            .map(|f| Step::HandOver(f.node))
    }
}

pub async fn run(node: Arc<Node>, dead_after: Duration) {
    let mut shunned: HashMap<NodeId, Instant> = HashMap::new();
    let mut slow_since: HashMap<NodeId, Instant> = HashMap::new();
    loop {
        sleep(Duration::from_millis(rand::random_range(500..1500))).await;
        shunned.retain(|_, since| since.elapsed() < SHUN_FOR);
        let mut reports = node.replicas.reports().await.unwrap_or_default();
        reports.retain(|report| report.leader == Some(node.id));
        reports.shuffle(&mut rand::rng());
        let followers = reports.iter().flat_map(|report| &report.followers);
        let since = |node| (node, slow_since.get(&node).copied().unwrap_or_else(Instant::now));
        slow_since = followers.filter(|it| it.is_slow).map(|it| since(it.node)).collect();
        let long_slow = slow_since.iter().filter(|(_, since)| since.elapsed() > dead_after);
        let slow = &Vec::from_iter(long_slow.map(|(node, _)| *node));
        let (founding, mut loads) = {
            let map = node.map();
            (map.founding, map.loads())
        };
        for report in &reports {
            let Report { shard, members, .. } = report;
            let free = |other: &NodeId| !members.contains(*other) && !shunned.contains_key(other);
            let spare = loads
                .keys()
                .copied()
                .filter(free)
                .min_by_key(|other| (loads[other], rand::random::<u8>()));
            let preferred = founding.preferred_leader(*shard, &members.voters);
            let situation = Situation {
                own: node.id,
                report,
                loads: &loads,
                spare,
                preferred,
                dead_after,
                slow,
            };
            let Some(step) = situation.next_step() else { continue };
            if let Step::Add(spare) = step {
                // The exchange also shows whether other leaders have just picked the same node.
                let room = gossip::exchange(&node, spare).await;
                if room.is_none_or(|room| room <= room_needed(&node, *shard)) {
                    tracing::info!(shard, spare, room, "a node cannot take a replica");
                    shunned.insert(spare, Instant::now());
                    continue;
                }
                let fresh = node.map().loads();
                if (Situation { loads: &fresh, ..situation }).next_step() != Some(step) {
                    continue;
                }
                *loads.entry(spare).or_default() += 1;
            }
            node.replicas.tell(*shard, Input::Steer { members_index: members.index, step });
        }
    }
}

/// A copy that filled its new disk would be given up or moved on, and then be made again.
pub(super) fn room_needed(node: &Node, shard: ShardId) -> u64 {
    node.replicas.view(shard).map_or(0, |view| {
        let objects = view.applied.stored_bytes.saturating_sub(view.applied.deleted_bytes);
        // Its keys take room, and as much again is kept for merging them.
        objects / 4 * 5 + 2 * view.keyspace().merge_bytes()
    })
}

#[cfg(test)]
#[path = "placement_tests.rs"]
mod tests;
