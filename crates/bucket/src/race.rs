//! Sends copies of one request until one of them gives an answer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use crate::progress::{Progress, Transfers};
use crate::{Env, Failure, Latency};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
const MOST_IN_FLIGHT: usize = 5;

/// Limits the copies sent for slowness. When a store is overloaded every request is slow, and
/// copies of them all would keep it so.
#[derive(Debug)]
pub struct Budget(Mutex<f64>);

impl Budget {
    const EARNED_BY_A_REQUEST: f64 = 0.45;
    const MOST: f64 = 24.0;

    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Self::MOST / 3.0)))
    }

    fn earn(&self) {
        let mut copies = self.0.lock();
        *copies = Self::MOST.min(*copies + Self::EARNED_BY_A_REQUEST);
    }

    fn spend(&self) -> bool {
        let mut copies = self.0.lock();
        let can = *copies >= 1.0;
        *copies -= f64::from(u8::from(can));
        can
    }
}

/// When to send the copies.
#[derive(Debug)]
pub struct Plan {
    /// How many go at once.
    pub copies: usize,
    /// How long until one more goes. Triples each time.
    pub delay: Duration,
    /// What pays for those.
    pub budget: Arc<Budget>,
    /// The places of all the copies under way.
    pub places: Arc<Semaphore>,
    /// How long until one more goes whatever the budget says, in case a server froze.
    pub stuck: Duration,
    /// When to stop sending and waiting, unless bytes are moving.
    pub deadline: Instant,
    /// How long to wait after the last of those.
    pub patience: Duration,
    /// How long refusals must go on to be believed.
    pub lasting_refusal: Duration,
    /// Where to note how long they took, if their size makes them typical.
    pub latency: Option<Arc<Latency>>,
}

/// The first answer to `attempt`. Copies that lose run on, because dropping one costs its
/// connection. Only a long transfer breaks off.
pub async fn race<T, F>(env: &Env, plan: Plan, attempt: impl Fn() -> F) -> Result<T, Failure>
where
    T: Send + 'static,
    F: Future<Output = Result<T, Failure>> + Send + 'static,
{
    let mut transfers = Transfers::new(plan.deadline, plan.patience);
    let send = |transfers: &mut Transfers| {
        let (request, progress) = (timed(attempt(), plan.latency.clone()), transfers.begin());
        let request = in_turn(request, plan.places.clone(), plan.stuck, progress.clone());
        tokio::spawn(progress.follow(request))
    };
    let mut in_flight = FuturesUnordered::from_iter((0..plan.copies).map(|_| send(&mut transfers)));
    let (mut delay, mut backoff) = (plan.delay, FIRST_BACKOFF);
    let mut next_copy = Instant::now() + delay;
    let mut next_free_copy = Instant::now() + plan.stuck;
    let mut failures = Failures::default();
    plan.budget.earn();
    loop {
        tokio::select! {
            biased;
            Some(finished) = in_flight.next() => match finished {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(away @ Failure::Away(_))) => return Err(away),
                Ok(Err(failure)) => {
                    failures.note(failure);
                    if in_flight.is_empty() && failures.has_refused_for(plan.lasting_refusal) {
                        return Err(failures.summary(true));
                    }
                    next_copy = Instant::now() + env.jitter(backoff);
                    next_free_copy = next_copy;
                    backoff = LONGEST_BACKOFF.min(backoff * 2);
                }
                Err(stopped) => return Err(Failure::Transient(stopped.to_string())),
            },
            () = sleep_until(transfers.deadline()) => {
                if transfers.deadline() <= Instant::now() {
                    return Err(failures.summary(in_flight.is_empty()));
                }
            }
            () = sleep_until(next_copy), if in_flight.len() < MOST_IN_FLIGHT => {
                if let Some(later) = transfers.hold_back(plan.stuck) {
                    next_copy = later;
                    continue;
                }
                if Instant::now() < next_free_copy && !plan.budget.spend() {
                    next_copy = next_free_copy;
                    continue;
                }
                in_flight.push(send(&mut transfers));
                next_free_copy = Instant::now() + plan.stuck;
                delay = (delay * 3).min(plan.delay + Duration::from_secs(2));
                next_copy = Instant::now() + delay;
            }
        }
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
            Failure::Transient(why) | Failure::Away(why) => self.transient = Some(why),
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

/// Waits for a place, and then sends a copy if it is still wanted. This runs on a task of its own,
/// so a caller that is no longer polled holds no place. Nor does a copy that is stuck.
async fn in_turn<T>(
    request: impl Future<Output = Result<T, Failure>>,
    places: Arc<Semaphore>,
    stuck: Duration,
    progress: Arc<Progress>,
) -> Result<T, Failure> {
    let place = match places.try_acquire() {
        Ok(place) => place,
        Err(_) => match places.acquire().await {
            Ok(place) if progress.is_wanted() => place,
            _ => return Err(Failure::Transient("it was not sent".to_owned())),
        },
    };
    let mut request = pin!(request);
    if let Ok(result) = timeout(stuck, &mut request).await {
        return result;
    }
    drop(place);
    request.await
}

async fn timed<T>(
    request: impl Future<Output = Result<T, Failure>>,
    latency: Option<Arc<Latency>>,
) -> Result<T, Failure> {
    let began = Instant::now();
    let result = request.await;
    if let (Ok(_), Some(latency)) = (&result, latency) {
        latency.observe(began.elapsed());
    }
    result
}

#[cfg(test)]
mod tests;
