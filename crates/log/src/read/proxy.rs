//! Reading by proxy: another process, which has the logs open, reads them for this one.
//!
//! Both ends are here: [`Logs::ask`] puts a [`Query`], and [`Logs::answer`] gives its [`Report`].
//! A head is answered from a probe of the bucket that began after the query came, so it is as fresh
//! as one that the asker had read (P5). All who wait share that probe. The other queries are guesses,
//! or are about things that never change.
//!
//! A proxy's head is abridged, so no committer builds on it and cleanup never goes by it.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use ledgerline_bucket::{Hedging, Mirror, Object};
use ledgerline_format::codec::Framed;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    Checkpoint, Commit, Definition, Error, LogId, Manifest, NamedPin, Result, State, TableId, Tail,
    Time, Version,
};
use ledgerline_manifest::CommitColumns;
use serde::{Deserialize, Serialize};

use super::locate::Limit;
use super::news::LONGEST_HOLD;
use super::{Floors, Head, News, Origin};
use crate::{Base, Log, Logs};

/// More than this is better read from the bucket, in parallel.
const MOST_FILES: usize = 100_000;
const MOST_BYTES: u64 = 8 << 20;

/// Someone who can read the lake for this process.
#[async_trait]
pub trait Proxy: Debug + Send + Sync + 'static {
    /// What [`Logs::answer`] gave, in a process on this very lake, after this call began.
    ///
    /// None sends the caller to the bucket. A proxy that is overloaded fails instead, since the
    /// bucket would get all of its callers at once.
    async fn ask(&self, query: &Query) -> Result<Option<Report>>;
}

/// What a reader may ask of a proxy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant says what its fields are")]
pub enum Query {
    /// A guess at the table that has this name.
    TableNamed(String),
    /// A guess at the pin that has this name.
    PinNamed(String),
    /// The lake log's head, with its whole catalog.
    Names,
    /// A table's head with every verdict applied, and with the commits since a version if one is given.
    Head { table: TableId, since: Option<Version> },
    /// The same, for a process that opens the table. It may be a writer, so this must not be refused.
    Open { table: TableId },
    /// A table as far as a limit, expired or not, if no later commit could be within that limit.
    Contents { table: TableId, limit: Limit },
    /// What [`Logs::news`] gives.
    News { table: TableId, after: Version, wait: Duration },
    /// A piece of a manifest, a set or the snapshot of a pin, or a range of one.
    File { key: String, range: Option<Range<u64>> },
}

impl Query {
    /// The log that it is about. Whoever may not read that log may not ask it.
    pub fn log(&self) -> LogId {
        match self {
            Self::TableNamed(_) | Self::PinNamed(_) | Self::Names => LogId::Lake,
            Self::Head { table, .. }
            | Self::Open { table }
            | Self::Contents { table, .. }
            | Self::News { table, .. } => (*table).into(),
            Self::File { key, .. } => layout::table_of(key).map_or(LogId::Lake, LogId::from),
        }
    }

    /// Whether a report on it stays true.
    pub fn is_timeless(&self) -> bool {
        matches!(self, Self::Contents { .. } | Self::File { .. })
    }

    /// Whether it begins a read. To refuse a later query would waste what was done for the first.
    pub fn begins_a_read(&self) -> bool {
        matches!(self, Self::Names | Self::Head { since: None, .. })
    }
}

/// The answer to a [`Query`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Report(Found);

impl Report {
    /// What a [`Query::News`] gets if its time is up.
    pub fn no_news() -> Self {
        Self(Found::News(News::default()))
    }
}

