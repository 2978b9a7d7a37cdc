//! A copy of a running lake that is, at every moment, a lake at one consistent cut.
//!
//! The copy has its source's very objects. Files, sets and checkpoints are simply copied, as nothing
//! leads to them yet. Segments are *staged* in a *round*, and all of a round's segments appear at one
//! instant, when it is published (see [`Objects::stage`]). So a backup needs no lock and keeps no
//! state of its own, and it never writes to its source. `docs/backup.md` has the rest.

#![warn(clippy::disallowed_methods)]

mod copier;
mod cut;
mod extension;
mod prune;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_bucket::{Claim, Hedging, Objects};
use ledgerline_commit::{Local, Writer};
use ledgerline_format::{
    Error, Floor, Hint, IdSet, LogId, Position, Result, State, TableId, Time, codec, layout,
};
use ledgerline_log::{Head, Log, Logs};
use ledgerline_manifest::Shape;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use self::copier::Copier;
pub use self::copier::{Imports, Progress};
use self::cut::Cut;
use self::extension::Extension;
use self::prune::Pruner;

/// How often a follower begins a round.
const PERIOD: Duration = Duration::from_secs(2);
/// How often it deletes what has expired.
const PRUNE_EVERY: Duration = Duration::from_mins(10);
/// A round is cut this long before it began, in case a committer's clock is behind.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);
/// A table that the copy has no name for is copied this many positions to a round, so that a kill loses little.
const SEEDING_STRIDE: Position = 1024;
const HEADS_AT_ONCE: usize = 256;
const LOGS_AT_ONCE: usize = 64;
/// So many rounds in a row may fail without copying a new file.
const FAILURES: u32 = 10;

/// What a backup has copied since it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The copy has every commit that was acknowledged by this time.
    pub timestamp: Time,
    /// How many tables and views it has.
    pub tables: u64,
    /// Data files, imported ones included. Those that lie in segments are not counted.
    pub files: u64,
    /// Segments.
    pub segments: u64,
    /// The length of all that was copied.
    pub bytes: u64,
}

/// The head of each of the source's logs, read after its lake log's. A purged table has none.
type Heads = BTreeMap<LogId, Arc<Head>>;

/// Copies one lake to one place.
pub struct Backup {
    copier: Copier,
    /// The source's address, which the copy remembers.
    address: String,
    writer: Writer,
    /// The copy's logs, as far as this process knows them.
    copied: Mutex<BTreeMap<LogId, State>>,
    /// The heads of the round before, if that was published.
    seen: Mutex<Heads>,
    pruner: Pruner,
}

impl Backup {
    /// Makes no request. `progress` hears how many data files have been seen to, of how many so far.
    pub fn new(
        source: Logs,
        address: &str,
        imports: Imports,
        to: Objects,
        progress: Progress,
    ) -> Self {
        let copy = Logs::new(to, Shape::USUAL);
        let writer = Writer::new(copy.clone(), Arc::new(Local), Default::default());
        Self {
            pruner: Pruner::new(source.clone(), writer.clone()),
            copier: Copier::new(source, copy, imports, progress),
            address: address.to_owned(),
            writer,
            copied: Mutex::default(),
            seen: Mutex::default(),
        }
    }

    /// Brings the copy up to a time after this call began, and deletes from it what has expired.
    pub async fn run(&self) -> Result<Report> {
        self.prepare().await?;
        self.seen.lock().clear();
        let report = self.advance().await?;
        self.pruner.prune().await?;
        Ok(report)
    }

    /// Keeps the copy a few seconds behind, and calls `published` after each round. Drop it to stop.
    ///
    /// It waits out a bucket that does not answer, and ends at any other error.
    pub async fn follow(&self, published: impl Fn(Report) + Sync) -> Result<Infallible> {
        self.prepare().await?;
        let follow = async {
            loop {
                let next = Instant::now() + PERIOD;
                match self.advance().await {
                    Err(error @ Error::Unavailable(_)) => {
                        tracing::warn!(%error, "the backup is held up")
                    }
                    report => published(report?),
                }
                sleep_until(next).await;
            }
        };
        let prune = async {
            loop {
                sleep(PRUNE_EVERY).await;
                if let Err(error) = self.pruner.prune().await {
                    tracing::warn!(%error, "what has expired could not be deleted from the backup");
                }
            }
        };
        tokio::select! {
            biased;
            ended = follow => ended,
            ended = prune => ended,
        }
    }

