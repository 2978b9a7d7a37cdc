//! One process's part in one log: a committer, which stands by while the process follows another
//! writer, and takes the requests of others while the process leads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_bucket::{Hedging, Objects};
use ledgerline_commit::{
    Committer, Delivery, Orders, Reply, Setback, Stance, Waiter, Worker, Writer, write_time,
};
use ledgerline_format::{
    Answer, Board, Ending, Error, LogId, PROMISE, Post, Question, Record, Request, RequestId,
    Result, Segment, Transaction, codec, layout,
};
use tokio::time::{Instant, sleep, timeout};

use crate::board::{Issue, Publisher, SHOWN_FOR};
use crate::follower::{Errand, Follower};
use crate::lanes::Slot;
use crate::leader::{Leader, NARROWEST, STORM_WIDTH};
use crate::permits::Permits;
use crate::ring::{self, Sighting};
use crate::{Shared, Use};

/// After this many races lost in a row, the winner is too quick to beat, and is asked to lead.
const OUTPACED: u32 = 3;
/// With fewer posts than this in the time of a write, writers do better by claiming for themselves.
const WORTH_LEADING: f64 = 0.3;
/// The coordinator leads for fewer. Each race that it lost would hold up other tables too.
const WORTH_LEADING_TO_A_COORDINATOR: f64 = 0.1;
/// The lake log is led for this long after its last post, since each saves several in the tables.
const COORDINATOR_STAYS: Duration = Duration::from_secs(3);
/// One transaction that bypasses a server holds up all of the server's, so a server stays longer.
const SERVER_STAYS: Duration = Duration::from_secs(60);
/// A posted request is dropped after this long. Its writer posts it again.
const GUEST_STAYS: Duration = Duration::from_secs(5);
/// A process that is closing goes on coordinating for this long. Their writers finish the rest.
const LAST_CHANCE: Duration = Duration::from_secs(2);
/// Permits that have served are deleted so many at a time. A full sweep takes the rest.
const SPENT_PERMITS: usize = 200;

pub(crate) struct Station {
    writer: Writer,
    log: LogId,
    shared: Arc<Shared>,
    committer: Committer,
    follower: Follower,
    leader: Leader,
    publisher: Publisher,
    /// The requests that it has taken from posts, and handed to the committer.
    guests: Vec<(Question, Instant, Reply)>,
    /// The transactions that it has taken from posts.
    coordinating: BTreeSet<RequestId>,
    spent_permits: Vec<String>,
    /// Whether its process had yet to win a position or post anywhere when it began.
    is_process_new: bool,
    work: FuturesUnordered<BoxFuture<'static, Done>>,
}

/// The end of some I/O.
enum Done {
    Post(Vec<u64>, Option<Slot>),
    ReadBoard(Instant, Result<Sighting>),
    /// A damaged post has no requests.
    Poll(Slot, Result<Option<(Post, Permits)>>),
    /// The transactions of one post, and whether its permits exist.
    Check(Vec<Transaction>, Permits, bool),
    Coordination(RequestId, Option<Ending>),
    /// True if it was to the fixed key.
    WriteBoard(bool),
}

impl Worker for Station {
    fn enter(&mut self, waiter: Arc<Waiter>) {
        // A whole transaction is only ever posted, or given back.
        if !matches!(*waiter.request, Request::Coordinate(_)) {
            self.committer.enter(waiter.clone());
        }
        self.follower.add(waiter);
    }

    async fn complete(&mut self) {
        tokio::select! {
            biased;
            setback = self.committer.next() => match setback {
                Some(Setback::Lost { winner, was_race }) => self.lost(winner.as_deref(), was_race),
                Some(Setback::Failed(error)) => self.failed(&error),
                None => {}
            },
            Some(done) = self.work.next() => self.finish(done),
        }
    }

