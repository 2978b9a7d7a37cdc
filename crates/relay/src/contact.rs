//! What a process has lately heard from one relay.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::admission::{Asking, LONGEST_ABSENCE, Priority};
use super::pacer::LONGEST_INTERVAL;
use super::standing::Mean;
use super::{Health, LONG_QUEUE};

/// A relay that has not been pinged for this long, beyond the interval that it asked for, may no longer have a queue.
const NEWS_LIFE: Duration = Duration::from_secs(2);
/// A slow ping counts for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Contact {
    heard: Mutex<Heard>,
    pub asking: Mutex<Asking>,
    /// Held during a ping.
    pub pinging: tokio::sync::Mutex<()>,
    /// Tells that the answer to a ping is later than any has lately been.
    pub is_late: Notify,
    /// Wakes the calls under way when the relay becomes suspect.
    pub is_suspect: Notify,
}

#[derive(Debug, Default)]
struct Heard {
    /// When it last replied to a call, or said that it was well.
    replied: Option<Instant>,
    /// When the last ping ended, and what came of it.
    pinged: Option<(Instant, Health)>,
    /// When a slow ping ended, and how long it took.
    slowest_ping: Option<(Instant, Duration)>,
    /// How long the pings of a relay that watches it take.
    pings: Mean<24>,
    /// When the first of the gets of its beacon began that have failed since the last that did not.
    unread_beacon: Option<Instant>,
    /// For each [`Priority`], until when it has asked to be sent no more.
    full_until: [Option<Instant>; 3],
}

impl Contact {
    pub fn note_reply(&self) {
        self.heard.lock().replied = Some(Instant::now());
    }

    pub fn has_replied_since(&self, start: Instant) -> bool {
        self.heard.lock().replied > Some(start)
    }

    /// For how much of the time since `start` nothing good has been heard of it.
    pub fn silence_since(&self, start: Instant) -> Duration {
        self.heard.lock().replied.map_or(start, |at| at.max(start)).elapsed()
    }

    pub fn note_beacon_read(&self) {
        self.heard.lock().unread_beacon = None;
    }

    /// A get of its beacon has failed. Returns for how long neither that nor the relay has been heard.
    pub fn note_beacon_unread(&self, began: Instant) -> Duration {
        let heard = &mut *self.heard.lock();
        let earlier = heard.unread_beacon.filter(|since| heard.replied < Some(*since));
        heard.unread_beacon.insert(earlier.unwrap_or(began)).elapsed()
    }

    pub fn note_ping(&self, health: Health) {
        self.asking.lock().note_queue(health.queue);
        let interval = health.interval.min(LONGEST_INTERVAL);
        self.heard.lock().pinged = Some((Instant::now(), Health { interval, ..health }));
    }

    pub fn last_ping(&self) -> Option<(Instant, Health)> {
        self.heard.lock().pinged
    }

    /// Whether a call that was sent at `start` is reason enough for an early ping.
    pub fn is_in_doubt_since(&self, start: Instant) -> bool {
        let is_recent =
            |(ended, health): (Instant, Health)| ended.elapsed() < health.interval + NEWS_LIFE;
        !self.has_replied_since(start)
            && !self.has_queue()
            && !self.last_ping().is_some_and(is_recent)
    }

    pub fn note_ping_time(&self, taken: Duration) {
        if taken > self.slowest_ping() {
            self.heard.lock().slowest_ping = Some((Instant::now(), taken));
        }
    }

    pub fn note_watch(&self, ping: Duration) {
        self.heard.lock().pings.note(ping);
    }

    /// How long its pings have lately taken, if this process is a relay.
    pub fn usual_ping(&self) -> Duration {
        self.heard.lock().pings.0
    }

    /// The longest that a ping has lately taken.
    pub fn slowest_ping(&self) -> Duration {
        self.heard.lock().slowest_ping.map_or(Duration::ZERO, |(ended, taken)| {
            taken.mul_f64((-ended.elapsed().div_duration_f64(HALF_LIFE)).exp2())
        })
    }

    /// It has refused a call, which is to come back after so long. Returns when that is.
    pub fn note_full(&self, priority: Priority, absence: Duration) -> Instant {
        let come_back = Instant::now() + absence.min(LONGEST_ABSENCE);
        let until = &mut self.heard.lock().full_until[priority as usize];
        *until = Some(come_back).max(*until);
        come_back
    }

    /// When it next has room for a new call, if that is not now.
    pub fn full_until(&self, priority: Priority) -> Option<Instant> {
        self.heard.lock().full_until[priority as usize].filter(|until| Instant::now() < *until)
    }

    /// Whether it is well, but has more calls than it has time for.
    pub fn has_queue(&self) -> bool {
        let heard = self.heard.lock();
        let was_full = |until: Instant| until.elapsed() < NEWS_LIFE;
        heard.full_until[Priority::Commit as usize].is_some_and(was_full)
            || heard.pinged.is_some_and(|(ended, health)| {
                health.is_up
                    && health.queue > LONG_QUEUE
                    && ended.elapsed() < health.interval + NEWS_LIFE
            })
    }
}
