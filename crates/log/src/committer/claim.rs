//! Building a segment, and claiming a position with it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_bucket::Claim;
use ledgerline_format::{
    Admission, Catalog, Change, Error, LogId, Position, Record, Result, Segment, Time, Write,
    admit, codec, layout,
};
use ledgerline_manifest::fetch;

use super::load::{Load, is_giant};
use super::{Committer, Event, Waiter};
use crate::Logs;
use crate::read::Head;

/// A segment being built, and the head that it would make.
struct Draft {
    segment: Segment,
    head: Head,
    /// Whether this is the first claim of a position that this committer holds.
    is_held: bool,
}

impl Draft {
    fn push(&mut self, record: Record) {
        self.head.state.record(&record, &mut self.head.tail);
        self.segment.records.push(record);
    }

    fn push_verdicts(&mut self, next: fn(&Catalog, Position, Time) -> Option<Record>) {
        let (position, time) = (self.segment.position, self.segment.time);
        while let Some(verdict) = next(&self.head.state.catalog, position, time) {
            self.push(verdict);
        }
    }
}

pub(super) struct Claimed {
    draft: Draft,
    result: Result<Claim>,
}

impl Committer {
    pub(super) fn claim(&mut self) {
        // Every record, sweep, gist and background checkpoint follows from a claim.
        if let Some(Err(error)) = self.tip.as_ref().map(|tip| tip.state.check_writable()) {
            return self.stumble(&error);
        }
        let Some(mut draft) = self.draft() else { return self.tactics.had_nothing_to_write() };
        // Only the first: an earlier claim of its own may have landed, and been trimmed since.
        draft.is_held = self.hold.take() == Some(draft.segment.parent);
        let key = layout::segment(self.log.id, draft.segment.position);
        let haste = self.tactics.claiming(&draft.segment);
        let objects = self.log.objects.clone();
        self.is_moving = true;
        self.work.push(Box::pin(async move {
            let result = objects.claim(&key, codec::encode(&draft.segment), haste).await;
            Event::Claimed(Box::new(Claimed { draft, result }))
        }));
    }

    /// The next segment, unless there is nothing to put in one.
    fn draft(&mut self) -> Option<Draft> {
        let mut head = self.tip.clone()?;
        if head.state.sweeping > 0 && self.tactics.takes_over(&head.state) {
            self.sweeper.start(head.state.sweeping);
        }
        self.start_driving_if_due();
        let objects = &self.log.objects;
        let segment = Segment {
            position: head.state.position + 1,
            id: objects.env().random(),
            parent: head.state.segment,
            time: objects.now().max(head.state.time),
            by: self.logs.0.id,
            holds: self.tactics.wants_to_hold(&head.state),
            checkpoint: head.state.checkpoints.newest(),
            floors: head.floors.count,
            sweeping: self.sweeper.width(),
            lanes: self.sweeper.taken(&head.state),
            records: Vec::new(),
        };
        let changes_hands = self.is_resigning() || self.succeeds_driver();
        let horizon = head.state.catalog.horizon();
        head.state.begin(&segment);
        // Moving the horizon answers requests without a record, but only if it reaches the log.
        let moves_horizon = head.state.catalog.horizon() > horizon;
        let mut draft = Draft { segment, head, is_held: false };
        for verdict in self.parts.known_for(&draft.head.state) {
            draft.push(Record::Note(verdict));
        }
        let notes = draft.segment.records.len();
        draft.push_verdicts(Catalog::in_turn);
        self.admit_waiters(&mut draft);
        // A search for cycles reads all that waits, so a segment gets only one.
        draft.push_verdicts(Catalog::due);
        let has_news =
            moves_horizon || draft.segment.records.len() > notes || !draft.segment.lanes.is_empty();
        (has_news || changes_hands || notes > 0 && self.are_notes_due()).then_some(draft)
    }

    fn admit_waiters(&mut self, draft: &mut Draft) {
        let mut load = Load::default();
        for waiter in in_turn(&mut self.waiters, self.tactics.is_driver()) {
            match admit(&draft.head.state, &draft.head.tail, &waiter.request) {
                Admission::Append(record) if load.has_room(&record) && waiter.delivery().send() => {
                    load.add(&record);
                    draft.push(record);
                    draft.push_verdicts(Catalog::in_turn);
                }
                Admission::Append(_) | Admission::Logged | Admission::Blocked(None) => {}
                Admission::Blocked(Some(part)) => {
                    // The older of two transactions goes first, so they cannot wait on each other.
                    if waiter.part().is_some_and(|mine| mine.id < part.txn.request) {
                        self.parts.condemn(part);
                    }
                }
                Admission::Fetch(changes) => {
                    waiter.is_fetching = true;
                    let (number, logs, log) = (waiter.number, self.logs.clone(), self.log.id);
                    self.work.push(Box::pin(async move {
                        Event::Fetched(number, logs.fetch_sets(log, &changes).await)
                    }));
                }
            }
        }
    }

