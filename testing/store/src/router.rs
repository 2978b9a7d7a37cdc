//! Getting a request from whichever node received it to the leader of its shard.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::backlog::Backlog;
use crate::map::{Founding, NodeId, ShardId};
use crate::node::Node;
use crate::peer::{Request, Response};
use crate::repeats::PutSummary;
use crate::replica::Stance;
use crate::right_of_way::RightOfWay;
use crate::shard::{Answer, Command, Outcome, Query, Ticket};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A leader that takes longer may be frozen, so we look for a successor while we wait.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_millis(10);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A larger body is worth a question to the leader, who may not need it.
const OFFERED_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Failure {
    /// A write may still take effect.
    #[error("no majority of the replicas that hold this key answered")]
    NoMajority,
    #[error("a disk that holds this key is full")]
    DiskFull,
}

pub struct Routes {
    pub founding: Founding,
    pub reads: Backlog,
    pub writes: Backlog,
    pub right_of_way: RightOfWay,
    session: u64,
    shards: Vec<Route>,
}

#[derive(Default)]
struct Route {
    leader: AtomicU64,
    /// The last ticket number, and those still awaited.
    tickets: Mutex<(u64, BTreeSet<u64>)>,
}

struct Awaited<'a>(&'a Route, Ticket);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.tickets.lock().1.remove(&self.1.number);
    }
}

impl Routes {
    pub fn new(founding: Founding) -> Self {
        let route = |shard| {
            let leader = founding.preferred_leader(shard, &founding.members(shard).voters);
            Route { leader: leader.unwrap_or_default().into(), ..Route::default() }
        };
        Self {
            founding,
            reads: Backlog::new(founding.shards),
            writes: Backlog::new(founding.shards),
            right_of_way: RightOfWay::new(founding.shards),
            session: rand::random(),
            shards: (0..founding.shards).map(route).collect(),
        }
    }

    /// As far as this node knows.
    pub fn leader(&self, shard: ShardId) -> NodeId {
        self.shards[shard as usize].leader.load(Relaxed)
    }

    fn ticket(&self, shard: ShardId) -> Awaited<'_> {
        let route = &self.shards[shard as usize];
        let (last, awaited) = &mut *route.tickets.lock();
        *last += 1;
        awaited.insert(*last);
        let settled_below = awaited.first().copied().unwrap_or(*last);
        Awaited(route, Ticket { session: self.session, number: *last, settled_below })
    }
}

impl Node {
    pub async fn write(
        self: &Arc<Self>,
        shard: ShardId,
        command: Command,
    ) -> Result<Outcome, Failure> {
        // A body that is still arriving counts already.
        let bytes = command.payload().filter(|_| !matches!(command, Command::Stage { .. }));
        let _counted = self.routes.writes.enter(shard, bytes.unwrap_or(0));
        let awaited = self.routes.ticket(shard);
        let ticket = awaited.1;
        if bytes > Some(OFFERED_BYTES)
            && let Some(put) = PutSummary::of(&command).map(Box::new)
            && let outcome = self.ask_to_write(shard, Request::Offer { shard, ticket, put }).await?
            && outcome != Outcome::NeedsBody
        {
            return Ok(outcome);
        }
        self.ask_to_write(shard, Request::Write { shard, ticket, command }).await
    }

    async fn ask_to_write(
        self: &Arc<Self>,
        shard: ShardId,
        request: Request,
    ) -> Result<Outcome, Failure> {
        match self.route(shard, request).await {
            Some(Response::Written(outcome)) => Ok(outcome),
            Some(Response::DiskFull) => Err(Failure::DiskFull),
            _ => Err(Failure::NoMajority),
        }
    }

    pub async fn write_if_leading(self: &Arc<Self>, shard: ShardId, command: Command) {
        let awaited = self.routes.ticket(shard);
        self.handle(Request::Write { shard, ticket: awaited.1, command }).await;
    }

