//! A consistent copy of a running lake. `spec/backup.md` has the rules, and why they hold.
//!
//! The copier writes nothing to the original but the empty records that close a time. It copies files to their own keys, where nothing refers to them
//! yet, and *stages* segments elsewhere. One put then saves the *round*, for all logs at once.

#![warn(clippy::disallowed_methods)]

mod cut;
mod descent;
mod log;
mod mend;
mod outside;
mod round;
mod soundness;
mod transfer;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_bucket::Objects;
use ledgerline_commit::Writer;
use ledgerline_format::{Error, LogId, Result, Time, layout};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use self::round::Copier;
use self::transfer::Transfer;

const PROGRESS_EVERY: Duration = Duration::from_millis(250);
/// A follower rests for at least this long, and in a lake of many tables for so long for each.
const REST: Duration = Duration::from_secs(2);
const REST_A_TABLE: Duration = Duration::from_millis(5);
/// A follower closes a time in the original this often, and in a lake of many tables less often.
const CLOSE_EVERY: Duration = Duration::from_mins(1);
const CLOSE_A_TABLE: Duration = Duration::from_secs(5);
const AFTER_FAILURE: Duration = Duration::from_secs(5);
/// A follower checks the backup after a minute, and then rests from that so many times as long as it took.
const CHECK_AFTER: Duration = Duration::from_mins(1);
const RESTS_A_CHECK: u32 = 100;
const LONGEST_UNCHECKED: Duration = Duration::from_hours(24);

/// How much of the buckets' time a backup may take, and what it may leave out.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// About how many requests it makes a second, of both buckets together.
    pub requests_per_second: u64,
    /// About how many bytes it copies a second.
    pub bytes_per_second: u64,
    /// Whether to go without imported and adopted files. If not, a lake that needs any is refused.
    pub leave_outside: bool,
    /// States that the lake has moved here. If not, a backup that was made from elsewhere is refused.
    pub moved: bool,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            requests_per_second: 2000,
            bytes_per_second: 100_000_000,
            leave_outside: false,
            moved: false,
        }
    }
}

/// What one round of a backup did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BackupReport {
    /// The backup has every commit that was saved before this time.
    pub time: Time,
    /// The tables that it has.
    pub tables: u64,
    /// The objects that were copied, apart from segments that only close a time.
    pub objects: u64,
    /// Their length.
    pub bytes: u64,
    /// The length of those that were deleted from it, as they had been from the original.
    pub bytes_deleted: u64,
    /// The tables that have imported or adopted files, which lie outside the lake and are not copied.
    /// A dropped one goes by its last name until it is purged.
    pub outside: Vec<String>,
}

/// Keeps a backup of one lake. It remembers how far it has got, so later rounds cost less.
#[derive(Debug)]
pub struct Backup {
    original: Writer,
    transfer: Arc<Transfer>,
    /// None at first, and after a round that did not end well.
    copier: Option<Copier>,
}

impl Backup {
    /// A backup of the lake that `original` commits to, at a place that has no lake yet, or an
    /// earlier backup of this one. `from` and `to` are their addresses. Makes no request.
    pub fn new(
        (original, from): (&Writer, &str),
        (place, to): (&Objects, &str),
        options: BackupOptions,
    ) -> Result<Self> {
        let overlaps = from.starts_with(to) || to.starts_with(from);
        if overlaps && !from.is_empty() && !to.is_empty() || to.starts_with("memory://") {
            return Err(invalid(
                "a backup needs a place of its own, in a bucket or a folder apart from its lake",
            ));
        }
        if options.requests_per_second == 0 || options.bytes_per_second == 0 {
            return Err(invalid("a backup's rates must be above zero"));
        }
        let transfer = Transfer::new(original.logs().objects(), from, place, options);
        Ok(Self { original: original.clone(), transfer: Arc::new(transfer), copier: None })
    }