impl Framed for Report {
    const KIND: u8 = b'o';
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Found {
    Table(Option<TableId>),
    Pin(Option<NamedPin>),
    Head(Box<ToldHead>),
    Contents(Box<Contents>),
    News(News),
    File { bytes: Bytes, length: u64, modified: Time },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ToldHead {
    state: State,
    floors: Floors,
    /// Its tail.
    after: Version,
    commits: CommitColumns,
}

/// A checkpoint, and the commits after it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Contents {
    checkpoint: Option<Checkpoint>,
    manifest: Arc<Manifest>,
    definition: Option<Arc<Definition>>,
    commits: CommitColumns,
}

/// The asker's end.
impl Logs {
    pub(super) async fn ask(&self, query: Query) -> Result<Option<Found>> {
        let Some(proxy) = &self.0.proxy else { return Ok(None) };
        Ok(proxy.ask(&query).await?.map(|report| report.0))
    }

    /// The head that a proxy gives for a query that asks for one.
    pub(super) async fn ask_head(&self, query: Query) -> Result<Option<Arc<Head>>> {
        let log = self.log(query.log());
        let Some(Found::Head(told)) = self.ask(query).await? else { return Ok(None) };
        let ToldHead { state, floors, after, commits } = *told;
        let (mut tail, Some(commits)) = (Tail::new(after), commits.into_commits()) else {
            return Ok(None);
        };
        tail.extend(commits);
        let head = Arc::new(Head { state, tail, floors, origin: Origin::Proxy });
        log.note_skimmed(head.clone());
        Ok(Some(head))
    }

    pub(super) async fn ask_contents(
        &self,
        log: &Log,
        limit: Limit,
    ) -> Result<Option<(Arc<Base>, Vec<Commit>)>> {
        let LogId::Table(table) = log.id else { return Ok(None) };
        let Some(Found::Contents(contents)) = self.ask(Query::Contents { table, limit }).await?
        else {
            return Ok(None);
        };
        let Contents { checkpoint, manifest, definition, commits } = *contents;
        let base = Arc::new(Base { checkpoint, manifest, definition, ..Base::default() });
        Ok(commits.into_commits().map(|commits| (base, commits)))
    }
}

/// Gets the files that a plan needs from a proxy.
#[derive(Debug)]
pub(crate) struct Files(pub Arc<dyn Proxy>);

#[async_trait]
impl Mirror for Files {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Object>> {
        Ok(match self.0.ask(&Query::File { key: key.to_owned(), range }).await? {
            Some(Report(Found::File { bytes, length, modified })) => {
                Some(Object { bytes, length, modified })
            }
            _ => None,
        })
    }
}

/// The proxy's end.
impl Logs {
    /// Answers another process's query. After any error but `Unavailable`, that process has to look
    /// for itself.
    pub async fn answer(&self, query: &Query) -> Result<Report> {
        let log = self.log(query.log());
        Ok(Report(match query {
            Query::TableNamed(name) => Found::Table(
                log.recent(Duration::MAX).await?.state.catalog.names.get(name).copied(),
            ),
            Query::PinNamed(name) => {
                Found::Pin(log.recent(Duration::MAX).await?.state.catalog.pins.get(name).cloned())
            }
            Query::Names => {
                let head = log.probe_head().await?;
                let mut told = ToldHead::of(&head, 0)?;
                told.state.catalog = head.state.catalog.clone();
                Found::Head(told)
            }
            Query::Head { since, .. } => {
                let (noted, head) = self.probe_settled(&log).await?;
                Found::Head(ToldHead::of(&head, since.unwrap_or(noted).min(noted))?)
            }
            Query::Open { .. } => {
                let (noted, head) = self.probe_settled(&log).await?;
                Found::Head(ToldHead::of(&head, noted)?)
            }
            Query::Contents { limit, .. } => Found::Contents(self.contents(&log, *limit).await?),
            Query::News { table, after, wait } => {
                let files = self.recent_files(&log);
                let mut news = self.own_news(*table, *after, LONGEST_HOLD.min(*wait)).await?;
                check_size(&news.commits)?;
                Box::pin(files.enclose(&log, &mut news.commits)).await;
                Found::News(news)
            }
            Query::File { key, range } => {
                let Object { bytes, length, modified } =
                    self.file(&log, key, range.clone()).await?;
                Found::File { bytes, length, modified }
            }
        }))
    }

