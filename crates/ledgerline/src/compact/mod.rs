//! Compaction: the same rows with the same ids, in fewer files. `spec/compaction.md` explains it.
//!
//! A run goes round: it surveys the table, cuts the free work into jobs, and takes them in random
//! order. Each job reserves its files in the log first, so any number of runs can share a table.

mod backlog;
mod budget;
pub(crate) mod by_writers;
mod doomed;
mod job;
mod plan;
mod revived;
pub(crate) mod sort;
mod spans;
mod survey;
#[cfg(test)]
mod tests;

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use ledgerline_data::Task;
use ledgerline_format::IdSet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::budget::Budget;
use self::doomed::Doomed;
use self::job::Job;
pub use self::plan::RIPE_AGE;
use self::plan::{Group, Rules};
use self::survey::{Horizon, Surveyor, Work};
use crate::chore::FIRST_CHORE_ID;
use crate::{Definition, Result, Table, TableView, Target, Time, Version, invalid};

const TARGET_BYTES: u64 = 128 << 20;
/// While one job waits for the log or an upload, the other reads.
const JOBS_AT_ONCE: usize = 2;
/// Jobs of small files mostly wait for the bucket and hold little, so more of them run together.
const SMALL_JOBS_AT_ONCE: usize = 8;
const SMALL_JOB_BYTES: u64 = 16 << 20;
/// A maintainer may be alone with thousands of files a second. Other compactors leave jobs to their peers.
const TINY_JOBS_AT_ONCE: usize = 32;
const TINY_JOB_BYTES: u64 = 4 << 20;
/// A survey older than this is made again before more of its jobs begin.
const SURVEY_LASTS: Duration = Duration::from_secs(5);
/// A run gives up after this many surveys in a row that led to no commit.
const MOST_SETBACKS: u32 = 16;
const POLL: Duration = Duration::from_millis(500);
/// How long a full run waits for other compactors to let go of the files that it must rewrite.
const LONGEST_WAIT: Duration = Duration::from_mins(10);

/// How much rewriting a tidier table is worth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effort {
    /// For calling again and again beside streams: lets files gather, and merges many at a time.
    Background,
    /// Merges small files at once, but does not rewrite a far larger one for their sake.
    #[default]
    Normal,
    /// Merges all small files, and leaves no row or column that was deleted before it began, or else fails.
    Full,
}

/// How to compact.
#[derive(Clone, Debug)]
pub struct CompactOptions {
    /// How long files should be. By default the table's `target-bytes` property, or 128 MiB.
    /// They are shorter in a process that has under 24 times as much memory.
    pub target_bytes: Option<u64>,
    /// Rewrites every partition in the order of these columns. In the background it orders only
    /// what is rewritten anyway, as the table's `sort-by` property always does.
    pub sort_by: Vec<String>,
    /// A sort that needs more memory than this, or than a sixteenth of the process's, spills to the
    /// temporary folder. It does take room for a few of its longest rows, whatever this says.
    pub sort_memory_bytes: usize,
    /// How much to rewrite.
    pub effort: Effort,
}

impl Default for CompactOptions {
    fn default() -> Self {
        let (sort_by, effort) = (Vec::new(), Effort::Normal);
        Self { target_bytes: None, sort_by, sort_memory_bytes: 512 << 20, effort }
    }
}

impl CompactOptions {
    /// For a process that keeps a table compact.
    pub fn background() -> Self {
        Self { effort: Effort::Background, ..Self::default() }
    }
}

/// What a run of compaction did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CompactReport {
    /// Its last commit.
    pub version: Option<Version>,
    /// Rewrites that it began.
    pub attempts: u64,
    /// Those that were committed.
    pub commits: u64,
    /// Those that lost their files to another commit.
    pub conflicts: u64,
    /// Jobs that it left unread, because another compactor had just taken them.
    pub yielded: u64,
    /// Files that left the table. Cleanup deletes them once no retained version needs them.
    pub files_removed: u64,
    /// Files that took their place.
    pub files_added: u64,
    /// The length of the removed files.
    pub bytes_removed: u64,
    /// The length of all the files that it wrote.
    pub bytes_written: u64,
    /// The length of those that were never committed.
    pub bytes_wasted: u64,
    /// Dead rows that it left out.
    pub rows_dropped: u64,
}

impl AddAssign for CompactReport {
    fn add_assign(&mut self, other: Self) {
        self.version = self.version.max(other.version);
        self.attempts += other.attempts;
        self.commits += other.commits;
        self.conflicts += other.conflicts;
        self.yielded += other.yielded;
        self.files_removed += other.files_removed;
        self.files_added += other.files_added;
        self.bytes_removed += other.bytes_removed;
        self.bytes_written += other.bytes_written;
        self.bytes_wasted += other.bytes_wasted;
        self.rows_dropped += other.rows_dropped;
    }
}

/// The options, with the table's properties filling their gaps.
struct Settings {
    target_bytes: u64,
    sort_by: Vec<String>,
    sort_memory: sort::Memory,
    is_background: bool,
    is_light: bool,
}

