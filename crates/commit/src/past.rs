//! Reading at a time, so that it gives the same rows ever after (R14).
//!
//! A commit is dated before it is sent, and may land any time later. On a quiet table nothing shows
//! that one is on its way. So a reader that finds no segment dated after its time writes one, which
//! *closes* that time: the stalled commit loses its position, and is dated again.
//!
//! A reader that may not write asks a relay to do that. If there is none, its read fails. Any
//! reader asks first for a time that is long past, which spares it the log and a pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_bucket::Objects;
use ledgerline_format::backup::Round;
use ledgerline_format::{Action, Error, LogId, Result, TableId, Time};
use ledgerline_log::{Target, View};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Writer;

/// How far apart the clocks of a reader and a committer may be, and both be right.
const SKEW: Duration = Duration::from_secs(4);
/// A caller who asks for a time this recent by its own clock means the present.
const PRESENT: Duration = Duration::from_secs(60);
/// Machines that keep time are much closer than this.
const IN_STEP: Duration = Duration::from_millis(500);
/// The writers of a busy log close a time within this long, unasked.
const BUSY: Duration = Duration::from_secs(1);
/// A reader asks a relay beside its own write once that has taken longer than a denial does.
const OWN_TRY: Duration = Duration::from_secs(4);
/// Each read after the third needs a change of names to have landed meanwhile.
const MOST_READS: usize = 7;
/// A relay closes only so many logs a second, for all its readers.
const MOST_LOGS_ASKED: usize = 8;
const MOST_RECORDS: usize = 16;
const LOGS_AT_ONCE: usize = 64;

impl Writer {
    /// [`ledgerline_log::Logs::view_named`], for good.
    pub async fn view_named(&self, name: &str, target: Target) -> Result<View> {
        let read = || self.logs().view_named(name, target);
        self.read_for_good(target.time(), read, |view| vec![view]).await
    }

    /// [`ledgerline_log::Logs::view_opened_as`], for good.
    pub async fn view_opened_as(&self, table: TableId, name: &str, target: Target) -> Result<View> {
        let read = || self.logs().view_opened_as(table, name, target);
        self.read_for_good(target.time(), read, |view| vec![view]).await
    }

    /// [`ledgerline_log::Logs::snapshot`], for good.
    pub async fn snapshot(
        &self,
        names: Option<&[String]>,
        as_of: Option<Time>,
    ) -> Result<BTreeMap<String, View>> {
        let read = || self.logs().snapshot(names, as_of);
        self.read_for_good(as_of.unwrap_or(Time::MAX), read, |all| all.values().collect()).await
    }

    /// Has all that a table gains from now on dated after `time`, unless that has yet to come.
    pub async fn close_table(&self, table: TableId, time: Time) -> Result<()> {
        self.close_all([table.into()].into(), time).await.map(drop)
    }

    async fn read_for_good<T, F: Future<Output = Result<T>>>(
        &self,
        time: Time,
        read: impl Fn() -> F,
        views: fn(&T) -> Vec<&View>,
    ) -> Result<T> {
        if time == Time::MAX {
            return read().await;
        }
        let asked = self.objects().env().now();
        for reads in 0..MOST_READS {
            let (lake, round) = (self.logs().lake().cached(), self.objects().known_round());
            let found = match read().await {
                Err(error) if !matches!(error, Error::NotFound(_)) => return Err(error),
                found => found,
            };
            let views = found.as_ref().map(views).unwrap_or_default();
            let mut open = BTreeSet::new();
            for View { table, reach, .. } in &views {
                open.extend((reach.commits < time).then_some(LogId::from(*table)));
                open.extend((reach.names < time).then_some(LogId::Lake));
            }
            // A copy that has stopped gains nothing, and gives no view of a time that it lacks.
            open.retain(|log| self.objects().stopped_at(*log).is_none());
            // That there was no such table is the lake's word.
            if views.is_empty() && lake.is_none_or(|lake| lake.state.complete_to() < time) {
                open.insert(LogId::Lake);
            }
            if !views.iter().any(|view| view.mark.time == time) {
                let newest = views.iter().map(|view| view.reach.newest).max();
                let newest = newest.unwrap_or(self.logs().observed().newest());
                check_present(self.objects(), time, asked, newest)?;
            }
            // A reader does not found a lake.
            if open.is_empty()
                || views.is_empty() && Box::pin(self.is_no_lake()).await?
                || is_to_come(time, self.objects().now_by_any_witness())
            {
                return found;
            }
            Box::pin(self.objects().look_for_unflagged_rounds()).await?;
            if open.iter().any(|log| self.objects().stopped_at(*log).is_some()) {
                continue;
            }
            if reads == 0 && Box::pin(self.ask_to_close_first(&open, time)).await {
                continue;
            }
            if Box::pin(self.is_at_backup()).await? {
                if Box::pin(self.is_covered_for_good(round, time)).await? {
                    return found;
                }
                continue;
            }
            if !Box::pin(self.close_all(open, time)).await? {
                // It has now read the store's clock, so one wrong reply no longer counts.
                let is_future = is_to_come(time, self.objects().now_or_later());
                return if is_future { found } else { Err(not_yet_past()) };
            }
        }
        Err(still_open())
    }

