//! Sends copies of one request until one of them gives an answer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};

use crate::budget::Budget;
use crate::latency::Gauge;
use crate::places::{Places, Priority};
use crate::progress::{Progress, Transfers};
use crate::{Env, Failure};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// A throttled request's pauses double up to this, unless its handle's are longer from the start.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// They begin to once it has been throttled more often than this.
const BAD_LUCK: u32 = 3;
/// A key that was written too often takes another write within a second.
const KEY_PAUSE: Duration = Duration::from_millis(300);
/// A request that has been throttled so often gives way: the store may be refusing its key alone.
const GIVES_WAY_AFTER: u32 = 2;
/// One more may go, if none of these has doubted its connection.
const MOST_IN_FLIGHT: usize = 5;

/// When to send the copies.
#[derive(Debug)]
pub struct Plan {
    /// How many go at once, if places can be spared.
    pub copies: usize,
    /// How long until one more goes as a hedge. Triples each time.
    pub delay: Duration,
    /// How long until one more goes as a retry, in case a server froze.
    pub stuck: Duration,
    /// What pays for both.
    pub budget: Arc<Budget>,
    /// The places of all the copies under way.
    pub places: Arc<Places>,
    pub priority: Priority,
    /// The hash of the key.
    pub key: u64,
    /// When to stop sending and waiting, unless bytes are moving.
    pub deadline: Instant,
    /// How long to wait after the last of those.
    pub patience: Duration,
    /// How long refusals must go on to be believed.
    pub lasting_refusal: Duration,
    /// Where to note how long they took, if that tells of other requests.
    pub gauge: Option<Gauge>,
}

/// The first answer to `attempt`. Copies that lose run on, because dropping one costs its
/// connection. Only a long transfer breaks off.
pub async fn race<T, F>(env: &Env, plan: Plan, attempt: impl Fn() -> F) -> Result<T, Failure>
where
    T: Send + 'static,
    F: Future<Output = Result<T, Failure>> + Send + 'static,
{
    let (began, mut transfers) = (Instant::now(), Transfers::new(plan.deadline, plan.patience));
    let mut has_doubted = false;
    let (mut schedule, mut failures) = (Schedule::new(&plan), Failures::default());
    let send = |transfers: &mut Transfers, priority, is_retry, doubts| {
        let copy = Sending {
            places: plan.places.clone(),
            priority,
            key: plan.key,
            stuck: plan.stuck,
            gauge: plan.gauge.clone(),
            progress: transfers.begin(doubts),
        };
        // Boxed because each future around it would hold it twice.
        let request = Box::pin(attempt());
        let sent = copy.progress.clone().follow(copy.send(request));
        tokio::spawn(async move { (sent.await, is_retry) })
    };
    let copies = if plan.copies > 1 && plan.places.can_spare_one() { plan.copies } else { 1 };
    let mut in_flight = FuturesUnordered::from_iter(
        (0..copies).map(|_| send(&mut transfers, plan.priority, false, None)),
    );
    loop {
        let deadline = transfers.deadline();
        let doubt_from = transfers.unanswered_since().map(|since| since + plan.stuck / 2);
        let next = match in_flight.len() < MOST_IN_FLIGHT {
            true => Some(schedule.next),
            false => doubt_from.filter(|_| !has_doubted).map(|time| time.max(schedule.next)),
        };
        let wake = next.map_or(deadline, |next| next.min(deadline));
        tokio::select! {
            biased;
            Some(finished) = in_flight.next() => match finished {
                Ok((Ok(answer), is_retry)) => {
                    plan.budget.note_answer(began.elapsed() < plan.stuck, is_retry);
                    return Ok(answer);
                }
                Ok((Err(away @ Failure::Away(_)), _)) => return Err(away),
                Ok((Err(failure), _)) => {
                    schedule.note_failure(env, &failure, in_flight.is_empty());
                    failures.note(failure);
                    if in_flight.is_empty() && failures.has_refused_for(plan.lasting_refusal) {
                        return Err(failures.summary(true));
                    }
                }
                Err(stopped) => return Err(Failure::Transient(stopped.to_string())),
            },
            () = sleep_until(wake) => {
                if transfers.deadline() <= Instant::now() {
                    return Err(failures.summary(in_flight.is_empty()));
                }
                if next.is_some_and(|next| next <= Instant::now())
                    && let Some(is_retry) = schedule.take_turn(env, &mut transfers)
                {
                    let is_late = doubt_from.is_some_and(|time| time <= Instant::now());
                    let doubts = transfers.unanswered_since().filter(|_| is_late);
                    has_doubted |= is_late;
                    in_flight.push(send(&mut transfers, schedule.priority(), is_retry, doubts));
                }
            }
        }
    }
}

/// When a request's next copy goes, and what pays for it.
struct Schedule<'a> {
    plan: &'a Plan,
    next: Instant,
    /// From when the next copy is a retry, and no hedge.
    retry_from: Instant,
    /// Throttling is paid for in places, and a refusal is soon believed.
    is_retry_free: bool,
    has_retried: bool,
    delay: Duration,
    backoff: Duration,
    throttled: u32,
}

impl<'a> Schedule<'a> {
    fn new(plan: &'a Plan) -> Self {
        let now = Instant::now();
        Self {
            plan,
            next: now + plan.delay,
            retry_from: now + plan.stuck,
            is_retry_free: false,
            has_retried: false,
            delay: plan.delay,
            backoff: FIRST_BACKOFF,
            throttled: 0,
        }
    }

