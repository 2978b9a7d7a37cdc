//! When a table's next resolve is made, and by what means.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::maybe_done;
use ledgerline::chore::Chore;
use ledgerline::{Error, Result, Table, TableView, Target, Version};
use ledgerline_data::Task;
use ledgerline_format::{Commit, Shards, State};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Backlog, Shared};
use crate::crew::{self, Crew};
use crate::live_rows::{LiveRows, rows_of};
use crate::schedule::{PRESSED_PAUSE, SHORTEST_PAUSE};
use crate::table::Places;

/// Every reader has to fetch and sort a backlog, which for so many keys takes as long as all else.
const HEAVY_BACKLOG: u64 = 32 << 10;
/// A stream counts as heavy for this long after such a backlog.
const STAYS_HEAVY: Duration = Duration::from_secs(5);
/// Resolves come often enough for about so many keys each, but no closer than [`LEAST_PAUSE`].
const KEYS_PER_RESOLVE: u64 = 64 << 10;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// A heavy backlog of so many changes is a stream's, and not that of one large write.
const STREAM_CHANGES: usize = 16;
/// Where readers wait for them, resolves begin no closer than this.
const PROMPT_PAUSE: Duration = Duration::from_millis(80);
/// Such resolves go on for this long between two looks at the table's head.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
/// Changes that come within this time of each other are a stream, and readers are told to wait for it.
const STAYS_PROMPT: Duration = Duration::from_secs(10);
/// So many resolves in that time make it worth having the keys in memory, if there is plenty.
const STEADY_RESOLVES: usize = 4;
/// Reading every key again is dear, so they stay in memory through a lull this long.
const KEYS_KEPT: Duration = Duration::from_mins(5);
/// Another maintainer that has reserved the chore and resolves nothing is given this long.
const LONGEST_STALL: Duration = Duration::from_mins(2);
/// Shards for whose keys it had no room are resolved by the index for so long.
const WITHOUT_ROOM: Duration = Duration::from_secs(30);

async fn until_heavy(table: &Table) {
    loop {
        sleep(PRESSED_PAUSE / 2).await;
        let view = table.view(Target::Latest).await;
        if view.is_ok_and(|view| view.log_view().backlog() >= HEAVY_BACKLOG) {
            return;
        }
    }
}

/// What the task remembers from one resolve to the next.
pub struct Rounds<'a> {
    shared: &'a Shared,
    table: &'a Table,
    places: &'a Arc<Places>,
    /// The id under which the task reserves the chore.
    lease: u64,
    rows: Option<LiveRows>,
    /// Those, while they are read beside resolves that do without them.
    loading: Option<Task<Option<LiveRows>>>,
    /// The next round's look at the table, if that has begun.
    look: Option<Task<TableView>>,
    /// The shards that it last set out to read, and when it found no room for them.
    sought: Shards,
    /// How many rows the table had then, if it sought them as one of a crew.
    sought_among: u64,
    lacked_room: Option<Instant>,
    /// Present while the table is too much for one maintainer.
    crew: Option<Crew>,
    /// When the last round began, and the last that found a heavy backlog.
    last: Option<Instant>,
    last_heavy: Option<Instant>,
    /// The table's last resolve, and when the task made it or first saw it.
    resolved: Option<(Version, Instant)>,
    /// If the table's readers wait for resolves: when each recent one ended, and its weight.
    recent: VecDeque<(Instant, u64)>,
}

impl<'a> Rounds<'a> {
    pub fn new(shared: &'a Shared, table: &'a Table, places: &'a Arc<Places>, lease: u64) -> Self {
        let (look, sought, lacked_room, crew) = Default::default();
        let (rows, loading, last, last_heavy, resolved, recent) = Default::default();
        Self {
            shared,
            table,
            places,
            lease,
            rows,
            loading,
            look,
            sought,
            sought_among: 0,
            lacked_room,
            crew,
            last,
            last_heavy,
            resolved,
            recent,
        }
    }

    fn was_heavy_within(&self, span: Duration) -> bool {
        self.last_heavy.is_some_and(|last| last.elapsed() < span)
    }

    /// The weight of the recent resolves that ended within this time.
    fn resolved_within(&self, span: Duration) -> u64 {
        self.recent.iter().filter(|(at, _)| at.elapsed() < span).map(|(_, keys)| keys).sum()
    }

