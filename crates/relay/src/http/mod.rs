//! The relay over HTTP. Its logic is in [`ledgerline_log::relay`]; here are its server, its client,
//! and the passes and seals by which each knows the other.

mod client;
mod lag;
mod metrics;
mod pass;
mod seal;
mod server;

pub use client::Http;
pub use server::{Args, serve};

/// The path that calls are posted to.
const CALL: &str = "/v1/call";
/// The path for the calls of readers, who cannot write a pass.
const READER: &str = "/v1/reader";
/// The path for pings, which need no pass, so that they wait for no bucket.
const PING: &str = "/v1/ping";
/// The path for [news](crate::News), which needs no pass either.
const NEWS: &str = "/v1/news";
/// The header by which a caller says that it can be told when to come back. 0.1.0 could not.
const OBEYS: &str = "ledgerline-obeys";
/// The header in which `/health` says how many milliseconds calls are waiting for their turn.
const QUEUE: &str = "ledgerline-queue-ms";
/// The most bytes that a call may have, or an answer.
const LARGEST_MESSAGE: usize = 64 << 20;
/// Larger calls have a connection and room of their own, so they never hold up ordinary commits.
const ORDINARY_CALL: u64 = 256 << 10;
