//! The replicas that a node holds, each a member of one shard's Raft group.
//!
//! Three threads serve them all. The driver steps Raft and never waits for a sync, so a slow disk
//! does not look like a dead node. The syncer writes every replica's entries with one sync. The
//! applier runs committed entries and publishes a view of each shard for readers.

mod applier;
pub mod copy;
mod damage;
mod driver;
mod hunger;
pub mod janitor;
mod log;
mod member;
pub mod pace;
pub mod placement;
mod reads;
mod ready;
mod rejoin;
pub mod remains;
mod stance;
mod syncer;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicU8;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use raft::eraftpb::Message;
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

pub use self::driver::start;
pub use self::log::Mark;
use self::member::Member;
use self::placement::Step;
pub use self::rejoin::Standing;
pub use self::stance::{Claim, Stance};
use crate::Error;
use crate::disk::Generation;
use crate::map::{Members, NodeId, ShardId};
use crate::shard::{Answer, Machine, Novelty, Outcome, Query, View};

/// Travels with every Raft message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fitness {
    pub disk_full: bool,
    /// Stopping, damaged or catching up: it should not be asked to lead.
    pub unfit: bool,
    /// How long its disk takes to sync. Only release 0.1.0 does not say.
    #[serde(default)]
    pub sync_time: Option<Duration>,
    /// How much of its time it has lately been kept from running. Releases up to 0.4.0 do not say.
    #[serde(default)]
    pub lost_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug)]
pub enum Refusal {
    /// Carries the leader, if one is known.
    NotLeader(Option<NodeId>),
    DiskFull,
    /// A replica's release might not read the entry.
    TooNew,
}

type Reply<T> = oneshot::Sender<Result<T, Refusal>>;

/// A replica's state, for operators and for placement.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub shard: ShardId,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub members: Members,
    pub first_index: u64,
    pub last_index: u64,
    /// It has a leader, and holds all that it may have acknowledged before it started.
    pub serving: bool,
    pub fitness: Fitness,
    /// Empty unless this replica leads.
    #[serde(skip)]
    pub followers: Vec<Follower>,
}

#[derive(Clone, Debug, Default)]
pub struct Follower {
    pub node: NodeId,
    pub silence: Duration,
    pub caught_up: bool,
    /// Its disk is much slower than another replica's.
    pub is_slow: bool,
    /// It is kept from running much more than another replica is.
    pub is_starved: bool,
    pub fitness: Fitness,
}

enum Event {
    Shard(ShardId, Input),
    Standing { shard: ShardId, asker: NodeId, reply: oneshot::Sender<Standing> },
    Reports(oneshot::Sender<Vec<Report>>),
    Synced(Vec<syncer::Receipt>),
}

/// Something for one replica to do.
enum Input {
    Message(Fitness, Box<Message>),
    Propose {
        entry: Bytes,
        stores_bytes: bool,
        novelty: Novelty,
        reply: Reply<Outcome>,
    },
    /// Asks for an index that covers every write acknowledged so far.
    ReadIndex(Reply<u64>),
    Leader(Reply<()>),
    Install {
        machine: Box<Machine>,
        generation: Generation,
        leader: NodeId,
        term: u64,
    },
    CopyEnded {
        to: NodeId,
        sent: bool,
    },
    /// The keyspace is flushed up to this entry.
    Compact {
        generation: Generation,
        through: u64,
    },
    /// Applies only if the members are still those that it was chosen for.
    Steer {
        members_index: u64,
        step: Step,
    },
    Damaged {
        generation: Generation,
        is_corrupt: bool,
    },
}

/// A shard as last applied here, and the keyspace that it is in.
pub struct Current {
    pub generation: Generation,
    pub view: View,
}

impl std::ops::Deref for Current {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}

/// The way in to the threads.
pub struct Replicas {
    events: mpsc::Sender<Event>,
    views: Vec<watch::Sender<Option<Arc<Current>>>>,
    stances: Vec<RwLock<Option<Stance>>>,
    /// This node's, as in [`Fitness`].
    lost_percent: AtomicU8,
}

/// The driver's end of [`Replicas`].
pub struct Inbox(mpsc::Receiver<Event>);

impl Replicas {
    pub fn new(shards: u64) -> (Self, Inbox) {
        let (events, inbox) = mpsc::channel();
        let views = (0..shards).map(|_| watch::Sender::new(None)).collect();
        let stances = (0..shards).map(|_| RwLock::default()).collect();
        (Self { events, views, stances, lost_percent: 0.into() }, Inbox(inbox))
    }

