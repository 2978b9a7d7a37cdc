//! The checkpoints of one log that a process keeps at hand.
//!
//! A reader of a busy table meets a new checkpoint each time, and never wants the last one again.
//! So one that was only read as the latest goes once it is far behind. One that was sought out in
//! the past stays until there are too many.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_format::Checkpoint;
use ledgerline_format::codec::body_bytes;

use crate::Base;

const MOST: usize = 48;
/// One that is fewer checkpoints than this behind the newest was probably wanted as the latest.
const RECENT: usize = 16;

#[derive(Debug, Default)]
pub struct Bases {
    /// Most recently used first.
    kept: VecDeque<Kept>,
    /// The highest number so far.
    newest: u64,
    /// The snapshot of the pin that was last read.
    pub pinned: Option<Arc<Base>>,
}

#[derive(Debug)]
struct Kept {
    base: Arc<Base>,
    /// Whether it was wanted when it was no longer recent.
    is_sought: bool,
}

impl Bases {
    pub fn get(&mut self, checkpoint: Checkpoint) -> Option<Arc<Base>> {
        let place = self.kept.iter().position(|kept| kept.base.checkpoint == Some(checkpoint))?;
        let base = self.kept.remove(place)?.base;
        Some(self.put_first(base))
    }

    pub fn keep(&mut self, base: Base) -> Arc<Base> {
        self.newest = self.newest.max(number(&base));
        self.kept.retain(|kept| kept.is_sought || is_recent(&kept.base, self.newest));
        self.kept.truncate(MOST - 1);
        self.put_first(Arc::new(base))
    }

    pub fn encoded_bytes(&self) -> usize {
        let of = |it: &Base| body_bytes(&(&it.manifest, &it.definition, &it.earlier, &it.stretch));
        self.kept.iter().map(|kept| &kept.base).chain(&self.pinned).map(|base| of(base)).sum()
    }

    fn put_first(&mut self, base: Arc<Base>) -> Arc<Base> {
        let is_sought = !is_recent(&base, self.newest);
        self.kept.push_front(Kept { base: base.clone(), is_sought });
        base
    }
}

fn is_recent(base: &Base, newest: u64) -> bool {
    newest - number(base) < RECENT as u64
}

fn number(base: &Base) -> u64 {
    base.checkpoint.map_or(0, |checkpoint| checkpoint.number)
}
