//! Finding what a backup's own bucket has lost or damaged, and copying that again.
//!
//! Each object that is put back has the bytes that it always had, so a put may land at any time.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledgerline_bucket::Hedging::Idle;
use ledgerline_cleanup::{Listing, verify_at};
use ledgerline_data::{Source, check_file};
use ledgerline_format::backup::Flagged;
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{DataFile, LogId, Position, Segment, codec};

use super::round::tables;
use super::soundness::Contents;
use super::transfer::Transfer;
use crate::{Error, Result, TableId};

const LOGS_AT_ONCE: usize = 16;
/// A sample of the data files takes about so many seconds of the rates of requests and of bytes.
const SAMPLE_SECONDS: [f64; 2] = [2.0, 10.0];

/// Which data files a check reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reads {
    All,
    /// Those that a listing does not show at their length, and a random sample of the others.
    Sample,
}

/// What a listing shows of the objects that can hold a table's rows.
#[derive(Default)]
struct Lengths(HashMap<String, u64>);

impl Lengths {
    fn shows(&self, table: TableId, file: &DataFile) -> bool {
        match file.place() {
            Some(at) => self.0.get(&at.key(table)) >= Some(&at.offset.saturating_add(file.bytes)),
            None => file.location.key(table).is_some_and(|it| self.0.get(&it) == Some(&file.bytes)),
        }
    }
}

impl Transfer {
    /// Verifies the backup, and copies again whatever is lost or damaged there and sound in the
    /// original. Gives the first damage that is left.
    pub fn mend(&self, reads: Reads) -> BoxFuture<'_, Result<Option<Error>>> {
        let mend = async move |log, logs| match self.mend_log(log, reads, logs).boxed().await {
            Ok(()) | Err(Error::NotFound(_)) => Ok(None),
            Err(_) if !self.copy.objects().is_still_backup().await? => Ok(None),
            Err(Error::Corrupt { key, .. }) => {
                let problem = "it is lost or damaged in the backup, and the lake has no sound copy \
                               of it: mend the lake, or back it up to a new place";
                Ok(Some(Error::corrupt(&key, problem)))
            }
            Err(error) => Err(error),
        };
        Box::pin(async move {
            if let damage @ Some(_) = mend(LogId::Lake, 1).await? {
                return Ok(damage);
            }
            let lake = self.copy.logs().lake().refresh().await?;
            let tables = Vec::from_iter(tables(&lake.state.catalog));
            let mends = Vec::from_iter(tables.iter().map(|it| mend((*it).into(), tables.len())));
            let left: Vec<_> = stream::iter(mends).buffered(LOGS_AT_ONCE).try_collect().await?;
            Ok(left.into_iter().flatten().next())
        })
    }

    /// The sample is shared among so many `logs`.
    async fn mend_log(&self, log: LogId, reads: Reads, logs: usize) -> Result<()> {
        let table = if let LogId::Table(table) = log { table } else { TableId(0) };
        let is_sampled = reads == Reads::Sample && log != LogId::Lake;
        let lengths = if is_sampled { self.lengths(log).await? } else { Lengths::default() };
        let (objects, bytes) = (lengths.0.len() as f64, lengths.0.values().sum::<u64>() as f64);
        let by_requests = SAMPLE_SECONDS[0] * self.options.requests_per_second as f64 / objects;
        let by_bytes = SAMPLE_SECONDS[1] * self.options.bytes_per_second as f64 / bytes;
        let share = by_requests.min(by_bytes) / logs as f64;
        let mend_file = |file: DataFile| {
            let draw = self.copy.objects().env().random() as f64 / u64::MAX as f64;
            let is_read = draw <= share || !lengths.shows(table, &file);
            async move { if is_read { self.mend_file(table, file).await } else { Ok(()) } }.boxed()
        };
        let mut tried = BTreeSet::new();
        loop {
            match verify_at(self.copy.logs(), log, &mend_file, Some(&self.pace)).await {
                Err(Error::Corrupt { key, .. }) if tried.insert(key.clone()) => {
                    self.mend_metadata(&key).await?;
                }
                Err(error) => return Err(error),
                Ok(_) => return self.mend_bookmark(log).await,
            }
        }
    }

    async fn lengths(&self, log: LogId) -> Result<Lengths> {
        let (mut listing, mut lengths) = (Listing::all(log, ""), HashMap::new());
        while let Some(page) = listing.next(self.copy.objects()).await? {
            drop(self.pace.turn(1, 0).await);
            lengths.extend(page.into_iter().map(|it| (it.key, it.bytes)));
        }
        Ok(Lengths(lengths))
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

    async fn mend_file(&self, table: TableId, file: DataFile) -> Result<()> {
        let Some(key) = file.location.key(table) else { return Ok(()) };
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
