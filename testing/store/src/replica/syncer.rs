//! The thread that makes log entries durable, and only then sends what vouches for them.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use raft::eraftpb::Message;
use raft_engine::LogBatch;

use super::{Event, Fitness, pace};
use crate::disk::Generation;
use crate::map::ShardId;
use crate::node::Node;
use crate::{Result, sabotage};

const BATCH_BYTES: usize = 8 << 20;
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Write {
    pub batch: LogBatch,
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
}

pub fn start(node: &Arc<Node>) -> Result<mpsc::Sender<Write>> {
    let (writes, queue) = mpsc::channel::<Write>();
    let sync = !sabotage::is_on(sabotage::NO_SYNC);
    node.spawn_thread("syncer", move |node| {
        while let Some(mut write) = next_write(node, &queue)? {
            while write.batch.approximate_size() < BATCH_BYTES
                && let Ok(mut next) = queue.try_recv()
            {
                write.batch.merge(&mut next.batch)?;
                write.receipts.append(&mut next.receipts);
            }
            if !write.batch.is_empty() {
                node.pace.lock().begin(Instant::now());
                std::thread::sleep(node.disk.sync_delay);
                node.disk.log.write(&mut write.batch, sync)?;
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
