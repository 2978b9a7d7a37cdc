//! The relay's end of a read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, ok, try_join};
use ledgerline_bucket::{Cause, Hedging};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{Content, Error, FileName, LogId, Result, TableId, codec};
use ledgerline_log::{Description, Head, Log, Logs};
use tokio::sync::Semaphore;

use super::cache::{Cache, Key};
use super::enclose::Encloser;
use super::feeds::Feeds;
use super::forecast::Forecast;
use super::looks::{Caller, Looks};
use super::nonces::Nonces;
use super::verdicts::Inquiries;
use super::{Findings, Found, LARGEST_RANGE, Nonce, Query, Read};
use crate::rights::{Control, Lapses, Watchwords};
use crate::sharing::{Sharing, Until};
use crate::{Relays, Reply};

/// More reads than this are refused at once. Those that writers wait for do not count.
const READS_AT_ONCE: usize = 1024;
const ABSENCE: Duration = Duration::from_secs(1);
const ECHOES_AT_ONCE: usize = 2;
const ECHO_GAP: Duration = Duration::from_millis(50);
/// A relay that is asked for names reads the lake log at least this often.
const NAMES_LIFE: Duration = Duration::from_secs(2);

/// Answers reads, and opens the logs that commits need.
#[derive(Debug)]
pub(crate) struct Reads {
    pub forecast: Forecast,
    pub(super) logs: Logs,
    pub(super) looks: Looks,
    pub(super) cache: Cache,
    pub(super) feeds: Feeds,
    pub(super) relays: Arc<Relays>,
    pub(super) inquiries: Inquiries,
    nonces: Nonces,
    watchwords: Watchwords,
    lapses: Lapses,
    echoes: Sharing<Cause, [u8; 32]>,
    places: Semaphore,
}

/// What a query has found.
enum Prepared {
    Own(Found),
    /// An encoded reply with no echo, which many callers get.
    Shared(Bytes),
}

impl Prepared {
    fn with_echo(self, echo: Option<[u8; 32]>) -> Result<Bytes> {
        let found = match self {
            Self::Own(found) => found,
            Self::Shared(reply) if echo.is_none() => return Ok(reply),
            Self::Shared(reply) => match codec::decode(&reply) {
                Ok(Reply::Findings(findings)) => findings.found,
                _ => return Err(Error::Unsupported("the reply cannot take an echo".to_owned())),
            },
        };
        Ok(codec::encode(&Reply::Findings(Findings { found, echo })))
    }
}

impl Reads {
    pub fn new(logs: Logs, relays: Arc<Relays>) -> Arc<Self> {
        Arc::new(Self {
            forecast: Forecast::new(),
            feeds: Feeds::new(Encloser::new(logs.objects().clone())),
            watchwords: Watchwords::new(logs.objects().clone()),
            lapses: Lapses::new(logs.objects().clone(), Control::Get),
            logs,
            looks: Looks::new(),
            cache: Cache::new(),
            relays,
            inquiries: Inquiries::new(),
            nonces: Nonces::default(),
            echoes: Sharing::new(ECHOES_AT_ONCE),
            places: Semaphore::new(READS_AT_ONCE),
        })
    }

