//! What a maintainer knows of its own health, and tells others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use itertools::Itertools;
use ledgerline::{Error, Table, TableId};
use ledgerline_format::LogId;
use ledgerline_health::{Failing, Problem, REPORT_EVERY, Reporter, Upkeep, Work};
use tokio::time::{Instant, sleep};

use super::Maintainer;

/// One failure may be the bucket's passing fault.
const FAILURES_IN_A_ROW: u32 = 2;
const FAILURES_TOLD: usize = 3;
const LONGEST_ERROR: usize = 400;
const MOST_SHARED: usize = 256;
const BUSIEST: usize = 16;

/// A table's resolves run apart from the visits to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Visit,
    Resolve,
}

/// How its last visits went. An idle table takes no room here.
#[derive(Debug, Default)]
pub struct Outcomes {
    is_refused: bool,
    /// The tables whose shards it shares out with any other maintainer that comes.
    pub shared: BTreeSet<TableId>,
    /// With how many times in a row each has failed.
    failing: BTreeMap<(LogId, Task), (u32, Failing)>,
    /// When each visit that is under way began.
    visiting: BTreeMap<TableId, Instant>,
    /// How many files a table's last compaction merged, and when.
    merged: BTreeMap<TableId, (u64, Instant)>,
}

impl Outcomes {
    pub fn begin(&mut self, table: TableId) {
        self.visiting.insert(table, Instant::now());
    }

    /// Notes the end of a visit to a table, or to the lake's log, that merged so many files.
    pub fn end(&mut self, table: Option<&Table>, files: u64, error: Option<&Error>) {
        if let Some(table) = table {
            self.visiting.remove(&table.id());
            self.merged.extend((files > 0).then(|| (table.id(), (files, Instant::now()))));
        }
        self.note(table, Task::Visit, error);
    }

    pub fn resolved(&mut self, table: &Table, error: Option<&Error>) {
        self.note(Some(table), Task::Resolve, error.filter(|it| !matches!(it, Error::NotFound(_))));
    }

    fn note(&mut self, table: Option<&Table>, task: Task, error: Option<&Error>) {
        let log = (table.map_or(LogId::Lake, |table| table.id().into()), task);
        let before = self.failing.remove(&log).map_or(0, |(count, _)| count);
        if let Some(error) = error {
            let error = error.to_string().chars().take(LONGEST_ERROR).collect();
            let table = table.map(|table| table.name().to_owned());
            self.failing.insert(log, (before.saturating_add(1), Failing { table, error }));
        }
    }

    /// For a log that has been dropped, or has gone to another maintainer.
    pub fn forget(&mut self, log: LogId) {
        self.failing.retain(|(failing, _), _| *failing != log);
        if let LogId::Table(table) = log {
            self.visiting.remove(&table);
        }
    }

    /// The tables whose visits drag on, and those that have lately had the most files to merge.
    fn busiest(&mut self) -> Vec<TableId> {
        let rate =
            |(files, at): &(u64, Instant)| files * 1000 / (at.elapsed() + REPORT_EVERY).as_secs();
        let merged = std::mem::take(&mut self.merged).into_iter();
        let merged = Vec::from_iter(merged.k_smallest_by_key(BUSIEST, |(_, it)| Reverse(rate(it))));
        self.merged.extend(merged.iter().copied());
        let long = self.visiting.iter().filter(|(_, began)| began.elapsed() > REPORT_EVERY);
        let long = long.k_smallest_by_key(BUSIEST, |(_, began)| **began).map(|(table, _)| *table);
        merged.into_iter().map(|(table, _)| table).interleave(long).unique().collect()
    }
}

impl Maintainer {
    /// What is wrong with it, as far as it knows itself. Makes no request.
    pub fn problems(&self) -> Vec<Problem> {
        self.work().0.problems(&self.host())
    }

    pub(super) fn reporter(&self) -> Reporter {
        Reporter::new(self.0.lake.logs().objects().clone(), self.host())
    }

    pub(super) async fn keep_reporting(&self, reporter: &mut Reporter) -> Infallible {
        loop {
            let (work, busiest) = self.work();
            let is_refused = matches!(reporter.report(work, busiest).await, Err(Error::Denied(_)));
            self.0.places.outcomes.lock().is_refused = is_refused;
            sleep(REPORT_EVERY).await;
        }
    }

    fn host(&self) -> String {
        let author = self.0.lake.writer().options().author.as_ref();
        author.and_then(|it| it.parts()[1]).unwrap_or("an unnamed host").to_owned()
    }

    fn work(&self) -> (Work, Vec<TableId>) {
        let (logs, mut outcomes) = (self.0.lake.logs(), self.0.places.outcomes.lock());
        let busiest = outcomes.busiest();
        let heads = busiest.iter().filter_map(|table| logs.log(*table).last_seen());
        let now = logs.objects().now();
        let throttled =
            heads.filter(|head| head.state.table.reserved.throttles().any(|(_, end)| end > now));
        let failing = outcomes.failing.values().filter(|(count, _)| *count >= FAILURES_IN_A_ROW);
        let upkeep = Upkeep {
            is_refused: outcomes.is_refused,
            failing: failing.clone().count() as u64,
            failures: failing.take(FAILURES_TOLD).map(|(_, failing)| failing.clone()).collect(),
            throttled: throttled.count() as u64,
            shared: outcomes.shared.iter().copied().take(MOST_SHARED).collect(),
        };
        (Work::Maintainer(upkeep), busiest)
    }
}
