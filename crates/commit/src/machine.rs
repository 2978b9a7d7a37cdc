//! The committer's safety, as a state machine with no I/O, no clock and no randomness.
//!
//! A log is a run of *segments* at positions 1, 2, 3 and so on. A committer takes the requests that
//! are waiting, decides a record for each, and *claims* the next position by writing them there with
//! put-if-absent. Any number of committers may race on one log, and be sent the same requests.
//!
//! Whoever runs a [`Machine`] tells it of [`Event`]s and carries out its [`Action`]s. The events may
//! come in any order and after any delay. That changes only how soon the requests are answered.
//!
//! # Invariants
//!
//! Cleanup *trims* a log: it publishes a *floor*, which is a position with a checkpoint of the state
//! there, and only then deletes the segments up to it. It never trims the last segment. Floors are
//! numbered objects that only rise, so "the floor" is the last of them.
//!
//! The machine has two views of the log. The *tip* is the furthest that it has read or written, and
//! may be false. The *confirmed head* is known to be part of the one true log, which consists of the
//! first segment ever written at each position.
//!
//! 1. **A segment is built on the tip, and names it as its parent.** Each of its records is decided
//!    by [`admit`] against the state that all earlier records give.
//! 2. **A request is admitted once.** That state remembers what became of each request, and `admit`
//!    gives no second record to one that it remembers, or that is too old to be remembered.
//! 3. **Answers come from the confirmed head alone,** by [`State::answer`], and never from the result
//!    of a put. It makes no difference which committer wrote the record.
//! 4. **A tip is confirmed by a read of the floor that began after the tip was seen,** if that floor
//!    is below it. A position above the floor has never been emptied, so its segment is true. So is
//!    its parent: a false segment lies at a trimmed position, the position after that was filled
//!    before the trim, and so whatever is built on a false segment is false too. Readers confirm
//!    their heads in this same way, and the machine adopts those of its own process.
//! 5. **Or by a hold.** A segment may ask to *hold* the next position. If another process takes that
//!    position, cleanup leaves it filled until the holder has written again ([`State::kept`]). So if
//!    the holder's segment is confirmed, and its first claim of the next position succeeds, it is
//!    the first to have written there. This needs each process to have one machine for each log.
//!
//! A store that loses a segment empties a position with no floor to show it. The machine's owner
//! guards against that: it reports no claim as won, and no floor read as ended well, until the tip's
//! [unchecked](Head::unchecked) segments have been set against the receipts.
//!
//! # Why a commit is neither lost nor doubled
//!
//! **The process is paused** between building a segment and writing it. If another committer has
//! taken the position meanwhile, the put fails, and this one reads on and decides again (1).
//!
//! **A reply is lost,** the store's or a committer's, so the put may have landed or may yet land. The
//! request is simply tried again, here or by any other committer. A second try at the same position
//! races the first, and only one of them fills it. A try at a later position is built on whichever
//! did, and if that has the request it gets no second record (2), only its first answer (3).
//!
//! **The log is trimmed** during such a pause, so that the put finds the position empty again, and
//! succeeds. The floor read then shows the position to be trimmed, so nothing is answered from that
//! segment, by this committer or by any other that comes across it (4). The machine drops its tip
//! and starts again from the floor's checkpoint, which has the state of 2. There the request is
//! admitted if it never got in, and gets its first answer if it did. If it is too old to be
//! remembered, the answer is [`Answer::Forgotten`], and its writer searches the table's history.
//! A holder skips the floor read, but cannot meet this case: its position is still filled (5).
//!
//! # Enclosed files
//!
//! A request may enclose its data files. The segment that accepts it carries them, unless the machine
//! has been told of a pack that holds them and that no fence has passed (R17). So they are in the
//! bucket no later than their record, and copies of one request may differ in where they put them.
//!
//! # Transactions
//!
//! A transaction writes a *part* in each of its tables, and then gets one *verdict* in the lake log.
//! A part, and whatever follows it in its table, has no answer until that verdict is known. Verdicts
//! never change, so the machine uses one as soon as it is told, and *notes* it in its next segment.
//! An *open* part lets other writes go ahead of it. Its ticket is the one answer that rests on more than
//! the confirmed head: the machine *promises* that nothing more will pass. [`Openings`] has the argument.
//! A *floating* part gets its place from the lake log, which may also say that its verdict will come later.
//! That is as true for good as a verdict is, and is used and noted in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_format::{
    Admission, Answer, Catalog, Change, Commit, Entry, Error, FileName, Landed, Lane, Openings,
    Position, Question, Record, Request, Segment, State, TableId, Time, TxnId, Undecided, Verdict,
    Write, admit,
};
use ledgerline_log::{Floors, Head};

