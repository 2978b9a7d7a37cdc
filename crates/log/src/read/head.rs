//! Finding the head of a log, by probing and never by listing.
//!
//! Each segment names its parent, so a run that reaches an untrimmed position is genuine all the
//! way back. One floor read therefore confirms any amount of reading and writing before it.

use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesOrdered, StreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Bookmark, Checkpoint, Error, Floor, Hint, Position, Result, SCRUB_AGE, Segment, State, Tail,
    Time, layout,
};

use super::end::long_away;
use super::floors::{Floors, Restarts};
use crate::Log;

/// The most positions probed at once.
const WIDEST: u64 = 64;
/// The head is rarely further than this from the newest checkpoint.
pub(super) const NEAR: u64 = 44;
/// Nor than this from the summary of a log that is still busy.
const NEAR_SUMMARY: u64 = 9;
/// After so many positions with no end, the hint was wrong, or the log is outrunning its reader.
const FAR: u64 = 32;
/// A checkpoint that is no further ahead than this costs more than it saves.
const WORTH_A_ROOT: u64 = 16;
/// A log may have become busy in this time, so the hint is worth a request.
const STALE: Duration = Duration::from_secs(2);
/// Commits older than the newest checkpoint are kept within these limits, for conflict checks.
const SPARE_COMMITS: usize = 4096;
const SPARE_TIME: Duration = Duration::from_secs(30);
/// Every reader decodes the files that follow the newest checkpoint. This many take it 50 ms.
const HEAVY_FILES: usize = 16_384;

/// A log's state, and the commits that led to it since at least its newest checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Head {
    /// The state.
    pub state: State,
    /// The recent commits.
    pub tail: Tail,
    /// The floors.
    pub floors: Floors,
    /// Its last segments, if they have yet to be set against their witnesses. Any of them may lie in
    /// the place of one that was lost. A confirmed head has none.
    pub unchecked: Vec<Bookmark>,
    /// Whether the state came from a summary. Only [`Need::Summary`] gets such a head, which is never shared.
    pub(crate) is_abridged: bool,
}

/// What a caller needs of a log's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// All of it, and without waiting behind readers.
    Prompt,
    /// All of it, for a reader, who may have to wait its turn.
    Whole,
    /// The same, but an abridged one will do, which is good only for views and descriptions.
    Summary,
}

impl Head {
    /// Replays the next segment.
    pub fn apply(&mut self, segment: &Segment) {
        self.state.apply(segment, &mut self.tail);
        self.floors.note_reported(segment.floors);
        self.unchecked.push(self.end());
        self.drop_old_commits();
    }

    /// Names its last segment.
    pub fn end(&self) -> Bookmark {
        Bookmark { position: self.state.position, segment: self.state.segment }
    }

    /// Drops the commits that a checkpoint covers, but for some recent ones.
    pub fn drop_old_commits(&mut self) {
        if let Some(newest) = self.state.checkpoints.newest() {
            self.tail.trim(newest.mark.version, self.state.time - SPARE_TIME, SPARE_COMMITS);
        }
    }

    /// Whether so many files follow its newest checkpoint that another is due, however few commits.
    pub fn is_heavy(&self) -> bool {
        let covered = self.state.checkpoints.newest().map(|newest| newest.mark.version);
        let commits = self.tail.commits().iter().rev();
        let uncovered = commits.take_while(|commit| Some(commit.mark.version) > covered);
        uncovered.map(|commit| commit.change.listed()).sum::<usize>() >= HEAVY_FILES
    }

    /// Whether a checkpoint made now would keep nothing of earlier versions: no stretch, and no
    /// removed file. Those save work only for a table that is written and checkpointed often.
    pub fn is_due_to_scrub(&self, now: Time) -> bool {
        let (table, newest) = (&self.state.table, self.state.checkpoints.newest());
        let Some(definition) = &table.definition else { return false };
        let first_commit = self.tail.commits().front().map(|commit| commit.mark.time);
        let last_checkpoint = newest.map(|newest| newest.root.stamp).or(first_commit);
        let long_ago = now - SCRUB_AGE.min(definition.retention);
        table.mark.time <= long_ago || last_checkpoint.is_some_and(|time| time <= long_ago)
    }

