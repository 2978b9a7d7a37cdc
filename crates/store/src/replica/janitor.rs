//! Slow background work: trimming logs, freeing space, and reading everything to find rot.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::{Current, Input};
use crate::Result;
use crate::disk::{self, Generation};
use crate::map::ShardId;
use crate::node::Node;
use crate::shard::{self, Command};

const TRIM_EVERY: Duration = Duration::from_secs(4);
/// Freeing space rewrites the shard, so it waits until there is this much, and a quarter, to gain.
const WORTH_FREEING_BYTES: u64 = 1 << 20;

pub fn start(node: &Arc<Node>, scrub_every: Duration) -> Result<()> {
    node.spawn_thread("trimmer", trim_logs)?;
    node.spawn_thread("reclaimer", reclaim_space)?;
    node.spawn_thread("scrubber", move |node| scrub(node, scrub_every))
}

/// Entries are dropped one round after the keyspace is synced, so a brief absence needs no copy.
fn trim_logs(node: &Arc<Node>) -> Result<()> {
    let mut synced: Vec<(ShardId, Generation, u64)> = Vec::new();
    loop {
        sleep(TRIM_EVERY);
        for &(shard, generation, through) in &synced {
            node.replicas.tell(shard, Input::Compact { generation, through });
        }
        let applied =
            node.replicas.views().map(|(shard, at)| (shard, at.generation, at.applied.index));
        let applied: Vec<_> = applied.collect();
        if applied != synced {
            node.disk.sync_objects()?;
            synced = applied;
        }
        node.disk.log.purge_expired_files()?;
        for (shard, _) in node.replicas.views().filter(|(_, view)| view.needs_sweep(shard::now())) {
            let node = node.clone();
            node.clone()
                .spawn(async move { node.write_if_leading(shard, Command::Sweep).await })
                .detach();
        }
    }
}

fn reclaim_space(node: &Arc<Node>) -> Result<()> {
    let mut freed: HashMap<Generation, u64> = HashMap::new();
    loop {
        sleep(TRIM_EVERY);
        let shards: Vec<_> = node.replicas.views().map(|(shard, _)| shard).collect();
        for shard in shards {
            let Some(current) = node.replicas.view(shard) else { continue };
            let (generation, keyspace) = (current.generation, current.keyspace.clone());
            let (stored, deleted) = (current.applied.stored_bytes, current.applied.deleted_bytes);
            drop(current);
            let garbage = deleted - freed.get(&generation).copied().unwrap_or_default();
            let live = stored.saturating_sub(deleted);
            if garbage < WORTH_FREEING_BYTES.max(live / 3)
                || disk::space(&node.disk.folder)?.0 < 2 * live
            {
                continue;
            }
            match node.disk.compact(&keyspace) {
                Err(error) if error.is_corruption() => {
                    node.replicas.damaged(shard, generation, &error)
                }
                compacted => compacted?,
            }
            freed.insert(generation, deleted);
        }
    }
}

fn scrub(node: &Arc<Node>, every: Duration) -> Result<()> {
    loop {
        sleep(every.mul_f64(rand::random_range(0.5..1.0)));
        let shards: Vec<_> = node.replicas.views().map(|(shard, _)| shard).collect();
        for shard in shards {
            let mut after = Some(Bytes::new());
            while let Some((current, key)) = node.replicas.view(shard).zip(after) {
                let started = Instant::now();
                after = scrub_page(node, shard, &current, &key);
                drop(current);
                sleep(20 * started.elapsed()); // A twentieth of one core and of the disk.
            }
        }
    }
}

fn scrub_page(node: &Node, shard: ShardId, current: &Current, after: &[u8]) -> Option<Bytes> {
    let page = current
        .page(after)
        .inspect_err(|error| node.replicas.damaged(shard, current.generation, error));
    page.ok()?.pop().map(|(key, _)| key)
}
