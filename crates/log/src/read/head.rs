//! Finding the head of a log, by probing and never by listing.
//!
//! Each segment names its parent, so a run that reaches an untrimmed position is genuine all the
//! way back. One floor read therefore confirms any amount of reading and writing before it.

use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::stream::{FuturesOrdered, StreamExt};
use ledgerline_bucket::Hedging;
use ledgerline_format::{
    Bookmark, Change, Checkpoint, Error, Floor, Hint, Link, Position, Result, SCRUB_AGE, Segment,
    State, Tail, Time, Trail, layout,
};
use ledgerline_manifest::Commits;
use tokio::time::Instant;

use super::floors::{Floors, Restarts};
use crate::Log;
use crate::hint::SUMMARY_LIFE;

/// The most positions probed at once.
const WIDEST: u64 = 64;
/// The head is rarely further than this from the newest checkpoint.
pub(crate) const NEAR: u64 = 44;
/// So many of a log's first positions are fetched beside its hint, in case it is short and has none.
const FIRST: u64 = 4;
/// A log that is slower than this has few positions past its bookmark.
const BRISK: Duration = Duration::from_secs(1);
/// The guess at how far a busy log has got is seldom wrong by more than this.
const MISSED: u64 = 5;
/// A log with a segment this young may well have another by now.
const LIVELY: Duration = Duration::from_millis(250);
/// After so many positions with no end, the hint was wrong, or the log is outrunning its reader.
const FAR: u64 = 32;
/// A checkpoint that is no further ahead than this costs more than it saves.
const WORTH_A_ROOT: u64 = 16;
/// A log may have become busy in this time, so the hint is worth a request.
const STALE: Duration = Duration::from_secs(2);
/// A log that went quiet longer ago than this has a bookmark at its end.
const WAKEFUL: Duration = Duration::from_secs(10);
/// Commits older than the newest checkpoint are kept within these limits, for conflict checks.
const SPARE_COMMITS: usize = 4096;
const SPARE_TIME: Duration = Duration::from_secs(30);
/// Every reader decodes the files that follow the newest checkpoint. This many take it 50 ms.
const HEAVY_FILES: usize = 16_384;
/// Every reader is sent the keys that such commits hold, too. So many weigh as much as a file.
const KEYS_PER_FILE: usize = 8;

/// So many of the lake's names and verdicts take about as long to write out as 32 segments do.
const LIGHT_CATALOG: usize = 4096;
/// A new process reads the segments after the newest checkpoint, so they must not be too many.
const HEAVIEST_ROOT: u64 = 8;

