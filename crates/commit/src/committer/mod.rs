//! A committer: the [`Machine`], the [`Tactics`] that prompt it, and the I/O that it asks for.
//!
//! Nothing here decides what a segment says or what a request is answered. It has one duty to safety:
//! each action is carried out as given, and reported as it ended.

mod claim;
mod copies;
mod locks;
mod new_keys;
mod packer;
mod passages;
mod rate;
mod receipts;
mod tactics;
mod throttle;
mod upkeep;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryFutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::Claim;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Answer, DataFile, Error, FileName, KeySet, LogId, PACK_LEAD, Request, Result, Segment, State,
    Verdict, codec,
};
use ledgerline_log::{Floors, Head, Log};
use tokio::time::timeout;

use self::claim::{Tip, claim, recheck_meanwhile};
pub(crate) use self::copies::Output;
use self::locks::Locks;
use self::new_keys::NewKeys;
pub use self::new_keys::ReadKeys;
use self::packer::Packer;
use self::passages::Passages;
use self::receipts::Receipts;
use self::tactics::Move;
pub use self::tactics::{Orders, Stance, Tactics, write_time};
use self::throttle::Throttles;
use self::upkeep::Upkeep;
use self::watchdog::Watchdog;
pub(crate) use self::watchdog::patience_with_calls;
use crate::machine::{Action, Event, Machine, Notice, Number, Plan, Start};
use crate::{Delivery, Waiter, Worker, Writer};

/// More waiting requests than this are turned away.
const MOST_WAITERS: usize = 16_384;
/// On average a step looks at no more waiters than this, to see whether they have left.
const LOOKS_A_STEP: usize = 64;

/// Commits to one log, for whoever hands it requests.
pub struct Committer {
    writer: Writer,
    log: Arc<Log>,
    machine: Machine,
    tactics: Tactics,
    watchdog: Watchdog,
    passages: Passages,
    locks: Locks,
    throttles: Throttles,
    upkeep: Upkeep,
    packer: Packer,
    new_keys: NewKeys,
    waiters: BTreeMap<Number, Arc<Waiter>>,
    next_number: Number,
    /// The steps since it last looked for waiters that have left.
    steps: usize,
    /// The requests that wait for their sets of rows or keys to be fetched, or for their pack.
    unready: BTreeSet<Number>,
    /// Gives up the read that is under way.
    reading: Option<AbortHandle>,
    receipts: Arc<Receipts>,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

/// The end of some I/O.
enum Done {
    /// None if it was given up.
    Read(Option<Result<Box<Head>>>),
    Put(Box<Segment>, Result<Claim>),
    Floors(u64, Result<Floors>),
    Fetch(Number, Result<()>),
    Keys(u32, Vec<DataFile>, Option<Vec<KeySet>>),
    Pack(FileName, Vec<(Number, u64)>, Result<()>),
    Lookup(Result<Vec<Verdict>>),
    Abort(Option<Verdict>),
    Passage(bool, Option<Vec<Verdict>>),
}

/// What a committer's owner may want to act on.
#[derive(Debug)]
pub enum Setback {
    /// It lost a position.
    Lost {
        /// The segment that is there, if it can be decoded.
        winner: Option<Box<Segment>>,
        /// False if it had claimed on an old tip, so that losing is no sign of contention.
        was_race: bool,
    },
    /// The bucket failed it.
    Failed(Error),
}

impl Committer {
    /// A committer apart from the writer's own workers. The log takes it for another process.
    pub fn new(writer: &Writer, log: LogId) -> Self {
        Self::with_id(writer, log, writer.objects().env().random())
    }

