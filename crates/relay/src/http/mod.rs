//! The relay on real sockets: its server, its client, and the seals by which each knows
//! the other. Calls go in a [session], or else each in an HTTP [post](posts) of its own.

mod client;
mod handoff;
mod lag;
mod metrics;
mod posts;
mod seal;
mod server;
mod service;
mod session;
mod unread;
mod vitals;

use std::time::Duration;

pub use client::Http;
pub use server::{Args, serve};

use crate::Unreachable;
use crate::server::LARGEST_READERS_CALL;

/// The most bytes that a call may have, or an answer.
const LARGEST_MESSAGE: usize = 64 << 20;
/// Larger calls have a connection and room of their own, so they never hold up ordinary commits.
const ORDINARY_CALL: usize = 256 << 10;
/// No ping shows whether that connection still works, so it is not used after a longer pause than this.
const LARGE_IDLE: Duration = Duration::from_secs(1);
/// How long a relay waits for the rest of a call that has begun to arrive.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// What a caller wants of a relay. Only the first needs a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Endpoint {
    Call,
    /// The call of a reader, or a writer's proof of a right.
    Reader,
    /// It waits for no bucket.
    Ping,
    News,
}

impl Endpoint {
    fn path(self) -> &'static str {
        match self {
            Self::Call => "/v1/call",
            Self::Reader => "/v1/reader",
            Self::Ping => "/v1/ping",
            Self::News => "/v1/news",
        }
    }

    /// The most bytes that it takes, once sealed.
    fn largest(self) -> usize {
        match self {
            Self::Call => LARGEST_MESSAGE,
            Self::Reader => LARGEST_READERS_CALL,
            Self::Ping => seal::OVERHEAD,
            // The ids of some thousands of relays.
            Self::News => 64 << 10,
        }
    }
}

/// Whoever got the call may have passed it on to the relay, or may yet, whatever the answer says.
fn unanswered(reason: impl ToString) -> Unreachable {
    Unreachable { reason: reason.to_string(), may_have_arrived: true }
}

fn unsent(reason: impl ToString) -> Unreachable {
    Unreachable { reason: reason.to_string(), may_have_arrived: false }
}
