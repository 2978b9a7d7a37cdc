//! The relay over HTTP. Its logic is in [`crate::Relay`]; here are its server, its client,
//! and the passes and seals by which each knows the other.

mod client;
mod metrics;
mod pass;
mod reading;
mod seal;
mod server;

use ledgerline_format::{LogId, layout};

use crate::Scope;

pub use client::Http;
pub use server::{Args, serve};

/// The path that calls are posted to. A caller with no pass for the whole lake adds a log that it has one for.
const CALL: &str = "/v1/call";
/// The path for reads, which bring their own passes.
const READ: &str = "/v1/read";
/// The path for pings, which need no pass, so that they wait for no bucket.
const PING: &str = "/v1/ping";
/// The path at which writers wait to hear of relays that fail. It needs no pass either.
const NEWS: &str = "/v1/news";
/// The header in which `/health` says how many milliseconds calls are waiting for their turn.
const QUEUE: &str = "ledgerline-queue-ms";
/// The most bytes that a call may have, or an answer.
const LARGEST_MESSAGE: usize = 64 << 20;
/// Larger calls have connections and room of their own, so they never hold up ordinary commits.
const ORDINARY_CALL: u64 = 256 << 10;

fn call_path(scope: Scope) -> String {
    scope.map_or_else(|| CALL.to_owned(), |log| format!("{CALL}/{}", layout::home(log)))
}

/// The scope that [`call_path`] made this path from.
fn scope_of(path: &str) -> Option<Scope> {
    let table =
        path.strip_prefix(CALL)?.get(1..).and_then(|home| layout::table_of(&format!("{home}/")));
    [None, Some(LogId::Lake), table.map(LogId::from)].into_iter().find(|it| call_path(*it) == path)
}