    /// Reads through a relay never replace a cached head, so an empty one is read again.
    async fn is_no_lake(&self) -> Result<bool> {
        let lake = self.logs().lake();
        Ok(lake.cached().is_some_and(|it| it.state.position == 0)
            && lake.refresh().await?.state.position == 0)
    }

    /// Whether the lake is a backup, which any record would end.
    pub async fn is_at_backup(&self) -> Result<bool> {
        // A process that has its heads from a relay has read no bookmark, and only those tell of it.
        if self.logs().has_remote() && !self.objects().has_read_a_bookmark() {
            self.logs().lake().bookmark().await?;
        }
        self.objects().is_still_backup().await
    }

    /// For a read of a backup, as of the round `read`, that has found a time open. A later round may
    /// bring a commit from before that time, unless none can follow. False if it is worth another read.
    async fn is_covered_for_good(
        &self,
        read: Option<(u64, Arc<Round>)>,
        time: Time,
    ) -> Result<bool> {
        let last = self.objects().last_round().await?;
        // Only a round that was known before the read is sure to be in it.
        let Some((number, round)) =
            read.filter(|(it, _)| last.is_some_and(|(last, _)| last == *it))
        else {
            return Ok(false);
        };
        if round.sources.is_empty() && self.objects().round_time(number, &round).await? >= time {
            return Ok(true);
        }
        let why = "this is a backup, and it was copied only up to an earlier time: run `backup` \
                   again, with the right to write to the lake or beside a relay. Or read an earlier \
                   time, a version number or the latest version";
        Err(Error::Unavailable(why.to_owned()))
    }

    /// Whether relays may have closed these logs. One record closes all of the distant past.
    async fn ask_to_close_first(&self, logs: &BTreeSet<LogId>, time: Time) -> bool {
        let ask = async |log| Ok(self.route().ask_to_close(log, time).await);
        self.logs().has_remote()
            && logs.len() <= MOST_LOGS_ASKED
            && self.objects().now_or_earlier().since(time) > PRESENT
            && timeout(BUSY, close_each(logs, ask)).await == Ok(Ok(true))
    }

    /// Closes these logs up to a time, or has a relay do so. False if that time has yet to come.
    pub async fn close_all(&self, logs: BTreeSet<LogId>, time: Time) -> Result<bool> {
        // A record would end it. Only its original can close its times.
        if Box::pin(self.is_at_backup()).await? {
            return Ok(true);
        }
        self.objects().require_upgraded().await?;
        let deadline = Instant::now() + self.options().timeout;
        let by_route = |why: Error| {
            let logs = &logs;
            Box::pin(
                async move { close_each(logs, |it| self.close_by_route(it, time, &why)).await },
            )
        };
        // While a node of the store is away, no write is denied for certain. So a process whose own
        // write gets nowhere asks for help too.
        let is_helped = || by_route(still_open()).map(|closed| closed == Ok(true));
        let written = tokio::select! {
            biased;
            written = self.close_by_writing(&logs, time) => written,
            true = sleep(OWN_TRY).then(|()| is_helped()) => return Ok(true),
        };
        match written {
            Err(denial @ (Error::Denied(_) | Error::Unsupported(_))) => by_route(denial).await,
            Err(Error::Unavailable(_)) if timeout_at(deadline, is_helped()).await == Ok(true) => {
                Ok(true)
            }
            written => written,
        }
    }

    async fn close_by_writing(&self, logs: &BTreeSet<LogId>, time: Time) -> Result<bool> {
        // A denial may pass. But one that has lasted once is not waited out again.
        let written = if self.0.was_denied.load(Relaxed) && self.objects().refuses_a_write().await {
            Err(Error::Denied("the bucket refuses its writes".to_owned()))
        } else {
            close_each(logs, |log| self.close_log(log, time)).await
        };
        self.0.was_denied.store(matches!(written, Err(Error::Denied(_))), Relaxed);
        written
    }