    pub fn deliver(&self, shard: ShardId, fitness: Fitness, message: Message) {
        self.tell(shard, Input::Message(fitness, Box::new(message)));
    }

    /// After a refusal the entry may still commit.
    pub async fn propose(
        &self,
        shard: ShardId,
        entry: Bytes,
        stores_bytes: bool,
        novelty: Novelty,
    ) -> Result<Outcome, Refusal> {
        self.ask(shard, |reply| Input::Propose { entry, stores_bytes, novelty, reply }).await
    }

    /// An index that covers every write acknowledged before this call. A majority confirms that we
    /// still lead, so no clock is trusted.
    pub async fn read_index(&self, shard: ShardId) -> Result<u64, Refusal> {
        self.ask(shard, Input::ReadIndex).await
    }

    pub fn stance(&self, shard: ShardId) -> Option<Stance> {
        self.stances.get(shard as usize)?.read().clone()
    }

    /// Waits until the entries up to `index` are applied.
    pub async fn view_through(&self, shard: ShardId, index: u64) -> Result<Arc<Current>, Refusal> {
        if let Some(view) = self.view(shard).filter(|view| view.applied.index >= index) {
            return Ok(view);
        }
        let unknown = Refusal::NotLeader(None);
        let mut views = self.views.get(shard as usize).ok_or(unknown)?.subscribe();
        let view =
            views.wait_for(|view| view.as_ref().is_none_or(|v| v.applied.index >= index)).await;
        view.ok().and_then(|view| view.clone()).ok_or(unknown)
    }

    /// Succeeds if this node believes that it leads.
    pub async fn leads(&self, shard: ShardId) -> Result<(), Refusal> {
        self.ask(shard, Input::Leader).await
    }

    /// What this node has applied, which may be behind.
    pub fn view(&self, shard: ShardId) -> Option<Arc<Current>> {
        self.views.get(shard as usize)?.borrow().clone()
    }

    pub fn views(&self) -> impl Iterator<Item = (ShardId, Arc<Current>)> {
        (0..self.views.len() as u64).filter_map(|shard| Some((shard, self.view(shard)?)))
    }

    pub async fn standing(&self, shard: ShardId, asker: NodeId) -> Option<Standing> {
        let (reply, standing) = oneshot::channel();
        self.events.send(Event::Standing { shard, asker, reply }).ok();
        standing.await.ok()
    }

    pub async fn reports(&self) -> Option<Vec<Report>> {
        let (reply, reports) = oneshot::channel();
        self.events.send(Event::Reports(reply)).ok();
        reports.await.ok()
    }

    /// Reads a replica, and has it replaced if its files fail in any way.
    pub fn answer(&self, shard: ShardId, current: &Current, query: &Query) -> Option<Answer> {
        // The engine panics on some garbled files.
        let answer = catch_unwind(AssertUnwindSafe(|| current.answer(query)));
        let failed = |error: &Error| {
            // A lone disk that failed once may work for the next read.
            let can_be_replaced = current.applied.members.voters.len() > 1;
            if error.is_corruption() || can_be_replaced && !error.is_shortage() {
                self.damaged(shard, current.generation, error);
            } else {
                tracing::error!(shard, %error, "a read failed");
            }
        };
        answer.unwrap_or(Err(Error::Corrupt)).inspect_err(failed).ok()
    }

    /// Has the replica replaced by a fresh copy from another, unless its disk recovers first.
    pub fn damaged(&self, shard: ShardId, generation: Generation, error: &Error) {
        tracing::error!(shard, %error, "the replica cannot be read");
        self.tell(shard, Input::Damaged { generation, is_corrupt: error.is_corruption() });
    }

    async fn ask<T>(
        &self,
        shard: ShardId,
        input: impl FnOnce(Reply<T>) -> Input,
    ) -> Result<T, Refusal> {
        let (reply, answer) = oneshot::channel();
        self.tell(shard, input(reply));
        answer.await.unwrap_or(Err(Refusal::NotLeader(None)))
    }

    fn tell(&self, shard: ShardId, input: Input) {
        if (shard as usize) < self.views.len() {
            self.events.send(Event::Shard(shard, input)).ok();
        }
    }

    fn take_stance(&self, shard: ShardId, stance: Option<Stance>) {
        if let Some(shown) = self.stances.get(shard as usize) {
            *shown.write() = stance;
        }
    }

    fn publish(&self, shard: ShardId, view: Option<Current>) {
        if let Some(views) = self.views.get(shard as usize) {
            views.send_replace(view.map(Arc::new));
        }
    }
}
