//! Slow background work: flushing, trimming logs, freeing space, and reading everything to find rot.

use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::log::Record;
use super::{Input, Stance};
use crate::disk::{self, Disk, Generation};
use crate::keyspace::Keyspace;
use crate::map::ShardId;
use crate::node::Node;
use crate::shard::{self, Applied, Command};
use crate::{Error, Result};

/// For all of a node's shards together.
const MEMTABLE_BYTES: u64 = 40 << 20;
const TRIM_EVERY: Duration = Duration::from_secs(4);
const LONGEST_SCRUB_PAUSE: Duration = Duration::from_secs(2);
const LARGE_LOG_BYTES: usize = 64 << 20;
/// To free its old files, the log writes anew whatever is still needed from the older two thirds of it.
/// Where there is room it grows so long, or for so long, that this is next to nothing.
const PURGED_LOG_BYTES: u64 = 512 << 20;
const PURGE_EVERY: Duration = Duration::from_secs(20);
/// Unless the disk is full, freeing space waits until there is this much, and a quarter, to gain.
const WORTH_FREEING_BYTES: u64 = 1 << 20;

pub fn start(node: &Arc<Node>, scrub_every: Duration) -> Result<()> {
    node.spawn_thread("flusher", flush_memtables)?;
    node.spawn_thread("compactor", compact_keyspaces)?;
    node.spawn_thread("trimmer", trim_logs)?;
    node.spawn_thread("reclaimer", reclaim_space)?;
    node.spawn_thread("scrubber", move |node| scrub(node, scrub_every))
}

/// Entries are dropped one round after they are flushed, so a brief absence needs no copy.
fn trim_logs(node: &Arc<Node>) -> Result<()> {
    let (mut flushed, mut purged) = (Vec::new(), Instant::now());
    loop {
        for _ in 0..4 {
            sleep(TRIM_EVERY / 4);
            if node.disk.log.get_used_size() > LARGE_LOG_BYTES {
                break;
            }
        }
        for ((shard, generation), through) in flushed {
            node.replicas.tell(shard, Input::Compact { generation, through });
        }
        let keyspaces = node.disk.keyspaces().into_iter();
        flushed = keyspaces.map(|(name, keyspace)| (name, keyspace.flushed_index())).collect();
        let is_long =
            node.disk.log.get_used_size() as u64 >= PURGED_LOG_BYTES.min(node.room() / 64);
        if is_long || purged.elapsed() > PURGE_EVERY {
            node.disk.log.purge_expired_files()?;
            purged = Instant::now();
        }
        for (shard, _) in node.replicas.views().filter(|(_, view)| view.needs_sweep(shard::now())) {
            let node = node.clone();
            node.clone()
                .spawn(async move { node.write_if_leading(shard, Command::Sweep).await })
                .detach();
        }
    }
}

/// Holds up a writer that has got too far ahead of the disk.
pub fn wait_for_flushes(disk: &Disk) {
    while disk.unflushed_bytes() > 2 * MEMTABLE_BYTES {
        sleep(Duration::from_millis(2));
    }
}

/// Flushes one keyspace at a time: the fullest of those that are due, or of all if memory is short.
fn flush_memtables(node: &Arc<Node>) -> Result<()> {
    loop {
        let unflushed = node.disk.unflushed_bytes();
        let mut due = node.disk.keyspaces();
        due.retain(|(_, keyspace)| unflushed > MEMTABLE_BYTES || keyspace.is_flush_due());
        match due.into_iter().max_by_key(|(_, keyspace)| keyspace.unflushed_bytes()) {
            Some(((shard, _), keyspace)) if flush_if_it_fits(node, shard, &keyspace)? => {}
            _ => sleep(Duration::from_millis(if unflushed > 0 { 20 } else { 250 })),
        }
    }
}

/// A flush that fails stops the node, which could have gone on serving gets.
fn flush_if_it_fits(node: &Node, shard: ShardId, keyspace: &Keyspace) -> Result<bool> {
    let _room = node.disk.ballast.lend(keyspace.unflushed_bytes());
    if !keyspace.can_flush_into(disk::space(&node.disk.folder)?.0) {
        return Ok(false);
    }
    match node.replicas.stance(shard) {
        // Only a leader is read.
        Some(Stance::Witness { .. }) => keyspace.flush_uncached()?,
        _ => keyspace.flush()?,
    }
    Ok(true)
}

