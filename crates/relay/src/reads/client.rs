//! The caller's end of a read. Whatever a relay cannot do, the caller does in the bucket.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_bucket::{Access, Objects};
use ledgerline_commit::Delivery;
use ledgerline_format::{
    self as format, Checkpoint, Commit, Error, FileName, LogId, Mark, Result, TableId,
};
use ledgerline_log::{Description, Limit, Lookup, PieceSource, Remote, Report, Target};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::feeds::LONGEST_HOLD;
use super::{Found, LARGEST_RANGE, MOST_FRAMES, Query, Read};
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
const BEHIND_PAUSE: Duration = Duration::from_secs(2);
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// Reads through relays.
#[derive(Debug)]
pub(crate) struct Reader {
    me: Weak<Self>,
    objects: Objects,
    relays: Arc<Relays>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// When it last looked for a relay.
    searched: Option<Instant>,
    /// Whether any relay answers this process, once that is known.
    reaches: Option<bool>,
    /// Stands for a log, whose relay is the one that this process asks for names and files.
    home: Option<TableId>,
}

impl Reader {
    pub fn new(objects: Objects, relays: Arc<Relays>) -> Arc<Self> {
        Arc::new_cyclic(|me| Self { me: me.clone(), objects, relays, state: Mutex::default() })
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
        match self.ask(log, query).await {
            None => self.await_fallback(log).await.map(|()| None),
            found => Ok(found),
        }
    }

    /// The same for a writer. It waits out a relay's queue, since in the bucket it would add more load.
    async fn ask_for_writer(&self, log: TableId, query: Query) -> Result<Option<Found>> {
        for _ in 0..2 {
            let (began, found) = (Instant::now(), self.ask(log, query.clone()).await);
            if found.is_some() || began.elapsed() < self.objects.policy().patience / 2 {
                return Ok(found);
            }
            let owner = self.relays.owner(log.into()).await;
            if !owner.is_some_and(|relay| self.relays.contact(&relay).has_queue()) {
                return Ok(None);
            }
        }
        Err(Error::Unavailable("the relays are overloaded; try again".to_owned()))
    }

    /// Asks for what never changes. Any relay can serve that, and a hot table's own has enough to do.
    async fn ask_home(&self, query: Query) -> Option<Found> {
        (self.is_present() == Some(true)).then_some(())?;
        let relay = self.relays.owner(self.home().into()).await?;
        self.relays.contact(&relay).full_until(Priority::Read).is_none().then_some(())?;
        self.ask(self.home(), query).await
    }

    /// Asks the relay of `log`, and then the next, until one answers or the bucket is the better way.
    async fn ask(&self, log: TableId, query: Query) -> Option<Found> {
        let (patience, slow) = (self.objects.policy().patience, self.objects.usual_read() * 16);
        if self.is_present().is_none() {
            self.search();
            // On a task of its own, or a caller that gave up would have the next begin again.
            let relays = self.relays.clone();
            let roster = tokio::spawn(async move { relays.owner(log.into()).await });
            timeout(ROSTER_PATIENCE.max(slow).min(patience / 4), roster).await.ok()?.ok()?;
        }
        if self.is_present() != Some(true) {
            self.search();
            return None;
        }
        // A writer that left a relay which is only slow would come back to it with its commit.
        let most = if query.is_for_writer() { patience } else { READ_PATIENCE };
        timeout(most.min(patience / 2), Box::pin(self.ask_in_turn(log, query))).await.ok()?
    }

