//! The state that a node's tasks and threads share, and its answers to other nodes.

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::cloud::{Counters, Throttle};
use crate::codec::encode_about;
use crate::disk::Disk;
use crate::identity::Identity;
use crate::map::{Map, Members, NodeId, ShardId};
use crate::peer::{Dialer, Greeting, Peers, Request, Response};
use crate::popular::Popular;
use crate::repeats::{PutSummary, RecentPuts};
use crate::replica::{self, Refusal, Replicas, Stance, copy::Arrivals, pace::Pace};
use crate::rounds::Rounds;
use crate::router::Routes;
use crate::s3::{Contests, Entrant};
use crate::shard::{self, Answer, Command, Id, Novelty, Outcome, Proposal, Query, Ticket};
use crate::{Error, Result};

const PROPOSED_BYTES: u64 = 48 << 20;
/// For a while a byte is in the log, in the log's rewritten part and in a value file, and a node
/// follows twice as much as it leads.
const DISK_BYTES_PER_BYTE: u64 = 9;

pub struct Node {
    pub id: NodeId,
    pub disk: Disk,
    pub peers: Peers,
    pub replicas: Replicas,
    pub routes: Routes,
    pub rounds: Rounds,
    pub throttle: Throttle,
    pub counters: Counters,
    pub stopping: CancellationToken,
    pub has_gossiped: AtomicBool,
    /// Its empty replicas may vote.
    pub accepts_loss: bool,
    pub arrivals: Arrivals,
    /// The bodies that clients are sending to this node, and of which it has staged a chunk.
    pub receiving: Mutex<HashSet<Id>>,
    pub pace: Mutex<Pace>,
    pub popular: Popular,
    contests: Contests,
    recent_puts: RecentPuts,
    map: watch::Sender<Map>,
    saving_map: Mutex<()>,
    /// Free bytes above the reserve.
    room: AtomicU64,
    /// Object bytes proposed here and not yet applied.
    proposed: AtomicU64,
    failures: mpsc::UnboundedSender<Error>,
    runtime: tokio::runtime::Handle,
}

impl Node {
    /// Errors that the node cannot serve through are sent to `failures`.
    pub fn start(
        id: NodeId,
        disk: Disk,
        map: Map,
        dialer: Dialer,
        accepts_loss: bool,
        failures: mpsc::UnboundedSender<Error>,
    ) -> Result<Arc<Self>> {
        let (replicas, inbox) = Replicas::new(map.founding.shards);
        let routes = Routes::new(map.founding);
        let map = watch::Sender::new(map);
        let node = Arc::new(Self {
            id,
            disk,
            peers: Peers::new(map.subscribe(), dialer),
            replicas,
            routes,
            rounds: Rounds::default(),
            throttle: Throttle::default(),
            counters: Counters::default(),
            stopping: CancellationToken::new(),
            has_gossiped: false.into(),
            accepts_loss,
            arrivals: Arrivals::default(),
            receiving: Mutex::default(),
            pace: Mutex::default(),
            popular: Popular::default(),
            contests: Contests::default(),
            recent_puts: RecentPuts::default(),
            map,
            saving_map: Mutex::default(),
            room: u64::MAX.into(),
            proposed: 0.into(),
            failures,
            runtime: tokio::runtime::Handle::current(),
        });
        node.save_map()?;
        replica::start(&node, inbox)?;
        Ok(node)
    }

