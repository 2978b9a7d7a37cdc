//! A table at one version, and several tables at one instant.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::{
    Checkpoint, Commit, Definition, Error, Filter, IdSet, LiveFile, Mark, Position, Result, RowId,
    TableId, Time, Version,
};
use ledgerline_manifest::Totals;

use super::Head;
use super::names::may_be_redescribed;
use super::pinned::only_pin;
use crate::{Base, Log, Logs};

/// How many tables a cut reads at once.
const TABLES_AT_ONCE: usize = 64;
/// A cached checkpoint is used instead of a newer one, if no further behind than this.
const REUSE_WITHIN_COMMITS: u64 = 2048;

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

/// Selects a prefix of a table's commits. Works because all of a mark's fields rise together.
#[derive(Clone, Copy)]
struct Limit {
    target: Target,
    lake: Position,
}

impl Limit {
    fn includes(self, mark: Mark) -> bool {
        mark.lake <= self.lake
            && match self.target {
                Target::Latest => true,
                Target::Version(version) => mark.version <= version,
                Target::AsOf(time) => mark.time <= time,
            }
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

    /// The dead rows within `ranges`, and perhaps other dead rows.
    pub async fn dead_rows(&self, ranges: &[RangeInclusive<RowId>]) -> Result<IdSet> {
        ask!(self.dead_rows(ranges))
    }

    /// How much the table holds.
    pub async fn totals(&self) -> Result<Totals> {
        ask!(self.totals())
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
#[derive(Clone, Debug)]
pub struct Cut {
    logs: Logs,
    /// The lake log, which was read first (R7). Its catalog has the tables' names.
    pub lake: Arc<Head>,
}

impl Cut {
    /// One table. Asking later may bring more of its single-table commits, so keep the answer.
    pub async fn view(&self, table: TableId, target: Target) -> Result<View> {
        let log = self.logs.log(table);
        let head = self.logs.with_verdicts(&log, log.refresh().await?, &self.lake).await?;
        self.logs.view_in(&log, head, target, self.lake.state.position).await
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
        Ok(Cut { logs: self.clone(), lake: self.lake().refresh().await? })
    }

    /// One table, as fresh as this call (P5).
    pub async fn view(&self, table: TableId, target: Target) -> Result<View> {
        let (view, _) = self.view_and_head(&self.log(table), target).await?;
        view
    }

    /// Also the head that it went by, which is sure of the table's name.
    pub(super) async fn view_and_head(
        &self,
        log: &Arc<Log>,
        target: Target,
    ) -> Result<(Result<View>, Arc<Head>)> {
        let limit = Limit { target, lake: Position::MAX };
        let is_past = |head: &Head| !limit.includes(head.state.table.mark);
        // The past cannot change, so there the head is needed only to learn whether it has expired.
        let (early, mut head) = match log.cached().filter(|head| is_past(head)) {
            Some(known) => {
                let (view, head) = futures::join!(self.assemble(log, &known, limit), log.refresh());
                (view.ok(), head?)
            }
            None if target == Target::Latest => {
                let head = self.settled(log).await?;
                return Ok((self.view_in(log, head.clone(), target, limit.lake).await, head));
            }
            None => (None, log.refresh().await?),
        };
        if !is_past(&head) || may_be_redescribed(&head.state) {
            head = self.with_latest_verdicts(log, head).await?;
        }
        let state = &head.state;
        match early.filter(|view| view.mark.version >= state.fence.oldest && !state.table.dropped) {
            Some(view) => Ok((Ok(view), head)),
            None => Ok((self.view_in(log, head.clone(), target, limit.lake).await, head)),
        }
    }

    async fn view_in(
        &self,
        log: &Arc<Log>,
        mut head: Arc<Head>,
        target: Target,
        lake: Position,
    ) -> Result<View> {
        let limit = Limit { target, lake };
        loop {
            if let Some(pin) = only_pin(&head, target) {
                match self.pinned(log, pin).await {
                    Err(error @ Error::Corrupt { .. }) => {
                        let later = self.settled(log).await?;
                        if later.state.table.pins.contains_key(&pin.id) {
                            return Err(error);
                        }
                        head = later;
                        continue;
                    }
                    result => return result,
                }
            }
            check_exists(&head, limit)?;
            let oldest = head.state.fence.oldest;
            let floor = head.floors.checkpoint();
            if matches!(target, Target::Version(version) if version < oldest)
                || floor.is_some_and(|floor| !limit.includes(floor.mark))
            {
                return Err(expired(oldest));
            }
            let error = match self.assemble(log, &head, limit).await {
                Ok(view) if view.mark.version < oldest => return Err(expired(oldest)),
                Err(error @ (Error::Corrupt { .. } | Error::Expired(_))) => error,
                result => return result,
            };
            // Cleanup raises the fence and the floor before it deletes, so they tell it from damage.
            let later = self.settled(log).await?;
            if (later.state.fence, later.floors.count) == (head.state.fence, head.floors.count) {
                return Err(error);
            }
            head = later;
        }
    }

    async fn assemble(&self, log: &Arc<Log>, head: &Head, limit: Limit) -> Result<View> {
        let checkpoint = log.checkpoint_where(head, |c| limit.includes(c.mark)).await?;
        let (base, tail) = if version_of(checkpoint) >= head.tail.start() {
            let base = cheapest_base(log, head, checkpoint).await?;
            let commits = head.tail.commits().iter().take_while(|c| limit.includes(c.mark));
            let after =
                base.checkpoint.map(|base| base.mark.version).filter(|_| base.definition.is_some());
            (base, commits.filter(|commit| Some(commit.mark.version) > after).cloned().collect())
        } else {
            let tail = replay_to(log, head, checkpoint, limit).await?;
            (log.base(checkpoint).await?, tail)
        };
        let redefined = tail.iter().rev().find_map(|commit| commit.change.definition.clone());
        let definition = redefined.or_else(|| base.definition.clone());
        let mark = tail.last().map(|commit| commit.mark).or(base.checkpoint.map(|base| base.mark));
        let (Some(definition), Some(mark), ledgerline_format::LogId::Table(table)) =
            (definition, mark, log.id)
        else {
            return Err(Error::NotFound("the table did not exist at that time".to_owned()));
        };
        if let Some(feature) = definition.unknown_reader_feature() {
            return Err(Error::Unsupported(format!("upgrade to read tables that use {feature:?}")));
        }
        Ok(View { logs: self.clone(), table, mark, definition, base, tail: tail.into() })
    }
}

fn version_of(checkpoint: Option<Checkpoint>) -> Version {
    checkpoint.map_or(0, |checkpoint| checkpoint.mark.version)
}

/// `newest`, or a slightly older checkpoint that needs no request, nor most likely do its pieces.
async fn cheapest_base(log: &Log, head: &Head, newest: Option<Checkpoint>) -> Result<Arc<Base>> {
    let lowest = version_of(newest).saturating_sub(REUSE_WITHIN_COMMITS).max(head.tail.start());
    let usable = head.state.checkpoints.iter().rev().filter(|older| {
        newest.is_some_and(|newest| older.number <= newest.number)
            && older.mark.version >= lowest
            && older.mark.version > head.state.fence.oldest
    });
    let cached = usable.take(16).find_map(|older| log.cached_base(older));
    match cached {
        Some(base) => Ok(base),
        None => log.base(newest).await,
    }
}

/// The commits after a checkpoint and within a limit, from the log and then from the head's tail.
async fn replay_to(
    log: &Arc<Log>,
    head: &Head,
    from: Option<Checkpoint>,
    limit: Limit,
) -> Result<Vec<Commit>> {
    let mut replay = log.replay(head, from);
    let mut commits = Vec::new();
    while let Some(run) = replay.next().await? {
        commits.extend(run.commits.into_iter().take_while(|commit| limit.includes(commit.mark)));
        let reached = replay.state().table.mark;
        if !limit.includes(reached) || limit.target == Target::Version(reached.version) {
            return Ok(commits);
        }
    }
    let unnoted = head.tail.between(replay.state().table.mark.version, Version::MAX);
    commits.extend(unnoted.into_iter().take_while(|commit| limit.includes(commit.mark)));
    Ok(commits)
}

fn check_exists(head: &Head, limit: Limit) -> Result<()> {
    let table = &head.state.table;
    match limit.target {
        _ if table.definition.is_none() || table.dropped && table.mark.lake <= limit.lake => {
            Err(no_table())
        }
        Target::Version(version) if version > table.mark.version => Err(Error::NotFound(format!(
            "there is no version {version} yet: the latest is {}",
            table.mark.version
        ))),
        _ => Ok(()),
    }
}

pub(super) fn no_table() -> Error {
    Error::NotFound("the table was dropped".to_owned())
}

fn expired(oldest: Version) -> Error {
    Error::Expired(format!("that version has expired: the oldest retained is {oldest}"))
}