    pub(crate) fn with_id(writer: &Writer, log: LogId, process: u64) -> Self {
        Self {
            writer: writer.clone(),
            log: writer.logs().log(log),
            machine: Machine::new(process),
            tactics: Tactics::new(writer.objects().clone(), writer.options().is_server),
            watchdog: Watchdog::new(writer),
            passages: Passages::default(),
            locks: Locks::default(),
            throttles: Throttles::default(),
            upkeep: Upkeep::default(),
            packer: Packer::new(writer.options().pack_bytes),
            new_keys: NewKeys::default(),
            waiters: BTreeMap::new(),
            next_number: 0,
            steps: 0,
            unready: BTreeSet::new(),
            reading: None,
            receipts: Receipts::new(writer.logs().log(log)),
            work: FuturesUnordered::new(),
        }
    }

    /// What it knows of the log.
    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// What it knows of its rivals.
    pub fn tactics(&self) -> &Tactics {
        &self.tactics
    }

    /// The same, to give it advice.
    pub fn tactics_mut(&mut self) -> &mut Tactics {
        &mut self.tactics
    }

    /// How many requests it has yet to answer, or to find abandoned.
    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    /// Whether it wrote the last segment that it knows of.
    pub fn wrote_tip(&self) -> bool {
        self.tactics.wrote_tip(&self.machine)
    }

    /// The first half of a step: takes in what this process's readers have seen, and gives answers.
    pub fn answer(&mut self) {
        self.steps += 1;
        if self.steps * LOOKS_A_STEP >= self.waiters.len() {
            self.forget_abandoned();
        }
        let floors = self.log.known_floors();
        if let Some(head) = self.log.cached().filter(|head| !floors.cover(head.state.position)) {
            let before = self.machine.tip().map(|tip| tip.state.segment);
            self.machine.handle(Event::Shared(head));
            if let Some(tip) = self.machine.tip().filter(|tip| Some(tip.state.segment) != before) {
                self.tactics.saw(&tip.state, self.log.staleness());
            }
        }
        self.tell(Event::SawFloors(floors));
    }

    fn forget_abandoned(&mut self) {
        self.steps = 0;
        self.waiters.retain(|number, waiter| {
            let is_wanted = waiter.is_wanted();
            if !is_wanted {
                self.machine.handle(Event::Abandoned(*number));
                self.packer.remove(*number);
            }
            is_wanted
        });
    }

    /// The second half: reads, claims or waits. `notice` is asked what a segment on top of a given
    /// state should tell other writers. Returns whether it began a claim.
    pub fn advance(&mut self, orders: Orders, notice: impl FnOnce(&State) -> Notice) -> bool {
        self.tactics.obey(orders, !self.waiters.is_empty(), self.writer.is_closing());
        self.ask_for_passage(orders.stance);
        self.watch_parts(orders.is_hub);
        let lock = self.machine.tip().and_then(|tip| tip.state.table.lock);
        if self.locks.watch(lock, || self.writer.objects().now()) {
            self.tactics.try_again();
        }
        let reserved = self.machine.tip().map(|tip| &tip.state.table.reserved);
        if reserved.is_some_and(|it| self.throttles.watch(it, || self.writer.objects().now())) {
            self.tactics.try_again();
        }
        let next_move = self.tactics.next_move(&self.machine, &self.log);
        if orders.stance != Stance::Standby {
            self.write_packs(matches!(next_move, Move::Claim));
        }
        match next_move {
            Move::Wait => {}
            Move::StopReading => self.reading.iter().for_each(AbortHandle::abort),
            Move::Read => self.tell(Event::Read),
            Move::Claim => {
                self.claim(notice);
                return self.machine.is_moving();
            }
        }
        false
    }

    /// Waits for the end of some I/O, and takes it in. Safe to cancel.
    pub async fn next(&mut self) -> Option<Setback> {
        let Some(done) = self.work.next().await else { return std::future::pending().await };
        self.finish(done).unwrap_or_else(|error| {
            self.fail(&error);
            Some(Setback::Failed(error))
        })
    }

    /// Takes note of an error. Requests outlast an outage, and leave when their own time is up. Any
    /// other error is their answer.
    pub fn fail(&mut self, error: &Error) {
        tracing::warn!(log = ?self.log.id(), %error, "the committer cannot go on");
        self.tactics.failed();
        if !matches!(error, Error::Unavailable(_)) {
            self.waiters.values().for_each(|waiter| waiter.finish(Err(error.clone())));
        }
    }

