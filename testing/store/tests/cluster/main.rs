//! Real clusters of real processes, seen from outside.
#![expect(clippy::unwrap_used, clippy::expect_used, reason = "a test fails by panicking")]

mod cloud;
mod copies;
mod disks;
mod faults;
mod founders;
mod harness;
mod late;
mod protocol;
mod refusals;
mod staging;
mod strangers;
mod upgrades;
