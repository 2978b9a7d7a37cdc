//! The relay over HTTP. Its logic is in [`ledgerline_log::relay`]; here are its server, its client
//! and the passes by which one admits the other.

mod client;
mod metrics;
mod pass;
mod server;
mod turnstile;

pub use client::Http;
pub use server::{Args, serve};

/// The path that calls are posted to.
const CALL: &str = "/v1/call";
/// The path for calls that need no pass, and only read.
const READ: &str = "/v1/read";
/// The header in which `/health` says how many milliseconds calls are waiting for their turn.
const QUEUE: &str = "ledgerline-queue-ms";
/// The one in which it says after how many the caller may ask again.
const PEACE: &str = "ledgerline-peace-ms";
/// Larger calls have connections and room of their own, so they never hold up ordinary commits.
const ORDINARY_CALL: u64 = 256 << 10;
