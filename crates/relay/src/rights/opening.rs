//! Opening a table and proving the right to write it, in one call.
//!
//! The proof rides with the request for the table's description. The reply never waits for a permit,
//! since its caller may only be going to read. If one is still being put, the commit's own proof joins it.
//! A relay of 0.4.0 passes over the proof, and the commit then proves its right in the same way.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join, maybe_done};
use ledgerline_format::{Content, Error, LogId, Result, codec};
use serde::{Deserialize, Serialize};

use super::{CallerKey, Door, Evidence, Intent, Proof, Voucher};
use crate::reads::Read;
use crate::{Member, Relay, Relays, Reply};

/// The reply to a read that came with a proof.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Opened {
    /// The encoded reply to the read.
    read: Content,
    /// For how long the caller may write, if that is known yet.
    granted: Option<Duration>,
    /// Whether the relay's forecast has counted the caller, and so wants to hear if it writes.
    is_counted: bool,
}

impl Relays {
    /// The proof to send with the opening of a table, whose voucher is `beside`, if this process may go
    /// on to write.
    pub(crate) async fn proof_for_opening(
        self: &Arc<Self>,
        relay: &Member,
        log: LogId,
        beside: &Voucher,
    ) -> Option<Box<Proof>> {
        let intent = self.note_opening().filter(|_| self.claims.is_due(relay, log))?;
        let fits = |it: &Voucher| it.fits_beside(beside);
        let Some(voucher) = self.sign(relay, log, Door::Permit).await.filter(fits) else {
            self.prove_soon(relay, log, intent);
            return None;
        };
        let (evidence, nonces) = (Evidence::Voucher(voucher), self.nonces());
        Some(Box::new(Proof { log, evidence, intent, nonces }))
    }

    /// Holds on to any grant in a reply, and gives the reply to the read itself.
    pub(crate) fn take_grant(&self, relay: &Member, log: LogId, reply: Reply) -> Reply {
        let Reply::Opened(Opened { read, granted, is_counted }) = reply else { return reply };
        granted.inspect(|left| self.claims.hold(relay, log, *left));
        if !is_counted {
            self.note_uncounted();
        }
        codec::decode(&read.0).unwrap_or_else(|error| Reply::Failed(error.to_string()))
    }
}

impl Relay {
    /// Answers the read, and meanwhile judges the proof and makes ready for the commit.
    pub(crate) async fn open_to_write(
        &self,
        caller: CallerKey,
        read: Read,
        proof: Proof,
    ) -> Result<Bytes> {
        let has_nonce = self.rights.check_nonces(&proof.nonces).is_ok();
        let is_known = has_nonce && (proof.intent == Intent::Write || self.has_written(&proof));
        let will_write = is_known || has_nonce && self.rights.forecast.note_newcomer();
        let ready = OptionFuture::from(will_write.then(|| self.make_ready_for(proof.log)));
        let mut judged = pin!(maybe_done(self.judge(caller, proof, will_write)));
        let mut answered = pin!(join(ready, self.reads.answer(read)));
        let (ready, read) = tokio::select! {
            biased;
            () = &mut judged => answered.await,
            answered = &mut answered => answered,
        };
        let read = read?;
        // The read has left it to that look to notice a rollback. Only one who may read is told.
        if let Some(Err(loss @ Error::Corrupt { .. })) = ready
            && let Ok(Reply::Found(_)) = codec::decode(&read)
        {
            return Err(loss);
        }
        let granted = match judged.take_output() {
            Some(Ok(Reply::Proven(left))) => Some(left),
            _ => None,
        };
        let opened = Opened { read: Content(read), granted, is_counted: !is_known };
        Ok(codec::encode(&Reply::Opened(opened)))
    }
}
