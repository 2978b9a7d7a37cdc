//! The thread that makes log entries durable, and only then sends what vouches for them.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::eraftpb::Message;
use raft_engine::LogBatch;

use super::{Event, Fitness, Stance, pace};
use crate::disk::Generation;
use crate::entry_files::Name;
use crate::map::ShardId;
use crate::node::Node;
use crate::{Result, sabotage};

const BATCH_BYTES: usize = 8 << 20;
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Write {
    pub batch: LogBatch,
    /// The large entries that the batch has stubs of, each with its keyspace.
    pub files: Vec<((ShardId, Generation), (Name, Bytes))>,
    pub receipts: Vec<Receipt>,
}

/// What may happen once a write, and every write before it, is synced.
#[derive(Default)]
pub struct Receipt {
    pub shard: ShardId,
    pub life: u64,
    pub number: u64,
    pub fitness: Fitness,
    pub messages: Vec<Message>,
    /// A keyspace that the log no longer names.
    pub replaced: Option<Generation>,
}

impl Write {
    pub fn is_empty(&self) -> bool {
        self.batch.is_empty() && self.receipts.is_empty()
    }

    fn bytes(&self) -> usize {
        let filed: usize = self.files.iter().map(|(_, (_, entry))| entry.len()).sum();
        filed + self.batch.approximate_size()
    }

    fn store(&mut self, node: &Node, sync: bool) -> Result<()> {
        let mut by_keyspace = BTreeMap::<_, Vec<_>>::new();
        for (keyspace, entry) in self.files.drain(..) {
            by_keyspace.entry(keyspace).or_default().push(entry);
        }
        for ((shard, generation), entries) in by_keyspace {
            // Only a leader is read.
            let leads = matches!(node.replicas.stance(shard), Some(Stance::Leader { .. }));
            node.disk.keyspace(shard, generation)?.entry_files.write(&entries, sync, leads)?;
        }
        node.disk.log.write(&mut self.batch, sync)
    }
}

pub fn start(node: &Arc<Node>) -> Result<mpsc::Sender<Write>> {
    let (writes, queue) = mpsc::channel::<Write>();
    let sync = !sabotage::is_on(sabotage::NO_SYNC);
    node.spawn_thread("syncer", move |node| {
        while let Some(mut write) = next_write(node, &queue)? {
            while write.bytes() < BATCH_BYTES
                && let Ok(mut next) = queue.try_recv()
            {
                write.batch.merge(&mut next.batch)?;
                write.files.append(&mut next.files);
                write.receipts.append(&mut next.receipts);
            }
            if !write.batch.is_empty() {
                node.pace.lock().begin(Instant::now());
                std::thread::sleep(node.disk.sync_delay);
                write.store(node, sync)?;
                node.pace.lock().end(Instant::now());
            }
            for receipt in &mut write.receipts {
                for message in receipt.messages.drain(..) {
                    node.peers.send(receipt.shard, receipt.fitness, &message);
                }
            }
            node.replicas.events.send(Event::Synced(write.receipts)).ok();
        }
        Ok(())
    })?;
    Ok(writes)
}

/// A slow disk has its work taken away, so it gets a write of its own now and then. Otherwise nobody
/// would learn that it has recovered.
fn next_write(node: &Node, queue: &mpsc::Receiver<Write>) -> Result<Option<Write>> {
    if node.sync_time() <= pace::QUICK {
        return Ok(queue.recv().ok());
    }
    match queue.recv_timeout(PROBE_EVERY) {
        Err(mpsc::RecvTimeoutError::Timeout) => {
            let mut probe = Write::default();
            probe.batch.put(ShardId::MAX, b"probe".to_vec(), Vec::new())?;
            Ok(Some(probe))
        }
        write => Ok(write.ok()),
    }
}