use crate::load::{Load, MOST_CARRIED_BYTES};
use crate::verdicts::Verdicts;

/// Stands for a waiting request. Two copies of one request have different numbers.
pub type Number = u64;

/// Something that has happened, or that the committer's tactics have chosen to do.
#[derive(Debug)]
pub enum Event {
    /// A request has come.
    Submitted(Number, Arc<Request>),
    /// Nobody waits for this request any longer. A copy that was sent may still be saved.
    Abandoned(Number),
    /// This pack is in the bucket. It holds the files of these requests, from these offsets on.
    Packed(FileName, Vec<(Number, u64)>),
    /// These verdicts were found in the lake log's confirmed head.
    Decided(Vec<Verdict>),
    /// A reader in this process has confirmed this head.
    Shared(Arc<Head>),
    /// A reader in this process has seen these floors.
    SawFloors(Floors),

    /// Read the log to its end. Ignored while a read or a claim is under way.
    Read,
    /// Claim the next position, if there is anything to write. Ignored likewise.
    Claim(Plan),
    /// Read the floor, to find out whether the tip is true.
    Confirm,

    /// [`Action::Read`] has ended. None if it failed or was given up.
    WasRead(Option<Box<Head>>),
    /// [`Action::Put`] found the position empty, or holding this very segment.
    Won,
    /// [`Action::Put`] lost the race to this other segment. None if that could not be decoded.
    Lost(Option<Segment>),
    /// [`Action::Put`] failed. It may have landed, and may still land.
    PutFailed,
    /// [`Action::ReadFloors`] for this segment has ended. None if it failed.
    FloorsRead(u64, Option<Floors>),
}

/// Something for the machine's owner to do.
#[derive(Debug)]
pub enum Action {
    /// Read on from this head to the end of the log. Ends in [`Event::WasRead`].
    Read(Start),
    /// Put this segment if its position is empty. It has records for these requests. Ends in
    /// [`Event::Won`], [`Event::Lost`] or [`Event::PutFailed`].
    Put(Segment, Vec<Number>),
    /// Read the floors that follow these, for the segment with this id. Ends in [`Event::FloorsRead`].
    ReadFloors(u64, Floors),
    /// Give this request its answer. The machine has then forgotten it.
    Answer(Number, Answer),
    /// This head is confirmed, and others may use it.
    Publish(Arc<Head>),
    /// This request can be decided only once the sets of rows and keys in these changes are fetched.
    Fetch(Number, Vec<Arc<Change>>),
    /// This request can be decided only once this part has a verdict.
    Blocked(Number, Undecided),
    /// The tip turned out to be under the floor. If it is this committer's own, and may be deleted,
    /// this is its position.
    Trimmed(Option<Position>),
    /// This process must not write to the log, since the table needs a later release.
    Fail(Error),
}

/// Where a read of the log begins.
#[derive(Debug)]
pub enum Start {
    /// After this head.
    After(Box<Head>),
    /// At a checkpoint that is no lower than these floors.
    Above(Floors),
}

/// What the tactics choose about a segment. Given a new id, no choice can break an invariant.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The segment's id, which must be new.
    pub id: u64,
    /// The time now.
    pub time: Time,
    /// See [`Segment::latest`].
    pub latest: Option<Time>,
    /// The requests to consider, in order.
    pub requests: Vec<Number>,
    /// See [`Segment::run`].
    pub run: Position,
    /// Whether to hold the next position.
    pub holds: bool,
    /// Whether to write it even if no request gets a record.
    pub even_if_empty: bool,
    /// Whether the log was copied from another lake, which may have decided its waiting proposals
    /// either way. The first segment that this machine adds then aborts them.
    pub is_copy: bool,
    /// What it says to other writers.
    pub notice: Notice,
}