    fn step(&mut self) {
        self.committer.answer();
        self.collect_answers();
        // A flood takes a step for each request, and cannot afford a pass over all in each.
        let is_in_step = self.follower.len() == self.committer.waiting() && self.guests.is_empty();
        if !(is_in_step && self.committer.wrote_tip()) {
            self.follower.prune();
        }
        if let Some(tip) = self.committer.machine().tip() {
            let lanes = if self.committer.wrote_tip() { 0 } else { tip.state.polled_lanes };
            self.follower.saw(&tip.state, lanes, self.committer.tactics().staleness());
        }
        let is_following = self.is_following();
        let is_passed = !self.committer.wrote_tip() && !self.committer.machine().is_moving();
        if is_following || is_passed && self.follower.is_empty() && self.guests.is_empty() {
            // It has not resigned, and a board that said so would start a race among the followers.
            self.stop_leading();
            self.guests.clear();
        }
        self.lead();
        let must_read_board = self.must_read_board();
        self.follow(is_following, must_read_board);
        if !is_following && !must_read_board && !self.succeeds_coordinator() {
            self.follower.return_transactions();
        }
        self.advance(is_following || must_read_board && !self.follower.is_empty());
    }

    fn is_idle(&self) -> bool {
        self.committer.is_idle()
            && self.follower.is_empty()
            && self.work.is_empty()
            && !self.leader.is_on()
            && self.publisher.is_closed()
    }

    fn awaits_io(&self) -> bool {
        let is_alone = self.follower.promised() == 0 && self.committer.tactics().losses() == 0;
        is_alone && self.committer.awaits_io() && !self.leader.is_on() && self.publisher.is_closed()
    }
}

impl Station {
    pub fn new(writer: &Writer, log: LogId, committer: Committer, shared: Arc<Shared>) -> Self {
        let deeds = writer.stats().won.load(Relaxed) + shared.stats.posted.load(Relaxed);
        Self {
            writer: writer.clone(),
            log,
            shared,
            committer,
            follower: Follower::new(writer.objects().clone(), log),
            leader: Leader::default(),
            publisher: Publisher::default(),
            guests: Vec::new(),
            coordinating: BTreeSet::new(),
            spent_permits: Vec::new(),
            is_process_new: deeds == 0,
            work: FuturesUnordered::new(),
        }
    }

    fn start(&self, work: impl Future<Output = Done> + Send + 'static) {
        self.work.push(Box::pin(work));
    }

    fn finish(&mut self, done: Done) {
        match done {
            Done::Post(numbers, slot) => self.follower.posted(&numbers, slot),
            Done::ReadBoard(began, board) => self.board_was_read(began, board),
            Done::Poll(slot, post) => self.polled(slot, post),
            Done::Check(txns, permits, exist) => self.checked(txns, permits, exist),
            Done::Coordination(id, ending) => {
                self.coordinating.remove(&id);
                if self.leader.is_on() {
                    self.publisher.add(Question::Ending(id), Answer::Coordinated(ending));
                }
            }
            Done::WriteBoard(is_fixed) => self.publisher.published(is_fixed),
        }
    }

    fn failed(&mut self, error: &Error) {
        self.stop_leading();
        if !matches!(error, Error::Unavailable(_)) {
            self.follower.fail(error);
        }
    }

    // Who leads, and who follows.

    fn is_server(&self) -> bool {
        self.writer.options().is_server
    }

    /// False in the lake log itself, where even the coordinator follows one who has displaced it.
    fn is_coordinator(&self) -> bool {
        self.log != LogId::Lake && self.shared.is_coordinator.load(Relaxed)
    }

    /// Whether the commits of many pass through this process, which should therefore have the log.
    fn is_hub(&self) -> bool {
        self.is_server() || self.is_coordinator()
    }

    fn is_willing_to_follow(&self) -> bool {
        self.shared.usage == Use::Freely && !self.is_hub()
    }

    /// Any writer leaves a transaction to the coordinator, or its parts would cross all the others.
    fn may_follow(&self) -> bool {
        self.is_willing_to_follow() || self.follower.transactions().next().is_some()
    }

    /// Whether it leaves its requests to a leader. If that neglects one, it races it, but only once.
    fn is_following(&self) -> bool {
        self.may_follow()
            && self.follower.promised() > 0
            && !self.follower.is_leader_silent()
            && (self.committer.tactics().losses() > 0 || !self.follower.is_neglected())
    }

