//! For tests: a bucket that misbehaves on demand.

mod faulty;
mod profile;

pub use faulty::{Counts, Fault, Faults, Faulty, Listing, Verb};
pub use profile::Profile;
