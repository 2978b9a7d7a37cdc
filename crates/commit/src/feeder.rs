//! Naming a job in the tables that its transactions write, and that do not hold its place (R25).
//!
//! A restore stops only the jobs that its table knows of, and a replace is refused only for those.
//! So each such table gets a batch of a *feeder*: a named writer that stands for the job there. Its
//! sequence says only that the job has written again. The job's own table alone tells a repeat.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{TryFutureExt, TryStreamExt};
use ledgerline_format::stopped::{Job, Progress, STOPPED};
use ledgerline_format::{Change, Error, Refusal, Result, Table, TableId, Time, Token, Version};
use ledgerline_log::{Head, Target};

use crate::repeat::undone_at;
use crate::{Edit, Writer, undone_after};

const PREFIX: &str = "ledgerline.feeders/";

/// A job, as a table that does not hold its place knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Feeder {
    /// The table that holds its place.
    pub home: TableId,
    /// The name of the writer or the subscriber.
    pub name: String,
}

/// What has become, in a stopped feeder's home, of the work that restores have undone here.
#[derive(Debug)]
pub enum Work {
    /// The job will do it again, since a restore of its home has undone all of it too.
    Undone,
    /// The job would go on without some of it. This says what to do about that.
    Stands(Error),
    /// No work was undone, or the job's home is gone.
    None,
}

impl Feeder {
    /// The feeder that a writer's name stands for, if any.
    pub fn parse(writer: &str) -> Option<Self> {
        let (home, name) = writer.strip_prefix(PREFIX)?.split_once('/')?;
        Some(Self { home: TableId(u64::from_str_radix(home, 16).ok()?), name: name.to_owned() })
    }

    /// The name under which tables keep it.
    pub fn writer(&self) -> String {
        format!("{PREFIX}{}/{}", self.home, self.name)
    }

    /// The first job whose place an edit saves.
    pub(crate) fn of(edit: &Edit) -> Option<Self> {
        Self::of_change(edit.table, edit.change.as_ref()?)
    }

    fn of_change(home: TableId, change: &Change) -> Option<Self> {
        let mut places = Table::default();
        change.offsets.iter().for_each(|offsets| places.move_offsets(offsets));
        let writer = change.token.as_ref().map(|token| Job::Writer(token.name.clone()));
        let name = match writer.or_else(|| places.jobs().pop_first())? {
            Job::Writer(name) | Job::Source(name, _) => name,
            Job::Subscriber(key) => key.name,
        };
        Some(Self { home, name })
    }

    fn refusal(&self, table: &str, home: &str, before: Option<Version>) -> Error {
        let (name, target) = (&self.name, before.map(|it| format!(" to a version before {it}")));
        Error::InvalidInput(format!(
            "a restore of {table:?} has undone work of the job {name:?}, whose place in {home:?} is \
             still past that work. To have it done again, restore {home:?}{} too. To go on without \
             it, run `ledgerline reset-writer {table} {name}`",
            target.unwrap_or_default()
        ))
    }
}

/// The batches by which one transaction names its job in its other tables.
#[derive(Debug, Default)]
pub(crate) struct Feeding {
    writer: String,
    /// By the index of the edit.
    sequences: BTreeMap<usize, u64>,
}

impl Feeding {
    /// The time is only a guess at a sequence above the last, which spares a read of each table.
    pub fn new(edits: &[Edit], now: Time) -> Self {
        let has_no_job = |it: &Arc<Change>| it.token.is_none() && it.offsets.is_none();
        let fed =
            edits.iter().enumerate().filter(|it| it.1.change.as_ref().is_some_and(has_no_job));
        let sequences = fed.map(|(index, _)| (index, now.0.max(0).cast_unsigned()));
        let feeder = edits.iter().filter(|_| edits.len() > 1).find_map(Feeder::of);
        feeder.map_or_else(Self::default, |it| Self {
            writer: it.writer(),
            sequences: sequences.collect(),
        })
    }

