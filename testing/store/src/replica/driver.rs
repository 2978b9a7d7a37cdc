//! The thread that owns every replica's Raft state.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use raft_engine::LogBatch;

use super::applier::Applier;
use super::hunger::Hunger;
use super::log::{Log, Mark, Record};
use super::member::TICK;
use super::syncer::{self, Write};
use super::{Event, Inbox, Input, Member, Standing};
use crate::map::{Members, NodeId, ShardId};
use crate::node::Node;
use crate::shard::Machine;
use crate::{Error, Result, founding};

/// How many events may share one flush, and so one sync.
const BATCH_EVENTS: usize = 512;

/// Work for the other two threads.
pub struct Outbox {
    pub write: Write,
    pub applier: Applier,
}

struct Driver {
    node: Arc<Node>,
    members: BTreeMap<ShardId, Member>,
    /// Terms and votes of replicas that were dropped, in case they come back.
    dismissed: BTreeMap<ShardId, Record>,
    touched: BTreeSet<ShardId>,
    outbox: Outbox,
    syncer: syncer::Syncer,
    ticks: u64,
}

/// Opens the replicas on the node's disk, and starts the threads that serve them.
pub fn start(node: &Arc<Node>, inbox: Inbox) -> Result<()> {
    let mut driver = Driver {
        node: node.clone(),
        members: BTreeMap::new(),
        dismissed: BTreeMap::new(),
        touched: BTreeSet::new(),
        outbox: Outbox { write: Write::default(), applier: Applier::start(node)? },
        syncer: syncer::start(node)?,
        ticks: 0,
    };
    driver.recover()?;
    node.spawn_thread("driver", move |_| driver.run(&inbox.0))
}

impl Driver {
    fn recover(&mut self) -> Result<()> {
        let (node, mut batch) = (self.node.clone(), LogBatch::default());
        let founding = node.map().founding;
        let mut used = Vec::new();
        for shard in 0..founding.shards {
            let record = match Record::load(&node.disk, shard)? {
                Some(record) => record,
                None => self.first_record(shard, founding.members(shard))?,
            };
            used.extend(record.generation.map(|generation| (shard, generation)));
            // Also syncs entries that a killed process wrote but never synced.
            record.save(shard, &mut batch)?;
            self.reopen(shard, record, &mut batch)?;
        }
        // Only now that the log has proved to fit them is it believed about the rest.
        node.disk.keep_only(&used)?;
        node.disk.log.write(&mut batch, true)?;
        founding::finish(&node.disk.folder)
    }

    /// A log's first batch has a record for every shard, so one that is missing later was lost.
    fn first_record(&self, shard: ShardId, members: Members) -> Result<Record> {
        let disk = &self.node.disk;
        // A crash before that batch leaves keyspaces too, but none with a past.
        let has_past = |generation| {
            let machine = disk.keyspace(shard, generation).and_then(Machine::open);
            disk.close_keyspace(shard, generation);
            machine.is_ok_and(|machine| Mark::of(machine.applied()).has_past())
        };
        if !disk.log.is_new()
            || crate::disk::generations(&disk.folder, shard)?.into_iter().any(has_past)
        {
            return Err(Error::Corrupt);
        }
        if founding::is_due(&disk.folder) && members.contains(self.node.id) {
            self.found(shard, members)
        } else {
            Ok(Record::default())
        }
    }

    /// Makes a replica of a new store. On any other empty disk, a replica waits for a copy.
    fn found(&self, shard: ShardId, members: Members) -> Result<Record> {
        let (disk, generation) = (&self.node.disk, rand::random());
        let keyspace = disk.create_keyspace(shard, generation)?;
        let base = Mark::of(Machine::found(keyspace, members)?.applied());
        Ok(Record {
            term: base.term,
            vote: 0,
            commit: base.index,
            base,
            generation: Some(generation),
        })
    }

    fn reopen(&mut self, shard: ShardId, record: Record, batch: &mut LogBatch) -> Result<()> {
        let Some(generation) = record.generation else {
            self.dismissed.insert(shard, record);
            return Ok(());
        };
        let disk = &self.node.disk;
        let machine = Machine::open(disk.keyspace(shard, generation)?)?;
        let applied = Mark::of(machine.applied());
        let mut log =
            Log::open(self.node.clone(), shard, record, machine.applied().members.clone())?;
        // A commit index is saved with the entries that it covers, or after them.
        let held = log.last().index.max(applied.index);
        if applied.index < log.record.base.index || held < log.record.commit {
            return Err(Error::Corrupt);
        }
        if applied.index > log.last().index {
            log.record.term = log.record.term.max(applied.term);
            log.restart(applied, Some(generation), batch)?;
        }
        log.record.commit = log.record.commit.max(applied.index);
        self.outbox.applier.open(shard, generation, Box::new(machine));
        self.members
            .insert(shard, Member::new(self.node.clone(), shard, log, applied.index, None)?);
        Ok(())
    }

