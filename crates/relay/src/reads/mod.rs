//! Reads through relays: [`ReadClient`] is the reader's end, and [`ReadService`] the relay's.
//!
//! A reader calls one relay, which passes each query to the relay that has its log. A reader may be
//! unable to write, so each side proves itself by something that the reader gets from the bucket:
//!
//! - The reader shows a *read pass*: a secret that lies beside what it wants to read.
//! - The relay writes an *echo*: a new random value, which the reader must then find. A copy of a lake
//!   has the original's roster and secrets, but nothing that was written after it was made.

mod broadcast;
mod client;
mod load;
mod passes;
mod service;

use ledgerline_format::codec::Framed;
use ledgerline_log::Query;
use serde::{Deserialize, Serialize};

pub(crate) use self::client::ReadClient;
use self::passes::ReadPass;
pub use self::service::ReadService;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ReadCall {
    /// Write an echo.
    Echo,
    /// The reply is a `Report`, or else a [`Notice`].
    Ask { query: Query, pass: ReadPass, asker: Asker },
}

/// What a relay is told of who asks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Asker {
    /// It has been writing, so a commit may be waiting for the answer.
    is_writer: bool,
    /// It is a relay, so the query goes no further.
    is_relay: bool,
}

/// Any reply but a report.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Notice {
    Echoed(Echo),
    /// Come back soon.
    Busy,
    /// The pass is not good, or no longer.
    Refused,
    /// Look in the bucket.
    Failed(String),
}

/// A value that a relay has written since it was called, and where.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Echo {
    place: u64,
    value: u64,
}

impl Framed for ReadCall {
    const KIND: u8 = b'q';
}

impl Framed for Notice {
    const KIND: u8 = b'n';
}