    /// The edits to send.
    pub fn add_to<'a>(&self, edits: &'a [Edit]) -> Cow<'a, [Edit]> {
        let mut edits = Cow::Borrowed(edits);
        for (&index, &sequence) in &self.sequences {
            if let Some(change) = &mut edits.to_mut()[index].change {
                let name = self.writer.clone();
                Arc::make_mut(change).token = Some(Token { name, epoch: 0, sequence });
            }
        }
        edits
    }

    /// Whether a refusal is of the feeder's batch, and not of the edit itself.
    pub fn has_caused(&self, index: usize, refusal: &Refusal) -> bool {
        self.sequences.contains_key(&index)
            && match refusal {
                Refusal::Replayed(..) => true,
                Refusal::Unsupported(lack) => lack.starts_with(STOPPED),
                _ => false,
            }
    }

    /// Takes the sequence that a table expects. Fails while a restore has stopped the feeder there,
    /// unless its job has gone back too.
    pub async fn catch_up(&mut self, writer: &Writer, index: usize, edit: &Edit) -> Result<()> {
        let head = writer.logs().settled(&writer.logs().log(edit.table)).await?;
        let (table, job) = (&head.state.table, Job::Writer(self.writer.clone()));
        if let Some((then, feeder)) = table.stopped.get(&job).zip(Feeder::parse(&self.writer)) {
            match writer.undone_work(edit.table, &edit.name, &head, &feeder, *then).await? {
                Work::Undone => {}
                Work::Stands(error) => return Err(error),
                Work::None => {
                    return Err(crate::explain(
                        &edit.name,
                        Refusal::Unsupported(format!(
                            "{STOPPED}has changed what it holds of the work of the job {:?}",
                            feeder.name
                        )),
                    ));
                }
            }
        }
        let last = table.fitting_progress(&job).number();
        self.sequences.insert(index, last.map_or(0, |last| last.saturating_add(1)));
        Ok(())
    }
}

impl Writer {
    /// For a feeder that a restore of the table with this id, name and head has stopped at `then`.
    pub async fn undone_work(
        &self,
        id: TableId,
        table: &str,
        head: &Head,
        feeder: &Feeder,
        then: Progress,
    ) -> Result<Work> {
        let Some(home) = self.logs().unless_gone(feeder.home).await? else { return Ok(Work::None) };
        let name = home.state.table.name.as_deref().unwrap_or("its own table");
        let search = async {
            let lost = self.lost_commits(id, head, feeder, then).await?;
            let Some(&first) = lost.first() else { return Ok(Work::None) };
            // Work that was done again has two commits, and the earlier says nothing of the later.
            let undone = self.undone_times(feeder.home, &home, first, &feeder.name).await?;
            let Some(&time) = lost.iter().find(|time| !is_within(&undone, time)) else {
                return Ok(Work::Undone);
            };
            let version = self.logs().view(feeder.home, Target::AsOf(time)).await?.mark.version;
            Ok(Work::Stands(feeder.refusal(table, name, Some(version))))
        };
        match search.await {
            _ if home.state.table.dropped => Ok(Work::None),
            Err(Error::Expired(_)) => Ok(Work::Stands(feeder.refusal(table, name, None))),
            work => work,
        }
    }

    /// The times of the feeder's undone commits after the place that fits the table's rows, in order.
    async fn lost_commits(
        &self,
        id: TableId,
        head: &Head,
        feeder: &Feeder,
        then: Progress,
    ) -> Result<Vec<Time>> {
        let (log, writer) = (self.logs().log(id), feeder.writer());
        let stream = head.state.table.streams.get(&writer).copied().unwrap_or_default();
        let kept = match then {
            Progress::Batch(then) => then.saved.map_or(0, |(_, mark)| mark.version),
            Progress::Nothing => stream.reset_at,
            _ => return Err(ledgerline_log::trimmed()),
        };
        if stream.saved.is_none_or(|(_, last)| last.version <= kept) {
            return Ok(Vec::new());
        }
        let mut times = Vec::new();
        for span in undone_after(&log, head, kept, Some(&writer)).await?.into_iter().rev() {
            let mut batches = pin!(log.commits(head, *span.start().max(&(kept + 1))..=*span.end()));
            while let Some(commits) = batches.try_next().await? {
                let is_its = |change: &Change| change.token.iter().any(|it| it.name == writer);
                times.extend(commits.iter().filter(|it| is_its(&it.change)).map(|it| it.mark.time));
            }
        }
        if times.is_empty() { Err(ledgerline_log::trimmed()) } else { Ok(times) }
    }

