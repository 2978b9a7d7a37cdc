//! Following a table: each of its commits once and in order, as soon as it is saved.
//!
//! A confirmed head has only decided commits, and those never change. So a follower needs no fresh
//! head to be right, only to be prompt, and it may take each run of commits from anywhere.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::{Commit, Error, Mark, Position, Result, TableId, Version, layout};
use tokio::time::{Instant, sleep_until};

use crate::read::dropped;
use crate::{Head, Log, Logs, Target};

/// The pause between two looks is this share of the time for which looks have found nothing.
const BACKOFF: u32 = 4;
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// For so long after a whole look, a quiet log is polled with one get.
const LOOK_LASTS: Duration = Duration::from_secs(10);

impl Head {
    /// Fails if it shows that the commits after this one cannot be had. It may be short of that one.
    pub fn check_followable(&self, after: Mark) -> Result<()> {
        let (table, oldest) = (&self.state.table, self.state.fence.oldest);
        table.definition.iter().try_for_each(|definition| definition.check_readable())?;
        let held = self.tail.commits();
        let index = held.front().and_then(|first| after.version.checked_sub(first.mark.version));
        let same =
            index.and_then(|index| held.get(index as usize)).map_or(table.mark, |it| it.mark);
        if same.version == after.version && same.time != after.time {
            return Err(lost(after.version));
        }
        if table.dropped && table.mark.version <= after.version {
            return Err(dropped());
        }
        if after.version < oldest {
            Err(Error::changes_expired(after.version, oldest))
        } else {
            Ok(())
        }
    }
}

/// A log that has gone on without its last segments gives their versions' numbers again.
fn lost(version: Version) -> Error {
    Error::Expired(format!(
        "version {version} was lost with the end of its table's log: read the table whole, and \
         subscribe again"
    ))
}

/// A purged log cannot say what came after a version, so `NotFound` would pass for a normal end.
pub fn purged_under_follower(error: Error, after: Version) -> Error {
    match error {
        Error::NotFound(_) => Error::Expired(format!(
            "the table was dropped and is gone, with any changes after version {after}"
        )),
        error => error,
    }
}

/// Waits for a log to move. It hears at once what its own process writes or reads, and polls for the rest.
#[derive(Debug)]
pub struct Poller {
    logs: Logs,
    log: Arc<Log>,
    position: Position,
    /// When it last gave a head.
    heard: Option<Instant>,
    /// When it last had reason to expect that a look would find something.
    stirred: Option<Instant>,
}

impl Poller {
    /// A head that is past this version, or else the settled one that its next look finds.
    pub async fn head_after(&mut self, version: Version) -> Result<Arc<Head>> {
        let (logs, log) = (self.logs.clone(), self.log.clone());
        let is_first = self.heard.is_none();
        let mut look = pin!(async {
            match if is_first { None } else { log.if_still_at(version).await? } {
                Some(head) => Ok(head),
                None => logs.with_latest_verdicts(&log, log.look().await?).await,
            }
        });
        let mut is_looking = is_first;
        let head = loop {
            let published = log.claims.published.notified();
            let known = log.cached().filter(|_| self.heard.is_some()).inspect(|it| self.note(it));
            if let Some(head) = known.filter(|head| head.state.table.mark.version > version) {
                break head;
            }
            tokio::select! {
                biased;
                head = &mut look, if is_looking => break head?,
                () = published => {}
                () = sleep_until(self.next_look()), if !is_looking => is_looking = true,
            }
        };
        self.note(&head);
        self.heard = Some(Instant::now());
        logs.unless_stopped(&log, head)
    }

    fn note(&mut self, head: &Head) {
        if head.state.position > self.position {
            self.position = head.state.position;
            if !self.log.wrote(head) || head.state.undecided().next().is_some() {
                self.stirred = Some(Instant::now());
            }
        }
    }

    fn next_look(&self) -> Instant {
        let heard = self.heard.unwrap_or_else(Instant::now);
        self.stirred.map_or(heard + LONGEST_PAUSE, |stirred| {
            let pause = heard.duration_since(stirred) / BACKOFF;
            heard.max(stirred) + pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
        })
    }
}

