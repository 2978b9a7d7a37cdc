//! The committer: the one loop that claims a log's positions.
//!
//! It takes whatever requests are waiting, decides on each, claims the next position with them
//! all, and on losing reads what changed and decides again. Any number may race on a log.
//!
//! It never answers from what it wrote. It answers from the *confirmed* head, by the same
//! [`State::answer`](ledgerline_format::State::answer) that serves a request which another
//! committer wrote. Meanwhile it builds on the unconfirmed *tip*, so the floor read of one
//! segment overlaps the put of the next. A steady committer skips even that, by holding the next
//! position: see [`State::kept`](ledgerline_format::State::kept).

mod board;
mod claim;
mod driver;
mod follower;
mod lanes;
mod load;
mod parts;
mod sweeper;
mod tactics;
mod waiter;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::Haste;
use ledgerline_format::{
    Answer, Ending, Error, Position, Question, Request, RequestId, Result, State, Verdict, layout,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use self::board::Notices;
pub(crate) use self::board::inbox_traffic;
use self::claim::Claimed;
pub(crate) use self::driver::Driver;
use self::follower::{Follower, Looked, Posted};
use self::parts::Parts;
use self::sweeper::{Found, Sweeper};
use self::tactics::{Move, Tactics};
pub(crate) use self::waiter::Delivery;
use self::waiter::Waiter;
use crate::read::{Floors, Head};
use crate::{Log, Logs};

/// More waiting requests than this are turned away.
const MOST_WAITERS: usize = 16_384;
/// How often timers are looked at while there is anything to wait for.
const TICK: Duration = Duration::from_millis(10);
/// An idle committer makes no request. It stays this long for what it has learned of its rivals.
const LINGER: Duration = Duration::from_secs(60);

/// The way in to a running committer.
pub(crate) type Door = mpsc::UnboundedSender<Waiter>;

/// The end of something that the committer started.
enum Event {
    Claimed(Box<Claimed>),
    /// None if it was given up.
    Read(Option<Result<Box<Head>>>),
    Floors(Box<Head>, Result<Floors>),
    Verdicts(Result<Vec<Verdict>>),
    Fetched(u64, Result<()>),
    Posted(Posted),
    Looked(Box<Looked>),
    Swept(Found),
    Driven(RequestId, Option<Ending>),
    Published,
}

struct Committer {
    logs: Logs,
    log: Arc<Log>,
    /// The furthest that it has read or written. None until the log is opened.
    tip: Option<Head>,
    /// The furthest that a floor read has confirmed.
    confirmed: Option<Arc<Head>>,
    /// The highest tip for which such a read has begun.
    confirming: Option<Position>,
    /// The id of its last segment, if that holds the next position and it has yet to claim it.
    hold: Option<u64>,
    /// Whether a claim or a read, of which there is one at a time, is under way.
    is_moving: bool,
    /// Gives up the read.
    reading: Option<AbortHandle>,
    /// Whether something happened that may answer a waiter.
    has_news: bool,
    waiters: Vec<Waiter>,
    next_waiter: u64,
    parts: Parts,
    sweeper: Sweeper,
    notices: Notices,
    /// The transactions from the inbox that it is driving.
    driving: BTreeSet<RequestId>,
    follower: Follower,
    tactics: Tactics,
    is_checkpoint_due: bool,
    work: FuturesUnordered<BoxFuture<'static, Event>>,
}

impl Logs {
    /// Hands a request to this process's own committer.
    pub(crate) async fn submit_here(
        &self,
        log: &Arc<Log>,
        request: Request,
        delivery: Delivery,
    ) -> Result<Answer> {
        self.objects().prepare_to_date().await?;
        self.objects().check_put_if_absent().await?;
        let (reply, answer) = oneshot::channel();
        let mut waiter = Waiter::new(request, Some((reply, delivery)));
        {
            let mut door = log.door.lock();
            while let Err(closed) = door.get_or_insert_with(|| self.start(log)).send(waiter) {
                (waiter, *door) = (closed.0, None);
            }
        }
        answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the committer stopped".to_owned())))
    }

    fn start(&self, log: &Arc<Log>) -> Door {
        let (door, arrivals) = mpsc::unbounded_channel();
        self.0.tasks.spawn(Committer::new(self.clone(), log.clone()).run(arrivals));
        door
    }
}

impl Committer {
    fn new(logs: Logs, log: Arc<Log>) -> Self {
        Self {
            tactics: Tactics::new(&logs, log.id),
            follower: Follower::new(logs.objects().clone(), log.id),
            logs,
            log,
            tip: None,
            confirmed: None,
            confirming: None,
            hold: None,
            is_moving: false,
            reading: None,
            has_news: false,
            waiters: Vec::new(),
            next_waiter: 0,
            parts: Parts::default(),
            sweeper: Sweeper::default(),
            notices: Notices::default(),
            driving: BTreeSet::new(),
            is_checkpoint_due: false,
            work: FuturesUnordered::new(),
        }
    }

    async fn run(mut self, mut arrivals: mpsc::UnboundedReceiver<Waiter>) {
        let closing = self.logs.0.closing.clone();
        loop {
            let is_idle = self.is_idle();
            tokio::select! {
                biased;
                Some(event) = self.work.next() => self.handle(event),
                Some(waiter) = arrivals.recv() => self.enter(waiter),
                () = sleep_until(Instant::now() + TICK), if !is_idle => {}
                _ = tokio::time::timeout(LINGER, closing.cancelled()), if is_idle => {
                    let mut door = self.log.door.lock();
                    if arrivals.is_empty() {
                        *door = None;
                        return;
                    }
                }
            }
            while let Ok(waiter) = arrivals.try_recv() {
                self.enter(waiter);
            }
            self.step();
        }
    }

    /// Whether it wrote the last segment that it knows of.
    fn leads(&self) -> bool {
        self.tip.as_ref().is_some_and(|tip| self.tactics.leads(&tip.state))
    }

    fn is_idle(&self) -> bool {
        self.waiters.is_empty()
            && self.work.is_empty()
            && !self.sweeper.is_on()
            && self.notices.are_closed()
            && !self.owes_notes()
    }

    fn enter(&mut self, mut waiter: Waiter) {
        if self.waiters.len() >= MOST_WAITERS {
            return waiter.finish(Err(Error::Unavailable("too many commits are waiting".into())));
        }
        if let Request::Outcome(_, verdict) = &waiter.request {
            self.parts.learn(verdict.clone());
        }
        // A new write nearly never has an answer yet, and looking costs a pass over all waiters.
        self.has_news |= !matches!(waiter.request, Request::Write(_)) || !self.is_moving;
        if self.waiters.is_empty() {
            self.follower.woke();
        }
        if self.follower.expects_answer_to(&waiter.request) {
            waiter.posted = Some((waiter.arrived, None));
        }
        waiter.number = self.next_waiter;
        self.next_waiter += 1;
        self.waiters.push(waiter);
    }

    fn step(&mut self) {
        self.adopt_shared_head();
        if std::mem::take(&mut self.has_news) {
            self.answer();
        }
        self.watch_parts();
        self.sweep_if_due();
        self.publish_if_due();
        self.follow();
        self.return_transactions();
        self.note_if_driver();
        // Also during a move, which may be stuck: a relay has given their room to other calls.
        self.waiters.retain(Waiter::is_wanted);
        if self.is_moving {
            return self.stop_reading_if_useless();
        }
        let next = self.next_move();
        self.note_if_driver();
        if !matches!(next, Move::Wait) {
            let (position, waiters) =
                (self.tip.as_ref().map(|tip| tip.state.position), self.waiters.len());
            tracing::debug!(log = ?self.log.id, ?next, position, waiters, "moving");
        }
        match next {
            Move::Wait => {}
            Move::Read => self.read(),
            Move::Claim => {
                self.look_while_claiming();
                self.claim()
            }
        }
    }

    /// Readers in this process may have seen further.
    fn adopt_shared_head(&mut self) {
        let Some(shared) = self.log.cached() else { return };
        let is_ahead =
            |mine: Option<&Head>| mine.is_none_or(|m| m.state.position < shared.state.position);
        let floors = *self.log.last_floors.lock();
        if let Some(tip) = &mut self.tip {
            tip.floors = tip.floors.or_later(floors);
        }
        if !self.is_moving && !floors.cover(shared.state.position) && is_ahead(self.tip.as_ref()) {
            self.saw(&shared.state, self.log.staleness());
            self.tip = Some(Head::clone(&shared));
        }
        if is_ahead(self.confirmed.as_deref()) {
            (self.confirmed, self.has_news) = (Some(shared), true);
        }
    }

    /// It found the log at `state`, `age` ago.
    fn saw(&mut self, state: &State, age: Duration) {
        self.tactics.saw(state, age);
        self.follower.saw(state, if self.tactics.leads(state) { 0 } else { state.sweeping }, age);
    }

    fn answer(&mut self) {
        let Some(confirmed) = &self.confirmed else { return };
        let state = self.parts.overlay(&confirmed.state);
        let (mut proposals, mut placed) = (Vec::new(), Vec::new());
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.is_wanted()) {
            let Some(answer) = state.answer(&waiter.request) else { continue };
            proposals.extend(waiter.proposal(&answer));
            if !waiter.is_own() {
                let question = waiter.request.question();
                if let (Question::Place(txn), Answer::Placed(_)) = (question, &answer) {
                    placed.push(txn);
                }
                self.notices.add(question, answer.clone());
            }
            waiter.finish(Ok(answer));
        }
        if !proposals.is_empty() && !placed.is_empty() {
            self.logs.0.driver.volunteer();
        }
        proposals.into_iter().for_each(|proposal| self.ask_lake(Request::Propose(proposal)));
        // Their writers will want to know, and need not post again to ask.
        placed
            .into_iter()
            .for_each(|txn| self.enter(Waiter::new(Request::Outcome(txn, None), None)));
        self.waiters.retain(Waiter::is_wanted);
        self.confirm_if_useful();
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Claimed(claimed) => self.claimed(*claimed),
            Event::Read(head) => self.was_read(head),
            Event::Floors(head, floors) => self.floors_read(*head, floors),
            Event::Verdicts(verdicts) => self.verdicts_read(verdicts),
            Event::Fetched(number, result) => self.fetched(number, result),
            Event::Posted(posted) => self.posted(posted),
            Event::Looked(looked) => self.looked(*looked),
            Event::Swept(found) => self.swept(found),
            Event::Driven(id, ending) => self.driven(id, ending),
            Event::Published => self.notices.published(),
        }
    }

    fn read(&mut self) {
        let (log, tip, staleness) = (self.log.clone(), self.tip.clone(), self.tactics.staleness());
        self.start_read(async move {
            match tip {
                Some(tip) => log.read_on(tip, staleness).await,
                None => log.open(Floors::default()).await,
            }
        });
    }

    fn start_read(&mut self, read: impl Future<Output = Result<Head>> + Send + 'static) {
        let (read, handle) = abortable(read.map_ok(Box::new));
        (self.is_moving, self.reading) = (true, Some(handle));
        self.work.push(Box::pin(async move { Event::Read(read.await.ok()) }));
    }

    /// A slow process may never reach the head of a busy log, and is the slower for trying.
    fn stop_reading_if_useless(&mut self) {
        // One that thinks it leads has to find out, or it would go on with a leader's chores.
        let is_useful =
            || self.leads() || self.waiters.iter().any(Waiter::is_wanted) && !self.is_following();
        if let Some(reading) = self.reading.as_ref().filter(|_| !is_useful()) {
            reading.abort();
        }
    }

    fn was_read(&mut self, head: Option<Result<Box<Head>>>) {
        (self.is_moving, self.reading) = (false, None);
        match head {
            None => {}
            Some(Ok(head)) => {
                let position = head.state.position;
                let is_stuck = self.tip.as_ref().is_some_and(|tip| tip.state.position == position);
                self.saw(&head.state, Duration::ZERO);
                self.tip = Some(*head);
                // A log that ends short of where its board says may have been trimmed there (R1).
                if is_stuck && self.follower.position() > position {
                    return self.confirm(Haste::Normal);
                }
                self.confirm_if_useful();
            }
            Some(Err(error)) => self.stumble(&error),
        }
    }

    /// A writer that only watches the log pays for a floor read only when its answer has come.
    fn confirm_if_useful(&mut self) {
        let Some(tip) = &self.tip else { return };
        let confirmed = self.confirmed.as_ref().map(|head| head.state.position);
        if Some(tip.state.position) > self.confirming.max(confirmed) {
            let state = self.parts.overlay(&tip.state);
            if self.waiters.iter().any(|waiter| state.answer(&waiter.request).is_some()) {
                self.confirm(Haste::Prompt);
            }
        }
    }

    fn confirm(&mut self, haste: Haste) {
        let (log, Some(tip)) = (self.log.clone(), self.tip.clone()) else { return };
        self.confirming = Some(tip.state.position);
        self.work.push(Box::pin(async move {
            let floors = log.floors(tip.floors, haste).await;
            Event::Floors(Box::new(tip), floors)
        }));
    }

    fn floors_read(&mut self, mut head: Head, floors: Result<Floors>) {
        self.has_news = true;
        head.floors = match floors {
            Ok(floors) => floors,
            Err(error) => {
                self.confirming = None;
                return self.stumble(&error);
            }
        };
        if let Some(tip) = &mut self.tip {
            tip.floors = head.floors.or_later(tip.floors);
        }
        if head.floors.cover(head.state.position) {
            return self.was_trimmed(&head);
        }
        self.accept(head);
    }

    /// Takes `head` as confirmed.
    fn accept(&mut self, head: Head) {
        self.has_news = true;
        let head = self.log.publish(head);
        if std::mem::take(&mut self.is_checkpoint_due) {
            self.logs.checkpoint_in_background(&self.log, head.clone());
        }
        if self.tactics.leads(&head.state) {
            self.logs.write_gist_if_due(&self.log, &head);
        }
        self.confirmed = Some(head);
    }

    /// This process was paused, or its head was old. What it wrote there nobody will ever read.
    fn was_trimmed(&mut self, head: &Head) {
        self.logs.stats().trimmed.fetch_add(1, Relaxed);
        self.confirming = None;
        if !self.tactics.leads(&head.state) || head.state.keeps(head.state.position) {
            return;
        }
        let objects = self.log.objects.clone();
        let stray = layout::segment(self.log.id, head.state.position);
        self.logs.0.tasks.spawn(async move { objects.delete(&[stray]).await });
    }

    /// Waiters outlast an outage, and leave when their own time is up. Anything else is final.
    fn stumble(&mut self, error: &Error) {
        tracing::warn!(log = ?self.log.id, %error, "the committer cannot go on");
        self.tactics.abandon_chores();
        self.stop_sweeping();
        if !matches!(error, Error::Unavailable(_)) {
            self.waiters.drain(..).for_each(|mut waiter| waiter.finish(Err(error.clone())));
        }
    }
}
