//! The checkpoints of one log that a process keeps at hand.
//!
//! A reader of a busy table meets a new checkpoint each time, and never wants the last one again.
//! So one that was only read as the latest goes once it is far behind, and takes its pieces out of
//! the cache with it. One that was sought out in the past stays until there are too many.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ledgerline_format::{Checkpoint, LogId};
use ledgerline_manifest::Manifests;

use crate::Base;

const MOST: usize = 48;
/// The latest version may be read from any of so many checkpoints.
pub const RECENT: usize = 16;

#[derive(Debug)]
pub struct Bases {
    log: LogId,
    manifests: Manifests,
    /// Most recently used first.
    kept: VecDeque<Kept>,
    /// The highest number so far.
    newest: u64,
}

#[derive(Debug)]
struct Kept {
    base: Arc<Base>,
    /// Whether it was wanted when it was no longer recent.
    is_sought: bool,
}

impl Bases {
    pub fn new(log: LogId, manifests: Manifests) -> Self {
        Self { log, manifests, kept: VecDeque::new(), newest: 0 }
    }

    pub fn get(&mut self, checkpoint: Checkpoint) -> Option<Arc<Base>> {
        let place = self.kept.iter().position(|kept| kept.base.checkpoint == Some(checkpoint))?;
        let base = self.kept.remove(place)?.base;
        Some(self.put_first(base))
    }

    pub fn keep(&mut self, base: Base) -> Arc<Base> {
        self.newest = self.newest.max(number(&base));
        let all = std::mem::take(&mut self.kept).into_iter();
        let (mut kept, mut gone): (VecDeque<_>, VecDeque<_>) =
            all.partition(|kept| kept.is_sought || self.is_recent(&kept.base));
        gone.extend(kept.drain(kept.len().min(MOST - 1)..));
        self.kept = kept;
        let base = self.put_first(Arc::new(base));
        self.forget(&gone);
        base
    }

    fn put_first(&mut self, base: Arc<Base>) -> Arc<Base> {
        self.kept.push_front(Kept { is_sought: !self.is_recent(&base), base: base.clone() });
        base
    }

    fn is_recent(&self, base: &Base) -> bool {
        self.newest - number(base) < RECENT as u64
    }

    /// Drops the pieces that only these bases name.
    fn forget(&self, gone: &VecDeque<Kept>) {
        let (LogId::Table(table), false) = (self.log, gone.is_empty()) else { return };
        let pieces = |all: &VecDeque<Kept>| {
            BTreeSet::from_iter(all.iter().flat_map(|kept| kept.base.manifest.pieces()))
        };
        self.manifests.forget(table, &pieces(gone) - &pieces(&self.kept));
    }
}

impl Drop for Bases {
    fn drop(&mut self) {
        let gone = std::mem::take(&mut self.kept);
        self.forget(&gone);
    }
}

fn number(base: &Base) -> u64 {
    base.checkpoint.map_or(0, |checkpoint| checkpoint.number)
}
