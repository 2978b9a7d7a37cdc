//! How a leader confirms the reads of nodes that hold no replica: all that it has answered lately
//! share one question to one follower.
//!
//! A node's followers are its few neighbours, so these questions also share their packets. Were each
//! node to ask for itself, every read would take three packets more. See `journal/store-requests.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::cloud::Profile;
use crate::map::{NodeId, ShardId};
use crate::node::Node;
use crate::peer::{Request, Response};
use crate::replica::Claim;

/// Under a profile, reads take effect on shared ticks, and their replies are due much later.
const GATHER_FOR: Duration = Duration::from_millis(1);
const PATIENCE: Duration = Duration::from_millis(50);

type Reads = Vec<oneshot::Sender<u64>>;

#[derive(Default)]
pub struct Rounds {
    /// The reads that wait for a witness's term. None of these questions has been sent.
    waiting: Mutex<BTreeMap<(ShardId, NodeId), Reads>>,
    /// Each shard's last witness that did not help.
    failed: Mutex<BTreeMap<ShardId, NodeId>>,
}

impl Node {
    /// Whether a witness upholds the claim, by a term that it shows after this call.
    pub async fn is_upheld(self: &Arc<Self>, shard: ShardId, claim: &Claim) -> bool {
        let failed = self.rounds.failed.lock().get(&shard).copied();
        let Some(witness) = claim.witness_other_than(failed) else { return false };
        let (reply, term) = oneshot::channel();
        let is_first = {
            let mut waiting = self.rounds.waiting.lock();
            let is_first = waiting.is_empty();
            waiting.entry((shard, witness)).or_default().push(reply);
            is_first
        };
        if is_first {
            tokio::spawn(self.clone().run_round());
        }
        let is_upheld = term.await.is_ok_and(|term| claim.is_upheld_by(witness, term));
        if !is_upheld {
            self.rounds.failed.lock().insert(shard, witness);
        }
        is_upheld
    }

    async fn run_round(self: Arc<Self>) {
        if self.map().cloud.profile == Profile::None {
            tokio::task::yield_now().await;
        } else {
            sleep(GATHER_FOR).await;
        }
        let waiting = std::mem::take(&mut *self.rounds.waiting.lock());
        let questions = waiting.into_iter().map(|((shard, witness), reads)| {
            let answer = self.peers.call(witness, Request::Witness { shard });
            async move {
                if let Some(Response::Term(term)) = answer.await {
                    reads.into_iter().for_each(|read| _ = read.send(term));
                }
            }
        });
        timeout(PATIENCE, futures::future::join_all(questions)).await.ok();
    }
}