fn compact_keyspaces(node: &Arc<Node>) -> Result<()> {
    loop {
        sleep(Duration::from_millis(if node.disk.unflushed_bytes() > 0 { 50 } else { 500 }));
        for (name, keyspace) in node.disk.keyspaces() {
            let _room =
                keyspace.wants_compaction().then(|| node.disk.ballast.lend(keyspace.merge_bytes()));
            // A merge that fills the disk stops the node, and would again at each start.
            if disk::space(&node.disk.folder)?.0 > keyspace.merge_bytes() {
                tend(node, name, || keyspace.compact())?;
            }
            tend(node, name, || keyspace.release())?;
        }
    }
}

/// Runs work that reads a keyspace's files, and so may find them damaged.
fn tend(
    node: &Node,
    (shard, generation): (ShardId, Generation),
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    // The engine panics on some garbled files, and is then of no further use.
    match catch_unwind(AssertUnwindSafe(work)).map_err(|_| Error::Corrupt)? {
        Err(error) if error.is_corruption() => node.replicas.damaged(shard, generation, &error),
        result => result?,
    }
    Ok(())
}

fn reclaim_space(node: &Arc<Node>) -> Result<()> {
    // How far each shard had got at the last pass. One on a full disk frees what others leave.
    let mut freed: HashMap<(Generation, bool), u64> = HashMap::new();
    loop {
        sleep(TRIM_EVERY);
        node.arrivals.drop_abandoned(&node.disk, Instant::now());
        // A view that is kept holds on to the very files that are to go.
        let shards = node.replicas.views().map(|(shard, current)| {
            ((shard, current.generation), current.applied.clone(), current.keyspace().clone())
        });
        for (name, applied, keyspace) in shards.collect::<Vec<_>>() {
            if let Some(record) = Record::load(&node.disk, name.0)?
                && record.generation == Some(name.1)
            {
                tend(node, name, || keyspace.sweep_entry_files(record.base.index))?;
            }
            let Applied { stored_bytes, deleted_bytes, index, .. } = applied;
            let (live, is_full) = (stored_bytes.saturating_sub(deleted_bytes), node.is_disk_full());
            // On a full disk any entry counts: an empty object's key takes room too.
            let (progress, worth, least_share) = if is_full {
                (index, 1, 0.01)
            } else {
                (deleted_bytes, WORTH_FREEING_BYTES.max(live / 3), 0.25)
            };
            let freed = freed.entry((name.1, is_full)).or_default();
            if progress - *freed >= worth {
                let _room = node.disk.ballast.lend(keyspace.reclaim_bytes());
                tend(node, name, || {
                    if keyspace.reclaim(least_share, || Ok(disk::space(&node.disk.folder)?.0))? {
                        *freed = progress;
                    }
                    Ok(())
                })?;
            }
        }
    }
}

fn scrub(node: &Arc<Node>, every: Duration) -> Result<()> {
    // A merge that fails leaves its files until the next start, so it is not tried again.
    let mut damaged = HashSet::new();
    loop {
        sleep(every.mul_f64(rand::random_range(0.5..1.0)));
        for (shard, current) in node.replicas.views() {
            let (generation, keyspace) = (current.generation, current.keyspace().clone());
            let (mut pages, mut started) = (current.pages(), Instant::now());
            let is_only_copy = current.applied.members.voters == [node.id];
            drop(current);
            let mut pause = || {
                // A twentieth of one core and of the disk, but a freeze is not made up for.
                sleep(LONGEST_SCRUB_PAUSE.min(20 * started.elapsed()));
                started = Instant::now();
            };
            // The files show what the disk did, and the chunks what happened on the way to it.
            let check = AssertUnwindSafe(|| {
                if is_only_copy && !damaged.contains(&(shard, generation)) {
                    keyspace.mend_files(&mut pause, || Ok(disk::space(&node.disk.folder)?.0))?;
                } else {
                    keyspace.check_files(&mut pause)?;
                }
                pages.try_for_each(|page| page.map(|_| pause()))
            });
            if let Err(error) = catch_unwind(check).map_err(|_| Error::Corrupt)?
                && !error.is_shortage()
            {
                damaged.insert((shard, generation));
                node.replicas.damaged(shard, generation, &error);
            }
        }
    }
}
