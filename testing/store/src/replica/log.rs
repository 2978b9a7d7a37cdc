//! One replica's Raft log: its tail in memory, the rest in raft-engine.

use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use raft_engine::env::FileSystem;
use raft_engine::{Command, Engine, LogBatch, MessageExt};
use serde::{Deserialize, Serialize};

use super::syncer::{LargeEntry, Write};
use crate::codec::{decode, encode};
use crate::disk::{Disk, Generation};
use crate::entry_files::{self, Extent, Name};
use crate::map::{Members, ShardId};
use crate::node::Node;
use crate::shard::Applied;
use crate::{Error, Result};

const RECORD: &[u8] = b"record";

/// A place in a log. Of two logs, the one that ends at the greater mark is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub term: u64,
    pub index: u64,
}

impl Mark {
    pub fn of(applied: &Applied) -> Self {
        Self { term: applied.term, index: applied.index }
    }

    /// Whether it is beyond the entry that every founding replica pretends to have.
    pub fn has_past(&self) -> bool {
        self.index > 1
    }
}

/// What a replica keeps beside its entries. It is rewritten with every batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The entry just before the first one kept.
    pub base: Mark,
    /// The keyspace that the entries apply to. A replica without one needs a copy first.
    pub generation: Option<Generation>,
}

impl Record {
    pub fn load(disk: &Disk, shard: ShardId) -> Result<Option<Self>> {
        disk.log.get(shard, RECORD).map(|bytes| decode(&bytes)).transpose()
    }

    pub fn save(&self, shard: ShardId, batch: &mut LogBatch) -> Result<()> {
        Ok(batch.put(shard, RECORD.to_vec(), encode(self))?)
    }
}

