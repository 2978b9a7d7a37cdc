//! Turns a request's size and hedging into a plan for its copies.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::{Hedging, LASTING_REFUSAL, Objects};
use crate::latency::Gauge;
use crate::places::{Places, Priority};
use crate::race::Plan;
use crate::{Cause, Latency};

/// Without hedging, a request is still sent again after this long, in case its server froze.
const STUCK: Duration = Duration::from_millis(800);
/// One that takes so many times the usual has stalled: by chance, one in 4,000 does.
const STALLED: u32 = 6;
/// A transfer that shows no progress is given as long as it would take at this rate.
const SLOW_BYTES_PER_SECOND: f64 = 10e6;
/// The size of an object up to this makes little difference to its time.
pub(super) const SMALL_BYTES: u64 = 256 << 10;
/// Copies of an object up to this size fill no link.
const CHEAP_BYTES: u64 = 4 << 10;
/// A large object that a commit waits for is hedged by the speed of the link, up to this size.
pub(super) const MEDIUM_BYTES: u64 = 8 << 20;
/// Where a MiB takes longer, the link is the limit, and copies that go at once only share it.
const QUICK_MIB: Duration = Duration::from_millis(40);
/// While most puts are slow, one is sent again only once it has taken so many times as long as they do.
const STUCK_IF_CONGESTED: u32 = 5;
/// With so many gets under way, which is over a thousand a second, a second copy waits until the first
/// proves slow. With three times as many, it waits until that is unusually slow.
const MANY_GETS: u32 = 32;

/// A handle's reads, or its writes.
#[derive(Clone, Debug)]
pub(super) struct Lane {
    /// Of small requests.
    pub latency: Arc<Latency>,
    /// What each MiB adds.
    per_mib: Arc<Latency>,
    pub places: Arc<Places>,
}

impl Lane {
    pub fn new(guess: Duration) -> Self {
        let per_mib = Latency::new(QUICK_MIB * 3 / 4);
        Self { latency: Latency::new(guess), per_mib, places: Places::new() }
    }
}

impl Objects {
    /// What a get can have of the hedging that it asks for.
    pub(super) fn affordable(&self, hedging: Hedging) -> Hedging {
        match (hedging, self.reads.places.in_use() / MANY_GETS) {
            // With readers waiting their turn, a copy gains one read less than it costs the others.
            _ if self.limiter.is_full() => Hedging::Idle,
            (Hedging::Copies(2) | Hedging::Prompt, 3..) => Hedging::Normal,
            (Hedging::Copies(2), 1..) => Hedging::Prompt,
            _ => hedging,
        }
    }

    pub(super) fn plan(&self, lane: &Lane, key: &str, hedging: Hedging, bytes: u64) -> Plan {
        let (usual, per_mib) = (lane.latency.usual(), lane.per_mib.usual());
        let mibs = bytes as f64 / f64::from(1 << 20);
        let at_worst = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let transfer = if bytes <= MEDIUM_BYTES { per_mib.mul_f64(mibs) } else { at_worst };
        let (transfer, stuck) = (transfer.min(at_worst), STUCK.max(usual * 8) + at_worst);
        let was_congested = std::ptr::eq(lane, &self.writes) && self.was_lately_congested();
        let congestion = was_congested.then(|| self.congestion()).flatten();
        let stuck = stuck.max(congestion.unwrap_or_default() * STUCK_IF_CONGESTED);
        let is_quick = bytes <= SMALL_BYTES || bytes <= MEDIUM_BYTES && per_mib <= QUICK_MIB;
        let is_for_readers = Cause::current() == Cause::Readers;
        let is_thrifty =
            is_for_readers || self.thrifty_until.lock().is_some_and(|until| Instant::now() < until);
        let (copies, delay) = match hedging {
            _ if !self.bucket.is_remote() => (1, self.policy.patience + at_worst),
            _ if !self.policy.hedge || congestion.is_some() => (1, stuck),
            _ if bytes > CHEAP_BYTES && self.sends_no_copies() => (1, stuck),
            Hedging::Idle if bytes > SMALL_BYTES => (1, stuck),
            Hedging::Idle => (1, usual.max(Duration::from_millis(25)) * STALLED + at_worst),
            Hedging::Normal => (1, usual * 2 + at_worst),
            _ if was_congested && bytes > CHEAP_BYTES => (1, usual * 2 + at_worst),
            // So many wait for this one that its copies cost each of them next to nothing.
            Hedging::Copies(copies @ 3..) if is_quick => (copies, usual * 2 + transfer),
            _ if is_thrifty || !is_quick => (1, usual * 2 + at_worst),
            Hedging::Prompt => (1, usual + transfer),
            Hedging::Copies(copies) => (copies.max(1), usual * 2 + transfer),
        };
        let priority = match hedging {
            _ if self.is_low_priority || is_for_readers => Priority::Low,
            Hedging::Idle => Priority::Low,
            Hedging::Normal => Priority::Normal,
            Hedging::Prompt | Hedging::Copies(_) => Priority::High,
        };
        let gauge =
            |latency: &Arc<Latency>, less, units| Gauge { latency: latency.clone(), less, units };
        Plan {
            copies,
            delay: if self.bucket.is_remote() { delay.min(stuck) } else { delay },
            stuck,
            budget: self.budget.clone(),
            places: lane.places.clone(),
            priority,
            key: BuildHasherDefault::<DefaultHasher>::default().hash_one(key),
            deadline: Instant::now() + self.policy.patience + at_worst * 10,
            patience: self.policy.patience,
            lasting_refusal: if self.bucket.is_remote() { LASTING_REFUSAL } else { Duration::ZERO },
            gauge: match bytes {
                ..=SMALL_BYTES => Some(gauge(&lane.latency, Duration::ZERO, 1.0)),
                // Dividing by a fraction would magnify chance, which would pass for a slow link.
                _ => (bytes <= MEDIUM_BYTES).then(|| gauge(&lane.per_mib, usual, mibs.max(1.0))),
            },
        }
    }
}