/// What a segment tells other writers on behalf of a route: see the `inbox` crate. The committer
/// only carries it.
#[derive(Clone, Debug, Default)]
pub struct Notice {
    /// See [`Segment::polled_lanes`].
    pub polled_lanes: Lane,
    /// See [`Segment::cursors`].
    pub cursors: Vec<(Lane, u64)>,
}

/// The one read or claim that may be under way.
#[derive(Clone, Debug)]
enum InFlight {
    Reading,
    Claiming {
        /// The tip, should the claim succeed.
        next: Box<Head>,
        /// The id of the claimed segment's parent, if this is the first claim of a held position.
        held_by: Option<u64>,
    },
}

/// One committer's knowledge of one log, and the requests that wait for it.
#[derive(Debug, Default)]
pub struct Machine {
    /// The random id by which the log keeps track of holds. No other machine of this log has it now.
    process: u64,
    /// None until the log is opened.
    tip: Option<Head>,
    confirmed: Option<Arc<Head>>,
    /// The former tips whose floor reads are under way, by the ids of their segments.
    confirming: BTreeMap<u64, Head>,
    in_flight: Option<InFlight>,
    /// The id of the last segment that it won.
    won: Option<u64>,
    /// The same, if that segment holds the next position and no claim of it has been made.
    hold: Option<u64>,
    requests: BTreeMap<Number, Arc<Request>>,
    /// Those whose files are in a pack, with where they begin.
    packed: BTreeMap<Number, (FileName, u64)>,
    /// The verdicts that it knows, for parts that the log has as undecided.
    verdicts: Verdicts,
    /// The confirmed head's state, as it will be once it has noted them.
    noted: Option<State>,
    openings: Openings,
    /// Whether the claim under way lets a write pass an open part, whose ticket must wait for it.
    is_passing: bool,
    /// Whether some request may have an answer that has not been looked for.
    has_news: bool,
    actions: VecDeque<Action>,
}

impl Machine {
    /// A machine that knows nothing of its log, in the process with this random id.
    pub fn new(process: u64) -> Self {
        Self { process, ..Self::default() }
    }

