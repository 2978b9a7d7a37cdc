//! One HTTP post for each call. That costs several times what a call in a [session](super::session)
//! does, but it passes through HTTP proxies and TLS, and it is all that 0.1.0 speaks.

mod client;
mod server;

pub use client::Poster;
pub use server::routes;

/// The header by which a caller says that it can be told when to come back. 0.1.0 could not.
const OBEYS: &str = "ledgerline-obeys";