    /// Whether to look for a leader before anything else. That takes one get, and a busy log dozens.
    fn must_read_board(&self) -> bool {
        // A transaction that is given back will not come here again to lose a race and find out.
        let is_in_doubt = || {
            let is_unposted = self.follower.transactions().any(|is_posted| !is_posted);
            is_unposted && !self.follower.is_fresh() && !self.leader.is_on()
        };
        self.may_follow() && (self.follower.may_have_missed_leader() || is_in_doubt())
    }

    /// Whether it has posted a transaction to a coordinator that has fallen silent. It then takes
    /// over with an empty segment, or all who wait would coordinate for themselves.
    fn succeeds_coordinator(&self) -> bool {
        self.is_willing_to_follow()
            && self.follower.is_leader_silent()
            && self.follower.transactions().any(|is_posted| is_posted)
    }

    /// Lets the committer move, and decides what its segment will say.
    fn advance(&mut self, stands_by: bool) {
        if self.log == LogId::Lake && !self.is_server() {
            let has_led = self.committer.wrote_tip() || self.shared.is_coordinator.load(Relaxed);
            self.shared.is_coordinator.store(self.leader.is_on() && has_led, Relaxed);
        }
        let wrote_tip = self.committer.wrote_tip();
        let is_led = self.committer.machine().tip().is_some_and(|tip| tip.state.polled_lanes > 0);
        let is_resigning = is_led && wrote_tip && !self.leader.is_on();
        let orders = Orders {
            stance: match self.leader.is_on() {
                _ if stands_by => Stance::Standby,
                true => Stance::Leader,
                false => Stance::Independent,
            },
            is_hub: self.is_hub(),
            heard_of: self.follower.position(),
            must_write: is_resigning || self.succeeds_coordinator(),
        };
        let tactics = self.committer.tactics();
        let is_first_claim = !tactics.has_won() && tactics.losses() == 0;
        let has_claimed = self.committer.advance(orders, |tip| {
            // Whoever displaces a leader takes on its followers.
            let is_promised = self.writer.objects().now().since(tip.time) < PROMISE;
            let is_wanted = is_led && !wrote_tip && is_promised || self.follower.expects_crowd();
            if is_wanted && self.shared.usage == Use::Freely {
                self.leader.start(tip.polled_lanes);
            }
            if self.log == LogId::Lake && self.shared.is_candidate.swap(false, Relaxed) {
                self.leader.start(0);
            }
            self.leader.notice(tip)
        });
        // A new process read the log before its upload, and a leader may have come since.
        if has_claimed && is_first_claim && self.is_willing_to_follow() {
            self.read_board();
        }
    }

    /// On a contended log, it will lead if it wins a position.
    fn lost(&mut self, winner: Option<&Segment>, was_race: bool) {
        // Servers hold their logs, so this is a writer that has coordinated for itself.
        let spans_tables =
            |it: &Record| matches!(it, Record::Verdict(_, tables) if tables.len() > 1);
        if self.is_server()
            && winner.is_some_and(|it| !it.holds && it.records.iter().any(spans_tables))
        {
            self.shared.is_candidate.store(true, Relaxed);
        }
        if !was_race || self.shared.usage == Use::Sparingly {
            return;
        }
        let tactics = self.committer.tactics();
        let inherited = self.committer.machine().tip().map_or(0, |tip| tip.state.polled_lanes);
        // One loss is bad luck, but for a writer that has never won it is often the start of a storm.
        if !tactics.has_won() && !self.is_hub() {
            self.leader.start(inherited.max(if self.is_process_new { STORM_WIDTH } else { 0 }));
        } else if tactics.losses() > 1 {
            self.leader.start(inherited);
        }
    }

    // Following.

    fn follow(&mut self, is_following: bool, must_read_board: bool) {
        // A committer that holds the log may never leave a position free. Even a sparing writer posts
        // to it, since meanwhile that writer's parts in other tables would hold up everyone there.
        let losses = self.committer.tactics().losses();
        let is_held = self.committer.machine().tip().is_some_and(|tip| tip.state.holder.is_some());
        let is_outpaced =
            is_held && losses > 1 || self.shared.usage == Use::Freely && losses >= OUTPACED;
        match self.follower.next_errand(is_following || is_outpaced, must_read_board) {
            Some(Errand::Post) => {
                let (numbers, letter) = self.follower.begin_post();
                self.shared.stats.posted.fetch_add(1, Relaxed);
                self.start(async move { Done::Post(numbers, letter.post().await.ok().flatten()) });
            }
            Some(Errand::ReadBoard) => self.read_board(),
            None => {}
        }
    }

