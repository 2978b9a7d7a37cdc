//! One replica's part in its Raft group.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::eraftpb::{ConfChange, ConfChangeType, EntryType, Message, MessageType};
use raft::{GetEntriesContext, RawNode, SnapshotStatus, StateRole};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::damage::Damage;
use super::driver::Outbox;
use super::log::{Log, Mark, snapshot_of};
use super::placement::Step;
use super::reads::Reads;
use super::rejoin::{Floor, Standing, find_floor};
use super::{Fitness, Follower, Input, Refusal, Reply, Report, hunger, pace};
use crate::disk::Generation;
use crate::map::{NodeId, ShardId};
use crate::node::Node;
use crate::shard::{CHUNK_BYTES, Machine, Novelty, Outcome};
use crate::{Result, sabotage};

pub const TICK: Duration = Duration::from_millis(50);
const HEARTBEAT_TICKS: usize = 3;
/// Two elections in a row must fit in the two seconds that a failover may take.
const ELECTION_TICKS: std::ops::Range<usize> = 10..16;
/// A follower that is silent for longer no longer holds back log compaction.
const KEEP_LOG_FOR: Duration = Duration::from_secs(20);

pub struct Member {
    pub(super) node: Arc<Node>,
    pub(super) shard: ShardId,
    /// Tells this replica's sync receipts from those of one that it replaced.
    pub(super) life: u64,
    pub(super) raft: RawNode<Log>,
    /// Unknown until the others have answered, and until then the replica is silent.
    pub(super) floor: Option<Floor>,
    asking: Option<(AbortOnDropHandle<()>, oneshot::Receiver<Floor>)>,
    pub(super) damage: Option<Damage>,
    pub(super) heard: HashMap<NodeId, (Instant, Fitness)>,
    /// When it started, or last changed role or members.
    pub(super) since: Instant,
    /// The last term that was seen to have a leader.
    led_term: u64,
    /// Replies owed, by log index. Dropped when the term or the role changes.
    pub(super) proposals: BTreeMap<u64, Reply<Outcome>>,
    pub(super) reads: Reads,
    pub(super) incoming: Option<(Box<Machine>, Generation)>,
    pub(super) copies: HashMap<NodeId, AbortOnDropHandle<()>>,
    /// Readies that wait for the syncer, and the last ready of all.
    pub(super) unsynced: usize,
    pub(super) last_ready: u64,
}

