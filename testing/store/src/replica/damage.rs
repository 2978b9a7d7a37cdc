//! What a replica does about files that fail: it asks for a copy, and meanwhile tries them again.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::Member;
use super::placement::room_needed;
use crate::map::ShardId;
use crate::node::Node;

const FIRST_PAUSE: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub enum Damage {
    /// Its bytes are wrong, and only a copy mends that.
    Corrupt,
    /// The disk refused a read. The task ends once it has read the whole replica without a fault.
    Unreadable(AbortOnDropHandle<()>),
}

impl Member {
    pub(super) fn note_damage(&mut self, is_corrupt: bool) {
        if is_corrupt {
            self.damage = Some(Damage::Corrupt);
        } else if self.damage.is_none() {
            let reading = self.node.spawn(await_readable(self.node.clone(), self.shard));
            self.damage = Some(Damage::Unreadable(reading));
        }
    }

    /// A follower that has asked for a copy takes no entries, and so no deletes. So it asks only
    /// while a copy can arrive.
    pub(super) fn mend_damage(&mut self) {
        if matches!(&self.damage, Some(Damage::Unreadable(reading)) if reading.is_finished()) {
            tracing::info!(shard = self.shard, "the replica can be read again");
            self.damage = None;
        }
        if self.damage.is_none() || self.node.is_disk_full() {
            self.raft.raft.pending_request_snapshot = raft::INVALID_INDEX;
        } else if self.node.room() > room_needed(&self.node, self.shard) {
            self.raft.request_snapshot().ok(); // A leader is refused.
        }
    }
}

async fn await_readable(node: Arc<Node>, shard: ShardId) {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        let node = node.clone();
        if let Ok(true) = spawn_blocking(move || is_readable(&node, shard)).await {
            return;
        }
    }
}

fn is_readable(node: &Node, shard: ShardId) -> bool {
    let Some(current) = node.replicas.view(shard) else { return false };
    let (keyspace, mut pages) = (current.keyspace().clone(), current.pages());
    drop(current);
    keyspace.check_files(|| ()).is_ok() && pages.all(|page| page.is_ok())
}
