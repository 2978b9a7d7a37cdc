//! A table at one version, and the tables that a transaction reads.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline_format::{
    Commit, Definition, Error, Filter, IdSet, LiveFile, Mark, Position, Result, RowId, TableId,
    Time, Unresolved, Version,
};
use ledgerline_manifest::{Manifests, Totals};
use parking_lot::Mutex;

use super::{Head, TABLES_AT_ONCE};
use crate::{Base, Log, Logs, Need};

/// Which version to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Target {
    /// The newest.
    #[default]
    Latest,
    /// This one.
    Version(Version),
    /// The newest whose time is no later than this.
    AsOf(Time),
}

impl Target {
    /// The time whose names it goes by.
    pub fn time(self) -> Time {
        if let Self::AsOf(time) = self { time } else { Time::MAX }
    }
}

/// A table at one version: a checkpoint, and the commits after it. It never moves.
#[derive(Clone, Debug)]
pub struct View {
    pub(super) logs: Logs,
    /// The table.
    pub table: TableId,
    /// The version.
    pub mark: Mark,
    /// The table's definition at that version.
    pub definition: Arc<Definition>,
    /// The checkpoint.
    pub base: Arc<Base>,
    /// The commits after it.
    pub tail: Arc<[Commit]>,
    /// For a view at a time: whether another read could give another.
    pub reach: Reach,
}

/// How far the heads that a view was read from reached (R14).
#[derive(Clone, Copy, Debug, Default)]
pub struct Reach {
    /// The table gains no commit that is dated up to this.
    pub commits: Time,
    /// The name that it was found by changes hands at no time up to this, unless the table gives it up.
    pub names: Time,
    /// The time of the table's newest commit or change of name.
    pub newest: Time,
}

impl Reach {
    pub(super) fn of(head: &Head) -> Self {
        let (commits, newest) = (head.state.complete_to(), head.state.newest_time());
        Self { commits, names: Time::MAX, newest }
    }

    /// The same, for a table that was found by a name in `lake`.
    pub(super) fn by_name_in(self, lake: &Head) -> Self {
        Self { names: lake.state.complete_to(), ..self }
    }
}

/// Asks the manifests, and asks again from a newer checkpoint if cleanup retired this one.
macro_rules! ask {
    ($view:ident.$question:ident($($argument:expr),*)) => {{
        let mut view = $view.clone();
        loop {
            let (manifests, base) = (view.logs.manifests(), &view.base.manifest);
            match manifests.$question(view.table, base, &view.tail, $($argument),*).await {
                Err(error @ Error::Corrupt { .. }) => view = Box::pin(view.rebased(error)).await?,
                result => break result,
            }
        }
    }};
}

impl View {
    /// The live files that may hold a row that meets `filter`, by ascending id.
    pub async fn files(&self, filter: &Filter) -> Result<Vec<LiveFile>> {
        ask!(self.files(filter))
    }

    /// The live files shorter than `below_bytes`, by ascending id.
    pub async fn small_files(&self, below_bytes: u64) -> Result<Vec<LiveFile>> {
        ask!(self.small_files(below_bytes))
    }

    /// The ids of the live files.
    pub async fn ids(&self) -> Result<IdSet> {
        ask!(self.ids())
    }

    /// Those of the files with these ids that are live, by ascending id.
    pub async fn files_by_id(&self, ids: &IdSet) -> Result<Vec<LiveFile>> {
        ask!(self.files_by_id(ids))
    }

    /// The dead rows within `ranges`, and perhaps others. [`Self::unresolved`] takes more away.
    pub async fn dead_rows(&self, ranges: &[RangeInclusive<RowId>]) -> Result<IdSet> {
        ask!(self.dead_rows(ranges))
    }

    /// The changes by key whose old rows are not among the dead yet, oldest first.
    pub async fn unresolved(&self) -> Result<Vec<Unresolved>> {
        ask!(self.unresolved())
    }

    /// About how much those changes weigh, counted in keys. Zero only if there are none.
    pub fn backlog(&self) -> u64 {
        Manifests::backlog(&self.base.manifest, &self.tail)
    }

    /// The hashes, within `ranges`, of the files that were ever imported.
    pub async fn imported(&self, ranges: &[RangeInclusive<u64>]) -> Result<IdSet> {
        ask!(self.imported(ranges))
    }

