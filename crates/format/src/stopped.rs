//! The jobs whose work a restore has undone, and how they go on (R25).
//!
//! A job's place says which rows its table has. So a restore *stops* each job whose place was another
//! at the restored version, and notes that earlier place. The log refuses whatever would carry such a
//! job past the work that is gone, until the job goes back by itself or is *resumed*.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::conflict::Reason;
use crate::feature::STOPPED_JOBS;
use crate::place::{PlaceKey, Reached};
use crate::subscriber::WRITER;
use crate::{
    Basis, Change, Commit, Move, Offsets, Operation, Refusal, State, Stream, Table, Token, Version,
};

/// Begins what a stopped job is said to lack, and the reason follows. Every release can read that refusal.
pub const STOPPED: &str = "resume: ";

/// Something that saves how far it has got together with a table's rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// A named writer.
    Writer(String),
    /// A writer, in one of its sources.
    Source(String, String),
    /// A subscriber whose output the table is.
    Subscriber(PlaceKey),
}

/// How far a job has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// It has saved nothing.
    Nothing,
    /// A named writer's last batch.
    Batch(Stream),
    /// An offset.
    Offset(u64),
    /// A subscriber's place.
    Reached(Reached),
    /// The history that would tell has expired.
    Unknown,
}

/// What a restore says beside its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restoring {
    /// The version whose rows it replaces. Later appends outlive it, but for those of the jobs that it stops.
    pub seen: Version,
    /// How many rows the restored version has, and how many they replace.
    pub rows: (u64, u64),
    /// All the jobs that are stopped after it, each with the place that fits its rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stops: Vec<(Job, Progress)>,
}

/// How stopped jobs go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resume {
    /// Each place goes back, so that the job does the undone work again. One that is unknown stays stopped.
    Redo,
    /// Each place stays, and the table does without that work.
    Skip,
}

impl Progress {
    /// The last batch, the offset, or the last version that it is done with.
    pub fn number(self) -> Option<u64> {
        match self {
            Self::Batch(stream) => stream.saved.map(|(sequence, _)| sequence),
            Self::Offset(offset) => Some(offset),
            Self::Reached(reached) => Some(reached.version),
            Self::Nothing | Self::Unknown => None,
        }
    }

    fn is(self, other: Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) | (_, Self::Unknown) => false,
            (Self::Batch(a), Self::Batch(b)) => a.saved == b.saved,
            _ => self.number() == other.number(),
        }
    }

    fn is_unknown(self) -> bool {
        matches!(self, Self::Unknown)
    }

    /// Whether no batch can lie between this place and that one.
    fn is_followed_by(self, sequence: u64) -> bool {
        !self.is_unknown() && self.number() == sequence.checked_sub(1)
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Writer(name) => write!(f, "the writer {name:?}"),
            Self::Source(name, source) => write!(f, "the writer {name:?} in {source:?}"),
            Self::Subscriber(key) => write!(f, "the subscriber {:?}", key.name),
        }
    }
}

impl Job {
    fn of_offset(writer: &str, source: &str) -> Option<Self> {
        match writer {
            WRITER => PlaceKey::parse(source).map(Self::Subscriber),
            _ => Some(Self::Source(writer.to_owned(), source.to_owned())),
        }
    }

    /// Refuses it while it is stopped with this place to go back to.
    pub fn refusal(&self, then: Progress) -> Refusal {
        let what = match self {
            Self::Writer(_) => "this batch or earlier ones",
            _ => "the last work",
        };
        let since = match then {
            Progress::Nothing => "from its beginning".to_owned(),
            Progress::Batch(_) => format!("after batch {}", then.number().unwrap_or_default()),
            Progress::Offset(offset) => format!("from offset {offset}"),
            Progress::Reached(at) => format!("after version {}", at.version),
            Progress::Unknown => "from a place that has expired, which you must give it".to_owned(),
        };
        Refusal::Unsupported(format!(
            "{STOPPED}has undone {what} of {self}, which must go on {since}"
        ))
    }

    /// Whether a move gives up the place that this stopped job had.
    fn is_taken_back_by(&self, Move { from, to }: Move) -> bool {
        match self {
            Self::Subscriber(_) => to.is_none_or(|to| to == Reached::ENDED.version),
            _ => to < from,
        }
    }
}

impl Offsets {
    fn jobs(&self) -> impl Iterator<Item = (Job, Move)> {
        let moves = self.moves.iter();
        moves.filter_map(|(source, it)| Some((Job::of_offset(&self.writer, source)?, *it)))
    }
}

impl Change {
    /// The jobs whose places it saves.
    fn jobs(&self) -> impl Iterator<Item = Job> {
        let writer = self.token.iter().map(|token| Job::Writer(token.name.clone()));
        writer.chain(self.offsets.iter().flat_map(|it| it.jobs()).map(|(job, _)| job))
    }