    fn priority(&self) -> Priority {
        match self.plan.priority {
            priority if self.throttled < GIVES_WAY_AFTER => priority,
            Priority::High => Priority::Lowered,
            _ => Priority::Low,
        }
    }

    fn note_failure(&mut self, env: &Env, failure: &Failure, was_last: bool) {
        let pause = match failure {
            Failure::Throttled(_) | Failure::TooOften(_) if !was_last => return,
            Failure::Throttled(_) => self.pause(self.plan.places.pause()),
            Failure::TooOften(_) => self.pause(self.plan.places.pause().max(KEY_PAUSE)),
            _ => self.back_off(),
        };
        self.next = Instant::now() + env.jitter(pause);
        self.retry_from = self.next;
        self.is_retry_free = !matches!(failure, Failure::Transient(_));
    }

    fn pause(&mut self, first: Duration) -> Duration {
        self.throttled += 1;
        let doublings = self.throttled.saturating_sub(BAD_LUCK).min(8);
        (first * (1 << doublings)).min(first.max(LONGEST_PAUSE))
    }

    fn back_off(&mut self) -> Duration {
        let doubled = LONGEST_BACKOFF.min(self.backoff * 2);
        std::mem::replace(&mut self.backoff, doubled)
    }

    /// Whether a copy goes now as a retry, or as a hedge. If none does, it says when to ask again.
    fn take_turn(&mut self, env: &Env, transfers: &mut Transfers) -> Option<bool> {
        let (now, plan) = (Instant::now(), self.plan);
        if now < self.next {
            return None;
        }
        // Time spent waiting for a place says nothing of the store, and a copy would only wait too.
        let queued = transfers.queued_until().map(|until| until + plan.stuck);
        if let Some(later) = queued.filter(|later| *later > now) {
            (self.next, self.retry_from) = (later, later);
            return None;
        }
        if let Some(later) = transfers.hold_back(plan.stuck) {
            self.next = later;
            return None;
        }
        let is_retry = now >= self.retry_from;
        let pay_for_hedge = || plan.places.can_spare_one() && plan.budget.pay_for_hedge();
        if !is_retry && !pay_for_hedge() {
            self.next = self.retry_from;
            return None;
        }
        if is_retry && !self.is_retry_free && !plan.budget.pay_for_retry(!self.has_retried) {
            self.next = now + env.jitter(self.back_off());
            return None;
        }
        self.delay = (self.delay * 3).min(plan.delay + Duration::from_secs(2));
        (self.next, self.retry_from) = (now + self.delay, now + plan.stuck);
        (self.is_retry_free, self.has_retried) = (false, self.has_retried || is_retry);
        Some(is_retry)
    }
}

/// What went wrong with the copies so far.
#[derive(Default)]
struct Failures {
    transient: Option<String>,
    /// When the first refusal came, when the last did, and what that said.
    refusals: Option<(Instant, Instant, String)>,
}

impl Failures {
    fn note(&mut self, failure: Failure) {
        match failure {
            Failure::Transient(why)
            | Failure::Throttled(why)
            | Failure::TooOften(why)
            | Failure::Away(why) => self.transient = Some(why),
            Failure::Rejected(why) => {
                let now = Instant::now();
                self.refusals = Some((self.refusals.take().map_or(now, |it| it.0), now, why));
            }
        }
    }

    fn has_refused_for(&self, span: Duration) -> bool {
        self.refusals.as_ref().is_some_and(|(first, last, _)| *last - *first >= span)
    }

    /// A refusal only if every copy was refused, since a silent node might have agreed.
    fn summary(self, have_all_ended: bool) -> Failure {
        let timed_out = || "timed out".to_owned();
        match (self.transient.or((!have_all_ended).then(timed_out)), self.refusals) {
            (why, None) => Failure::Transient(why.unwrap_or_else(timed_out)),
            (None, Some((.., why))) => Failure::Rejected(why),
            (Some(why), Some((.., refusal))) => {
                Failure::Transient(format!("{why}, and it also refused: {refusal}"))
            }
        }
    }
}

/// One copy of a request. It runs on a task of its own, so a caller that is no longer polled holds
/// no place. Nor does a copy that is stuck.
struct Sending {
    places: Arc<Places>,
    priority: Priority,
    key: u64,
    stuck: Duration,
    gauge: Option<Gauge>,
    progress: Arc<Progress>,
}

impl Sending {
    /// Waits for a place, and then sends the request if it is still wanted.
    async fn send<T>(
        self,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let place = match self.places.try_enter(self.priority) {
            Some(place) => place,
            None => self.progress.queue(self.places.enter(self.priority)).await,
        };
        if self.progress.has_queued() && !self.progress.is_wanted() {
            return Err(Failure::Transient("it was not sent".to_owned()));
        }
        let (began, mut request) = (Instant::now(), pin!(request));
        if let Ok(result) = timeout(self.stuck, &mut request).await {
            return self.note(result, began);
        }
        drop(place);
        self.note(request.await, began)
    }

    fn note<T>(&self, result: Result<T, Failure>, began: Instant) -> Result<T, Failure> {
        match &result {
            Ok(_) => {
                self.places.note_answer();
                self.gauge.iter().for_each(|gauge| gauge.observe(began.elapsed()));
            }
            Err(Failure::Throttled(_)) => self.places.note_throttled(),
            // Two copies of one put are themselves a write too many.
            Err(Failure::TooOften(_)) if self.progress.is_alone() => {
                self.places.note_too_often(self.key);
            }
            Err(_) => {}
        }
        result
    }
}

#[cfg(test)]
mod tests;