    /// Makes sure that the place is empty, or a backup of this lake.
    async fn prepare(&self) -> Result<()> {
        if self.copier.source.lake().refresh().await?.state.position == 0 {
            return Err(Error::NotFound(format!("there is no lake at {}", self.address)));
        }
        self.copied(LogId::Lake).await?;
        let objects = self.writer.objects();
        objects.prepare_to_write().await?;
        match objects
            .claim(layout::BACKUP_SOURCE, self.address.clone().into(), Hedging::Normal)
            .await?
        {
            Claim::Won => Ok(()),
            Claim::Lost(other) => Err(Error::AlreadyExists(format!(
                "that place is a backup of {}. If that lake has moved here, delete {} there",
                String::from_utf8_lossy(&other),
                layout::BACKUP_SOURCE
            ))),
        }
    }

    /// Publishes one cut. The source's cleanup, or another backup, may spoil a round or several.
    async fn advance(&self) -> Result<Report> {
        let mut failures = 0;
        loop {
            let files = self.copier.report().files;
            let error = match self.round().await {
                Err(error) => error,
                report => return report,
            };
            // A round that seemed to fail may have been published.
            self.copied.lock().clear();
            failures = if self.copier.report().files > files { 1 } else { failures + 1 };
            let is_unavailable = matches!(error, Error::Unavailable(_));
            if !is_unavailable && !is_overtaking(&error) || failures > FAILURES {
                return Err(error);
            }
            tracing::debug!(%error, "a round of the backup failed");
            // Two backups that make each other's rounds void get on only if one waits out the other.
            let pause = if is_unavailable { PERIOD } else { PERIOD / 20 };
            self.writer.objects().pause(pause * failures).await;
        }
    }

    async fn round(&self) -> Result<Report> {
        let seen = std::mem::take(&mut *self.seen.lock());
        let known = self.copied(LogId::Lake).await?.catalog.known_tables();
        let begun = Mutex::new(match seen.is_empty() {
            true => self.survey(&known).await?,
            false => BTreeMap::new(),
        });
        let began = self.writer.objects().now_or_earlier() - CLOCK_MARGIN;
        let heads = self.read_heads().await?;
        let mut cut = {
            let begun = begun.lock();
            let surveyed = begun.values().map(|extension| &extension.state);
            Cut::after(seen.values().map(|head| &head.state).chain(surveyed), began)
        };
        let extend = async |log: LogId, cut: Cut, is_known: bool| {
            let begun = begun.lock().remove(&log);
            let extension = match begun {
                Some(extension) => extension,
                None => {
                    let (from, seen) = (self.copied(log).await?, seen.get(&log).cloned());
                    Extension::begin(
                        &self.copier,
                        log,
                        from,
                        seen.unwrap_or_default(),
                        Position::MAX,
                    )
                    .await?
                }
            };
            extension.finish(&heads[&log], cut, is_known).await
        };
        let lake = extend(LogId::Lake, cut, true).await?;
        cut.lake = lake.state.position;
        let (catalog, lake_fence) = (lake.state.catalog.clone(), lake.seen_fence());

        let (tables, purged): (Vec<_>, Vec<_>) = catalog
            .known_tables()
            .into_iter()
            .partition(|table| heads.contains_key(&(*table).into()));
        if purged.iter().any(|table| !catalog.dropped.contains_key(table)) {
            return Err(overtaken());
        }
        let tables =
            tables.into_iter().map(|table| extend(table.into(), cut, known.contains(&table)));
        let tables = stream::iter(Vec::from_iter(tables)).buffer_unordered(LOGS_AT_ONCE);
        let mut extensions: Vec<_> = tables.try_collect().await?;
        extensions.push(lake);
        self.publish(extensions, &purged).await?;
        self.pruner.note_lake_fence(lake_fence);
        *self.seen.lock() = heads;
        Ok(Report {
            timestamp: cut.time,
            tables: catalog.names.len() as u64,
            ..self.copier.report()
        })
    }

