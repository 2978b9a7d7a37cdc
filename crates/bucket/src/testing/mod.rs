//! For tests: a bucket that misbehaves on demand, and the contract that every bucket must keep.

pub mod contract;
mod faulty;
mod profile;

pub use faulty::{Counts, Fault, Faults, Faulty, Listing, Verb};
pub use profile::Profile;
