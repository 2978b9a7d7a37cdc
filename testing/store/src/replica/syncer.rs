//! The threads that make log entries durable, and only then send what vouches for them.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb::Message;
use raft_engine::LogBatch;

use super::{Event, Fitness, Stance, pace};
use crate::disk::Generation;
use crate::entry_files::Name;
use crate::map::ShardId;
use crate::node::Node;
use crate::{Error, Result, sabotage};

const BATCH_BYTES: usize = 8 << 20;
/// A new file waits for the disk five times or so, and one thread would spend all its time on that.
const FILERS: usize = 12;
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Write {
    pub batch: LogBatch,
    /// The large entries that the batch has stubs of.
    pub files: Vec<LargeEntry>,
    /// The sizes of those that are being written, and word of their syncs.
    filing: Vec<(usize, mpsc::Receiver<Result<()>>)>,
    pub receipts: Vec<Receipt>,
}

pub struct LargeEntry {
    pub shard: ShardId,
    pub generation: Generation,
    pub name: Name,
    pub bytes: Bytes,
}

impl LargeEntry {
    fn store(&self, node: &Node, sync: bool) -> Result<()> {
        std::thread::sleep(2 * node.disk.sync_delay); // For its bytes, and for its name.
        // Only a leader is read.
        let leads = matches!(node.replicas.stance(self.shard), Some(Stance::Leader { .. }));
        let keyspace = node.disk.keyspace(self.shard, self.generation)?;
        keyspace.entry_files.write(self.name, &self.bytes, sync, leads)
    }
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
        let filed: usize = self.filing.iter().map(|(bytes, _)| bytes).sum();
        filed + self.batch.approximate_size()
    }

    fn merge(&mut self, Self { mut batch, files, filing, receipts }: Self) -> Result<()> {
        self.files.extend(files);
        self.filing.extend(filing);
        self.receipts.extend(receipts);
        Ok(self.batch.merge(&mut batch)?)
    }

    fn await_files(&mut self) -> Result<()> {
        self.filing
            .drain(..)
            .try_for_each(|(_, synced)| synced.recv().or(Err(Error::ThreadDied))?)
    }

    fn store(&mut self, node: &Node, sync: bool) -> Result<()> {
        let _room = node.is_disk_full().then(|| node.disk.ballast.lend(self.bytes() as u64));
        self.await_files()?;
        node.disk.log.write(&mut self.batch, sync)
    }
}

/// The way in to the threads.
pub struct Syncer {
    writes: mpsc::Sender<Write>,
    files: mpsc::Sender<(LargeEntry, mpsc::Sender<Result<()>>)>,
}

impl Syncer {
    /// Its files are begun at once, beside earlier writes.
    pub fn send(&self, mut write: Write) {
        for entry in write.files.drain(..) {
            let (done, synced) = mpsc::channel();
            write.filing.push((entry.bytes.len(), synced));
            self.files.send((entry, done)).ok();
        }
        self.writes.send(write).ok();
    }
}

pub fn start(node: &Arc<Node>) -> Result<Syncer> {
    let (writes, queue) = mpsc::channel::<Write>();
    let sync = !sabotage::is_on(sabotage::NO_SYNC);
    let (files, unfiled) = mpsc::channel::<(LargeEntry, mpsc::Sender<_>)>();
    for unfiled in std::iter::repeat_n(Arc::new(Mutex::new(unfiled)), FILERS) {
        node.spawn_thread("filer", move |node| {
            for (entry, done) in std::iter::from_fn(|| unfiled.lock().recv().ok()) {
                done.send(entry.store(node, sync)).ok();
            }
            Ok(())
        })?;
    }
    // Were they to end with the driver, the node might hear of that before it hears why.
    std::mem::forget(files.clone());
    node.spawn_thread("syncer", move |node| {
        while let Some(mut write) = next_write(node, &queue)? {
            while write.bytes() < BATCH_BYTES
                && let Ok(next) = queue.try_recv()
            {
                write.merge(next)?;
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
    Ok(Syncer { writes, files })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_writes_wait_for_the_files_of_each() {
        let ((writes, queue), (files, unfiled)) = (mpsc::channel(), mpsc::channel());
        let syncer = Syncer { writes, files };
        for (index, outcome) in [(1, Ok(())), (2, Err(Error::Corrupt))] {
            let name = Name { index, term: 1 };
            let entry = LargeEntry { shard: 0, generation: 0, name, bytes: Bytes::new() };
            syncer.send(Write { files: vec![entry], ..Write::default() });
            unfiled.recv().unwrap().1.send(outcome).unwrap();
        }
        let mut write = queue.recv().unwrap();
        write.merge(queue.recv().unwrap()).unwrap();
        assert!(matches!(write.await_files(), Err(Error::Corrupt)));
    }
}
