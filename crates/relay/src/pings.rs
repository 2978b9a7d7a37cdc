//! Telling a relay that is dead from one that is only slow.
//!
//! Leaving a relay that lives is the worst move that its callers can make: they race it, and load
//! both it and the store. So a relay is given up only if the bucket answers sooner than it does, and
//! only by a process that was itself awake to hear it.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::layout;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::contact::Contact;
use super::{Health, Member, Relays};

const PING_TIMEOUT: Duration = Duration::from_millis(350);
/// A relay gives a peer less time, down to this, if that usually answers at once.
const LEAST_PING_TIMEOUT: Duration = Duration::from_millis(70);
/// A writer gives a relay more, up to this, if its pings have lately been slow.
const LONGEST_PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A bucket that takes longer than this to answer is no better than a silent relay.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(2);
/// More turns of the scheduler than it takes to send a ping and to read its answer.
const TURNS: u32 = 8;

/// Sleeps for `span`, and for as much longer as this process is short of CPU or stopped. One timer
/// would fire with the answer unread, or even with the ping unsent.
pub(crate) async fn stay_awake(span: Duration) {
    for _ in 0..TURNS {
        sleep(span / TURNS).await;
    }
}

impl Relays {
    /// Finds out whether a relay is worth waiting for, and remembers it.
    ///
    /// All who ask meanwhile share the answer, or a slow relay would get a ping for every call.
    pub(super) async fn ping(&self, relay: &Member) -> Health {
        let (asked, contact) = (Instant::now(), self.contact(relay));
        let _alone = contact.pinging.lock().await;
        match contact.last_ping() {
            Some((ended, last)) if ended > asked => {
                return Health { is_up: !self.is_suspect(relay), ..last };
            }
            Some((ended, last)) if !self.is_one() => sleep_until(ended + last.interval).await,
            _ => {}
        }
        let health = self.judge(relay, &contact).await;
        contact.note_ping(health);
        health
    }

    async fn judge(&self, relay: &Member, contact: &Contact) -> Health {
        let began = Instant::now();
        let answer = tokio::select! {
            biased;
            answer = self.network.health(relay) => answer,
            is_outdone = self.outwait_ping(contact) => match is_outdone {
                true => None,
                false => return Health { is_up: !self.is_suspect(relay), ..Health::default() },
            },
        };
        let is_up = match answer.map(|health| health.is_up) {
            Some(true) => {
                contact.note_reply();
                if !self.is_suspect(relay) {
                    contact.note_ping_time(began.elapsed());
                }
                true
            }
            Some(false) => {
                !self.outwait_bucket().await || self.ask_health(relay).await == Some(true)
            }
            None => false,
        };
        self.set_suspect(relay, !is_up);
        Health { is_up, ..answer.unwrap_or_default() }
    }

    /// Ends when a ping that has just been sent is overdue, with whether the bucket answers.
    async fn outwait_ping(&self, contact: &Contact) -> bool {
        let (began, usual) = (Instant::now(), contact.slowest_ping() * 3);
        let watches_closely = self.is_one() && !contact.has_queue();
        let patience = match watches_closely {
            true => usual.clamp(LEAST_PING_TIMEOUT, PING_TIMEOUT),
            false => usual.clamp(PING_TIMEOUT, LONGEST_PING_TIMEOUT),
        };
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
        futures::join!(self.outwait_bucket(), rest).0
    }

    /// Whether a relay can reach the bucket, unless it is silent.
    pub(super) async fn ask_health(&self, relay: &Member) -> Option<bool> {
        Some(timeout(BUCKET_TIMEOUT, self.network.health(relay)).await.ok()??.is_up)
    }

    /// Whether the bucket answers. If so, waits about as long again, so that a relay has had twice its time.
    async fn outwait_bucket(&self) -> bool {
        let began = Instant::now();
        let reaches = self.reaches_bucket(BUCKET_TIMEOUT).await;
        if reaches {
            stay_awake(began.elapsed().min(PING_TIMEOUT)).await;
        }
        reaches
    }

    /// Asks for a random key, so that one slow shard of the store does not pass for all of it.
    pub(super) async fn reaches_bucket(&self, within: Duration) -> bool {
        let choice = self.objects.env().random();
        let key = format!("{}-{choice:x}", layout::probe(choice));
        let get = self.objects.get(&key, None, Hedging::Prompt);
        matches!(timeout(within, get).await, Ok(Ok(_)))
    }
}
