//! Confirming a head in one round, in the process that holds the log's next position (R1).
//!
//! An empty position may have been trimmed, which is why other readers go on to read the floor. But
//! if a rival takes a held position, cleanup leaves it filled until the holder has written after it.
//! So while a process's claims form one *chain*, in which each holds and is built on the one before,
//! the first segment of any rival stays where it is. A 404 there shows that there is none.

use std::sync::{Arc, Weak};

use futures::future::try_join;
use ledgerline_bucket::Hedging;
use ledgerline_format::{Action, Bookmark, Position, Record, Result, Segment, layout};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::read::{may_be_redescribed, redescribes};
use crate::{Carried, Head, Log};

/// What a process has claimed of one log.
#[derive(Debug, Default)]
pub(crate) struct Claims {
    last: Mutex<Claim>,
    /// Tells of each head that is published.
    pub published: Notify,
    pub carried: Mutex<Weak<Carried>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Claim {
    /// Counts the chains.
    chain: u64,
    segment: Bookmark,
    parent: u64,
    /// The process, if the segment holds the next position.
    holder: Option<u64>,
    /// Whether it is the first claim of a position that the chain holds, and changes no description.
    is_routine: bool,
}

impl Claim {
    /// Whether `head` ends with this segment or its parent.
    fn is_at(&self, head: &Head) -> bool {
        [self.segment.segment, self.parent].contains(&head.state.segment)
    }
}

impl Log {
    /// This process is about to put a segment. It must say so of every one, before it is sent.
    pub fn note_claim(&self, segment: &Segment) {
        self.claims.carried.lock().upgrade().inspect(|carried| carried.note(segment));
        let mut last = self.claims.last.lock();
        let follows = last.holder == Some(segment.by) && last.segment.segment == segment.parent;
        *last = Claim {
            chain: last.chain + u64::from(!follows),
            segment: Bookmark { position: segment.position, segment: segment.id },
            parent: segment.parent,
            holder: segment.holds.then_some(segment.by),
            is_routine: follows && segment.records.iter().all(is_routine),
        };
    }

    /// Whether this process's last claim holds the next position, as far as it knows.
    pub fn is_held(&self) -> bool {
        self.held().is_some()
    }

    fn held(&self) -> Option<(Claim, Arc<Head>)> {
        let claim = *self.claims.last.lock();
        Some((claim, self.cached().filter(|head| claim.holder.is_some() && claim.is_at(head))?))
    }

    /// A head with everything written before this call, if this process's hold can show that.
    pub(crate) async fn held_head(&self) -> Result<Option<Arc<Head>>> {
        let Some((claim, head)) = self.held() else { return Ok(None) };
        // A claim may take many times as long to land as a get does, and need not be waited for.
        let either = async {
            tokio::select! {
                biased;
                found = self.through_claim(claim) => found,
                Ok(true) = self.ends_before(claim, &head) => Ok(Some(head.clone())),
            }
        };
        let (found, is_whole) = futures::join!(either, self.finds_nothing_lost(&head));
        Ok(found?.filter(|_| is_whole).map(|head| self.publish(head)))
    }

    /// As [`Self::look`], but the head is good only for the table's description, and so may lack a
    /// claim that is under way. A writer that waited for that would just miss the next segment.
    pub async fn look_to_describe(&self) -> Result<Arc<Head>> {
        let may_pass = |(claim, head): &(Claim, Arc<Head>)| {
            claim.is_routine
                && claim.parent == head.state.segment
                && head.state.table.exists()
                && !may_be_redescribed(&head.state)
        };
        match self.held().filter(may_pass) {
            Some((claim, head)) if self.has_no_rival(claim, &head).await => Ok(head),
            _ => self.look().await,
        }
    }

    /// Whether no other process had written after `head`, on which `claim` is built, before this call.
    /// Its segment would lie in the claim's position or the next, and the chain holds both.
    async fn has_no_rival(&self, claim: Claim, head: &Head) -> bool {
        let is_clear = async |position| {
            let is_own = |segment: Segment| Some(segment.by) == claim.holder;
            self.segment(position, Hedging::Copies(2)).await.is_ok_and(|it| it.is_none_or(is_own))
        };
        let last = claim.segment.position;
        let here = async {
            tokio::select! {
                biased;
                Some(_) = self.confirmed(claim.chain, last) => true,
                is_clear = is_clear(last) => is_clear,
            }
        };
        futures::join!(here, is_clear(last + 1), self.finds_nothing_lost(head))
            == (true, true, true)
            && self.claims.last.lock().chain == claim.chain
    }

    /// The head once a claim is confirmed, and any later one that was there by now.
    async fn through_claim(&self, claim: Claim) -> Result<Option<Arc<Head>>> {
        let last = claim.segment.position;
        // What fills the position may be a later claim of the chain.
        let goal = last + u64::from(self.is_filled(last + 1, Hedging::Copies(2)).await?);
        let patience = self.objects.usual_write() * 2;
        Ok(timeout(patience, self.confirmed(claim.chain, goal)).await.ok().flatten())
    }

    /// Whether the log still ends with `head`, though a claim is under way. No hold keeps a process's
    /// own segment from being trimmed, so this takes a read of the floor.
    async fn ends_before(&self, claim: Claim, head: &Head) -> Result<bool> {
        let position = head.state.position;
        Ok(claim.segment.position > position
            && !self.is_filled(position + 1, Hedging::Normal).await?
            && !self.floors(head.floors, Hedging::Normal).await?.cover(position))
    }

    async fn is_filled(&self, position: Position, hedging: Hedging) -> Result<bool> {
        let key = layout::segment(self.id, position);
        Ok(self.objects.get(&key, Some(0..1), hedging).await?.is_some())
    }

    /// Waits until the chain's segment at `goal` is confirmed, unless that is not to be.
    async fn confirmed(&self, chain: u64, goal: Position) -> Option<Arc<Head>> {
        loop {
            let published = self.claims.published.notified();
            let (head, last) = (self.cached()?, *self.claims.last.lock());
            if last.chain != chain || last.segment.position < goal {
                return None;
            }
            if head.state.position >= goal {
                return last.is_at(&head).then_some(head);
            }
            published.await;
        }
    }

    /// As a server's claims do, it reads the receipts no more often than they are written.
    async fn finds_nothing_lost(&self, head: &Head) -> bool {
        if self.checked_since(head.end()).is_some_and(|age| age < self.receipt_delay()) {
            return true;
        }
        let trail = head.trail();
        match try_join(self.look_at_receipts(&trail), self.bookmark()).await {
            Ok((look, bookmark)) => self.judge(&trail, look, bookmark).await.is_ok(),
            Err(_) => false,
        }
    }
}

/// Whether a record leaves the name, the definition and the fence alone, if the queue before it does.
fn is_routine(record: &Record) -> bool {
    match record {
        Record::Accepted { action: action @ Action::Change(_), .. } => !redescribes(action),
        Record::Accepted { action, .. } => matches!(action, Action::Checkpoint(_)),
        Record::Refused { .. } | Record::Note(_) => true,
        Record::Proposal(_) | Record::Verdict(..) => false,
    }
}