impl Log {
    /// The head that is in hand, if it ends with this version and nothing seems to follow. The next
    /// position may have been filled and trimmed, which only a later look shows.
    async fn if_still_at(&self, version: Version) -> Result<Option<Arc<Head>>> {
        let is_recent = self.staleness() < LOOK_LASTS && !self.objects.bucket().is_folder();
        let is_still = |head: &Arc<Head>| {
            head.state.table.mark.version == version && head.state.queue.is_empty()
        };
        let Some(head) = self.cached().filter(|head| is_recent && is_still(head)) else {
            return Ok(None);
        };
        let next = layout::segment(self.id, head.state.position + 1);
        Ok(self.objects.get(&next, Some(0..1), Hedging::Prompt).await?.is_none().then_some(head))
    }
}

/// A place in a table's history, which moves on. It reads nothing ahead but one run of the log.
pub struct Follower {
    table: TableId,
    after: Mark,
    poller: Poller,
    /// The rest of the way to the last head that it took from the bucket.
    backlog: Option<BoxStream<'static, Result<Vec<Commit>>>>,
    /// Whether it may pass over the commits that mean nothing in [hindsight](ledgerline_format::Hindsight).
    only_resolves: bool,
}

impl Logs {
    /// Makes no request.
    pub fn poller(&self, table: TableId) -> Poller {
        let (logs, log) = (self.clone(), self.log(table));
        Poller { logs, log, position: 0, heard: None, stirred: None }
    }

    /// Follows a table from one of its commits. Makes no request.
    pub fn follow(&self, table: TableId, after: Mark) -> Follower {
        Follower { table, after, poller: self.poller(table), backlog: None, only_resolves: false }
    }

    /// The same for a reader who looks for resolves, which may pass over other commits. It goes on
    /// from those that `head` has, which come with it.
    pub(crate) fn follow_resolves(
        &self,
        table: TableId,
        after: Mark,
        head: &Head,
    ) -> (Follower, Vec<Commit>) {
        // A repair may have given that version to another commit, which only a head that has it shows.
        let is_same = head.tail.start() < after.version && head.check_followable(after).is_ok();
        let held =
            Vec::from_iter(head.tail.after(after.version).filter(|_| is_same).unwrap_or_default());
        let after = held.last().map_or(after, |last| last.mark);
        (Follower { only_resolves: true, ..self.follow(table, after) }, held)
    }
}

impl Follower {
    /// The next commits, or none if a second or so brings none. After an error it is where it was.
    pub async fn next(&mut self) -> Result<Vec<Commit>> {
        let commits = Box::pin(self.fetch()).await?;
        let mut expected = commits.iter().zip(self.after.version + 1..);
        if !self.only_resolves && !expected.all(|(commit, version)| commit.mark.version == version)
        {
            self.backlog = None;
            let problem = format!("the commits after version {} have a gap", self.after.version);
            return Err(Error::corrupt(&layout::home(self.table.into()), problem));
        }
        if let Some(last) = commits.last() {
            self.after = last.mark;
        }
        Ok(commits)
    }

    async fn fetch(&mut self) -> Result<Vec<Commit>> {
        let Mark { version, time, .. } = self.after;
        let explain = |error| purged_under_follower(error, version);
        loop {
            if let Some(mut backlog) = self.backlog.take()
                && let Some(commits) = backlog.try_next().await.map_err(explain)?
            {
                self.backlog = Some(backlog);
                return Ok(commits);
            }
            if let Some(remote) = self.poller.logs.remote()
                && let Some(commits) =
                    remote.commits(self.table, self.after, self.only_resolves).await
            {
                commits.last().inspect(|last| self.poller.logs.observed().note(last.mark.time));
                return Ok(commits);
            }
            let head = self.poller.head_after(version).await.map_err(explain)?;
            head.check_followable(self.after)?;
            if version <= head.tail.start() && version < head.state.table.mark.version {
                // The head does not reach back to that version, and so cannot tell whose it is now.
                let then = self.poller.logs.view(self.table, Target::Version(version)).await;
                if then.map_err(explain)?.mark.time != time {
                    return Err(lost(version));
                }
            }
            match head.state.table.mark.version {
                latest if latest < version => return Err(lost(version)),
                latest if latest == version => return Ok(Vec::new()),
                latest => {
                    self.backlog =
                        Some(self.poller.log.commits(&head, version + 1..=latest).boxed());
                }
            }
        }
    }
}

impl std::fmt::Debug for Follower {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Follower").field(&self.table).field(&self.after.version).finish()
    }
}
