//! The caller's end of a read. Whatever a relay cannot do, the caller does in the bucket.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesUnordered;
use ledgerline_bucket::{Access, Objects};
use ledgerline_commit::Delivery;
use ledgerline_format::{
    self as format, Checkpoint, Commit, Error, FileName, LogId, Mark, Result, TableId,
};
use ledgerline_log::{Description, Limit, Lookup, PieceSource, Remote, Report, Target};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::enclose::Encloser;
use super::feeds::LONGEST_HOLD;
use super::lake_size::LakeSize;
use super::sections::{self, Held};
use super::{Found, LARGEST_RANGE, MOST_FRAMES, Query, Read, Turn};
use crate::admission::Priority;
use crate::pings::stay_awake;
use crate::rights::Door;
use crate::{Call, Member, Relays, Reply};

/// The least that a read waits for the roster.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a read waits for a relay that answers pings.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// A process that has yet to hear from any relay pings after this long, and then waits so long.
/// A firewall may keep it from them all.
const FIRST_PING_AFTER: Duration = Duration::from_millis(100);
const FIRST_PING_TIMEOUT: Duration = Duration::from_millis(250);
/// How often a process that reads, and has no relay to ask, looks for one.
const SEARCH_EVERY: Duration = Duration::from_secs(15);
const LONGEST_SENT_ON: Duration = Duration::from_mins(5);
const BEHIND_PAUSE: Duration = Duration::from_secs(2);
const BUSY_PAUSE: Duration = Duration::from_millis(100);
/// So many relays are given their last chance, before a large lake is opened.
const INSIST_ON: usize = 3;

/// Reads through relays.
#[derive(Debug)]
pub(crate) struct Reader {
    me: Weak<Self>,
    objects: Objects,
    relays: Arc<Relays>,
    state: Mutex<State>,
    encloser: OnceLock<Encloser>,
    held: Held,
    size: LakeSize,
}

#[derive(Debug, Default)]
struct State {
    /// When it last looked for a relay.
    searched: Option<Instant>,
    /// When it last gave the relays more time, in vain.
    insisted: Option<Instant>,
    /// Whether any relay answers this process, once that is known.
    reaches: Option<bool>,
    /// Stands for a log, whose relay is the one that this process asks for names and files.
    home: Option<TableId>,
    /// The tables whose relays have sent it on to others, and until when.
    sent_on: BTreeMap<TableId, Instant>,
    /// Whether it reads the bucket when a relay has no room.
    never_waits: bool,
}

/// Why a relay gave no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Miss {
    /// It lives, and has no room until then.
    Full(Instant),
    /// It lives, and was too slow or could not reach the bucket.
    Slow,
    /// There is none, or it cannot serve this call. The bucket will say why.
    Unfit,
}

type Asked = std::result::Result<Found, Miss>;

fn overloaded(until: Instant) -> Error {
    Error::Unavailable(format!(
        "the table's relay has too many reads; try again in {:.1} s",
        (until - Instant::now()).as_secs_f64()
    ))
}

impl Reader {
    pub fn new(objects: Objects, relays: Arc<Relays>) -> Arc<Self> {
        let (state, encloser) = Default::default();
        let (held, size) = (Held::new(), LakeSize::new(objects.clone()));
        Arc::new_cyclic(|me| Self { me: me.clone(), objects, relays, state, encloser, held, size })
    }

    /// One for a relay, which its peers know to be within reach.
    pub fn of_relay(objects: Objects, relays: Arc<Relays>) -> Arc<Self> {
        let reader = Self::new(objects, relays);
        reader.state.lock().reaches = Some(true);
        reader
    }

    /// Asks a table's relay, which is not to send this caller on.
    pub(super) async fn ask_owner(&self, table: TableId, query: Query) -> Option<Found> {
        Box::pin(self.ask_in_turn(table, &query, &mut Turn::Only)).await.ok()
    }

    /// Reads the roster in the background, and pings a relay if none has answered.
    fn search(&self) {
        let mut state = self.state.lock();
        if state.searched.is_some_and(|at| at.elapsed() < SEARCH_EVERY) {
            return;
        }
        state.searched = Some(Instant::now());
        let (Some(me), is_cut_off) = (self.me.upgrade(), state.reaches == Some(false)) else {
            return;
        };
        tokio::spawn(async move {
            if let Some(relay) = me.relays.owner(LogId::Lake).await.filter(|_| is_cut_off)
                && me.relays.ping(&relay).await.is_up
            {
                me.state.lock().reaches = Some(true);
            }
        });
    }