    /// A guess at how many positions were written in the last `span`.
    pub(crate) fn positions_in(&self, span: Duration, now: Time) -> u64 {
        let Some(earlier) = self.state.checkpoints.iter().rev().take(2).last() else { return 0 };
        let positions = self.state.position.saturating_sub(earlier.position) as f64;
        let seconds = (now - span).since(earlier.root.stamp).as_secs_f64();
        (positions * span.as_secs_f64() / seconds.max(0.5)) as u64
    }
}

/// Consecutive segments, and whether the position after them was empty.
pub(super) struct Probed {
    pub segments: Vec<Segment>,
    pub ended: bool,
}

/// Whether to look past an empty position. A segment that the store has lost would pass for the
/// head and hide every later commit, so a process looks unless it has only just read the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Gaps {
    Detect,
    Ignore,
}

impl Log {
    /// Reads on from a head that is so stale, or from nothing, until a floor confirms the result.
    pub(crate) async fn read_confirmed(
        &self,
        from: Option<(Head, Duration)>,
        need: Need,
    ) -> Result<Head> {
        let is_far = |(head, staleness): &(Head, Duration)| {
            head.positions_in(*staleness, self.objects.now()) > NEAR
        };
        let restarts = &mut match need {
            Need::Prompt => Restarts::default(),
            Need::Whole | Need::Summary => Restarts::limited(),
        };
        let mut head = match from {
            _ if need == Need::Summary && from.as_ref().is_none_or(is_far) => {
                self.open_to(Floors::default(), need, restarts).await?
            }
            Some((head, staleness)) => self.catch_up(head, staleness, restarts).await?,
            None => self.open_to(Floors::default(), Need::Whole, restarts).await?,
        };
        loop {
            head.floors = self.floors_after(&head, Hedging::Copies(2)).await?;
            if !head.floors.cover(head.state.position) {
                head.unchecked.clear();
                return Ok(head);
            }
            restarts.allow()?;
            head = self.open_to(head.floors, Need::Whole, restarts).await?;
        }
    }

    /// Reads on past all that was written before this call. The result is unconfirmed.
    pub async fn read_on(&self, head: Head, staleness: Duration) -> Result<Head> {
        let head = self.catch_up(head, staleness, &mut Restarts::default()).await?;
        self.check_unless_busy(head).await
    }

    async fn catch_up(
        &self,
        head: Head,
        staleness: Duration,
        restarts: &mut Restarts,
    ) -> Result<Head> {
        let floors = head.floors;
        let expected = head.positions_in(staleness, self.objects.now());
        let was_away = staleness >= long_away(&self.objects);
        let result = async {
            if !was_away && staleness < STALE && expected <= NEAR {
                return self.walk(head, expected + 2, Gaps::Ignore).await;
            }
            let width = if expected > NEAR { 0 } else { expected + 2 };
            let probe = self.probe(head.state.position + 1, width, Gaps::Detect);
            let (hint, probed) = futures::try_join!(self.hint(), probe)?;
            let (head, ended) = self.extend(head, probed)?;
            let head = if ended { head } else { self.walk_by(head, hint, Gaps::Detect).await? };
            self.check_reaches(&head, hint).await.map(|()| head)
        };
        match self.with_bookmark(Box::pin(result), was_away).await {
            // Perhaps only the work of a paused writer, on positions that were trimmed.
            Err(Error::Corrupt { .. }) => {
                self.open_to(self.floors(floors, Hedging::Normal).await?, Need::Whole, restarts)
                    .await
            }
            result => result,
        }
    }

    /// Finds the head with no earlier one to go by. The result is unconfirmed.
    pub async fn open(&self, floors: Floors) -> Result<Head> {
        let head = self.open_to(floors, Need::Whole, &mut Restarts::default()).await?;
        self.check_unless_busy(head).await
    }

