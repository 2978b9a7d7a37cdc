//! A table at one version.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::Stream;
use ledgerline_format::{
    Among, Commit, Definition, Error, Filter, IdSet, LiveFile, Mark, Position, Result, RowId,
    TableId, Time, Unresolved, Version,
};
use ledgerline_manifest::{Commits, Manifests, Totals};
use serde::{Deserialize, Serialize};

use super::Head;
use crate::{Base, Logs};

/// Which version to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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
    pub tail: Commits,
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
/// A question on which no append bears is asked `of eventful` commits alone.
macro_rules! ask {
    ($view:ident.$question:ident($($argument:expr),*) $(of $some:ident)?) => {{
        let mut view = $view.clone();
        loop {
            let (manifests, base) = (view.logs.manifests(), &view.base.manifest);
            match manifests.$question(view.table, base, &view.tail$(.$some())?, $($argument),*).await {
                Err(error @ Error::Corrupt { .. }) => view = Box::pin(view.rebased(error)).await?,
                result => break result,
            }
        }
    }};
}

impl View {
    /// The live files that may hold a row that meets `filter`, by ascending id.
    pub async fn files(&self, filter: &Filter) -> Result<Vec<LiveFile>> {
        ask!(self.files_after(filter))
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
        ask!(self.dead_rows(ranges) of eventful)
    }

    /// How many rows are dead.
    pub async fn dead_count(&self) -> Result<u64> {
        ask!(self.dead_count() of eventful)
    }

    /// The changes by key whose old rows are not among the dead yet, oldest first.
    pub async fn unresolved(&self) -> Result<Vec<Unresolved>> {
        ask!(self.unresolved() of eventful)
    }

    /// The same changes, with only some of their keys.
    pub async fn unresolved_among(&self, among: &Among<'_>) -> Result<Vec<Unresolved>> {
        ask!(self.unresolved_among(among) of eventful)
    }

    /// About how much those changes weigh, counted in keys. Zero only if there are none.
    pub fn backlog(&self) -> u64 {
        Manifests::backlog(&self.base.manifest, self.tail.eventful())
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
            _ => self.logs.settled_or_stopped(&log).await?,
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
        let head = self.logs.settled_or_stopped(&log).await?;
        self.logs.view_in(&log, head, Target::Version(self.mark.version), Position::MAX).await
    }

    async fn rebased(&self, error: Error) -> Result<Self> {
        let view = self.reopen().await?;
        let is_same =
            (view.base.checkpoint, &view.base.pin) == (self.base.checkpoint, &self.base.pin);
        if is_same { Err(error) } else { Ok(view) }
    }
}