    fn home(&self) -> TableId {
        *self.state.lock().home.get_or_insert_with(|| TableId(self.objects.env().random()))
    }

    /// Asks for what would be costly to find in the bucket. None once the caller may do that.
    async fn read(&self, log: TableId, query: Query) -> Result<Option<Found>> {
        // With no relay, to wait for a roster that is not yet on its way would add a round.
        if self.is_present().is_none() && self.state.lock().searched.is_none() {
            self.search();
            return Ok(None);
        }
        let (mut turn, never_waits) = (self.first_turn(log), self.state.lock().never_waits);
        if never_waits && self.explained(Miss::Unfit, log, &query, turn).await != Miss::Unfit {
            return Ok(None);
        }
        let is_of_lake = query.subject() == LogId::Lake;
        let mut asked = self.ask_as(log, &query, &mut turn).await;
        if asked.is_err() && is_of_lake && !never_waits && Box::pin(self.insists()).await {
            asked = self.ask_as(log, &query, &mut turn).await;
        }
        let mut miss = match asked {
            Ok(found) => return Ok(Some(found)),
            Err(miss) => self.explained(miss, log, &query, turn).await,
        };
        // Any relay has the names at hand, but another would have to open a table whose own is full.
        if miss == Miss::Slow || is_of_lake && miss != Miss::Unfit {
            let mut next = if turn == Turn::Other { Turn::Only } else { Turn::Other };
            if self.relays.other_than_owner(log.into(), log.into()).await.is_some() {
                miss = match self.ask_as(log, &query, &mut next).await {
                    Ok(found) => return Ok(Some(found)),
                    Err(miss) => self.explained(miss, log, &query, next).await,
                };
            }
        }
        match miss {
            _ if never_waits => {}
            // It would cost the store many times as much.
            Miss::Full(until) => return Err(overloaded(until)),
            // A table's verdicts may take hundreds of the lake log's segments, or its root.
            Miss::Slow => self.spare_large_lake().await?,
            Miss::Unfit => {}
        }
        while self.relays.serve_readers() == Some(false) && !self.relays.may_fall_back(log.into()) {
            self.objects.pause(BUSY_PAUSE).await;
        }
        Ok(None)
    }

    /// Whatever a relay that is overloaded has missed, it was for want of room.
    async fn explained(&self, miss: Miss, log: TableId, query: &Query, turn: Turn) -> Miss {
        if self.is_present() != Some(true) {
            return if self.is_present().is_none() { miss } else { Miss::Unfit };
        }
        let Some(relay) = self.relay_for(log, query, turn).await else { return Miss::Unfit };
        let contact = self.relays.contact(&relay);
        let queued = contact.has_queue().then(|| Instant::now() + BEHIND_PAUSE);
        contact.full_until(Priority::Read).or(queued).map_or(miss, Miss::Full)
    }

    /// Fails if the lake is large.
    async fn spare_large_lake(&self) -> Result<()> {
        let why = "the relays are too slow to answer; try again";
        if self.size.is_large().await? { Err(Error::Unavailable(why.to_owned())) } else { Ok(()) }
    }

    /// Whether a process that was about to open a large lake, for want of a relay, finds one after all.
    /// A crowd's start makes the roster and the relays late, and so passes for a lake that has none.
    async fn insists(&self) -> bool {
        let has_lately = self.state.lock().insisted.is_some_and(|at| at.elapsed() < SEARCH_EVERY);
        let has_none = self.is_present().is_some() && self.relays.listed().is_empty();
        let is_futile = has_lately || has_none || !self.relays.claims.may_sign(Access::Read);
        if is_futile || self.is_present() == Some(true) || self.size.is_large().await != Ok(true) {
            return false;
        }
        self.relays.owner(LogId::Lake).await;
        let mut relays = self.relays.listed();
        relays.sort_by_key(|relay| Reverse(relay.score(self.home().into())));
        relays.truncate(INSIST_ON);
        let ping =
            async |relay| (self.relays.ask_health(relay).await == Some(true)).then_some(relay);
        let (began, pings) = (Instant::now(), FuturesUnordered::from_iter(relays.iter().map(ping)));
        let Some(relay) = pings.filter_map(ready).next().await else {
            self.state.lock().insisted = Some(Instant::now());
            return false;
        };
        relays.iter().for_each(|it| self.relays.contact(it).note_ping_time(began.elapsed()));
        self.relays.set_suspect(relay, false);
        self.state.lock().reaches = Some(true);
        true
    }

