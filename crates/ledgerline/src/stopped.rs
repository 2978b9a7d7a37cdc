//! The jobs that a restore has stopped: finding, listing and resuming them (R25).

use std::fmt;

use futures::{StreamExt, TryStreamExt};
use ledgerline_commit::{Feeder, Work};
use ledgerline_format::feature::STOPPED_JOBS;
use ledgerline_format::stopped::{Job, Progress, Undoing};
use ledgerline_format::{Basis, Change, Table as Places};
use ledgerline_log::{Head, trimmed};
use serde::Serialize;

use crate::{Error, Operation, Result, Resume, Table, Version};

/// A job whose work a restore has undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StoppedJob {
    /// `writer`, `offset`, `subscriber`, or `feeder` for a job whose place lies in another table.
    pub kind: &'static str,
    /// The writer's or the subscriber's.
    pub name: String,
    /// An offset's source, the id of the table that a subscriber follows, or that of a feeder's own.
    pub source: Option<String>,
    /// The batch, the offset or the followed table's version that it had reached.
    pub reached: Option<u64>,
    /// The same as of the restored version. None if it had saved nothing, or if that is not known.
    pub goes_back_to: Option<u64>,
    /// False if the restored version was only pinned, and the history that would tell has expired.
    pub is_known: bool,
}

impl StoppedJob {
    pub(crate) fn new(places: &Places, job: &Job, then: Progress) -> Self {
        let is_known = !matches!(then, Progress::Unknown);
        if let Some(Feeder { home, name }) = feeder(job) {
            let (kind, source) = ("feeder", Some(home.to_string()));
            return Self { kind, name, source, reached: None, goes_back_to: None, is_known };
        }
        let (kind, name, source) = match job.clone() {
            Job::Writer(name) => ("writer", name, None),
            Job::Source(name, source) => ("offset", name, Some(source)),
            Job::Subscriber(key) => ("subscriber", key.name, Some(key.table.to_string())),
        };
        let reached = places.progress(job).number();
        Self { kind, name, source, reached, goes_back_to: then.number(), is_known }
    }

    fn all_in(places: &Places) -> Vec<Self> {
        places.stopped.iter().map(|(job, then)| Self::new(places, job, *then)).collect()
    }
}

fn feeder(job: &Job) -> Option<Feeder> {
    if let Job::Writer(name) = job { Feeder::parse(name) } else { None }
}

impl fmt::Display for StoppedJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (who, unit) = match (self.kind, &self.source) {
            ("offset", Some(source)) => (format!("writer {} in {source}", self.name), "offset"),
            ("feeder", Some(home)) => {
                return write!(
                    f,
                    "job {}: its place is in the table with the id {home}",
                    self.name
                );
            }
            ("writer", _) => (format!("writer {}", self.name), "batch"),
            _ => (format!("subscriber {}", self.name), "version"),
        };
        let place =
            |it: Option<u64>| it.map_or("its start".to_owned(), |it| format!("{unit} {it}"));
        let then = if self.is_known { place(self.goes_back_to) } else { "an expired place".into() };
        write!(f, "{who}: from {} to {then}", place(self.reached))
    }
}

impl Table {
    /// The jobs whose work a restore has undone, and that have yet to go back or be resumed.
    pub async fn stopped_jobs(&self) -> Result<Vec<StoppedJob>> {
        Ok(StoppedJob::all_in(&self.head().await?.state.table))
    }

    /// Lets all the stopped jobs go on, with one commit, and gives those that it has resumed.
    ///
    /// With [`Resume::Redo`] an instance that has [claimed](Self::claim_writer) its name is shut out,
    /// so that it starts again from the earlier batch. A job whose place lies in another table must
    /// have been taken back there, by a restore. It conflicts with a restore that races it.
    pub async fn resume_jobs(&self, how: Resume) -> Result<Vec<StoppedJob>> {
        let head = self.head().await?;
        let places = &head.state.table;
        let mut jobs = StoppedJob::all_in(places);
        jobs.retain(|job| job.is_known || how == Resume::Skip);
        if jobs.is_empty() {
            return Ok(jobs);
        }
        for (job, then) in places.stopped.iter().filter(|_| how == Resume::Redo) {
            if let Some(feeder) = feeder(job).filter(|_| !matches!(then, Progress::Unknown))
                && let work =
                    self.lake.writer().undone_work(self.id, self.name(), &head, &feeder, *then)
                && let Work::Stands(error) = Box::pin(work).await?
            {
                return Err(error);
            }
        }
        // The records go first, while their subscribers are still stopped.
        for (job, then) in places.stopped.iter().filter(|_| how == Resume::Redo) {
            if let (Job::Subscriber(key), Progress::Reached(at)) = (job, then) {
                Box::pin(self.take_record_back(key, *at)).await?;
            }
        }
        let resume =
            Change { operation: Operation::Alter, resumes: Some(how), ..Change::default() };
        let basis = Basis { version: places.mark.version, read: None, seen: None };
        self.commit_change(resume, Some(basis)).await.map(|_| jobs)
    }

    /// The jobs that a restore of `target` must stop, if it replaces the rows of `seen`.
    pub(crate) async fn undoing(&self, target: Version, seen: Version) -> Result<Undoing> {
        let head = self.head().await?;
        let table = &head.state.table;
        if table.streams.is_empty() && table.offsets.is_empty() && table.resumed_at == 0 {
            return Ok(Undoing::default());
        }
        let then = async {
            match self.places_at(&head, target).await {
                Err(Error::Expired(_)) => Ok(None),
                then => then.map(Some),
            }
        };
        let (now, then) = futures::try_join!(self.places_at(&head, seen), then)?;
        let mut undoing = Undoing::new(now, target, then.as_ref());
        self.token.iter().for_each(|own| undoing.spare(&Job::Writer(own.name.clone())));
        Box::pin(self.require_stages_to_go_back(&head, target, &undoing)).await?;
        Box::pin(self.lake.writer().check_revived_work(self.id, self.name(), &head, target))
            .await?;
        Ok(undoing)
    }

    /// Shuts out the releases that would let a stopped job go on.
    pub(crate) async fn prepare_to_stop_jobs(&self) -> Result<()> {
        self.require(STOPPED_JOBS).await
    }

    /// A table of which only the places are those of a version.
    async fn places_at(&self, head: &Head, version: Version) -> Result<Places> {
        if version == head.state.table.mark.version {
            return Ok(head.state.table.clone());
        } else if version < head.state.fence.oldest {
            return Err(trimmed());
        }
        let log = self.lake.logs().log(self.id);
        let (mut places, mut first) = (Places::default(), 0);
        if let Some(checkpoint) =
            log.checkpoint_where(head, |it| it.mark.version <= version).await?
        {
            places = log.root(checkpoint).await?.ok_or_else(trimmed)?.state.table;
            first = places.definition.as_ref().map_or(0, |_| places.mark.version + 1);
        }
        let mut batches = log.commits(head, first..=version).boxed();
        while let Some(commits) = batches.try_next().await? {
            commits.iter().for_each(|commit| places.note_places(commit));
        }
        Ok(places)
    }
}