impl Settings {
    fn new(options: &CompactOptions, view: &TableView) -> Result<Self> {
        let (shape, budget) = (view.shape(), view.table().lake.budget());
        let property = |name| shape.definition().properties.get(name);
        let preferred = || property("target-bytes").map_or(Some(TARGET_BYTES), |n| n.parse().ok());
        let target_bytes = options.target_bytes.or_else(preferred).filter(|bytes| *bytes > 0);
        let target_bytes =
            target_bytes.ok_or_else(|| invalid("`target-bytes` must be a positive number"))?;
        let mut sort_by = options.sort_by.clone();
        sort_by.iter().try_for_each(|name| shape.column(name).map(drop))?;
        if sort_by.is_empty() {
            // A column may have been dropped since the property was set.
            let names = property("sort-by").into_iter().flat_map(|names| names.split(','));
            let names = names.map(str::trim).filter(|name| shape.column(name).is_ok());
            sort_by = names.map(str::to_owned).collect();
        }
        Ok(Self {
            target_bytes: budget.target_within(target_bytes),
            sort_by,
            sort_memory: budget.sort_within(options.sort_memory_bytes),
            is_background: options.effort == Effort::Background,
            is_light: false,
        })
    }
}

impl Table {
    /// Merges small files and rewrites those with many dead rows, as they are at this call.
    ///
    /// It changes no row, and commutes with appends, deletes, updates and upserts. Unless it is
    /// [`Effort::Background`], it [resolves](Self::resolve) first.
    pub async fn compact(&self, options: CompactOptions) -> Result<CompactReport> {
        self.compactor(options).run(|_, _| ()).await
    }

    /// For compacting with progress, or again and again: it remembers what it has had to read.
    pub fn compactor(&self, options: CompactOptions) -> Compactor {
        let table = Self { token: None, ..self.clone() };
        let surveyor = Surveyor::default();
        Compactor { table, options, surveyor, is_automatic: false, is_light: false }
    }

    /// One for a maintainer. It begins no job in a version that has `auto-compact` off.
    pub fn automatic_compactor(&self, options: CompactOptions) -> Compactor {
        Compactor { is_automatic: true, ..self.compactor(options) }
    }

    /// One of those that does only the merges that take a moment.
    pub fn light_compactor(&self) -> Compactor {
        Compactor { is_light: true, ..self.automatic_compactor(CompactOptions::background()) }
    }
}

/// Compacts one table.
#[derive(Debug)]
pub struct Compactor {
    table: Table,
    options: CompactOptions,
    surveyor: Surveyor,
    is_automatic: bool,
    is_light: bool,
}

impl Compactor {
    /// Does [`Table::compact`]. `progress` is told the files rewritten, and how many there are.
    pub async fn run(&mut self, progress: impl Fn(u64, u64) + Sync) -> Result<CompactReport> {
        let mut view = self.table.view(Target::Latest).await?;
        view.definition().check_writable()?;
        if self.options.effort != Effort::Background && view.log_view().backlog() > 0 {
            self.table.resolve().await?;
            view = self.table.view(Target::Latest).await?;
        }
        let horizon = Horizon::of(&view).await?;
        let (mut report, mut setbacks, mut awaited) = (CompactReport::default(), 0, None);
        let (mut doomed, mut waited) = (Doomed::default(), Duration::ZERO);
        if self.options.effort == Effort::Full {
            // Counts of dead rows from an earlier run are only roughly right.
            self.surveyor = Surveyor::default();
            doomed = Doomed::of(&view, horizon).await?;
        }
        while setbacks < MOST_SETBACKS
            && (!self.is_automatic || is_auto_compacted(view.definition()))
        {
            let settings =
                Settings { is_light: self.is_light, ..Settings::new(&self.options, &view)? };
            let reservations = self.reservations().await?;
            let jobs = self.survey(&view, &settings, horizon, &reservations, &doomed).await?;
            if jobs.is_empty() && !doomed.is_empty() {
                // Another compactor has their files, and may have read them before the delete or drop.
                if waited >= LONGEST_WAIT {
                    break;
                }
                setbacks += u32::from(reservations.is_empty());
                waited += POLL;
                tokio::time::sleep(POLL).await;
            } else if jobs.is_empty() {
                // Their holders may be dead, and then the work falls to this run.
                let awaited = awaited.get_or_insert_with(|| reservations.clone());
                let is_open = awaited.iter().any(|held| reservations.contains(held));
                if !is_open || self.options.effort == Effort::Background {
                    break;
                }
                tokio::time::sleep(POLL).await;
            } else {
                let commits = report.commits;
                work(&view, Arc::new(settings), self.is_automatic, jobs, &mut report, &progress)
                    .await?;
                setbacks = if report.commits > commits { 0 } else { setbacks + 1 };
            }
            view = self.table.view(Target::Latest).await?;
            if !doomed.is_empty() {
                doomed = doomed.left_in(&view, horizon).await?;
            }
        }
        if !doomed.is_empty() {
            return Err(doomed.unfinished(&view).await?);
        }
        // The new files are not in the key index, and there may be no maintainer to add them.
        if self.options.effort != Effort::Background
            && view.may_have_index()
            && let Err(error) = self.table.index_keys().await
        {
            tracing::warn!(table = self.table.name(), %error, "new keys could not be indexed");
        }
        progress(report.files_removed, report.files_removed);
        Ok(report)
    }

