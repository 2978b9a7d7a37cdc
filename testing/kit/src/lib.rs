//! The test kit: a lake in memory on Tokio's paused clock, with as many processes and relays as a
//! test wants.

#![allow(missing_docs, clippy::unwrap_used, reason = "only tests and examples use it")]

mod later;
mod link;
mod older;
mod process;
mod seeds;
mod wires;
mod world;

pub use older::Older;
pub use process::{Process, bound, definition, described, edit};
pub use seeds::{on_each_seed, simulate};
pub use wires::Wires;
pub use world::World;
