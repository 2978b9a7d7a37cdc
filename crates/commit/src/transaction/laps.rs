//! Where an attempt's time went, for the log. `RUST_LOG=ledgerline_commit::transaction=debug` shows it.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What an attempt waits for, in order.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    Turn,
    /// Its parts to be saved.
    Parts,
    /// Those of the transactions ahead.
    PartsAhead,
    /// Its parts to be closed, but for those in the busiest tables.
    Closing,
    ClosingAhead,
    ClosingBusiest,
    Verdict,
    /// Its tables to give their versions.
    Versions,
}

pub(super) struct Laps {
    tables: usize,
    /// When the last phase ended, and how many milliseconds each has taken.
    times: Mutex<(Instant, [u32; Phase::Versions as usize + 1])>,
    behind_others: Mutex<Duration>,
    first_part: OnceLock<Duration>,
}

impl Laps {
    pub fn new(tables: usize) -> Self {
        let times = Mutex::new((Instant::now(), Default::default()));
        Self { tables, times, behind_others: Mutex::default(), first_part: OnceLock::new() }
    }

    pub fn end(&self, phase: Phase) {
        let ((began, took), now) = (&mut *self.times.lock(), Instant::now());
        let lap = now - std::mem::replace(began, now);
        took[phase as usize] += lap.as_millis() as u32;
        if let Phase::PartsAhead | Phase::ClosingAhead = phase {
            *self.behind_others.lock() += lap;
        }
    }

    /// One of its parts has been saved in this time.
    pub fn note_part(&self, took: Duration) {
        self.first_part.get_or_init(|| took);
    }

    pub fn quickest_part(&self) -> Option<Duration> {
        self.first_part.get().copied()
    }

    /// How long its attempts have waited for those ahead to be saved and closed.
    pub fn behind_others(&self) -> Duration {
        *self.behind_others.lock()
    }

    /// Logs an attempt that has ended, and begins to time the next.
    pub fn report(&self, attempt: u32, is_last: bool) {
        let [turn, parts, parts_ahead, closing, closing_ahead, closing_busiest, verdict, versions] =
            std::mem::take(&mut self.times.lock().1);
        tracing::debug!(
            tables = self.tables,
            attempt,
            is_last,
            turn,
            parts,
            parts_ahead,
            closing,
            closing_ahead,
            closing_busiest,
            verdict,
            versions,
            "the phases of an attempt, in ms"
        );
    }
}
