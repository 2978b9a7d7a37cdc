//! Freeing the chunks of puts whose nodes stopped midway.
//!
//! A leader asks every node which bodies it is still receiving. A wrong verdict loses nothing: a put
//! that lacks a chunk is refused, and a discard spares a body that has become an object.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::gossip;
use crate::map::ShardId;
use crate::node::Node;
use crate::replica::Stance;
use crate::shard::{Command, Id};

const LOOK_EVERY: Duration = Duration::from_secs(4);

/// While any node is silent, a body waits for `dead_after`.
pub async fn run(node: Arc<Node>, dead_after: Duration) {
    // When each body was first seen, or last claimed.
    let mut seen: HashMap<(ShardId, Id), Instant> = HashMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        let reader = node.clone();
        let staged = spawn_blocking(move || in_led_shards(&reader)).await.unwrap_or_default();
        let now = Instant::now();
        seen = staged.into_iter().map(|it| (it, *seen.get(&it).unwrap_or(&now))).collect();
        if seen.values().all(|since| *since == now) {
            continue;
        }
        let others = gossip::others(&node).into_iter();
        let greetings = join_all(others.map(|other| gossip::greet(&node, other))).await;
        let wait = if greetings.contains(&None) { dead_after } else { Duration::ZERO };
        for (&(shard, blob), since) in &mut seen {
            let mut lists = greetings.iter().flatten().map(|it| it.receiving.as_ref());
            let is_ours = node.receiving.lock().contains(&blob);
            if is_ours || lists.any(|list| list.is_none_or(|list| list.contains(&blob))) {
                *since = now;
            } else if now - *since > wait {
                let node = node.clone();
                let discard = Command::Discard { blob };
                tokio::spawn(async move { node.write_if_leading(shard, discard).await });
            }
        }
    }
}

fn in_led_shards(node: &Node) -> Vec<(ShardId, Id)> {
    let mut staged = Vec::new();
    for (shard, view) in node.replicas.views() {
        if let Some(Stance::Leader { .. }) = node.replicas.stance(shard) {
            staged.extend(view.staged().into_iter().flatten().map(|blob| (shard, blob)));
        }
    }
    staged
}
