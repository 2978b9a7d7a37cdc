//! Staying clear of a full disk.
//!
//! Puts stop at a reserve, which leaves room for deletes and for the rewriting that frees space.
//! That rewriting copies a shard's keys and small objects, so the reserve grows with the largest.
//! In case something else fills the disk, the ballast holds the room for that copy, and half a
//! reserve more once the disk is tight.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use crate::ballast::SLACK_BYTES;
use crate::node::Node;
use crate::{Result, disk};

pub fn reserve_bytes(reserve_mib: Option<u32>, disk_bytes: u64) -> u64 {
    reserve_mib.map_or((disk_bytes / 4).min(1 << 30), |mib| u64::from(mib) << 20)
}

pub fn watch(node: &Arc<Node>, reserve_mib: Option<u32>) -> Result<()> {
    let (ballast, mut has_margin) = (&node.disk.ballast, None);
    loop {
        let (held, (free, total)) = (ballast.bytes(), disk::space(&node.disk.folder)?);
        let reserve = reserve_bytes(reserve_mib, total);
        let merge = node.disk.largest_merge_bytes();
        let free = (free + held.min(merge)).saturating_sub(node.disk.spoken_for_bytes());
        node.set_room(free.saturating_sub(reserve));
        let is_tight = free < 8 * reserve;
        let had_margin = has_margin.unwrap_or(held >= reserve / 2);
        let has_margin = *has_margin.insert(is_tight && (had_margin || free > 2 * reserve));
        let margin = if has_margin { reserve / 2 } else { 0 };
        ballast.hold(merge + margin.max(SLACK_BYTES));
        sleep(Duration::from_millis(if is_tight { 20 } else { 500 }));
    }
}