/// The last entry that these logs show to be committed.
pub fn committed_in(logs: &Engine<impl FileSystem>, shard: ShardId) -> Result<Mark> {
    let Record { commit, base, .. } = decode(&logs.get(shard, RECORD).ok_or(Error::Corrupt)?)?;
    let entry = logs.get_entry::<Entries>(shard, commit).ok().flatten();
    Ok(entry.map_or(base, |entry| Mark { term: entry.term, index: entry.index }))
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// Changes show here at once and are added to a batch, which the caller must get synced.
pub struct Log {
    node: Arc<Node>,
    shard: ShardId,
    pub record: Record,
    pub members: Members,
    /// What [`Self::note_commit`] last saved.
    noted_commit: u64,
    /// Every entry up to here is on disk.
    before_tail: Mark,
    tail: VecDeque<Entry>,
}

impl Log {
    pub fn blank(node: Arc<Node>, shard: ShardId, record: Record) -> Self {
        let (before_tail, members) = (record.base, Members::default());
        let noted_commit = record.commit;
        Self { node, shard, record, members, noted_commit, before_tail, tail: VecDeque::new() }
    }

    pub fn open(node: Arc<Node>, shard: ShardId, record: Record, members: Members) -> Result<Self> {
        let mut log = Self { members, ..Self::blank(node, shard, record) };
        if log.node.disk.log.first_index(shard) > Some(log.record.base.index + 1) {
            return Err(Error::Corrupt);
        }
        if let Some(index) = log.node.disk.log.last_index(shard) {
            log.before_tail = Mark { term: log.stored_term(index)?, index };
        }
        Ok(log)
    }

    pub fn last(&self) -> Mark {
        self.tail
            .back()
            .map_or(self.before_tail, |entry| Mark { term: entry.term, index: entry.index })
    }

    /// Appends entries, replacing any with the same or later indexes.
    pub fn append(&mut self, entries: Vec<Entry>, write: &mut Write) -> Result<()> {
        let Some(previous) = entries.first().map(|first| first.index - 1) else { return Ok(()) };
        if previous < self.before_tail.index {
            self.before_tail = Mark { term: raft::Storage::term(self, previous)?, index: previous };
        }
        self.tail.truncate((previous - self.before_tail.index) as usize);
        let stored: Vec<_> = entries.iter().map(|entry| self.to_stored(entry, write)).collect();
        write.batch.add_entries::<Entries>(self.shard, &stored)?;
        self.tail.extend(entries);
        Ok(())
    }

    /// A large entry goes to a file, and leaves a stub for the engine.
    fn to_stored(&self, entry: &Entry, write: &mut Write) -> Entry {
        let mut stored = entry.clone();
        if let Some(generation) = self.record.generation
            && entry.data.len() >= entry_files::LEAST_BYTES
        {
            let name = Name { index: entry.index, term: entry.term };
            stored.data = Extent::new(name, 0, &entry.data).encode().into();
            write.files.push(LargeEntry {
                shard: self.shard,
                generation,
                name,
                bytes: entry.data.clone(),
            });
        }
        stored
    }

    /// Reads entries from the disk: at least one, and more up to so many bytes.
    fn fetch(&self, low: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let (disk, mut stored) = (&self.node.disk, Vec::new());
        disk.log.fetch_entries_to::<Entries>(self.shard, low, end, Some(max_bytes), &mut stored)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for mut entry in stored {
            let extent = Extent::decode(&entry.data)?;
            bytes += extent.as_ref().map_or(entry.data.len(), |extent| extent.length);
            if bytes > max_bytes && !entries.is_empty() {
                break;
            }
            if let Some(extent) = extent {
                let generation = self.record.generation.ok_or(Error::Corrupt)?;
                entry.data =
                    disk.keyspace(self.shard, generation)?.entry_files.read_all(&extent)?;
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    /// The commit index is otherwise saved only with later entries, which may never come. Raft does
    /// not need it, but [`super::remains`] does.
    pub fn note_commit(&mut self, batch: &mut LogBatch) -> Result<()> {
        if std::mem::replace(&mut self.noted_commit, self.record.commit) < self.record.commit {
            self.record.save(self.shard, batch)?;
        }
        Ok(())
    }

    /// Frees the memory of entries that are committed and on disk.
    pub fn evict_through(&mut self, index: u64) {
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= index) {
            self.before_tail = Mark { term: entry.term, index: entry.index };
        }
    }

    /// Drops entries whose effect is safe in the keyspace.
    pub fn compact_through(&mut self, index: u64, batch: &mut LogBatch) -> Result<()> {
        let index = index.min(self.before_tail.index);
        if index > self.record.base.index {
            self.record.base = Mark { term: raft::Storage::term(self, index)?, index };
            batch.add_command(self.shard, Command::Compact { index: index + 1 });
            self.record.save(self.shard, batch)?;
        }
        Ok(())
    }

    /// Drops every entry, and carries on from a keyspace that holds the log up to `base`.
    pub fn restart(
        &mut self,
        base: Mark,
        generation: Option<Generation>,
        batch: &mut LogBatch,
    ) -> Result<()> {
        self.record = Record { base, generation, commit: base.index, ..self.record };
        self.before_tail = base;
        self.tail.clear();
        batch.add_command(self.shard, Command::Clean);
        self.record.save(self.shard, batch)
    }

    fn stored_term(&self, index: u64) -> Result<u64> {
        let entry = self.node.disk.log.get_entry::<Entries>(self.shard, index)?;
        Ok(entry.ok_or(Error::Corrupt)?.term)
    }

    /// Raft cannot go on without its log, so the node stops, knowing why.
    fn lost(&self, error: Error) -> raft::Error {
        self.node.fail(error);
        StorageError::Unavailable.into()
    }
}

pub fn conf_state(members: &Members) -> ConfState {
    ConfState::from((members.voters.clone(), members.learners.clone()))
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Record { term, vote, commit, .. } = self.record;
        let hard = HardState { term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard, conf_state(&self.members)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.record.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().map_or(usize::MAX, |max| max as usize);
        let tail_start = self.before_tail.index + 1;
        let mut entries = Vec::new();
        if low < tail_start {
            let fetched = self.fetch(low, high.min(tail_start), max_bytes);
            entries = fetched.map_err(|error| self.lost(error))?;
        }
        let Some(skip) = (low + entries.len() as u64).checked_sub(tail_start) else {
            return Ok(entries);
        };
        let mut bytes: usize = entries.iter().map(|entry| entry.data.len()).sum();
        for entry in self.tail.iter().skip(skip as usize).take_while(|entry| entry.index < high) {
            bytes += entry.data.len();
            if bytes > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let (base, before_tail) = (self.record.base, self.before_tail);
        if index < base.index {
            Err(StorageError::Compacted.into())
        } else if index > before_tail.index {
            let entry = self.tail.get((index - before_tail.index - 1) as usize);
            Ok(entry.ok_or(StorageError::Unavailable)?.term)
        } else if index == base.index {
            Ok(base.term)
        } else if index == before_tail.index || base.term == before_tail.term {
            Ok(before_tail.term)
        } else {
            self.stored_term(index).map_err(|error| self.lost(error))
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.record.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Only a promise. The message that carries it starts a copy, of this entry or a later one.
    fn snapshot(&self, at_least: u64, to: u64) -> raft::Result<Snapshot> {
        let view = self.node.replicas.view(self.shard);
        let view =
            view.filter(|view| view.applied.index >= at_least && view.applied.members.contains(to));
        Ok(snapshot_of(&view.ok_or(StorageError::SnapshotTemporarilyUnavailable)?.applied))
    }
}

pub fn snapshot_of(applied: &Applied) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (applied.index, applied.term);
    metadata.set_conf_state(conf_state(&applied.members));
    snapshot
}