    fn run(&mut self, inbox: &mpsc::Receiver<Event>) -> Result<()> {
        let mut next_tick = Instant::now();
        let mut hunger = Hunger::new(next_tick);
        loop {
            if let Ok(first) =
                inbox.recv_timeout(next_tick.saturating_duration_since(Instant::now()))
            {
                for event in std::iter::once(first).chain(inbox.try_iter().take(BATCH_EVENTS)) {
                    self.take(event)?;
                }
            }
            if Instant::now() >= next_tick {
                let lost_percent = hunger.note(next_tick, Instant::now());
                self.node.replicas.lost_percent.store(lost_percent, Relaxed);
                // Missed ticks are not made up: a node that was frozen has heard no silence.
                next_tick = Instant::now() + TICK;
                self.tick()?;
            }
            while let Some(shard) = self.touched.pop_first() {
                self.members
                    .get_mut(&shard)
                    .map(|member| member.flush(&mut self.outbox))
                    .transpose()?;
            }
            if !self.outbox.write.is_empty() {
                self.syncer.send(std::mem::take(&mut self.outbox.write));
            }
        }
    }

    fn take(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Shard(shard, input) => self.pass_on(shard, input)?,
            Event::Standing { shard, asker, reply } => {
                drop(reply.send(self.standing(shard, asker)?))
            }
            Event::Reports(reply) => {
                drop(reply.send(self.members.values().map(Member::report).collect()))
            }
            Event::Synced(receipts) => {
                receipts.into_iter().for_each(|receipt| self.synced(&receipt))
            }
        }
        Ok(())
    }

    fn pass_on(&mut self, shard: ShardId, input: Input) -> Result<()> {
        let is_heeded = match &input {
            Input::Message(_, message) => self.prepare_for(shard, message.from)?,
            Input::Install { leader, .. } => self.prepare_for(shard, *leader)?,
            _ => true,
        };
        match (self.members.get_mut(&shard).filter(|_| is_heeded), input) {
            (Some(member), input) => member.take(input, &mut self.outbox)?,
            (None, Input::Install { generation, .. }) => {
                self.outbox.applier.discard(shard, generation)
            }
            (None, _) => {}
        }
        self.touched.insert(shard);
        Ok(())
    }

    /// Leaves a replica that can take the sender's word, or returns false if none should.
    fn prepare_for(&mut self, shard: ShardId, sender: NodeId) -> Result<bool> {
        // In this order, as the news that makes the sender a voter may come at any moment.
        if self.members.get(&shard).is_some_and(|member| !member.heeds(sender)) {
            return Ok(false);
        }
        self.dismiss_if_stranded(shard)?;
        self.ensure(shard, Some(sender)).map(|()| true)
    }

    fn standing(&mut self, shard: ShardId, asker: NodeId) -> Result<Standing> {
        self.dismiss_if_stranded(shard)?;
        let Some(member) = self.members.get_mut(&shard) else {
            let term = self.dismissed.get(&shard).map_or(0, |record| record.term);
            return Ok(Standing {
                term,
                members: self.node.map().members(shard),
                ..Standing::default()
            });
        };
        member.forget_progress(asker);
        member.standing()
    }

    fn synced(&mut self, receipt: &syncer::Receipt) {
        if let Some(generation) = receipt.replaced {
            self.outbox.applier.discard(receipt.shard, generation);
        }
        if let Some(member) =
            self.members.get_mut(&receipt.shard).filter(|m| m.life == receipt.life)
        {
            member.synced(receipt.number);
            self.touched.insert(receipt.shard);
        }
    }

    fn tick(&mut self) -> Result<()> {
        self.ticks += 1;
        self.members.values_mut().for_each(|member| member.tick(self.ticks));
        if self.ticks.is_multiple_of(10) {
            for member in self.members.values_mut() {
                member.raft.mut_store().note_commit(&mut self.outbox.write.batch)?;
            }
        }
        self.touched.extend(self.members.keys());
        if self.ticks % 20 != 1 {
            return Ok(());
        }
        let dismissed: Vec<_> =
            self.members.extract_if(.., |_, member| member.is_dismissed()).collect();
        for (shard, member) in dismissed {
            self.dismiss(shard, member)?;
        }
        let ours = self.node.map().shards_on(self.node.id);
        ours.into_iter().try_for_each(|shard| self.ensure(shard, None))
    }

    /// Starts a replica with no data, which its leader will send a copy.
    fn ensure(&mut self, shard: ShardId, contact: Option<NodeId>) -> Result<()> {
        if !self.members.contains_key(&shard) {
            let record = self.dismissed.remove(&shard).unwrap_or_default();
            let log = Log::blank(self.node.clone(), shard, record);
            self.members.insert(shard, Member::new(self.node.clone(), shard, log, 0, contact)?);
        }
        Ok(())
    }

    fn dismiss_if_stranded(&mut self, shard: ShardId) -> Result<()> {
        match self.members.entry(shard) {
            Entry::Occupied(member) if member.get().is_stranded()? => {
                let member = member.remove();
                self.dismiss(shard, member)
            }
            _ => Ok(()),
        }
    }

    fn dismiss(&mut self, shard: ShardId, mut member: Member) -> Result<()> {
        tracing::info!(shard, "dropping a replica that has moved");
        self.node.replicas.take_stance(shard, None);
        // Our word on where the shard went must outlast our copy of it.
        self.node.save_map()?;
        let log = member.raft.mut_store();
        let replaced = log.record.generation;
        log.restart(Mark::default(), None, &mut self.outbox.write.batch)?;
        self.outbox.write.receipts.push(syncer::Receipt { shard, replaced, ..Default::default() });
        self.dismissed.insert(shard, log.record.clone());
        Ok(())
    }
}
