//! Using a backup as a lake. `spec/backup.md` has the rules, and why they hold.
//!
//! One put saves a round, and its segments are put in place afterwards. So a handle that has seen a
//! backup's bookmark looks for a missing segment among those that are staged. Before it first adds to
//! a log, it puts them all in place and ends the backup. In any other lake this makes no request.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledgerline_format::backup::{Flagged, Phase, Round, STAGED, Step, round_key};
use ledgerline_format::{Error, Floor, Hint, LogId, Position, Result, Time, codec, layout};
use parking_lot::Mutex;

use super::{Hedging, Objects};
use crate::clock::ROUNDING;
use crate::{Object, Pace};

/// Staged segments are deleted only once all in their batch are in place.
const BATCH: usize = 256;
const AT_ONCE: usize = 64;
/// Ends the search for the last round in a store that answers every key with rubbish.
const LONGEST_STRIDE: u64 = 1 << 32;

type Numbered = (u64, Arc<Round>);

/// What a handle knows of its lake as a backup.
#[derive(Debug, Default)]
pub struct Backups {
    is_copier: bool,
    /// Whether it is one, and has not been ended.
    is_live: AtomicBool,
    has_read_a_bookmark: AtomicBool,
    has_missed_a_bookmark: AtomicBool,
    last: Mutex<Option<Numbered>>,
    ending: tokio::sync::Mutex<()>,
}

impl Objects {
    /// The same, for the process that makes a backup here. Its writes do not end that.
    pub fn for_copier(self) -> Self {
        let backups = Arc::new(Backups { is_copier: true, ..Backups::default() });
        Self { backups, ..self.for_upgrade() }
    }

    /// Whether this lake has been found to be a backup that nobody has written to.
    pub fn is_backup(&self) -> bool {
        self.backups.is_live.load(Ordering::SeqCst)
    }

    /// The same, as of this call. In any other lake it makes no request.
    pub async fn is_still_backup(&self) -> Result<bool> {
        Ok(self.is_backup() && self.last_round().await?.is_some() && self.is_backup())
    }

    /// Whether this handle has had the chance to find that its lake is a backup.
    pub fn has_read_a_bookmark(&self) -> bool {
        self.backups.has_read_a_bookmark.load(Ordering::SeqCst) || self.known_round().is_some()
    }

