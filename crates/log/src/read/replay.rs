//! Reading a log's past.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Bookmark, Checkpoint, Commit, Error, Position, Result, Segment, State, Step, Tail, Version,
};

use super::{Floors, Head, trimmed};
use crate::{Log, Report};

const FIRST_RUN: u64 = 40;
const LONGEST_RUN: u64 = 256;

/// Consecutive segments, and the commits that they completed.
#[derive(Debug, Default)]
pub struct Run {
    /// The segments.
    pub segments: Vec<Segment>,
    /// The commits.
    pub commits: Vec<Commit>,
    /// The table's version after each segment.
    pub versions: Vec<Version>,
}

/// A walk through a log, from a checkpoint up to a position that is known to be written.
#[derive(Debug)]
pub struct Replay {
    log: Arc<Log>,
    /// Present until its root has been read.
    from: Option<Checkpoint>,
    state: State,
    floors: Floors,
    until: Bookmark,
    width: u64,
}

impl Replay {
    /// The state after the last run.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Makes the first run no longer than this, for a caller who is likely to stop there.
    pub(super) fn expecting(self, positions: u64) -> Self {
        Self { width: positions.clamp(1, FIRST_RUN), ..self }
    }

    /// Whether the last run reached the end.
    pub fn is_done(&self) -> bool {
        self.from.is_none() && self.state.position >= self.until.position
    }

    /// The next run, or None at the end. Fails with `Expired` if the log was trimmed there.
    pub async fn next(&mut self) -> Result<Option<Run>> {
        if self.is_done() {
            return Ok(None);
        }
        let first = self.from.map_or(self.state.position, |from| from.position) + 1;
        let run = self.read(first).await;
        // A caller may stop here, short of the segment that would show this run to be false.
        let (last, until) = (self.state.link().at, self.until);
        let proven = async {
            match &run {
                Ok(_) if last.position == until.position && last != until => {
                    Err(self.log.replaced(last.position))
                }
                Ok(_) => self.log.lead_on(last, until, last.position).await,
                Err(_) => Ok(()),
            }
        };
        let (floors, checked) =
            futures::join!(self.log.floors(self.floors, Hedging::Prompt), Box::pin(proven));
        self.floors = floors?;
        // Only a floor that is read afterwards can show that cleanup did not empty a position (R1).
        if matches!(checked, Err(Error::Corrupt { .. })) {
            self.floors = self.log.floors(self.floors, Hedging::Prompt).await?;
        }
        if self.floors.cover(first) {
            return Err(trimmed());
        }
        self.width = LONGEST_RUN.min(self.width * 2);
        checked.and(run).map(Some)
    }

    async fn read(&mut self, first: Position) -> Result<Run> {
        let (log, from) = (&self.log, self.from);
        let root = async {
            let Some(from) = from else { return Ok(None) };
            let root = log.root(from).await?;
            root.map(Some).ok_or_else(|| Error::missing(&log.root_key(from)))
        };
        let count = (self.until.position + 1).saturating_sub(first).min(self.width);
        let (root, probed) = futures::try_join!(root, log.probe(first, count))?;
        if probed.ended {
            return Err(log.missing_segment(first + probed.segments.len() as u64));
        }
        if let Some(root) = root {
            (self.from, self.state) = (None, root.state);
        }
        let (mut commits, mut versions) = (Vec::new(), Vec::new());
        for segment in &probed.segments {
            log.check_follows(&self.state, segment)?;
            self.state.apply(segment, &mut commits);
            versions.push(self.state.table.mark.version);
        }
        Ok(Run { segments: probed.segments, commits, versions })
    }
}

impl Log {
    /// The newest checkpoint that is `early`, given that all before it are. None is the log's start.
    ///
    /// One that is under the floor may be found, or else the search fails with `Expired`.
    pub async fn checkpoint_where(
        &self,
        head: &Head,
        early: impl Fn(&Checkpoint) -> bool,
    ) -> Result<Option<Checkpoint>> {
        Ok(self.checkpoints_around(head, early).await?.0)
    }

