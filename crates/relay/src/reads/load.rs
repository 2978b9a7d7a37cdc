//! Keeping readers from filling a relay's network, and telling them through the bucket if they have.
//!
//! A full network loses pings as well as reports, and then every reader takes the relay for dead. So
//! reports are paced, and a relay that has many readers also writes a *pulse* each second. A reader
//! that finds every relay silent looks for one before it turns to the bucket.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_format::{Result, layout};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// What the packets around any reply count for, in bytes.
const OVERHEAD: usize = 4 << 10;
/// An idle network takes this much of its rate at once.
const BURST: Duration = Duration::from_millis(250);
const PULSE_EVERY: Duration = Duration::from_secs(1);
/// Allows for a slow put, and for a store that rounds its times down.
const PULSE_LIFE: Duration = Duration::from_secs(4);
/// So many calls in one period are worth a pulse, as is any refusal.
const MANY_CALLS: u32 = 2000;

/// Paces the bytes that a relay sends to readers.
#[derive(Debug)]
pub(super) struct Bandwidth {
    bytes_per_second: f64,
    /// When all that has been booked will have been sent, if the network was idle a burst ago.
    booked_until: Mutex<Instant>,
    /// Held by the one bulky reply that is waiting.
    bulk: tokio::sync::Mutex<()>,
}

impl Bandwidth {
    pub fn new(bytes_per_second: u64) -> Self {
        let bytes_per_second = bytes_per_second.max(1) as f64;
        Self {
            bytes_per_second,
            booked_until: Mutex::new(Instant::now()),
            bulk: Default::default(),
        }
    }

    /// How long a reply would have to wait now.
    pub fn backlog(&self) -> Duration {
        self.booked_until.lock().saturating_duration_since(Instant::now() + BURST)
    }

    /// Counts a reply, and says how long it should wait.
    pub fn book(&self, bytes: usize) -> Duration {
        let (wait, mut until) = (self.backlog(), self.booked_until.lock());
        let span = Duration::from_secs_f64((bytes + OVERHEAD) as f64 / self.bytes_per_second);
        *until = Instant::now().max(*until) + span;
        wait
    }

    /// Waits until a part of a large plan may go. Booked all at once, its parts would shut out every
    /// other reader.
    pub async fn send_bulk(&self, bytes: usize) {
        let _turn = self.bulk.lock().await;
        sleep(self.book(bytes)).await;
    }
}

/// Writes a relay's pulses.
#[derive(Debug)]
pub(super) struct Pulse {
    objects: Objects,
    /// The calls of this period, and when it began.
    calls: Mutex<(u32, Instant)>,
}

impl Pulse {
    pub fn new(objects: Objects) -> Self {
        Self { objects, calls: Mutex::new((0, Instant::now())) }
    }

    /// Counts a call, and writes a pulse the first time in a period that one is due.
    pub fn note(&self, was_refused: bool) {
        let mut calls = self.calls.lock();
        if calls.1.elapsed() >= PULSE_EVERY {
            *calls = (0, Instant::now());
        }
        let before = calls.0;
        calls.0 = before.saturating_add(if was_refused { MANY_CALLS } else { 1 });
        if before < MANY_CALLS && calls.0 >= MANY_CALLS {
            let objects = self.objects.clone();
            tokio::spawn(
                async move { objects.put(layout::PULSE, Bytes::new(), Hedging::Normal).await },
            );
        }
    }
}

/// Whether some relay was alive and busy with readers a moment ago. A wrong clock costs only time.
pub(super) async fn has_pulse(objects: &Objects) -> Result<bool> {
    let pulse = objects.get(layout::PULSE, None, Hedging::Normal).await?;
    let now = objects.now();
    Ok(pulse.is_some_and(|it| now.since(it.modified).max(it.modified.since(now)) < PULSE_LIFE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_goes_at_once_and_the_rest_at_the_rate() {
        let (bandwidth, report) = (Bandwidth::new(10 << 20), (1 << 20) - OVERHEAD);
        let waits = [(); 6].map(|()| bandwidth.book(report).as_millis());
        assert_eq!(waits, [0, 0, 0, 50, 150, 250]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(bandwidth.backlog().is_zero());
    }
}
