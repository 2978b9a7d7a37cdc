//! Finding where the original's log ends, and whether it goes on from the backup's.

use std::sync::Arc;

use ledgerline_bucket::Hedging;
use ledgerline_cleanup::{DAMAGED, check_reaches, was_shut_damaged};
use ledgerline_format::backup::Cleaning;
use ledgerline_format::{Error, Floor, IdSet, LogId, Result, codec, layout};
use ledgerline_log::Head;

use super::samples::Evidence;
use super::{LogCopy, REQUESTS_TO_OPEN};
use crate::invalid;

/// About what it takes to find that a log has not moved.
const REQUESTS_TO_POLL: u64 = 4;

impl LogCopy {
    /// The original's head. An empty position alone may be a lost segment, so this also goes by the
    /// receipts and the bookmark (R19).
    pub(super) async fn head(&mut self) -> Result<Arc<Head>> {
        let log = self.source();
        let requests = if log.cached().is_some() { REQUESTS_TO_POLL } else { REQUESTS_TO_OPEN };
        let _turn = self.transfer.pace.turn(requests, 0).await;
        let (head, bookmark) = futures::join!(log.refresh(), log.bookmark());
        let head = head?;
        check_reaches(&log, &head, bookmark?.unwrap_or_default().position).await?;
        // An unknown feature may have objects that this release would not copy.
        head.state.check_writable()?;
        self.floors = head.floors;
        if head.state.position <= self.state().position && head.end() != self.state().link().at {
            return Err(self.diverged());
        }
        Ok(head)
    }

    /// The same, unless two requests show no news since a moment ago and it need not be `checked`.
    pub(super) async fn news(&mut self, checked: bool) -> Result<Option<Arc<Head>>> {
        let (log, next) = (self.source(), self.state().position + 1);
        if !checked {
            let _turn = self.transfer.pace.turn(2, 0).await;
            let (objects, key) = (self.transfer.source.objects(), layout::segment(self.id, next));
            if objects.get(&key, Some(0..1), Hedging::Idle).await?.is_none() {
                self.floors = log.floors(self.floors, Hedging::Idle).await?;
                if !self.floors.cover(next) {
                    return Ok(None);
                }
            }
        }
        self.head().await.map(Some)
    }

    pub(super) fn diverged(&self) -> Error {
        invalid(format!(
            "{} does not go on from the backup's copy of it: the backup has been written to or is \
             another lake's, or this lake was rolled back or repaired. Back it up to a new place",
            layout::home(self.id)
        ))
    }

    /// Fails unless the backup's log may give way to a later head, though no segments link the two.
    pub(super) async fn check_may_skip(&self, later: &Head) -> Result<()> {
        let may_skip = self.saved() == 0
            || self.state().may_lead_to(&later.state)
                && match self.evidence(later.floors.count).await? {
                    Evidence::For => true,
                    Evidence::Against => false,
                    // The lake log is trimmed within the hour, and its commits show in the tables' logs.
                    Evidence::Lacking => {
                        self.id == LogId::Lake || !self.state().is_forgotten_by(&later.state)
                    }
                };
        if may_skip { Ok(()) } else { Err(self.diverged()) }
    }

    pub(super) async fn note_gone(&mut self) -> Result<()> {
        let was_stopped = self.transfer.copy.objects().stopped_at(self.id).is_some();
        let is_damaged = was_shut_damaged(self.transfer.source.objects(), self.id).await?;
        if !was_stopped {
            self.check_may_take()?;
        }
        if self.saved() > 0 && (is_damaged || was_stopped) {
            // The backup has the only sound copy. That stays until the lake log forgets the table.
            *self = Self { is_stopped: true, ..Self::open(&self.transfer, self.id, false).await? };
            return Ok(());
        }
        self.check_purged().await?;
        // Nobody holds a position in a backup. One that has been taken over keeps its own list.
        let kept = codec::encode(&IdSet::from_iter(is_damaged.then_some(DAMAGED)));
        self.transfer.copy.objects().create(&layout::kept(self.id), kept).await?;
        (self.staged.floor, self.staged.cleaning) = (Some(Floor::Gone), Cleaning::Nothing);
        Ok(())
    }
}