    /// Gathers each log up to a head that has only just been read, since cleanup may be at its heels.
    async fn survey(&self, known: &BTreeSet<TableId>) -> Result<BTreeMap<LogId, Extension<'_>>> {
        let lake = self.catch_up(LogId::Lake, true).await?;
        let tables = lake.state.catalog.known_tables().into_iter().map(async |table| {
            match self.catch_up(table.into(), known.contains(&table)).await {
                Err(Error::NotFound(_)) if is_gone(&self.copier.source.log(table)).await? => {
                    Ok(None)
                }
                extension => extension.map(Some),
            }
        });
        let tables = stream::iter(Vec::from_iter(tables)).buffer_unordered(LOGS_AT_ONCE);
        let tables: Vec<_> = tables.try_collect().await?;
        Ok(tables.into_iter().flatten().chain([lake]).map(|it| (it.log(), it)).collect())
    }

    /// No cut binds a table that the copy does not know, so most of a long one is published on the way.
    async fn catch_up(&self, log: LogId, is_known: bool) -> Result<Extension<'_>> {
        let (source, mut failures) = (self.copier.source.log(log), 0);
        loop {
            let (from, head) = futures::try_join!(self.copied(log), source.refresh())?;
            let (end, most) =
                (head.state.position, if is_known { Position::MAX } else { SEEDING_STRIDE });
            match Extension::begin(&self.copier, log, from, head, most).await {
                Ok(part) if part.state.position < end => self.publish(vec![part], &[]).await?,
                Err(error) if is_overtaking(&error) && failures < FAILURES / 3 => failures += 1,
                whole => return whole,
            }
        }
    }

    async fn read_heads(&self) -> Result<Heads> {
        let source = &self.copier.source;
        let lake = source.lake().refresh().await?;
        let read = async |table: TableId| match source.log(table).refresh().await {
            Err(Error::NotFound(_)) => Ok(None),
            head => head.map(|head| Some((table.into(), head))),
        };
        let reads = Vec::from_iter(lake.state.catalog.known_tables().into_iter().map(read));
        let heads: Vec<_> =
            stream::iter(reads).buffer_unordered(HEADS_AT_ONCE).try_collect().await?;
        Ok(heads.into_iter().flatten().chain([(LogId::Lake, lake)]).collect())
    }

    /// Stages extensions and the ends of purged tables as one round, and publishes it.
    async fn publish(&self, mut extensions: Vec<Extension<'_>>, purged: &[TableId]) -> Result<()> {
        let objects = self.writer.objects();
        let round = objects.env().random();
        extensions.retain(|extension| !extension.is_empty());
        let mut is_empty = extensions.is_empty();
        for log in purged.iter().map(|table| self.copier.copy.log(*table)) {
            if !is_gone(&log).await? {
                let kept = codec::encode(&IdSet::new());
                objects.put(&layout::kept(log.id()), kept, Hedging::Normal).await?;
                self.copier.stage_floor(round, log.id(), Floor::Gone).await?;
                is_empty = false;
            }
        }
        let stages = Vec::from_iter(extensions.iter_mut().map(|extension| extension.stage(round)));
        stream::iter(stages).buffer_unordered(HEADS_AT_ONCE).try_collect::<()>().await?;
        if !is_empty && !objects.publish(round).await? {
            return Err(contested());
        }
        let states = extensions.into_iter().map(|extension| (extension.log(), extension.state));
        let mut hints = Vec::new();
        for (log, state) in Vec::from_iter(states) {
            let hint = Hint::new(&state.checkpoints, 0);
            let earlier =
                self.copied.lock().insert(log, state).and_then(|it| it.checkpoints.newest());
            if let Some(hint) = hint.filter(|hint| Some(hint.checkpoint) != earlier) {
                let hint = codec::encode_padded(&hint, Hint::BYTES);
                hints.push(
                    async move { objects.put(&layout::hint(log), hint, Hedging::Normal).await },
                );
            }
        }
        stream::iter(hints).buffer_unordered(HEADS_AT_ONCE).try_collect().await
    }

    /// The state of one of the copy's logs. Fails if anything but a backup wrote its last segment.
    async fn copied(&self, log: LogId) -> Result<State> {
        if let Some(state) = self.copied.lock().get(&log) {
            return Ok(state.clone());
        }
        let state = self.copier.copy.log(log).refresh().await?.state.clone();
        let last = layout::segment(log, state.position);
        if state.position > 0 && !self.writer.objects().was_staged(&last).await? {
            return Err(Error::AlreadyExists(format!(
                "that place is a lake that has been written to (see {last}): back up to another"
            )));
        }
        Ok(self.copied.lock().entry(log).or_insert(state).clone())
    }
}

async fn is_gone(log: &Log) -> Result<bool> {
    Ok(log.floors(log.known_floors(), Hedging::Normal).await?.last == Some(Floor::Gone))
}

/// Whether the source's cleanup may be the cause, so that a later cut would not need the object.
fn is_overtaking(error: &Error) -> bool {
    matches!(error, Error::Corrupt { .. } | Error::Expired(_))
}

fn overtaken() -> Error {
    Error::Expired("cleanup overtakes the backup: lengthen the tables' retention".to_owned())
}

fn contested() -> Error {
    Error::Unavailable("another process is writing to the backup".to_owned())
}
