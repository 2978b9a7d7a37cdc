//! Replay: what a log says up to one position.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::queue::{Slot, Topic};
use crate::upgrade::{Format, Required};
use crate::{
    Action, Answer, Catalog, Checkpoints, ClientId, Commit, Entry, Fence, FileName, Lane, Lock,
    Mark, Operation, Position, Question, Queue, Record, Refusal, Request, RequestId, Result,
    Ruling, Segment, Swept, Table, Ticket, Time, TxnId, Undecided, Verdict, pairs,
};

/// How long past the fence a log remembers an [`Outcome::Recorded`], which no history shows.
pub const OUTCOME_MEMORY: Duration = Duration::from_hours(7 * 24);

/// The state of a log. Its size follows the number of writers, not the history or the files,
/// and a clone shares nearly all of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// The last position replayed.
    pub position: Position,
    /// That segment's id.
    pub segment: u64,
    /// That segment's [run](Segment::run).
    #[serde(default)]
    pub run: Position,
    /// The format of the segments so far.
    #[serde(default = "Format::first")]
    pub format: Format,
    /// The features that the log has taken up by its records. The lake log's are the lake's.
    #[serde(default, skip_serializing_if = "Required::is_empty")]
    pub required: Required,
    /// That segment's time.
    pub time: Time,
    /// How many lanes of the inbox that segment's committer was polling.
    pub polled_lanes: Lane,
    /// The process that holds the next position, if that segment asked to.
    pub holder: Option<u64>,
    /// The positions that cleanup must leave in place, by the process that each was taken from.
    ///
    /// A holder may be paused with its claim in hand. As long as the position stays occupied the
    /// claim fails, so a holder whose claim succeeds knows without a floor read that it won.
    #[serde(with = "pairs")]
    pub kept: OrdMap<u64, Position>,
    /// The next slot of each inbox lane that has been used.
    #[serde(with = "pairs")]
    pub cursors: OrdMap<Lane, u64>,
    /// The checkpoints.
    pub checkpoints: Checkpoints,
    /// The highest fence.
    pub fence: Fence,
    /// The time of the last segment with a fence, which says when cleanup last ran.
    #[serde(default)]
    pub fenced_at: Time,
    /// How far cleanup has finished. Its `pins` stay empty.
    pub swept: Swept,
    /// The first part that is undecided or open, and all that comes after it.
    pub queue: Queue,
    /// In a table's log: the table, as of the last commit ahead of the queue.
    pub table: Table,
    /// In the lake log: names and verdicts.
    pub catalog: Catalog,
    #[serde(with = "pairs")]
    clients: OrdMap<ClientId, (RequestId, Outcome)>,
}

/// What became of a client's last request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It is in the queue. For a part, this attempt is.
    Queued(u32),
    /// It is saved.
    Saved(Mark),
    /// It is saved and took no version, but a user may ask after it, as for a rename or a claim.
    Recorded(Mark),
    /// It was refused.
    Refused(Refusal),
    /// This attempt was aborted.
    Aborted(u32),
}

impl State {
    /// Whether `segment` was written on top of this state.
    pub fn precedes(&self, segment: &Segment) -> bool {
        segment.parent == self.segment && segment.position == self.position.saturating_add(1)
    }

    /// A small state from which replay gives the same commits. No request can be judged by it.
    pub fn abridged(&self) -> Self {
        Self {
            kept: OrdMap::new(),
            cursors: OrdMap::new(),
            table: self.table.abridged(),
            catalog: self.catalog.abridged(),
            clients: OrdMap::new(),
            ..self.clone()
        }
    }

    /// Of the lake log's state, what it says of these names of tables and pins. It cannot be replayed.
    pub fn excerpt(&self, names: &[String]) -> Self {
        let Self { position, segment, format, time, fence, .. } = *self;
        let (queue, catalog) = (self.queue.clone(), self.catalog.excerpt(names, position));
        let mut excerpt =
            Self { position, segment, format, time, fence, queue, catalog, ..Self::default() };
        excerpt.required = self.required.clone();
        excerpt.table.mark = self.table.mark;
        excerpt
    }

    /// In the lake log: the time of the last commit verdict. Every later change of names comes after it.
    pub fn last_verdict_time(&self) -> Time {
        self.catalog.time
    }

