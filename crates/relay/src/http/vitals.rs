//! What a relay measures of its own health, and reports. No call passes through here.

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_format::LogId;
use ledgerline_health::{Load, Problem, REPORT_EVERY, Reporter, Work};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Relay;

const SAMPLE_EVERY: Duration = Duration::from_millis(25);

/// What it measured between its last reports, the newer span last.
#[derive(Debug, Default)]
pub struct Vitals(Mutex<[Load; 2]>);

impl Vitals {
    /// The relay's own problems, and no other process's.
    pub fn problems(&self, relay: &Relay) -> Vec<Problem> {
        self.work(relay).problems(&relay.me.address)
    }

    fn work(&self, relay: &Relay) -> Work {
        let [older, newer] = *self.0.lock();
        Work::Relay(Load {
            stalled: older.stalled.max(newer.stalled),
            queue: older.queue.max(newer.queue),
            // Each is of a single write, which may have been unlucky.
            write: older.write.min(newer.write),
            is_unreachable: relay.is_unreachable(),
            hears_of_refusal: relay.refusals.is_recent(),
        })
    }

    /// Run this as a task on the threads that commit.
    pub async fn keep_reporting(&self, relay: &Relay, reporter: &mut Reporter) -> Infallible {
        // One that cannot start says why, and exits.
        while !relay.is_listed() {
            sleep(SAMPLE_EVERY).await;
        }
        let mut busiest = Vec::new();
        loop {
            let table = |log| if let LogId::Table(table) = log { Some(table) } else { None };
            let busy = Vec::from_iter(relay.traffic.busiest().into_iter().filter_map(table));
            busiest = if busy.is_empty() { busiest } else { busy };
            let began = Instant::now();
            let _ = reporter.report(self.work(relay), busiest.clone()).await;
            let write = began.elapsed();
            let newest = Load { write, ..measure(relay).await };
            let mut spans = self.0.lock();
            *spans = [spans[1], newest];
        }
    }
}

/// Sleeps in short steps until the next report. Whatever those overrun was a wait for a processor.
async fn measure(relay: &Relay) -> Load {
    let (began, mut samples, mut queues) = (Instant::now(), 0, Duration::ZERO);
    while samples == 0 || began.elapsed() < REPORT_EVERY {
        sleep(SAMPLE_EVERY).await;
        (samples, queues) = (samples + 1, queues + relay.queue());
    }
    let stalled = 1.0 - (SAMPLE_EVERY * samples).div_duration_f64(began.elapsed());
    Load { stalled, queue: queues / samples, ..Load::default() }
}
