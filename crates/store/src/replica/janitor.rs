//! Slow background work: trimming logs, freeing space, and reading everything to find rot.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::Input;
use crate::disk::{self, Generation};
use crate::map::ShardId;
use crate::node::Node;
use crate::shard::{self, Applied, Command};
use crate::{Error, Result};

const TRIM_EVERY: Duration = Duration::from_secs(4);
const LARGE_LOG_BYTES: usize = 64 << 20;
/// Freeing space rewrites the shard, so it waits until there is this much, and a quarter, to gain.
const WORTH_FREEING_BYTES: u64 = 1 << 20;

pub fn start(node: &Arc<Node>, scrub_every: Duration) -> Result<()> {
    node.spawn_thread("flusher", flush_memtables)?;
    node.spawn_thread("trimmer", trim_logs)?;
    node.spawn_thread("reclaimer", reclaim_space)?;
    node.spawn_thread("scrubber", move |node| scrub(node, scrub_every))
}

/// Entries are dropped one round after the keyspace is synced, so a brief absence needs no copy.
fn trim_logs(node: &Arc<Node>) -> Result<()> {
    let mut synced: Vec<(ShardId, Generation, u64)> = Vec::new();
    loop {
        for _ in 0..4 {
            sleep(TRIM_EVERY / 4);
            if node.disk.log.get_used_size() > LARGE_LOG_BYTES {
                break;
            }
        }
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

fn flush_memtables(node: &Arc<Node>) -> Result<()> {
    let mut pause = Duration::ZERO;
    loop {
        sleep(pause);
        let keyspaces = node.replicas.views().map(|(_, view)| view.keyspace.clone()).collect();
        let busy = node.disk.flush_fullest(keyspaces)?;
        pause = if busy {
            Duration::from_millis(5)
        } else {
            (2 * pause).clamp(Duration::from_millis(5), Duration::from_millis(250))
        };
    }
}

fn reclaim_space(node: &Arc<Node>) -> Result<()> {
    let mut freed: HashMap<Generation, u64> = HashMap::new();
    loop {
        sleep(TRIM_EVERY);
        let (mut free, _) = disk::space(&node.disk.folder)?;
        let mut due = Vec::new();
        for (shard, current) in node.replicas.views() {
            let Applied { stored_bytes, deleted_bytes, .. } = current.applied;
            let (live, freed) = (
                stored_bytes.saturating_sub(deleted_bytes),
                freed.entry(current.generation).or_default(),
            );
            let garbage = deleted_bytes - *freed;
            let worth = WORTH_FREEING_BYTES.max(if node.is_disk_full() { 0 } else { live / 3 });
            // Files that are a quarter garbage are rewritten, which needs room for the rest.
            if let Some(left) = free.checked_sub(live.min(3 * garbage)).filter(|_| garbage >= worth)
            {
                free = left;
                *freed = deleted_bytes;
                due.push((shard, current.generation, current.keyspace.clone()));
            }
        }
        // The first pass finds the dead values, and the second rewrites the files that hold them.
        // The old files go once views that could see them have been renewed, two flushes later.
        for pass in (0..4).filter(|_| !due.is_empty()) {
            for (shard, generation, keyspace) in &due {
                let compact = || {
                    if pass < 2 { keyspace.major_compact().map_err(Error::from) } else { Ok(()) }
                };
                match node.disk.flush(keyspace).and_then(|()| compact()) {
                    Err(Error::Objects(fjall::Error::KeyspaceDeleted)) => {}
                    Err(error) if error.is_corruption() => {
                        node.replicas.damaged(*shard, *generation, &error)
                    }
                    result => result?,
                }
            }
            sleep(Duration::from_millis(1200));
        }
    }
}

fn scrub(node: &Arc<Node>, every: Duration) -> Result<()> {
    loop {
        sleep(every.mul_f64(rand::random_range(0.5..1.0)));
        for (shard, current) in node.replicas.views() {
            let (generation, mut pages, mut started) =
                (current.generation, current.pages(), Instant::now());
            drop(current);
            let checked = pages.try_for_each(|page| {
                sleep(20 * started.elapsed()); // A twentieth of one core and of the disk.
                started = Instant::now();
                page.map(drop)
            });
            if let Err(error) = checked {
                node.replicas.damaged(shard, generation, &error);
            }
        }
    }
}
