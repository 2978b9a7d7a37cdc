//! The memory that a relay gives to the calls under way.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Space that is shared out by the byte. Large calls have their own, and cannot crowd out the rest.
#[derive(Debug)]
pub struct Room {
    largest_ordinary: u64,
    ordinary: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

/// Some of a [`Room`], which is given back when this is dropped.
pub type Place = OwnedSemaphorePermit;

impl Room {
    /// So many bytes for all calls of up to `largest_ordinary`, and so many for all the others.
    pub fn new(largest_ordinary: u64, ordinary: usize, large: usize) -> Self {
        let [ordinary, large] = [ordinary, large].map(|bytes| Arc::new(Semaphore::new(bytes)));
        Self { largest_ordinary, ordinary, large }
    }

    /// Nobody waits for room, so a call that is stuck holds up no other.
    pub fn take(&self, bytes: u64) -> Option<Place> {
        let space = if bytes <= self.largest_ordinary { &self.ordinary } else { &self.large };
        space.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }
}
