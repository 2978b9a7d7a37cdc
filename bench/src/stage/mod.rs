//! What a run takes place on: the store, the processes, and the driver that keeps them to the plan.

mod counters;
mod drive;
mod flock;
mod progress;
mod store;

pub use counters::Counters;
pub use drive::{ZONES, drive};
pub use flock::{
    allow_many_sockets, cpu_seconds, end_with_parent, free_memory_share, my_cpu_seconds, myself,
    peak_megabytes, resident_megabytes, signal,
};
pub use store::{Counts, Store, end_with_owner};
