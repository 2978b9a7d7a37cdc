//! Places for a chore that may be long, for which a visit must not wait long.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// If no place has been taken for this long, they are all held by long chores.
const STANDSTILL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Gate {
    places: Semaphore,
    last_taken: Mutex<Instant>,
}

impl Gate {
    pub fn new(places: usize) -> Self {
        Self { places: Semaphore::new(places), last_taken: Mutex::new(Instant::now()) }
    }

    /// Waits for a place, but unless it `must` have one, only as long as the queue moves.
    pub async fn enter(&self, must: bool) -> Option<SemaphorePermit<'_>> {
        let end = || *self.last_taken.lock() + STANDSTILL;
        let standstill = async {
            while Instant::now() < end() {
                sleep_until(end()).await;
            }
        };
        let place = tokio::select! {
            biased;
            place = self.places.acquire() => place.ok(),
            () = standstill, if !must => self.places.try_acquire().ok(),
        };
        place.inspect(|_| *self.last_taken.lock() = Instant::now())
    }
}