    fn first_turn(&self, table: TableId) -> Turn {
        let sent_on = self.state.lock().sent_on.get(&table).copied();
        if sent_on > Some(Instant::now()) { Turn::Other } else { Turn::First }
    }

    /// Readers of one stretch of a table's past meet at one relay, which then replays it once.
    async fn relay_for(&self, log: TableId, query: &Query, turn: Turn) -> Option<Member> {
        let key = match query {
            _ if turn != Turn::Other => return self.relays.owner(log.into()).await,
            Query::Past { later, .. } => TableId(log.0 ^ later.number),
            _ => self.home(),
        };
        self.relays.other_than_owner(log.into(), key.into()).await
    }

    /// The same for a writer. It waits out a relay's queue, since in the bucket it would add more load.
    async fn ask_for_writer(&self, log: TableId, query: Query) -> Result<Option<Found>> {
        for _ in 0..2 {
            let (began, found) = (Instant::now(), self.ask(log, &query).await);
            if found.is_some() || began.elapsed() < self.objects.policy().patience / 2 {
                return Ok(found);
            }
            let owner = self.relays.owner(log.into()).await;
            if !owner.is_some_and(|relay| self.relays.contact(&relay).has_queue()) {
                if query.subject() == LogId::Lake && self.is_present() == Some(true) {
                    self.spare_large_lake().await?;
                }
                return Ok(None);
            }
        }
        Err(Error::Unavailable("the relays are overloaded; try again".to_owned()))
    }

    /// Asks for what never changes. Any relay can serve that, and a hot table's own has enough to do.
    async fn ask_home(&self, table: TableId, query: Query) -> Option<Found> {
        (self.is_present() == Some(true)).then_some(())?;
        let mut turn = self.first_turn(table);
        let log = if turn == Turn::Other { table } else { self.home() };
        let relay = self.relay_for(log, &query, turn).await?;
        self.relays.contact(&relay).full_until(Priority::Read).is_none().then_some(())?;
        self.ask_as(log, &query, &mut turn).await.ok()
    }

    async fn ask(&self, log: TableId, query: &Query) -> Option<Found> {
        self.ask_as(log, query, &mut Turn::First).await.ok()
    }

    /// Asks the relay of `log` or another, and then the next, until one answers or lives and does not.
    async fn ask_as(&self, log: TableId, query: &Query, turn: &mut Turn) -> Asked {
        let (patience, slow) = (self.objects.policy().patience, self.objects.usual_read() * 16);
        if self.is_present().is_none() {
            self.search();
            // On a task of its own, or a caller that gave up would have the next begin again.
            let relays = self.relays.clone();
            let roster = tokio::spawn(async move { relays.owner(log.into()).await });
            let roster = timeout(ROSTER_PATIENCE.max(slow).min(patience / 4), roster).await;
            roster.map(drop).map_err(|_| Miss::Unfit)?;
        }
        if self.is_present() != Some(true) {
            self.search();
            return Err(Miss::Unfit);
        }
        // A writer that left a relay which is only slow would come back to it with its commit.
        let most = if query.is_for_writer() { patience } else { READ_PATIENCE };
        let asked = timeout(most.min(patience / 2), Box::pin(self.ask_in_turn(log, query, turn)));
        asked.await.unwrap_or(Err(Miss::Slow))
    }