    /// Resolves the backlog. Gives how long after its start the next round is due, if any is.
    pub async fn next(&mut self) -> Result<Option<Duration>> {
        // It gives this up before it waits for changes, or a few streams would have all the places.
        let place = self.places.resolves.acquire().await;
        let began = Instant::now();
        let view = match self.look.take() {
            Some(look) => look.await?,
            None => self.table.view(Target::Latest).await?,
        };
        let (keys, last) = (view.log_view().backlog(), self.last.replace(began));
        let (head, is_awaited) = (self.table.last_head().await?, view.readers_await_resolves());
        let is_taken = self.is_taken(&head.state, keys);
        if crew::wants_help(&view, &head.state)
            || self.rows.is_some() && crew::is_shared(&view, &head.state)
            || self.shared.is_behind.load(Relaxed) && is_awaited
        {
            self.join_crew();
        }
        if self.crew.is_some() {
            drop(place);
            return Box::pin(self.share(&view, &head.state, is_taken)).await.map(Some);
        }
        self.recent.retain(|(at, _)| at.elapsed() < KEYS_KEPT && !is_taken);
        let is_prompt = self.resolved_within(STAYS_PROMPT) > 0;
        if is_taken || !self.was_heavy_within(KEYS_KEPT) && self.recent.is_empty() {
            (self.rows, self.loading) = (None, None);
        }
        self.shared.promise(is_prompt && (keys > 0 || self.shared.is_prompt.load(Relaxed)));
        if keys > 0 && is_taken {
            self.shared.found(Backlog::Taken);
            // Whoever has so many keys waiting may soon want help.
            return Ok(Some(if keys >= HEAVY_BACKLOG { PRESSED_PAUSE } else { SHORTEST_PAUSE }));
        }
        // Prompt resolves keep the backlog short, so there it is what they have taken that counts.
        let (was_heavy, load) =
            (self.was_heavy_within(STAYS_HEAVY), keys + self.resolved_within(STAYS_HEAVY));
        let is_heavy =
            was_heavy || keys >= HEAVY_BACKLOG || is_prompt && keys > 0 && load >= HEAVY_BACKLOG;
        self.shared.found(if is_heavy { Backlog::Heavy } else { Backlog::Light });
        if is_prompt && (keys == 0 || self.rows.is_some()) {
            drop(place);
            self.keep_up(&view).await?;
            return Ok(Some(Duration::ZERO));
        } else if keys == 0 {
            let stays = is_heavy
                || self.rows.is_some()
                || self.resolved_within(STAYS_PROMPT + SHORTEST_PAUSE) > 0;
            return Ok(stays.then(|| if is_awaited { PRESSED_PAUSE } else { self.shared.pause() }));
        }

        let is_stream = keys >= HEAVY_BACKLOG
            && (was_heavy || view.log_view().unresolved().await?.len() >= STREAM_CHANGES);
        let is_steady = self
            .recent
            .iter()
            .nth_back(STEADY_RESOLVES - 1)
            .is_some_and(|(at, _)| at.elapsed() < STAYS_PROMPT);
        if is_stream
            || is_steady && (is_heavy || self.places.room.can_spare(head.state.table.next_row))
        {
            let is_too_large = self.rows.is_none()
                && self.loading.is_none()
                && is_awaited
                && !self.places.room.has_memory_for(rows_of(&view).await?);
            if is_too_large {
                self.join_crew();
                return Ok(Some(Duration::ZERO));
            } else if self.rows.is_none() {
                self.begin_to_load(&view, Shards::ALL);
            }
        }
        // With no index yet, even a few keys take a scan of the table. A stream must not wait for that.
        let (table, may_be_overtaken) = (self.table, !is_heavy && self.rows.is_none());
        let resolved = tokio::select! {
            biased;
            resolved = self.resolve(&view, is_stream) => resolved?,
            () = Box::pin(until_heavy(table)), if may_be_overtaken => return Ok(Some(Duration::ZERO)),
        };
        drop(place);
        self.note(resolved, keys, began, is_awaited);
        if load >= HEAVY_BACKLOG {
            self.last_heavy = Some(Instant::now());
        }
        if is_awaited {
            if self.rows.is_some() {
                self.keep_up(&view).await?;
            }
            return Ok(Some(PROMPT_PAUSE));
        }
        let gathered_in = last.map_or(SHORTEST_PAUSE, |last| began - last).min(SHORTEST_PAUSE);
        let pause = gathered_in.mul_f64(KEYS_PER_RESOLVE as f64 / keys as f64);
        Ok(Some(pause.clamp(LEAST_PAUSE, self.shared.pause())))
    }

    fn join_crew(&mut self) {
        let loaded = self.loaded();
        self.crew.get_or_insert_with(|| Crew::join(self.table, self.places, loaded));
    }

    /// Leaves its shards to others.
    pub fn leave_crew(&mut self) {
        if self.crew.take().is_some() {
            (self.rows, self.loading) = (None, None);
        }
    }

    /// The shards whose keys it has.
    fn loaded(&self) -> Shards {
        self.rows.as_ref().map_or(Shards::default(), LiveRows::shards)
    }