    /// Looks for rounds, if none is known and a bookmark that would tell of them may be lost.
    pub async fn look_for_unflagged_rounds(&self) -> Result<()> {
        if self.backups.has_missed_a_bookmark.load(Ordering::SeqCst) && self.known_round().is_none()
        {
            self.last_round().await?;
            self.backups.has_missed_a_bookmark.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// The last round and its number, as of this call. Its steps may have been done since it was read.
    pub async fn last_round(&self) -> Result<Option<Numbered>> {
        let mut last = self.backups.last.lock().clone();
        // Strides double until one finds nothing, and then halve.
        let (mut stride, mut is_bounded) = (1, false);
        // Only the last round counts, so damage to any other is passed over.
        let (mut highest, mut damage) = (last.as_ref().map(|(number, _)| *number), None);
        let mut first_damage = None;
        loop {
            let number = highest.map_or(stride - 1, |highest| highest + stride);
            match self.read::<Round>(&round_key(number), Hedging::Normal).await {
                Ok(Some(round)) => {
                    (highest, damage, last) = (Some(number), None, Some((number, Arc::new(round))));
                }
                Ok(None) if stride == 1 => break,
                Ok(None) => is_bounded = true,
                Err(error @ Error::Corrupt { .. }) if stride < LONGEST_STRIDE => {
                    first_damage = first_damage.or((number == 0).then(|| error.clone()));
                    (highest, damage) = (Some(number), Some(error));
                }
                Err(error) => return Err(error),
            }
            stride = if is_bounded { stride.div_ceil(2) } else { stride * 2 };
        }
        // A backup that has not ended is known by its first round, and cannot be copied without it.
        let has_ended = last.as_ref().is_some_and(|(_, round)| round.phase == Phase::Ended);
        damage.or(first_damage.filter(|_| !has_ended)).map_or(Ok(()), Err)?;
        let mut known = self.backups.last.lock();
        *known = last.into_iter().chain(known.take()).max_by_key(|(number, _)| *number);
        let is_live = known.as_ref().is_some_and(|(_, round)| round.phase != Phase::Ended);
        self.backups.is_live.store(is_live, Ordering::SeqCst);
        Ok(known.clone())
    }

    /// The time before which a round has every commit. The first releases left that to the store's date.
    pub async fn round_time(&self, number: u64, round: &Round) -> Result<Time> {
        if round.time.is_some() || round.phase != Phase::Saved {
            return Ok(round.time.unwrap_or_default());
        }
        let key = round_key(number);
        let found = self.fetch(&key, Some(0..1), Hedging::Normal).await?;
        Ok(found.ok_or_else(|| Error::missing(&key))?.modified + ROUNDING)
    }

    /// The last round that this handle has seen. Makes no request.
    pub fn known_round(&self) -> Option<Numbered> {
        self.backups.last.lock().clone()
    }

    /// The time at which this lake's copy of a table stops, if the lake is or was a backup whose original
    /// dropped that table as damaged. Known once the log's head has been read. Makes no request.
    pub fn stopped_at(&self, log: LogId) -> Option<Time> {
        self.backups.last.lock().as_ref()?.1.stopped_at(log)
    }

    /// Fails for such a table, whose own log does not show that it is dropped.
    pub fn check_not_stopped(&self, log: LogId) -> Result<()> {
        match self.stopped_at(log) {
            Some(_) => Err(Error::NotFound("the table was dropped".to_owned())),
            None => Ok(()),
        }
    }

    /// Deletes the staged objects whose keys, without [`STAGED`], pass a test.
    pub async fn delete_staged(&self, is_needless: &(dyn Fn(&str) -> bool + Sync)) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.list(STAGED, after.as_deref()).await?;
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.key.clone());
            let mut doomed = Vec::from_iter(page.into_iter().map(|it| it.key));
            doomed.retain(|key| key.strip_prefix(STAGED).is_some_and(is_needless));
            self.delete_slowly(&doomed).await?;
        }
    }

    /// In a backup that has been ended, deletes what copiers staged for rounds that were never saved.
    pub async fn delete_staged_if_ended(&self) -> Result<()> {
        match self.last_round().await? {
            Some((_, last)) if last.phase == Phase::Ended => self.delete_staged(&|_| true).await,
            _ => Ok(()),
        }
    }

    /// Whether this object shows that there may be rounds, of which the handle knows nothing yet.
    pub(super) fn tells_of_backup(&self, key: &str, found: Option<&Object>) -> bool {
        let may_be_flagged =
            |it: &Object| codec::decode::<Flagged>(&it.bytes).map_or(true, |it| it.backup);
        if found.is_none() && key.ends_with("/end") {
            self.backups.has_missed_a_bookmark.store(true, Ordering::SeqCst);
        }
        let Some(bookmark) = found.filter(|_| key.ends_with("/end")) else { return false };
        if !may_be_flagged(bookmark) {
            self.backups.has_read_a_bookmark.store(true, Ordering::SeqCst);
            return false;
        }
        self.backups.last.lock().is_none()
    }

    /// The last round, unless the first copy is unfinished.
    pub(super) fn whole_round(&self) -> BoxFuture<'_, Result<Option<Numbered>>> {
        Box::pin(async move {
            match self.last_round().await? {
                Some((_, round)) if round.phase == Phase::Begun && !self.backups.is_copier => {
                    let why = "this is a backup whose first copy is unfinished: run `backup` again";
                    Err(Error::InvalidInput(why.to_owned()))
                }
                last => Ok(last),
            }
        })
    }

    /// What a backup holds at a key where a get has just found nothing.
    pub(super) fn get_unplaced<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Object>>> {
        Box::pin(async move {
            let (segment, floor) = (layout::segment_at(key), floor_at(key));
            let Some((log, number)) = segment.or(floor) else { return Ok(None) };
            let last = self.whole_round().await?;
            let steps = last.as_ref().map_or(&[][..], |(_, round)| &round.steps);
            let step = steps.binary_search_by_key(&log, |it| it.log).ok().map(|at| &steps[at]);
            if segment.is_some()
                && let Some(step) = step.filter(|it| it.after < number && number <= it.end.position)
                && let staged @ Some(_) =
                    self.fetch(&step.staged_key(number), range.clone(), Hedging::Normal).await?
            {
                return Ok(staged);
            }
            // It may have been put in place meanwhile.
            let placed = self.fetch(key, range, Hedging::Normal).await?;
            let due =
                step.and_then(|step| step.floor).filter(|_| floor.is_some() && placed.is_none());
            let Some(due) = due else { return Ok(placed) };
            let is_next =
                number == 0 || self.floor_reaches(log, number - 1, due).await? == Some(false);
            Ok(is_next.then(|| Object { bytes: codec::encode(&due), modified: self.now() }))
        })
    }

    /// Makes a backup a lake of its own, if this key is part of a log. No round can follow.
    pub(super) fn end_backup_for<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.backups.is_copier || layout::segment_at(key).or(floor_at(key)).is_none() {
                return Ok(());
            }
            let _alone = self.backups.ending.lock().await;
            let (copier, pace) =
                (self.clone().for_copier(), Pace::new(f64::INFINITY, f64::INFINITY));
            while let Some((number, last)) = self.whole_round().await?.filter(|_| self.is_backup())
            {
                let steps =
                    Vec::from_iter(last.steps.iter().map(|it| copier.place(it, &pace, &|_| ())));
                stream::iter(steps).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
                let ended = Round::new(self.env.random(), Phase::Ended);
                let ended = codec::encode(&Round { stopped: last.stopped.clone(), ..ended });
                copier.claim(&round_key(number + 1), ended, Hedging::Normal).await?;
            }
            Ok(())
        })
    }

    /// Puts a saved round's segments of one log in place, and tells `placed` how many as it goes.
    /// Anyone may, any number of times and however late.
    pub async fn place(
        &self,
        step: &Step,
        pace: &Pace,
        placed: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let Step { log, after, end, .. } = *step;
        for first in (after + 1..=end.position).step_by(BATCH) {
            let positions = (first..=end.position).take(BATCH);
            let keys = Vec::from_iter(positions.clone().map(|at| step.staged_key(at)));
            // This spares a copier that resumes a get for each segment of a batch that is done.
            if keys.len() < BATCH
                || self.fetch(&keys[0], Some(0..1), Hedging::Idle).await?.is_some()
            {
                let moves = Vec::from_iter(positions.map(|at| self.place_segment(step, at, pace)));
                stream::iter(moves).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
            }
            self.delete_slowly(&keys).await?;
            placed(keys.len() as u64);
        }
        let _turn = pace.turn(3, 0).await;
        if let Some(floor) = step.floor {
            self.place_floor(log, floor).await?;
        }
        if step.floor == Some(Floor::Gone) {
            return Ok(());
        }
        if let Some(hint) = &step.hint {
            let hint = codec::encode_padded(hint, Hint::BYTES);
            self.put(&layout::hint(log), hint, Hedging::Idle).await?;
        }
        self.put(&layout::bookmark(log), codec::encode(&Flagged::from(end)), Hedging::Idle).await
    }

    async fn place_segment(&self, step: &Step, position: Position, pace: &Pace) -> Result<()> {
        let _turn = pace.turn(2, 0).await;
        if let Some(staged) = self.fetch(&step.staged_key(position), None, Hedging::Idle).await? {
            pace.charge(staged.bytes.len());
            let key = layout::segment(step.log, position);
            match self.bucket.is_folder() {
                // A folder refuses a put-if-absent of a segment that comes before its parent.
                true => self.put(&key, staged.bytes, Hedging::Idle).await?,
                false => drop(self.create(&key, staged.bytes).await?),
            }
        }
        Ok(())
    }

    async fn place_floor(&self, log: LogId, floor: Floor) -> Result<()> {
        // Every floor before `next` is there, and lower.
        let (mut next, mut leap) = (0, 0);
        loop {
            match self.floor_reaches(log, next + leap, floor).await? {
                Some(true) => return Ok(()),
                Some(false) => (next, leap) = (next + leap + 1, 2 * leap + 1),
                None if leap > 0 => leap = 0,
                None => drop(self.create(&layout::floor(log, next), codec::encode(&floor)).await?),
            }
        }
    }

    /// Whether the floor with this number is as high as another. None if it is not in place.
    async fn floor_reaches(&self, log: LogId, number: u64, other: Floor) -> Result<Option<bool>> {
        let key = layout::floor(log, number);
        let Some(found) = self.fetch(&key, None, Hedging::Normal).await? else { return Ok(None) };
        let floor: Floor =
            codec::decode(&found.bytes).map_err(|it| Error::undecodable(&key, &it))?;
        Ok(Some(floor.position() >= other.position()))
    }
}

fn floor_at(key: &str) -> Option<(LogId, u64)> {
    let log = layout::table_of(key).map_or(LogId::Lake, LogId::from);
    let number = key.rsplit('/').next()?.parse().ok()?;
    (layout::floor(log, number) == key).then_some((log, number))
}