    async fn ask_in_turn(&self, log: TableId, query: &Query, turn: &mut Turn) -> Asked {
        let (mut is_roster_new, mut door) = (false, Door::Bookmark);
        loop {
            let relay = match self.relay_for(log, query, *turn).await {
                Some(relay) => relay,
                None if *turn == Turn::Other => {
                    *turn = Turn::Only;
                    continue;
                }
                None => return Err(Miss::Unfit),
            };
            let voucher =
                self.relays.sign(&relay, query.subject(), door).await.ok_or(Miss::Unfit)?;
            let proof = match *query {
                Query::Description(table) => {
                    self.relays.proof_for_opening(&relay, table.into(), &voucher).await
                }
                _ => None,
            };
            let (sent, nonces) = (Instant::now(), self.relays.nonces());
            let call =
                Call::Read(Read { query: query.clone(), nonces, voucher, turn: *turn, proof });
            let delivery = Delivery::default();
            let reply = tokio::select! {
                biased;
                reply = self.relays.call(&relay, &call, &delivery) => reply,
                () = self.find_cut_off(log, &relay) => return Err(Miss::Unfit),
                never = self.doubt(&relay, query) => match never {},
            };
            if reply.is_some() {
                self.state.lock().reaches = Some(true);
            }
            match reply.map(|it| self.relays.take_grant(&relay, query.subject(), it)) {
                Some(Reply::Found(Found::Crowd(span))) if *turn == Turn::First => {
                    let (sent_on, now) = (&mut self.state.lock().sent_on, Instant::now());
                    sent_on.retain(|_, until| now < *until);
                    sent_on.insert(log, now + span.min(LONGEST_SENT_ON));
                    *turn = Turn::Other;
                }
                Some(Reply::Found(mut found)) => {
                    let rest = sections::fetch_rest(&self.relays, &relay, door, query, &mut found);
                    return Box::pin(rest).await.map(|()| found).ok_or(Miss::Slow);
                }
                Some(Reply::NoDoor) if door == Door::Bookmark => door = Door::FirstSegment,
                Some(Reply::Foreign) => {
                    self.relays.claims.stop_signing_to(Access::Read);
                    return Err(Miss::Unfit);
                }
                Some(Reply::Stranger) if is_roster_new => {
                    self.relays.claims.stop_signing_to(Access::Read);
                    return Err(Miss::Unfit);
                }
                Some(Reply::Stranger) => {
                    self.relays.renew_nonces(sent).await.then_some(()).ok_or(Miss::Unfit)?;
                    is_roster_new = true;
                }
                Some(Reply::Busy) if query.is_for_writer() => self.objects.pause(BUSY_PAUSE).await,
                Some(Reply::Busy) => return Err(Miss::Slow),
                Some(_) => return Err(Miss::Unfit),
                None => tokio::task::yield_now().await,
            }
        }
    }

    /// Ends if no relay has ever answered this process, and neither this one nor another answers a ping.
    async fn find_cut_off(&self, log: TableId, relay: &Member) {
        let is_unsure = || self.state.lock().reaches != Some(true);
        if is_unsure() {
            stay_awake(FIRST_PING_AFTER * self.relays.forbearance()).await;
            let within = FIRST_PING_TIMEOUT.max(self.objects.usual_read() * 4);
            let overdue = async {
                stay_awake(within).await;
                while self.relays.is_behind(relay).await != Some(false) {
                    self.objects.pause(BEHIND_PAUSE).await;
                }
            };
            // One that is slow must not pass for a firewall before them all.
            let other_answers = async {
                stay_awake(within / 2).await;
                match self.relays.other_than_owner(log.into(), self.home().into()).await {
                    Some(other) if self.relays.ask_health(&other).await.is_some() => {
                        self.state.lock().reaches = Some(true);
                    }
                    _ => std::future::pending().await,
                }
            };
            let is_silent = tokio::select! {
                biased;
                () = self.relays.ping_and_listen(relay) => false,
                () = other_answers => false,
                () = overdue => true,
            };
            if is_silent && is_unsure() {
                let mut state = self.state.lock();
                (state.reaches, state.searched) = (Some(false), None);
                return;
            }
        }
        std::future::pending().await
    }

    /// Finds out early if a relay that keeps a read waiting has been given up by its peers.
    async fn doubt(&self, relay: &Member, query: &Query) -> Infallible {
        let sent = Instant::now();
        sleep(FIRST_PING_AFTER * self.relays.forbearance()).await;
        // Another relay may give this process its first answer while this call waits.
        while self.state.lock().reaches != Some(true) {
            sleep(FIRST_PING_AFTER).await;
        }
        if query.hold().is_none()
            && !self.relays.is_one()
            && !self.relays.would_be_told_of(relay)
            && self.relays.listed().len() > 1
            && self.relays.contact(relay).is_in_doubt_since(sent)
        {
            Box::pin(self.relays.ping_and_listen(relay)).await;
        }
        std::future::pending().await
    }
}

