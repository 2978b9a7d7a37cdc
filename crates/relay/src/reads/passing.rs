//! Passing on what another relay says of its table, to the callers that it has sent away.
//!
//! This relay is one reader to that one, however many it serves, and proves its right as any does.
//! A head is fresh because the call that brings it began after those of all who share it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_format::{Commit, Mark, TableId};
use ledgerline_log::{Report, Target};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::cache::Kept;
use super::enclose::sent_bytes;
use super::feeds::{LINGER, LONGEST_HOLD};
use super::looks::LOOKS_AT_ONCE;
use super::{Found, Query, Reader, Reads};
use crate::Relay;
use crate::sharing::{Sharing, Until};

/// The least time between two calls for one table's head.
const GAP: Duration = Duration::from_millis(20);
/// After so long, beyond any hold, this relay reads the bucket itself.
const PATIENCE: Duration = Duration::from_secs(1);
const REPORTS_BYTES: usize = 32 << 20;
/// A table's last commits are kept within both of these, for subscribers that lag behind the others.
const WINDOW_BYTES: u64 = 32 << 20;
const WINDOW: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Passing {
    reader: Arc<Reader>,
    calls: Sharing<TableId, Option<Arc<Report>>>,
    /// Each table's last, whose sections need not be sent again.
    reports: Mutex<Kept<TableId, Arc<Report>>>,
    /// With when each was last asked for.
    windows: Mutex<BTreeMap<TableId, (watch::Receiver<Window>, Instant)>>,
    /// How many heads it has passed on, and how many replies with commits.
    counts: [AtomicU64; 2],
}

/// Consecutive commits, as the table's relay gave them.
#[derive(Debug)]
struct Window {
    /// The commit before the first.
    start: Mark,
    /// With when each came.
    commits: VecDeque<(Commit, Instant)>,
    bytes: u64,
}

impl Window {
    fn end(&self) -> Mark {
        self.commits.back().map_or(self.start, |(commit, _)| commit.mark)
    }

    /// The commits after this very one, if it reaches that.
    fn after(&self, mark: Mark) -> Option<impl Iterator<Item = &Commit>> {
        let count = usize::try_from(mark.version.checked_sub(self.start.version)?).ok()?;
        let last = count.checked_sub(1).map(|last| Some(self.commits.get(last)?.0.mark));
        let is_same = last.unwrap_or(Some(self.start))?.time == mark.time;
        is_same.then(|| self.commits.range(count..).map(|(commit, _)| commit))
    }

    fn extend(&mut self, commits: Vec<Commit>) {
        while let Some((oldest, came)) = self.commits.front()
            && (self.bytes > WINDOW_BYTES || came.elapsed() > WINDOW)
        {
            (self.start, self.bytes) = (oldest.mark, self.bytes - sent_bytes(oldest));
            self.commits.pop_front();
        }
        self.bytes += commits.iter().map(sent_bytes).sum::<u64>();
        self.commits.extend(commits.into_iter().map(|commit| (commit, Instant::now())));
    }
}

impl Passing {
    pub fn new(reader: Arc<Reader>) -> Self {
        let (windows, counts) = Default::default();
        let reports = Mutex::new(Kept::new(REPORTS_BYTES));
        Self { reader, calls: Sharing::new(LOOKS_AT_ONCE), reports, windows, counts }
    }

    /// What the relay of this table answers, if that is soon.
    pub async fn ask(&self, table: TableId, query: Query) -> Option<Found> {
        let patience = PATIENCE + query.hold().unwrap_or_default();
        timeout(patience, self.reader.ask_owner(table, query)).await.ok()?
    }

    async fn fetch_report(&self, table: TableId) -> Option<Arc<Report>> {
        let earlier = self.reports.lock().get(&table);
        let held = earlier.as_deref().map(Report::sections).unwrap_or_default();
        let query = Query::Head { table, target: Some(Target::Latest), held };
        let Found::Head(report) = self.ask(table, query).await? else { return None };
        let report = Arc::new(report.filled_from(earlier.as_deref())?);
        self.reports.lock().put(table, report.clone(), report.bytes());
        Some(report)
    }

    /// Ends when nobody asks any more, or the table's relay gives nothing that follows.
    async fn supply(&self, table: TableId, window: watch::Sender<Window>) {
        while self.windows.lock().get(&table).is_some_and(|(_, asked)| asked.elapsed() < LINGER) {
            let after = window.borrow().end();
            let query = Query::Commits { table, after, hold: LONGEST_HOLD };
            let Some(Found::Commits(Some(commits))) = self.ask(table, query).await else { return };
            let versions = commits.iter().map(|commit| commit.mark.version);
            if !versions.eq((after.version..).skip(1).take(commits.len())) {
                return;
            }
            window.send_modify(|window| window.extend(commits));
        }
    }
}

impl Reads {
    /// As [`Relay::passed_on`].
    pub fn passed_on(&self) -> [u64; 2] {
        self.passing.counts.each_ref().map(|count| count.load(Relaxed))
    }

    /// As [`Self::report`], unless the table's relay gives none.
    pub(super) async fn pass_report(
        self: &Arc<Self>,
        table: TableId,
        target: Option<Target>,
    ) -> Option<Report> {
        let reads = self.clone();
        let fetch = async move { Ok(reads.passing.fetch_report(table).await) };
        let report = self.passing.calls.run(table, Until::ItBegins(GAP), fetch).await.ok()?.0?;
        self.passing.counts[0].fetch_add(1, Relaxed);
        Some(report.for_target(target))
    }

    /// As [`Self::commits`], unless what the table's relay has lately given does not reach them.
    pub(super) async fn pass_commits(
        self: &Arc<Self>,
        table: TableId,
        after: Mark,
        hold: Duration,
    ) -> Option<Bytes> {
        let mut window = self.window(table, after);
        let news = window.wait_for(|window| window.end().version > after.version);
        if matches!(timeout(hold.min(LONGEST_HOLD), news).await, Ok(Err(_))) {
            return None;
        }
        let reply = self.feeds.encloser.reply_as_given(table, window.borrow().after(after)?);
        let reply = reply.await?;
        self.passing.counts[1].fetch_add(1, Relaxed);
        Some(reply)
    }

    /// The table's window, which begins at this commit if it is new.
    fn window(self: &Arc<Self>, table: TableId, start: Mark) -> watch::Receiver<Window> {
        let mut windows = self.passing.windows.lock();
        if let Some((window, asked)) = windows.get_mut(&table) {
            *asked = Instant::now();
            return window.clone();
        }
        let (sender, window) = watch::channel(Window { start, commits: VecDeque::new(), bytes: 0 });
        windows.insert(table, (window.clone(), Instant::now()));
        drop(windows);
        // However its task ends, the next caller begins another.
        let end = move |reads: Arc<Self>| drop(reads.passing.windows.lock().remove(&table));
        let reads = scopeguard::guard(self.clone(), end);
        tokio::spawn(async move { reads.passing.supply(table, sender).await });
        window
    }
}

impl Relay {
    /// How many heads of other relays' tables it has passed on, and how many replies with commits.
    pub fn passed_on(&self) -> [u64; 2] {
        self.reads.passed_on()
    }
}
