//! One HTTP post for each call. That costs several times what a call in a [session](super::session)
//! does, but it passes through HTTP proxies and TLS.

mod client;
mod server;

pub use client::Poster;
pub use server::routes;
