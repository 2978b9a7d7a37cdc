//! Finding out that most of a handle's puts are slow. Its link or the store is then full, and copies
//! of them would only delay the rest.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Objects;
use super::planning::MEDIUM_BYTES;

const SLOW: Duration = Duration::from_millis(400);
/// Of so many last puts, so many must be slow, and those must have half of the bytes.
const PUTS: usize = 32;
const SLOW_PUTS: usize = 8;
/// A put counts as one of the latest for about this long.
const LATEST: Duration = Duration::from_millis(200);
/// It lasts for this long after the last slow put, beyond the time of another.
const LASTS: Duration = Duration::from_secs(1);
/// Copies that go at once would fill the link again, so there are none for this much longer. But all
/// the puts that one stall held up are no sign of that: one that began after them must be slow too.
const AFTERMATH: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct Congestion(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// How long each took, and its bytes.
    puts: VecDeque<(Duration, u64)>,
    spell: Option<Spell>,
    no_copies_until: Option<Instant>,
    bytes_put: u64,
    /// Sums over the latest puts, of their bytes and of those times their seconds, as of the last.
    latest: Option<(f64, f64, Instant)>,
}

/// A time of slow puts, with no pause as long as [`AFTERMATH`].
#[derive(Clone, Copy, Debug)]
struct Spell {
    found: Instant,
    /// The slow ones' mean time, and until when that counts.
    mean: Duration,
    until: Instant,
    /// Whether a put that began after it was found has been slow.
    has_lasted: bool,
}

impl Congestion {
    /// One copy of a put has succeeded.
    pub fn observe(&self, took: Duration, bytes: u64) {
        self.0.lock().bytes_put += bytes;
        // A giant upload is slow on any link.
        if bytes > MEDIUM_BYTES {
            return;
        }
        let State { puts, spell, latest, .. } = &mut *self.0.lock();
        let (all, timed) = latest.map_or((0.0, 0.0), faded);
        let weight = bytes as f64;
        *latest = Some((all + weight, timed + weight * took.as_secs_f64(), Instant::now()));
        puts.truncate(PUTS - 1);
        puts.push_front((took, bytes.max(1)));
        let slow = || puts.iter().filter(|(took, _)| *took > SLOW);
        if took <= SLOW || slow().count() < SLOW_PUTS {
            return;
        }
        let slow_bytes: u64 = slow().map(|(_, bytes)| bytes).sum();
        if slow_bytes * 2 >= puts.iter().map(|(_, bytes)| bytes).sum() {
            let shares =
                slow().map(|(took, bytes)| took.mul_f64(*bytes as f64 / slow_bytes as f64));
            let (mean, now) = (shares.sum(), Instant::now());
            let earlier = spell.filter(|it| it.until.elapsed() < AFTERMATH);
            let found = earlier.map_or(now, |it| it.found);
            let has_lasted = earlier.is_some_and(|it| it.has_lasted) || now - found >= took;
            *spell = Some(Spell { found, mean, until: now + mean + LASTS, has_lasted });
        }
    }
}

fn faded((bytes, timed, at): (f64, f64, Instant)) -> (f64, f64) {
    let share = (-at.elapsed().div_duration_f64(LATEST)).exp();
    (bytes * share, timed * share)
}

impl Objects {
    /// The bytes of all the copies of its puts that have got there.
    pub fn bytes_put(&self) -> u64 {
        self.congestion.0.lock().bytes_put
    }

    /// How long the bytes that this handle has just put took to be stored. Zero if there are none.
    pub fn latest_puts(&self) -> Duration {
        let (all, timed) = self.congestion.0.lock().latest.map_or((0.0, 0.0), faded);
        Duration::from_secs_f64(if all >= 1.0 { timed / all } else { 0.0 })
    }

    /// How long this handle's puts are taking, if most are slow.
    pub fn congestion(&self) -> Option<Duration> {
        let Spell { mean, until, .. } = self.congestion.0.lock().spell?;
        (Instant::now() < until).then_some(mean)
    }

    /// For so long, sends a large request again only if it is stuck. Its link has no room to spare.
    pub fn send_no_copies(&self, span: Duration) {
        self.congestion.0.lock().no_copies_until = Some(Instant::now() + span);
    }

    pub(super) fn sends_no_copies(&self) -> bool {
        self.congestion.0.lock().no_copies_until.is_some_and(|until| Instant::now() < until)
    }

    pub(super) fn was_lately_congested(&self) -> bool {
        let aftermath = |it: Spell| if it.has_lasted { AFTERMATH } else { Duration::ZERO };
        self.congestion.0.lock().spell.is_some_and(|it| Instant::now() < it.until + aftermath(it))
    }
}