    /// Whether it says anew which jobs are stopped. A restore that stops none ends every earlier stop.
    pub fn stops_or_resumes(&self) -> bool {
        self.resumes.is_some() || self.restoring.is_some()
    }
}

impl Table {
    /// Where a job's own commits have left it.
    pub fn progress(&self, job: &Job) -> Progress {
        let found = match job {
            Job::Writer(name) => self
                .streams
                .get(name)
                .filter(|it| it.saved.is_some())
                .map(|it| Progress::Batch(*it)),
            Job::Source(name, source) => {
                self.offsets.get(name).and_then(|it| it.get(source)).map(|it| Progress::Offset(*it))
            }
            Job::Subscriber(key) => self.reached(key).map(Progress::Reached),
        };
        found.unwrap_or(Progress::Nothing)
    }

    /// The place of a job that fits the table's rows.
    pub fn fitting_progress(&self, job: &Job) -> Progress {
        self.stopped.get(job).copied().unwrap_or_else(|| self.progress(job))
    }

    /// The same, but a subscriber that has yet to come takes over the place of its name.
    fn inherited_progress(&self, job: &Job) -> Progress {
        match (job, self.fitting_progress(job)) {
            (Job::Subscriber(key), Progress::Nothing) => (self.namesakes(key))
                .map(|earlier| self.fitting_progress(&Job::Subscriber(earlier)))
                .find(|it| it.number() != Some(Reached::ENDED.version))
                .unwrap_or(Progress::Nothing),
            (_, own) => own,
        }
    }

    /// The jobs that have a place, or are stopped.
    pub fn jobs(&self) -> BTreeSet<Job> {
        let writers = self.streams.iter().filter(|(_, it)| it.saved.is_some());
        let sources = self.offsets.iter().flat_map(|(writer, held)| {
            held.keys().filter_map(move |source| Job::of_offset(writer, source))
        });
        let writers = writers.map(|(name, _)| Job::Writer(name.clone()));
        writers.chain(sources).chain(self.stopped.keys().cloned()).collect()
    }

    /// Whether a batch is the first of those that a restore has undone, and so is saved again.
    pub(crate) fn is_redone_by(&self, token: &Token) -> bool {
        !self.stopped.is_empty()
            && (self.stopped.get(&Job::Writer(token.name.clone())))
                .is_some_and(|then| then.is_followed_by(token.sequence))
    }

    /// Refuses a stopped writer's batch, unless the restore has kept it.
    pub fn check_batch(&self, token: &Token) -> Result<(), Refusal> {
        if self.stopped.is_empty() {
            return Ok(());
        }
        let job = Job::Writer(token.name.clone());
        match self.stopped.get(&job) {
            None => Ok(()),
            Some(Progress::Batch(Stream { saved: Some((last, mark)), .. }))
                if token.sequence <= *last =>
            {
                Err(Refusal::Replayed(*last, *mark))
            }
            Some(then) => Err(job.refusal(*then)),
        }
    }

    /// Replays what a commit does to the places of jobs.
    pub fn note_places(&mut self, Commit { mark, request, change, .. }: &Commit) {
        if change.replaces_table() || change.restoring.is_some() {
            let stops = change.restoring.iter().flat_map(|it| &it.stops).cloned().collect();
            for (job, _) in std::mem::replace(&mut self.stopped, stops) {
                // An instance that has saved nothing may have been told the place that no longer fits.
                if let Job::Writer(name) = &job
                    && !self.stopped.contains_key(&job)
                    && change.token.as_ref().is_none_or(|own| own.name != *name)
                    && let Some(stream) = self.streams.get_mut(name)
                    && stream.epoch > stream.saved_by.unwrap_or(0)
                {
                    stream.epoch = stream.epoch.saturating_add(1);
                }
            }
        }
        if let Some(how) = change.resumes {
            self.resumed_at = mark.version;
            std::mem::take(&mut self.stopped).into_iter().for_each(|it| self.resume(it, how));
        }
        if let Some(name) = &change.resets {
            self.reset_writer(name, mark.version);
            let is_another =
                |job: &Job| !matches!(job, Job::Writer(it) | Job::Source(it, _) if it == name);
            self.stopped =
                self.stopped.clone().into_iter().filter(|it| is_another(&it.0)).collect();
        }
        if let Some(token) = &change.token {
            if self.is_redone_by(token) {
                self.stopped.remove(&Job::Writer(token.name.clone()));
            }
            let stream = self.streams.entry(token.name.clone()).or_default();
            stream.epoch = stream.epoch.max(token.epoch);
            stream.saved = Some((token.sequence, *mark));
            stream.request = Some(*request);
            stream.saved_by = Some(token.epoch);
        }
        if let Some(offsets) = &change.offsets {
            self.move_offsets(offsets);
            if !self.stopped.is_empty() {
                for (job, _) in offsets.jobs().filter(|(job, it)| job.is_taken_back_by(*it)) {
                    self.stopped.remove(&job);
                }
            }
        }
    }

