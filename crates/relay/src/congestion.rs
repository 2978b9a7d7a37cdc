//! How a relay finds out that its link is full, and keeps room on it for commits.
//!
//! A late ping may be its caller's fault, and a slow get the store's. So a caller tells of a late ping,
//! and the relay then times requests of its own. If those are slow too, it writes a
//! [beacon](crate::beacon), so that nobody leaves it, and cuts the bytes that it sends to readers.
//! A beacon does little harm, and callers' word may come late. So a busy relay also writes one
//! whenever its own requests are slow.

use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_format::codec;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::pings::stay_awake;
use crate::{BUSY_RATE, Call, Health, Member, Relay, Relays, Reply};

/// A ping or a get that takes longer is late.
const LATE: Duration = Duration::from_millis(150);
/// A caller tells of that no more often than this, and a relay keeps checking for twice as long.
pub(crate) const TELL_EVERY: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// If its timers lose this much in one check, it is short of CPU, and all is slow on any link.
const OVERRUN: Duration = Duration::from_millis(60);
const PATIENCE: Duration = Duration::from_secs(2);
/// Each check that finds the link full leaves readers this share of what they have had.
const CUT: f64 = 0.7;
/// Any other gives them this many times more, until they have not been short for [`CALM`].
const RISE: f64 = 1.04;
const CALM: Duration = Duration::from_secs(5);
/// In bytes a second.
const LEAST_RATE: f64 = 256e3;
/// Readers may be ahead of their rate by this much.
const BURST: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Congestion {
    state: Mutex<State>,
    has_news: Notify,
}

#[derive(Debug, Default)]
struct State {
    told: Option<Instant>,
    /// How long the last heartbeat's get took, and until when its own requests call for a beacon.
    last_get: Duration,
    slow_until: Option<Instant>,
    /// The bytes sent to readers since the last check began.
    sent: usize,
    /// When it was last short of CPU.
    starved: Option<Instant>,
    limit: Option<Limit>,
}

#[derive(Debug)]
struct Limit {
    rate: f64,
    /// When all that readers have been sent would have gone at that rate.
    paid: Instant,
    /// When it was last cut, or turned a reader away.
    needed: Instant,
}

impl Congestion {
    /// A caller's ping was late.
    pub fn note_late_ping(&self) -> Reply {
        self.state.lock().told = Some(Instant::now());
        self.has_news.notify_one();
        Reply::Ready
    }

    pub fn has_room_for_a_read(&self) -> bool {
        let (now, limit) = (Instant::now(), &mut self.state.lock().limit);
        let Some(limit) = limit.as_mut().filter(|it| it.paid > now + BURST) else { return true };
        limit.needed = now;
        false
    }

    /// So many bytes are about to go to a reader.
    pub fn charge(&self, bytes: usize) {
        let state = &mut *self.state.lock();
        state.sent = state.sent.saturating_add(bytes);
        if let Some(Limit { rate, paid, .. }) = &mut state.limit {
            *paid = Instant::now().max(*paid) + Duration::from_secs_f64(bytes as f64 / *rate);
            *paid = (Instant::now() + CALM).min(*paid);
        }
    }

    fn is_in_doubt(&self) -> bool {
        self.state.lock().told.is_some_and(|at| at.elapsed() < TELL_EVERY * 2)
    }

    fn is_slow(&self) -> bool {
        self.state.lock().slow_until > Some(Instant::now())
    }

    fn is_over(&self) -> bool {
        !self.is_in_doubt() && !self.is_slow() && !self.is_limited()
    }

    fn is_limited(&self) -> bool {
        self.state.lock().limit.is_some()
    }

    /// Takes in a check that began then.
    fn adapt(&self, began: Instant, is_full: bool, is_starved: bool) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let had = state.sent as f64 / (now - began).as_secs_f64();
        state.starved = if is_starved { Some(now) } else { state.starved };
        if state.starved.is_some_and(|at| now - at < CALM) {
            state.limit = None;
        } else if is_full && (had > LEAST_RATE || state.limit.is_some()) {
            let limit = state.limit.get_or_insert(Limit { rate: had, paid: now, needed: now });
            (limit.rate, limit.needed) = (LEAST_RATE.max(limit.rate * CUT), now);
        } else if let Some(limit) = &mut state.limit {
            limit.rate *= RISE;
            state.limit.take_if(|limit| now - limit.needed > CALM);
        }
    }
}

impl Relay {
    /// A heartbeat's get has taken so long.
    pub(crate) fn note_get(&self, took: Duration) {
        let congestion = &self.reads.congestion;
        let before = std::mem::replace(&mut congestion.state.lock().last_get, took);
        let is_slow = took.min(before) > LATE || self.writer().objects().congestion().is_some();
        if is_slow && (self.traffic.rate() >= BUSY_RATE || congestion.is_slow()) {
            congestion.state.lock().slow_until = Some(Instant::now() + CALM + took.min(before));
            congestion.has_news.notify_one();
        }
    }

    /// Makes no request while pings and its own requests are prompt.
    pub(crate) async fn watch_link(&self) -> Infallible {
        let congestion = &self.reads.congestion;
        loop {
            congestion.has_news.notified().await;
            while !congestion.is_over() {
                let began = Instant::now();
                congestion.state.lock().sent = 0;
                let check = async {
                    let is_full = congestion.is_in_doubt() && self.is_link_slow().await;
                    if is_full || congestion.is_slow() || congestion.is_limited() {
                        self.fall_behind();
                    }
                    is_full
                };
                let (is_full, rest) =
                    futures::join!(check, stay_awake(CHECK_EVERY).map(|()| began.elapsed()));
                congestion.adapt(began, is_full, rest > CHECK_EVERY + OVERRUN);
            }
        }
    }

    /// It tries both ways, since callers may come by another than the one to the bucket.
    async fn is_link_slow(&self) -> bool {
        let began = Instant::now();
        let ping = async {
            let answer = timeout(PATIENCE, self.relays.network.health(&self.me)).await;
            // Not every relay can reach its own address.
            matches!(answer, Ok(Some(_))) && began.elapsed() > LATE
        };
        let get = async { self.relays.reaches_bucket(LATE).await.then_some(()).ok_or(()) };
        futures::try_join!(get, async { if ping.await { Err(()) } else { Ok(()) } }).is_err()
    }
}

impl Relays {
    /// As [`crate::Network::health`], and tells the relay if its answer is late.
    pub(crate) async fn timed_ping(&self, relay: &Member) -> Option<Health> {
        let tell = async {
            stay_awake(LATE).await;
            if self.contact(relay).is_due_to_be_told() {
                let (network, relay) = (self.network.clone(), relay.clone());
                tokio::spawn(async move {
                    timeout(PATIENCE, network.call_as_reader(&relay, codec::encode(&Call::Late)))
                        .await
                });
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            health = self.network.health(relay) => health,
            never = tell => match never {},
        }
    }
}
