//! From a target to a view: which checkpoint, which commits after it, and whether they are retained.

use std::sync::Arc;

use ledgerline_format::{
    Checkpoint, Commit, Error, LogId, Mark, Position, Result, TableId, Version,
};
use serde::{Deserialize, Serialize};

use super::names::may_be_redescribed;
use super::pinned::only_pin;
use super::{Head, Origin, Replay, Target, View, dropped};
use crate::{Base, Log, Logs};

/// Commits do not come evenly, and a second round costs more than a few requests.
const SPARE_POSITIONS: u64 = 6;

/// Selects a prefix of a table's commits. Works because all of a mark's fields rise together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limit {
    target: Target,
    lake: Position,
    /// The last version of the head that the reader goes by, for a proxy that has a later one.
    through: Version,
}

impl Limit {
    fn new(target: Target, lake: Position) -> Self {
        Self { target, lake, through: Version::MAX }
    }

    /// Whether it may end before the commits that a head has at hand.
    pub(super) fn may_end_before(self, head: Option<&Head>) -> bool {
        let first = head.and_then(|head| head.tail.commits().front());
        self.target != Target::Latest && first.is_none_or(|first| !self.includes(first.mark))
    }

    /// Whether this head has every commit that will ever be within it.
    pub(super) fn is_closed_by(self, head: &Head) -> bool {
        let table = &head.state.table;
        let next = Mark { version: table.mark.version.saturating_add(1), ..table.mark };
        table.definition.is_some() && !self.includes(next)
    }

    fn includes(self, mark: Mark) -> bool {
        mark.lake <= self.lake
            && mark.version <= self.through
            && match self.target {
                Target::Latest => true,
                Target::Version(version) => mark.version <= version,
                Target::AsOf(time) => mark.time <= time,
            }
    }

    /// A guess at how many positions to read after `from`, to pass the limit on the way to `to`.
    fn positions_between(self, from: Checkpoint, to: Checkpoint) -> u64 {
        let (low, high) = (from.mark, to.mark);
        let share = match self.target {
            Target::Latest => 1.0,
            Target::Version(version) => {
                version.abs_diff(low.version) as f64 / high.version.abs_diff(low.version) as f64
            }
            Target::AsOf(time) => time.since(low.time).div_duration_f64(high.time.since(low.time)),
        };
        let all = to.position.saturating_sub(from.position);
        ((all as f64 * share.min(1.0)) as u64).saturating_add(SPARE_POSITIONS).min(all)
    }
}

impl Logs {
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
        let limit = Limit::new(target, Position::MAX);
        let is_past = |head: &Head| !limit.includes(head.state.table.mark);
        // The past cannot change, so there the head is needed only to learn whether it has expired.
        let early = async {
            match log.last_seen().filter(|head| is_past(head)) {
                Some(known) => self.assemble(log, &known, limit).await.map(Some),
                None if target == Target::Latest => Ok(None),
                None => {
                    let contents = self.ask_contents(log, limit).await?;
                    contents.map(|(base, tail)| self.view_of(log, base, tail)).transpose()
                }
            }
        };
        let (early, head) = futures::join!(early, self.skim(log));
        let early = match early {
            Err(error @ Error::Unavailable(_)) => return Err(error),
            early => early.ok().flatten(),
        };
        let mut head = head?;
        if !is_past(&head) || may_be_redescribed(&head.state) {
            head = self.with_latest_verdicts(log, head).await?;
        }
        let state = &head.state;
        let is_retained = |view: &View| view.mark.version >= state.fence.oldest;
        match early.filter(|view| is_retained(view) && is_past(&head)) {
            Some(view) => Ok((Ok(view), head)),
            None => Ok((self.view_in(log, head.clone(), target, limit.lake).await, head)),
        }
    }

    /// The newest version within `target` that has no verdict from after the lake position `lake`.
    pub(super) async fn view_in(
        &self,
        log: &Arc<Log>,
        mut head: Arc<Head>,
        target: Target,
        lake: Position,
    ) -> Result<View> {
        let limit = Limit::new(target, lake);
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

    /// Puts a view together from a checkpoint and the commits after it, expired or not.
    async fn assemble(&self, log: &Arc<Log>, head: &Head, limit: Limit) -> Result<View> {
        let mut contents = None;
        if head.origin == Origin::Proxy {
            let through = head.state.table.mark.version;
            // Whoever wants the latest asks in the same words, so that they share the report.
            let target =
                if limit.includes(head.state.table.mark) { Target::Latest } else { limit.target };
            contents = self.ask_contents(log, Limit { target, through, ..limit }).await?;
        }
        let (base, tail) = match contents {
            Some(contents) => contents,
            None => Box::pin(log.contents(head, limit)).await?,
        };
        self.view_of(log, base, tail)
    }

    fn view_of(&self, log: &Log, base: Arc<Base>, tail: Vec<Commit>) -> Result<View> {
        let redefined = tail.iter().rev().find_map(|commit| commit.change.definition.clone());
        let definition = redefined.or_else(|| base.definition.clone());
        let mark = tail.last().map(|commit| commit.mark).or(base.checkpoint.map(|base| base.mark));
        let (Some(definition), Some(mark), LogId::Table(table)) = (definition, mark, log.id) else {
            return Err(Error::NotFound("the table did not exist at that time".to_owned()));
        };
        definition.check_readable()?;
        Ok(View { logs: self.clone(), table, mark, definition, base, tail: tail.into() })
    }
}

impl Log {
    /// The newest checkpoint within a limit, and the commits within it that follow.
    pub(super) async fn contents(
        self: &Arc<Self>,
        head: &Head,
        limit: Limit,
    ) -> Result<(Arc<Base>, Vec<Commit>)> {
        let (checkpoint, next) = self.checkpoints_around(head, |c| limit.includes(c.mark)).await?;
        let covered = checkpoint.map_or(0, |checkpoint| checkpoint.mark.version);
        if covered >= head.tail.start() {
            let base = self.base(checkpoint).await?;
            let commits = head.tail.commits().iter().take_while(|c| limit.includes(c.mark));
            let after = base.definition.is_some().then_some(covered);
            let commits = commits.filter(|commit| Some(commit.mark.version) > after);
            return Ok((base, commits.cloned().collect()));
        }
        let expected = checkpoint.zip(next).map(|(from, to)| limit.positions_between(from, to));
        let replay = self.replay(head, checkpoint).expecting(expected.unwrap_or(u64::MAX));
        let tail = replay_to(replay, head, limit).await?;
        Ok((self.base(checkpoint).await?, tail))
    }
}

/// The commits after a checkpoint and within a limit, from the log and then from the head's tail.
async fn replay_to(mut replay: Replay, head: &Head, limit: Limit) -> Result<Vec<Commit>> {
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
        // The versions before a drop stay readable until the table is purged (P8).
        _ if table.definition.is_none() || table.dropped && limit.includes(table.mark) => {
            Err(dropped())
        }
        Target::Version(version) if version > table.mark.version => Err(Error::NotFound(format!(
            "there is no version {version} yet: the latest is {}",
            table.mark.version
        ))),
        _ => Ok(()),
    }
}

fn expired(oldest: Version) -> Error {
    Error::Expired(format!("that version has expired: the oldest retained is {oldest}"))
}