/// A log's state, and the commits that led to it since at least its newest checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Head {
    /// The state.
    pub state: State,
    /// The recent commits.
    pub tail: Tail,
    /// The floors.
    pub floors: Floors,
    /// Its [trail](Self::trail), less its last segment. A confirmed head has none.
    pub unchecked: Vec<Link>,
    /// Whether the state came from a summary. Only [`Need::Summary`] gets such a head, which is never shared.
    pub(crate) is_abridged: bool,
    /// Whether a relay gave it. Its queue is then only a sketch, so it takes no segment and no verdict.
    pub(crate) is_reported: bool,
    /// In a reported head: the commits after the newest checkpoint, until they are put in its tail.
    pub(crate) packed: Option<Commits>,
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
        debug_assert!(!self.is_reported);
        let mut trail = Trail::new(std::mem::take(&mut self.unchecked), self.state.link());
        trail.push(segment.link(), segment.checked);
        self.unchecked = trail.into_earlier();
        self.state.apply(segment, &mut self.tail);
        self.floors.note_reported(segment.floors);
        self.drop_old_commits();
    }

    /// Names its last segment.
    pub fn end(&self) -> Bookmark {
        self.state.link().at
    }

    /// Its last segments, from the last that is known not to lie in the place of a lost one.
    pub fn trail(&self) -> Trail {
        Trail::new(self.unchecked.clone(), self.state.link())
    }

    /// Drops the commits that a checkpoint covers, but for some recent ones.
    pub fn drop_old_commits(&mut self) {
        if let Some(newest) = self.state.checkpoints.newest() {
            self.tail.trim(newest.mark.version, self.state.time - SPARE_TIME, SPARE_COMMITS);
        }
    }

    /// Whether so many files and keys follow its newest checkpoint that another is due, however few commits.
    pub fn is_heavy(&self) -> bool {
        let covered = self.state.checkpoints.newest().map(|newest| newest.mark.version);
        let commits = self.tail.commits().iter().rev();
        let uncovered = commits.take_while(|commit| Some(commit.mark.version) > covered);
        let weight = |it: &Change| it.listed() + it.keys_within() / KEYS_PER_FILE;
        uncovered.map(|commit| weight(&commit.change)).sum::<usize>() >= HEAVY_FILES
    }

    /// How many times dearer than usual its root is to write and to read, within a limit. The lake log's
    /// has every name and every recent verdict, so its checkpoints are that much further apart.
    pub fn root_weight(&self) -> u64 {
        (1 + (self.state.catalog.entries() / LIGHT_CATALOG) as u64).min(HEAVIEST_ROOT)
    }

    /// Whether its checkpoints lie so far apart that its roots must be heavy. An abridged head tells too.
    pub(crate) fn has_heavy_roots(&self) -> bool {
        let last = Vec::from_iter(self.state.checkpoints.iter().rev().take(2));
        matches!(last[..], [newest, earlier] if newest.position.saturating_sub(earlier.position) > WIDEST)
    }

    /// A checkpoint is worth going on from only if it lies past this position.
    fn short_cuts_from(&self) -> Position {
        self.state.position + WORTH_A_ROOT * self.root_weight()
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
    pub fn positions_in(&self, span: Duration, now: Time) -> u64 {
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
            Some((head, staleness)) => Box::pin(self.catch_up(head, staleness, restarts)).await?,
            None => match self.open_once(Floors::default(), restarts).await? {
                (head, Some(age)) => Box::pin(self.catch_up(head, age, restarts)).await?,
                (head, None) => head,
            },
        };
        loop {
            let trail = head.trail();
            let checked = Box::pin(async {
                self.check(&trail, None).await?;
                self.look_beyond_uncovered(&head).await
            });
            head.floors =
                futures::try_join!(self.floors(head.floors, Hedging::Copies(2)), checked)?.0;
            if !head.floors.cover(head.state.position) {
                head.unchecked.clear();
                return head.state.required.check_readable().map(|()| head);
            }
            restarts.allow()?;
            head = self.open_to(head.floors, Need::Whole, restarts).await?;
        }
    }

    /// Reads on past all that was written before this call. The result is unconfirmed and unchecked.
    pub async fn read_on(&self, head: Head, staleness: Duration) -> Result<Head> {
        Ok(self.less_checked(self.catch_up(head, staleness, &mut Restarts::default()).await?))
    }

    /// The same with no earlier head to go by, but it may share a read that had just begun.
    pub async fn open(&self, floors: Floors) -> Result<Head> {
        Ok(self.less_checked(self.open_once(floors, &mut Restarts::default()).await?.0))
    }

    fn less_checked(&self, head: Head) -> Head {
        self.objects.hear_of_format(self.id, &head.state);
        Head { unchecked: self.shortened(&head.trail()).into_earlier(), ..head }
    }

    /// Opens the log, unless another caller has just done so. Then it also says how long ago.
    async fn open_once(
        &self,
        floors: Floors,
        restarts: &mut Restarts,
    ) -> Result<(Head, Option<Duration>)> {
        let mut opened = self.opened.lock().await;
        let floors = floors.or_later(self.known_floors());
        if let Some((head, at)) = &*opened
            && at.elapsed() < LIVELY
            && !floors.cover(head.state.position)
        {
            return Ok((head.clone(), Some(at.elapsed())));
        }
        let head = self.open_to(floors, Need::Whole, restarts).await?;
        *opened = Some((head.clone(), Instant::now()));
        Ok((head, None))
    }

    async fn catch_up(
        &self,
        head: Head,
        staleness: Duration,
        restarts: &mut Restarts,
    ) -> Result<Head> {
        let (floors, now) = (head.floors, self.objects.now());
        let expected = head.positions_in(staleness, now);
        // A log has seldom moved if it was long still when it was last read, or if this process writes it.
        let unread = if self.wrote(&head) { Duration::ZERO } else { staleness.saturating_mul(2) };
        let is_still = now.since(head.state.time) > LIVELY.saturating_add(unread);
        let read = Box::pin(async {
            let mut head = head;
            if is_still {
                let next = self.probe(head.state.position + 1, 1).await?;
                match self.extend(head, next)? {
                    (head, true) => return Ok(head),
                    (moved, false) => head = moved,
                }
            }
            if staleness < STALE && expected <= NEAR {
                let probed = self.probe(head.state.position + 1, expected + 2).await?;
                let (head, ended) = self.extend(head, probed)?;
                // A process that was paused is further behind than it knew, which the dates show.
                return match head.positions_in(now.since(head.state.time), now) {
                    _ if ended => Ok(head),
                    behind @ ..=NEAR => self.walk(head, (behind.max(expected) + 2).max(8)).await,
                    _ => self.walk_by(head, self.hint().await?).await,
                };
            }
            let width = if expected > NEAR { 0 } else { expected + 2 };
            let probe = self.probe(head.state.position + 1, width);
            let (hint, probed) = futures::try_join!(self.hint(), probe)?;
            let (head, ended) = self.extend(head, probed)?;
            let head = if ended { head } else { self.walk_by(head, hint).await? };
            self.require_hinted(&head, hint).await.map(|()| head)
        });
        let read = async {
            let (head, bookmark) = futures::try_join!(read, self.bookmark())?;
            self.lead_through_bookmark(&head, bookmark).await.map(|()| head)
        };
        match read.await {
            // Perhaps only the work of a paused writer, on positions that were trimmed.
            Err(Error::Corrupt { .. }) => {
                self.open_to(self.floors(floors, Hedging::Normal).await?, Need::Whole, restarts)
                    .await
            }
            result => result,
        }
    }

    async fn open_to(&self, floors: Floors, need: Need, restarts: &mut Restarts) -> Result<Head> {
        let mut floors = floors.or_later(*self.last_floors.lock());
        loop {
            if floors.last == Some(Floor::Gone) {
                return Err(super::dropped());
            }
            let result = Box::pin(self.open_above(floors, need)).await;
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
        // Most logs are short and have no hint. But most reads are of the busy ones.
        let is_long =
            floors.last.is_some() || self.last_seen().is_some_and(|it| it.state.position >= FIRST);
        let first = if need == Need::Summary || is_long { 0 } else { FIRST };
        let hint = async {
            match need {
                Need::Summary => self.hint_and_summary().await,
                Need::Prompt | Need::Whole => Ok((self.hint().await?, None)),
            }
        };
        let (hint, bookmark, first) = futures::join!(hint, self.bookmark(), self.probe(1, first));
        let ((hint, summary), bookmark) = (hint?, bookmark?);
        let hint = hint.filter(|hint| !floors.cover(hint.checkpoint.position));
        floors.note_reported(hint.map_or(0, |hint| hint.floors));
        // A whole head can be kept and committed on, and on a quiet log may cost little more.
        let is_useful = |Head { state, .. }: &Head| {
            let lag = state.position.saturating_sub(hint.map_or(0, |it| it.checkpoint.position));
            !floors.cover(state.position)
                && (lag > MISSED || self.objects.now().since(state.time) < STALE)
        };
        let head = match summary.filter(is_useful) {
            Some(summary) => {
                let width = self.width_after_summary(&summary, hint);
                let width = width.max(width_to(summary.state.position, bookmark));
                // No commit waits for these, and prompt copies would add a third to their number.
                let probed =
                    self.probe_with(summary.state.position + 1, width, Hedging::Normal).await?;
                match self.extend(Head { floors, ..summary }, probed)? {
                    (head, true) => head,
                    (head, false) => self.walk(head, MISSED).await?,
                }
            }
            None => self.open_whole(floors, hint, bookmark, first).await?,
        };
        self.lead_through_bookmark(&head, bookmark).await.map(|()| head)
    }

    /// Reads from the hint's checkpoint, or else from the floor's, or else on from the `first` segments.
    async fn open_whole(
        &self,
        floors: Floors,
        hint: Option<Hint>,
        bookmark: Option<Bookmark>,
        first: Result<Probed>,
    ) -> Result<Head> {
        let mut start = None;
        if let Some(hint) = hint {
            let marked = width_to(hint.checkpoint.position, bookmark);
            // A checkpoint's own record comes after it.
            let width = self.width_after(hint).max(marked).max(2);
            start = self.start_at(hint.checkpoint, width, floors).await?;
        }
        let (head, probed) = match (start, floors.checkpoint()) {
            (Some(start), _) => start,
            (None, None) => (Head { floors, ..Head::default() }, first?),
            (None, Some(lowest)) => {
                let start = self.start_at(lowest, NEAR, floors).await?;
                start.ok_or_else(|| Error::missing(&self.root_key(lowest)))?
            }
        };
        let (head, ended) = self.extend(head, probed)?;
        // So here a later floor has trimmed the log.
        if floors.cover(head.state.position) {
            return Err(self.missing_segment(head.state.position.saturating_add(1)));
        }
        let is_marked = bookmark.is_some_and(|it| it.position >= head.state.position);
        // A hint's pace is an average, so it hides that a quiet log has just become busy.
        let has_woken = hint.is_some_and(|hint| {
            self.width_after(hint) == 0
                && head.state.time.since(hint.checkpoint.mark.time) < LIVELY
                && self.objects.now().since(head.state.time) < WAKEFUL
        });
        let guess = if has_woken { FAR } else { 8 };
        let width = if is_marked { width_to(head.state.position, bookmark) } else { guess };
        let head = if ended { head } else { self.walk(head, width).await? };
        self.require_hinted(&head, hint).await.map(|()| head)
    }

    /// Fails if `head` stops short of the record of a checkpoint that a hint has named.
    async fn require_hinted(&self, head: &Head, hint: Option<Hint>) -> Result<()> {
        let Some(Hint { checkpoint, .. }) = hint else { return Ok(()) };
        // A hint is not trusted by itself.
        if head.state.checkpoints.next_number() > checkpoint.number
            || self.root(checkpoint).await?.is_none()
        {
            return Ok(());
        }
        let next = head.state.position.saturating_add(1);
        let found = self.segment(next, Hedging::Normal).await?;
        found.map(drop).ok_or_else(|| self.missing_segment(next))
    }

    /// How many positions to probe after a hint's checkpoint, if the log is busy. A few too many
    /// save a round. For any other log the bookmark is the better guide.
    fn width_after(&self, hint: Hint) -> u64 {
        let expected = hint.expected(self.objects.now());
        let is_busy = expected <= 2 * NEAR && Duration::from_micros(hint.pace) < BRISK;
        if is_busy { (expected * 5 / 4 + 5).min(NEAR) } else { 0 }
    }

    /// The same after a summary.
    fn width_after_summary(&self, summary: &Head, hint: Option<Hint>) -> u64 {
        let age = self.objects.now().since(summary.state.time);
        let pace = hint.map_or(0, |hint| hint.pace);
        match (age.as_micros() as u64).checked_div(pace) {
            _ if age > SUMMARY_LIFE => 1,
            Some(expected) => (expected + expected / 8 + 3).min(NEAR),
            None => 8,
        }
    }

    /// A checkpoint's state, fetched together with so many of the segments after it.
    async fn start_at(
        &self,
        at: Checkpoint,
        width: u64,
        floors: Floors,
    ) -> Result<Option<(Head, Probed)>> {
        let probe = self.probe(at.position.saturating_add(1), width);
        let (root, probed) = futures::try_join!(self.root(at), probe)?;
        Ok(root.map(|root| {
            let tail = Tail::new(root.state.table.mark.version);
            (Head { state: root.state, tail, floors, ..Head::default() }, probed)
        }))
    }

    /// Goes on to the head, by way of the hint's checkpoint if that is well ahead.
    fn walk_by(&self, mut head: Head, hint: Option<Hint>) -> BoxFuture<'_, Result<Head>> {
        Box::pin(async move {
            let Some(hint) = hint else { return self.walk(head, 8).await };
            head.floors.note_reported(hint.floors);
            let (at, width) = (hint.checkpoint, self.width_after(hint).max(8));
            if at.position > head.short_cuts_from()
                && let Some((start, probed)) = self.start_at(at, width, head.floors).await?
            {
                let (head, ended) = self.extend(start, probed)?;
                return if ended { Ok(head) } else { self.walk(head, 16).await };
            }
            let width = at.position.saturating_add(width).saturating_sub(head.state.position);
            self.walk(head, width.clamp(8, WIDEST)).await
        })
    }

    /// Reads on to an empty position, or to one that was empty a while ago.
    ///
    /// A slow reader may never catch a busy log, but needs only what was there when it began. It
    /// stops at `goal` exactly, so that the floor read also shows that `goal` had not been trimmed.
    fn walk(&self, head: Head, width: u64) -> BoxFuture<'_, Result<Head>> {
        // Boxed, since most reads find the end without it.
        Box::pin(self.walk_on(head, width))
    }

    async fn walk_on(&self, mut head: Head, mut width: u64) -> Result<Head> {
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
                    (head, self.probe(at + 1, width.min(goal - at)).await?)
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
                (short_cut, goal) = self.look_ahead(&head, goal).await?;
                walked = 0;
            }
        }
    }

    /// Probes ever further past `head`, short of `goal`. Returns a checkpoint that is worth
    /// going on from, and the nearest position that is known to have been empty.
    async fn look_ahead(
        &self,
        head: &Head,
        goal: Position,
    ) -> Result<(Option<Checkpoint>, Position)> {
        let mut later = None;
        for leaps in [3..9, 9..28] {
            let places = leaps.map(|leap| head.state.position.saturating_add(1 << leap));
            let places = places.filter(|at| *at < goal);
            let found = try_join_all(places.clone().map(|at| self.segment(at, Hedging::Normal)));
            for (at, segment) in places.zip(found.await?) {
                let Some(segment) = segment else { return Ok((later, at)) };
                let is_worth =
                    |it: &Checkpoint| (head.short_cuts_from()..at).contains(&it.position);
                later = segment.checkpoint.filter(is_worth);
            }
        }
        Ok((later, goal))
    }

    /// Fetches up to `count` positions at once, and keeps those before the first empty one.
    pub(super) async fn probe(&self, first: Position, count: u64) -> Result<Probed> {
        let hedging = if count <= NEAR { Hedging::Prompt } else { Hedging::Normal };
        self.probe_with(first, count, hedging).await
    }

    async fn probe_with(&self, first: Position, count: u64, hedging: Hedging) -> Result<Probed> {
        let positions = first..first.saturating_add(count);
        let mut gets: FuturesOrdered<_> = positions.map(|at| self.segment(at, hedging)).collect();
        let mut segments = Vec::new();
        while let Some(found) = gets.next().await {
            match found? {
                Some(segment) => segments.push(segment),
                None => return Ok(Probed { segments, ended: true }),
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

/// How many positions follow `from` up to the bookmark, with the one after that.
fn width_to(from: Position, bookmark: Option<Bookmark>) -> u64 {
    bookmark.map_or(0, |it| it.position.saturating_sub(from)).min(WIDEST - 1) + 1
}
