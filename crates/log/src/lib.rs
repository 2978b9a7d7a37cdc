//! Follows a lake's logs, and commits to them. Knows nothing of rows.
//!
//! ```text
//! Logs ─ read/       heads, floors, views of any version, consistent cuts
//!      ├ write/      commits, transactions, unknown outcomes, checkpoints
//!      ├ gist        a short cut to the head of a busy log, for readers
//!      ├ relay/      finding relays, choosing one, and being one
//!      └ committer/  the one loop that claims positions, and the inbox
//! ```
//!
//! Two invariants hold throughout. Nothing leaves this crate until a later floor read has
//! confirmed it (R1). And clocks decide only when to wait, retry or give up.

#![warn(clippy::disallowed_methods)]

mod bases;
mod committer;
mod gist;
mod log;
mod logs;
mod read;
pub mod relay;
mod write;

pub use log::{Base, Log};
pub use logs::{Logs, Options, Stats, Via};
pub use read::{Cut, Floors, Head, Replay, Run, Target, View};
pub use write::{Edit, Saved, explain};