    /// The same, and the checkpoint after it, if there is one.
    pub async fn checkpoints_around(
        &self,
        head: &Head,
        early: impl Fn(&Checkpoint) -> bool,
    ) -> Result<(Option<Checkpoint>, Option<Checkpoint>)> {
        let index = &head.state.checkpoints;
        let (mut step, mut next) = (index.search(&early), index.first_after(&early));
        loop {
            let later = match step {
                Step::Found(found) => return Ok((found, next)),
                Step::Open(later) => later,
            };
            (step, next) = match self.base(Some(later)).await {
                Ok(base) => {
                    (base.earlier.search(&early), base.earlier.first_after(&early).or(next))
                }
                // The index goes on naming checkpoints that are under the floor.
                Err(Error::Corrupt { .. })
                    if self
                        .floors(head.floors, Hedging::Prompt)
                        .await?
                        .cover(later.position.saturating_add(1)) =>
                {
                    return Err(trimmed());
                }
                Err(error) => return Err(error),
            };
            if matches!(step, Step::Open(next) if next.number >= later.number) {
                return Err(Error::corrupt(&self.root_key(later), "its index runs in a circle"));
            }
        }
    }

    /// Walks from a checkpoint, or from the start, up to `head`.
    pub fn replay(self: &Arc<Self>, head: &Head, from: Option<Checkpoint>) -> Replay {
        let (until, floors) = (head.end(), head.floors);
        Replay { log: self.clone(), from, state: State::default(), floors, until, width: FIRST_RUN }
    }

    /// The report of the head that the checkpoint `to` was made from, unless it would be too long.
    /// `from` is the checkpoint before that, and `head` has passed them both.
    pub async fn report_between(
        self: &Arc<Self>,
        head: &Head,
        from: Option<Checkpoint>,
        to: Checkpoint,
    ) -> Result<Option<Report>> {
        let width = to.position.saturating_sub(from.map_or(0, |from| from.position));
        if width > LONGEST_RUN {
            return Ok(None);
        }
        let mut replay = Replay { width, ..self.replay(head, from) };
        let mut tail = Tail::new(from.map_or(0, |from| from.mark.version));
        tail.extend(replay.next().await?.unwrap_or_default().commits);
        self.report(&Head { state: replay.state, tail, ..Head::default() }, &[], true, None).await
    }

    /// The commits with these versions, as far as `head` has them, oldest first and in batches.
    pub fn commits(
        self: &Arc<Self>,
        head: &Head,
        versions: RangeInclusive<Version>,
    ) -> impl Stream<Item = Result<Vec<Commit>>> + Send + use<> {
        let (first, last) = versions.into_inner();
        let held = head.tail.commits();
        let first_held =
            held.front().map_or(head.tail.start().saturating_add(1), |commit| commit.mark.version);
        let recent = held.iter().filter(|commit| (first..=last).contains(&commit.mark.version));
        let recent = stream::iter([Ok(recent.cloned().collect())]);

        let (log, head) = (self.clone(), head.clone());
        let older = first..first_held.min(last.saturating_add(1));
        let replay = async move {
            let start = log.checkpoint_where(&head, |c| c.mark.version < first).await?;
            let width = head.positions_up_to(start, older.end).clamp(FIRST_RUN, LONGEST_RUN);
            Ok::<_, Error>(Replay { width, ..log.replay(&head, start) }.commits(older))
        };
        let is_needed = first < first_held && first <= last;
        stream::iter(is_needed.then_some(replay)).then(|replay| replay).try_flatten().chain(recent)
    }
}

impl Head {
    /// A guess at how many positions lie between a checkpoint and a later version, with some to spare.
    fn positions_up_to(&self, from: Option<Checkpoint>, version: Version) -> u64 {
        let (position, covered) = from.map_or((0, 0), |it| (it.position, it.mark.version));
        let versions = self.state.table.mark.version.saturating_sub(covered).max(1);
        let share = version.saturating_sub(covered) as f64 / versions as f64;
        (self.state.position.saturating_sub(position) as f64 * share * 1.1) as u64
    }
}

impl Replay {
    fn commits(
        self,
        versions: std::ops::Range<Version>,
    ) -> impl Stream<Item = Result<Vec<Commit>>> {
        stream::try_unfold(Some(self), move |replay| {
            let versions = versions.clone();
            async move {
                let Some(mut replay) = replay else { return Ok(None) };
                let Some(Run { mut commits, .. }) = replay.next().await? else { return Ok(None) };
                let is_last = commits
                    .last()
                    .is_some_and(|c| c.mark.version.saturating_add(1) >= versions.end);
                commits.retain(|commit| versions.contains(&commit.mark.version));
                Ok(Some((commits, (!is_last).then_some(replay))))
            }
        })
    }
}