    fn claim(&mut self, notice: impl FnOnce(&State) -> Notice) {
        if self.steps > 0 {
            self.forget_abandoned();
        }
        self.read_new_keys();
        let Some(tip) = self.machine.tip() else { return };
        let (objects, notice) = (self.writer.objects(), notice(&tip.state));
        let may_float = tip.state.lets_writes_pass();
        let ready = crate::worker::in_order::ready(self.waiters.iter(), may_float, |it| {
            !self.unready.contains(it) && !self.new_keys.holds(**it)
        });
        let order = self.tactics.order(ready.map(|(number, waiter)| (*number, waiter.part())));
        let (time, latest) = objects.now_and_latest(self.log.id());
        let request = |it| Some(&*self.waiters.get(&it)?.request);
        let requests = self.throttles.choose(self.locks.choose(order, request), request);
        self.tell(Event::Claim(Plan {
            id: objects.env().random(),
            time,
            latest,
            requests,
            run: self.receipts.run_after(tip),
            holds: self.tactics.wants_to_hold(&tip.state),
            even_if_empty: !notice.cursors.is_empty() || self.tactics.must_write(&self.machine),
            is_copy: objects.known_round().is_some(),
            notice,
        }));
        if !self.machine.is_moving() {
            self.tactics.had_nothing_to_write();
        }
    }

    /// Gives guarded writes the keys of the new rows ahead of them, or holds them back and reads those.
    fn read_new_keys(&mut self) {
        let (Some(read), LogId::Table(table), Some(tip)) =
            (self.writer.options().read_keys, self.log.id(), self.machine.tip())
        else {
            return;
        };
        let Some(definition) = tip.state.table.definition.clone() else { return };
        let chores = self.new_keys.plan(tip, self.waiters.iter().map(|(n, it)| (*n, &*it.request)));
        for (number, request) in chores.informed {
            self.machine.handle(Event::Submitted(number, request));
        }
        // Those that are still in memory must not wait for the bucket.
        let (enclosed, stored): (Vec<_>, _) =
            chores.to_read.into_iter().partition(|file| file.enclosed().is_some());
        for files in [enclosed, stored].into_iter().filter(|it| !it.is_empty()) {
            let (objects, revision) = (self.writer.objects().clone(), definition.revision);
            let keys = timeout(
                new_keys::PATIENCE,
                read(objects, table, definition.clone(), files.clone()),
            );
            self.start(
                async move { Done::Keys(revision, files, keys.await.ok().and_then(Result::ok)) },
            );
        }
    }

    /// Gives the machine an event, and does what it then asks.
    fn tell(&mut self, event: Event) {
        self.machine.handle(event);
        while let Some(action) = self.machine.poll() {
            self.carry_out(action);
        }
    }

