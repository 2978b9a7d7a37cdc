//! What a relay reports at `/metrics`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_commit::Writer;
use ledgerline_serve::encode_metric;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::reads::Reads;
use crate::rights::Rights;
use crate::staging::Staged;
use crate::{Relay, Router};

pub struct Metrics {
    pub call_seconds: Histogram,
    pub unauthorized: Counter,
    pub overloaded: Counter,
    pub sessions: Counter,
}

impl Metrics {
    pub fn new(relay: &Relay) -> (Self, Registry) {
        let metrics = Self {
            call_seconds: Histogram::new(exponential_buckets(0.005, 2.0, 12)),
            unauthorized: Counter::default(),
            overloaded: Counter::default(),
            sessions: Counter::default(),
        };
        let mut registry = Registry::with_prefix("ledgerline_relay");
        registry.register("call_seconds", "How long calls took", metrics.call_seconds.clone());
        registry.register(
            "unauthorized",
            "Calls with a false seal, and writers' calls with no proven right",
            metrics.unauthorized.clone(),
        );
        registry.register("overloaded", "Calls turned away", metrics.overloaded.clone());
        registry.register("sessions", "Sessions opened", metrics.sessions.clone());
        registry.register_collector(Box::new(Committers(
            relay.writer().clone(),
            relay.router().clone(),
            relay.rights.clone(),
            relay.staged.clone(),
            relay.reads.clone(),
        )));
        (metrics, registry)
    }
}

#[derive(Debug)]
struct Committers(Writer, Arc<Router>, Arc<Rights>, Staged, Arc<Reads>);

impl Collector for Committers {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let stats = self.0.stats();
        for (name, help, count) in [
            ("positions_won", "Segments written", &stats.won),
            ("positions_lost", "Claims lost to another committer", &stats.lost),
            ("records", "Records written", &stats.records),
            ("inbox_slots_swept", "Posts taken from inboxes", &self.1.inbox().stats().taken),
            ("aborts", "Overdue transactions that it asked to abort", &stats.aborts),
            ("grants", "Rights to write a log that callers have proved", &self.2.grants.count),
            (
                "own_permits",
                "Permits of writers whose vouchers did not serve",
                &self.2.permits.count,
            ),
            ("checkpoints", "Checkpoints recorded", &stats.checkpoints),
        ] {
            encode_metric(&mut encoder, name, help, ConstCounter::new(count.load(Relaxed)))?;
        }
        let ([heads, commits], staged) = (self.4.passed_on(), self.3.filled_parts());
        for (name, help, count) in [
            ("staged_parts", "Parts of transactions whose rows were staged here", staged),
            ("passed_heads", "Heads passed on from their tables' relays", heads),
            ("passed_commits", "Replies to subscribers passed on from those relays", commits),
        ] {
            encode_metric(&mut encoder, name, help, ConstCounter::new(count))?;
        }
        Ok(())
    }
}