    pub async fn handle(self: &Arc<Self>, request: Request) -> Response {
        match request {
            Request::Write { shard, ticket, command } => self.propose(shard, ticket, command).await,
            Request::Offer { shard, ticket, put } => match self.recent_puts.shorten(&put) {
                Some(short) => self.propose(shard, ticket, short).await,
                None => Response::Written(Outcome::NeedsBody),
            },
            Request::Read { shard, query, witnessed } => {
                self.lead_read(shard, query, witnessed).await
            }
            Request::Contend { shard, key, entrant } => self.contend(shard, key, entrant),
            Request::Witness { shard } => self.testify(shard),
            Request::Leader { shard } => {
                let leads = self.replicas.leads(shard).await;
                self.refuse(shard, leads.err().unwrap_or(Refusal::NotLeader(Some(self.id))))
            }
            Request::Standing { shard, asker } => self
                .replicas
                .standing(shard, asker)
                .await
                .map_or(Response::Failed, Response::Standing),
            Request::Page { shard, generation, first, pairs } => {
                self.blocking(move |node| {
                    let is_full = node.is_disk_full();
                    node.arrivals.page(&node.disk, is_full, (shard, generation), first, &pairs)
                })
                .await
            }
            Request::Install { shard, generation, leader, term } => {
                self.blocking(move |node| {
                    node.arrivals.install(node, shard, generation, leader, term)
                })
                .await
            }
            Request::Hello { digest } => {
                let map = self.map();
                let map = (map.digest() != digest).then(|| Box::new(map.clone()));
                Response::Hello(Greeting {
                    room: self.room(),
                    sync_time: Some(self.sync_time()),
                    map,
                    receiving: Some(self.receiving.lock().iter().copied().collect()),
                })
            }
            Request::Merge(map) => {
                self.change_map(|own| own.merge(*map));
                Response::Done
            }
            Request::Demand { from, rates } => Response::Demand(self.throttle.total(from, rates)),
        }
    }

    async fn propose(&self, shard: ShardId, ticket: Ticket, command: Command) -> Response {
        let (stores_bytes, bytes) =
            (command.payload().is_some(), command.payload().unwrap_or(0) as u64);
        let ahead = self.proposed.fetch_add(bytes, Relaxed);
        let _applied = scopeguard::guard((), |()| _ = self.proposed.fetch_sub(bytes, Relaxed));
        if stores_bytes && ahead > PROPOSED_BYTES.min(self.room.load(Relaxed) / DISK_BYTES_PER_BYTE)
        {
            return Response::Failed; // The sender tries again shortly.
        }
        let short =
            PutSummary::of(&command).and_then(|it| self.recent_puts.shorten_or_remember(it));
        for command in short.into_iter().chain([command]) {
            let (bulk, novelty) = (command.payload().unwrap_or(0), command.novelty());
            let entry = encode_about(bulk, &Proposal { ticket, time: shard::now(), command });
            match self.replicas.propose(shard, entry.into(), stores_bytes, novelty).await {
                Err(Refusal::TooNew) if novelty == Novelty::Optional => {}
                Ok(Outcome::NeedsBody) => {}
                Ok(outcome) => return Response::Written(outcome),
                Err(refusal) => return self.refuse(shard, refusal),
            }
        }
        Response::Written(Outcome::NeedsBody)
    }

    fn contend(&self, shard: ShardId, key: String, entrant: Entrant) -> Response {
        let look = Query::Object { key: key.clone(), span: None };
        let view = self.replicas.view(shard).filter(|view| !view.keyspace().is_busy());
        let found = view.and_then(|view| self.replicas.answer(shard, &view, &look));
        let is_taken = matches!(found, Some(Answer::Object(..)));
        Response::IsFirst(!is_taken && self.contests.enter(key, entrant))
    }

    pub fn testify(&self, shard: ShardId) -> Response {
        self.replicas.stance(shard).map_or(Response::Failed, |own| Response::Term(own.term()))
    }

    /// Answers a read as its shard's leader. If it is `witnessed`, the asker confirms that.
    pub async fn lead_read(
        self: &Arc<Self>,
        shard: ShardId,
        query: Query,
        witnessed: bool,
    ) -> Response {
        let read = self.read_latest(shard, query, witnessed).await;
        read.unwrap_or_else(|refusal| self.refuse(shard, refusal))
    }

    async fn read_latest(
        self: &Arc<Self>,
        shard: ShardId,
        query: Query,
        witnessed: bool,
    ) -> Result<Response, Refusal> {
        if let Some(Stance::Leader { claim, index }) = self.replicas.stance(shard)
            && claim.needs_one_witness()
        {
            let Some(answer) = self.read_through(shard, index, &query).await? else {
                return Ok(Response::Failed);
            };
            if witnessed {
                return Ok(Response::Read(answer, Some(claim)));
            } else if self.is_upheld(shard, &claim).await {
                return Ok(Response::Read(answer, None));
            }
        }
        let index = self.replicas.read_index(shard).await?;
        let answer = self.read_through(shard, index, &query).await?;
        Ok(answer.map_or(Response::Failed, |answer| Response::Read(answer, None)))
    }