    pub async fn read(self: &Arc<Self>, shard: ShardId, query: Query) -> Result<Answer, Failure> {
        let _counted = self.routes.reads.enter(shard, 0);
        // A follower is its own witness, which takes no message.
        if let Some(Stance::Witness { term, is_voter: true }) = self.replicas.stance(shard) {
            let request = Request::Read { shard, query: query.clone(), witnessed: true };
            let Some(Response::Read(answer, claim)) = self.route(shard, request).await else {
                return Err(Failure::NoMajority);
            };
            if claim.is_none_or(|claim| claim.is_upheld_by(self.id, term)) {
                return Ok(answer);
            }
        }
        match self.route(shard, Request::Read { shard, query, witnessed: false }).await {
            Some(Response::Read(answer, None)) => Ok(answer),
            _ => Err(Failure::NoMajority),
        }
    }

    pub async fn call(self: &Arc<Self>, node: NodeId, request: Request) -> Option<Response> {
        // Boxed, or else every request's future would be as large as these.
        match request {
            request if node != self.id => self.peers.call(node, request).await,
            Request::Read { shard, query, witnessed } => {
                Some(Box::pin(self.lead_read(shard, query, witnessed)).await)
            }
            request => Some(Box::pin(self.handle(request)).await),
        }
    }

    async fn route(self: &Arc<Self>, shard: ShardId, request: Request) -> Option<Response> {
        let leader = self.routes.leader(shard);
        let mut first = pin!(self.call(leader, request.clone()));
        let first = match timeout(SUSPECT_AFTER, &mut first).await {
            Ok(ended @ (None | Some(Response::Redirect { .. } | Response::Failed))) => {
                ready(ended).left_future()
            }
            Ok(response) => return response,
            Err(_) => first.right_future(),
        };
        let searching = Box::pin(self.search(shard, &request, leader, first));
        timeout(GIVE_UP_AFTER, searching).await.ok()
    }

    /// Asks each node that claims to lead, without giving up on those asked before. The `first`
    /// attempt has failed, or is late.
    async fn search(
        self: &Arc<Self>,
        shard: ShardId,
        request: &Request,
        leader: NodeId,
        first: impl Future<Output = Option<Response>> + Send,
    ) -> Response {
        let known = &self.routes.shards[shard as usize].leader;
        let attempt = |node, request| async move { (node, self.call(node, request).await) };
        let first = first.map(|response| (leader, response)).left_future();
        let (mut attempts, mut asked) = (FuturesUnordered::from_iter([first]), vec![leader]);
        let (mut next, mut pause, mut redirects) = (None, Duration::ZERO, 0);
        loop {
            if let Some(node) = next.take().filter(|node| !asked.contains(node)) {
                known.store(node, Relaxed);
                asked.push(node);
                attempts.push(attempt(node, request.clone()).right_future());
                pause = SUSPECT_AFTER;
            }
            let (node, response) = tokio::select! {
                biased;
                Some(ended) = attempts.next() => ended,
                found = self.find_leader(shard, pause, &asked) => {
                    next = found;
                    continue;
                }
            };
            asked.retain(|other| *other != node);
            redirects += 1;
            pause = (RETRY_AFTER * redirects).min(POLL_EVERY);
            match response {
                Some(Response::Redirect { leader, members }) => {
                    self.learn(shard, &members);
                    next = leader.filter(|leader| *leader != node && redirects == 1);
                }
                None | Some(Response::Failed) => {}
                Some(response) => return response,
            }
        }
    }

    /// Polls the replicas for a second, after which their list may be out of date.
    async fn find_leader(
        self: &Arc<Self>,
        shard: ShardId,
        pause: Duration,
        except: &[NodeId],
    ) -> Option<NodeId> {
        sleep(pause).await;
        let poll = |node| async move {
            loop {
                if let Some(Response::Redirect { leader, members }) =
                    self.call(node, Request::Leader { shard }).await
                {
                    self.learn(shard, &members);
                    if leader == Some(node) {
                        return node;
                    }
                }
                sleep(POLL_EVERY).await;
            }
        };
        let members = self.map().members(shard);
        let mut polls: FuturesUnordered<_> =
            members.all().filter(|node| !except.contains(node)).map(poll).collect();
        timeout(Duration::from_secs(1), polls.next()).await.ok().flatten()
    }
}