    /// How much the table holds.
    pub async fn totals(&self) -> Result<Totals> {
        ask!(self.totals())
    }

    /// The commits after a version, up to this one, oldest first and in batches.
    pub async fn commits_after(
        &self,
        version: Version,
    ) -> Result<impl Stream<Item = Result<Vec<Commit>>> + Send + use<>> {
        self.commits_in(version.saturating_add(1)..=self.mark.version).await
    }

    /// The same, of some versions that are no later than this one.
    pub async fn commits_in(
        &self,
        versions: RangeInclusive<Version>,
    ) -> Result<impl Stream<Item = Result<Vec<Commit>>> + Send + use<>> {
        let log = self.logs.log(self.table);
        let head = match log.last_seen() {
            Some(head) if head.state.table.mark.version >= self.mark.version => head,
            _ => self.logs.settled(&log).await?,
        };
        Ok(log.commits(&head, versions))
    }

    /// Turns an error about a missing file into `Expired`, if this version has since expired.
    pub async fn explain(&self, error: Error) -> Error {
        match error {
            Error::Corrupt { .. } => self.reopen().await.err().unwrap_or(error),
            _ => error,
        }
    }

    async fn reopen(&self) -> Result<Self> {
        let log = self.logs.log(self.table);
        let head = self.logs.settled(&log).await?;
        self.logs.view_in(&log, head, Target::Version(self.mark.version), Position::MAX).await
    }

    async fn rebased(&self, error: Error) -> Result<Self> {
        let view = self.reopen().await?;
        let is_same =
            (view.base.checkpoint, &view.base.pin) == (self.base.checkpoint, &self.base.pin);
        if is_same { Err(error) } else { Ok(view) }
    }
}

/// Several tables, with every transaction in all of them or in none (P4).
///
/// Each is read only when it is asked for, so unlike [`Logs::snapshot`] they need not be in order.
#[derive(Clone, Debug)]
pub struct Cut {
    pub(super) logs: Logs,
    /// The time of the newest commit that this process knew of when it began.
    pub(super) known: Time,
    /// The tables that were read just before it began. `known` covers all their earlier commits.
    pub(super) covered: Vec<TableId>,
    /// The tables that could not be read early enough to fit the others.
    pub(super) unfitted: Arc<Mutex<BTreeSet<TableId>>>,
    /// The lake log, which was read first (R7). Its catalog has the tables' names.
    pub lake: Arc<Head>,
}

impl Cut {
    /// One table. Asking later may bring more of its single-table commits, so keep the answer.
    pub async fn view(&self, table: TableId, target: Target) -> Result<View> {
        let log = self.logs.log(table);
        let head = self.logs.with_verdicts(&log, log.head(Need::Whole).await?, &self.lake).await?;
        self.view_in(&log, head, target).await
    }

    /// Leaves out the first commit that was decided after this cut, and all that follow it.
    pub(super) async fn view_in(
        &self,
        log: &Arc<Log>,
        head: Arc<Head>,
        target: Target,
    ) -> Result<View> {
        let view = self.logs.view_in(log, head.clone(), target, self.lake.state.position).await?;
        let (version, position) = (view.mark.version, self.lake.state.position);
        if head.state.table.mark.lake > position && target != Target::Version(version) {
            let next = version.saturating_add(1);
            let commits = Box::pin(log.commits(&head, next..=next).try_concat()).await?;
            if let Some(left_out) = commits.first().filter(|it| it.mark.lake > position) {
                // A verdict that is lost would pass for one that came after this cut.
                Box::pin(self.logs.check_verdict(left_out)).await?;
            }
        }
        Ok(view)
    }

    /// Several tables, in the order given.
    pub async fn views(&self, tables: Vec<TableId>, target: Target) -> Result<Vec<View>> {
        let views = stream::iter(tables).map(|table| self.view(table, target));
        views.buffered(TABLES_AT_ONCE).try_collect().await
    }
}

impl Logs {
    /// Begins a consistent read of several tables.
    pub async fn cut(&self) -> Result<Cut> {
        let lake = self.lake().head(Need::Whole).await?;
        let known = self.observed().newest().max(lake.state.newest_time());
        Ok(Cut { logs: self.clone(), known, covered: Vec::new(), unfitted: Arc::default(), lake })
    }
}
