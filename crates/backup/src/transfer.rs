//! Copying objects from a lake to its backup, at a pace.

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use itertools::Itertools;
use ledgerline_bucket::{Hedging, Objects, Pace, Policy};
use ledgerline_commit::Writer;
use ledgerline_format::{DataFile, Error, Result, Site, TableId};
use ledgerline_log::Logs;
use ledgerline_manifest::Shape;
use ledgerline_relay::{Router, Via};
use parking_lot::Mutex;

use super::descent::Standing;
use super::soundness::{Contents, Wanted};
use super::{BackupOptions, BackupReport};

const AT_ONCE: usize = 64;

/// The two ends of a backup, and what has passed between them.
#[derive(Debug)]
pub struct Transfer {
    /// It asks no relay, and sends no request twice.
    pub source: Logs,
    /// It commits nothing: cleanup's steps only want a writer to delete with.
    pub copy: Writer,
    pub pace: Pace,
    /// Where the original lies.
    pub site: Site,
    pub options: BackupOptions,
    /// As of the round that is under way.
    pub standing: Mutex<Standing>,
    counts: Mutex<Counts>,
}

#[derive(Debug, Default)]
struct Counts {
    report: BackupReport,
    done: u64,
    found: u64,
}

/// Runs many at once, and gives their results in order.
pub async fn all<T>(work: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(work).buffered(AT_ONCE).try_collect().await
}

/// The same, where a slow one holds up no other.
pub async fn each(work: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    stream::iter(work).buffer_unordered(AT_ONCE).try_collect().await
}

impl Transfer {
    pub fn new(from: &Objects, address: &str, to: &Objects, options: BackupOptions) -> Self {
        let apart = |it: &Objects| {
            Objects::new(
                it.bucket().clone(),
                it.env().clone(),
                Policy { hedge: false, ..it.policy() },
            )
        };
        let to = apart(to).for_copier();
        let router = Router::new(to.clone(), Via::Direct, None);
        Self {
            source: Logs::new(apart(from), Shape::USUAL),
            copy: Writer::new(Logs::new(to, Shape::USUAL), router, Default::default()),
            pace: Pace::new(options.requests_per_second as f64, options.bytes_per_second as f64),
            site: Site { address: address.to_owned(), endpoints: from.bucket().destination() },
            options,
            standing: Mutex::new(Standing::Guest),
            counts: Mutex::default(),
        }
    }

    pub fn is_guest(&self) -> bool {
        *self.standing.lock() == Standing::Guest
    }

    /// Reads an object of the original. Call it within a turn.
    pub async fn fetch(&self, key: &str, length: Option<u64>) -> Result<Bytes> {
        // The range tells how long the request may take, and shows an object that is too long.
        let range = length.map(|length| 0..length.saturating_add(1));
        let found = self.source.objects().get(key, range, Hedging::Idle).await?;
        let bytes = found.ok_or_else(|| Error::missing(key))?.bytes;
        match length {
            None => self.pace.charge(bytes.len()),
            Some(length) if length == bytes.len() as u64 => {}
            Some(length) => {
                return Err(Error::corrupt(key, format!("it is not {length} bytes long")));
            }
        }
        Ok(bytes)
    }

    /// Writes an object of the backup. Call it within a turn.
    pub async fn store(&self, key: &str, bytes: Bytes) -> Result<()> {
        let length = bytes.len() as u64;
        self.copy.objects().put(key, bytes, Hedging::Idle).await.map(|()| self.note_copied(length))
    }

    pub fn note_copied(&self, length: u64) {
        let report = &mut self.counts.lock().report;
        (report.objects, report.bytes) = (report.objects + 1, report.bytes + length);
    }

    /// Copies an object if the original's is sound, so that no put of a copier can do harm, however late.
    pub async fn copy_object(&self, key: &str, contents: &Contents) -> Result<()> {
        let _turn = self.pace.turn(2, contents.length().unwrap_or(0)).await;
        let bytes = self.fetch(key, contents.length()).await?;
        match (contents.check(self.source.objects(), key, &bytes).await, contents) {
            (Ok(()), _) => self.store(key, bytes).await,
            (Err(_), Contents::Shared(table, files)) => {
                self.make_up_for(*table, files, &bytes).await?;
                self.copy.objects().create(key, bytes).await.map(drop)
            }
            (damage, _) => damage,
        }
    }

    /// Copies to their own keys the files that a segment or pack does not hold as it should, since
    /// readers and cleaners then turn there. Fails unless the original has them.
    pub async fn make_up_for(
        &self,
        table: TableId,
        files: &[DataFile],
        shared: &Bytes,
    ) -> Result<()> {
        for file in files {
            let Some(key) = file.location.key(table).filter(|_| file.cut_from(shared, 0).is_none())
            else {
                continue;
            };
            for (_, bytes) in self.source.objects().read_shared(table, vec![file]).await? {
                self.store(&key, bytes).await?;
            }
        }
        Ok(())
    }

    /// Whether the backup is known to have its first copy.
    pub fn has_saved_a_round(&self) -> bool {
        self.copy.objects().known_round().is_some_and(|(number, _)| number > 0)
    }

    async fn has(&self, key: &str) -> Result<bool> {
        let _turn = self.pace.turn(1, 0).await;
        Ok(self.copy.objects().get(key, Some(0..1), Hedging::Idle).await?.is_some())
    }

    /// Copies those that the backup lacks.
    pub async fn ensure(&self, wanted: Vec<Wanted>) -> Result<()> {
        let wanted = Vec::from_iter(wanted.into_iter().unique_by(|(key, _)| key.clone()));
        let ensure = async |(key, contents): Wanted| {
            if !self.has(&key).await? {
                self.copy_object(&key, &contents).await?;
            }
            self.note_done(1);
            Ok(())
        };
        self.note_found(wanted.len() as u64);
        each(Vec::from_iter(wanted.into_iter().map(ensure))).await
    }

    pub fn note_found(&self, steps: u64) {
        self.counts.lock().found += steps;
    }

    pub fn note_done(&self, steps: u64) {
        self.counts.lock().done += steps;
    }

    pub fn note_deleted(&self, bytes: u64) {
        self.counts.lock().report.bytes_deleted += bytes;
    }

    /// How many steps are done, and how many have been found.
    pub fn steps(&self) -> (u64, u64) {
        let counts = self.counts.lock();
        (counts.done, counts.found.max(counts.done))
    }

    /// What has been copied and deleted since the last call.
    pub fn take_counts(&self) -> BackupReport {
        std::mem::take(&mut *self.counts.lock()).report
    }
}