    fn resume(&mut self, (job, then): (Job, Progress), how: Resume) {
        match (job, then, how) {
            // Without its request, a repeat of the last batch is looked for in history, and found undone.
            (Job::Writer(name), _, Resume::Skip) => {
                self.streams.entry(name).or_default().request = None;
            }
            (_, _, Resume::Skip) => {}
            (job, Progress::Unknown, _) => drop(self.stopped.insert(job, then)),
            (Job::Writer(name), ..) => {
                let stream = self.streams.entry(name).or_default();
                let epoch = stream.epoch.saturating_add(u64::from(stream.epoch > 0));
                *stream = match then {
                    Progress::Batch(earlier) => Stream { epoch, ..earlier },
                    _ => Stream { epoch, reset_at: stream.reset_at, ..Stream::default() },
                };
            }
            (Job::Source(writer, source), ..) => {
                let moves = [(source, Move { from: None, to: then.number() })].into();
                self.move_offsets(&Offsets { writer, moves });
            }
            (Job::Subscriber(key), Progress::Reached(at), _) => {
                self.move_offsets(&self.moving_place(&key, at));
            }
            (Job::Subscriber(key), ..) => self.move_offsets(&self.removing_places([key])),
        }
    }
}

impl State {
    pub(crate) fn check_jobs(&self, change: &Change, basis: Option<&Basis>) -> Result<(), Refusal> {
        let table = &self.table;
        let is_restore = matches!(change.operation, Operation::Restore(_));
        let stops = change.restoring.as_ref().is_some_and(|it| !it.stops.is_empty());
        if (stops || change.resumes.is_some()) && !self.required.has(STOPPED_JOBS)
            || change.restoring.is_some() && !is_restore
        {
            return Err(Refusal::Malformed);
        }
        if is_restore && basis.is_some_and(|basis| basis.version < table.resumed_at) {
            return Err(Refusal::Conflict(table.resumed_at, Reason::Replaced));
        }
        if let Some(&restore) = table.restores.get_max().filter(|_| change.resumes.is_some())
            && basis.is_some_and(|basis| basis.version < restore)
        {
            return Err(Refusal::Conflict(restore, Reason::Replaced));
        }
        let offsets = change.offsets.iter().filter(|_| !table.stopped.is_empty());
        for (job, moved) in offsets.flat_map(|it| it.jobs()) {
            if let Some(then) = table.stopped.get(&job).filter(|_| !job.is_taken_back_by(moved)) {
                return Err(job.refusal(*then));
            }
        }
        Ok(())
    }
}

/// The jobs that a restore must stop, as it learns of the commits that race it.
#[derive(Debug, Default)]
pub struct Undoing {
    now: Table,
    /// The places that fit the restored rows, where they are not those of `now`.
    kept: BTreeMap<Job, Progress>,
}

impl Undoing {
    /// For a restore of `target`, at which the table was `then` if history still tells.
    pub fn new(now: Table, target: Version, then: Option<&Table>) -> Self {
        let mut jobs = now.jobs();
        // A job with no place has been told to begin again, unless a resume has taken its place away.
        jobs.extend(then.filter(|_| now.resumed_at > target).into_iter().flat_map(Table::jobs));
        let kept = jobs.into_iter().filter_map(|job| {
            let at = now.progress(&job);
            let earlier = match (then, now.fitting_progress(&job)) {
                (Some(then), _) => then.inherited_progress(&job),
                (None, fitting @ Progress::Batch(Stream { saved: Some((_, mark)), .. }))
                    if mark.version <= target && now.resumed_at <= target =>
                {
                    fitting
                }
                (None, _) => Progress::Unknown,
            };
            let has_ended = matches!(&job, Job::Subscriber(key)
                if [at, earlier].iter().any(|it| it.number() == Some(Reached::ENDED.version))
                    || now.namesakes(key).any(|other| other != *key));
            (!earlier.is(at) && !has_ended).then_some((job, earlier))
        });
        Self { kept: kept.collect(), now }
    }

    /// Takes in an append that has raced the restore, and says whether that must undo it too.
    ///
    /// A stopped job goes on from one place, so none of its later rows may stay.
    pub fn undoes(&mut self, commit: &Commit) -> bool {
        let is_undone = commit.change.jobs().any(|job| self.kept.contains_key(&job));
        for job in commit.change.jobs().filter(|_| is_undone) {
            let before = self.now.fitting_progress(&job);
            self.kept.entry(job).or_insert(before);
        }
        self.now.note_places(commit);
        is_undone
    }

    /// Leaves a job alone.
    pub fn spare(&mut self, job: &Job) {
        self.kept.remove(job);
    }

    /// Whether it stops no job.
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Each job to stop, with the place that it is to go on from.
    pub fn stops(&self) -> Vec<(Job, Progress)> {
        Vec::from_iter(self.kept.clone())
    }

    /// The table's places, with the racing commits so far.
    pub fn now(&self) -> &Table {
        &self.now
    }
}
