//! From a target to a view: which checkpoint, which commits after it, and whether they are retained.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_format::{
    Checkpoint, Commit, Error, LogId, Mark, Position, Result, TableId, Time, Version,
};
use serde::{Deserialize, Serialize};

use super::names::may_be_redescribed;
use super::pinned::only_pin;
use super::{Head, Reach, Replay, Target, View, dropped};
use crate::{Log, Logs};

/// Commits do not come evenly, and a second round costs more than a few requests.
const SPARE_POSITIONS: u64 = 6;

/// Selects a prefix of a table's commits. Works because all of a mark's fields rise together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limit {
    target: Target,
    lake: Position,
}

impl From<Target> for Limit {
    fn from(target: Target) -> Self {
        Self { target, lake: Position::MAX }
    }
}

impl Head {
    /// Whether a limit takes in all that its newest checkpoint covers.
    pub fn is_recent(&self, limit: Limit) -> bool {
        self.state.checkpoints.newest().is_none_or(|newest| limit.includes(newest.mark))
    }
}

impl Limit {
    /// Whether it takes in this commit.
    pub fn includes(self, mark: Mark) -> bool {
        mark.lake <= self.lake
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
    pub(super) fn view_and_head<'a>(
        &'a self,
        log: &'a Arc<Log>,
        target: Target,
    ) -> BoxFuture<'a, Result<(Result<View>, Arc<Head>)>> {
        Box::pin(async move {
            let limit = Limit::from(target);
            let is_past = |head: &Head| !limit.includes(head.state.table.mark);
            // The past cannot change, so there the head is needed only to learn whether it has expired.
            let is_known =
                |head: &Arc<Head>| is_past(head) && !(self.has_remote() && head.is_recent(limit));
            let skim = self.skim(log, Some(target));
            let (early, mut head) = match log.last_seen().filter(is_known) {
                Some(known) => {
                    let (view, head) = futures::join!(self.assemble(log, &known, limit), skim);
                    (view.ok(), head?)
                }
                None => (None, skim.await?),
            };
            if !is_past(&head) || may_be_redescribed(&head.state) {
                head = self.settle(log, head).await?;
            }
            let state = &head.state;
            let early = early.filter(|view| !was_dropped(&head, target, view));
            match early.filter(|view| view.mark.version >= state.fence.oldest) {
                Some(view) => Ok((Ok(View { reach: Reach::of(&head), ..view }), head)),
                None => Ok((self.view_in(log, head.clone(), target, limit.lake).await, head)),
            }
        })
    }

    /// The newest version within `target` that has no verdict from after the lake position `lake`.
    pub(super) fn view_in<'a>(
        &'a self,
        log: &'a Arc<Log>,
        mut head: Arc<Head>,
        target: Target,
        lake: Position,
    ) -> BoxFuture<'a, Result<View>> {
        Box::pin(async move {
            let limit = Limit { target, lake };
            check_copied(self.objects().stopped_at(log.id), target)?;
            loop {
                if let Some(pin) = only_pin(&head, target) {
                    match self.pinned(log, pin).await {
                        Err(error @ Error::Corrupt { .. }) => {
                            let later = self.settled_or_stopped(log).await?;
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
                    Ok(view) if was_dropped(&head, target, &view) => return Err(dropped()),
                    Err(error @ (Error::Corrupt { .. } | Error::Expired(_))) => error,
                    result => return result,
                };
                // Cleanup raises the fence and the floor before it deletes, so they tell it from damage.
                let later = self.settled_or_stopped(log).await?;
                if (later.state.fence, later.floors.count) == (head.state.fence, head.floors.count)
                {
                    return Err(error);
                }
                head = later;
            }
        })
    }

    /// Puts a view together from a checkpoint and the commits after it, expired or not.
    async fn assemble(&self, log: &Arc<Log>, head: &Head, limit: Limit) -> Result<View> {
        let (reach, older) = (Reach::of(head), self.head_past(log, head, limit).await?);
        let head = older.as_ref().unwrap_or(head);
        let (checkpoint, next) = log.checkpoints_around(head, |c| limit.includes(c.mark)).await?;
        let covered = checkpoint.map_or(0, |checkpoint| checkpoint.mark.version);
        let packed = head.packed.as_ref().filter(|_| checkpoint == head.state.checkpoints.newest());
        let (base, tail) = if let Some(packed) = packed {
            (log.base(checkpoint).await?, packed.up_to(|mark| limit.includes(mark)))
        } else if covered >= head.tail.start() {
            let base = log.base(checkpoint).await?;
            let commits = head.tail.commits().iter().take_while(|c| limit.includes(c.mark));
            let after = base.definition.is_some().then_some(covered);
            let commits = commits.filter(|commit| Some(commit.mark.version) > after);
            (base, Vec::from_iter(commits.cloned()).into())
        } else {
            let expected = checkpoint.zip(next).map(|(from, to)| limit.positions_between(from, to));
            let replay = log.replay(head, checkpoint).expecting(expected.unwrap_or(u64::MAX));
            let tail = replay_to(replay, head, limit).await?;
            (log.base(checkpoint).await?, tail.into())
        };
        let redefined =
            tail.eventful().iter().rev().find_map(|commit| commit.change.definition.clone());
        let definition = redefined.or_else(|| base.definition.clone());
        let mark = tail.last_mark().or(base.checkpoint.map(|base| base.mark));
        let (Some(definition), Some(mark), LogId::Table(table)) = (definition, mark, log.id) else {
            return Err(Error::NotFound("the table did not exist at that time".to_owned()));
        };
        definition.check_readable()?;
        Ok(View { logs: self.clone(), table, mark, definition, base, tail, reach })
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

/// A backup's copy of a table that was dropped while damaged stops at a time, before the drop.
fn check_copied(stopped: Option<Time>, target: Target) -> Result<()> {
    match (stopped, target) {
        (Some(_), Target::Latest) => Err(dropped()),
        (Some(end), Target::AsOf(time)) if time > end => Err(Error::Unavailable(
            "a table of that time was dropped while damaged, and had been copied only up to an \
             earlier time: read it at a time before the last `backup` that copied it"
                .to_owned(),
        )),
        _ => Ok(()),
    }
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

/// A time at which the table was dropped shows no table after an undrop either (P8).
fn was_dropped(head: &Head, target: Target, view: &View) -> bool {
    matches!(target, Target::AsOf(_)) && head.state.table.undone_drops.contains(&view.mark.version)
}

fn expired(oldest: Version) -> Error {
    Error::Expired(format!("that version has expired: the oldest retained is {oldest}"))
}