    /// Replays the next segment, and hands over the commits that it completes.
    pub fn apply(&mut self, segment: &Segment, commits: &mut impl Extend<Commit>) {
        self.begin(segment);
        // A reader may have applied the verdict of a part that this segment closes.
        self.drain(commits);
        for record in &segment.records {
            self.record(record, commits);
        }
    }

    /// Replays all of a segment but its records.
    pub fn begin(&mut self, segment: &Segment) {
        self.position = segment.position;
        self.segment = segment.id;
        self.run = segment.run;
        self.format = self.format.after(segment);
        self.time = segment.time;
        self.polled_lanes = segment.polled_lanes;
        self.kept.remove(&segment.by);
        if let Some(holder) = self.holder.filter(|holder| *holder != segment.by) {
            self.kept.insert(holder, segment.position);
        }
        self.holder = segment.holds.then_some(segment.by);
        self.cursors.extend(segment.cursors.iter().copied());
        self.catalog.age(segment.position, segment.time);
        self.catalog.note_landings(segment);
        self.close_all_but(segment.open);
    }

    /// Replays one record.
    pub fn record(&mut self, record: &Record, commits: &mut impl Extend<Commit>) {
        match record {
            Record::Accepted { id, action, part, time } => {
                self.apply_bookkeeping(action);
                let attempt = part.as_ref().map(|part| part.attempt);
                let (action, part) = (action.clone(), part.clone());
                let time = time.unwrap_or(self.time);
                let entry = Entry::new(*id, action, time, part);
                if attempt.is_none() && self.queue.is_empty() {
                    return self.finish(entry, commits);
                }
                self.remember(*id, Outcome::Queued(attempt.unwrap_or(0)));
                self.enqueue(entry);
                self.drain(commits);
            }
            Record::Refused { id, refusal } => {
                self.remember(*id, Outcome::Refused(refusal.clone()));
            }
            Record::Note(verdict) => {
                self.close_noted(verdict);
                self.apply_verdict(verdict, true, commits);
            }
            Record::Proposal(proposal) => self.catalog.wait(proposal.clone()),
            Record::Verdict(verdict, _) => self.catalog.decide(verdict),
        }
    }

    /// Applies a verdict. The commits come out the same whenever this is done, so a reader may
    /// do it to a copy of the state long before the log has the note.
    pub fn note(&mut self, verdict: &Verdict, commits: &mut impl Extend<Commit>) {
        self.apply_verdict(verdict, false, commits);
    }

    fn apply_verdict(
        &mut self,
        verdict: &Verdict,
        is_logged: bool,
        commits: &mut impl Extend<Commit>,
    ) {
        match self.queue.learning_from(verdict) {
            Some(slot) if self.queue[slot].floats() => self.moor(slot, verdict, is_logged),
            Some(slot) if self.place(slot, verdict) => {
                self.queue.update(slot, |entry| entry.verdict = Some(verdict.clone()));
            }
            _ => {}
        }
        self.drain(commits);
    }

    /// In the lake log: a [`Part::since`] for this attempt. Another coordinator may have got its verdict
    /// already, and the verdict must still come later than `since`, or readers would not look for it.
    pub fn since_for(&self, txn: TxnId) -> Position {
        match self.catalog.answer(Undecided { txn, since: self.position }) {
            Some(Answer::Decided(verdict)) => verdict.position.saturating_sub(1),
            _ => self.position,
        }
    }

    /// The time of the newest commit or change of names that it shows.
    pub fn newest_time(&self) -> Time {
        self.table.mark.time.max(self.table.named_at).max(self.catalog.time)
    }

    /// Whether this log may date a commit after such a time (R9).
    pub fn can_follow(&self, time: Time) -> bool {
        time < self.time.max(self.newest_time()) + crate::ORDER_LEAD
    }

    /// Every commit and change of names that this log gains from here on is dated after this (R14).
    pub fn complete_to(&self) -> Time {
        if self.is_dropped_for_good() {
            return Time::MAX;
        }
        let next = self.queue.earliest().map_or(self.time, |time| time.min(self.time));
        self.table.mark.time.max(self.catalog.time).max(next - Duration::from_micros(1))
    }

    /// The parts with no verdict, in order.
    pub fn undecided(&self) -> impl Iterator<Item = Undecided> {
        self.queue.undecided().filter_map(Entry::undecided)
    }