    /// Believes only the log, so that whoever it asks can cost it nothing but time.
    async fn close_by_route(&self, id: LogId, time: Time, denial: &Error) -> Result<bool> {
        let (log, deadline) = (self.logs().log(id), Instant::now() + self.options().timeout);
        loop {
            let asked = timeout_at(deadline, self.route().ask_to_close(id, time)).await;
            if asked == Ok(false) {
                sleep((time + BUSY).since(self.objects().now_or_earlier()).min(BUSY + SKEW)).await;
            }
            let closed_to = self.logs().settled_or_stopped(&log).await?.state.complete_to();
            if closed_to >= time {
                return Ok(true);
            }
            if !asked.map_err(|_| still_open())? {
                return Err(cannot_close(time.since(closed_to), denial));
            }
        }
    }

    /// Closes a log up to a time by writing to it. False if that time has yet to come.
    pub async fn close_log(&self, id: LogId, time: Time) -> Result<bool> {
        let (objects, log) = (self.objects(), self.logs().log(id));
        for records in 0..MOST_RECORDS {
            if log.cached().is_some_and(|head| head.state.complete_to() >= time) {
                return Ok(true);
            }
            let head = self.logs().settled_or_stopped(&log).await?;
            let is_stopped = objects.stopped_at(id).is_some();
            if head.state.complete_to() >= time || head.state.position == 0 || is_stopped {
                return Ok(true);
            }
            // A relay must not end a backup for a reader's sake.
            if Box::pin(objects.is_still_backup()).await? {
                return Ok(false);
            }
            objects.prepare_to_stamp().await?;
            if is_to_come(time, objects.now()) {
                return Ok(false);
            }
            // Its committer may be another process, whose clock is a little behind.
            let seen = if records == 0 { objects.now() } else { head.state.time };
            sleep(time.next().since(seen).min(SKEW)).await;
            // The answer comes once all that is ahead of it has a verdict (R6).
            let _ = self.record(id, Action::Nothing).await?;
        }
        Err(still_open())
    }
}

async fn close_each<F: Future<Output = Result<bool>>>(
    logs: &BTreeSet<LogId>,
    close: impl Fn(LogId) -> F,
) -> Result<bool> {
    let closes = Vec::from_iter(logs.iter().copied().map(close));
    let closed: Vec<_> = stream::iter(closes).buffer_unordered(LOGS_AT_ONCE).try_collect().await?;
    Ok(!closed.contains(&false))
}

fn is_to_come(time: Time, now: Time) -> bool {
    time > now + SKEW / 2
}

/// If the log is dated ahead of the caller's clock, then commits that it has seen saved are dated
/// after what it takes for the present. Nothing tells which of the two clocks is wrong.
fn check_present(objects: &Objects, time: Time, asked: Time, newest: Time) -> Result<()> {
    let wall = objects.env().now();
    // A small lead puts only the very present in doubt. It may also have run out since the commit,
    // and then only this process's own reading of the store's clock shows it.
    let recent = if newest.since(wall) > SKEW { PRESENT } else { SKEW };
    let lead = newest.max(objects.now()).since(wall);
    if newest <= time || lead <= IN_STEP || !(asked - recent..asked + SKEW).contains(&time) {
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "saved commits are dated {:.1} s ahead of this machine's clock, so a read at its present time \
         would miss them: set the clock that is wrong, or read the latest version, or at a commit's \
         own timestamp",
        lead.as_secs_f64()
    )))
}

fn still_open() -> Error {
    Error::Unavailable("commits may yet land that are dated before that time; try again".to_owned())
}

fn not_yet_past() -> Error {
    let why = "that time is past by this machine's clock but not by the bucket's, so commits may yet \
               be dated before it: set the clock that is wrong, or read an earlier time or the latest version";
    Error::Unavailable(why.to_owned())
}

fn cannot_close(open_for: Duration, denial: &Error) -> Error {
    let why = format!(
        "a commit may yet land that is dated before that time, and only a write can rule that out. \
         Start `ledgerline relay`, which does it for readers, or read the latest version, a version \
         number, a pin, or a time at least {} s earlier. This process reaches no relay that will do \
         it, and cannot write: {denial}",
        open_for.as_secs() + 1
    );
    Error::Unavailable(why)
}