impl Member {
    pub fn new(
        node: Arc<Node>,
        shard: ShardId,
        log: Log,
        applied: u64,
        contact: Option<NodeId>,
    ) -> Result<Self> {
        let config = raft::Config {
            id: node.id,
            applied,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS.start,
            min_election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            max_size_per_msg: CHUNK_BYTES,
            max_inflight_msgs: 256,
            max_uncommitted_size: 32 * CHUNK_BYTES,
            max_committed_size_per_ready: 4 * CHUNK_BYTES,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        node.learn(shard, &log.members);
        let raft = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))?;
        let mut member = Self {
            node,
            shard,
            life: rand::random(),
            led_term: raft.raft.term,
            raft,
            floor: sabotage::is_on(sabotage::NO_CATCH_UP).then(Floor::default),
            asking: None,
            damage: None,
            heard: HashMap::new(),
            since: Instant::now(),
            proposals: BTreeMap::new(),
            reads: Default::default(),
            incoming: None,
            copies: HashMap::new(),
            unsynced: 0,
            last_ready: 0,
        };
        if member.floor.is_none() {
            member.ask_for_floor(contact);
        }
        Ok(member)
    }

    pub fn tick(&mut self, ticks: u64) {
        if let Some(floor) = self.asking.as_mut().and_then(|(_, floor)| floor.try_recv().ok()) {
            self.asking = None;
            self.set_floor(floor);
        }
        if self.floor.is_none() {
            return;
        }
        let raft = &self.raft.raft;
        if raft.leader_id != raft::INVALID_ID {
            self.led_term = raft.term;
        }
        // Votes must be synced. If elections keep failing, the disks may need longer ones.
        let is_due = ticks.is_multiple_of(raft.term.saturating_sub(self.led_term).clamp(1, 6));
        if !self.may_stand() {
            self.only_follow();
        } else if is_due {
            self.raft.tick();
        }
        if ticks.is_multiple_of(10) {
            self.mend();
        } else if self.leads() && self.is_starved(self.fitness()) {
            self.find_heir(); // Its ticks are few.
        }
    }

    /// Not while it may lack what it acknowledged, nor among voters that the shard has long left.
    fn may_stand(&self) -> bool {
        !self.is_behind() && !self.is_among_leavers()
    }

    /// Empty replicas could elect one whose log is old. But of two voters each has every committed
    /// entry, and neither can be elected without the other.
    fn may_vote(&self) -> bool {
        self.raft.store().record.generation.is_some()
            || self.node.accepts_loss
            || self.node.map().members(self.shard).voters.len() == 2
    }

    fn is_among_leavers(&self) -> bool {
        let newest = self.node.map().members(self.shard);
        self.raft.store().members.voters.iter().filter(|node| !newest.contains(**node)).count() >= 2
    }

    /// Such a replica may belong to a second store, whose entries would pass for the real ones.
    fn has_only_known_founders(&self) -> bool {
        self.raft.store().members.index == 1 && self.last().has_past()
    }

    /// Whether the shard's voters changed with no word of it in this log. Then the log is either
    /// a second store's, or ends before a change that was committed without it, and is not needed.
    /// It says nothing how many founders are members now, as the shard may have come back to them.
    pub fn is_stranded(&self) -> Result<bool> {
        Ok(self.has_only_known_founders()
            && self.node.map().members(self.shard).voters != self.raft.store().members.voters
            && !self.standing()?.changing)
    }

    /// Whether to listen to a node. Any but a voter may be a second store's leader. A new voter
    /// waits for gossip to tell of it, and so to tell whether this replica is stranded.
    pub fn heeds(&self, sender: NodeId) -> bool {
        self.leads()
            || self.is_voter(sender)
            || self.node.map().members(self.shard).voters.contains(&sender)
    }

    /// A tick that starts no election. Holding back the requests for votes would not do: a late
    /// grant counts like any other, and a lone voter asks nobody.
    fn only_follow(&mut self) {
        let raft = &mut self.raft.raft;
        raft.election_elapsed += 1;
        if raft.state != StateRole::Follower || raft.election_elapsed >= ELECTION_TICKS.start {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    fn ask_for_floor(&mut self, contact: Option<NodeId>) {
        let (found, floor) = oneshot::channel();
        let finding = find_floor(self.node.clone(), self.shard, self.last(), contact);
        let node = self.node.clone();
        let task = self.node.spawn(async move {
            let floor = finding.await;
            match node.identity().settle() {
                Ok(()) => drop(found.send(floor)),
                Err(error) => node.fail(error),
            }
        });
        self.asking = Some((task, floor));
    }

    fn set_floor(&mut self, floor: Floor) {
        let raft = &mut self.raft.raft;
        if self.floor.replace(floor).is_none() {
            if floor.term > raft.term {
                raft.become_follower(floor.term, raft::INVALID_ID);
            }
            if raft.vote == raft::INVALID_ID {
                raft.vote = raft.id; // Spent, as it may have been.
            }
            self.led_term = raft.term;
        }
    }

    fn mend(&mut self) {
        if self.is_behind() && self.leader().is_none() && self.asking.is_none() {
            // The floor may be an entry that was never synced, and that nobody holds now.
            self.ask_for_floor(None);
        }
        let own = self.fitness();
        if self.leads() && (own.unfit || self.is_slow(own) || self.is_starved(own)) {
            self.find_heir();
        }
        self.mend_damage();
    }

    fn find_heir(&mut self) {
        let followers = self.followers();
        let fit = |follower: &&Follower| follower.can_lead() && self.is_voter(follower.node);
        if let Some(heir) = followers.iter().find(fit)
            && self.raft.raft.lead_transferee != Some(heir.node)
        {
            tracing::info!(shard = self.shard, fitness = ?self.fitness(), "handing over");
            self.raft.transfer_leader(heir.node);
        }
    }

    pub fn take(&mut self, input: Input, outbox: &mut Outbox) -> Result<()> {
        let generation_now = self.raft.store().record.generation;
        match input {
            Input::Message(fitness, message) => {
                self.heard.insert(message.from, (Instant::now(), fitness));
                if !(message.msg_type == MessageType::MsgAppend && outbox.applier.is_swamped()) {
                    self.step(*message);
                }
            }
            Input::Propose { entry, stores_bytes, novelty, reply } => {
                self.propose(entry, stores_bytes, novelty, reply)
            }
            Input::ReadIndex(reply) if self.leads() => self.reads.add(reply),
            Input::ReadIndex(reply) => drop(reply.send(Err(Refusal::NotLeader(self.leader())))),
            Input::Leader(reply) => drop(
                reply.send(self.leads().then_some(()).ok_or(Refusal::NotLeader(self.leader()))),
            ),
            // Raft would take any copy while it has asked for one, and drop entries that we
            // acknowledged since the copy began.
            Input::Install { machine, generation, .. }
                if machine.applied().index < self.raft.raft.pending_request_snapshot =>
            {
                outbox.applier.discard(self.shard, generation);
            }
            Input::Install { machine, generation, leader, term } => {
                let msg_type = MessageType::MsgSnapshot;
                let mut message = Message {
                    msg_type,
                    from: leader,
                    to: self.node.id,
                    term,
                    ..Message::default()
                };
                message.set_snapshot(snapshot_of(machine.applied()));
                self.step(message);
                self.incoming = Some((machine, generation));
                self.flush(outbox)?;
                if self.incoming.take().is_some() {
                    outbox.applier.discard(self.shard, generation);
                }
            }
            Input::CopyEnded { to, sent } => {
                let status = if sent { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
                self.raft.report_snapshot(to, status);
            }
            Input::Compact { generation, through } if Some(generation) == generation_now => {
                let through = through.min(self.slowest_follower());
                self.raft.mut_store().compact_through(through, &mut outbox.write.batch)?;
            }
            Input::Steer { members_index, step } => self.steer(members_index, step),
            Input::Damaged { generation, is_corrupt } if Some(generation) == generation_now => {
                self.note_damage(is_corrupt);
                self.mend();
            }
            Input::Compact { .. } | Input::Damaged { .. } => {}
        }
        Ok(())
    }

    fn step(&mut self, mut message: Message) {
        let Some(floor) = self.floor else { return };
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
                if !self.may_vote()
                    || (Mark { term: message.log_term, index: message.index }) < floor.last =>
            {
                return;
            }
            MessageType::MsgTimeoutNow if !self.may_stand() => return,
            // The leader may believe that we hold entries which we have lost.
            MessageType::MsgHeartbeat if self.is_behind() || message.commit > self.last().index => {
                message.commit = 0;
            }
            MessageType::MsgAppendResponse
                if message.reject && message.term == self.raft.raft.term =>
            {
                let progress = self.raft.raft.prs().get(message.from);
                if progress.is_some_and(|progress| message.reject_hint < progress.matched) {
                    self.forget_progress(message.from);
                }
            }
            _ => {}
        }
        self.raft.step(message).ok(); // It refuses only strangers' and local messages.
    }

    /// Makes a leader find out afresh what a follower holds.
    pub fn forget_progress(&mut self, follower: NodeId) {
        let (leads, next) = (self.leads(), self.last().index + 1);
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(follower).filter(|_| leads) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
            self.copies.remove(&follower);
        }
    }

    fn propose(
        &mut self,
        entry: Bytes,
        stores_bytes: bool,
        novelty: Novelty,
        reply: Reply<Outcome>,
    ) {
        let full = |(node, (at, fitness)): (&NodeId, &(Instant, Fitness))| {
            fitness.disk_full && self.is_voter(*node) && at.elapsed() < Duration::from_secs(1)
        };
        let refusal = if !self.leads() {
            Refusal::NotLeader(self.leader())
        } else if stores_bytes && (self.node.is_disk_full() || self.heard.iter().any(full)) {
            Refusal::DiskFull
        } else if !self.all_can_read(novelty) {
            Refusal::TooNew
        } else if self.raft.propose(Vec::new(), entry.into()).is_err() {
            Refusal::NotLeader(self.raft.raft.lead_transferee.or(self.leader()))
        } else {
            self.proposals.insert(self.raft.raft.raft_log.last_index(), reply);
            return;
        };
        reply.send(Err(refusal)).ok();
    }

    fn all_can_read(&self, novelty: Novelty) -> bool {
        let others = self.raft.store().members.all().filter(|node| *node != self.node.id);
        let mut can_read = others.map(|node| Some(self.heard.get(&node)?.1.sync_time.is_some()));
        match novelty {
            Novelty::None => true,
            Novelty::Optional => {
                !self.raft.raft.has_pending_conf() && can_read.all(|it| it == Some(true))
            }
            // A replica that is down must not stop such writes.
            Novelty::Essential => can_read.all(|it| it != Some(false)),
        }
    }

    fn steer(&mut self, members_index: u64, step: Step) {
        let settled =
            self.raft.store().members.index == members_index && !self.raft.raft.has_pending_conf();
        let is_newest = self.node.map().members(self.shard) == self.raft.store().members;
        if !self.leads() || !settled || !is_newest {
            return;
        }
        tracing::info!(shard = self.shard, ?step, "placing");
        let (change_type, node_id) = match step {
            Step::HandOver(node) => return self.raft.transfer_leader(node),
            Step::Add(node) => (ConfChangeType::AddLearnerNode, node),
            Step::Promote(node) => (ConfChangeType::AddNode, node),
            Step::Remove(node) => (ConfChangeType::RemoveNode, node),
        };
        let change = ConfChange { change_type, node_id, ..ConfChange::default() };
        self.raft.propose_conf_change(Vec::new(), change).ok();
    }

    pub fn standing(&self) -> Result<Standing> {
        let log = &self.raft.raft.raft_log;
        let (mut next, mut changing) = (log.first_index().max(log.applied + 1), false);
        while next <= log.last_index() {
            let entries = log.entries(next, CHUNK_BYTES, GetEntriesContext::empty(false))?;
            changing |= entries.iter().any(|entry| entry.entry_type != EntryType::EntryNormal);
            next += entries.len().max(1) as u64;
        }
        Ok(Standing {
            term: self.raft.raft.term,
            last: self.last(),
            members: self.node.map().members(self.shard),
            changing,
            committed: log.committed.max(self.floor.unwrap_or_default().committed),
            damaged: self.damage.is_some(),
        })
    }

    pub fn report(&self) -> Report {
        let members = self.raft.store().members.clone();
        let leaving = !self.node.map().members(self.shard).contains(self.node.id);
        let whole = self.leader().is_some() && !self.is_behind() && self.damage.is_none();
        Report {
            shard: self.shard,
            term: self.raft.raft.term,
            leader: self.leader(),
            first_index: self.raft.raft.raft_log.first_index(),
            last_index: self.last().index,
            serving: whole || leaving,
            members,
            fitness: self.fitness(),
            followers: self.followers(),
        }
    }

    fn followers(&self) -> Vec<Follower> {
        let committed = self.raft.raft.raft_log.committed;
        let others =
            self.raft.raft.prs().iter().filter(|(node, _)| self.leads() && **node != self.node.id);
        let follower = |(node, progress): (&NodeId, &raft::Progress)| {
            let (at, fitness) =
                self.heard.get(node).copied().unwrap_or((self.since, Fitness::default()));
            let caught_up = progress.matched > 0 && progress.matched + 16 >= committed;
            let (is_slow, is_starved) = (self.is_slow(fitness), self.is_starved(fitness));
            Follower { node: *node, silence: at.elapsed(), caught_up, is_slow, is_starved, fitness }
        };
        others.map(follower).collect()
    }

    /// Whether a replica's disk is slow beside the quickest of the voters that are in touch.
    fn is_slow(&self, replica: Fitness) -> bool {
        let sync_times = self.in_touch().filter_map(|fitness| fitness.sync_time);
        let quickest = sync_times.fold(self.node.sync_time(), Duration::min);
        replica.sync_time.is_some_and(|sync_time| pace::is_slow(sync_time, quickest))
    }

    /// Whether a replica is starved beside the best fed of them.
    fn is_starved(&self, replica: Fitness) -> bool {
        let losses = self.in_touch().filter_map(|fitness| fitness.lost_percent);
        let least = losses.fold(self.node.replicas.lost_percent.load(Relaxed), u8::min);
        replica.lost_percent.is_some_and(|lost| hunger::is_starved(lost, least))
    }

    fn in_touch(&self) -> impl Iterator<Item = Fitness> {
        let in_touch = self.heard.iter().filter(|(node, (at, _))| {
            self.is_voter(**node) && at.elapsed() < Duration::from_secs(1)
        });
        in_touch.map(|(_, (_, fitness))| *fitness)
    }

    fn slowest_follower(&self) -> u64 {
        let awaited =
            self.followers().into_iter().filter(|follower| follower.silence < KEEP_LOG_FOR);
        let progress = awaited.filter_map(|follower| self.raft.raft.prs().get(follower.node));
        progress.map(|p| p.matched.max(p.pending_snapshot)).min().unwrap_or(u64::MAX)
    }

    /// Whether the group has moved on without this replica, which can then be dropped.
    pub fn is_dismissed(&self) -> bool {
        let last_heard = self.heard.values().map(|(at, _)| *at).max().unwrap_or(self.since);
        last_heard.elapsed() > Duration::from_secs(5)
            && !self.node.map().members(self.shard).contains(self.node.id)
    }

    pub fn fitness(&self) -> Fitness {
        let unfit = self.damage.is_some() || self.is_behind() || self.node.stopping.is_cancelled();
        Fitness {
            disk_full: self.node.is_disk_full(),
            unfit,
            sync_time: Some(self.node.sync_time()),
            lost_percent: Some(self.node.replicas.lost_percent.load(Relaxed)),
        }
    }

    pub fn is_behind(&self) -> bool {
        self.floor.is_none_or(|floor| self.last() < floor.last)
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.raft.store().members.voters.contains(&node)
    }

    fn leader(&self) -> Option<NodeId> {
        Some(self.raft.raft.leader_id).filter(|leader| *leader != raft::INVALID_ID)
    }

    fn last(&self) -> Mark {
        let log = &self.raft.raft.raft_log;
        Mark { term: log.last_term(), index: log.last_index() }
    }
}
