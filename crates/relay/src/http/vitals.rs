//! What a relay measures of its own health, and reports. No call passes through here.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_format::LogId;
use ledgerline_health::{Heard, Load, Problem, REPORT_EVERY, Reporter, Role, Work, reports};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::Relay;

const SAMPLE_EVERY: Duration = Duration::from_millis(25);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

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
            stands_aside: relay.stands_aside(),
        })
    }

    /// Run this as a task on the threads that commit.
    pub async fn keep_reporting(&self, relay: &Relay, reporter: &mut Reporter) -> Infallible {
        reporter.found_dead = find_dead(relay).await;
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

/// The relays that have only just started, and no longer listen. Their reports cannot show that yet.
async fn find_dead(relay: &Relay) -> Vec<u64> {
    let mut heard = reports(relay.writer().objects()).await.unwrap_or_default();
    heard.retain(|it| it.report.work.role() == Role::Relay && it.has_just_started());
    let id_if_dead = |Heard { report, .. }| async move {
        let url = reqwest::Url::parse(&report.name).ok()?;
        let address = format!("{}:{}", url.host_str()?, url.port_or_known_default()?);
        let connection = timeout(CONNECT_WITHIN, TcpStream::connect(address)).await;
        (!matches!(connection, Ok(Ok(_)))).then_some(report.id)
    };
    join_all(heard.into_iter().map(id_if_dead)).await.into_iter().flatten().collect()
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
