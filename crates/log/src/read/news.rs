//! Waiting for a table's next commits.
//!
//! All in a process who wait on one log share one watch. Any head that the process reads or writes
//! wakes them, and meanwhile one of them looks at the bucket, the less often the quieter the log is.
//! Beside a relay it is the relay that waits so, for all its callers, and its own commits wake it.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_format::{Commit, Error, Result, TableId, Version};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

use super::proxy::Found;
use super::{Head, Query, RecentFiles, dropped};
use crate::{Log, Logs};

/// The pause between looks is this share of the time since the last commit was seen.
const PAUSE_DIVISOR: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A process that wrote the last segment is likely to write the next, and to need no look.
const PAUSE_AFTER_WRITING: Duration = Duration::from_millis(150);
/// A proxy holds a call no longer than this, or its caller would take it for dead.
pub const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// A caller who is behind gets about this many commits at a time.
const MOST_COMMITS: usize = 2048;

/// What has happened to a table since some version.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct News {
    /// Consecutive commits, from the next version on. There may be more to come.
    /// A proxy may have enclosed their carried files.
    pub commits: Vec<Commit>,
}

/// What those who wait on a log share.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    latest: watch::Sender<Option<Sighting>>,
    /// Held by the one who looks. It has when the last look ended.
    looking: Mutex<Option<Instant>>,
    /// Present once this process has been asked for the log's news.
    pub(super) recent_files: OnceLock<Arc<RecentFiles>>,
}

/// The first head that showed the newest version.
#[derive(Clone, Debug)]
struct Sighting {
    head: Arc<Head>,
    at: Instant,
    is_own: bool,
}

impl Watch {
    /// Tells of a confirmed head, and whether this process's committer brought it.
    pub fn show(&self, head: &Arc<Head>, is_own: bool) {
        self.latest.send_if_modified(|latest| {
            let is_news = latest.as_ref().is_none_or(|it| version(head) > version(&it.head));
            if is_news {
                *latest = Some(Sighting { head: head.clone(), at: Instant::now(), is_own });
            }
            is_news
        });
    }

    /// How long to wait before the next look.
    fn pause(&self, looked: Option<Instant>) -> Duration {
        let Some(Sighting { at, is_own, .. }) = *self.latest.borrow() else {
            return Duration::ZERO;
        };
        let looked = looked.map_or(at, |looked| looked.max(at));
        let least = if is_own { PAUSE_AFTER_WRITING } else { Duration::from_millis(2) };
        ((looked - at) / PAUSE_DIVISOR).clamp(least, LONGEST_PAUSE).saturating_sub(looked.elapsed())
    }
}

fn version(head: &Head) -> Version {
    head.state.table.mark.version
}

impl Logs {
    /// The commits of a table after a version. There are none if `wait` passes before the first.
    ///
    /// A drop is a commit like any other, and after it comes `NotFound`.
    pub async fn news(&self, table: TableId, after: Version, wait: Duration) -> Result<News> {
        let began = Instant::now();
        let query = || {
            let wait = wait.saturating_sub(began.elapsed()).min(LONGEST_HOLD);
            Query::News { table, after, wait }
        };
        while let Some(Found::News(news)) = self.ask(query()).await? {
            if let Some(last) = news.commits.last() {
                self.observed().note(last.mark.time);
            } else if began.elapsed() < wait {
                continue;
            }
            return Ok(news);
        }
        self.own_news(table, after, wait.saturating_sub(began.elapsed())).await
    }

    /// The same, with no proxy.
    pub(super) async fn own_news(
        &self,
        table: TableId,
        after: Version,
        wait: Duration,
    ) -> Result<News> {
        let log = self.log(table);
        let Ok(head) = timeout(wait, self.head_past(&log, after)).await else {
            return Ok(News::default());
        };
        let mut head = head?;
        loop {
            check_retained(&head, after)?;
            let error = match first_commits(&log, &head, after).await {
                Err(error @ (Error::Corrupt { .. } | Error::Expired(_))) => error,
                commits => return Ok(News { commits: commits? }),
            };
            // Cleanup may have trimmed the stretch that was being read, and left a later start.
            let earlier = std::mem::replace(&mut head, self.settled(&log).await?);
            if (head.state.fence, head.floors.count) == (earlier.state.fence, earlier.floors.count)
            {
                return Err(error);
            }
        }
    }

    /// Waits for a head with a commit after a version.
    async fn head_past(&self, log: &Log, after: Version) -> Result<Arc<Head>> {
        let mut latest = log.watch.latest.subscribe();
        let mut look = pin!(self.keep_looking(log));
        loop {
            match latest.borrow_and_update().as_ref().map(|it| &it.head) {
                Some(head) if version(head) > after => return Ok(head.clone()),
                Some(head) if head.state.table.dropped => break,
                _ => {}
            }
            tokio::select! {
                biased;
                _ = latest.changed() => {}
                error = &mut look => return Err(error),
            }
        }
        // The drop may have been undone since it was seen.
        let head = self.settled(log).await?;
        if version(&head) > after { Ok(head) } else { Err(dropped()) }
    }

    async fn keep_looking(&self, log: &Log) -> Error {
        let mut looked = log.watch.looking.lock().await;
        loop {
            self.objects().pause(log.watch.pause(*looked)).await;
            // A transaction's verdict is news too, though it does not move this log.
            match async { self.with_latest_verdicts(log, log.probe_head().await?).await }.await {
                Ok(head) => log.watch.show(&head, false),
                Err(error) => return error,
            }
            *looked = Some(Instant::now());
        }
    }

    /// Turns an error about a missing file into `Expired`, if the changes after a version have expired.
    pub async fn explain_changes(&self, table: TableId, after: Version, error: Error) -> Error {
        if !matches!(error, Error::Corrupt { .. }) {
            return error;
        }
        let head = self.settled(&self.log(table)).await;
        head.and_then(|head| check_retained(&head, after)).err().unwrap_or(error)
    }
}

async fn first_commits(log: &Arc<Log>, head: &Head, after: Version) -> Result<Vec<Commit>> {
    if let Some(recent) = head.tail.after(after) {
        return Ok(recent.iter().take(MOST_COMMITS).cloned().collect());
    }
    let (mut runs, mut commits) = (pin!(log.commits(head, after + 1..=Version::MAX)), Vec::new());
    while commits.len() < MOST_COMMITS
        && let Some(run) = runs.try_next().await?
    {
        commits.extend(run);
    }
    Ok(commits)
}

fn check_retained(head: &Head, after: Version) -> Result<()> {
    let floor = head.floors.checkpoint().map_or(0, |floor| floor.mark.version);
    let oldest = head.state.fence.oldest.max(floor);
    if after >= oldest {
        return Ok(());
    }
    Err(Error::Expired(format!(
        "the changes after version {after} have expired: the oldest retained version is {oldest}"
    )))
}
