//! Keeping a whole lake checkpointed, resolved, indexed, compacted and cleaned.
//!
//! A maintainer holds nothing that matters, and does only what any process may do at any time. So
//! any number may run, and any may be killed.

#![warn(clippy::disallowed_methods)]

mod backpressure;
mod crew;
mod file_backlog;
mod gate;
mod index;
mod live_rows;
mod merging;
mod read_ahead;
mod reporting;
mod resolver;
mod room;
mod schedule;
mod share;
mod status;
mod table;
mod watch;

use std::ops::AddAssign;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, StreamExt};
use ledgerline::{CompactReport, Error, Lake, Result, VacuumOptions, VacuumReport};
use ledgerline_cleanup::{Failures, vacuum_lake_log};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

pub use self::room::KeyRoom;
use self::room::Room;
use self::schedule::Pace;
pub use self::status::{TableFindings, status, status_after};
use self::table::{Places, TableState, chores_at_once, maintain_log};
use self::watch::Watch;

const IDLE_REQUESTS_A_SECOND: f64 = 100.0;
const VISITS_AT_ONCE: usize = 64;
const NEW_TABLES_EVERY: Duration = Duration::from_secs(10);
const AFTER_FAILURE: Duration = Duration::from_secs(5);
const AFTER_MANY_FAILURES: Duration = Duration::from_secs(300);
/// How long chores under way may take once it has been told to stop. Cutting them short is safe.
const DRAIN: Duration = Duration::from_secs(8);

/// What a maintainer has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MaintainReport {
    /// The tables of its lake. If they are many, it shares them out with other maintainers.
    pub tables: u64,
    /// Times that it looked whether a table had changed.
    pub looks: u64,
    /// Those of them that led it to read the table's log.
    pub visits: u64,
    /// Visits that ended in an error.
    pub failures: u64,
    /// Checkpoints that no committer had written.
    pub checkpoints: u64,
    /// Commits by which it resolved changes by key.
    pub resolves: u64,
    /// Times that it fell behind a table's writers, and slowed them.
    pub throttles: u64,
    /// All its compactions.
    pub compaction: CompactReport,
    /// All its cleanup.
    pub vacuum: VacuumReport,
}

impl AddAssign for MaintainReport {
    fn add_assign(&mut self, other: Self) {
        self.looks += other.looks;
        self.visits += other.visits;
        self.failures += other.failures;
        self.checkpoints += other.checkpoints;
        self.resolves += other.resolves;
        self.throttles += other.throttles;
        self.compaction += other.compaction;
        self.vacuum += other.vacuum;
    }
}

/// Makes a chore's panic a failure like any other, which is counted, reported and tried again.
async fn caught<T>(chore: impl Future<Output = Result<T>>) -> Result<T> {
    let panicked =
        || Error::Unavailable("a chore panicked, which is a bug: see the log".to_owned());
    AssertUnwindSafe(chore).catch_unwind().await.map_err(|_| panicked())?
}

/// Looks after a lake. Clones share one report.
#[derive(Clone, Debug)]
pub struct Maintainer(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    lake: Lake,
    idle_rate: f64,
    key_room: KeyRoom,
    last_contact: Mutex<Option<Instant>>,
    visits: Semaphore,
    places: Arc<Places>,
}

/// How far a maintainer may fall behind on one table before it slows that table's writers.
#[derive(Clone, Copy, Debug)]
pub struct BacklogLimits {
    /// Unresolved keys. Each costs every reader 24 bytes.
    pub keys: u64,
    /// Small files that are due to be merged.
    pub files: u64,
}

impl Default for BacklogLimits {
    fn default() -> Self {
        Self { keys: 4 << 20, files: ledgerline::FILE_BACKLOG }
    }
}

impl Maintainer {
    /// Makes no request.
    pub fn new(lake: &Lake) -> Self {
        Self::at_rate(lake, IDLE_REQUESTS_A_SECOND)
    }

    /// One that spends fewer than so many requests a second on idle tables, and not 100. With a higher
    /// rate, in a lake of over 12,000 tables, it notices sooner that an idle table is written again.
    pub fn at_rate(lake: &Lake, idle_rate: f64) -> Self {
        Self::with(lake, idle_rate, BacklogLimits::default(), KeyRoom::default())
    }

    /// Another of the same lake, with other limits and a report of its own.
    pub fn within(&self, limits: BacklogLimits) -> Self {
        Self::with(&self.0.lake, self.0.idle_rate, limits, self.0.key_room)
    }