    async fn open_to(&self, floors: Floors, need: Need, restarts: &mut Restarts) -> Result<Head> {
        let mut floors = floors.or_later(*self.last_floors.lock());
        loop {
            if floors.last == Some(Floor::Gone) {
                return Err(super::dropped());
            }
            let result = self.with_bookmark(Box::pin(self.open_above(floors, need)), true).await;
            if !matches!(result, Err(Error::Corrupt { .. })) {
                return result;
            }
            let count = floors.count;
            floors = self.floors(floors, Hedging::Normal).await?;
            if floors.count == count {
                return result;
            }
            restarts.allow()?;
        }
    }

    async fn open_above(&self, mut floors: Floors, need: Need) -> Result<Head> {
        let lowest = floors.checkpoint();
        // Most logs are short and have no hint, so their first segments are fetched meanwhile.
        // But most reads are of the busy ones.
        let first = if need != Need::Summary && lowest.is_none() { 6 } else { 0 };
        let hint = async {
            match need {
                Need::Summary => self.hint_and_summary().await,
                Need::Prompt | Need::Whole => Ok((self.hint().await?, None)),
            }
        };
        let (hint, first) = futures::join!(hint, self.probe(1, first, Gaps::Detect));
        let (hint, summary) = hint?;
        let hint = hint.filter(|hint| !floors.cover(hint.checkpoint.position));
        floors.note_reported(hint.map_or(0, |hint| hint.floors));
        if let Some(summary) = summary.filter(|summary| !floors.cover(summary.state.position)) {
            return self.walk(Head { floors, ..summary }, NEAR_SUMMARY, Gaps::Detect).await;
        }
        let mut start = None;
        if let Some(hint) = hint {
            start = self.start_at(hint.checkpoint, self.width_after(hint), floors).await?;
        }
        let (head, probed) = match (start, lowest) {
            (Some(start), _) => start,
            (None, None) => (Head { floors, ..Head::default() }, first?),
            (None, Some(lowest)) => {
                let start = self.start_at(lowest, NEAR, floors).await?;
                start.ok_or_else(|| Error::missing(&self.root_key(lowest)))?
            }
        };
        let (head, ended) = self.extend(head, probed)?;
        // A checkpoint's own record comes after it, so here a later floor has trimmed the log.
        if floors.cover(head.state.position) {
            return Err(self.missing_segment(head.state.position.saturating_add(1)));
        }
        let head = if ended { head } else { self.walk(head, 20, Gaps::Detect).await? };
        self.check_reaches(&head, hint).await.map(|()| head)
    }

    /// How many positions to probe after a hint's checkpoint. A few too many save a round.
    fn width_after(&self, hint: Hint) -> u64 {
        (hint.expected(self.objects.now()).min(NEAR) * 5 / 4 + 5).min(NEAR)
    }

    /// A checkpoint's state, fetched together with so many of the segments after it.
    async fn start_at(
        &self,
        at: Checkpoint,
        width: u64,
        floors: Floors,
    ) -> Result<Option<(Head, Probed)>> {
        let probe = self.probe(at.position.saturating_add(1), width, Gaps::Detect);
        let (root, probed) = futures::try_join!(self.root(at), probe)?;
        Ok(root.map(|root| {
            let tail = Tail::new(root.state.table.mark.version);
            (Head { state: root.state, tail, floors, ..Head::default() }, probed)
        }))
    }

    /// Goes on to the head, by way of the hint's checkpoint if that is well ahead.
    async fn walk_by(&self, mut head: Head, hint: Option<Hint>, gaps: Gaps) -> Result<Head> {
        let Some(hint) = hint else { return self.walk(head, 24, gaps).await };
        head.floors.note_reported(hint.floors);
        let (at, width) = (hint.checkpoint, self.width_after(hint));
        if at.position > head.state.position + WORTH_A_ROOT
            && let Some((start, probed)) = self.start_at(at, width, head.floors).await?
        {
            let (head, ended) = self.extend(start, probed)?;
            return if ended { Ok(head) } else { self.walk(head, 16, gaps).await };
        }
        let width = at.position.saturating_add(width).saturating_sub(head.state.position);
        self.walk(head, width.clamp(8, WIDEST), gaps).await
    }

