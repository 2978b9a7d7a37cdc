//! What the commits between two loads appended. Only the log knows, as compaction takes files away.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use futures::TryStreamExt;
use ledgerline::{Error, LiveFile, Result, TableId, TableView, Time, Version};
use ledgerline_data::evolve;
use ledgerline_format::{FileId, IdSet, Mark};

use super::bundles::Bundles;
use super::history::{Operation, Span};
use crate::properties::{INCREMENTAL_COMMITS, Properties};

/// How many commits a load reads at most, to find their appends, unless the table sets another limit.
const USUAL_MOST_COMMITS: u64 = 10_000;

/// Whether a history that is made anew would go back to the table's creation, with no raised limit.
pub fn is_young(view: &TableView) -> bool {
    view.version() <= most_commits(view).min(USUAL_MOST_COMMITS)
}

fn most_commits(view: &TableView) -> u64 {
    let set = view.definition().properties.get(INCREMENTAL_COMMITS);
    set.and_then(|it| it.parse().ok()).unwrap_or(USUAL_MOST_COMMITS)
}

pub struct Appends {
    /// In the order of their commits. None if they are unknown.
    pub files: Option<Vec<LiveFile>>,
    /// What gets a snapshot each: every millisecond's appends. If those are too many, the oldest share one.
    pub runs: Vec<Run>,
    /// What the other commits did, if there were any.
    pub rest: Option<Operation>,
    /// The labels of the commits that engines made. None if the commits were not read.
    pub labels: Option<Vec<(Version, Properties)>>,
}

/// Some appends in a row.
#[derive(Clone)]
pub struct Run {
    pub span: Span,
    /// That of the first.
    pub time: Time,
    /// That of the last, if it is in another millisecond.
    pub until: Option<Time>,
    /// Where their files are among all the appended.
    pub files: Range<usize>,
}

impl Appends {
    pub const UNKNOWN: Self =
        Self { files: None, runs: Vec::new(), rest: Some(Operation::Overwrite), labels: None };

    /// Those after `before`, or from the start, up to `view`. Unknown if the commits are too many, or have expired.
    pub async fn after(
        before: Option<&TableView>,
        view: &TableView,
        most_runs: usize,
    ) -> Result<Self> {
        let version = before.map_or(0, TableView::version);
        if view.version() - version > most_commits(view) {
            return Ok(Self::UNKNOWN);
        }
        match Self::read(before, view, most_runs).await {
            Err(Error::Expired(_)) => Ok(Self::UNKNOWN),
            result => result,
        }
    }

    async fn read(before: Option<&TableView>, view: &TableView, most_runs: usize) -> Result<Self> {
        let (mut files, mut by_time, mut rest) = (Vec::new(), Vec::new(), None);
        let mut definitions = Vec::from_iter(before.map(|it| it.definition().clone()));
        let (after, mut labels) = (before.map_or(0, TableView::version), Vec::new());
        let mut batches = pin!(view.log_view().commits_after(after).await?);
        while let Some(commits) = batches.try_next().await? {
            for commit in commits {
                definitions.extend(commit.change.definition.clone());
                let note = commit.change.idempotency_key.and(commit.change.note.as_ref());
                let note = note.filter(|it| !it.labels.is_empty());
                labels.extend(note.map(|it| (commit.mark.version, it.labels.clone())));
                match Operation::of(&commit.change) {
                    Operation::Append if commit.change.add.is_empty() => {}
                    Operation::Append => {
                        let first = files.len();
                        files.extend(commit.added());
                        add(&mut by_time, view.table().id(), commit.mark, first..files.len());
                    }
                    other => rest = rest.max(Some(other)),
                }
            }
        }
        // After a restore, a column may be narrower than it was when they were written.
        let fields = &view.definition().fields;
        let is_readable = definitions.iter().all(|then| evolve::can_read(fields, &then.fields));
        let files = (is_readable || files.is_empty()).then_some(files);
        Ok(Self { files, runs: at_most(most_runs, &by_time), rest, labels: Some(labels) })
    }

    /// The number of each file's run.
    pub fn run_of_each(&self) -> BTreeMap<FileId, usize> {
        let Some(files) = &self.files else { return BTreeMap::new() };
        let runs = self.runs.iter().map(|run| &files[run.files.clone()]).zip(0..);
        runs.flat_map(|(files, run)| files.iter().map(move |live| (live.id, run))).collect()
    }

    /// Puts bundles in the place of their files.
    pub fn show(&mut self, bundles: &Bundles) {
        let Some(files) = &mut self.files else { return };
        let bundled = IdSet::from_iter(bundles.values().flat_map(|bundle| &bundle.files));
        let shown = |live: &LiveFile| match bundles.get(&live.id) {
            Some(bundle) => Some(bundle.shown.clone()),
            None => (!bundled.contains(live.id)).then(|| live.clone()),
        };
        let all = std::mem::take(files);
        for run in &mut self.runs {
            let first = files.len();
            files.extend(all[run.files.clone()].iter().filter_map(shown));
            run.files = first..files.len();
        }
    }

    pub fn known(&self) -> &[LiveFile] {
        self.files.as_deref().unwrap_or_default()
    }

    pub fn ids(&self) -> IdSet {
        self.known().iter().map(|live| live.id).collect()
    }
}

fn at_most(most: usize, runs: &[Run]) -> Vec<Run> {
    let (oldest, rest) = runs.split_at((runs.len() + 1).saturating_sub(most));
    let shared = oldest.first().zip(oldest.last()).map(|(first, last)| Run {
        span: Span { through: last.span.through, ..first.span },
        time: first.time,
        until: (oldest.len() > 1).then_some(last.time),
        files: 0..last.files.end,
    });
    shared.into_iter().chain(rest.iter().cloned()).collect()
}

/// A stream that is told to start at a snapshot's very time passes over older ones of that time.
fn add(runs: &mut Vec<Run>, table: TableId, Mark { version, time, .. }: Mark, files: Range<usize>) {
    match runs.last_mut() {
        Some(last) if last.time.0 / 1000 == time.0 / 1000 => {
            (last.span.through, last.files.end) = (version, files.end);
        }
        _ => {
            let span = Span { table, after: version - 1, through: version };
            runs.push(Run { span, time, until: None, files });
        }
    }
}
