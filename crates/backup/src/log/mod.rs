//! Staging one log's new segments.

mod guests;
mod imports;
mod original;
mod referred;
mod samples;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_bucket::Hedging;
use ledgerline_format::backup::{Cleaning, Step, progress_key, staged_key};
use ledgerline_format::{
    Action, Checkpoint, Commit, Error, FileName, Floor, Hint, IdSet, LogId, Position, Proposal,
    Record, Reference, Referrer, RequestId, Result, Ruling, Segment, State, TableId, Time, Version,
    codec, layout,
};
use ledgerline_log::{Floors, Head, Log};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::guests::{only_adds, stage_if_alike};
use self::imports::if_it_imports;
use self::referred::snapshots;
use super::cut::Cut;
use super::outside::imports;
use super::transfer::{Transfer, all, each};

const SEGMENTS_AT_ONCE: u64 = 64;
/// About what it takes to find a log's head.
const REQUESTS_TO_OPEN: u64 = 10;
const NOTE_EVERY: Duration = Duration::from_secs(2);
const MOST_TRIES: usize = 64;

/// How far a log has been staged. The backup has all that a later head needs from before there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Progress {
    state: State,
    /// Present if segments were trimmed before they could be staged.
    floor: Option<Floor>,
    /// The files of the versions up to this one are copied, unless they had expired.
    files: Option<Version>,
    cleaning: Cleaning,
    /// Whether any of its commits or checkpoints has a file from outside the lake.
    #[serde(default)]
    has_imports: bool,
}

codec::kinds!(b'q' => Progress);

/// The last versions whose sets and whose files are not needed, or are copied in another way.
#[derive(Clone, Copy, Default)]
struct Expired {
    sets: Version,
    files: Version,
}

/// What the lake log's staged segments say of tables.
#[derive(Debug, Default)]
pub struct Told {
    /// Where each was last mentioned.
    pub mentioned: BTreeMap<TableId, Position>,
    /// The last transaction that was saved in each.
    pub saved: BTreeMap<TableId, RequestId>,
    /// The time of the first.
    pub first_saved: BTreeMap<TableId, Time>,
}

/// One log, as the copier knows it.
#[derive(Debug)]
pub struct LogCopy {
    transfer: Arc<Transfer>,
    pub id: LogId,
    /// Where it ends in the last round, and its newest checkpoint there. A purged one has no end.
    saved: (Position, Option<Checkpoint>),
    staged: Progress,
    /// The original's.
    floors: Floors,
    /// What need not be looked for again: the files of a version whose copying was interrupted, the
    /// last checkpoint's pieces, and the snapshots of pins.
    files: IdSet,
    pieces: BTreeSet<String>,
    snapshots: BTreeSet<FileName>,
    pub told: Told,
    has_imports: bool,
    /// The last checkpoint that was seen to tell of an import.
    imports_at: Option<Checkpoint>,
    /// The snapshots of the pins that `has_imports` has taken in.
    seen_pins: BTreeSet<FileName>,
    /// Whether the table was found to need none of its imported files, and has gained none since.
    pub is_all_inside: bool,
    /// Whether the original's log was shut while damaged, so that the backup's stays as it is.
    pub is_stopped: bool,
}

impl LogCopy {
    /// Reads how far the backup has it. If it `resumes`, also how far an earlier copier had staged it.
    pub async fn open(transfer: &Arc<Transfer>, id: LogId, resumes: bool) -> Result<Self> {
        let _turn = transfer.pace.turn(REQUESTS_TO_OPEN, 0).await;
        let (log, objects) = (transfer.copy.logs().log(id), transfer.copy.objects());
        // A log with no bookmark would be searched far past its end.
        let is_new = log.bookmark().await?.is_none()
            && log.segment(1, Hedging::Idle).await?.is_none()
            && log.floors(Floors::default(), Hedging::Idle).await?.count == 0;
        let (head, end) = match if is_new { Ok(Arc::default()) } else { log.refresh().await } {
            Ok(head) => (head.clone(), head.state.position),
            Err(Error::NotFound(_)) => (Arc::default(), Position::MAX),
            Err(error) => return Err(error),
        };
        let (state, newest) = (head.state.clone(), head.state.checkpoints.newest());
        let files = Some(state.table.mark.version.max(state.fence.oldest));
        let mut staged = Progress { state, files, ..Progress::default() };
        let mut imports_at = if_it_imports(&log, newest).await?;
        let mut has_imports = imports_at.is_some()
            || head.tail.commits().iter().any(|commit| imports(&commit.change));
        // A note tells of what another copier has staged, which no guest's round refers to.
        if resumes
            && !transfer.is_guest()
            && let Some(noted) =
                objects.read_advice::<Progress>(&progress_key(id), Hedging::Idle).await?
            && noted.state.position > end
        {
            imports_at = if_it_imports(&log, noted.state.checkpoints.newest()).await?;
            has_imports |= noted.has_imports || imports_at.is_some();
            staged = Progress { floor: noted.floor.filter(|it| it.position() > end), ..noted };
        }
        let (floors, files, pieces, told) = Default::default();
        let (transfer, saved, snapshots) =
            (transfer.clone(), (end, newest), snapshots(&head.state));
        Ok(Self {
            transfer,
            id,
            saved,
            staged,
            floors,
            files,
            pieces,
            snapshots,
            told,
            has_imports,
            imports_at,
            seen_pins: BTreeSet::new(),
            is_all_inside: false,
            is_stopped: false,
        })
    }