    /// A round as one of a crew. Whichever has reserved the chore also has the index and the throttle.
    async fn share(&mut self, view: &TableView, state: &State, is_taken: bool) -> Result<Duration> {
        view.definition().check_writable()?;
        let (began, keys) = (Instant::now(), view.log_view().backlog());
        self.recent.retain(|(at, _)| at.elapsed() < KEYS_KEPT);
        let is_new = self.crew.as_ref().is_some_and(|crew| crew.joined.elapsed() < KEYS_KEPT);
        if keys == 0 && !is_new && self.recent.is_empty() {
            self.leave_crew();
            return Ok(Duration::ZERO);
        }
        let is_heavy = keys >= HEAVY_BACKLOG || self.was_heavy_within(STAYS_HEAVY);
        self.shared.found(if is_taken {
            Backlog::Taken
        } else if is_heavy {
            Backlog::Heavy
        } else {
            Backlog::Light
        });
        self.shared.promise(!is_taken);
        self.take_loaded().await?;

        let claimed =
            self.crew.as_ref().map_or(Shards::default(), |crew| crew.claimed(self.loaded()));
        let missing = claimed - self.loaded();
        // Superseded rows count too, and shards that nobody has resolved for a while have many.
        let has_fewer = missing.len() < self.sought.len()
            || self.lacked_room.is_some()
                && rows_of(view).await? < self.sought_among - self.sought_among / 16;
        if self.lacked_room.is_some_and(|at| at.elapsed() < WITHOUT_ROOM) && !has_fewer {
            let behind = missing
                & state.table.shards_behind(state.table.lag.map_or(view.version(), |lag| lag.last));
            if keys > 0 && !behind.is_empty() {
                let resolved = Box::pin(view.resolve_in(behind)).await?;
                self.note(resolved, keys, began, true);
            }
        } else if !missing.is_empty() && self.crew.as_ref().is_some_and(Crew::is_settled) {
            if self.loading.is_none() {
                self.sought_among = rows_of(view).await?;
            }
            self.begin_to_load(view, missing);
        }
        let Some(rows) = &mut self.rows else { return Ok(LEAST_PAUSE) };
        rows.ceded = self.crew.as_ref().map_or(Shards::default(), Crew::ceded);
        self.keep_up(view).await.map(|()| Duration::ZERO)
    }

    fn begin_to_load(&mut self, view: &TableView, shards: Shards) {
        if self.loading.is_some() {
            return;
        }
        let (view, room) = (view.clone(), self.places.room.clone());
        let load = async move {
            let began = Instant::now();
            let Some(rows) = Box::pin(LiveRows::load(&view, shards, &room)).await? else {
                return Ok(None);
            };
            let (table, shards, took) = (view.table().name(), shards.len(), began.elapsed());
            tracing::info!(table, shards, ?took, "read the keys");
            // So that the shards which are being resolved do not wait for these to catch up.
            let rows = Box::pin(rows.follow(view.table().version().await?)).await?;
            let (commits, took) =
                (rows.as_ref().map(|it| it.version() - view.version()), began.elapsed() - took);
            tracing::info!(table, commits, ?took, "followed the log from there");
            Ok(rows)
        };
        (self.loading, self.sought, self.lacked_room) = (Some(Task::spawn(load)), shards, None);
    }

    /// Adds to its rows those that it has finished reading.
    async fn take_loaded(&mut self) -> Result<()> {
        let Some(loading) = self.loading.take_if(|task| task.is_finished()) else { return Ok(()) };
        let Some(new) = unless_expired(loading.await)? else {
            self.lacked_room = Some(Instant::now());
            return Ok(());
        };
        self.rows = match self.rows.take() {
            Some(rows) => unless_expired(Box::pin(rows.absorb(new)).await)?,
            None => Some(new),
        };
        Ok(())
    }

    fn note(&mut self, resolved: Option<Version>, keys: u64, began: Instant, is_awaited: bool) {
        let (took, from_memory) = (began.elapsed(), self.rows.is_some());
        self.shared.has_keys.store(from_memory, Relaxed);
        tracing::debug!(table = self.table.name(), keys, resolved, ?took, from_memory, "resolved");
        self.places.report.lock().resolves += u64::from(resolved.is_some());
        self.resolved = resolved.map(|it| (it, Instant::now())).or(self.resolved);
        self.recent.extend(is_awaited.then(|| (Instant::now(), keys)));
    }

