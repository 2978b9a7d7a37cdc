//! How a change gets into a log, exactly once.
//!
//! ```text
//! Writer        gives a commit its request id, and settles its outcome whatever happens
//!   │             rebase.rs, commit.rs, send.rs, resolve.rs, repeat.rs, transaction.rs, catch_up.rs
//! Route         takes the request to a committer, here or in another process
//!   │             route.rs, worker.rs
//! Committer     does the I/O, and chooses when
//!   │             committer/
//! Machine       decides what each segment says, and what each request is answered
//!                 machine.rs
//! ```
//!
//! Start with [`machine`], which opens with the invariants and says why a commit is neither lost nor
//! doubled. Then read `send.rs`, for what the caller is told. The layers between them choose only
//! where and when, and each states the one or two duties that it has to safety.
//!
//! `spec/glossary.md` has the words. R1, R2 and so on are the rules in `spec/format.md`.

#![warn(clippy::disallowed_methods)]

mod barrier;
mod catch_up;
mod checkpoint;
mod commit;
mod committer;
mod describe;
mod enclosed;
mod feeder;
mod inspect;
mod load;
pub mod machine;
mod overdue;
mod past;
mod rebase;
mod redo;
mod repeat;
mod resolve;
mod route;
mod send;
mod sent;
mod transaction;
mod undrop;
mod verdicts;
mod waits;
mod worker;
mod writer;

pub use barrier::NoBarrier;
pub use commit::{Edit, MOST_LISTED_BYTES, Saved, explain};
pub use committer::{Committer, Orders, ReadKeys, Setback, Stance, Tactics, write_time};
pub use feeder::{Feeder, Work};
pub use inspect::Inspection;
pub use machine::Notice;
pub use rebase::{Rebase, Retry};
pub use redo::Backlog;
pub use repeat::undone_after;
pub use route::{Delivery, Local, Route};
pub use sent::Sent;
pub use transaction::COORDINATION_TIMEOUT;
pub use undrop::not_dropped;
pub use worker::{Reply, Waiter, Worker};
pub use writer::{Options, Stats, Writer};
