//! Staying clear of a full disk.
//!
//! Puts stop at a reserve, which leaves room for deletes and for the rewriting that frees space.
//! That rewriting copies a shard's keys and small objects, so the reserve grows with the largest.
//! If something else fills the disk, a ballast file is given up so that the node can start again.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use crate::node::Node;
use crate::{Result, disk};

const BALLAST: &str = "ballast";

pub fn watch(node: &Arc<Node>, reserve_mib: Option<u32>) -> Result<()> {
    let ballast = node.disk.folder.join(BALLAST);
    loop {
        let (free, total) = disk::space(&node.disk.folder)?;
        let reserve = reserve_mib.map_or((total / 4).min(1 << 30), |mib| u64::from(mib) << 20);
        let free = free.saturating_sub(node.disk.spoken_for_bytes());
        node.set_room(free.saturating_sub(reserve));
        let is_tight = free < 8 * reserve;
        if is_tight && free > 2 * reserve && !ballast.exists() {
            // Not every file system can do this, and the node works without it.
            File::create(&ballast)
                .map(|file| {
                    rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, reserve / 2)
                })
                .ok();
        }
        sleep(Duration::from_millis(if is_tight { 20 } else { 500 }));
    }
}

pub fn drop_ballast(folder: &Path) {
    fs::remove_file(folder.join(BALLAST)).ok();
}
