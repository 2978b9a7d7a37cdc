//! Carrying out what Raft has decided: messages to send, entries to sync and entries to apply.

use std::time::Instant;

use protobuf::Message as _;
use raft::Ready;
use raft::eraftpb::{ConfChange, Entry, EntryType, Message, MessageType};

use super::applier::Committed;
use super::driver::Outbox;
use super::log::Mark;
use super::syncer::Receipt;
use super::{Claim, Member, Stance, copy};
use crate::map::Members;
use crate::{Error, Result};

impl Member {
    pub fn flush(&mut self, outbox: &mut Outbox) -> Result<()> {
        loop {
            self.show_stance();
            if self.reads.wants_round() && self.leads() && self.raft.raft.commit_to_current_term() {
                self.raft.read_index(self.reads.start_round());
            }
            if !self.raft.has_ready() {
                return Ok(());
            }
            self.carry_out(outbox)?;
            if outbox.applier.is_swamped() && self.raft.raft.raft_log.has_next_entries() {
                return Ok(()); // The next event or tick resumes this.
            }
        }
    }

    /// Must come before a new term or commit index reaches another node, or the applier.
    fn show_stance(&self) {
        let (own, term) = (self.node.id, self.raft.raft.term);
        let stance = self.floor.map(|_| {
            if self.leads() && self.raft.raft.commit_to_current_term() {
                let voters = self.raft.store().members.voters.clone();
                let claim = Claim { leader: own, term, voters };
                Stance::Leader { claim, index: self.raft.raft.raft_log.committed }
            } else {
                Stance::Witness { term, is_voter: self.is_voter(own) }
            }
        });
        self.node.replicas.take_stance(self.shard, stance);
    }

    fn carry_out(&mut self, outbox: &mut Outbox) -> Result<()> {
        let mut ready = self.raft.ready();
        let term = self.raft.store().record.term;
        if ready.ss().is_some() || ready.hs().is_some_and(|hard| hard.term != term) {
            self.change_role();
        }
        ready.take_messages().into_iter().for_each(|message| self.send(message));
        for read in ready.take_read_states() {
            self.reads.end_round(&read.request_ctx, read.index);
        }
        let mut receipt = self.store(&mut ready, outbox)?;
        for message in ready.take_persisted_messages() {
            match message.msg_type {
                // It promises nothing about the disk, so reads need not wait for a sync.
                MessageType::MsgHeartbeatResponse => self.send(message),
                _ => receipt.messages.push(message),
            }
        }
        let must_wait = ready.must_sync() || !receipt.messages.is_empty();
        let committed = ready.take_committed_entries();
        self.last_ready = ready.number();
        self.raft.advance_append_async(ready);
        if must_wait {
            self.unsynced += 1;
            outbox.write.receipts.push(receipt);
        } else if self.unsynced == 0 {
            self.raft.on_persist_ready(self.last_ready);
        }
        self.hand_over(committed, outbox)
    }

    pub fn synced(&mut self, number: u64) {
        self.unsynced -= 1;
        self.raft.on_persist_ready(if self.unsynced == 0 { self.last_ready } else { number });
    }

    /// Whoever waits is told to ask again. Tickets make that safe for writes.
    fn change_role(&mut self) {
        let raft = &self.raft.raft;
        tracing::debug!(
            shard = self.shard,
            term = raft.term,
            leader = raft.leader_id,
            "role changed"
        );
        self.since = Instant::now();
        self.heard.retain(|_, (at, _)| at.elapsed().as_secs() < 2);
        self.proposals.clear();
        self.reads.refuse_all();
        self.copies.clear();
    }

    fn store(&mut self, ready: &mut Ready, outbox: &mut Outbox) -> Result<Receipt> {
        let (shard, fitness) = (self.shard, self.fitness());
        if !ready.snapshot().is_empty() {
            // Otherwise a campaign would look for unapplied entries that the copy has replaced.
            self.raft.raft.raft_log.applied = ready.snapshot().get_metadata().index;
        }
        let (log, write) = (self.raft.mut_store(), &mut outbox.write);
        let mut replaced = None;
        if !ready.snapshot().is_empty() {
            let (machine, generation) = self.incoming.take().ok_or(Error::Corrupt)?;
            replaced = log.record.generation;
            log.members = machine.applied().members.clone();
            log.restart(Mark::of(machine.applied()), Some(generation), &mut write.batch)?;
            self.node.learn(shard, &log.members);
            self.damage = None;
            outbox.applier.open(shard, generation, machine);
            tracing::info!(shard, "installed a copy");
        }
        if let Some(hard) = ready.hs() {
            (log.record.term, log.record.vote, log.record.commit) =
                (hard.term, hard.vote, hard.commit);
        }
        log.append(ready.take_entries(), write)?;
        if ready.must_sync() {
            log.record.save(shard, &mut write.batch)?;
        }
        let (life, number) = (self.life, ready.number());
        Ok(Receipt { shard, life, number, fitness, messages: Vec::new(), replaced })
    }

    fn hand_over(&mut self, entries: Vec<Entry>, outbox: &mut Outbox) -> Result<()> {
        let Some(last) = entries.last().map(|entry| entry.index) else { return Ok(()) };
        let mut committed = Vec::with_capacity(entries.len());
        for entry in entries {
            let is_change = entry.entry_type == EntryType::EntryConfChange;
            let members = is_change.then(|| self.change_members(&entry)).transpose()?;
            committed.push(Committed {
                reply: self.proposals.remove(&entry.index),
                members,
                entry,
            });
        }
        outbox.applier.apply(self.shard, committed);
        self.raft.advance_apply_to(last);
        self.raft.mut_store().evict_through(last);
        Ok(())
    }

    fn change_members(&mut self, entry: &Entry) -> Result<Members> {
        let change = ConfChange::parse_from_bytes(&entry.data).map_err(|_| Error::Corrupt)?;
        let state = self.raft.apply_conf_change(&change)?;
        let mut members =
            Members { index: entry.index, voters: state.voters, learners: state.learners };
        members.voters.sort_unstable();
        members.learners.sort_unstable();
        self.node.learn(self.shard, &members);
        self.raft.mut_store().members = members.clone();
        self.since = Instant::now();
        self.heard.remove(&change.node_id);
        if self.leads() && !self.is_voter(self.node.id) {
            let term = self.raft.raft.term;
            self.raft.raft.become_follower(term, raft::INVALID_ID);
        }
        Ok(members)
    }

    fn send(&mut self, message: Message) {
        if message.msg_type == MessageType::MsgSnapshot {
            let copying = copy::send(self.node.clone(), self.shard, message.to, message.term);
            self.copies.insert(message.to, self.node.spawn(copying));
        } else {
            self.node.peers.send(self.shard, self.fitness(), &message);
        }
    }
}
