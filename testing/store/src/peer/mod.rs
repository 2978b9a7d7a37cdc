//! How nodes talk to each other: framed messages on connections that start as HTTP upgrades, so
//! that a node needs one port.

mod greeting;
mod handshake;
mod link;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

pub use self::greeting::Greeting;
pub use self::handshake::{Dialer, PATH, Stream};
use self::link::Link;
pub use self::link::serve;
use crate::cloud::Demand;
use crate::codec::{encode_about, encode_named};
use crate::disk::Generation;
use crate::map::{Map, Members, NodeId, ShardId};
use crate::repeats::PutSummary;
use crate::replica::{Claim, Fitness, Standing};
use crate::s3::Entrant;
use crate::shard::{Answer, Command, Outcome, Page, Query, Ticket};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Write {
        shard: ShardId,
        ticket: Ticket,
        command: Command,
    },
    /// Does a put if that takes no body.
    Offer {
        shard: ShardId,
        ticket: Ticket,
        put: Box<PutSummary>,
    },
    Read {
        shard: ShardId,
        query: Query,
        /// The asker has a witness, so the leader need not confirm that it leads.
        witnessed: bool,
    },
    /// Whether a conditional put is the first that is due for a key that seems to be free.
    Contend {
        shard: ShardId,
        key: String,
        entrant: Entrant,
    },
    Witness {
        shard: ShardId,
    },
    /// Answered with a redirect, to the node itself if it leads.
    Leader {
        shard: ShardId,
    },
    /// Asked by a replica that has just started.
    Standing {
        shard: ShardId,
        asker: NodeId,
    },
    /// Part of a copy of a shard.
    Page {
        shard: ShardId,
        generation: Generation,
        first: bool,
        pairs: Page,
    },
    /// Ends a copy. The leader's term lets the receiver refuse a deposed one.
    Install {
        shard: ShardId,
        generation: Generation,
        leader: NodeId,
        term: u64,
    },
    Hello {
        digest: u64,
    },
    Merge(Box<Map>),
    Demand {
        from: NodeId,
        rates: Demand,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Written(Outcome),
    /// With a claim, the answer may be stale unless a witness upholds it.
    Read(Answer, Option<Claim>),
    Term(u64),
    IsFirst(bool),
    /// Ask another replica. A write may still take effect.
    Redirect {
        leader: Option<NodeId>,
        members: Members,
    },
    DiskFull,
    Standing(Standing),
    Hello(Greeting),
    Demand(Demand),
    Done,
    Failed,
}

#[derive(Serialize, Deserialize)]
enum Frame {
    Raft {
        shard: ShardId,
        fitness: Fitness,
        #[serde(deserialize_with = "crate::codec::shared")]
        message: Bytes,
    },
    Call(u64, Request),
    Reply(u64, Response),
}

impl Frame {
    fn encode(&self) -> Vec<u8> {
        let bulk = match self {
            // These two have fields that release 0.1.0 lacks.
            Self::Raft { message, .. } => return encode_named(message.len(), self),
            Self::Reply(_, Response::Hello(_)) => return encode_named(0, self),
            Self::Call(_, Request::Write { command, .. }) => command.payload().unwrap_or(0),
            Self::Reply(_, Response::Read(Answer::Object(_, bytes) | Answer::Piece(bytes), _)) => {
                bytes.len()
            }
            _ => 0,
        };
        encode_about(bulk, self)
    }
}

/// Each lane is a connection of its own, so that no heartbeat or small read queues behind bulk.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Control,
    Appends,
    Calls,
    Bulk,
}

impl Request {
    /// What stands in for the answer of release 0.1.0, if that would hang up on the request.
    fn default_answer(&self) -> Option<Response> {
        match self {
            Self::Offer { .. } => Some(Response::Written(Outcome::NeedsBody)),
            Self::Contend { .. } => Some(Response::IsFirst(true)),
            _ => None,
        }
    }

    fn lane(&self) -> Lane {
        match self {
            Self::Write { command, .. } if command.payload() > Some(128 << 10) => Lane::Bulk,
            Self::Read { query: Query::Piece(_), .. } | Self::Page { .. } => Lane::Bulk,
            _ => Lane::Calls,
        }
    }
}

/// The connections from this node to the others. They open on first use.
pub struct Peers {
    links: RwLock<HashMap<(NodeId, Lane), Link>>,
    map: watch::Receiver<Map>,
    pub dialer: Arc<Dialer>,
    runtime: tokio::runtime::Handle,
}

impl Peers {
    pub fn new(map: watch::Receiver<Map>, dialer: Dialer) -> Self {
        let runtime = tokio::runtime::Handle::current();
        Self { links: RwLock::default(), map, dialer: Arc::new(dialer), runtime }
    }

    /// Sends a Raft message, or drops it if the peer is out of reach or far behind.
    pub fn send(&self, shard: ShardId, fitness: Fitness, message: &Message) {
        let append = message.msg_type == MessageType::MsgAppend;
        let lane = if append { Lane::Appends } else { Lane::Control };
        if let (Some(link), Ok(bytes)) = (self.link(message.to, lane), message.write_to_bytes()) {
            link.send(&Frame::Raft { shard, fitness, message: bytes.into() });
        }
    }

    /// Sends at once. Gives nothing if the connection fails, and waits for ever on a frozen peer.
    pub fn call(&self, node: NodeId, request: Request) -> impl Future<Output = Option<Response>> {
        let (reply, response) = oneshot::channel();
        if let Some(link) = self.link(node, request.lane()) {
            link.call(request, reply);
        }
        async { response.await.ok() }
    }

    /// Whether any node was of release 0.1.0 when it was last called.
    pub fn has_first_release(&self) -> bool {
        self.links.read().values().any(Link::is_first_release)
    }

    fn link(&self, node: NodeId, lane: Lane) -> Option<Link> {
        if let Some(link) = self.links.read().get(&(node, lane)) {
            return Some(link.clone());
        }
        let address = self.map.borrow().addresses.get(&node)?.clone();
        let open = || Link::open(node, lane, address, self.dialer.clone(), &self.runtime);
        Some(self.links.write().entry((node, lane)).or_insert_with(open).clone())
    }
}
