//! The relay's end of a read.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, ready};
use ledgerline_format::{Content, Error, LogId, Result, TableId, codec};
use ledgerline_log::{Description, Head, Log, Logs, Report};
use tokio::sync::Semaphore;

use super::cache::Cache;
use super::crowds::Crowds;
use super::enclose::Encloser;
use super::feeds::Feeds;
use super::heads::Reports;
use super::looks::{Caller, Looks};
use super::names::Names;
use super::passing::Passing;
use super::sections::LeftOut;
use super::verdicts::Inquiries;
use super::{Found, Query, Read, Reader, Turn};
use crate::rights::Rights;
use crate::{Relays, Reply};

/// More reads than this are refused at once. Those that writers wait for do not count.
const READS_AT_ONCE: usize = 1024;
const ABSENCE: Duration = Duration::from_secs(1);
/// For about this long, a caller that has been sent on asks another relay.
const SENT_ON_FOR: Duration = Duration::from_mins(1);
/// A relay that is asked for names reads the lake log at least this often.
const NAMES_LIFE: Duration = Duration::from_secs(2);

/// Answers reads, and opens the logs that commits need.
#[derive(Debug)]
pub(crate) struct Reads {
    pub(super) logs: Logs,
    pub(super) looks: Looks,
    pub(super) cache: Cache,
    pub(super) reports: Reports,
    pub(super) left_out: LeftOut,
    pub(super) crowds: Crowds,
    pub(super) passing: Passing,
    pub(super) names: Names,
    pub(super) feeds: Feeds,
    pub(super) relays: Arc<Relays>,
    pub(super) inquiries: Inquiries,
    rights: Arc<Rights>,
    places: Semaphore,
}

/// What a query has found.
enum Prepared {
    Own(Found),
    /// An encoded reply, which many callers get.
    Shared(Bytes),
}

impl Reads {
    pub fn new(logs: Logs, relays: Arc<Relays>, rights: Arc<Rights>) -> Arc<Self> {
        Arc::new(Self {
            feeds: Feeds::new(Encloser::new(logs.objects().clone())),
            passing: Passing::new(Reader::of_relay(logs.objects().clone(), relays.clone())),
            crowds: Crowds::new(),
            names: Names::new(),
            logs,
            looks: Looks::new(),
            cache: Cache::new(),
            reports: Reports::new(),
            left_out: LeftOut::new(),
            relays,
            inquiries: Inquiries::new(),
            rights,
            places: Semaphore::new(READS_AT_ONCE),
        })
    }

    /// Opens a log in its turn, unless it is open. Whoever goes on to use it will meet any error.
    pub async fn open(&self, log: LogId) {
        let _ = self.looks.any(&self.logs.log(log)).await;
    }

    /// The same, in the background.
    pub fn open_soon(self: &Arc<Self>, log: LogId) {
        if self.logs.log(log).cached().is_none() {
            let reads = self.clone();
            tokio::spawn(async move { reads.open(log).await });
        }
    }

    /// The answer to a read that asks only for a guess, if that needs no request.
    pub fn guess_from_memory(&self, read: &Read) -> Option<Reply> {
        let Query::Name(name) = &read.query else { return None };
        self.rights.check_nonces(&read.nonces).ok()?;
        self.rights.may_read(LogId::Lake, &read.voucher).then_some(())?;
        let lake = Some(self.logs.lake()).filter(|lake| lake.staleness() <= NAMES_LIFE)?;
        Some(Reply::Found(Found::Table(Some(lake.cached()?.state.catalog.table(name).ok()?))))
    }

    /// The encoded reply.
    pub async fn answer(self: &Arc<Self>, read: Read) -> Result<Bytes> {
        if let Err(refusal) = self.rights.check_nonces(&read.nonces) {
            return Ok(codec::encode(&*refusal));
        }
        let is_limited = !read.is_for_writer();
        let places = if read.hold().is_some() { &self.feeds.places } else { &self.places };
        let place = is_limited.then(|| places.try_acquire().ok()).flatten();
        let full = || codec::encode(&Reply::Full(self.logs.objects().env().jitter(ABSENCE)));
        if is_limited && (place.is_none() || self.has_no_room_to_open(&read)) {
            return Ok(full());
        }
        let caller = if is_limited { Caller::Reader } else { Caller::Writer };
        caller.cause().scope(self.find_if_allowed(read)).await
    }

    /// The store judges the right during the look, of which not even an error is told until then.
    async fn find_if_allowed(
        self: &Arc<Self>,
        Read { query, voucher, turn, .. }: Read,
    ) -> Result<Bytes> {
        let mut check = pin!(self.rights.vouchers.check_reader(query.subject(), &voucher));
        let crowd = query.crowd().filter(|_| turn == Turn::First);
        let mut find: BoxFuture<_> = match query.crowd() {
            _ if crowd.is_some_and(|it| self.crowds.has_one(it) && self.relays.has_peer()) => {
                let span = self.logs.objects().env().jitter(SENT_ON_FOR);
                Box::pin(ready(Ok(Prepared::Own(Found::Crowd(span)))))
            }
            Some(table) if turn == Turn::Other && !self.relays.is_owner(table.into()) => {
                Box::pin(self.pass_on(query))
            }
            _ => self.find(query, turn),
        };
        let refusal = tokio::select! {
            biased;
            refusal = &mut check => refusal?,
            found = &mut find => {
                find = Box::pin(ready(found));
                check.await?
            }
        };
        if let Some(refusal) = refusal {
            return Ok(codec::encode(&refusal));
        }
        let reply = match find.await? {
            Prepared::Own(found @ Found::Crowd(_)) => {
                return Ok(codec::encode(&Reply::Found(found)));
            }
            Prepared::Own(found) => codec::encode(&Reply::Found(found)),
            Prepared::Shared(reply) => reply,
        };
        crowd.inspect(|table| self.crowds.charge(*table, reply.len()));
        Ok(reply)
    }