    /// Whether cleanup must leave this position in place.
    pub fn keeps(&self, position: Position) -> bool {
        self.kept.values().any(|kept| *kept == position)
    }

    /// The next slot of an inbox lane.
    pub fn next_slot(&self, lane: Lane) -> u64 {
        self.cursors.get(&lane).copied().unwrap_or(0)
    }

    /// What became of a request, if it is still its client's last.
    pub fn outcome(&self, id: RequestId) -> Option<&Outcome> {
        self.clients.get(&id.client).filter(|(last, _)| *last == id).map(|(_, outcome)| outcome)
    }

    /// The last request of each client that it remembers.
    pub(crate) fn last_requests(&self) -> impl Iterator<Item = RequestId> {
        self.clients.values().map(|(request, _)| *request)
    }

    /// Whether it has had this request, or can no longer tell.
    pub fn has_heard_of(&self, id: RequestId) -> bool {
        self.outcome(id).is_some() || self.is_closed_to(id)
    }

    /// The reply to a request, once the log holds one. No later state contradicts it.
    pub fn answer(&self, request: &Request) -> Option<Answer> {
        match request.question() {
            Question::Outcome(id, attempt) => self.answer_attempt(id, attempt),
            Question::Offer(txn) if self.has_open(txn) => Some(Answer::Open(self.rate())),
            Question::Place(txn) if self.has_open(txn) => None,
            Question::Place(txn) | Question::Offer(txn) => {
                let answer = |it: Ticket| match it.landed {
                    Some(_) => Answer::Afloat(it),
                    None => Answer::Placed(it),
                };
                let ticket = || self.ticket(txn, request.is_brief()).map(answer);
                self.answer_attempt(txn.request, Some(txn.attempt)).or_else(ticket)
            }
            Question::Turn(part) => self.catalog.answer(part).or_else(|| {
                matches!(request, Request::Propose(it) | Request::ProposeAfloat(it) if self.catalog.is_unvouched(it))
                    .then_some(Answer::Unvouched)
            }),
            Question::Verdict(part) => self.catalog.answer(part),
            Question::Passage(..) | Question::Ending(_) => match request {
                Request::Pass(passage) => self.answer_passage(passage),
                _ => None,
            },
        }
    }

    fn answer_attempt(&self, id: RequestId, attempt: Option<u32>) -> Option<Answer> {
        match self.outcome(id) {
            Some(Outcome::Saved(mark) | Outcome::Recorded(mark)) => Some(Answer::Saved(*mark)),
            Some(Outcome::Refused(refusal)) => Some(Answer::Refused(refusal.clone())),
            Some(Outcome::Aborted(last)) if *last >= attempt? => Some(Answer::Aborted(*last)),
            Some(Outcome::Queued(last)) if *last > attempt? => Some(Answer::Aborted(*last - 1)),
            Some(Outcome::Queued(_)) => None,
            Some(Outcome::Aborted(_)) | None => {
                (self.is_closed_to(id) && !self.is_queued(id)).then_some(Answer::Forgotten)
            }
        }
    }

    /// Whether a request is in the queue, even if its client has since moved on.
    pub(crate) fn is_queued(&self, id: RequestId) -> bool {
        match self.outcome(id) {
            Some(outcome) => matches!(outcome, Outcome::Queued(_)),
            None => self.is_closed_to(id) && self.queue.has(id),
        }
    }

    /// Fails if the log uses a feature that this release does not know, or is about to.
    ///
    /// Then it must add nothing to the log. Its checkpoints would lack the fields of that feature.
    pub fn check_writable(&self) -> Result<()> {
        self.required.check_writable()?;
        self.definitions().try_for_each(|definition| definition.check_writable())
    }

    /// The table's definition, and those in its queue.
    pub fn definitions(&self) -> impl Iterator<Item = &Arc<crate::Definition>> {
        let queued = self.queue.about(Topic::Redefines).filter_map(|(_, it)| match &it.action {
            Action::Change(change) => change.definition.as_ref(),
            _ => None,
        });
        queued.chain(&self.table.definition)
    }

    /// Whether every request that it remembers was saved.
    pub fn has_only_saved(&self) -> bool {
        self.clients.values().all(|(_, outcome)| matches!(outcome, Outcome::Saved(_)))
    }

