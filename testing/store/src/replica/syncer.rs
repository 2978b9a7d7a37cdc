//! The thread that makes log entries durable, and only then sends what vouches for them.

use std::sync::{Arc, mpsc};

use raft::eraftpb::Message;
use raft_engine::LogBatch;

use super::{Event, Fitness};
use crate::disk::Generation;
use crate::map::ShardId;
use crate::node::Node;
use crate::{Result, sabotage};

const BATCH_BYTES: usize = 8 << 20;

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
        while let Ok(mut write) = queue.recv() {
            while write.batch.approximate_size() < BATCH_BYTES
                && let Ok(mut next) = queue.try_recv()
            {
                write.batch.merge(&mut next.batch)?;
                write.receipts.append(&mut next.receipts);
            }
            node.disk.log.write(&mut write.batch, sync)?;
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