    /// How many files a run would rewrite, reserved or not. Zero for a table of under `least` files.
    pub async fn files_due(&mut self, least: u64) -> Result<u64> {
        let view = self.table.view(Target::Latest).await?;
        if view.log_view().totals().await?.files < least {
            return Ok(0);
        }
        let (settings, horizon) = (Settings::new(&self.options, &view)?, Horizon::of(&view).await?);
        let jobs = self.survey(&view, &settings, horizon, &[], &Doomed::default()).await?;
        Ok(jobs.iter().flatten().flatten().count() as u64)
    }

    /// Which files are reserved until when, by the head that the last view read.
    async fn reservations(&self) -> Result<Vec<(IdSet, Time)>> {
        let logs = self.table.lake.logs();
        let head = self.table.last_head().await?;
        let held = head.state.table.reserved.in_force(logs.objects().now());
        let held = held.filter(|(reservation, _)| reservation.files.max() < Some(FIRST_CHORE_ID));
        Ok(held.map(|(reservation, until)| (reservation.files.clone(), *until)).collect())
    }

    /// The free jobs, in random order.
    async fn survey(
        &mut self,
        view: &TableView,
        settings: &Settings,
        horizon: Horizon,
        reservations: &[(IdSet, Time)],
        doomed: &Doomed,
    ) -> Result<Vec<Vec<Group>>> {
        let (objects, effort) = (self.table.lake.logs().objects(), self.options.effort);
        let rules = Rules { effort, target_bytes: settings.target_bytes, now: objects.now() };
        let reserved = reservations.iter().fold(IdSet::new(), |all, (files, _)| all | files);
        let sorts = !self.options.sort_by.is_empty() && effort != Effort::Background;
        let mut work = Work::default();
        if sorts {
            work.groups = survey::everything(view, rules, horizon, &reserved).await?;
        }
        if self.is_light {
            work = survey::light(view, rules, horizon, &reserved).await?;
        } else if !sorts || work.groups.is_empty() && !doomed.is_empty() {
            // Another compactor may have moved doomed rows to a file that is past the horizon.
            work = self.surveyor.tidy(view, rules, horizon, &reserved, &doomed.rows).await?;
        }
        if self.is_automatic && may_follow_its_source(view).await? {
            work.groups.retain(|group| group.iter().any(|live| live.file.adopted().is_none()));
        }
        let mut jobs = rules.jobs(work.groups);
        jobs.extend(work.spans);
        jobs.sort_by_cached_key(|_| objects.env().random());
        Ok(jobs)
    }
}

/// Whether a maintainer may compact the table.
pub fn is_auto_compacted(definition: &Definition) -> bool {
    !definition.turns_off("auto-compact")
}

/// Once an adopted file has been rewritten, its table can no longer catch up with its source.
async fn may_follow_its_source(view: &TableView) -> Result<bool> {
    Ok(view.definition().adoption.is_some()
        && view.table().head().await?.state.table.is_as_adopted())
}

/// Does jobs until there are no more, or the survey that found them looks out of date.
async fn work(
    view: &TableView,
    settings: Arc<Settings>,
    is_automatic: bool,
    mut jobs: Vec<Vec<Group>>,
    report: &mut CompactReport,
    progress: &(impl Fn(u64, u64) + Sync),
) -> Result<()> {
    let total = report.files_removed + jobs.iter().flatten().flatten().count() as u64;
    let (began, mut running) = (Instant::now(), FuturesUnordered::new());
    let places = |groups: &[Group]| {
        let bytes = groups.iter().map(|group| plan::bytes(group)).fold(0, u64::saturating_add);
        match bytes {
            ..=TINY_JOB_BYTES if is_automatic => TINY_JOBS_AT_ONCE,
            _ if bytes <= SMALL_JOB_BYTES => SMALL_JOBS_AT_ONCE,
            _ if groups.len() > 1 && groups.iter().flatten().all(spans::is_carried) => {
                SMALL_JOBS_AT_ONCE
            }
            _ => JOBS_AT_ONCE,
        }
    };
    loop {
        progress(report.files_removed, total);
        while let Some(groups) = jobs.pop_if(|groups| running.len() < places(groups)) {
            let (view, settings) = (view.clone(), settings.clone());
            // One core cannot merge thousands of files a second.
            let needs_core = is_automatic && !running.is_empty();
            let job = async move { Job::new(&view, &settings, groups).run().await };
            running.push(if needs_core { Task::spawn(job).boxed() } else { job.boxed() });
        }
        let Some(done) = running.next().await.transpose()? else { return Ok(()) };
        *report += done;
        if done.commits == 0 || began.elapsed() > SURVEY_LASTS {
            jobs.clear();
        }
    }
}
