//! Finding what a backup's own bucket has lost or damaged, and copying that again.
//!
//! Each object that is put back has the bytes that it always had, so a put may land at any time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging::Idle;
use ledgerline_cleanup::{Budget, Verified, last_transactions, purge_from_backup, verify_within};
use ledgerline_commit::{Local, Writer};
use ledgerline_data::{Source, check_file};
use ledgerline_format::backup::Flagged;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{DataFile, Error, Floor, LogId, Position, Result, Segment, TableId, codec};
use ledgerline_log::{Floors, Head, Logs};
use ledgerline_manifest::Shape;

use super::round::tables;
use super::soundness::Contents;
use super::transfer::{Transfer, each};

const LOGS_AT_ONCE: usize = 64;
/// A check replays as many segments, and reads as many bytes of files, as take so long at the rates.
const SECONDS_OF_SEGMENTS: u64 = 2;
const SECONDS_OF_BYTES: u64 = 10;
/// However many logs share those segments, each gets so many.
const FEWEST_SEGMENTS: u64 = 128;

impl Transfer {
    /// Verifies the backup, and copies again whatever is lost or damaged there and sound in the
    /// original. Gives the first damage that is left.
    ///
    /// It reads all of a small log. Of a large one it reads a stretch of history and a random sample of
    /// files, and sees that the other files of its latest version and its pins are there, at their length.
    pub fn mend(&self) -> BoxFuture<'_, Result<Option<Error>>> {
        Box::pin(async move {
            if let damage @ Some(_) = self.mend_log(LogId::Lake, 1).await? {
                return Ok(damage);
            }
            let lake = self.copy.logs().lake().refresh().await?;
            Box::pin(self.mend_purged(&lake)).await?;
            let tables = Vec::from_iter(tables(&lake.state.catalog).map(LogId::from));
            let mends =
                Vec::from_iter(tables.iter().map(|it| self.mend_log(*it, tables.len() as u64)));
            let left: Vec<_> =
                stream::iter(mends).buffer_unordered(LOGS_AT_ONCE).try_collect().await?;
            Ok(left.into_iter().flatten().next())
        })
    }

    /// Gives a purged table back the floor that says so, if the lake log still has a transaction of it.
    async fn mend_purged(&self, lake: &Head) -> Result<()> {
        let segments =
            lake.state.position.saturating_sub(lake.floors.last.map_or(0, Floor::position));
        let most = self.options.requests_per_second.saturating_mul(SECONDS_OF_SEGMENTS);
        if segments > most.max(FEWEST_SEGMENTS) {
            return Ok(());
        }
        drop(self.pace.turn(segments, 0).await);
        let mut forgotten = last_transactions(self.copy.logs()).await?;
        // Read afterwards, so a table that it lacks is purged, and not yet to come.
        for table in tables(&self.copy.logs().lake().refresh().await?.state.catalog) {
            forgotten.remove(&table);
        }
        // Its own, so that nothing remembers a floor that is lost.
        let copy = &Logs::new(self.copy.objects().clone(), Shape::USUAL);
        let mend = async |table| {
            if !self.is_purged(copy, table).await?
                && self.is_purged(&self.source, table).await?
                && self.copy.objects().is_still_backup().await?
            {
                let writer =
                    Writer::new(copy.clone(), Arc::new(Local), self.copy.options().clone());
                purge_from_backup(&writer, table).await?;
            }
            Ok(())
        };
        each(Vec::from_iter(forgotten.into_keys().map(mend))).await
    }

    /// Whether a table's log is gone, in the original or in the backup.
    pub async fn is_purged(&self, logs: &Logs, table: TableId) -> Result<bool> {
        let _turn = self.pace.turn(2, 0).await;
        Ok(logs.log(table).floors(Floors::default(), Idle).await?.last == Some(Floor::Gone))
    }

    /// Like [`Self::mend`], for one of so many `logs`, which share the sample.
    pub fn mend_log(&self, log: LogId, logs: u64) -> BoxFuture<'_, Result<Option<Error>>> {
        let share = |rate: u64, seconds| rate.saturating_mul(seconds) / logs;
        let segments =
            share(self.options.requests_per_second, SECONDS_OF_SEGMENTS).max(FEWEST_SEGMENTS);
        let bytes = share(self.options.bytes_per_second, SECONDS_OF_BYTES);
        Box::pin(async move {
            match self.mend_within(log, Budget { pace: &self.pace, segments }, bytes).await {
                Ok(found) if found == Verified::default() && self.is_known(log).await? => {
                    let problem = "the backup has lost this table's whole log: run `backup` again";
                    Ok(Some(Error::corrupt(&layout::segment(log, 1), problem)))
                }
                Ok(_) | Err(Error::NotFound(_)) => Ok(None),
                Err(_) if !self.copy.objects().is_still_backup().await? => Ok(None),
                Err(Error::Corrupt { key, .. }) if key.contains("/floor/") => {
                    let problem = "it is lost or damaged in the backup, whose floors are its own and \
                                   cannot be copied again: back the lake up to a new place";
                    Ok(Some(Error::corrupt(&key, problem)))
                }
                Err(Error::Corrupt { key, .. }) => {
                    let problem = "it is lost or damaged in the backup, and the lake has no sound \
                                   copy of it: mend the lake, or back it up to a new place";
                    Ok(Some(Error::corrupt(&key, problem)))
                }
                Err(error) => Err(error),
            }
        })
    }

    /// Whether the backup's lake log has this table.
    async fn is_known(&self, log: LogId) -> Result<bool> {
        let lake = self.copy.logs().lake().refresh().await?;
        Ok(tables(&lake.state.catalog).any(|table| log == table.into()))
    }

    async fn mend_within(&self, log: LogId, budget: Budget<'_>, bytes: u64) -> Result<Verified> {
        let table = if let LogId::Table(table) = log { table } else { TableId(0) };
        let met = AtomicU64::new(0);
        let mend_file = |file: DataFile| {
            // Every file has a chance, and what is read grows only with the logarithm of what is met.
            let met = met.fetch_add(file.bytes, Relaxed).saturating_add(file.bytes).max(1);
            let is_read = self.copy.objects().env().random() % met < bytes;
            self.mend_file(table, file, is_read).boxed()
        };
        let mut tried = BTreeSet::new();
        loop {
            match verify_within(self.copy.logs(), log, &mend_file, Some(budget)).await {
                Err(Error::Corrupt { key, .. }) if tried.insert(key.clone()) => {
                    self.mend_metadata(&key).await?;
                }
                Err(error) => return Err(error),
                Ok(found) => return self.mend_bookmark(log).await.map(|()| found),
            }
        }
    }

    /// Whether the backup has the last byte of a file, whose own key this is.
    async fn has_end_of(&self, table: TableId, file: &DataFile, key: &str) -> Result<bool> {
        let (key, offset) =
            file.place().map_or((key.to_owned(), 0), |at| (at.key(table), at.offset));
        let (end, _turn) = (offset.saturating_add(file.bytes), self.pace.turn(1, 0).await);
        match self.copy.objects().get(&key, Some(end.saturating_sub(1)..end), Idle).await {
            Err(Error::Corrupt { .. }) => Ok(false),
            found => Ok(found?.is_some_and(|it| !it.bytes.is_empty())),
        }
    }

    /// It has the flag that tells readers and writers of the rounds.
    async fn mend_bookmark(&self, id: LogId) -> Result<()> {
        let (log, objects) = (self.copy.logs().log(id), self.copy.objects());
        let key = layout::bookmark(id);
        if objects.read_advice::<Flagged>(&key, Idle).await?.is_some() {
            return Ok(());
        }
        objects.put(&key, codec::encode(&Flagged::from(log.refresh().await?.end())), Idle).await
    }

    async fn mend_metadata(&self, key: &str) -> Result<()> {
        let log = layout::table_of(key).map_or(LogId::Lake, LogId::from);
        let is_in = |area| layout::file_name(log, area, key).is_some();
        if !self.copy.objects().is_still_backup().await? {
            Ok(())
        } else if let Some((_, position)) = layout::segment_at(key) {
            self.mend_segments(log, position).await
        } else if key == layout::bookmark(log) {
            self.mend_bookmark(log).await
        } else if is_in(Area::Sets) || is_in(Area::Checkpoints) {
            self.copy_object(key, &Contents::Frames).await
        } else {
            Ok(())
        }
    }

    /// A lake that was rolled back or trimmed may have other segments at these positions. So they are
    /// copied only if they lead to one that the backup names, in a later segment or in its bookmark.
    async fn mend_segments(&self, id: LogId, first: Position) -> Result<()> {
        let (log, mut run) = (self.copy.logs().log(id), Vec::<(u64, String, Bytes)>::new());
        let bookmark = log.bookmark().await?;
        for position in first.. {
            let (key, _turn) = (layout::segment(id, position), self.pace.turn(3, 0).await);
            let bytes = self.fetch(&key, None).await?;
            let segment: Segment =
                codec::decode(&bytes).map_err(|error| Error::undecodable(&key, &error))?;
            let named = match log.segment(position + 1, Idle).await {
                Ok(Some(next)) => Some(next.parent),
                Ok(None) | Err(Error::Corrupt { .. }) => {
                    bookmark.filter(|it| it.position == position).map(|it| it.segment)
                }
                Err(error) => return Err(error),
            };
            let follows = run.last().is_none_or(|(last, ..)| *last == segment.parent);
            if !follows || named.is_some_and(|it| it != segment.id) {
                return Ok(());
            }
            run.push((segment.id, key, bytes));
            if named.is_some() {
                break;
            }
        }
        for (_, key, bytes) in run {
            // A lost one may have got a filler since, from a repair. That refuses a damaged one.
            match self.copy.objects().read::<Segment>(&key, Idle).await {
                Err(Error::Corrupt { .. }) => self.store(&key, bytes).await?,
                Err(error) => return Err(error),
                Ok(_) => drop(self.copy.objects().create(&key, bytes).await?),
            }
        }
        Ok(())
    }

    async fn mend_file(&self, table: TableId, file: DataFile, is_read: bool) -> Result<()> {
        let Some(key) = file.location.key(table) else { return Ok(()) };
        if !is_read && self.has_end_of(table, &file, &key).await? {
            return Ok(());
        }
        let turn = self.pace.turn(1, file.bytes).await;
        let source = Source { objects: self.copy.objects().clone(), key: key.clone() };
        match check_file(source, &file).await {
            Ok(rows) if rows == file.rows => return Ok(()),
            Ok(_) | Err(Error::Corrupt { .. }) => drop(turn),
            Err(error) => return Err(error),
        }
        // A segment or pack stays as it is, and with it the files that are sound there.
        if file.place().is_some() {
            let _turn = self.pace.turn(2, file.bytes).await;
            return self.make_up_for(table, &[file], &Bytes::new()).await;
        }
        self.copy_object(&key, &Contents::File(file.into())).await
    }
}