    /// What the roster should hold in place of `listed`, by the relay that has this rank in it.
    pub fn renew_nonces(self: &Arc<Self>, listed: &[Nonce], rank: usize) -> Vec<Nonce> {
        // Every first call needs the lake's names.
        self.open_soon(LogId::Lake);
        self.nonces.renew(listed, rank, self.logs.objects().env())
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
    #[cfg(feature = "http")]
    pub fn guess_from_memory(&self, read: &Read) -> Option<Reply> {
        (read.query.is_guess() && read.challenge.is_none()).then_some(())?;
        self.nonces.age(&read.nonces).filter(|_| self.unproven(read).is_none())?;
        let found = match &read.query {
            Query::Name(name) => {
                let lake = Some(self.logs.lake()).filter(|lake| lake.staleness() <= NAMES_LIFE)?;
                Found::Table(Some(lake.cached()?.state.catalog.table(name).ok()?))
            }
            Query::Forecast => Found::WillWrite(self.forecast.note_newcomer()),
            _ => return None,
        };
        Some(Reply::Findings(Findings { found, echo: None }))
    }

    /// The encoded reply.
    pub async fn answer(self: &Arc<Self>, read: Read) -> Result<Bytes> {
        if self.nonces.age(&read.nonces).is_none() {
            let lapsed = || Reply::Failed("the roster's nonces have run out".to_owned());
            let reply = if self.nonces.have_lapsed() { lapsed() } else { Reply::Stranger };
            return Ok(codec::encode(&reply));
        }
        if !read.has_watchwords {
            return Ok(codec::encode(&Reply::to_older_release()));
        }
        let is_limited = !read.is_for_writer();
        let places = if read.hold().is_some() { &self.feeds.places } else { &self.places };
        let place = is_limited.then(|| places.try_acquire().ok()).flatten();
        let full = || codec::encode(&Reply::Full(self.logs.objects().env().jitter(ABSENCE)));
        if is_limited && (place.is_none() || self.has_no_room_to_open(&read.query)) {
            return Ok(full());
        }
        let caller = if is_limited { Caller::Reader } else { Caller::Writer };
        if let Some(log) = self.unproven(&read) {
            let check = caller.cause().scope(Box::pin(self.check(log, &read, caller)));
            match self.lapses.bound(&[log], check).await.transpose()? {
                Some(true) => {}
                Some(false) => return Ok(codec::encode(&Reply::Unproven)),
                // The check may only be waiting for the log to be opened.
                None if !self.logs.has_read(log) => {
                    self.open_soon(log);
                    return Ok(full());
                }
                None => return Ok(codec::encode(&Reply::unchecked())),
            }
        }
        let echo = async {
            if read.challenge.is_none() { Ok(None) } else { Box::pin(self.echo()).await.map(Some) }
        };
        let (found, echo) = caller.cause().scope(try_join(self.find(read.query), echo)).await?;
        found.with_echo(echo)
    }

    /// The log that a read is about, unless its caller is known to have the right to read that.
    fn unproven(&self, read: &Read) -> Option<LogId> {
        read.query.subject().filter(|&log| !self.watchwords.accept(log, read.watchword))
    }

    /// Whether it has that right after all, by a watchword that another relay wrote.
    async fn check(self: &Arc<Self>, log: LogId, read: &Read, caller: Caller) -> Result<bool> {
        let table = match log {
            LogId::Lake => None,
            LogId::Table(table) => self.known_log(table).await.map(|_| Some(table))?,
        };
        let reads = self.clone();
        let is_there = async move {
            let Some(table) = table else { return Ok(()) };
            reads.look(table, caller).await.map(drop)
        };
        self.watchwords.check(log, read.watchword, is_there).await
    }

    fn has_no_room_to_open(&self, query: &Query) -> bool {
        matches!(query, Query::Head { table, .. } | Query::Past { table, .. } | Query::Commits { table, .. }
            if self.looks.is_full() && !self.logs.has_read(*table))
    }

    /// Each kind of query is boxed by itself, or the commonest would take the memory of the largest.
    fn find<'a>(self: &'a Arc<Self>, query: Query) -> BoxFuture<'a, Result<Prepared>> {
        fn own<'a, T: 'a>(
            work: impl Future<Output = Result<T>> + Send + 'a,
            found: fn(T) -> Found,
        ) -> BoxFuture<'a, Result<Prepared>> {
            Box::pin(work.map_ok(move |it| Prepared::Own(found(it))))
        }
        match query {
            Query::Name(name) => own(async move { self.guess(&name).await }, Found::Table),
            Query::Forecast => own(ok(self.forecast.note_newcomer()), Found::WillWrite),
            Query::Description(table) => own(self.describe(table), Found::Description),
            Query::Head { table, target } => own(self.report(table, target), Found::Head),
            Query::Past { table, limit, later } => {
                own(self.past(table, limit, later), |it| Found::Past(Content(it)))
            }
            Query::Excerpt(lookup) => {
                own(async move { self.excerpt(&lookup).await.map(Box::new) }, Found::Excerpt)
            }
            Query::Commits { table, after, hold } => {
                let none = Prepared::Own(Found::Commits(None));
                Box::pin(
                    self.commits(table, after, hold).map_ok(|it| it.map_or(none, Prepared::Shared)),
                )
            }
            Query::File { table, name, range } => {
                own(self.file(table, name, range), |it| Found::File(Content(it)))
            }
        }
    }

    /// Writes an object that was not there when this call began. It is tidied away as a pass is.
    async fn echo(&self) -> Result<[u8; 32]> {
        let objects = self.logs.objects().clone();
        let write = async move {
            let name = std::array::from_fn(|_| objects.env().random() as u8);
            objects.put(&layout::pass(&name), Bytes::new(), Hedging::Prompt).await.map(|()| name)
        };
        Ok(self.echoes.run(Cause::current(), Until::ItBegins(ECHO_GAP), write).await?.0)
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
        let _opening = self.forecast.note_opening();
        let (log, head) = self.look(table, Caller::Writer).await?;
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

    async fn file(
        &self,
        table: TableId,
        name: FileName,
        range: Option<Range<u64>>,
    ) -> Result<Bytes> {
        let (objects, ends) = (self.logs.objects().clone(), range.map(|it| (it.start, it.end)));
        let read = async move {
            let key = layout::file(table.into(), Area::Checkpoints, name);
            // One byte too many shows that a file is too long, without fetching it all.
            let (start, end) = ends.unwrap_or((0, u64::MAX));
            let range = start..end.min(start.saturating_add(LARGEST_RANGE + 1));
            let found = match range.is_empty() {
                true => None,
                false => objects.get(&key, Some(range), Hedging::Normal).await?,
            };
            let fits = |bytes: &Bytes| bytes.len() as u64 <= LARGEST_RANGE;
            let none = || Error::NotFound("the file is gone, or too long".to_owned());
            found.map(|object| object.bytes).filter(fits).ok_or_else(none)
        };
        self.cache.get(Key::File(table, name, ends), read).await
    }
}