    /// Its state, as far as it is staged.
    pub fn state(&self) -> &State {
        &self.staged.state
    }

    /// Its last position in the last round.
    pub fn saved(&self) -> Position {
        self.saved.0
    }

    /// What has been staged since the last round, which from now on counts as saved.
    pub fn take_step(&mut self) -> Option<Step> {
        let Progress { state, floor, cleaning, .. } = &mut self.staged;
        let (floor, cleaning, end) = (floor.take(), std::mem::take(cleaning), state.link().at);
        let after = floor.map_or(self.saved.0, Floor::position);
        let now = (after.max(end.position), state.checkpoints.newest());
        let before = std::mem::replace(&mut self.saved, now);
        let hint = Hint::new(&state.checkpoints, 0).filter(|_| now.1 != before.1);
        let after = after.min(end.position);
        // A first copy has only what was needed when it was made.
        let cleaning = if before.0 == 0 { cleaning.min(Cleaning::Expired) } else { cleaning };
        let by_guest = self.transfer.is_guest();
        (now != before).then_some(Step {
            log: self.id,
            floor,
            after,
            end,
            hint,
            cleaning,
            by_guest,
        })
    }

    fn source(&self) -> Arc<Log> {
        self.transfer.source.log(self.id)
    }

    /// The lake log has no files, so any id will do for it.
    fn table(&self) -> TableId {
        if let LogId::Table(table) = self.id { table } else { TableId(0) }
    }

    /// Whether the original's log was gone before the cut.
    pub fn is_gone(&self) -> bool {
        self.is_stopped || self.saved.0 == Position::MAX || self.staged.floor == Some(Floor::Gone)
    }

