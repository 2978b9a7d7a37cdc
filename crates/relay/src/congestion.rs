//! How a relay finds out that its link is full, and keeps room on it for commits.
//!
//! A late ping may be its caller's fault, and a slow get the store's. So a caller tells of a late ping,
//! and the relay then times requests of its own. Distance makes those slow, but only a queue makes them
//! slower than they have just been. If they are, it cuts the bytes that it sends to readers.
//! While that can still make room, it writes a [beacon](crate::beacon), so that nobody leaves it.
//! Otherwise its callers may do better at another relay or in the bucket, and it does not hold them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_format::codec;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::pings::stay_awake;
use crate::{Call, Health, Member, Relay, Relays, Reply};

/// A ping or a get that takes longer is late.
const LATE: Duration = Duration::from_millis(150);
/// A relay's own must also take this much longer than the best of its last [`TIMES`].
const QUEUE: Duration = Duration::from_millis(100);
const TIMES: usize = 40;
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
/// The first cut is deeper by this, to drain the queue that grew until it was found.
const FIRST_CUT: f64 = 0.5;
/// In bytes a second.
const LEAST_RATE: f64 = 256e3;
/// Readers may be ahead of their rate by this much.
const BURST: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Congestion {
    state: Mutex<State>,
    has_news: Notify,
}

/// How long the last requests of one kind took, or were waited for.
#[derive(Debug, Default)]
struct Times(VecDeque<Duration>);

impl Times {
    /// Gives up on a request once it is late. One that fails says nothing of the link.
    async fn is_late(&mut self, succeeds: impl Future<Output = bool>) -> bool {
        let (began, best) = (Instant::now(), self.0.iter().min().copied());
        let patience = best.map_or(PATIENCE, |best| LATE.max(best + QUEUE));
        let outcome = timeout(patience, succeeds).await;
        if outcome == Ok(true) || outcome.is_err() && best.is_some() {
            self.0.truncate(TIMES - 1);
            self.0.push_front(began.elapsed());
        }
        // Not every relay can reach its own address.
        outcome.is_err() && best.is_some()
    }
}

#[derive(Debug, Default)]
struct State {
    told: Option<Instant>,
    /// The bytes sent to readers since the last check began.
    sent: usize,
    /// Their rate in the check before, since a queue shows only after the bytes that made it.
    had: f64,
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

    fn is_over(&self) -> bool {
        !self.is_in_doubt() && self.state.lock().limit.is_none()
    }

    /// Whether readers have bytes to give up, in a check that began then.
    fn can_make_room(&self, began: Instant, seems_full: bool) -> bool {
        let state = self.state.lock();
        let take_much = state.sent as f64 > LEAST_RATE * began.elapsed().as_secs_f64();
        state.limit.as_ref().map_or(seems_full && take_much, |limit| limit.rate > LEAST_RATE)
    }

    /// Takes in a check that began then.
    fn adapt(&self, began: Instant, is_full: bool, is_starved: bool) {
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let had = state.sent as f64 / (now - began).as_secs_f64();
        let had = had.max(std::mem::replace(&mut state.had, had));
        state.starved = if is_starved { Some(now) } else { state.starved };
        if state.starved.is_some_and(|at| now - at < CALM) {
            state.limit = None;
        } else if is_full && (had > LEAST_RATE || state.limit.is_some()) {
            let limit =
                state.limit.get_or_insert(Limit { rate: had * FIRST_CUT, paid: now, needed: now });
            (limit.rate, limit.needed) = (LEAST_RATE.max(limit.rate * CUT), now);
        } else if let Some(limit) = &mut state.limit {
            limit.rate *= RISE;
            state.limit.take_if(|limit| now - limit.needed > CALM);
        }
    }
}

impl Relay {
    /// Makes no request while pings are prompt.
    pub(crate) async fn watch_link(&self) -> Infallible {
        let congestion = &self.reads.congestion;
        loop {
            congestion.has_news.notified().await;
            let (mut gets, mut pings) = (Times::default(), Times::default());
            let mut is_first = true;
            congestion.state.lock().had = 0.0;
            while !congestion.is_over() {
                let began = Instant::now();
                congestion.state.lock().sent = 0;
                let hold_callers = |seems_full| {
                    if congestion.can_make_room(began, seems_full) {
                        self.fall_behind();
                    }
                };
                let check = async {
                    let is_full =
                        congestion.is_in_doubt() && self.is_link_full(&mut gets, &mut pings).await;
                    hold_callers(is_full);
                    is_full
                };
                // The first check has no times to go by, and callers would not wait for the second.
                let meanwhile = sleep(LATE).map(|()| hold_callers(is_first));
                let rest = stay_awake(CHECK_EVERY).map(|()| began.elapsed());
                let (is_full, (), rest) = futures::join!(check, meanwhile, rest);
                congestion.adapt(began, is_full, rest > CHECK_EVERY + OVERRUN);
                is_first = false;
            }
        }
    }

    /// It tries both ways, since callers may come by another than the one to the bucket.
    async fn is_link_full(&self, gets: &mut Times, pings: &mut Times) -> bool {
        let get = gets.is_late(self.relays.reaches_bucket(PATIENCE * 2));
        let ping = pings.is_late(self.relays.network.health(&self.me).map(|it| it.is_some()));
        let in_time = |is_late: bool| if is_late { Err(()) } else { Ok(()) };
        futures::try_join!(get.map(in_time), ping.map(in_time)).is_err()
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
