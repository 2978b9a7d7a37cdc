//! Making one call to one relay: when to send it, and how long to wait for the reply.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_commit::Delivery;
use ledgerline_format::{Action, Request, Version, codec};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::admission::Priority;
use super::contact::Contact;
use super::{Call, Member, Relays, Reply};

/// A call that takes longer than this is followed by pings, to tell a slow relay from a dead one.
pub(super) const PING_AFTER: Duration = Duration::from_millis(250);
/// A call is given up after this long, even if the relay answers pings.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Or after this long, if it has a queue: so many writers would only do worse through the bucket.
const QUEUED_CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// After a call that cannot wait, its process sends the relay none like it for this long.
const REFUSED_PAUSE: Duration = Duration::from_secs(1);

/// A relay sends a call away for longer than this, so that a read gives up.
pub(super) const REFUSAL: Duration = Duration::from_secs(2);

/// Whether it is a resolve, or the reservation of a chore, which may throttle. A table's writers and
/// readers make more work for as long as those wait, and each table has few of them at once.
fn relieves(action: &Action) -> bool {
    match action {
        Action::Change(change) => change.scope().is_some(),
        Action::Reserve(reservation) => reservation.seen == Version::MAX,
        _ => false,
    }
}

impl Call {
    pub(super) fn priority(&self) -> Priority {
        match self {
            Self::Submit { request: Request::Write(write), forwarded: false, .. }
                if write.part.is_none() && !relieves(&write.action) =>
            {
                Priority::Commit
            }
            Self::Submit { request: Request::Coordinate(_), forwarded: false, .. }
            | Self::Stage(..)
            | Self::Ask { .. }
            | Self::Prove(_)
            | Self::Debut(_) => Priority::Commit,
            Self::Read(read) if read.is_for_writer() => Priority::Commit,
            Self::Submit { .. }
            | Self::Outwait(_)
            | Self::Ping
            | Self::News(_)
            | Self::Busiest
            | Self::Joined => Priority::Urgent,
            _ => Priority::Read,
        }
    }

    /// Whether it is better refused than sent again after so long.
    fn cannot_wait(&self, absence: Duration) -> bool {
        matches!(self, Self::Read(read) if absence > read.longest_absence())
    }
}

impl Relays {
    /// A relay's reply, or None once it is suspect or turns out to serve another lake.
    pub(super) async fn call(
        self: &Arc<Self>,
        relay: &Member,
        call: &Call,
        delivery: &Delivery,
    ) -> Option<Reply> {
        (call.only_asks() || self.check_site().await).then_some(())?;
        let reply = self.call_unchecked(relay, call, delivery).await;
        let is_trusted = !call.only_asks() || call.only_prepares() || self.check_site().await;
        reply.filter(|_| is_trusted)
    }

    /// If the relay is full, the call is sent again at the time that it names, if it can wait. This process's
    /// other calls wait for that time too, unsent.
    async fn call_unchecked(
        self: &Arc<Self>,
        relay: &Member,
        call: &Call,
        delivery: &Delivery,
    ) -> Option<Reply> {
        let (contact, priority, bytes) =
            (self.contact(relay), call.priority(), codec::encode(call));
        let began = Instant::now();
        let is_suspect = pin!(contact.is_suspect.notified());
        let reply = async {
            let mut not_before = contact.full_until(priority);
            loop {
                if let Some(time) = not_before {
                    sleep_until(time).await;
                }
                let reply = tokio::select! {
                    biased;
                    reply = self.send_in_turn(relay, &contact, call, &bytes, delivery) => reply?,
                    is_up = self.watch(relay, &contact, call) => return is_up.then_some(Reply::Busy),
                };
                if !matches!(reply, Reply::Busy | Reply::Ready) {
                    contact.note_reply();
                }
                match reply {
                    Reply::Full(absence) if call.cannot_wait(absence) => {
                        contact.note_full(priority, absence.min(REFUSED_PAUSE));
                        return Some(reply);
                    }
                    Reply::Full(absence) => not_before = Some(contact.note_full(priority, absence)),
                    reply => return Some(reply),
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = reply => reply,
            () = is_suspect => None,
        };
        // That takes calls, and perhaps a connection, which a relay that is slow can do without.
        let in_good_time = match call {
            Call::Submit { .. } => Some(PING_AFTER * self.forbearance()),
            Call::Read(read) => read.hold().map(|hold| hold + PING_AFTER),
            _ => None,
        };
        if in_good_time.is_some_and(|span| began.elapsed() < span) {
            self.keep_informed();
        }
        reply
    }

    pub(super) async fn send(
        &self,
        relay: &Member,
        call: &Call,
        bytes: Bytes,
        delivery: &Delivery,
    ) -> Option<Reply> {
        // One connection that breaks says little of a relay. One that is dead refuses the next at once.
        let mut may_repeat = true;
        let reply = loop {
            if !delivery.send() {
                return None;
            }
            let reply = match call.is_open_to_all() {
                true => self.network.call_as_reader(relay, bytes.clone()).await,
                false => self.network.call(relay, bytes.clone()).await,
            };
            let Err(error) = &reply else { break reply };
            tracing::debug!(relay = relay.address, %error, "a call failed");
            if !error.may_have_arrived {
                delivery.bounced();
            }
            if !(error.may_have_arrived && std::mem::take(&mut may_repeat)) {
                break reply;
            }
        };
        let reply = reply.ok().and_then(|bytes| codec::decode(&bytes).ok());
        self.set_suspect(relay, reply.is_none());
        reply
    }

    /// Ends when a call that has just been sent is no longer worth waiting for, with whether the
    /// relay lives. One call that is stuck is no reason to take the others elsewhere.
    async fn watch(self: &Arc<Self>, relay: &Member, contact: &Contact, call: &Call) -> bool {
        if let Call::Read(read) = call
            && let Some(hold) = read.hold()
        {
            sleep(hold).await;
        }
        let began = Instant::now();
        let silence = || contact.silence_since(began);
        let is_alive = async || {
            // Ping less often as the silence grows: if the store is the cause, each ping adds to its load.
            let pause = PING_AFTER.max(silence() / 4);
            sleep(pause).await;
            if call.is_commit() {
                contact.asking.lock().note_slow_call();
            }
            let is_early = began.elapsed() < PING_AFTER * self.forbearance();
            !self.is_suspect(relay)
                && (is_early || silence() < pause / 2 || self.ping(relay).await.is_up)
        };
        let mut deadline = began + CALL_TIMEOUT;
        while let Ok(is_up) = timeout_at(deadline, is_alive()).await {
            if !is_up {
                return false;
            }
            if contact.has_queue() {
                deadline = (Instant::now() + CALL_TIMEOUT).min(began + QUEUED_CALL_TIMEOUT);
            }
        }
        true
    }
}