    fn carry_out(&mut self, action: Action) {
        let (writer, log) = (self.writer.clone(), self.log.clone());
        match action {
            Action::Read(start) => {
                let staleness = self.tactics.staleness();
                let (read, handle) = abortable(async move {
                    let head = match start {
                        Start::After(head) => log.read_on(*head, staleness).await,
                        Start::Above(floors) => log.open(floors).await,
                    };
                    head.map(Box::new)
                });
                self.reading = Some(handle);
                self.start(async move { Done::Read(read.await.ok()) });
            }
            Action::Put(segment, requests) => self.put(segment, &requests),
            Action::ReadFloors(segment, known) => {
                let hedging = self.tactics.confirming(segment);
                let unchecked =
                    self.machine.confirming(segment).filter(|it| !it.unchecked.is_empty());
                let trail = unchecked.map(Head::trail);
                self.start(async move {
                    let checked = async {
                        let Some(trail) = &trail else { return Ok(()) };
                        Box::pin(log.check(trail, None)).await
                    };
                    let read = futures::try_join!(log.floors(known, hedging), checked);
                    Done::Floors(segment, read.map(|(floors, ())| floors))
                });
            }
            Action::Answer(number, answer) => {
                self.packer.remove(number);
                self.waiters.remove(&number).inspect(|waiter| waiter.finish(Ok(answer)));
            }
            Action::Publish(head) => {
                let head = log.publish(head);
                self.upkeep.confirmed(&writer, &log, &head, self.tactics.wrote(&head.state));
            }
            Action::Fetch(number, changes) => {
                self.unready.insert(number);
                self.start(async move {
                    Done::Fetch(number, writer.fetch_sets(log.id(), &changes).await)
                });
            }
            Action::Blocked(number, by) => {
                if let Some(part) = self.waiters.get(&number).and_then(|waiter| waiter.part()) {
                    self.watchdog.blocks(by, part.id);
                }
            }
            Action::Fail(error) => self.fail(&error),
            Action::Trimmed(stray) => {
                writer.stats().trimmed.fetch_add(1, Relaxed);
                if let Some(key) = stray.map(|position| layout::segment(log.id(), position)) {
                    self.writer.spawn(async move { writer.objects().delete(&[key]).await });
                }
            }
        }
    }

    fn put(&mut self, segment: Segment, requests: &[Number]) {
        if let Err(error) = self.writer.objects().check_not_stopped(self.log.id()) {
            self.machine.handle(Event::PutFailed);
            return self.fail(&error);
        }
        let waiters = requests.iter().filter_map(|number| self.waiters.get(number));
        let deliveries = waiters.map(|waiter| waiter.delivery.clone());
        let sent: Vec<_> = deliveries.filter(Delivery::send).collect();
        if sent.len() < requests.len() {
            // A writer has given up this very moment, and been told that nothing was sent.
            sent.iter().for_each(Delivery::bounced);
            return self.machine.handle(Event::PutFailed);
        }
        let (writer, receipts) = (self.writer.clone(), self.receipts.clone());
        writer.0.output.note(&segment);
        let holds_up_part = self.machine.is_passing() || self.machine.must_close();
        let hedging = self.tactics.claiming(&segment, holds_up_part, writer.0.output.excess());
        self.log.note_claim(&segment);
        self.packer.claiming(requests);
        let hedging = writer.0.output.afford(&segment, self.packer.hedging(&segment, hedging));
        let tip = Tip::new(self.machine.tip(), self.tactics.staleness());
        let log = self.log.clone();
        let needed = self.machine.tip().map(|head| log.needed(head)).unwrap_or_default();
        self.start(async move {
            let may_claim = writer.objects().require_upgraded();
            if let Err(error) = may_claim.and_then(|()| log.recheck_for_claim(needed)).await {
                sent.iter().for_each(Delivery::bounced);
                return Done::Put(Box::new(segment), Err(error));
            }
            let result = claim(&writer, &receipts, &segment, tip, hedging).await;
            if matches!(result, Ok(Claim::Won)) {
                recheck_meanwhile(&writer, &log, needed);
            }
            Done::Put(Box::new(segment), result)
        });
    }

    fn write_packs(&mut self, is_claim_due: bool) {
        let tip = self.machine.tip().filter(|tip| tip.state.shares_objects());
        let Some(time) = tip.filter(|tip| !tip.state.table.dropped).map(|tip| tip.state.time)
        else {
            return;
        };
        while let Some(numbers) = self.packer.next_pack(is_claim_due) {
            let requests =
                numbers.iter().filter_map(|it| Some((*it, &*self.waiters.get(it)?.request)));
            let (pack, offsets) = packer::pack(requests);
            self.unready.extend(offsets.iter().map(|(number, _)| number));
            let objects = self.writer.objects().clone();
            let stamp = objects.now().max(time) + PACK_LEAD;
            let name = FileName { stamp, origin: objects.env().random(), number: 0 };
            let key = layout::file(self.log.id(), Area::Packs, name);
            let hedging = self.packer.begin_pack();
            self.log.note_pack(name, &pack);
            self.start(
                async move { Done::Pack(name, offsets, objects.put(&key, pack, hedging).await) },
            );
        }
    }

