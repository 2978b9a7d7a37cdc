//! Telling a relay that is dead from one that is only slow.
//!
//! Leaving a relay that lives is the worst move that its callers can make: they race it, and load
//! both it and the store. So a relay is given up only if the bucket answers sooner than it does, if
//! it has no [beacon](crate::beacon) there, and only by a process that was itself awake to hear it.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::beacon::BUCKET_TIMEOUT;
use super::contact::Contact;
use super::trials::Advice;
use super::{BUSY_RATE, Health, LONG_QUEUE, Member, Relays};

pub(super) const PING_TIMEOUT: Duration = Duration::from_millis(350);
/// A relay gives a peer less time, down to this, if that usually answers at once.
const LEAST_PING_TIMEOUT: Duration = Duration::from_millis(70);
/// And this much more for each request that it has in a second, since those come in bursts.
const FOR_EACH_REQUEST: Duration = Duration::from_micros(100);
/// Any relay gets more, up to this, if its pings have lately been slow.
pub(super) const LONGEST_PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay is spared pings for about this long if it is behind, or if it has a queue and a peer watches it.
const RESPITE: Duration = Duration::from_secs(2);
/// More turns of the scheduler than it takes to send a ping and to read its answer.
const TURNS: u32 = 8;

/// Sleeps for `span`, and for as much longer as this process is short of CPU or stopped. One timer
/// would fire with the answer unread, or even with the ping unsent.
pub(crate) async fn stay_awake(span: Duration) {
    for _ in 0..TURNS {
        sleep(span / TURNS).await;
    }
}

/// What the bucket says of a relay that does not answer, or says that it is unwell.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// The bucket has answered, and the relay has had as long again.
    Outdone,
    Behind,
    /// The bucket is no better, or withholds the beacon.
    Nothing,
}

impl Relays {
    /// Finds out whether a relay is worth waiting for, and remembers it.
    ///
    /// All who ask meanwhile share the answer, or a slow relay would get a ping for every call.
    pub(super) async fn ping(self: &Arc<Self>, relay: &Member) -> Health {
        let (asked, contact) = (Instant::now(), self.contact(relay));
        let _alone = contact.pinging.lock().await;
        match contact.last_ping() {
            Some((ended, last)) if ended > asked => {
                return Health { is_up: !self.is_suspect(relay), ..last };
            }
            // The ping before was dropped, because the reply to its call came.
            Some((_, last)) if !self.is_one() && contact.has_replied_since(asked) => {
                return Health { is_up: !self.is_suspect(relay), ..last };
            }
            Some((ended, last)) if !self.is_one() => {
                let is_spared = last.queue > LONG_QUEUE && self.would_be_told_of(relay);
                let least = if is_spared { RESPITE } else { Duration::ZERO };
                sleep_until(ended + last.interval.max(least)).await;
            }
            _ => {}
        }
        let health = self.judge(relay, &contact).await;
        contact.note_ping(health);
        // One call for news costs less than a ping each second, but a relay that is behind has time for neither.
        if health.queue > LONG_QUEUE && contact.silence_since(asked) < PING_TIMEOUT {
            self.keep_informed();
        }
        health
    }

    async fn judge(&self, relay: &Member, contact: &Contact) -> Health {
        let began = Instant::now();
        let answer = tokio::select! {
            biased;
            answer = self.ask_twice(relay) => answer,
            finding = self.outwait_ping(relay, contact) => match finding {
                Finding::Outdone => None,
                Finding::Behind => {
                    let interval = self.objects.env().jitter(RESPITE);
                    self.set_suspect(relay, false);
                    return Health { is_up: true, queue: RESPITE, interval, ..Health::default() };
                }
                Finding::Nothing => {
                    return Health { is_up: !self.is_suspect(relay), ..Health::default() };
                }
            },
        };
        let is_up = match answer {
            Some(Health { is_up: true, .. }) => {
                contact.note_reply();
                // Even a suspect's, or one that has only become slower would be given up again and again.
                contact.note_ping_time(began.elapsed());
                true
            }
            Some(Health { stall: Some(stall), .. }) => {
                !self.is_suspect(relay) && self.trials.advise(stall).await != Advice::Leave
            }
            Some(_) => {
                self.outwait_bucket(relay).await != Finding::Outdone
                    || self.ask_health(relay).await == Some(true)
            }
            None => false,
        };
        self.set_suspect(relay, !is_up);
        Health { is_up, ..answer.unwrap_or_default() }
    }

    /// One connection that breaks says little of a relay. One that is dead refuses the next at once.
    async fn ask_twice(&self, relay: &Member) -> Option<Health> {
        match self.network.health(relay).await {
            None if !self.is_suspect(relay) => self.network.health(relay).await,
            answer => answer,
        }
    }

    /// Ends when a ping that has just been sent is overdue.
    async fn outwait_ping(&self, relay: &Member, contact: &Contact) -> Finding {
        let (began, rate) = (Instant::now(), contact.last_ping().map_or(0, |(_, it)| it.rate));
        let watches_closely = self.is_one() && rate >= BUSY_RATE && !contact.has_queue();
        let least = match watches_closely {
            true => PING_TIMEOUT.min(LEAST_PING_TIMEOUT + FOR_EACH_REQUEST * rate),
            false => PING_TIMEOUT,
        };
        let patience = (contact.slowest_ping() * 3).clamp(least, LONGEST_PING_TIMEOUT);
        // A relay asks the bucket early, to save time. Writers are too many for that.
        let late = if watches_closely { patience / 3 } else { patience };
        stay_awake(late).await;
        contact.is_late.notify_waiters();
        let rest = async {
            stay_awake(patience - late).await;
            // A reply to a call shows life as well as the answer to a ping does.
            while contact.silence_since(began) < patience {
                stay_awake(patience.saturating_sub(contact.silence_since(began))).await;
            }
        };
        match futures::join!(self.outwait_bucket(relay), rest).0 {
            // The bucket was asked too early for any beacon.
            Finding::Outdone if patience - late >= PING_TIMEOUT / 2 => {
                self.outwait_bucket(relay).await
            }
            finding => finding,
        }
    }

    /// Whether a relay can reach the bucket, unless it is silent.
    pub(super) async fn ask_health(&self, relay: &Member) -> Option<bool> {
        let began = Instant::now();
        let health = timeout(BUCKET_TIMEOUT, self.network.health(relay)).await.ok()??;
        self.contact(relay).note_ping_time(began.elapsed().min(LONGEST_PING_TIMEOUT));
        Some(health.is_up)
    }

    async fn outwait_bucket(&self, relay: &Member) -> Finding {
        let began = Instant::now();
        match self.is_behind(relay).await {
            Some(true) => Finding::Behind,
            Some(false) => {
                stay_awake(began.elapsed().min(PING_TIMEOUT)).await;
                Finding::Outdone
            }
            None => Finding::Nothing,
        }
    }

    /// Asks for a random key, so that one slow shard of the store does not pass for all of it.
    pub(super) async fn reaches_bucket(&self, within: Duration) -> bool {
        let choice = self.objects.env().random();
        let key = format!("{}-{choice:x}", layout::probe(choice));
        let get = self.objects.get(&key, None, Hedging::Prompt);
        matches!(timeout(within, get).await, Ok(Ok(_)))
    }
}