    async fn ask_in_turn(&self, log: TableId, query: Query) -> Option<Found> {
        let (mut is_roster_new, mut door) = (false, Door::Bookmark);
        loop {
            let relay = self.relays.owner(log.into()).await?;
            let voucher = self.relays.sign(&relay, query.subject(), door).await?;
            if let Query::Description(table) = query {
                self.relays.note_opening(table.into(), &relay);
            }
            let (sent, nonces) = (Instant::now(), self.relays.nonces());
            let call = Call::Read(Read { query: query.clone(), nonces, voucher });
            let delivery = Delivery::default();
            let reply = tokio::select! {
                biased;
                reply = self.relays.call(&relay, &call, &delivery) => reply,
                () = self.find_cut_off(&relay) => return None,
                never = self.doubt(&relay, &query) => match never {},
            };
            if reply.is_some() {
                self.state.lock().reaches = Some(true);
            }
            match reply {
                Some(Reply::Found(found)) => return Some(found),
                Some(Reply::NoDoor) if door == Door::Bookmark => door = Door::FirstSegment,
                Some(Reply::Foreign) => {
                    self.relays.claims.stop_signing();
                    return None;
                }
                Some(Reply::Stranger) if is_roster_new => {
                    self.relays.claims.stop_signing_to(Access::Read);
                    return None;
                }
                Some(Reply::Stranger) => {
                    self.relays.renew_nonces(sent).await.then_some(())?;
                    is_roster_new = true;
                }
                Some(Reply::Busy) if query.is_for_writer() => self.objects.pause(BUSY_PAUSE).await,
                Some(_) => return None,
                None => tokio::task::yield_now().await,
            }
        }
    }

    /// Waits until a read that no relay has answered may go to the bucket. It may not while its relay
    /// is overloaded, since it would cost the store many times as much there.
    async fn await_fallback(&self, table: TableId) -> Result<()> {
        if self.is_present() == Some(true)
            && let Some(relay) = self.relays.owner(table.into()).await
        {
            let contact = self.relays.contact(&relay);
            let queued = contact.has_queue().then(|| Instant::now() + BEHIND_PAUSE);
            if let Some(until) = contact.full_until(Priority::Read).or(queued) {
                return Err(Error::Unavailable(format!(
                    "the table's relay has too many reads; try again in {:.1} s",
                    (until - Instant::now()).as_secs_f64()
                )));
            }
        }
        while self.relays.serve_readers() == Some(false) && !self.relays.may_fall_back(table.into())
        {
            self.objects.pause(BUSY_PAUSE).await;
        }
        Ok(())
    }

    /// Ends if no relay has ever answered this process, and this one does not answer a ping.
    async fn find_cut_off(&self, relay: &Member) {
        let is_unsure = || self.state.lock().reaches != Some(true);
        if is_unsure() {
            stay_awake(FIRST_PING_AFTER).await;
            let within = FIRST_PING_TIMEOUT.max(self.objects.usual_read() * 4);
            let overdue = async {
                stay_awake(within).await;
                while self.relays.is_behind(relay).await == Some(true) {
                    self.objects.pause(BEHIND_PAUSE).await;
                }
            };
            let is_silent = tokio::select! {
                biased;
                () = self.relays.ping_and_listen(relay) => false,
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
        sleep(FIRST_PING_AFTER).await;
        // Another relay may give this process its first answer while this call waits.
        while self.state.lock().reaches != Some(true) {
            sleep(FIRST_PING_AFTER).await;
        }
        if query.hold().is_none()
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

    fn is_present(&self) -> Option<bool> {
        let reaches = self.state.lock().reaches != Some(false);
        let can_ask = reaches && self.relays.claims.may_sign(Access::Read);
        self.relays.serve_readers().map(|serve| serve && can_ask)
    }

    fn guess<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Option<TableId>> {
        Box::pin(async move {
            let Found::Table(table) = self.ask(self.home(), Query::Name(name.to_owned())).await?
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
            let found = self.read(table, Query::Head { table, target }).await?;
            Ok(if let Some(Found::Head(report)) = found { Some(report) } else { None })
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
            let found = self.ask_home(Query::File { table, name }).await?;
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
                self.ask_home(Query::Frames { table, name, offsets }).await?
            else {
                return None;
            };
            Some(frames.into_iter().map(|frame| frame.0).collect())
        })
    }
}