    fn is_closed_to(&self, id: RequestId) -> bool {
        let last = self.clients.get(&id.client).map(|(last, _)| *last);
        id.stamp < self.fence.stamp
            || last.is_some_and(|last| last != id && last.sequence >= id.sequence)
    }

    /// A part's ticket, which is true only if nothing more can go ahead of it.
    pub(crate) fn ticket(&self, txn: TxnId, is_brief: bool) -> Option<Ticket> {
        self.is_queued(txn.request).then_some(())?;
        let (slot, entry) =
            self.queue.attempts_of(txn.request).find(|(_, it)| it.txn() == Some(txn))?;
        let time = self.queue.latest_through(slot, self.time.max(self.table.mark.time));
        let place = self.has_opened_parts().then_some(self.position);
        let since = entry.part.as_ref()?.since;
        let own = is_brief.then_some(Undecided { txn, since });
        if entry.floats() {
            // It keeps its order only with what is no later than the last barrier ahead of it.
            let barrier = self.queue.about_before(Topic::Barrier, slot).next_back();
            let ahead = barrier.map(|(at, _)| self.undecided_through(at, txn, own).0);
            let (ahead, landed) = (ahead.unwrap_or_default(), Some(self.landed()));
            return Some(Ticket { time, since, ahead, landed, ..Ticket::default() });
        }
        let (ahead, vouched) = self.undecided_through(slot, txn, own);
        let untimed = self.queue.count_between(vouched, slot).try_into().unwrap_or(u32::MAX);
        Some(Ticket { time, place, since, ahead, untimed, landed: None })
    }

    /// The undecided parts up to a slot, but for `txn`'s. If that is given as `brief`, the list may begin
    /// with the last that vouches for all before it, whose slot is then given too, and end with `brief`.
    fn undecided_through(
        &self,
        end: Slot,
        txn: TxnId,
        brief: Option<Undecided>,
    ) -> (Vec<Undecided>, Option<Slot>) {
        let parts = self.queue.about_before(Topic::Undecided, end).chain([(end, &self.queue[end])]);
        let parts = parts.rev().filter(|(_, it)| it.undecided().is_some_and(|it| it.txn != txn));
        let (mut parts, mut ahead, mut vouched) = (parts.peekable(), Vec::new(), None);
        while let Some((slot, entry)) = parts.next().filter(|_| vouched.is_none()) {
            ahead.extend(entry.undecided());
            vouched =
                (brief.is_some() && !entry.floats() && parts.peek().is_some()).then_some(slot);
        }
        ahead.reverse();
        ahead.extend(vouched.and(brief));
        (ahead, vouched)
    }

    fn remember(&mut self, id: RequestId, outcome: Outcome) {
        // A client moves on once it has seen a verdict, which may be before this log notes it.
        if self.clients.get(&id.client).is_none_or(|(last, _)| last.sequence <= id.sequence) {
            self.clients.insert(id.client, (id, outcome));
        }
    }

    /// Completes entries for as long as it is known which comes next.
    fn drain(&mut self, commits: &mut impl Extend<Commit>) {
        while let Some(entry) = self.next_to_complete().and_then(|slot| self.queue.take(slot)) {
            self.finish(entry, commits);
        }
    }

    fn next_to_complete(&self) -> Option<Slot> {
        match self.queue.first()? {
            (_, front) if front.floats() => self.next_afloat(),
            (slot, front) => (front.undecided().is_none() && !front.is_open()).then_some(slot),
        }
    }

    pub(crate) fn finish(&mut self, entry: Entry, commits: &mut impl Extend<Commit>) {
        let id = entry.id;
        let outcome = self.complete(entry, commits);
        self.remember(id, outcome);
    }

