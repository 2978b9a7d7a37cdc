//! When a retention begins: once the next commit has landed, by the latest witness (R13).
//!
//! A commit is dated before it is sent, by a clock that may be behind, and it may land any time later.
//! So its date only says which versions may be due. The segments say which are.

use std::time::Duration;

use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Bookmark, Checkpoint, Error, Late, Link, Mark, Position, Receipt, Record, Result, Ruling,
    TableId, Time, Verdict, Version, layout,
};
use ledgerline_log::{Head, Log, Target};

use crate::listing::Listing;
use crate::sweep::{Kind, Sweep};
use crate::trim::number;

/// Whoever sets a retention under this would notice a vacuum that is a few seconds late.
const SHORT_RETENTION: Duration = Duration::from_mins(1);

impl Sweep<'_> {
    /// The version that was the latest one retention ago, whichever way the clocks err within their
    /// tolerance. Those before it may go.
    ///
    /// Versions that are due only within the tolerance are left to the next run. Under a short
    /// retention, this run waits for them instead.
    pub async fn oldest_due(
        &self,
        table: TableId,
        head: &Head,
        retention: Duration,
    ) -> Result<Version> {
        let (then, tolerance) = (self.now() - retention, self.objects.tolerance());
        // No clock is needed to see that a commit has landed.
        if retention.is_zero() || tolerance.is_zero() {
            return self.latest_at(table, head, then).await;
        }
        let surely = self.latest_at(table, head, then - tolerance).await?;
        if retention >= SHORT_RETENTION || surely == head.state.table.mark.version {
            return Ok(surely);
        }
        let due = self.latest_at(table, head, then).await?;
        if due > surely {
            self.objects.outlast(then + retention).await;
        }
        Ok(due)
    }

    /// The newest version that had landed by `then`.
    async fn latest_at(&self, table: TableId, head: &Head, then: Time) -> Result<Version> {
        let fenced = head.state.fence.oldest;
        let due = async {
            let last = head.state.table.mark;
            let dated = match last.time <= then {
                true => last.version,
                false => self.dated_by(table, head, then).await?,
            };
            if dated <= fenced
                || dated == last.version
                    && self.was_decided_by(last, then).await?
                    && !Box::pin(self.may_have_been_passed_after(head, then)).await?
            {
                return Ok(dated);
            }
            self.landed_by(head, dated, then).await
        };
        match due.await {
            Err(Error::Expired(_) | Error::NotFound(_)) => Ok(0),
            due => due,
        }
    }

    /// The newest version that is dated by `then`. If the table lay dropped at that time, it is
    /// that drop.
    async fn dated_by(&self, table: TableId, head: &Head, then: Time) -> Result<Version> {
        let gone = match self.logs.view(table, Target::AsOf(then)).await {
            Err(gone @ Error::NotFound(_)) => gone,
            view => return Ok(view?.mark.version),
        };
        for &version in head.state.table.undone_drops.iter().rev() {
            if self.logs.view(table, Target::Version(version)).await?.mark.time <= then {
                return Ok(version);
            }
        }
        Err(gone)
    }

    /// Whether a commit is part of a transaction whose verdict had landed by `then`. A table whose
    /// writer died notes that only when somebody next writes to it.
    async fn was_decided_by(&self, mark: Mark, then: Time) -> Result<bool> {
        if mark.lake == 0 {
            return Ok(false);
        }
        let segment = self.logs.lake().segment(mark.lake, Hedging::Idle).await?;
        let decides = |record: &Record| {
            matches!(record, Record::Verdict(Verdict { ruling: Ruling::Commit { time, .. }, .. }, tables)
                if *time == mark.time && tables.iter().any(|it| self.log.id() == (*it).into()))
        };
        match segment.filter(|it| it.landed_by() <= then && it.records.iter().any(decides)) {
            Some(it) => Ok(!self.was_late(&self.logs.lake(), it.link(), then).await?),
            None => Ok(false),
        }
    }

    /// Whether a write may have gone ahead of the last commit, and landed only after `then` (R21).
    async fn may_have_been_passed_after(&self, head: &Head, then: Time) -> Result<bool> {
        let (table, mut commits) = (&head.state.table, head.tail.commits().iter());
        let lone = commits.rfind(|commit| commit.tables.is_empty()).map(|it| it.mark.version);
        let lone = lone.unwrap_or(head.tail.start()).min(table.mark.version.saturating_sub(1));
        Ok(lone > head.state.fence.oldest && self.landed_by(head, lone, then).await? < lone)
    }

    /// Whether a segment may have landed after `then`, though its own dates say otherwise.
    async fn was_late(&self, log: &Log, segment: Link, then: Time) -> Result<bool> {
        let Bookmark { position, segment: id } = segment.at;
        if self.now().since(then) <= Late::PAUSE {
            // It has landed by now, and its receipt may still be on its way.
            return Ok(false);
        }
        let next = log.segment(position + 1, Hedging::Idle).await?;
        if next.is_some_and(|next| next.parent == id && next.landed_by() <= then) {
            return Ok(false);
        }
        let receipt = log.receipt_for(segment).await?;
        let is_its_own =
            |it: &Receipt| it.names().all(|it| it.position != position || it.segment == id);
        let Some(receipt) = receipt.filter(is_its_own) else { return Ok(true) };
        let mut late = receipt.late();
        if receipt.may_have_note() {
            // Any note came before the receipt, and so is read after it.
            let key = layout::late(log.id(), position);
            late = self.objects.read_advice(&key, Hedging::Idle).await?.map(|Late { by }| by);
        }
        Ok(late.is_some_and(|by| by > then))
    }

    /// Deletes the notes that 0.1.0 wrote of late segments, once those are trimmed.
    pub async fn sweep_late_notes(&mut self, head: &Head) -> Result<()> {
        let Some(floor) = head.floors.checkpoint() else { return Ok(()) };
        let log = self.log.id();
        let end = layout::late(log, floor.position.saturating_add(1));
        let listing = Listing::all(log, layout::LATE).before(end);
        let is_note = |key: &str, _| number(key, 0).is_some_and(|at| layout::late(log, at) == key);
        self.delete_listed(Kind::Metadata, listing, is_note).await
    }

    /// The newest version up to `most` that had landed by `then`, or else the oldest retained.
    ///
    /// Any segment vouches for all before it, so one that is dated too late holds nothing up.
    async fn landed_by(&self, head: &Head, most: Version, then: Time) -> Result<Version> {
        let (fenced, floor) = (head.state.fence.oldest, head.floors.checkpoint());
        let lowest = floor.map_or(0, |floor| floor.number);
        let is_before = |it: &Checkpoint| it.mark.version < most || it.number <= lowest;
        let mut from = self.log.checkpoint_where(head, is_before).await?;
        let (mut until, mut stride) = (head.state.position, 1);
        loop {
            let found = self.landed_from(head, from, until, most, then).await?;
            let earlier = from.filter(|it| it.number > lowest && it.mark.version > fenced);
            let (None, Some(start)) = (found, earlier) else {
                return Ok(found.unwrap_or(0).max(fenced));
            };
            let number = start.number.saturating_sub(stride).max(lowest);
            from = self.log.checkpoint_where(head, |it| it.number <= number).await?;
            (until, stride) = (start.position, stride.saturating_mul(2));
        }
    }

    /// The same, by the segments between a checkpoint and a position. None if none had landed.
    async fn landed_from(
        &self,
        head: &Head,
        from: Option<Checkpoint>,
        until: Position,
        most: Version,
        then: Time,
    ) -> Result<Option<Version>> {
        let (mut replay, mut last) = (self.log.replay(head, from), None);
        let mut before = from.map_or(0, |it| it.mark.version).min(most);
        'replay: while let Some(run) = replay.next().await? {
            for (segment, &version) in run.segments.iter().zip(&run.versions) {
                let has_landed = segment.landed_by() <= then;
                if has_landed {
                    last = Some((segment.link(), before, version.min(most)));
                }
                if has_landed && before == most || segment.time > then || segment.position >= until
                {
                    break 'replay;
                }
                before = version.min(most);
            }
        }
        // A segment is dated after its parent has landed, so only the last rests on the store's word.
        let Some((segment, before, version)) = last else { return Ok(None) };
        let is_late = before < version && self.was_late(&self.log, segment, then).await?;
        Ok(Some(if is_late { before } else { version }))
    }
}
