//! Spreading the map. A node compares digests with a random other, often after news and seldom
//! otherwise, so the cost per node does not grow with the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::map::NodeId;
use crate::node::Node;
use crate::peer::{Greeting, Request, Response};
use crate::replica::pace;

const PATIENCE: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<Node>) {
    let mut changes = node.map_changes();
    changes.mark_changed();
    loop {
        let pause = if node.has_gossiped.load(Relaxed) { 1000 } else { 100 };
        let news = timeout(Duration::from_millis(pause), changes.changed()).await.is_ok();
        let chosen =
            others(&node).into_iter().choose_multiple(&mut rand::rng(), if news { 3 } else { 1 });
        join_all(chosen.into_iter().map(|other| exchange(&node, other))).await;
        if news {
            let node = node.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || node.save_map()).await {
                tracing::warn!(%error, "the map was not saved");
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}

/// Tells every node that answers, at once.
pub async fn broadcast(node: &Node) {
    join_all(others(node).into_iter().map(|other| exchange(node, other))).await;
}

/// Leaves both nodes with the same map, and returns how many bytes the other has room for.
/// A slow disk has room for none.
pub async fn exchange(node: &Node, other: NodeId) -> Option<u64> {
    let Greeting { room, sync_time, map, .. } = greet(node, other).await?;
    if let Some(theirs) = map {
        node.change_map(|own| own.merge(*theirs));
        let merged = Box::new(node.map().clone());
        call(node, other, Request::Merge(merged)).await?;
    }
    node.has_gossiped.store(true, Relaxed);
    Some(if pace::is_slow(sync_time.unwrap_or_default(), node.sync_time()) { 0 } else { room })
}

pub async fn greet(node: &Node, other: NodeId) -> Option<Greeting> {
    let digest = node.map().digest();
    match call(node, other, Request::Hello { digest }).await? {
        Response::Hello(greeting) => Some(greeting),
        _ => None,
    }
}

async fn call(node: &Node, other: NodeId, request: Request) -> Option<Response> {
    timeout(PATIENCE, node.peers.call(other, request)).await.ok().flatten()
}

pub fn others(node: &Node) -> Vec<NodeId> {
    node.map().addresses.keys().copied().filter(|other| *other != node.id).collect()
}
