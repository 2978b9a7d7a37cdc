//! The committer's rules and replay, driven one request at a time.

#![allow(clippy::unwrap_used, clippy::panic)]

mod bookkeeping;
mod catalog;
mod conflicts;
mod features;
mod left_out;
mod log;
mod offsets;
mod once;
mod openings;
mod order;
mod parts;
mod replay;