    fn read_board(&mut self) {
        if let Some(look) = self.follower.begin_read() {
            let (objects, log, began) = (self.writer.objects().clone(), self.log, Instant::now());
            self.start(async move { Done::ReadBoard(began, look.read(&objects, log).await) });
        }
    }

    fn board_was_read(&mut self, began: Instant, board: Result<Sighting>) {
        let board = board.unwrap_or_else(|error| {
            self.committer.fail(&error);
            self.failed(&error);
            Sighting::default()
        });
        let promised = self.follower.promised();
        let answers = self.follower.was_read(began, board);
        // The leader has served it, so the races that it lost before should not delay its next claim.
        if !answers.is_empty() && !self.is_hub() {
            self.committer.tactics_mut().forget_losses();
        }
        // A transaction has met a busy table, and there was no coordinator to take it.
        if answers.iter().any(|answer| matches!(answer, Answer::Placed(_))) && !self.is_hub() {
            self.shared.is_candidate.store(true, Relaxed);
        }
        // A leader that leaves a wide inbox is closing, and whoever wins next must carry on.
        if promised > NARROWEST * 2 && self.follower.promised() == 0 {
            self.leader.start(promised);
        }
    }

    // Leading.

    fn stop_leading(&mut self) {
        self.leader.abandon();
        self.publisher.abandon();
    }

    fn lead(&mut self) {
        let Some(tip) = self.committer.machine().tip() else { return self.publisher.abandon() };
        let (write_time, wrote_tip) =
            (write_time(self.writer.objects()), self.committer.wrote_tip());
        let listens = self.leader.is_on() || self.committer.tactics().is_unbeatable();
        if self.writer.is_closing() {
            self.leader.resign();
        } else if wrote_tip && listens && !self.is_following() {
            let slots = self.leader.round(&tip.state, write_time, self.least_rate());
            self.poll(slots);
        }
        if !wrote_tip && self.publisher.is_silent() {
            return self.publisher.abandon();
        }

        let (polled_lanes, time) = (self.leader.width(), self.writer.objects().now());
        let stride = ring::stride(write_time, self.leader.is_busy());
        if self.publisher.is_due(polled_lanes, time, stride) {
            let (position, cursors) = (tip.state.position, self.leader.cursors(&tip.state));
            let board = Board { position, time, polled_lanes, stride, cursors, ..Board::default() };
            let commits = self.committer.machine().confirmed().map(|head| &head.tail);
            let issue = self.publisher.publish(board, commits, write_time);
            self.write_board(issue, write_time);
        }
    }

    fn write_board(&self, Issue { board, tick, is_for_fixed_key }: Issue, write_time: Duration) {
        let bytes = codec::encode(&board);
        let fixed = is_for_fixed_key.then(|| (layout::board(self.log), true));
        for (key, is_fixed) in [(ring::key(self.log, tick), false)].into_iter().chain(fixed) {
            let (objects, bytes) = (self.writer.objects().clone(), bytes.clone());
            self.start(async move {
                // No copies: a later board has the same answers, and this one would only hide it.
                let put = objects.put(&key, bytes, Hedging::Idle);
                let _ = timeout(write_time * SHOWN_FOR, put).await;
                Done::WriteBoard(is_fixed)
            });
        }
    }

    /// How many posts must come in the time of a write for it to go on leading.
    fn least_rate(&self) -> f64 {
        let stay = if self.is_server() { SERVER_STAYS } else { COORDINATOR_STAYS };
        match self.log {
            LogId::Lake if !self.coordinating.is_empty() || self.leader.was_used_within(stay) => {
                0.0
            }
            _ if self.is_coordinator() => WORTH_LEADING_TO_A_COORDINATOR,
            _ => WORTH_LEADING,
        }
    }