    /// Takes in an event. Call [`Self::poll`] afterwards, or after a batch of them.
    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Submitted(number, request) => self.submit(number, request),
            Event::Abandoned(number) => {
                self.requests.remove(&number);
                self.packed.remove(&number);
            }
            Event::Packed(pack, offsets) => {
                let waiting = offsets.into_iter().filter(|(it, _)| self.requests.contains_key(it));
                self.packed.extend(waiting.map(|(number, offset)| (number, (pack, offset))));
            }
            Event::Decided(verdicts) => self.learn(verdicts),
            Event::Shared(head) => self.adopt(head),
            Event::SawFloors(floors) => self.note_floors(floors),
            Event::Read => self.read(),
            Event::Claim(plan) => self.claim(plan),
            Event::Confirm => self.confirm(),
            Event::WasRead(head) => self.was_read(head),
            Event::Won => self.win(),
            Event::Lost(winner) => self.lose(winner),
            Event::PutFailed => drop(self.take_in_flight()),
            Event::FloorsRead(segment, floors) => self.floors_read(segment, floors),
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        if std::mem::take(&mut self.has_news) {
            self.answer();
            self.confirm_if_useful();
            self.forget_verdicts();
        }
        self.actions.pop_front()
    }

    /// The furthest that it has read or written. Nothing may be answered from this.
    pub fn tip(&self) -> Option<&Head> {
        self.tip.as_ref()
    }

    /// The furthest that is known to be true.
    pub fn confirmed(&self) -> Option<&Head> {
        self.confirmed.as_deref()
    }

    /// The tip, or former tip, that ends with this segment and waits for its floor read.
    pub fn confirming(&self, segment: u64) -> Option<&Head> {
        self.confirming.get(&segment)
    }

    /// Whether a read or a claim is under way.
    pub fn is_moving(&self) -> bool {
        self.in_flight.is_some()
    }

    /// The state of the confirmed head, with all the verdicts that it knows.
    pub fn noted(&self) -> Option<&State> {
        self.noted.as_ref()
    }

    /// The tip's parts whose verdicts it does not know.
    pub fn undecided(&self) -> impl Iterator<Item = &Entry> {
        let queue = self.tip.iter().flat_map(|tip| tip.state.queue.undecided());
        queue.filter(|entry| self.verdicts.on(entry).is_none_or(|it| !it.is_final()))
    }

    /// Whether it knows verdicts that the tip has yet to note.
    pub fn has_notes(&self) -> bool {
        self.tip.as_ref().is_some_and(|tip| self.verdicts.notes_for(&tip.state).next().is_some())
    }

    /// Whether an answer waits for a segment that closes a part of the tip (R21).
    pub fn must_close(&self) -> bool {
        let Some(Head { state, .. }) = self.tip() else { return false };
        let has_no_place = |entry: &Entry| {
            let verdict = self.verdicts.on(entry);
            verdict.is_some_and(|it| entry.place_by(it).is_none_or(|at| at > state.position))
        };
        state.open_parts().any(has_no_place)
            || self.closings(state).any(|txn| !self.openings.may_promise(state, txn))
    }

    /// Whether its last claim lets a write pass an open part, whose transaction may have to wait for it.
    pub fn is_passing(&self) -> bool {
        self.is_passing
    }

    /// The open parts of `state` whose tickets are waited for.
    fn closings(&self, state: &State) -> impl Iterator<Item = TxnId> {
        let requests = state.open_parts().next().into_iter().flat_map(|_| self.requests.values());
        requests.filter_map(|request| closing(request)).filter(|txn| state.has_open(*txn))
    }

    // Requests and their answers (invariant 3).

    fn submit(&mut self, number: Number, request: Arc<Request>) {
        if let Request::Outcome(_, verdict) = &*request {
            self.learn(verdict.clone());
        }
        // Looking for answers takes a pass over all requests. A write nearly never has one when it
        // comes, so it can wait for the pass that follows every read or claim.
        self.has_news |= !self.is_moving() || !matches!(*request, Request::Write(_));
        self.requests.insert(number, request);
    }

    fn answer(&mut self) {
        let Some(state) = &self.noted else { return };
        self.requests.retain(|number, request| {
            let mut promise =
                || self.openings.promise(state, closing(request)?, request.is_brief());
            let answer = state.answer(request).or_else(|| promise().map(Answer::Placed));
            let Some(answer) = answer else { return true };
            self.actions.push_back(Action::Answer(*number, answer));
            self.packed.remove(number);
            false
        });
    }

    // Reading.

    fn read(&mut self) {
        if self.is_moving() {
            return;
        }
        let start = match self.tip.take_if(|tip| is_trimmed(tip)) {
            Some(trimmed) => Start::Above(trimmed.floors),
            None => match self.tip.clone() {
                Some(tip) => Start::After(Box::new(tip)),
                None => Start::Above(Floors::default()),
            },
        };
        self.start_read(start);
    }

    fn start_read(&mut self, start: Start) {
        self.in_flight = Some(InFlight::Reading);
        self.actions.push_back(Action::Read(start));
    }

    fn was_read(&mut self, head: Option<Box<Head>>) {
        if let (Some(InFlight::Reading), Some(head)) = (self.take_in_flight(), head) {
            self.tip = Some(*head);
        }
    }

    fn take_in_flight(&mut self) -> Option<InFlight> {
        self.has_news = true;
        self.in_flight.take()
    }

    // Claiming (invariants 1 and 2).

    fn claim(&mut self, plan: Plan) {
        let Some(tip) = self.tip.as_ref().filter(|_| !self.is_moving()) else { return };
        if let Err(error) = tip.state.check_writable() {
            return self.actions.push_back(Action::Fail(error));
        }
        let open = self.openings.stay_open(&tip.state, &self.closings(&tip.state).collect());
        let requests = plan.requests.iter().filter_map(|it| self.requests.get(it).map(Arc::as_ref));
        let mut next =
            NextSegment::on(tip, &plan, self.process, open, tip.state.landings(requests));
        // The lake log drops old verdicts as its segments' times pass, and a request about one of those
        // is then answered "forgotten". So a segment that drops any is worth writing, even if empty.
        let has_forgotten = next.head.state.catalog.horizon() > tip.state.catalog.horizon();
        for verdict in self.verdicts.notes_for(&tip.state) {
            next.push(Record::Note(verdict.clone()));
        }
        let notes = next.segment.records.len();
        let has_landings = !next.segment.landed.is_empty();
        if has_landings && let Some(requirement) = next.head.state.requirement_for_landings() {
            next.push(requirement);
        }
        if plan.is_copy && self.won.is_none() {
            next.push_verdicts(Catalog::abort_waiting);
        }
        next.push_verdicts(Catalog::in_turn);
        let admitted = self.admit_into(&mut next, &plan.requests);
        // This also searches for transactions that wait in a cycle, which is worth doing only once.
        next.push_verdicts(Catalog::due);

        let Some(tip) = &self.tip else { return };
        let (segment, head) = next.finish(tip);
        if plan.even_if_empty || has_forgotten || has_landings || segment.records.len() > notes {
            // A hold is good for one claim only. If that one seems to fail it may still have landed,
            // and cleanup does not keep a position that the holder itself filled. So a second claim
            // could find the position trimmed and empty, win it, and be believed.
            let held_by = self.hold.take().filter(|hold| *hold == segment.parent);
            self.is_passing = self.openings.claiming(&tip.state, &segment);
            self.in_flight = Some(InFlight::Claiming { next: Box::new(head), held_by });
            self.actions.push_back(Action::Put(segment, admitted));
        }
    }

    /// Gives a record to each of these requests that can have one, and returns those.
    fn admit_into(&mut self, next: &mut NextSegment, numbers: &[Number]) -> Vec<Number> {
        let (mut admitted, mut load) = (Vec::new(), Load::default());
        // Readers that overlap would keep a lone write waiting, so those that began later wait with it.
        let stamp_if =
            |number: &Number, is: fn(&Write) -> bool| match &**self.requests.get(number)? {
                Request::Write(write) if is(write) => Some(write.id.stamp),
                _ => None,
            };
        let oldest = numbers.iter().filter_map(|it| stamp_if(it, Write::awaits_readers)).min();
        let is_later_reader =
            |it: &Number| oldest.is_some() && oldest < stamp_if(it, Write::only_reads);
        let (later_readers, others): (Vec<_>, Vec<_>) =
            numbers.iter().copied().partition(is_later_reader);
        let mut awaited = None;
        for number in others.into_iter().chain(later_readers) {
            let Some(request) = self.requests.get(&number) else { continue };
            let state = &next.head.state;
            let packed = self.packed.get(&number).filter(|(pack, _)| state.may_name_pack(*pack));
            let has_files = request.change().is_some_and(|it| it.enclosed().next().is_some());
            let has_room =
                !has_files || packed.is_some() || next.carried_bytes < MOST_CARRIED_BYTES;
            let admission = match admit(state, &next.head.tail, request) {
                Admission::Append(_) if awaited.is_some() && is_later_reader(&number) => {
                    Admission::Blocked(awaited)
                }
                admission => admission,
            };
            match admission {
                Admission::Append(mut record) if has_room && load.take(&record) => {
                    admitted.push(number);
                    next.place_files(&mut record, packed.copied());
                    if let Some(requirement) = next.head.state.requirement_for(&record) {
                        next.push(requirement);
                    }
                    next.push(record);
                    next.push_verdicts(Catalog::in_turn);
                }
                Admission::Append(_) | Admission::Logged | Admission::Blocked(None) => {}
                Admission::Blocked(Some(part)) => {
                    awaited = stamp_if(&number, Write::awaits_readers).map(|_| part).or(awaited);
                    self.actions.push_back(Action::Blocked(number, part));
                }
                Admission::Fetch(changes) => self.actions.push_back(Action::Fetch(number, changes)),
            }
        }
        admitted
    }

    fn win(&mut self) {
        let Some(InFlight::Claiming { mut next, held_by }) = self.take_in_flight() else { return };
        next.drop_old_commits();
        next.unchecked.clear();
        if let Some(parent) = &self.tip {
            next.floors = next.floors.or_later(parent.floors);
        }
        self.won = Some(next.state.segment);
        self.openings.won(&next.state);
        self.hold = self.won.filter(|_| next.state.holder == Some(self.process));
        self.tip = Some(Head::clone(&next));

        let confirmed = self.confirmed.as_ref().map(|head| head.state.segment);
        if held_by.is_some() && held_by == confirmed {
            self.accept(*next);
        } else {
            // The next claim need not wait for this: by invariant 3, no harm comes of a false tip.
            self.confirm();
        }
    }

    fn lose(&mut self, winner: Option<Segment>) {
        let (Some(InFlight::Claiming { .. }), Some(mut head)) =
            (self.take_in_flight(), self.tip.clone())
        else {
            return;
        };
        // A winner with another parent shows that the tip is false. The read will find that out.
        if let Some(winner) = winner.filter(|winner| head.state.precedes(winner)) {
            head.apply(&winner);
        }
        self.start_read(Start::After(Box::new(head)));
    }

    // Confirming (invariants 4 and 5).

    fn confirm(&mut self) {
        let Some(tip) = self.tip_to_confirm().cloned() else { return };
        self.actions.push_back(Action::ReadFloors(tip.state.segment, tip.floors));
        self.confirming.insert(tip.state.segment, tip);
    }

    /// A tip that another committer wrote is worth a floor read only if it would answer something.
    fn confirm_if_useful(&mut self) {
        let Some(tip) = self.tip_to_confirm() else { return };
        if self.confirmed().is_some_and(|confirmed| confirmed.state.segment == tip.state.segment) {
            return;
        }
        let state = self.verdicts.applied_to(&tip.state);
        if self.requests.values().any(|request| state.answer(request).is_some())
            || self.closings(&state).any(|txn| self.openings.may_promise(&state, txn))
        {
            self.confirm();
        }
    }

    /// The tip, unless its floor read is under way or it is known to be trimmed.
    fn tip_to_confirm(&self) -> Option<&Head> {
        self.tip()
            .filter(|tip| !is_trimmed(tip) && !self.confirming.contains_key(&tip.state.segment))
    }

    fn floors_read(&mut self, segment: u64, floors: Option<Floors>) {
        self.has_news = true;
        let (Some(mut head), Some(floors)) = (self.confirming.remove(&segment), floors) else {
            return;
        };
        head.floors = floors;
        head.unchecked.clear();
        self.note_floors(floors);
        if !is_trimmed(&head) {
            return self.accept(head);
        }
        // Deleting its own stray segment is only tidiness, and must not empty a kept position.
        let position = head.state.position;
        let is_stray = self.won == Some(segment) && !head.state.keeps(position);
        self.actions.push_back(Action::Trimmed(is_stray.then_some(position)));
    }

    fn note_floors(&mut self, floors: Floors) {
        if let Some(tip) = &mut self.tip {
            tip.floors = floors.or_later(tip.floors);
        }
    }

    fn accept(&mut self, head: Head) {
        let head = Arc::new(head);
        self.actions.push_back(Action::Publish(head.clone()));
        self.raise_confirmed(head);
    }

    fn adopt(&mut self, head: Arc<Head>) {
        if !self.is_moving() && self.tip().is_none_or(|tip| is_ahead(&head, tip)) {
            self.tip = Some(Head::clone(&head));
        }
        self.raise_confirmed(head);
    }

    fn raise_confirmed(&mut self, head: Arc<Head>) {
        if self.confirmed().is_none_or(|confirmed| is_ahead(&head, confirmed)) {
            self.noted = Some(self.verdicts.applied_to(&head.state));
            (self.confirmed, self.has_news) = (Some(head), true);
        }
    }

    // Verdicts.

    fn learn(&mut self, verdicts: impl IntoIterator<Item = Verdict>) {
        for verdict in verdicts {
            self.noted.iter_mut().for_each(|state| state.note(&verdict, &mut Vec::<Commit>::new()));
            self.verdicts.learn(verdict);
        }
        self.has_news = true;
    }

    /// Keeps only the verdicts that a head or a request has a use for. Any can be looked up again.
    fn forget_verdicts(&mut self) {
        let heads = self.tip.iter().chain(self.confirmed.as_deref());
        let queued = heads.flat_map(|head| head.state.undecided()).map(|part| part.txn);
        let asked = self.requests.values().filter_map(|request| match **request {
            Request::Outcome(txn, _) => Some(txn),
            _ => None,
        });
        self.verdicts.thin(queued.chain(asked));
    }
}

