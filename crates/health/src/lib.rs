//! Whether a lake is well. `spec/health.md` has the rules.
//!
//! Each relay and maintainer keeps a [`Report`] in the bucket. [`Status::judge`] turns those, and the
//! figures of a few tables, into [`Problem`]s. Whatever shows health shows these and decides nothing.

#![warn(clippy::disallowed_methods)]

mod judge;
mod problem;
mod report;
mod reporter;

pub use judge::{Server, State, Status, TableHealth};
pub use problem::{Cause, Problem};
pub use report::{Failing, Heard, Load, Report, Role, Upkeep, Work, reports};
pub use reporter::{REPORT_EVERY, Reporter};
