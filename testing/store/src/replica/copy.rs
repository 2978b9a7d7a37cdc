//! Copying a whole shard to a replica that its log cannot bring up to date.
//!
//! The copy goes a page at a time into a new keyspace. The old one stays until the new one is
//! whole and synced.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Input, janitor};
use crate::Result;
use crate::disk::Generation;
use crate::keyspace::Keyspace;
use crate::map::{NodeId, ShardId};
use crate::node::Node;
use crate::peer::{Request, Response};
use crate::shard::{Machine, Page};

const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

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
pub struct Arrivals(Mutex<HashMap<ShardId, (Generation, Arc<Keyspace>)>>);

impl Arrivals {
    /// Returns whether the page was taken. Blocks.
    pub fn page(
        &self,
        node: &Node,
        shard: ShardId,
        generation: Generation,
        first: bool,
        pairs: &Page,
    ) -> Result<bool> {
        let mut arrivals = self.0.lock();
        if (first || node.is_disk_full())
            && let Some((abandoned, _)) = arrivals.remove(&shard)
        {
            node.disk.drop_keyspace(shard, abandoned);
        }
        if first && !node.is_disk_full() {
            arrivals.insert(shard, (generation, node.disk.create_keyspace(shard, generation)?));
        }
        let Some((_, keyspace)) = arrivals.get(&shard).filter(|(open, _)| *open == generation)
        else {
            return Ok(false);
        };
        let batch = pairs.iter().map(|(key, value)| (key[..].into(), Some(value[..].into())));
        janitor::wait_for_flushes(node);
        keyspace.write(batch.collect(), 0);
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
        let arrived = self.0.lock().extract_if(|_, (open, _)| *open == generation).next();
        let Some((_, (_, keyspace))) = arrived else { return Ok(false) };
        // Left open, a copy that failed to flush would count against the node's memory for good.
        let opened = keyspace.flush().and_then(|()| Machine::open(keyspace));
        let machine = Box::new(opened.inspect_err(|_| node.disk.drop_keyspace(shard, generation))?);
        node.replicas.tell(shard, Input::Install { machine, generation, leader, term });
        Ok(true)
    }
}
