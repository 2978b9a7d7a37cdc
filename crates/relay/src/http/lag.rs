//! Finding out, from another thread, that a runtime's threads are behind.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::Relay;

const CHECK_EVERY: Duration = Duration::from_millis(30);
/// Writers give a ping several times as long, which leaves time to write a beacon.
const BEHIND: Duration = Duration::from_millis(150);
const HUNG: Duration = Duration::from_secs(5);
/// The turns of the scheduler that it takes to read a ping and to answer it.
const TURNS: usize = 3;

/// When those threads last got round to a task.
pub struct Lag(Mutex<Instant>);

impl Lag {
    pub fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// Run this as a task on them.
    pub async fn mark(&self) -> Infallible {
        loop {
            *self.0.lock() = Instant::now();
            sleep(CHECK_EVERY).await;
            for _ in 0..TURNS {
                yield_now().await;
            }
        }
    }

    /// Whether they are behind, though not for so long that they must have hung.
    pub fn is_passing(&self) -> bool {
        (BEHIND..HUNG).contains(&self.0.lock().elapsed())
    }

    /// For the sockets' threads, run this anywhere else.
    pub async fn report_to(&self, relay: &Relay) -> Infallible {
        loop {
            sleep(CHECK_EVERY).await;
            if self.0.lock().elapsed() > BEHIND {
                relay.fall_behind();
            }
        }
    }
}