    /// Whether the answer may take a replay of the past: dozens of requests that no other query shares.
    pub fn may_replay(&self, query: &Query) -> bool {
        let head = || self.log(query.log()).last_seen();
        match query {
            Query::Contents { limit, .. } => limit.may_end_before(head().as_deref()),
            Query::News { after, .. } => head().is_some_and(|head| *after < head.tail.start()),
            _ => false,
        }
    }

    /// A table's head with every commit acknowledged before this call, and the last version that
    /// its own log shows.
    async fn probe_settled(&self, log: &Log) -> Result<(Version, Arc<Head>)> {
        // Such a commit had its verdict before this call too, so the two probes can go together.
        // The lake's is wanted only if the table turns out to have a part with no verdict.
        let lake = self.lake();
        let is_likely = log.last_seen().is_some_and(|head| head.has_recent_transaction());
        let early = is_likely.then(|| lake.probe_head());
        let mut head = log.probe_head().await?;
        let noted = head.state.table.mark.version;
        if head.state.undecided().next().is_some() {
            let lake = early.unwrap_or_else(|| lake.probe_head()).await?;
            head = self.with_verdicts(log, head, &lake).await?;
            log.note_skimmed(head.clone());
        }
        Ok((noted, head))
    }

    async fn contents(&self, log: &Arc<Log>, limit: Limit) -> Result<Box<Contents>> {
        let head = match log.last_seen().filter(|head| limit.is_closed_by(head)) {
            Some(head) => head,
            None => self.probe_settled(log).await?.1,
        };
        if !limit.is_closed_by(&head) {
            return Err(Error::NotFound("that version may be yet to come".to_owned()));
        }
        let (base, commits) = log.contents(&head, limit).await?;
        Ok(Box::new(Contents {
            checkpoint: base.checkpoint,
            manifest: base.manifest.clone(),
            definition: base.definition.clone(),
            commits: columns(&commits)?,
        }))
    }

    async fn file(&self, log: &Log, key: &str, range: Option<Range<u64>>) -> Result<Object> {
        let is_in = |area| layout::file_name(log.id, area, key).is_some();
        if !is_in(Area::Checkpoints) && !is_in(Area::Sets) {
            return Err(Error::InvalidInput("a proxy gives no such file".to_owned()));
        }
        if range.as_ref().is_some_and(|it| it.is_empty() || it.end - it.start >= MOST_BYTES) {
            return Err(too_large());
        }
        let found = self.objects().get(key, range, Hedging::Prompt).await?;
        let found = found.ok_or_else(|| Error::missing(key))?;
        if (found.bytes.len() as u64) < MOST_BYTES { Ok(found) } else { Err(too_large()) }
    }
}

impl ToldHead {
    /// With the commits after a version, as far as the head has them.
    fn of(head: &Head, after: Version) -> Result<Box<Self>> {
        let after = after.max(head.tail.start());
        // A tail that follows version 0 also holds that version, unless a checkpoint does.
        let commits = if after == 0 {
            head.tail.commits().clone()
        } else {
            head.tail.between(after, Version::MAX)
        };
        let (state, floors) = (head.state.abridged(), head.floors);
        Ok(Box::new(Self { state, floors, after, commits: columns(&commits)? }))
    }
}

fn columns<'a>(commits: impl IntoIterator<Item = &'a Commit> + Copy) -> Result<CommitColumns> {
    check_size(commits).map(|()| commits.into_iter().collect())
}

fn check_size<'a>(commits: impl IntoIterator<Item = &'a Commit>) -> Result<()> {
    let files: usize = commits.into_iter().map(|commit| commit.change.listed()).sum();
    if files > MOST_FILES { Err(too_large()) } else { Ok(()) }
}

fn too_large() -> Error {
    Error::InvalidInput("that is too large for a proxy".to_owned())
}