    /// If a pack was not written, segments carry its files.
    fn packed(&mut self, pack: FileName, offsets: Vec<(Number, u64)>, result: Result<()>) {
        self.packer.end_pack();
        for (number, _) in &offsets {
            self.unready.remove(number);
        }
        self.tactics.try_again();
        match result {
            Ok(()) => self.machine.handle(Event::Packed(pack, offsets)),
            Err(error) => tracing::warn!(log = ?self.log.id(), %error, "a pack was not written"),
        }
    }

    fn start(&self, work: impl Future<Output = Done> + Send + 'static) {
        self.work.push(Box::pin(work));
    }

    fn finish(&mut self, done: Done) -> Result<Option<Setback>> {
        if matches!(done, Done::Put(_, Ok(Claim::Lost(_)) | Err(_))) {
            self.packer.missed(|number| self.waiters.contains_key(number));
        }
        match done {
            Done::Read(head) => self.was_read(head.transpose())?,
            Done::Put(segment, Ok(Claim::Won)) => self.won(&segment),
            Done::Put(_, Ok(Claim::Lost(winner))) => return Ok(Some(self.lost(&winner))),
            Done::Put(_, Err(error)) => {
                self.tell(Event::PutFailed);
                return Err(error);
            }
            Done::Floors(segment, floors) => {
                self.machine.handle(Event::FloorsRead(segment, floors.as_ref().ok().copied()));
                floors?;
            }
            Done::Fetch(number, result) => {
                self.unready.remove(&number);
                self.tactics.try_again();
                if let (Some(waiter), Err(error)) = (self.waiters.get(&number), result) {
                    waiter.finish(Err(error));
                }
            }
            Done::Keys(revision, files, keys) => {
                self.new_keys.was_read(revision, &files, keys);
                self.tactics.try_again();
            }
            Done::Pack(pack, offsets, result) => self.packed(pack, offsets, result),
            Done::Lookup(verdicts) => {
                self.watchdog.looked_up();
                self.learn(verdicts?);
            }
            Done::Abort(verdict) => self.learn(Vec::from_iter(verdict)),
            Done::Passage(passes, verdicts) => {
                self.passages.ended(passes, verdicts.is_some());
                self.learn(verdicts.unwrap_or_default());
            }
        }
        Ok(None)
    }

    fn was_read(&mut self, result: Result<Option<Box<Head>>>) -> Result<()> {
        self.reading = None;
        let head = result.inspect_err(|_| self.machine.handle(Event::WasRead(None)))?;
        let is_in_doubt = head.as_ref().is_some_and(|head| self.tactics.read(&head.state));
        self.machine.handle(Event::WasRead(head));
        if is_in_doubt {
            self.machine.handle(Event::Confirm);
        }
        Ok(())
    }

    fn won(&mut self, segment: &Segment) {
        self.writer.stats().won.fetch_add(1, Relaxed);
        self.writer.stats().records.fetch_add(segment.records.len() as u64, Relaxed);
        self.tactics.won(segment);
        self.machine.handle(Event::Won);
        if let Some(tip) = self.machine.tip() {
            self.upkeep.won(&self.writer, segment, tip);
        }
    }

    fn lost(&mut self, winner: &[u8]) -> Setback {
        self.writer.stats().lost.fetch_add(1, Relaxed);
        let winner = codec::decode::<Segment>(winner).ok();
        let was_race = self.tactics.lost();
        self.tell(Event::Lost(winner.clone()));
        Setback::Lost { winner: winner.map(Box::new), was_race }
    }

    fn learn(&mut self, verdicts: Vec<Verdict>) {
        if !verdicts.is_empty() {
            self.machine.handle(Event::Decided(verdicts));
            self.tactics.try_again();
        }
    }