    /// Stages all that the log has now. It begins again from wherever cleanup overtakes it.
    pub fn catch_up(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if self.is_gone() {
                return Ok(());
            }
            let mut failed = None;
            for _ in 0..MOST_TRIES {
                let head = match self.head().await {
                    Ok(head) => head,
                    Err(Error::NotFound(_)) => return self.note_gone().await,
                    Err(error) => return Err(error),
                };
                let State { fence, swept, table, .. } = &head.state;
                let cleaned = (
                    *fence,
                    swept.clone(),
                    head.floors.count,
                    table.pins.clone(),
                    table.released.len(),
                );
                match self.reach(&head).await {
                    // If cleanup has done nothing since the last try, the original is damaged.
                    Err(error) if is_overtaken(&error) && failed.as_ref() != Some(&cleaned) => {
                        failed = Some(cleaned);
                    }
                    result => return result,
                }
            }
            Err(overtaken(self.id))
        })
    }

    async fn reach(&mut self, head: &Head) -> Result<()> {
        let (log, fence) = (self.source(), head.state.fence);
        if let Some(floor) = head.floors.checkpoint() {
            // The floors are read after the segments, and so may follow from a later fence.
            if floor.number > fence.checkpoint {
                return Err(ledgerline_log::trimmed());
            } else if floor.position > self.state().position {
                self.check_may_skip(head).await?;
                self.check_may_take()?;
                let state = self.copy_checkpoint(floor).await?;
                self.copy_samples(floor, head.floors.count).await?;
                let (floor, cleaning) = (Some(Floor::At(floor)), Cleaning::All);
                self.staged = Progress { state, floor, files: None, cleaning, ..self.staged };
                self.is_all_inside = false;
            }
        }
        let mut expired = Expired { sets: 0, files: fence.oldest };
        if fence.oldest > self.state().table.mark.version || self.staged.files.is_none() {
            let retained = log.checkpoint_where(head, |it| it.number <= fence.checkpoint).await?;
            expired.sets = retained.map_or(0, |it| it.mark.version);
            if self.staged.files < Some(fence.oldest) && self.id != LogId::Lake {
                self.copy_oldest(head, retained).await?;
            }
            self.staged.files = self.staged.files.max(Some(fence.oldest));
        }
        self.stage_through(head.state.position, expired).await?;
        self.files.clear();
        if self.state().link().at == head.end() { Ok(()) } else { Err(self.diverged()) }
    }

    /// Stages what belongs to a cut. Any error that [`is_overtaken`] calls for a later cut.
    pub fn stage_to<'a>(&'a mut self, cut: &'a Cut, checked: bool) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.is_gone() {
                return Ok(());
            }
            if let Some(head) = self.news(checked).await? {
                let end = self.end_in(cut, &head).await?;
                self.stage_through(end, Expired::default()).await?;
            }
            self.copy_queue(cut).await
        })
    }

    async fn end_in(&self, cut: &Cut, head: &Head) -> Result<Position> {
        let (log, first) = (self.source(), self.state().position + 1);
        let read = async |at| {
            let _turn = self.transfer.pace.turn(1, 0).await;
            log.segment(at, Hedging::Idle).await?.ok_or_else(ledgerline_log::trimmed)
        };
        let (mut search, last) = (cut.search_after(self.state()), head.state.position);
        for from in (first..=last).step_by(SEGMENTS_AT_ONCE as usize) {
            let batch = (from..=last).take(SEGMENTS_AT_ONCE as usize);
            if !all(Vec::from_iter(batch.map(read))).await?.iter().all(|it| search.consider(it)) {
                break;
            }
        }
        if first <= last && log.floors(self.floors, Hedging::Idle).await?.cover(first) {
            return Err(ledgerline_log::trimmed());
        }
        search.end.ok_or_else(unfit)
    }

    async fn stage_through(&mut self, end: Position, expired: Expired) -> Result<()> {
        let mut noted = Instant::now();
        self.transfer.note_found(end.saturating_sub(self.state().position));
        while self.state().position < end {
            let last = end.min(self.state().position + SEGMENTS_AT_ONCE);
            let segments = self.read_segments(last).await?;
            self.stage(segments, expired).await?;
            // The lake log is staged anew, since that is how its tables are found. A guest's note may
            // be of a replica, and would then shut out the original.
            if noted.elapsed() >= NOTE_EVERY && self.id != LogId::Lake && !self.transfer.is_guest()
            {
                let (key, note) = (progress_key(self.id), codec::encode(&self.staged));
                self.transfer.copy.objects().put(&key, note, Hedging::Idle).await?;
                noted = Instant::now();
            }
        }
        self.copy_snapshots().await
    }

    /// The next segments up to `last`, confirmed by a floor (R1), each with its whole object.
    async fn read_segments(&self, last: Position) -> Result<Vec<(Segment, Bytes)>> {
        let first = self.state().position + 1;
        let read = async |at| {
            let (key, _turn) = (layout::segment(self.id, at), self.transfer.pace.turn(1, 0).await);
            let bytes = self.transfer.fetch(&key, None).await?;
            let segment =
                codec::decode(&bytes).map_err(|error| Error::undecodable(&key, &error))?;
            Ok((segment, bytes))
        };
        let segments = all(Vec::from_iter((first..=last).map(read))).await?;
        let _turn = self.transfer.pace.turn(1, 0).await;
        match self.source().floors(self.floors, Hedging::Idle).await?.cover(first) {
            true => Err(ledgerline_log::trimmed()),
            false => Ok(segments),
        }
    }

    async fn stage(&mut self, segments: Vec<(Segment, Bytes)>, expired: Expired) -> Result<()> {
        let (mut next, mut wanted, mut commits) = (self.staged.clone(), Vec::new(), Vec::new());
        let mut checkpoints = Vec::new();
        for (segment, bytes) in &segments {
            if !next.state.precedes(segment) {
                return Err(self.diverged());
            }
            wanted.extend(self.shared_by(segment, bytes).await?);
            for record in &segment.records {
                if !only_adds(record, &next.state) {
                    self.check_may_take()?;
                }
                next.cleaning = next.cleaning.max(cleaning_after(record, &next.state));
                match record {
                    Record::Accepted { action: Action::Checkpoint(it), .. } => {
                        checkpoints.push(*it)
                    }
                    Record::Proposal(Proposal { tables, .. }) | Record::Verdict(_, tables) => {
                        self.told.mentioned.extend(tables.iter().map(|it| (*it, segment.position)));
                    }
                    _ => {}
                }
                if let Record::Verdict(verdict, tables) = record
                    && let Ruling::Commit { time, .. } = verdict.ruling
                {
                    for table in tables.iter() {
                        self.told.first_saved.entry(*table).or_insert(time);
                    }
                    self.told.saved.extend(tables.iter().map(|it| (*it, verdict.txn.request)));
                }
            }
            next.state.apply(segment, &mut commits);
        }
        for Commit { mark, change, .. } in &commits {
            if imports(change) {
                (self.has_imports, self.is_all_inside) = (true, false);
            }
            for reference in Referrer::Change(change).references() {
                let is_data = matches!(reference, Reference::Data(_));
                if mark.version > if is_data { expired.files } else { expired.sets } {
                    wanted.extend(self.objects_of(reference));
                }
            }
        }
        let (transfer, id, diverged) = (self.transfer.clone(), self.id, self.diverged());
        let put = async |(segment, bytes): (Segment, Bytes)| {
            let _turn = transfer.pace.turn(1, 0).await;
            let (backup, length) = (transfer.copy.objects(), bytes.len() as u64);
            if !transfer.is_guest() {
                backup.put(&staged_key(id, segment.position, false), bytes, Hedging::Idle).await?;
            } else if !stage_if_alike(backup, id, segment.position, bytes).await? {
                return Err(diverged.clone());
            }
            if !only_closes(&segment) {
                transfer.note_copied(length);
            }
            transfer.note_done(1);
            Ok(())
        };
        let puts = each(Vec::from_iter(segments.into_iter().map(put)));
        let roots = async {
            for checkpoint in checkpoints {
                self.copy_checkpoint(checkpoint).await?;
            }
            Ok(())
        };
        futures::try_join!(transfer.ensure(wanted), roots, puts)?;
        next.files = next.files.max(Some(next.state.table.mark.version));
        self.staged = Progress { has_imports: self.has_imports, ..next };
        Ok(())
    }
}

