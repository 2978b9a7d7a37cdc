//! Copying a whole shard to a replica that its log cannot bring up to date.
//!
//! The copy goes a page at a time into a new keyspace. The old one stays until the new one is
//! whole and synced.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Input, janitor};
use crate::Result;
use crate::disk::{Disk, Generation};
use crate::keyspace::Keyspace;
use crate::map::{NodeId, ShardId};
use crate::node::Node;
use crate::peer::{Request, Response};
use crate::shard::{Machine, Page};

const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// If a sender that was silent for so long is still there, it starts again.
const ABANDONED: Duration = Duration::from_secs(60);

pub async fn send(node: Arc<Node>, shard: ShardId, to: NodeId, term: u64) {
    let sent = send_pages(&node, shard, to, term).await.is_some();
    if !sent {
        sleep(Duration::from_millis(500)).await;
    }
    node.replicas.tell(shard, Input::CopyEnded { to, sent });
}

async fn send_pages(node: &Node, shard: ShardId, to: NodeId, term: u64) -> Option<()> {
    let (current, generation) = (node.replicas.view(shard)?, rand::random());
    let call = async |request| {
        let response = timeout(PAGE_TIMEOUT, node.peers.call(to, request)).await;
        matches!(response, Ok(Some(Response::Done))).then_some(())
    };
    let (mut pages, source, mut first) = (current.pages(), current.generation, true);
    drop(current);
    loop {
        let page;
        (page, pages) = spawn_blocking(move || (pages.next(), pages)).await.ok()?;
        let Some(page) = page else { break };
        let pairs = page.inspect_err(|error| node.replicas.damaged(shard, source, error)).ok()?;
        call(Request::Page { shard, generation, first, pairs }).await?;
        first = false;
    }
    call(Request::Install { shard, generation, leader: node.id, term }).await
}

/// The copies that this node is receiving, one for each shard at most. Kept in memory, so a
/// restart makes the sender start again.
#[derive(Default)]
pub struct Arrivals(Mutex<HashMap<ShardId, Arrival>>);

struct Arrival {
    generation: Generation,
    keyspace: Arc<Keyspace>,
    last_page: Instant,
}

impl Arrivals {
    /// Returns whether the page was taken. Blocks.
    pub fn page(
        &self,
        disk: &Disk,
        is_disk_full: bool,
        (shard, generation): (ShardId, Generation),
        first: bool,
        pairs: &Page,
    ) -> Result<bool> {
        let mut arrivals = self.0.lock();
        if (first || is_disk_full)
            && let Some(abandoned) = arrivals.remove(&shard)
        {
            disk.drop_keyspace(shard, abandoned.generation);
        }
        if first && !is_disk_full {
            let keyspace = disk.create_keyspace(shard, generation)?;
            arrivals.insert(shard, Arrival { generation, keyspace, last_page: Instant::now() });
        }
        let Some(arrival) = arrivals.get_mut(&shard).filter(|it| it.generation == generation)
        else {
            return Ok(false);
        };
        let batch = pairs.iter().map(|(key, value)| (key[..].into(), Some(value[..].into())));
        janitor::wait_for_flushes(disk);
        arrival.keyspace.write(batch.collect(), 0);
        arrival.last_page = Instant::now();
        Ok(true)
    }

    /// Returns whether the copy was whole. Blocks.
    pub fn install(
        &self,
        node: &Node,
        shard: ShardId,
        generation: Generation,
        leader: NodeId,
        term: u64,
    ) -> Result<bool> {
        let Some(machine) = self.finish(&node.disk, shard, generation)? else { return Ok(false) };
        node.replicas.tell(shard, Input::Install { machine, generation, leader, term });
        Ok(true)
    }

    fn finish(
        &self,
        disk: &Disk,
        shard: ShardId,
        generation: Generation,
    ) -> Result<Option<Box<Machine>>> {
        let arrived = self.0.lock().extract_if(|_, it| it.generation == generation).next();
        let Some((_, Arrival { keyspace, .. })) = arrived else { return Ok(None) };
        // Left open, a copy that failed to flush would count against the node's memory for good.
        let opened = keyspace.flush().and_then(|()| Machine::open(keyspace));
        Ok(Some(opened.inspect_err(|_| disk.drop_keyspace(shard, generation))?.into()))
    }

    /// Frees the space of copies whose senders have fallen silent.
    pub fn drop_abandoned(&self, disk: &Disk, now: Instant) {
        // A page may be waiting for the very room that the caller goes on to free.
        let Some(mut arrivals) = self.0.try_lock() else { return };
        for (shard, it) in arrivals.extract_if(|_, it| now > it.last_page + ABANDONED) {
            disk.drop_keyspace(shard, it.generation);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::generations;

    fn send(arrivals: &Arrivals, disk: &Disk, first: bool) -> bool {
        let page = vec![(b"key".to_vec().into(), vec![7; 1000].into())];
        arrivals.page(disk, false, (0, 1), first, &page).unwrap()
    }

    #[test]
    fn a_copy_is_dropped_once_its_sender_is_silent() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, arrivals) = (Disk::open(folder.path()).unwrap(), Arrivals::default());
        assert!(send(&arrivals, &disk, true));
        let between = Instant::now();
        assert!(send(&arrivals, &disk, false));
        arrivals.drop_abandoned(&disk, between + ABANDONED);
        assert_eq!(generations(folder.path(), 0).unwrap(), [1]);

        arrivals.drop_abandoned(&disk, Instant::now() + ABANDONED * 2);
        assert!(generations(folder.path(), 0).unwrap().is_empty());
        // A sender that wakes cannot finish it with the first pages missing.
        assert!(!send(&arrivals, &disk, false));
        assert!(arrivals.finish(&disk, 0, 1).unwrap().is_none());
    }

    #[test]
    fn a_copy_that_fails_to_flush_keeps_neither_memory_nor_space() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, arrivals) = (Disk::open(folder.path()).unwrap(), Arrivals::default());
        assert!(send(&arrivals, &disk, true));
        std::fs::remove_dir(folder.path().join("data/objects/keyspaces/0-1/tables")).unwrap();
        assert!(disk.unflushed_bytes() > 0 && arrivals.finish(&disk, 0, 1).is_err());
        assert_eq!(disk.unflushed_bytes(), 0);
        assert!(generations(folder.path(), 0).unwrap().is_empty());
    }
}
