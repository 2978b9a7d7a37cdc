//! The thread that applies committed entries.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use raft::eraftpb::Entry;

use super::{Current, Reply, janitor};
use crate::Result;
use crate::disk::Generation;
use crate::map::{Members, ShardId};
use crate::node::Node;
use crate::shard::{Machine, Outcome};

const BACKLOG_BYTES: usize = 64 << 20;
/// An old view keeps the engine from freeing memory and files, so even an idle shard's is renewed.
const RENEW_EVERY: Duration = Duration::from_millis(100);

pub struct Committed {
    pub entry: Entry,
    /// Set if the entry changes the members.
    pub members: Option<Members>,
    pub reply: Option<Reply<Outcome>>,
}

enum Task {
    Open(Generation, Box<Machine>),
    Apply(Vec<Committed>),
    Discard(Generation),
}

pub struct Applier {
    tasks: mpsc::Sender<(ShardId, Task)>,
    backlog: Arc<AtomicUsize>,
}

impl Applier {
    pub fn start(node: &Arc<Node>) -> Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let backlog = Arc::<AtomicUsize>::default();
        let mut worker =
            Worker { node: node.clone(), machines: HashMap::new(), backlog: backlog.clone() };
        node.spawn_thread("applier", move |_| worker.run(&queue))?;
        Ok(Self { tasks, backlog })
    }

    pub fn open(&self, shard: ShardId, generation: Generation, machine: Box<Machine>) {
        self.tasks.send((shard, Task::Open(generation, machine))).ok();
    }

    pub fn apply(&self, shard: ShardId, entries: Vec<Committed>) {
        self.backlog.fetch_add(bytes(&entries), Relaxed);
        self.tasks.send((shard, Task::Apply(entries))).ok();
    }

    pub fn discard(&self, shard: ShardId, generation: Generation) {
        self.tasks.send((shard, Task::Discard(generation))).ok();
    }

    /// While it is, the node takes no more entries, which bounds its memory.
    pub fn is_swamped(&self) -> bool {
        self.backlog.load(Relaxed) > BACKLOG_BYTES
    }
}

fn bytes(entries: &[Committed]) -> usize {
    entries.iter().map(|committed| committed.entry.data.len()).sum()
}

struct Worker {
    node: Arc<Node>,
    machines: HashMap<ShardId, (Generation, Box<Machine>)>,
    backlog: Arc<AtomicUsize>,
}

impl Worker {
    fn run(&mut self, queue: &mpsc::Receiver<(ShardId, Task)>) -> Result<()> {
        let mut renewed = Instant::now();
        loop {
            match queue.recv_timeout(Duration::from_secs(1)) {
                Ok((shard, task)) => self.take(shard, task)?,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
            }
            if renewed.elapsed() >= RENEW_EVERY {
                renewed = Instant::now();
                self.machines.keys().for_each(|shard| self.publish(*shard));
            }
        }
    }

    fn take(&mut self, shard: ShardId, task: Task) -> Result<()> {
        match task {
            Task::Open(generation, machine) => {
                drop(self.machines.insert(shard, (generation, machine)))
            }
            Task::Apply(entries) => {
                let bytes = bytes(&entries);
                janitor::wait_for_flushes(&self.node.disk);
                self.apply(shard, entries)?;
                self.backlog.fetch_sub(bytes, Relaxed);
            }
            Task::Discard(generation) => {
                self.machines.retain(|_, (open, _)| *open != generation);
                self.node.disk.drop_keyspace(shard, generation);
            }
        }
        self.publish(shard);
        Ok(())
    }

    fn apply(&mut self, shard: ShardId, entries: Vec<Committed>) -> Result<()> {
        let Some((generation, machine)) = self.machines.get_mut(&shard) else { return Ok(()) };
        match entries.into_iter().try_for_each(|committed| apply_one(machine, committed)) {
            Err(error) if error.is_corruption() => {
                self.node.replicas.damaged(shard, *generation, &error);
                self.machines.remove(&shard);
                Ok(())
            }
            result => result,
        }
    }

    fn publish(&self, shard: ShardId) {
        let open = self.machines.get(&shard);
        let current = open
            .map(|(generation, machine)| Current { generation: *generation, view: machine.view() });
        self.node.replicas.publish(shard, current);
    }
}

fn apply_one(machine: &mut Machine, Committed { entry, members, reply }: Committed) -> Result<()> {
    if members.is_some() || entry.data.is_empty() {
        machine.skip(entry.index, entry.term, members);
        return Ok(());
    }
    let outcome = machine.apply(entry.index, entry.term, &entry.data)?;
    reply.map(|reply| reply.send(Ok(outcome)));
    Ok(())
}