    pub(super) fn fetched(&mut self, number: u64, result: Result<()>) {
        self.tactics.try_again();
        if let Some(waiter) = self.waiters.iter_mut().find(|waiter| waiter.number == number) {
            waiter.is_fetching = false;
            if let Err(error) = result {
                waiter.finish(Err(error));
            }
        }
    }

    pub(super) fn claimed(&mut self, Claimed { draft, result }: Claimed) {
        self.is_moving = false;
        match result {
            Ok(Claim::Won) => self.won(draft),
            Ok(Claim::Lost(bytes)) => self.lost(&bytes),
            Err(error) => self.stumble(&error),
        }
    }

    fn won(&mut self, Draft { segment, mut head, is_held, .. }: Draft) {
        self.logs.stats().won.fetch_add(1, Relaxed);
        self.logs.stats().records.fetch_add(segment.records.len() as u64, Relaxed);
        head.trim();
        head.floors = head.floors.or_later(*self.log.last_floors.lock());
        // Only every few positions, so that racing committers rarely write the same checkpoint.
        let every = self.logs.0.options.checkpoint_every;
        let lag = segment.position - head.state.checkpoints.newest().map_or(0, |c| c.position);
        self.is_checkpoint_due |= lag >= every && lag % every.div_ceil(4) == 0;
        // A giant commit counts from its own record, or from the note that lets it out of the queue.
        let may_add_many = |record| is_giant(record) || matches!(record, Record::Note(_));
        self.is_checkpoint_due |= segment.records.iter().any(may_add_many) && head.is_heavy();
        self.tip = Some(head.clone());
        self.hold = segment.holds.then_some(segment.id);
        let haste = self.tactics.won(&segment);
        self.follower.saw(&head.state, 0, Duration::ZERO);
        let parent = self.confirmed.as_ref().map(|parent| parent.state.segment);
        if is_held && parent == Some(segment.parent) {
            self.accept(head);
        } else {
            self.confirm(haste);
        }
    }

    fn lost(&mut self, winner: &[u8]) {
        self.logs.stats().lost.fetch_add(1, Relaxed);
        let (log, Some(mut tip)) = (self.log.clone(), self.tip.clone()) else { return };
        let staleness = self.tactics.staleness();
        if let Some(lanes) = self.tactics.lost() {
            self.sweeper.start(lanes.max(tip.state.sweeping));
        }
        // If the winner makes no sense, reading it again finds out why.
        if let Some(winner) = codec::decode(winner).ok().filter(|winner| tip.state.precedes(winner))
        {
            self.tactics.lost_to_holder = winner.holds;
            self.volunteer_if_bypassed(&winner);
            tip.apply(&winner);
        }
        self.start_read(async move { log.read_on(tip, staleness).await });
    }
}

/// The order of a segment. Whatever follows a part waits for its verdict, so parts go last, and by
/// age, as they do in their other tables. Not so if one has read the table: it might then conflict.
///
/// A driver hands each transaction's parts to all its committers at once, so they came in one order.
/// To sort them would put them in another wherever two tables' segments divide them differently.
fn in_turn(waiters: &mut [Waiter], is_driver: bool) -> Vec<&mut Waiter> {
    let mut ready = Vec::from_iter(waiters.iter_mut().filter(|waiter| !waiter.is_fetching));
    let has_read = |part: &Write| part.basis.is_some();
    if !ready.iter().filter_map(|waiter| waiter.part()).any(has_read) {
        ready.sort_by_key(|waiter| waiter.part().map(|part| (!is_driver).then_some(part.id)));
    }
    ready
}

impl Logs {
    /// Fetches the sets that a conflict check compares.
    pub(crate) async fn fetch_sets(&self, log: LogId, changes: &[Arc<Change>]) -> Result<()> {
        let LogId::Table(table) = log else {
            return Err(Error::InvalidInput("the lake log takes no changes".to_owned()));
        };
        let objects = self.objects();
        let kills = changes.iter().flat_map(|c| &c.kill).map(|set| fetch(objects, table, set));
        let keys = changes.iter().flat_map(|c| &c.keys).map(|set| fetch(objects, table, set));
        let Err(error) = futures::try_join!(try_join_all(kills), try_join_all(keys)) else {
            return Ok(());
        };
        if matches!(error, Error::Corrupt { .. }) {
            // Cleanup deletes no set that the fence has not passed, unless its commit has expired.
            let state = &self.log(log).refresh().await?.state;
            let mut names = changes.iter().flat_map(|change| change.set_files());
            if state.fence.oldest > 0 || names.any(|name| name.stamp < state.fence.stamp) {
                return Err(Error::Expired(
                    "the commit, or the version that it read, is too old to be checked; write it again"
                        .to_owned(),
                ));
            }
        }
        Err(error)
    }
}