/// A segment being built, and the head that it would make.
struct NextSegment {
    segment: Segment,
    head: Head,
    carried: Vec<Bytes>,
    carried_bytes: u64,
}

impl NextSegment {
    fn on(
        tip: &Head,
        plan: &Plan,
        process: u64,
        open: u32,
        landed: Vec<(TableId, Landed)>,
    ) -> Self {
        let segment = Segment {
            position: tip.state.position + 1,
            id: plan.id,
            parent: tip.state.segment,
            time: plan.time.max(tip.state.time),
            latest: plan.latest,
            stored: Time::default(),
            by: process,
            holds: plan.holds,
            run: plan.run,
            checked: tip.trail().checked().at.position,
            checkpoint: tip.state.checkpoints.newest(),
            floors: tip.floors.count,
            polled_lanes: plan.notice.polled_lanes,
            cursors: plan.notice.cursors.clone(),
            open,
            landed,
            records: Vec::new(),
            object: None,
            is_first_format: false,
        };
        let mut head = tip.clone();
        head.state.apply(&segment, &mut head.tail);
        Self { segment, head, carried: Vec::new(), carried_bytes: 0 }
    }

    /// Puts a record's enclosed files at this offset of a pack, or else after those that it carries.
    fn place_files(&mut self, record: &mut Record, packed: Option<(FileName, u64)>) {
        let position = self.segment.position;
        if let Some((pack, offset)) = packed {
            record.place_files(position, Some(pack), offset);
            return;
        }
        for content in record.place_files(position, None, self.carried_bytes) {
            self.carried_bytes += content.len() as u64;
            self.carried.push(content);
        }
    }