    /// For a short while, resolves each change as it comes. If it lacks the table's keys, it only
    /// waits for a commit after `view`.
    async fn keep_up(&mut self, view: &TableView) -> Result<()> {
        let (deadline, mut lost_at) = (Instant::now() + BETWEEN_LOOKS, 0);
        if self.rows.is_none() {
            let mut follower =
                self.table.lake().logs().follow(self.table.id(), view.log_view().mark);
            let is_news =
                |commits: Vec<Commit>| commits.iter().any(|it| it.change.by_key.is_some());
            while let Ok(commits) = timeout_at(deadline, follower.next()).await
                && !is_news(commits?)
                && Instant::now() < deadline
            {}
            return Ok(());
        }
        // Resolves go on while it looks at the table for the next round.
        let table = self.table.clone();
        let look = Task::spawn(async move {
            sleep_until(deadline).await;
            table.view(Target::Latest).await
        });
        while !look.is_finished() && Instant::now() < deadline + BETWEEN_LOOKS {
            let last = self.resolved.map_or(0, |(version, _)| version);
            self.step(async |rows| rows.follow(last.max(view.version())).await).await?;
            self.step(async |rows| rows.await_change(lost_at, deadline).await).await?;
            let Some(version) = (self.rows.as_ref())
                .filter(|rows| rows.backlog() > 0 && rows.version() > lost_at)
                .map(LiveRows::version)
            else {
                break;
            };
            self.shared.promise(*self.shared.backlog.lock() != Backlog::Taken);
            match (self.resolve_promptly().await?, &self.crew) {
                (Some(_), _) => {}
                // Whoever had its shards before goes on until it has won once, so it must not come late.
                (None, Some(_)) => lost_at = version,
                (None, None) => break,
            }
        }
        if Instant::now() >= deadline {
            self.look = Some(look);
        }
        Ok(())
    }

    /// Resolves the version that its rows have come to. They follow the log until the next resolve is
    /// due, or that would begin with all that came meanwhile, and a slow one would make the next slow too.
    async fn resolve_promptly(&mut self) -> Result<Option<Version>> {
        let Some(rows) = &mut self.rows else { return Ok(None) };
        let (began, keys, resolve) = (Instant::now(), rows.backlog(), rows.resolve(true));
        let mut resolve = pin!(maybe_done(Task::spawn(async move {
            let resolved = resolve.await?;
            if resolved.is_some() {
                sleep_until(began + PROMPT_PAUSE).await;
            }
            Ok(resolved)
        })));
        self.step(async |rows| rows.follow_during(resolve.as_mut()).await).await?;
        resolve.as_mut().await;
        let resolved = resolve.take_output().unwrap_or(Ok(None))?;
        self.note(resolved, keys, began, true);
        if self.resolved_within(STAYS_HEAVY) >= HEAVY_BACKLOG {
            self.last_heavy = Some(Instant::now());
        }
        Ok(resolved)
    }

    /// Moves its rows on, if it has any. It loses them if the log no longer leads on from them.
    async fn step(
        &mut self,
        step: impl AsyncFnOnce(LiveRows) -> Result<Option<LiveRows>>,
    ) -> Result<()> {
        let Some(rows) = self.rows.take() else { return Ok(()) };
        self.rows = unless_expired(Box::pin(step(rows)).await)?;
        if self.rows.is_none() {
            tracing::info!(table = self.table.name(), "gave up the keys");
        }
        Ok(())
    }

    /// Whether another maintainer is doing the work.
    fn is_taken(&mut self, state: &State, keys: u64) -> bool {
        let (last, now) = (state.table.last_resolve, self.table.lake().logs().objects().now());
        let has_resolved = self.resolved.is_some_and(|(known, _)| known < last);
        let (_, since) = match self.resolved {
            Some(known) if !has_resolved => known,
            _ => *self.resolved.insert((last, Instant::now())),
        };
        match Chore::KeepResolving.holder(state, now) {
            Some(holder) => holder.id != self.lease && since.elapsed() < LONGEST_STALL,
            // Under a heavy stream that was a writer, or a compaction by hand.
            None if self.crew.is_some() => false,
            None => has_resolved && keys < HEAVY_BACKLOG && !self.was_heavy_within(KEYS_KEPT),
        }
    }

    async fn resolve(&mut self, view: &TableView, is_stream: bool) -> Result<Option<Version>> {
        view.definition().check_writable()?;
        // Under a heavy stream, resolves by the index would only slow the reading of the keys.
        if let Some(loading) = self.loading.take_if(|task| is_stream || task.is_finished()) {
            self.rows = unless_expired(loading.await)?;
        }
        let had_rows = self.rows.is_some();
        self.step(async |rows| rows.follow(view.version()).await).await?;
        if had_rows && self.rows.is_none() && is_stream {
            self.rows = unless_expired(
                Box::pin(LiveRows::load(view, Shards::ALL, &self.places.room)).await,
            )?;
        }
        if let Some(rows) = &mut self.rows {
            return rows.resolve(view.readers_await_resolves()).await;
        }
        match Box::pin(view.resolve()).await? {
            None => Box::pin(self.table.resolve()).await,
            resolved => Ok(resolved),
        }
    }
}

fn unless_expired(rows: Result<Option<LiveRows>>) -> Result<Option<LiveRows>> {
    if let Err(Error::Expired(_)) = rows { Ok(None) } else { rows }
}
