//! Keeping bulk work to a rate, and its memory to a bound.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// Each piece of work takes one place, and another for each so many bytes that it holds.
const PLACES: u32 = 128;
const BYTES_A_PLACE: u64 = 4 << 20;
/// Timers are coarse, so turns that were missed by less than this may be made up for.
const SLACK: Duration = Duration::from_millis(5);
const LONGEST_TURN: Duration = Duration::from_hours(24);

/// Spaces requests evenly.
#[derive(Debug)]
pub struct Pace {
    /// Requests and bytes a second.
    rates: [f64; 2],
    /// When each of those is next free.
    next: Mutex<[Instant; 2]>,
    places: Semaphore,
}

impl Pace {
    /// Either may be infinite.
    pub fn new(requests_a_second: f64, bytes_a_second: f64) -> Self {
        let (rates, places) =
            ([requests_a_second, bytes_a_second], Semaphore::new(PLACES as usize));
        Self { rates, next: Mutex::new([Instant::now(); 2]), places }
    }

    /// Waits for the turn of so many requests and bytes. Hold one result at a time, until they end.
    pub async fn turn(&self, requests: u64, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let places = (1 + bytes / BYTES_A_PLACE).min(PLACES.into());
        let permit = self.places.acquire_many(places as u32).await.ok();
        let turn = self.book([requests, bytes]);
        if turn > Instant::now() + SLACK {
            sleep_until(turn - SLACK).await;
        }
        permit
    }

    /// Counts bytes that were not known beforehand.
    pub fn charge(&self, bytes: usize) {
        self.book([0, bytes as u64]);
    }

    fn book(&self, amounts: [u64; 2]) -> Instant {
        let (now, mut next) = (Instant::now(), self.next.lock());
        let turn = next[0].max(next[1]);
        for ((next, amount), rate) in next.iter_mut().zip(amounts).zip(self.rates) {
            let span = Duration::try_from_secs_f64(amount as f64 / rate).unwrap_or(Duration::MAX);
            *next = now.max(*next) + span.min(LONGEST_TURN);
        }
        turn
    }
}