/// Whether a segment does no more than close a time, as a round has one do in each quiet log.
fn only_closes(segment: &Segment) -> bool {
    segment.records.iter().all(|record| {
        matches!(
            record,
            Record::Note(_) | Record::Accepted { action: Action::Nothing, part: None, .. }
        )
    })
}

/// What the original's cleaner did or was about to do, if it wrote this record on top of `state`.
fn cleaning_after(record: &Record, state: &State) -> Cleaning {
    let held_files =
        |id| state.table.released.get(id).is_none_or(|it| it.mark.version < state.fence.oldest);
    match record {
        Record::Accepted { action: Action::Swept(swept), .. } => {
            if swept.pins.iter().any(held_files) {
                Cleaning::All
            } else if state.fence.oldest == 0 && state.fence.checkpoint == 0 && swept.oldest == 0 {
                Cleaning::Nothing
            } else if swept.full > state.swept.full {
                Cleaning::Old
            } else {
                Cleaning::Expired
            }
        }
        // The lake log's routine rounds record nothing else.
        Record::Accepted { action: Action::Fence(fence), .. }
            if fence.checkpoint > state.fence.checkpoint =>
        {
            Cleaning::Expired
        }
        _ => Cleaning::Nothing,
    }
}

/// A cut that cannot be used, though nothing is missing.
fn unfit() -> Error {
    Error::Expired(UNFIT.to_owned())
}

pub const UNFIT: &str = "at every instant that the backup tried, a transaction had yet to get its \
    version: start a relay if none runs";

/// Whether a later head or cut may do better, as when cleanup of the original is the cause.
pub fn is_overtaken(error: &Error) -> bool {
    matches!(error, Error::Corrupt { .. } | Error::Expired(_) | Error::NotFound(_))
}

pub fn overtaken(log: LogId) -> Error {
    Error::Unavailable(format!(
        "cleanup of {} keeps overtaking the backup: raise its rates, or lengthen that retention",
        layout::home(log)
    ))
}
