//! Scripted runs of the commit protocol, on a simulated clock.
#![allow(clippy::unwrap_used, clippy::panic, reason = "these are tests")]

mod clocks;
mod commits;
mod coordinators;
mod crowds;
mod first_versions;
mod giants;
mod inboxes;
mod late_writes;
mod old_parts;
mod order;
mod outcomes;
mod overload;
mod past;
mod refusals;
mod refused_posts;
mod relays;
mod summaries;
