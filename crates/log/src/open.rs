//! The logs that a process keeps in memory, within a budget however many tables it meets.
//!
//! Those used longest ago go first. One that a task still holds is *crowded out*: its idle committer
//! then ends, and the log goes at a later pruning. To forget a log costs only the reading of it again.
//! The name of its furthest segment stays, so that a rollback is still noticed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_format::codec::body_bytes;
use ledgerline_format::{Bookmark, Commit, LogId};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Log;

/// For all the logs of tables. See journal/bounded-memory.md.
const BUDGET: usize = 256 << 20;
/// What a short log takes with an idle committer.
const LEAST_BYTES: usize = 48 << 10;
/// How many times longer metadata is in memory than as MessagePack.
const EXPANSION: usize = 2;
/// So few logs are all kept, and none is weighed.
const FEW: usize = 8;
/// A log that has been used within this time is kept whatever the budget.
const IN_USE: Duration = Duration::from_secs(5);
/// A log that nothing has used for this long is forgotten whatever the budget.
const IDLE: Duration = Duration::from_secs(600);
const PRUNE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Open {
    logs: BTreeMap<LogId, Entry>,
    /// The furthest segment that was seen of each log that has been forgotten.
    forgotten: BTreeMap<LogId, Bookmark>,
    pruned: Instant,
}

#[derive(Debug)]
struct Entry {
    log: Arc<Log>,
    used: Instant,
    /// As of when it was last at rest.
    bytes: usize,
    is_weighed: bool,
}

impl Open {
    pub fn new() -> Self {
        Self { logs: BTreeMap::new(), forgotten: BTreeMap::new(), pruned: Instant::now() }
    }

    /// Counts as a use of the log.
    pub fn get_or(&mut self, id: LogId, new: impl FnOnce() -> Arc<Log>) -> Arc<Log> {
        let now = Instant::now();
        if now - self.pruned > PRUNE_EVERY {
            self.prune(now);
        }
        let new = || {
            let log = new();
            log.guard.lock().inherited = self.forgotten.remove(&id);
            Entry { log, used: now, bytes: LEAST_BYTES, is_weighed: false }
        };
        let entry = self.logs.entry(id).or_insert_with(new);
        (entry.used, entry.is_weighed) = (now, false);
        entry.log.crowding.is_out.store(false, SeqCst);
        entry.log.clone()
    }

    pub fn peek(&self, id: LogId) -> Option<&Log> {
        self.logs.get(&id).map(|entry| &*entry.log)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Log> {
        self.logs.values().map(|entry| &*entry.log)
    }

    fn prune(&mut self, now: Instant) {
        self.pruned = now;
        if self.logs.len() > FEW {
            self.crowd_out(now);
        }
        self.logs.retain(|id, Entry { log, used, .. }| {
            let stays = Arc::strong_count(log) > 1 || now - *used < IDLE && !log.is_crowded_out();
            if !stays {
                self.forgotten.extend(log.furthest_seen().map(|seen| (*id, seen)));
            }
            stays
        });
    }

    fn crowd_out(&mut self, now: Instant) {
        let mut tables = Vec::from_iter(self.logs.values_mut());
        tables.retain(|entry| entry.log.id != LogId::Lake);
        tables.sort_by_key(|entry| Reverse(entry.used));
        let mut total = 0;
        for entry in tables {
            let is_at_rest = now - entry.used > IN_USE;
            if is_at_rest && !std::mem::replace(&mut entry.is_weighed, true) {
                entry.bytes = entry.log.weigh();
            }
            total += entry.bytes;
            if is_at_rest && total > BUDGET && !entry.log.crowding.is_out.swap(true, SeqCst) {
                entry.log.crowding.told.notify_waiters();
            }
        }
    }
}

/// Tells those who hold a log that it is crowded out.
#[derive(Debug, Default)]
pub(crate) struct Crowding {
    is_out: AtomicBool,
    told: Notify,
}

impl Log {
    /// Whether the process wants this log's memory for others. Whatever can let go of it should.
    pub fn is_crowded_out(&self) -> bool {
        self.crowding.is_out.load(SeqCst)
    }

    /// Waits until it does.
    pub async fn crowded_out(&self) {
        let told = self.crowding.told.notified();
        if !self.is_crowded_out() {
            told.await;
        }
    }

    /// About how much memory it takes.
    fn weigh(&self) -> usize {
        // A long list of files is encoded in packed chunks, but is held unpacked too.
        let of_commit = |commit: &Commit| {
            let files = &commit.change.add;
            body_bytes(commit) + if files.is_long() { body_bytes(&files.as_slice()) } else { 0 }
        };
        let head = self.cached().or_else(|| self.last_seen()).map_or(0, |head| {
            body_bytes(&head.state) + head.tail.commits().iter().map(of_commit).sum::<usize>()
        });
        LEAST_BYTES + EXPANSION * (head + self.bases.lock().encoded_bytes())
    }
}