    /// Only a finished frame tells where its files lie, so a segment that carries any is replayed.
    fn finish(self, tip: &Head) -> (Segment, Head) {
        let Self { mut segment, mut head, carried, .. } = self;
        if !carried.is_empty() {
            head = tip.clone();
            segment.carry(&carried);
            head.state.apply(&segment, &mut head.tail);
        }
        (segment, head)
    }

    fn push(&mut self, record: Record) {
        self.head.state.record(&record, &mut self.head.tail);
        self.segment.records.push(record);
    }

    /// In the lake log: adds the verdicts that the records so far make possible.
    fn push_verdicts(&mut self, next: fn(&Catalog, Position, Time) -> Option<Record>) {
        let (position, time) = (self.segment.position, self.segment.time);
        while let Some(verdict) = next(&self.head.state.catalog, position, time) {
            self.push(verdict);
        }
    }
}

/// The part that must be closed before this request is answered, should it be open.
fn closing(request: &Request) -> Option<TxnId> {
    if let Question::Place(txn) = request.question() { Some(txn) } else { None }
}

fn is_ahead(head: &Head, of: &Head) -> bool {
    head.state.position > of.state.position
}

/// Whether cleanup may have emptied this head's position, so that what lies there proves nothing.
pub(crate) fn is_trimmed(head: &Head) -> bool {
    head.floors.cover(head.state.position)
}