impl Remote for Reader {
    fn expect(&self) {
        if self.is_present().is_none() {
            self.search();
        }
    }

    fn never_wait(&self) {
        self.state.lock().never_waits = true;
    }

    fn is_present(&self) -> Option<bool> {
        let reaches = self.state.lock().reaches != Some(false);
        let can_ask = reaches && self.relays.claims.may_sign(Access::Read);
        self.relays.serve_readers().map(|serve| serve && can_ask)
    }

    fn guess<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Option<TableId>> {
        Box::pin(async move {
            let Found::Table(table) = self.ask(self.home(), &Query::Name(name.to_owned())).await?
            else {
                return None;
            };
            table
        })
    }

    fn describe(&self, table: TableId) -> BoxFuture<'_, Option<Description>> {
        Box::pin(async move {
            let found = self.ask_for_writer(table, Query::Description(table)).await.ok()??;
            if let Found::Description(description) = found { Some(description) } else { None }
        })
    }

    fn report(
        &self,
        table: TableId,
        target: Option<Target>,
    ) -> BoxFuture<'_, Result<Option<Report>>> {
        Box::pin(async move {
            let earlier = self.held.get(table);
            let held = earlier.as_ref().map(Report::sections).unwrap_or_default();
            let Some(Found::Head(report)) =
                self.read(table, Query::Head { table, target, held }).await?
            else {
                return Ok(None);
            };
            Ok(report.filled_from(earlier.as_ref()).inspect(|it| self.held.keep(table, it)))
        })
    }

    fn past(
        &self,
        table: TableId,
        limit: Limit,
        later: Checkpoint,
    ) -> BoxFuture<'_, Result<Option<Report>>> {
        Box::pin(async move {
            let found = self.read(table, Query::Past { table, limit, later }).await?;
            Ok(if let Some(Found::Past(report)) = found { Some(report) } else { None })
        })
    }

    fn commits(
        &self,
        table: TableId,
        after: Mark,
        only_resolves: bool,
    ) -> BoxFuture<'_, Option<Vec<Commit>>> {
        Box::pin(async move {
            let hold = LONGEST_HOLD.min(self.objects.policy().patience / 4);
            let query = match only_resolves {
                true => Query::Resolves { table, after, hold },
                false => Query::Commits { table, after, hold },
            };
            match self.read(table, query).await {
                Ok(Some(Found::Commits(Some(commits)))) if !only_resolves => {
                    let new = || Encloser::of_subscriber(self.objects.clone());
                    Some(self.encloser.get_or_init(new).with_packed(table, commits).await)
                }
                Ok(Some(Found::Commits(commits))) => commits,
                Ok(_) => None,
                // Its relay is overloaded, and a subscriber can wait.
                Err(_) => {
                    self.objects.pause(BUSY_PAUSE).await;
                    Some(Vec::new())
                }
            }
        })
    }

    fn excerpt<'a>(&'a self, lookup: &'a Lookup) -> BoxFuture<'a, Result<Option<format::State>>> {
        Box::pin(async move {
            let query = Query::Excerpt(lookup.clone());
            let found = match lookup.is_for_writer {
                true => self.ask_for_writer(self.home(), query).await?,
                false => self.read(self.home(), query).await?,
            };
            Ok(if let Some(Found::Excerpt(state)) = found { Some(*state) } else { None })
        })
    }
}

impl PieceSource for Reader {
    fn get(&self, table: TableId, name: FileName) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let found = self.ask_home(table, Query::File { table, name }).await?;
            if let Found::File(bytes) = found { Some(bytes.0) } else { None }
        })
    }

    fn frames(
        &self,
        table: TableId,
        name: FileName,
        offsets: Vec<u64>,
    ) -> BoxFuture<'_, Option<Vec<Bytes>>> {
        Box::pin(async move {
            let length = offsets.last()?.checked_sub(*offsets.first()?)?;
            (length <= LARGEST_RANGE && offsets.len() <= MOST_FRAMES).then_some(())?;
            let Found::Frames(frames) =
                self.ask_home(table, Query::Frames { table, name, offsets }).await?
            else {
                return None;
            };
            Some(frames.into_iter().map(|frame| frame.0).collect())
        })
    }
}