    /// Brings the backup up to date, and checks and mends it. If this fails or is dropped, the last whole one still stands.
    ///
    /// `progress` hears how many steps are done, of those that have been found so far.
    pub fn run<'a>(
        &'a mut self,
        progress: &'a (dyn Fn(u64, u64) + Sync),
    ) -> BoxFuture<'a, Result<BackupReport>> {
        Box::pin(async move {
            self.transfer.take_counts();
            let report = self.round(progress, true).await?;
            watch(&self.transfer, progress, self.transfer.mend()).await?.map_or(Ok(()), Err)?;
            Ok(self.with_counts(report))
        })
    }

    /// Saves a round, and mends the backup only if damage stands in the way.
    /// If it `closes` its time in the original, the backup can be read at that time.
    fn round<'a>(
        &'a mut self,
        progress: &'a (dyn Fn(u64, u64) + Sync),
        closes: bool,
    ) -> BoxFuture<'a, Result<BackupReport>> {
        let transfer = self.transfer.clone();
        let began = (self.original.logs().objects().now_or_earlier(), Instant::now());
        Box::pin(async move {
            self.original.logs().objects().require_lake().await?;
            let mut mended = BTreeSet::new();
            loop {
                let mut copier =
                    self.copier.take().unwrap_or_else(|| Copier::new(transfer.clone()));
                let round = copier.add_round(began, closes.then_some(&self.original));
                let report = watch(&transfer, progress, round.boxed()).await;
                self.copier = report.is_ok().then_some(copier);
                // The error does not say which of the two buckets is damaged.
                let Err(Error::Corrupt { key, .. }) = &report else { return report };
                let log = layout::table_of(key).map_or(LogId::Lake, LogId::from);
                if !transfer.has_saved_a_round() || !mended.insert(log) {
                    return report;
                }
                let mend = transfer.mend_log(log, 1);
                watch(&transfer, progress, mend).await?.map_or(Ok(()), Err)?;
            }
        })
    }

    fn with_counts(
        &self,
        BackupReport { time, tables, outside, .. }: BackupReport,
    ) -> BackupReport {
        BackupReport { time, tables, outside, ..self.transfer.take_counts() }
    }

    /// Runs again and again, and tells `saved` of each round, until that or a round fails.
    /// It outlasts an outage of either bucket.
    pub async fn follow<E: From<Error>>(
        &mut self,
        progress: &(dyn Fn(u64, u64) + Sync),
        saved: impl FnMut(&BackupReport) -> Result<(), E>,
    ) -> E {
        let transfer = self.transfer.clone();
        tokio::select! {
            biased;
            error = self.keep_copying(progress, saved) => error,
            error = keep_mending(&transfer) => error.into(),
        }
    }

    async fn keep_copying<E: From<Error>>(
        &mut self,
        progress: &(dyn Fn(u64, u64) + Sync),
        mut saved: impl FnMut(&BackupReport) -> Result<(), E>,
    ) -> E {
        let mut close_at = Instant::now();
        loop {
            let began = Instant::now();
            let closes = began >= close_at;
            self.transfer.take_counts();
            let rest = match self.round(progress, closes).await.map(|it| self.with_counts(it)) {
                Ok(report) => match saved(&report) {
                    Ok(()) => {
                        if closes {
                            close_at = began
                                + CLOSE_EVERY.max(CLOSE_A_TABLE.mul_f64(report.tables as f64));
                        }
                        REST.max(REST_A_TABLE.mul_f64(report.tables as f64).min(began.elapsed()))
                    }
                    Err(error) => return error,
                },
                Err(error @ Error::Unavailable(_)) => {
                    tracing::warn!(%error, "the backup is held up");
                    AFTER_FAILURE
                }
                Err(error) => return error.into(),
            };
            sleep(rest).await;
        }
    }
}

/// Checks the backup beside a follower's rounds, until it finds damage that it cannot mend.
async fn keep_mending(transfer: &Transfer) -> Error {
    loop {
        sleep(CHECK_AFTER).await;
        if !transfer.has_saved_a_round() {
            continue;
        }
        let began = Instant::now();
        match transfer.mend().await {
            Ok(None) => sleep((began.elapsed() * RESTS_A_CHECK).min(LONGEST_UNCHECKED)).await,
            Err(error @ Error::Unavailable(_)) => {
                tracing::warn!(%error, "the check of the backup is held up");
            }
            Ok(Some(error)) | Err(error) => return error,
        }
    }
}

/// Tells `progress` of the steps while some work lasts.
async fn watch<T>(
    transfer: &Transfer,
    progress: &(dyn Fn(u64, u64) + Sync),
    mut work: BoxFuture<'_, T>,
) -> T {
    loop {
        let ended = timeout(PROGRESS_EVERY, &mut work).await;
        let (done, found) = transfer.steps();
        progress(done, found);
        if let Ok(outcome) = ended {
            return outcome;
        }
    }
}

fn invalid(problem: impl std::fmt::Display) -> Error {
    Error::InvalidInput(problem.to_string())
}