    fn poll(&self, slots: Vec<Slot>) {
        for (lane, slot) in slots {
            let objects = self.writer.objects().clone();
            let key = layout::inbox_slot(self.log, lane, slot);
            self.start(async move {
                let post = match read_post(&objects, &key).await {
                    Err(Error::Corrupt { .. }) => Ok(Some(Default::default())),
                    Err(Error::Unavailable(_)) => Ok(None),
                    post => post,
                };
                Done::Poll((lane, slot), post)
            });
        }
    }

    fn polled(&mut self, slot: Slot, post: Result<Option<(Post, Permits)>>) {
        self.leader.polled(slot.0);
        // A refusal takes so long to confirm that the polls would never all be back, to show a lull.
        let Ok(post) = post else { return self.stop_leading() };
        // While it is winning the log back, its last segment is not the tip.
        let leads = self.committer.wrote_tip() || self.leader.is_on();
        let is_wanted = |_: &_| leads && !self.writer.is_closing() && !self.is_following();
        let (Some((post, permits)), Some(tip)) =
            (post.filter(is_wanted), self.committer.machine().tip())
        else {
            return;
        };
        self.shared.stats.taken.fetch_add(1, Relaxed);
        let slots = self.leader.took(slot, &tip.state);
        self.poll(slots);
        let mut txns = Vec::new();
        for request in post.requests {
            match request {
                Request::Coordinate(txn) => txns.push(txn),
                request => self.host(request),
            }
        }
        if !txns.is_empty() && self.log == LogId::Lake {
            let objects = self.writer.objects().clone();
            self.start(async move {
                let exist = permits.exist(&objects).await;
                Done::Check(txns, permits, exist)
            });
        }
        // The lane's cursor has moved, which is worth a segment in itself.
        self.committer.tactics_mut().try_again();
    }

    /// Hands another writer's request to the committer.
    fn host(&mut self, request: Request) {
        let question = request.question();
        let (waiter, reply) = Waiter::new(request, Delivery::default());
        self.guests.push((question, Instant::now(), reply));
        self.committer.enter(waiter);
    }

    /// Moves the answers that the committer has given to guests onto the board.
    fn collect_answers(&mut self) {
        self.guests.retain_mut(|(question, arrived, reply)| {
            let Some(answer) = reply.take() else { return arrived.elapsed() < GUEST_STAYS };
            answer.into_iter().for_each(|answer| self.publisher.add(*question, answer));
            false
        });
    }

    /// A transaction that is handed back is coordinated by its writer, with that writer's own rights.
    fn checked(&mut self, txns: Vec<Transaction>, permits: Permits, exist: bool) {
        for txn in txns {
            if exist && txn.naming.is_none() {
                self.coordinate(txn);
            } else if !self.coordinating.contains(&txn.id) {
                self.finish(Done::Coordination(txn.id, None));
            }
        }
        self.spent_permits.extend(permits.0.into_iter().filter(|_| exist));
        if self.spent_permits.len() >= SPENT_PERMITS {
            let objects = self.writer.objects().low_priority();
            let keys = std::mem::take(&mut self.spent_permits);
            tokio::spawn(async move { objects.delete(&keys).await });
        }
    }

    /// The work goes on even if this process stops leading, or the parts would be left undecided.
    fn coordinate(&mut self, txn: Transaction) {
        let (writer, id) = (self.writer.clone(), txn.id);
        if !self.coordinating.insert(id) {
            return;
        }
        self.shared.stats.coordinated.fetch_add(1, Relaxed);
        self.start(async move {
            let ending = tokio::select! {
                biased;
                ending = writer.take_turn_to_coordinate(txn).flatten() => ending.ok().flatten(),
                () = writer.closing().then(|()| sleep(LAST_CHANCE)) => None,
            };
            Done::Coordination(id, ending)
        });
    }
}

async fn read_post(objects: &Objects, key: &str) -> Result<Option<(Post, Permits)>> {
    let Some(object) = objects.get(key, None, Hedging::Idle).await? else { return Ok(None) };
    let post = codec::decode(&object.bytes).map_err(|error| Error::undecodable(key, &error))?;
    let permits = Permits::of(&post, &object.bytes);
    Ok(Some((post, permits)))
}

#[cfg(test)]
#[path = "tests.rs"]
mod tests;