    /// What restores have undone in a table from a time on. A transaction has one time in all its tables.
    async fn undone_times(
        &self,
        id: TableId,
        head: &Head,
        from: Time,
        writer: &str,
    ) -> Result<Vec<RangeInclusive<Time>>> {
        let mark = |target| self.logs().view(id, target).map_ok(|view| view.mark);
        let (since, mut times) = (mark(Target::AsOf(from)).await?.version, Vec::new());
        for span in undone_after(&self.logs().log(id), head, since, Some(writer)).await? {
            let (first, last) = (since.max(*span.start()), *span.end());
            if first <= last {
                let (first, last) = (Target::Version(first), Target::Version(last));
                times.push(mark(first).await?.time..=mark(last).await?.time);
            }
        }
        Ok(times)
    }

    /// Fails if a restore of `target` would bring back a job's transaction that stays undone in
    /// another table, where no stop is left to keep the job from going on without it.
    pub async fn check_revived_work(
        &self,
        id: TableId,
        table: &str,
        head: &Head,
        target: Version,
    ) -> Result<()> {
        for ((other, writer), times) in self.revived_work(id, head, target).await? {
            let Some(fed) = self.logs().unless_gone(other).await? else { continue };
            let (places, job) = (&fed.state.table, Job::Writer(writer.clone()));
            let reset_at = places.streams.get(&writer).map(|it| it.reset_at);
            let is_minded = reset_at.is_some_and(|at| places.restores.get_max() > Some(&at));
            // A stop looks at the home again before it ends, for the work after its own place.
            let is_past_a_stop = |time: &&Time| match places.stopped.get(&job) {
                Some(Progress::Batch(then)) => then.saved.is_none_or(|it| it.1.time < **time),
                then => then.is_some(),
            };
            let times = Vec::from_iter(times.iter().filter(|time| !is_past_a_stop(time)));
            let Some(first) = times.first().filter(|_| is_minded && !places.dropped) else {
                continue;
            };
            let is_lost = match self.undone_times(other, &fed, **first, &writer).await {
                Err(Error::Expired(_)) => true,
                undone => undone.map(|undone| times.iter().any(|it| is_within(&undone, it)))?,
            };
            if let Some(Feeder { name, .. }) = Feeder::parse(&writer).filter(|_| is_lost) {
                let other = places.name.as_deref().unwrap_or_default();
                return Err(Error::InvalidInput(format!(
                    "this restore of {table:?} would take the job {name:?} past work that a restore \
                     of {other:?} has undone. Undo that restore first. To go on without the work, \
                     run `ledgerline reset-writer {other} {name}`"
                )));
            }
        }
        Ok(())
    }

    /// The times of the jobs' transactions that stand at `target` and are undone now, in order, by
    /// each of their other tables and their feeder's name there.
    async fn revived_work(
        &self,
        id: TableId,
        head: &Head,
        target: Version,
    ) -> Result<BTreeMap<(TableId, String), Vec<Time>>> {
        let (log, mut work) = (self.logs().log(id), BTreeMap::<_, Vec<_>>::new());
        if head.state.table.restores.get_max().is_none_or(|last| *last <= target) {
            return Ok(work);
        }
        let (now, then) =
            (undone_after(&log, head, 0, None), undone_at(&log, head, 0..=target, None));
        let (now, then) = futures::try_join!(now, then)?;
        for span in now.into_iter().rev().filter(|span| !then.contains(span)) {
            let versions = head.state.fence.oldest.max(*span.start())..=target.min(*span.end());
            if versions.is_empty() {
                continue;
            }
            let mut batches = pin!(log.commits(head, versions));
            while let Some(commits) = batches.try_next().await? {
                for commit in commits.iter().filter(|it| !is_within(&then, &it.mark.version)) {
                    let Some(feeder) = Feeder::of_change(id, &commit.change) else { continue };
                    for other in commit.tables.iter().filter(|other| **other != id) {
                        work.entry((*other, feeder.writer())).or_default().push(commit.mark.time);
                    }
                }
            }
        }
        Ok(work)
    }
}

fn is_within<T: PartialOrd>(spans: &[RangeInclusive<T>], point: &T) -> bool {
    spans.iter().any(|span| span.contains(point))
}
