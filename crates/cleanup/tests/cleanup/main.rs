//! Vacuum, pins and verify, on a lake in memory and a simulated clock.
#![allow(clippy::unwrap_used, reason = "these are tests")]

mod common;
mod damaged;
mod early;
mod floating_parts;
mod frozen;
mod gaps;
mod giving_up;
mod lifetimes;
mod losses;
mod open_parts;
mod pins;
mod repair;
mod repair_plans;
mod stale;
mod undrop;
mod vacuum;
mod verify;
mod window;
