//! Committing: from a caller's edits to a saved, refused or unknown outcome.

mod catch_up;
mod checkpoint;
mod clients;
mod commit;
mod resolve;
mod transaction;

pub(crate) use clients::Clients;
pub(crate) use commit::check_name;
pub use commit::{Edit, Saved, explain};
pub(crate) use transaction::{DRIVE_TIMEOUT, Turns};
