//! Conditional puts of one key, of which only the one that will win is worth replicating.
//!
//! Clients send a large put in several copies at once. Each tells the key's leader when it is due to
//! take effect, and all but the first keep their bodies to themselves and wait to see the key. This is
//! only advice: a put loses on a linearizable read or in the log, and nowhere else.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::call::{Call, wait_until};
use crate::map::ShardId;
use crate::node::Node;
use crate::peer::{Request, Response};
use crate::shard::{Answer, Outcome, Query};

/// A smaller put costs little more than the question, and a larger one is not held in memory.
const CONTENDS_BYTES: std::ops::RangeInclusive<usize> = 16 << 10..=8 << 20;
/// A larger one is worth hashing and staging before it is due.
const PREPARED_BYTES: usize = 128 << 10;
/// The first may have lost its client or its node, so the others wait for it no longer than this.
const PATIENCE: Duration = Duration::from_millis(200);
const ASK_WITHIN: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_millis(3);

/// When a put is due, since 1970, and a number to break ties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entrant(Duration, u64);

/// At a leader: the first put of each key that has any under way.
#[derive(Default)]
pub struct Contests(Mutex<(HashMap<String, Entrant>, Duration)>);

impl Contests {
    /// Says whether it is the first.
    pub fn enter(&self, key: String, entrant: Entrant) -> bool {
        let (now, (firsts, swept)) = (wall_clock(), &mut *self.0.lock());
        let is_live = |first: &Entrant| now < first.0 + PATIENCE;
        if now.abs_diff(*swept) > PATIENCE {
            firsts.retain(|_, first| is_live(first));
            *swept = now;
        }
        let first = firsts.entry(key).or_insert(entrant);
        if entrant < *first || !is_live(first) {
            *first = entrant;
        }
        *first == entrant
    }
}

pub fn wall_clock() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[derive(Clone)]
pub struct Contender {
    node: Arc<Node>,
    shard: ShardId,
    key: String,
    entrant: Entrant,
    is_prepared: bool,
}

impl Contender {
    /// For a conditional put whose body of so many bytes is about to arrive.
    pub fn of(call: &Call, bytes: usize) -> Option<Self> {
        let fate = call.fate;
        if !CONTENDS_BYTES.contains(&bytes) || fate.lands_after.is_some() {
            return None;
        }
        let due = wall_clock() + fate.before + fate.transfer(bytes as u64);
        let contender = Self {
            node: call.node.clone(),
            shard: call.shard,
            key: call.key.clone(),
            entrant: Entrant(due, rand::random()),
            is_prepared: bytes > PREPARED_BYTES,
        };
        if contender.is_prepared && !fate.refused && !fate.conflicts {
            let early = contender.clone();
            tokio::spawn(async move { early.is_first().await });
        }
        Some(contender)
    }

    /// Returns as soon as the put is worth storing, or once it is `due` and has lost.
    pub async fn lose(&self, due: Instant) -> Option<Outcome> {
        if self.is_prepared && self.is_first().await {
            return None;
        }
        wait_until(due).await;
        while !self.is_first().await {
            let look = Query::Object { key: self.key.clone(), span: None };
            match self.node.read(self.shard, look).await {
                Ok(Answer::Object(object, _)) => {
                    return Some(Outcome::Exists { modified: object.modified });
                }
                Ok(_) if due.elapsed() < PATIENCE => sleep(LOOK_EVERY).await,
                _ => break,
            }
        }
        None
    }

    /// With no answer from the leader, it goes ahead.
    async fn is_first(&self) -> bool {
        let (shard, key, entrant) = (self.shard, self.key.clone(), self.entrant);
        let leader = self.node.routes.leader(shard);
        let answer = self.node.call(leader, Request::Contend { shard, key, entrant });
        !matches!(timeout(ASK_WITHIN, answer).await, Ok(Some(Response::IsFirst(false))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_earliest_put_is_first_until_it_is_overdue() {
        let (contests, now) = (Contests::default(), wall_clock());
        let is_first = |key: &str, due| contests.enter(key.to_owned(), Entrant(due, 0));
        let (soon, later) = (now + PATIENCE * 1000, now + PATIENCE * 2000);
        assert!(is_first("a", later) && is_first("a", soon) && is_first("a", soon));
        assert!(!is_first("a", later));
        assert!(is_first("b", now - PATIENCE) && is_first("b", later));
    }
}