    fn complete(&mut self, entry: Entry, commits: &mut impl Extend<Commit>) -> Outcome {
        let (time, lake) = match entry.verdict {
            None => (entry.time, 0),
            Some(Verdict { ruling: Ruling::Commit { time, naming, .. }, position, .. }) => {
                if let Some(naming) = naming {
                    (self.table.name, self.table.named_at) = (naming.to.map(Arc::from), time);
                    if let Action::Nothing = entry.action {
                        // A rename takes no version, but its writer's next commit must follow it (R9).
                        return Outcome::Recorded(Mark { time, ..self.table.mark });
                    }
                }
                (time, position)
            }
            Some(Verdict { ruling: Ruling::Refuse(why), .. }) => return Outcome::Refused(why),
            Some(Verdict { ruling: Ruling::Abort | Ruling::Later(_), txn, .. }) => {
                return Outcome::Aborted(txn.attempt);
            }
        };
        match entry.action {
            Action::Change(mut change) => {
                let tables = entry.part.map_or_else(Arc::default, |part| part.tables);
                if let Some((create, rows)) = change.split_create() {
                    let (create, before) = (Arc::new(create), time - Duration::from_micros(1));
                    commits.extend([self.table.commit(
                        entry.id,
                        create,
                        tables.clone(),
                        before,
                        lake,
                    )]);
                    change = Arc::new(rows);
                }
                commits.extend([self.table.commit(entry.id, change, tables, time, lake)]);
                Outcome::Saved(self.table.mark)
            }
            Action::Claim { .. }
            | Action::NamePin(..)
            | Action::Namespace(_)
            | Action::Grants(_) => Outcome::Recorded(self.table.mark),
            _ => Outcome::Saved(self.table.mark),
        }
    }

    /// Bookkeeping is never part of a transaction, so it takes effect without queueing.
    fn apply_bookkeeping(&mut self, action: &Action) {
        self.table.lock = Lock::after(self.table.lock, action, self.position, self.time);
        match action {
            Action::Change(change) if change.operation == Operation::Drop => {
                self.table.has_undoable_drop = self.format != Format::First;
            }
            Action::Change(_) | Action::Nothing => {}
            Action::Require(more) => {
                self.format = Format::Second;
                self.required.extend(more);
            }
            Action::Checkpoint(checkpoint) => self.checkpoints.push(*checkpoint),
            Action::Fence(fence) => self.raise_fence(*fence),
            Action::Swept(swept) => {
                self.swept.oldest = self.swept.oldest.max(swept.oldest);
                self.swept.orphans = self.swept.orphans.max(swept.orphans);
                self.swept.full = self.swept.full.max(swept.full);
                self.table.forget(swept);
            }
            Action::Redate(files) => self.table.redate(files),
            Action::Fill(grace) => self.table.first_grace = *grace,
            Action::Pin(pin) => drop(self.table.pins.insert(pin.id, pin.clone())),
            Action::Unpin(pin) => self.table.release(*pin),
            Action::Claim { name, epoch } => {
                self.table.streams.entry(name.clone()).or_default().epoch = *epoch;
            }
            Action::Subscriber(edit) => self.table.edit_subscriber(edit, self.position),
            Action::Bar(key) => drop(self.table.barred.insert(*key)),
            Action::Reserve(reservation) => self.table.reserved.make(reservation, self.time),
            Action::NamePin(name, pin) => {
                drop(self.catalog.pins.insert(name.clone(), *pin.clone()))
            }
            Action::ForgetPin(name, id) => self.catalog.forget_pin(name, *id),
            Action::Namespace(edit) => self.catalog.edit_namespace(edit),
            Action::Grants(edit) => {
                self.required.reader_features.insert(crate::feature::GRANTS.to_owned());
                self.catalog.grants.apply(edit, self.position, self.time);
            }
            Action::ForgetNames(before) => self.catalog.forget_names(*before),
            Action::Purged(table) => {
                self.catalog.forget_table(*table);
                self.catalog.forget_view(*table);
            }
        }
    }

    fn raise_fence(&mut self, to: Fence) {
        let fence = Fence {
            stamp: self.fence.stamp.max(to.stamp),
            oldest: self.fence.oldest.max(to.oldest),
            checkpoint: self.fence.checkpoint.max(to.checkpoint),
            ..Fence::default()
        };
        (self.fence, self.fenced_at) = (fence, self.time);
        let ahead = FileName { stamp: fence.stamp, origin: 0, number: 0 }..;
        self.table.redated = self.table.redated.range(ahead).map(|(k, v)| (*k, *v)).collect();
        pairs::retain(&mut self.clients, |(id, outcome)| match outcome {
            Outcome::Queued(_) => true,
            Outcome::Recorded(_) => id.stamp >= fence.stamp - OUTCOME_MEMORY,
            _ => id.stamp >= fence.stamp,
        });
    }
}