    /// Only a server asks, since any other writer might have to race for the lake log's next position.
    fn ask_for_passage(&mut self, stance: Stance) {
        let is_wanted = stance != Stance::Standby && !self.waiters.is_empty();
        let state = self.machine.noted().filter(|_| is_wanted && self.writer.options().is_server);
        let (LogId::Table(table), Some(state)) = (self.log.id(), state) else { return };
        while let Some(passage) = self.passages.due(table, state) {
            let passes = passage.landed.is_some();
            let asked = passages::ask(self.writer.clone(), passage);
            self.start(async move { Done::Passage(passes, asked.await) });
        }
    }

    /// Whether a request waits only for this log's store or for the lake log, just now.
    fn is_on_its_way(&self, request: &Request) -> bool {
        let state = self.machine.noted();
        match request {
            Request::Write(write) if state.is_none_or(|it| !it.queue.has(write.id)) => {
                self.machine.is_moving() && !state.is_some_and(State::holds_up_any)
            }
            Request::Write(_) | Request::Outcome(_, Some(_)) => self.passages.is_expecting(),
            _ => false,
        }
    }

    /// Looks up the verdicts of the parts that hold up the table, and aborts those that are overdue.
    fn watch_parts(&mut self, is_hub: bool) {
        if !self.tactics.needs_verdicts(&self.machine) {
            return;
        }
        let is_held = self.machine.tip().is_some_and(|tip| tip.state.holder.is_some());
        let oldest = self.waiters.first_key_value();
        let is_held_up = oldest.is_some_and(|(_, waiter)| !self.is_on_its_way(&waiter.request));
        self.watchdog.note_oldest(oldest.map(|(number, _)| *number), is_held_up);
        self.watchdog.watch(self.machine.undecided(), is_held && !self.wrote_tip());
        let known = if is_hub { self.watchdog.known_verdicts() } else { Vec::new() };
        if !known.is_empty() {
            self.tactics.try_again();
            return self.tell(Event::Decided(known));
        }
        if let Some(parts) = self.watchdog.begin_lookup(is_hub) {
            let (logs, log) = (self.writer.logs().clone(), self.log.clone());
            self.start(async move { Done::Lookup(logs.verdicts_on(&log, &parts, is_hub).await) });
        }
        for part in self.watchdog.begin_aborts() {
            self.writer.stats().aborts.fetch_add(1, Relaxed);
            let abort = self.watchdog.abort(part);
            self.start(async move { Done::Abort(abort.await) });
        }
    }
}

impl Worker for Committer {
    fn enter(&mut self, waiter: Arc<Waiter>) {
        if let Request::Coordinate(_) = *waiter.request {
            return waiter.finish(Ok(Answer::Coordinated(None)));
        }
        if waiter.part().is_some() && waiter.request.change().is_some_and(|it| it.is_hollow()) {
            return waiter.finish(Ok(Answer::Hollow));
        }
        if self.waiters.len() >= MOST_WAITERS {
            return waiter.finish(Err(Error::Unavailable("too many commits are waiting".into())));
        }
        self.machine.handle(Event::Submitted(self.next_number, waiter.request.clone()));
        self.packer.enter(self.next_number, &waiter.request);
        self.waiters.insert(self.next_number, waiter);
        self.next_number += 1;
        self.tactics.try_again();
    }

    async fn complete(&mut self) {
        self.next().await;
    }

    fn step(&mut self) {
        self.answer();
        self.advance(Orders::default(), |_| Notice::default());
    }

    fn is_idle(&self) -> bool {
        self.waiters.is_empty() && self.work.is_empty() && !self.tactics.has_chores(&self.machine)
    }

    fn awaits_io(&self) -> bool {
        (self.machine.is_moving() || self.waiters.is_empty())
            && self.machine.undecided().next().is_none()
            && !self.writer.is_closing()
    }
}