    async fn read_through(
        self: &Arc<Self>,
        shard: ShardId,
        index: u64,
        query: &Query,
    ) -> Result<Option<Answer>, Refusal> {
        let current = self.replicas.view_through(shard, index).await?;
        // A point read is cheaper than the trip to another thread, unless it has to wait.
        if matches!(query, Query::Object { .. }) && !current.keyspace().is_busy() {
            return Ok(self.replicas.answer(shard, &current, query));
        }
        let (node, query) = (self.clone(), query.clone());
        let read = spawn_blocking(move || node.replicas.answer(shard, &current, &query));
        Ok(read.await.ok().flatten())
    }

    fn refuse(&self, shard: ShardId, refusal: Refusal) -> Response {
        match refusal {
            Refusal::DiskFull => Response::DiskFull,
            Refusal::TooNew => {
                tracing::error!(shard, "the profile s3-harsh needs every node of 0.1.0 upgraded");
                Response::Failed
            }
            Refusal::NotLeader(leader) => {
                Response::Redirect { leader, members: self.map().members(shard) }
            }
        }
    }

    async fn blocking(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<bool> + Send + 'static,
    ) -> Response {
        let node = self.clone();
        match spawn_blocking(move || work(&node)).await {
            Ok(Ok(true)) => Response::Done,
            _ => Response::Failed,
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.peers.dialer.identity
    }

    /// Holds a lock: keep it for one statement.
    pub fn map(&self) -> watch::Ref<'_, Map> {
        self.map.borrow()
    }

    pub fn map_changes(&self) -> watch::Receiver<Map> {
        self.map.subscribe()
    }

    pub fn change_map(&self, change: impl FnOnce(&mut Map)) {
        self.map.send_if_modified(|map| {
            let before = map.digest();
            change(map);
            map.digest() != before
        });
    }

    pub fn learn(&self, shard: ShardId, members: &Members) {
        if members.index > self.map().members(shard).index {
            self.change_map(|map| map.learn(shard, members));
        }
    }

    pub fn save_map(&self) -> Result<()> {
        let _one_at_a_time = self.saving_map.lock();
        let map = self.map().clone();
        if map.has_moves() {
            self.identity().settle()?;
        }
        self.disk.save_map(&map)
    }

    /// Whether the node holds and serves every shard that it should. A wiped node cannot know
    /// which those are until it has heard from another.
    pub async fn is_healthy(&self) -> bool {
        let informed = self.has_gossiped.load(Relaxed) || self.map().addresses.len() == 1;
        let expected = self.map().shards_on(self.id);
        let Some(reports) = self.replicas.reports().await else { return false };
        informed
            && !self.identity().is_contested()
            && !self.stopping.is_cancelled()
            && reports.iter().all(|report| report.serving)
            && expected.iter().all(|shard| reports.iter().any(|report| report.shard == *shard))
    }

    pub fn is_disk_full(&self) -> bool {
        self.room.load(Relaxed) == 0
    }

    pub fn room(&self) -> u64 {
        self.room.load(Relaxed)
    }

    pub fn sync_time(&self) -> Duration {
        self.pace.lock().sync_time(Instant::now())
    }

    pub fn set_room(&self, room: u64) {
        if (self.room.swap(room, Relaxed) == 0) != (room == 0) {
            tracing::warn!(full = room == 0, "the disk's free space crossed the reserve");
        }
    }

    pub fn fail(&self, error: Error) {
        self.failures.send(error).ok();
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(self.runtime.spawn(task))
    }

    /// Starts a thread that must run for as long as the node does.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Arc<Self>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let node = self.clone();
        std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            let ended = catch_unwind(AssertUnwindSafe(|| work(&node)));
            node.fail(ended.ok().and_then(Result::err).unwrap_or(Error::ThreadDied));
        })?;
        Ok(())
    }
}
