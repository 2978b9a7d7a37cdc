//! Getting a request from whichever node received it to the leader of its shard.

use std::collections::BTreeSet;
use std::future::ready;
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
use crate::shard::{Answer, Command, Outcome, Query, Ticket};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A leader that takes longer may be frozen, so we look for a successor while we wait.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);
/// How long after the leader's answer a read still waits for its witness.
const WITNESS_PATIENCE: Duration = Duration::from_millis(50);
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
    session: u64,
    shards: Vec<Route>,
}

#[derive(Default)]
struct Route {
    leader: AtomicU64,
    /// Another voter, to confirm reads. Nobody, until a leader has named the voters.
    witness: AtomicU64,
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
        let (witness, term) = self.call_witness(shard);
        let ask = |query, witnessed| self.route(shard, Request::Read { shard, query, witnessed });
        let Some(Response::Read(answer, claim)) = ask(query.clone(), true).await else {
            return Err(Failure::NoMajority);
        };
        let Some(claim) = claim else { return Ok(answer) };
        if let Ok(Some(term)) = timeout(WITNESS_PATIENCE, term).await
            && claim.is_upheld_by(witness, term)
        {
            return Ok(answer);
        }
        let next = claim.witness_other_than(witness).unwrap_or_default();
        self.routes.shards[shard as usize].witness.store(next, Relaxed);
        match ask(query, false).await {
            Some(Response::Read(answer, None)) => Ok(answer),
            _ => Err(Failure::NoMajority),
        }
    }

    /// Asks a follower for its term. If this node is one, that takes no message.
    fn call_witness(&self, shard: ShardId) -> (NodeId, impl Future<Output = Option<u64>>) {
        if let Some(Stance::Witness { term, is_voter: true }) = self.replicas.stance(shard) {
            return (self.id, ready(Some(term)).left_future());
        }
        let witness = self.routes.shards[shard as usize].witness.load(Relaxed);
        let term = self.peers.call(witness, Request::Witness { shard }).map(|reply| match reply {
            Some(Response::Term(term)) => Some(term),
            _ => None,
        });
        (witness, term.right_future())
    }

    pub async fn call(self: &Arc<Self>, node: NodeId, request: Request) -> Option<Response> {
        if node == self.id {
            Some(self.handle(request).await)
        } else {
            self.peers.call(node, request).await
        }
    }

    /// Asks each node that claims to lead, without giving up on those asked before.
    async fn route(self: &Arc<Self>, shard: ShardId, request: Request) -> Option<Response> {
        let known = &self.routes.shards[shard as usize].leader;
        let attempt = |node, request| async move { (node, self.call(node, request).await) };
        let attempts = async {
            let (mut attempts, mut asked) = (FuturesUnordered::new(), Vec::new());
            let (mut next, mut pause, mut redirects) = (Some(known.load(Relaxed)), RETRY_AFTER, 0);
            loop {
                if let Some(node) = next.take().filter(|node| !asked.contains(node)) {
                    known.store(node, Relaxed);
                    asked.push(node);
                    attempts.push(attempt(node, request.clone()));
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
        };
        timeout(GIVE_UP_AFTER, attempts).await.ok()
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