    /// Another of the same lake, with other room for keys and a report of its own.
    pub fn with_room(&self, key_room: KeyRoom) -> Self {
        Self::with(&self.0.lake, self.0.idle_rate, self.0.places.limits, key_room)
    }

    fn with(lake: &Lake, idle_rate: f64, limits: BacklogLimits, key_room: KeyRoom) -> Self {
        Self(Arc::new(Shared {
            lake: lake.clone(),
            idle_rate,
            key_room,
            last_contact: Mutex::default(),
            visits: Semaphore::new(VISITS_AT_ONCE),
            places: Arc::new(Places::new(limits, Room::new(key_room))),
        }))
    }

    /// What it has done so far.
    pub fn report(&self) -> MaintainReport {
        *self.0.places.report.lock()
    }

    /// Whether it is running, and has lately heard from the bucket.
    pub fn is_healthy(&self) -> bool {
        self.0.last_contact.lock().is_some_and(|last| last.elapsed() < 6 * NEW_TABLES_EVERY)
    }

    /// Does every chore of every table, once. `progress` hears how many are done, of how many.
    ///
    /// A table that fails does not hold up the others. The first error comes back at the end.
    pub async fn once(&self, progress: impl Fn(u64, u64)) -> Result<MaintainReport> {
        index::make_room(&self.0.lake);
        let tables = self.0.lake.tables_and_views().await?;
        self.0.lake.writer().require_writable_lake().await?;
        let (total, mut done, mut failures) =
            (tables.len() as u64, 0, Failures::new(VISITS_AT_ONCE));
        self.0.places.report.lock().tables = total;
        let visit = async |table| self.visit(&mut TableState::new(table, true)).await;
        let mut visits = stream::iter(Vec::from_iter(tables.into_iter().map(visit)))
            .buffer_unordered(chores_at_once());
        while let Some(result) = visits.next().await {
            failures.note(result)?;
            done += 1;
            progress(done, total);
        }
        failures.end().and(self.maintain_lake().await).map(|()| self.report())
    }

    /// Looks after every table, new ones too, until `stop` is done.
    ///
    /// Fails only if it cannot use the lake to begin with. Later errors are logged and retried.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<MaintainReport> {
        index::make_room(&self.0.lake);
        self.0.lake.logs().read_for_upkeep();
        let mut reporter = self.reporter();
        let mut watch = Watch::new(self.clone(), reporter.id());
        let watching = async {
            let tables = watch.tables().await?;
            self.0.lake.writer().require_writable_lake().await?;
            self.0.lake.logs().objects().bucket().check_safe_to_write()?;
            tokio::join!(watch.follow(tables), self.keep_reporting(&mut reporter));
            Ok(())
        };
        let watched: Result<()> = tokio::select! {
            failed = watching => failed,
            () = pin!(stop) => Ok(()),
        };
        *self.0.last_contact.lock() = None;
        let _ = tokio::join!(timeout(DRAIN, watch.drain()), reporter.stop());
        watched.map(|()| self.report())
    }

    fn pace(&self) -> Pace {
        Pace::new(self.report().tables, self.0.idle_rate)
    }

    async fn visit(&self, state: &mut TableState) -> Result<()> {
        let mut done = MaintainReport::default();
        self.0.places.outcomes.lock().begin(state.table.id());
        let result = match caught(state.visit(&self.0.places, self.pace(), &mut done)).await {
            // It was dropped, which makes it the lake's to clean.
            Err(Error::NotFound(_)) => Ok(()),
            result => result,
        };
        let (table, files) = (state.table.name(), done.compaction.files_removed);
        self.0.places.outcomes.lock().end(Some(&state.table), files, result.as_ref().err());
        if let Err(error) = &result {
            done.failures += 1;
            tracing::warn!(table, %error, "a table could not be looked after");
        } else if files > 0 || done.vacuum.bytes > 0 {
            tracing::info!(
                table,
                files_compacted = files,
                bytes_deleted = done.vacuum.bytes,
                "tidied"
            );
        }
        *self.0.places.report.lock() += done;
        result
    }

    async fn maintain_lake(&self) -> Result<()> {
        let (writer, mut done) = (self.0.lake.writer(), MaintainReport::default());
        let log = writer.logs().lake();
        maintain_log(writer, &log, &*log.refresh().await?, Pace::default(), &mut done).await?;
        done.vacuum = vacuum_lake_log(writer, VacuumOptions::default()).await?;
        *self.0.places.report.lock() += done;
        Ok(())
    }
}