    /// Reads on to an empty position, or to one that was empty a while ago.
    ///
    /// A slow reader may never catch a busy log, but needs only what was there when it began. It
    /// stops at `goal` exactly, so that the floor read also shows that `goal` had not been trimmed.
    async fn walk(&self, mut head: Head, mut width: u64, gaps: Gaps) -> Result<Head> {
        let (mut walked, mut goal, mut short_cut) = (0, Position::MAX, None::<Checkpoint>);
        loop {
            let mut start = None;
            if let Some(later) = short_cut.take() {
                start = self.start_at(later, NEAR.min(goal - later.position), head.floors).await?;
            }
            let (from, probed) = match start {
                Some(start) => start,
                None => {
                    let at = head.state.position;
                    (head, self.probe(at + 1, width.min(goal - at), gaps).await?)
                }
            };
            walked += probed.segments.len() as u64;
            let ended;
            (head, ended) = self.extend(from, probed)?;
            if ended || head.state.position >= goal {
                return Ok(head);
            }
            width = walked.clamp(8, WIDEST);
            if walked > FAR {
                (short_cut, goal) = self.look_ahead(head.state.position, goal).await?;
                walked = 0;
            }
        }
    }

    /// Probes ever further past `position`, short of `goal`. Returns a checkpoint that is worth
    /// going on from, and the nearest position that is known to have been empty.
    async fn look_ahead(
        &self,
        position: Position,
        goal: Position,
    ) -> Result<(Option<Checkpoint>, Position)> {
        let mut later = None;
        for leaps in [3..9, 9..28] {
            let places = leaps.map(|leap| position.saturating_add(1 << leap));
            let places = places.filter(|at| *at < goal);
            let found = try_join_all(places.clone().map(|at| self.segment(at, Hedging::Normal)));
            for (at, segment) in places.zip(found.await?) {
                let Some(segment) = segment else { return Ok((later, at)) };
                let is_worth =
                    |it: &Checkpoint| (position + WORTH_A_ROOT..at).contains(&it.position);
                later = segment.checkpoint.filter(is_worth);
            }
        }
        Ok((later, goal))
    }

    /// Fetches up to `count` positions at once, and keeps those before the first empty one.
    pub(super) async fn probe(&self, first: Position, count: u64, gaps: Gaps) -> Result<Probed> {
        let hedging = if count <= NEAR { Hedging::Prompt } else { Hedging::Normal };
        let positions = first..first.saturating_add(count);
        let mut gets: FuturesOrdered<_> = positions.map(|at| self.segment(at, hedging)).collect();
        let mut segments = Vec::new();
        while let Some(found) = gets.next().await {
            match found? {
                Some(segment) => segments.push(segment),
                None if gaps == Gaps::Ignore => return Ok(Probed { segments, ended: true }),
                None => {
                    let gap = first + segments.len() as u64;
                    let beyond = match gets.next().await {
                        Some(beyond) => beyond?,
                        None => self.segment(gap + 1, hedging).await?,
                    };
                    if beyond.is_some() {
                        let filled = self.segment(gap, hedging).await?;
                        segments.push(filled.ok_or_else(|| self.missing_segment(gap))?);
                    }
                    return Ok(Probed { segments, ended: true });
                }
            }
        }
        Ok(Probed { segments, ended: false })
    }

    fn extend(&self, mut head: Head, probed: Probed) -> Result<(Head, bool)> {
        for segment in &probed.segments {
            self.check_follows(&head.state, segment)?;
            head.apply(segment);
        }
        Ok((head, probed.ended))
    }

    pub(crate) fn check_follows(&self, state: &State, segment: &Segment) -> Result<()> {
        if state.precedes(segment) {
            return Ok(());
        }
        let key = layout::segment(self.id, state.position + 1);
        Err(Error::corrupt(&key, "it does not follow the segment before it"))
    }

    pub(super) fn missing_segment(&self, position: Position) -> Error {
        Error::missing(&layout::segment(self.id, position))
    }
}
