//! Relays: processes that run committers for many writers.
//!
//! A relay holds nothing that is not in the bucket, and it is only ever one more racing committer.
//! So everything here, from the roster to the choice of a relay, may be wrong at no cost but time.
//! Only its answers are believed, and so a [`Network`] must prove where they come from.
//! `Router` is the writer's end and `Relay` the server's. Only the module `http` has sockets.

#![warn(clippy::disallowed_methods)]

mod admission;
mod beacon;
mod calls;
mod closer;
mod contact;
mod copies;
mod fallback;
#[cfg(feature = "http")]
pub mod http;
mod intake;
mod known;
mod lookout;
mod membership;
mod news;
mod own_writes;
mod pacer;
mod pings;
mod reads;
mod rights;
mod room;
mod roster;
mod route;
mod server;
mod sharing;
mod site;
mod staging;
mod standing;
mod trials;
mod warm;

use std::fmt::Debug;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_format::codec;
use ledgerline_format::{Answer, Content, FileName, LogId, Request, TableId, Time, TxnId};
use serde::{Deserialize, Serialize};

use self::known::Relays;
pub use self::news::News;
use self::reads::{Found, Inquiry, Read, Rulings};
use self::rights::{Challenge, Nonce, Opened, Proof};
pub use self::room::{Place, Room};
pub use self::roster::{Member, roster};
pub use self::route::{Router, Via};
pub use self::server::Relay;
pub use self::standing::Pace;
pub use self::trials::Stall;

/// A relay whose calls wait longer than this for it is overloaded.
const LONG_QUEUE: Duration = Duration::from_millis(250);

/// Carries calls to relays. A reply that it returns must be that very relay's, to that very call.
#[async_trait]
pub trait Network: Debug + Send + Sync + 'static {
    /// Hands `call` to [`Relay::serve`] at `relay`, and returns its reply. May hang for ever.
    async fn call(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable>;

    /// As [`Self::call`], for [`Relay::serve_reader`], which a process may call though it cannot write.
    async fn call_as_reader(&self, relay: &Member, call: Bytes) -> Result<Bytes, Unreachable> {
        self.call(relay, call).await
    }

    /// What [`Relay::health`] says at `relay`, unless it cannot be asked. May hang for ever.
    ///
    /// This must not wait on the bucket, or a slow store would pass for the death of every relay.
    async fn health(&self, relay: &Member) -> Option<Health> {
        let reply = self.call(relay, codec::encode(&Call::Ping)).await.ok()?;
        let is_up = matches!(codec::decode(&reply).ok()?, Reply::Ready);
        Some(Health { is_up, ..Health::default() })
    }

    /// The relay has been given up. If it was silent, a gateway may only have forgotten the connections to it.
    fn doubt(&self, _relay: &Member) {}

    /// What [`Relay::news`] says at `relay`, unless it cannot be asked. May hang for ever.
    async fn news(&self, relay: &Member, known: &News) -> Option<News> {
        let reply = self.call(relay, codec::encode(&Call::News(known.clone()))).await.ok()?;
        let Reply::News(news) = codec::decode(&reply).ok()? else { return None };
        news
    }
}

/// A relay with so many requests a second is watched closely by its peers.
const BUSY_RATE: u32 = 20;

/// A relay's answer to a ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    /// Whether it is serving, and can reach the bucket.
    pub is_up: bool,
    /// How many requests it has had in the last second.
    #[serde(default)]
    pub rate: u32,
    /// How long calls are waiting for it to have time for them.
    pub queue: Duration,
    /// How long to wait before pinging it again.
    pub interval: Duration,
    /// Present if it is unwell because these puts have stalled. It names no table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall: Option<Stall>,
    /// What its peers compare themselves with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<Pace>,
}

/// Why a call got no reply.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason}")]
pub struct Unreachable {
    /// What went wrong.
    pub reason: String,
    /// False only if the relay cannot have acted on it.
    pub may_have_arrived: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "lives only to be encoded or taken apart")]
enum Call {
    /// Are you there, and can you reach the bucket?
    Ping,
    /// Which relays answer? Wait until they are other than these.
    News(News),
    /// Which logs have the most requests?
    Busiest,
    /// The same, from a relay that has just put itself on the roster.
    Joined,
    /// Grant me this log, to which a commit is coming.
    Prove(Proof),
    /// I have proved a right in case I would write, and now I do. These are my roster's nonces.
    Debut(Vec<Nonce>),
    /// Answer once there is room for my next commit, which has this length and checksum.
    Ask {
        bytes: u32,
        checksum: u32,
        /// After so long, answer in any case.
        patience: Option<Duration>,
    },
    /// Close this log up to this time (R14).
    Close(LogId, Time),
    Read(Read),
    /// Which verdicts have these parts got? Relays ask so, for their readers.
    Inquire(Inquiry),
    /// Answer once you are not at work on this attempt, or it is stuck.
    Outwait(TxnId),
    /// Hold these files for a part that is about to come.
    Stage(TableId, Vec<(FileName, Content)>),
    /// `forwarded` is set by a relay, so that two which disagree do not pass a request to and fro.
    Submit {
        log: LogId,
        request: Request,
        forwarded: bool,
        /// Whether its sender would sooner get [`Reply::Stalled`] than wait.
        #[serde(default)]
        may_leave: bool,
    },
}

impl Call {
    /// Whether it comes by [`Network::call_as_reader`]. It then brings any proof that it needs.
    fn is_open_to_all(&self) -> bool {
        matches!(self, Self::Close(..) | Self::Read(_) | Self::Prove(_) | Self::Debut(_))
    }

    /// The logs that its sender must have been granted.
    fn needed_logs(&self) -> Vec<LogId> {
        match self {
            Self::Submit { request: Request::Coordinate(txn), .. } => {
                txn.writes.iter().map(|(table, ..)| (*table).into()).chain([LogId::Lake]).collect()
            }
            Self::Submit { log, .. } => vec![*log],
            Self::Stage(table, _) => vec![(*table).into()],
            Self::Busiest | Self::Joined | Self::Inquire(_) | Self::Outwait(_) => vec![LogId::Lake],
            _ => Vec::new(),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Ready,
    Answer(Answer),
    Found(Found),
    Opened(Opened),
    Rulings(Rulings),
    /// The caller may write that log for so long.
    Proven(Duration),
    /// Put the permit that this names.
    Challenge(Challenge),
    /// The caller has shown no nonce that is in force, or its permit is not in the relay's bucket.
    Stranger,
    /// The store has refused the voucher, or the writer has no grant.
    Unproven,
    /// The object that the voucher would get is not there.
    NoDoor,
    /// The relay cannot have this caller's vouchers judged.
    Foreign,
    /// Send it now, and ask before the next too.
    Turn,
    /// No turn has come in the time that the caller had.
    NoTurn,
    /// Come back soon.
    Busy,
    /// Come back after so long, and send nothing new until then.
    Full(Duration),
    News(Option<News>),
    Logs(lookout::Rates),
    /// The table is gone, files and all.
    Gone,
    /// This object of a log is lost or damaged, and this call has had no effect.
    Corrupt {
        key: String,
        problem: String,
    },
    /// The relay's puts to one of the call's tables have stalled. The call may yet have its effect.
    Stalled(Stall),
    /// Try elsewhere.
    Failed(String),
}

codec::kinds!(b'p' => Health, b'n' => News, b'c' => Call [2..=2], b'r' => Reply);