    fn has_no_room_to_open(&self, Read { query, turn, .. }: &Read) -> bool {
        let is_passed_on = *turn == Turn::Other && !matches!(query, Query::Past { .. });
        matches!(query, Query::Head { table, .. } | Query::Past { table, .. } | Query::Commits { table, .. }
            | Query::Resolves { table, .. }
            if !is_passed_on && self.looks.is_full() && !self.logs.has_read(*table))
    }

    /// What the table's relay says, or else what this one finds in the bucket.
    async fn pass_on(self: &Arc<Self>, query: Query) -> Result<Prepared> {
        let passed = match query {
            Query::Head { table, target, ref held } => {
                let report = self.pass_report(table, target).await;
                report.map(|it| {
                    Prepared::Own(Found::Head(self.left_out.fit(table, it.without(held))))
                })
            }
            Query::Commits { table, after, hold } => {
                self.pass_commits(table, after, hold).await.map(Prepared::Shared)
            }
            _ => None,
        };
        match passed {
            Some(passed) => Ok(passed),
            None if query
                .crowd()
                .is_some_and(|it| self.looks.is_full() && !self.logs.has_read(it)) =>
            {
                Err(Error::Unavailable("too many logs are being opened".to_owned()))
            }
            None => self.find(query, Turn::Other).await,
        }
    }

    /// Each kind of query is boxed by itself, or the commonest would take the memory of the largest.
    fn find<'a>(self: &'a Arc<Self>, query: Query, turn: Turn) -> BoxFuture<'a, Result<Prepared>> {
        fn own<'a, T: 'a>(
            work: impl Future<Output = Result<T>> + Send + 'a,
            found: fn(T) -> Found,
        ) -> BoxFuture<'a, Result<Prepared>> {
            Box::pin(work.map_ok(move |it| Prepared::Own(found(it))))
        }
        match query {
            Query::Name(name) => own(async move { self.guess(&name).await }, Found::Table),
            Query::Description(table) => own(self.describe(table), Found::Description),
            Query::Head { table, target, held } => {
                let fit = move |report: Report| self.left_out.fit(table, report.without(&held));
                own(self.report(table, target).map_ok(fit), Found::Head)
            }
            Query::Section { table, section } => {
                own(ready(self.left_out.get(table, section)), Found::Section)
            }
            Query::Past { table, limit, later } => {
                Box::pin(self.past(table, limit, later).map_ok(Prepared::Shared))
            }
            Query::Excerpt(lookup) => {
                own(async move { self.excerpt(&lookup, turn).await.map(Box::new) }, Found::Excerpt)
            }
            Query::Commits { table, after, hold } | Query::Resolves { table, after, hold } => {
                let only_resolves = matches!(query, Query::Resolves { .. });
                let none = Prepared::Own(Found::Commits(None));
                Box::pin(
                    self.commits(table, after, hold, only_resolves)
                        .map_ok(|it| it.map_or(none, Prepared::Shared)),
                )
            }
            Query::File { table, name } => {
                own(self.file(table, name, None), |it| Found::File(Content(it)))
            }
            Query::Frames { table, name, offsets } => {
                Box::pin(self.frames(table, name, offsets).map_ok(Prepared::Shared))
            }
        }
    }

    async fn guess(self: &Arc<Self>, name: &str) -> Result<Option<TableId>> {
        let (lake, named) = (self.logs.lake(), |it: Arc<Head>| it.state.catalog.table(name).ok());
        let Some(table) = named(self.looks.any(&lake).await?) else {
            return self.looks.fresh(&lake, Caller::Writer).await.map(named);
        };
        if lake.staleness() > NAMES_LIFE {
            let reads = self.clone();
            tokio::spawn(async move { reads.looks.fresh(&lake, Caller::Reader).await });
        }
        Ok(Some(table))
    }

    async fn describe(&self, table: TableId) -> Result<Description> {
        let _opening = self.rights.forecast.note_opening();
        let (log, head) = self.look(table, Caller::Opener).await?;
        self.logs.describe_by(&log, head).await
    }

    /// A fresh head of a table, unless it has a feature whose fields this release would drop.
    pub(super) async fn look(
        &self,
        table: TableId,
        caller: Caller,
    ) -> Result<(Arc<Log>, Arc<Head>)> {
        let log = self.known_log(table).await?;
        let head = self.looks.fresh(&log, caller).await?;
        head.state.check_writable()?;
        // A reader learns only from the bucket that a backup's copy has stopped.
        self.logs.objects().check_not_stopped(log.id())?;
        Ok((log, head))
    }

    pub(super) async fn known_log(&self, table: TableId) -> Result<Arc<Log>> {
        if !self.logs.has_read(table) && !self.knows(table).await? {
            return Err(Error::NotFound("there is no such table".to_owned()));
        }
        Ok(self.logs.log(table))
    }

    /// Whether the lake has this table. No log is opened for an id that was made up.
    pub async fn knows(&self, table: TableId) -> Result<bool> {
        let (lake, knows) = (self.logs.lake(), |it: Arc<Head>| it.state.catalog.knows(table));
        Ok(knows(self.looks.any(&lake).await?)
            || knows(self.looks.fresh(&lake, Caller::Writer).await?))
    }
}
