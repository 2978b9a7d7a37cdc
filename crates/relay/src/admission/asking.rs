//! The caller's end of a turn: what each call needs, and asking for that before a commit is sent.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_commit::Delivery;
use ledgerline_format::codec;
use tokio::time::Instant;

use super::{Demand, Need, Priority};
use crate::calls::PING_AFTER;
use crate::contact::Contact;
use crate::{Call, Member, Relays, Reply};

/// After a relay has had room to spare, slow calls are no reason to ask for so long. That doubles each
/// time, since the caller may only be far away, and would then pay a round trip for every commit.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// A commit with less time left takes no turn: it would most likely be sent only to be withdrawn.
const LAST_CHANCE: Duration = Duration::from_secs(3);
const READ_WAITS_FOR: Duration = Duration::from_secs(3);

/// Whether a process asks one relay for a turn before each commit.
#[derive(Debug, Default)]
pub(crate) struct Asking {
    is_on: bool,
    /// When it last asked in vain, and the pause after that.
    in_vain: Option<(Instant, Duration)>,
}

impl Asking {
    pub fn note_slow_call(&mut self) {
        self.is_on |= self.in_vain.is_none_or(|(at, pause)| at.elapsed() > pause);
    }

    /// A ping has told how long calls wait.
    pub fn note_queue(&mut self, queue: Duration) {
        self.is_on = !queue.is_zero();
    }

    fn note_answer(&mut self, was_needed: bool) {
        let pause = match self.in_vain {
            Some((at, pause)) if at.elapsed() > pause => LONGEST_PAUSE.min(pause * 2),
            earlier => earlier.map_or(FIRST_PAUSE, |(_, pause)| pause),
        };
        *self = Self { is_on: was_needed, in_vain: (!was_needed).then(|| (Instant::now(), pause)) };
    }
}

impl Call {
    /// What it needs of a relay, if it has this length.
    pub(crate) fn demand(&self, length: usize) -> Demand {
        let priority = self.priority();
        let (room, patience) = match self {
            Self::Ask { bytes, patience, .. } => (Need::Bytes(u64::from(*bytes)), *patience),
            _ if self.is_commit() => (Need::Bytes(length as u64), None),
            // It may be held for a second, and takes next to no room meanwhile.
            Self::Read(read) if read.hold().is_some() => (Need::Bytes(0), None),
            // It can be had from the bucket for one request.
            Self::Read(read) if read.longest_absence().is_zero() => {
                (Need::Answer, Some(PING_AFTER))
            }
            Self::Read(read) if !read.is_for_writer() => (Need::Answer, Some(READ_WAITS_FOR)),
            _ => (Need::Nothing, None),
        };
        Demand { priority, room, patience }
    }

    pub(crate) fn is_commit(&self) -> bool {
        matches!(self, Self::Submit { .. } | Self::Stage(..)) && self.priority() == Priority::Commit
    }
}

impl Relays {
    /// If the relay may be full, a commit waits here for its turn. So its bytes are on no link
    /// meanwhile, and if its time runs out, there is nothing to withdraw.
    pub(crate) async fn send_in_turn(
        &self,
        relay: &Member,
        contact: &Contact,
        call: &Call,
        bytes: &Bytes,
        delivery: &Delivery,
    ) -> Option<Reply> {
        if call.is_commit() && contact.asking.lock().is_on {
            let checksum = codec::checksum(bytes).unwrap_or(0);
            let patience = delivery.time_left().map(|left| left - LAST_CHANCE.min(left / 2));
            let length = bytes.len().try_into().unwrap_or(u32::MAX);
            let (ask, uncounted) =
                (Call::Ask { bytes: length, checksum, patience }, Delivery::default());
            match Box::pin(self.send(relay, &ask, codec::encode(&ask), &uncounted)).await? {
                answer @ (Reply::Turn | Reply::Ready) => {
                    contact.asking.lock().note_answer(matches!(answer, Reply::Turn));
                }
                refusal => return Some(refusal),
            }
        }
        self.send(relay, call, bytes.clone(), delivery).await
    }
}
