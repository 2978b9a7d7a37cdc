//! Reads a lake's logs. It cannot write a segment, and knows nothing of rows.
//!
//! A [`Log`] finds its [`Head`] by probing positions, and never by listing. [`Logs`] has them all, and
//! gives a [`View`] of a table at any retained version, or of several at one instant.
//!
//! A head counts only once a later read of the floor has shown that its position was not trimmed
//! (R1). Every function here returns such a *confirmed* head, unless it says otherwise.

#![warn(clippy::disallowed_methods)]

mod bases;
mod carried;
mod follow;
mod guard;
mod held;
mod hint;
mod log;
mod logs;
mod open;
mod places;
mod read;
mod remote;
mod report;
mod segment;

pub use carried::Carried;
pub use follow::{Follower, Poller, purged_under_follower};
pub use guard::{Look, Loss, Needed, long_away};
pub use ledgerline_manifest::{PieceSource, repack};
pub use log::{Base, Log};
pub use logs::Logs;
pub use places::{Output, Place, Standing};
pub use read::{
    Cut, Description, Floors, Head, Limit, Lookup, Need, Observed, Patience, Reach, Replay, Run,
    Target, View, check_name, trimmed,
};
pub use remote::Remote;
pub use report::{Report, Section};
