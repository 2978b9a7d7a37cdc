//! All of a process's calls to a relay, as frames on one TCP connection.
//!
//! The caller sends [`PREFACE`] and a [ticket](super::seal), and its first calls straight after them.
//! Each frame is sealed for that ticket, its own kind and its call's number. No number is used twice,
//! so an answer fits one call alone, just as that of a post does. Frames that are ready together are
//! written together.
//!
//! An HTTP proxy hangs up on the preface. The caller then posts.

mod client;
mod frame;
mod inflow;
mod outbox;
mod server;

pub use client::Session;
pub use inflow::Inflow;
pub use server::serve;

/// No HTTP request begins with this byte, and the empty line has any HTTP server judge it at once.
pub const PREFACE: &[u8] = b"\x01ledgerline\r\n\r\n";
/// What the ticket is made for.
const PATH: &str = "/v1/session";
/// A relay has one for each of many thousands of connections.
const READ_BUFFER: usize = 4 << 10;
